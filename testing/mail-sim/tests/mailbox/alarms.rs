//! What a hub's first answer rules out.

use anyhow::{Context, Result};
use tideline_mail_sim::{Office, key};
use tideline_mailbox::Bookmark;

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
