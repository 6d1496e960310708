//! Small packs that once took gigabytes or minutes are refused, or cost about what they weigh.

use std::thread;

use anyhow::{Context, Result};
use tideline_api::Excluded;
use tideline_core::{
    After, Anchor, Deed, Edit, Links, Op, Role, Setting,
    limits::{CLAIMS, LINKS, PACK_WORK},
};
use tideline_core_tests::handwritten::Handwritten;
use tideline_harness::{Laptop, Memory, Sandbox};
use tideline_lab::hostile_client::Answer;
use tideline_sync::{Decline, limits::ALLOWANCE_BYTES};

use super::intruder::{Intruder, idle_revocation, is_beyond_quota};
use crate::{colleague, count, founder, import};

/// Several times what these tests take, and a fraction of what the defects took.
const MOST_MEMORY_BYTES: u64 = 300 << 20;

fn assert_little_memory(laptop: &Laptop) -> Result<()> {
    let peak_bytes = Memory::of(laptop.process()?.id()).context("the peer has died")?.peak_bytes;
    assert!(peak_bytes < MOST_MEMORY_BYTES, "{} took {peak_bytes} bytes", laptop.name);
    Ok(())
}

/// Gives Mal a role and a copy, and then removes him. Ann's peer is left running.
fn removed(sandbox: &Sandbox, ann: &mut Laptop, role: &str) -> Result<Intruder> {
    let mal = colleague(sandbox, ann, "Mal", role)?;
    ann.run(&format!("revoke d {} --yes", mal.key))?;
    ann.up()?;
    Intruder::on(sandbox, &mal)
}

/// Has the intruder type one letter at an end of the first document, and `count` more that are each
/// between two of its characters. Returns the first of those edits, and the last.
fn scatter_keystrokes(intruder: &mut Intruder, count: usize) -> Result<(Op, Op)> {
    let me = intruder.key();
    let chars = Vec::from_iter(intruder.dossier.now().shown_chars(intruder.start.char).flatten());
    let first = intruder.begin_typing(me, 1)?;
    let last = intruder.write(|draft| {
        chars[1..=count].iter().try_fold(first, |prev, &char| {
            Ok(draft.type_text(Links::following(me, prev), Anchor::before(char), "x")?)
        })
    })?;
    Ok((first, last))
}

/// Lists the excluded work on a running peer while its user types.
fn list_excluded_while_typing(laptop: &Laptop) -> Result<Excluded> {
    let api = laptop.process()?.api();
    thread::scope(|scope| {
        let listing = scope.spawn(|| api.get("/dossiers/d/excluded"));
        laptop.run("edit d notes --at 0 --insert !")?;
        listing.join().expect("the request panicked")
    })
}

/// Ann, with 50,000 characters in `notes`.
fn founder_with_a_story(sandbox: &Sandbox) -> Result<Laptop<'_>> {
    let ann = founder(sandbox)?;
    import(sandbox, &ann, "notes", 50_000)?;
    Ok(ann)
}

#[test]
fn a_removed_readers_unsigned_packs_leave_nothing_and_saving_goes_on() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let intruder = removed(&sandbox, &mut ann, "reader")?;
    let (graph, mut pack) = (intruder.dossier.graph(), Handwritten::default());
    let (document, _) = graph.origin(intruder.start.char);
    for letter in ('\u{4e00}'..).take(2500) {
        let lane = pack.lane_at(graph.name(document));
        pack.type_text(lane, (lane, 0), &letter.to_string());
    }
    let pack = pack.encode(PACK_WORK, &[]);

    let (mut client, before) = (intruder.client(&ann)?, count(&ann, "operations")?);
    for _ in 0..20 {
        // A removed person is never told why a pack was dropped.
        assert_eq!(client.offer(&pack)?, Answer::Read);
        ann.run("edit d notes --at 0 --insert !")?;
    }
    assert_eq!(count(&ann, "operations")?, before + 20);
    assert_little_memory(&ann)
}

#[test]
fn forks_that_each_inherit_thousands_of_claims_take_little_memory() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mal = colleague(&sandbox, &ann, "Mal", "admin")?;
    ann.up()?;
    let mut intruder = Intruder::on(&sandbox, &mal)?;
    let (me, start) = (intruder.key(), intruder.start);
    let mut last = intruder.begin_typing(me, 1)?;
    let mut grants = intruder.sign_deeds(vec![Deed::Grant(me, Role::Editor); 3500])?;
    grants.sort_by_key(|&grant| intruder.dossier.graph().id(grant));
    for claims in grants.chunks(CLAIMS) {
        let links = Links { claims, ..Links::following(me, last) };
        last = intruder.write(|draft| Ok(draft.type_text(links, start, "c")?))?;
    }
    intruder.fork(last, 2000)?;
    assert!(is_beyond_quota(intruder.send(&ann)?));
    assert!((3600..4000).contains(&count(&ann, "operations")?));
    assert_little_memory(&ann)
}

#[test]
fn nobody_but_an_admin_can_have_a_permission_operation_stored() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    ann.up()?;
    for role in ["reader", "editor"] {
        let mut intruder = Intruder::on(&sandbox, &colleague(&sandbox, &ann, role, role)?)?;
        let before = count(&ann, "operations")?;
        intruder.forge_promotion()?;
        intruder.sign_deeds(vec![idle_revocation(); 100])?;
        let (mut client, packs) = (intruder.client(&ann)?, intruder.take_packs());
        assert_eq!(client.offer(&packs[0])?, Answer::HungUp);
        client.offer_all(&packs[1..])?;
        assert_eq!(count(&ann, "operations")?, before);
    }
    Ok(())
}

#[test]
fn a_removed_admins_tangle_of_revocations_stops_at_the_allowance() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mut intruder = removed(&sandbox, &mut ann, "admin")?;
    let (me, deed) = (intruder.key(), idle_revocation());
    let basis = intruder.sign_deeds(vec![deed.clone(); 100])?;
    let mut last = basis[99];
    for _ in 0..20 {
        last = intruder.write(|draft| {
            (0..50).try_fold(last, |prev, _| Ok(draft.deed(me, Some(prev), &basis, &[], &deed)?))
        })?;
    }
    assert_eq!(intruder.send(&ann)?, Answer::Declined(Decline::Allowance(me)));
    let taken = count(&ann, "operations")?;
    assert!((200..600).contains(&taken), "{taken} operations");
    ann.down()?;
    assert_eq!(count(&ann, "operations")?, taken);
    Ok(())
}

#[test]
fn a_removed_editors_settings_and_scattered_keystrokes_are_listed_in_one_short_answer() -> Result<()>
{
    let sandbox = Sandbox::new()?;
    let mut ann = founder_with_a_story(&sandbox)?;
    crate::link_backlog(&sandbox, &ann)?;
    let mut intruder = removed(&sandbox, &mut ann, "editor")?;
    let (me, (_, last)) = (intruder.key(), scatter_keystrokes(&mut intruder, 48_000)?);
    let setting = Setting::PersonName(me, "M".into());
    intruder.write(|draft| {
        (0..41_000).try_fold((last, None), |(prev, replaces), _| {
            let edit = Edit::Set { setting: setting.clone(), replaces };
            let op = draft.edit(Links::following(me, prev), &edit)?;
            Ok((op, Some(op)))
        })
    })?;
    assert_eq!(intruder.send(&ann)?, Answer::Read);

    let excluded = list_excluded_while_typing(&ann)?;
    assert_eq!(excluded.operations, 89_001);
    assert!(excluded.passages.len() <= 1000 && excluded.others.len() <= 1000);
    assert_little_memory(&ann)
}

#[test]
fn thousands_of_passages_that_an_appointed_admin_excludes_are_each_given_a_reason() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder_with_a_story(&sandbox)?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    let mut bob = colleague(&sandbox, &ann, "Bob", "admin")?;
    bob.up()?;
    let mut intruder = Intruder::on(&sandbox, &mal)?;
    let (first, _) = scatter_keystrokes(&mut intruder, 3000)?;
    assert_eq!(intruder.send(&bob)?, Answer::Read);
    bob.run(&format!("revoke d {} --since {} --yes", mal.key, intruder.dossier.graph().id(first)))?;

    let excluded = list_excluded_while_typing(&bob)?;
    assert_eq!((excluded.operations, excluded.passages.len() + excluded.more), (3001, 3001));
    Ok(())
}

#[test]
fn edits_that_share_thousands_of_links_are_charged_for_what_the_log_prints() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mut intruder = removed(&sandbox, &mut ann, "editor")?;
    let (me, start) = (intruder.key(), intruder.start);
    let mut last = intruder.begin_typing(me, LINKS)?;
    let linked = Vec::from_iter((0..LINKS as u32).map(|back| Op(last.0 - back)));
    for _ in 0..100 {
        let links = Links { after: After::unsalted(&linked), ..Links::following(me, last) };
        last = intruder.write(|draft| Ok(draft.type_text(links, start, "a")?))?;
    }
    assert_eq!(intruder.send(&ann)?, Answer::Declined(Decline::Allowance(me)));
    assert!(count(&ann, "excluded")? > LINKS as u64 + 10);
    assert!((ann.run("log d")?.len() as u64) < 2 * ALLOWANCE_BYTES);
    assert_little_memory(&ann)
}
