//! The documents that are listed now, by name. A save names its document, and must not have to list
//! a hundred thousand others to find it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use imbl::{OrdMap, OrdSet};

use crate::{Op, OpId};

#[derive(Clone, Debug, Default)]
pub(super) struct Directory {
    /// By their names before any numbering, then by id.
    by_name: OrdMap<(Arc<str>, OpId), Op>,
    names: OrdMap<Op, Arc<str>>,
    /// The documents whose creation is excluded. Whether one is listed changes with its text.
    pub excluded: OrdSet<Op>,
}

impl Directory {
    /// Lists a document under a name, or takes it off the list.
    pub fn revise(&mut self, document: Op, id: OpId, name: Option<&str>) {
        if let Some(old) = self.names.remove(&document) {
            self.by_name.remove(&(old, id));
        }
        if let Some(name) = name.map(Arc::<str>::from) {
            self.names.insert(document, name.clone());
            self.by_name.insert((name, id), document);
        }
    }

    /// The document that has this name once namesakes are numbered.
    pub fn find(&self, name: &str) -> Option<Op> {
        self.called(name).next().or_else(|| {
            let (stem, number) = split_number(name)?;
            self.called(stem).nth(number - 1 - self.numbers_taken(stem, number))
        })
    }

    fn called(&self, name: &str) -> impl Iterator<Item = Op> {
        let with_id = |byte| (Arc::from(name), OpId([byte; 32]));
        self.by_name.range(with_id(0)..=with_id(u8::MAX)).map(|(_, &document)| document)
    }

    /// How many of the numbers below `limit` the namesakes of `stem` pass over, because a document
    /// was given that very name.
    fn numbers_taken(&self, stem: &str, limit: usize) -> usize {
        // An opening bracket is followed by a closing one in the order of characters.
        let [start, end] = ['(', ')'].map(|it| (format!("{stem} {it}").into(), OpId([0; 32])));
        let names = self.by_name.range(start..end).filter_map(|((name, _), _)| split_number(name));
        let mut taken = Vec::from_iter(names.filter(|&(its, it)| its == stem && it < limit));
        taken.dedup();
        taken.len()
    }
}

/// The name of the second `notes` is `notes (2)`, and so on.
pub(super) fn numbered(stem: &str, number: usize) -> String {
    format!("{stem} ({number})")
}

/// The inverse of [`numbered`].
pub(super) fn split_number(name: &str) -> Option<(&str, usize)> {
    let (stem, digits) = name.strip_suffix(')')?.rsplit_once(" (")?;
    let number = digits.parse().ok().filter(|_| !digits.starts_with(['0', '+']))?;
    (number >= 2).then_some((stem, number))
}

/// Renames the second `notes` to `notes (2)`, and so on, passing over names that are taken.
pub(super) fn number_namesakes(names: Vec<&mut String>) {
    let mut taken = BTreeSet::from_iter(names.iter().map(|name| String::clone(name)));
    let mut last_numbers = BTreeMap::<String, usize>::new();
    for name in names {
        let number = last_numbers.entry(name.clone()).or_insert(0);
        *number += 1;
        while *number > 1 {
            let candidate = numbered(name, *number);
            if taken.insert(candidate.clone()) {
                *name = candidate;
                break;
            }
            *number += 1;
        }
    }
}
