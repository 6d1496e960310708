//! Keeping each poster's slip, which outlives their parcels and tells whoever missed those what they held.
//!
//! A poster has one in each mailbox, and each post of work replaces it. The hub cannot read it, but knows
//! which parcels it speaks for. Of lost parcels for which none speaks, a mailbox keeps only the last serial.

use rusqlite::{Connection, OptionalExtension, Result, params};
use tideline_core::Key;
use tideline_mailbox::wire::{Parcel, Serial};

use super::shares;

/// In SQL: whether the row of `keys` at hand seals neither a parcel nor a slip.
pub(super) const IS_UNUSED: &str = "NOT EXISTS (SELECT 1 FROM parcels WHERE key = keys.row)
    AND NOT EXISTS (SELECT 1 FROM slips WHERE key = keys.row)";

/// Replaces a poster's slip by one under the parcel key in this row, which came with the parcels in
/// `serials`. Returns how many more bytes that takes.
pub(super) fn replace(
    database: &Connection,
    (mailbox, poster): (i64, Key),
    key: i64,
    slip: &Parcel,
    serials: std::ops::RangeInclusive<Serial>,
    now_s: u32,
) -> Result<usize> {
    let before: Option<u32> = database
        .prepare_cached("SELECT length(label) FROM slips WHERE mailbox = ? AND poster = ?")?
        .query_row(params![mailbox, poster.0], |row| row.get(0))
        .optional()?;
    let mut replace = database.prepare_cached(
        "INSERT INTO slips VALUES (?1, ?2, ?3, ?4, ?5, 0, ?6, ?7, ?8, ?9) ON CONFLICT DO UPDATE
         SET key = ?3, last_serial = ?5, posted_at_s = ?6, body_hash = ?7, signature = ?8, label = ?9",
    )?;
    let (first, last) = serials.into_inner();
    let Parcel { body_hash, signature, label, .. } = slip;
    replace.execute(params![
        mailbox, poster.0, key, first, last, now_s, body_hash, signature, label
    ])?;
    let before = before.map_or(0, |it| shares::stored_bytes(it as usize));
    Ok(shares::stored_bytes(label.len()).saturating_sub(before))
}

/// Notes the loss of the rows of `parcels` that meet a condition in SQL. They must still be there, and their
/// mailboxes' own marks must not say so yet. A parcel with no body held no work.
pub(super) fn note_loss(database: &Connection, condition: &str, values: &[i64]) -> Result<()> {
    let mut lost = database.prepare_cached(&format!(
        "SELECT parcels.mailbox, keys.poster, coalesce(serial BETWEEN first_serial AND last_serial, 0),
             max(serial * (length(body) > 0))
         FROM parcels JOIN keys ON keys.row = parcels.key
         LEFT JOIN slips ON slips.mailbox = parcels.mailbox AND slips.poster = keys.poster
         WHERE {condition} GROUP BY 1, 2, 3"
    ))?;
    let lost = lost.query_map(rusqlite::params_from_iter(values), |row| row.try_into())?;
    for (mailbox, poster, is_named, serial) in
        lost.collect::<Result<Vec<(i64, [u8; 32], bool, Serial)>>>()?
    {
        note_unnamed(database, mailbox, if is_named { 0 } else { serial })?;
        database
            .prepare_cached(
                "UPDATE slips SET lost_serial = max(lost_serial, ?) WHERE mailbox = ? AND poster = ?",
            )?
            .execute(params![serial, mailbox, poster])?;
    }
    Ok(())
}

/// Removes the slips that were posted before this time.
pub(super) fn expire(database: &Connection, before_s: u32) -> Result<()> {
    remove(database, "posted_at_s < ?", before_s)
}

/// Removes all of a poster's slips, and the keys that are then of no use.
pub(super) fn evict(database: &Connection, poster: Key) -> Result<()> {
    remove(database, "poster = ?", poster.0)?;
    database
        .execute(&format!("DELETE FROM keys WHERE poster = ? AND {IS_UNUSED}"), [poster.0])
        .map(drop)
}

fn remove(database: &Connection, condition: &str, value: impl rusqlite::ToSql) -> Result<()> {
    let mut remove = database.prepare_cached(&format!(
        "DELETE FROM slips WHERE {condition} RETURNING mailbox, lost_serial"
    ))?;
    let removed = remove.query_map([value], |row| row.try_into())?;
    let removed = removed.collect::<Result<Vec<(i64, Serial)>>>()?;
    removed.into_iter().try_for_each(|(mailbox, serial)| note_unnamed(database, mailbox, serial))
}

/// Raises a mailbox's mark. It begins at whatever was lost before hubs kept slips.
fn note_unnamed(database: &Connection, mailbox: i64, serial: Serial) -> Result<()> {
    let mut raise = database.prepare_cached(
        "INSERT INTO unnamed SELECT row, max(lost_through, ?2) FROM mailboxes WHERE row = ?1
         ON CONFLICT DO UPDATE SET through = max(through, ?2)",
    )?;
    raise.execute(params![mailbox, serial]).map(drop)
}

/// The last lost parcel of a mailbox that may have held work, and for which no slip speaks.
pub(super) fn unnamed_through(database: &Connection, mailbox: i64) -> Result<Serial> {
    let mut find = database.prepare_cached(
        "SELECT coalesce((SELECT through FROM unnamed WHERE mailbox = ?1), lost_through)
         FROM mailboxes WHERE row = ?1",
    )?;
    find.query_row([mailbox], |row| row.get(0))
}
