//! Voting trustees out, replacing them, and repairing the line of charters.

use anyhow::Result;
use serde_json::{Value, json};
use tideline_harness::{Laptop, Sandbox};

use crate::{colleague, copy_folder, refusal, terminal::answering};

/// The trustees of a dossier `d`, most senior first, who each hold it. A majority is the quorum.
pub fn trustees<'a, const N: usize>(
    sandbox: &'a Sandbox,
    names: [&str; N],
) -> Result<[Laptop<'a>; N]> {
    let laptops =
        names.iter().map(|name| Laptop::new(sandbox, name)).collect::<Result<Vec<_>>>()?;
    let founder = &laptops[0];
    founder.run(&format!("new d {}", as_trustees(&Vec::from_iter(&laptops))))?;
    founder.run("edit d notes --at 0 --insert 'The tide'")?;
    for other in &laptops[1..] {
        founder.run(&format!("name d {} {}", other.key, other.name))?;
    }
    laptops[1..].iter().try_for_each(|other| other.receive("d", founder))?;
    laptops.try_into().map_err(|_| anyhow::anyhow!("there is a laptop for each name"))
}

pub fn as_trustees(laptops: &[&Laptop]) -> String {
    Vec::from_iter(laptops.iter().map(|it| format!("--trustee {}", it.key))).join(" ")
}

/// Passes everything round, and then the endorsements that adoptions drew.
pub fn share(laptops: &[&Laptop]) -> Result<()> {
    for _ in 0..2 {
        laptops[1..].iter().try_for_each(|other| laptops[0].receive("d", other))?;
        laptops[1..].iter().try_for_each(|other| other.receive("d", laptops[0]))?;
    }
    Ok(())
}

pub fn removal(viewer: &Laptop, who: &Laptop) -> Result<Value> {
    Ok(viewer.json("members d")?["removed"][&who.key].take())
}

pub fn assert_trustees(viewer: &Laptop, expected: &[&Laptop], quorum: u32) -> Result<()> {
    let charter = viewer.json("trustees d")?;
    let mut found: Vec<String> = serde_json::from_value(charter["trustees"].clone())?;
    let mut expected = Vec::from_iter(expected.iter().map(|it| it.key.clone()));
    found.sort();
    expected.sort();
    assert_eq!((found, &charter["quorum"]), (expected, &json!(quorum)));
    Ok(())
}

pub fn alerts(laptop: &Laptop) -> Result<Vec<Value>> {
    Ok(serde_json::from_value(laptop.json("status d")?["alerts"].take())?)
}

/// Runs the one command that `status` offers.
pub fn take_step(laptop: &Laptop) -> Result<String> {
    let status = laptop.run("status d")?;
    let steps =
        Vec::from_iter(status.lines().filter_map(|it| it.strip_prefix("  your step: tideline ")));
    assert!(!steps.is_empty() && steps.iter().all(|step| *step == steps[0]), "{status}");
    answering(laptop, steps[0], "y")
}

fn named(laptop: &Laptop) -> String {
    format!("{} ({:.8})", laptop.name, laptop.key)
}

#[test]
fn the_founder_is_voted_out_in_one_step_each_and_nothing_says_final_too_soon() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, mut ben, mut cat] = trustees(&sandbox, ["Ann", "Ben", "Cat"])?;
    let founding = ben.json("trustees d")?;
    assert_eq!(founding["charter"], ben.json("status d")?["dossier"]);
    let unsigned = answering(&ben, "vote-out d Ann", "n")?;
    assert_eq!(removal(&ben, &ann)?, Value::Null);

    let (now, later) = unsigned.split_once("After that:").unwrap_or_default();
    assert!(now.contains("can contest") && !now.contains("That is final"), "{unsigned}");
    assert!(now.contains(&format!("needs 1 more, from {}", cat.name)), "{unsigned}");
    assert!(later.contains("That is final"), "{unsigned}");
    let charter = ben.field("vote-out d Ann", "op")?;
    assert!(refusal(&ben, "confirm d Ann --yes")?.contains("from Cat"));

    cat.receive("d", &ben)?;
    assert!(take_step(&cat)?.ends_with("They are removed (contestable).\n"));
    assert_eq!(cat.field("trustees d", "charter")?, charter);
    // Until Ben has seen it adopted, he and Ann could adopt another.
    assert_eq!(removal(&cat, &ann)?, "contestable");
    assert!(cat.run("status d")?.contains(&format!("not yet known to have reached {}", ben.name)));

    ben.up()?;
    cat.up()?;
    cat.sync("d", &ben)?;
    ann.sync("d", &ben)?;
    for laptop in [&ann, &ben, &cat] {
        assert_eq!(removal(laptop, &ann)?, "final", "{}", laptop.name);
        assert_trustees(laptop, &[&ben, &cat], 2)?;
    }
    assert!(alerts(&ben)?.is_empty() && alerts(&cat)?.is_empty());
    assert!(answering(&ben, "vote-out d Cat", "n")?.contains("Too few trustees would still be"));
    let history = cat.run("permissions d")?;
    assert!(
        history.contains("together [in force]") && history.contains("[no longer in force]"),
        "{history}"
    );
    refusal(&ann, "contest d --yes").map(drop)
}

#[test]
fn among_five_trustees_three_steps_make_it_final() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, ben, cat, dee, eve] = trustees(&sandbox, ["Ann", "Ben", "Cat", "Dee", "Eve"])?;
    let others = [&ben, &cat, &dee, &eve];
    let replace = format!("replace-key d {} {} --yes", ann.key, Laptop::new(&sandbox, "New")?.key);
    for voter in &others[..3] {
        voter.run(&replace)?;
        share(&others)?;
    }
    assert_eq!(removal(&ben, &ann)?, "final");
    Ok(())
}

#[test]
fn a_takeover_is_not_offered_as_the_step_that_confirms_a_removal() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, ben, _cat] = trustees(&sandbox, ["Ann", "Ben", "Cat"])?;
    let mal = colleague(&sandbox, &ann, "Mal", "admin")?;
    ann.run("revoke d Cat --yes")?;
    mal.receive("d", &ann)?;
    let takeover = mal.field(&format!("propose d {}", as_trustees(&[&mal])), "op")?;
    ben.receive("d", &mal)?;

    let alerts = alerts(&ben)?;
    assert!(alerts[0]["remedy"]["confirm"].is_object(), "{alerts:?}");
    assert_eq!(alerts[1]["concern"], "proposal");
    let preview = answering(&ben, &format!("vote d {takeover}"), "n")?;
    assert!(
        preview.contains(&format!("Beware: This makes {} a trustee", named(&mal))),
        "{preview}"
    );
    assert_ne!(ben.field("vote-out d Cat", "op")?, takeover);
    Ok(())
}

#[test]
fn trustees_take_back_a_removal_that_a_charter_upholds() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, ben, cat] = trustees(&sandbox, ["Ann", "Ben", "Cat"])?;
    let revocation = ben.field("revoke d Ann", "op")?;
    for trustee in [&ben, &cat] {
        trustee.run("confirm d Ann --yes")?;
        share(&[&ben, &cat])?;
    }
    assert_eq!(removal(&ben, &ann)?, "final");
    for trustee in [&ben, &cat] {
        let preview = trustee.run(&format!("repair d --undo {revocation} --yes"))?;
        assert!(preview.contains("no longer stand by the removal of Ann"), "{preview}");
        share(&[&ben, &cat])?;
    }
    assert_eq!(removal(&ben, &ann)?, "contestable");
    Ok(())
}

/// Under the rule's first version, Cy's last step removed Ann and excluded her work.
#[test]
fn a_trustee_who_was_voted_out_cannot_complete_an_old_motion() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, bob, cy] = trustees(&sandbox, ["Ann", "Bob", "Cy"])?;
    ann.run("revoke d Bob --yes")?;
    bob.receive("d", &ann)?;
    let contest = bob.field("contest d", "op")?;
    ann.receive("d", &bob)?;
    ann.run("grant d Bob --role admin --yes")?;
    ann.run("edit d notes --at 8 --insert ' turns'")?;
    share(&[&ann, &bob, &cy])?;

    // Bob backed his contest, so a plain yes will not do for him, nor for those who vote after him.
    assert!(
        refusal(&bob, "vote-out d Cy --yes")?.contains("you once voted for the removal of Ann")
    );
    bob.run(&format!("vote-out d Cy --drop {contest} --yes"))?;
    ann.receive("d", &bob)?;
    assert!(refusal(&ann, "vote-out d Cy --yes")?.contains("--drop"));
    assert!(ann.run("status d")?.contains("would give up the removal of Ann"));
    take_step(&ann)?;
    share(&[&ann, &bob])?;
    assert_eq!(removal(&ann, &cy)?, "final");
    let digest = ann.field("status d", "digest")?;

    // On Cy's laptop, which has heard nothing, the vote completes the motion.
    cy.run(&format!("vote d {contest} --yes"))?;
    assert_eq!(removal(&cy, &ann)?, "contestable");
    assert_eq!(cy.run("cat d notes")?, "The tide");
    for laptop in [&ann, &bob] {
        laptop.receive("d", &cy)?;
        assert_eq!(laptop.field("status d", "digest")?, digest);
        assert_eq!(laptop.run("cat d notes")?, "The tide turns");
        assert_eq!(alerts(laptop)?, [Value::Null; 0]);
    }
    Ok(())
}

#[test]
fn a_proposal_takes_effect_with_a_quorum_and_is_refused_if_it_is_unsound() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, ben, cat] = trustees(&sandbox, ["Ann", "Ben", "Cat"])?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    let propose = format!("propose d {}", as_trustees(&[&ann, &ben, &dee]));
    assert!(refusal(&ann, &format!("{propose} --yes"))?.contains("not an admin"));
    ann.run("grant d Dee --role admin --yes")?;
    assert!(refusal(&ann, &format!("{propose} --quorum 1 --yes"))?.contains("majority"));
    assert!(refusal(&ann, &propose)?.contains("--yes"));

    let charter = ann.field(&propose, "op")?;
    assert_trustees(&ann, &[&ann, &ben, &cat], 2)?;
    share(&[&ann, &ben, &dee])?;
    assert!(refusal(&dee, &format!("vote d {charter} --yes"))?.contains("not among the trustees"));
    assert!(ben.run("trustees d")?.contains(&format!("tideline vote d {charter:.12}")));
    let preview = take_step(&ben)?;
    assert!(preview.contains(&dee.field("id", "fingerprint")?), "{preview}");
    assert!(preview.contains(&format!("leaves out {}", cat.name)), "{preview}");
    assert_eq!(ben.field("trustees d", "charter")?, charter);
    assert_trustees(&ben, &[&ann, &ben, &dee], 2)
}

#[test]
fn a_trustees_lost_key_is_replaced_in_one_step_each() -> Result<()> {
    for is_guided in [true, false] {
        let sandbox = Sandbox::new()?;
        let [ann, mut ben, cat] = trustees(&sandbox, ["Ann", "Ben", "Cat"])?;
        let new = Laptop::new(&sandbox, "Ann again")?;
        let replace = format!("replace-key d {} {}", ann.key, new.key);
        ben.up()?;
        let ticket = ben.field(&replace, "ticket")?;
        cat.receive("d", &ben)?;
        let preview = if is_guided { take_step(&cat)? } else { answering(&cat, &replace, "y")? };
        assert!(preview.contains(&new.field("id", "fingerprint")?), "{preview}");
        cat.sync("d", &ben)?;

        new.run(&format!("join {ticket}"))?;
        assert_trustees(&new, &[&new, &ben, &cat], 2)?;
        assert_eq!(removal(&new, &ann)?, "final");
        let members = new.run("members d")?;
        assert!(members.contains(&format!("Ann ({:.8})", new.key)), "{members}");
        assert!(members.contains("Ann (old key)") && !members.contains("beware"), "{members}");
        assert_eq!(new.run("cat d notes")?, "The tide");
    }
    Ok(())
}

#[test]
fn an_editors_lost_key_is_replaced_at_once() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann] = trustees(&sandbox, ["Ann"])?;
    let (dee, new) = (colleague(&sandbox, &ann, "Dee", "editor")?, Laptop::new(&sandbox, "New")?);
    assert_eq!(ann.field(&format!("replace-key d Dee {}", new.key), "removal")?, "final");
    let members = json!({ &ann.key: "admin", &new.key: "editor" });
    assert_eq!(ann.json("members d")?["members"], members);
    assert!(refusal(&ann, &format!("replace-key d Ann {} --yes", dee.key))?.contains("your own"));
    Ok(())
}

#[test]
fn a_colleagues_key_is_not_taken_for_someones_new_one() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann] = trustees(&sandbox, ["Ann"])?;
    let gus = colleague(&sandbox, &ann, "Gus", "admin")?;
    let bea = colleague(&sandbox, &ann, "Bea", "reader")?;
    let replace = format!("replace-key d {} {} --yes", gus.key, bea.key);
    assert!(refusal(&ann, &replace)?.contains("belongs to Bea"));
    ann.run("revoke d Bea --yes")?;
    assert!(refusal(&ann, &replace)?.contains("belongs to Bea"));
    assert_eq!(ann.json("members d")?["members"], json!({ &ann.key: "admin", &gus.key: "admin" }));
    Ok(())
}

#[test]
fn a_new_key_that_was_let_in_as_a_reader_takes_over_the_role_and_the_name() -> Result<()> {
    for (name, is_removed) in [("", true), ("--name Gus", true), ("--name gus", false)] {
        let sandbox = Sandbox::new()?;
        let [ann] = trustees(&sandbox, ["Ann"])?;
        let (gus, new) =
            (colleague(&sandbox, &ann, "Gus", "admin")?, Laptop::new(&sandbox, "New")?);
        if is_removed {
            ann.run("revoke d Gus --yes")?;
        }
        ann.run(&format!("grant d {} --role reader {name}", new.key))?;
        let replace = format!("replace-key d {} {} --yes", gus.key, new.key);
        if name.is_empty() {
            assert!(refusal(&ann, &replace)?.contains("no name"));
            assert_eq!(ann.json("members d")?["members"][&new.key], "reader");
            ann.run(&format!("name d {} Gus", new.key))?;
        }
        let said = ann.run(&replace)?;
        assert!(said.contains("If it was stolen") && said.contains("--since"), "{said}");
        assert_eq!(ann.json("members d")?["members"][&new.key], "admin");
        let members = ann.run("members d")?;
        assert!(members.contains(&format!("Gus ({:.8})", new.key)), "{members}");
        assert!(members.contains("Gus (old key)") && !members.contains("beware"), "{members}");
    }
    Ok(())
}

#[test]
fn a_contest_that_would_repeat_a_vote_is_refused_with_whose_vote_is_awaited() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, ben, cat] = trustees(&sandbox, ["Ann", "Ben", "Cat"])?;
    ann.run("vote-out d Ben --yes")?;
    ben.run("vote-out d Ann --yes")?;
    share(&[&ann, &ben, &cat])?;
    let said = refusal(&ben, "contest d --yes")?;
    assert!(said.contains("would change nothing") && said.contains("Cat"), "{said}");
    Ok(())
}

#[test]
fn an_admin_who_cannot_make_a_removal_final_is_told_what_confirming_risks() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann] = trustees(&sandbox, ["Ann"])?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    let cat = colleague(&sandbox, &ann, "Cat", "admin")?;
    let dee = colleague(&sandbox, &ann, "Dee", "admin")?;
    cat.receive("d", &ann)?;
    assert!(cat.run("revoke d Ben --yes")?.contains("removes you too"));
    [&ann, &dee].iter().try_for_each(|it| it.receive("d", &cat))?;

    let alert = &alerts(&dee)?[0];
    assert!(alert["remedy"].is_null() && alert["hint"].to_string().contains(&ann.name), "{alert}");
    assert!(dee.run("confirm d Ben --yes")?.contains("removes you too"));
    ben.receive("d", &dee)?;
    ben.run("contest d --yes")?;
    assert_eq!(removal(&ben, &dee)?, "final", "the warning was true");

    let preview = take_step(&ann)?;
    assert!(preview.contains("That is final") && !preview.contains("removes you"), "{preview}");
    Ok(())
}

#[test]
fn a_demotion_of_a_senior_is_offered_for_confirming_only_to_those_who_can_settle_it() -> Result<()>
{
    let sandbox = Sandbox::new()?;
    let [ann] = trustees(&sandbox, ["Ann"])?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    colleague(&sandbox, &ann, "Cat", "admin")?;
    let dee = colleague(&sandbox, &ann, "Dee", "admin")?;
    assert!(dee.run("grant d Cat --role editor")?.contains("removes you too"));
    let alert = &alerts(&dee)?[0];
    assert!(alert["remedy"].is_null() && alert["hint"].to_string().contains(&ben.name), "{alert}");
    ben.receive("d", &dee)?;
    take_step(&ben)?;
    assert_eq!(alerts(&ben)?, [Value::Null; 0]);
    Ok(())
}

/// Ann and Ben are voted out in turn. Together they are a quorum of the first charter.
#[test]
fn when_former_trustees_are_a_quorum_beyond_repair_nothing_is_called_final() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, ben, cat] = trustees(&sandbox, ["Ann", "Ben", "Cat"])?;
    let dee = colleague(&sandbox, &ann, "Dee", "admin")?;
    ann.run("name d Dee Ann")?;
    share(&[&ann, &ben, &cat, &dee])?;
    ben.run(&format!("replace-key d {} {} --yes", ann.key, dee.key))?;
    share(&[&ben, &cat])?;
    take_step(&cat)?;
    share(&[&ben, &cat, &dee])?;
    assert_eq!(removal(&cat, &ann)?, "final");

    cat.run("vote-out d Ben --yes")?;
    dee.receive("d", &cat)?;
    dee.run("vote-out d Ben --yes")?;
    share(&[&cat, &dee])?;
    assert_eq!([removal(&cat, &ann)?, removal(&cat, &ben)?], ["contestable"; 2]);
    assert!(cat.run("status d")?.contains("can never be final"));
    assert!(alerts(&cat)?.iter().all(|alert| alert["remedy"].is_null()));
    Ok(())
}

/// Ann's vote for a later rival of the adopted charter leaves Eve the casting vote, once she is out.
#[test]
fn the_line_is_repaired_in_one_step_each() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, ben, eve] = trustees(&sandbox, ["Ann", "Ben", "Eve"])?;
    ann.run("vote-out d Eve --yes")?;
    ben.receive("d", &ann)?;
    // Ann thinks again, not knowing that Ben is voting for her first charter.
    ann.run(&format!("propose d {} --yes", as_trustees(&[&ann])))?;
    ben.run("vote-out d Eve --yes")?;
    share(&[&ann, &ben])?;
    assert_eq!(removal(&ann, &eve)?, "contestable");
    assert!(ann.run("status d")?.contains("must vote to repair it"));

    let preview = take_step(&ann)?;
    assert!(preview.contains("see it through"), "{preview}");
    ben.receive("d", &ann)?;
    ben.run("repair d --yes")?;
    share(&[&ann, &ben])?;
    assert_eq!(removal(&ann, &eve)?, "final");
    assert_trustees(&ann, &[&ann, &ben], 2)?;
    assert!(refusal(&ann, "repair d --yes")?.contains("needs no repair"));
    Ok(())
}

/// Ben's backup does not know what he backed, and he overrides the wait for the other trustees to vote
/// for a charter that omits it.
#[test]
fn trustees_are_alerted_to_a_motion_that_a_restored_backup_lost() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [mut ann, ben, mut cat] = trustees(&sandbox, ["Ann", "Ben", "Cat"])?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    share(&[&ann, &ben, &cat])?;
    let backup = sandbox.path().join("backup");
    copy_folder(ben.home(), &backup)?;
    let charter =
        ann.field(&format!("propose d {} --quorum 3", as_trustees(&[&ann, &ben, &cat])), "op")?;
    let revocation = ben.field(&format!("revoke d {}", dee.key), "op")?;
    ben.run(&format!("vote d {revocation} --yes"))?;
    cat.receive("d", &ben)?;
    cat.run(&format!("vote d {revocation} --yes"))?;
    copy_folder(&backup, ben.home())?;
    ben.receive("d", &ann)?;
    assert!(refusal(&ben, &format!("vote d {charter} --yes"))?.contains("forgotten a vote"));
    ben.run(&format!("vote d {charter} --yes --despite-restore"))?;
    share(&[&ann, &ben, &cat])?;
    for trustee in [&ann, &ben, &cat] {
        assert_eq!(alerts(trustee)?[0]["concern"], "dropped");
    }

    // The step is a vote, so Ben's waits until he has synced with the others.
    for other in [&mut ann, &mut cat] {
        other.up()?;
        ben.sync("d", other)?;
        other.down()?;
    }
    for trustee in [&ann, &ben, &cat] {
        assert_eq!(alerts(trustee)?[0]["concern"], "dropped");
        take_step(trustee)?;
    }
    share(&[&ann, &ben, &cat])?;
    assert_eq!(alerts(&ann)?, [Value::Null; 0]);
    Ok(())
}

#[test]
fn a_founder_is_told_what_is_wrong_with_one_or_two_trustees() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, ben, cat] = trustees(&sandbox, ["Ann", "Ben", "Cat"])?;
    assert!(ann.run("new one")?.contains("owns the dossier for ever"));
    let two = ann.run(&format!("new two {}", as_trustees(&[&ann, &ben])))?;
    assert!(two.contains("none can be voted out"), "{two}");
    let three = ann.run(&format!("new three {}", as_trustees(&[&ann, &ben, &cat])))?;
    assert!(three.contains("any 2 of") && !three.contains("safer"), "{three}");
    Ok(())
}

/// Ben begins to vote Ann out, she contests it, and Cat hears of both.
fn contested_vote(sandbox: &Sandbox) -> Result<[Laptop<'_>; 3]> {
    let [ann, ben, cat] = trustees(sandbox, ["Ann", "Ben", "Cat"])?;
    ben.run("vote-out d Ann --yes")?;
    ann.receive("d", &ben)?;
    ann.run("contest d --yes")?;
    cat.receive("d", &ann)?;
    assert_eq!(removal(&cat, &ben)?, "contestable");
    Ok([ann, ben, cat])
}

/// Votes as the alert about a dispute suggests.
fn take_sides(laptop: &Laptop) -> Result<String> {
    take_step_for(laptop, "dispute")
}

/// Votes as the alert with this concern suggests.
fn take_step_for(laptop: &Laptop, concern: &str) -> Result<String> {
    let alert = alerts(laptop)?.into_iter().find(|it| it["concern"] == concern);
    let motion = alert.unwrap_or_default()["remedy"]["vote"]["op"].take();
    laptop.run(&format!("vote d {} --yes", motion.as_str().unwrap_or("none")))
}

#[test]
fn a_trustee_who_contests_in_mid_vote_is_still_voted_out_in_one_step_each() -> Result<()> {
    for is_guided in [true, false] {
        let sandbox = Sandbox::new()?;
        let [ann, ben, cat] = contested_vote(&sandbox)?;
        assert!(alerts(&ann)?.iter().all(|it| it["concern"] != "dispute"));
        let _ = if is_guided { take_sides(&cat)? } else { cat.run("vote-out d Ann --yes")? };
        share(&[&cat, &ben])?;
        assert_trustees(&cat, &[&ben, &cat], 2)?;
        assert_eq!(cat.json("members d")?["removed"], json!({ &ann.key: "final" }));
        assert_eq!(alerts(&cat)?, [] as [Value; 0]);
    }
    Ok(())
}

#[test]
fn voting_out_does_not_carry_a_removed_trustees_motion_that_excludes_work() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, ben, cat] = contested_vote(&sandbox)?;
    ann.run("edit d notes --at 8 --insert ' is out'")?;
    cat.receive("d", &ann)?;
    assert!(cat.run("vote-out d Ann --yes")?.contains("Too few trustees"));
    assert_eq!(cat.run("cat d notes")?, "The tide is out");

    // That has left Cat as the only trustee who is a member. She can still bring Ben back.
    assert!(take_sides(&cat)?.contains("is out”"));
    share(&[&cat, &ben])?;
    take_step_for(&ben, "proposal")?;
    share(&[&cat, &ben])?;
    assert_eq!(cat.json("members d")?["removed"], json!({ &ann.key: "final" }));
    Ok(())
}

#[test]
fn trustees_who_begin_the_same_vote_at_once_are_led_to_one_charter() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, ben, cat, dee, _asleep] = trustees(&sandbox, ["Ann", "Ben", "Cat", "Dee", "Eve"])?;
    ben.run("vote-out d Ann --yes")?;
    cat.run("vote-out d Ann --yes")?;
    // Each has backed their own revocation, so the first step is to write a charter that upholds both.
    for _ in 0..2 {
        share(&[&dee, &ben, &cat])?;
        for laptop in [&ben, &cat, &dee] {
            if laptop.run("status d")?.contains("your step") {
                take_step(laptop)?;
            }
        }
    }
    share(&[&dee, &ben, &cat])?;
    assert_eq!(removal(&dee, &ann)?, "final");
    Ok(())
}

#[test]
fn every_trustee_can_replace_a_key_by_name_though_the_name_moves() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, ben, _] = trustees(&sandbox, ["Ann", "Ben", "Cat"])?;
    let new = Laptop::new(&sandbox, "Cat again")?;
    let replace = format!("replace-key d Cat {} --yes", new.key);
    ann.run(&replace)?;
    ben.receive("d", &ann)?;
    ben.run(&replace)?;
    assert_trustees(&ben, &[&ann, &ben, &new], 2)?;
    assert!(refusal(&ben, &replace)?.contains("has that key already"));
    Ok(())
}

#[test]
fn a_thief_who_contests_the_replacement_of_a_stolen_key_does_not_stop_it() -> Result<()> {
    for is_guided in [true, false] {
        let sandbox = Sandbox::new()?;
        let [thief, ben, cat] = trustees(&sandbox, ["Ann", "Ben", "Cat"])?;
        let new = Laptop::new(&sandbox, "Ann again")?;
        let replace = format!("replace-key d Ann {} --yes", new.key);
        ben.run(&replace)?;
        thief.receive("d", &ben)?;
        thief.run("contest d --yes")?;
        cat.receive("d", &thief)?;
        let vote_out = cat.command(&format!("vote-out d {}", thief.key))?.output()?;
        let newcomer = format!("{:.8}", new.key);
        assert!(!String::from_utf8(vote_out.stdout)?.contains(&newcomer));

        let preview = if is_guided { take_sides(&cat)? } else { cat.run(&replace)? };
        assert!(preview.contains(&new.field("id", "fingerprint")?), "{preview}");
        share(&[&cat, &ben])?;
        assert_trustees(&cat, &[&new, &ben, &cat], 2)?;
        assert_eq!(cat.json("members d")?["removed"], json!({ &thief.key: "final" }));
    }
    Ok(())
}

#[test]
fn two_trustees_who_are_both_removed_by_the_third_can_still_outvote_her() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, ben, cat] = contested_vote(&sandbox)?;
    ann.run("revoke d Cat --yes")?;
    cat.receive("d", &ann)?;
    take_sides(&cat)?;
    share(&[&cat, &ben])?;
    assert_eq!(cat.json("members d")?["removed"], json!({ &ann.key: "final" }));
    Ok(())
}

#[test]
fn a_charter_for_a_key_that_was_given_by_mistake_is_nobodys_step() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, ben, cat] = trustees(&sandbox, ["Ann", "Ben", "Cat"])?;
    let wrong = Laptop::new(&sandbox, "Wrong")?;
    let charter = ann.field(&format!("replace-key d {} {}", cat.key, wrong.key), "op")?;
    ann.run(&format!("revoke d {} --yes", wrong.key))?;
    ben.receive("d", &ann)?;
    assert!(alerts(&ben)?.iter().all(|it| it["remedy"]["vote"]["op"] != charter));
    assert!(refusal(&ben, &format!("vote d {charter} --yes"))?.contains("cannot be a trustee"));
    Ok(())
}

/// The votes follow text that Ben may not read, so he can hold them but never apply them.
#[test]
fn someone_voted_out_after_text_that_they_may_not_read_is_told_that_it_is_final() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, ben, mut cat] = trustees(&sandbox, ["Ann", "Ben", "Cat"])?;
    ann.run("revoke d Ben --yes")?;
    ann.run("edit d notes --at 8 --insert ' is out'")?;
    ann.run("vote-out d Ben --yes")?;
    cat.receive("d", &ann)?;
    cat.up()?;
    ben.sync("d", &cat)?;
    assert_eq!(alerts(&ben)?[0]["remedy"], "contest");

    cat.run("vote-out d Ben --yes")?;
    share(&[&cat, &ann])?;
    ben.sync("d", &cat)?;
    assert_eq!(ben.run("cat d notes")?, "The tide");
    let status = ben.run("status d")?;
    assert!(status.contains("removed (final)") && !status.contains("contest"), "{status}");
    assert!(refusal(&ben, "contest d --yes")?.contains("final"));
    Ok(())
}
