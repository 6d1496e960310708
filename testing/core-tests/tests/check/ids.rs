//! Ids that are recomputed are the true ones, and no history makes one costly.

use anyhow::{Context, Result, ensure};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tideline_core::{
    After, Anchor, Char, Dossier, Draft, Edit, Founding, Links, Log, Op, Restore, Signer,
    graph::{Graph, MOST_HASHES_FOR_AN_ID, Name},
    reads,
};
use tideline_core_tests::delivery::{copy, restore};

use crate::seeds;

fn ann() -> Signer {
    Signer::from_seed([1; 32])
}

/// A dossier whose one document holds a paste of 300 characters, the first of which is `1`.
fn pasted() -> Result<Dossier> {
    let ann = ann();
    let mut dossier = Dossier::create(Founding::sole(ann.key(), [7; 32]), &ann, 0)?;
    let mut author = dossier.author(&ann, 0);
    let root = author.new_document("notes")?;
    author.insert(Anchor::after(root), &"tide ".repeat(60))?;
    author.seal()?.commit();
    Ok(dossier)
}

fn erase(draft: &mut Draft, mut prev: Op, chars: impl Iterator<Item = Char>) -> Result<Op> {
    for char in chars {
        let ranges = Vec::from_iter(Some(char..char + 1));
        prev = draft.edit(Links::following(ann().key(), prev), &Edit::Delete { ranges })?;
    }
    Ok(prev)
}

/// Adds a run of typing or erasing, now and then on a fork.
fn add_run(draft: &mut Draft, dice: &mut impl Rng) -> Result<()> {
    let (end, chars) = (draft.graph().end().0, draft.graph().char_count());
    let prev = Op(if dice.random_ratio(1, 12) { dice.random_range(1..end) } else { end - 1 });
    let (at, length) = (dice.random_range(1..chars), dice.random_range(1..70));
    let typed = (0..length).filter_map(|_| ['a', 'é', '潮', '🌊'].choose(dice).copied());
    let text = String::from_iter(typed);
    match dice.random_range(0..4) {
        0 => erase(draft, prev, at..chars.min(at + length))?,
        1 => erase(draft, prev, (at..chars.min(at + length)).rev())?,
        _ => draft.type_text(Links::following(ann().key(), prev), Anchor::after(at), &text)?,
    };
    Ok(())
}

/// Each id is the hash of an encoding that holds the ids of its links, so all are right by induction.
fn check_ids(dossier: &Dossier) -> Result<()> {
    let graph = dossier.graph();
    for op in (1..graph.end().0).map(Op) {
        let encoding = graph.encoding(op).context("only the create is no edit")?;
        ensure!(blake3::keyed_hash(&dossier.id().0, &encoding) == graph.id(op).0, "{op:?}");
        ensure!(hashes_for(graph, op) <= MOST_HASHES_FOR_AN_ID, "{op:?} is costly");
        ensure!(graph.locate(&graph.name(op)) == Some(op), "{op:?} cannot be found");
        let name = Name::new(ann().key(), Log::Edits, graph.position(op).1, graph.id(op));
        let before = reads::hashes();
        ensure!(graph.name(op) == name, "{op:?} has another name");
        ensure!(graph.proof(op).is_none() || reads::hashes() == before, "{op:?} was hashed");
    }
    let one_by_one = || (0..graph.end().0).map(|op| graph.id(Op(op)));
    ensure!(graph.ids().eq(one_by_one()) && graph.ids().rev().eq(one_by_one().rev()));
    Ok(())
}

fn hashes_for(graph: &Graph, op: Op) -> usize {
    let before = reads::hashes();
    graph.id(op);
    (reads::hashes() - before) as usize
}

#[test]
fn every_id_is_true_after_forks_dropped_drafts_a_snapshot_and_a_copy() -> Result<()> {
    for seed in seeds(12) {
        let (dice, mut dossier) = (&mut ChaCha8Rng::seed_from_u64(seed), pasted()?);
        for _ in 0..40 {
            let mut draft = dossier.draft();
            (0..dice.random_range(1..4)).try_for_each(|_| add_run(&mut draft, dice))?;
            if dice.random_ratio(2, 3) {
                draft.seal_as(&ann(), 0)?.commit();
            }
        }
        let restored = restore(&dossier.snapshot(), &dossier)?;
        for replica in [&dossier, &restored, &copy(&dossier, &dossier.graph().whole())?] {
            check_ids(replica).with_context(|| format!("seed {seed}"))?;
        }
    }
    Ok(())
}

/// A pack's old links are hashed again several at a time, and any wrong id would fail its signature.
#[test]
fn ids_are_true_when_each_pack_links_many_old_runs() -> Result<()> {
    for seed in seeds(6) {
        let (dice, mut dossier) = (&mut ChaCha8Rng::seed_from_u64(seed), pasted()?);
        let mut follower = dossier.clone();
        for _ in 0..6 {
            let (mut had, mut draft) = (dossier.graph().whole(), dossier.draft());
            (0..80).try_for_each(|_| add_run(&mut draft, dice))?;
            draft.seal_as(&ann(), 0)?.commit();
            for pack in dossier.graph().packs(&mut had, &dossier.graph().whole())? {
                follower.receive(&pack).with_context(|| format!("seed {seed}"))?;
            }
        }
        check_ids(&follower)?;
        assert_eq!(follower.now().digest(), dossier.now().digest());
    }
    Ok(())
}

#[test]
fn a_pack_that_comes_again_is_not_hashed_again() -> Result<()> {
    let (dice, mut dossier) = (&mut ChaCha8Rng::seed_from_u64(1), pasted()?);
    let (mut had, mut follower) = (dossier.graph().whole(), dossier.clone());
    let mut draft = dossier.draft();
    for _ in 0..200 {
        let (last, chars) = (Op(draft.graph().end().0 - 1), draft.graph().char_count());
        let (links, at) = (Links::following(ann().key(), last), dice.random_range(1..chars));
        let last = draft.type_text(links, Anchor::after(at), "the tide is out")?;
        erase(&mut draft, last, chars + 3..chars + 9)?;
    }
    draft.seal_as(&ann(), 0)?.commit();
    let packs = dossier.graph().packs(&mut had, &dossier.graph().whole())?;
    let mut hashes_to_receive = || {
        let before = reads::hashes();
        packs.iter().try_for_each(|pack| follower.receive(pack).map(drop))?;
        anyhow::Ok((reads::hashes() - before) as usize)
    };
    assert!(hashes_to_receive()? > 2000);
    assert!(hashes_to_receive()? <= 4 * MOST_HASHES_FOR_AN_ID);
    Ok(())
}

#[test]
fn an_edit_that_differs_in_anything_from_the_one_in_its_place_is_a_fork() -> Result<()> {
    let mut dossier = pasted()?;
    let mut draft = dossier.draft();
    let plain = Links::following(ann().key(), Op(draft.graph().end().0 - 1));
    let after = |ops, salt| Links { after: After { ops, salt: [salt; 16] }, ..plain };
    let insert = |anchor, text: &str| Edit::Insert { anchor, text: text.into() };
    let delete = |chars| Edit::Delete { ranges: Vec::from_iter([chars]) };
    let edits = [
        (plain, insert(Anchor::after(1), "a")),
        (plain, insert(Anchor::after(1), "ab")),
        (plain, insert(Anchor::after(1), "b")),
        (plain, insert(Anchor::after(2), "a")),
        (plain, insert(Anchor::before(1), "a")),
        (plain, delete(1..2)),
        (plain, delete(2..3)),
        (plain, delete(1..3)),
        (after(&[Op(0)], 1), insert(Anchor::after(1), "a")),
        (after(&[Op(0)], 2), insert(Anchor::after(1), "a")),
        (after(&[Op(1)], 1), insert(Anchor::after(1), "a")),
        (Links { claims: &[Op(0)], ..plain }, insert(Anchor::after(1), "a")),
    ];
    for (held, (links, edit)) in edits.iter().enumerate() {
        drop(draft);
        draft = dossier.draft();
        let op = draft.edit(*links, edit)?;
        for (nth, (links, edit)) in edits.iter().enumerate() {
            assert_eq!(draft.edit(*links, edit)? == op, nth == held, "{nth} after {held}");
        }
    }
    Ok(())
}

#[test]
fn a_branch_knows_how_much_of_it_had_arrived_before_any_operation() -> Result<()> {
    let (dice, mut dossier) = (&mut ChaCha8Rng::seed_from_u64(1), pasted()?);
    let mut draft = dossier.draft();
    for _ in 0..120 {
        let tips = draft.graph().whole().tips(draft.graph());
        let tip = *tips[1..].choose(dice).context("there is an edit")?;
        draft.type_text(Links::following(ann().key(), tip), Anchor::after(1), "ebb")?;
        add_run(&mut draft, dice)?;
    }
    let graph = draft.graph();
    let mut ends = Vec::from_iter(graph.branches().map(|(_, it)| it.seqs.start));
    for op in (0..graph.end().0).map(Op) {
        assert!(graph.branches().map(|(_, it)| it.end_before(op)).eq(ends.iter().copied()));
        let (branch, seq) = graph.position(op);
        assert_eq!(graph.branch(branch).op_at(seq), op);
        ends[branch.0 as usize] = seq + 1;
    }
    Ok(())
}

#[test]
fn the_costliest_id_takes_exactly_as_many_hashes_as_the_bound_says() -> Result<()> {
    let mut dossier = pasted()?;
    let (mut draft, mut most) = (dossier.draft(), 0);
    let (first, last) = (draft.graph().char_count(), Op(draft.graph().end().0 - 1));
    let links = Links::following(ann().key(), last);
    let mut prev = draft.type_text(links, Anchor::after(1), &"x".repeat(100))?;
    for start in first..first + 32 {
        prev = erase(&mut draft, prev, start..start + 20)?;
        prev = erase(&mut draft, prev, (start + 30..start + 50).rev())?;
    }
    (0..prev.0).for_each(|op| most = most.max(hashes_for(draft.graph(), Op(op))));
    assert_eq!(most, MOST_HASHES_FOR_AN_ID);
    Ok(())
}

#[test]
fn a_snapshot_is_refused_unless_the_blocks_hold_all_of_it_and_nothing_else() -> Result<()> {
    let written = |texts: &[&str]| -> Result<Dossier> {
        let mut dossier = pasted()?;
        for text in texts {
            let mut draft = dossier.draft();
            let links = Links::following(ann().key(), Op(2));
            draft.type_text(links, Anchor::after(1), text)?;
            draft.seal_as(&ann(), 0)?.commit();
        }
        Ok(dossier)
    };
    let source = written(&["ebb", "low"])?;
    let snapshot = source.snapshot();
    assert!(restore(&snapshot, &source).is_ok());
    for other in [&["ebb"][..], &["ebb", "lot"], &["ebs", "low"], &["low", "ebb"]] {
        assert!(restore(&snapshot, &written(other)?).is_err(), "{other:?}");
    }

    // A block that was stored twice must not stand in for one that is lost.
    let mut twice = Restore::begin(source.id(), snapshot)?;
    for ops in [0..1, 1..3, 3..6, 3..6] {
        twice.feed(&source.graph().block(Op(ops.start)..Op(ops.end))?.pack)?;
    }
    assert!(twice.finish().is_err());
    Ok(())
}
