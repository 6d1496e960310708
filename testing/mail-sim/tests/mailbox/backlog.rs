//! What a returning laptop is sent with its first request, and how little else is left for it to read.

use anyhow::{Context, Result};
use tideline_core::Role;
use tideline_mail_sim::{Office, junk, key, seed};
use tideline_mailbox::{
    Backlog, Bookmark, Duty, Forerunners, Outcome, Reply, Sealer, Step, Visit,
    limits::BACKLOG_PARCELS, wire::MailboxId,
};

use crate::noise;

/// Asks for someone's backlog, as a host does before the dossier is loaded.
fn ask(office: &mut Office, name: &str) -> Result<Option<Backlog>> {
    let (saved, reply) = reply_for(office, name)?;
    Ok(Backlog::open(Sealer::new(seed(name), office.dossier), &saved, reply, 0))
}

fn reply_for(office: &mut Office, name: &str) -> Result<(Bookmark, Reply)> {
    let (dossier, person) = (office.dossier, &office.people[name]);
    let saved = Bookmark::decode(&person.mailbox.encode(&person.laptop.replica));
    let mut saved = saved.context("there is no bookmark")?;
    let members = person.laptop.dossier().permissions().roster.members();
    saved.recall_members(&Vec::from_iter(members.map(|(key, _)| key)));
    let request = saved.ask_for_backlog(dossier).context("nothing was ever read")?;
    Ok((saved, office.hub.ask(key(name), &request, office.now_s)))
}

/// Has Ben take what he can of a backlog, of which one more byte comes each time. Gives the texts that he has in turn.
fn texts_while_it_comes(office: &mut Office) -> Result<Vec<String>> {
    let ((saved, reply), mut packs) = (reply_for(office, "ben")?, Forerunners::default());
    let (frame, mut texts) = (reply.encode(), vec![office.text("ben")]);
    for length in 0..=frame.len() {
        packs.open(Sealer::new(seed("ben"), office.dossier), &saved, &frame[..length]);
        while packs.is_ready() {
            let (now_s, ben) = (office.now_s, office.person("ben")?);
            packs.take_next(&mut ben.mailbox, &mut ben.laptop.replica, 0, now_s);
            texts.push(office.text("ben"));
        }
    }
    texts.dedup();
    Ok(texts)
}

/// Has someone collect with a backlog. Gives the bytes that the hub sent besides, unless the backlog was of no use.
fn collect(office: &mut Office, name: &str, backlog: Option<Backlog>) -> Result<Option<usize>> {
    let (mut visit, before) = (Visit::collecting(), office.hub.replied_bytes);
    let person = office.person(name)?;
    let is_taken =
        backlog.is_some_and(|it| visit.begin_with(&mut person.mailbox, &person.laptop.replica, it));
    office.make(name, visit, 0)?;
    Ok(is_taken.then_some(office.hub.replied_bytes - before))
}

fn come_back(office: &mut Office, name: &str) -> Result<Option<usize>> {
    let backlog = ask(office, name)?;
    collect(office, name, backlog)
}

fn office_where_ben_misses(posts: usize) -> Result<Office> {
    let mut office = Office::of_editors(&["ben", "mal"])?;
    office.visits(&["ann", "ben"])?;
    for _ in 0..posts {
        office.write("ann", "An edit. ")?;
        office.visits(&["ann"])?;
    }
    Ok(office)
}

#[test]
fn a_short_backlog_takes_one_request_and_a_long_one_is_not_sent_unasked() -> Result<()> {
    for (posts, besides) in [(BACKLOG_PARCELS, Some(0)), (BACKLOG_PARCELS + 1, None)] {
        let mut office = office_where_ben_misses(posts)?;
        assert_eq!(come_back(&mut office, "ben")?, besides);
        assert_eq!(office.text("ben"), office.text("ann"));
    }
    Ok(())
}

#[test]
fn packs_are_taken_as_they_come_and_the_visit_that_follows_needs_nothing_more() -> Result<()> {
    let mut office = office_where_ben_misses(3)?;
    let texts = texts_while_it_comes(&mut office)?;
    assert_eq!((texts.len(), texts.last()), (4, Some(&office.text("ann"))));
    assert_eq!(come_back(&mut office, "ben")?, Some(0));
    assert!(office.says_all_is_collected("ben"));
    Ok(())
}

#[test]
fn no_pack_is_taken_ahead_of_a_removal_that_its_poster_knew_of() -> Result<()> {
    let people = [("cy", Role::Admin), ("ben", Role::Editor), ("mal", Role::Editor)];
    let mut office = Office::with(&people, 1)?;
    office.visits(&["ann", "ben"])?;
    office.write("cy", "This is not to be had yet. ")?;
    office.remove("cy", "mal").and(office.tell("cy", "ann"))?;
    office.write("ann", "Now that Mal is gone. ")?;
    office.visits(&["ann"])?;
    assert_eq!(texts_while_it_comes(&mut office)?.len(), 1);
    office.tell("ann", "ben")?;
    assert!(texts_while_it_comes(&mut office)?[1].contains("Now that Mal is gone. "));
    Ok(())
}

#[test]
fn no_pack_of_a_former_member_is_taken_ahead() -> Result<()> {
    let mut office = office_where_ben_misses(0)?;
    office.remove("ann", "mal").and(office.hand_over("ann", "ben"))?;
    office.write("mal", "Too late. ")?;
    office.visits(&["mal"])?;
    let end = |office: &Office| office.people["ben"].laptop.dossier().graph().end();
    let before = end(&office);
    texts_while_it_comes(&mut office)?;
    assert_eq!(end(&office), before);
    come_back(&mut office, "ben")?;
    assert!(end(&office) > before);
    Ok(())
}

#[test]
fn a_stranger_is_passed_over_and_a_newcomer_is_gone_back_for() -> Result<()> {
    let mut office = office_where_ben_misses(1)?;
    let post = junk(MailboxId::of(office.dossier), &["ben"], 100, false);
    office.hub.store.answer(key("a stranger"), &post, office.now_s);
    office.invite("ann", "cy", Role::Editor)?;
    office.visits(&["ann", "cy"])?;
    office.write("cy", "A newcomer's edit. ")?;
    office.visits(&["cy"])?;
    assert!(come_back(&mut office, "ben")?.is_some());
    assert_eq!(office.text("ben"), office.text("cy"));
    assert!(office.says_all_is_collected("ben"));
    Ok(())
}

#[test]
fn no_backlog_is_taken_once_the_mailbox_has_been_read_or_has_lost_parcels() -> Result<()> {
    let mut office = office_where_ben_misses(2)?;
    let backlog = ask(&mut office, "ben")?;
    office.visits(&["ben"])?;
    assert!(backlog.is_some() && collect(&mut office, "ben", backlog)?.is_none());

    let mut office = office_where_ben_misses(2)?;
    office.days_pass(31);
    assert_eq!(come_back(&mut office, "ben")?, None);
    assert!(!office.says_all_is_collected("ben"));
    Ok(())
}

/// Cy's removal of Dee follows twenty grants of Cy's, which go bare with it.
#[test]
fn long_bare_operations_are_fetched_only_if_no_pack_brings_them() -> Result<()> {
    let fetched_bytes = |most_posts| {
        let people = [("cy", Role::Admin), ("ben", Role::Editor), ("dee", Role::Editor)];
        let mut office = Office::with(&people, 1)?;
        office.visits(&["ann", "cy", "ben"])?;
        for nth in 0..20 {
            let reader = key(&format!("reader {nth}"));
            office.person("cy")?.laptop.act(0, |it, by| it.plan_grant(by, reader, Role::Reader))?;
        }
        office.remove("cy", "dee")?;
        office.make("cy", Visit::new(Duty::All), most_posts)?;
        let besides = come_back(&mut office, "ben")?.context("there was no backlog")?;
        assert_eq!(office.people["ben"].laptop.dossier().roster().role(key("dee")), None);
        anyhow::Ok(besides)
    };
    let (with_packs, with_word_alone) = (fetched_bytes(u32::MAX)?, fetched_bytes(1)?);
    assert!(with_packs + 2000 < with_word_alone, "{with_packs} and {with_word_alone} bytes");
    Ok(())
}

#[test]
fn of_two_who_leave_a_colleagues_work_at_the_same_moment_only_the_first_has_it_stored() -> Result<()>
{
    let mut office = Office::of_editors(&["ben", "cy", "dee"])?;
    office.visits(&["ann", "ben", "cy", "dee"])?;
    office.write("ann", &noise(20_000))?;
    office.hand_over("ann", "ben").and(office.hand_over("ann", "cy"))?;

    let (mut visit, mut sealer) = (Visit::new(Duty::All), Sealer::new(seed("cy"), office.dossier));
    let outcome = loop {
        let (now_s, cy) = (office.now_s, office.person("cy")?);
        let draft = match visit.poll(&mut cy.mailbox, &mut cy.laptop.replica, 0, now_s)? {
            Step::Over(outcome) => break outcome,
            Step::Send(draft) => draft,
            _ => continue,
        };
        let request = sealer.seal(draft, &[now_s as u8; 32]);
        if request.is_adding() {
            office.visits(&["ben"])?;
        }
        let reply = office.hub.ask(key("cy"), &request, office.now_s);
        visit.handle(&mut office.person("cy")?.mailbox, sealer.open(reply))?;
    };
    assert!(outcome == Outcome::Settled && office.says_all_is_left("cy"));

    let before = office.hub.replied_bytes;
    assert_eq!(come_back(&mut office, "dee")?, Some(0));
    assert_eq!(office.text("dee"), office.text("ann"));
    assert!(office.hub.replied_bytes - before < 25_000, "it came twice");
    Ok(())
}

#[test]
fn work_that_is_kept_back_for_colleagues_leaves_a_visit_due_even_in_company() -> Result<()> {
    let mut office = office_where_ben_misses(1)?;
    office.write("ben", "On the train. ")?;
    let (mut visit, parcels) = (Visit::new(Duty::Own), office.hub.last_serial());
    visit.keep_back_own_work();
    visit.note_company(Some(office.people["ben"].laptop.dossier().graph().end()));
    assert_eq!(office.make("ben", visit, u32::MAX)?, Outcome::Unfinished);
    assert_eq!(office.hub.last_serial(), parcels);
    Ok(())
}
