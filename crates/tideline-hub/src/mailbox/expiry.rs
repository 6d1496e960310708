//! Removing what has been kept for its thirty days.

use rusqlite::{Connection, Result, params};
use tideline_core::Key;

use super::{last_lost, losses, shares};

/// The rows of up to `?2` parcels that were posted before `?1`, the oldest first.
const EXPIRED: &str = "SELECT row FROM parcels WHERE posted_at_s < ?1 ORDER BY row LIMIT ?2";

/// Removes at most `count` of the parcels that were posted before this time, and says how many.
pub(super) fn remove_parcels(database: &Connection, before_s: u32, count: u32) -> Result<usize> {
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

/// Removes the notes from before this time, and the keys and posters that have nothing left.
pub(super) fn remove_the_rest(
    database: &Connection,
    before_s: u32,
    capacity_bytes: u64,
) -> Result<()> {
    database.execute("DELETE FROM slots WHERE posted_at_s < ?1", [before_s])?;
    database.execute(
        "DELETE FROM keys WHERE NOT EXISTS (SELECT 1 FROM parcels WHERE key = keys.row)",
        [],
    )?;
    losses::forget_emptied(database, capacity_bytes)?;
    shares::recount(database)
}
