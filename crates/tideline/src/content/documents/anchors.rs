//! Edits that count from a character of an earlier one.
//!
//! Text is not always signed as it was sent: whole lines take the newline before them, and a long text
//! takes several operations. The receipt's name then goes on to say which characters the text became.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tideline_core::{
    Char, Dossier, Op,
    codec::{Put, Reader},
    graph::{Effect, Graph, Name},
};
use utoipa::ToSchema;

use crate::{Kind, Problem, lookup};

/// One character, wherever the text has moved it to.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Character {
    /// The `name` that signing its insertion returned.
    pub name: String,
    /// How many characters of that insertion come before it.
    pub offset: u32,
}

impl Character {
    /// Where a stretch starts that is `at` characters on from this one; if this is hidden, the place where
    /// it was. Fails if the characters to `delete` are not those that the insertion had there.
    pub(super) fn position(
        &self,
        dossier: &Dossier,
        root: Char,
        [at, delete]: [u32; 2],
    ) -> Result<u32, Problem> {
        let (graph, name) = (dossier.graph(), lookup::name(&self.name)?);
        let found = graph.locate(&name).and_then(|last| {
            let rest = insertion(graph, &self.name, last)?.into_iter().flatten();
            let mut rest = rest.skip(self.offset as usize).peekable();
            let char = *rest.peek().filter(|&&it| it != root && dossier.root_of(it) == root)?;
            Some((last, char, rest))
        });
        let (last, char, rest) = found.ok_or_else(|| {
            Kind::NotFound.because("that character is not in this document", "leave out `from`")
        })?;
        let is_shown = dossier.now().shows(char);
        let start = dossier.position_of(char).saturating_add(if is_shown { at } else { 0 });
        if delete == 0 {
            return Ok(start);
        }
        if is_shown {
            let doomed = dossier.splice(root, start, delete)?.deleted;
            let mut pairs = rest.skip(at as usize).zip(doomed.iter().cloned().flatten());
            if pairs.all(|(meant, found)| meant == found) || replaces_own(graph, &doomed, last) {
                return Ok(start);
            }
        }
        Err(Kind::Conflict.because(
            "nothing was saved, since the text has changed there, and other words would be deleted",
            "read it again, and count from a character that is still in place, or leave out `from`",
        ))
    }
}

/// Whether some characters are whole insertions that the author of `last` has made since.
fn replaces_own(graph: &Graph, chars: &[Range<Char>], last: Op) -> bool {
    chars.iter().all(|chars| {
        let (op, whole) = graph.origin(chars.start);
        *chars == whole && op > last && graph.author(op) == graph.author(last)
    })
}

/// The characters of the insertion that has this name and ends with `last`, in the order in which they were sent.
fn insertion(graph: &Graph, name: &str, last: Op) -> Option<Vec<Range<Char>>> {
    let bytes = hex::decode(name).ok()?;
    let (mut reader, mut runs) = (Reader::new(&bytes), Vec::new());
    Name::decode(&mut reader).ok()?;
    if reader.rest().is_empty() {
        runs.push(graph.chars_of(last));
    }
    while !reader.rest().is_empty() {
        let whole = graph.chars_of(graph.locate(&Name::decode(&mut reader).ok()?)?);
        let start = whole.start.checked_add(reader.number().ok()?)?;
        runs.push(start..start.checked_add(reader.number().ok()?).filter(|&it| it <= whole.end)?);
    }
    Some(runs)
}

/// What to add to the name of an edit that has just signed `text`, from `first` on. That is nothing if its last
/// operation inserts just that text.
pub(super) fn ending_of_name(dossier: &Dossier, first: Op, text: &str) -> String {
    let (graph, mut bytes) = (dossier.graph(), Vec::new());
    if !graph.chars(graph.chars_of(Op(graph.end().0 - 1))).eq(text.chars()) {
        for run in just_signed(dossier, first, text).unwrap_or_default() {
            let (op, whole) = graph.origin(run.start);
            graph.name(op).encode(&mut bytes);
            bytes.put_number(run.start - whole.start);
            bytes.put_number(run.len() as u32);
        }
    }
    hex::encode(bytes)
}

/// The characters that now spell a text which was signed from `first` on. Its first or last newline may be an old one.
fn just_signed(dossier: &Dossier, first: Op, text: &str) -> Option<Vec<Range<Char>>> {
    let graph = dossier.graph();
    let starts = graph.pieces(first..graph.end()).filter_map(|it| match it.effect() {
        Effect::Typed { chars, .. } | Effect::Pasted { chars, .. } => Some(chars.start),
        _ => None,
    });
    let (at, char) = starts.map(|it| (dossier.position_of(it), it)).min()?;
    let (root, length) = (dossier.root_of(char), text.chars().count() as u32);
    let places = [at, at + 1, at.saturating_sub(1)].into_iter();
    let mut stretches =
        places.filter_map(|it| Some(dossier.splice(root, it, length).ok()?.deleted));
    stretches.find(|it| graph.spell(it.iter().cloned()) == text)
}
