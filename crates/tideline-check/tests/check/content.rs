//! What two editors see after working apart.

use anyhow::Result;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tideline_check::delivery::{copy, deliver, packs};
use tideline_check::signer_named;
use tideline_core::graph::Cut;
use tideline_core::{Charter, Dossier, Edit, Signer};

use crate::seeds;

/// An admin with a replica.
pub struct Writer {
    pub dossier: Dossier,
    pub signer: Signer,
}

impl Writer {
    /// Ann and Bob, who share one document with no text.
    pub fn pair(salt: [u8; 32]) -> Result<[Self; 2]> {
        let [ann, bob] = ["ann", "bob"].map(signer_named);
        let charter =
            Charter { admins: vec![ann.key(), bob.key()], ..Charter::sole(ann.key(), salt) };
        let mut ann = Self { dossier: Dossier::create(charter, &ann, 0)?, signer: ann };
        ann.sign(&Edit::NewDocument { name: "notes".into() })?;
        let bob = Self { dossier: copy(&ann.dossier, &ann.dossier.graph().whole())?, signer: bob };
        Ok([ann, bob])
    }

    pub fn sign(&mut self, edit: &Edit) -> Result<()> {
        let mut author = self.dossier.author(&self.signer, 0);
        author.edit(edit)?;
        author.seal()?.commit();
        Ok(())
    }

    fn splice(&mut self, at: u32, delete: u32, insert: &str) -> Result<()> {
        let splice = self.dossier.splice(self.dossier.now().documents()[0].root, at, delete)?;
        let mut author = self.dossier.author(&self.signer, 0);
        author.replace(&splice, insert)?;
        author.seal()?.commit();
        Ok(())
    }

    /// Types a word a letter at a time, each after the last or each before it.
    fn type_word(&mut self, at: u32, word: &str, backward: bool) -> Result<()> {
        let letters = word.split_inclusive(|_| true);
        if backward {
            letters.rev().try_for_each(|letter| self.splice(at, 0, letter))
        } else {
            (at..).zip(letters).try_for_each(|(at, letter)| self.splice(at, 0, letter))
        }
    }

    fn hear(&mut self, other: &Self) -> Result<()> {
        let graph = other.dossier.graph();
        deliver(&mut self.dossier, &packs(graph, &mut Cut::default(), &graph.whole()), |_, _| {})
    }

    pub fn text(&self) -> String {
        let view = self.dossier.now();
        view.text(view.documents()[0].root)
    }

    fn remove(&mut self, other: &Self) -> Result<()> {
        let removal =
            self.dossier.now().plan_removal(self.signer.key(), other.signer.key(), None)?;
        let mut author = self.dossier.author(&self.signer, 0);
        author.act(&removal)?;
        author.seal()?.commit();
        Ok(())
    }
}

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
    let mut anns_other_laptop = Writer { dossier: ann.dossier.clone(), signer: ann.signer.clone() };
    anns_other_laptop.remove(&bob)?;
    bob.splice(0, 4, "low")?;
    ann.hear(&bob)?;
    ann.splice(2, 0, "!")?;
    assert_eq!(ann.text(), "lo!w tide");
    ann.hear(&anns_other_laptop)?;
    assert_eq!(ann.text(), "!high tide");
    Ok(())
}
