//! The removed trustees to whom a vote would show the text.
//!
//! A trustee cannot vote for a revocation without all that it keeps or follows. So whoever has voted
//! for one that would restore her sends her that, though it may have been written since her removal.
//! A plain yes never agrees to this: the voter must name her.

use std::collections::BTreeSet;

use tideline_core::{Key, Permissions, rule::Roster};

use super::plan::Plan;
use crate::{Kind, Person, Problem, list};

impl Plan<'_> {
    /// The removed trustees whom a revocation that it votes for would restore, by itself or once another
    /// removal of them has fallen too. Whoever has signed or endorsed it holds its past already.
    pub(super) fn shown_to(&self) -> BTreeSet<Key> {
        let Permissions { ledger, roster, .. } = self.after.permissions();
        let is_out = |&who: &Key| who != self.me() && roster.role(who).is_none();
        let removed = Vec::from_iter(roster.trustees().iter().copied().filter(is_out));
        let mut shown = BTreeSet::new();
        for motion in self.motions().filter(|&it| ledger.is_revocation(it)) {
            if removed.is_empty() || roster.is_carried(motion) {
                continue;
            }
            let outcome = Roster::decide_with_quorum_for(ledger, &[motion]);
            let holders = Vec::from_iter(roster.voters(motion).chain([ledger.get(motion).author]));
            let is_helped = |who| {
                let seats = ledger.seats_of(who).iter();
                let mut closers = seats.flat_map(|seat| roster.behind_closure(ledger, seat));
                outcome.role(who).is_some() || closers.any(|it| !outcome.stands(it))
            };
            let is_shown = |&&who: &&Key| !holders.contains(&who) && is_helped(who);
            shown.extend(removed.iter().filter(is_shown));
        }
        shown
    }
}

/// What a plan would show, if anything.
pub(super) fn caution(plan: &Plan) -> Option<String> {
    let people = people(plan, plan.shown_to());
    (!people.is_empty()).then(|| {
        format!(
            "So that they can vote too, your computer will show {} the text that this motion keeps \
             or follows, even if it was written after their removal.",
            list(&people, "and")
        )
    })
}

/// Fails unless everyone to whom a plan would show the text is among those `named`.
pub(super) fn require_named(plan: &Plan, named: &[Key]) -> Result<(), Problem> {
    let unnamed = people(plan, plan.shown_to().into_iter().filter(|who| !named.contains(who)));
    if unnamed.is_empty() {
        return Ok(());
    }
    let cause = format!(
        "nothing was signed, since your computer would show {} text that may have been written \
         after their removal",
        list(&unnamed, "and")
    );
    let options = Vec::from_iter(unnamed.iter().map(|it| format!("--show-to {}", it.key)));
    let hint = format!("if you mean that, so that they can vote, add `{}`", options.join(" "));
    Err(Kind::Conflict.because(cause, hint))
}

/// These people, by the names that they have before a plan.
pub(super) fn people(plan: &Plan, keys: impl IntoIterator<Item = Key>) -> Vec<Person> {
    keys.into_iter().map(|who| Person::of(&plan.before.now(), who)).collect()
}
