//! Plays stories about the lines of one document on the engine, and judges them by the [intents](super::intents).

use anyhow::{Result, ensure};
use tideline_core::{Attribute, Change, Role, Spans, Styling};
use tideline_core_tests::paths;

use super::intents::{Action, Intents, Kind, Paragraph, Reading, Understanding};
use crate::writer::Writer;

const SUBJECTS: [&str; 5] = ["Rent", "Repairs", "Notice", "Insurance", "Signatures"];
const FIRST_WORDS: [&str; 5] =
    ["falls due monthly", "concern roofs", "takes ninety days", "covers fire", "go below"];
const LAST_WORDS: [&str; 5] =
    ["Banks handle it", "Tenants mend glass", "Post suffices", "Floods are extra", "Ink is best"];
/// What the first, the second and the third person write.
const WORDS: [&str; 3] = ["Xenia wants a garden.", "Yusuf prefers no pets.", "Zoe needs parking."];

/// How a document came to be as it is.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Origin {
    /// It was styled as it is now.
    Own,
    /// Each style is on its newline alone, as in format 5.
    Stored,
    /// The same, and each line begins with one that was deleted with its ending.
    Worn,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    Right,
    /// Right, but marked.
    Needless,
    /// Wrong, and marked.
    Marked,
    /// Wrong, and not marked.
    Silent,
}

/// One person's action, and how things stood for them afterwards.
#[derive(Clone)]
pub struct Step {
    pub action: Action,
    who: usize,
    /// The person whose step they had seen.
    pub after: Option<usize>,
    seen: Vec<Paragraph>,
    pub intents: Intents,
    pub writer: Writer,
}

pub struct Office {
    /// Its styles and its origin, for messages.
    pub name: String,
    pub intents: Intents,
    admin: Writer,
    editors: [Writer; 3],
}

impl Office {
    /// Founds a document whose lines have these styles. One that ends in a hyphen is a blank line's.
    pub fn new(styles: &[&'static str], origin: Origin) -> Result<Self> {
        let [mut admin, editors @ ..] =
            Writer::team(["ann", "xenia", "yusuf", "zoe"], 1, [origin as u8; 32])?;
        editors.iter().try_for_each(|it| admin.appoint(it, Role::Editor))?;
        let (mut intents, name) = (Intents::default(), format!("{styles:?} {origin:?}"));
        for (nth, style) in styles.iter().enumerate() {
            let sentences = [
                format!("{} {}.", SUBJECTS[nth], FIRST_WORDS[nth]),
                format!(" {}.", LAST_WORDS[nth]),
            ];
            intents.push_line(
                style.trim_end_matches('-'),
                if style.ends_with('-') { &[] } else { &sentences },
            );
        }
        let (lines, junk) = (intents.read(), if origin == Origin::Worn { "Junk.\n" } else { "" });
        admin.splice(
            0,
            0,
            &Vec::from_iter(lines.iter().map(|it| format!("{junk}{}", it.1))).join("\n"),
        )?;
        (0..lines.len() * usize::from(!junk.is_empty()))
            .try_for_each(|_| admin.type_over(junk, ""))?;
        let mut styles = styles_of(&lines, 0..lines.len());
        styles.spans.retain(|it| !styles.values[it.value].is_empty());
        if origin == Origin::Own {
            admin.change(&[], &styles, Styling::Exact)?
        } else {
            admin.format(&styles)?
        }
        let editors = editors.map(|it| Writer { dossier: admin.dossier.clone(), ..it });
        Ok(Self { name, intents, admin, editors })
    }

    /// Has someone act, apart from everyone or after one step. They must get exactly what they meant.
    pub fn play(
        &self,
        who: usize,
        action: Action,
        after: Option<&Step>,
        words: Option<&str>,
    ) -> Result<Step> {
        let mut writer = self.editors[who].clone();
        after.into_iter().for_each(|it| writer.dossier = it.writer.dossier.clone());
        let (mut intents, words) =
            (after.map_or(&self.intents, |it| &it.intents).clone(), words.unwrap_or(WORDS[who]));
        let seen = intents.paragraphs();
        intents.apply(action, words, &seen, Understanding::default());
        let wanted = intents.read();
        let restyled = match action.kind {
            Kind::Style(lines, _) => action.line..action.line + lines,
            // Of two blank lines, only the styles can say which is meant.
            Kind::Drop { .. } if seen.iter().any(|it| it.sentences.is_empty()) => 0..wanted.len(),
            Kind::Drop { .. } | Kind::Join => 0..0,
            _ => 0..wanted.len(),
        };
        writer.change(
            change_of(action, words, &seen).as_slice(),
            &styles_of(&wanted, restyled),
            Styling::ByLine,
        )?;
        ensure!(
            writer.reads_as(&wanted),
            "{action:?} gave {:?}, and not {wanted:?}",
            writer.lines()
        );
        Ok(Step { action, who, after: after.map(|it| it.who), seen, intents, writer })
    }

    /// Merges some steps. The outcome is right if their intents give it in some order.
    pub fn judge(&self, steps: &[&Step], excluded: Option<usize>) -> Result<(Verdict, Writer)> {
        let mut merged = self.admin.clone();
        excluded.map_or(Ok(()), |who| merged.remove(&self.editors[who]))?;
        steps.iter().try_for_each(|it| merged.hear(&it.writer))?;
        paths::check_all(&merged.dossier)?;
        let verdict = match (leads_to(&self.intents, steps, excluded, &merged), merged.is_marked())
        {
            (true, false) => Verdict::Right,
            (true, true) => Verdict::Needless,
            (false, true) => Verdict::Marked,
            (false, false) => Verdict::Silent,
        };
        Ok((verdict, merged))
    }
}

/// Whether the remaining steps can be ordered and understood so that they give what a writer reads.
fn leads_to(intents: &Intents, steps: &[&Step], excluded: Option<usize>, merged: &Writer) -> bool {
    let mut ready = steps.iter().filter(|step| steps.iter().all(|it| Some(it.who) != step.after));
    steps.is_empty() && merged.reads_as(&intents.read())
        || ready.any(|step| {
            let others = Vec::from_iter(steps.iter().copied().filter(|it| it.who != step.who));
            let (is_excluded, may_be_literal) =
                (excluded == Some(step.who), step.after.and(excluded).is_some());
            [(false, false), (false, true), (may_be_literal, false), (may_be_literal, true)]
                .into_iter()
                .any(|(is_literal, is_flipped)| {
                    let mut intents = intents.clone();
                    intents.apply(
                        step.action,
                        WORDS[step.who],
                        &step.seen,
                        Understanding { is_excluded, is_literal, is_flipped },
                    );
                    leads_to(&intents, &others, excluded, merged)
                })
        })
}

/// Everything that can be done to some lines.
pub fn actions(intents: &Intents) -> Vec<Action> {
    let (lines, mut actions) = (intents.paragraphs(), Vec::new());
    for (line, Paragraph { sentences, style, .. }) in lines.iter().enumerate() {
        let count = sentences.len();
        let mut kinds = vec![
            Kind::Type(0),
            Kind::Type(count / 2),
            Kind::Type(count),
            Kind::Above,
            Kind::Below,
            Kind::BlankBelow,
        ];
        kinds.dedup();
        let follows_words = line > 0 && !lines[line - 1].sentences.is_empty();
        let drop = |count, takes_endings| {
            (
                Kind::Drop { lines: count, takes_endings },
                count < lines.len() && line + count <= lines.len(),
            )
        };
        let others = [
            (Kind::Change, count > 0),
            (Kind::Rewrite, count > 0),
            (Kind::Split, count > 1),
            (Kind::Join, count > 0 && follows_words),
            (Kind::SubClause, *style == "number 0"),
            (Kind::Style(1, "heading 1"), *style != "heading 1"),
            drop(1, true),
            drop(1, false),
            drop(2, true),
        ];
        kinds.extend(others.into_iter().filter(|it| it.1).map(|it| it.0));
        for block in (1..=3).filter_map(|count| lines.get(line..line + count)) {
            let are_clauses = block.iter().all(|it| it.style == "number 0");
            kinds.push(Kind::Style(block.len(), if are_clauses { "number 1" } else { "number 0" }));
        }
        actions.extend(kinds.into_iter().map(|kind| Action { kind, line }));
    }
    actions
}

/// The change by position that carries out an action.
fn change_of(action: Action, words: &str, seen: &[Paragraph]) -> Option<Change> {
    let start_of =
        |line: usize| seen[..line].iter().map(|it| it.sentences.concat().len() + 1).sum::<usize>();
    let (start, sentences, words) =
        (start_of(action.line), &seen[action.line].sentences, action.sentence(words));
    let after = |count: usize| start + sentences[..count].concat().len();
    let end = after(sentences.len());
    let (deleted, insert) = match action.kind {
        Kind::Type(count) => (after(count)..after(count), words),
        Kind::Change => (start..after(1), words),
        Kind::Rewrite => (start..end, words),
        Kind::Split => (after(1)..after(1), "\n".into()),
        Kind::Join => (start - 1..start, String::new()),
        Kind::Above => (start..start, words + "\n"),
        Kind::Below | Kind::BlankBelow | Kind::SubClause => (end..end, format!("\n{words}")),
        Kind::Drop { lines, takes_endings } => {
            let back =
                usize::from(action.line + lines == seen.len() || !takes_endings && action.line > 0);
            (start - back..start_of(action.line + lines) - back, String::new())
        }
        Kind::Style(..) => return None,
    };
    Some(Change { at: deleted.start as u32, delete: deleted.len() as u32, insert })
}

/// The spans that give some of these lines their styles.
fn styles_of(lines: &Reading, chosen: std::ops::Range<usize>) -> Spans {
    let (mut spans, mut slot) = (Spans::default(), 0);
    for (nth, (style, text)) in lines.iter().enumerate() {
        if chosen.contains(&nth) {
            spans.set(Attribute::PARAGRAPH, slot..slot + 1, style);
        }
        slot += text.len() as u32 + 1;
    }
    spans
}

impl Writer {
    fn reads_as(&self, reading: &Reading) -> bool {
        self.lines()
            == Vec::from_iter(reading.iter().map(|(style, text)| format!("{style}: {text}")))
    }
}
