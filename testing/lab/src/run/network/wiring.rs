//! Who is on the emulated network, and who may talk to whom.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use anyhow::Result;
use tideline_netem::{Host, Network};

use crate::run::stage::Stage;

pub struct Wiring {
    pub network: Arc<Network>,
    /// The hosts of real peers.
    pub peers: BTreeMap<String, Host>,
    /// The host of each running attack, with the attacker's name and the targets.
    pub attackers: Vec<(String, Host, Vec<String>)>,
    /// The host of the hub, which every peer can reach.
    pub hub: Option<Host>,
    pub online: BTreeSet<String>,
    /// The pairs whose `sync` has not ended.
    pub syncing: Vec<[String; 2]>,
}

impl Wiring {
    /// A network on which nobody reaches anybody.
    pub fn new(seed: u64) -> Result<Self> {
        let network = Arc::new(Network::start(seed)?);
        network.allow_only(&[]);
        Ok(Self {
            network,
            peers: BTreeMap::new(),
            attackers: Vec::new(),
            hub: None,
            online: BTreeSet::new(),
            syncing: Vec::new(),
        })
    }

    /// Makes the network follow the script's links, partition and connections as they now are.
    pub fn apply(&self, stage: &Stage) {
        self.hosts().for_each(|(name, host)| self.network.set_link(host, stage.people[name].link));
        let hosts_on = |side: &[String]| {
            self.hosts().filter(|(name, _)| side.contains(name)).map(|(_, host)| host).collect()
        };
        self.network.partition(&Vec::from_iter(stage.sides.iter().map(|side| hosts_on(side))));

        let mut groups = vec![self.online.iter().map(|name| self.peers[name]).collect()];
        groups.extend(self.syncing.iter().map(|[a, b]| vec![self.peers[a], self.peers[b]]));
        for (_, attacker, targets) in &self.attackers {
            groups.extend(targets.iter().map(|target| vec![*attacker, self.peers[target]]));
        }
        if let Some(hub) = self.hub {
            groups.extend(self.peers.values().map(|&peer| vec![hub, peer]));
        }
        self.network.allow_only(&groups);
    }

    fn hosts(&self) -> impl Iterator<Item = (&String, Host)> {
        let attackers = self.attackers.iter().map(|(name, host, _)| (name, *host));
        self.peers.iter().map(|(name, &host)| (name, host)).chain(attackers)
    }
}
