//! What was run, and what was measured in each phase.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use serde_json::{Value, json};

use super::{
    evidence::{Evidence, matching},
    slowest, waits,
};
use crate::fleet::{Histogram, Phase, Record, SAMPLE, SECOND, Time, record::Settled};

/// The most replicas whose state is shown for one phase.
const EXAMPLES: usize = 12;

/// The size of the fleet, as it was counted at the end.
pub fn of_fleet(evidence: &Evidence) -> Value {
    let (plan, replicas) = (&evidence.plan, evidence.settled(Phase::Drain));
    let distinct = BTreeMap::from_iter(replicas.iter().map(|it| (it.dossier, it.operations)));
    let attacks = Vec::from_iter(
        matching!(evidence, Record::Attacked { delivered_items, .. } => *delivered_items),
    );
    let beginnings = matching!(evidence, Record::Began { .. } => ()).count();
    json!({
        "fleet": plan.workload,
        "machines": plan.machines,
        "machines_restarted": beginnings.saturating_sub(plan.machines),
        "machines_rejoined": matching!(evidence, Record::Rejoined { .. } => ()).count(),
        "replicas": replicas.len(),
        "operations": distinct.values().sum::<u64>(),
        "operations_in_all_replicas": replicas.iter().map(|it| it.operations).sum::<u64>(),
        "most_dossiers_of_a_person": plan.cast.dossiers_of.iter().map(Vec::len).max(),
        "revocations": plan.removals.len(),
        "adversaries": attacks.len(),
        "hostile_items": attacks.iter().sum::<u64>(),
        "replicas_that_lacked_something_at_the_end":
            matching!(evidence, Record::NeverCame(it) if it.at >= plan.timetable.audit() => ()).count(),
        "yardstick": yardstick(evidence),
    })
}

/// Delays are in milliseconds, and loads in percent of a machine.
pub fn of_phase(evidence: &Evidence, phase: Phase) -> Value {
    let span = evidence.plan.timetable.span(phase);
    let saves = evidence.saves.during(&span);
    let (processors, memory) = evidence.load(&span);
    let (usage, arrivals) = (evidence.usage(&span), evidence.arrivals(&span));
    let crowded = evidence.plan.places.iter().filter(|it| !it.is_roomy);
    let crowded = BTreeSet::from_iter(crowded.map(|it| it.machine));
    json!({
        "phase": phase.to_string(),
        "edits_a_minute": saves.total() * u64::from(60 * SECOND) / span.len() as u64,
        "saved": spread(&saves),
        "reached_one": spread(&arrivals),
        "reached_all": spread(&evidence.spreads.during(&span)),
        "reached_all_since_saved": spread(&evidence.spreads_since_saved.during(&span)),
        "enforced_by_all": spread(&evidence.removals.during(&span)),
        "never_came": {
            "edits": spread(&evidence.missed_edits.during(&span)),
            "removals": spread(&evidence.missed_removals.during(&span)),
        },
        "differing": differing(evidence, phase),
        "caught_up": spread(&evidence.catch_ups.during(&span)),
        "returns": waits::of_returns(evidence, &span),
        "slowest_edits": slowest::edits(evidence, &span),
        "slowest_returns": slowest::returns(evidence, &span),
        "roomy": roomy(evidence, &span),
        "never_saved": never_saved(evidence, &span),
        "awaiting_hubs": matching!(evidence,
            Record::Copies { phase: it, awaits_hubs: true, .. } if *it == phase => ()).count(),
        "copies": evidence.copies(phase),
        "copies_in_step": evidence.copies_in_step(phase),
        "processor_ms_a_delivery": usage.processor_ms / arrivals.total() as f64,
        "percent_of_a_core_a_peer": usage.processor_ms / usage.peer_seconds / 10.0,
        "datagrams_a_second_a_peer": usage.datagrams / usage.peer_seconds,
        "processors": spread(&processors),
        "cores": waits::of_cores(evidence, &span, |it| crowded.contains(&it)),
        "memory": spread(&memory),
        "network": network(evidence, phase),
    })
}

/// How the dossier fared whose members had the roomy machines.
fn roomy(evidence: &Evidence, span: &Range<Time>) -> Option<Value> {
    let plan = Some(&evidence.plan).filter(|it| it.workload.roomy > 0)?;
    let edits = evidence.traces.iter().filter(|it| it.dossier == SAMPLE && span.contains(&it.at));
    let returns = evidence.returns.iter();
    let returns = Vec::from_iter(
        returns.filter(|it| plan.places[it.person].is_roomy && span.contains(&it.at)),
    );
    Some(json!({
        "reached_all": spread(&edits.map(|it| it.last().0).collect()),
        "caught_up": spread(&returns.iter().map(|it| it.delay).collect()),
        "returns": waits::describe(evidence, &returns),
    }))
}

/// The edits that should have been saved, and whose authors had no answer.
fn never_saved(evidence: &Evidence, span: &Range<Time>) -> usize {
    let dossiers = evidence.plan.keystrokes.iter().enumerate();
    let edits = dossiers.flat_map(|(dossier, edits)| {
        (0..).zip(edits).map(move |(number, edit)| ((dossier, number), edit))
    });
    let due = edits.filter(|(_, edit)| edit.is_timed && span.contains(&edit.at));
    due.filter(|(which, _)| !evidence.acknowledged.contains(which)).count()
}

/// The replicas that were out of step at the end of a quiet phase.
fn differing(evidence: &Evidence, phase: Phase) -> Option<Value> {
    let replicas = Some(evidence.differing(phase)).filter(|it| !it.is_empty())?;
    let end = evidence.plan.timetable.span(phase).end;
    let (late, in_time): (Vec<_>, Vec<_>) = replicas.iter().partition(|it| it.at > end);
    let dossiers = BTreeSet::from_iter(in_time.iter().map(|it: &&Settled| it.dossier));
    Some(json!({
        "answered_after_the_phase": late.len(),
        "dossiers_of_the_others": dossiers.len(),
        "dossiers": evidence.forked(phase).len(),
        "replicas": replicas.len(),
        "awaiting_hubs": replicas.iter().filter(|it| it.state.awaits_hubs).count(),
        "examples": Vec::from_iter(replicas.iter().step_by(replicas.len().div_ceil(EXAMPLES))),
    }))
}

fn spread(values: &Histogram) -> Option<Value> {
    let [p50, p90, p99, max] = [0.5, 0.9, 0.99, 1.0].map(|share| values.quantile(share));
    Some(json!({"count": values.total(), "p50": p50?, "p90": p90, "p99": p99, "max": max}))
}

fn network(evidence: &Evidence, during: Phase) -> Value {
    let (mut calls, mut answers, mut worst_gap) = (0, Histogram::default(), 0);
    for record in &evidence.records {
        if let Record::Echoes { phase, sent, round_trips, clock_gap } = record
            && *phase == during
        {
            answers.merge(round_trips);
            calls += sent;
            worst_gap = worst_gap.max(*clock_gap);
        }
    }
    json!({"calls": calls, "round_trip": spread(&answers), "worst_clock_gap": worst_gap})
}

/// What one of the yardstick's peers used during the bustle, on average.
fn yardstick(evidence: &Evidence) -> Value {
    let mut readings = BTreeMap::<_, Vec<_>>::new();
    for record in &evidence.records {
        if let &Record::Cost { person, at, processor_ms, resident_bytes, sent_bytes } = record {
            let reading = [at.into(), processor_ms, sent_bytes, resident_bytes];
            readings.entry(person).or_default().push(reading.map(|value| value as f64));
        }
    }
    let costs = Vec::from_iter(readings.values().filter_map(|readings| {
        let [first, last] = readings[..] else { return None };
        let rate = |which: usize| (last[which] - first[which]) / (last[0] - first[0]);
        Some([100.0 * rate(1), rate(2), last[3] / 1e6])
    }));
    let mean = |which: usize| costs.iter().map(|it| it[which]).sum::<f64>() / costs.len() as f64;
    json!({"percent_of_a_core": mean(0), "sent_kb_a_second": mean(1), "resident_mb": mean(2)})
}
