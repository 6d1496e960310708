//! Saying through which serial a mailbox has lost parcels that a visitor may rely on.
//!
//! Anyone can post in a mailbox, and the loss of their junk must not look like the loss of a member's
//! work. A mark for each poster would outlive what pays for it. So the marks are kept with the parcel
//! keys that remain: each says how far parcels have been lost whose posters are in that key's audience.
//! A visitor whose audience has no key here is given the mark of the whole mailbox.
//!
//! That mark outlives the mailbox's last parcel, so that an absentee can tell expiry from a wiped hub.

use rusqlite::{Connection, OptionalExtension, Result, params};
use tideline_core::Key;
use tideline_mailbox::wire::Serial;

use super::last_lost;
use crate::limits;

/// Gives a new key the mark of its audience, or if that has none, the mailbox's.
pub(super) fn inherit(database: &Connection, key: i64) -> Result<()> {
    let mut insert = database.prepare_cached(
        "INSERT INTO losses SELECT new.row, coalesce(
             (SELECT through FROM keys CROSS JOIN losses ON losses.key = keys.row
              WHERE mailbox = new.mailbox AND audience = new.audience),
             (SELECT lost_through FROM mailboxes WHERE row = new.mailbox))
         FROM keys AS new WHERE new.row = ?",
    )?;
    insert.execute([key]).map(drop)
}

/// Notes that a mailbox has lost parcels through `serial`, of one poster or else of all.
pub(super) fn note(
    database: &Connection,
    mailbox: i64,
    poster: Option<Key>,
    serial: Serial,
) -> Result<()> {
    poster.map(|poster| last_lost::note(database, mailbox, poster, serial)).transpose()?;
    database
        .prepare_cached("UPDATE mailboxes SET lost_through = max(lost_through, ?) WHERE row = ?")?
        .execute(params![serial, mailbox])?;
    let mut raise = database.prepare_cached(
        "UPDATE losses SET through = ?1 WHERE through < ?1 AND key IN (
             SELECT row FROM keys WHERE mailbox = ?2
             AND (?3 IS NULL OR EXISTS (SELECT 1 FROM wraps WHERE key = keys.row AND recipient = ?3)))",
    )?;
    raise.execute(params![serial, mailbox, poster.map(|it| it.0)]).map(drop)
}

/// Forgets the emptied mailboxes for which there is no room. Those that have had fewest parcels go
/// first, since a flood makes such ones most cheaply.
pub(super) fn forget_emptied(database: &Connection, capacity_bytes: u64) -> Result<()> {
    let most = limits::EMPTIED_MAILBOXES.min(capacity_bytes / limits::BYTES_FOR_AN_EMPTIED_MAILBOX);
    let mut forget = database.prepare_cached(
        "DELETE FROM mailboxes WHERE row IN (
             SELECT row FROM mailboxes WHERE lost_through = last_serial
             AND NOT EXISTS (SELECT 1 FROM keys WHERE mailbox = mailboxes.row)
             ORDER BY last_serial DESC, row LIMIT -1 OFFSET ?)",
    )?;
    forget.execute([most as i64]).map(drop)
}

/// How far parcels have been lost that the members of `audience` posted, and how far those or any that
/// theirs may build on, if the hub can tell. An audience of zeros stands for the one that the `caller` last named.
pub(super) fn of_members(
    database: &Connection,
    (mailbox, lost_through): (i64, Serial),
    caller: Key,
    audience: [u8; 32],
) -> Result<Option<(Serial, Serial)>> {
    let own: Option<(i64, Serial)> = database
        .prepare_cached(
            "SELECT row, through FROM keys CROSS JOIN losses ON losses.key = keys.row
             WHERE mailbox = ?1 AND audience = coalesce(nullif(?2, zeroblob(32)), (
                 SELECT audience FROM listeners CROSS JOIN keys ON keys.row = listeners.key
                 WHERE recipient = ?3 AND listeners.mailbox = ?1))",
        )?
        .query_row(params![mailbox, audience, caller.0], |row| row.try_into())
        .optional()?;
    let Some((key, through)) = own else { return Ok(None) };
    if through >= lost_through {
        return Ok(Some((through, through)));
    }
    // A colleague may know other members than the caller does, and have built on those members' parcels.
    let mut of_colleagues = database.prepare_cached(
        "SELECT max(?3, coalesce(max(min(coalesce(through, lost_through),
             (SELECT max(serial) FROM parcels WHERE parcels.key = keys.row))), 0))
         FROM mailboxes CROSS JOIN wraps CROSS JOIN keys LEFT JOIN losses ON losses.key = keys.row
         WHERE mailboxes.row = ?1 AND wraps.key = ?2 AND keys.mailbox = ?1
         AND keys.poster = wraps.recipient AND coalesce(through, lost_through) > ?3",
    )?;
    of_colleagues.query_row(params![mailbox, key, through], |row| Ok(Some((through, row.get(0)?))))
}
