//! Attacks on the records and waivers by which a new dossier keeps the removals that missed its move.

use std::fs;

use anyhow::Result;
use tideline_core::{Dossier, Setting, Transcription};
use tideline_harness::{HubProcess, Laptop, Sandbox};
use tideline_sync::limits::LOADED_EXCLUDED_BYTES;

use crate::{
    colleague, copy_of, founder,
    moving_steps::{
        claiming_origin, concerns, gets_news, hand_over, id_of, join_forged, purge, record_of, set,
        set_unchecked, sign, signer_of, transcribed,
    },
    refusal,
};

#[test]
fn an_editor_cannot_bar_the_mover_by_a_removal_that_was_undone_before_the_move() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    ann.run("revoke d Ben --yes")?;
    ann.run(&format!("grant d {} --role admin --yes", ben.key))?;
    ben.receive("d", &ann)?;
    let (old, record) = (id_of(&ann)?, record_of(&sandbox, &ann, &ben)?);
    let new = ben.field("move d --yes", "dossier")?;
    for dossier in [&old, &new] {
        mal.receive(dossier, &ben)?;
    }
    set_unchecked(&sandbox, &mal, record)?;
    ann.receive(&new, &mal)?;
    ann.up()?;
    assert!(gets_news(&ben, &ann, &new)?);
    Ok(())
}

#[test]
fn an_editor_cannot_pass_off_a_demotion_that_missed_the_move_as_a_removal() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    ben.run(&format!("grant d {} --role reader --yes", dee.key))?;
    let (old, record) = (id_of(&ann)?, record_of(&sandbox, &ben, &dee)?);
    let new = ann.field("move d --yes", "dossier")?;
    for dossier in [&old, &new] {
        mal.receive(dossier, &ann)?;
    }
    set_unchecked(&sandbox, &mal, record)?;
    ann.receive(&old, &ben)?;
    ann.receive(&new, &mal)?;
    ann.up()?;
    assert!(gets_news(&dee, &ann, &new)?, "the demoted colleague is cut off");

    // Ann has recorded the other half, for a colleague who has never had the old dossier.
    let mut cat = colleague(&sandbox, &ann, "Cat", "editor")?;
    cat.up()?;
    assert!(gets_news(&dee, &cat, &new)?, "the demoted colleague is cut off by a newcomer");
    Ok(())
}

#[test]
fn an_admin_whose_own_bar_has_been_waived_can_waive_anothers() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    let mut cat = colleague(&sandbox, &ann, "Cat", "admin")?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    let (old, new) = (id_of(&ann)?, ben.field("move d --yes", "dossier")?);
    ann.run("revoke d Cat --yes")?;
    ann.run("revoke d Dee --yes")?;
    ben.receive(&old, &ann)?;
    ben.run(&format!("move {new} --waive Cat"))?;
    cat.receive(&new, &ben)?;
    cat.run(&format!("move {new} --waive Dee"))?;
    cat.up()?;
    assert!(gets_news(&dee, &cat, &new)?);
    Ok(())
}

#[test]
fn a_barred_admin_does_not_undo_a_waiver_by_signing_another_in_its_place() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    let mal = colleague(&sandbox, &ann, "Mal", "admin")?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    let (old, new) = (id_of(&ann)?, ann.field("move d --yes", "dossier")?);
    ["Dee", "Mal"].iter().try_for_each(|it| ben.run(&format!("revoke d {it} --yes")).map(drop))?;
    ann.receive(&old, &ben)?;
    ann.run("move d --waive Dee")?;
    let mut copy = copy_of(&sandbox, &ann)?;
    let waiver = Setting::Waived(dee.key.parse()?, record_of(&sandbox, &ben, &dee)?.id());
    let replacement = copy.now().set(waiver);
    sign(&mut copy, &signer_of(&mal)?, [replacement])?;
    hand_over(&sandbox, &copy, &ann)?;
    ann.up()?;
    assert!(gets_news(&dee, &ann, &new)? && !gets_news(&mal, &ann, &new)?);
    Ok(())
}

#[test]
fn nor_does_his_own_waiver_come_into_force_when_his_removal_is_repeated() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    let mal = colleague(&sandbox, &ann, "Mal", "admin")?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    let (old, new) = (id_of(&ann)?, ann.field("move d --yes", "dossier")?);
    [&old, &new].iter().try_for_each(|it| mal.receive(it, &ann))?;
    ben.run("revoke d Dee --yes")?;
    mal.receive(&old, &ben)?;
    mal.run(&format!("move {new} --waive Dee"))?;
    ben.run("revoke d Mal --yes")?;
    ann.receive(&old, &ben)?;
    ann.receive(&new, &mal)?;
    ann.up()?;
    assert!(!gets_news(&dee, &ann, &new)?);
    ann.run(&format!("revoke {new} Mal --yes"))?;
    assert!(!gets_news(&dee, &ann, &new)?, "the repetition let Dee in");
    ann.run(&format!("move {new} --waive Dee"))?;
    assert!(gets_news(&dee, &ann, &new)?);
    Ok(())
}

/// The removals of Dee and Mal miss Ann's move. Mal has made Pup an admin since, and Pup has waived
/// Dee's. Pup came along with the `carried` role, if any. Gives the new dossier, and Ann, Dee and Pup.
fn after_a_waiver_by_mals_appointee<'a>(
    sandbox: &'a Sandbox,
    carried: Option<&str>,
) -> Result<(String, [Laptop<'a>; 3])> {
    let mut ann = founder(sandbox)?;
    let dee = colleague(sandbox, &ann, "Dee", "editor")?;
    let pup = match carried {
        Some(role) => colleague(sandbox, &ann, "Pup", role)?,
        None => Laptop::new(sandbox, "Pup")?,
    };
    let mal = colleague(sandbox, &ann, "Mal", "admin")?;
    let ben = colleague(sandbox, &ann, "Ben", "admin")?;
    let (old, new) = (id_of(&ann)?, ann.field("move d --yes", "dossier")?);
    [&old, &new].iter().try_for_each(|it| mal.receive(it, &ann))?;
    mal.run(&format!("grant {new} {} --role admin --yes", pup.key))?;
    ben.run("revoke d Dee --yes")?;
    mal.receive(&old, &ben)?;
    [&new, &old].iter().try_for_each(|it| pup.receive(it, &mal))?;
    pup.run(&format!("move {new} --waive Dee"))?;
    ben.run("revoke d Mal --yes")?;
    ann.receive(&old, &ben)?;
    ann.receive(&new, &pup)?;
    ann.up()?;
    Ok((new, [ann, dee, pup]))
}

#[test]
fn to_demote_his_appointee_is_not_to_vouch_for_it() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (new, [ann, dee, pup]) = after_a_waiver_by_mals_appointee(&sandbox, None)?;
    let make_reader = format!("grant {new} {} --role reader --yes", pup.key);
    ann.run(&make_reader)?;
    assert!(!gets_news(&pup, &ann, &new)? && !gets_news(&dee, &ann, &new)?);
    // To give it that role outright lets it read, but not waive.
    ann.run(&make_reader)?;
    assert!(gets_news(&pup, &ann, &new)? && !gets_news(&dee, &ann, &new)?);
    for who in [pup.key.as_str(), "Mal"] {
        ann.run(&format!("revoke {new} {who} --yes"))?;
    }
    assert!(!gets_news(&dee, &ann, &new)?);
    Ok(())
}

#[test]
fn to_remove_his_appointee_and_let_it_back_in_is_to_vouch_for_it() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (new, [ann, dee, pup]) = after_a_waiver_by_mals_appointee(&sandbox, None)?;
    ann.run(&format!("revoke {new} {} --yes", pup.key))?;
    ann.run(&format!("grant {new} {} --role editor --yes", pup.key))?;
    assert!(gets_news(&pup, &ann, &new)? && !gets_news(&dee, &ann, &new)?);
    Ok(())
}

#[test]
fn nor_does_his_appointees_waiver_come_into_force_when_he_alone_is_removed() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (new, [ann, dee, pup]) = after_a_waiver_by_mals_appointee(&sandbox, None)?;
    ann.run(&format!("revoke {new} Mal --yes --keep {}", pup.key))?;
    assert!(!gets_news(&dee, &ann, &new)?);
    pup.receive(&new, &ann)?;
    assert!(refusal(&pup, &format!("move {new} --waive Dee"))?.contains("made you an admin"));
    Ok(())
}

#[test]
fn a_colleague_whom_only_he_has_promoted_settles_nothing() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (new, [ann, dee, pup]) = after_a_waiver_by_mals_appointee(&sandbox, Some("editor"))?;
    assert!(gets_news(&pup, &ann, &new)? && !gets_news(&dee, &ann, &new)?);
    let guest = Laptop::new(&sandbox, "Guest")?;
    pup.run(&format!("grant {new} {} --role reader --yes", guest.key))?;
    guest.receive(&new, &pup)?;
    pup.run(&format!("revoke {new} Mal --yes"))?;
    ann.receive(&new, &pup)?;
    assert!(!gets_news(&guest, &ann, &new)?);
    Ok(())
}

#[test]
fn a_barred_admin_does_not_lift_his_bar_by_removing_whoever_recorded_it() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    let mut cat = colleague(&sandbox, &ann, "Cat", "editor")?;
    let mal = colleague(&sandbox, &ann, "Mal", "admin")?;
    let (old, new) = (id_of(&ann)?, mal.field("move d --yes", "dossier")?);
    ann.run("revoke d Mal --yes")?;
    dee.receive(&new, &mal)?;
    dee.receive(&old, &ann)?;
    dee.run(&format!("edit {new} notes --at 0 --insert Secret"))?;
    cat.receive(&new, &dee)?;
    mal.run(&format!("revoke {new} Dee --yes"))?;
    cat.receive(&new, &mal)?;
    cat.up()?;
    assert!(!gets_news(&mal, &cat, &new)?);
    assert!(concerns(&cat, &new)?.contains(&"barred".into()));
    Ok(())
}

#[test]
fn nor_by_having_her_work_set_aside_with_the_record_in_it() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    let mal = colleague(&sandbox, &ann, "Mal", "admin")?;
    let (old, new) = (id_of(&ann)?, mal.field("move d --yes", "dossier")?);
    // A reader records nothing herself.
    let cat = colleague(&sandbox, &mal, "Cat", "reader")?;
    ann.run("revoke d Mal --yes")?;
    dee.receive(&new, &mal)?;
    dee.receive(&old, &ann)?;
    fs::create_dir(sandbox.path().join("drafts"))?;
    let draft = "ebb ".repeat(LOADED_EXCLUDED_BYTES as usize / 4 + 1);
    fs::write(sandbox.path().join("drafts/long.md"), draft)?;
    dee.run(&format!("import {new} drafts"))?;
    cat.receive(&new, &dee)?;
    purge(&sandbox, &mal, &dee)?;
    cat.receive(&new, &mal)?;
    assert_eq!(concerns(&cat, &new)?, ["barred"]);
    Ok(())
}

#[test]
fn nor_by_stepping_out_until_it_has_been_set_aside() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    let cat = colleague(&sandbox, &ann, "Cat", "reader")?;
    let mal = colleague(&sandbox, &ann, "Mal", "admin")?;
    let (old, new) = (id_of(&ann)?, mal.field("move d --yes", "dossier")?);
    let puppet = colleague(&sandbox, &mal, "Puppet", "admin")?;
    ann.run("revoke d Mal --yes")?;
    dee.receive(&new, &mal)?;
    dee.receive(&old, &ann)?;
    fs::create_dir(sandbox.path().join("drafts"))?;
    let draft = "ebb ".repeat(LOADED_EXCLUDED_BYTES as usize / 4 + 1);
    fs::write(sandbox.path().join("drafts/long.md"), draft)?;
    dee.run(&format!("import {new} drafts"))?;
    cat.receive(&new, &dee)?;
    purge(&sandbox, &mal, &dee)?;
    puppet.receive(&new, &mal)?;
    puppet.run("revoke d Mal --yes")?;
    puppet.run(&format!("revoke d {} --yes", puppet.key))?;
    cat.receive(&new, &puppet)?;
    cat.run(&format!("status {new}"))?;
    purge(&sandbox, &mal, &puppet)?;
    cat.receive(&new, &mal)?;
    assert_eq!(cat.json(&format!("members {new}"))?["members"][&mal.key], "admin");
    assert_eq!(concerns(&cat, &new)?[0], "barred");
    Ok(())
}

#[test]
fn forked_records_bar_the_same_people_in_whichever_order_they_arrive() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    let cat = colleague(&sandbox, &ann, "Cat", "editor")?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    ben.run("revoke d Dee --yes")?;
    let genuine = record_of(&sandbox, &ben, &dee)?;
    let forged = Transcription { signature: [0; 64], ..genuine.clone() };
    let new = ann.field("move d --yes", "dossier")?;
    cat.receive(&new, &ann)?;
    let fork = |record: Transcription| {
        let mut dossier = copy_of(&sandbox, &ann)?;
        sign(&mut dossier, &signer_of(&mal)?, [set(record)]).map(|()| dossier)
    };
    let (genuine, forged) = (fork(genuine)?, fork(forged)?);
    let is_barred_at = |laptop: &Laptop, forks: [&Dossier; 2]| {
        forks.iter().try_for_each(|it| hand_over(&sandbox, it, laptop))?;
        anyhow::Ok(concerns(laptop, &new)?.contains(&"barred".into()))
    };
    assert_eq!(is_barred_at(&ann, [&genuine, &forged])?, is_barred_at(&cat, [&forged, &genuine])?);
    Ok(())
}

#[test]
fn a_bar_holds_through_a_hub_until_it_is_waived() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let ann = founder(&sandbox)?;
    ann.run(&format!("hubs d --add {}", hub.address()))?;
    let [dee, cat, mal] = ["Dee", "Cat", "Mal"].map(|it| colleague(&sandbox, &ann, it, "editor"));
    let (dee, cat, mal) = (dee?, cat?, mal?);
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    ben.run("revoke d Mal --yes")?;
    let (old, new) = (id_of(&ann)?, ann.field("move d --yes", "dossier")?);
    [&dee, &cat, &mal].iter().try_for_each(|it| it.receive(&new, &ann))?;
    let (sync, read) = (format!("sync {new}"), format!("cat {new} notes"));
    [&ann, &dee, &cat, &mal].iter().try_for_each(|it| it.run(&sync).map(drop))?;

    dee.receive(&old, &ben)?;
    for writer in [&dee, &cat, &ann] {
        writer.run(&format!("edit {new} notes --at 0 --insert Secret"))?;
        writer.run(&sync)?;
    }
    _ = mal.run(&sync);
    assert_eq!(mal.run(&read)?, "The tide");
    ann.run(&format!("move {new} --waive Mal"))?;
    ann.run(&sync)?;
    mal.run(&sync)?;
    assert_eq!(mal.run(&read)?, "SecretSecretSecretThe tide");
    Ok(())
}

/// What Mal learns of Ann's dossier, from which he has been removed, when Ben joins one of his that
/// claims to have been moved from it: whether he gets a later removal, and an exhibit's file.
fn leaks_to_a_false_successor(role: &str) -> Result<[bool; 2]> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    fs::write(sandbox.path().join("scan"), "scanned")?;
    let mut ben = colleague(&sandbox, &ann, "Ben", "editor")?;
    let cat = colleague(&sandbox, &ann, "Cat", "admin")?;
    let dee = colleague(&sandbox, &ann, "Dee", "admin")?;
    ben.run("attach d scan")?;
    ann.receive("d", &ben)?;
    let mut mal = colleague(&sandbox, &ann, "Mal", role)?;
    let (old, exhibits) = (id_of(&ann)?, copy_of(&sandbox, &mal)?.now().exhibits());
    ann.run("revoke d Mal --yes")?;
    cat.receive(&old, &ann)?;
    cat.run("revoke d Dee --yes")?;
    ben.receive(&old, &cat)?;

    let mut bait = claiming_origin(old.parse()?, &[&mal, &cat, &ben, &dee])?;
    sign(&mut bait, &signer_of(&mal)?, exhibits.into_iter().map(|it| set(it.into_setting())))?;
    hand_over(&sandbox, &bait, &mal)?;

    let bait = bait.id().to_string();
    mal.up()?;
    ben.up()?;
    join_forged(&ben, &mal, &bait)?;
    ben.run(&format!("edit {bait} notes --at 0 --insert Hello"))?;
    _ = mal.sync(&bait, &ben);
    let has_removal = concerns(&mal, &bait)?.contains(&"barred".into());
    let has_file = |name| mal.run(&format!("fetch {bait} scan {name}")).is_ok();
    let has_file_at_once = has_file("copy");
    // Ben sends nothing at all while he cannot record Dee's bar, so Mal lifts that.
    mal.run(&format!("revoke {bait} {} --yes", dee.key))?;
    ben.receive(&bait, &mal)?;
    assert!(gets_news(&mal, &ben, &bait)?);
    let has_record = transcribed(&sandbox, &mal, &bait)? > 0;
    Ok([has_removal || has_record, has_file_at_once || has_file("later")])
}

#[test]
fn a_former_editor_learns_nothing_by_claiming_that_his_dossier_came_from_ours() -> Result<()> {
    assert_eq!(leaks_to_a_false_successor("editor")?, [false; 2]);
    Ok(())
}

#[test]
fn nor_does_a_former_admin() -> Result<()> {
    assert_eq!(leaks_to_a_false_successor("admin")?, [false; 2]);
    Ok(())
}

#[test]
fn an_admin_who_has_heard_of_her_removal_cannot_move_but_can_take_the_text_along() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mal = founder(&sandbox)?;
    let ann = colleague(&sandbox, &mal, "Anna", "admin")?;
    mal.run("revoke d Anna --yes")?;
    ann.receive("d", &mal)?;
    refusal(&ann, "move d --yes")?;
    for line in ["export d kept", "new refuge", "import refuge kept"] {
        ann.run(line)?;
    }
    assert!(ann.run("cat refuge notes")?.contains("The tide"));
    Ok(())
}

#[test]
fn repeating_a_missed_removal_removes_its_subjects_puppets_but_for_those_kept_by_name() -> Result<()>
{
    for consent in ["--yes", "--json"] {
        let sandbox = Sandbox::new()?;
        let mut ann = founder(&sandbox)?;
        let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
        let mal = colleague(&sandbox, &ann, "Mal", "admin")?;
        ben.receive("d", &ann)?;
        let (old, new) = (id_of(&ann)?, ann.field("move d --yes", "dossier")?);
        mal.receive(&new, &ann)?;
        ben.run("revoke d Mal --yes")?;
        let [puppet, second, guest] =
            ["Puppet", "Second", "Guest"].map(|it| Laptop::new(&sandbox, it));
        let [puppet, second, guest] = [puppet?, second?, guest?];
        for (by, who, role) in
            [(&mal, &puppet, "admin"), (&puppet, &second, "reader"), (&mal, &guest, "reader")]
        {
            by.run(&format!("grant {new} {} --role {role} --yes", who.key))?;
            who.receive(&new, by)?;
            ann.receive(&new, by)?;
        }
        ann.receive(&old, &ben)?;
        let shown = ann.run(&format!("revoke {new} Mal {consent} --keep {}", guest.key))?;
        assert!(consent == "--json" || shown.contains("This also removes"), "{shown}");
        ann.up()?;
        for who in [&mal, &puppet, &second] {
            assert!(!gets_news(who, &ann, &new)?);
        }
        assert!(gets_news(&guest, &ann, &new)?);
    }
    Ok(())
}

#[test]
fn a_crowd_of_puppets_is_left_out_by_the_command_that_the_refusal_gives() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    let mut mal = colleague(&sandbox, &ann, "Mal", "admin")?;
    ben.receive("d", &ann)?;
    let (old, new) = (id_of(&ann)?, ann.field("move d --yes", "dossier")?);
    mal.receive(&new, &ann)?;
    ben.run("revoke d Mal --yes")?;
    mal.up()?;
    for nth in 0..65 {
        let puppet = tideline_core::Signer::from_seed([nth; 32]).key();
        mal.run(&format!("grant {new} {puppet} --role reader --json"))?;
    }
    ann.receive(&new, &mal)?;
    ann.receive(&old, &ben)?;
    let repetition = format!("revoke {new} Mal --yes");
    let refused = refusal(&ann, &repetition)?;
    let since = refused.split_once("--since ").map_or("", |(_, op)| op.trim());
    ann.run(&format!("{repetition} --since {since}"))?;
    let members = &ann.json(&format!("members {new}"))?["members"];
    assert_eq!(members.as_object().map(|it| it.len()), Some(2));
    Ok(())
}

/// Each admin lets in a key. Hers then promotes his, which lets in a third.
#[test]
fn the_crossed_puppets_of_two_barred_admins_are_never_served() -> Result<()> {
    for order in [["Mal", "Nia"], ["Nia", "Mal"]] {
        let sandbox = Sandbox::new()?;
        let mut ann = founder(&sandbox)?;
        let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
        let mal = colleague(&sandbox, &ann, "Mal", "admin")?;
        let nia = colleague(&sandbox, &ann, "Nia", "admin")?;
        ben.receive("d", &ann)?;
        let (old, new) = (id_of(&ann)?, ann.field("move d --yes", "dossier")?);
        [&mal, &nia].iter().try_for_each(|it| it.receive(&new, &ann))?;
        order.iter().try_for_each(|it| ben.run(&format!("revoke d {it} --yes")).map(drop))?;
        let [his, hers, theirs] = ["His", "Hers", "Theirs"].map(|it| Laptop::new(&sandbox, it));
        let [his, hers, theirs] = [his?, hers?, theirs?];
        for (by, who, role) in [
            (&mal, &his, "reader"),
            (&nia, &hers, "admin"),
            (&hers, &his, "admin"),
            (&his, &theirs, "reader"),
        ] {
            by.receive(&new, &ann)?;
            by.run(&format!("grant {new} {} --role {role} --yes", who.key))?;
            who.receive(&new, by)?;
            ann.receive(&new, by)?;
        }
        ann.receive(&old, &ben)?;
        ann.up()?;
        for subject in order {
            ann.run(&format!("revoke {new} {subject} --yes"))?;
            for who in [&mal, &nia, &his, &hers, &theirs] {
                assert!(!gets_news(who, &ann, &new)?, "{} after {subject}, of {order:?}", who.name);
            }
        }
    }
    Ok(())
}

#[test]
fn a_barred_admin_who_lets_the_other_back_in_frees_nobody() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    let mal = colleague(&sandbox, &ann, "Mal", "admin")?;
    let nia = colleague(&sandbox, &ann, "Nia", "admin")?;
    ben.receive("d", &ann)?;
    let (old, new) = (id_of(&ann)?, ann.field("move d --yes", "dossier")?);
    mal.receive(&new, &ann)?;
    ["Mal", "Nia"].iter().try_for_each(|it| ben.run(&format!("revoke d {it} --yes")).map(drop))?;
    let puppet = Laptop::new(&sandbox, "Puppet")?;
    mal.run(&format!("grant {new} {} --role reader --yes", puppet.key))?;
    [&puppet, &ann].iter().try_for_each(|it| it.receive(&new, &mal))?;
    ann.receive(&old, &ben)?;
    ann.run(&format!("revoke {new} Mal --yes"))?;
    nia.receive(&new, &ann)?;
    for who in [&mal, &puppet] {
        nia.run(&format!("grant {new} {} --role editor --yes", who.key))?;
    }
    ann.receive(&new, &nia)?;
    ann.up()?;
    assert!(!gets_news(&mal, &ann, &new)? && !gets_news(&puppet, &ann, &new)?);
    ann.run(&format!("revoke {new} Nia --yes"))?;
    for who in [&mal, &nia, &puppet] {
        assert!(!gets_news(who, &ann, &new)?, "{}", who.name);
    }
    Ok(())
}

#[test]
fn a_bar_outlasts_its_author_but_he_raises_none_afterwards() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    let (old, new) = (id_of(&ann)?, ann.field("move d --yes", "dossier")?);
    ben.run("revoke d Mal --yes")?;
    ann.receive(&old, &ben)?;
    ann.run(&format!("revoke {new} Ben --yes"))?;
    ben.run("revoke d Dee --yes")?;
    ann.receive(&old, &ben)?;
    ann.up()?;
    assert!(!gets_news(&mal, &ann, &new)?);
    assert!(gets_news(&dee, &ann, &new)?);
    assert!(concerns(&dee, &new)?.contains(&"barred".into()));

    let third = ann.field(&format!("move {new} --yes"), "dossier")?;
    let members = &ann.json(&format!("members {third}"))?["members"];
    assert!(members[&mal.key].is_null() && members[&dee.key] == "editor", "{members}");
    Ok(())
}

/// Cy removes Mal from the new dossier, and has not heard that Ben removed him from the old.
#[test]
fn a_removal_by_an_admin_who_has_not_heard_of_a_bar_frees_no_puppet() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let [ben, cy, mal] = ["Ben", "Cy", "Mal"].map(|it| colleague(&sandbox, &ann, it, "admin"));
    let (ben, cy, mal) = (ben?, cy?, mal?);
    ben.receive("d", &ann)?;
    let (old, new) = (id_of(&ann)?, ann.field("move d --yes", "dossier")?);
    mal.receive(&new, &ann)?;
    ben.run("revoke d Mal --yes")?;
    let (puppet, guest) = (Laptop::new(&sandbox, "Puppet")?, Laptop::new(&sandbox, "Guest")?);
    for who in [&puppet, &guest] {
        mal.run(&format!("grant {new} {} --role reader --name {} --yes", who.key, who.name))?;
    }
    [&ann, &cy, &puppet, &guest].iter().try_for_each(|it| it.receive(&new, &mal))?;
    ann.receive(&old, &ben)?;
    cy.run(&format!("revoke {new} Mal --yes"))?;
    // As far as Cy knows nobody was ever barred, so he is only told who is left.
    cy.receive(&old, &ann)?;
    assert_eq!(concerns(&cy, &new)?, ["missed_removal"]);
    assert!(cy.run(&format!("status {new}"))?.contains("Puppet"));

    ann.receive(&new, &cy)?;
    ann.up()?;
    assert_eq!(concerns(&ann, &new)?, ["barred"]);
    assert!(!gets_news(&puppet, &ann, &new)? && !gets_news(&guest, &ann, &new)?);
    cy.receive(&new, &ann)?;
    cy.run(&format!("revoke {new} Mal --yes --keep Guest"))?;
    ann.receive(&new, &cy)?;
    assert!(!gets_news(&puppet, &ann, &new)? && gets_news(&guest, &ann, &new)?);
    assert!(concerns(&ann, &new)?.is_empty());
    Ok(())
}

#[test]
fn a_waiver_names_everyone_else_whom_it_frees() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (new, [ann, dee, pup]) = after_a_waiver_by_mals_appointee(&sandbox, None)?;
    let freed = ann.json(&format!("move {new} --waive Mal"))?["freed"].to_string();
    assert!(freed.contains(&pup.key) && freed.contains(&dee.key), "{freed}");
    Ok(())
}

#[test]
fn a_barred_admin_who_is_not_the_mover_stays_barred_when_he_removes_his_remover() -> Result<()> {
    for has_puppet in [false, true] {
        let sandbox = Sandbox::new()?;
        let mut ann = founder(&sandbox)?;
        let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
        let mal = colleague(&sandbox, &ann, "Mal", "admin")?;
        ben.receive("d", &ann)?;
        let (old, new) = (id_of(&ann)?, ann.field("move d --yes", "dossier")?);
        [&old, &new].iter().try_for_each(|it| mal.receive(it, &ann))?;
        ben.run("revoke d Mal --yes")?;
        let puppet = has_puppet.then(|| colleague(&sandbox, &mal, "Pup", "admin")).transpose()?;
        let avenger = puppet.as_ref().unwrap_or(&mal);
        avenger.run(&format!("revoke {new} Ben --yes"))?;
        ann.receive(&new, avenger)?;
        ann.receive(&old, &ben)?;
        ann.up()?;
        assert!(!gets_news(&mal, &ann, &new)?);
        ann.run(&format!("move {new} --waive Mal"))?;
        assert!(gets_news(&mal, &ann, &new)?);
    }
    Ok(())
}

#[test]
fn a_missed_removal_follows_its_subject_to_a_new_key_unless_the_replacer_knew_of_it() -> Result<()>
{
    for has_heard in [false, true] {
        let sandbox = Sandbox::new()?;
        let mut ann = founder(&sandbox)?;
        colleague(&sandbox, &ann, "Mal", "editor")?;
        let (ben, spare) =
            (colleague(&sandbox, &ann, "Ben", "admin")?, Laptop::new(&sandbox, "Spare")?);
        let (old, new) = (id_of(&ann)?, ann.field("move d --yes", "dossier")?);
        ben.run("revoke d Mal --yes")?;
        has_heard.then(|| ann.receive(&old, &ben)).transpose()?;
        ann.run(&format!("replace-key {new} Mal {} --yes", spare.key))?;
        ann.receive(&old, &ben)?;
        ann.up()?;
        assert_eq!(gets_news(&spare, &ann, &new)?, has_heard);
        assert_eq!(concerns(&ann, &new)?.is_empty(), has_heard);
    }
    Ok(())
}

#[test]
fn two_admins_who_give_someone_the_same_new_key_in_both_dossiers_bar_nobody() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    colleague(&sandbox, &ann, "Dee", "editor")?;
    let (ben, spare) =
        (colleague(&sandbox, &ann, "Ben", "admin")?, Laptop::new(&sandbox, "Spare")?);
    let (old, new) = (id_of(&ann)?, ann.field("move d --yes", "dossier")?);
    for (admin, dossier) in [(&ann, &new), (&ben, &old)] {
        admin.run(&format!("replace-key {dossier} Dee {} --yes", spare.key))?;
    }
    ann.receive(&old, &ben)?;
    ann.up()?;
    assert!(gets_news(&spare, &ann, &new)? && !concerns(&ann, &new)?.contains(&"barred".into()));
    Ok(())
}
