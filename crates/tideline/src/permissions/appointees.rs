//! Removing a barred admin removes the keys that are barred for his sake too, and takes back his promotions.
//!
//! His removal was lost with a disk, or missed a move. A fresh one keeps the grants that he has made
//! since, and ends every bar that rested on his. So without this, his puppets would be served again.

use std::collections::BTreeSet;

use tideline_core::{Key, Permissions, Role, rule::Entry};
use tideline_node::Barred;

use super::plan::Plan;
use crate::{Kind, Person, Problem, list};

/// Each takes a revocation, which is planned on the result of the last.
const MOST_REMOVED: usize = 64;

impl Plan<'_> {
    /// Adds a removal of each member whose bar this would end, and a demotion of each whom only the barred
    /// have promoted, but for those who are `kept`.
    pub(super) fn remove_the_freed(
        &mut self,
        barred: &Barred,
        kept: &[Key],
    ) -> Result<(), Problem> {
        let grants = self.grants_to_the_freed(barred);
        let ledger = self.after.permissions().ledger;
        let freed = BTreeSet::from_iter(grants.iter().filter_map(|&it| ledger.get(it).who()));
        if freed.len() > MOST_REMOVED {
            let cause = format!(
                "nothing was signed, since that would end the bars on {} keys that only the barred have let in",
                freed.len()
            );
            let hint = format!(
                "remove them as of the first of those grants, with --since {:.16}",
                ledger.id(grants[0])
            );
            return Err(Kind::Conflict.because(cause, hint));
        }
        self.freed = Vec::from_iter(freed);
        for who in self.freed.clone().into_iter().filter(|who| !kept.contains(who)) {
            self.add(|view, me| match barred.promoted.get(&who) {
                Some(&role) if !barred.everyone.contains(&who) => view.plan_grant(me, who, role),
                _ => view.plan_removal(me, who, None),
            })?;
        }
        // These bars outlast the removal of their subject, so to keep someone takes a grant.
        for who in self.freed.clone().into_iter().filter(|who| kept.contains(who)) {
            if let Some(role) = self.after.roster().role(who).filter(|_| barred.own.doubts(who)) {
                self.add(|view, me| view.plan_grant(me, who, role))?;
            }
        }
        Ok(())
    }

    /// The open seats' grants of the barred members who would be served after this plan, and the
    /// promotions that would no longer be in doubt, oldest first.
    fn grants_to_the_freed(&self, barred: &Barred) -> Vec<Entry> {
        let Permissions { ledger, roster, .. } = self.after.permissions();
        let revocations =
            self.entries().filter(|&it| self.after.graph().ledger().is_revocation(it));
        let revoked = revocations.filter_map(|it| self.after.graph().ledger().get(it).who());
        // A demotion settles a removal that the user has lost, and not one that missed a move.
        let is_settled = |who: &Key| {
            barred.lost.contains(who) || barred.missed.contains(who) && roster.role(*who).is_none()
        };
        let mut sponsors = BTreeSet::from_iter(revoked.filter(is_settled));
        if sponsors.is_empty() || self.after.now().require(self.me(), Role::Admin).is_err() {
            return Vec::new();
        }
        let subjects = &barred.lost | &barred.missed;
        // The last bar takes with it those on people whom its subject restored without any grant.
        let ends_every_bar = sponsors.is_superset(&subjects);
        // A puppet whom an honest admin has demoted keeps a seat even if the plan undoes its first grant.
        let Permissions { ledger: earlier, roster: before, .. } = self.before.permissions();
        for grant in earlier.entries().filter(|&it| earlier.is_grant(it) && before.stands(it)) {
            let replaced = earlier.key_replaced_by(grant);
            if replaced
                .into_iter()
                .chain([earlier.get(grant).author])
                .any(|it| sponsors.contains(&it))
            {
                sponsors.extend(earlier.get(grant).who());
            }
        }
        let is_freed = |&&who: &&Key| {
            who != self.me()
                && !subjects.contains(&who)
                && (ends_every_bar || sponsors.contains(&who))
        };
        let seats = barred.everyone.iter().filter(is_freed).flat_map(|&who| ledger.seats_of(who));
        let promoted = barred.promoted.iter().filter(|(who, _)| is_freed(who));
        let promotions = promoted.flat_map(|(&who, &due)| {
            ledger.seats_of(who).iter().filter(move |seat| seat.role > due)
        });
        let open = seats
            .chain(promotions)
            .filter(|seat| roster.stands(seat.grant) && roster.is_open(ledger, seat));
        Vec::from_iter(BTreeSet::from_iter(open.map(|seat| seat.grant)))
    }
}

/// What a plan does about those whose bars it ends, in sentences.
pub(super) fn cautions(plan: &Plan) -> impl Iterator<Item = String> {
    let [before, after] = [plan.before, &plan.after].map(|it| it.permissions().roster);
    let (staying, removed): (Vec<Key>, Vec<Key>) =
        plan.freed.iter().partition(|&&who| after.role(who).is_some());
    let (lowered, kept) = staying.iter().partition(|&&who| after.role(who) < before.role(who));
    let names = |keys: Vec<Key>| {
        let people = Vec::from_iter(keys.into_iter().map(|it| Person::of(&plan.before.now(), it)));
        (!people.is_empty()).then(|| list(&people, "and"))
    };
    let removed = names(removed).map(|names| {
        format!(
            "This also removes {names}, whom only the barred have let in, unless you keep them."
        )
    });
    let lowered = names(lowered).map(|names| {
        format!(
            "This also demotes {names}, whom only the barred have promoted, unless you keep them."
        )
    });
    let kept = names(kept).map(|names| {
        format!("You keep {names}, whom only the barred have let in or promoted. They will be sent everything.")
    });
    removed.into_iter().chain(lowered).chain(kept)
}
