//! Finds a script's mistakes before it has spent minutes building a history.

use std::collections::BTreeSet;

use anyhow::{Context, Result, anyhow, bail, ensure};

use super::{
    Attack, AttackKind, Bulk, Check, Line, Link, Role, Sabotage, SabotageKind, Steal, Step,
    Traffic, Type,
};

/// Longer than anyone would wait, and short enough for any clock.
const LONGEST_S: f64 = 1e9;

/// Fails at the first step that uses an undefined name or an impossible number.
pub(super) fn validate(lines: &[Line]) -> Result<()> {
    let is_framed =
        matches!(lines, [Line { step: Step::Begin(_), .. }, .., Line { step: Step::End(_), .. }]);
    ensure!(is_framed, "a script starts with `begin` and finishes with `end`");
    let (mut scope, mut baseline) = (Scope::default(), None);
    for line in &lines[1..lines.len() - 1] {
        let place = || format!("line {}", line.number);
        match line.step {
            Step::Baseline {} if scope.has_hub => {
                return Err(anyhow!("a baseline cannot save a hub")).with_context(place);
            }
            Step::Baseline {} => baseline = Some(scope.clone()),
            Step::Rewind {} => {
                scope = baseline.clone().context("there is no baseline").with_context(place)?;
            }
            _ => scope.admit(&line.step).with_context(place)?,
        }
    }
    Ok(())
}

/// The names that are defined at one point of a script.
#[derive(Clone, Default)]
struct Scope {
    defined: BTreeSet<(Kind, String)>,
    has_hub: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Peer,
    Dossier,
    Backup,
    Mark { dossier: String },
    Pin { dossier: String },
}

impl Kind {
    fn mark(dossier: &str) -> Self {
        Self::Mark { dossier: dossier.into() }
    }

    fn pin(dossier: &str) -> Self {
        Self::Pin { dossier: dossier.into() }
    }

    fn describe(&self, name: &str) -> String {
        match self {
            Self::Peer => format!("peer `{name}`"),
            Self::Dossier => format!("dossier `{name}`"),
            Self::Backup => format!("backup of `{name}`"),
            Self::Mark { dossier } => format!("mark `{name}` in `{dossier}`"),
            Self::Pin { dossier } => format!("pin `{name}` in `{dossier}`"),
        }
    }
}

impl Scope {
    fn admit(&mut self, step: &Step) -> Result<()> {
        match step {
            Step::Begin(_) | Step::End(_) => bail!("`begin` and `end` frame the whole script"),
            Step::Peers { prefix, count } => {
                ensure!(!prefix.contains(['/', '\0']), "a peer's name must suit a directory");
                (0..*count)
                    .try_for_each(|index| self.define(Kind::Peer, &format!("{prefix}{index}")))
            }
            Step::Create(create) => {
                let founders =
                    create.admins.iter().chain(&create.trustees).flat_map(|it| it.iter());
                self.peers(founders.chain([&create.by]))?;
                self.define(Kind::Dossier, &create.dossier)
            }
            Step::Grant { role: Role::None, .. } => bail!("`none` is no role to grant"),
            Step::Grant { dossier, by, to: who, .. }
            | Step::Revoke { dossier, by, who }
            | Step::Confirm { dossier, by, who } => self.cast(dossier, who.iter().chain([by])),
            Step::Type(typing) => self.admit_type(typing),
            Step::Delete { dossier, by, mark } => {
                self.cast(dossier, [by])?;
                self.require(&Kind::mark(dossier), [mark])
            }
            Step::Bulk(bulk) => self.admit_bulk(bulk),
            Step::Traffic(traffic) => self.admit_traffic(traffic),
            Step::Open { peer, dossier } => self.cast(dossier, [peer]),
            Step::Share { dossier, peers } => self.cast(dossier, peers.iter()),
            Step::Deliver { dossier, sources, to } | Step::Scatter { dossier, sources, to, .. } => {
                ensure!(!sources.is_empty(), "there must be a source");
                self.cast(dossier, sources.iter().chain(to.iter()))
            }
            Step::Sync { a, b } if a == b => bail!("a peer cannot sync with itself"),
            Step::Sync { a, b } => self.peers([a, b]),
            Step::Partition { sides } => self.peers(sides.iter().flat_map(|side| side.iter())),
            Step::Link(link) => self.admit_link(link),
            Step::Online { peers } | Step::Crash { peers, .. } | Step::Restart { peers, .. } => {
                self.peers(peers.iter())
            }
            Step::Backup { peer } => {
                self.defined.insert((Kind::Backup, peer.clone()));
                self.peers([peer])
            }
            Step::Restore { peer } => self.require(&Kind::Backup, [peer]),
            Step::Damage { peer, .. } | Step::Wipe { peer } => self.peers([peer]),
            Step::Pin { dossier, peer, name } => {
                self.defined.insert((Kind::pin(dossier), name.clone()));
                self.cast(dossier, [peer])
            }
            Step::Attack(attack) => self.admit_attack(attack),
            Step::Hub { dossier, by } => {
                self.has_hub = true;
                self.cast(dossier, [by])
            }
            Step::Visit { .. } | Step::Lie(_) | Step::Sabotage(_) | Step::Steal(_)
                if !self.has_hub =>
            {
                bail!("there is no hub")
            }
            Step::Visit { dossier, peers } => self.cast(dossier, peers.iter()),
            Step::Lie(lie) => at_most(LONGEST_S, [("delay_s", Some(lie.delay_s))]),
            Step::Sabotage(Sabotage { by, kind, victim }) => {
                let needs_victim = *kind == SabotageKind::BadWraps;
                ensure!(
                    victim.is_some() == needs_victim,
                    "only `bad-wraps` has a `victim`, and must"
                );
                self.peers(victim.iter().chain([by]))
            }
            Step::Steal(Steal { dossier, by, visible, hidden, .. }) => {
                self.cast(dossier, [by])?;
                self.require(&Kind::mark(dossier), visible.iter().chain(hidden.iter()))
            }
            Step::Wait { s } => at_most(LONGEST_S, [("s", Some(*s))]),
            Step::Weigh(weigh) => self.peers(weigh.peers.iter()),
            Step::Check(check) => self.admit_check(check),
            Step::Heal {} | Step::Baseline {} | Step::Rewind {} => Ok(()),
        }
    }

    fn admit_type(&mut self, Type { dossier, by, mark, at, inside, base }: &Type) -> Result<()> {
        at_most(1.0, [("at", *at)])?;
        self.cast(dossier, [by])?;
        self.require(&Kind::mark(dossier), inside)?;
        self.require(&Kind::pin(dossier), base)?;
        self.define(Kind::mark(dossier), mark)
    }

    fn admit_bulk(&self, bulk: &Bulk) -> Result<()> {
        ensure!(!bulk.authors.is_empty(), "there must be an author");
        ensure!(bulk.run != Some(0), "a `run` has at least one edit");
        at_most(1.0, [("deletes", bulk.deletes), ("paste_share", bulk.paste_share)])?;
        at_most(f64::MAX, [("author_skew", bulk.author_skew)])?;
        self.cast(&bulk.dossier, bulk.authors.iter())
    }

    fn admit_traffic(&self, traffic: &Traffic) -> Result<()> {
        let Traffic { per_min, dossiers, authors, dossier_skew, burst, .. } = traffic;
        let numbers =
            [("per_min", Some(*per_min)), ("dossier_skew", *dossier_skew), ("burst", *burst)];
        at_most(f64::MAX, numbers)?;
        let has_cast = !dossiers.is_empty() && !authors.is_empty();
        ensure!(has_cast || *per_min == 0.0, "traffic needs `dossiers` and `authors`");
        self.require(&Kind::Dossier, dossiers.iter())?;
        self.peers(authors.iter())
    }

    fn admit_link(&self, link: &Link) -> Result<()> {
        at_most(1.0, [("loss", link.loss)])?;
        at_most(LONGEST_S, [("rtt_ms", link.rtt_ms)])?;
        at_most(f64::MAX, [("down_kbit", link.down_kbit), ("up_kbit", link.up_kbit)])?;
        self.peers(link.peers.iter())
    }

    fn admit_attack(&self, attack: &Attack) -> Result<()> {
        let names_victims = attack.kind != AttackKind::BackdateRevoke || !attack.who.is_empty();
        ensure!(names_victims, "`backdate-revoke` needs `who`");
        at_most(LONGEST_S, [("drip_s", attack.drip_s)])?;
        let named = [&attack.by, &attack.targets, &attack.who].into_iter().flat_map(|it| it.iter());
        self.cast(&attack.dossier, named.chain(&attack.claim))?;
        self.require(&Kind::pin(&attack.dossier), attack.pin())
    }

    fn admit_check(&self, check: &Check) -> Result<()> {
        ensure!(!check.peers.is_empty(), "a check of no peers would prove nothing");
        at_most(LONGEST_S, [("within_s", check.within_s), ("live_within_s", check.live_within_s)])?;
        self.cast(&check.dossier, check.peers.iter().chain(check.roles.keys()))?;
        let marks = [&check.visible, &check.hidden, &check.kept, &check.agree, &check.not_all];
        self.require(&Kind::mark(&check.dossier), marks.into_iter().flat_map(|it| it.iter()))
    }

    fn cast<'a>(&self, dossier: &str, peers: impl IntoIterator<Item = &'a String>) -> Result<()> {
        self.require(&Kind::Dossier, [dossier])?;
        self.peers(peers)
    }

    fn peers<'a>(&self, names: impl IntoIterator<Item = &'a String>) -> Result<()> {
        self.require(&Kind::Peer, names)
    }

    fn require(&self, kind: &Kind, names: impl IntoIterator<Item: AsRef<str>>) -> Result<()> {
        for name in names {
            let is_defined = self.defined.contains(&(kind.clone(), name.as_ref().into()));
            ensure!(is_defined, "there is no {}", kind.describe(name.as_ref()));
        }
        Ok(())
    }

    fn define(&mut self, kind: Kind, name: &str) -> Result<()> {
        let description = kind.describe(name);
        ensure!(self.defined.insert((kind, name.into())), "there is already a {description}");
        Ok(())
    }
}

fn at_most<const N: usize>(limit: f64, fields: [(&str, Option<f64>); N]) -> Result<()> {
    for (field, value) in fields {
        let value = value.unwrap_or_default();
        ensure!((0.0..=limit).contains(&value), "`{field}` cannot be {value}");
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use crate::script::Script;

    fn complaint(steps: &str) -> String {
        let text = format!(
            r#"{{"do":"begin","workload":"test","seed":1,"scale":0.5}}
            {{"do":"peers","prefix":"p","count":2}}
            {{"do":"create","dossier":"d","by":"p0","clock_skew_s":-9}}
            {steps}
            {{"do":"end"}}"#
        );
        text.parse::<Script>().map_or_else(|error| format!("{error:#}"), |_| String::new())
    }

    #[test]
    fn a_mistake_is_reported_with_its_line() {
        let mistakes = [
            (r#"{"do":"dance"}"#, "unknown variant `dance`"),
            (r#"{"do":"heal","fast":true}"#, "unknown field `fast`"),
            (r#"{"do":"check","dossier":"d","peers":"p0","label":"x","shown":[]}"#, "`shown`"),
            (r#"{"do":"crash","peers":["p0"],"kind":"fire"}"#, "unknown variant `fire`"),
            (r#"{"do":"sync","a":"p0"}"#, "missing field `b`"),
            (r#"{"do":"sync","a":"p0","b":"p2"}"#, "no peer `p2`"),
            (r#"{"do":"delete","dossier":"d","by":"p0","mark":"m"}"#, "no mark `m` in `d`"),
            (r#"{"do":"type","dossier":"d","by":"p0","mark":"m","at":2}"#, "`at` cannot be 2"),
            (r#"{"do":"restore","peer":"p0"}"#, "no backup of `p0`"),
            (r#"{"do":"rewind"}"#, "no baseline"),
        ];
        for (step, expected) in mistakes {
            let complaint = complaint(step);
            assert!(complaint.starts_with("line 4") && complaint.contains(expected), "{complaint}");
        }
    }

    #[test]
    fn a_rewind_forgets_later_names() {
        let cycle = "{\"do\":\"peers\",\"prefix\":\"q\",\"count\":1}\n{\"do\":\"rewind\"}";
        let cycles = format!("{{\"do\":\"baseline\"}}\n{cycle}\n{cycle}");
        assert_eq!(complaint(&cycles), "");
        let too_late = format!("{cycles}\n{}", r#"{"do":"online","peers":["q0"]}"#);
        assert_eq!(complaint(&too_late), "line 9: there is no peer `q0`");
    }
}
