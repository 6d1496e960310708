//! The risks of an act that its signer might not expect, each as a sentence or two.

use std::collections::BTreeSet;

use tideline_core::{Key, rule::Roster};

use super::{charters::motions_in_words, finality, plan::Plan, readmission::Readmission};
use crate::{Person, list};

/// The risks of a plan. `outcome` is the roster once every vote that it asks for has been cast.
pub(crate) fn cautions(plan: &Plan, outcome: &Roster) -> Vec<String> {
    let cautions = [
        lost_quorum(plan),
        lapsing_motions(plan, outcome),
        super::showing::caution(plan),
        outsiders_charter(plan),
        unfinished_repair(plan),
        super::waivers::caution(plan),
        super::own_bars::caution(plan),
    ];
    let readmissions = plan.readmissions.iter().map(Readmission::caution);
    let cautions = readmissions.chain(cautions.into_iter().flatten());
    cautions.chain(super::appointees::cautions(plan)).collect()
}

/// The risks that come with any act of its kind.
pub(crate) fn notes(plan: &Plan) -> Vec<String> {
    contests(plan).chain(lapse(plan)).chain(new_trustees(plan)).chain(rival_charter(plan)).collect()
}

/// A contest revokes the author of a revocation, and each of its endorsers.
fn contests(plan: &Plan) -> impl Iterator<Item = String> {
    let can_answer = |&who: &Key| {
        who != plan.me() && plan.opposes(who) && finality::can_strike_back(&plan.after.now(), who)
    };
    plan.subjects().into_iter().filter(can_answer).map(|who| {
        format!(
            "You cannot make this final yourself, as you are not senior to {}. If they contest it \
             first, that removes you too, unless a senior or the trustees then side with you.",
            Person::of(&plan.before.now(), who).plain()
        )
    })
}

/// What "final" leaves open, if the plan's removal could still lapse.
fn lapse(plan: &Plan) -> Option<String> {
    let note = "They cannot undo this. But it lapses if a more senior admin removes you before \
        hearing of it, unless the trustees have confirmed it.";
    let subject = plan.removed.filter(|&who| plan.opposes(who))?;
    finality::may_lapse(&plan.after.now())(subject).then(|| note.into())
}

fn lost_quorum(plan: &Plan) -> Option<String> {
    let has_quorum = |roster: &Roster| {
        let members = roster.trustees().iter().filter(|&&trustee| roster.role(trustee).is_some());
        members.count() >= roster.quorum() as usize
    };
    let caution = "Too few trustees would still be members to decide anything, even to \
        replace the others.";
    (has_quorum(plan.before.roster()) && !has_quorum(plan.after.roster())).then(|| caution.into())
}

fn lapsing_motions(plan: &Plan, outcome: &Roster) -> Option<String> {
    let view = plan.before.now();
    let lapses = |&it: &_| view.roster().is_carried(it) && !outcome.is_carried(it);
    let lapsing = motions_in_words(&view, &Vec::from_iter(view.ledger().entries().filter(lapses)));
    (!lapsing.is_empty())
        .then(|| format!("The trustees would no longer stand by {}.", list(&lapsing, "and")))
}

/// Whoever writes a charter has chosen its trustees. A voter must make sure of them.
fn new_trustees(plan: &Plan) -> Option<String> {
    let view = plan.before.now();
    let joining = Vec::from_iter(plan.new_trustees().map(|who| Person::of(&view, who)));
    (charter_author(plan)? != plan.me() && !joining.is_empty()).then(|| {
        format!(
            "This makes {} a trustee. Check the fingerprint with them, not with whoever asks you \
             to vote.",
            list(&joining, "and")
        )
    })
}

fn outsiders_charter(plan: &Plan) -> Option<String> {
    let (view, author) = (plan.before.now(), charter_author(plan)?);
    let is_outsider = author != plan.me() && view.roster().role(author).is_none();
    is_outsider.then(|| {
        format!(
            "This was proposed by {}, who is not a member at present.",
            Person::of(&view, author)
        )
    })
}

fn unfinished_repair(plan: &Plan) -> Option<String> {
    let charter = plan.charter().filter(|it| !plan.after.roster().line().contains(it))?;
    let caution = "This redoes an earlier change of trustees. Until it has enough votes, a former \
        trustee may be able to cast the deciding one, so ask the others to see it through.";
    (plan.after.graph().ledger().follows(charter) != plan.before.roster().charter())
        .then(|| caution.into())
}

fn rival_charter(plan: &Plan) -> Option<String> {
    let view = plan.before.now();
    let trustees = BTreeSet::from_iter(plan.after.graph().ledger().trustees_of(plan.charter()?));
    let mut proposals = view.proposals().into_iter();
    let rival = proposals.find(|it| BTreeSet::from_iter(&it.trustees) != trustees)?;
    Some(format!(
        "{} has proposed other trustees. Only one change can be made at a time, and whichever is not \
         made can be proposed again afterwards.",
        Person::of(&view, rival.author).plain()
    ))
}

fn charter_author(plan: &Plan) -> Option<Key> {
    Some(plan.after.graph().ledger().get(plan.charter()?).author)
}
