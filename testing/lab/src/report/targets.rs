//! How fast the fleet is meant to be.

use serde::Serialize;

use super::evidence::{Delays, Evidence};
use crate::fleet::{Phase, Time};

/// One target, and what was measured. With no measurement, it is neither met nor missed.
#[derive(Serialize)]
pub struct Outcome {
    target: String,
    limit: f64,
    measured: Option<f64>,
    met: Option<bool>,
}

pub fn judge(evidence: &Evidence) -> Vec<Outcome> {
    let mut outcomes = Vec::new();
    let mut aim = |target: &str, phase: Phase, limit: f64, measured: Option<f64>| {
        let target = format!("{phase}: {target}");
        let met = measured.map(|it| it <= limit);
        outcomes.push(Outcome { target, limit, measured, met });
    };
    let quantile = |delays: &Delays, phase, share| {
        delays.during(&evidence.plan.timetable.span(phase)).quantile(share).map(seconds)
    };
    let Evidence { spreads, removals, catch_ups, .. } = evidence;
    for phase in [Phase::Morning, Phase::Peak] {
        aim("an edit reaches all, p99 s", phase, 1.0, quantile(spreads, phase, 0.99));
        aim("all enforce a revocation, p99 s", phase, 1.0, quantile(removals, phase, 0.99));
        aim("a laptop catches up, p99 s", phase, 2.0, quantile(catch_ups, phase, 0.99));
        aim("a laptop catches up, worst s", phase, 10.0, quantile(catch_ups, phase, 1.0));
        aim("copies of an edit", phase, 2.0, evidence.copies(phase));
    }
    let phase = Phase::Withheld;
    aim("all enforce a revocation, p99 s", phase, 3.0, quantile(removals, phase, 0.99));
    aim("one digest a dossier, s", Phase::Healing, 10.0, convergence(evidence));
    aim("every laptop has caught up, s", Phase::Rush, 30.0, quantile(catch_ups, Phase::Rush, 1.0));
    outcomes
}

/// From the healing of the split to the last change of any replica; for ever if they then differed.
fn convergence(evidence: &Evidence) -> Option<f64> {
    let last_change = evidence.settled(Phase::Healing).iter().map(|it| it.changed_at).max()?;
    let taken = seconds(last_change.saturating_sub(evidence.healed_at()?));
    Some(if evidence.forked(Phase::Healing).is_empty() { taken } else { f64::INFINITY })
}

pub fn seconds(time: Time) -> f64 {
    f64::from(time) / 1000.0
}
