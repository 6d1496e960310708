//! Slots, in which an invitee and an admin leave short notes for each other. Whoever knows a slot's
//! id may read it, and has one note in it.

use rusqlite::{Connection, params};
use tideline_mailbox::{
    limits::SLOT_NOTES,
    wire::{Reply, SlotId},
};

use super::{Caller, shares};
use crate::limits;

/// Puts `note` in the place of the caller's last.
pub(super) fn leave(
    database: &Connection,
    slot: SlotId,
    caller: Caller,
    note: &[u8],
    now_s: u32,
) -> rusqlite::Result<()> {
    // A note that is already here is not written again, so that polling costs no sync of the disk.
    let written = database.execute(
        "INSERT INTO slots VALUES (?1, ?2, ?3, ?4) ON CONFLICT DO UPDATE
         SET note = excluded.note, posted_at_s = excluded.posted_at_s WHERE note != excluded.note",
        params![slot.0, caller.key.0, note, now_s],
    )?;
    if written > 0 {
        shares::charge(database, caller, limits::PARCEL_OVERHEAD_BYTES, now_s)?;
    }
    Ok(())
}

pub(super) fn list(database: &Connection, slot: SlotId) -> rusqlite::Result<Reply> {
    // The newest are listed, so that a crowd of old requests hides neither a new one nor the answer.
    let mut notes = database.prepare_cached(
        "SELECT note FROM slots WHERE slot = ?1 ORDER BY posted_at_s DESC LIMIT ?2",
    )?;
    let notes = notes.query_map(params![slot.0, SLOT_NOTES as u32], |row| row.get(0))?;
    notes.collect::<Result<_, _>>().map(Reply::Bodies)
}
