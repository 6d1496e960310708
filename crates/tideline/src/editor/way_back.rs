//! The changes that make a document read as it did.
//!
//! Its letters alone cannot say which of two passages has moved past the other. A line that nobody has touched
//! since must keep its characters, and with them its comments and its authors.

use tideline_core::{Change, Char, View};

use super::chars_of;
use crate::content::diff::changes_between;

/// What turns the document with this root, as it reads `now`, into what it was `then`.
pub(super) fn changes([now, then]: [&View; 2], root: Char) -> Vec<Change> {
    let changes = changes_between(&now.text(root), &then.text(root));
    let texts = [now, then].map(|it| chars_of(it, root));
    let untouched = untouched_lines([now, then], root, &texts);
    let cuts_one = |change: &Change| {
        let (start, end) = (change.at as usize, (change.at + change.delete) as usize);
        let next = untouched.get(untouched.partition_point(|(at, length)| at[0] + length <= start));
        next.is_some_and(|(at, _)| at[0] < end)
    };
    if !changes.iter().any(cuts_one) {
        return changes;
    }
    let (mut changes, mut done) = (Vec::new(), [0, 0]);
    for (starts, length) in untouched.into_iter().chain([(texts.each_ref().map(Vec::len), 0)]) {
        let [old, new] = [0, 1].map(|it| String::from_iter(&texts[it][done[it]..starts[it]]));
        if old != new {
            let within = changes_between(&old, &new).into_iter();
            changes.extend(within.map(|it| Change { at: it.at + done[0] as u32, ..it }));
        }
        done = starts.map(|it| it + length);
    }
    changes
}

/// Where each line that has the very same characters in two versions starts in each, and its length.
fn untouched_lines(
    views: [&View; 2],
    root: Char,
    texts: &[Vec<char>; 2],
) -> Vec<([usize; 2], usize)> {
    let [now, then] = views.map(|it| Vec::from_iter(it.shown_chars(root).flatten()));
    let (mut lines, mut start, mut searched) = (Vec::new(), 0, 0);
    for line in texts[0].split(|&it| it == '\n') {
        let chars = &now[start..start + line.len()];
        // Characters never change their order.
        if let Some(first) = chars.first().filter(|&&it| views[1].shows(it)) {
            searched += then[searched..].iter().take_while(|&it| it != first).count();
            let is_break =
                |at: Option<usize>| at.and_then(|it| texts[1].get(it)).is_none_or(|&it| it == '\n');
            if then[searched..].starts_with(chars)
                && is_break(searched.checked_sub(1))
                && is_break(Some(searched + line.len()))
            {
                lines.push(([start, searched], line.len()));
            }
        }
        start += line.len() + 1;
    }
    lines
}
