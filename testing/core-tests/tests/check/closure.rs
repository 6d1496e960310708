//! Whatever one replica accepted, it can store, load, and pack again for a peer with any holdings,
//! who accepts it too. The histories here are made of the largest operations and fullest packs.

use anyhow::{Result, ensure};
use proptest::prelude::*;
use tideline_core::{
    After, Anchor, Block, Deed, Digest, Dossier, Edit, Links, Log, Malformed, Op, Pack,
    PackOptions, Refusal, Signer, Unprovable,
    graph::{Cut, Name},
    limits,
};
use tideline_core_tests::handwritten::Handwritten;

use crate::writer::Writer;

const ROOT: u32 = 0;
/// How many keystrokes each history starts with, so that there is plenty to link and erase.
const TYPED: u32 = 30_000;

/// A replica with the blocks that its host has stored.
#[derive(Clone)]
struct Host {
    dossier: Dossier,
    disk: Vec<(Op, Block)>,
}

impl Host {
    fn empty(like: &Dossier) -> Self {
        Self { dossier: Dossier::new(like.id()), disk: Vec::new() }
    }

    fn take(&mut self, pack: &[u8]) -> Result<(), Refusal> {
        let batch = self.dossier.stage(&Pack::decode(pack)?.verify()?)?;
        self.disk.extend(batch.blocks().map(|(ops, block)| (ops.start, block)));
        batch.commit();
        Ok(())
    }

    /// Takes the history of `ops` from `source`, in packs of about so much work.
    fn fetch(&mut self, source: &Dossier, ops: Vec<Op>, work: u64) -> Result<()> {
        let (graph, own) = (source.graph(), self.dossier.graph());
        let tips = own.whole().tips(own).into_iter();
        let mut have = graph.cut_of(tips.filter_map(|tip| graph.locate(&own.name(tip))));
        let mut want = have.clone();
        graph.add_provable_history(&mut want, ops);
        let options = PackOptions { work, ..PackOptions::default() };
        while let Some(pack) = graph.next_pack_with(&mut have, &want, options)? {
            ensure!(pack.len() as u64 <= Pack::decode(&pack)?.work(), "work must bound bytes");
            self.take(&pack)?;
        }
        Ok(())
    }

    fn fetch_all(&mut self, source: &Dossier, work: u64) -> Result<()> {
        self.fetch(source, source.graph().whole().tips(source.graph()), work)
    }

    /// Joins every two neighbouring blocks that fit in one, which lets signatures go.
    fn compact(&mut self) {
        for index in (1..self.disk.len()).rev() {
            let end = self.disk.get(index + 1).map_or(self.dossier.graph().end(), |next| next.0);
            if let Some(joined) = self.dossier.compact(self.disk[index - 1].0..end) {
                self.disk[index - 1].1 = joined;
                self.disk.remove(index);
            }
        }
    }

    fn restart(&mut self) -> Result<()> {
        self.dossier = Dossier::new(self.dossier.id());
        for (_, block) in &self.disk {
            self.dossier.stage_stored(&block.pack)?.commit();
        }
        Ok(())
    }
}

/// What a replica holds and shows, and the size that it charges for that.
fn summary(dossier: &Dossier) -> (Op, Digest, u64) {
    let graph = dossier.graph();
    let size: u64 = graph.branches().map(|(branch, _)| dossier.load_of(branch).total).sum();
    (graph.end(), dossier.now().digest(), size)
}

/// One draft of a history.
#[derive(Clone, Debug)]
enum Step {
    Type(u32),
    /// Keystrokes each in a new place, on two branches in turn.
    Scatter(u32),
    Erase(u32),
    Fork(u32),
    Paste(usize),
    Delete(usize),
    /// The longest paste, with so many links.
    Link(usize),
    /// A revocation that keeps so many edits, and pins as many signatures.
    Revoke(usize),
}

/// Often the limit itself, and otherwise anything up to it.
fn up_to(limit: usize) -> impl Strategy<Value = usize> {
    prop_oneof![1..=limit, Just(limit)]
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        (1..150_000u32).prop_map(Step::Type),
        (1..12_000u32).prop_map(Step::Scatter),
        (1..TYPED).prop_map(Step::Erase),
        (1..5000u32).prop_map(Step::Fork),
        up_to(limits::INSERT_BYTES).prop_map(Step::Paste),
        up_to(limits::DELETE_RANGES).prop_map(Step::Delete),
        up_to(limits::LINKS).prop_map(Step::Link),
        up_to(limits::LINKS).prop_map(Step::Revoke),
    ]
}

/// Bob, who has typed [`TYPED`] characters, and those keystrokes.
fn typist() -> Result<(Writer, Vec<Op>)> {
    let [_, mut bob] = Writer::pair([0; 32])?;
    bob.splice(0, 0, "x")?;
    let first = Op(bob.dossier.graph().end().0 - 1);
    let mut draft = bob.dossier.draft();
    let links = Links::following(bob.signer.key(), first);
    let last = draft.type_text(links, Anchor::after(1), &"x".repeat(TYPED as usize - 1))?;
    draft.seal_as(&bob.signer, 0)?.commit();
    Ok((bob, Vec::from_iter((first.0..=last.0).map(Op))))
}

fn write(dossier: &mut Dossier, signer: &Signer, typed: &[Op], step: &Step) -> Result<()> {
    let (me, graph) = (signer.key(), dossier.graph());
    let tip = graph.branch(graph.branches_of(me, Log::Edits)[0]).tip();
    let following = |prev| Links::following(me, prev);
    let paste = |bytes| Edit::Insert { anchor: Anchor::after(ROOT), text: "p".repeat(bytes) };
    let mut draft = dossier.draft();
    match *step {
        Step::Type(count) => {
            draft.type_text(following(tip), Anchor::after(ROOT), &"é".repeat(count as usize))?;
        }
        Step::Scatter(count) => {
            let mut tips = [tip, typed[0]];
            for index in 0..count {
                let tip = &mut tips[index as usize % 2];
                *tip = draft.type_text(following(*tip), Anchor::before(1 + index / 2), "s")?;
            }
        }
        Step::Erase(count) => {
            (1..=count).try_fold(tip, |prev, char| {
                let range = char..char + 1;
                draft.edit(following(prev), &Edit::Delete { ranges: vec![range] })
            })?;
        }
        Step::Fork(count) => {
            for char in 1..=count {
                draft.type_text(following(tip), Anchor::before(char), "f")?;
            }
        }
        Step::Paste(bytes) => _ = draft.edit(following(tip), &paste(bytes))?,
        Step::Delete(count) => {
            let ranges = (1..=count as u32).map(|char| char..char + 1).collect();
            draft.edit(following(tip), &Edit::Delete { ranges })?;
        }
        Step::Link(count) => {
            let after = After::unsalted(&typed[..count]);
            draft.edit(Links { after, ..following(tip) }, &paste(limits::INSERT_BYTES))?;
        }
        Step::Revoke(count) => {
            let links = &typed[..count];
            draft.deed(me, None, &[Op(0)], links, &Deed::Revoke(me, links.into()))?;
        }
    }
    draft.seal_as(signer, 0)?.commit();
    Ok(())
}

/// Passes all that `source` holds down a line of hosts. Each starts with the history of a few
/// operations, which lie at these fractions of the way through its sender's graph.
fn check_relay(source: &Dossier, hops: &[(Vec<u16>, u64)]) -> Result<()> {
    let mut sender = source.clone();
    for (holdings, work) in hops {
        let mut host = Host::empty(source);
        for &fraction in holdings {
            let op = Op(((u64::from(sender.graph().end().0) * u64::from(fraction)) >> 16) as u32);
            host.fetch(&sender, vec![Op(0), op], *work)?;
        }
        host.fetch_all(&sender, *work)?;
        host.compact();
        host.restart()?;
        ensure!(summary(&host.dossier) == summary(source), "a relay differs from the source");
        sender = host.dossier;
    }
    Ok(())
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: crate::seeds(16).end as u32,
        rng_seed: proptest::test_runner::RngSeed::Fixed(0),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn whatever_was_accepted_can_be_stored_loaded_packed_and_accepted_again(
        steps in prop::collection::vec(step(), 1..6),
        hops in prop::collection::vec(
            (prop::collection::vec(any::<u16>(), 0..3), 0..2 * limits::PACK_WORK),
            2,
        ),
    ) {
        let check = || {
            let (mut bob, typed) = typist()?;
            for step in &steps {
                write(&mut bob.dossier, &bob.signer, &typed, step)?;
            }
            check_relay(&bob.dossier, &hops)
        };
        check().map_err(|error| TestCaseError::fail(format!("{error:#}")))?;
    }
}

/// Ways to write so many operations after a tip, in fewer bytes than a relay will need.
const TIGHT_ENCODINGS: [fn(&mut Handwritten, Name, u32); 4] = [
    // One record that erases along a log whose keystrokes lie apart.
    |pack, tip, count| {
        let lane = pack.lane_at(tip);
        pack.erase(lane, (lane, TYPED - 1), count);
    },
    // Keystrokes that are each in a new place, with the shortest links.
    |pack, tip, count| {
        let [lane, anchor] = [tip; 2].map(|tip| pack.lane_at(tip));
        (0..count).for_each(|_| pack.type_text(lane, (anchor, 0), "s"));
    },
    // One long run.
    |pack, tip, count| {
        let lane = pack.lane_at(tip);
        pack.type_text(lane, (lane, 0), &"x".repeat(count as usize));
    },
    // A fork for each operation.
    |pack, tip, count| {
        for back in 0..count {
            let fork = pack.lane_at(tip);
            pack.erase(fork, (fork, back), 1);
        }
    },
];

/// Has `host` take the fullest pack that it accepts, of those that `write` makes for each count.
fn take_fullest(host: &mut Host, write: impl Fn(u32) -> Result<Vec<u8>>) -> Result<()> {
    let is_taken = |&count: &u32| write(count).is_ok_and(|pack| host.clone().take(&pack).is_ok());
    let count = Vec::from_iter(1..200_000).partition_point(is_taken) as u32;
    ensure!((1000..199_999).contains(&count), "{count} is not at the edge of a limit");
    Ok(host.take(&write(count)?)?)
}

#[test]
fn the_fullest_handwritten_packs_can_be_passed_on() -> Result<()> {
    let (mut bob, typed) = typist()?;
    write(&mut bob.dossier, &bob.signer, &typed, &Step::Scatter(2 * TYPED - 2))?;
    let graph = bob.dossier.graph();
    let tip = graph.name(graph.branch(graph.branches_of(bob.signer.key(), Log::Edits)[1]).tip());
    let mut victim = Host::empty(&bob.dossier);
    victim.fetch_all(&bob.dossier, limits::PACK_WORK)?;

    for encoding in TIGHT_ENCODINGS {
        let mut victim = victim.clone();
        take_fullest(&mut victim, |count| {
            let mut pack = Handwritten::default();
            encoding(&mut pack, tip, count);
            pack.sign(&mut bob.dossier.clone(), &bob.signer)
        })?;
        let all = summary(&victim.dossier);
        victim.restart()?;
        assert_eq!(summary(&victim.dossier), all);
        check_relay(&victim.dossier, &[(vec![u16::MAX / 2], limits::PACK_WORK), (vec![], 0)])?;
    }
    Ok(())
}

#[test]
fn a_pack_is_read_no_further_than_the_work_that_it_declares() -> Result<()> {
    let (mut bob, typed) = typist()?;
    let mut pack = Handwritten::default();
    let lane = pack.lane_at(bob.dossier.graph().name(typed[typed.len() - 1]));
    pack.erase(lane, (lane, TYPED - 1), 1000);
    let understated = Malformed::Invalid("a pack takes more work than its header says");
    assert_eq!(bob.dossier.receive(&pack.encode(50_000, &[])), Err(understated.into()));
    assert_eq!(bob.dossier.receive(&pack.encode(500_000, &[])), Err(Refusal::Unproven));
    Ok(())
}

#[test]
fn a_version_that_ends_between_signatures_is_an_error_and_not_the_end() -> Result<()> {
    let (bob, typed) = typist()?;
    let graph = bob.dossier.graph();
    let version = graph.history([Op(0), typed[100]]);
    assert_eq!(graph.packs(&mut Cut::default(), &version), Err(Unprovable));
    assert_eq!(graph.block(Op(0)..typed[100]), Err(Unprovable));
    Ok(())
}

#[test]
fn a_sender_gets_small_packs_where_signatures_allow() -> Result<()> {
    let [mut ann, _] = Writer::pair([0; 32])?;
    (0..100).try_for_each(|_| ann.splice(0, 0, &"x".repeat(10_000)))?;
    let (graph, mut have) = (ann.dossier.graph(), Cut::default());
    let options = PackOptions { work: 200_000, ..PackOptions::default() };
    let mut copy = Host::empty(&ann.dossier);
    while let Some(pack) = graph.next_pack_with(&mut have, &graph.whole(), options)? {
        assert!((10_000..40_000).contains(&pack.len()), "{} bytes", pack.len());
        copy.take(&pack)?;
    }
    assert_eq!(summary(&copy.dossier), summary(&ann.dossier));
    Ok(())
}
