//! How busy a machine and a process are, as Linux counts it. Elsewhere nothing is recorded.

use std::fs;

use anyhow::Result;

use super::{Machine, Record, SECOND, Time};

const INTERVAL: Time = 2 * SECOND;
/// The unit of time in `/proc`.
const TICK_MS: u64 = 10;

/// Records the machine's load, and the arrivals counted meanwhile, until the audit.
pub fn measure(machine: &Machine) -> Result<()> {
    let mut earlier = None;
    while machine.now() < machine.plan.timetable.audit() {
        let at = (machine.now() + 1).next_multiple_of(INTERVAL);
        machine.sleep_until(at);
        machine.record_arrivals();
        let (Some((busy, total)), Some(memory)) = (ticks(), memory_share()) else { continue };
        if let Some((was_busy, was_total)) = earlier.replace((busy, total)) {
            let processors = (busy - was_busy) / f64::max(total - was_total, 1.0);
            machine.recorder.write(&Record::Gauge { at, processors, memory });
        }
    }
    Ok(())
}

/// The processor time that a process has used.
pub fn processor_ms(process_id: u32) -> Option<u64> {
    let stat = fs::read_to_string(format!("/proc/{process_id}/stat")).ok()?;
    let user_and_system = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    user_and_system.map(|ticks| Some(ticks.parse::<u64>().ok()? * TICK_MS)).sum()
}

/// The time that the processors have been busy, and the time in all.
fn ticks() -> Option<(f64, f64)> {
    let stat = fs::read_to_string("/proc/stat").ok()?;
    let fields = stat.split_whitespace().skip(1).take(8).map(|field| field.parse().ok());
    let fields: Vec<f64> = fields.collect::<Option<_>>()?;
    let total = fields.iter().sum::<f64>();
    let idle = fields.get(3..5)?.iter().sum::<f64>();
    Some((total - idle, total))
}

fn memory_share() -> Option<f64> {
    let info = fs::read_to_string("/proc/meminfo").ok()?;
    let field = |name| info.split_once(name)?.1.split_whitespace().next()?.parse::<f64>().ok();
    Some(1.0 - field("MemAvailable:")? / field("MemTotal:")?)
}
