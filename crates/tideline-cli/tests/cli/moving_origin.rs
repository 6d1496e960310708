//! What the new dossier makes of that which happens in the old one, and misses the move.

use std::fs;

use anyhow::Result;
use tideline_core::{Dossier, Founding, Setting, Signer};
use tideline_harness::{Laptop, Sandbox};

use crate::{
    colleague, copy_of, founder,
    moving_steps::{concerns, gets_news, hand_over, id_of, record_of, set, set_unchecked, sign},
    refusal,
};

#[test]
fn a_removal_that_missed_the_move_bars_its_subject_until_it_is_waived_or_repeated() -> Result<()> {
    for is_running in [false, true] {
        let sandbox = Sandbox::new()?;
        let mut ann = founder(&sandbox)?;
        let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
        let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
        let old = id_of(&ann)?;
        ben.run("revoke d Mal --yes")?;
        let new = ann.field("move d --yes", "dossier")?;
        if is_running {
            ann.up()?;
            assert!(gets_news(&mal, &ann, &new)?);
        }
        ann.receive(&old, &ben)?;
        if !is_running {
            ann.up()?;
        }
        assert!(!gets_news(&mal, &ann, &new)?);
        ann.run("move d --dismiss")?;
        assert_eq!(concerns(&ann, &new)?, ["barred"]);

        ann.run(if is_running { "move d --waive Mal" } else { "revoke d Mal --yes" })?;
        assert!(concerns(&ann, &new)?.is_empty());
        assert_eq!(gets_news(&mal, &ann, &new)?, is_running);
    }
    Ok(())
}

/// The grant would follow no edit, so its holder could exclude them all.
#[test]
fn nobody_is_appointed_while_a_member_is_barred() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    colleague(&sandbox, &ann, "Mal", "editor")?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    let old = id_of(&ann)?;
    ben.run("revoke d Mal --yes")?;
    ann.run("move d --yes")?;
    ann.receive(&old, &ben)?;
    let appointment = format!("grant d {} --role admin", Laptop::new(&sandbox, "Eve")?.key);
    let complaint = refusal(&ann, &appointment)?;
    assert!(complaint.contains("while someone is barred"), "{complaint}");
    ann.run("revoke d Mal --yes")?;
    ann.run(&appointment).map(drop)
}

#[test]
fn the_move_of_an_admin_who_was_then_removed_is_followed_only_by_an_override() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let mut mal = colleague(&sandbox, &ann, "Mal", "admin")?;
    let mut ben = colleague(&sandbox, &ann, "Ben", "editor")?;
    let old = id_of(&ann)?;
    mal.receive("d", &ann)?;
    let new = mal.field("move d --trustee Mal", "dossier")?;
    ann.receive(&old, &mal)?;
    ann.run("revoke d Mal --yes")?;
    ben.receive("d", &ann)?;
    mal.up()?;
    ben.up()?;
    _ = ben.sync(&old, &mal);
    assert!(ben.json("status d")?["moved"].is_null());
    assert_eq!(concerns(&ben, &old)?, ["doubtful_move"]);
    assert!(refusal(&ben, "follow d --yes")?.contains("no longer an admin"));
    assert!(ben.json("follow d").is_err());
    assert!(ben.json("edit d notes --at 0 --insert x")?["caveat"].is_null());

    ben.run(&format!("follow d --yes --despite-doubt {new:.12}"))?;
    assert_eq!(concerns(&ben, &new)?[..2], ["barred", "doubtful_move"]);
    ann.run("move d --yes")?;
    Ok(())
}

#[test]
fn a_removed_mover_reads_nothing_new_from_those_who_followed_nor_does_his_puppet() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let mut ben = colleague(&sandbox, &ann, "Ben", "editor")?;
    let mal = colleague(&sandbox, &ann, "Mal", "admin")?;
    let old = id_of(&ann)?;
    let new = mal.field("move d --yes", "dossier")?;
    let puppet = Laptop::new(&sandbox, "Puppet")?;
    mal.run(&format!("grant d {} --role admin --yes", puppet.key))?;
    ann.run("revoke d Mal --yes")?;
    for dossier in [&old, &new] {
        puppet.receive(dossier, &mal)?;
        ben.receive(dossier, &mal)?;
    }
    for laptop in [&ben, &puppet] {
        laptop.receive(&old, &ann)?;
    }
    assert!(refusal(&puppet, &format!("move {new} --waive Mal"))?.contains("another admin"));
    assert_eq!(concerns(&ben, &old)?, ["doubtful_move"]);
    assert_eq!(concerns(&ben, &new)?, ["barred", "doubtful_move"]);
    ben.up()?;
    assert!(!gets_news(&mal, &ben, &new)? && !gets_news(&puppet, &ben, &new)?);
    assert!(gets_news(&ann, &ben, &new)?);

    // No bar stops a permission operation, even one by someone who is barred.
    mal.run(&format!("revoke {new} {} --yes", puppet.key))?;
    _ = mal.sync(&new, &ben);
    assert!(ben.json(&format!("members {new}"))?["members"][&puppet.key].is_null());
    Ok(())
}

#[test]
fn a_hostile_admin_can_neither_prevent_an_escape_nor_bar_those_who_made_it() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mal = founder(&sandbox)?;
    let mut ben = colleague(&sandbox, &mal, "Ben", "editor")?;
    let mut ann = colleague(&sandbox, &mal, "Anna", "admin")?;
    let old = id_of(&ann)?;
    for laptop in [&mal, &ann] {
        laptop.run(&format!("edit d notes --at 4 --delete 4 --insert {}", &laptop.key[..4]))?;
    }
    colleague(&sandbox, &mal, "Puppet", "admin")?;
    mal.run("move d --yes")?;
    ann.receive(&old, &mal)?;
    assert!(refusal(&ann, "move d --only Ben --yes")?.contains("--despite-earlier-move"));
    let new = ann.field("move d --only Ben --despite-earlier-move", "dossier")?;
    assert_eq!(ann.json("members d")?["members"].as_object().map(|it| it.len()), Some(2));

    for who in [&ann.key, &ben.key] {
        mal.run(&format!("revoke {old} {who} --yes"))?;
    }
    for laptop in [&ann, &ben] {
        laptop.receive(&old, &mal)?;
    }
    ann.up()?;
    assert!(gets_news(&ben, &ann, &new)? && !gets_news(&mal, &ann, &new)?);
    assert_eq!(concerns(&ann, &new)?[..2], ["missed_removal", "doubtful_move"]);
    ann.run(&format!("move {new} --dismiss"))?;
    assert!(concerns(&ann, &new)?.is_empty());
    ann.down()?;
    ben.up()?;
    assert!(gets_news(&ann, &ben, &new)?);
    Ok(())
}

#[test]
fn the_loser_of_two_rival_moves_is_told_in_both_dossiers() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    let old = id_of(&ann)?;
    let made = [ann.field("move d --yes", "dossier")?, ben.field("move d --yes", "dossier")?];
    ann.receive(&old, &ben)?;
    ben.receive(&old, &ann)?;
    let winner = ann.json(&format!("status {old}"))?["moved"]["to"].clone();
    for (laptop, new) in [&ann, &ben].into_iter().zip(made) {
        assert_eq!(concerns(laptop, &old)?, ["doubtful_move"]);
        assert_eq!(laptop.run(&format!("status {new}"))?.contains("that move won"), winner != new);
    }
    Ok(())
}

#[test]
fn text_that_was_copied_and_then_excluded_is_quoted_in_the_new_dossier() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    let old = id_of(&ann)?;
    ben.run("revoke d Mal --yes")?;
    mal.run("edit d notes --at 0 --insert 'We admit the fraud.'")?;
    ann.receive("d", &mal)?;
    let new = ann.field("move d --yes", "dossier")?;
    ann.receive(&old, &ben)?;
    assert_eq!(concerns(&ann, &new)?, ["barred", "withdrawn_work"]);
    for dossier in [old, new] {
        assert!(ann.run(&format!("status {dossier}"))?.contains("“We admit the fraud.”"));
    }
    Ok(())
}

#[test]
fn work_that_missed_the_move_is_listed_in_the_new_dossier_and_copied_across_once() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    ann.run("edit d other --at 0 --insert Untouched")?;
    let ben = colleague(&sandbox, &ann, "Ben", "editor")?;
    let old = id_of(&ann)?;
    fs::write(sandbox.path().join("scan"), "scanned")?;
    ben.run("edit d notes --at 8 --insert ' turns'")?;
    ben.run("attach d scan")?;
    let new = ann.field("move d --yes", "dossier")?;
    ben.receive(&old, &ann)?;
    ben.receive(&new, &ann)?;
    assert_eq!(concerns(&ben, &new)?, ["work_left_behind"]);

    let copied = ben.json("move d --copy-missed")?["copied"].clone();
    assert_eq!(copied, serde_json::json!(["notes (missed the move)", "scan"]));
    assert_eq!(ben.run("cat d 'notes (missed the move)'")?, "The tide turns");
    ben.run("fetch d scan fetched")?;
    assert!(ben.run("move d --copy-missed")?.contains("Nothing is left"));
    Ok(())
}

#[test]
fn an_admin_who_was_left_out_cannot_lift_a_bar_from_the_old_dossier() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    let mal = colleague(&sandbox, &ann, "Mal", "admin")?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    let old = id_of(&ann)?;
    let new = ann.field("move d --without Mal", "dossier")?;
    ben.run("revoke d Dee --yes")?;
    mal.receive(&old, &ben)?;
    mal.run(&format!("grant d {} --role editor --yes", dee.key))?;
    ann.receive(&old, &mal)?;
    assert_eq!(ann.json(&format!("members {old}"))?["members"][&dee.key], "editor");
    ann.up()?;
    assert!(!gets_news(&dee, &ann, &new)?);
    Ok(())
}

#[test]
fn a_removal_that_was_undone_before_the_move_bars_nobody() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    ann.run("revoke d Dee --yes")?;
    let mal = colleague(&sandbox, &ann, "Mal", "admin")?;
    mal.run(&format!("grant d {} --role editor --yes", dee.key))?;
    ann.receive("d", &mal)?;
    let old = id_of(&ann)?;
    let new = ann.field("move d --without Mal", "dossier")?;
    assert!(concerns(&ann, &new)?.is_empty());
    mal.run("revoke d Dee --yes")?;
    ann.receive(&old, &mal)?;
    assert_eq!(concerns(&ann, &new)?, ["missed_removal"]);
    Ok(())
}

#[test]
fn a_bar_outlasts_a_second_move() -> Result<()> {
    for is_known_by_then in [false, true] {
        let sandbox = Sandbox::new()?;
        let mut ann = founder(&sandbox)?;
        let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
        let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
        let first = id_of(&ann)?;
        ben.run("revoke d Mal --yes")?;
        ann.run("move d --yes")?;
        if is_known_by_then {
            ann.receive(&first, &ben)?;
        }
        let third = ann.field("move d --yes", "dossier")?;
        ann.up()?;
        ann.receive(&first, &ben)?;
        assert!(!gets_news(&mal, &ann, &third)?);
        assert_eq!(concerns(&ann, &third)?.is_empty(), is_known_by_then);
    }
    Ok(())
}

#[test]
fn an_admin_who_is_left_out_of_a_second_move_bars_nobody_there() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    let mal = colleague(&sandbox, &ann, "Mal", "admin")?;
    let first = id_of(&ann)?;
    ann.run("move d --yes")?;
    mal.run("revoke d Dee --yes")?;
    ann.receive(&first, &mal)?;
    let third = ann.field("move d --without Mal", "dossier")?;
    ann.up()?;
    assert!(gets_news(&dee, &ann, &third)?);
    Ok(())
}

#[test]
fn a_forged_or_replayed_revocation_bars_nobody_whoever_records_it() -> Result<()> {
    for (role, is_forged) in [("editor", true), ("editor", false), ("admin", true)] {
        let sandbox = Sandbox::new()?;
        let mut ann = founder(&sandbox)?;
        let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
        let mal = colleague(&sandbox, &ann, "Mal", role)?;
        // Mal records this removal, which was undone before the move, or one that he forges from it.
        ann.run("revoke d Dee --yes")?;
        ann.run(&format!("grant d {} --role editor --yes", dee.key))?;
        let (old, mut record) = (id_of(&ann)?, record_of(&sandbox, &ann, &dee)?);
        record.permission.prev.take_if(|_| is_forged);

        let new = ann.field("move d --yes", "dossier")?;
        mal.receive(&old, &ann)?;
        mal.receive(&new, &ann)?;
        set_unchecked(&sandbox, &mal, record)?;
        ann.receive(&new, &mal)?;
        let cat = colleague(&sandbox, &ann, "Cat", "editor")?;
        assert!(concerns(&ann, &new)?.is_empty() && concerns(&cat, &new)?.is_empty());
        ann.run("revoke d Mal --yes")?;
        ann.up()?;
        assert!(gets_news(&dee, &ann, &new)? && concerns(&ann, &new)?.is_empty());
    }
    Ok(())
}

#[test]
fn dossiers_that_claim_to_come_from_each_other_do_not_wait_for_each_other() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (mut ann, mal) = (Laptop::new(&sandbox, "Ann")?, Signer::from_seed([7; 32]));
    let found = |salt| {
        let admins = vec![mal.key(), ann.key.parse()?];
        let founding = Founding { salt: [salt; 32], admins, trustees: vec![mal.key()], quorum: 1 };
        anyhow::Ok(Dossier::create(founding, &mal, 0)?)
    };
    let dossiers = [found(0)?, found(1)?];
    let ids = dossiers.each_ref().map(Dossier::id);
    for (mut dossier, other) in dossiers.into_iter().zip(ids.into_iter().rev()) {
        sign(
            &mut dossier,
            &mal,
            [Setting::MovedFrom(other), Setting::MovedTo(Some(other))].map(set),
        )?;
        hand_over(&sandbox, &dossier, &ann)?;
    }
    for is_running in [false, true] {
        if is_running {
            ann.up()?;
        }
        for id in ids {
            ann.run(&format!("edit {id} notes --at 0 --insert x"))?;
            ann.run(&format!("status {id}"))?;
        }
    }
    ann.down()
}

/// Whether Mal, whose removal missed the move, gets through Cat what `writer` then writes. Only the
/// writer has heard of that removal, and Cat has never had the old dossier.
fn is_passed_on_by_a_newcomer(writer: &str) -> Result<bool> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    let old = id_of(&ann)?;
    ben.run("revoke d Mal --yes")?;
    let new = ann.field("move d --yes", "dossier")?;
    let mut cat = colleague(&sandbox, &ann, "Cat", "admin")?;
    dee.receive(&new, &ann)?;
    let writer = if writer == "Dee" { &dee } else { &ann };
    writer.receive(&old, &ben)?;
    writer.run(&format!("edit {new} notes --at 0 --insert Secret"))?;
    cat.receive(&new, writer)?;
    cat.up()?;
    gets_news(&mal, &cat, &new)?;
    if mal.run(&format!("cat {new} notes")).is_ok_and(|text| text.contains("Secret")) {
        return Ok(true);
    }
    assert_eq!(concerns(&cat, &new)?, ["barred"]);
    cat.run("move d --waive Mal")?;
    assert!(gets_news(&mal, &cat, &new)?);
    Ok(false)
}

#[test]
fn a_bar_holds_at_a_colleague_who_has_only_the_new_dossier() -> Result<()> {
    assert!(!is_passed_on_by_a_newcomer("Ann")?, "Mal read new text through a colleague");
    Ok(())
}

#[test]
fn a_bar_of_which_only_an_editor_knows_holds_at_a_colleague() -> Result<()> {
    assert!(!is_passed_on_by_a_newcomer("Dee")?, "Mal read an editor's text through a colleague");
    Ok(())
}

#[test]
fn a_bar_from_two_moves_back_of_which_only_an_editor_knows_holds_at_a_colleague() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    let first = id_of(&ann)?;
    ben.run("revoke d Mal --yes")?;
    let [second, third] = [ann.field("move d", "dossier")?, ann.field("move d", "dossier")?];
    for (dossier, source) in [(&second, &ann), (&third, &ann), (&first, &ben)] {
        dee.receive(dossier, source)?;
    }
    dee.run(&format!("edit {third} notes --at 0 --insert Secret"))?;
    ann.receive(&third, &dee)?;
    ann.up()?;
    assert!(!gets_news(&mal, &ann, &third)?, "Mal read an editor's text through a colleague");
    assert!(gets_news(&dee, &ann, &third)?);
    Ok(())
}

#[test]
fn someone_whose_grant_falls_by_a_removal_that_missed_the_move_is_barred_too() -> Result<()> {
    for mover in ["Mal", "Ben"] {
        let sandbox = Sandbox::new()?;
        let ann = founder(&sandbox)?;
        let mal = colleague(&sandbox, &ann, "Mal", "admin")?;
        let mut ben = colleague(&sandbox, &ann, "Ben", "admin")?;
        let old = id_of(&ann)?;
        mal.receive("d", &ann)?;
        ann.run("revoke d Mal --yes")?;
        let puppet = colleague(&sandbox, &mal, "Puppet", "admin")?;
        ben.receive("d", &mal)?;
        let mover = if mover == "Mal" { &mal } else { &ben };
        let new = mover.field("move d --yes", "dossier")?;
        for dossier in [&old, &new] {
            ben.receive(dossier, mover)?;
        }
        ben.receive(&old, &ann)?;
        ben.up()?;
        assert!(!gets_news(&puppet, &ben, &new)? && gets_news(&ann, &ben, &new)?);
        ben.run(&format!("move {new} --waive Puppet"))?;
        assert!(gets_news(&puppet, &ben, &new)? && !gets_news(&mal, &ben, &new)?);
    }
    Ok(())
}

/// Ann, an admin; Ben, an editor; Mal, whose removal by Ann has missed his own move; and the ids of
/// the two dossiers. Only Ann and Ben know of the removal.
fn with_a_barred_mover(sandbox: &Sandbox) -> Result<([Laptop<'_>; 3], [String; 2])> {
    let ann = founder(sandbox)?;
    let ben = colleague(sandbox, &ann, "Ben", "editor")?;
    let mal = colleague(sandbox, &ann, "Mal", "admin")?;
    let ids = [id_of(&ann)?, mal.field("move d --yes", "dossier")?];
    ann.run("revoke d Mal --yes")?;
    ids.iter().try_for_each(|it| ben.receive(it, &mal))?;
    ben.receive(&ids[0], &ann)?;
    Ok(([ann, ben, mal], ids))
}

#[test]
fn a_barred_mover_and_his_puppet_cannot_lift_their_bars_by_removing_each_other() -> Result<()> {
    for is_waived_first in [false, true] {
        let sandbox = Sandbox::new()?;
        let ([ann, mut ben, mal], [old, new]) = with_a_barred_mover(&sandbox)?;
        let puppet = colleague(&sandbox, &mal, "Puppet", "admin")?;
        if is_waived_first {
            let removed = copy_of(&sandbox, &ann)?;
            let ledger = removed.graph().ledger();
            let who = mal.key.parse()?;
            let waiver = Setting::Waived(who, ledger.id(ledger.revocations_of(who)[0]));
            set_unchecked(&sandbox, &puppet, waiver)?;
            mal.receive(&new, &puppet)?;
        }
        let (stays, leaves) = if is_waived_first { (&mal, &puppet) } else { (&puppet, &mal) };
        stays.run(&format!("revoke {new} {} --yes", leaves.key))?;
        ben.receive(&new, stays)?;
        ben.up()?;
        assert!(!gets_news(stays, &ben, &new)?);
        assert_eq!(concerns(&ben, &new)?, ["barred", "doubtful_move"]);

        for dossier in [&old, &new] {
            ann.receive(dossier, &ben)?;
        }
        ann.run(&format!("revoke {new} {} --yes", stays.key))?;
        assert_eq!(concerns(&ann, &new)?, ["doubtful_move"]);
    }
    Ok(())
}

/// No peer can tell this mover from one who escapes from a hostile admin, whom she brought along.
#[test]
fn a_mover_who_removes_her_remover_from_the_new_dossier_is_served_again_under_an_alert()
-> Result<()> {
    let sandbox = Sandbox::new()?;
    let ([remover, mut ben, mover], [_, new]) = with_a_barred_mover(&sandbox)?;
    ben.run(&format!("move {new} --dismiss"))?;
    ben.up()?;
    assert!(!gets_news(&mover, &ben, &new)?);
    mover.run(&format!("revoke {new} {} --yes", remover.key))?;
    _ = mover.sync(&new, &ben);
    assert!(gets_news(&mover, &ben, &new)? && !gets_news(&remover, &ben, &new)?);
    assert_eq!(concerns(&ben, &new)?, ["missed_removal"]);
    Ok(())
}

#[test]
fn a_hostile_quorum_bars_nobody_who_escaped_from_it() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [mal, max, mut ann] = crate::trustees::trustees(&sandbox, ["Mal", "Max", "Ann"])?;
    let ben = colleague(&sandbox, &ann, "Ben", "editor")?;
    let (old, new) = (id_of(&ann)?, ann.field("move d --only Ben", "dossier")?);
    mal.receive(&old, &ann)?;
    for who in [&ann.key, &ben.key] {
        mal.run(&format!("revoke {old} {who} --yes"))?;
    }
    for trustee in [&mal, &max] {
        trustee.run("confirm d Ann --yes")?;
        crate::trustees::share(&[&mal, &max])?;
    }
    for laptop in [&ann, &ben] {
        laptop.receive(&old, &max)?;
    }
    assert_eq!(ann.json(&format!("members {old}"))?["removed"][&ann.key], "final");
    ann.up()?;
    assert!(gets_news(&ben, &ann, &new)? && !gets_news(&max, &ann, &new)?);
    assert!(!concerns(&ben, &new)?.contains(&"barred".into()));
    Ok(())
}

#[test]
fn someone_who_is_barred_is_sent_no_exhibit() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ([_, mut ben, mut mal], [_, new]) = with_a_barred_mover(&sandbox)?;
    fs::write(sandbox.path().join("scan"), "scanned")?;
    ben.run(&format!("attach {new} scan"))?;
    mal.receive(&new, &ben)?;
    ben.up()?;
    mal.up()?;
    _ = mal.sync(&new, &ben);
    assert!(refusal(&mal, &format!("fetch {new} scan copy"))?.contains("nobody who holds"));
    Ok(())
}

#[test]
fn work_that_missed_the_first_of_two_moves_is_listed_in_the_last_dossier() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let ben = colleague(&sandbox, &ann, "Ben", "editor")?;
    let first = id_of(&ann)?;
    ben.run("edit d notes --at 8 --insert ' turns'")?;
    let [second, third] = [ann.field("move d", "dossier")?, ann.field("move d", "dossier")?];
    ann.receive(&first, &ben)?;
    assert!(ann.run(&format!("status {third}"))?.contains("“ turns”"));
    for dossier in [&second, &third] {
        ann.run(&format!("move {dossier} --copy-missed"))?;
    }
    assert_eq!(ann.run("cat d 'notes (missed the move) (missed the move)'")?, "The tide turns");
    ann.run("move d --dismiss")?;
    assert!(concerns(&ann, &third)?.is_empty());
    Ok(())
}
