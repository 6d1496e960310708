//! Keeping the [`Proofs`] of an open dossier's removals, twice and apart from its log.

use std::{
    sync::{Arc, OnceLock},
    thread,
};

use tideline_store::{Record, Records, record};
use tideline_sync::{Millis, Proofs, Replica};

use super::disk::LogDisk;

const COPIES: [Record; 2] = record::PROOFS.copies();
/// Proofs that are longer than this are written by another thread, so that no save waits for them.
const LONG_BYTES: usize = 64 << 10;

/// The hash of what each copy is known to hold.
type Hashes = [Option<blake3::Hash>; 2];

/// What is on disk of the proofs.
pub(crate) struct ProofRecords {
    records: Records,
    proofs: Proofs,
    saved: Hashes,
    /// Whether a copy may differ from the proofs, though they have not grown.
    is_in_doubt: bool,
    /// What comes of the thread that is writing long ones, or that last did.
    writer: Option<Arc<OnceLock<Hashes>>>,
}

impl ProofRecords {
    /// Knows nothing of them until they are [recalled](ProofRecords::recall).
    pub fn new(records: Records) -> Self {
        Self {
            records,
            proofs: Proofs::default(),
            saved: [None; 2],
            is_in_doubt: false,
            writer: None,
        }
    }

    /// Gives `replica` the proofs of both copies, either of which may be the older.
    pub fn recall(&mut self, replica: &mut Replica<LogDisk>, now: Millis) {
        let copies = read(&self.records);
        self.saved = hashes(&copies);
        let is_in_first =
            matches!(&copies, [Some(first), Some(second)] if first.starts_with(second));
        let distinct = if is_in_first { 1 } else { 2 };
        copies.iter().take(distinct).flatten().for_each(|it| self.proofs.recall(replica, it, now));
        Proofs::recall_long_past(replica, || self.records.get(record::PROOFS_PAST).ok()?, now);
    }

    /// Brings both copies up to date. If that fails, the inventory still bars whoever is removed.
    pub fn save(&mut self, replica: &Replica<LogDisk>) {
        let has_grown = self.proofs.update(replica);
        if let Some(past) = self.proofs.take_long_past()
            && let Err(error) = self.records.put(record::PROOFS_PAST, &past)
        {
            tracing::debug!(%error, "the past of a removal could not be saved");
        }
        if !(has_grown || self.is_in_doubt) || self.proofs.size_bytes() == 0 {
            return;
        }
        self.await_writer();
        let (records, saved, encode) = (self.records.clone(), self.saved, self.proofs.encoder());
        let work = move || write(&records, saved, &encode());
        if self.proofs.size_bytes() > LONG_BYTES {
            let outcome = self.writer.insert(Arc::default()).clone();
            thread::spawn(move || outcome.set(work()));
            self.is_in_doubt = false;
        } else {
            self.note_written(work());
        }
    }

    /// The work of finding out, on any thread, that both copies are as they were saved.
    pub fn inspection(&self) -> impl FnOnce() -> bool + Send + use<> {
        let (records, saved) = (self.records.clone(), self.saved);
        let (is_in_doubt, writer) = (self.is_in_doubt, self.writer.clone());
        move || {
            let written = writer.map(|it| *it.wait());
            !(is_in_doubt || written.is_some_and(|it| it.contains(&None)))
                && hashes(&read(&records)) == written.unwrap_or(saved)
        }
    }

    /// Saves again whichever copy the disk has lost.
    pub fn check(&mut self, replica: &Replica<LogDisk>) {
        self.await_writer();
        (self.saved, self.is_in_doubt) =
            (hashes(&read(&self.records)), self.proofs.size_bytes() > 0);
        self.save(replica);
        self.await_writer();
    }

    fn await_writer(&mut self) {
        if let Some(writer) = self.writer.take() {
            self.note_written(*writer.wait());
        }
    }

    fn note_written(&mut self, saved: Hashes) {
        (self.saved, self.is_in_doubt) = (saved, saved.contains(&None));
    }
}

impl Drop for ProofRecords {
    fn drop(&mut self) {
        self.await_writer();
    }
}

/// Writes each copy that does not hold its `proofs` already.
fn write(records: &Records, saved: Hashes, proofs: &[Vec<u8>; 2]) -> Hashes {
    let hashes = proofs.each_ref().map(|it| Some(blake3::hash(it)));
    let outcomes =
        match [0, 1].map(|nth| saved[nth] == hashes[nth]) {
            [false, false] => records.put_both([0, 1].map(|nth| (COPIES[nth], &proofs[nth][..]))),
            are_saved => [0, 1].map(|nth| {
                if are_saved[nth] { Ok(()) } else { records.put(COPIES[nth], &proofs[nth]) }
            }),
        };
    for error in outcomes.iter().filter_map(|it| it.as_ref().err()) {
        tracing::debug!(%error, "the proofs of removals could not be saved");
    }
    [0, 1].map(|nth| hashes[nth].filter(|_| outcomes[nth].is_ok()))
}

fn read(records: &Records) -> [Option<Vec<u8>>; 2] {
    COPIES.map(|name| records.get(name).ok().flatten())
}

fn hashes(copies: &[Option<Vec<u8>>; 2]) -> Hashes {
    copies.each_ref().map(|it| it.as_deref().map(blake3::hash))
}
