//! Undoing exactly what a thief did with someone's key.

use anyhow::{Context, Result};
use tideline_harness::{Laptop, Sandbox};

use crate::{colleague, founder, moving_steps::gets_news, refusal};

/// The id of the act of Gus whose line in `moments` holds these words.
fn moment(laptop: &Laptop, words: &str) -> Result<String> {
    let listing = laptop.run("moments d Gus")?;
    let line = listing.lines().find(|line| line.contains(words)).context(listing.clone())?;
    Ok(line[..16].to_owned())
}

#[test]
fn keystrokes_are_one_moment_only_while_they_do_one_thing_in_one_place() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let gus = colleague(&sandbox, &ann, "Gus", "editor")?;
    for keystroke in [
        "8 --insert w",
        "9 --insert a",
        "10 --insert y",
        "10 --delete 1",
        "9 --delete 1",
        "0 --delete 1",
        "0 --delete 1",
        "0 --insert W",
        "3 --insert r",
    ] {
        gus.run(&format!("edit d notes --at {keystroke}"))?;
    }
    ann.receive("d", &gus)?;
    let listing = ann.run("moments d Gus")?;
    let acts = listing.lines().filter_map(|line| line.split_once("Gus ")?.1.split('”').next());
    let expected = ["inserted “r", "inserted “W", "deleted “Th", "deleted “ay", "inserted “way"];
    assert_eq!(Vec::from_iter(acts), expected);

    ann.run(&format!("revoke d Gus --since {} --yes", moment(&ann, "deleted “ay”")?))?;
    assert_eq!(ann.run("cat d notes")?, "The tideway");
    Ok(())
}

#[test]
fn a_preview_names_the_acts_that_go_and_those_that_stay() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let gus = colleague(&sandbox, &ann, "Gus", "admin")?;
    colleague(&sandbox, &gus, "Cat", "editor")?;
    let pip = colleague(&sandbox, &gus, "Pip", "editor")?;
    let forgery = pip.field("edit d notes --at 0 --delete 4", "op")?;
    gus.run("revoke d Cat --yes")?;
    ann.receive("d", &gus)?;
    ann.receive("d", &pip)?;

    let theft = moment(&ann, "made Pip")?;
    let refused = refusal(&ann, &format!("revoke d Gus --since {forgery} --yes"))?;
    assert!(refused.contains(&format!("--since {theft}")), "{refused}");

    let revoke = format!("revoke d Gus --since {theft}");
    let preview = String::from_utf8(ann.command(&revoke)?.output()?.stdout)?;
    let (undone, kept) = preview.split_once("will still count:").context(preview.clone())?;
    for act in ["Gus made Pip", "Pip deleted “The ”", "Gus removed Cat"] {
        assert!(undone.contains(act) && !kept.contains(act), "{act}: {preview}");
    }
    assert!(kept.contains("Gus made Cat") && !undone.contains("Gus made Cat"), "{preview}");

    let signed = ann.json(&revoke)?;
    let others = signed["others"].as_array().into_iter().flatten();
    let mut others =
        Vec::from_iter(others.map(|it| (it["person"]["name"].as_str(), it["after"].as_str())));
    others.sort_unstable();
    assert_eq!(others, [(Some("Cat"), Some("editor")), (Some("Pip"), None)]);
    Ok(())
}

#[test]
fn a_new_key_gets_the_role_and_name_from_before_the_theft() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let gus = colleague(&sandbox, &ann, "Gus", "admin")?;
    let theft = gus.field("edit d notes --at 0 --insert 'Not '", "op")?;
    let pip = colleague(&sandbox, &gus, "Pip", "admin")?;
    pip.run(&format!("grant d {} --role reader --name Nobody --yes", gus.key))?;
    ann.receive("d", &pip)?;

    let new = Laptop::new(&sandbox, "New")?;
    ann.run(&format!("replace-key d {} {} --since {theft} --yes", gus.key, new.key))?;
    let members = ann.run("members d")?;
    let line = members.lines().find(|it| it.contains(&new.key[..8])).context(members.clone())?;
    assert!(line.contains("Gus") && line.contains("admin"), "{members}");
    Ok(())
}

/// Ben gives the admin Mal a new key, twice over, while Ann runs a `crossing` command. The last key lets
/// in a guest. Gives Ann, who has heard of it all and is online, that key and the guest.
fn after_replacing_across<'a>(sandbox: &'a Sandbox, crossing: &str) -> Result<[Laptop<'a>; 3]> {
    let mut ann = founder(sandbox)?;
    let ben = colleague(sandbox, &ann, "Ben", "admin")?;
    let mal = colleague(sandbox, &ann, "Mal", "admin")?;
    let (spare, new) = (Laptop::new(sandbox, "Spare")?, Laptop::new(sandbox, "New")?);
    ben.receive("d", &ann)?;
    for (old, next) in [(&mal, &spare), (&spare, &new)] {
        ben.run(&format!("replace-key d {} {} --yes", old.key, next.key))?;
    }
    new.receive("d", &ben)?;
    let guest = colleague(sandbox, &new, "Guest", "editor")?;
    ann.run(&crossing.replace("SPARE", &spare.key))?;
    ann.receive("d", &new)?;
    ann.up()?;
    Ok([ann, new, guest])
}

fn has_barred_key(laptop: &Laptop) -> Result<bool> {
    Ok(laptop.json("status d")?["alerts"].to_string().contains("barred_key"))
}

#[test]
fn a_removal_that_crosses_a_replacement_bars_the_new_key_until_it_is_removed_too() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, new, guest] = after_replacing_across(&sandbox, "revoke d Mal --yes")?;
    assert!(has_barred_key(&ann)?);
    assert!(!gets_news(&new, &ann, "d")? && !gets_news(&guest, &ann, "d")?);
    ann.run(&format!("revoke d {} --keep Guest --yes", new.key))?;
    assert!(!has_barred_key(&ann)? && gets_news(&guest, &ann, "d")?);
    _ = new.sync("d", &ann);
    assert_eq!(new.run("cat d notes")?, "The tide");
    Ok(())
}

#[test]
fn or_until_an_admin_who_knows_of_it_gives_that_key_a_role() -> Result<()> {
    for (crossing, role) in
        [("revoke d Mal --yes", "admin"), ("grant d Mal --role reader --yes", "reader")]
    {
        let sandbox = Sandbox::new()?;
        let [ann, new, guest] = after_replacing_across(&sandbox, crossing)?;
        assert!(has_barred_key(&ann)?);
        ann.run(&format!("grant d {} --role {role} --yes", new.key))?;
        assert!(!has_barred_key(&ann)?);
        assert!(gets_news(&new, &ann, "d")? && gets_news(&guest, &ann, "d")?);
    }
    Ok(())
}

#[test]
fn two_admins_who_replace_the_same_key_at_once_bar_nobody() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, new, _] = after_replacing_across(&sandbox, "replace-key d Mal SPARE --yes")?;
    assert!(!has_barred_key(&ann)? && gets_news(&new, &ann, "d")?);
    Ok(())
}

#[test]
fn replacing_a_key_names_the_other_dossiers_in_which_it_still_counts() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let (gus, new) = (colleague(&sandbox, &ann, "Gus", "editor")?, Laptop::new(&sandbox, "New")?);
    for name in ["harbour", "quay"] {
        ann.run(&format!("new {name}"))?;
        ann.run(&format!("grant {name} {} --role editor --yes", gus.key))?;
    }
    let replace = |rest| ann.run(&format!("replace-key {rest} {} {}", gus.key, new.key));
    let said = replace("--yes d")?;
    assert!(said.contains("“harbour”") && said.contains("“quay”"), "{said}");
    assert!(replace("--json harbour")?.contains("still counts in “quay”"));
    assert!(!replace("--yes quay")?.contains("still counts in"));
    Ok(())
}

#[test]
fn a_trustee_whom_a_thief_has_struck_back_at_is_told_whose_vote_his_proposal_needs() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [thief, ben, _] = crate::trustees::trustees(&sandbox, ["Ann", "Ben", "Cy"])?;
    ben.run(&format!("replace-key d {} {} --yes", thief.key, Laptop::new(&sandbox, "New")?.key))?;
    thief.receive("d", &ben)?;
    thief.run("contest d --yes")?;
    ben.receive("d", &thief)?;
    let status = ben.run("status d")?;
    assert!(status.contains("would undo it. It has your vote, and needs 1 more"), "{status}");
    Ok(())
}

/// Gus acts on his desktop. The thief of his laptop, which has not heard of that, then writes a great deal.
#[test]
fn an_act_that_may_lie_on_either_side_of_the_moment_is_kept_or_dropped_by_name() -> Result<()> {
    for (choice, outcome) in [("--keep-act", "final"), ("--drop-act", "editor")] {
        let sandbox = Sandbox::new()?;
        let ann = founder(&sandbox)?;
        let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
        let gus = colleague(&sandbox, &ann, "Gus", "admin")?;
        let laptop = sandbox.path().join("laptop");
        crate::copy_folder(gus.home(), &laptop)?;
        let act = gus.field("revoke d Mal --yes", "op")?;
        ann.receive("d", &gus)?;
        ann.run("edit d plan --at 0 --insert Secret")?;
        crate::copy_folder(&laptop, gus.home())?;
        let theft = gus.field("edit d notes --at 0 --insert Forged.", "op")?;
        gus.run(&format!("edit d report --at 0 --insert {}", "words".repeat(20_000)))?;
        ann.receive("d", &gus)?;

        let revoke = format!("revoke d Gus --since {theft} --yes");
        let said = refusal(&ann, &revoke)?;
        assert!(said.contains("the removal of Mal") && said.contains(choice), "{said}");
        assert!(ann.json(&revoke).is_err_and(|it| it.to_string().contains(choice)));
        ann.run(&format!("{revoke} {choice} {act}"))?;
        assert_eq!(crate::standing(&ann, &mal)?, outcome);
        assert_eq!(ann.run("cat d notes")?, "The tide");
    }
    Ok(())
}
