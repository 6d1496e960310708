//! Cursors. They travel as characters, not positions, since no two peers need show the same text.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use serde::Serialize;
use tideline_core::{
    Char, Dossier, Key,
    codec::{Put, Reader},
    graph::{Graph, Name},
};
use utoipa::ToSchema;

use super::position_after;
use crate::service::Desk;

/// Presence is dropped by a session that is busy, so it is said again.
const REPETITION: Duration = Duration::from_secs(2);
const SILENCE: Duration = Duration::from_secs(7);

#[derive(Clone, PartialEq, Serialize, ToSchema)]
pub struct Cursor {
    key: String,
    anchor: u32,
    head: u32,
}

/// This person's selection, and those of the others.
#[derive(Default)]
pub(super) struct Company {
    own: Vec<u8>,
    shared_at: Option<Instant>,
    others: BTreeMap<Key, Heard>,
}

/// What a colleague has said of their selection.
struct Heard {
    at: Instant,
    latest: Vec<u8>,
    /// The last whose characters have arrived. A cursor can overtake the keystroke that moved it,
    /// and the editor would take its colleague for gone.
    known: Vec<u8>,
}

impl Company {
    /// Each end is given by the character before it.
    pub fn select(&mut self, graph: &Graph, ends: [Char; 2]) {
        let mut bytes = Vec::new();
        for char in ends {
            let (op, chars) = graph.origin(char);
            graph.name(op).encode(&mut bytes);
            bytes.put_number(char - chars.start);
        }
        if bytes != self.own {
            self.own = bytes;
            self.shared_at = None;
        }
    }

    pub fn share(&mut self, desk: &mut Desk) {
        if self.shared_at.is_none_or(|then| then.elapsed() >= REPETITION) {
            desk.open.share_presence(&self.own);
            self.shared_at = Some(Instant::now());
        }
    }

    pub fn hear(&mut self, from: Key, bytes: Vec<u8>) {
        let known = self.others.remove(&from).map(|it| it.known).unwrap_or_default();
        self.others.insert(from, Heard { at: Instant::now(), latest: bytes, known });
    }

    /// The members' selections that are in this document.
    pub fn cursors(&mut self, dossier: &Dossier, root: Char) -> Vec<Cursor> {
        self.others.retain(|&key, heard| {
            heard.at.elapsed() < SILENCE && dossier.permissions().roster.role(key).is_some()
        });
        let cursors = self.others.iter_mut().filter_map(|(key, heard)| {
            if read_ends(dossier.graph(), &heard.latest).is_some() {
                heard.known.clone_from(&heard.latest);
            }
            let ends = read_ends(dossier.graph(), &heard.known)?;
            let [anchor, head] =
                ends.map(|it| (dossier.root_of(it) == root).then(|| position_after(dossier, it)));
            Some(Cursor { key: key.to_string(), anchor: anchor?, head: head? })
        });
        cursors.collect()
    }
}

fn read_ends(graph: &Graph, bytes: &[u8]) -> Option<[Char; 2]> {
    let from = &mut Reader::new(bytes);
    Some([read_char(graph, from)?, read_char(graph, from)?])
}

fn read_char(graph: &Graph, from: &mut Reader) -> Option<Char> {
    let op = graph.locate(&Name::decode(from).ok()?)?;
    graph.chars_of(op).nth(from.number().ok()? as usize)
}

#[cfg(test)]
mod tests {
    use tideline_core::{Anchor, Founding, Signer};

    use super::*;

    #[test]
    fn a_cursor_that_overtakes_its_keystroke_stays_where_it_was() {
        let ann = Signer::from_seed([1; 32]);
        let mut ours = Dossier::create(Founding::sole(ann.key(), [7; 32]), &ann, 0).unwrap();
        let mut author = ours.author(&ann, 0);
        let root = author.new_document("notes").unwrap();
        author.seal().unwrap().commit();
        let mut theirs = ours.clone();
        let mut author = theirs.author(&ann, 0);
        author.insert(Anchor::after(root), "a").unwrap();
        author.seal().unwrap().commit();

        let (mut sender, mut company) = (Company::default(), Company::default());
        for char in [root, root + 1] {
            sender.select(theirs.graph(), [char; 2]);
            company.hear(ann.key(), sender.own.clone());
            assert_eq!(company.cursors(&ours, root).len(), 1);
        }
    }
}
