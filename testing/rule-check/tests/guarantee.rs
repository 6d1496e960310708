//! The guarantee on small histories, and the breaches that show that the check can find one.
//! `make check-rule` asks the first question of larger histories.

use anyhow::{Context, Result};
use arbitration::Rule;
use tideline_model::scenario::{Act, Removal};
use tideline_rule_check::{Breach, Exception, Finality, Others, Question, Size};

/// Each of the breaches below fits in this, so it is no trivial size.
const SMALL: Size = Size { operations: 8, people: 4 };

fn breach(question: Question) -> Result<Breach> {
    question.answer()?.with_context(|| format!("there is no breach for {question:?}"))
}

#[test]
fn no_attack_by_the_finally_removed_changes_anything() -> Result<()> {
    for others in [Others::Unruly, Others::Honest] {
        if let Some(breach) = Question::new(SMALL, others).answer()? {
            panic!("among {others:?} others:\n{breach}");
        }
    }
    Ok(())
}

#[test]
fn in_version_1_a_finally_removed_trustee_completes_an_old_motion() -> Result<()> {
    for others in [Others::Unruly, Others::Honest] {
        let size = Size { operations: 7, people: 3 };
        let breach =
            breach(Question { finality: Finality::Version1, ..Question::new(size, others) })?;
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
    for finality in [
        DespiteSeat,
        DespiteTrusteeship,
        DespiteLooseQuorum,
        DespiteLaterRival,
        DespiteLooseMembers,
    ] {
        let breach = breach(Question { finality, ..Question::new(SMALL, Others::Honest) })?;
        let removed = Rule::Tideline.judge(&breach.known)?.removed;
        let is_contestable = |name| removed.get(name) == Some(&Removal::Contestable);
        assert!(breach.attack().any(|it| is_contestable(&it.by)), "{finality:?}:\n{breach}");
    }
    Ok(())
}

#[test]
fn each_exception_to_the_guarantee_is_needed() -> Result<()> {
    use Exception::*;
    for exception in [CharterNudge, NewSeat, Lapse, NewTrusteeship, Repair, Fork] {
        let question = Question::new(SMALL, Others::Honest);
        let breach = breach(Question { unexcused: Some(exception), ..question })?;
        let known = Rule::Tideline.judge(&breach.known)?;
        let is_powerless = |name| {
            !known.members.contains_key(name)
                && known.removed.get(name) != Some(&Removal::Contestable)
        };
        assert!(breach.attack().any(|it| is_powerless(&it.by)), "{exception:?}:\n{breach}");
    }
    Ok(())
}
