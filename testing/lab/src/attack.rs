//! Runs an [`Attacker`] against real peers, as fast as the links allow, redialling when dropped.
//!
//! The attacks themselves are in [`tideline_attacks`], which the simulator uses too.

use std::{
    net::SocketAddr,
    str::FromStr,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
pub use tideline_attacks::{Attack, Attacker, Base, Plan, Tally, is_marked};
use tideline_core::Key;
use tideline_net::{Config, Endpoint, FrameReceiver, FrameSender};
use tideline_sync::{Millis, limits};
use tokio::{
    runtime::Runtime,
    sync::{Mutex, Notify},
    task::JoinSet,
    time::{sleep, timeout},
};

/// The wait before dialling again, and the longest before asking the attacker for a frame again.
const PAUSE: Duration = Duration::from_millis(50);

/// A peer to attack.
#[derive(Clone, Debug)]
pub struct Target {
    /// Its key.
    pub key: Key,
    /// Where it can be dialled.
    pub addresses: Vec<SocketAddr>,
}

impl FromStr for Target {
    type Err = anyhow::Error;

    /// Reads `KEY@IP:PORT`, on loopback only.
    fn from_str(text: &str) -> Result<Self> {
        let (key, address) = text.split_once('@').context("expected KEY@IP:PORT")?;
        let address: SocketAddr = address.parse()?;
        ensure!(address.ip().is_loopback(), "the lab attacks nothing but this machine");
        Ok(Self { key: key.parse()?, addresses: vec![address] })
    }
}

/// An attack that is going on, on threads of its own. Dropping it ends it.
pub struct Siege {
    assaults: JoinSet<Result<()>>,
    camp: Arc<Camp>,
    runtime: Runtime,
}

/// What the assaults on all the targets share.
struct Camp {
    attacker: Mutex<Attacker>,
    endpoint: Endpoint,
    began: Instant,
}

impl Siege {
    /// Binds an endpoint, whose secret must be the attacker's, and dials the targets.
    pub fn start(attacker: Attacker, config: Config, targets: Vec<Target>) -> Result<Self> {
        // One thread signs, and the other keeps the connections alive meanwhile.
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let endpoint = runtime.block_on(Endpoint::bind(config))?;
        let camp =
            Arc::new(Camp { attacker: Mutex::new(attacker), endpoint, began: Instant::now() });
        let mut assaults = JoinSet::new();
        for target in targets {
            assaults.spawn_on(camp.clone().assault(target), runtime.handle());
        }
        Ok(Self { assaults, camp, runtime })
    }

    /// Where the attacker's socket is, for an emulated network to attach.
    pub fn listen_address(&self) -> SocketAddr {
        self.camp.endpoint.listen_address()
    }

    /// What it has done so far.
    pub fn tally(&self) -> Tally {
        self.camp.attacker.blocking_lock().tally()
    }

    /// Waits until every target has dealt with every item, and then [stops](Siege::stop).
    pub fn finish(mut self, patience: Duration) -> Result<Tally> {
        let all_done =
            self.runtime.block_on(async { timeout(patience, join(&mut self.assaults)).await });
        all_done.context("the attack did not finish in time")??;
        self.stop()
    }

    /// Ends the attack and closes its connections. It fails if the attacker itself went wrong.
    pub fn stop(mut self) -> Result<Tally> {
        self.assaults.abort_all();
        self.runtime.block_on(async {
            join(&mut self.assaults).await?;
            timeout(4 * PAUSE, self.camp.endpoint.close()).await.ok();
            Ok(self.camp.attacker.lock().await.tally())
        })
    }
}

async fn join(assaults: &mut JoinSet<Result<()>>) -> Result<()> {
    while let Some(ended) = assaults.join_next().await {
        if !ended.as_ref().is_err_and(|error| error.is_cancelled()) {
            ended??;
        }
    }
    Ok(())
}

impl Camp {
    fn now(&self) -> Millis {
        self.began.elapsed().as_millis() as Millis
    }

    async fn assault(self: Arc<Self>, target: Target) -> Result<()> {
        while !self.attacker.lock().await.is_done_with(target.key) {
            if let Ok(connection) = self.endpoint.dial(target.key.0, &target.addresses).await
                && let Ok((sender, receiver)) = connection.open_stream().await
            {
                let heard = Notify::new();
                self.attacker.lock().await.attach(target.key);
                tokio::select! {
                    spoken = self.speak(target.key, sender, &heard) => spoken?,
                    () = self.listen(target.key, receiver, &heard) => {}
                }
                self.attacker.lock().await.detach(target.key);
                connection.close("done");
            }
            sleep(PAUSE).await;
        }
        Ok(())
    }

    /// Returns when the stream breaks, or there is no more to do.
    async fn speak(&self, target: Key, mut sender: FrameSender, heard: &Notify) -> Result<()> {
        loop {
            let mut attacker = self.attacker.lock().await;
            let frame = attacker.poll_frame(target, self.now())?;
            let is_done = attacker.is_done_with(target);
            drop(attacker);
            if let Some(frame) = frame {
                let Ok(()) = sender.send(frame).await else { return Ok(()) };
            } else if is_done {
                return Ok(());
            } else {
                timeout(PAUSE, heard.notified()).await.ok();
            }
        }
    }

    async fn listen(&self, target: Key, mut receiver: FrameReceiver, heard: &Notify) {
        while let Ok(Some(frame)) = receiver.receive(limits::FRAME_BYTES).await {
            let mut attacker = self.attacker.lock().await;
            let now = self.now();
            attacker.handle_frame(target, &frame, now);
            let deaf_until = attacker.deaf_until(target, now);
            drop(attacker);
            heard.notify_one();
            if let Some(until) = deaf_until {
                sleep(Duration::from_millis(until - now)).await;
            }
        }
    }
}
