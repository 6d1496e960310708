//! One program at two scales, and how the cost of each stage grows between them.

use std::ops::Range;

use anyhow::Result;
use serde::Serialize;

use crate::{
    Cost, Program,
    engine::{self, Costs},
    history::History,
    routes, victim,
};

/// How many times larger the second scale is.
const GROWTH: usize = 4;
/// By how much the history must then grow. Otherwise its parts grew at different rates, and a stage
/// that is linear in the faster part would seem to be worse.
const PROPORTIONATE: Range<f64> = 3.2..4.6;
/// The most that one editor can have accepted at once, to which costs are projected.
const QUOTA: f64 = (128 << 20) as f64;
/// A request costs about this much whatever the history. It is added to both costs before they are
/// compared, so that the growth of next to nothing does not look like a finding.
const FLOOR_STEPS: f64 = 20_000.0;
const FLOOR_NS: f64 = 5e6;

/// Which stages a trial includes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    /// All but serving, whose steps depend on the timing of packets.
    Local,
    /// All.
    Network,
}

/// What a program cost.
pub struct Trial {
    small: Sample,
    large: Sample,
}

struct Sample {
    size: u64,
    sent_bytes: u64,
    costs: Costs,
    is_partly_set_aside: bool,
}

/// What one stage cost. Rates are for each byte by which the history grew, so they leave out what
/// a request costs anyway. Unless they say otherwise, those are the bytes that authors are charged.
#[derive(Clone, Debug, Serialize)]
pub struct Finding {
    /// Its name.
    pub stage: String,
    /// The power of the history's size by which its steps grow: 1 is linear, and 2 quadratic.
    pub exponent: f64,
    /// Its steps at the larger scale.
    pub steps: u64,
    /// Its processor time at the larger scale.
    pub ms: f64,
    /// Steps for each byte.
    pub steps_per_byte: f64,
    /// Processor time for each byte.
    pub ns_per_byte: f64,
    /// Processor time for each byte of the packs, before compression.
    pub ns_per_sent_byte: f64,
    /// Memory for each byte.
    pub memory_per_byte: f64,
    /// The seconds that it would take at a whole quota, if it went on growing in the same way.
    pub projected_s: f64,
}

impl Finding {
    /// Whether the stage runs on the dossier's thread, so that the user's next save waits for it.
    pub fn holds_up_saves(&self) -> bool {
        self.stage.ends_with(victim::BLOCKING)
    }

    /// Whether the stage runs on the dossier's thread, and has no need to take longer for a larger
    /// dossier.
    pub fn must_be_brief(&self) -> bool {
        self.holds_up_saves() && !routes::is_large_save(&self.stage)
    }
}

impl Trial {
    /// Runs a program at `scale` and at four times that, unless it is too large or its size does not
    /// follow the scale.
    pub fn run(program: &Program, scale: usize, reach: Reach) -> Result<Option<Self>> {
        let Some(large) = History::of(program, scale * GROWTH)? else { return Ok(None) };
        let Some(small) = History::of(program, scale)? else { return Ok(None) };
        if !PROPORTIONATE.contains(&(large.size() as f64 / small.size() as f64)) {
            return Ok(None);
        }
        let (small, large) = (Sample::of(&small, reach)?, Sample::of(&large, reach)?);
        // A peer sets junk aside only past some size, and some requests must then read it back. That
        // is a step in their cost rather than growth, so both scales must be on one side of it.
        if small.is_partly_set_aside != large.is_partly_set_aside {
            return Self::run(program, scale * GROWTH, reach);
        }
        Ok(Some(Self { small, large }))
    }

    /// The size of the larger history.
    pub fn size(&self) -> u64 {
        self.large.size
    }

    /// One for each stage.
    pub fn findings(&self) -> impl Iterator<Item = Finding> {
        let stages = self.small.costs.iter().zip(self.large.costs.values());
        stages.map(|((stage, &small), &large)| self.finding(stage, [small, large]))
    }

    fn finding(&self, stage: &str, costs: [Cost; 2]) -> Finding {
        let sizes = [self.small.size, self.large.size].map(|it| it as f64);
        let sent = [self.small.sent_bytes, self.large.sent_bytes].map(|it| it as f64);
        let steps = costs.map(|cost| cost.steps as f64);
        let times = costs.map(|cost| cost.time.as_nanos() as f64);
        let rate = |of: [f64; 2], by: [f64; 2]| (of[1] - of[0]).max(0.0) / (by[1] - by[0]);
        let exponent = |of: [f64; 2], floor: f64| {
            ((of[1] + floor) / (of[0] + floor)).ln() / (sizes[1] / sizes[0]).ln()
        };
        // Some loops are over tables that count no steps, and only time shows those.
        let steepest = exponent(steps, FLOOR_STEPS).max(exponent(times, FLOOR_NS)).clamp(1.0, 3.0);
        Finding {
            stage: stage.into(),
            exponent: exponent(steps, FLOOR_STEPS),
            steps: costs[1].steps,
            ms: times[1] / 1e6,
            steps_per_byte: rate(steps, sizes),
            ns_per_byte: rate(times, sizes),
            ns_per_sent_byte: rate(times, sent),
            memory_per_byte: rate(costs.map(|cost| cost.peak_bytes as f64), sizes),
            projected_s: rate(times, sizes) * sizes[1] * (QUOTA / sizes[1]).powf(steepest) / 1e9,
        }
    }
}

impl Sample {
    fn of(history: &History, reach: Reach) -> Result<Self> {
        let mut costs = engine::measure_stages(history)?;
        let (peers_costs, is_partly_set_aside) = victim::measure_stages(history, reach)?;
        costs.extend(peers_costs);
        Ok(Self {
            size: history.size(),
            sent_bytes: history.sent_bytes(),
            costs,
            is_partly_set_aside,
        })
    }
}
