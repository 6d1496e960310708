//! The guarantee on small histories, and the breaches that show that the check can find one. The
//! naive model has confirmed each of those. `make check-rule` searches larger histories.

use anyhow::{Context, Result};
use arbitration::Rule;
use tideline_model::{
    graph::Graph,
    rule::decide,
    scenario::{Act, Removal},
};
use tideline_rule_check::{Assumption, Breach, Claim, Finality, Question, Size};

fn question(claim: Claim, operations: usize, people: usize) -> Question {
    Question::new(claim, Size { operations, people })
}

fn breach(question: Question) -> Result<Breach> {
    question.answer()?.with_context(|| format!("there is no breach for {question:?}"))
}

fn assert_no_breach(question: Question) -> Result<()> {
    if let Some(breach) = question.answer()? {
        panic!("{question:?}:\n{breach}");
    }
    Ok(())
}

/// Whether the rule itself calls the breach's revocations firm, and their removals final.
fn is_rightly_called_final(breach: &Breach) -> Result<bool> {
    let graph = Graph::well_formed(&breach.known)?;
    let decision = decide(&graph);
    let outcome = decision.outcome();
    let chosen = graph.all().filter(|&x| breach.revocations.contains(&graph.operation(x).id));
    let is_final = |x| match &graph.operation(x).act {
        Act::Revoke { who, .. } => {
            decision.line().is_firm(x, &outcome.members)
                && !outcome.members.contains_key(who)
                && outcome.removed.get(who) != Some(&Removal::Contestable)
        }
        _ => false,
    };
    Ok(Vec::from_iter(chosen).into_iter().all(is_final))
}

#[test]
fn a_firm_removal_lasts() -> Result<()> {
    assert_no_breach(question(Claim::Lasting, 8, 4))
}

#[test]
fn nothing_that_the_firmly_removed_sign_changes_anything() -> Result<()> {
    assert_no_breach(question(Claim::Deletion, 7, 4))
}

#[test]
fn no_attack_by_the_finally_removed_changes_anything_whatever_the_others_sign() -> Result<()> {
    assert_no_breach(question(Claim::Unruly, 8, 4))
}

#[test]
fn in_version_2_a_vote_for_a_charter_undoes_a_final_removal_with_no_attack() -> Result<()> {
    let (finality, left_out) = (Finality::Version2, Some(Assumption::Scrutiny));
    let breach = breach(Question { finality, left_out, ..question(Claim::Lasting, 5, 3) })?;
    assert!(is_rightly_called_final(&breach)? && breach.attack().next().is_none(), "{breach}");
    assert_ne!(Rule::Tideline.judge(&breach.whole)?.charter, breach.whole.operations[0].id);
    Ok(())
}

#[test]
fn careful_voting_does_not_save_a_removal_that_is_carried_but_not_firm() -> Result<()> {
    let question = Question { finality: Finality::Version2, ..question(Claim::Lasting, 9, 3) };
    let breach = breach(question)?;
    assert!(!is_rightly_called_final(&breach)?, "{breach}");
    Ok(())
}

#[test]
fn in_version_1_a_finally_removed_trustee_completes_an_old_motion() -> Result<()> {
    for claim in [Claim::Unruly, Claim::Deletion] {
        let breach = breach(Question { finality: Finality::Version1, ..question(claim, 7, 3) })?;
        let removed = Rule::FixedTrustees.judge(&breach.known)?.removed;
        let is_final = |name| removed.get(name) == Some(&Removal::Final);
        let mut attack = breach.attack();
        assert!(
            attack.any(|it| is_final(&it.by) && matches!(it.act, Act::Endorse { .. })),
            "{breach}"
        );
    }
    Ok(())
}

#[test]
fn each_ground_for_calling_a_removal_contestable_is_needed() -> Result<()> {
    use Finality::*;
    for (finality, question) in [
        (DespiteSeat, question(Claim::Unruly, 8, 4)),
        (DespiteTrusteeship, question(Claim::Unruly, 8, 4)),
        (DespiteLooseQuorum, question(Claim::Unruly, 8, 4)),
        (DespiteLaterRival, question(Claim::Unruly, 8, 4)),
        (DespiteLooseMembers, question(Claim::Deletion, 8, 3)),
    ] {
        let breach = breach(Question { finality, ..question })?;
        let removed = Rule::Tideline.judge(&breach.known)?.removed;
        let is_contestable = |name| removed.get(name) == Some(&Removal::Contestable);
        assert!(breach.attack().any(|it| is_contestable(&it.by)), "{finality:?}:\n{breach}");
    }
    Ok(())
}

#[test]
fn each_assumption_of_the_guarantee_is_needed() -> Result<()> {
    use Assumption::*;
    for (assumption, question) in [
        (BackingByVote, question(Claim::Lasting, 7, 3)),
        (BackingByRival, question(Claim::Lasting, 8, 3)),
        (NoEndorsingAfterVote, question(Claim::Lasting, 7, 4)),
        (TrusteesAreMembers, question(Claim::Lasting, 5, 3)),
        (LaterThanRivals, question(Claim::Lasting, 8, 4)),
        (NoDrop, question(Claim::Lasting, 5, 3)),
        (NoFork, question(Claim::Lasting, 5, 3)),
        (NoRepair, question(Claim::Lasting, 7, 3)),
        (NoRemovedQuorum, question(Claim::Lasting, 7, 3)),
        (HonestVoters, question(Claim::Lasting, 5, 3)),
        (NoFreshAppointment, question(Claim::Deletion, 5, 3)),
        (NoWaiver, question(Claim::Deletion, 5, 3)),
    ] {
        let breach = breach(Question { left_out: Some(assumption), ..question })?;
        assert!(is_rightly_called_final(&breach)?, "{assumption:?}:\n{breach}");
    }
    Ok(())
}
