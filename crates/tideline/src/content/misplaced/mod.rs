//! Words that a merge has left in the wrong place, though every sentence reads as someone wrote it:
//! figures under another heading, and text inside a paragraph that it was not typed in.
//!
//! These are listed and settled along with the collisions. They follow from the text, its formatting
//! and who had seen what, so settling one is an ordinary edit, and no record of it is needed.

mod orphans;
mod ragged;
mod shifted;
mod strays;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use serde::{Deserialize, Serialize};
use tideline_core::{
    ActError, Attribute, Change, Choice, Document, Dossier, Op, Orphans, Rewrite, Ruling, Span,
    Spans, Styling, limits,
};
use utoipa::ToSchema;

use super::{
    collisions::{Choose, Collision, Wording},
    struck::Quoted,
};
use crate::{Kind, Problem};

/// The editor shows a row with more cells than this as a plain paragraph.
const MOST_CELLS: usize = 63;

/// What is wrong with words that read as someone wrote them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Misplacement {
    /// A row has more or fewer cells than the first of its table.
    RaggedRow,
    /// A row was made for other columns than its table has now.
    ShiftedRow,
    /// They were typed where someone else was beginning a footnote or a row, and are now inside it.
    StrayText,
    /// They were typed in a paragraph that someone else was deleting, and are now inside its neighbour.
    OrphanedText,
    /// A blank line may be missing or left over, since an edit beside it was excluded or made at the same time.
    BlankLine,
    /// Two people formatted them differently at once. Each wording ends with its format, in brackets.
    RivalFormats,
    /// Two laptops added the same lines or sentences here while they were apart. Each wording has them once.
    RepeatedText,
    /// Two laptops made this document while they were apart. A wording goes to the other copy, and deletes this one.
    RepeatedDocument,
    /// A file, which shows no striking, footnotes or comments, changed words that had some.
    ImportedFormats,
    /// One person accepted a suggestion while another rejected it. The first wording has it, and any second does not.
    OppositeAnswers,
}

/// A paragraph that is a row or the text of a footnote, or that holds orphans.
struct Paragraph<'a> {
    positions: Range<usize>,
    /// How many cells it has, if it is a row.
    cells: Option<usize>,
    is_row_or_note: bool,
    orphans: Option<Orphans<'a>>,
}

/// One place that is marked. What could be done about it is worked out only if it is listed.
struct Finding {
    /// The index of its paragraph.
    paragraph: usize,
    fault: Fault,
}

enum Fault {
    /// The rows of its table are the paragraphs with these indices.
    Ragged { table: Range<usize> },
    /// It is a row that was made for other columns.
    Shifted,
    /// The text from this position on was not typed in it.
    Stray { from: usize },
    /// The text at these positions is all that is left of another paragraph.
    Orphaned { words: Range<usize> },
}

/// The ways to settle a finding.
struct Offer {
    /// The text that is marked.
    positions: Range<usize>,
    /// The splices behind each wording, which lie within those positions.
    wordings: Vec<Vec<Splice>>,
    /// The splices that keep the words where they are, and end the mark.
    keeping: Vec<Splice>,
}

/// Splices are listed in reading order, and each position is in the text before any of them.
struct Splice {
    deleted: Range<usize>,
    inserted: Insert,
}

enum Insert {
    Tabs(usize),
    /// The text at these positions, with its formatting.
    Copy(Range<usize>),
    /// The same after a newline, as a paragraph of this style.
    Paragraph(String, Range<usize>),
    /// A newline, which gives the words after it a paragraph of this style.
    Head(String),
    /// No text, but a value for so many slots, of which the first is that of the character before.
    Value(Attribute, String, u32),
}

/// What settles a mark.
pub(super) struct Mending {
    /// The choice for a sentence that is marked for the same fault.
    pub sentence: Option<Box<Choice>>,
    pub rewrite: Rewrite,
}

/// One document's text and formatting.
pub(crate) struct Layout<'a> {
    dossier: &'a Dossier,
    document: Document,
    text: Vec<char>,
    spans: Spans,
    paragraphs: Vec<Paragraph<'a>>,
}

impl<'a> Layout<'a> {
    /// The documents that have rows, footnotes or orphans: all that are listed, or the one with this id.
    pub fn all(dossier: &'a Dossier, id: Option<&str>) -> impl Iterator<Item = Self> {
        let documents = dossier.now().documents().into_iter();
        let wanted = documents.filter(move |it| id.is_none_or(|id| it.id.to_string() == id));
        wanted.filter_map(|document| Self::of(dossier, document))
    }

    fn of(dossier: &'a Dossier, document: Document) -> Option<Self> {
        let (view, root) = (dossier.now(), document.root);
        let spans = view.spans(root);
        let styles = BTreeMap::from_iter(spans.iter().filter_map(|(attribute, slots, value)| {
            let is_wanted = value == "row" || value.starts_with("note ");
            let style = (slots.start as usize, (slots.end as usize, value == "row"));
            (attribute == Attribute::PARAGRAPH && is_wanted).then_some(style)
        }));
        let mut all_orphans = dossier.orphans(root).into_iter().peekable();
        let is_wanted = !styles.is_empty() || all_orphans.peek().is_some();
        let text = Vec::from_iter(is_wanted.then(|| view.text(root))?.chars());
        let (mut paragraphs, mut start) = (Vec::new(), 0);
        for line in text.split(|&char| char == '\n') {
            let style = styles.range(..=start).next_back().filter(|(_, (end, _))| start < *end);
            let positions = start..start + line.len();
            start = positions.end + 1;
            let cells = line.split(|&char| char == '\t').count();
            // The command line sets no styles, so a row that it adds to the end of a table has none.
            let is_like_above = paragraphs.last().is_some_and(|above: &Paragraph| {
                above.positions.end + 1 == positions.start
                    && above.cells == Some(cells)
                    && cells > 1
            });
            let is_row = style.map(|(_, &(_, is_row))| is_row).or(is_like_above.then_some(true));
            let is_within = |it: &Orphans| it.positions.end as usize <= positions.end;
            let orphans =
                std::iter::from_fn(|| all_orphans.next_if(is_within)).reduce(|first, _| first);
            if is_row.is_some() || orphans.is_some() {
                let cells = (is_row == Some(true) && cells <= MOST_CELLS).then_some(cells);
                let is_row_or_note = is_row.is_some();
                paragraphs.push(Paragraph { positions, cells, is_row_or_note, orphans });
            }
        }
        Some(Self { dossier, document, text, spans, paragraphs })
    }

    /// The places that are marked. Each is described only when it is taken.
    pub fn marks(&self) -> impl ExactSizeIterator<Item = Collision> {
        self.findings().into_iter().map(|finding| self.describe(&finding))
    }

    /// The marks of paragraphs that are not marked in an earlier state of the dossier.
    pub fn marks_since(
        &self,
        earlier: &Dossier,
    ) -> impl ExactSizeIterator<Item = Collision> + use<'_, 'a> {
        let text_of = |layout: &Layout, it: &Finding| {
            layout.spell(layout.paragraphs[it.paragraph].positions.clone())
        };
        let mut findings = self.findings();
        if !findings.is_empty()
            && let Some(then) = Layout::of(earlier, self.document.clone())
        {
            let marked = BTreeSet::from_iter(then.findings().iter().map(|it| text_of(&then, it)));
            findings.retain(|it| !marked.contains(&text_of(self, it)));
        }
        findings.into_iter().map(|finding| self.describe(&finding))
    }

    /// The document, and the last position of each marked paragraph in it whose fault a copy of the text
    /// would not show, as it shows a ragged row.
    pub fn faults_of_history(&self) -> impl Iterator<Item = (Op, u32)> {
        let unseen =
            self.findings().into_iter().filter(|it| !matches!(it.fault, Fault::Ragged { .. }));
        unseen.map(|it| {
            (self.document.op, self.paragraphs[it.paragraph].positions.end.saturating_sub(1) as u32)
        })
    }

    /// The edit that a choice asks for, if it is a choice for one of this document's marks.
    pub(super) fn plan(&self, choice: &Choose) -> Option<Result<Mending, Problem>> {
        let is_meant = |it: &Finding| self.id_of(it).starts_with(&choice.collision);
        let mut meant = self.findings().into_iter().filter(is_meant);
        let finding = meant.next().filter(|_| meant.next().is_none())?;
        let offer = self.offer(&finding);
        let splices = match (choice.wording, &choice.text) {
            (None, None) => Some(&offer.keeping),
            (Some(index), None) => offer.wordings.get(index),
            (_, Some(_)) => None,
        };
        let unoffered =
            || Kind::Invalid.because("that is not on offer here", "edit the text instead");
        let orphans = self.paragraphs[finding.paragraph].orphans.as_ref();
        let run_in = orphans.and_then(|it| it.run_in).filter(|_| choice.wording.is_some());
        Some(splices.ok_or_else(unoffered).and_then(|splices| {
            let sentence = run_in.and_then(|(at, _)| self.keep_sentence_across(at)).transpose()?;
            Ok(Mending { sentence, rewrite: self.mend(splices)? })
        }))
    }

    /// Two lines that have run together at a position may be marked as one sentence too. That mark would
    /// outlast their parting, and offers only the loss of one person's change.
    /// One that reaches elsewhere, or has a line that is in none of its wordings, is about more than that, and stays.
    fn keep_sentence_across(&self, at: u32) -> Option<Result<Box<Choice>, ActError>> {
        let collision = self.dossier.collisions().into_iter().find(|it| {
            let Range { start, end } = it.positions;
            let is_written = |line: &str| {
                line.is_empty()
                    || it.wordings.iter().flat_map(|it| it.text.lines()).any(|it| it == line)
            };
            let are_written = |part: Range<u32>| {
                self.spell(part.start as usize..part.end as usize).lines().all(is_written)
            };
            it.root == self.document.root
                && (start + 1..end).contains(&at)
                && it.elsewhere.is_empty()
                && it.cleared_by(Ruling::MERGED).is_empty()
                && [start..at, at..end].into_iter().all(are_written)
                && !self.is_repeated_at(at as usize)
        })?;
        Some(self.dossier.plan_choice(&collision, Ruling::MERGED).map(Box::new))
    }

    /// Whether the text at a position begins as its line does, and so may be another copy of that.
    fn is_repeated_at(&self, at: usize) -> bool {
        let line = self.text[..at].rsplit(|&it| it == '\n').next().unwrap_or_default();
        line.get(..limits::MOVED_CHARS).is_some_and(|it| self.text[at..].starts_with(it))
    }

    /// At most one for each paragraph. Orphaned or stray text comes first, since it may be what makes a row ragged.
    fn findings(&self) -> Vec<Finding> {
        let faults =
            [shifted::find(self), ragged::find(self), strays::find(self), orphans::find(self)];
        let faults = BTreeMap::from_iter(faults.into_iter().flatten());
        faults.into_iter().map(|(paragraph, fault)| Finding { paragraph, fault }).collect()
    }

    fn offer(&self, finding: &Finding) -> Offer {
        match finding.fault {
            Fault::Ragged { ref table } => ragged::offer(self, finding.paragraph, table.clone()),
            Fault::Shifted => shifted::offer(self, finding.paragraph),
            Fault::Stray { from } => strays::offer(self, finding.paragraph, from),
            Fault::Orphaned { ref words } => orphans::offer(self, finding.paragraph, words.clone()),
        }
    }

    /// It changes if the paragraph or its place does, so nobody chooses unseen.
    fn id_of(&self, finding: &Finding) -> String {
        let positions = &self.paragraphs[finding.paragraph].positions;
        let measure = match finding.fault {
            Fault::Ragged { ref table } => self.paragraphs[table.start].cells.unwrap_or(0),
            Fault::Shifted => 0,
            Fault::Stray { from } => from,
            Fault::Orphaned { ref words } => words.start,
        };
        let text = self.spell(positions.clone());
        let identity = format!("{} {} {measure} {text}", self.document.id, positions.start);
        blake3::hash(identity.as_bytes()).to_string()
    }

    fn describe(&self, finding: &Finding) -> Collision {
        let Offer { positions, wordings, .. } = self.offer(finding);
        let (root, striking) = (self.document.root, self.dossier.striking(self.document.root));
        let quote = |it: &Range<usize>| {
            Quoted::at(self.dossier, root, it.start as u32..it.end as u32, striking.as_ref())
        };
        let wording = |splices: &Vec<Splice>| {
            let (mut quoted, mut done) = (Quoted::default(), positions.start);
            for Splice { deleted, inserted } in splices {
                quoted = quoted.and(quote(&(done..deleted.start))).and(match inserted {
                    Insert::Copy(source) => quote(source),
                    Insert::Paragraph(_, source) => Quoted::plain("\n".into()).and(quote(source)),
                    _ => Quoted::plain(self.spell_insert(inserted)),
                });
                done = deleted.end;
            }
            let quoted = quoted.and(quote(&(done..positions.end)));
            Wording {
                elsewhere: Vec::new(),
                struck: quoted.struck(),
                authors: Vec::new(),
                text: quoted.text,
            }
        };
        let orphans = self.paragraphs[finding.paragraph].orphans.as_ref();
        let is_spacing = orphans.is_some_and(|it| it.newlines_in_doubt.is_some());
        Collision {
            id: self.id_of(finding),
            document: self.document.id.to_string(),
            document_name: self.document.name.clone(),
            at: positions.start as u32,
            text: self.spell(positions.clone()),
            follows_exclusion: false,
            follows_move: false,
            left_behind: Vec::new(),
            elsewhere: Vec::new(),
            struck: quote(&positions).struck(),
            misplacement: Some(match finding.fault {
                Fault::Ragged { .. } => Misplacement::RaggedRow,
                Fault::Shifted => Misplacement::ShiftedRow,
                Fault::Stray { .. } => Misplacement::StrayText,
                Fault::Orphaned { .. } if is_spacing => Misplacement::BlankLine,
                Fault::Orphaned { .. } => Misplacement::OrphanedText,
            }),
            wordings: wordings.iter().map(wording).collect(),
        }
    }

    fn mend(&self, splices: &[Splice]) -> Result<Rewrite, Problem> {
        let mut formats = Spans { values: self.spans.values.clone(), spans: Vec::new() };
        let (mut changes, mut added, mut removed) = (Vec::new(), 0, 0);
        for splice in splices {
            let (at, delete) = (splice.deleted.start as u32, splice.deleted.len() as u32);
            let (insert, position) = (self.spell_insert(&splice.inserted), at + added - removed);
            let head = position + 1..position + 2;
            match &splice.inserted {
                Insert::Tabs(_) => {}
                Insert::Copy(source) => formats.spans.extend(self.spans_of_copy(source, position)),
                Insert::Paragraph(style, source) => {
                    formats.set(Attribute::PARAGRAPH, head, style);
                    formats.spans.extend(self.spans_of_copy(source, position + 1));
                }
                Insert::Head(style) => {
                    formats.set(Attribute::PARAGRAPH, head.clone(), style);
                    formats.set(Attribute::GONE, head, Orphans::HOUSED);
                }
                Insert::Value(attribute, value, slots) => {
                    formats.set(*attribute, position..position + slots, value)
                }
            }
            (added, removed) = (added + insert.chars().count() as u32, removed + delete);
            changes.push(Change { at, delete, insert });
        }
        Ok(self.dossier.plan_rewrite(self.document.root, &changes, &formats, Styling::ByLine)?)
    }

    /// The formatting of some text, for a copy of it at position `at`.
    fn spans_of_copy(&self, source: &Range<usize>, at: u32) -> impl Iterator<Item = Span> {
        let (first, end) = (source.start as u32 + 1, source.end as u32 + 1);
        self.spans.spans.iter().filter_map(move |span| {
            let [from, to] =
                [span.slots.start, span.slots.end].map(|it| it.clamp(first, end) - first);
            (from < to).then_some(Span { slots: at + 1 + from..at + 1 + to, ..*span })
        })
    }

    fn spell(&self, positions: Range<usize>) -> String {
        self.text[positions].iter().collect()
    }

    fn spell_insert(&self, insert: &Insert) -> String {
        match insert {
            Insert::Tabs(count) => "\t".repeat(*count),
            Insert::Copy(source) => self.spell(source.clone()),
            Insert::Paragraph(_, source) => format!("\n{}", self.spell(source.clone())),
            Insert::Head(_) => "\n".into(),
            Insert::Value(..) => String::new(),
        }
    }

    /// The indices of the rows of each table.
    fn tables(&self) -> impl Iterator<Item = Range<usize>> {
        let is_row = |index: usize| self.paragraphs.get(index).is_some_and(|it| it.cells.is_some());
        let continues = move |it| is_row(it) && self.adjoins_previous(it) && is_row(it - 1);
        let firsts = (0..self.paragraphs.len()).filter(move |&it| is_row(it) && !continues(it));
        firsts.map(move |first| {
            first..first + 1 + (first + 1..).take_while(|&it| continues(it)).count()
        })
    }

    /// The positions of the tabs in the paragraph with this index.
    fn tabs(&self, index: usize) -> impl Iterator<Item = usize> {
        self.paragraphs[index].positions.clone().filter(|&at| self.text[at] == '\t')
    }

    /// Whether the paragraph with this index comes straight after the one before it in the list.
    fn adjoins_previous(&self, index: usize) -> bool {
        index > 0
            && self.paragraphs[index - 1].positions.end + 1
                == self.paragraphs[index].positions.start
    }
}

impl Splice {
    fn deleting(deleted: Range<usize>) -> Self {
        Self { deleted, inserted: Insert::Tabs(0) }
    }

    fn inserting(at: usize, inserted: Insert) -> Self {
        Self { deleted: at..at, inserted }
    }
}
