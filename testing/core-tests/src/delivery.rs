//! Carries operations from one replica to another, kindly or in the worst of orders.

use anyhow::{Result, ensure};
use rand::{Rng, seq::SliceRandom};
use tideline_core::{
    Batch, Dossier, Fate, Op, OrphanBuffer, OrphanLimits, Pack, Refusal, Restore, Update,
    VerifiedPack,
    graph::{Cut, Graph},
};

/// An orphan buffer tries all that it holds whenever anything arrives, so long histories get fewer packs.
const MOST_PACKS: usize = 256;

/// The packs that bring a replica from `have` to `want`, ancestors first. `have` grows to match.
///
/// # Panics
///
/// If `want` cannot be proven.
pub fn packs(graph: &Graph, have: &mut Cut, want: &Cut) -> Vec<Vec<u8>> {
    graph.packs(have, want).expect("what a test sends is provable")
}

/// A new replica of a version of `source`, which has checked every hash and signature for itself.
pub fn copy(source: &Dossier, version: &Cut) -> Result<Dossier> {
    let mut copy = Dossier::new(source.id());
    for pack in source.graph().packs(&mut Cut::default(), version)? {
        copy.stage(&Pack::decode(&pack)?.verify()?)?.commit();
    }
    let is_whole = copy.graph().ids().len() == version.count(source.graph());
    ensure!(is_whole, "the source could not prove all that it holds");
    Ok(copy)
}

/// Every operation, in a random order that respects links, cut into packs at random places. Each
/// operation must have its signature, as a pack may end anywhere.
pub fn random_packs(graph: &Graph, dice: &mut impl Rng) -> Vec<Vec<u8>> {
    let order = random_order(graph, dice);
    let usual_size = [1, 1, 2, 5, 20][dice.random_range(0..5)].max(order.len() / MOST_PACKS);
    let mut have = Cut::default();
    let mut want = Cut::default();
    let mut all = Vec::new();
    for op in order {
        want.insert(graph, op);
        if dice.random_range(0..usual_size) == 0 {
            all.extend(packs(graph, &mut have, &want));
        }
    }
    all.extend(packs(graph, &mut have, &want));
    all
}

fn random_order(graph: &Graph, dice: &mut impl Rng) -> Vec<Op> {
    let count = graph.ids().len();
    let (mut awaited, mut children) = (vec![0; count], vec![Vec::new(); count]);
    for op in (1..graph.end().0).map(Op) {
        // Even an operation with no links must wait for the create.
        for link in graph.piece(op).links().into_iter().chain([Op(0)]) {
            awaited[op.0 as usize] += 1;
            children[link.0 as usize].push(op);
        }
    }
    let (mut ready, mut order) = (vec![Op(0)], Vec::new());
    while !ready.is_empty() {
        // Mostly carrying on from the last operation makes long runs, and not only confetti.
        let next =
            if dice.random_bool(0.6) { ready.len() - 1 } else { dice.random_range(0..ready.len()) };
        let op = ready.swap_remove(next);
        order.push(op);
        for &child in &children[op.0 as usize] {
            awaited[child.0 as usize] -= 1;
            if awaited[child.0 as usize] == 0 {
                ready.push(child);
            }
        }
    }
    order
}

/// Leaves packs in order, reverses them, or shuffles them, and sends a few twice.
pub fn jumble(packs: &mut Vec<Vec<u8>>, dice: &mut impl Rng) {
    let again = Vec::from_iter(packs.iter().filter(|_| dice.random_bool(0.1)).cloned());
    packs.extend(again);
    match dice.random_range(0..4) {
        0 => {}
        1 => packs.reverse(),
        _ => packs.shuffle(dice),
    }
}

/// Feeds packs to a replica, holding back those that come before their ancestors. `watch` sees
/// the replica after each batch. Any refusal, or anything still held at the end, is an error.
pub fn deliver(
    replica: &mut Dossier,
    packs: &[Vec<u8>],
    mut watch: impl FnMut(&Dossier, &Update),
) -> Result<()> {
    let mut orphans = OrphanBuffer::new(OrphanLimits::NONE);
    let mut refused = None;
    let mut accept = |pack: &VerifiedPack| match replica.stage(pack).map(Batch::commit_with_changes)
    {
        Ok(update) => {
            watch(replica, &update);
            Fate::Applied
        }
        Err(Refusal::MissingAncestor) => Fate::Held,
        Err(refusal) => {
            refused = Some(refusal);
            Fate::Dropped
        }
    };
    for pack in packs {
        let pack = Pack::decode(pack)?.verify()?;
        match accept(&pack) {
            Fate::Held => ensure!(orphans.hold(pack), "the buffer is full"),
            Fate::Applied | Fate::Dropped => orphans.release(&mut accept),
        }
    }
    if let Some(refusal) = refused {
        return Err(anyhow::Error::new(refusal).context("an honest pack was refused"));
    }
    ensure!(orphans.is_empty(), "{} operations are still held", orphans.operations());
    Ok(())
}

/// The replica that a host would load from this snapshot and the blocks of `log`.
pub fn restore(snapshot: &[u8], log: &Dossier) -> Result<Dossier> {
    let mut restore = Restore::begin(log.id(), snapshot.to_vec())?;
    let mut start = Op(0);
    for &end in log.graph().seams() {
        restore.feed(&log.graph().block(std::mem::replace(&mut start, end)..end)?.pack)?;
    }
    Ok(restore.finish()?)
}
