//! The stages that need a real peer: opening, serving, saving, and every route of the API.
//!
//! A peer's work is done on three threads here: the runtime's, one for blocking work, and the
//! dossier's own. The last is also reported by itself, because saves wait for it.

use std::{net::SocketAddr, path::Path, time::Duration};

use anyhow::Result;
use tideline_core::OpId;
use tideline_node::{Network, Peer};
use tokio::time::timeout;

use crate::{
    allocator,
    client::{Client, open_peer, stocked_peer},
    engine::Costs,
    history::{History, Person},
    meter::{Cost, Effort},
    routes,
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

/// Measures them all, and says whether the peer had set any of the history aside.
pub fn measure_stages(history: &History, reach: Reach) -> Result<(Costs, bool)> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .max_blocking_threads(1)
        .thread_keep_alive(Duration::MAX)
        .enable_all()
        .build()?;
    let homes = tempfile::tempdir()?;
    runtime.block_on(async {
        let mut victim = Victim::open(history, homes.path()).await?;
        let loaded = victim.peer.with(victim.dossier, |open| open.dossier().graph().end()).await?;
        let outcome = victim.run(history, reach, homes.path()).await;
        victim.peer.shut_down().await;
        outcome.map(|()| (victim.costs, loaded < history.dossier.graph().end()))
    })
}

struct Victim {
    peer: Peer,
    dossier: OpId,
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
        let costs = Costs::from([("open".into(), Cost::of(opening, allocator::peak_beyond(held)))]);
        Ok(Self { peer, dossier, costs })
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
        let client = Client::of(&self.peer).await?;
        for request in routes::requests(history)? {
            self.measure(&request.name, client.ask(&request)).await?;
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
        let (peak, after) = (allocator::peak_beyond(held), self.efforts().await?);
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
