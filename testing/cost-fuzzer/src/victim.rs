//! The stages that need a real peer: opening, serving, saving, and every route of the API.
//!
//! A peer's work is done on three threads here: the runtime's, one for blocking work, and the
//! dossier's own. The last is also reported by itself, because saves wait for it.

use std::{net::SocketAddr, path::Path, time::Duration};

use anyhow::{Result, bail};
use tideline_core::OpId;
use tideline_node::{Network, OpenDossier, Peer};
use tokio::time::timeout;

use crate::{
    allocator,
    client::{Client, open_peer, stocked_peer},
    engine::Costs,
    history::{History, Person},
    meter::{Cost, Effort, measure},
    routes,
    trial::Reach,
};

/// Marks the part of a stage that runs on the dossier's thread.
pub const BLOCKING: &str = ", holding up saves";
/// Only so that a failure ends.
const PATIENCE: Duration = Duration::from_secs(120);
/// Longer than the pause after which a dossier's thread tidies its blocks.
const SETTLING: Duration = Duration::from_millis(30);
/// How many of those pauses its chores may last.
const SETTLING_ROUNDS: usize = 1000;
/// A peer leaves the blocks of so few packs as they are.
const FEW_PACKS: usize = 128;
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
    runtime.block_on(run(history, reach, homes.path()))
}

/// Joins the history's blocks in a home of its own. They are taken in by the same job, so that every one is still
/// loose when the first is joined, which is the worst that a load can find.
async fn measure_joins(history: &History, homes: &Path) -> Result<Costs> {
    let (mut all, mut longest) = (Cost::default(), Cost::default());
    if history.packs.len() > FEW_PACKS {
        let (dossier, packs) = (history.dossier.id(), history.packs.clone());
        let peer = stocked_peer(Person::Victim, homes, dossier, &packs[..1]).await?;
        let take_and_join = move |open: &mut OpenDossier| {
            packs[1..].iter().try_for_each(|pack| open.import(pack).map(drop))?;
            while let (true, step) = all.add(|| measure(|| open.tidy())) {
                longest = std::cmp::max_by_key(longest, step, |it| it.steps);
            }
            anyhow::Ok((all, longest))
        };
        (all, longest) = peer.with(dossier, take_and_join).await??;
        peer.shut_down().await;
    }
    Ok([("join blocks".into(), all), (format!("one join{BLOCKING}"), longest)].into())
}

async fn run(history: &History, reach: Reach, homes: &Path) -> Result<(Costs, bool)> {
    let dossier = history.dossier.id();
    let stocked = stocked_peer(Person::Victim, homes, dossier, &history.packs).await?;
    // Chance would decide how many blocks are left to join, and those have a stage of their own.
    stocked.with(dossier, |open| while open.tidy() {}).await?;
    stocked.shut_down().await;
    drop(stocked);
    let held = allocator::reset_peak();
    let peer = open_peer(Person::Victim, homes).await?;
    let load = |open: &mut OpenDossier| (Effort::of_this_thread(), open.dossier().graph().end());
    let (opening, loaded) = peer.with(dossier, load).await?;
    let costs = Costs::from([("open".into(), Cost::of(opening, allocator::peak_beyond(held)))]);
    let has_set_aside = loaded < history.dossier.graph().end();

    let mut victim = Victim { peer, dossier, costs };
    let chores = victim.settle().await?;
    victim.costs.insert(format!("chores after opening{BLOCKING}"), Cost::of(chores, 0));
    if reach == Reach::Network {
        // A home that got its owner's work from a bundle is a restored one, and would wait for two members.
        victim.peer.with(dossier, |open| open.rely_on(Person::Deputy.key())).await?;
        victim.peer.go_online(loopback()).await?;
        for (name, who) in [("a member", Person::Deputy), ("a removed peer", Person::Leaver)] {
            let start = &history.packs[..history.peaceful_packs];
            victim.serve(name, stocked_peer(who, homes, dossier, start).await?).await?;
        }
    }
    for request in routes::requests(history)? {
        let client = Client::of(&victim.peer);
        victim.measure(&request.name, client.ask(&request)).await?;
        drop(client);
        if has_set_aside && request.is_large_save {
            victim = victim.restart(homes).await?;
        }
    }
    victim.peer.shut_down().await;
    let mut costs = victim.costs;
    costs.extend(measure_consent(history, &homes.join("afresh")).await?);
    costs.extend(measure_joins(history, &homes.join("loose")).await?);
    Ok((costs, has_set_aside))
}

/// The other requests have removed the attacker, so the editor's way of signing gets a new home.
async fn measure_consent(history: &History, homes: &Path) -> Result<Costs> {
    let dossier = history.dossier.id();
    let peer = stocked_peer(Person::Victim, homes, dossier, &history.packs).await?;
    let mut victim = Victim { peer, dossier, costs: Costs::new() }.restart(homes).await?;
    let client = Client::of(&victim.peer);
    let request = routes::consent(history, &client).await?;
    victim.settle().await?;
    victim.measure(&request.name, client.ask(&request)).await?;
    victim.peer.shut_down().await;
    Ok(victim.costs)
}

struct Victim {
    peer: Peer,
    dossier: OpId,
    costs: Costs,
}

impl Victim {
    /// After a large save, junk is sorted afresh in the background, which would be charged to
    /// whichever request came at its end. Closing the dossier waits for that.
    async fn restart(self, homes: &Path) -> Result<Self> {
        self.peer.shut_down().await;
        drop(self.peer);
        let restarted = Self { peer: open_peer(Person::Victim, homes).await?, ..self };
        restarted.settle().await?;
        Ok(restarted)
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

    /// Waits until the dossier's thread has no chores left, which would be charged to some request,
    /// and gives what they took. It is idle while it waits for another thread to divide its log.
    async fn settle(&self) -> Result<Effort> {
        let probe = |open: &mut OpenDossier| (Effort::of_this_thread(), open.is_setting_aside());
        let (mut before, mut was_busy) = self.peer.with(self.dossier, probe).await?;
        let mut chores = Effort::default();
        for _ in 0..SETTLING_ROUNDS {
            tokio::time::sleep(SETTLING).await;
            let (after, is_busy) = self.peer.with(self.dossier, probe).await?;
            if Cost::of(after - before, 0).steps >= IDLE_STEPS {
                chores = chores + (after - before);
            } else if !was_busy && !is_busy {
                return Ok(chores);
            }
            (before, was_busy) = (after, is_busy);
        }
        bail!("the dossier's thread goes on working though nothing is asked of it")
    }
}

fn loopback() -> Network {
    Network::on(SocketAddr::from(([127, 0, 0, 1], 0)))
}
