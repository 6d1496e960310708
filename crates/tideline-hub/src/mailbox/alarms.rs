//! Keeping each recipient's [alarm](tideline_mailbox::wire::Alarm), which changes with the urgent posts of members.
//!
//! A hub knows no roster, but each visitor names the audience of the members whom they know. They
//! become a *listener*, whose alarm only those members change. For anyone else there is an alarm for
//! each parcel key, and the latest counts. So nobody can silence another's alarm by raising their own
//! and then having it removed.

use std::collections::{BTreeMap, BTreeSet};

use rusqlite::{Connection, OptionalExtension, Result, params};
use tideline_core::Key;
use tideline_mailbox::wire::{Alarm, Alarms, MailboxId};

use crate::limits;

/// In mailbox ?1, gives alarm ?2 to each listener who is a recipient of parcel key ?3, and heeds poster ?4.
const ALERT_LISTENERS: &str = "UPDATE listeners SET alarm = ?2
    WHERE mailbox = ?1 AND recipient IN (SELECT recipient FROM wraps WHERE key = ?3)
    AND EXISTS (SELECT 1 FROM wraps WHERE key = listeners.key AND recipient = ?4)";

/// Draws a new alarm for the recipients of the parcel keys in these rows.
pub(super) fn raise(
    database: &Connection,
    mailbox: i64,
    poster: Key,
    keys: &BTreeSet<i64>,
) -> Result<()> {
    let mut replace = database.prepare_cached(
        "INSERT OR REPLACE INTO alarms SELECT NULL, key, recipient, ?, ? FROM wraps WHERE key = ?",
    )?;
    let mut update = database.prepare_cached(ALERT_LISTENERS)?;
    let alarm: Alarm = rand::random();
    keys.iter().try_for_each(|key| {
        replace.execute(params![mailbox, alarm, key])?;
        update.execute(params![mailbox, alarm, key, poster.0]).map(drop)
    })
}

/// The recipients of the latest parcel in a mailbox, but for its poster, each with their alarm, if that parcel has changed it.
pub(super) fn just_raised(database: &Connection, id: MailboxId) -> Result<Vec<(Key, Alarm)>> {
    let mut find = database.prepare_cached(
        "SELECT alarms.recipient, alarms.alarm FROM mailboxes
         CROSS JOIN parcels ON parcels.mailbox = mailboxes.row AND serial = last_serial
         CROSS JOIN keys ON keys.row = parcels.key CROSS JOIN alarms ON alarms.key = parcels.key
         LEFT JOIN listeners ON listeners.recipient = alarms.recipient AND listeners.mailbox = mailboxes.row
         WHERE mailboxes.id = ? AND alarms.recipient != poster
         AND coalesce(listeners.alarm, alarms.alarm) = alarms.alarm",
    )?;
    find.query_map([id.0], |row| Ok((Key(row.get(0)?), row.get(1)?)))?.collect()
}

/// Draws a new alarm for the listeners who heed `poster`, if the parcel key in this row shows that their
/// audience is out of date. A newcomer whom they do not heed could otherwise leave a removal unnoticed.
pub(super) fn note_new_key(
    database: &Connection,
    mailbox: i64,
    poster: Key,
    key: i64,
) -> Result<()> {
    let mut update = database.prepare_cached(&format!(
        "{ALERT_LISTENERS} AND (SELECT audience FROM keys WHERE row = listeners.key)
         != (SELECT audience FROM keys WHERE row = ?3)"
    ))?;
    update.execute(params![mailbox, rand::random::<Alarm>(), key, poster.0]).map(drop)
}

/// How things stand for a recipient who names an audience.
pub(super) struct Hearing {
    /// Their alarm, once they [listen] to it.
    pub alarm: Alarm,
    /// Whether that takes no writing.
    pub is_noted: bool,
}

pub(super) fn hearing(
    database: &Connection,
    id: MailboxId,
    recipient: Key,
    audience: [u8; 32],
) -> Result<Hearing> {
    let Some(mailbox) = row_of(database, id)? else {
        return Ok(Hearing { alarm: Alarm::default(), is_noted: true });
    };
    let listener: Option<(Alarm, [u8; 32])> = database
        .prepare_cached(
            "SELECT alarm, audience FROM listeners CROSS JOIN keys ON keys.row = listeners.key
             WHERE recipient = ? AND listeners.mailbox = ?",
        )?
        .query_row(params![recipient.0, mailbox], |row| row.try_into())
        .optional()?;
    if let Some((alarm, heeded)) = listener
        && [heeded, [0; 32]].contains(&audience)
    {
        return Ok(Hearing { alarm, is_noted: true });
    }
    let can_listen = database
        .prepare_cached(
            "SELECT 1 FROM wraps WHERE recipient = ?
             AND key = (SELECT max(row) FROM keys WHERE mailbox = ? AND audience = ?)",
        )?
        .exists(params![recipient.0, mailbox, audience])?;
    Ok(Hearing {
        alarm: latest(database, mailbox, recipient)?,
        is_noted: listener.is_none() && !can_listen,
    })
}

fn row_of(database: &Connection, id: MailboxId) -> Result<Option<i64>> {
    let mut find = database.prepare_cached("SELECT row FROM mailboxes WHERE id = ?")?;
    find.query_row([id.0], |row| row.get(0)).optional()
}

/// Has `recipient` heed only the members of `audience` from now on. An
/// audience of zeros changes nothing, and with one that the hub does not know they heed everyone.
pub(super) fn listen(
    database: &Connection,
    id: MailboxId,
    recipient: Key,
    audience: [u8; 32],
) -> Result<()> {
    let Hearing { alarm, is_noted } = hearing(database, id, recipient, audience)?;
    let Some(mailbox) = row_of(database, id)?.filter(|_| !is_noted) else { return Ok(()) };
    database
        .prepare_cached("DELETE FROM listeners WHERE recipient = ? AND mailbox = ?")?
        .execute(params![recipient.0, mailbox])?;
    // A listener's row goes with a wrap of theirs, which someone has been charged for.
    database
        .prepare_cached(
            "INSERT INTO listeners SELECT recipient, ?2, key, ?3 FROM wraps WHERE recipient = ?1
             AND key = (SELECT max(row) FROM keys WHERE mailbox = ?2 AND audience = ?4)",
        )?
        .execute(params![recipient.0, mailbox, alarm, audience])
        .map(drop)
}

/// The latest alarm that anyone has raised for `recipient` in the mailbox with this row.
fn latest(database: &Connection, mailbox: i64, recipient: Key) -> Result<Alarm> {
    database
        .prepare_cached(
            "SELECT alarm FROM alarms WHERE recipient = ? AND mailbox = ? ORDER BY row DESC",
        )?
        .query_row(params![recipient.0, mailbox], |row| row.get(0))
        .optional()
        .map(Option::unwrap_or_default)
}

/// Someone's alarms. Those of the mailboxes that they visit come first, so that alarms in mailboxes
/// which a stranger has made up crowd out none of them.
pub(super) fn all(database: &Connection, recipient: Key) -> Result<Alarms> {
    let read = |query, most: usize| {
        let mut find = database.prepare_cached(query)?;
        let rows = find.query_map(params![recipient.0, most as i64], |row| {
            Ok((MailboxId(row.get(0)?), row.get(1)?))
        })?;
        rows.collect::<Result<Vec<(MailboxId, Alarm)>>>()
    };
    let heeded = read(
        "SELECT id, alarm FROM listeners CROSS JOIN mailboxes ON mailboxes.row = mailbox
         WHERE recipient = ? LIMIT ?",
        limits::LISTED_ALARMS,
    )?;
    let raised = read(
        "SELECT id, alarm FROM alarms CROSS JOIN mailboxes ON mailboxes.row = mailbox
         WHERE recipient = ? ORDER BY mailbox, alarms.row LIMIT ?",
        limits::SCANNED_ALARMS,
    )?;
    let is_whole = raised.len() < limits::SCANNED_ALARMS;
    let latest = BTreeMap::from_iter(raised.into_iter().chain(heeded.iter().copied()));
    Ok(match is_whole && latest.len() < limits::LISTED_ALARMS {
        true => latest.into_iter().collect(),
        false => Alarms::from_iter(heeded).and_others(),
    })
}
