//! Keeping each recipient's [alarm](tideline_mailbox::wire::Alarm), which changes with every urgent post.
//!
//! There is one for each parcel key, and the latest counts. So nobody can silence another's alarm by
//! raising their own and then having it removed.

use std::collections::{BTreeMap, BTreeSet};

use rusqlite::{Connection, OptionalExtension, Result, params};
use tideline_core::Key;
use tideline_mailbox::wire::{Alarm, Alarms, MailboxId};

use crate::limits;

/// Draws a new alarm for every recipient of the parcel keys in these rows.
pub(super) fn raise(database: &Connection, mailbox: i64, keys: &BTreeSet<i64>) -> Result<()> {
    let mut replace = database.prepare_cached(
        "INSERT OR REPLACE INTO alarms SELECT NULL, key, recipient, ?, ? FROM wraps WHERE key = ?",
    )?;
    let alarm: Alarm = rand::random();
    keys.iter().try_for_each(|key| replace.execute(params![mailbox, alarm, key]).map(drop))
}

/// Someone's alarm in the mailbox with this row.
pub(super) fn one(database: &Connection, mailbox: i64, recipient: Key) -> Result<Alarm> {
    database
        .prepare_cached(
            "SELECT alarm FROM alarms WHERE recipient = ? AND mailbox = ? ORDER BY row DESC",
        )?
        .query_row(params![recipient.0, mailbox], |row| row.get(0))
        .optional()
        .map(Option::unwrap_or_default)
}

/// All of someone's alarms, unless there are too many. A part would seem to rule out the rest.
pub(super) fn all(database: &Connection, recipient: Key) -> Result<Option<Alarms>> {
    let mut find = database.prepare_cached(
        "SELECT id, alarm FROM alarms CROSS JOIN mailboxes ON mailboxes.row = mailbox
         WHERE recipient = ? ORDER BY mailbox, alarms.row LIMIT ?",
    )?;
    let rows = find.query_map(params![recipient.0, limits::SCANNED_ALARMS as i64], |row| {
        Ok((MailboxId(row.get(0)?), row.get(1)?))
    })?;
    let rows = rows.collect::<Result<Vec<(MailboxId, Alarm)>>>()?;
    let is_whole = rows.len() < limits::SCANNED_ALARMS;
    let latest = BTreeMap::from_iter(rows);
    Ok((is_whole && latest.len() <= limits::LISTED_ALARMS).then(|| latest.into_iter().collect()))
}
