//! Alerts for where the access roster differs from the applied one, because word of a permission
//! operation has come without its content. That is usually a moment behind. If it was withheld, or
//! lost with a disk, nothing ends the difference but an admin's step.

use tideline_core::{Key, Permissions, Role};

use super::{
    alerts::{Alert, Alerts, Concern, LISTED},
    finality,
    intention::{Grant, Intention, Revoke},
    writing_anyway::seat_closed_by_word,
};
use crate::{Person, Removal, Standing};

impl Alerts<'_> {
    /// The alerts that follow from the notices that are held.
    pub fn of_notices(&self) -> Vec<Alert> {
        let permissions = self.view.permissions();
        let Permissions { roster, applied_roster, .. } = permissions;
        if roster.role(self.me).is_none() {
            return Vec::from_iter(applied_roster.role(self.me).map(|_| self.removal_expected()));
        }
        let (mut served, mut suspended) = (Vec::new(), Vec::new());
        for who in permissions.unsettled().filter(|&who| who != self.me) {
            match roster.role(who).cmp(&applied_roster.role(who)) {
                std::cmp::Ordering::Greater => served.push(who),
                std::cmp::Ordering::Less => suspended.push(who),
                std::cmp::Ordering::Equal => {}
            }
        }
        // Settling the most senior often settles those whom they appointed.
        for people in [&mut served, &mut suspended] {
            let seats = |who| permissions.ledger.seats_of(who).iter();
            people.sort_by_cached_key(|&who| seats(who).map(|seat| seat.rank).min());
            people.truncate(LISTED);
        }
        let served = served.into_iter().map(|who| self.served_on_notice(who));
        let suspended = suspended.into_iter().map(|who| self.suspended(who));
        let own = seat_closed_by_word(permissions, self.me).map(|_| self.change_expected());
        own.into_iter().chain(served).chain(suspended).chain(self.lost_charter()).collect()
    }

    /// Where the user is told that they stand. Even a removal that they could contest is only
    /// announced while their edits still count here.
    pub fn shown_standing(&self) -> Option<Standing> {
        let Permissions { roster, applied_roster, .. } = self.view.permissions();
        match (roster.role(self.me), applied_roster.role(self.me)) {
            (None, Some(_)) => Some(Standing::Removed(Removal::Announced)),
            _ => self.standing().map(Standing::from),
        }
    }

    fn removal_expected(&self) -> Alert {
        let message = "A removal of you has been seen, and is held until its ancestors arrive.";
        let hint = "What you write now may be excluded. Sync with another member to learn more.";
        let remedy = self.contest();
        Alert { remedy, ..self.alert(Concern::RemovalExpected, self.me, |_| message.into(), hint) }
    }

    fn change_expected(&self) -> Alert {
        let message =
            "A change of your role has been seen, and is held until its ancestors arrive.";
        let hint =
            "What you write until then may be excluded. Sync with another member to get the rest.";
        self.alert(Concern::RemovalExpected, self.me, |_| message.into(), hint)
    }

    fn suspended(&self, who: Key) -> Alert {
        let role = self.view.permissions().roster.role(who);
        let message = |it: &Person| match role {
            Some(role) => {
                format!("{it} has been demoted to {role}, but only word of that has come.")
            }
            None => format!("{it} is sent nothing new: only word of their removal has come."),
        };
        let hint = "Until the rest of it arrives, their changes still count. If this lasts, an admin \
                    can do the same afresh, or remove whoever signed it. To undo it, wait for the \
                    rest if you can, and then give them their role again.";
        Alert {
            remedy: self.lower(who, role),
            ..self.alert(Concern::Suspended, who, message, hint)
        }
    }

    fn served_on_notice(&self, who: Key) -> Alert {
        let message = |it: &Person| {
            format!("{it} has been let in or promoted, but only word of that has come.")
        };
        let hint = "They are sent everything. If this lasts, an admin should either undo it afresh, \
                    or give them the role afresh.";
        let is_senior = finality::seniors_of(self.view, who).contains(&self.me);
        let can_close = is_senior || !finality::can_strike_back(self.view, who);
        let remedy = self.lower(who, self.view.roster().role(who)).filter(|_| can_close);
        Alert { remedy, ..self.alert(Concern::ServedOnNotice, who, message, hint) }
    }

    /// The step that is offered leaves someone the lower of their two roles, which gives nothing away.
    fn lower(&self, who: Key, role: Option<Role>) -> Option<Intention> {
        self.view.require(self.me, Role::Admin).ok()?;
        let who = who.to_string();
        Some(match role {
            Some(role) => Intention::Grant(Grant::new(who, role.into(), None)),
            None => Intention::Revoke(Revoke { who, since: None }),
        })
    }

    fn lost_charter(&self) -> Option<Alert> {
        let author = self.view.permissions().ledger.get(self.view.lost_charter()?).author;
        let message =
            |it: &Person| format!("A charter by {it} was adopted, but only word of it has come.");
        let hint = "Until the rest arrives, the trustees' votes do not change who is sent the \
                    dossier. If this lasts, they should adopt a later charter.";
        let remedy = self.remedies().supersede_lost_charter();
        Some(Alert { remedy, ..self.alert(Concern::LostCharter, author, message, hint) })
    }
}
