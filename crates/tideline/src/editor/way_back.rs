//! The changes that make a document read as it did.
//!
//! Its letters alone cannot say which of two passages has moved past the other, nor whose line some stray letters are
//! in. So each character that both versions show stays, and with it its comments and its author.

use tideline_core::{Change, Char, View};

use crate::content::diff::{changes_between, size};

/// What turns the document with this root, as it reads `now`, into what it was `then`.
pub(super) fn changes([now, then]: [&View; 2], root: Char) -> Vec<Change> {
    let [mut old, mut new] = [now, then].map(|it| it.shown_chars(root).flatten().peekable());
    let letter = |char: Char| now.graph().chars(char..char + 1);
    let (mut changes, mut at) = (Vec::new(), 0);
    loop {
        let deleted = std::iter::from_fn(|| old.next_if(|&it| !then.shows(it)));
        let deleted = String::from_iter(deleted.flat_map(letter));
        let typed = std::iter::from_fn(|| new.next_if(|&it| !now.shows(it)));
        let typed = String::from_iter(typed.flat_map(letter));
        let is_same = deleted.is_empty() && typed.is_empty();
        let within = if is_same { Vec::new() } else { replacing(&deleted, &typed) };
        changes.extend(within.into_iter().map(|it| Change { at: at + it.at, ..it }));
        at += deleted.chars().count() as u32 + 1;
        // Characters never change their order, so these are the same one.
        if old.next().zip(new.next()).is_none() {
            return changes;
        }
    }
}

/// What puts one text in the place of another. Lines that have been moved and put back are left alone, and if the rest is
/// much the same text, which has been typed again since, only what differs is changed.
fn replacing(old: &str, new: &str) -> Vec<Change> {
    let length = |text: &str| text.chars().count() as u32;
    let [olds, news] = [old, new].map(|it| Vec::from_iter(it.split_inclusive('\n')));
    let is_same = |it: &(&&str, &&str)| it.0 == it.1;
    let first = olds.iter().zip(&news).take_while(is_same).count();
    let last =
        olds[first..].iter().rev().zip(news[first..].iter().rev()).take_while(is_same).count();
    let at = length(&olds[..first].concat());
    let [old, new] = [olds, news].map(|it| it[first..it.len() - last].concat());
    let whole = Change { at: 0, delete: length(&old), insert: new.clone() };
    let fewer = (!old.is_empty() && !new.is_empty()).then(|| changes_between(&old, &new));
    let fewer = fewer.filter(|it| 3 * size(it) < size(std::slice::from_ref(&whole)));
    let changes = fewer.unwrap_or_else(|| Vec::from_iter((old != new).then_some(whole)));
    changes.into_iter().map(|it| Change { at: at + it.at, ..it }).collect()
}
