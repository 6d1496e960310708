//! Alerts for states that nobody chose, which sound acts made apart add up to, each with its way out.

use tideline_core::{Dossier, Key, Role, Signer};

use super::{
    alerts::{Alert, Alerts, Concern},
    finality,
    intention::{Grant, Intention},
    plan::Plan,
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
        let (view, permissions) =
            (self.view, Some(self.view.permissions()).filter(|it| it.needs_admin_for(self.me))?);
        let message = match permissions.has_no_admin() {
            true => "This dossier has no admin, so nobody can invite or remove anyone.",
            false => {
                "Only word has come of what makes anyone an admin, so until the rest arrives nobody can invite or remove anyone."
            }
        };
        let (hint, remedy) = match permissions.leading_appointment() {
            None => (
                "The trustees can appoint one: the first gives someone the role of admin, and the \
                 others vote for that."
                    .into(),
                view.may_appoint_for_quorum(self.me).then(|| grant(self.me, Role::Admin)),
            ),
            Some(grant) => {
                let who = Person::of(view, permissions.ledger.get(grant).who()?);
                let motion = view.motion_to_offer(self.me, grant);
                let voters = Vec::from_iter(permissions.backers(grant));
                let voters = finality::people(view, self.me, &voters, "and");
                let progress = format!(
                    "The trustees are voting to appoint {who}, who has the vote of {voters}."
                );
                match permissions.op_of(motion) {
                    Some(op) => (progress, self.remedies().vote(op)),
                    None => (
                        progress
                            + " That follows text which you lack. If you are a trustee who is \
                         removed, a colleague must choose to give it to you in a bundle.",
                        None,
                    ),
                }
            }
        };
        Some(Alert { remedy, ..self.alert(Concern::NoAdmin, self.me, |_| message.into(), hint) })
    }
}

/// Adds to an offered appointment the motions that it must name. It is also a vote, perhaps by a charter
/// that upholds it, so those are known only once it has been signed on a copy.
pub(crate) fn name_drops(alerts: &mut [Alert], dossier: &Dossier, signer: &Signer) {
    let offers = alerts.iter_mut().filter(|it| it.concern == Concern::NoAdmin);
    for offer in offers.filter_map(|it| it.remedy.as_mut()) {
        if let Intention::Grant(grant) = offer
            && let Ok(plan) = Plan::make(&Intention::Grant(grant.clone()), dossier, &[], signer)
        {
            grant.drop =
                plan.unnamed.iter().map(|it| dossier.graph().id(it.motion).to_string()).collect();
        }
    }
}

fn grant(who: Key, role: Role) -> Intention {
    Intention::Grant(Grant::new(who.to_string(), role.into(), None))
}
