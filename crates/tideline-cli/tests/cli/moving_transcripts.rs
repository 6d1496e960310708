//! Colleagues who lack the old dossier judge its removals by the rule, from what is recorded in the new.

use std::fs;

use anyhow::Result;
use tideline_core::{Inheritance, Setting};
use tideline_harness::{HubProcess, Sandbox};

use crate::{
    colleague, copy_of_dossier, founder,
    moving_steps::{
        claiming_origin, concerns, flood, gets_news, hand_over, id_of, join, join_forged,
        record_of, remove_keeping_revocation, set, set_unchecked, sign, signer_of, transcribed,
    },
    refusal,
};

#[test]
fn a_removal_that_only_undoes_a_grant_holds_at_a_newcomer_though_only_an_editor_knows() -> Result<()>
{
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    let mal = colleague(&sandbox, &ann, "Mal", "admin")?;
    ben.receive("d", &ann)?;
    ben.run("revoke d Mal --yes")?;
    let puppet = colleague(&sandbox, &mal, "Puppet", "editor")?;
    ann.receive("d", &mal)?;
    let (old, new) = (id_of(&ann)?, ann.field("move d --without Mal", "dossier")?);
    let mut cat = colleague(&sandbox, &ann, "Cat", "editor")?;
    dee.receive(&new, &ann)?;
    dee.receive(&old, &ben)?;
    dee.run(&format!("edit {new} notes --at 0 --insert Secret"))?;
    cat.receive(&new, &dee)?;
    cat.up()?;
    assert!(!gets_news(&puppet, &cat, &new)? && gets_news(&dee, &cat, &new)?);
    Ok(())
}

#[test]
fn repeating_a_missed_removal_hands_its_subject_nothing_that_was_withheld() -> Result<()> {
    for is_colleague_demoted in [false, true] {
        let sandbox = Sandbox::new()?;
        let mut ann = founder(&sandbox)?;
        let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
        let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
        ben.run("revoke d Mal --yes")?;
        let (old, new) = (id_of(&ann)?, ann.field("move d --yes", "dossier")?);
        ann.up()?;
        assert!(gets_news(&mal, &ann, &new)?);
        let text = mal.run(&format!("cat {new} notes"))?;
        ann.receive(&old, &ben)?;
        ann.run("edit d notes --at 0 --insert Secret")?;
        // A grant that is signed meanwhile is in the past of the repetition too.
        let cat = colleague(&sandbox, &ann, "Cat", "editor")?;
        if is_colleague_demoted {
            // So is a demotion, which must link the work that it keeps.
            cat.run("edit d notes --at 0 --insert Private")?;
            ann.receive(&new, &cat)?;
            ann.run(&format!("grant d {} --role reader --yes", cat.key))?;
        }
        ann.run("revoke d Mal --yes")?;
        assert!(!gets_news(&mal, &ann, &new)?);
        let standing = if is_colleague_demoted { "announced" } else { "final" };
        assert_eq!(mal.run(&format!("cat {new} notes"))?, text);
        assert_eq!(mal.json(&format!("members {new}"))?["removed"][&mal.key], standing);
    }
    Ok(())
}

#[test]
fn a_record_is_read_though_its_past_was_recorded_further_along_another_fork() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    let eve = colleague(&sandbox, &ann, "Eve", "editor")?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    ben.run("revoke d Eve --yes")?;
    ben.run("revoke d Mal --yes")?;
    let records = [record_of(&sandbox, &ben, &mal)?, record_of(&sandbox, &ben, &eve)?];
    let new = ann.field("move d --yes", "dossier")?;
    let cat = colleague(&sandbox, &ann, "Cat", "reader")?;
    let signer = signer_of(&dee)?;
    for (earlier_edits, record) in records.into_iter().enumerate() {
        let mut fork = copy_of_dossier(&sandbox, &ann, &new)?;
        let mut author = fork.author(&signer, 0);
        (0..earlier_edits).try_for_each(|_| author.new_document("draft").map(drop))?;
        author.edit(&set(record))?;
        author.seal()?.commit();
        hand_over(&sandbox, &fork, &cat)?;
    }
    assert_eq!(concerns(&cat, &new)?, ["barred"; 2]);
    Ok(())
}

#[test]
fn a_barred_admin_cannot_have_a_newcomer_bar_someone_else() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    let mal = colleague(&sandbox, &ann, "Mal", "admin")?;
    ben.receive("d", &ann)?;
    ben.run("revoke d Mal --yes")?;
    mal.run("revoke d Dee --yes")?;
    let genuine = record_of(&sandbox, &mal, &dee)?;
    let mut forged = genuine.clone();
    forged.permission.author = ann.key.parse()?;
    let (old, new) = (id_of(&ann)?, ann.field("move d --yes", "dossier")?);
    let mut cat = colleague(&sandbox, &ann, "Cat", "editor")?;
    [&old, &new].iter().try_for_each(|it| mal.receive(it, &ann))?;
    for record in [genuine, forged] {
        set_unchecked(&sandbox, &mal, record)?;
    }
    ann.receive(&old, &ben)?;
    [&ann, &mal].iter().try_for_each(|it| cat.receive(&new, it))?;
    cat.up()?;
    assert!(gets_news(&dee, &cat, &new)? && !gets_news(&mal, &cat, &new)?);
    Ok(())
}

#[test]
fn a_bar_ends_at_a_newcomer_when_its_removal_falls_in_the_old_dossier() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    ben.run("revoke d Dee --yes")?;
    let (old, new) = (id_of(&ann)?, ann.field("move d --yes", "dossier")?);
    let mut cat = colleague(&sandbox, &ann, "Cat", "editor")?;
    ben.receive(&new, &ann)?;
    cat.receive(&new, &ben)?;
    assert!(cat.run("status d")?.contains("removed Dee"));
    ann.run(&format!("revoke {old} Ben --yes"))?;
    ann.receive(&new, &ben)?;
    cat.receive(&new, &ann)?;
    cat.up()?;
    assert!(gets_news(&dee, &cat, &new)? && !gets_news(&ben, &cat, &new)?);
    Ok(())
}

#[test]
fn a_puppet_who_was_let_in_between_two_moves_is_barred_with_his_maker() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    let mal = colleague(&sandbox, &ann, "Mal", "admin")?;
    ben.receive("d", &ann)?;
    ben.run("revoke d Mal --yes")?;
    let (first, second) = (id_of(&ann)?, ann.field("move d --yes", "dossier")?);
    let cat = colleague(&sandbox, &ann, "Cat", "editor")?;
    [&first, &second].iter().try_for_each(|it| mal.receive(it, &ann))?;
    let puppet = colleague(&sandbox, &mal, "Puppet", "editor")?;
    ann.receive(&second, &mal)?;
    let third = ann.field("move d --yes", "dossier")?;
    ann.receive(&first, &ben)?;
    ann.up()?;
    assert!(!gets_news(&puppet, &ann, &third)? && gets_news(&cat, &ann, &third)?);
    Ok(())
}

#[test]
fn a_removal_and_a_file_follow_two_moves_though_their_holder_skips_the_dossier_between()
-> Result<()> {
    for is_removed_first in [false, true] {
        let sandbox = Sandbox::new()?;
        let mut ann = founder(&sandbox)?;
        let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
        let mut ben = colleague(&sandbox, &ann, "Ben", "admin")?;
        fs::write(sandbox.path().join("scan"), "scanned")?;
        ben.run("attach d scan")?;
        ann.receive("d", &ben)?;
        let first = id_of(&ann)?;
        let [_, third] = [ann.field("move d", "dossier")?, ann.field("move d", "dossier")?];
        let removal = format!("revoke {first} Mal --yes");
        is_removed_first.then(|| ben.run(&removal)).transpose()?;
        ben.receive(&third, &ann)?;
        ben.up()?;
        (!is_removed_first).then(|| ben.run(&removal)).transpose()?;
        assert!(!gets_news(&mal, &ben, &third)?);
        ann.up()?;
        join(&ben, &ann, &third)?;
        ann.run(&format!("fetch {third} scan fetched"))?;
    }
    Ok(())
}

#[test]
fn a_second_move_keeps_a_waiver_and_is_refused_to_whoever_is_barred() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    let mal = colleague(&sandbox, &ann, "Mal", "admin")?;
    ben.receive("d", &ann)?;
    ben.run("revoke d Mal --yes")?;
    let (first, second) = (id_of(&ann)?, ann.field("move d --yes", "dossier")?);
    ann.receive(&first, &ben)?;
    mal.receive(&second, &ann)?;
    assert!(refusal(&mal, &format!("move {second} --yes"))?.contains("missed the last move"));
    ann.run("move d --waive Mal")?;
    let third = ann.field("move d --yes", "dossier")?;
    ann.up()?;
    assert!(gets_news(&mal, &ann, &third)? && concerns(&ann, &third)?.is_empty());
    Ok(())
}

#[test]
fn a_barred_admin_gets_neither_files_nor_text_by_moving_again() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let mut ben = colleague(&sandbox, &ann, "Ben", "editor")?;
    let mut mal = colleague(&sandbox, &ann, "Mal", "admin")?;
    let (first, second) = (id_of(&ann)?, ann.field("move d --yes", "dossier")?);
    ben.receive(&second, &ann)?;
    fs::write(sandbox.path().join("scan"), "scanned")?;
    ben.run(&format!("attach {second} scan"))?;
    mal.receive(&second, &ben)?;
    ann.run(&format!("revoke {first} Mal --yes"))?;
    ben.receive(&first, &ann)?;

    // His program records his own removal as one that he had seen, and had no cause to heed.
    let (signer, mut old) = (signer_of(&mal)?, copy_of_dossier(&sandbox, &mal, &second)?);
    let mut third = claiming_origin(old.id(), &[&mal, &ann, &ben])?;
    for earlier in [&old, &copy_of_dossier(&sandbox, &ann, &first)?] {
        sign(&mut third, &signer, Inheritance::bequest(earlier, None, &Default::default()))?;
    }
    sign(&mut third, &signer, old.now().exhibits().into_iter().map(|it| set(it.into_setting())))?;
    hand_over(&sandbox, &third, &mal)?;
    sign(&mut old, &signer, [set(Setting::MovedTo(Some(third.id())))])?;
    hand_over(&sandbox, &old, &ben)?;
    let third = third.id().to_string();

    mal.up()?;
    ben.up()?;
    join_forged(&ben, &mal, &third)?;
    assert!(!gets_news(&mal, &ben, &third)?);
    assert!(refusal(&ben, &format!("follow {second} --yes"))?.contains("barred"));
    // Not even once he has lifted his bar there, by removing his remover.
    mal.run(&format!("revoke {third} {} --yes", ann.key))?;
    ben.receive(&third, &mal)?;
    assert!(gets_news(&mal, &ben, &third)?);
    assert!(mal.run(&format!("fetch {third} scan fetched")).is_err());
    Ok(())
}

#[test]
fn a_removed_mover_is_copied_no_later_work_and_told_no_later_removal_unless_he_is_trusted()
-> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let mut ben = colleague(&sandbox, &ann, "Ben", "editor")?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    let cat = colleague(&sandbox, &ann, "Cat", "admin")?;
    let mal = colleague(&sandbox, &ann, "Mal", "admin")?;
    let (old, new) = (id_of(&ann)?, mal.field("move d --without Ann", "dossier")?);
    ann.receive(&old, &mal)?;
    ann.run("revoke d Mal --yes")?;
    cat.receive(&old, &ann)?;
    cat.run("edit d notes --at 0 --insert Secret")?;
    cat.run("revoke d Dee --yes")?;
    ben.receive(&old, &cat)?;
    ben.receive(&new, &mal)?;
    assert!(refusal(&ben, &format!("move {new} --copy-missed"))?.contains("--trust-mover"));
    ben.up()?;
    // Ben may neither tell Mal of Dee's removal, nor give him text that he would pass on to her.
    assert!(!gets_news(&mal, &ben, &new)?);
    assert!(mal.receive(&new, &ben).is_err() && !concerns(&mal, &new)?.contains(&"barred".into()));
    let (api, name) = (ben.process()?.api(), serde_json::json!({ "name": "As served" }));
    let version: serde_json::Value = api.post(&format!("/dossiers/{new}/versions"), &name)?;
    let path = format!("/dossiers/{new}/evidence/{}", version["op"].as_str().unwrap());
    assert!(api.get_bytes(&path).is_err_and(|why| format!("{why:#}").contains("missed the move")));

    ben.run(&format!("move {new} --trust-mover"))?;
    assert!(gets_news(&mal, &ben, &new)? && !gets_news(&dee, &ben, &new)?);
    assert!(concerns(&mal, &new)?.contains(&"barred".into()));
    ben.run(&format!("move {new} --copy-missed"))?;
    Ok(())
}

#[test]
fn a_laptop_that_withholds_its_work_hears_through_a_hub_that_it_need_not() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (hub, mal) = (HubProcess::start(&sandbox, "hub")?, founder(&sandbox)?);
    mal.run(&format!("hubs d --add {}", hub.address()))?;
    let ben = colleague(&sandbox, &mal, "Ben", "editor")?;
    let dee = colleague(&sandbox, &mal, "Dee", "editor")?;
    let cat = colleague(&sandbox, &mal, "Cat", "admin")?;
    let ann = colleague(&sandbox, &mal, "Anna", "admin")?;
    let (old, new) = (id_of(&ann)?, ann.field("move d --without Ann", "dossier")?);
    let (sync, read) = (format!("sync {new}"), format!("cat {new} notes"));
    [&ben, &dee].iter().try_for_each(|it| it.receive(&new, &ann))?;
    [&ann, &ben, &dee].iter().try_for_each(|it| it.run(&sync).map(drop))?;
    mal.run("revoke d Anna --yes")?;
    cat.receive(&old, &mal)?;
    cat.run("revoke d Dee --yes")?;
    ben.receive(&old, &cat)?;
    ben.run(&format!("edit {new} notes --at 0 --insert Secret"))?;
    for laptop in [&ben, &ann, &dee] {
        _ = laptop.run(&sync);
        assert_eq!(laptop.run(&read)?.contains("Secret"), laptop.key == ben.key);
    }
    ann.run(&format!("revoke {new} Dee --yes"))?;
    for laptop in [&ann, &ben, &ann, &dee] {
        _ = laptop.run(&sync);
    }
    assert!(ann.run(&read)?.contains("Secret") && !dee.run(&read)?.contains("Secret"));
    Ok(())
}

#[test]
fn a_flood_of_grants_neither_follows_a_move_nor_lets_a_bar_be_passed_by() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mal = founder(&sandbox)?;
    let mut dee = colleague(&sandbox, &mal, "Dee", "editor")?;
    let eve = colleague(&sandbox, &mal, "Eve", "editor")?;
    let ann = colleague(&sandbox, &mal, "Anna", "admin")?;
    flood(&sandbox, &mal)?;
    ann.receive("d", &mal)?;
    let (old, new) = (id_of(&ann)?, ann.field("move d --only Dee --only Eve", "dossier")?);
    assert_eq!(transcribed(&sandbox, &ann, &new)?, 0);
    let cat = colleague(&sandbox, &ann, "Cat", "editor")?;
    dee.receive(&new, &ann)?;
    ann.run(&format!("revoke {old} Eve --yes"))?;
    dee.receive(&old, &ann)?;
    dee.up()?;
    assert!(!gets_news(&eve, &dee, &new)? && !gets_news(&cat, &dee, &new)?);
    assert!(dee.run(&format!("status {new}"))?.contains("cannot show your colleagues"));

    ann.run(&format!("revoke {new} Eve --yes"))?;
    _ = ann.sync(&new, &dee);
    assert!(gets_news(&cat, &dee, &new)? && !gets_news(&eve, &dee, &new)?);
    Ok(())
}

#[test]
fn nor_does_it_let_its_author_bar_someone_by_reviving_a_revocation() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mal = founder(&sandbox)?;
    let mut ben = colleague(&sandbox, &mal, "Ben", "editor")?;
    let dee = colleague(&sandbox, &mal, "Dee", "editor")?;
    let ann = colleague(&sandbox, &mal, "Anna", "admin")?;
    ann.run(&format!("grant d {} --role reader --yes", dee.key))?;
    mal.receive("d", &ann)?;
    flood(&sandbox, &mal)?;
    ann.receive("d", &mal)?;
    let (old, new) = (id_of(&ann)?, ann.field("move d --only Ben --only Dee", "dossier")?);
    // Mal removes Anna, and keeps the first half of her demotion of Dee.
    remove_keeping_revocation(&sandbox, &mal, &ann, &dee)?;
    ben.receive(&old, &mal)?;
    ben.receive(&new, &ann)?;
    ben.up()?;
    assert!(gets_news(&dee, &ben, &new)?);
    Ok(())
}
