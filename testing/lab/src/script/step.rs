//! The steps and their fields, exactly as a script spells them.
#![expect(missing_docs, reason = "docs/SCRIPTS.md describes each word once")]

use std::{collections::BTreeMap, ops::Deref};

use serde::{Deserialize, de::IgnoredAny};

use crate::world::Spot;

#[derive(Clone, Debug, Deserialize)]
#[serde(tag = "do", rename_all = "kebab-case", deny_unknown_fields)]
pub enum Step {
    Begin(Frame),
    End(Frame),
    Peers { prefix: String, count: usize },
    Create(Create),
    Grant { dossier: String, by: String, to: Names, role: Role },
    Revoke { dossier: String, by: String, who: Names },
    Confirm { dossier: String, by: String, who: Names },
    Type(Type),
    Delete { dossier: String, by: String, mark: String },
    Bulk(Bulk),
    Traffic(Traffic),
    Open { peer: String, dossier: String },
    Share { dossier: String, peers: Names },
    Deliver { dossier: String, sources: Names, to: Names },
    Scatter { dossier: String, sources: Names, to: Names, seed: Option<u64> },
    Sync { a: String, b: String },
    Online { peers: Names },
    Partition { sides: Vec<Names> },
    Heal {},
    Link(Link),
    Crash { peers: Names, kind: Fault, after_ms: Option<u64> },
    Restart { peers: Names, kind: Option<Fault>, after_ms: Option<u64> },
    Backup { peer: String },
    Restore { peer: String },
    Damage { peer: String, bytes: usize, seed: Option<u64> },
    Wipe { peer: String },
    Pin { dossier: String, peer: String, name: String },
    Baseline {},
    Rewind {},
    Attack(Attack),
    Hub { dossier: String, by: String },
    Visit { dossier: String, peers: Names },
    Lie(Lie),
    Sabotage(Sabotage),
    Steal(Steal),
    Wait { s: f64 },
    Weigh(Weigh),
    Check(Check),
}

/// One name, or a list of them. `p1..p3` is short for `p1`, `p2` and `p3`.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(from = "OneOrMany")]
pub struct Names(Vec<String>);

#[derive(Deserialize)]
#[serde(untagged, expecting = "expected a name or a list of names")]
enum OneOrMany {
    One(String),
    Many(Vec<String>),
}

impl From<OneOrMany> for Names {
    fn from(names: OneOrMany) -> Self {
        match names {
            OneOrMany::One(name) => OneOrMany::Many(vec![name]).into(),
            OneOrMany::Many(names) => Self(
                names.into_iter().flat_map(|name| range(&name).unwrap_or(vec![name])).collect(),
            ),
        }
    }
}

fn range(name: &str) -> Option<Vec<String>> {
    let (first, last) = name.split_once("..")?;
    let prefix = first.trim_end_matches(|letter: char| letter.is_ascii_digit());
    let number = |end: &str| end.strip_prefix(prefix)?.parse::<u16>().ok();
    Some((number(first)?..=number(last)?).map(|index| format!("{prefix}{index}")).collect())
}

impl Deref for Names {
    type Target = [String];

    fn deref(&self) -> &[String] {
        &self.0
    }
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Frame {
    pub workload: String,
    pub seed: u64,
    pub scale: IgnoredAny,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Create {
    pub dossier: String,
    pub by: String,
    pub admins: Option<Names>,
    pub trustees: Option<Names>,
    pub quorum: Option<usize>,
}

#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Eq)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    None,
    Reader,
    Editor,
    Admin,
}

impl From<Role> for Option<tideline_core::Role> {
    fn from(role: Role) -> Self {
        match role {
            Role::None => None,
            Role::Reader => Some(tideline_core::Role::Reader),
            Role::Editor => Some(tideline_core::Role::Editor),
            Role::Admin => Some(tideline_core::Role::Admin),
        }
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Type {
    pub dossier: String,
    pub by: String,
    pub mark: String,
    pub at: Option<f64>,
    pub inside: Option<String>,
    pub base: Option<String>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bulk {
    pub dossier: String,
    pub authors: Names,
    pub ops: usize,
    pub seed: Option<u64>,
    pub author_skew: Option<f64>,
    #[serde(rename = "where")]
    pub spot: Option<Spot>,
    pub run: Option<usize>,
    pub deletes: Option<f64>,
    pub paste_share: Option<f64>,
    pub paste_chars: Option<usize>,
    pub merge_every: Option<usize>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Traffic {
    pub per_min: f64,
    #[serde(default, alias = "dossier")]
    pub dossiers: Names,
    #[serde(default)]
    pub authors: Names,
    pub seed: Option<u64>,
    pub dossier_skew: Option<f64>,
    pub burst: Option<f64>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Link {
    pub peers: Names,
    pub rtt_ms: Option<f64>,
    pub down_kbit: Option<f64>,
    pub up_kbit: Option<f64>,
    pub loss: Option<f64>,
}

#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Eq)]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    Shutdown,
    Kill,
    Pause,
    PowerLoss,
    DiskFull,
    LinkDrop,
    LyingDisk,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Attack {
    pub kind: AttackKind,
    pub dossier: String,
    pub by: Names,
    pub targets: Names,
    pub seed: Option<u64>,
    pub count: Option<u64>,
    pub chain: Option<u32>,
    pub parents: Option<u32>,
    pub claim: Option<String>,
    pub depth: Option<u32>,
    pub chars: Option<u32>,
    pub base: Option<String>,
    #[serde(default)]
    pub anywhere: bool,
    pub drip_s: Option<f64>,
    pub writes: Option<u64>,
    #[serde(default)]
    pub who: Names,
    pub grind: Option<u32>,
}

impl Attack {
    /// The pin to start from. `"base": "anywhere"` names none, and means `"anywhere": true`.
    pub fn pin(&self) -> Option<&str> {
        self.base.as_deref().filter(|&base| base != "anywhere")
    }

    /// Whether forks may start anywhere before the attacker's removal.
    pub fn is_anywhere(&self) -> bool {
        self.anywhere || self.base.as_deref() != self.pin()
    }
}

#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Eq, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum AttackKind {
    Orphans,
    Forge,
    Fork,
    Equivocate,
    Withhold,
    Demand,
    BackdateRevoke,
    Puppets,
    Bombs,
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Lie {
    pub kind: Option<tideline_mail_sim::Lie>,
    pub delay_s: f64,
    pub forgets: bool,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Sabotage {
    pub by: String,
    pub kind: SabotageKind,
    pub victim: Option<String>,
}

#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Eq)]
#[serde(rename_all = "kebab-case")]
pub enum SabotageKind {
    Garbage,
    OptionalGarbage,
    BadWraps,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Steal {
    pub dossier: String,
    pub by: String,
    pub label: String,
    #[serde(default)]
    pub visible: Names,
    #[serde(default)]
    pub hidden: Names,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Weigh {
    pub peers: Names,
    pub label: String,
    pub count: Option<serde_json::Number>,
    pub most_disk_mib: Option<u64>,
    pub most_memory_mib: Option<u64>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Check {
    pub dossier: String,
    pub peers: Names,
    pub label: String,
    pub within_s: Option<f64>,
    pub live_within_s: Option<f64>,
    #[serde(default)]
    pub visible: Names,
    #[serde(default)]
    pub hidden: Names,
    #[serde(default)]
    pub kept: Names,
    #[serde(default)]
    pub roles: BTreeMap<String, Role>,
    #[serde(default)]
    pub attack_hidden: bool,
    #[serde(default)]
    pub agree: Names,
    #[serde(default)]
    pub not_all: Names,
    pub twin: Option<String>,
}
