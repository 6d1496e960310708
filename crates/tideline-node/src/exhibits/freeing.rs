//! Deleting this peer's copy of an exhibit, which may be the only copy of a piece of evidence.
//!
//! Nobody's word is enough for that. Another member must read the whole of their copy, and hash each
//! segment under a key that is drawn for the occasion.

use tideline_core::{Attachment, Key, OpId};
use tideline_store::blobs::Condition;
use tokio::{task::JoinSet, time::timeout};

use super::{
    blob::{Segments, blob_id, on_disk},
    wire::Request,
};
use crate::{Error, Peer, limits};

impl Peer {
    /// Deletes this peer's copy of an attachment if a connected member proves that they hold all of
    /// it, and says whether it is gone. Each earlier dossier that shares the file needs such a proof too.
    /// Meanwhile this peer proves nothing to anyone, or two who did this at once would rely on each other.
    pub async fn free_attachment(
        &self,
        dossier: OpId,
        attachment: &Attachment,
    ) -> Result<bool, Error> {
        let _place = self.0.transfers.freeings.acquire().await;
        let _unoffered = self.0.transfers.join_fetch(dossier, blob_id(attachment));
        if self.condition(dossier, attachment).await? == Condition::Absent {
            return Ok(true);
        }
        let holders = self.survey_holders(dossier, &[*attachment]).await;
        if !self.is_proven_by_any(holders.clone(), dossier, attachment).await? {
            return Ok(false);
        }
        for old in self.predecessors(dossier) {
            // Nobody in a dossier is offered the files of someone who has been removed from it.
            let is_member = self.state().summary(old).is_some_and(|it| it.role.is_some());
            // A fetch that has only begun shows no more than that someone has listed the file there.
            let condition = self.condition(old, attachment).await?;
            if is_member && matches!(condition, Condition::Whole | Condition::Damaged) {
                // Whoever has it only for the new dossier shares it with the old on being asked to prove it.
                let holders = [self.survey_holders(old, &[*attachment]).await, holders.clone()];
                if !self.is_proven_by_any(holders.concat(), old, attachment).await? {
                    return Err(Error::LastCopyOfOld(old));
                }
            }
        }
        self.destroy_attachment(dossier, attachment).await.map(|()| true)
    }

    /// Deletes this peer's copy of an attachment, even if there is no other. That includes the file
    /// of the dossier from which this one was moved, since the two are one on the disk.
    pub async fn destroy_attachment(
        &self,
        dossier: OpId,
        attachment: &Attachment,
    ) -> Result<(), Error> {
        let (peer, id) = (self.clone(), blob_id(attachment));
        let fetch = self.0.transfers.join_fetch(dossier, id);
        let turn = fetch.turn.clone().lock_owned().await;
        on_disk(move || {
            // The caller may give up, and the blob must stay unoffered until it is gone.
            let _until_gone = (fetch, turn);
            let sharers = peer.predecessors(dossier).into_iter().chain([dossier]);
            sharers.into_iter().try_for_each(|it| peer.give_up(it, id))
        })
        .await?;
        for sharer in self.predecessors(dossier).into_iter().chain([dossier]) {
            _ = timeout(limits::HOLDER_SURVEY, self.tell_of_freeing(sharer, attachment)).await;
        }
        Ok(())
    }

    /// Tells the connected members that this copy is gone, or one might take theirs for a spare.
    async fn tell_of_freeing(&self, dossier: OpId, attachment: &Attachment) -> Option<()> {
        let (connected, _) = self.colleagues_at_hand(dossier, &[]);
        connected.first()?;
        let clearance = self.clear(dossier).await?;
        let holders = self.availability(dossier, vec![*attachment]).await.ok()?.pop()?.holders;
        let (request, mut tellings) =
            (Request::Freed { blob: blob_id(attachment), holders }, JoinSet::new());
        for key in connected.into_iter().filter(|&key| clearance.lets_exhibits_reach(self, key)) {
            let (peer, request) = (self.clone(), request.clone());
            tellings.spawn(async move {
                peer.ask_about_exhibits(dossier, key, request).await?.receiver.receive(0).await.ok()
            });
        }
        tellings.join_all().await;
        Some(())
    }

    async fn condition(&self, dossier: OpId, attachment: &Attachment) -> Result<Condition, Error> {
        let (peer, id) = (self.clone(), blob_id(attachment));
        on_disk(move || Ok(peer.look_for(dossier, id).condition(id))).await
    }

    async fn is_proven_by_any(
        &self,
        holders: Vec<Key>,
        dossier: OpId,
        attachment: &Attachment,
    ) -> Result<bool, Error> {
        let summary = self.state().summary(dossier);
        for holder in holders {
            let is_member = summary.as_ref().is_some_and(|it| it.is_member(holder));
            if is_member && self.is_proven_by(holder, dossier, attachment).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether a member rightly answers a fresh challenge for every segment. No answer can be checked
    /// against a damaged copy, so that must be mended first. A download is checked as far as it has got.
    async fn is_proven_by(
        &self,
        holder: Key,
        dossier: OpId,
        attachment: &Attachment,
    ) -> Result<bool, Error> {
        let (blob, challenge) = (blob_id(attachment), rand::random());
        let is_download = self.condition(dossier, attachment).await? == Condition::Partial;
        let own = Segments::open(self, dossier, blob).await?;
        let asked = self.ask_about_exhibits(dossier, holder, Request::Prove { blob, challenge });
        let (Some(own), Some(mut asked)) = (own, asked.await) else { return Ok(false) };
        for segment in 0..blob.segments() {
            let answer = timeout(limits::EXHIBIT_STALL, asked.receiver.receive(blake3::OUT_LEN));
            let Ok(Ok(Some(answer))) = answer.await else {
                self.note_holdings(dossier, holder, vec![(blob, false)]).await;
                return Ok(false);
            };
            match own.respond(segment, challenge).await? {
                Some(due) if due != answer => return Ok(false),
                None if !is_download => return Err(tideline_store::Error::BlobDamaged.into()),
                _ => {}
            }
        }
        Ok(true)
    }
}
