//! An act on a person covers all her keys, in one batch. An act on a whole key covers that one.
//!
//! Her highest key is dealt with first. A contest sets aside that revocation and all that follow it, and so
//! brings the others back too.

use std::collections::BTreeSet;

use tideline_core::{Action, Key, Moment, Role, View};

use super::{
    admission::{Admission, one_vote_each},
    consequences::Consequences,
    finality,
    plan::Plan,
};
use crate::{Kind, Person, Problem, Removal, count, list};

impl Plan<'_> {
    /// Removes those of a person's `others` that are members, or all of them from a moment on.
    pub(super) fn revoke_others(
        &mut self,
        others: &[Key],
        since: Option<&Moment>,
    ) -> Result<(), Problem> {
        for &key in others {
            let view = self.after.now();
            let is_in = view.roster().role(key).max(view.permissions().roster.role(key)).is_some();
            if is_in || since.is_some() && view.has_signed(key) {
                self.add(|view, me| view.plan_removal_from(me, key, since))?;
            }
        }
        Ok(())
    }

    /// Gives those of a person's `others` that are members the role that goes with hers.
    pub(super) fn grant_others(&mut self, others: &[Key], role: Role) -> Result<(), Problem> {
        for &key in others {
            let Some(present) = self.after.permissions().roster.role(key) else { continue };
            if present > role || present < role.min(Role::Editor) {
                self.add(|view, me| view.plan_grant(me, key, role.min(Role::Editor)))?;
            }
        }
        Ok(())
    }

    /// The grants of an admission. Its records are signed ahead of them, so it is [signed](Admission::sign_all) apart.
    pub(super) fn admit(&mut self, admission: &Admission) -> Result<(), Problem> {
        for &(key, role) in &admission.grants {
            self.add(|view, me| view.plan_grant(me, key, role))?;
        }
        let keys = admission.entrant.keys.iter();
        self.names.extend(keys.filter_map(|&key| Some((key, admission.name.clone()?))));
        self.entrant = Some(admission.entrant.clone());
        Ok(())
    }

    /// Fails unless it gives just the seats that an admission does. It may have been shown a while ago.
    pub(super) fn require_grants_of(&self, admission: &Admission) -> Result<(), Problem> {
        let grant = |entry| match self.after.graph().ledger().get(entry).action {
            Action::Grant { who, role, .. } => Some((who, role)),
            _ => None,
        };
        if BTreeSet::from_iter(self.entries().filter_map(grant))
            == admission.grants.iter().copied().collect()
        {
            return Ok(());
        }
        let cause = "the dossier has changed, and this would no longer do what you were shown";
        Err(Kind::Conflict.because(cause, "nothing was signed; ask again to see anew"))
    }

    /// Whether the person whom it removes can undo that by any key that it covers, once it is signed on `view`.
    pub(super) fn removal(&self, view: &View) -> Option<Removal> {
        let chief = finality::removal(view, self.removed?)?;
        let others =
            self.carried_along().into_iter().filter_map(|key| finality::removal(view, key));
        Some([chief].into_iter().chain(others).find(|it| *it != Removal::Final).unwrap_or(chief))
    }

    /// Fails if its charter would give one person two votes.
    pub(super) fn require_one_vote_each(&self) -> Result<(), Problem> {
        let (view, ledger) = (self.before.now(), self.after.graph().ledger());
        let trustees = self.charter().map_or(&[][..], |charter| ledger.trustees_of(charter));
        let has_twin =
            |&one: &Key| view.keys_of(one).iter().any(|it| *it != one && trustees.contains(it));
        if trustees.iter().any(has_twin) { Err(one_vote_each()) } else { Ok(()) }
    }

    /// The key that it is chiefly about, and her others: those that it changes too, and the members that it leaves.
    fn person(&self) -> Option<(Key, Vec<Key>, Vec<Key>)> {
        let ledger = self.after.graph().ledger();
        let touched = Vec::from_iter(self.entries().filter_map(|entry| ledger.get(entry).who()));
        let chief = self.removed.or(touched.first().copied())?;
        let hers = self
            .entrant
            .as_ref()
            .map_or_else(|| self.before.now().keys_of(chief), |it| it.keys.clone());
        let others = hers.into_iter().filter(|&key| key != chief);
        let (along, mut left): (Vec<_>, Vec<_>) = others.partition(|key| touched.contains(key));
        left.retain(|&key| self.after.permissions().roster.role(key).is_some());
        Some((chief, along, left))
    }

    /// Her other keys that it changes too.
    pub(super) fn carried_along(&self) -> Vec<Key> {
        self.person().map(|it| it.1).unwrap_or_default()
    }

    /// Has a preview speak of one person, and say what becomes of her other keys.
    pub(super) fn speak_of_one_person(&self, shown: &mut Consequences) {
        let Some((chief, along, left)) = self.person() else { return };
        let view = self.before.now();
        let hidden = BTreeSet::from_iter(along.iter().map(Key::to_string));
        let is_shown = |person: &Person| !hidden.contains(&person.key);
        shown.subjects.retain(|it| is_shown(&it.person));
        for effects in [&mut shown.at_once].into_iter().chain(&mut shown.after_votes) {
            effects.people.retain(|it| is_shown(&it.person));
        }
        shown.revoked.retain(|it| is_shown(&it.person) || it.last_edit_at_s.is_some());
        if let Some((entrant, check)) = self.entrant.as_ref().zip(shown.subjects.first_mut()) {
            check.fingerprint = entrant.fingerprint();
        }
        if !along.is_empty() {
            shown.notes.push(format!(
                "This covers {} of theirs, one for each computer.",
                count(along.len() + 1, "key")
            ));
        }
        let is_lowered =
            self.after.permissions().roster.role(chief) < view.permissions().roster.role(chief);
        if is_lowered && !left.is_empty() {
            shown.cautions.push(staying(&view, chief, &left));
        }
    }

    /// The same caution, for a signer who has seen no preview.
    pub(super) fn keys_left_in(&self) -> Option<String> {
        let (chief, _, left) =
            self.person().filter(|it| self.removed.is_some() && !it.2.is_empty())?;
        Some(staying(&self.before.now(), chief, &left))
    }
}

fn staying(view: &View, chief: Key, left: &[Key]) -> String {
    let number = |key: &Key| view.card_of(chief)?.keys().iter().position(|it| it == key);
    let devices =
        Vec::from_iter(left.iter().filter_map(number).map(|it| format!("device {}", it + 1)));
    format!(
        "This is about one computer of theirs. {} keeps a place by {}.",
        Person::of(view, chief).plain(),
        list(&devices, "and")
    )
}
