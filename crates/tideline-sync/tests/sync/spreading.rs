//! A busy dossier among many partners.

use anyhow::Result;
use tideline_sim::Link;
use tideline_sync::{Message, Millis, Opening};

use crate::office::{Office, ROUND_TRIP, key};

const PEERS: usize = 40;
/// Each peer dials those who are this many places further on.
const STRIDES: [usize; 4] = [1, 3, 8, 17];
const EDITS: usize = 300;
const GAP: Millis = 7;

#[test]
fn a_busy_dossier_costs_few_copies_and_few_messages_for_each_edit() -> Result<()> {
    let names = Vec::from_iter((0..PEERS).map(|number| format!("editor {number}")));
    let names = Vec::from_iter(names.iter().map(String::as_str));
    let mut office = Office::of_editors(&names)?;
    for (from, stride) in (0..PEERS).flat_map(|from| STRIDES.map(|stride| (from, stride))) {
        office.connect(names[from], names[(from + stride) % PEERS])?;
    }
    office.fleet.run(5000)?;
    let record = office.record();
    for edit in 0..EDITS {
        office.write(names[edit * 13 % PEERS], "x")?;
        office.fleet.run(GAP)?;
    }
    assert!(office.converge(&names, 1000)?.is_some());

    let replicas = office.fleet.laptops().values().map(|laptop| &laptop.replica);
    let sessions = replicas.flat_map(|it| it.peers().filter_map(|peer| it.progress(peer)));
    let duplicates: u64 = sessions.map(|progress| progress.duplicates).sum();
    let is_news = |(_, message): &&(_, Message)| matches!(message, Message::Got(_));
    let news = record.borrow().iter().filter(is_news).count();
    let deliveries = EDITS * (PEERS - 1);
    assert!(duplicates < deliveries as u64 / 2, "{duplicates} duplicates in {deliveries}");
    assert!(news < deliveries, "{news} announcements for {deliveries} deliveries");
    Ok(())
}

#[test]
fn a_new_partner_that_never_answers_does_not_hold_up_edits_from_the_others() -> Result<()> {
    let mut office = Office::of_editors(&["bob", "cy", "mal"])?;
    office.connect("ann", "bob")?;
    office.connect("bob", "cy")?;
    office.fleet.run(5000)?;
    let silent = Link { delay: 60_000, ..Link::OFFICE };
    office.fleet.connect(key("cy"), key("mal"), Opening::Chosen, silent)?;
    office.write("ann", "news")?;
    assert!(office.converge(&["ann", "cy"], 3 * ROUND_TRIP)?.is_some());
    Ok(())
}

#[test]
fn a_laptop_that_returns_to_a_busy_dossier_is_sent_what_it_missed_once() -> Result<()> {
    const MISSED: usize = 20_000;
    let partners = ["ann", "bob", "cy"];
    let mut office = Office::of_editors(&["bob", "cy", "dee"])?;
    office.type_keys("ann", 'a', MISSED)?;
    ["bob", "cy"].iter().try_for_each(|name| office.sync(name, "ann").map(drop))?;
    for partner in partners {
        // So each has a tip that the others lack, and whose past is all that was missed.
        office.fleet.isolate(key(partner));
        office.write(partner, "x")?;
    }
    // A very slow link stands in for a large difference: the pack, padded to 3 kB, takes a second.
    let link = Link { delay: 40, bytes_per_ms: 3 };
    for partner in partners {
        office.fleet.connect(key("dee"), key(partner), Opening::Chosen, link)?;
    }
    assert!(office.converge(&["ann", "bob", "cy", "dee"], 5000)?.is_some());
    let duplicates = partners.map(|partner| office.progress("dee", partner).duplicates);
    assert!(duplicates.iter().sum::<u64>() < MISSED as u64, "{duplicates:?}");
    Ok(())
}
