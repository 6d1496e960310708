//! Removing a key that has been [struck](crate::people), and telling admins of one that is still in.
//!
//! This is the only act that is signed without a preview or a yes. So it signs nothing but plain revocations
//! of that very key, and only where they help. Anything else is left to a person, by the alert.

use std::collections::BTreeSet;

use tideline_core::{Dossier, Key, Role, View};

use super::{
    acts::Basis,
    finality,
    intention::{Intention, Revoke, Subject},
    plan::Plan,
    risks::Risks,
};
use crate::{Alert, Concern, Person, Problem, Removal, Service, service::Desk};

impl Service {
    /// Revokes each of `keys` for which that helps.
    pub(crate) async fn revoke_struck(&self, dossier: &str, keys: Vec<Key>) -> Result<(), Problem> {
        let peer = self.peer.clone();
        let revoke = move |desk: &mut Desk| {
            desk.require_sound()?;
            desk.require(Role::Admin)?;
            let mut keys = keys;
            keys.retain(|&key| key != desk.me() && !is_out_for_good(&desk.dossier().now(), key));
            keys.sort_by_key(|&key| {
                std::cmp::Reverse(desk.dossier().permissions().roster.role(key))
            });
            for key in keys {
                let (intention, risks) = (removal_of(key), Risks::default());
                let basis = Basis::of(desk, &intention, &BTreeSet::new())?;
                let Ok(plan) = basis.plan(&intention, &risks, peer.signer()) else { continue };
                if helps(&plan, key)
                    && risks.check(&plan, &desk.open.report(), &basis.awaited).is_ok()
                {
                    desk.sign(|author| plan.sign(author))?;
                }
            }
            Ok(())
        };
        self.with_first(dossier, revoke).await
    }
}

fn removal_of(key: Key) -> Intention {
    Intention::Revoke(Revoke { who: key.to_string(), since: None })
}

pub(crate) fn is_out_for_good(view: &View, key: Key) -> bool {
    finality::removal(view, key) == Some(Removal::Final)
}

/// Whether a plan touches nobody but `key`, and either makes its removal final or is the first blow at a seat.
/// A second blow would only go on with a duel.
fn helps(plan: &Plan, key: Key) -> bool {
    let (before, ledger) = (plan.before.permissions(), plan.after.graph().ledger());
    let is_unchallenged = |seat: &&_| {
        before.roster.is_open(before.ledger, seat)
            && !before.ledger.revocations_of(key).iter().any(|&it| before.ledger.closes(it, seat))
    };
    plan.entries().all(|entry| ledger.is_revocation(entry) && ledger.get(entry).who() == Some(key))
        && plan.others_affected().is_empty()
        && (is_out_for_good(&plan.after.now(), key)
            || before.ledger.seats_of(key).iter().any(|it| is_unchallenged(&it)))
}

/// For an admin, an alert about each of the `struck` keys that is not out for good.
pub(crate) fn alerts(dossier: &Dossier, me: Key, struck: &BTreeSet<Key>) -> Vec<Alert> {
    let view = dossier.now();
    let is_due = |&&key: &&Key| {
        key != me && view.require(me, Role::Admin).is_ok() && !is_out_for_good(&view, key)
    };
    let alert = |&key: &Key| {
        let (person, is_member) =
            (Person::of(&view, key), view.permissions().roster.role(key).is_some());
        let message = format!(
            "A key of {} has been reported lost, or as that of someone who has left. Whoever has it {}.",
            person.plain(),
            if is_member { "is still a member here" } else { "could still get back in" },
        );
        let confirmation = Subject { who: key.to_string(), drop: Vec::new(), uphold: Vec::new() };
        let (hint, remedy) = match is_member {
            true => (
                "Sync with a colleague, so that the work they hold is kept, and remove that key.",
                removal_of(key),
            ),
            false => ("Its removal must be made final.", Intention::Confirm(confirmation)),
        };
        Alert {
            remedy: Some(remedy),
            ..Alert::new(Concern::StruckKey, person, message, hint.into())
        }
    };
    let named = struck.iter().filter(|&&key| view.permissions().ledger.names(key));
    named.filter(is_due).take(super::alerts::LISTED).map(alert).collect()
}
