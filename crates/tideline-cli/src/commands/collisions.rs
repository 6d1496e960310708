//! Commands for sentences that read as nobody who changed them ever saw them.

use std::num::NonZeroUsize;

use tideline_api::{Choose, Collision, Collisions, Elsewhere, Misplacement, Unchoose, count, list};

use super::{Context, Outcome};
use crate::client::within;

const SUMMARIZED: usize = 10;

impl Context {
    pub async fn collisions(&self, dossier: &str) -> Outcome {
        let collisions = self.client.get(&within(dossier, "collisions")).await?;
        self.console.report(&collisions, |Collisions { total, listed }| {
            let mut lines = Vec::from_iter(listed.iter().flat_map(with_wordings));
            lines.push(format!("Waiting for a choice: {}.", count(*total, "collision")));
            if *total > listed.len() {
                let shown = listed.len();
                lines.push(format!("Only {shown} are listed. The rest appear as those are settled."));
            }
            if *total > 0 {
                lines.push(
                    "An editor can settle one with `tideline choose DOSSIER ID NUMBER`, `--as-it-is` or `--text`.".into(),
                );
            }
            lines
        })
    }

    /// People number the wordings from 1.
    pub async fn choose(
        &self,
        dossier: &str,
        collision: String,
        number: Option<NonZeroUsize>,
        text: Option<String>,
    ) -> Outcome {
        let wording = number.map(|number| number.get() - 1);
        let request = Choose { collision, document: None, wording, text };
        self.sign(&within(dossier, "choose"), &request).await
    }

    /// Warns someone who is taking the text elsewhere, where no mark will go with it.
    pub async fn warn_of_collisions(&self, dossier: &str, reads: &str) -> Outcome {
        let collisions = self.client.get(&within(dossier, "collisions?brief=true")).await?;
        let lines = summary(&collisions, reads);
        lines.iter().for_each(|line| self.console.warn(line));
        Ok(())
    }

    pub async fn unchoose(&self, dossier: &str, choice: String) -> Outcome {
        self.sign(&within(dossier, "unchoose"), &Unchoose { choice }).await
    }
}

/// A few lines that quote the first collisions, if there are any.
pub fn summary(Collisions { total, listed }: &Collisions, reads: &str) -> Vec<String> {
    let heading = format!(
        "{} {reads} as nobody wrote; `tideline collisions` offers the wordings:",
        count(*total, "sentence")
    );
    let place = |it: &Collision| {
        let texts = [with_striking(&it.text, &it.struck)]
            .into_iter()
            .chain(it.left_behind.iter().map(|it| it.line.clone()));
        let mut lines = Vec::from_iter(
            texts.take(SUMMARIZED).map(|text| format!("  In {:?}: {text}", it.document_name)),
        );
        lines.dedup();
        lines
    };
    let unquoted = total - listed.len().min(SUMMARIZED);
    (*total > 0)
        .then_some(heading)
        .into_iter()
        .chain(listed.iter().take(SUMMARIZED).flat_map(place))
        .chain((unquoted > 0).then(|| format!("  and {unquoted} more")))
        .collect()
}

fn with_wordings(collision: &Collision) -> Vec<String> {
    let Collision { id, document_name, at, text, follows_exclusion, wordings, .. } = collision;
    let cause = match (follows_exclusion, collision.follows_move) {
        (true, _) => "an exclusion",
        (_, true) => "a move",
        _ => "a merge",
    };
    let trouble = match collision.misplacement {
        Some(Misplacement::RaggedRow) => "a row does not fit its table's headings".into(),
        Some(Misplacement::ShiftedRow) => {
            "a row was made for other columns or under another first row".into()
        }
        Some(Misplacement::StrayText) => "words have strayed into a new footnote or row".into(),
        Some(Misplacement::OrphanedText) => "words have outlived their own paragraph".into(),
        Some(Misplacement::BlankLine) => "a blank line may be missing or left over".into(),
        Some(Misplacement::RivalFormats) => "words were formatted differently at once".into(),
        Some(Misplacement::RepeatedText) => {
            "the same text was added or moved on two laptops".into()
        }
        Some(Misplacement::RepeatedDocument) => {
            "the same document was made on two laptops, and choosing a wording leaves one".into()
        }
        Some(Misplacement::OppositeAnswers) => {
            "one person accepted a suggestion while another rejected it".into()
        }
        Some(Misplacement::ImportedFormats) => {
            "an import may have left striking, a footnote or a comment on the wrong words".into()
        }
        None => format!("{cause} has left"),
    };
    let mut lines = vec![format!("{id:.12}  In {document_name:?} at {at}, {trouble}:")];
    lines.extend(quoted(&with_striking(text, &collision.struck)));
    lines.extend(collision.elsewhere.iter().flat_map(other_passage));
    for (number, wording) in (1..).zip(wordings) {
        let authors = list(&wording.authors, "and");
        lines.push(match wording.text.trim().is_empty() {
            _ if wording.authors.is_empty() => format!("  {number}. It could read:"),
            true if !wording.elsewhere.is_empty() => {
                format!("  {number}. {authors} had nothing here,")
            }
            true => format!("  {number}. {authors} had deleted it."),
            false => format!("  {number}. As {authors} had it:"),
        });
        lines.extend(quoted(&with_striking(&wording.text, &wording.struck)));
        lines.extend(wording.elsewhere.iter().flat_map(other_passage));
    }
    lines.push(String::new());
    lines
}

fn other_passage(Elsewhere { document_name, at, text, struck, .. }: &Elsewhere) -> Vec<String> {
    let heading = match text.trim().is_empty() {
        true => format!("     and nothing in {document_name:?} at {at}."),
        false => format!("     and in {document_name:?} at {at}:"),
    };
    [heading].into_iter().chain(quoted(&with_striking(text, struck))).collect()
}

/// A text in which some stretches, given in code points, are said to be struck out.
pub(super) fn with_striking(text: &str, struck: &[[u32; 2]]) -> String {
    let (mut letters, mut result, mut done) = (text.chars(), String::new(), 0);
    for (&edge, sign) in struck.as_flattened().iter().zip(["[struck out: ", "]"].iter().cycle()) {
        result.extend(letters.by_ref().take((done..edge).len()));
        (result, done) = (result + sign, edge);
    }
    result + letters.as_str()
}

fn quoted(text: &str) -> impl Iterator<Item = String> {
    text.lines().map(|line| format!("  │ {line}"))
}
