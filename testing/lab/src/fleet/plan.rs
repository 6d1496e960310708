//! Everything that anyone will do, and when. Each machine works out the same plan from the seed, so
//! a receiver knows when an edit was typed without being told, and a slow fleet cannot slow its load.

use std::{collections::BTreeSet, ops::Range};

use anyhow::{Result, ensure};
use rand::{
    Rng, SeedableRng,
    distr::weighted::WeightedIndex,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;

use super::{
    Cast, Person, Phase, SECOND, Time, Timetable, Workload,
    places::{self, Place},
};
use crate::world::zipf;

/// The share of laptops that are closed, and the share that opens each second as others close.
const CLOSED: f64 = 0.3;
const TURNOVER: f64 = 0.0025;
/// The Zipf exponent of traffic over dossiers.
pub const DOSSIER_SKEW: f64 = 1.0;
/// That over a dossier's members.
pub const AUTHOR_SKEW: f64 = 1.1;
/// An author's laptop is open for this long on each side of an edit that is timed.
const MARGIN: Time = 3 * SECOND;
/// About this many edits a second are followed to every collaborator.
const TRACED_PER_SECOND: f64 = 40.0;
/// The full dossiers have duels, and one in this many of the others.
const DOSSIERS_PER_DUEL: usize = 10;
/// Someone who is being removed types at these moments around it.
const LAST_WORDS: [i32; 5] = [-200, -50, 0, 50, 200];
/// The characters that number a dossier's edits. Neither prose nor attacks use them.
const NUMBERING: Range<u32> = 0x1_0000..0x4_0000;

/// One edit, which inserts one character.
#[derive(Clone, Copy, Debug)]
pub struct Keystroke {
    /// When.
    pub at: Time,
    /// By whom.
    pub author: Person,
    /// Whether it must be saved and must count. Otherwise its author is about to be removed, or
    /// to lose power.
    pub is_timed: bool,
    /// Whether each arrival is recorded, and not only counted.
    pub is_traced: bool,
}

/// One revocation.
#[derive(Clone, Copy, Debug)]
pub struct Removal {
    /// When.
    pub at: Time,
    /// From which dossier.
    pub dossier: usize,
    /// By which admin.
    pub by: Person,
    /// Of whom.
    pub who: Person,
}

/// The whole morning.
pub struct Plan {
    /// What it was worked out from.
    pub workload: Workload,
    /// How many machines share it.
    pub machines: usize,
    /// Its phases.
    pub timetable: Timetable,
    /// Who is in which dossier.
    pub cast: Cast,
    /// Where each person's peer runs.
    pub places: Vec<Place>,
    /// When each person's laptop is open. The last stay never ends.
    pub stays: Vec<Vec<Range<Time>>>,
    /// Who is frozen while revocations are withheld.
    pub withholders: BTreeSet<Person>,
    /// The revocations, with those of duels.
    pub removals: Vec<Removal>,
    /// Each dossier's edits, in order.
    pub keystrokes: Vec<Vec<Keystroke>>,
}

/// The character that a dossier's edit with this number inserts.
pub fn character(number: usize) -> char {
    char::from_u32(NUMBERING.start + number as u32).unwrap_or_default()
}

/// The numbers of the edits whose characters are in a text.
pub fn numbers_in(text: &str) -> impl Iterator<Item = usize> {
    let codes = text.chars().map(u32::from).filter(|code| NUMBERING.contains(code));
    codes.map(|code| (code - NUMBERING.start) as usize)
}

impl Plan {
    /// Works it out.
    pub fn new(workload: Workload, machines: usize) -> Result<Self> {
        let random = &mut ChaCha8Rng::seed_from_u64(workload.seed);
        let cast = workload.cast(random)?;
        let mut plan = Self {
            timetable: Timetable::new(&workload),
            places: places::assign(&cast, machines, workload.roomy)?,
            cast,
            stays: vec![Vec::new(); workload.people],
            keystrokes: vec![Vec::new(); workload.dossiers + 1],
            withholders: BTreeSet::new(),
            removals: Vec::new(),
            workload,
            machines,
        };
        plan.plan_removals(random);
        plan.plan_stays(random);
        plan.plan_keystrokes(random)?;
        Ok(plan)
    }

    /// The machine of a person's peer.
    pub fn machine_of(&self, person: Person) -> usize {
        self.places[person].machine
    }

    /// Whether a machine is in the first third, which the split cuts off.
    pub fn is_cut_off(&self, machine: usize) -> bool {
        machine < self.machines / 3
    }

    /// Whether someone is, at some time, to be removed from a dossier.
    pub fn is_doomed(&self, person: Person, dossier: usize) -> bool {
        self.removals_in(dossier).any(|(_, removal)| removal.who == person)
    }

    /// A dossier's revocations, with their numbers.
    pub fn removals_in(&self, dossier: usize) -> impl Iterator<Item = (usize, &Removal)> {
        let first = self.removals.partition_point(|removal| removal.dossier < dossier);
        let rest = (first..).zip(&self.removals[first..]);
        rest.take_while(move |(_, removal)| removal.dossier == dossier)
    }

    /// Whether someone's laptop is open throughout a span.
    pub fn is_open(&self, person: Person, span: Range<Time>) -> bool {
        self.stays[person].iter().any(|stay| stay.start <= span.start && span.end <= stay.end)
    }

    /// Whether someone loses power: those on the last tenth of the machines, or on a lone machine
    /// every tenth person.
    pub fn is_struck(&self, person: Person) -> bool {
        match self.machines {
            1 => person % 10 == 9,
            machines => self.machine_of(person) >= machines - machines.div_ceil(10),
        }
    }

    fn plan_removals(&mut self, random: &mut impl Rng) {
        for (dossier, shape) in self.cast.dossiers.iter().enumerate().take(self.workload.dossiers) {
            let (by, is_full) = (shape.members[0], dossier < self.workload.full);
            let (hostile, mut honest): (Vec<Person>, Vec<Person>) =
                shape.members[1..].iter().partition(|who| self.cast.adversaries.contains(who));
            let mut removals = Vec::new();
            let mut during = |phase| self.timetable.within(phase, random.random_range(0.2..0.8));
            for who in hostile {
                removals.push(Removal { at: during(Phase::Peak), dossier, by, who });
            }
            if is_full {
                let withheld = self.timetable.freeze().start + SECOND / 10;
                let moments = [during(Phase::Morning), during(Phase::Peak), withheld];
                let victims = honest.split_off(honest.len().saturating_sub(moments.len()));
                let removal = |(at, who)| Removal { at, dossier, by, who };
                removals.extend(moments.into_iter().zip(victims).map(removal));
            }
            if is_full || dossier % DOSSIERS_PER_DUEL == 0 {
                removals.extend(self.duel(dossier, &honest).into_iter().flatten());
            }
            self.removals.extend(removals);
        }
    }

    /// Two of these members revoke each other at once, from opposite sides if there are sides.
    fn duel(&self, dossier: usize, members: &[Person]) -> Option<[Removal; 2]> {
        let is_cut_off = |who: &&Person| self.is_cut_off(self.machine_of(**who));
        let one = *members.iter().find(is_cut_off).or(members.first())?;
        let other = *members.iter().find(|who| **who != one && !is_cut_off(who))?;
        let at = self.timetable.within(Phase::Split, 0.6);
        Some([(one, other), (other, one)].map(|(by, who)| Removal { at, dossier, by, who }))
    }

    fn plan_stays(&mut self, random: &mut impl Rng) {
        let founders = self.cast.dossiers.iter().map(|shape| shape.members[0]);
        let doomed = self.removals.iter().map(|removal| removal.who);
        let steady = BTreeSet::from_iter(founders.chain(doomed).chain(0..self.workload.yardstick));
        let people = self.workload.people;
        let mut open = Vec::from_iter((0..people).filter(|person| !steady.contains(person)));
        open.shuffle(random);
        let mut closed =
            open.split_off(open.len().saturating_sub((people as f64 * CLOSED) as usize));
        for &person in steady.iter().chain(&open) {
            let at = self.timetable.within(Phase::Waking, random.random_range(0.0..0.5));
            self.stays[person].push(at..Time::MAX);
        }
        let gap = (f64::from(SECOND) / (TURNOVER * people as f64)).ceil() as usize;
        let places = (0..open.len()).cycle().zip((0..closed.len()).cycle());
        for (at, (leaver, comer)) in self.timetable.bustle().step_by(gap).zip(places) {
            self.close_laptop(open[leaver], at);
            self.stays[closed[comer]].push(at..Time::MAX);
            std::mem::swap(&mut open[leaver], &mut closed[comer]);
        }
        let withholders = open.choose_multiple(random, (people - closed.len()) / 3);
        self.withholders = withholders.copied().collect();
        let blackout = self.timetable.blackout();
        for &person in steady.iter().chain(&open) {
            if self.is_struck(person) {
                self.close_laptop(person, blackout.start);
                self.stays[person].push(blackout.end..Time::MAX);
            }
        }
        for person in closed {
            self.stays[person].push(self.timetable.span(Phase::Rush).start..Time::MAX);
        }
        self.cast.adversaries.iter().for_each(|&adversary| self.stays[adversary].clear());
    }

    fn close_laptop(&mut self, person: Person, at: Time) {
        if let Some(stay) = self.stays[person].last_mut() {
            stay.end = at;
        }
    }

    fn plan_keystrokes(&mut self, random: &mut impl Rng) -> Result<()> {
        let dossiers = zipf(self.workload.dossiers, DOSSIER_SKEW)?;
        let authors = self.cast.dossiers.iter().map(|shape| zipf(shape.members.len(), AUTHOR_SKEW));
        let authors = authors.collect::<Result<Vec<_>>>()?;
        let mut owed = 0.0;
        for at in 0..self.timetable.audit() {
            let per_second = self.timetable.intensity(at) * f64::from(self.workload.rate) / 60.0;
            owed += per_second / f64::from(SECOND);
            let mut due = Vec::from_iter(random.sample_iter(&dossiers).take(owed as usize));
            owed = owed.fract();
            if per_second > 0.0 && at % SECOND == 0 {
                due.push(self.workload.dossiers);
            }
            for dossier in due {
                let is_traced = random.random_bool((TRACED_PER_SECOND / per_second).min(1.0));
                if let Some(author) = self.draw_author(dossier, at, &authors[dossier], random) {
                    let is_timed = !self.may_be_blacked_out(author, at);
                    self.keystrokes[dossier].push(Keystroke { at, author, is_timed, is_traced });
                }
            }
        }
        for removal in self.removals.iter().filter(|it| !self.cast.adversaries.contains(&it.who)) {
            self.keystrokes[removal.dossier].extend(LAST_WORDS.map(|offset| Keystroke {
                at: removal.at.saturating_add_signed(offset),
                author: removal.who,
                is_timed: false,
                is_traced: false,
            }));
        }
        self.keystrokes.iter_mut().for_each(|edits| edits.sort_by_key(|edit| edit.at));
        ensure!(self.keystrokes[0].len() <= NUMBERING.len(), "one dossier has too many edits");
        Ok(())
    }

    fn draw_author(
        &self,
        dossier: usize,
        at: Time,
        ranks: &WeightedIndex<f64>,
        random: &mut impl Rng,
    ) -> Option<Person> {
        let members = &self.cast.dossiers[dossier].members;
        let freeze = self.timetable.freeze();
        let is_freezing = (freeze.start.saturating_sub(SECOND)..freeze.end).contains(&at);
        let drawn = random.sample_iter(ranks).take(members.len()).map(|rank| members[rank]);
        drawn.chain([members[0]]).find(|&author| {
            // Those who lose power type to the very end.
            let margin = if self.may_be_blacked_out(author, at) { 1 } else { MARGIN };
            self.is_open(author, at.saturating_sub(MARGIN)..at + margin)
                && !(is_freezing && self.withholders.contains(&author))
                && !self.is_doomed(author, dossier)
        })
    }

    /// Power is cut and restored from outside, at no exact moment.
    fn may_be_blacked_out(&self, person: Person, at: Time) -> bool {
        self.is_struck(person) && self.timetable.phase_at(at) == Phase::Outage
    }
}

#[cfg(test)]
mod tests {
    use clap::{Args, Command, FromArgMatches};

    use super::*;

    #[test]
    fn the_default_workload_is_the_declared_one() -> Result<()> {
        let command = Workload::augment_args(Command::new("fleet"));
        let workload = Workload::from_arg_matches(&command.get_matches_from(["", "--seed", "1"]))?;
        let plan = Plan::new(workload, 250)?;
        let full = plan.cast.dossiers.iter().filter(|it| it.members.len() == 300);
        assert_eq!(full.filter(|it| it.operations == 2_000_000).count(), 20);
        assert!(plan.cast.dossiers_of.iter().all(|dossiers| !dossiers.is_empty()));
        assert!(plan.cast.dossiers_of.iter().filter(|it| it.len() >= 22).count() >= 200);
        assert_eq!(plan.cast.adversaries.len(), 400);

        let at = plan.timetable.within(Phase::Peak, 0.5);
        let open = (0..40_000).filter(|&person| plan.is_open(person, at..at + 1)).count();
        assert_eq!(open + plan.cast.adversaries.len(), 28_000);
        let morning = plan.timetable.span(Phase::Morning);
        let edits = plan.keystrokes.iter().flatten();
        let timed = edits.filter(|edit| edit.is_timed && morning.contains(&edit.at)).count();
        assert!((4000..4050).contains(&timed), "{timed} edits in half a minute");
        Ok(())
    }
}
