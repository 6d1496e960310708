//! Typing that waited in one window while its author changed the table's headings in another.
//!
//! Their log puts it after that change, so nothing but a signed mark can say that it was typed for
//! other headings.

use std::ops::Range;

use tideline_core::{Author, Char, Dossier, Edit, Key, Log, Op, Refusal, RowEdit, graph::Effect};

use super::protocol::Step;

/// Says of an operation whether it is among those `missed`, and the author's log already sees it.
pub(super) fn seen_by_log(dossier: &Dossier, me: Key, missed: Range<Op>) -> impl Fn(Op) -> bool {
    let graph = dossier.graph();
    let branches = graph.branches_of(me, Log::Edits).iter().map(|&id| graph.branch(id));
    let last = branches.map(|it| it.op_at(it.seqs.end - 1)).max();
    move |op| missed.contains(&op) && last.is_some_and(|it| op == it || dossier.had_seen(it, op))
}

/// Whether some steps type under headings that a missed operation has changed or deleted.
pub(super) fn are_overtaken(
    dossier: &Dossier,
    root: Char,
    steps: &[Step],
    is_missed: impl Fn(Op) -> bool,
) -> bool {
    let has_missed = |edits: Vec<RowEdit>| edits.iter().any(|it| is_missed(it.op));
    let (mut row_edits, mut former) = (dossier.row_edits(root), dossier.former_headings(root));
    let typing = Vec::from_iter(steps.iter().filter(|it| !it.insert.trim().is_empty()));
    tables(&dossier.now().text(root)).into_iter().any(|(headings, end)| {
        let within = || typing.iter().filter(|it| (headings.start..=end).contains(&it.at));
        let is_under = |step: &&Step| step.at > headings.end || step.insert.contains('\n');
        within().any(is_under) && has_missed(row_edits(headings.clone()))
            || within().next().is_some() && has_missed(former(headings.start..end))
    })
}

/// For each run of lines that have tabs, the positions of the first, and where the last ends.
fn tables(text: &str) -> Vec<(Range<u32>, u32)> {
    let (mut tables, mut start) = (Vec::<(Range<u32>, u32)>::new(), 0);
    for line in text.split('\n') {
        let end = start + line.chars().count() as u32;
        if line.contains('\t') {
            match tables.last_mut() {
                Some((_, last)) if *last + 1 == start => *last = end,
                _ => tables.push((start..end, end)),
            }
        }
        start = end + 1;
    }
    tables
}

/// Marks each line of what the author has typed from operation `first` on.
pub(super) fn mark_typing(author: &mut Author, first: Op) -> Result<(), Refusal> {
    let graph = author.graph();
    let typed = graph.pieces(first..graph.end()).filter_map(|piece| match piece.effect() {
        Effect::Typed { chars, .. } | Effect::Pasted { chars, .. } => Some(chars),
        _ => None,
    });
    let letters = Vec::from_iter(typed.flat_map(|chars| chars.clone().zip(graph.chars(chars))));
    let lines = letters.split(|&(_, letter)| letter == '\n');
    let ends = lines.filter_map(|line| line.iter().rfind(|(_, letter)| !letter.is_whitespace()));
    // With no side a mark would be only a doubt, which the author's own log dispels.
    let marks = ends.map(|&(at, _)| Edit::Mark { at, sides: vec![graph.origin(at).0] });
    Vec::from_iter(marks).iter().try_for_each(|mark| author.edit(mark).map(drop))
}
