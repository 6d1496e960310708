//! What two editors see after working apart.

use anyhow::Result;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tideline_core::Edit;

use crate::{seeds, writer::Writer};

#[test]
fn two_people_typing_at_one_spot_do_not_interleave() -> Result<()> {
    for seed in seeds(100) {
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        let [mut ann, mut bob] = Writer::pair(dice.random())?;
        for _ in 0..dice.random_range(0..6) {
            let length = ann.text().len() as u32;
            let at = dice.random_range(0..=length);
            ann.splice(at, dice.random_range(0..=length - at).min(2), "...")?;
        }
        bob.hear(&ann)?;
        let text = ann.text();
        let (left, right) = text.split_at(dice.random_range(0..=text.len()));
        ann.type_word(left.len() as u32, "tide", dice.random())?;
        bob.type_word(left.len() as u32, "LINE", dice.random())?;
        ann.hear(&bob)?;
        bob.hear(&ann)?;
        assert_eq!(ann.text(), bob.text());
        let whole = ["tideLINE", "LINEtide"].map(|words| [left, words, right].concat());
        assert!(whole.contains(&ann.text()), "seed {seed}: {}", ann.text());
    }
    Ok(())
}

#[test]
fn two_documents_made_concurrently_under_one_name_both_survive() -> Result<()> {
    let [mut ann, mut bob] = Writer::pair([0; 32])?;
    for writer in [&mut ann, &mut bob] {
        writer.sign(&Edit::NewDocument { name: "sources".into() })?;
    }
    ann.hear(&bob)?;
    bob.hear(&ann)?;
    let listed = |writer: &Writer| {
        Vec::from_iter(writer.dossier.now().documents().into_iter().map(|it| (it.name, it.id)))
    };
    assert_eq!(listed(&ann), listed(&bob));
    assert_eq!(
        Vec::from_iter(listed(&ann).into_iter().map(|it| it.0)),
        ["notes", "sources", "sources (2)"]
    );
    Ok(())
}

#[test]
fn an_excluded_deletion_is_undone_and_work_on_top_of_excluded_text_stays() -> Result<()> {
    let [mut ann, mut bob] = Writer::pair([0; 32])?;
    ann.splice(0, 0, "high tide")?;
    bob.hear(&ann)?;
    let mut anns_other_laptop = ann.clone();
    anns_other_laptop.remove(&bob)?;
    bob.splice(0, 4, "low")?;
    ann.hear(&bob)?;
    ann.splice(2, 0, "!")?;
    assert_eq!(ann.text(), "lo!w tide");
    ann.hear(&anns_other_laptop)?;
    assert_eq!(ann.text(), "!high tide");
    Ok(())
}
