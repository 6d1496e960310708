//! What a peer can say of all its dossiers and their people, without loading any.

use std::{collections::BTreeSet, sync::Arc};

use tideline_core::{Digest, Key, OpId};
use tokio::task::JoinSet;

use crate::{Peer, Summary, Ticket};

impl Peer {
    /// What a dossier last published, unless it has yet to be loaded to say.
    pub fn summary_at_hand(&self, id: OpId) -> Option<Arc<Summary>> {
        self.state().summary(id)
    }

    /// The same for every dossier.
    pub fn summaries_at_hand(&self) -> Vec<Arc<Summary>> {
        self.state().dossiers.values().filter_map(|slot| slot.summary.clone()).collect()
    }

    /// Whether a dossier is here whole, with the user as a member.
    pub fn is_member_of(&self, id: OpId) -> bool {
        self.summary_at_hand(id).is_some_and(|it| it.complete && it.role.is_some())
    }

    /// Whether a dossier holds work back, since it may lack a removal.
    pub fn is_withholding(&self, id: OpId) -> bool {
        self.summary_at_hand(id).is_none_or(|it| it.is_withholding)
    }

    /// The dossiers of which this peer would send `caller` a first copy, as far as it has heard.
    pub fn shared_with(&self, caller: Key) -> Vec<Arc<Summary>> {
        let mut summaries = self.summaries_at_hand();
        summaries.retain(|it| {
            it.complete && !it.is_withholding && it.role.is_some() && it.is_member(caller)
        });
        summaries
    }

    /// A ticket to each of those, once its hubs have been heard for removals.
    pub async fn tickets_for(&self, caller: Key) -> Vec<(Arc<Summary>, Ticket)> {
        self.glance().await;
        let clear = |id: OpId| {
            let peer = self.clone();
            async move { peer.clear(id).await.map(|_| id) }
        };
        let clearing = JoinSet::from_iter(self.shared_with(caller).iter().map(|it| clear(it.id)));
        let cleared = BTreeSet::from_iter(clearing.join_all().await.into_iter().flatten());
        let shared = self.shared_with(caller).into_iter().filter(|it| cleared.contains(&it.id));
        shared.map(|it| (it.clone(), self.ticket(it.id))).collect()
    }

    /// Takes from a `ticket` that a connected peer gave all that would redirect a connection: the addresses of
    /// those whom this peer can find already.
    pub fn without_redirections(&self, mut ticket: Ticket) -> Ticket {
        for peer in &mut ticket.peers {
            if self.is_connected(peer.key) || self.state().book.knows(peer.key) {
                peer.addresses.clear();
            }
        }
        ticket
    }
}

impl Summary {
    /// Whether this copy is whole, and is not known to have lost or forgotten anything.
    pub fn is_sound(&self) -> bool {
        self.complete && !self.damaged && !self.is_withholding
    }

    /// The members who are admins.
    pub fn admins(&self) -> &[Key] {
        &self.admins
    }

    /// The members, and those whose removal is not beyond doubt.
    pub fn footholds(&self) -> &[Key] {
        &self.dialled
    }

    /// Changes whenever anyone's standing may have.
    pub fn roster_mark(&self) -> Digest {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&self.permissions.to_le_bytes());
        for keys in [&self.members, &self.admins, &self.dialled] {
            hasher.update(&(keys.len() as u32).to_le_bytes());
            keys.iter().for_each(|key| _ = hasher.update(&key.0));
        }
        Digest(hasher.finalize().into())
    }
}
