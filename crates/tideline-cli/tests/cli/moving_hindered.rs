//! What a hostile admin of the old dossier, or a fault in its log, can do to the new one.

use std::fs;

use anyhow::Result;
use tideline_core::{Attribute, Edit, Inheritance, Key, Setting, Span, Spans};
use tideline_harness::{Laptop, Sandbox};

use crate::{
    colleague, copy_of, founder,
    moving_steps::{
        claiming_origin, flood, gets, gets_news, hand_over, id_of, log_of, record_of,
        remove_keeping_revocation, set, sign, signer_of,
    },
    proofs::lose_proofs,
    write_unchecked,
};

#[test]
fn a_flood_does_not_let_its_author_blame_the_mover_for_an_undone_grant() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mal = founder(&sandbox)?;
    let mut ben = colleague(&sandbox, &mal, "Ben", "editor")?;
    let ann = colleague(&sandbox, &mal, "Anna", "admin")?;
    let max = colleague(&sandbox, &ann, "Max", "admin")?;
    ann.run("revoke d Max --yes")?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    max.run(&format!("grant d {} --role editor --yes", dee.key))?;
    [&max, &ann].iter().try_for_each(|it| mal.receive("d", it))?;
    flood(&sandbox, &mal)?;
    ann.receive("d", &mal)?;
    let (old, new) = (id_of(&ann)?, ann.field("move d --only Ben --only Dee", "dossier")?);
    // Mal undoes Anna's grant to Dee, and keeps the revocation by which she undid Max's.
    remove_keeping_revocation(&sandbox, &mal, &ann, &max)?;
    ben.receive(&old, &mal)?;
    ben.receive(&new, &ann)?;
    ben.up()?;
    assert!(gets_news(&dee, &ben, &new)? && gets_news(&ann, &ben, &new)?);

    // Nor after a second move, by someone who has never had the first dossier.
    // Ben may have passed Anna's removal on to her, and then the name no longer follows her pointer.
    let cat = Laptop::new(&sandbox, "Cat")?;
    ann.run(&format!("grant {new} {} --role admin --name Cat", cat.key))?;
    cat.receive(&new, &ann)?;
    let third = cat.field("move d", "dossier")?;
    ben.receive(&third, &cat)?;
    assert!(gets_news(&dee, &ben, &third)?);
    Ok(())
}

#[test]
fn a_revocation_without_its_past_bars_only_where_the_move_knew_no_transcripts() -> Result<()> {
    for is_flooded in [false, true] {
        let sandbox = Sandbox::new()?;
        let ann = founder(&sandbox)?;
        let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
        let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
        ben.run("revoke d Mal --yes")?;
        let record = record_of(&sandbox, &ben, &mal)?;
        is_flooded.then(|| flood(&sandbox, &ann)).transpose()?;
        let (old, mut cat) = (copy_of(&sandbox, &ann)?, Laptop::new(&sandbox, "Cat")?);
        // The earlier program wrote no transcript, and recorded a bar by its revocation alone.
        let signer = signer_of(&ann)?;
        let mut new = claiming_origin(old.id(), &[&ann, &ben, &mal, &cat])?;
        let mut author = new.author(&signer, 0);
        let bequest = Inheritance::bequest(&old, None, &Default::default());
        bequest.iter().filter(|_| is_flooded).try_for_each(|it| author.edit(it).map(drop))?;
        author.new_document("notes")?;
        author.edit(&set(record))?;
        author.seal()?.commit();
        hand_over(&sandbox, &new, &cat)?;
        cat.up()?;
        let new = new.id().to_string();
        assert_eq!(gets_news(&mal, &cat, &new)?, is_flooded);
        assert!(gets_news(&ben, &cat, &new)?);
    }
    Ok(())
}

#[test]
fn nor_does_a_barred_admin_end_that_by_saying_later_that_it_did() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let mal = colleague(&sandbox, &ann, "Mal", "admin")?;
    ann.run("revoke d Mal --yes")?;
    let (old, mut cat) = (id_of(&ann)?.parse()?, Laptop::new(&sandbox, "Cat")?);
    let (mut new, signer) = (claiming_origin(old, &[&ann, &mal, &cat])?, signer_of(&ann)?);
    let notes = Edit::NewDocument { name: "notes".into() };
    sign(&mut new, &signer, [notes, set(record_of(&sandbox, &ann, &mal)?)])?;
    sign(&mut new, &signer_of(&mal)?, [set(Setting::Waived(Key([0; 32]), old))])?;
    hand_over(&sandbox, &new, &cat)?;
    cat.up()?;
    assert!(!gets_news(&mal, &cat, &new.id().to_string())?);
    Ok(())
}

/// Ben holds both dossiers, and only the old one says that Mal is removed, since a reader records nothing.
fn reader_who_knows(sandbox: &Sandbox) -> Result<([Laptop<'_>; 3], [String; 2])> {
    let ann = founder(sandbox)?;
    let mal = colleague(sandbox, &ann, "Mal", "editor")?;
    let ben = colleague(sandbox, &ann, "Ben", "reader")?;
    let dee = colleague(sandbox, &ann, "Dee", "editor")?;
    let cat = colleague(sandbox, &ann, "Cat", "admin")?;
    let (old, new) = (id_of(&ann)?, ann.field("move d --yes", "dossier")?);
    ben.receive(&new, &ann)?;
    cat.run("revoke d Mal --yes")?;
    ben.receive(&old, &cat)?;
    Ok(([ben, dee, mal], [old, new]))
}

#[test]
fn nobody_is_served_while_the_old_dossier_cannot_be_read() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ([mut ben, dee, mal], [old, new]) = reader_who_knows(&sandbox)?;
    let (log, aside) = (log_of(&ben, &old)?, sandbox.path().join("aside"));
    fs::rename(&log, &aside)?;
    fs::create_dir(&log)?;
    ben.up()?;
    assert!(!gets(&mal, &ben, &new, "tide")?);
    assert!(ben.run(&format!("status {new}"))?.contains("may hold a removal"));

    fs::remove_dir(&log)?;
    fs::rename(&aside, &log)?;
    ben.run(&format!("status {old}"))?;
    assert!(gets(&dee, &ben, &new, "tide")? && !gets(&mal, &ben, &new, "tide")?);
    Ok(())
}

#[test]
fn nor_while_it_has_lost_a_removal_whose_subject_stays_barred_once_that_is_accepted() -> Result<()>
{
    let sandbox = Sandbox::new()?;
    let ([mut ben, dee, mal], [old, new]) = reader_who_knows(&sandbox)?;
    fs::write(log_of(&ben, &old)?, "")?;
    lose_proofs(&ben)?;
    ben.up()?;
    assert!(!gets(&mal, &ben, &new, "tide")?);
    assert!(ben.run(&format!("status {new}"))?.contains("may hold a removal"));

    ben.run(&format!("accept-loss {old} --yes"))?;
    assert!(gets(&dee, &ben, &new, "tide")? && !gets(&mal, &ben, &new, "tide")?);
    ben.run(&format!("accept-loss {old} --readmit --yes"))?;
    assert!(gets(&mal, &ben, &new, "tide")?);
    Ok(())
}

#[test]
fn the_new_dossier_is_read_and_written_without_loading_the_old() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let (old, new) = (id_of(&ann)?, ann.field("move d", "dossier")?);
    ann.run(&format!("status {new}"))?;
    // Loading a dossier and closing it again saves its summary afresh.
    let summary = ann.home().join(format!("records/{old}.summary.record"));
    let before = fs::read(&summary)?;
    ann.run(&format!("edit {new} notes --at 8 --insert ' turns'"))?;
    assert_eq!(ann.run("cat d notes")?, "The tide turns");
    assert!(fs::read(&summary)? == before, "the old dossier was loaded");
    Ok(())
}

#[test]
fn an_old_summary_that_is_put_back_with_its_log_does_not_lift_a_bar() -> Result<()> {
    put_back(false)
}

#[test]
fn nor_if_the_record_that_nobody_was_barred_comes_back_too() -> Result<()> {
    put_back(true)
}

fn put_back(with_footings: bool) -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    let mut ben = colleague(&sandbox, &ann, "Ben", "reader")?;
    let cat = colleague(&sandbox, &ann, "Cat", "admin")?;
    let (old, new) = (id_of(&ann)?, ann.field("move d --yes", "dossier")?);
    ben.receive(&new, &ann)?;
    let record = |id, name| ben.home().join(format!("records/{id}.{name}.record"));
    let mut files = vec![log_of(&ben, &old)?, record(&old, "summary")];
    files.extend(with_footings.then(|| record(&new, "heeded-footings")));
    let keep = |path| anyhow::Ok((path, fs::read(path)?, fs::metadata(path)?.modified()?));
    let kept = files.iter().map(keep).collect::<Result<Vec<_>>>()?;
    cat.run("revoke d Mal --yes")?;
    ben.receive(&old, &cat)?;
    ben.run(&format!("status {new}"))?;
    for (path, bytes, modified) in kept {
        fs::write(path, bytes)?;
        fs::File::options().write(true).open(path)?.set_modified(modified)?;
    }
    // No `status` may come first, since that loads the old dossier for its alerts.
    ben.run(&format!("cat {new} notes"))?;
    ben.up()?;
    assert!(!gets(&mal, &ben, &new, "tide")?);
    Ok(())
}

#[test]
fn an_unreadable_old_dossier_that_removed_nobody_who_came_along_stops_nothing() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let ben = colleague(&sandbox, &ann, "Ben", "editor")?;
    colleague(&sandbox, &ann, "Mal", "editor")?;
    ann.run("revoke d Mal --yes")?;
    let (log, new) = (log_of(&ann, &id_of(&ann)?)?, ann.field("move d", "dossier")?);
    fs::remove_file(&log).and_then(|()| fs::create_dir(&log))?;
    ann.up()?;
    assert!(gets(&ben, &ann, &new, "tide")?);
    Ok(())
}

#[test]
fn a_link_from_before_a_move_is_named_until_it_is_replaced() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    ann.run("invite d --role editor --name Cat")?;
    assert!(ann.run("move d --yes")?.contains("a new link for Cat"));
    assert!(ann.run("requests d")?.contains("The link for Cat was made before the move"));
    ann.run("invite d --role editor --name Cat")?;
    assert!(!ann.run("requests d")?.contains("before the move"));
    Ok(())
}

#[test]
fn late_work_is_copied_again_whenever_its_formatting_changes_and_only_then() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let ben = colleague(&sandbox, &ann, "Ben", "editor")?;
    let (old, new) = (id_of(&ann)?, ann.field("move d", "dossier")?);
    ben.run("edit d notes --at 8 --insert ' turns'")?;
    for struck in [10..15, 1..4] {
        write_unchecked(&sandbox, &ben, |dossier, signer| {
            let span = Span { attribute: Attribute::STRIKE, slots: struck.clone(), value: 0 };
            let spans = Spans { values: vec!["1".into()], spans: vec![span] };
            let root = dossier.now().documents()[0].root;
            let mut author = dossier.author(signer, 0);
            author.format(root, &[], &spans)?;
            author.seal()?.commit();
            Ok(())
        })?;
        ann.receive(&old, &ben)?;
        assert!(ann.run(&format!("move {new} --copy-missed"))?.contains("Copied"), "{struck:?}");
        assert!(ann.run(&format!("move {new} --copy-missed"))?.contains("Nothing is left"));
    }
    Ok(())
}

#[test]
fn an_unreadable_dossier_between_two_moves_stops_only_what_its_bars_would() -> Result<()> {
    for is_mal_removed in [false, true] {
        let sandbox = Sandbox::new()?;
        let mut ann = founder(&sandbox)?;
        let ben = colleague(&sandbox, &ann, "Ben", "editor")?;
        let (mal, first) = (colleague(&sandbox, &ann, "Mal", "editor")?, id_of(&ann)?);
        let log = log_of(&ann, &ann.field("move d", "dossier")?)?;
        let third = ann.field("move d", "dossier")?;
        fs::remove_file(&log).and_then(|()| fs::create_dir(&log))?;
        if is_mal_removed {
            ann.run(&format!("revoke {first} Mal --yes"))?;
        }
        ann.up()?;
        assert!(gets_news(&ben, &ann, &third)?, "Ben gets nothing");
        assert_eq!(gets_news(&mal, &ann, &third)?, !is_mal_removed);
    }
    Ok(())
}

#[test]
fn a_move_from_a_restored_home_waits_until_the_old_dossier_has_listened() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    let mut ben = colleague(&sandbox, &ann, "Ben", "editor")?;
    let (old, backup) = (id_of(&ann)?, sandbox.path().join("backup"));
    assert!(
        std::process::Command::new("cp").arg("-a").arg(ann.home()).arg(&backup).status()?.success()
    );
    ann.run("revoke d Mal --yes")?;
    ben.receive("d", &ann)?;
    fs::remove_dir_all(ann.home()).and_then(|()| fs::rename(&backup, ann.home()))?;

    let new = ann.field("move d", "dossier")?;
    ann.up()?;
    assert!(!gets(&mal, &ann, &new, "tide")?);
    ben.up()?;
    ann.sync(&old, &ben)?;
    assert!(gets(&ben, &ann, &new, "tide")? && !gets(&mal, &ann, &new, "tide")?);
    Ok(())
}
