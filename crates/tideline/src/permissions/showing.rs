//! The removed trustees to whom a vote would show the text.
//!
//! A trustee cannot vote for a revocation without all that it keeps or follows. So whoever has voted
//! for one that would restore her sends her that, though it may have been written since her removal.
//! A plain yes never agrees to this: the voter must name her, and she is sent it only on the record of
//! that. If her removal arrives after the vote, an alert offers the same vote again, which signs nothing.

use std::collections::BTreeSet;

use tideline_core::{Key, Permissions, rule::Roster};
use tideline_node::Report;

use super::{
    alerts::{Alert, Alerts, Concern, LISTED},
    intention::{Intention, Vote},
    plan::Plan,
};
use crate::{Kind, Person, Problem, list, lookup, service::Desk};

impl Alerts<'_> {
    /// An alert for each removed trustee who cannot join the reader's vote until the reader names her.
    pub(crate) fn of_showings(&self, Report { showings, .. }: &Report) -> Vec<Alert> {
        let permissions = self.view.permissions();
        let message = |it: &Person| {
            format!("A motion that you voted for needs the vote of {it}, who has been removed.")
        };
        let hint =
            "They cannot vote unless you agree to show them the text that it keeps or follows.";
        let alert = |&who: &Key| {
            let op = showings.awaited_by(permissions, self.me, who).first()?.to_string();
            let vote = Vote { op, repair: false, drop: Vec::new(), uphold: Vec::new() };
            let remedy = Some(Intention::Vote(vote));
            Some(Alert { remedy, ..self.alert(Concern::AwaitsShowing, who, message, hint) })
        };
        permissions.roster.trustees().iter().filter_map(alert).take(LISTED).collect()
    }
}

/// Records that the votes of a plan, which has been signed, may be shown to those `named`.
pub(super) fn record(desk: &mut Desk, plan: &Plan, named: &[Key]) -> Result<(), Problem> {
    let mut showings = desk.open.showings();
    for motion in plan.motions().map(|it| plan.after.graph().ledger().id(it)) {
        named.iter().for_each(|&who| showings.agree(motion, who));
    }
    Ok(desk.open.set_showings(showings)?)
}

impl Plan<'_> {
    /// Notes if the `intention` is a vote that has been cast, for a motion that someone could be shown.
    pub(super) fn note_repeated_vote(&mut self, intention: &Intention) {
        let Intention::Vote(Vote { op, repair: false, .. }) = intention else { return };
        let (graph, roster) = (self.before.graph(), self.before.roster());
        let motion = lookup::operation(graph, op).ok().and_then(|op| graph.entry_of(op));
        self.repeated_vote = motion.filter(|&it| roster.voters(it).any(|voter| voter == self.me()));
        if self.shown_to().is_empty() {
            self.repeated_vote = None;
        }
    }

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
