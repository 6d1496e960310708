//! Saving several changes with one write to the disk, so that a host does less for each, the more are waiting.
//!
//! Colleagues' packs are staged as one batch. The user's edits cannot be, since each is planned on the text
//! that the one before has left. So each is decided at once. But no session and no watcher hears of any until all
//! are durable, and if that fails the dossier is put back.

use tideline_core::{Batch, Dossier, Key, Refusal, Update, VerifiedPack};

use crate::{
    Access, Disk, Handled, Incoming, Millis, Replica,
    admission::Charge,
    blocks::Unstored,
    incoming::Content,
    replica::{Delivery, Origin},
    session::{Source, Timing},
};

/// What has been signed since [`Replica::begin_together`].
pub(crate) struct Together {
    before: Dossier,
    pub unstored: Unstored,
    update: Option<Update>,
    charges: Vec<Charge>,
}

impl Together {
    pub fn add(&mut self, update: Update, charge: Option<Charge>) {
        self.charges.extend(charge);
        let Some(all) = &mut self.update else { return self.update = Some(update) };
        all.added.end = update.added.end;
        all.text.extend(update.text);
        all.catalogue |= update.catalogue;
        for (all, more) in
            [(&mut all.excluded, update.excluded), (&mut all.restored, update.restored)]
        {
            more.into_iter().for_each(|(who, count)| *all.entry(who).or_default() += count);
        }
    }
}

impl<D: Disk> Replica<D> {
    /// Has [`Replica::sign`] leave its edits unsaved. Until [`Replica::end_together`] the host may only
    /// sign edits and read the dossier, and must show nobody what it reads.
    pub fn begin_together(&mut self) {
        let (before, unstored) = (self.dossier.clone(), Unstored::default());
        self.together = Some(Together { before, unstored, update: None, charges: Vec::new() });
    }

    /// Whether edits are being left unsaved.
    pub fn is_together(&self) -> bool {
        self.together.is_some()
    }

    /// Saves all those edits. After a failure, nothing has changed since they began.
    pub fn end_together(&mut self, now: Millis) -> Result<(), D::Error> {
        let Some(Together { before, unstored, update: Some(update), charges }) =
            self.together.take()
        else {
            return Ok(());
        };
        self.index.store_all(&mut self.disk, unstored).inspect_err(|_| self.dossier = before)?;
        charges.iter().for_each(|charge| self.charge_own(charge));
        self.updated(update, Source::User, now);
        Ok(())
    }
}

impl<D: Disk> Replica<D> {
    /// Takes the next frames of some members, in order, if all are packs of edits that can be taken as they are.
    /// Otherwise nothing changes, and each is for [`Replica::handle_frame`]. Together they should be within one
    /// pack's [work](Incoming::work).
    pub fn handle_packs(
        &mut self,
        frames: &[(Key, &Incoming)],
        now: Millis,
    ) -> Option<Vec<Handled>> {
        let packs = frames.iter().map(|&(peer, frame)| self.plain_pack(peer, frame));
        let packs = Option::<Vec<_>>::from_iter(packs)?;
        let senders = Vec::from_iter(frames.iter().map(|it| it.0));
        // Whoever brought most answers for the work of anyone who is not among the senders.
        let (sender, _) = *frames.iter().max_by_key(|it| it.1.work())?;
        let from = Some(sender).filter(|_| senders.iter().all(|&it| it == sender));
        let delivery = Delivery { from, ..Origin::Peer { sender, needed: true }.into() };
        let repairs =
            Vec::from_iter(senders.iter().map(|it| self.sessions[it].fetch.repairs_since()));
        let mut held = self.dossier.graph().whole();
        self.take_staged(|it| stage_edits(it, &packs), delivery, &senders, now).ok()?;

        let mut outcomes = Vec::new();
        for ((peer, pack), repairs_since) in senders.into_iter().zip(packs).zip(repairs) {
            let (graph, before) = (self.dossier.graph(), held.clone());
            pack.signed_in(graph).for_each(|op| held.insert(graph, op));
            let new = held.count_beyond(graph, &before).min(pack.operations()) as u32;
            self.sessions.get_mut(&peer).into_iter().for_each(|it| it.on_frame(now));
            outcomes.push(self.follow_up(peer, pack, (new, repairs_since), now));
            self.note_pack(peer, pack.work(), now);
            self.review_own_work(peer);
            self.hear_trustee(peer, false);
        }
        self.pull_news(now);
        Some(outcomes)
    }

    /// The pack in a member's frame, unless anything about it or its session needs a closer look.
    fn plain_pack<'a>(&self, peer: Key, frame: &'a Incoming) -> Option<&'a VerifiedPack> {
        let Content::Pack { epoch, spare: None, pack } = &frame.content else { return None };
        let session = self.sessions.get(&peer)?;
        let is_plain = self.is_complete
            && session.access() == Access::Member
            && !session.is_clogged()
            && session.timing_of_pack(*epoch) == Timing::InPhase;
        is_plain.then_some(pack)
    }
}

/// Fails if there is a permission operation among them, since it matters who has brought one.
fn stage_edits<'a>(
    dossier: &'a mut Dossier,
    packs: &[&VerifiedPack],
) -> Result<Batch<'a>, Refusal> {
    let batch = dossier.stage_together(packs)?;
    if batch.has_permissions() { Err(Refusal::Interrupted) } else { Ok(batch) }
}
