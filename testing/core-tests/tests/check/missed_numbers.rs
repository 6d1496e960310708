//! A paragraph that a colleague's numbering has missed is marked, and one that it left out on purpose is not.

use anyhow::{Context, Result};
use tideline_core::{Attribute, Edit, Format, Growth, Op, Span, Spans};

use crate::{
    collisions::{meet, team},
    unseen_formats::marked,
    writer::Writer,
};

const TERMS: &str = "Terms follow.\nPay rent.\nMend it.\nKeep no pets.\nSigned today.";
const ITEMS: [&str; 3] = ["Pay", "Mend", "Keep"];

impl Writer {
    /// Styles, in one edit, the paragraphs that begin with some words.
    fn style(&mut self, beginnings: &[&str], style: &str) -> Result<()> {
        let span = |words: &&str| {
            let slot = self.text().find(words).context("no such text")? as u32;
            Ok(Span { attribute: Attribute::PARAGRAPH, slots: slot..slot + 1, value: 0 })
        };
        let spans = beginnings.iter().map(span).collect::<Result<_>>()?;
        self.format(&Spans { values: vec![style.into()], spans })
    }
}

/// Bob numbers the items, which had some style, while Ann edits. Checks the mark that results, that either
/// choice ends it, and that there is none if one of them had seen the other's work.
fn check(style: &str, mark: Option<&str>, edit: impl Fn(&mut Writer) -> Result<()>) -> Result<()> {
    for first in [None, Some("ann"), Some("bob")] {
        let [mut ann, mut bob, _] = team(0, TERMS)?;
        if !style.is_empty() {
            ann.style(&ITEMS, style)?;
            bob.hear(&ann)?;
        }
        if first == Some("ann") {
            edit(&mut ann)?;
            bob.hear(&ann)?;
        }
        bob.style(&ITEMS, "number 0")?;
        if first == Some("bob") {
            ann.hear(&bob)?;
        }
        if first != Some("ann") {
            edit(&mut ann)?;
        }
        meet([&mut ann, &mut bob])?;
        let expected = Vec::from_iter(mark.filter(|_| first.is_none()));
        assert_eq!(marked(&ann.dossier), expected, "{first:?}");
        assert_eq!(marked(&bob.dossier), expected, "{first:?}");
        if !expected.is_empty() {
            (0..2).try_for_each(|value| ann.clone().settle_format(value))?;
        }
    }
    Ok(())
}

#[test]
fn numbering_one_by_one_around_a_paragraph_that_was_seen_marks_nothing() -> Result<()> {
    let [mut ann, mut bob, _] = team(0, TERMS)?;
    ann.type_after("it.", "\nInsure it.")?;
    bob.hear(&ann)?;
    bob.style(&["Mend"], "number 0")?;
    bob.style(&["Keep"], "number 0")?;
    assert_eq!(marked(&bob.dossier), [""; 0]);
    Ok(())
}

#[test]
fn a_last_clause_that_loses_its_number_to_a_new_paragraph_is_marked() -> Result<()> {
    check("", Some("\n[|number 0]"), |ann| ann.type_after("Mend it.\n", "Insure it.\n"))
}

#[test]
fn so_is_the_second_half_of_one_that_is_split() -> Result<()> {
    check("", Some("\n[|number 0]"), |ann| ann.type_after("Keep no", "\n"))
}

#[test]
fn so_is_a_bullet_that_is_added_among_bullets_which_become_numbers() -> Result<()> {
    check("bullet 0", Some("\n[bullet 0|number 0]"), |ann| {
        ann.type_after("it.", "\nInsure it.")?;
        ann.style(&["Insure"], "bullet 0")
    })
}

#[test]
fn a_paragraph_that_is_numbered_too_or_follows_the_list_is_not_marked() -> Result<()> {
    check("", None, |ann| {
        ann.type_after("it.", "\nInsure it.")?;
        ann.style(&["Insure"], "number 0")
    })?;
    check("", None, |ann| ann.type_after("pets.", "\nThat is all."))?;
    check("", None, |ann| ann.type_after("pets.\n", "That is all.\n"))?;
    check("", None, |ann| ann.type_over("\nSigned", "\nSealed"))
}

#[test]
fn nor_is_a_heading_that_was_added_in_turn_with_an_earlier_version() -> Result<()> {
    let (heading, list) = ((&["Pets"][..], "heading 1"), (&ITEMS[..], "number 0"));
    for turns in [[heading, list], [list, heading]] {
        let ([mut ann, mut bob, _], mut replaces) = (team(0, TERMS)?, None);
        for (beginnings, style) in turns {
            if style == heading.1 {
                ann.type_after("it.", "\nPets")?;
            }
            for words in beginnings {
                let root = ann.dossier.now().documents()[0].root;
                let at = ann.text().find(words).context("no such text")? as u32 - 1;
                let first = ann.dossier.char_at(root, at).context("no newline")?;
                let (attribute, value, growth) = (Attribute::PARAGRAPH, style.into(), Growth::None);
                let format = Format { first, last: first, growth, attribute, value, replaces };
                ann.sign(&Edit::Format(format))?;
                replaces = Some(Op(ann.dossier.graph().end().0 - 1));
            }
            bob.hear(&ann)?;
            std::mem::swap(&mut ann, &mut bob);
        }
        assert_eq!(marked(&ann.dossier), [""; 0]);
    }
    Ok(())
}
