//! Why the last were last: the slowest edits and returns of a phase, from end to end.

use std::{cmp::Reverse, collections::BTreeMap, ops::Range};

use serde_json::{Value, json};

use super::{
    evidence::{Evidence, Trace},
    waits,
};
use crate::fleet::{Person, SECOND, Time};

const SLOWEST: usize = 100;
/// The machines that are named: those with the most of the slowest.
const MACHINES: usize = 3;
/// A laptop that was opened this recently may still be catching up.
const JUST_OPENED: Time = 20 * SECOND;

/// The mean milliseconds until each step of the slowest edits that were typed in a span, and who got them last.
pub fn edits(evidence: &Evidence, span: &Range<Time>) -> Option<Value> {
    let mut traces = Vec::from_iter(evidence.traces.iter().filter(|it| span.contains(&it.at)));
    traces.sort_by_key(|it| Reverse(it.last().0));
    traces.truncate(SLOWEST);
    let reached = |share: f64| {
        mean(&traces, |it| it.arrivals[((it.arrivals.len() - 1) as f64 * share) as usize].0)
    };
    let was_just_opened = |trace: &&&Trace| {
        let mut stays = evidence.plan.stays[trace.last().1].iter();
        stays.any(|stay| (stay.start..stay.start + JUST_OPENED).contains(&trace.at))
    };
    Some(json!({
        "saved": mean(&traces, |it| it.saved.unwrap_or_default())?,
        "reached_one": reached(0.0),
        "reached_half": reached(0.5),
        "reached_nine_tenths": reached(0.9),
        "reached_all": reached(1.0),
        "last_had_just_opened": traces.iter().filter(was_just_opened).count(),
        "machines_of_the_last": machines(evidence, span, traces.iter().map(|it| it.last().1)),
    }))
}

/// The same for the laptops that were opened in a span.
pub fn returns(evidence: &Evidence, span: &Range<Time>) -> Option<Value> {
    let mut returns = Vec::from_iter(evidence.returns.iter().filter(|it| span.contains(&it.at)));
    returns.sort_by_key(|it| Reverse(it.delay));
    returns.truncate(SLOWEST);
    Some(json!({
        "laptops": waits::describe(evidence, &returns)?,
        "machines": machines(evidence, span, returns.iter().map(|it| it.person)),
    }))
}

fn mean<T>(items: &[T], value: impl Fn(&T) -> Time) -> Option<u64> {
    items.iter().map(|it| u64::from(value(it))).sum::<u64>().checked_div(items.len() as u64)
}

/// The machines that have the most of these people, and what their cores were doing.
fn machines(
    evidence: &Evidence,
    span: &Range<Time>,
    people: impl Iterator<Item = Person>,
) -> Value {
    let mut counts = BTreeMap::<_, usize>::new();
    people.for_each(|it| *counts.entry(evidence.plan.machine_of(it)).or_default() += 1);
    let mut counts = Vec::from_iter(counts);
    counts.sort_by_key(|&(_, count)| Reverse(count));
    let describe = |(machine, count)| {
        let cores = waits::of_cores(evidence, span, |it| it == machine);
        json!({"machine": machine, "count": count, "cores": cores})
    };
    counts.into_iter().take(MACHINES).map(describe).collect()
}
