//! Names for documents and exhibits that come back to their list. Namesakes there are numbered in the
//! order of their ids, so one that came back under a name that is taken might take it from the other.

use std::collections::{BTreeMap, BTreeSet};

use tideline_core::{View, limits::NAME_BYTES};

/// The names that are on the list, or have been given out since.
pub(crate) struct TakenNames {
    names: BTreeSet<String>,
    /// The last number that was tried for each name.
    last_numbers: BTreeMap<String, usize>,
}

impl TakenNames {
    pub fn of_documents(view: &View) -> Self {
        let names = view.documents().into_iter().map(|it| it.name).collect();
        Self { names, last_numbers: BTreeMap::new() }
    }

    pub fn of_exhibits(view: &View) -> Self {
        let listed = view.exhibits().into_iter().filter(|it| !it.is_deleted);
        Self { names: listed.map(|it| it.name).collect(), last_numbers: BTreeMap::new() }
    }

    pub fn contains(&self, name: &str) -> bool {
        self.names.contains(name)
    }

    /// Gives back the name of something that is leaving the list, or is renamed.
    pub fn free(&mut self, name: &str) {
        self.names.remove(name);
    }

    /// Takes as much of this name as fits, with a number if it is not free.
    pub fn take(&mut self, wanted: &str) -> String {
        let ending = |suffix: &str| {
            [&wanted[..wanted.floor_char_boundary(NAME_BYTES - suffix.len())], suffix].concat()
        };
        let mut name = ending("");
        while !self.names.insert(name.clone()) {
            let number = self.last_numbers.entry(wanted.to_owned()).or_insert(1);
            *number += 1;
            name = ending(&format!(" ({number})"));
        }
        name
    }
}
