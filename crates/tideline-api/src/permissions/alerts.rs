//! What someone should know about a dossier's permissions: "What it does not" in `docs/RULE.md`.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tideline_core::{
    Key, Reason, View,
    rule::{Removal, Standing},
};
use utoipa::ToSchema;

use crate::Person;

/// Something that needs a person's attention.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Alert {
    /// What kind of thing.
    pub concern: Concern,
    /// Whom it is about.
    pub person: Person,
    /// What is the matter.
    pub message: String,
    /// What can be done.
    pub hint: String,
}

/// What an alert is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Concern {
    /// This peer's own person is removed.
    Removed,
    /// They will be, if the permission operations that are held are applied.
    RemovalExpected,
    /// A removed person can still overturn their removal.
    Contestable,
    /// A removal fell with its author.
    Lapsed,
    /// A member has a closed admin seat that can still revoke.
    CanStillRevoke,
    /// The votes of removed trustees could carry a motion.
    VoteShort,
    /// Someone has used most of their room, or all of it.
    LittleRoom,
}

impl Concern {
    pub(crate) fn about(self, view: &View, who: Key) -> Alert {
        let person = Person::of(view, who);
        let confirm = format!("`tideline confirm {:.8} {who:.8}`", view.ledger().dossier());
        let is_trustee = view.roster().trustees().contains(&who);
        let deciders =
            if is_trustee { "a quorum of trustees" } else { "a more senior admin or the trustees" };
        let is_final = view.roster().standing(who) == Some(Standing::Removed(Removal::Final));
        let (message, hint) = match self {
            Self::Removed => (
                "You have been removed from this dossier. Your copy stops here.".into(),
                if is_final {
                    "`tideline excluded` still shows your excluded work".into()
                } else {
                    "`tideline contest` shows what contesting it would change".into()
                },
            ),
            Self::RemovalExpected => (
                "A removal of you has been seen, and is held until its ancestors arrive.".into(),
                "what you write now may be excluded; sync with another member to learn more".into(),
            ),
            Self::Contestable => (
                format!("{person} is removed, but can still contest that."),
                format!("{deciders} can make it final with {confirm}"),
            ),
            Self::Lapsed => (
                format!("A removal of {person} lapsed, because its author was removed."),
                format!("an admin can adopt it with {confirm}"),
            ),
            Self::CanStillRevoke => (
                format!("{person} has a former admin seat that can still remove people."),
                format!("{deciders} can close it for good with {confirm}"),
            ),
            Self::VoteShort => (
                format!("Removed trustees could carry a motion about {person} with their votes."),
                "a charter that leaves them out makes those votes lapse".into(),
            ),
            Self::LittleRoom => (
                format!(
                    "{person} has used most of their room. Work beyond it stays on their laptop."
                ),
                format!(
                    "an admin can give more with `tideline room {:.8} {who:.8}`, or remove them \
                     if it is junk",
                    view.ledger().dossier()
                ),
            ),
        };
        Alert { concern: self, person, message, hint }
    }
}

/// The alerts that follow from the permission state.
pub(crate) fn of_permissions(view: &View, me: Key) -> Vec<Alert> {
    let (ledger, roster) = (view.ledger(), view.roster());
    if matches!(roster.standing(me), Some(Standing::Removed(_))) {
        return vec![Concern::Removed.about(view, me)];
    }
    let mut concerns = Vec::new();
    for (who, standing) in roster.people() {
        let is_member = matches!(standing, Standing::Member(_));
        let seats = || ledger.seats_of(who).iter();
        let lingers = |seat| roster.can_revoke(ledger, seat) && !roster.is_open(ledger, seat);
        if standing == Standing::Removed(Removal::Contestable) {
            concerns.push((Concern::Contestable, who));
        }
        if is_member && who != me && has_lapsed_removal(view, who) {
            concerns.push((Concern::Lapsed, who));
        }
        if is_member && seats().any(lingers) {
            concerns.push((Concern::CanStillRevoke, who));
        }
    }
    concerns.extend(within_reach_of_outsiders(view).map(|who| (Concern::VoteShort, who)));
    concerns.into_iter().map(|(concern, who)| concern.about(view, who)).collect()
}

/// The loser's half of a duel did not lapse: it lost.
fn has_lapsed_removal(view: &View, who: Key) -> bool {
    let graph = view.graph();
    let lost_a_duel = |motion| {
        matches!(view.reason(graph.op_of(motion)),
            Reason::NotKept { revocation } if graph.author(revocation) == who)
    };
    let mut doubtful = view.doubtful_revocations(who).into_iter();
    doubtful.any(|motion| !view.roster().stands(motion) && !lost_a_duel(motion))
}

/// The subjects of the motions that trustees who are no longer members could complete, leaving out
/// revocations of people who are out anyway.
fn within_reach_of_outsiders(view: &View) -> impl Iterator<Item = Key> {
    let (ledger, roster) = (view.ledger(), view.roster());
    let quorum = roster.quorum() as usize;
    let outsiders = roster.trustees().iter().filter(|&&trustee| roster.role(trustee).is_none());
    let outsiders = BTreeSet::from_iter(outsiders.copied());
    let voted_on = ledger.entries().filter(|&motion| roster.voters(motion).next().is_some());
    let subjects = voted_on.filter_map(|motion| {
        let voters = BTreeSet::from_iter(roster.voters(motion));
        let who = ledger.get(motion).who()?;
        let matters = !ledger.is_revocation(motion) || roster.role(who).is_some();
        let is_in_reach = voters.len() < quorum && voters.union(&outsiders).count() >= quorum;
        (matters && is_in_reach).then_some(who)
    });
    BTreeSet::from_iter(subjects).into_iter()
}
