//! People, charters and steps as clauses for one reader, who is "you". They need no glossary.

use tideline_core::{Key, View};

use super::next_step::{NextStep, StepKind};
use crate::{Person, list};

const NAMES_LISTED: usize = 7;
/// Names in scripts up to this character read from left to right.
const LAST_LATIN: char = '\u{24f}';

/// Puts a version's people into words for `me`.
#[derive(Clone, Copy)]
pub(crate) struct Voice<'a> {
    pub view: &'a View<'a>,
    pub me: Key,
}

impl Voice<'_> {
    pub fn is_you(self, person: &Person) -> bool {
        person.key.parse() == Ok(self.me)
    }

    pub fn people(self, keys: &[Key]) -> Vec<Person> {
        keys.iter().map(|&key| Person::of(self.view, key)).collect()
    }

    pub fn name(self, person: &Person) -> String {
        match person.plain() {
            _ if self.is_you(person) => "you".into(),
            name if name.chars().all(|it| it <= LAST_LATIN) => name,
            // The marks keep a name that reads from right to left from reordering the sentence.
            name => format!("\u{2068}{name}\u{2069}"),
        }
    }

    /// As in "you, Ben and Cat".
    pub fn names(self, people: &[Person], conjunction: &str) -> String {
        let mut ordered = Vec::from_iter(people);
        ordered.sort_by_key(|it| !self.is_you(it));
        let names = ordered.iter().take(NAMES_LISTED).map(|it| self.name(it));
        let rest = people.len().saturating_sub(NAMES_LISTED);
        list(&Vec::from_iter(names.chain((rest > 0).then(|| format!("{rest} more")))), conjunction)
    }

    /// As in "Ann is" and "you are".
    pub fn is(self, person: &Person) -> String {
        format!("{} {}", self.name(person), if self.is_you(person) { "are" } else { "is" })
    }

    /// As in "Ann has" and "you have".
    pub fn has(self, person: &Person) -> String {
        format!("{} {}", self.name(person), if self.is_you(person) { "have" } else { "has" })
    }

    /// What a charter would change, as in "make Dee a trustee in place of Cat".
    pub fn change(self, trustees: &[Key], quorum: u32, drops: &[String]) -> String {
        let roster = self.view.roster();
        let lacking = |all: &[Key], others: &[Key]| {
            Vec::from_iter(all.iter().copied().filter(|it| !others.contains(it)))
        };
        let (mut joining, mut leaving) =
            (lacking(trustees, roster.trustees()), lacking(roster.trustees(), trustees));
        let mut changes = Vec::new();
        joining.retain(|&new| {
            let Some(nth) = leaving.iter().position(|&old| self.is_same_person(old, new)) else {
                return true;
            };
            changes.push(self.change_of_key(leaving.remove(nth), new));
            false
        });
        let [newcomers, leavers] =
            [&joining, &leaving].map(|it| self.names(&self.people(it), "and"));
        let office = if joining.len() > 1 { "trustees" } else { "a trustee" };
        changes.extend(match (joining.is_empty(), leaving.is_empty()) {
            (false, false) => Some(format!("make {newcomers} {office} in place of {leavers}")),
            (false, true) => Some(format!("make {newcomers} {office}")),
            (true, false) => Some(format!("take {leavers} off the list of trustees")),
            (true, true) => changes.is_empty().then(|| "keep the present trustees".into()),
        });
        let mut words = changes.join(", and to ");
        if quorum as usize != trustees.len() / 2 + 1 || quorum != roster.quorum() {
            words += &format!(", with {quorum} of {} needed to decide", trustees.len());
        }
        if !drops.is_empty() {
            words += &format!(", and to drop their support for {}", list(drops, "and"));
        }
        words
    }

    /// Whether a grant has put `new` in the place of `old`. It need not stand, since a vote can revive it.
    fn is_same_person(self, old: Key, new: Key) -> bool {
        let ledger = self.view.ledger();
        ledger.seats_of(new).iter().any(|seat| ledger.key_replaced_by(seat.grant) == Some(old))
    }

    /// The two keys may have one name, or the new one none, so they are told apart as old and new.
    fn change_of_key(self, old: Key, new: Key) -> String {
        let named = [new, old].into_iter().find(|&it| self.view.person_name(it).is_some());
        let owner = Person::of(self.view, named.unwrap_or(new));
        match [old, new].contains(&self.me) {
            true => "make your new key a trustee in place of your old key".into(),
            false => format!(
                "make the new key of {} a trustee in place of the old key",
                self.name(&owner)
            ),
        }
    }

    /// Enough of those who are awaited, as in "you or Cat".
    pub fn enough(self, NextStep { awaited, needed, .. }: &NextStep) -> String {
        match *needed as usize {
            all if all >= awaited.len() => self.names(awaited, "and"),
            1 => self.names(awaited, "or"),
            some => format!("any {some} of {}", self.names(awaited, "and")),
        }
    }

    /// Who must do what next.
    pub fn step(self, step: &NextStep) -> String {
        let NextStep { kind, awaited, voted, seniors, .. } = step;
        let others = Vec::from_iter(voted.iter().filter(|it| !self.is_you(it)).cloned());
        let so_far = match &others[..] {
            [] if voted.is_empty() => String::new(),
            [] => " too".into(),
            [only] => format!(", as {}", self.has(only)),
            several => format!(", as {} have", self.names(several, "and")),
        };
        let enough = self.enough(step);
        match kind {
            StepKind::Vote | StepKind::Repair if !seniors.is_empty() => {
                format!("{} must confirm it", self.names(seniors, "or"))
            }
            StepKind::Vote | StepKind::Repair if step.lacks_voters() => {
                "too few trustees are left to finish the vote".into()
            }
            StepKind::Vote => format!("{enough} must vote{so_far}"),
            StepKind::Repair => format!("{enough} must vote for a repair{so_far}"),
            StepKind::Sync => {
                format!("{enough} must go online once more to receive the result of the vote")
            }
            StepKind::Confirm => format!(
                "{} must confirm having seen the result of the vote",
                self.names(awaited, "or")
            ),
            StepKind::Move => {
                "an admin should move the work to a new dossier, as no vote can make it final here"
                    .into()
            }
        }
    }
}

/// Makes a sentence of a clause. A name at its start keeps its own case.
pub(crate) fn sentence(clause: &str) -> String {
    let first = clause.split([' ', ',']).next().unwrap_or_default();
    match ["you", "your", "the", "a", "an", "any", "too"].contains(&first) {
        true => format!("{}{}.", clause[..1].to_uppercase(), &clause[1..]),
        false => format!("{clause}."),
    }
}
