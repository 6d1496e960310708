//! `tideline-lab attack`: one attack on peers that somebody else runs, such as the audit.
//!
//! It prints `{"listen"}`, attacks until its input ends, and then prints its tally.

use std::{fs, io, net::SocketAddr, path::PathBuf};

use anyhow::Result;
use hex::FromHex;
use serde_json::json;
use tideline_api::bundle::Bundle;
use tideline_core::{Dossier, Key, OpId, Signer, graph::Cut, pack::Pack};
use tideline_net::Config;
use tideline_store::Home;

use crate::{
    attack::{Attack, Attacker, Base, Plan, Siege, Target},
    output::print_line,
    script::AttackKind,
};

/// Who attacks whom, and how.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    kind: AttackKind,
    /// The home that holds the attacker's key
    #[arg(long)]
    home: PathBuf,
    /// The dossier's whole id
    #[arg(long)]
    dossier: String,
    /// What the attacker holds of it, if anything
    #[arg(long)]
    bundle: Option<PathBuf>,
    /// KEY@IP:PORT, on loopback
    #[arg(long = "target", required = true)]
    targets: Vec<Target>,
    /// The attacker's address on an emulated network
    #[arg(long)]
    advertise: Option<SocketAddr>,
    /// The most items for each target
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// Decides all else
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

/// Runs the attack.
pub fn run(arguments: &Arguments) -> Result<()> {
    let secret = Home::open(&arguments.home)?.seed()?;
    let mut dossier = Dossier::new(OpId(FromHex::from_hex(&arguments.dossier)?));
    let mut holds = Cut::default();
    if let Some(path) = &arguments.bundle {
        for pack in Bundle::decode(&fs::read(path)?)?.packs {
            dossier.stage(&Pack::decode(pack)?.verify()?)?.commit();
        }
        holds = dossier.graph().whole();
    }
    let plan = Plan { attack: attack(arguments), count: arguments.count, seed: arguments.seed };
    let attacker = Attacker::new(Signer::from_seed(secret), dossier, holds, plan)?;
    let config = Config::new(secret, "127.0.0.1:0".parse()?);
    let config = Config { advertise: arguments.advertise, ..config };
    let siege = Siege::start(attacker, config, arguments.targets.clone())?;
    print_line(&json!({"listen": siege.listen_address()}))?;
    io::copy(&mut io::stdin(), &mut io::sink())?;
    let tally = siege.stop()?;
    print_line(&json!({
        "sent_bytes": tally.sent_bytes,
        "received_operations": tally.received_operations,
    }))
}

fn attack(arguments: &Arguments) -> Attack {
    let who: Vec<Key> = arguments.targets.iter().map(|target| target.key).collect();
    match arguments.kind {
        AttackKind::Orphans => Attack::Orphans { chain: 2, parents: 2 },
        AttackKind::Forge => Attack::Forge { claim: who[arguments.seed as usize % who.len()] },
        AttackKind::Fork => Attack::Fork { depth: 2, chars: 1, base: Base::Anywhere },
        AttackKind::Equivocate => Attack::Equivocate { depth: 3, chars: 1 },
        AttackKind::Withhold => Attack::Withhold { drip: 500, writes: u64::MAX },
        AttackKind::Demand => Attack::Demand,
        AttackKind::BackdateRevoke => Attack::BackdateRevoke { who, base: Base::Present, grind: 8 },
        AttackKind::Puppets => Attack::Puppets { base: Base::Present },
        AttackKind::Bombs => Attack::Bombs,
    }
}
