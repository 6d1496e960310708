//! Reading the transcripts that a dossier's own edits hold.
//!
//! A record proves itself, so it is read whoever signed it and whether or not it is excluded. Otherwise
//! a barred admin could lift his bar by removing whoever had recorded it.

use std::collections::BTreeMap;

use super::{MissedRemoval, View, transcript::Transcript};
use crate::{
    Action, Edit, Key, Op, OpId, Role, Setting, Signature, Transcription, graph::Effect, limits,
};

/// What a member who lacks the earlier dossiers knows of them. Each list has the latest dossier first.
#[derive(Clone, Debug, Default)]
pub(super) struct Recorded {
    /// What the move itself recorded, which is what the mover had seen.
    pub by_move: Vec<Transcript>,
    /// That, and the user's records. Whoever gets the user's next edit has at least these.
    pub by_user: Vec<Transcript>,
    /// That, and everyone's records.
    pub by_anyone: Vec<Transcript>,
    /// In a dossier that was moved before there were transcripts: the revocations that are recorded with
    /// no past. An editor's must name its subject, and an admin's is taken on their word.
    pub lone: Vec<MissedRemoval>,
    /// How much more the user may record.
    pub room_bytes: usize,
    /// How many records there were.
    pub count: Option<usize>,
    /// Whether each signature is good, so that none is checked twice.
    checked: BTreeMap<(OpId, Signature), bool>,
}

impl Recorded {
    /// Reads afresh a dossier that was moved from `old`, unless it has no new record.
    pub fn reread(&self, view: &View, old: OpId, me: Key) -> Option<Self> {
        let graph = view.graph();
        let settings = view.dossier.catalogue.settings.iter();
        let mut later = Vec::from_iter(settings.filter_map(|&op| view.record_in(op)));
        let count = Some(later.len()).filter(|&it| self.count != Some(it))?;
        let first = view.records_of_move();
        later.retain(|(op, _)| first.binary_search_by_key(op, |&(op, _)| op).is_err());
        // To read only some of one member's records would depend on the order in which forks came.
        let mut spent = BTreeMap::<Key, usize>::new();
        for &(op, record) in &later {
            *spent.entry(graph.author(op)).or_default() += record.size_bytes();
        }
        later.retain(|&(op, _)| spent[&graph.author(op)] <= limits::TRANSCRIBED_BYTES);

        let mut checked = self.checked.clone();
        let mut is_genuine = |(_, it): &(Op, &Transcription)| {
            *checked.entry((it.id(), it.signature)).or_insert_with(|| it.is_genuine())
        };
        let first = Vec::from_iter(first.into_iter().filter(&mut is_genuine).map(|(_, it)| it));
        later.retain(is_genuine);
        let dossiers = lineage([old].into_iter().chain(first.iter().map(|it| it.dossier)));
        let by_move = dossiers.into_iter().map(|it| Transcript::new(it).with(first.clone()));
        let by_move = Vec::from_iter(by_move);
        let with_those_of = |is_read: &dyn Fn(Key) -> bool| {
            let records = later.iter().filter(|&&(op, _)| is_read(graph.author(op)));
            by_move.iter().map(|it| it.clone().with(records.clone().map(|&(_, it)| it))).collect()
        };
        let lone = match first.is_empty() && view.predates_transcripts(old) {
            true => later.iter().filter_map(|&(op, it)| view.lone_removal(op, it, old)).collect(),
            false => Vec::new(),
        };
        let (by_user, by_anyone) = (with_those_of(&|it| it == me), with_those_of(&|_| true));
        let room_bytes = limits::TRANSCRIBED_BYTES.saturating_sub(*spent.get(&me).unwrap_or(&0));
        Some(Self { by_move, by_user, by_anyone, lone, room_bytes, count: Some(count), checked })
    }
}

/// Each of these dossiers once, for as many moves back as are heeded.
pub(super) fn lineage(dossiers: impl Iterator<Item = OpId>) -> Vec<OpId> {
    let mut distinct = Vec::new();
    for dossier in dossiers {
        if !distinct.contains(&dossier) && distinct.len() < limits::MOVES_HEEDED {
            distinct.push(dossier);
        }
    }
    distinct
}

impl View<'_> {
    /// The records that directly follow the founder's first edit, as far as the limit.
    fn records_of_move(&self) -> Vec<(Op, &Transcription)> {
        let records =
            self.edits_after(self.founders_first_edit()).map_while(|op| self.record_in(op));
        let mut spent_bytes = 0;
        let fits = |(_, record): &(Op, &Transcription)| {
            spent_bytes += record.size_bytes();
            spent_bytes <= limits::TRANSCRIBED_BYTES
        };
        records.take_while(fits).collect()
    }

    /// Whether a move that recorded nothing of `old` was made by a program that could not. Only the
    /// move's own waivers say otherwise, since a barred admin could sign another later.
    fn predates_transcripts(&self, old: OpId) -> bool {
        let mut waived = self
            .edits_after(self.founders_first_edit())
            .map_while(|op| self.waived_for_everyone_by(op));
        self.moved_from() == Some(old) && waived.all(|it| it != old)
    }

    /// Whether anyone but the founder has recorded something of the dossier `old`.
    pub(super) fn is_recorded_by_others(&self, old: OpId) -> bool {
        let mut records =
            self.dossier.catalogue.settings.iter().filter_map(|&op| self.record_in(op));
        records.any(|(op, it)| it.dossier == old && Some(self.graph().author(op)) != self.founder())
    }

    /// The end of the move's own account of `old`: the edit that names it, and the records after that.
    /// A later record must follow this, or a colleague might not be sent it once it is excluded.
    pub fn end_of_account(&self, old: OpId) -> Option<Op> {
        let first =
            self.founders_first_edits().find(|&op| self.origin_named_by(op) == Some(old))?;
        let records = self.edits_after(Some(first)).take_while(|&op| self.record_in(op).is_some());
        records.last().or(Some(first))
    }

    /// The edits that follow a `first` one, along its branch.
    pub(super) fn edits_after(&self, first: Option<Op>) -> impl Iterator<Item = Op> {
        let branch = first.map(|op| self.graph().branch(self.graph().position(op).0));
        branch.into_iter().flat_map(|it| (1..it.seqs.end).map(|seq| it.op_at(seq)))
    }

    fn lone_removal(&self, op: Op, record: &Transcription, old: OpId) -> Option<MissedRemoval> {
        let Action::Revoke { who, .. } = record.permission.action else { return None };
        let is_admins =
            self.permissions().roster.role(self.graph().author(op)) == Some(Role::Admin);
        (is_admins || who == record.about && record.dossier == old).then(|| MissedRemoval {
            who: record.about,
            role_left: None,
            successor: None,
            revocation: record.id(),
            author: record.permission.author,
            was_seen: false,
        })
    }

    pub(super) fn record_in(&self, op: Op) -> Option<(Op, &Transcription)> {
        match self.graph().piece(op).effect() {
            Effect::Edit(Edit::Set { setting: Setting::Transcribed(it), .. }) => Some((op, it)),
            _ => None,
        }
    }
}
