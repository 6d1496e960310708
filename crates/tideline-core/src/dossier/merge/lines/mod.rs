//! Adding, dropping, joining and styling lines.
//!
//! A line's style is on the newline before it, its *head*, or for the first line on the root.
//!
//! 1. A head serves one line for life. A change by position cannot say which of two newlines it means, so
//!    [`Dossier::plan_rewrite`](crate::Dossier::plan_rewrite) finds the whole lines in it, and takes each with its own head.
//! 2. Whoever hides a head records why: its line is [`GONE`], or [`JOINED`] to the one above, or is now the
//!    first and has it as its hidden [`LEAD`].
//! 3. Words that show under a head which is not theirs are [marked](homeless).
//! 4. The order and the visibility of characters depend on none of these records.

mod base;
mod concerns;
mod displacing;
mod homeless;
mod numbers;
mod page;
mod plan;
mod restoring;
mod retyping;
mod signing;
mod spacing;
mod styles;

use std::ops::Range;

pub use concerns::{Concerns, Spot, Tie};
pub(in crate::dossier) use restoring::ExcludedRecords;
pub(in crate::dossier) use styles::continuation_of;
pub use styles::style_between;

use crate::dossier::Splice;
use crate::{Anchor, Attribute, Char};

/// The value of [`Attribute::GONE`] over lines that were dropped whole.
pub(crate) const GONE: &str = "gone";
/// The value of [`Attribute::SEAM`] from a line's last character to the head of the one that was joined to it.
const JOINED: &str = "joined";
/// Its value on a head that was hidden because its line came to be the first.
pub(crate) const LEAD: &str = "lead";

/// Replaces a stretch of a document. Positions count code points.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    /// Where, in the text before any of the changes that are made together.
    pub at: u32,
    /// How many characters go.
    pub delete: u32,
    /// What takes their place.
    pub insert: String,
}

/// The style of a line for which a rewrite is given none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Styling {
    /// For a caller who knows nothing of styles. A line keeps its own, and a new one within a list, a
    /// quotation or a table becomes part of that.
    ByLine,
    /// For one who has compared styles slot by slot. A newline that the changes keep has the style that it
    /// had, and one that they insert has none.
    BySlot,
    /// The same, but the number at which a list starts is never passed from one item to another.
    Exact,
}

/// A plan from [`Dossier::plan_rewrite`](crate::Dossier::plan_rewrite).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rewrite {
    root: Char,
    parts: Vec<Part>,
    formats: Vec<Stamp>,
    /// Each stretch of inserted text: its position in the text that results, and its offsets in all that is inserted.
    pub(in crate::dossier) insertions: Vec<(u32, Range<u32>)>,
    concerns: Concerns,
}

/// A character of the text that results.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Place {
    Old(Char),
    /// It is so far into all that the rewrite inserts.
    New(u32),
}

/// What is signed for one change.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Part {
    /// What it deletes, and where its ordinary text goes. The author records what they had seen there.
    splice: Splice,
    /// What that text hangs from, which may be lines away from where it shows.
    anchor: Anchor,
    typed: String,
    /// What becomes of the heads that it deletes.
    records: Vec<Stamp>,
    lines: Option<Lines>,
    /// The deleted words that its ordinary text [types again](retyping).
    retyped: Vec<Char>,
}

/// Whole lines to add.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Lines {
    /// Each line after its head.
    text: String,
    place: LinePlace,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum LinePlace {
    At(Anchor),
    /// After the lines that an earlier part adds, whose first head is so far into all that is inserted.
    AfterNew(u32),
    /// Above the first line, whose head this has been, and which the part's ordinary text gives a new one.
    Top(Char),
}

/// A format to sign.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Stamp {
    attribute: Attribute,
    value: String,
    first: Place,
    last: Place,
    /// The character after the last, if there is any.
    next: Option<Place>,
}

impl Stamp {
    /// One that does not grow.
    fn over(attribute: Attribute, value: &str, [first, last]: [Place; 2]) -> Self {
        Self { attribute, value: value.into(), first, last, next: None }
    }
}

impl Rewrite {
    /// The root of its document.
    pub fn root(&self) -> Char {
        self.root
    }

    /// Whether it would sign nothing.
    pub fn is_empty(&self) -> bool {
        self.parts.is_empty() && self.formats.is_empty()
    }

    /// The texts that it inserts, in the order in which they are signed.
    pub fn inserted(&self) -> impl Iterator<Item = &str> {
        self.parts
            .iter()
            .flat_map(|it| [it.typed.as_str(), it.lines.as_ref().map_or("", |it| &it.text)])
    }

    /// The characters that it deletes, of those that are there already.
    pub fn deleted_chars(&self) -> impl Iterator<Item = Char> {
        self.parts.iter().flat_map(|it| it.splice.deleted.iter().cloned().flatten())
    }

    /// How many characters it deletes. One of them may be a head that it has inserted.
    pub fn deleted(&self) -> usize {
        let leads = self
            .parts
            .iter()
            .flat_map(|it| &it.lines)
            .filter(|it| matches!(it.place, LinePlace::Top(_)));
        self.deleted_chars().count() + leads.count()
    }

    /// How many insertions, records and deleted ranges it has.
    pub(in crate::dossier) fn edits(&self) -> usize {
        let edits =
            |it: &Part| 1 + it.splice.deleted.len() + it.records.len() + it.lines.iter().len();
        self.parts.iter().map(edits).sum::<usize>() + self.concerns.edits()
    }
}

fn length(text: &str) -> u32 {
    text.chars().count() as u32
}
