//! What a host does for a replica's [quotas](crate::admission), and what it can ask of them.

use tideline_core::{Key, Log};

use crate::{
    Disk, Event, QuotaUse, Replica,
    admission::{Charge, Quotas},
};

impl<D: Disk> Replica<D> {
    /// Tells the quotas the time by the wall clock, which unlike the host's timers goes on while the
    /// laptop is off. It decides how soon work is taken, never whether it counts.
    pub fn set_wall_clock(&mut self, unix_s: u32) {
        self.quotas.set_clock(unix_s);
    }

    /// The bytes that the host keeps for [`Replica::recall_quotas`]. It saves them on closing, and on
    /// [`Event::QuotasSpent`].
    pub fn quotas_to_keep(&self) -> Vec<u8> {
        self.quotas.encode()
    }

    /// Takes up the quotas that were saved. If those are unreadable, every bucket starts full.
    pub fn recall_quotas(&mut self, saved: &[u8]) {
        self.quotas = Quotas::decode(saved).unwrap_or_default();
    }

    /// Takes whatever a peer sends without regard to quotas, because the user says so, or stops that.
    pub fn set_forced(&mut self, peer: Key, is_forced: bool) {
        if is_forced {
            self.forced.insert(peer)
        } else {
            self.forced.remove(&peer)
        };
    }

    /// The accounts that have used more than half of their quota here.
    pub fn heavy_quota_uses(&self) -> impl Iterator<Item = QuotaUse> {
        self.quotas.heavy_uses()
    }

    /// Whether the user has written more than colleagues take at once, and some is still only here.
    pub fn is_own_work_waiting(&self) -> bool {
        self.quotas.is_own_work_waiting
    }

    /// Charges an account for work that has been stored.
    pub(crate) fn charge(&mut self, charge: &Charge) {
        self.quotas.charge(charge);
        if self.quotas.take_save_due() {
            self.events.push_back(Event::QuotasSpent);
        }
    }

    /// Stops saying that the user's work is waiting, if this peer now holds all of it that counts.
    pub(crate) fn review_own_work(&mut self, peer: Key) {
        if self.quotas.is_own_work_waiting
            && let Some(session) = self.sessions.get(&peer)
        {
            let mut own = self.dossier.graph().branches_of(self.signer.key(), Log::Edits).iter();
            self.quotas.is_own_work_waiting =
                own.any(|&id| session.holdings().end(id) < self.essentials.cut.end(id));
        }
    }
}
