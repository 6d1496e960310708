//! After a fight over the admin who listed a hub, work is left there for just those who will come to it.

use anyhow::Result;
use tideline_harness::{HubProcess, Laptop, Sandbox};

use crate::{changed_hubs::shortfall, colleague, founder, mailbox::visit};

/// Dee has listed the hub, and Ben uses it. Bob has removed Dee, which would take the hub off the list, and nobody knows.
fn before_dispute<'a>(sandbox: &'a Sandbox, hub: &HubProcess) -> Result<[Laptop<'a>; 4]> {
    let ann = founder(sandbox)?;
    let bob = colleague(sandbox, &ann, "Bob", "admin")?;
    let dee = colleague(sandbox, &ann, "Dee", "admin")?;
    bob.receive("d", &ann)?;
    dee.run(&format!("hubs d --add {}", hub.address()))?;
    ann.receive("d", &dee)?;
    let ben = colleague(sandbox, &ann, "Ben", "reader")?;
    visit(&[&dee, &ann, &ben, &dee])?;
    bob.run("revoke d Dee --yes")?;
    Ok([ann, bob, dee, ben])
}

/// Ann overrules Bob, and then hears of what he did.
fn overrule(ann: &Laptop, bob: &Laptop) -> Result<()> {
    ann.run("revoke d Bob --yes")?;
    ann.receive("d", bob)
}

#[test]
fn a_guest_who_has_yet_to_come_is_taken_to_go_by_her_ticket() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let [ann, bob, dee, ben] = before_dispute(&sandbox, &hub)?;
    let eve = Laptop::new(&sandbox, "Eve")?;
    ann.run(&format!("grant d {} --role editor --name Eve", eve.key))?;
    let ticket = ann.field("ticket d", "ticket")?;
    overrule(&ann, &bob)?;
    visit(&[&ann, &dee, &ben, &ann, &dee, &ben, &ann])?;
    assert_eq!(shortfall(&ann)?, "");
    eve.run(&format!("join {ticket}"))?;
    assert_eq!(eve.run("cat d notes")?, "The tide");
    Ok(())
}

#[test]
fn so_is_a_member_who_has_worked_only_by_bundle() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let [ann, bob, dee, ben] = before_dispute(&sandbox, &hub)?;
    let eve = colleague(&sandbox, &ann, "Eve", "editor")?;
    eve.run("edit d notes --at 8 --insert .")?;
    ann.receive("d", &eve)?;
    overrule(&ann, &bob)?;
    ann.run("edit d notes --at 0 --insert 'Settled. '")?;
    visit(&[&ann, &dee, &ben, &ann])?;
    assert_eq!(shortfall(&ann)?, "");
    eve.receive("d", &bob)?;
    assert_eq!(eve.json("hubs d")?["hubs"], serde_json::json!([]));
    visit(&[&eve])?;
    assert_eq!(eve.run("cat d notes")?, "Settled. The tide.");
    Ok(())
}

#[test]
fn and_a_guest_does_though_her_first_copy_is_from_the_middle_of_the_dispute() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let [ann, bob, _, _] = before_dispute(&sandbox, &hub)?;
    let eve = Laptop::new(&sandbox, "Eve")?;
    ann.run(&format!("grant d {} --role editor --name Eve", eve.key))?;
    ann.run("bundle write d early")?;
    ann.run("revoke d Bob --yes")?;
    bob.run("bundle read early")?;
    eve.receive("d", &bob)?;
    assert_eq!(eve.json("hubs d")?["hubs"], serde_json::json!([]));
    ann.receive("d", &bob)?;
    ann.run("edit d notes --at 0 --insert 'Settled. '")?;
    visit(&[&ann, &eve])?;
    assert_eq!(eve.run("cat d notes")?, "Settled. The tide");
    Ok(())
}

#[test]
fn but_not_if_she_was_invited_while_the_hub_was_off_the_list() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let [ann, bob, dee, ben] = before_dispute(&sandbox, &hub)?;
    let cy = colleague(&sandbox, &ann, "Cy", "admin")?;
    ann.run("revoke d Bob --yes")?;
    cy.receive("d", &bob)?;
    assert_eq!(cy.json("hubs d")?["hubs"], serde_json::json!([]));
    cy.run(&format!("grant d {} --role editor --name Eve", Laptop::new(&sandbox, "Eve")?.key))?;
    ann.receive("d", &cy)?;
    cy.receive("d", &ann)?;
    (0..2).try_for_each(|_| visit(&[&ann, &dee, &ben, &cy]))?;
    visit(&[&ann])?;
    assert!(shortfall(&ann)?.starts_with("Eve may not get it, because they may not have heard"));
    Ok(())
}

#[test]
fn a_member_who_hears_how_it_ended_says_so_in_the_same_visit() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let [ann, bob, dee, ben] = before_dispute(&sandbox, &hub)?;
    overrule(&ann, &bob)?;
    visit(&[&ann])?;
    assert!(shortfall(&ann)?.contains("may not have heard of this hub"));
    visit(&[&dee, &ben, &ann])?;
    assert_eq!(shortfall(&ann)?, "");
    Ok(())
}

/// Ben never signs anything, and Eve cannot read the report that he left before her time.
#[test]
fn and_he_says_so_again_for_a_newcomer() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let [ann, bob, dee, ben] = before_dispute(&sandbox, &hub)?;
    overrule(&ann, &bob)?;
    (0..2).try_for_each(|_| visit(&[&ann, &dee, &ben]))?;
    let eve = colleague(&sandbox, &ann, "Eve", "editor")?;
    visit(&[&ann, &dee, &ben, &eve])?;
    assert_eq!(shortfall(&eve)?, "");
    Ok(())
}
