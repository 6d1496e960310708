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
pub(super) struct Cursor {
    key: String,
    anchor: u32,
    head: u32,
}

/// This person's selection, and those of the others.
#[derive(Default)]
pub(super) struct Company {
    own: Vec<u8>,
    shared_at: Option<Instant>,
    others: BTreeMap<Key, (Instant, Vec<u8>)>,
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
        self.others.insert(from, (Instant::now(), bytes));
    }

    /// The members' selections that are in this document.
    pub fn cursors(&mut self, dossier: &Dossier, root: Char) -> Vec<Cursor> {
        self.others.retain(|&key, (heard_at, _)| {
            heard_at.elapsed() < SILENCE && dossier.permissions().roster.role(key).is_some()
        });
        let cursors = self.others.iter().filter_map(|(key, (_, bytes))| {
            let from = &mut Reader::new(bytes);
            let mut end = || {
                let char = read_char(dossier.graph(), from)?;
                (dossier.root_of(char) == root).then(|| position_after(dossier, char))
            };
            Some(Cursor { key: key.to_string(), anchor: end()?, head: end()? })
        });
        cursors.collect()
    }
}

fn read_char(graph: &Graph, from: &mut Reader) -> Option<Char> {
    let op = graph.locate(&Name::decode(from).ok()?)?;
    graph.chars_of(op).nth(from.number().ok()? as usize)
}
