//! The facts that explain a breach, on one line, for someone who has a log and not the record.

use std::collections::{BTreeMap, HashSet};

use anyhow::Result;
use tideline_model::scenario::Act;

use super::{Promise, Report, evidence::Evidence};
use crate::record::{Entry, Event, Micros, Reading, short};

/// How many of a peer's faults, and of the lost permission operations, are told. They are the latest.
const LATEST: usize = 3;

/// The broken promises with an example of each, then the permission operations that no peer held as the
/// first calm ended, then how each peer stood. Times are in seconds from healing.
pub fn diagnose(entries: &[Entry], report: &Report) -> Result<String> {
    if report.promises.contains_key(&Promise::Strikes) {
        return Ok(format!("{:?}", report.promises));
    }
    let ends_calm = |it: &Entry| matches!(it.event, Event::Repeating | Event::Inventory);
    let end = entries.iter().position(ends_calm).unwrap_or(entries.len());
    let calm = Evidence::gather(&entries[..end])?;
    let healed = entries.iter().find(|it| matches!(it.event, Event::Healed)).map_or(0, |it| it.to);
    let history = calm.final_history();
    let held = HashSet::from_iter(history.operations.iter().map(|it| short(&it.id)));

    let breach = |it| format!("{it:?} is broken: {:.200}", report.promises[&it].examples[0]);
    let breaches = report.broken().into_iter().map(breach);
    let peers = calm.last_words().into_iter().map(|(peer, (_, reading))| {
        let harm = |(entry, fault): (&Entry, _)| format!("{fault:?} {}", time(entry.to, healed));
        let harms = latest(calm.harms(peer).map(harm));
        let state = reading.map_or("has no copy".to_owned(), |it| state(&calm, it, &held));
        format!("{} {state}, after {harms:?}", short(peer))
    });
    let lost = calm.entries.iter().filter_map(|entry| match &entry.event {
        Event::Listed(it) if it.act != Act::Edit && !held.contains(short(&it.id)) => Some(format!(
            "{:.26} by {} {}",
            format!("{:?}", it.act),
            short(&it.by),
            time(entry.to, healed)
        )),
        _ => None,
    });
    let lost = format!("lost everywhere: {:?}", latest(lost));
    Ok(Vec::from_iter(breaches.chain([lost]).chain(peers)).join("; ").replace(['"', '\\'], ""))
}

fn state(calm: &Evidence, reading: &Reading, held: &HashSet<&str>) -> String {
    let Reading { status, roster, access, log, .. } = reading;
    let mut lacks = BTreeMap::<&str, usize>::new();
    for id in held - &log.iter().map(String::as_str).collect() {
        *lacks.entry(short(&calm.operations[id].by)).or_default() += 1;
    }
    let cut_off = roster.members.keys().filter(|&it| !access.members.contains_key(it));
    let cut_off = Vec::from_iter(cut_off.map(|it| short(it)));
    let barred = Vec::from_iter(reading.barred().map(|it| short(it)));
    let partners = Vec::from_iter(status.peers.iter().map(|it| &it.state));
    format!(
        "is {}{}{}, lacks {lacks:?}, has {} waiting, has only word of the removal of {cut_off:?}, \
         bars {barred:?}, has partners {partners:?}",
        status.standing.as_deref().unwrap_or("unknown"),
        if status.complete { "" } else { ", incomplete" },
        if status.damage.is_some() { ", damaged" } else { "" },
        status.held,
    )
}

fn time(at: Micros, healed: Micros) -> String {
    format!("at {:.1}", (at as f64 - healed as f64) / 1e6)
}

fn latest(all: impl Iterator<Item = String>) -> Vec<String> {
    let mut all = Vec::from_iter(all);
    all.split_off(all.len().saturating_sub(LATEST))
}
