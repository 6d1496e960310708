//! A pack says the same in columns as in rows, and is stored as it came only if a block may be just that.

use anyhow::{Context, Result};
use tideline_core::{
    Anchor, Block, Dossier, Founding, Links, Log, Malformed, Op, Pack, PackOptions, Signer,
    codec::Put, graph::Cut, limits,
};
use tideline_core_tests::{
    enact::Enactment, handwritten::Handwritten, office::Office, signer_named,
};
use tideline_model::random;

use crate::{seeds, writer::Writer};

/// Takes a pack, and returns the block that is stored and the one that the graph would write.
fn take(dossier: &mut Dossier, pack: &[u8]) -> Result<[Block; 2]> {
    let batch = dossier.stage(&Pack::decode(pack)?.verify()?)?;
    let (ops, stored) = batch.blocks().next().context("nothing is new")?;
    let written = batch.graph().block(ops)?;
    batch.commit();
    Ok([stored, written])
}

/// Copies `source` in lean packs of so much work, once in rows and once in columns.
fn copy_both_ways(source: &Dossier, work: u64) -> Result<()> {
    let (graph, mut have) = (source.graph(), Cut::default());
    let mut copies = [(); 2].map(|()| Dossier::new(source.id()));
    while !have.covers(&graph.whole()) {
        let (held, mut blocks) = (have.clone(), Vec::new());
        for (copy, columns_from) in copies.iter_mut().zip([None, Some(0)]) {
            let lean = PackOptions {
                signed: Some(&held),
                short_witnesses_from: 0,
                ..PackOptions::default()
            };
            have.clone_from(&held);
            let pack = graph.next_pack_with(
                &mut have,
                &graph.whole(),
                PackOptions { work, columns_from, ..lean },
            )?;
            blocks.push(take(copy, &pack.context("there is no pack")?)?);
        }
        assert_eq!(blocks[0], blocks[1]);
    }
    assert_eq!(copies[1].now().digest(), source.now().digest());
    Ok(())
}

#[test]
fn rows_and_columns_leave_the_same_blocks() -> Result<()> {
    for seed in seeds(20) {
        let mut office = Office::run(seed, 60, |_| 0)?;
        office.settle()?;
        let enacted = Enactment::new(&random::history(seed, 30), [0; 32])?.dossier;
        for source in [&office.laptops[0].dossier, &enacted] {
            for work in [10_000, limits::PACK_WORK] {
                copy_both_ways(source, work).with_context(|| format!("seed {seed}"))?;
            }
        }
    }
    Ok(())
}

#[test]
fn columns_keep_hundreds_of_lanes_and_any_claimed_times() -> Result<()> {
    let admins = Vec::from_iter((0..300).map(|nth| signer_named(&nth.to_string())));
    let mut founding = Founding::sole(admins[0].key(), [7; 32]);
    founding.admins.extend(admins[1..].iter().map(Signer::key));
    let mut source = Dossier::create(founding, &admins[0], 0)?;
    let mut author = source.author(&admins[0], 0);
    let mut last = author.new_document("notes")?;
    author.seal()?.commit();
    for (nth, admin) in (0u32..1200).zip(admins.iter().cycle()) {
        let mut author = source.author(admin, nth.wrapping_mul(0x9e37_79b9));
        let paste = author.insert(Anchor::after(last), "some text")?;
        last = author.graph().chars_of(paste).start + nth % 9;
        author.seal()?.commit();
    }
    copy_both_ways(&source, 2_000_000)
}

#[test]
fn columns_with_more_links_than_their_work_pays_for_are_not_read() {
    // Records that each erase one character along the first lane, and link its head.
    let pack = |work: u32, records: usize| {
        let lanes = [vec![0], vec![1; records - 1]].concat();
        let (skeleton, noise) = ([1, 1].repeat(records), vec![0; 6]);
        let columns = [
            noise,
            vec![],
            vec![1],
            skeleton,
            lanes,
            vec![1; records],
            vec![0; records],
            vec![],
            vec![],
            vec![],
        ];
        let mut bytes = vec![4];
        [work, 0, 0].into_iter().for_each(|count| bytes.put_number(count));
        columns.iter().for_each(|column| bytes.put_count(column.len()));
        Pack::decode(&[bytes, columns.concat()].concat()).map(drop)
    };
    assert_eq!(pack(64_000, 1000), Ok(()));
    assert_eq!(
        pack(64_000, 1001),
        Err(Malformed::Invalid("a pack takes more work than its header says"))
    );
}

/// Ann and Ben have each typed a word, and hold both. Returns Ann, and the last keystroke of each.
fn two_words() -> Result<(Writer, [Op; 2])> {
    let mut writers = Writer::pair([0; 32])?;
    for writer in &mut writers {
        let (root, key) = (writer.root(), writer.signer.key());
        writer.splice(0, 0, ".")?;
        let prev = Op(writer.dossier.graph().end().0 - 1);
        let mut draft = writer.dossier.draft();
        draft.type_text(Links::following(key, prev), Anchor::after(root), "word")?;
        draft.seal_as(&writer.signer, 0)?.commit();
    }
    let [mut ann, ben] = writers;
    ann.hear(&ben)?;
    let graph = ann.dossier.graph();
    let tip = |who: &Writer| graph.branch(graph.branches_of(who.signer.key(), Log::Edits)[0]).tip();
    let tips = [tip(&ann), tip(&ben)];
    Ok((ann, tips))
}

#[test]
fn a_pack_is_written_afresh_if_its_lanes_are_loose_or_spare() -> Result<()> {
    let (ann, [own, bens]) = two_words()?;
    let name = |op| ann.dossier.graph().name(op);
    let is_stored_as_it_came = |write: &dyn Fn(&mut Handwritten, u32)| {
        let (mut pack, mut dossier) = (Handwritten::default(), ann.dossier.clone());
        let lane = pack.lane_at(name(own));
        // The graph would join these two records, so they show who wrote a block.
        pack.type_text(lane, (lane, 0), "a");
        pack.type_text(lane, (lane, 0), "b");
        write(&mut pack, lane);
        let signed = pack.sign(&mut dossier, &ann.signer)?;
        let [stored, written] = take(&mut dossier, &signed)?;
        anyhow::Ok(stored != written)
    };
    let with_lanes = |starts: &[Op], back: u32, erased: u32| {
        is_stored_as_it_came(&|pack, lane| {
            for &start in starts {
                let other = pack.lane_at(name(start));
                pack.erase(lane, (other, back), erased);
            }
        })
    };
    assert!(with_lanes(&[bens], 0, 1)? && with_lanes(&[bens], 2, 3)?);
    assert!(!with_lanes(&[bens], 1, 1)?, "the lane begins beyond its link");
    assert!(!with_lanes(&[Op(bens.0 - 1)], 0, 2)?, "it erases beyond the head of the lane");
    assert!(!with_lanes(&[bens, Op(bens.0 - 1)], 0, 1)?, "two lanes are on one branch");
    assert!(!is_stored_as_it_came(&|pack, _| _ = pack.lane_at(name(bens)))?, "a lane is unused");
    Ok(())
}
