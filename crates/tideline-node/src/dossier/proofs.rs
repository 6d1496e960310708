//! Keeping the [`Proofs`] of an open dossier's removals, twice and apart from its log.

use tideline_core::{OpId, Permissions};
use tideline_store::{Record, Records, record};
use tideline_sync::{Millis, Proofs, Replica};

use super::disk::LogDisk;

const COPIES: [Record; 2] = record::PROOFS.copies();

/// What is on disk of the proofs.
pub(crate) struct ProofRecords {
    records: Records,
    /// The hash of what each copy is known to hold.
    saved: [Option<blake3::Hash>; 2],
    proofs: Proofs,
    /// The hash of what both should hold.
    latest: Option<blake3::Hash>,
    /// How long the ledger was when it was last examined, and how it ended.
    examined: Option<(usize, OpId)>,
}

impl ProofRecords {
    /// Knows nothing of them until they are [recalled](ProofRecords::recall).
    pub fn new(records: Records) -> Self {
        Self { records, saved: [None; 2], proofs: Proofs::default(), latest: None, examined: None }
    }

    /// Gives `replica` the proofs of both copies, either of which may be the older.
    pub fn recall(&mut self, replica: &mut Replica<LogDisk>, now: Millis) {
        let copies = read(&self.records);
        self.saved = hashes(&copies);
        let distinct = if copies[0] == copies[1] { 1 } else { 2 };
        copies.iter().take(distinct).flatten().for_each(|it| replica.recall_proofs(it, now));
    }

    /// Brings both copies up to date. If that fails, the inventory still bars whoever is removed.
    pub fn save(&mut self, replica: &Replica<LogDisk>) {
        let permissions @ Permissions { ledger, .. } = replica.dossier().permissions();
        let end = ledger.entries().next_back().map(|last| (ledger.len(), ledger.id(last)));
        let has_grown = std::mem::replace(&mut self.examined, end) != end;
        if !(has_grown && self.proofs.update(permissions)) && self.saved == [self.latest; 2] {
            return;
        }
        let Some(proofs) = self.proofs.encode() else { return };
        let hash = Some(blake3::hash(&proofs));
        self.latest = hash;
        for (name, saved) in COPIES.into_iter().zip(&mut self.saved).filter(|it| *it.1 != hash) {
            match self.records.put(name, &proofs) {
                Ok(()) => *saved = hash,
                Err(error) => tracing::debug!(%error, "the proofs of removals could not be saved"),
            }
        }
    }

    /// The work of finding out, on any thread, that both copies are as they were saved.
    pub fn inspection(&self) -> impl FnOnce() -> bool + Send + use<> {
        let (records, saved) = (self.records.clone(), self.saved);
        move || saved[0] == saved[1] && hashes(&read(&records)) == saved
    }

    /// Saves again whichever copy the disk has lost.
    pub fn check(&mut self, replica: &Replica<LogDisk>) {
        self.saved = hashes(&read(&self.records));
        self.save(replica);
    }
}

fn read(records: &Records) -> [Option<Vec<u8>>; 2] {
    COPIES.map(|name| records.get(name).ok().flatten())
}

fn hashes(copies: &[Option<Vec<u8>>; 2]) -> [Option<blake3::Hash>; 2] {
    copies.each_ref().map(|it| it.as_deref().map(blake3::hash))
}
