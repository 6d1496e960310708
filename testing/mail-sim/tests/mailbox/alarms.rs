//! What a hub's first answer rules out.

use anyhow::{Context, Result};
use tideline_core::Role;
use tideline_mail_sim::{Office, junk, key, seed};
use tideline_mailbox::{Bookmark, Duty, Sealer, Step, Visit, wire::MailboxId};

fn has_news(office: &Office, name: &str) -> Result<bool> {
    let person = &office.people[name];
    let saved = Bookmark::decode(&person.mailbox.encode(&person.laptop.replica));
    let alarms = office.hub.store.alarms(key(name)).context("there is no answer")?;
    Ok(alarms.has_news(office.dossier, saved.context("there is no bookmark")?.alarm))
}

#[test]
fn each_removal_is_news_until_it_has_been_collected_and_an_edit_is_none() -> Result<()> {
    let mut office = Office::of_editors(&["ben", "cy", "mal"])?;
    for removed in ["mal", "cy"] {
        office.write("ann", "An edit")?;
        office.visits(&["ann"])?;
        assert!(!has_news(&office, "ben")?);
        office.remove("ann", removed)?;
        office.visits(&["ann"])?;
        assert!(has_news(&office, "ben")? && !has_news(&office, "ann")?);
        office.visits(&["ben"])?;
        assert!(!has_news(&office, "ben")?);
    }
    Ok(())
}

#[test]
fn only_a_member_can_raise_an_alarm() -> Result<()> {
    let mut office = Office::of_editors(&["ben", "mal"])?;
    office.remove("ann", "mal")?;
    office.visits(&["ann", "ben"])?;
    let made_up = (0..300_u32).map(|nth| MailboxId(blake3::hash(&nth.to_le_bytes()).into()));
    for mailbox in made_up.chain([MailboxId::of(office.dossier)]) {
        for poster in ["mal", "a stranger"] {
            office.hub.store.answer(key(poster), &junk(mailbox, &["ben"], 0, true), office.now_s);
        }
    }
    assert!(!has_news(&office, "ben")?);
    Ok(())
}

#[test]
fn a_new_admin_is_news_and_so_is_her_first_removal() -> Result<()> {
    let mut office = Office::of_editors(&["ben", "mal"])?;
    office.visits(&["ben"])?;
    office.invite("ann", "cy", Role::Admin)?;
    office.visits(&["ann", "cy"])?;
    assert!(has_news(&office, "ben")?);
    office.visits(&["ben"])?;
    assert!(!has_news(&office, "ben")?);
    office.remove("cy", "mal")?;
    office.visits(&["cy"])?;
    assert!(has_news(&office, "ben")?);
    Ok(())
}

/// Ben's alarm does not heed Cy, who could otherwise leave a removal that he would not look for.
#[test]
fn a_new_editor_is_news_too() -> Result<()> {
    let mut office = Office::of_editors(&["ben"])?;
    office.visits(&["ben"])?;
    office.invite("ann", "cy", Role::Editor)?;
    office.visits(&["ann", "cy"])?;
    assert!(has_news(&office, "ben")?);
    office.visits(&["ben"])?;
    office.write("cy", "An edit")?;
    office.visits(&["cy"])?;
    assert!(!has_news(&office, "ben")?);
    Ok(())
}

/// The hub goes on heeding only those whom Ben named last, whatever he has saved since.
#[test]
fn no_alarm_is_trusted_until_the_hub_has_been_told_of_a_new_admin() -> Result<()> {
    let mut office = Office::of_editors(&["ben", "mal"])?;
    office.visits(&["ben"])?;
    office.invite("ann", "cy", Role::Admin)?;
    office.hand_over("ann", "ben")?;
    let heeds_cy = |office: &Office| {
        let ben = &office.people["ben"];
        Bookmark::decode(&ben.mailbox.encode(&ben.laptop.replica))
            .is_some_and(|saved| saved.heeds(&[key("cy")]))
    };
    assert!(!heeds_cy(&office));
    office.visits(&["ben"])?;
    office.restart("ben")?;
    assert!(heeds_cy(&office));
    Ok(())
}

/// Ben has read the mailbox, and then waits for another hub while Ann leaves a removal at this one.
#[test]
fn a_removal_that_is_left_during_a_long_wait_is_heard_before_anything_is_sealed() -> Result<()> {
    let mut office = Office::of_editors(&["ben", "mal"])?;
    office.write("ben", "Secret. ")?;
    let (mut visit, mut now) = (Visit::new(Duty::All), 0);
    let mut sealer = Sealer::new(seed("ben"), office.dossier);
    loop {
        let (now_s, ben) = (office.now_s, office.person("ben")?);
        match visit.poll(&mut ben.mailbox, &mut ben.laptop.replica, now, now_s)? {
            Step::AwaitOtherHubs if now == 0 => {
                now += 20_000;
                office.remove("ann", "mal")?;
                office.visits(&["ann"])?;
            }
            Step::Send(draft) => {
                let request = sealer.seal(draft, &rand::random());
                let reply = office.hub.ask(key("ben"), &request, now_s);
                visit.handle(&mut office.person("ben")?.mailbox, sealer.open(reply))?;
            }
            Step::Over(_) => break,
            _ => {}
        }
    }
    assert!(office.says_all_is_left("ben"));
    assert!(!office.hub.loot.read_with(&seed("mal")).contains("Secret"));
    Ok(())
}

/// Ben's peers wait for this page, however thin his line to the hub is.
#[test]
fn a_page_that_may_bring_a_removal_is_short_though_much_is_waiting() -> Result<()> {
    let mut office = Office::of_editors(&["ben", "mal"])?;
    office.visits(&["ben"])?;
    for _ in 0..40 {
        office.write("ann", &crate::noise(7_000))?;
        office.visits(&["ann"])?;
    }
    office.remove("ann", "mal")?;
    office.visits(&["ann"])?;
    let (mut visit, before) = (Visit::new(Duty::All), office.hub.replied_bytes);
    let mut sealer = Sealer::new(seed("ben"), office.dossier);
    while !visit.has_heard_removals() {
        let (now_s, ben) = (office.now_s, office.person("ben")?);
        if let Step::Send(draft) =
            visit.poll(&mut ben.mailbox, &mut ben.laptop.replica, 0, now_s)?
        {
            let reply = office.hub.ask(key("ben"), &sealer.seal(draft, &[0; 32]), now_s);
            visit.handle(&mut office.person("ben")?.mailbox, sealer.open(reply))?;
        }
    }
    assert!(office.knows_of_removal("ben", "mal"));
    let bytes = office.hub.replied_bytes - before;
    assert!(bytes < 100_000, "the removal came behind {bytes} bytes");
    Ok(())
}

#[test]
fn the_removed_are_told_though_first_copies_have_used_most_of_the_admins_quota() -> Result<()> {
    let mut office = Office::of_editors(&["dee"])?;
    office.spend_quota("ann", tideline_mailbox::limits::QUOTA_BYTES / 2);
    office.remove("ann", "dee")?;
    office.visits(&["ann", "dee"])?;
    assert!(office.knows_of_removal("dee", "dee"));
    Ok(())
}
