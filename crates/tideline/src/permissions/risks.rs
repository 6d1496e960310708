//! Refusing an act that may be wrong for want of what this copy has lost or forgotten.
//!
//! A damaged copy may sign a grant if it has every permission operation, and a revocation if it has
//! all of its subject's work too. It casts no vote. A restored copy signs anything but a vote, which
//! [waits](super::forgotten_votes) for the other trustees. So that neither is a trap, each has an override.
//! No copy appoints an admin while it bars a member.
//! The editor has only the second, and hides any hint with a backquote, so the hint of the first has none.

use serde::{Deserialize, Serialize};
use tideline_core::{
    Action, Key, Op, Role, View,
    graph::Name,
    rule::{Entry, Standing},
};
use tideline_node::Report;
use utoipa::IntoParams;

use super::{forgotten_votes, plan::Plan};
use crate::{Damage, Kind, Person, Problem, lookup};

/// The risks that the person has chosen to run. A plain yes runs none.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default)]
pub struct Risks {
    /// Sign a removal on a damaged copy, though it may exclude work that the disk has lost.
    #[param(required = false)]
    pub despite_damage: bool,
    /// Vote on a copy that is restored or behind, though only a silent colleague may hold an earlier vote.
    #[param(required = false)]
    pub despite_restore: bool,
    /// The removed trustees to whom a vote may show the text, with commas between them.
    #[param(required = false)]
    pub show_to: String,
    /// The members who are to stay though only a barred admin has let them in, with commas between them.
    #[param(required = false)]
    pub keep: String,
    /// The acts of doubtful order that came before the moment of `since`, with commas between their ids.
    #[param(required = false)]
    pub keep_acts: String,
    /// Those that came after it.
    #[param(required = false)]
    pub drop_acts: String,
    /// The removed keys that a grant may let back in, though they were replaced or had another name, with commas between them.
    #[param(required = false)]
    pub readmit: String,
}

impl Risks {
    /// The people whom one of these lists names.
    pub(crate) fn named(list: &str, view: &View) -> Result<Vec<Key>, Problem> {
        list.split(',').filter(|it| !it.is_empty()).map(|it| lookup::person(view, it)).collect()
    }

    /// The acts that are put before a removal's moment, and those that are put after it.
    pub(crate) fn order(&self, view: &View) -> Result<[Vec<Op>; 2], Problem> {
        let find = |list: &str| {
            let ids = list.split(',').filter(|it| !it.is_empty());
            ids.map(|it| lookup::operation(view.graph(), it)).collect::<Result<_, _>>()
        };
        Ok([find(&self.keep_acts)?, find(&self.drop_acts)?])
    }

    /// Fails if `plan` runs any other risk, on the copy of which this is the `report`, and which has
    /// yet to get the `awaited` work.
    pub(crate) fn check(
        &self,
        plan: &Plan,
        report: &Report,
        awaited: &[(Key, Name)],
    ) -> Result<(), Problem> {
        let ledger = plan.after.graph().ledger();
        let votes = plan.entries().any(|it| !ledger.is_grant(it) && !ledger.is_revocation(it));
        if let Some(damage) = &report.damage {
            self.check_damage(plan, damage, votes)?;
        }
        check_appointments(plan)?;
        let Some(cause) =
            forgotten_votes::doubt(plan, report, awaited).filter(|_| !self.despite_restore)
        else {
            return Ok(());
        };
        let hint = "sync with them; if one stays silent, `--despite-restore` runs that risk";
        Err(Kind::Conflict.because(cause, hint))
    }

    fn check_damage(
        &self,
        plan: &Plan,
        damage: &tideline_node::Damage,
        votes: bool,
    ) -> Result<(), Problem> {
        let ledger = plan.after.graph().ledger();
        let is_unknown = damage.has_unlisted_blocks;
        let lacks_permissions = is_unknown || damage.has_permissions || damage.lacks_removal;
        // Repeating a removal that is lost, or of which only the proof is left, is the remedy, whatever
        // else is missing. So is taking back its subject's promotions in the same act.
        let is_out = |who| {
            let standing = plan.before.permissions().roster.standing(who);
            damage.barred.contains(&who)
                || matches!(standing, Some(Standing::Removed(_)))
                    && standing != plan.before.roster().standing(who)
        };
        let is_repetition = plan.removed.is_some_and(is_out);
        let is_demoted = |who| {
            let [before, after] = [plan.before, &plan.after].map(|it| it.roster().role(who));
            is_repetition && after.is_some() && after < before
        };
        let gives_more = |it| ledger.is_grant(it) && !ledger.get(it).who().is_some_and(is_demoted);
        let risk_of = |entry: Entry| {
            let who = ledger.get(entry).who().filter(|_| ledger.is_revocation(entry))?;
            let person = Person::of(&plan.before.now(), who);
            if is_unknown || damage.authors.contains(&who) {
                Some(format!("exclude, for everyone, any work of {person} that this disk has lost"))
            } else {
                (lacks_permissions && !is_out(who) && !is_demoted(who))
                    .then(|| format!("leave {person} a role whose grant this disk has lost"))
            }
        };
        let Damage { message, hint, .. } = Damage::describe(plan.before, damage);
        if votes || lacks_permissions && plan.entries().any(gives_more) {
            let cause =
                format!("nothing was signed, since it depends on what is missing. {message}");
            return Err(Kind::Conflict.because(cause, hint));
        }
        match plan.entries().find_map(risk_of).filter(|_| !self.despite_damage) {
            None => Ok(()),
            Some(risk) => Err(Kind::Conflict.because(
                format!("nothing was signed, since that could {risk}. {message}"),
                "sync with colleagues first; if it cannot wait, do this with the tideline command \
                 in a terminal, where --despite-damage runs that risk",
            )),
        }
    }
}

/// An admin can exclude whatever their grant does not follow, and while someone is barred no grant follows
/// recent work. Where there is no admin, nobody could lift the bar first. To keep an admin whose seat is in
/// doubt gives them no more reach than that seat did.
fn check_appointments(plan: &Plan) -> Result<(), Problem> {
    let ledger = plan.after.graph().ledger();
    let is_kept = |who| {
        plan.before.roster().role(who) == Some(Role::Admin)
            && plan.before.now().own_bars().doubts(who)
    };
    let is_appointment = |entry| match ledger.get(entry).action {
        Action::Grant { who, role: Role::Admin, .. } => !is_kept(who),
        _ => false,
    };
    let leaves_work_out = plan.before.has_horizon() && !plan.before.permissions().has_no_admin();
    match leaves_work_out && plan.entries().any(is_appointment) {
        false => Ok(()),
        true => Err(Kind::Conflict.because(
            "nothing was signed, since an admin who is appointed while someone is barred could \
             exclude earlier work",
            "first remove the barred person again, as the alert about them offers",
        )),
    }
}
