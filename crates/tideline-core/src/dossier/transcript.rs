//! What is known of the permission operations of an earlier dossier, and what the rule makes of them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::Dossier;
use crate::{
    Key, OpId, Role, Signature, Transcription, limits,
    rule::{Entry, Ledger, Roster},
};

/// Some of one dossier's permission operations, each with its signature and all of its past.
#[derive(Clone, Debug)]
pub(super) struct Transcript {
    pub ledger: Ledger,
    pub roster: Roster,
    /// In the order of the ledger.
    signatures: Vec<Signature>,
}

impl Transcript {
    /// One that holds nothing yet.
    pub fn new(dossier: OpId) -> Self {
        Self { ledger: Ledger::new(dossier), roster: Roster::default(), signatures: Vec::new() }
    }

    /// All that a copy of the dossier holds, notices included.
    pub fn of(dossier: &Dossier) -> Self {
        let permissions = dossier.permissions();
        let signature = |entry| permissions.notice(entry).map_or([0; 64], |it| it.proof.signature);
        let signatures = permissions.ledger.entries().map(signature).collect();
        Self { ledger: permissions.ledger.clone(), roster: permissions.roster.clone(), signatures }
    }

    /// The one among `transcripts` that is of this dossier.
    pub fn among(transcripts: &[Self], dossier: OpId) -> Option<&Self> {
        transcripts.iter().find(|it| it.dossier() == dossier)
    }

    pub fn dossier(&self) -> OpId {
        self.ledger.dossier()
    }

    pub fn holds(&self, id: OpId) -> bool {
        self.ledger.find(id).is_some()
    }

    /// This, with those of `records` that are of its dossier, are well formed and have their past. They
    /// may come in any order. The caller answers for the signatures.
    pub fn with<'a>(mut self, records: impl IntoIterator<Item = &'a Transcription>) -> Self {
        let mut ready =
            VecDeque::from_iter(records.into_iter().filter(|it| it.dossier == self.dossier()));
        let mut waiting = BTreeMap::<OpId, Vec<_>>::new();
        while let Some(record) = ready.pop_front() {
            if let Some(&missing) = record.permission.links().find(|&&it| !self.holds(it)) {
                waiting.entry(missing).or_default().push(record);
            } else if let Ok(entry) = self.ledger.insert(record.permission.clone())
                && self.ledger.len() > self.signatures.len()
            {
                self.signatures.push(record.signature);
                ready.extend(waiting.remove(&self.ledger.id(entry)).unwrap_or_default());
            }
        }
        self.roster.catch_up(&self.ledger);
        self
    }

    /// The records of `entries` and of their past, ancestors first.
    pub fn records(
        &self,
        entries: impl IntoIterator<Item = Entry>,
    ) -> impl Iterator<Item = Transcription> {
        let history = self.ledger.history(entries);
        self.ledger.entries().filter(move |it| history.contains(it.0)).map(|entry| {
            let (permission, signature) = (self.ledger.get(entry), self.signatures[entry.index()]);
            Transcription::new(self.dossier(), permission.clone(), signature)
        })
    }

    /// The revocations that one of the `carried` admins has signed, and that are not `recorded`.
    pub fn omitted(&self, carried: &BTreeMap<Key, Role>, recorded: &[Transcription]) -> Vec<OpId> {
        let ledger = &self.ledger;
        let recorded = BTreeSet::from_iter(recorded.iter().map(Transcription::id));
        let could_bar = |&entry: &Entry| {
            ledger.is_revocation(entry)
                && carried.get(&ledger.get(entry).author) == Some(&Role::Admin)
        };
        let revocations = ledger.entries().filter(could_bar).map(|it| ledger.id(it));
        revocations.filter(|it| !recorded.contains(it)).collect()
    }

    /// The entries that, with their past, decide where the people who `matter` stand.
    pub fn deciding(&self, matters: impl Fn(Key) -> bool) -> Vec<Entry> {
        let Self { ledger, roster, .. } = self;
        let decides = |&entry: &Entry| {
            roster.is_essential(ledger, entry)
                && (!ledger.is_grant(entry) || ledger.get(entry).who().is_some_and(&matters))
        };
        let votes = roster.adopting_votes(ledger, &[], &|_| true);
        ledger.entries().filter(decides).chain(votes).collect()
    }
}

/// All of `records`, if each can be recorded and together they take no more than `room_bytes`.
pub(super) fn fitting(
    records: impl Iterator<Item = Transcription>,
    mut room_bytes: usize,
) -> Option<Vec<Transcription>> {
    let fit = |record: Transcription| {
        let size_bytes = Some(record.size_bytes()).filter(|&it| it <= limits::TRANSCRIPTION_BYTES);
        room_bytes = room_bytes.checked_sub(size_bytes?)?;
        Some(record)
    };
    records.map(fit).collect()
}
