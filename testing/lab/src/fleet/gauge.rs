//! How busy a machine and its peers are, as Linux counts it. Elsewhere nothing is recorded.

use std::{collections::BTreeMap, fs};

use anyhow::Result;
use tideline_harness::{Memory, size_of_files};

use super::{CoreTimes, Machine, Person, Phase, Record, SECOND, Time, record::Footprint};

const INTERVAL: Time = 2 * SECOND;
/// Footprints are dearer to take, so a run of any length has at most about this many.
const FOOTPRINTS: Time = 120;
/// The unit of time in `/proc`.
const TICK_MS: u64 = 10;
/// The places in `/proc/PID/stat`, after the name, of a process's own time and its ended children's.
const OWN_TIME: usize = 11;
const CHILDRENS_TIME: usize = 13;

/// Records the machine's load, and the arrivals counted meanwhile, until the audit.
pub fn measure(machine: &Machine) -> Result<()> {
    let timetable = &machine.plan.timetable;
    let footprint_interval = (timetable.audit() / FOOTPRINTS).next_multiple_of(INTERVAL);
    let mut earlier = None;
    while machine.now() < timetable.audit() {
        let at = (machine.now() + 1).next_multiple_of(INTERVAL);
        machine.sleep_until(at);
        machine.record_arrivals();
        let (Some(now), Some(memory)) = (CoreTimes::now(), memory_share()) else { continue };
        if let Some(cores) = earlier.replace(now).map(|earlier| now.since(earlier)) {
            machine.recorder.write(&Record::Gauge { machine: machine.index, at, cores, memory });
        }
        let running = machine.running().clone();
        usage(machine, &running, at).inspect(|record| machine.recorder.write(record));
        if at.is_multiple_of(footprint_interval) && at >= timetable.span(Phase::Morning).start {
            record_footprints(machine, &running, at);
        }
    }
    Ok(())
}

fn usage(machine: &Machine, running: &BTreeMap<Person, u32>, at: Time) -> Option<Record> {
    let ended_ms = time_ms("self", CHILDRENS_TIME)?;
    let processor_ms = ended_ms + running.values().copied().filter_map(processor_ms).sum::<u64>();
    let (peers, datagrams) = (running.len(), datagrams_sent()?);
    Some(Record::Usage { machine: machine.index, at, peers, processor_ms, datagrams })
}

/// Only a laptop that stays open while the others come and go can show a slow leak.
fn record_footprints(machine: &Machine, running: &BTreeMap<Person, u32>, at: Time) {
    let plan = &machine.plan;
    let is_steady = |(person, _): &(&Person, _)| plan.is_open(**person, plan.timetable.bustle());
    let footprints = running.iter().filter(is_steady).filter_map(|(&person, &process_id)| {
        let entries = |folder| fs::read_dir(format!("/proc/{process_id}/{folder}")).ok();
        let files = entries("fd")?.filter_map(|entry| fs::read_link(entry.ok()?.path()).ok());
        Some(Footprint {
            resident_bytes: Memory::of(process_id)?.resident_bytes,
            disk_bytes: size_of_files(&machine.homes.join(person.to_string())),
            threads: entries("task")?.count() as u64,
            sockets: files.filter(|it| it.to_string_lossy().starts_with("socket:")).count() as u64,
        })
    });
    machine.recorder.write(&Record::Footprints { at, peers: footprints.collect() });
}

/// The processor time that a process has used.
pub fn processor_ms(process_id: u32) -> Option<u64> {
    time_ms(&process_id.to_string(), OWN_TIME)
}

fn time_ms(process: &str, place: usize) -> Option<u64> {
    let stat = fs::read_to_string(format!("/proc/{process}/stat")).ok()?;
    let user_and_system = stat_fields(&stat)?.skip(place).take(2);
    user_and_system.map(|ticks| Some(ticks.parse::<u64>().ok()? * TICK_MS)).sum()
}

/// The fields of a process's or a thread's `stat` that follow its name.
pub fn stat_fields(stat: &str) -> Option<impl Iterator<Item = &str>> {
    Some(stat.rsplit_once(')')?.1.split_whitespace())
}

/// How many UDP datagrams all programs on the machine have sent.
fn datagrams_sent() -> Option<u64> {
    let counters = fs::read_to_string("/proc/net/snmp").ok()?;
    let mut rows = counters.lines().filter(|it| it.starts_with("Udp:")).map(str::split_whitespace);
    let mut columns = rows.next()?.zip(rows.next()?);
    columns.find(|&(name, _)| name == "OutDatagrams")?.1.parse().ok()
}

fn memory_share() -> Option<f64> {
    let info = fs::read_to_string("/proc/meminfo").ok()?;
    let field = |name| info.split_once(name)?.1.split_whitespace().next()?.parse::<f64>().ok();
    Some(1.0 - field("MemAvailable:")? / field("MemTotal:")?)
}
