//! Colleagues who lack the old dossier judge its removals by the rule, from what is recorded in the new.

use std::fs;

use anyhow::Result;
use tideline_api::bundle::Bundle;
use tideline_core::{
    Deed, Dossier, Edit, Exhibit, Founding, Inheritance, Key, Op, Role, Setting, Signer,
    graph::Effect, limits,
};
use tideline_harness::{HubProcess, Laptop, Sandbox};
use tideline_store::Home;

use crate::{
    colleague, founder,
    moving::id_of,
    moving_bars::record_of,
    moving_origin::{concerns, gets_news, set_unchecked, write_bundle},
    refusal, write_unchecked,
};

/// All that `laptop` holds of a dossier.
fn copy(sandbox: &Sandbox, laptop: &Laptop, dossier: &str) -> Result<Dossier> {
    let file = sandbox.path().join("whole");
    laptop.run(&format!("bundle write {dossier} whole"))?;
    let bytes = fs::read(&file)?;
    fs::remove_file(file)?;
    let bundle = Bundle::decode(&bytes)?;
    let mut copy = Dossier::new(bundle.dossier);
    bundle.packs.iter().try_for_each(|pack| copy.receive(pack).map(drop))?;
    Ok(copy)
}

/// How many permission operations of earlier dossiers are recorded in `laptop`'s copy of one.
pub fn transcribed(sandbox: &Sandbox, laptop: &Laptop, dossier: &str) -> Result<usize> {
    let copy = copy(sandbox, laptop, dossier)?;
    let is_record = |&op: &Op| {
        let piece = copy.graph().piece(op);
        matches!(piece.effect(), Effect::Edit(Edit::Set { setting: Setting::Transcribed(_), .. }))
    };
    Ok((0..copy.graph().end().0).map(Op).filter(is_record).count())
}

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
    let signer = Signer::from_seed(Home::open(dee.home())?.seed()?);
    for (earlier_edits, record) in records.into_iter().enumerate() {
        let mut fork = copy(&sandbox, &ann, &new)?;
        let mut author = fork.author(&signer, 0);
        (0..earlier_edits).try_for_each(|_| author.new_document("draft").map(drop))?;
        author
            .edit(&Edit::Set { setting: Setting::Transcribed(Box::new(record)), replaces: None })?;
        author.seal()?.commit();
        write_bundle(&sandbox, "fork", &fork)?;
        cat.run("bundle read fork")?;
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
        set_unchecked(&sandbox, &mal, Setting::Transcribed(Box::new(record)))?;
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
        ben.run(&format!("join {}", ann.field(&format!("ticket {third}"), "ticket")?))?;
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
    let signer = Signer::from_seed(Home::open(mal.home())?.seed()?);
    let admins = vec![signer.key(), ann.key.parse()?, ben.key.parse()?];
    let founding = Founding { admins, ..Founding::sole(signer.key(), [1; 32]) };
    let (mut third, old) = (Dossier::create(founding, &signer, 0)?, copy(&sandbox, &mal, &second)?);
    let mut author = third.author(&signer, 0);
    author.edit(&Edit::Set { setting: Setting::MovedFrom(old.id()), replaces: None })?;
    for earlier in [&old, &copy(&sandbox, &ann, &first)?] {
        Inheritance::bequest(earlier, None, &Default::default())
            .iter()
            .try_for_each(|it| author.edit(it).map(drop))?;
    }
    for setting in old.now().exhibits().into_iter().map(Exhibit::into_setting) {
        author.edit(&Edit::Set { setting, replaces: None })?;
    }
    author.seal()?.commit();
    write_bundle(&sandbox, "third", &third)?;
    mal.run("bundle read third")?;
    let (mut pointing, third) = (old, third.id());
    let mut author = pointing.author(&signer, 0);
    author.edit(&Edit::Set { setting: Setting::MovedTo(Some(third)), replaces: None })?;
    author.seal()?.commit();
    write_bundle(&sandbox, "pointer", &pointing)?;
    ben.run("bundle read pointer")?;

    mal.up()?;
    ben.up()?;
    ben.run(&format!("join {}", mal.field(&format!("ticket {third}"), "ticket")?))?;
    assert!(!gets_news(&mal, &ben, &third.to_string())?);
    assert!(refusal(&ben, &format!("follow {second} --yes"))?.contains("barred"));
    // Not even once he has lifted his bar there, by removing his remover.
    mal.run(&format!("revoke {third} {} --yes", ann.key))?;
    ben.receive(&third.to_string(), &mal)?;
    assert!(gets_news(&mal, &ben, &third.to_string())?);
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

/// Has an admin sign more grants than a move records.
pub fn flood(sandbox: &Sandbox, admin: &Laptop) -> Result<()> {
    let puppet: Key = Signer::from_seed([9; 32]).key();
    write_unchecked(sandbox, admin, |dossier, signer| {
        let mut author = dossier.author(signer, 0);
        for _ in 0..limits::TRANSCRIBED_BYTES / 200 {
            author.deed(&Deed::Grant(puppet, Role::Reader))?;
        }
        author.seal()?.commit();
        Ok(())
    })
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
    write_unchecked(&sandbox, &mal, |dossier, signer| {
        let half = dossier.graph().ledger().revocations_of(dee.key.parse()?)[0];
        let removal = Deed::Revoke(ann.key.parse()?, vec![dossier.graph().op_of(half)]);
        let mut author = dossier.author(signer, 0);
        author.deed(&removal)?;
        author.seal()?.commit();
        Ok(())
    })?;
    ben.receive(&old, &mal)?;
    ben.receive(&new, &ann)?;
    ben.up()?;
    assert!(gets_news(&dee, &ben, &new)?);
    Ok(())
}
