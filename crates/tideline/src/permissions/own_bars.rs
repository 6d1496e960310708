//! What people are told of the bars that a dossier itself shows.

use tideline_core::{CrossedReplacement, Key, OpId, OwnBars};
use tideline_node::Barred;

use super::{
    alerts::{Alert, Alerts, Concern, LISTED},
    plan::Plan,
};
use crate::{Person, list};

impl Plan<'_> {
    /// The key that it replaces, and the one that takes its place.
    fn replacement(&self) -> Option<(Key, Key)> {
        let ledger = self.after.graph().ledger();
        self.entries().find_map(|it| ledger.key_replaced_by(it).zip(ledger.get(it).who()))
    }

    /// Notes what becomes of any bar on the key that it replaces. Its revocation repeats a removal that
    /// was lost here or missed a move, so such a bar ends.
    pub(super) fn note_replaced_bar(&mut self, barred: &Barred) {
        let replaced = self.replacement().filter(|(old, _)| barred.everyone.contains(old));
        self.passes_on_bar = replaced.map(|(old, new)| {
            let is_appointee_after_a_move = barred.lost.is_empty()
                && !barred.missed.contains(&old)
                && !barred.own.everyone.contains(&old);
            self.charter().is_none()
                && (is_appointee_after_a_move
                    || self.after.now().own_bars().everyone.contains(&new))
        });
    }
}

/// The warning to an admin who is about to replace a barred key.
pub(super) fn caution(plan: &Plan) -> Option<String> {
    let who = Person::of(&plan.before.now(), plan.replacement()?.0).plain();
    let fate = match plan.passes_on_bar? {
        true => "The new key will be barred too, until an admin keeps it.",
        false => "This ends that bar, and the new key will be sent everything.",
    };
    Some(format!("{who} is barred because of a removal, which an alert describes. {fate}"))
}

impl Alerts<'_> {
    /// An alert for each key that is barred, for as long as it or anyone who depends on it is a member.
    pub(crate) fn of_own_bars(&self, dossier: OpId) -> Vec<Alert> {
        let (view, roster) = (self.view, self.view.permissions().roster);
        let OwnBars { subjects, everyone, promoted } = view.own_bars();
        let appointees = everyone.difference(&subjects).filter(|&&who| roster.role(who).is_some());
        let dependants = appointees.chain(promoted.keys()).map(|&who| Person::of(view, who));
        let dependants = Vec::from_iter(dependants);
        let matters = |&who: &Key| roster.role(who).is_some() || !dependants.is_empty();
        let describe = |who: Key| {
            let message = format!(
                "{} Nothing new is sent to {}, or to anyone whom only they have let in.",
                self.cause_of_bar(who)?,
                Person::of(view, who)
            );
            let mut hint = format!(
                "If they should be out, an admin must run `tideline revoke {dossier:.12} {who}`."
            );
            if !dependants.is_empty() {
                hint += &format!(" That also asks about {}.", list(&dependants, "and"));
            }
            if view.unrepeated_lost_removals().contains_key(&who) {
                hint += " If they should stay, do the same and then let them in again.";
            } else if let Some(role) = roster.role(who) {
                hint += &format!(
                    " If they should stay, `tideline grant {dossier:.12} {who} --role {role}` keeps them."
                );
            }
            Some(self.alert(Concern::BarredKey, who, |_| message, hint))
        };
        subjects.iter().copied().filter(matters).take(LISTED).filter_map(describe).collect()
    }

    fn cause_of_bar(&self, who: Key) -> Option<String> {
        if let Some(&word) = self.view.unrepeated_lost_removals().get(&who) {
            let [admin, who] =
                [self.view.graph().author(word), who].map(|it| Person::of(self.view, it));
            return Some(format!("The disk of {admin} has lost a removal of {who}."));
        }
        let crossed = self.view.crossed_replacements();
        let crossing = |new| crossed.iter().find(|it| it.new == new);
        let first =
            std::iter::successors(crossing(who), |it| crossing(it.old)).take(crossed.len()).last();
        first.map(|&CrossedReplacement { old, remover, .. }| {
            let [old, remover] = [old, remover].map(|it| Person::of(self.view, it));
            format!("{remover} removed or demoted {old} while that key was being replaced.")
        })
    }
}
