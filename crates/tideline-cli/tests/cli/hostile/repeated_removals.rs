//! To repeat a removal that is lost, or of which only word has come, shows its subject nothing new.

use anyhow::Result;
use tideline_harness::{Laptop, Sandbox};
use tideline_sync::Message;

use super::{
    intruder::Intruder,
    kept_notices::{lose_all_but_proofs, lose_word},
};
use crate::{colleague, founder, reads_news_at};

/// Ann has removed Eve, and then the admin Sam. Bob has lost Sam's removal, has accepted that, and has
/// written a secret. The admin Cat and the reader Ed never heard of it. Gives Bob, Sam, Cat, Eve and Ed.
fn after_a_loss(sandbox: &Sandbox) -> Result<[Laptop<'_>; 5]> {
    after_losing(sandbox, |sandbox, before, ann, bob| {
        lose_word(sandbox, before, ann, bob)?;
        bob.run("accept-loss d --yes").map(drop)
    })
}

/// The same, where `lose` says what becomes of his word of it.
fn after_losing(
    sandbox: &Sandbox,
    lose: fn(&Sandbox, &Intruder, &Laptop, &mut Laptop) -> Result<()>,
) -> Result<[Laptop<'_>; 5]> {
    let ann = founder(sandbox)?;
    let sam = colleague(sandbox, &ann, "Sam", "admin")?;
    let cat = colleague(sandbox, &ann, "Cat", "admin")?;
    let eve = colleague(sandbox, &ann, "Eve", "editor")?;
    let ed = colleague(sandbox, &ann, "Ed", "reader")?;
    let mut bob = colleague(sandbox, &ann, "Bob", "editor")?;
    ann.run("revoke d Eve --yes")?;
    [&bob, &sam, &cat, &ed].iter().try_for_each(|it| it.receive("d", &ann))?;
    let before = Intruder::on(sandbox, &ann)?;
    ann.run("revoke d Sam --yes")?;
    lose(sandbox, &before, &ann, &mut bob)?;
    if !bob.json("status d")?["damage"].is_null() {
        bob.run("accept-loss d --yes")?;
    }
    bob.run("edit d notes --at 0 --insert SECRET")?;
    Ok([bob, sam, cat, eve, ed])
}

/// Whether `reader` gets the secret from `holder`, before or after that is restarted.
fn reads_the_secret(reader: &Laptop, holder: &mut Laptop) -> Result<bool> {
    for _ in 0..2 {
        holder.up_with(|command| command.arg("--manual"))?;
        _ = reader.sync("d", holder);
        holder.down()?;
    }
    Ok(reader.run("cat d notes")?.contains("SECRET"))
}

#[test]
fn a_colleague_who_removes_or_demotes_a_barred_person_earns_them_no_text() -> Result<()> {
    for is_demotion in [false, true] {
        let sandbox = Sandbox::new()?;
        let [mut bob, sam, cat, ..] = after_a_loss(&sandbox)?;
        cat.receive("d", &bob)?;
        cat.run(&match is_demotion {
            true => format!("grant d {} --role reader --yes", sam.key),
            false => format!("revoke d {} --yes", sam.key),
        })?;
        bob.receive("d", &cat)?;
        assert!(!reads_the_secret(&sam, &mut bob)?);
        if !is_demotion {
            cat.run(&format!("grant d {} --role reader --yes", sam.key))?;
            bob.receive("d", &cat)?;
            assert!(reads_the_secret(&sam, &mut bob)?, "he is a member again");
        }
    }
    Ok(())
}

/// Once Cat holds the proof, a role that she gives him is a readmission, so her demotion comes before that.
#[test]
fn nor_does_she_where_the_proof_of_the_removal_is_left() -> Result<()> {
    for is_demotion in [false, true] {
        let sandbox = Sandbox::new()?;
        let [mut bob, sam, mut cat, ..] = after_losing(&sandbox, lose_all_but_proofs)?;
        if is_demotion {
            cat.run(&format!("grant d {} --role reader --yes", sam.key))?;
        }
        cat.receive("d", &bob)?;
        assert!(cat.run("cat d notes")?.contains("SECRET") && !reads_the_secret(&sam, &mut cat)?);
        cat.run(&format!("revoke d {} --yes", sam.key))?;
        bob.receive("d", &cat)?;
        assert!(!reads_the_secret(&sam, &mut bob)? && !reads_the_secret(&sam, &mut cat)?);
    }
    Ok(())
}

#[test]
fn nor_does_one_who_removes_someone_whom_he_has_let_back_in() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [mut bob, sam, cat, eve, _] = after_a_loss(&sandbox)?;
    sam.run(&format!("grant d {} --role editor --yes", eve.key))?;
    [&sam, &bob].iter().try_for_each(|it| cat.receive("d", it))?;
    cat.run(&format!("revoke d {} --yes", eve.key))?;
    bob.receive("d", &cat)?;
    assert!(!reads_the_secret(&eve, &mut bob)?);
    Ok(())
}

#[test]
fn nor_someone_whom_his_promotee_has_let_back_in() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [mut bob, sam, cat, eve, ed] = after_a_loss(&sandbox)?;
    sam.run(&format!("grant d {} --role admin --yes", ed.key))?;
    ed.receive("d", &sam)?;
    ed.run(&format!("grant d {} --role editor --yes", eve.key))?;
    [&ed, &bob].iter().try_for_each(|it| cat.receive("d", it))?;
    cat.run(&format!("revoke d {} --yes", eve.key))?;
    bob.receive("d", &cat)?;
    assert!(!reads_the_secret(&eve, &mut bob)?);
    Ok(())
}

/// The keys are let in one by another. Bob first hears of them together with their removal, and perhaps
/// with a repetition of Sam's.
#[test]
fn nor_a_new_key_that_his_promotee_has_let_in() -> Result<()> {
    for is_repeated in [false, true] {
        let sandbox = Sandbox::new()?;
        let [mut bob, sam, cat, _, ed] = after_a_loss(&sandbox)?;
        sam.run(&format!("grant d {} --role admin --yes", ed.key))?;
        ed.receive("d", &sam)?;
        let first = colleague(&sandbox, &ed, "First", "admin")?;
        let second = colleague(&sandbox, &first, "Second", "editor")?;
        [&first, &bob].iter().try_for_each(|it| cat.receive("d", it))?;
        for who in [&second, &first].into_iter().chain(is_repeated.then_some(&sam)) {
            cat.run(&format!("revoke d {} --yes", who.key))?;
        }
        bob.receive("d", &cat)?;
        assert!(!reads_the_secret(&first, &mut bob)? && !reads_the_secret(&second, &mut bob)?);
    }
    Ok(())
}

#[test]
fn repeating_a_lost_removal_removes_the_key_that_its_subject_has_let_in_since() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let mut bob = colleague(&sandbox, &ann, "Bob", "admin")?;
    let sam = colleague(&sandbox, &ann, "Sam", "admin")?;
    let ivy = colleague(&sandbox, &sam, "Ivy", "editor")?;
    [&ann, &bob].iter().try_for_each(|it| it.receive("d", &sam))?;
    let before = Intruder::on(&sandbox, &ann)?;
    ann.run("revoke d Sam --yes")?;
    lose_word(&sandbox, &before, &ann, &mut bob)?;
    let puppet = colleague(&sandbox, &sam, "Puppet", "reader")?;
    bob.receive("d", &sam)?;
    bob.run("revoke d Sam --yes --despite-damage")?;
    bob.run("edit d notes --at 0 --insert SECRET")?;
    assert!(!reads_the_secret(&puppet, &mut bob)? && reads_the_secret(&ivy, &mut bob)?);
    Ok(())
}

#[test]
fn but_someone_whom_he_had_let_in_before_is_sent_the_past_of_her_removal() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let sam = colleague(&sandbox, &ann, "Sam", "admin")?;
    let cat = colleague(&sandbox, &ann, "Cat", "admin")?;
    let ivy = colleague(&sandbox, &sam, "Ivy", "editor")?;
    ann.receive("d", &sam)?;
    let mut bob = colleague(&sandbox, &ann, "Bob", "editor")?;
    let before = Intruder::on(&sandbox, &ann)?;
    ann.run("revoke d Sam --yes")?;
    lose_word(&sandbox, &before, &ann, &mut bob)?;
    bob.run("accept-loss d --yes")?;
    bob.run("edit d notes --at 0 --insert SECRET")?;
    cat.receive("d", &bob)?;
    cat.run(&format!("revoke d {} --yes", ivy.key))?;
    bob.receive("d", &cat)?;
    assert!(reads_the_secret(&ivy, &mut bob)?);
    Ok(())
}

#[test]
fn a_reader_whom_only_he_has_promoted_cannot_lift_his_bar() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [mut bob, sam, cat, _, ed] = after_a_loss(&sandbox)?;
    sam.run(&format!("grant d {} --role admin --yes", ed.key))?;
    ed.receive("d", &sam)?;
    ed.run(&format!("revoke d {} --yes", sam.key))?;
    bob.receive("d", &ed)?;
    ed.run(&format!("grant d {} --role admin --yes", sam.key))?;
    bob.receive("d", &ed)?;
    assert!(!reads_the_secret(&sam, &mut bob)?);
    bob.up()?;
    assert!(reads_news_at(&cat, &bob)?);
    Ok(())
}

#[test]
fn repeating_a_removal_that_is_known_by_notice_earns_nothing_by_an_unseen_readmission() -> Result<()>
{
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let eve = colleague(&sandbox, &ann, "Eve", "editor")?;
    let bob = colleague(&sandbox, &ann, "Bob", "admin")?;
    let cat = colleague(&sandbox, &ann, "Cat", "admin")?;
    let before = Intruder::on(&sandbox, &cat)?;
    cat.run(&format!("revoke d {} --yes", eve.key))?;
    let word = Intruder::on(&sandbox, &cat)?.notices_since(before.dossier.graph().ledger().len());
    ann.up_with(|command| command.arg("--manual"))?;
    before.client(&ann)?.tell(&Message::Notices(word))?;
    ann.down()?;
    bob.receive("d", &cat)?;
    bob.run(&format!("grant d {} --role editor --yes", eve.key))?;
    ann.run("edit d notes --at 0 --insert SECRET")?;
    ann.run(&format!("revoke d {} --yes", eve.key))?;
    ann.receive("d", &bob)?;
    assert!(!reads_the_secret(&eve, &mut ann)?);
    Ok(())
}
