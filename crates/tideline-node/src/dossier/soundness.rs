//! What the disk has lost or a restoring has undone, and what the user says about it.

use tideline_core::{Key, graph::Cut};
use tideline_sync::{Damage, Flaw};

use super::open::{Event, OpenDossier};
use crate::{Error, UnsettledMove};

impl OpenDossier {
    /// Notes that the user vouches for `peer`, so that a restored copy need hear nobody else.
    pub fn rely_on(&mut self, peer: Key) {
        self.replica.rely_on(peer);
    }

    /// The same for a `peer` who may have been heard already.
    pub fn rely_on_source(&mut self, peer: Key) {
        self.replica.rely_on_source(peer, self.peer.now());
        self.publish();
    }

    /// Notes that the copy of the dossier from which this one was moved is sound, and has forgotten nothing.
    pub fn note_origin_known(&mut self) {
        self.replica.note_origin_known(self.peer.now());
        self.publish();
    }

    /// What keeps this copy from being whole and sound, if anything does.
    pub fn flaw(&self) -> Option<Flaw> {
        self.replica.flaw()
    }

    /// What the disk has lost, until it is back or the loss is accepted.
    pub fn damage(&self) -> Option<Damage> {
        self.replica.damage()
    }

    /// Whether the disk has lost anyone's removal, even if that loss has been accepted.
    pub fn has_lost_removals(&self) -> bool {
        !self.replica.lost_removals().is_empty()
    }

    /// How many operations are still on the disk but were given up with an accepted loss.
    pub fn given_up(&self) -> usize {
        self.replica.given_up()
    }

    /// The packs of the intact blocks that follow a lost one, and so cannot be applied.
    pub fn stranded_packs(&self) -> Vec<Vec<u8>> {
        self.replica.stranded_packs().map(Vec::from).collect()
    }

    /// All that colleagues may be given, while a removal is missing that they could not be told of.
    pub fn shareable(&mut self) -> Result<Option<Cut>, UnsettledMove> {
        match self.inheritance().is_some_and(|it| it.sends_nothing()) {
            true => Err(UnsettledMove),
            false => Ok(self.replica.shareable()),
        }
    }

    /// Stops waiting for what the disk has lost. Whoever is barred stays so, unless told to `readmit`.
    pub fn accept_loss(&mut self, readmit: bool) -> Result<(), Error> {
        super::facts::clear_stranded(&self.records())?;
        let accepted = self.damage_records.accept_loss(&mut self.replica, readmit, self.peer.now());
        self.notice_records.outdate(self.peer.now());
        self.keep_notices();
        self.peer.post_soon(self.dossier().id());
        self.set_aside.handle_update(true, self.peer.now());
        self.peer.set_summary(self.summary());
        self.tell_successors();
        _ = self.events.send(Event::Sync);
        Ok(accepted?)
    }
}
