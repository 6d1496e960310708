//! Where a dossier's thread spends its time. `TIDELINE_LOG=tideline_node::dossier::timesheet=debug` logs
//! it every few seconds: for each kind of work how often it was done, and its milliseconds by the clock
//! and on the processor.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    time::{Duration, Instant},
};

use cpu_time::ThreadTime;

const PERIOD: Duration = Duration::from_secs(5);

struct Sheet {
    since: Instant,
    /// The work in hand, and when it began.
    current: (&'static str, Instant, ThreadTime),
    spent: BTreeMap<&'static str, (u32, Duration, Duration)>,
}

thread_local! {
    static SHEET: RefCell<Sheet> = RefCell::new(Sheet {
        since: Instant::now(),
        current: ("load", Instant::now(), ThreadTime::now()),
        spent: BTreeMap::new(),
    });
}

/// Says what the thread does from now on, and returns what it was doing.
pub(crate) fn turn_to(kind: &'static str) -> &'static str {
    if !tracing::enabled!(tracing::Level::DEBUG) {
        return kind;
    }
    SHEET.with_borrow_mut(|sheet| {
        let (last, began, ran_from) =
            std::mem::replace(&mut sheet.current, (kind, Instant::now(), ThreadTime::now()));
        sheet.spent.entry(kind).or_default().0 += 1;
        let (_, clock, processor) = sheet.spent.entry(last).or_default();
        (*clock, *processor) = (*clock + began.elapsed(), *processor + ran_from.elapsed());
        if sheet.since.elapsed() >= PERIOD {
            let spent = std::mem::take(&mut sheet.spent).into_iter();
            let entries = Vec::from_iter(spent.map(|(kind, (times, clock, processor))| {
                format!("{kind}={times}/{}/{:.1}", clock.as_millis(), processor.as_secs_f64() * 1e3)
            }));
            tracing::debug!("{}", entries.join(" "));
            sheet.since = Instant::now();
        }
        last
    })
}

/// Books `work` apart from what it is a part of.
pub(crate) fn apart<T>(kind: &'static str, work: impl FnOnce() -> T) -> T {
    let whole = turn_to(kind);
    let outcome = work();
    turn_to(whole);
    outcome
}

/// Logs that the thread has fallen [behind](crate::strain::Arrears), or has caught up.
pub(super) fn note_behind(is_behind: bool) {
    tracing::debug!(is_behind);
}
