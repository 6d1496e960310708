//! A match as it is written, with the words around it.

use std::ops::Range;

use super::prepared::{Prepared, Source};
use crate::editor::excerpts::Striking;

const CONTEXT_CHARS: usize = 70;

pub(super) struct Quotation {
    /// In code points for typed text, and in bytes for an exhibit's.
    pub place: Range<usize>,
    pub before: String,
    pub text: String,
    pub after: String,
    /// Where each struck part starts and ends, counted from the start of `before`.
    pub struck: Vec<[usize; 2]>,
}

/// Typed text is quoted exactly. An exhibit's is put on one line, and its context ends with its page or paragraph.
pub(super) fn quote(
    prepared: &Prepared,
    span: Range<usize>,
    striking: Option<&Striking>,
) -> Quotation {
    let (text, [start, end]) = (prepared.text, prepared.unfold(span.clone()));
    let is_typed = prepared.source == Source::Typed;
    let part_at =
        |at| prepared.extent(prepared.part_at(at)).filter(|_| !is_typed).unwrap_or(0..text.len());
    let before = text.get(part_at(span.start).start..start.byte).unwrap_or_default();
    let after = text.get(end.byte..part_at(span.end - 1).end).unwrap_or_default();
    let from = before.char_indices().rev().nth(CONTEXT_CHARS - 1).map_or(0, |it| it.0);
    let to = after.char_indices().nth(CONTEXT_CHARS).map_or(after.len(), |it| it.0);
    let pieces = [&before[from..], &text[start.byte..end.byte], &after[..to]];
    if is_typed {
        let around = start.char - pieces[0].chars().count()..end.char + pieces[2].chars().count();
        let ([before, text, after], struck) =
            (pieces.map(String::from), striking.map(|it| it.within(around)));
        return Quotation {
            place: start.char..end.char,
            before,
            text,
            after,
            struck: struck.unwrap_or_default(),
        };
    }
    let [lead, text, rest] = pieces.map(on_one_line);
    // The half of a word or figure at a cut would read as another.
    let before = match from {
        0 => lead.trim_start().into(),
        _ => format!("…{}", lead.split_once(' ').map_or(&*lead, |it| it.1)),
    };
    let after = match to == after.len() {
        true => rest.trim_end().into(),
        false => format!("{}…", rest.rsplit_once(' ').map_or(&*rest, |it| it.0)),
    };
    Quotation { place: start.byte..end.byte, before, text, after, struck: Vec::new() }
}

fn on_one_line(text: &str) -> String {
    let mut chars =
        Vec::from_iter(text.chars().map(|it| if it.is_whitespace() { ' ' } else { it }));
    chars.dedup_by(|next, one| [*one, *next] == [' '; 2]);
    String::from_iter(chars)
}
