//! A removal whose block is lost is still known by its proof, which binds every colleague.

use std::fs;

use anyhow::Result;
use tideline_harness::{Laptop, Sandbox};

use crate::{
    colleague,
    damage::{ruin, ruin_block_alone},
    founder, reads_news_at, standing,
};

/// Deletes the records whose names contain `part`.
fn lose(laptop: &Laptop, part: &str) -> Result<()> {
    let files = fs::read_dir(laptop.home().join("records"))?.flatten().map(|file| file.path());
    Ok(files.filter(|it| it.to_string_lossy().contains(part)).try_for_each(fs::remove_file)?)
}

/// Leaves only the bars to answer for a removal whose block or notice is lost too.
pub fn lose_proofs(laptop: &Laptop) -> Result<()> {
    lose(laptop, ".proofs")
}

/// Leaves only the signed word of a removal whose block is lost too, and nothing from which it could be applied again.
pub fn lose_spares(laptop: &Laptop) -> Result<()> {
    lose(laptop, ".proofs.")
}

#[test]
fn new_work_reaches_colleagues_with_the_proof_and_an_admin_settles_it_unmended() -> Result<()> {
    for lost_copy in [".nothing.", ".proofs.", ".proofs-copy."] {
        let sandbox = Sandbox::new()?;
        let mut ann = founder(&sandbox)?;
        let eve = colleague(&sandbox, &ann, "Eve", "editor")?;
        let mut bob = colleague(&sandbox, &ann, "Bob", "editor")?;
        ann.run("revoke d Eve --yes")?;
        ruin_block_alone(&ann, 0)?;
        lose(&ann, lost_copy)?;
        ann.run("edit d notes --at 0 --insert 'New. '")?;
        bob.receive("d", &ann)?;
        assert_eq!(bob.run("cat d notes")?, "New. The tide");
        assert_ne!(standing(&bob, &eve)?, "editor");

        ann.run("revoke d Eve --yes")?;
        bob.receive("d", &ann)?;
        assert_eq!([standing(&ann, &eve)?, standing(&bob, &eve)?], ["final"; 2]);
        for holder in [&mut ann, &mut bob] {
            holder.up_with(|command| command.arg("--manual"))?;
            _ = eve.sync("d", holder);
        }
        assert_eq!(eve.run("cat d notes")?, "The tide");
    }
    Ok(())
}

#[test]
fn the_only_copy_of_a_removal_counts_again_after_the_whole_log_is_lost() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let eve = colleague(&sandbox, &ann, "Eve", "editor")?;
    let mut bob = colleague(&sandbox, &ann, "Bob", "editor")?;
    eve.run("edit d notes --at 0 --insert 'Kept. '")?;
    ann.receive("d", &eve)?;
    ann.run("edit d notes --at 0 --insert 'Unsent. '")?;
    ann.run("revoke d Eve --yes")?;
    // Later loads, and later changes of permissions, must not leave it out.
    ann.run("revoke d Bob --yes")?;
    ann.run(&format!("grant d {} --role editor --yes", bob.key))?;
    let id = ann.field("status d", "dossier")?;
    fs::remove_file(ann.home().join(format!("dossiers/{id}.db")))?;

    ann.receive("d", &bob)?;
    bob.receive("d", &ann)?;
    for holder in [&ann, &bob] {
        assert_eq!(standing(holder, &eve)?, "final");
        assert_eq!(holder.run("cat d notes")?, "Unsent. Kept. The tide");
    }
    bob.run("edit d notes --at 0 --insert 'Later. '")?;
    bob.up_with(|command| command.arg("--manual"))?;
    _ = eve.sync("d", &bob);
    assert_eq!(eve.run("cat d notes")?, "Unsent. Kept. The tide");
    Ok(())
}

/// Eve has given her report to Ann alone, and never comes back.
#[test]
fn so_it_does_if_it_follows_a_long_report_that_no_member_holds() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let eve = colleague(&sandbox, &ann, "Eve", "editor")?;
    let bob = colleague(&sandbox, &ann, "Bob", "editor")?;
    let report = String::from_iter((0..8000).map(|nth| format!("Item {nth}. ")));
    eve.run(&format!("edit d notes --at 0 --insert '{report}'"))?;
    ann.receive("d", &eve)?;
    ann.run("revoke d Eve --yes")?;
    let id = ann.field("status d", "dossier")?;
    fs::remove_file(ann.home().join(format!("dossiers/{id}.db")))?;

    ann.receive("d", &bob)?;
    bob.receive("d", &ann)?;
    for holder in [&ann, &bob] {
        assert_eq!(standing(holder, &eve)?, "final");
        assert!(holder.run("cat d notes")? == format!("{report}The tide"));
    }
    Ok(())
}

#[test]
fn a_removal_that_has_fallen_bars_nobody_once_there_is_word_of_all_that_was_lost() -> Result<()> {
    for has_proofs in [true, false] {
        let sandbox = Sandbox::new()?;
        let ann = founder(&sandbox)?;
        let [ben, cat] = ["Ben", "Cat"].map(|name| colleague(&sandbox, &ann, name, "admin"));
        let (ben, cat) = (ben?, cat?);
        let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
        colleague(&sandbox, &ann, "Eve", "editor")?;
        [&ben, &cat].iter().try_for_each(|it| it.receive("d", &ann))?;
        cat.run("revoke d Dee --yes")?;
        ben.run("revoke d Cat --yes")?;
        [&ann, &ben].iter().try_for_each(|it| it.receive("d", &cat))?;
        ann.run("revoke d Eve --yes")?;
        let id = ann.field("status d", "dossier")?;
        fs::remove_file(ann.home().join(format!("dossiers/{id}.db")))?;
        if has_proofs { lose_spares(&ann) } else { lose_proofs(&ann) }?;

        ann.receive("d", &ben)?;
        // Without the proofs, what she has lost may be a vote that upholds Dee's removal.
        let barred = ann.json("status d")?["damage"]["barred"].to_string();
        assert_eq!(barred.contains(&dee.key), !has_proofs, "{barred}");
    }
    Ok(())
}

#[test]
fn a_proof_outlasts_the_whole_log_and_bars_nobody_else() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let eve = colleague(&sandbox, &ann, "Eve", "admin")?;
    let mut cat = colleague(&sandbox, &ann, "Cat", "admin")?;
    let mut bob = colleague(&sandbox, &ann, "Bob", "editor")?;
    cat.receive("d", &ann)?;
    ann.run("revoke d Eve --yes")?;
    bob.receive("d", &ann)?;
    let id = bob.field("status d", "dossier")?;
    fs::remove_file(bob.home().join(format!("dossiers/{id}.db")))?;
    lose(&bob, ".notices").and_then(|()| lose_spares(&bob))?;

    bob.receive("d", &cat)?;
    bob.run("edit d notes --at 0 --insert 'New. '")?;
    bob.up_with(|command| command.arg("--manual"))?;
    _ = cat.sync("d", &bob);
    assert_eq!(cat.run("cat d notes")?, "New. The tide");
    cat.up_with(|command| command.arg("--manual"))?;
    assert!(!reads_news_at(&eve, &bob)? && !reads_news_at(&eve, &cat)?);
    assert_eq!(eve.run("cat d notes")?, "The tide");
    Ok(())
}

#[test]
fn someone_who_is_out_keeps_the_lost_vote_on_her_own_removal() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let eve = colleague(&sandbox, &ann, "Eve", "admin")?;
    let cat = colleague(&sandbox, &ann, "Cat", "admin")?;
    eve.receive("d", &ann)?;
    cat.run("revoke d Eve --yes")?;
    [&ann, &eve].iter().try_for_each(|it| it.receive("d", &cat))?;
    ann.run("confirm d Eve --yes")?;
    eve.receive("d", &ann)?;
    ruin(&eve, 0)?;
    lose(&eve, ".notices")?;
    assert_eq!(eve.json("status d")?["held"], 1);
    assert!(eve.run("contest d --yes --despite-damage").is_err());
    Ok(())
}

#[test]
fn a_move_leaves_behind_someone_of_whose_removal_only_the_proof_is_left() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let eve = colleague(&sandbox, &ann, "Eve", "editor")?;
    ann.run("revoke d Eve --yes")?;
    ruin(&ann, 0)?;
    ann.run("accept-loss d --yes")?;
    ann.run("move d --yes")?;
    assert_eq!(standing(&ann, &eve)?, "unlisted");
    Ok(())
}
