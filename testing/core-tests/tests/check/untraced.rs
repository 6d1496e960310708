//! A clause that one person deletes is marked if another, who cut it too, may have written it elsewhere.

use anyhow::{Context, Result};
use tideline_core::{Revision, limits};
use tideline_core_tests::delivery::restore;

use crate::{
    bounds::{CLAUSE, lease},
    collisions::team,
    writer::Writer,
};

const REWORDED: &str = "The tenant shall not sublet the shop.";

type Step = fn(&mut Writer) -> Result<()>;

/// The ways to cut the clause: at once, from either end by letters, and by words.
const CUTS: [Step; 4] = [
    |ann| ann.type_over(CLAUSE, ""),
    |ann| ann.backspace(CLAUSE).map(drop),
    |ann| {
        let at = ann.text().find(CLAUSE).context("no such text")?;
        CLAUSE.chars().try_for_each(|_| ann.splice(at as u32, 1, ""))
    },
    |ann| {
        let mut end = ann.text().find(CLAUSE).context("no such text")? + CLAUSE.len();
        CLAUSE.split_inclusive(' ').rev().try_for_each(|word| {
            end -= word.len();
            ann.splice(end as u32, word.len() as u32, "")
        })
    },
];

impl Writer {
    fn append(&mut self, text: &str) -> Result<()> {
        self.splice(self.end(), 0, &format!(" {text}"))
    }

    fn revise(&mut self, revision: Revision) -> Result<()> {
        let mut author = self.dossier.author(&self.signer, 0);
        author.revise(&[revision])?;
        author.seal()?.commit();
        Ok(())
    }

    fn type_on(&mut self) -> Result<()> {
        self.type_word(self.end(), &" Go on.".repeat(limits::MOVE_EDITS as usize / 6), false)
    }
}

/// Ann and Ben, with a lease whose clause is in several parts, since she has corrected it.
fn pair() -> Result<[Writer; 2]> {
    let [mut ann, mut ben, _] = team(0, &lease("The lodger shall not let the flat."))?;
    ann.type_over("lodger", "tenant")?;
    ann.type_over("let", "sublet")?;
    ben.hear(&ann)?;
    Ok([ann, ben])
}

#[test]
fn a_clause_is_marked_however_it_was_copied_and_however_it_was_later_cut() -> Result<()> {
    let copies: [Step; 5] = [
        |ann| ann.append(CLAUSE),
        |ann| ann.type_word(ann.end(), &format!(" {REWORDED}"), false),
        |ann| ann.append(&format!("{CLAUSE} So. {CLAUSE}")),
        |ann| {
            ann.append(&format!("{} {REWORDED}", "Go on. ".repeat(limits::MOVE_SEARCH_CHARS / 6)))
        },
        |ann| ann.revise(Revision::Make { name: "other".into(), text: REWORDED.into() }),
    ];
    let mut unmarked = Vec::new();
    for (copy_index, copy) in copies.into_iter().enumerate() {
        let [mut ann, mut ben] = pair()?;
        ben.type_over(CLAUSE, "")?;
        copy(&mut ann)?;
        for is_late in [false, true] {
            for (cut_index, cut) in CUTS.into_iter().enumerate() {
                let mut ann = ann.clone();
                cut(&mut ann)?;
                assert!(ann.wordings().is_empty());
                let is_marked = ann.has_mark_after_hearing(&mut ben.clone())?;
                unmarked.extend((!is_marked).then_some((copy_index, cut_index, is_late)));
            }
            ann.type_on()?;
        }
    }
    assert_eq!(unmarked, []);
    Ok(())
}

#[test]
fn a_clause_that_is_cut_in_any_way_is_marked_just_if_it_is_written_again() -> Result<()> {
    for (index, cut) in CUTS.into_iter().enumerate() {
        let [mut ann, mut ben] = pair()?;
        ben.type_over(CLAUSE, "")?;
        ann.append("The tenant shall keep no dogs, cats or other animals.")?;
        cut(&mut ann)?;
        for _ in 0..2 {
            assert!(!ann.clone().has_mark_after_hearing(&mut ben.clone())?, "way {index}");
            let mut again = ann.clone();
            again.append(REWORDED)?;
            assert!(again.has_mark_after_hearing(&mut ben.clone())?, "way {index}");
            ann.type_on()?;
        }
    }
    Ok(())
}

#[test]
fn a_clause_is_marked_however_much_its_author_cuts_before_it_or_with_it_or_after() -> Result<()> {
    let flood = format!("{}.", "X".repeat(limits::PAST_CUT_CHARS - 9));
    for order in 0..3 {
        let [mut ann, mut ben] = pair()?;
        ben.type_over(CLAUSE, "")?;
        ann.splice(21, 0, &format!("{flood} "))?;
        let cuts = [vec![&flood[..], CLAUSE], vec![CLAUSE, &flood], vec![]];
        cuts[order].iter().try_for_each(|it| ann.type_over(it, ""))?;
        if cuts[order].is_empty() {
            ann.type_over(&format!("{flood} {CLAUSE}"), "")?;
        }
        ann.type_on()?;
        ann.dossier = restore(&ann.dossier.snapshot(), &ann.dossier)?;
        ann.append(REWORDED)?;
        ann.hear(&ben)?;
        assert!(!ann.wordings().is_empty(), "order {order}");
    }
    Ok(())
}

#[test]
fn the_true_copy_is_marked_though_a_like_clause_was_first_taken_for_it() -> Result<()> {
    let [mut ann, mut ben] = pair()?;
    ben.type_over(CLAUSE, "")?;
    ann.type_over(CLAUSE, "")?;
    ann.append("The tenant shall not paint the flat.")?;
    ann.append(REWORDED)?;
    ann.hear(&ben)?;
    let at = ann.text().find(REWORDED).context("no such text")? as u32;
    assert!(ann.dossier.collisions().iter().any(|it| it.positions.contains(&at)));
    Ok(())
}

const LONG_CLAUSE: &str =
    "The tenant shall repair the roof and all gutters of Harbour House before the first winter.";

#[test]
fn a_clause_is_marked_though_it_was_cut_in_several_goes() -> Result<()> {
    let (halves, thirds) = ([0..45, 45..90], [60..90, 30..60, 0..30]);
    let rubbed = Vec::from_iter(std::iter::once(0..45).chain((45..90).map(|it| it..it + 1)));
    for parts in [&halves[..], &thirds, &rubbed] {
        for (is_copied_first, waits) in [(true, false), (true, true), (false, false), (false, true)]
        {
            let [mut ann, mut ben, _] = team(0, &lease(LONG_CLAUSE))?;
            let at = ann.text().find(LONG_CLAUSE).context("no such text")?;
            ben.type_over(LONG_CLAUSE, "")?;
            for step in [is_copied_first, !is_copied_first] {
                if step {
                    ann.append(LONG_CLAUSE)?;
                } else {
                    let offset = |start| if parts[0].start > 0 { start } else { 0 };
                    parts.iter().try_for_each(|it| {
                        ann.splice((at + offset(it.start)) as u32, it.len() as u32, "")
                    })?;
                }
                if waits && step == is_copied_first {
                    ann.type_on()?;
                }
            }
            assert_eq!(ann.text().matches(LONG_CLAUSE).count(), 1);
            assert!(ann.has_mark_after_hearing(&mut ben)?, "{parts:?}, {is_copied_first}, {waits}");
        }
    }
    Ok(())
}

#[test]
fn a_clause_is_marked_though_its_copy_runs_on_into_a_sentence_that_begins_with_a_figure()
-> Result<()> {
    let copy = format!(
        "{CLAUSE} 30 days are allowed for any such work unless the landlord agrees otherwise."
    );
    for (is_copied_first, waits) in [(true, false), (true, true), (false, false), (false, true)] {
        let [mut ann, mut ben] = pair()?;
        ben.type_over(CLAUSE, "")?;
        for step in [is_copied_first, !is_copied_first] {
            if step { ann.append(&copy) } else { ann.type_over(CLAUSE, "") }?;
            if waits && step == is_copied_first {
                ann.type_on()?;
            }
        }
        assert!(ann.has_mark_after_hearing(&mut ben)?, "{is_copied_first}, {waits}");
    }
    Ok(())
}
