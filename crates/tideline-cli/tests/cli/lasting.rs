//! A final removal outlasts changes of trustees, and rival changes both get done.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use serde_json::json;
use tideline_harness::{Laptop, Sandbox};

use crate::{
    colleague, refusal,
    trustees::{alerts, as_trustees, assert_trustees, removal, share, trustees},
};

/// Each person takes the first step that `status` shows them, until it shows nobody any. If they are
/// `apart`, all take theirs before they hear of the others'.
fn follow_every_step(laptops: &[&Laptop], apart: bool) -> Result<()> {
    let sync = || laptops[1..].iter().try_for_each(|it| it.sync("d", laptops[0]).map(drop));
    for _ in 0..8 {
        let mut is_done = true;
        for (nth, laptop) in laptops.iter().enumerate() {
            if nth == 0 || !apart {
                sync().and_then(|()| sync())?;
            }
            let status = laptop.run("status d")?;
            let step = status.lines().find_map(|it| it.strip_prefix("  your step: tideline "));
            assert!(step.is_some() || !status.contains("from you"), "{status}");
            if let Some(step) = step {
                laptop.run(&format!("{step} --yes"))?;
                is_done = false;
            }
        }
        if is_done {
            return Ok(());
        }
    }
    bail!("the steps do not end")
}

/// Which of two concurrent charters is the later depends on their ids, so each order is sought.
#[test]
fn trustees_who_start_different_changes_while_apart_get_both_done() -> Result<()> {
    let mut orders = BTreeSet::new();
    while orders.len() < 2 {
        let sandbox = Sandbox::new()?;
        let [mut ann, mut bob, cy] = trustees(&sandbox, ["Ann", "Bob", "Cy"])?;
        let (dee, new) =
            (colleague(&sandbox, &ann, "Dee", "admin")?, Laptop::new(&sandbox, "New")?);
        bob.receive("d", &ann)?;
        let anns = ann.field(&format!("replace-key d {} {}", cy.key, new.key), "op")?;
        let bobs =
            bob.field(&format!("propose d {}", as_trustees(&[&ann, &bob, &cy, &dee])), "op")?;
        if orders.insert(anns < bobs) {
            ann.up()?;
            bob.up()?;
            follow_every_step(&[&ann, &bob], false)?;
            assert_trustees(&ann, &[&ann, &bob, &new, &dee], 3)?;
            assert_eq!(removal(&bob, &cy)?, "final");
            assert!(alerts(&ann)?.is_empty() && alerts(&bob)?.is_empty());
        }
    }
    Ok(())
}

#[test]
fn trustees_who_take_their_steps_at_the_same_time_get_both_changes_done() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [mut ann, bob, cy] = trustees(&sandbox, ["Ann", "Bob", "Cy"])?;
    let dee = colleague(&sandbox, &ann, "Dee", "admin")?;
    let eve = colleague(&sandbox, &ann, "Eve", "admin")?;
    bob.receive("d", &ann)?;
    ann.run(&format!("propose d {} --yes", as_trustees(&[&ann, &bob, &cy, &dee])))?;
    bob.run(&format!("propose d {} --yes", as_trustees(&[&ann, &bob, &cy, &eve])))?;
    ann.up()?;
    follow_every_step(&[&ann, &bob, &cy], true)?;
    assert_trustees(&cy, &[&ann, &bob, &cy, &dee, &eve], 3)
}

/// Pat founded the dossier but is no trustee. Ann and Bob carry her removal, which this returns.
fn without_pat(sandbox: &Sandbox) -> Result<([Laptop<'_>; 4], String)> {
    let [pat, ann, bob, cy] = ["Pat", "Ann", "Bob", "Cy"].map(|name| Laptop::new(sandbox, name));
    let [pat, ann, bob, cy] = [pat?, ann?, bob?, cy?];
    pat.run(&format!("new d {}", as_trustees(&[&ann, &bob, &cy])))?;
    [&ann, &bob, &cy].iter().try_for_each(|it| it.receive("d", &pat))?;
    let revocation = ann.field(&format!("revoke d {}", pat.key), "op")?;
    ann.run(&format!("confirm d {} --yes", pat.key))?;
    bob.receive("d", &ann)?;
    assert_eq!(bob.field(&format!("confirm d {}", pat.key), "removal")?, "final");
    Ok(([pat, ann, bob, cy], revocation))
}

#[test]
fn a_final_removal_outlasts_a_charter_by_a_trustee_who_had_not_heard_of_it() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ([pat, ann, bob, cy], _) = without_pat(&sandbox)?;
    let unaware = cy.field(&format!("propose d {}", as_trustees(&[&ann, &cy])), "op")?;
    ann.receive("d", &cy)?;
    let preview = ann.run(&format!("vote d {unaware} --yes"))?;
    assert!(preview.contains("You make a new proposal"), "{preview}");
    cy.receive("d", &ann)?;
    let remedies = Vec::from_iter(alerts(&cy)?.into_iter().map(|mut it| it["remedy"].take()));
    let on_top = remedies.iter().find_map(|it| it["vote"]["op"].as_str()).unwrap_or("none");
    cy.run(&format!("vote d {on_top} --yes"))?;
    share(&[&ann, &bob, &cy])?;
    assert_trustees(&bob, &[&ann, &cy], 2)?;
    assert_eq!(removal(&bob, &pat)?, "final");
    Ok(())
}

#[test]
fn a_final_removal_is_dropped_only_by_a_quorum_who_each_name_it() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ([pat, ann, bob, cy], revocation) = without_pat(&sandbox)?;
    let propose = format!("propose d {} --drop {revocation}", as_trustees(&[&ann, &bob, &cy]));
    let charter = bob.field(&propose, "op")?;
    cy.receive("d", &bob)?;
    assert_eq!(alerts(&cy)?[0]["remedy"], json!({"vote": {"op": charter, "drop": [revocation]}}));
    assert!(!cy.run("status d")?.contains("your step"));
    let refusal = refusal(&cy, &format!("vote d {charter} --yes"))?;
    assert!(refusal.contains(&format!("--drop {revocation:.12}")), "{refusal}");
    assert!(cy.json(&format!("vote d {charter} --yes")).is_err());
    assert_eq!(removal(&cy, &pat)?, "final");
    cy.run(&format!("vote d {charter} --drop {revocation} --yes"))?;
    assert_eq!(removal(&cy, &pat)?, "contestable");
    assert!(cy.run("log d")?.contains(&format!(r#""drops":["{revocation}"]"#)));
    Ok(())
}

/// The arguments that name these trustees.
fn naming(trustees: &[&Laptop]) -> String {
    Vec::from_iter(trustees.iter().map(|it| format!("--trustee {}", it.key))).join(" ")
}

#[test]
fn a_rival_that_lost_is_not_offered_as_a_repair() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, ben, cat] = trustees(&sandbox, ["Ann", "Ben", "Cat"])?;
    let dee = colleague(&sandbox, &ann, "Dee", "admin")?;
    let first = ann.field(&format!("propose d {} --yes", naming(&[&ann, &ben, &dee])), "op")?;
    ben.receive("d", &ann)?;
    cat.receive("d", &ann)?;
    ben.run(&format!("vote d {first} --yes"))?;
    cat.run(&format!("propose d {} --yes", naming(&[&ann, &cat, &dee])))?;
    ann.receive("d", &ben)?;
    ben.receive("d", &ann)?;
    ben.receive("d", &cat)?;
    assert_eq!(alerts(&ben)?, Vec::<serde_json::Value>::new());
    Ok(())
}

#[test]
fn an_overtaken_change_is_not_offered_again_while_it_awaits_votes() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, ben, cat] = trustees(&sandbox, ["Ann", "Ben", "Cat"])?;
    let dee = colleague(&sandbox, &ann, "Dee", "admin")?;
    let with_dee = format!("propose d {} --yes", naming(&[&ann, &ben, &cat, &dee]));
    ben.receive("d", &ann)?;
    cat.receive("d", &ann)?;
    dee.run(&with_dee)?;
    let first = ben.field(&format!("propose d {} --yes", naming(&[&ann, &ben, &cat])), "op")?;
    cat.receive("d", &ben)?;
    cat.run(&format!("vote d {first} --yes"))?;
    dee.receive("d", &cat)?;
    let is_offered = || Ok::<_, anyhow::Error>(dee.run("status d")?.contains("propose it again"));
    assert!(is_offered()?);
    cat.run(&with_dee)?;
    dee.receive("d", &cat)?;
    assert!(!is_offered()?);
    Ok(())
}
