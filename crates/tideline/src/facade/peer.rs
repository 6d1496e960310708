//! One person's peer, on one home.

use std::{net::SocketAddr, path::PathBuf, time::Duration};

use tideline_core::Key;
use tideline_node::{Home, Network};
use tokio::task::spawn_blocking;

use super::{
    Dossier, DossierId, PeerAddress, Ticket,
    errors::{CreateError, JoinError, ListenError, OpenError, ReadError},
};
use crate::{
    Problem, Service,
    dossiers::{self, Created, NewDossier},
    network::{self, Invitation},
};

/// A running peer. It has its home to itself until it is [closed](Peer::close). Clones are the same peer.
#[derive(Clone)]
pub struct Peer(Service);

impl Peer {
    /// Opens a home, which is made with a new key on first use. A sealed one needs its passphrase.
    pub async fn open(
        home: impl Into<PathBuf>,
        passphrase: Option<&str>,
    ) -> Result<Self, OpenError> {
        let (path, passphrase) = (home.into(), passphrase.map(str::to_owned));
        let lock = move || {
            let home = Home::open(path)?;
            if let Some(passphrase) = passphrase
                && home.needs_passphrase()?
            {
                home.unlock(&passphrase)?;
            }
            home.lock(Duration::ZERO)
        };
        let home = spawn_blocking(lock).await.map_err(Problem::unexpected)?;
        let peer = tideline_node::Peer::open(home.map_err(Problem::from)?);
        let peer = peer.map_err(Problem::from)?;
        peer.tie_earlier_moves().await;
        Ok(Self(Service::new(peer)))
    }

    /// This person's key, which an admin needs in order to give them a role.
    pub fn key(&self) -> Key {
        self.0.peer.key()
    }

    /// Starts answering colleagues, and keeping every dossier in step with them. Port 0 picks a free one.
    pub async fn listen(&self, socket: SocketAddr) -> Result<PeerAddress, ListenError> {
        self.0.peer.resume();
        let socket = self.0.go_online(Network::on(socket)).await?;
        Ok(PeerAddress { key: self.key(), socket })
    }

    /// Makes a dossier, whose only admin and trustee is this person.
    pub async fn create(&self, name: &str) -> Result<Dossier, CreateError> {
        let request = NewDossier {
            name: name.into(),
            admins: Vec::new(),
            trustees: Vec::new(),
            quorum: None,
            hubs: Vec::new(),
        };
        Ok(self.handle(dossiers::create(&self.0, request).await?)?)
    }

    /// Fetches a first copy, and returns once that is complete.
    pub async fn join(&self, ticket: &Ticket) -> Result<Dossier, JoinError> {
        let invitation = Invitation { ticket: ticket.0.clone(), still_a_member: Vec::new() };
        Ok(self.handle(network::join(&self.0, invitation).await?)?)
    }

    /// The dossiers that are here, in the order of their names.
    pub async fn dossiers(&self) -> Result<Vec<DossierId>, ReadError> {
        let listed = dossiers::list(&self.0).await?;
        Ok(listed.iter().map(|it| it.id.parse()).collect::<Result<_, _>>()?)
    }

    /// A dossier that is here.
    pub async fn dossier(&self, id: DossierId) -> Result<Dossier, ReadError> {
        let id = DossierId(self.0.find(&id.to_string()).await?);
        Ok(Dossier { service: self.0.clone(), id })
    }

    /// What the requests in this crate's modules take.
    pub fn service(&self) -> &Service {
        &self.0
    }

    /// Stops the peer. Whatever was saved is durable with or without this.
    pub async fn close(self) {
        self.0.peer.shut_down().await;
    }

    fn handle(&self, created: Created) -> Result<Dossier, Problem> {
        Ok(Dossier { service: self.0.clone(), id: created.dossier.parse()? })
    }
}
