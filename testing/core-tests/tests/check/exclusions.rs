//! An exclusion can cause a mark, but nothing that is excluded clears one.

use anyhow::Result;
use tideline_core::{Anchor, Edit};

use crate::{
    collisions::{NONE, meet, team},
    writer::Writer,
};

const TEXT: &str = "Rent is due. We will pay 400 pounds. Pets are allowed.";

/// Ann, Ben and Dee, who all read the merge of Ann's 500 and Ben's 900.
fn after_two_prices() -> Result<[Writer; 3]> {
    let [mut ann, mut ben, mut dee] = team(0, TEXT)?;
    ann.type_over("400", "500")?;
    ben.type_over("400", "900")?;
    meet([&mut ann, &mut ben, &mut dee])?;
    Ok([ann, ben, dee])
}

#[test]
fn a_mark_comes_back_when_whatever_hid_it_from_a_typist_is_excluded() -> Result<()> {
    let ways: [fn(&mut Writer) -> Result<()>; 3] = [
        |dee| dee.choose(None).map(drop),
        |dee| dee.splice(15, 0, "x").and_then(|()| dee.splice(15, 1, "")),
        // A doctored peer types with a record of all that it has seen, and signs no mark.
        |dee| {
            let graph = dee.dossier.graph();
            let mut tips = dee.dossier.now().counted_edits().tips(graph);
            tips.retain(|&it| graph.author(it) != dee.signer.key());
            let at = dee.dossier.splice(dee.dossier.now().documents()[0].root, 15, 1)?;
            dee.sign(&Edit::Seen { tips, forgotten: Vec::new() })?;
            let anchor = Anchor::after(at.deleted[0].start);
            dee.sign(&Edit::Insert { anchor, text: "x".into() })?;
            dee.type_over("x", "")
        },
    ];
    for (index, way) in ways.into_iter().enumerate() {
        let [mut ann, mut ben, mut dee] = after_two_prices()?;
        ann.remove(&dee)?;
        way(&mut dee)?;
        ben.hear(&dee)?;
        ben.type_over("will", "shall")?;
        meet([&mut ann, &mut ben])?;
        let wordings = ann.wordings().concat();
        let is_offered = |price| wordings.iter().any(|it| it.contains(price));
        assert!(is_offered("pay 500 p") && is_offered("pay 900 p"), "way {index}: {wordings:?}");
        ann.choose(None)?;
        assert_eq!(ann.wordings(), NONE, "way {index}");
    }
    Ok(())
}

#[test]
fn typing_after_a_choice_that_counts_brings_no_mark_back() -> Result<()> {
    let [mut ann, mut ben, mut dee] = after_two_prices()?;
    dee.choose(None)?;
    for (typist, old, new) in [(&mut ben, "will", "shall"), (&mut ann, "We", "They")] {
        typist.hear(&dee)?;
        typist.type_over(old, new)?;
        dee.hear(typist)?;
        assert_eq!(dee.wordings(), NONE);
    }
    Ok(())
}

#[test]
fn a_restored_author_had_seen_a_merge_but_had_not_written_it() -> Result<()> {
    let [mut ann, mut dee, _] = team(0, TEXT)?;
    ann.type_over("400", "500")?;
    dee.type_over("400", "900")?;
    dee.hear(&ann)?;
    dee.type_over("will", "shall")?;
    ann.remove(&dee)?;
    ann.hear(&dee)?;
    ann.restore_all(&dee)?;
    let wordings = ann.wordings().concat();
    let is_offered = |price| wordings.iter().any(|it| it.contains(price));
    assert!(is_offered("pay 500 p") && is_offered("pay 900 p"), "{wordings:?}");
    Ok(())
}
