//! What every handler works with: the peer, and one dossier of it at a time.

use std::sync::Arc;

use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};
use tideline_core::{Act, Author, Dossier, Key, Op, OpId, Preview, Refusal, Role, graph::Name};
use tideline_node::{Error, OpenDossier, Peer};
use tokio::sync::Semaphore;
use utoipa::ToSchema;

use crate::{Problem, lookup, metrics::Metrics, network::Activity};

/// How many views are worked out at once. Each keeps a version of a dossier in memory, and a limit
/// that is well above the number of cores lets a quick view pass slow ones.
const CONCURRENT_VIEWS: usize = 16;

/// A peer, ready to be asked things. Clones are the same service.
#[derive(Clone)]
pub struct Service {
    pub(crate) peer: Peer,
    pub(crate) activity: Arc<Activity>,
    pub(crate) metrics: Metrics,
    views: Arc<Semaphore>,
}

impl Service {
    /// Serves this peer. It stays offline until [`Service::go_online`], or a request that needs the
    /// network.
    pub fn new(peer: Peer) -> Self {
        let views = Arc::new(Semaphore::new(CONCURRENT_VIEWS));
        Self { peer, activity: Arc::default(), metrics: Metrics::default(), views }
    }

    /// The id of a dossier that is here. A whole id is found without a look at any other dossier.
    pub(crate) async fn find(&self, typed: &str) -> Result<OpId, Problem> {
        if let Ok(id) = typed.parse::<OpId>()
            && self.peer.home().log_path(&id.0).exists()
        {
            return Ok(id);
        }
        let summaries = self.peer.summaries().await?;
        lookup::dossier(typed, summaries.iter().map(|it| (it.id, it.title.as_deref())))
    }

    /// As [`Service::find`], but a whole id may be of a dossier that has yet to arrive.
    pub(crate) async fn find_or_await(&self, typed: &str) -> Result<OpId, Problem> {
        match typed.parse() {
            Ok(id) => Ok(id),
            Err(_) => self.find(typed).await,
        }
    }

    /// Answers a request from a copy of a dossier. However long that takes, no save waits for it.
    pub(crate) async fn view<R: IntoResponse>(
        &self,
        dossier: &str,
        answer: impl FnOnce(&Dossier) -> Result<R, Problem> + Send + 'static,
    ) -> Result<Response, Problem> {
        let copy = self.copy(dossier).await?;
        self.aside(move || answer(&copy).map(R::into_response)).await?
    }

    /// A dossier as it is now, which later changes do not touch.
    pub(crate) async fn copy(&self, dossier: &str) -> Result<Dossier, Problem> {
        self.with(dossier, |desk| Ok(desk.dossier().clone())).await
    }

    /// Runs slow work on a thread that neither a dossier nor another request is waiting for.
    pub(crate) async fn aside<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Problem> {
        let permit = self.views.clone().acquire_owned().await.map_err(Problem::unexpected)?;
        let work = move || {
            let _until_done = permit;
            work()
        };
        tokio::task::spawn_blocking(work).await.map_err(Problem::unexpected)
    }

    /// Does something with a dossier, during which nothing else happens to it. Saves wait for it,
    /// so its cost must not grow with the dossier: whatever does belongs in [`Service::view`].
    pub(crate) async fn with<T: Send + 'static>(
        &self,
        dossier: &str,
        work: impl FnOnce(&mut Desk) -> Result<T, Problem> + Send + 'static,
    ) -> Result<T, Problem> {
        let (id, me) = (self.find(dossier).await?, self.peer.key());
        self.peer.with(id, move |open| work(&mut Desk { open, me })).await?
    }
}

/// An open dossier, with the person who is working on it.
pub(crate) struct Desk<'a> {
    pub open: &'a mut OpenDossier,
    me: Key,
}

/// Operations that are signed and durable.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Signed {
    /// The id of the one that was asked for, or of the first if that took several.
    pub op: String,
    /// The name by which other peers can be asked to await the last, and so all of them.
    pub name: String,
}

impl Desk<'_> {
    pub fn me(&self) -> Key {
        self.me
    }

    pub fn dossier(&self) -> &Dossier {
        self.open.dossier()
    }

    pub fn require_complete(&self) -> Result<(), Problem> {
        if self.open.is_complete() { Ok(()) } else { Err(Error::Incomplete.into()) }
    }

    /// Fails unless what this person signs with that role would count.
    pub fn require(&self, role: Role) -> Result<(), Problem> {
        self.require_complete()?;
        Ok(self.dossier().now().require(self.me, role)?)
    }

    pub fn preview(&mut self, act: &Act) -> Result<Preview, Problem> {
        Ok(self.open.preview(act)?)
    }

    pub fn sign<T>(
        &mut self,
        write: impl FnOnce(&mut Author) -> Result<T, Refusal>,
    ) -> Result<T, Problem> {
        Ok(self.open.sign(write)?)
    }

    /// The receipt for `op`, which was just signed.
    pub fn signed(&self, op: Op) -> Signed {
        let graph = self.dossier().graph();
        Signed { op: graph.id(op).to_string(), name: spell(&graph.name(Op(graph.end().0 - 1))) }
    }
}

/// How the API writes the name of an operation.
pub fn spell(name: &Name) -> String {
    let mut bytes = Vec::new();
    name.encode(&mut bytes);
    hex::encode(bytes)
}

pub(crate) fn random_bytes() -> Result<[u8; 32], Problem> {
    let mut bytes = [0; 32];
    getrandom::fill(&mut bytes).map_err(|error| crate::Kind::Failed.because(error, "try again"))?;
    Ok(bytes)
}
