//! The stages that need a real peer: opening, serving, saving, and every route of the API.
//!
//! A peer's work is done on three threads here: the runtime's, one for blocking work, and the
//! dossier's own. The last is also reported by itself, because saves wait for it.

use std::{net::SocketAddr, path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use axum::{Router, body::Body, http};
use futures_util::{SinkExt, StreamExt};
use http_body_util::BodyExt;
use serde_json::Value;
use tideline_api::{
    Service,
    bundle::{Bundle, Extent},
};
use tideline_core::OpId;
use tideline_node::{Home, Network, Peer};
use tokio::{net::TcpListener, time::timeout};
use tokio_tungstenite::{connect_async, tungstenite::Message};
use tower::ServiceExt;

use crate::{
    allocator,
    engine::Costs,
    history::{History, Person},
    meter::{Cost, Effort},
    routes::{self, Kind, Request},
    trial::Reach,
};

/// Marks the part of a stage that runs on the dossier's thread.
pub const BLOCKING: &str = ", holding up saves";
/// Only so that a failure ends.
const PATIENCE: Duration = Duration::from_secs(120);
/// Longer than the pause after which a dossier's thread tidies its blocks.
const SETTLING: Duration = Duration::from_millis(30);
/// A probe of the dossier's thread takes fewer steps than this.
const IDLE_STEPS: u64 = 500;

/// Measures them all.
pub fn measure_stages(history: &History, reach: Reach) -> Result<Costs> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .max_blocking_threads(1)
        .thread_keep_alive(Duration::MAX)
        .enable_all()
        .build()?;
    let homes = tempfile::tempdir()?;
    runtime.block_on(async {
        let mut victim = Victim::open(history, homes.path()).await?;
        let outcome = victim.run(history, reach, homes.path()).await;
        victim.peer.shut_down().await;
        outcome.map(|()| victim.costs)
    })
}

struct Victim {
    peer: Peer,
    dossier: OpId,
    router: Router,
    costs: Costs,
}

impl Victim {
    /// Stores the history in a home, and opens that afresh.
    async fn open(history: &History, homes: &Path) -> Result<Self> {
        let dossier = history.dossier.id();
        stocked_peer(Person::Victim, homes, dossier, &history.packs).await?.shut_down().await;
        let peer = open_peer(Person::Victim, homes)?;
        let held = allocator::reset_peak();
        let opening = peer.with(dossier, |_| Effort::of_this_thread()).await?;
        let costs =
            Costs::from([("open".into(), Cost::of(opening, allocator::peak_bytes() - held))]);
        Ok(Self { router: tideline_api::router(Service::new(peer.clone())), peer, dossier, costs })
    }

    async fn run(&mut self, history: &History, reach: Reach, homes: &Path) -> Result<()> {
        self.settle().await?;
        if reach == Reach::Network {
            self.peer.go_online(loopback()).await?;
            for (name, who) in [("a member", Person::Deputy), ("a removed peer", Person::Leaver)] {
                let start = &history.packs[..history.peaceful_packs];
                self.serve(name, stocked_peer(who, homes, self.dossier, start).await?).await?;
            }
        }
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let address = listener.local_addr()?;
        tokio::spawn(axum::serve(listener, self.router.clone()).into_future());
        for request in routes::requests(history)? {
            let asking = ask(self.router.clone(), address, &request);
            self.measure(&request.name, asking).await.context(request.name.clone())?;
        }
        Ok(())
    }

    async fn serve(&mut self, whom: &str, other: Peer) -> Result<()> {
        other.go_online(loopback()).await?;
        let (dossier, key, addresses) = (self.dossier, self.peer.key(), self.peer.addresses());
        // A sync may end in a refusal, and what it cost until then still counts.
        let syncing = async {
            _ = other.sync(dossier, key, &addresses, |_| {}).await;
            Ok(())
        };
        let served = self.measure(&format!("serve {whom}"), syncing).await;
        other.shut_down().await;
        served
    }

    async fn measure(&mut self, name: &str, work: impl Future<Output = Result<()>>) -> Result<()> {
        let (before, held) = (self.efforts().await?, allocator::reset_peak());
        timeout(PATIENCE, work).await??;
        let (peak, after) = (allocator::peak_bytes() - held, self.efforts().await?);
        let [own, others] = [after[0] - before[0], after[1] - before[1]];
        self.costs.insert(name.into(), Cost::of(own + others, peak));
        self.costs.insert(format!("{name}{BLOCKING}"), Cost::of(own, 0));
        Ok(())
    }

    /// That of the dossier's thread, and that of the other two.
    async fn efforts(&self) -> Result<[Effort; 2]> {
        let blocking = tokio::task::spawn_blocking(Effort::of_this_thread).await?;
        let own = self.peer.with(self.dossier, |_| Effort::of_this_thread()).await?;
        Ok([own, blocking + Effort::of_this_thread()])
    }

    /// Waits until the dossier's thread has no chores left, which would be charged to some request.
    async fn settle(&self) -> Result<()> {
        loop {
            let [before, _] = self.efforts().await?;
            tokio::time::sleep(SETTLING).await;
            if Cost::of(self.efforts().await?[0] - before, 0).steps < IDLE_STEPS {
                return Ok(());
            }
        }
    }
}

fn loopback() -> Network {
    Network::on(SocketAddr::from(([127, 0, 0, 1], 0)))
}

fn open_peer(who: Person, homes: &Path) -> Result<Peer> {
    let home = Home::open(homes.join(who.key().to_string()))?;
    home.seed_or(who.seed())?;
    let peer = Peer::open(home.lock(PATIENCE)?)?;
    peer.set_roaming(false);
    Ok(peer)
}

/// A peer that holds these packs. They come as a bundle, so that no limit on room keeps any out.
async fn stocked_peer(who: Person, homes: &Path, dossier: OpId, packs: &[Vec<u8>]) -> Result<Peer> {
    let peer = open_peer(who, homes)?;
    let packs = packs.iter().map(Vec::as_slice).collect();
    let bundle = Bundle { dossier, extent: Extent::Whole, packs }.encode();
    let request = http::Request::post(format!("/api/dossiers/{dossier}/bundle"));
    let router = tideline_api::router(Service::new(peer.clone()));
    let status = send(router, request.body(bundle.into())?).await?;
    ensure!(status.is_success(), "the history was refused with {status}");
    Ok(peer)
}

async fn ask(router: Router, address: SocketAddr, request: &Request) -> Result<()> {
    let uri = &request.uri;
    let request = match &request.kind {
        Kind::Get => http::Request::get(uri).body(Body::empty())?,
        Kind::Post(body) => http::Request::post(uri)
            .header(http::header::CONTENT_TYPE, "application/json")
            .body(body.to_string().into())?,
        Kind::Socket(turns) => return converse(&format!("ws://{address}{uri}"), turns).await,
    };
    let status = send(router, request).await?;
    // An attack may delete the document or leave nothing to restore, and that is a fair answer. A
    // request that was not understood would measure nothing.
    let is_misread = matches!(status.as_u16(), 405 | 415 | 422 | 500);
    ensure!(!is_misread, "the peer answered {status}");
    Ok(())
}

/// Reads the answer to its end, and keeps none of it.
async fn send(router: Router, request: http::Request<Body>) -> Result<http::StatusCode> {
    let (head, mut body) = router.oneshot(request).await?.into_parts();
    while body.frame().await.transpose()?.is_some() {}
    Ok(head.status)
}

async fn converse(url: &str, turns: &[(Option<Value>, &str)]) -> Result<()> {
    let (mut socket, _) = connect_async(url).await?;
    let mut base = Value::Null;
    for (message, awaited) in turns {
        if let Some(mut message) = message.clone() {
            message["base"] = base.clone();
            socket.send(Message::text(message.to_string())).await?;
        }
        loop {
            let reply = socket.next().await.context("the socket closed")??;
            let reply: Value = serde_json::from_str(reply.to_text()?)?;
            ensure!(reply["type"] != "refused", "{reply}");
            if let Some(operations) = reply.pointer("/version/operations") {
                base = operations.clone();
            }
            if reply["type"] == *awaited || reply["event"] == *awaited {
                break;
            }
        }
    }
    Ok(socket.close(None).await?)
}
