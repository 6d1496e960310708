//! What any member could post is posted by one, and each reads only what she lacks.

use anyhow::{Context, Result};
use tideline_core::{Op, Role};
use tideline_hub::Store;
use tideline_mail_sim::{Office, key, seed};
use tideline_mailbox::{
    Duty, Mailbox, Outcome, Reply, Sealer, Step, Visit, limits::CARRIER_SILENCE_S,
};

use crate::noise;

const EDITORS: [&str; 11] =
    ["ben", "cy", "dee", "eve", "fay", "gus", "hal", "ida", "jo", "kit", "lee"];

/// Twelve members. All but Lee hold a text of this length, and nobody has been to their hub.
fn crowd_at_a_new_hub(letters: usize) -> Result<Office> {
    let mut office = Office::of_editors(&EDITORS)?;
    (0..letters / 10_000).try_for_each(|_| office.write("ann", &noise(10_000)))?;
    EDITORS[..10].iter().try_for_each(|name| office.hand_over("ann", name))?;
    office.hub.store = Store::open(None, u64::MAX)?;
    office.hub.loot = Default::default();
    office.people.values_mut().for_each(|it| it.mailbox = Mailbox::default());
    office.person("ann")?.mailbox.presume_in_use();
    Ok(office)
}

fn visit(office: &mut Office, name: &str, duty: Duty) -> Result<Outcome> {
    Ok(office.make(name, Visit::new(duty), u32::MAX)?)
}

fn visit_in_company(office: &mut Office, name: &str, duty: Duty, fresh: Op) -> Result<Outcome> {
    let mut visit = Visit::new(duty);
    visit.note_company(Some(fresh));
    Ok(office.make(name, visit, u32::MAX)?)
}

fn stored_bytes(office: &Office) -> usize {
    office.hub.loot.bodies.iter().map(Vec::len).sum()
}

#[test]
fn at_an_empty_hub_the_admin_leaves_the_first_copy_and_nobody_else_posts() -> Result<()> {
    let mut office = crowd_at_a_new_hub(200_000)?;
    for name in &EDITORS[..10] {
        assert_eq!(visit(&mut office, name, Duty::Own)?, Outcome::Deferred);
    }
    assert_eq!(office.hub.last_serial(), 0);
    visit(&mut office, "ann", Duty::Own)?;
    let parcels = office.hub.last_serial();
    for name in EDITORS {
        assert_eq!(visit(&mut office, name, Duty::Chores)?, Outcome::Settled);
        assert!(office.says_all_is_left(name) && office.says_all_is_collected(name), "{name}");
    }
    assert_eq!(office.hub.last_serial(), parcels);
    assert_eq!(office.text("lee"), office.text("ann"));
    Ok(())
}

#[test]
fn with_no_admin_one_volunteer_asks_for_all_whether_the_hub_is_in_use() -> Result<()> {
    let mut office = crowd_at_a_new_hub(0)?;
    EDITORS.iter().try_for_each(|name| visit(&mut office, name, Duty::Own).map(drop))?;
    EDITORS.iter().try_for_each(|name| visit(&mut office, name, Duty::Chores).map(drop))?;
    assert!(!office.says_all_is_left("cy"));
    visit(&mut office, "ann", Duty::Own)?;
    let parcels = office.hub.last_serial();
    EDITORS.iter().try_for_each(|name| visit(&mut office, name, Duty::Chores).map(drop))?;
    assert!(EDITORS.iter().all(|name| office.says_all_is_left(name)));
    assert!(office.hub.last_serial() == parcels && parcels < 20, "{parcels}");
    Ok(())
}

#[test]
fn volunteers_leave_a_backlog_to_the_first_who_began_it_until_she_falls_silent() -> Result<()> {
    let mut office = crowd_at_a_new_hub(2_000_000)?;
    office.make("ben", Visit::new(Duty::Chores), 1)?;
    let claimed = stored_bytes(&office);
    assert!((1..100_000).contains(&claimed), "{claimed}");
    for name in ["cy", "dee", "ann"] {
        visit(&mut office, name, Duty::Chores)?;
    }
    assert_eq!(stored_bytes(&office), claimed);

    office.now_s += CARRIER_SILENCE_S;
    visit(&mut office, "cy", Duty::Chores)?;
    visit(&mut office, "lee", Duty::Own)?;
    assert_eq!(office.text("lee"), office.text("ann"));
    assert!(stored_bytes(&office) < 2_200_000);
    Ok(())
}

#[test]
fn a_user_who_asks_waits_for_no_other_poster() -> Result<()> {
    let mut office = crowd_at_a_new_hub(500_000)?;
    office.make("ben", Visit::new(Duty::Chores), 1)?;
    visit(&mut office, "ann", Duty::All)?;
    assert!(office.says_all_is_left("ann"));
    Ok(())
}

#[test]
fn in_company_a_colleagues_work_is_posted_only_once_she_has_had_time_to() -> Result<()> {
    let mut office = Office::of_editors(&["ben", "cy"])?;
    let before = office.people["ben"].laptop.dossier().graph().end();
    office.write("ann", "Urgent. ")?;
    office.hand_over("ann", "ben")?;
    let (parcels, after) =
        (office.hub.last_serial(), office.people["ben"].laptop.dossier().graph().end());
    assert_eq!(visit_in_company(&mut office, "ben", Duty::Chores, before)?, Outcome::Entrusted);
    assert_eq!(visit_in_company(&mut office, "ben", Duty::Own, after)?, Outcome::Deferred);
    assert_eq!(office.hub.last_serial(), parcels);
    assert_eq!(visit_in_company(&mut office, "ben", Duty::Chores, after)?, Outcome::Settled);
    office.write("ben", "Mine. ")?;
    assert_eq!(visit_in_company(&mut office, "ben", Duty::Own, before)?, Outcome::Settled);
    office.visits(&["cy"])?;
    assert_eq!(office.text("cy"), "Mine. Urgent. ");
    Ok(())
}

#[test]
fn a_removal_is_fetched_without_the_past_that_is_held_and_with_all_that_is_not() -> Result<()> {
    let mut office = Office::of_editors(&["ben", "cy", "mal"])?;
    for nth in 0..300 {
        let role = if nth % 2 == 0 { Role::Reader } else { Role::Editor };
        let guest = key(&format!("guest {}", nth / 2));
        office.person("ann")?.laptop.act(0, |view, by| view.plan_grant(by, guest, role))?;
    }
    office.visits(&["ann", "ben"])?;
    office.remove("ann", "mal")?;
    let first = office.hub.last_serial() + 1;
    office.make("ann", Visit::new(Duty::Own), 1)?;
    office.hub.hidden.extend(1..first);

    let before = office.hub.replied_bytes;
    office.make("ben", Visit::collecting(), 0)?;
    assert!(office.knows_of_removal("ben", "mal"));
    assert!(office.hub.replied_bytes - before < 20_000, "{}", office.hub.replied_bytes - before);
    office.make("cy", Visit::collecting(), 0)?;
    assert!(office.knows_of_removal("cy", "mal"));
    Ok(())
}

#[test]
fn what_a_crowd_has_reported_is_remembered_across_a_restart() -> Result<()> {
    let mut office = Office::of_editors(&EDITORS)?;
    for name in EDITORS {
        office.write(name, name)?;
        office.visits(&[name])?;
        office.days_pass(1);
    }
    office.visits(&EDITORS)?;
    office.visits(&["ann"])?;
    let (receipt, parcels) = (office.receipt("ann"), office.hub.last_serial());
    office.restart("ann")?;
    assert!(!receipt.holders.is_empty() && !receipt.expected.is_empty());
    assert_eq!(office.receipt("ann"), receipt);
    office.visits(&["ann"])?;
    assert_eq!(office.hub.last_serial(), parcels);
    Ok(())
}

#[test]
fn removing_an_author_costs_a_post_of_only_what_followed_his_first() -> Result<()> {
    let mut office = crowd_at_a_new_hub(500_000)?;
    office.visits(&["ann", "ben", "cy"])?;
    office.person("ben")?.sabotage = Some(tideline_mail_sim::Sabotage::BadWraps(key("lee")));
    office.write("cy", "Cy's. ")?;
    office.hand_over("cy", "ben")?;
    office.write("ben", "Ben's. ")?;
    office.visits(&["ben", "ann"])?;
    let before = stored_bytes(&office);
    office.remove("ann", "ben")?;
    visit(&mut office, "ann", Duty::Own)?;
    assert!(office.says_all_is_left("ann"));
    assert!(stored_bytes(&office) - before < 50_000, "{}", stored_bytes(&office) - before);
    office.visits(&["lee"])?;
    assert!(
        office.text("lee").starts_with("Ben's. Cy's. ") && office.text("lee") == office.text("ann")
    );
    Ok(())
}

/// Has a volunteer make a visit, just before whose first post another makes a whole one. Says how many parcels she added.
fn parcels_when_forestalled(office: &mut Office, name: &str, rival: &str) -> Result<u32> {
    let (mut trip, mut sealer) =
        (Visit::new(Duty::Chores), Sealer::new(seed(name), office.dossier));
    let (mut rivals_last, mut last) = (None, 0);
    loop {
        let (now_s, person) = (office.now_s, office.person(name)?);
        match trip.poll(&mut person.mailbox, &mut person.laptop.replica, 0, now_s)? {
            Step::Over(_) => return Ok(last - rivals_last.context("she posted nothing")?),
            Step::Send(draft) => {
                let request = sealer.seal(draft, &[0; 32]);
                if request.is_adding() && rivals_last.is_none() {
                    visit(office, rival, Duty::Chores)?;
                    rivals_last = Some(office.hub.last_serial());
                }
                let reply = office.hub.ask(key(name), &request, now_s);
                if let Reply::Page(page) = &reply {
                    last = page.cursor.serial;
                }
                trip.handle(&mut office.person(name)?.mailbox, sealer.open(reply))?;
            }
            _ => {}
        }
    }
}

#[test]
fn of_two_volunteers_who_leave_a_colleagues_removal_at_once_the_second_adds_nothing() -> Result<()>
{
    let mut office = Office::of_editors(&EDITORS)?;
    office.visits(&[&["ann"], &EDITORS[..]].concat())?;
    office.remove("ann", "lee")?;
    ["ben", "cy"].iter().try_for_each(|name| office.hand_over("ann", name))?;
    assert_eq!(parcels_when_forestalled(&mut office, "ben", "cy")?, 0);
    office.visits(&["dee"])?;
    assert!(!office.serves("dee", "lee"));
    Ok(())
}

#[test]
fn an_author_in_company_seldom_looks_whether_a_backlog_has_been_carried() -> Result<()> {
    let mut office = crowd_at_a_new_hub(500_000)?;
    office.make("ben", Visit::new(Duty::Chores), 1)?;
    visit(&mut office, "cy", Duty::Own)?;
    let fresh = office.people["cy"].laptop.dossier().graph().end();
    office.write("cy", "More. ")?;
    let outcomes = [
        visit(&mut office, "cy", Duty::Own)?,
        visit_in_company(&mut office, "cy", Duty::Own, fresh)?,
    ];
    assert_eq!(outcomes, [Outcome::Paused(3), Outcome::Paused(20)]);
    Ok(())
}
