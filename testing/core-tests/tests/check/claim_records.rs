//! The record by which a change claims text: its form, its price, and finding it again.

use std::{collections::BTreeSet, ops::Range};

use anyhow::Result;
use tideline_core::{Char, Claim, ClaimKind, Dossier, Edit, Op, limits};
use tideline_core_tests::delivery::restore;

use crate::writer::Writer;

fn chars(writer: &Writer) -> Vec<Char> {
    writer.dossier.now().shown_chars(writer.root()).flatten().collect()
}

/// Returns the claims that were signed.
fn claim(writer: &mut Writer, passage: &[Char], kind: ClaimKind) -> Result<Vec<Op>> {
    let first = writer.dossier.graph().end();
    let mut author = writer.dossier.author(&writer.signer, 0);
    author.claim(&[passage.into()], kind)?;
    author.seal()?.commit();
    let signed = (first.0..writer.dossier.graph().end().0).map(Op);
    Ok(signed.filter(|&op| writer.dossier.claim_of(op).is_some()).collect())
}

fn claimed_positions(dossier: &Dossier) -> Vec<usize> {
    let shown = dossier.now().shown_chars(dossier.now().documents()[0].root).flatten().collect();
    let shown: Vec<Char> = shown;
    (0..shown.len()).filter(|&it| dossier.claims_at(shown[it]..shown[it] + 1).count() > 0).collect()
}

#[test]
fn a_claim_changes_no_text_and_is_found_at_its_characters_on_every_replica() -> Result<()> {
    let [mut ann, mut ben] = Writer::pair([0; 32])?;
    ann.splice(0, 0, &"Rent is due monthly. ".repeat(20))?;
    ann.type_word(100, "typed", false)?;
    let (text, passage) = (ann.text(), chars(&ann));
    claim(&mut ann, &passage[30..300], ClaimKind::Together)?;
    ben.hear(&ann)?;
    for dossier in [&ann.dossier, &ben.dossier, &restore(&ben.dossier.snapshot(), &ben.dossier)?] {
        assert_eq!(claimed_positions(dossier), Vec::from_iter(30..300));
    }
    assert_eq!([ann.text(), ben.text()], [text.clone(), text]);
    Ok(())
}

#[test]
fn a_claim_has_seen_the_changes_that_its_author_was_shown() -> Result<()> {
    let [mut ann, mut ben] = Writer::pair([0; 32])?;
    ann.splice(0, 0, "The rent is 400. Pets are allowed.")?;
    ben.hear(&ann)?;
    ben.splice(12, 3, "500")?;
    ann.hear(&ben)?;
    let passage = chars(&ann);
    let (his, hers) =
        (ann.dossier.graph().origin(passage[12]).0, claim(&mut ann, &passage, ClaimKind::Apart)?);
    assert!(ann.dossier.had_seen(hers[0], his));
    Ok(())
}

#[test]
fn a_long_claim_is_charged_by_its_length_and_signed_in_parts_that_share_a_character() -> Result<()>
{
    let [mut ann, mut ben] = Writer::pair([0; 32])?;
    ann.splice(0, 0, &"Rent is due monthly.\n".repeat(limits::CLAIMED_CHARS / 16))?;
    let passage = chars(&ann);
    let claims = claim(&mut ann, &passage, ClaimKind::Together)?;
    let size: u64 = claims.iter().map(|&op| ann.dossier.graph().piece(op).size()).sum();
    assert!(size > passage.len() as u64, "{size}");
    let named = |&op: &Op| {
        BTreeSet::from_iter(
            ann.dossier.claim_of(op).into_iter().flat_map(|it| it.ranges.clone()).flatten(),
        )
    };
    let [one, other] = &Vec::from_iter(claims.iter().map(named))[..] else { panic!("{claims:?}") };
    assert_eq!(one.intersection(other).count(), 1);
    assert_eq!(one.union(other).count(), passage.len());
    ben.hear(&ann)
}

#[test]
fn a_claim_of_nothing_of_too_much_or_across_insertions_is_refused() -> Result<()> {
    let [mut ann, _] = Writer::pair([0; 32])?;
    ann.splice(0, 0, &"Rent. ".repeat(100))?;
    ann.splice(600, 0, "Pets.")?;
    let (first, root) = (chars(&ann)[0], ann.root());
    let one = |range: Range<Char>| vec![range];
    for ranges in [
        Vec::new(),
        one(first..first),
        one(root..root + 1),
        one(first..first + 601),
        vec![first..first + 1; limits::CLAIMED_RANGES + 1],
        vec![first..first + 600; limits::CLAIMED_CHARS / 600 + 1],
    ] {
        assert!(ann.sign(&Edit::Claim(Claim { ranges, kind: ClaimKind::Together })).is_err());
    }
    ann.sign(&Edit::Claim(Claim { ranges: one(first..first + 600), kind: ClaimKind::Together }))
}
