//! Alerts for states that nobody chose, which sound acts made apart add up to, each with its way out.

use tideline_core::{Key, Role, View, rule::Entry};

use super::{
    alerts::{Alert, Alerts, Concern},
    finality,
    intention::{Grant, Intention},
};
use crate::Person;

impl Alerts<'_> {
    pub(super) fn crossed_demotions(&self, who: Key) -> Option<Alert> {
        let role = self.view.role_lost_to_crossed_demotions(who)?;
        let message = |it: &Person| {
            format!("{it} was demoted by two admins at once, and together that has removed them.")
        };
        let hint = format!(
            "An admin can make them {role} again. What they have written since is excluded, and \
             can be restored."
        );
        let remedy = self.view.require(self.me, Role::Admin).is_ok().then(|| grant(who, role));
        Some(Alert { remedy, ..self.alert(Concern::CrossedDemotions, who, message, hint) })
    }

    /// The first trustee is offered the role, and the others the vote for whoever was put forward.
    pub(super) fn no_admin(&self) -> Option<Alert> {
        let view = Some(self.view).filter(|view| view.has_no_admin())?;
        let message = "This dossier has no admin, so nobody can invite or remove anyone.";
        let (hint, remedy) = match leading_appointment(view) {
            None => (
                "The trustees can appoint one: the first gives someone the role of admin, and the \
                 others vote for that. A trustee who is removed must be given it in a bundle."
                    .into(),
                view.may_appoint_for_quorum(self.me).then(|| grant(self.me, Role::Admin)),
            ),
            Some((motion, who)) => (
                format!(
                    "The trustees are voting to appoint {}, who has the vote of {}. A trustee who is \
                     removed must be given that in a bundle.",
                    Person::of(view, who),
                    finality::people(view, self.me, &voters(view, motion), "and")
                ),
                self.remedies().vote(view.graph().op_of(motion)),
            ),
        };
        Some(Alert { remedy, ..self.alert(Concern::NoAdmin, self.me, |_| message.into(), hint) })
    }
}

/// The grant with most votes among those that would make an admin if they were carried, and its
/// subject. All trustees pick the same, though several began at once.
fn leading_appointment(view: &View) -> Option<(Entry, Key)> {
    let (ledger, roster) = (view.ledger(), view.roster());
    let pending = ledger.endorsed().filter_map(|motion| {
        let who = ledger.get(motion).who()?;
        let seat = ledger.seat(who, motion).filter(|seat| seat.role == Role::Admin)?;
        let would_be_open = roster.closers(ledger, seat).next().is_none();
        (would_be_open && !voters(view, motion).is_empty()).then_some((motion, who))
    });
    pending.max_by_key(|&(motion, _)| (voters(view, motion).len(), ledger.id(motion)))
}

fn voters(view: &View, motion: Entry) -> Vec<Key> {
    view.roster().voters(motion).collect()
}

fn grant(who: Key, role: Role) -> Intention {
    Intention::Grant(Grant { who: who.to_string(), role: role.into(), name: None })
}
