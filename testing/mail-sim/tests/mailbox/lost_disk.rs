//! An admin who has left only word of a removal, and then loses her disk, leaves nobody half removed.

use anyhow::{Result, ensure};
use tideline_core::Role;
use tideline_mail_sim::{Office, key};

#[test]
fn nobody_is_stranded_by_word_that_went_only_by_a_mailbox() -> Result<()> {
    let people = [("cy", Role::Admin), ("ben", Role::Editor), ("dee", Role::Editor)];
    let mut office = Office::with(&people, 1)?;
    office.write("dee", "A report. ")?;
    office.hand_over("dee", "cy")?;
    office.write("cy", "A line that nobody else has. ")?;
    office.remove("cy", "dee")?;
    let word = office.hub.last_serial() + 1;
    office.visits(&["cy"])?;
    office.hub.hidden.extend(word + 1..=office.hub.last_serial());
    office.visits(&["ben"])?;
    let role = |office: &Office| office.people["ben"].laptop.dossier().roster().role(key("dee"));
    ensure!(
        office.knows_of_removal("ben", "dee") && role(&office).is_some(),
        "more than word came"
    );
    office.restart("ben")?;
    office.hand_over("dee", "ben")?;
    assert_eq!(role(&office), None, "Dee is neither in nor out");
    Ok(())
}
