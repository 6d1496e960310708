//! Whole lines that one person moves while another changes them.

mod documents;
mod intents;
mod neighbours;
mod oracle;
mod quoting;
mod stories;

use anyhow::{Context, Result};
use intents::{Action, NEW, Reading};
use tideline_core::{Attribute, Change, Role, Ruling, Span, Spans, Styling};

use crate::writer::Writer;

/// An admin and two editors, who hold a document with these lines.
fn office(salt: u8, lines: &Reading) -> Result<[Writer; 3]> {
    let [mut cy, mut ann, mut bob] = Writer::team(["cy", "ann", "bob"], 1, [salt; 32])?;
    cy.appoint(&ann, Role::Editor)?;
    cy.appoint(&bob, Role::Editor)?;
    let text = Vec::from_iter(lines.iter().map(|it| it.1.as_str())).join("\n");
    cy.restyled_splice(0, 0, &text, &styles_from(0, lines))?;
    ann.hear(&cy)?;
    bob.hear(&cy)?;
    Ok([cy, ann, bob])
}

/// The styles of some lines, by slot, if the first starts at a position.
fn styles_from(start: usize, lines: &[(String, String)]) -> Vec<(usize, String)> {
    lines
        .iter()
        .enumerate()
        .map(|(line, it)| (start + start_of(lines, line), it.0.clone()))
        .collect()
}

fn start_of(lines: &[(String, String)], line: usize) -> usize {
    lines[..line].iter().map(|it| it.1.len() + 1).sum()
}

impl Writer {
    fn notes_root(&self) -> u32 {
        self.dossier.now().documents()[0].root
    }

    /// Replaces some ASCII text as the editor does, and styles the lines that then start at some positions.
    fn restyled_splice(
        &mut self,
        at: usize,
        delete: usize,
        insert: &str,
        styles: &[(usize, String)],
    ) -> Result<()> {
        let span = |(value, it): (usize, &(usize, String))| Span {
            attribute: Attribute::PARAGRAPH,
            slots: it.0 as u32..it.0 as u32 + 1,
            value,
        };
        let values = styles.iter().map(|it| it.1.clone()).collect();
        let spans = Spans { values, spans: styles.iter().enumerate().map(span).collect() };
        let change = Change { at: at as u32, delete: delete as u32, insert: insert.into() };
        self.change(&[change], &spans, Styling::ByLine)
    }

    fn reading(&self) -> Reading {
        let (spans, mut start) = (self.dossier.now().spans(self.notes_root()), 0);
        let line = |text: &str| {
            let style =
                spans.iter().find(|it| it.0 == Attribute::PARAGRAPH && it.1.contains(&start));
            start += text.len() as u32 + 1;
            (style.map_or("", |it| it.2).into(), text.into())
        };
        self.text().split('\n').map(line).collect()
    }

    /// The lines with their styles, and each slot's other values.
    fn looks(&self) -> (Reading, Vec<(Attribute, u32, String)>) {
        let spans = self.dossier.now().spans(self.notes_root());
        let of_words = spans.iter().filter(|it| it.0 != Attribute::PARAGRAPH);
        let values = of_words.flat_map(|it| it.1.map(move |slot| (it.0, slot, it.2.into())));
        (self.reading(), values.collect())
    }

    fn add_lines(&mut self, line: usize, new: &[(String, String)], is_below: bool) -> Result<()> {
        let lines = self.reading();
        let (start, text) =
            (start_of(&lines, line), Vec::from_iter(new.iter().map(|it| it.1.as_str())).join("\n"));
        match is_below || line == lines.len() {
            true => {
                self.restyled_splice(start - 1, 0, &format!("\n{text}"), &styles_from(start, new))
            }
            false => self.restyled_splice(start, 0, &format!("{text}\n"), &styles_from(start, new)),
        }
    }

    fn drop_lines(&mut self, line: usize, count: usize) -> Result<()> {
        let lines = self.reading();
        let [start, end] = [line, line + count].map(|it| start_of(&lines, it));
        self.restyled_splice(start - usize::from(line + count == lines.len()), end - start, "", &[])
    }

    fn perform(&mut self, action: Action) -> Result<()> {
        let lines = self.reading();
        if let Some((line, bytes, typed)) = action.rewording(&lines) {
            let at = start_of(&lines, line) + bytes.start;
            let style = (typed == "\n").then(|| (at + 1, lines[line].0.clone()));
            return self.restyled_splice(at, bytes.len(), &typed, &Vec::from_iter(style));
        }
        if let Some((line, style)) = action.addition(&lines) {
            return self.add_lines(
                line,
                &[(style, NEW.into())],
                !matches!(action, Action::Above(_)),
            );
        }
        match action {
            Action::Join(line) => self.restyled_splice(start_of(&lines, line) - 1, 1, "", &[]),
            Action::Heading(line) => {
                self.restyled_splice(0, 0, "", &[(start_of(&lines, line), "heading 1".into())])
            }
            Action::Drop(line) => self.drop_lines(line, 1),
            Action::Move(line, count, to) => {
                self.drop_lines(line, count)?;
                self.add_lines(
                    if to > line { to - count } else { to },
                    &lines[line..line + count],
                    false,
                )
            }
            _ => Ok(()),
        }
    }

    /// Each mark of any kind: the text that it is on, and what it offers.
    fn cards(&self) -> Vec<(String, Vec<String>)> {
        let (dossier, root) = (&self.dossier, self.notes_root());
        let collisions = dossier.collisions().into_iter().map(|it| {
            (
                dossier.text_at(root, it.positions),
                it.wordings.into_iter().map(|it| it.text).collect(),
            )
        });
        let orphans = dossier
            .orphans(root)
            .into_iter()
            .map(|it| (dossier.text_at(root, it.positions), Vec::new()));
        let moved = dossier.formats_left_behind().into_iter().map(|it| it.1);
        let formats = moved.chain(dossier.rival_formats(root)).map(|it| {
            (format!("{:?}", it.slots), it.values.iter().map(|it| it.0.into()).collect())
        });
        collisions.chain(orphans).chain(formats).collect()
    }

    /// Makes one choice in favour of a colleague, if any is on offer.
    fn use_theirs(&mut self, colleague: &Self) -> Result<bool> {
        let key = colleague.signer.key();
        if let Some(collision) = self.dossier.collisions().into_iter().find(|it| it.follows_move) {
            let theirs = collision
                .wordings
                .iter()
                .find(|it| it.authors.contains(&key))
                .or(collision.wordings.first());
            return self
                .rule(&collision, theirs.map_or(Ruling::MERGED, Ruling::Wording))
                .map(|_| true);
        }
        let Some((root, dispute)) = self.dossier.formats_left_behind().pop() else {
            return Ok(false);
        };
        let spans = dispute.choice(1).context("no other value")?;
        let mut author = self.dossier.author(&self.signer, 0);
        author.format(root, &[], &spans)?;
        author.seal()?.commit();
        Ok(true)
    }
}
