//! A change of hubs leaves nobody behind at the old one. With no peer running, `sync` is one round of visits.

use std::{
    fs,
    net::{TcpListener, UdpSocket},
    process::Command,
};

use anyhow::{Context, Result};
use tideline_harness::{HubProcess, Laptop, Sandbox};

use crate::{
    colleague, founder,
    mailbox::{office, visit},
};

fn two_hubs(sandbox: &Sandbox) -> Result<[HubProcess; 2]> {
    Ok([HubProcess::start(sandbox, "old")?, HubProcess::start(sandbox, "new")?])
}

#[test]
fn a_hub_can_be_replaced_in_one_command() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [old, new] = two_hubs(&sandbox)?;
    let [ann, ben, _] = office(&sandbox, &old, ["editor", "editor"])?;
    ann.run(&format!("hubs d --add {} --remove {}", new.address(), old.address()))?;
    visit(&[&ann, &ben])?;
    assert_eq!(ben.json("hubs d")?["hubs"][0], new.address());
    Ok(())
}

#[test]
fn an_admin_does_not_dodge_his_removal_by_leading_everyone_to_another_hub() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [old, new] = two_hubs(&sandbox)?;
    let [ann, ben, cy] = office(&sandbox, &old, ["editor", "admin"])?;
    ann.run("revoke d Cy --yes")?;
    for change in [format!("--add {}", new.address()), format!("--remove {}", old.address())] {
        cy.run(&format!("hubs d {change}"))?;
        visit(&[&cy, &ben, &ben])?;
    }
    assert_eq!(ben.json("hubs d")?["hubs"], serde_json::json!([new.address()]));
    ben.run("edit d notes --at 0 --insert 'Secret. '")?;
    visit(&[&ann, &ben, &cy])?;
    assert_eq!(ben.json("members d")?["removed"][&cy.key], "final");
    assert_eq!(cy.run("cat d notes")?, "The tide");
    Ok(())
}

/// Ben holds her removal and all that Cy has signed, and has nobody else to wait for.
#[test]
fn nor_by_removing_his_remover_first() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [old, new] = two_hubs(&sandbox)?;
    let [ann, ben, cy] = office(&sandbox, &old, ["editor", "admin"])?;
    ann.run("revoke d Cy --yes")?;
    cy.run(&format!("revoke d {} --yes", ann.key))?;
    cy.run(&format!("hubs d --add {} --remove {}", new.address(), old.address()))?;
    visit(&[&cy, &ben, &cy, &ben, &ann, &ben])?;
    assert_eq!(ben.json("members d")?["removed"][&cy.key], "final");
    Ok(())
}

#[test]
fn nor_by_saying_that_the_hub_has_moved() -> Result<()> {
    assert_removal_outlasts_a_move_to_a_silent_place(false)
}

#[test]
fn not_even_to_a_place_that_accepts_connections() -> Result<()> {
    assert_removal_outlasts_a_move_to_a_silent_place(true)
}

fn assert_removal_outlasts_a_move_to_a_silent_place(is_accepting: bool) -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [old, new] = two_hubs(&sandbox)?;
    let [ann, ben, cy] = office(&sandbox, &old, ["editor", "admin"])?;
    ann.run("revoke d Cy --yes")?;
    let silent = UdpSocket::bind(sandbox.lasting_address()?)?;
    let _listener = is_accepting.then(|| TcpListener::bind(silent.local_addr()?)).transpose()?;
    let (name, _) = old.address().split_once('@').context("no place")?;
    cy.run(&format!("hubs d --add {}", new.address()))?;
    visit(&[&cy, &ben])?;
    cy.run(&format!("hubs d --add {name}@{} --remove {}", silent.local_addr()?, old.address()))?;
    visit(&[&cy, &ben, &ann, &ben])?;
    assert_eq!(ben.json("members d")?["removed"][&cy.key], "final");
    Ok(())
}

/// Nobody is at the old hub any more, and the removal lists it again.
#[test]
fn nor_when_his_removal_excludes_his_change_of_hubs() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [old, new] = two_hubs(&sandbox)?;
    let [ann, ben, cy] = office(&sandbox, &old, ["editor", "admin"])?;
    let first = cy.field("edit d notes --at 0 --insert x", "op")?;
    cy.run(&format!("hubs d --add {} --remove {}", new.address(), old.address()))?;
    (0..3).try_for_each(|_| visit(&[&cy, &ben, &ann]))?;
    ann.run(&format!("revoke d Cy --since {first} --yes"))?;
    assert_eq!(ann.json("hubs d")?["hubs"], serde_json::json!([old.address()]));
    assert!(ann.run("sync d")?.contains("Ben may not get it"));

    ben.run("edit d notes --at 0 --insert 'Secret. '")?;
    visit(&[&ben, &cy])?;
    assert_eq!(ben.json("members d")?["removed"][&cy.key], "final");
    assert!(!cy.run("cat d notes")?.contains("Secret"));
    visit(&[&ben, &ann, &ben, &ann])?;
    assert_eq!(shortfall(&ann)?, "");
    let requests = new.metric("mailbox_requests_total")?;
    visit(&[&ann])?;
    assert_eq!(new.metric("mailbox_requests_total")?, requests, "his hub is still used");
    Ok(())
}

/// Ann removes Bob while the hub that Ben uses is silent, and her list of hubs changes with that.
fn assert_removal_reaches_ben(
    [ann, ben, bob]: [&Laptop; 3],
    since: &str,
    bens_hub: &HubProcess,
) -> Result<()> {
    ann.run(&format!("revoke d Bob --since {since} --yes"))?;
    assert_ne!(ann.json("hubs d")?["hubs"], ben.json("hubs d")?["hubs"]);
    bens_hub.pause()?;
    assert!(ann.run("sync d")?.contains("may not get it"));
    bens_hub.resume()?;
    visit(&[ann, ben])?;
    assert_eq!(ben.json("members d")?["removed"][&bob.key], "final");
    Ok(())
}

#[test]
fn nor_when_the_change_was_by_his_appointee_who_had_been_demoted_before() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [old, new] = two_hubs(&sandbox)?;
    let [ann, ben, cy] = office(&sandbox, &old, ["editor", "admin"])?;
    let bob = colleague(&sandbox, &ann, "Bob", "admin")?;
    ann.run("grant d Cy --role editor --yes")?;
    (0..2).try_for_each(|_| visit(&[&ann, &bob, &ben, &cy]))?;
    let first = bob.field("edit d notes --at 0 --insert x", "op")?;
    bob.run(&format!("grant d {} --role admin --yes", cy.key))?;
    visit(&[&bob, &cy])?;
    cy.run(&format!("hubs d --add {} --remove {}", new.address(), old.address()))?;
    (0..4).try_for_each(|_| visit(&[&cy, &bob, &ben, &ann]))?;
    assert_removal_reaches_ben([&ann, &ben, &bob], &first, &new)
}

#[test]
fn nor_when_his_removal_revives_a_change_that_he_had_excluded() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [old, new] = two_hubs(&sandbox)?;
    let [ann, ben, bob] = office(&sandbox, &old, ["editor", "admin"])?;
    ann.run("name d Cy Bob --yes")?;
    let dee = colleague(&sandbox, &ann, "Dee", "admin")?;
    visit(&[&ann])?;
    let first = dee.field("edit d notes --at 0 --insert x", "op")?;
    dee.run(&format!("hubs d --add {} --remove {}", new.address(), old.address()))?;
    (0..4).try_for_each(|_| visit(&[&dee, &bob, &ben, &ann]))?;
    let since = bob.field("edit d notes --at 0 --insert y", "op")?;
    bob.run(&format!("revoke d Dee --since {first} --yes"))?;
    (0..4).try_for_each(|_| visit(&[&bob, &ben, &ann, &dee]))?;
    assert_removal_reaches_ben([&ann, &ben, &bob], &since, &old)
}

/// Cy has won a duel with Dee, and Ann, the only trustee, decides it for Dee.
#[test]
fn nor_when_a_charter_upholds_the_removal_that_excludes_his_change() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [old, new] = two_hubs(&sandbox)?;
    let [ann, ben, cy] = office(&sandbox, &old, ["editor", "admin"])?;
    let dee = colleague(&sandbox, &ann, "Dee", "admin")?;
    visit(&[&ann])?;
    let first = cy.field("edit d notes --at 0 --insert x", "op")?;
    cy.run(&format!("hubs d --add {} --remove {}", new.address(), old.address()))?;
    (0..4).try_for_each(|_| visit(&[&cy, &ben, &ann, &dee]))?;
    let removal = dee.field(&format!("revoke d Cy --since {first} --yes"), "op")?;
    cy.run("revoke d Dee --yes")?;
    for laptop in [&ann, &ben] {
        [&cy, &dee].into_iter().try_for_each(|from| laptop.receive("d", from))?;
    }
    ben.run("edit d notes --at 0 --insert y")?;
    (0..2).try_for_each(|_| visit(&[&cy, &ben, &ann]))?;
    ann.run(&format!("propose d --trustee {} --uphold {removal} --yes", ann.key))?;
    dee.receive("d", &ann)?;
    dee.run("edit d notes --at 0 --insert z")?;
    ann.receive("d", &dee)?;
    new.pause()?;
    assert!(ann.run("sync d")?.contains("Ben may not get it"));
    new.resume()?;
    visit(&[&ann, &ben])?;
    assert_eq!(ben.json("members d")?["removed"][&cy.key], "final");
    Ok(())
}

#[test]
fn nor_by_dropping_the_only_hub() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let [ann, ben, cy] = office(&sandbox, &hub, ["editor", "admin"])?;
    ann.run("revoke d Cy --yes")?;
    cy.run(&format!("hubs d --remove {}", hub.address()))?;
    assert!(cy.run("sync d")?.contains("no longer listed"));
    visit(&[&ben])?;
    assert_eq!(ben.json("hubs d")?["hubs"], serde_json::json!([]));
    visit(&[&ann, &ben])?;
    assert_eq!(ben.json("members d")?["removed"][&cy.key], "final");
    Ok(())
}

#[test]
fn a_member_who_slept_through_the_change_follows_and_is_heard() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [old, new] = two_hubs(&sandbox)?;
    let [ann, ben, cy] = office(&sandbox, &old, ["editor", "editor"])?;
    for change in [format!("--add {}", new.address()), format!("--remove {}", old.address())] {
        ann.run(&format!("hubs d {change}"))?;
        visit(&[&ann, &ben])?;
    }
    cy.run("edit d notes --at 0 --insert 'Awake. '")?;
    visit(&[&cy, &ben])?;
    assert_eq!(ben.run("cat d notes")?, "Awake. The tide");
    assert_eq!(cy.json("hubs d")?["hubs"], serde_json::json!([new.address()]));
    Ok(())
}

/// What `status` says of those whom the only listed hub does not reach.
pub fn shortfall(laptop: &Laptop) -> Result<String> {
    let hub = &laptop.json("status d")?["hubs"][0];
    assert_eq!(hub["unposted"] == 0, hub["shortfall"].is_null(), "{hub}");
    Ok(hub["shortfall"].as_str().unwrap_or_default().into())
}

#[test]
fn work_is_not_said_to_be_left_at_a_hub_of_which_a_member_cannot_have_heard() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, hub) = (founder(&sandbox)?, HubProcess::start(&sandbox, "hub")?);
    let ben = colleague(&sandbox, &ann, "Ben", "editor")?;
    ann.run(&format!("hubs d --add {}", hub.address()))?;
    assert!(ann.run("sync d")?.contains("Ben may not get it"));
    assert!(shortfall(&ann)?.contains("fresh ticket"));

    ben.run(&format!("join {}", ann.field("ticket d", "ticket")?))?;
    visit(&[&ben, &ann])?;
    assert_eq!(shortfall(&ann)?, "");
    Ok(())
}

/// Ben's edit shows that he knows of the hub, so he leaves no report. What he wrote on an earlier disk comes later.
#[test]
fn a_members_old_fork_does_not_hide_that_he_has_heard_of_the_hub() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, hub) = (founder(&sandbox)?, HubProcess::start(&sandbox, "hub")?);
    let (ben, earlier) =
        (colleague(&sandbox, &ann, "Ben", "editor")?, Laptop::new(&sandbox, "Earlier")?);
    fs::remove_dir_all(earlier.home())?;
    assert!(Command::new("cp").arg("-a").args([ben.home(), earlier.home()]).status()?.success());
    earlier.run("edit d notes --at 0 --insert 'Old. '")?;
    ann.run(&format!("hubs d --add {}", hub.address()))?;
    ann.run("edit d notes --at 8 --insert ' turns'")?;
    visit(&[&ann])?;
    ben.receive("d", &ann)?;
    ben.run("edit d notes --at 14 --insert .")?;
    visit(&[&ben, &ann])?;
    ann.receive("d", &earlier)?;
    visit(&[&ann])?;
    assert_eq!(shortfall(&ann)?, "");
    visit(&[&ben])?;
    assert_eq!(ben.run("cat d notes")?, "Old. The tide turns.");
    Ok(())
}

#[test]
fn a_new_hub_reaches_those_who_can_hear_of_it_at_the_old_one() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [old, new] = two_hubs(&sandbox)?;
    let [ann, ben, _] = office(&sandbox, &old, ["editor", "editor"])?;
    ann.run(&format!("hubs d --add {} --remove {}", new.address(), old.address()))?;
    visit(&[&ann])?;
    assert_eq!(shortfall(&ann)?, "");

    visit(&[&ben, &ben])?;
    drop(old);
    visit(&[&ann])?;
    assert!(shortfall(&ann)?.starts_with("Cy may not get it"));
    Ok(())
}
