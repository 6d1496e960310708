//! The user's removal does not wait for a long download.

use anyhow::{Result, bail};
use tideline_mail_sim::{Office, key, seed};
use tideline_mailbox::{Duty, Request, Sealer, Step, Visit};

use crate::noise;

/// Has someone visit, and shut their laptop as the first long download begins.
fn visit_until_a_fetch(office: &mut Office, name: &str) -> Result<()> {
    let (mut visit, mut sealer) = (Visit::new(Duty::Own), Sealer::new(seed(name), office.dossier));
    let now_s = office.now_s;
    for round in 0..=u8::MAX {
        let person = office.person(name)?;
        let step = visit.poll(&mut person.mailbox, &mut person.laptop.replica, 0, now_s)?;
        let Step::Send(draft) = step else { continue };
        let request = sealer.seal(draft, &[round; 32]);
        if let Request::Fetch { .. } = request {
            return Ok(());
        }
        let reply = office.hub.ask(key(name), &request, now_s);
        visit.handle(&mut office.person(name)?.mailbox, sealer.open(reply))?;
    }
    bail!("nothing had to be fetched")
}

#[test]
fn a_removal_is_left_before_a_colleagues_import_is_fetched() -> Result<()> {
    let mut office = Office::of_editors(&["ben", "mal"])?;
    office.write("ben", &noise(1_000_000))?;
    office.visits(&["ben", "mal"])?;
    office.write("ann", "Private. ")?;
    office.remove("ann", "mal")?;
    visit_until_a_fetch(&mut office, "ann")?;

    office.write("ben", "Secret. ")?;
    office.visits(&["ben", "mal"])?;
    assert!(office.knows_of_removal("ben", "mal"));
    assert!(!office.text("mal").contains("Secret. "));
    office.visits(&["ann", "ben"])?;
    assert!(office.text("ann") == office.text("ben") && office.text("ben").contains("Private. "));
    Ok(())
}
