//! Where the time of a phase went: for the laptops that returned in it, and for the machines.

use std::{cmp::Reverse, collections::BTreeMap, ops::Range};

use serde_json::{Map, Value, json};

use super::evidence::{Evidence, matching};
use crate::fleet::{CORE_STATES, Record, Spent, Time, record::CaughtUp};

/// The laptops after this share of them are the tail.
const HEAD: f64 = 0.9;

/// The laptops that were opened in a span, each by its slowest dossier: the first nine tenths, and the tail.
pub fn of_returns(evidence: &Evidence, span: &Range<Time>) -> Option<Value> {
    let mut returns = Vec::from_iter(evidence.returns.iter().filter(|it| span.contains(&it.at)));
    returns.sort_by_key(|it| it.delay);
    let (head, tail) = returns.split_at((returns.len() as f64 * HEAD).ceil() as usize);
    Some(json!({"first_nine_tenths": describe(evidence, head)?, "tail": describe(evidence, tail)}))
}

/// The percentage of some machines' time that went to each state in a span.
pub fn of_cores(
    evidence: &Evidence,
    span: &Range<Time>,
    is_chosen: impl Fn(usize) -> bool,
) -> Value {
    let gauges = Vec::from_iter(matching!(evidence, Record::Gauge { machine, at, cores, .. }
            if span.contains(at) && is_chosen(*machine) => cores.0));
    let total = gauges.iter().flatten().sum::<u64>().max(1);
    let percent = |state: usize| 100 * gauges.iter().map(|it| it[state]).sum::<u64>() / total;
    let states = CORE_STATES.iter().enumerate();
    Map::from_iter(states.map(|(state, &name)| (name.into(), percent(state).into()))).into()
}

/// Times are means, in milliseconds.
pub fn describe(evidence: &Evidence, returns: &[&CaughtUp]) -> Option<Value> {
    let (plan, count) = (&evidence.plan, returns.len() as u64);
    if returns.is_empty() {
        return None;
    }
    let mean =
        |value: &dyn Fn(&CaughtUp) -> u64| returns.iter().map(|it| value(it)).sum::<u64>() / count;
    let online = |it: &CaughtUp| {
        let members = plan.cast.dossiers[it.dossier].members.iter();
        members
            .filter(|&&other| other != it.person && plan.is_open(other, it.at..it.at + 1))
            .count()
    };
    let mut by_machine = BTreeMap::<_, u64>::new();
    returns.iter().for_each(|it| *by_machine.entry(plan.machine_of(it.person)).or_default() += 1);
    let mut by_machine = Vec::from_iter(by_machine.into_values());
    by_machine.sort_by_key(|&count| Reverse(count));
    let on_fullest = by_machine.iter().take(plan.machines.div_ceil(10)).sum::<u64>();
    Some(json!({
        "laptops": count,
        "api_answers": mean(&|it| it.ready.into()),
        "text_is_read": mean(&|it| it.loaded.into()),
        "caught_up": mean(&|it| it.delay.into()),
        "processor_time": mean(&|it| it.spent.computing.into()),
        "percent_once_it_answers": shares(returns),
        "operations_of_its_dossiers": mean(&|it| {
            let dossiers = plan.cast.dossiers_of[it.person].iter();
            dossiers.map(|&dossier| plan.cast.dossiers[dossier].operations as u64).sum()
        }),
        "with_no_colleague_online": returns.iter().filter(|it| online(it) == 0).count(),
        "closed_first": returns.iter().filter(|it| it.was_closed_first).count(),
        "percent_on_a_tenth_of_the_machines": 100 * on_fullest / count,
    }))
}

/// The time in which a thread could run is divided as the threads' own is, between running and queueing.
fn shares(returns: &[&CaughtUp]) -> Value {
    let sum =
        |part: fn(&Spent) -> Time| returns.iter().map(|it| f64::from(part(&it.spent))).sum::<f64>();
    let (runnable, disk, asleep) = (sum(|it| it.runnable), sum(|it| it.disk), sum(|it| it.asleep));
    let computing = runnable * sum(|it| it.computing) / sum(|it| it.computing + it.queued).max(1.0);
    let percent = |time: f64| (100.0 * time / (runnable + disk + asleep).max(1.0)).round();
    json!({
        "computing": percent(computing),
        "waiting_for_a_core": percent(runnable - computing),
        "on_disk": percent(disk),
        "waiting_for_others": percent(asleep),
    })
}
