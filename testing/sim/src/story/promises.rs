//! The promises of the brief and of `docs/THREAT_MODEL.md`, as checks.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
};

use anyhow::{Context, Result, bail, ensure};
use tideline_attacks::is_marked;
use tideline_core::{Dossier, Edit, Key, Log, Op, Pack, graph::Graph, rule::Roster};
use tideline_core_tests::{
    delivery::packs,
    observation::{Scope, observe},
    oracle,
    paths::{self, Path},
};
use tideline_sync::{Message, Millis, Replica, limits};

use super::{HONEST, Outcome, Story};
use crate::{disk::MemoryDisk, laptop::Laptop};

/// Someone who is no member by the access roster is offered nothing, and is sent no edit
/// that came after every revocation.
pub(crate) fn tells_outsiders_nothing_new(
    replica: &Replica<MemoryDisk>,
    to: Key,
    message: &Message,
) -> Result<()> {
    let graph = replica.dossier().graph();
    if graph.ledger().is_empty() || access_roster(replica).role(to).is_some() {
        return Ok(());
    }
    match message {
        Message::Got(_) | Message::GotTips(..) | Message::Found(..) | Message::Presence(_) => {
            bail!("the outsider {to:?} was sent {message:?}")
        }
        Message::Pack { .. } | Message::NoticesWithBare(..) => {
            let ledger = graph.ledger();
            let revocations = ledger.entries().filter(|&entry| ledger.is_revocation(entry));
            let old = graph.history(revocations.map(|entry| graph.op_of(entry)));
            for bytes in message.packs() {
                let edits = Pack::decode(bytes)?
                    .signed_in(graph)
                    .filter(|&op| graph.name(op).log == Log::Edits)
                    .all(|op| old.contains(graph, op));
                ensure!(edits, "the outsider {to:?} was sent a new edit");
            }
            Ok(())
        }
        _ => Ok(()),
    }
}

/// The rule applied afresh to the graph's permission operations and the notices.
fn access_roster(replica: &Replica<MemoryDisk>) -> Cow<'_, Roster> {
    if replica.notices().is_empty() {
        return Cow::Borrowed(replica.dossier().roster());
    }
    let mut ledger = replica.dossier().graph().ledger().clone();
    replica.notices().iter().for_each(|notice| _ = ledger.insert(notice.permission.clone()));
    Cow::Owned(Roster::decide(&ledger))
}

/// The verdicts, roster and text are the naive model's, unless there is not even a create.
pub(super) fn check_against_model(dossier: &Dossier) -> Result<()> {
    if dossier.graph().ledger().is_empty() { Ok(()) } else { oracle::check(&dossier.now()) }
}

impl Story {
    pub(super) fn check_promises(&mut self, settled: &BTreeMap<Key, Millis>) -> Result<Outcome> {
        let all = self.pool(&HONEST)?;
        check_against_model(&all)?;
        let within_reach = self.pool(&self.on_speaking_terms(&all))?;
        let members = self.served_members(&within_reach, &HONEST);
        self.check_convergence(&within_reach, &members)?;
        self.check_paths(&within_reach, &members)?;
        self.check_second_endorsements(&members)?;
        self.check_outcasts_work(&all)?;
        let held = self.fleet.laptops().values().flat_map(|laptop| laptop.dossier().graph().ids());
        let survivors = BTreeSet::from_iter(held);
        ensure!(survivors.is_superset(&self.acknowledged), "a saved operation is lost");
        for name in HONEST {
            self.check_authenticity(name)?;
            self.check_storage(name)?;
        }
        let witness = self.anyone();
        self.crash(witness)?;
        let without_admin = self.let_members_back_in()?;
        Ok(Outcome {
            operations: survivors.len(),
            excluded: all.now().excluded_count(),
            charters: all.roster().line().len(),
            members: members.len(),
            without_admin,
            settled: members.iter().map(|name| settled[&self.key(name)]).max().unwrap_or(0),
            steps: self.steps.clone(),
        })
    }

    /// Two people who are members by all that the two of them hold need nobody else to converge.
    pub(super) fn check_pair(&self, pair: [&str; 2]) -> Result<()> {
        let both = self.pool(&pair)?;
        if self.served_members(&both, &pair) == pair {
            self.check_convergence(&both, &pair)
        } else {
            Ok(())
        }
    }

    /// The members, and whoever serves one of them. A removed peer that thinks them all removed too
    /// cannot be shown otherwise without being sent newer text, and rightly keeps what it has. One
    /// that has barred them all for damage is within reach once its user has accepted the loss.
    fn on_speaking_terms(&self, all: &Dossier) -> Vec<&'static str> {
        let members = self.members(all, &HONEST);
        let serves_one = |name: &str| {
            let replica = &self.laptop_of(name).replica;
            let roster = replica.dossier().permissions().roster;
            let mut keys = members.iter().map(|member| self.key(member));
            keys.any(|member| roster.role(member).is_some() && !replica.is_barred(member))
        };
        HONEST.into_iter().filter(|name| members.contains(name) || serves_one(name)).collect()
    }

    pub(super) fn members<'a>(&self, all: &Dossier, among: &[&'a str]) -> Vec<&'a str> {
        among.iter().copied().filter(|name| all.roster().role(self.key(name)).is_some()).collect()
    }

    pub(super) fn pool_within_reach(&self) -> Result<Dossier> {
        self.pool(&self.on_speaking_terms(&self.pool(&HONEST)?))
    }

    /// One replica of all that these people hold, which they must be able to prove. Someone
    /// who was never invited may have been handed a copy by an attacker, but is heard by nobody.
    pub(super) fn pool(&self, people: &[&str]) -> Result<Dossier> {
        let mut all = Dossier::new(self.dawn.0.id());
        let is_invited = |laptop: &&Laptop| {
            self.fleet
                .laptops()
                .values()
                .any(|other| other.replica.named().any(|named| named == laptop.key()))
        };
        for laptop in
            people.iter().map(|name| &self.fleet.laptops()[&self.key(name)]).filter(is_invited)
        {
            let (theirs, ours) = (laptop.dossier().graph(), all.graph());
            let mut shared = theirs
                .cut_of(operations(theirs).filter(|&op| ours.locate(&theirs.name(op)).is_some()));
            packs(theirs, &mut shared, &theirs.whole())
                .iter()
                .try_for_each(|pack| all.receive(pack).map(drop))?;
            ensure!(
                shared.covers(&theirs.whole()),
                "{:?} cannot prove what they hold",
                laptop.key()
            );
        }
        Ok(all)
    }

    pub(super) fn check_convergence(&self, all: &Dossier, members: &[&str]) -> Result<()> {
        let expected = (all.now().essentials_digest(), all.now().digest());
        for name in members {
            let view = self.fleet.laptops()[&self.key(name)].dossier().now();
            ensure!(
                (view.essentials_digest(), view.digest()) == expected,
                "{name} has not converged on {:?}",
                expected.0
            );
        }
        Ok(())
    }

    /// A member shows all that the pool does, and would by another path. The members and the paths take
    /// turns from day to day, which keeps a day short.
    fn check_paths(&self, all: &Dossier, members: &[&str]) -> Result<()> {
        let [member, path, ..] = all.id().0.map(usize::from);
        let Some(name) = members.iter().cycle().nth(member) else { return Ok(()) };
        let shown =
            paths::check(self.laptop_of(name).dossier(), &[Path::ALL[path % Path::ALL.len()]]);
        shown
            .and_then(|shown| shown.require_same(&observe(all), Scope::Digest))
            .with_context(|| format!("what {name} shows depends on more than the operations"))
    }

    /// This holds on every laptop, even one that is left out of the pool.
    fn check_authenticity(&self, name: &str) -> Result<()> {
        let graph = self.fleet.laptops()[&self.key(name)].dossier().graph();
        for op in operations(graph) {
            let author = graph.author(op);
            let is_attack = match graph.piece(op).edit() {
                Some(Edit::Insert { text, .. }) => is_marked(&text),
                _ => false,
            };
            ensure!(!(self.is_honest(author) && is_attack), "{name} applied a forgery");
            ensure!(author != self.key("zed"), "{name} stored a stranger's operation");
        }
        Ok(())
    }

    /// Nothing of the outcast's counts, but for a motion that someone honest has made their own.
    fn check_outcasts_work(&self, all: &Dossier) -> Result<()> {
        let (graph, ledger, view) = (all.graph(), all.graph().ledger(), all.now());
        let honest = ledger.entries().filter(|&entry| self.is_honest(ledger.get(entry).author));
        let motions = honest.filter_map(|entry| ledger.motion(entry));
        let adopted = BTreeSet::from_iter(motions.map(|motion| graph.op_of(motion)));
        for op in operations(graph).filter(|&op| graph.author(op) == self.key("outcast")) {
            ensure!(!view.counts(op) || adopted.contains(&op), "the outcast's work counts");
        }
        Ok(())
    }

    fn is_honest(&self, who: Key) -> bool {
        HONEST.iter().any(|name| self.key(name) == who)
    }

    /// One allowance, and one more for each write of this laptop's that failed yet may have lasted.
    /// Each laptop that took the outcast for a member may have kept a member's flood, which is smaller
    /// than an allowance, and passed that on.
    fn check_storage(&self, name: &str) -> Result<()> {
        let graph = self.fleet.laptops()[&self.key(name)].dossier().graph();
        let forks = graph.branches_of(self.key("outcast"), Log::Edits).len();
        let doubtful = self.doubtful_writes.iter().filter(|&&who| who == name).count();
        let welcomed = self.welcomed_outcast.borrow().len();
        ensure!(
            forks <= limits::ALLOWANCE_BRANCHES * (1 + doubtful + welcomed),
            "{name} keeps {forks} of the outcast's forks"
        );
        Ok(())
    }
}

fn operations(graph: &Graph) -> impl Iterator<Item = Op> {
    (0..graph.end().0).map(Op)
}
