//! Where sound acts made apart add up to what nobody meant, the step that `status` offers mends it.

use anyhow::{Context, Result};
use tideline_harness::{Laptop, Sandbox};

use crate::{
    colleague,
    consent::{board, meet},
    founder, refusal, standing,
};

/// The commands that `status` offers as this person's step.
fn steps(laptop: &Laptop) -> Result<Vec<String>> {
    let status = laptop.run("status d")?;
    let offers = status.lines().filter_map(|line| line.split_once("your step: tideline "));
    Ok(offers.map(|(_, command)| format!("{command} --yes")).collect())
}

/// Takes the one step that is offered, after which none may be.
fn take_the_step(laptop: &Laptop) -> Result<()> {
    let offered = steps(laptop)?;
    assert_eq!(offered.len(), 1, "{}", laptop.run("status d")?);
    laptop.run(&offered[0])?;
    assert_eq!(steps(laptop)?, [""; 0]);
    Ok(())
}

#[test]
fn adopting_a_lapsed_demotion_demotes_and_keeps_the_work_done_since() -> Result<()> {
    for has_typed in [true, false] {
        let sandbox = Sandbox::new()?;
        let ann = founder(&sandbox)?;
        let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
        let dee = colleague(&sandbox, &ann, "Dee", "admin")?;
        ben.receive("d", &ann)?;
        ben.run(&format!("grant d {} --role editor", dee.key))?;
        dee.receive("d", &ben)?;
        if has_typed {
            dee.run("edit d notes --at 0 --insert Later")?;
        }
        ann.run("revoke d Ben --yes")?;
        ann.receive("d", &dee)?;

        assert!(ann.run("status d")?.contains("A demotion of Dee"));
        take_the_step(&ann)?;
        assert_eq!(standing(&ann, &dee)?, "editor");
        assert_eq!(ann.run("cat d notes")?.contains("Later"), has_typed);
    }
    Ok(())
}

#[test]
fn two_demotions_that_add_up_to_a_removal_are_mended_in_one_step() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    let dee = colleague(&sandbox, &ann, "Dee", "admin")?;
    ben.receive("d", &ann)?;
    for admin in [&ann, &ben] {
        admin.run(&format!("grant d {} --role editor", dee.key))?;
    }
    dee.receive("d", &ann)?;
    dee.run("edit d notes --at 0 --insert Later")?;
    ann.receive("d", &dee)?;
    ann.receive("d", &ben)?;
    assert_eq!(standing(&ann, &dee)?, "final");

    take_the_step(&ann)?;
    assert_eq!(standing(&ann, &dee)?, "editor");
    ann.run("restore d --by Dee")?;
    assert_eq!(ann.run("cat d notes")?, "LaterThe tide");

    // A removal that someone meant is not offered to be undone.
    ann.run("revoke d Dee --yes")?;
    assert_eq!(steps(&ann)?, [""; 0]);
    Ok(())
}

/// A board whose admins have each stepped down without knowing of the others.
fn board_with_no_admin(sandbox: &Sandbox) -> Result<[Laptop<'_>; 4]> {
    let people = board(sandbox)?;
    for admin in &people[..3] {
        admin.run(&format!("revoke d {} --yes", admin.key))?;
    }
    meet(&people.each_ref()).map(|()| people)
}

#[test]
fn the_trustees_appoint_an_admin_when_all_have_stepped_down() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, ben, _, dee] = board_with_no_admin(&sandbox)?;
    assert!(dee.run("status d")?.contains("has no admin"));
    take_the_step(&ann)?;
    ben.receive("d", &ann)?;
    take_the_step(&ben)?;
    dee.receive("d", &ben)?;
    assert_eq!(standing(&dee, &ann)?, "admin");
    assert!(!dee.run("status d")?.contains("has no admin"));
    Ok(())
}

#[test]
fn a_removed_trustee_hears_of_an_appointment_by_syncing() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, ben, _, mut dee] = board_with_no_admin(&sandbox)?;
    take_the_step(&ann)?;
    dee.up()?;
    ann.sync("d", &dee)?;
    ben.sync("d", &dee)?;
    assert!(steps(&ben)?.iter().any(|it| it.starts_with("vote ")), "Ben is not asked to vote");
    take_the_step(&ben)?;
    ben.sync("d", &dee)?;
    assert_eq!(standing(&dee, &ann)?, "admin");
    Ok(())
}

#[test]
fn a_removed_trustee_who_has_only_word_of_an_appointment_is_told_to_ask_for_it() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, ben, _, mut dee] = board_with_no_admin(&sandbox)?;
    dee.run("edit d notes --at 0 --insert Secret")?;
    ann.receive("d", &dee)?;
    take_the_step(&ann)?;
    dee.up()?;
    ann.sync("d", &dee)?;
    ben.sync("d", &dee)?;
    assert!(ben.run("status d")?.contains("give it to you in a bundle"));
    assert_eq!((steps(&ben)?.len(), ben.run("cat d notes")?), (0, "The tide".into()));
    Ok(())
}

/// Ann, Ben, Cat, Dan and Eve, who are admins in that order and all trustees.
fn five_trustees(sandbox: &Sandbox) -> Result<Vec<Laptop<'_>>> {
    let people = ["Ann", "Ben", "Cat", "Dan", "Eve"].map(|name| Laptop::new(sandbox, name));
    let people = people.into_iter().collect::<Result<Vec<_>>>()?;
    let trustees = Vec::from_iter(people.iter().map(|it| format!("--trustee {}", it.key)));
    people[0].run(&format!("new d {}", trustees.join(" ")))?;
    people[1..].iter().try_for_each(|other| other.receive("d", &people[0]))?;
    Ok(people)
}

#[test]
fn a_removed_trustee_who_takes_a_side_in_a_dispute_is_not_asked_again() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let people = five_trustees(&sandbox)?;
    let [ann, ben, cat, dan, eve] = [0, 1, 2, 3, 4].map(|index| &people[index]);
    let acts = [
        (eve, "vote-out", dan),
        (ben, "revoke", eve),
        (cat, "vote-out", ann),
        (ann, "revoke", cat),
    ];
    for (signer, verb, subject) in acts {
        signer.run(&format!("{verb} d {} --yes", subject.key))?;
    }
    meet(&[eve, ann, ben, cat])?;

    let votes =
        || anyhow::Ok(Vec::from_iter(steps(eve)?.into_iter().filter(|it| it.starts_with("vote "))));
    eve.run(&votes()?[0])?;
    assert_eq!(votes()?, [""; 0]);
    Ok(())
}

#[test]
fn a_trustee_whose_contest_awaits_votes_is_not_asked_to_contest_again() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, _, cat, _] = board(&sandbox)?;
    ann.run("revoke d Cat --yes")?;
    cat.receive("d", &ann)?;
    take_the_step(&cat)
}

/// Four trustees are out, and to confirm one removal changes which of the others stand.
#[test]
fn a_trustee_is_not_asked_to_back_two_charters_by_turns() {
    let left = steps_left_after_a_ring_of_removals().expect("the story is played");
    assert!(left.is_empty(), "a step is still on offer");
}

fn steps_left_after_a_ring_of_removals() -> Result<Vec<String>> {
    let sandbox = Sandbox::new()?;
    let people = five_trustees(&sandbox)?;
    let [ann, ben, cat, dan, eve] = [0, 1, 2, 3, 4].map(|index| &people[index]);
    for (signer, verb, subject) in
        [(ann, "revoke", eve), (eve, "revoke", cat), (cat, "vote-out", dan)]
    {
        signer.run(&format!("{verb} d {} --yes", subject.key))?;
    }
    meet(&[dan, ann, cat, eve])?;
    let shown = String::from_iter(people.iter().map(|it| format!(" --show-to {}", it.key)));
    dan.run(&format!("vote-out d {} --yes{shown}", ann.key))?;
    ben.receive("d", dan)?;
    for _ in 0..4 {
        steps(ben)?.first().map(|step| ben.run(&format!("{step}{shown}"))).transpose()?;
    }
    steps(ben)
}

/// Cy's vote against Ben binds her, so she can back an appointment only by a charter, which must say
/// what becomes of that vote.
#[test]
fn a_trustee_who_appoints_an_admin_can_name_the_decision_that_she_drops() -> Result<()> {
    [true, false].into_iter().try_for_each(appoint_and_drop)
}

/// She runs the command that is offered, or else adds what the refusal suggests.
fn appoint_and_drop(takes_the_offer: bool) -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, ben, cy, _bob] = board(&sandbox)?;
    cy.run(&format!("vote-out d {} --yes", ben.key))?;
    ben.run("edit d notes --at 0 --insert Unseen")?;
    ben.run(&format!("revoke d {} --yes", cy.key))?;
    ben.run(&format!("grant d {} --role editor --yes", cy.key))?;
    for admin in [&ann, &ben] {
        admin.run(&format!("revoke d {} --yes", admin.key))?;
        cy.receive("d", admin)?;
    }
    let offered = steps(&cy)?.into_iter().find(|it| it.starts_with("grant"));
    let step = offered.context("no appointment is offered")?;
    let (plain, motion) = step.split_once(" --drop ").context("the offer names no drop")?;
    let (plain, suggested) = (format!("{plain} --yes"), format!("--drop {motion:.12}"));
    assert!(refusal(&cy, &plain)?.contains(&suggested));
    cy.run(&if takes_the_offer { step } else { format!("{plain} {suggested}") })?;
    assert!(cy.run("status d")?.contains("The trustees are voting to appoint"));
    Ok(())
}
