//! With no admin left, the trustees appoint one: a trustee signs the grant, and a quorum carries it.

use crate::{Key, Permissions, Role, View, rule::Entry};

impl Permissions<'_> {
    /// Whether nobody is an admin, so that nobody could invite or remove anyone.
    pub fn has_no_admin(&self) -> bool {
        self.roster.charter().is_some() && self.roster.members().all(|(_, it)| it != Role::Admin)
    }

    /// If there is no admin, the grant with most votes among those that would make one if they were
    /// carried. All trustees pick the same, though several began at once.
    pub fn leading_appointment(&self) -> Option<Entry> {
        let Self { ledger, roster, .. } = *Some(self).filter(|it| it.has_no_admin())?;
        let votes = |motion| roster.voters(motion).count();
        let would_appoint = |&motion: &Entry| {
            let seat = ledger.get(motion).who().and_then(|who| ledger.seat(who, motion));
            seat.is_some_and(|it| {
                it.role == Role::Admin && roster.closers(ledger, it).next().is_none()
            })
        };
        let pending = ledger.endorsed().filter(|&motion| votes(motion) > 0).filter(would_appoint);
        pending.max_by_key(|&motion| (votes(motion), ledger.id(motion)))
    }
}

impl View<'_> {
    /// Whether `by` may sign the grant of an admin without being one.
    pub fn may_appoint_for_quorum(&self, by: Key) -> bool {
        self.permissions().has_no_admin() && self.roster().trustees().contains(&by)
    }
}
