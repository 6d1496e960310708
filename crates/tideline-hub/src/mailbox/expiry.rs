//! Removing what has been kept for its thirty days.

use rusqlite::{Connection, Result, params};
use tideline_core::Key;

use super::{last_lost, losses, shares, slips};
use crate::limits;

/// The rows of up to `?2` parcels that were posted before `?1`, the oldest first.
const EXPIRED: &str = "SELECT row FROM parcels WHERE posted_at_s < ?1 ORDER BY row LIMIT ?2";

/// Removes at most `count` of the parcels that were posted before this time, and says how many.
pub(super) fn remove_parcels(database: &Connection, before_s: u32, count: u32) -> Result<usize> {
    let expired = format!("parcels.row IN ({EXPIRED})");
    slips::note_loss(database, &expired, &[before_s.into(), count.into()])?;
    let mut by_poster = database.prepare(&format!(
        "SELECT parcels.mailbox, poster, max(serial) FROM parcels JOIN keys ON keys.row = parcels.key
         WHERE parcels.row IN ({EXPIRED}) GROUP BY parcels.mailbox, poster"
    ))?;
    for loss in by_poster.query_map([before_s, count], |row| row.try_into())? {
        let (mailbox, poster, serial) = loss?;
        last_lost::note(database, mailbox, Key(poster), serial)?;
    }
    let mut lost = database.prepare(&format!(
        "SELECT mailbox, max(serial) FROM parcels WHERE row IN ({EXPIRED}) GROUP BY mailbox"
    ))?;
    for loss in lost.query_map([before_s, count], |row| row.try_into())? {
        let (mailbox, serial) = loss?;
        losses::note(database, mailbox, None, serial)?;
    }
    database
        .execute(&format!("DELETE FROM parcels WHERE row IN ({EXPIRED})"), params![before_s, count])
}

/// Removes the notes and slips that have expired by this time, and the keys and posters that have nothing left.
pub(super) fn remove_the_rest(
    database: &Connection,
    now_s: u32,
    capacity_bytes: u64,
) -> Result<()> {
    let before_s = now_s.saturating_sub(limits::PARCEL_LIFETIME_S);
    database.execute("DELETE FROM slots WHERE posted_at_s < ?1", [before_s])?;
    slips::expire(database, now_s.saturating_sub(limits::SLIP_LIFETIME_S))?;
    database.execute(&format!("DELETE FROM keys WHERE {}", slips::IS_UNUSED), [])?;
    losses::forget_emptied(database, capacity_bytes)?;
    shares::recount(database)
}
