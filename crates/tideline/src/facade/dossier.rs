//! One dossier of a peer.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use tideline_core::{Key, Update};
use tideline_node::Event;
use tokio::sync::broadcast::{Receiver, error::RecvError};

use super::{
    DossierId, OperationId, PeerAddress, Ticket,
    errors::{EditError, GrantError, ReadError, RevokeError, SyncError, WatchError},
};
use crate::{
    Kind, Problem, Role, Service, Viewed,
    content::{self, Edit},
    network::{self, SyncWith, Synced},
    permissions::{self, Acted, Agreement, Grant, Revoke, Risks},
    status::Detail,
    vouching::{self, StillAMember, Vouched},
};

/// A dossier on a [`Peer`](super::Peer). Whatever it signs is durable when the call returns.
#[derive(Clone)]
pub struct Dossier {
    pub(super) service: Service,
    pub(super) id: DossierId,
}

/// The changes to a dossier: this person's, their colleagues', and those that a removal causes.
pub struct Changes(Receiver<Event>);

impl Dossier {
    /// Its id.
    pub fn id(&self) -> DossierId {
        self.id
    }

    /// The characters of a document, without their formatting.
    pub async fn text(&self, document: &str) -> Result<String, ReadError> {
        Ok(whole(content::text(&self.service, &self.id.to_string(), document.into()).await?)?)
    }

    /// Replaces a range of code points in a document, which is made if need be.
    pub async fn edit(
        &self,
        document: &str,
        range: Range<u32>,
        insert: &str,
    ) -> Result<OperationId, EditError> {
        let backwards =
            || Kind::Invalid.because("the range ends before it starts", "turn it round");
        let edit = Edit {
            document: document.into(),
            at: range.start,
            from: None,
            delete: range.end.checked_sub(range.start).ok_or_else(backwards)?,
            insert: insert.into(),
        };
        Ok(content::edit(&self.service, &self.id.to_string(), edit).await?.op.parse()?)
    }

    /// Who has which role.
    pub async fn members(&self) -> Result<BTreeMap<Key, Role>, ReadError> {
        let read = |dossier: &tideline_core::Dossier| {
            let roster = dossier.permissions().roster;
            Ok(roster.members().map(|(key, role)| (key, role.into())).collect())
        };
        Ok(whole(self.service.view(&self.id.to_string(), read).await?)?)
    }

    /// Gives someone exactly this role, and perhaps a name. They join with the ticket.
    pub async fn grant(
        &self,
        who: Key,
        role: Role,
        name: Option<&str>,
    ) -> Result<Ticket, GrantError> {
        let (id, grant) =
            (self.id.to_string(), Grant::new(who.to_string(), role, name.map(Into::into)));
        let granted =
            permissions::grant(&self.service, &id, Agreement::default(), Risks::default(), grant);
        Ok(Ticket(granted.await?.ticket))
    }

    /// Removes someone, keeping what this peer holds of their work. The answer says whether that is final.
    pub async fn revoke(&self, who: Key) -> Result<Acted, RevokeError> {
        let (id, revoke) = (self.id.to_string(), Revoke { who: who.to_string(), since: None });
        let acted =
            permissions::revoke(&self.service, &id, Agreement::default(), Risks::default(), revoke);
        Ok(acted.await?)
    }

    /// Exchanges work with one colleague, and returns once both have stored it.
    pub async fn sync(&self, with: PeerAddress) -> Result<Synced, SyncError> {
        let request = SyncWith { with: Some(with.to_string()), ..SyncWith::default() };
        Ok(network::sync(&self.service, &self.id.to_string(), Detail::default(), request).await?)
    }

    /// Passes on the user's word that `who` is still a member. A restored copy sends nothing until it has
    /// that, or has heard a second colleague or a hub.
    pub async fn still_a_member(&self, who: Key) -> Result<Vouched, SyncError> {
        let word = StillAMember { who: who.to_string() };
        Ok(vouching::still_a_member(&self.service, &self.id.to_string(), word).await?)
    }

    /// Follows every change from now on.
    pub async fn watch(&self) -> Result<Changes, ReadError> {
        Ok(Changes(self.service.watch(&self.id.to_string()).await?.0))
    }
}

impl Changes {
    /// Waits for the next change, which is already saved and decided.
    pub async fn next(&mut self) -> Result<Arc<Update>, WatchError> {
        loop {
            match self.0.recv().await {
                Ok(Event::Updated(update)) => return Ok(update),
                Ok(Event::Sync | Event::Presence { .. }) => {}
                Err(RecvError::Lagged(_)) => return Err(WatchError::FellBehind),
                Err(RecvError::Closed) => return Err(WatchError::Closed),
            }
        }
    }
}

/// Refuses an answer from a copy that lacks something.
fn whole<T>(Viewed { value, flaw }: Viewed<T>) -> Result<T, Problem> {
    let partial = || Kind::Conflict.because("this copy is not whole", "sync with a colleague");
    flaw.map_or(Ok(value), |_| Err(partial()))
}
