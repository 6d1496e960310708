//! Syncing a restored copy with one peer, whose removal it may have forgotten.

use tideline_core::{Key, OpId};
use tideline_node::{Access, Error, Obstacle, OpenDossier, Progress};

use crate::{Kind, Problem, Service};

impl Service {
    /// Runs a `sync` with `peer`, who the user says is still a member.
    pub(crate) async fn sync_vouching(
        &self,
        id: OpId,
        peer: Key,
        sync: impl Future<Output = Result<Progress, Error>>,
    ) -> Result<Progress, Problem> {
        let rely = move |open: &mut OpenDossier| {
            open.rely_on(peer);
            open.is_complete()
        };
        let was_complete = self.peer.dossiers().contains(&id) && self.peer.with(id, rely).await?;
        let progress = sync.await?;
        if !was_complete {
            self.peer.with(id, move |open| open.rely_on_source(peer)).await?;
        }
        Ok(progress)
    }

    /// Runs a `sync` with someone for whom nobody vouches. It fails if that keeps work from them.
    pub(crate) async fn sync_in_doubt(
        &self,
        id: OpId,
        sync: impl Future<Output = Result<Progress, Error>>,
    ) -> Result<Progress, Problem> {
        let outcome = sync.await;
        let may_differ = match &outcome {
            Ok(it) => it.access == Access::Member && it.is_welcome != Some(false) && !it.is_in_sync,
            Err(Error::Stuck(Obstacle::DigestsDiffer | Obstacle::TheirCopyIsBehind)) => true,
            Err(_) => false,
        };
        if may_differ
            && self.peer.with(id, |it| it.is_complete() && it.report().must_listen).await?
        {
            return Err(Kind::Pending.because(
                "they were sent nothing, since this copy may be an old one that has forgotten their removal",
                "sync with a second colleague or a hub, or vouch for them",
            ));
        }
        Ok(outcome?)
    }
}
