//! A bad Monday morning, phase by phase.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::Workload;

/// Milliseconds since the start that all machines were given.
pub type Time = u32;

/// A second.
pub const SECOND: Time = 1000;
/// The peak has this many times the ordinary traffic.
const PEAK: f64 = 10.0;
/// At the peak, traffic doubles for this long at the start of each period.
const BURST: Time = 2 * SECOND;
const BURST_PERIOD: Time = 10 * SECOND;
/// However short the run, the fleet has this long to fall quiet before it is audited.
const LEAST_DRAIN: Time = 15 * SECOND;

/// A stretch of the morning.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Phase {
    /// Seven laptops in ten start, and find partners.
    Waking,
    /// Ordinary traffic. Laptops come and go, adversaries attack, and editors are removed.
    Morning,
    /// The same at ten times the traffic, with bursts.
    Peak,
    /// Editors are removed while a third of the laptops pass nothing on.
    Withheld,
    /// At the peak, a tenth of the machines lose power.
    Outage,
    /// The first third of the machines is cut off, and admins duel across the split.
    Split,
    /// The split heals, and nobody types.
    Healing,
    /// Every closed laptop is opened at once.
    Rush,
    /// With everyone online, this many times the peak's traffic.
    Ramp(u32),
    /// Nobody types. Then every replica is audited.
    Drain,
}

impl std::fmt::Display for Phase {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self {
            Self::Ramp(times) => write!(formatter, "×{times}"),
            other => formatter.write_str(&format!("{other:?}").to_lowercase()),
        }
    }
}

/// When each phase is.
#[derive(Clone, Debug)]
pub struct Timetable {
    phases: Vec<(Phase, Range<Time>)>,
}

impl Timetable {
    /// Lays the phases end to end.
    pub fn new(&Workload { waking_s, morning_s, pace, ref ramp, .. }: &Workload) -> Self {
        use Phase::*;
        let before =
            [(Waking, waking_s), (Morning, morning_s), (Peak, 30), (Withheld, 10), (Outage, 30)];
        let after = [(Split, 20), (Healing, 20), (Rush, 30)];
        let steps = ramp.iter().map(|&times| (Ramp(times), 10));
        let (mut phases, mut end) = (Vec::new(), 0);
        for (phase, seconds) in before.into_iter().chain(after).chain(steps).chain([(Drain, 30)]) {
            let least = if phase == Drain { LEAST_DRAIN } else { 1 };
            let length = least.max((f64::from(seconds * SECOND) * pace) as Time);
            phases.push((phase, end..end + length));
            end += length;
        }
        Self { phases }
    }

    /// Every phase, in order.
    pub fn phases(&self) -> &[(Phase, Range<Time>)] {
        &self.phases
    }

    /// When a phase is.
    pub fn span(&self, phase: Phase) -> Range<Time> {
        let found = self.phases.iter().find(|(other, _)| *other == phase);
        found.map_or(0..0, |(_, span)| span.clone())
    }

    /// The moment that is this far through a phase.
    pub fn within(&self, phase: Phase, fraction: f64) -> Time {
        let span = self.span(phase);
        span.start + (span.len() as f64 * fraction) as Time
    }

    /// The phase of a moment.
    pub fn phase_at(&self, time: Time) -> Phase {
        let found = self.phases.iter().find(|(_, span)| span.contains(&time));
        found.map_or(Phase::Drain, |&(phase, _)| phase)
    }

    /// When the audit begins.
    pub fn audit(&self) -> Time {
        self.span(Phase::Drain).end
    }

    /// While laptops come and go, and adversaries attack.
    pub fn bustle(&self) -> Range<Time> {
        self.span(Phase::Morning).start..self.span(Phase::Peak).end
    }

    /// While the withholders are frozen: less time than it takes anyone to notice their silence.
    pub fn freeze(&self) -> Range<Time> {
        self.within(Phase::Withheld, 0.3)..self.within(Phase::Withheld, 0.7)
    }

    /// While the struck laptops are down. A real power cut should come shortly before.
    pub fn blackout(&self) -> Range<Time> {
        self.within(Phase::Outage, 0.35)..self.within(Phase::Outage, 0.5)
    }

    /// The traffic at a moment, as a multiple of the ordinary.
    pub fn intensity(&self, time: Time) -> f64 {
        match self.phase_at(time) {
            Phase::Waking | Phase::Healing | Phase::Drain => 0.0,
            Phase::Morning | Phase::Withheld | Phase::Split | Phase::Rush => 1.0,
            Phase::Peak if time % BURST_PERIOD < BURST => 2.0 * PEAK,
            Phase::Peak | Phase::Outage => PEAK,
            Phase::Ramp(times) => f64::from(times) * PEAK,
        }
    }
}
