//! Which lines an import claims, and which it marks.

use std::collections::BTreeSet;

use super::cells::{Cells, OLD};
use crate::content::diff::changes_between;

/// The old cells that are claimed.
fn claimed(old: &str, new: &str) -> Vec<String> {
    let cells = Cells::of([old, new], &changes_between(old, new));
    let (unsure, letters) = (cells.unsure(), Vec::from_iter(old.chars()));
    let tied = BTreeSet::from_iter(cells.ties.iter().flat_map(|it| &it[OLD]));
    let all = cells.sides[OLD].iter().enumerate();
    let claimed =
        all.filter(|(index, it)| unsure[*index] || it.may_have_moved || tied.contains(index));
    claimed
        .map(|(_, it)| {
            letters[it.positions.start as usize..it.positions.end as usize].iter().collect()
        })
        .collect()
}

const LEASE: &str = "Lease\n\nThe rent is 400 pounds. It is due monthly.\n\nThe tenant shall:\n(a) mend the roof;\n\
                     (b) keep no pets; and\n(c) return the keys.\n\nNotices\n\nThey are given in writing.\nSigned today.\n";

#[test]
fn a_plain_edit_claims_nothing() {
    for (from, to) in [
        ("400", "900"),
        ("no pets", "pets"),
        ("Notices", "Giving notice"),
        (" It is due monthly.", ""),
        ("monthly.", "monthly. Interest runs daily."),
        ("Lease\n", "Draft of May.\n\nLease\n"),
        ("Signed", "Disputes go to London.\nSigned"),
        (
            "(a) mend the roof;\n(b) keep no pets; and\n(c)",
            "(a) sweep up;\n(b) mend the roof;\n(c) keep no pets; and\n(d)",
        ),
        ("(a) mend the roof;\n(b) keep no pets; and\n(c)", "(a) keep no pets; and\n(b)"),
        ("400 pounds. It", "400\npounds. It"),
    ] {
        assert_eq!(claimed(LEASE, &LEASE.replace(from, to)), [""; 0], "{from:?} to {to:?}");
    }
}

#[test]
fn dropping_the_first_item_of_a_list_claims_nothing() {
    assert_eq!(claimed("Rent\nTerm\nLaw", "Term\nLaw"), [""; 0]);
}

#[test]
fn a_sentence_that_is_moved_is_claimed_without_its_neighbours() {
    let new =
        LEASE.replace(" It is due monthly.", "").replace("Signed", "It is due weekly.\nSigned");
    assert_eq!(claimed(LEASE, &new), ["It is due monthly."]);
}

#[test]
fn figures_that_change_places_are_claimed() {
    assert_eq!(
        claimed("Owed:\n- 83\n- 66\n- 27\n", "Owed:\n- 27\n- 66\n- 83\n"),
        ["- 83", "- 66", "- 27"]
    );
    assert_eq!(
        claimed("Tax\t46\t46\nOil\t12\t18\n", "46\tTax\t46\nOil\t12\t18\n"),
        ["Tax\t46\t46"]
    );
}

#[test]
fn an_answer_that_comes_under_another_label_is_claimed() {
    for (label, answer) in [(":", "Not allowed"), ("", "Not allowed"), ("?", "It is not allowed.")]
    {
        let old = format!("Pets{label}\nYes\nSmoking{label}\n{answer}\n");
        let new = format!("Pets{label}\n{answer}\nSmoking{label}\nNo\n");
        let is_corrected_in_place =
            changes_between(&old, &new).iter().any(|it| it.insert.contains("allowed"));
        assert!(is_corrected_in_place || claimed(&old, &new).contains(&answer.into()), "{old:?}");
    }
}
