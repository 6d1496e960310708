//! Holds a [record](crate::record) against each promise.

mod access;
mod authentic;
mod authority;
mod blameless;
mod charters;
mod collisions;
mod content;
mod convergence;
mod damage;
mod diagnosis;
mod errands;
mod evidence;
mod exhibits;
mod finality;
pub mod losses;
mod mailbox;
mod readmissions;
mod rivals;
mod saved;
mod secrecy;
mod state;
mod synced;
mod theft;
mod told;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
pub use diagnosis::diagnose;
use evidence::Evidence;
use serde::Serialize;
use serde_json::Value;

use crate::record::{Entry, Event};

/// What is checked. `docs/PROMISES.md` gives the words of each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// A peer starts again after any fault, and ends only when told to.
    Survives,
    /// What a peer has acknowledged or shown stays with it, unless its own disk is harmed.
    Saved,
    /// Equal operations show equal bytes, and a digest stands for one state.
    Agreement,
    /// Every state shown is the one that the naive model gives for that peer's log.
    Rule,
    /// The charter in force is the one that the naive model gives, as the trustees change.
    Trustees,
    /// Nothing that the finally removed and their puppets sign counts, or changes anything.
    Finality,
    /// A sync that is said to be done has left each side with all the other's counted work.
    Synced,
    /// Someone who forks by restoring a backup is neither accused nor turned away.
    Blameless,
    /// A peer reports damage for as long as it lacks what that took, and never invents any.
    Damage,
    /// A counted edit has a grant in its past, and no revocation of its author beside it.
    Authority,
    /// Nothing is applied before its ancestors.
    Held,
    /// Nothing is applied in an honest person's name that they did not ask for.
    Authentic,
    /// Strangers get nothing, and the removed get nothing newer than their removal.
    Secrecy,
    /// The removed find out.
    Told,
    /// Within ten seconds of healing, all members show one state, with all their counted work.
    Convergence,
    /// Members who are never online together get each other's work from a hub.
    Mailbox,
    /// Equal operations show the same marked sentences.
    Collisions,
    /// A member is alerted wherever the access roster differs from the applied one.
    Access,
    /// An attached file is kept, reaches every member unaltered, and is denied to the removed.
    Exhibits,
    /// The evidence file of a named version reads exactly as that version, whichever member makes it.
    Proof,
    /// Importing an exported folder undoes nobody's work, and importing it again changes nothing.
    Folders,
    /// Once parcels have expired, a laptop says that it has collected everything only if it has.
    Gaps,
    /// A person's computers are one person, and the theft of one costs the others no work.
    Devices,
    /// Stewards remove every struck key and no other, within ten seconds of healing.
    Strikes,
}

/// How one promise fared.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Verdict {
    /// How many times it was checked.
    pub checks: u64,
    /// What the run lacked, without which those checks could not have failed.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub lacked: Vec<&'static str>,
    /// How many of those failed.
    pub breaches: u64,
    /// The first few failures.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub examples: Vec<String>,
}

impl Verdict {
    /// Whether the promise was put to the test. One that was not has not been kept.
    pub fn is_tested(&self) -> bool {
        self.checks > 0 && self.lacked.is_empty()
    }

    /// Notes whether the run had something that it takes to test the promise.
    fn needs(&mut self, circumstance: &'static str, happened: bool) {
        self.lacked.extend((!happened).then_some(circumstance));
    }

    fn require(&mut self, holds: bool, complaint: impl FnOnce() -> String) {
        self.checks += 1;
        self.breaches += u64::from(!holds);
        if !holds && self.examples.len() < 3 {
            self.examples.push(complaint());
        }
    }
}

/// All that the checker found.
#[derive(Debug, Serialize)]
pub struct Report {
    /// The verdicts.
    pub promises: BTreeMap<Promise, Verdict>,
    /// From healing until the last member was first seen in the final state.
    pub converged_ms: Option<u64>,
    /// What the record holds, by kind, to tell a hard run from an idle one.
    pub events: BTreeMap<String, u64>,
}

impl Report {
    /// The promises that were breached.
    pub fn broken(&self) -> Vec<Promise> {
        let broken = self.promises.iter().filter(|(_, verdict)| verdict.breaches > 0);
        broken.map(|(&promise, _)| promise).collect()
    }

    /// The promises that this run did not put to the test.
    pub fn untested(&self) -> Vec<Promise> {
        untested(std::slice::from_ref(self))
    }
}

/// The promises that none of some runs put to the test.
pub fn untested(reports: &[Report]) -> Vec<Promise> {
    let verdicts = || reports.iter().flat_map(|report| &report.promises);
    let mut untested = BTreeSet::from_iter(verdicts().map(|(&promise, _)| promise));
    for (promise, _) in verdicts().filter(|(_, verdict)| verdict.is_tested()) {
        untested.remove(promise);
    }
    untested.into_iter().collect()
}

/// Checks a whole record, in order of ending. It fails if the record makes no sense at all.
pub fn check(entries: &[Entry]) -> Result<Report> {
    if let Some(promises) = theft::check(entries) {
        return Ok(Report { promises, converged_ms: None, events: census(entries)? });
    }
    let errands = entries.iter().position(|entry| matches!(entry.event, Event::Errands));
    let (entries, errands) = entries.split_at(errands.unwrap_or(entries.len()));
    let evidence = Evidence::gather(entries)?;
    let whole = evidence.history(evidence.listed.iter().map(|operation| &operation.id));
    let graph = tideline_model::graph::Graph::new(&whole)?;
    // How things stand in the end is judged while the peers are still together.
    let shifts = entries.iter().position(|entry| matches!(entry.event, Event::Shifts));
    let calm = Evidence::gather(&entries[..shifts.unwrap_or(entries.len())])?;
    let repeating = entries.iter().position(|entry| matches!(entry.event, Event::Repeating));
    let first_calm = repeating.map(|end| Evidence::gather(&entries[..end])).transpose()?;
    let (convergence, converged_ms) = convergence::check(&calm, first_calm.as_ref(), &graph);
    // A second calm must not give anyone more time for these.
    let in_each_calm = |check: &dyn Fn(&Evidence) -> Verdict| {
        first_calm.as_ref().map(check).filter(|it| it.breaches > 0).unwrap_or_else(|| check(&calm))
    };
    let modelled = state::model_each_log(&evidence);
    let promises = BTreeMap::from([
        (Promise::Survives, survives(&evidence, errands)),
        (Promise::Saved, saved::check(&evidence)),
        (Promise::Agreement, state::agreement(&evidence)),
        (Promise::Rule, state::rule(&evidence, &modelled)),
        (Promise::Trustees, state::trustees(&evidence, &modelled)),
        (Promise::Finality, finality::check(&evidence)),
        (Promise::Synced, synced::check(&evidence)),
        (Promise::Blameless, in_each_calm(&blameless::check)),
        (Promise::Damage, damage::check(&evidence)),
        (Promise::Authority, authority::check(&evidence, &graph)),
        (Promise::Held, state::held(&evidence)),
        (Promise::Authentic, authentic::check(&evidence, &graph)),
        (Promise::Secrecy, secrecy::check(&evidence, &graph)),
        (Promise::Told, in_each_calm(&told::check)),
        (Promise::Convergence, convergence),
        (Promise::Mailbox, mailbox::check(&evidence, &calm)),
        (Promise::Collisions, in_each_calm(&|calm| collisions::check(&evidence, calm))),
        (Promise::Access, access::check(&evidence)),
        (Promise::Exhibits, exhibits::check(&calm, &graph)),
        (Promise::Proof, errands::proof(&evidence, errands)),
        (Promise::Folders, errands::folders(&evidence, errands)),
        (Promise::Gaps, errands::gaps(&evidence, errands)),
    ]);
    Ok(Report { promises, converged_ms, events: census(entries)? })
}

fn survives(evidence: &Evidence, errands: &[Entry]) -> Verdict {
    let mut verdict = Verdict::default();
    let deaths = errands.iter().filter(|entry| matches!(entry.event, Event::Died(_)));
    for entry in evidence.entries.iter().chain(deaths) {
        match &entry.event {
            Event::Started => verdict.require(true, String::new),
            Event::Died(words) => {
                verdict.require(false, || format!("{} died: {words}", evidence.who(entry)));
            }
            _ => {}
        }
    }
    verdict.needs("a second start of one peer", verdict.checks > evidence.honest.len() as u64);
    verdict
}

fn census(entries: &[Entry]) -> Result<BTreeMap<String, u64>> {
    let tag = |value: Value| match value {
        Value::Object(fields) => fields.keys().cloned().collect(),
        other => other.as_str().unwrap_or_default().to_owned(),
    };
    let mut counts = BTreeMap::new();
    for entry in entries {
        let kind = match &entry.event {
            Event::Signed(request, _) => tag(serde_json::to_value(request)?),
            Event::Fault(fault) => tag(serde_json::to_value(fault)?),
            Event::HubFault(fault) => format!("hub {}", tag(serde_json::to_value(fault)?)),
            Event::Attacked { kind, sent_bytes: 1.., .. } => format!("attack {kind}"),
            Event::Read(reading) if reading.is_still() => "still reading".to_owned(),
            Event::Read(_) => "moving reading".to_owned(),
            Event::Snapshot => "start with a snapshot".to_owned(),
            Event::Synced(_) | Event::SyncedWithCaveat(_) => "sync".to_owned(),
            Event::Fetched(_, Ok(())) => "fetch".to_owned(),
            Event::Partition(_) => "partition".to_owned(),
            Event::Failed(..) => "refused or unanswered".to_owned(),
            _ => continue,
        };
        *counts.entry(kind).or_default() += 1;
    }
    Ok(counts)
}
