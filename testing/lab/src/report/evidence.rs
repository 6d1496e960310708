//! All the machines' records, and the delays that follow from them.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    path::PathBuf,
};

use anyhow::{Context, Result, ensure};

use crate::fleet::{
    Histogram, Person, Phase, Plan, Record, SECOND, Time,
    record::{self, CaughtUp, Footprint, Settled},
};

/// The records that match a pattern, each turned into a value.
macro_rules! matching {
    ($evidence:expr, $pattern:pat $(if $guard:expr)? => $value:expr) => {
        $evidence.records.iter().filter_map(|record| match record {
            $pattern $(if $guard)? => Some($value),
            _ => None,
        })
    };
}
pub(super) use matching;

/// When each of some things began, and how long it took at its slowest.
pub struct Delays(Vec<(Time, Time)>);

impl Delays {
    /// Takes the slowest for each thing, which is given with its beginning.
    fn slowest<Thing: Ord>(seen: impl Iterator<Item = ((Time, Thing), Time)>) -> Self {
        let mut slowest = BTreeMap::new();
        for (thing, delay) in seen {
            slowest.entry(thing).and_modify(|it| *it = delay.max(*it)).or_insert(delay);
        }
        Self(slowest.into_iter().map(|((at, _), delay)| (at, delay)).collect())
    }

    /// Those that began in a span.
    pub fn during(&self, span: &Range<Time>) -> Histogram {
        self.0.iter().filter(|(at, _)| span.contains(at)).map(|&(_, delay)| delay).collect()
    }
}

/// An edit that was followed to every collaborator who was online.
pub struct Trace {
    /// When it was due to be typed. The delays count from then.
    pub at: Time,
    pub dossier: usize,
    pub saved: Option<Time>,
    /// When it came to whom, in order. There is at least one.
    pub arrivals: Vec<(Time, Person)>,
}

impl Trace {
    pub fn last(&self) -> (Time, Person) {
        self.arrivals[self.arrivals.len() - 1]
    }
}

/// What some peers used in some time.
#[derive(Default)]
pub struct Usage {
    /// The time for which they ran, summed.
    pub peer_seconds: f64,
    pub processor_ms: f64,
    pub datagrams: f64,
}

pub struct Evidence {
    pub plan: Plan,
    /// Without the arrivals.
    pub records: Vec<Record>,
    /// Every arrival, by the second in which the edit was typed.
    arrivals: BTreeMap<Time, Histogram>,
    /// The edits that were acknowledged, each as its dossier and its number there.
    pub acknowledged: BTreeSet<(usize, usize)>,
    /// Until an edit was acknowledged.
    pub saves: Delays,
    /// Until a traced edit had reached every collaborator who was online. Where it never came, that is the
    /// time until the laptop closed or the run ended, which is the least that it took.
    pub spreads: Delays,
    /// Those edits, each with its arrivals.
    pub traces: Vec<Trace>,
    /// Their spreads, counted from when each was saved and not from when it was due to be typed.
    pub spreads_since_saved: Delays,
    /// Until they all enforced a revocation.
    pub removals: Delays,
    /// That least time for each edit and laptop to which it never came,
    pub missed_edits: Delays,
    /// and for each such removal.
    pub missed_removals: Delays,
    /// Until a laptop had caught up in all its dossiers.
    pub catch_ups: Delays,
    /// The slowest replica of each laptop, each time that it was opened.
    pub returns: Vec<CaughtUp>,
}

impl Evidence {
    pub fn read(files: &[PathBuf]) -> Result<Self> {
        let mut records = Vec::new();
        for file in files {
            records.extend(record::read(file)?);
        }
        Self::new(records)
    }

    fn new(records: Vec<Record>) -> Result<Self> {
        let mut beginnings = records.iter().filter_map(|record| match record {
            Record::Began { workload, machines, .. } => Some((workload, *machines)),
            _ => None,
        });
        let (workload, machines) = beginnings.next().context("no machine began")?;
        ensure!(beginnings.all(|it| it == (workload, machines)), "these are of several fleets");
        let plan = Plan::new(workload.clone(), machines)?;
        let typed = |dossier: usize, edit: usize| {
            let keystroke = plan.keystrokes.get(dossier).and_then(|edits| edits.get(edit));
            Ok::<_, anyhow::Error>((keystroke.context(OTHER_PLAN)?.at, (dossier, edit)))
        };
        let revoked = |removal: usize| {
            Ok::<_, anyhow::Error>((plan.removals.get(removal).context(OTHER_PLAN)?.at, removal))
        };
        let acknowledged = BTreeSet::from_iter(records.iter().filter_map(|record| match record {
            Record::Saved { dossier, edit, .. } => Some((*dossier, *edit)),
            _ => None,
        }));
        let mut traces = BTreeMap::<_, Vec<_>>::new();
        let (mut missed_edits, mut missed_removals) = (vec![], vec![]);
        let mut saves = vec![];
        let mut removals = vec![];
        let mut catch_ups = vec![];
        let (mut arrivals, mut others) = (BTreeMap::<_, Histogram>::new(), Vec::new());
        for record in records {
            match record {
                Record::Arrivals { second, delays } => {
                    arrivals.entry(second).or_default().merge(&delays);
                }
                Record::Arrival { dossier, edit, person, delay } => {
                    traces.entry(typed(dossier, edit)?).or_default().push((delay, person));
                }
                Record::Saved { dossier, edit, delay, .. } => {
                    saves.push((typed(dossier, edit)?, delay));
                }
                Record::Enforced { removal, delay, .. } => {
                    removals.push((revoked(removal)?, delay))
                }
                Record::NeverCame(mut lack) => {
                    lack.edits.retain(|&it| acknowledged.contains(&(lack.dossier, it)));
                    for &edit in &lack.edits {
                        let (at, which) = typed(lack.dossier, edit)?;
                        missed_edits.push((at, lack.at - at));
                        if plan.keystrokes[lack.dossier][edit].is_traced {
                            traces
                                .entry((at, which))
                                .or_default()
                                .push((lack.at - at, lack.person));
                        }
                    }
                    for &removal in &lack.removals {
                        let (at, which) = revoked(removal)?;
                        missed_removals.push((at, lack.at - at));
                        removals.push(((at, which), lack.at - at));
                    }
                    if !(lack.edits.is_empty() && lack.removals.is_empty()) {
                        others.push(Record::NeverCame(lack));
                    }
                }
                Record::CaughtUp(replica) => {
                    catch_ups.push(owed_only_saved(replica, &acknowledged))
                }
                other => others.push(other),
            }
        }
        let saved_after = BTreeMap::from_iter(saves.iter().copied());
        let traces = Vec::from_iter(traces.into_iter().map(|(edit, mut arrivals)| {
            arrivals.sort_unstable();
            let (at, (dossier, _)) = edit;
            Trace { at, dossier, saved: saved_after.get(&edit).copied(), arrivals }
        }));
        let since_saved =
            traces.iter().filter_map(|it| Some((it.at, it.last().0.saturating_sub(it.saved?))));
        catch_ups.sort_by_key(|it| (it.at, it.person, Reverse(it.delay)));
        catch_ups.dedup_by_key(|it| (it.at, it.person));
        Ok(Self {
            spreads_since_saved: Delays(since_saved.collect()),
            plan,
            records: others,
            arrivals,
            acknowledged,
            saves: Delays::slowest(saves.into_iter()),
            spreads: Delays(traces.iter().map(|it| (it.at, it.last().0)).collect()),
            traces,
            removals: Delays::slowest(removals.into_iter()),
            missed_edits: Delays(missed_edits),
            missed_removals: Delays(missed_removals),
            catch_ups: Delays(catch_ups.iter().map(|it| (it.at, it.delay)).collect()),
            returns: catch_ups,
        })
    }

    /// Every arrival of the edits that were typed in a span.
    pub fn arrivals(&self, span: &Range<Time>) -> Histogram {
        let seconds = span.start / SECOND..span.end / SECOND;
        let mut all = Histogram::default();
        self.arrivals.range(seconds).for_each(|(_, delays)| all.merge(delays));
        all
    }

    /// The replicas at the end of a quiet phase.
    pub fn settled(&self, phase: Phase) -> Vec<&Settled> {
        matching!(self, Record::Settled(it) if it.phase == phase => it).collect()
    }

    /// The dossiers whose members did not all have one digest then.
    pub fn forked(&self, phase: Phase) -> Vec<usize> {
        let mut digests = BTreeMap::<_, Vec<_>>::new();
        for replica in self.settled(phase) {
            digests.entry(replica.dossier).or_default().extend(&replica.digest);
        }
        digests.retain(|_, digests| digests.iter().any(|digest| *digest != digests[0]));
        digests.into_keys().collect()
    }

    /// The replicas that then had another digest than the commonest of their dossier.
    pub fn differing(&self, phase: Phase) -> Vec<&Settled> {
        let mut replicas = self.settled(phase);
        replicas.retain(|it| it.digest.is_some());
        replicas.sort_by_key(|it| (it.dossier, &it.digest));
        let mut differing = Vec::new();
        for dossier in replicas.chunk_by(|one, next| one.dossier == next.dossier) {
            let mut camps = Vec::from_iter(dossier.chunk_by(|one, next| one.digest == next.digest));
            camps.sort_by_key(|it| Reverse(it.len()));
            differing.extend(camps[1..].concat());
        }
        differing
    }

    /// When the first machine found the split healed, if there was one.
    pub fn healed_at(&self) -> Option<Time> {
        matching!(self, Record::Rejoined { at } => *at).min()
    }

    /// How many times a peer received each operation, on average, catching up included.
    pub fn copies(&self, during: Phase) -> Option<f64> {
        self.copies_among(during, |_| true)
    }

    /// The same, among the laptops that have been open all morning and so had nothing to catch up on.
    pub fn copies_in_step(&self, during: Phase) -> Option<f64> {
        let timetable = &self.plan.timetable;
        let morning = timetable.span(Phase::Morning).start..timetable.span(during).end;
        self.copies_among(during, |person| self.plan.is_open(person, morning.clone()))
    }

    fn copies_among(&self, during: Phase, is_counted: impl Fn(Person) -> bool) -> Option<f64> {
        let counts = matching!(self, Record::Copies { phase, person, new, duplicates, .. }
            if *phase == during && is_counted(*person) => (new, duplicates));
        let (new, duplicates) = counts.fold((0, 0), |sum, one| (sum.0 + one.0, sum.1 + one.1));
        (new > 0).then(|| (new + duplicates) as f64 / new as f64)
    }

    /// What the honest peers of all machines used during a span.
    pub fn usage(&self, span: &Range<Time>) -> Usage {
        let (mut total, mut last) = (Usage::default(), BTreeMap::new());
        for record in &self.records {
            let &Record::Usage { machine, at, peers, processor_ms, datagrams } = record else {
                continue;
            };
            let earlier = last.insert(machine, (at, processor_ms, datagrams));
            // After a power cut the count of processor time begins again.
            if let Some((was_at, was_ms, were_sent)) = earlier
                && (span.start <= was_at && at <= span.end)
            {
                total.peer_seconds += peers as f64 * f64::from(at - was_at) / f64::from(SECOND);
                total.processor_ms += processor_ms.saturating_sub(was_ms) as f64;
                total.datagrams += datagrams.saturating_sub(were_sent) as f64;
            }
        }
        total
    }

    /// The footprints that were taken during a span.
    pub fn footprints(&self, span: &Range<Time>) -> Vec<Footprint> {
        let taken = matching!(self, Record::Footprints { at, peers } if span.contains(at) => peers);
        taken.flatten().copied().collect()
    }

    /// The percentages of processors and of memory that machines were using during a span.
    pub fn load(&self, span: &Range<Time>) -> (Histogram, Histogram) {
        let gauges = Vec::from_iter(matching!(self,
            Record::Gauge { at, cores, memory, .. } if span.contains(at) => [cores.busy(), *memory]));
        let percent = |which: usize| gauges.iter().map(|it| (it[which] * 100.0) as u32).collect();
        (percent(0), percent(1))
    }
}

/// An edit whose author lost power before it was saved is owed to nobody, but a receiver cannot know that.
fn owed_only_saved(mut replica: CaughtUp, acknowledged: &BTreeSet<(usize, usize)>) -> CaughtUp {
    let is_saved = |&edit: &usize| acknowledged.contains(&(replica.dossier, edit));
    if let Some(had_history) = replica.had_history
        && !replica.lacked.is_empty()
        && !replica.lacked.iter().any(is_saved)
    {
        replica.delay = replica.last_edit.map_or(had_history, |(shown, _)| shown.max(had_history));
        replica.was_closed_first = false;
    }
    replica
}

const OTHER_PLAN: &str = "the records were made by a version of the lab with another plan";
