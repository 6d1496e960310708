//! Lending copies of dossiers to those who keep notes about them, and telling whether such a note is
//! still true without a load. Nothing here counts as a use of a dossier.

use std::{
    collections::BTreeSet,
    sync::{Mutex, OnceLock, PoisonError},
    time::Instant,
};

use tideline_core::{Digest, Dossier, OpId};
use tokio::sync::{Notify, oneshot};

use crate::{Error, Manifest, OpenDossier, Peer, Summary, dossier::worker::Urgency, limits};

/// A copy of a dossier.
pub struct Loan {
    /// As it was.
    pub dossier: Dossier,
    /// What was set aside from it.
    pub manifest: Manifest,
    /// Stands for that version.
    pub stamp: Stamp,
}

/// Stands for one version of a dossier on this laptop.
#[derive(Clone, Copy, Debug)]
pub struct Stamp {
    /// Of how many operations there are, and of all that bears on permissions.
    extent: [u8; 32],
    /// Of its tips. It is not kept up while the dossier is open, where operations are only ever added.
    tips: Option<Digest>,
}

impl Stamp {
    fn of(summary: &Summary) -> Self {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&summary.footing.0).update(&summary.operations.to_le_bytes());
        hasher.update(&[summary.complete.into(), summary.damaged.into()]);
        Self { extent: hasher.finalize().into(), tips: summary.digest() }
    }

    /// As it is saved with a note.
    pub fn to_bytes(self) -> Vec<u8> {
        [self.extent, self.tips.map_or([0; 32], |it| it.0)].concat()
    }

    /// Whether a saved stamp is of this version.
    pub fn matches(&self, saved: &[u8]) -> bool {
        saved.strip_prefix(&self.extent).is_some_and(|it| self.tips.is_none_or(|tips| tips.0 == it))
    }
}

#[derive(Default)]
pub(crate) struct Lending {
    on_closing: OnceLock<fn(&Peer, &Loan)>,
    closing: Notify,
    /// Those that have closed since anyone asked.
    closed: Mutex<BTreeSet<OpId>>,
}

impl OpenDossier {
    /// A copy of it, whose `summary` has just been made.
    pub(crate) fn loan(&self, summary: &Summary) -> Loan {
        let (dossier, manifest) = (self.dossier().clone(), self.manifest().clone());
        Loan { dossier, manifest, stamp: Stamp::of(summary) }
    }
}

impl Peer {
    /// Has each dossier's thread give its last version to `note`, once the dossier is closed and nobody
    /// but a shutdown waits for that thread. Only the first call counts.
    pub fn lend_on_closing(&self, note: fn(&Self, &Loan)) {
        _ = self.0.lending.on_closing.set(note);
    }

    pub(crate) fn lend_closed(&self, loan: &Loan) {
        self.0.lending.on_closing.get().inspect(|note| note(self, loan));
        self.0
            .lending
            .closed
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
            .insert(loan.dossier.id());
        self.0.lending.closing.notify_one();
    }

    /// Waits until some dossiers have closed since this last returned, and gives them.
    pub async fn next_closings(&self) -> Vec<OpId> {
        self.0.lending.closing.notified().await;
        let mut closed = self.0.lending.closed.lock().unwrap_or_else(PoisonError::into_inner);
        Vec::from_iter(std::mem::take(&mut *closed))
    }

    /// What is known of a dossier without waiting. It is nothing until one that was not closed properly has loaded.
    pub fn known_summary(&self, id: OpId) -> Option<Summary> {
        self.state().summary(id).as_deref().cloned()
    }

    /// The name that a dossier had when it was last closed.
    pub fn last_title(&self, id: OpId) -> Option<String> {
        Summary::last_title(self.home(), id)
    }

    /// That of a dossier's present version, if it is [known](Peer::known_summary).
    pub fn stamp(&self, id: OpId) -> Option<Stamp> {
        let state = self.state();
        let slot = state.dossiers.get(&id)?;
        let stamp = Stamp::of(slot.summary.as_ref()?);
        let is_open = slot.open_worker().is_some() || slot.closing_worker().is_some();
        Some(Stamp { tips: stamp.tips.filter(|_| !is_open), ..stamp })
    }

    /// A copy of a dossier, taken in the network's turn. One that is loaded for this closes again, unless
    /// someone else wants it meanwhile.
    pub async fn borrow(&self, id: OpId) -> Result<Loan, Error> {
        let (answer, answered) = oneshot::channel();
        let worker = self.borrowed_worker(id).await?;
        let own = worker.clone();
        worker.post_as(Urgency::Network, move |open| {
            _ = answer.send(open.loan(&open.summary()));
            own.give_back(open);
        });
        match answered.await {
            Ok(loan) => Ok(loan),
            // It was closing, or cannot be loaded. This way tells why.
            Err(_) => self.with(id, |open| open.loan(&open.summary())).await,
        }
    }

    /// Waits until this laptop is neither returning nor catching up.
    pub async fn lull(&self) {
        loop {
            let busy = {
                let state = self.state();
                state.network_since.max(state.last_catch_up)
            };
            match busy.map(|it| it + limits::RETURN).filter(|&until| until > Instant::now()) {
                Some(until) => tokio::time::sleep_until(until.into()).await,
                None => return,
            }
        }
    }
}
