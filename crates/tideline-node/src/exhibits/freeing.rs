//! Deleting this peer's copy of an exhibit, which may be the only copy of a piece of evidence.
//!
//! Nobody's word is enough for that. Another member must read the whole of their copy, and hash each
//! segment under a key that is drawn for the occasion.

use tideline_core::{Attachment, Key, OpId};
use tideline_store::blobs::Condition;
use tokio::time::timeout;

use super::{
    blob::{Segments, blob_id, on_disk},
    wire::Request,
};
use crate::{Error, Peer, limits};

impl Peer {
    /// Deletes this peer's copy of an attachment if a connected member proves that they hold all of
    /// it, and says whether it is gone. Meanwhile this peer proves nothing to anyone, or two who did
    /// this at once would rely on each other.
    pub async fn free_attachment(
        &self,
        dossier: OpId,
        attachment: &Attachment,
    ) -> Result<bool, Error> {
        let _unoffered = self.0.transfers.join_fetch(dossier, blob_id(attachment));
        let found = self.availability(dossier, vec![*attachment]).await?;
        if found.iter().all(|it| it.condition == Condition::Absent) {
            return Ok(true);
        }
        for holder in self.survey_holders(dossier, &[*attachment]).await {
            if self.is_proven_by(holder, dossier, attachment).await? {
                return self.destroy_attachment(dossier, attachment).await.map(|()| true);
            }
        }
        Ok(false)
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
        .await
    }

    /// Whether a member answers a fresh challenge for every segment, and rightly for every one that
    /// is sound here.
    async fn is_proven_by(
        &self,
        holder: Key,
        dossier: OpId,
        attachment: &Attachment,
    ) -> Result<bool, Error> {
        let (blob, challenge) = (blob_id(attachment), rand::random());
        let own = Segments::open(self, dossier, blob).await?;
        let asked = self.ask_about_exhibits(dossier, holder, Request::Prove { blob, challenge });
        let (Some(own), Some(mut asked)) = (own, asked.await) else { return Ok(false) };
        for segment in 0..blob.segments() {
            let answer = timeout(limits::EXHIBIT_STALL, asked.receiver.receive(blake3::OUT_LEN));
            let Ok(Ok(Some(answer))) = answer.await else {
                self.note_holdings(dossier, holder, vec![(blob, false)]).await;
                return Ok(false);
            };
            if own.respond(segment, challenge).await?.is_some_and(|due| due != answer) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
