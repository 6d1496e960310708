//! Removing what has been kept for its thirty days.
//!
//! A sheltered parcel may be word of a removal, which someone who was away for longer must still hear
//! before they post. So it **lingers** for as long as a slip. It is noted as lost like the others, so that
//! nobody relies on it, and it leaves the shelter, which junk would otherwise fill for all that time.

use rusqlite::{Connection, Result, params};
use tideline_core::Key;

use super::{last_lost, losses, part::Part, shares, shelter::IS_LOOSE, slips};
use crate::limits;

/// How long a parcel lingers after its thirty days.
const LINGERING_S: u32 = limits::SLIP_LIFETIME_S - limits::PARCEL_LIFETIME_S;

/// Ends the life of at most `count` of the parcels in these rows that were posted before this time, and says how many.
pub(super) fn remove_parcels(
    database: &Connection,
    [first, last]: [i64; 2],
    before_s: u32,
    count: u32,
) -> Result<usize> {
    let may_linger = format!("posted_at_s >= ?1 - {LINGERING_S}");
    let expired = format!(
        "parcels.row IN (SELECT row FROM parcels WHERE row BETWEEN {first} AND {last} AND posted_at_s < ?1
             AND NOT ({may_linger} AND row IN lingering) ORDER BY row LIMIT ?2)"
    );
    slips::note_loss(database, &expired, &[before_s.into(), count.into()])?;
    let mut by_poster = database.prepare(&format!(
        "SELECT parcels.mailbox, poster, max(serial) FROM parcels JOIN keys ON keys.row = parcels.key
         WHERE {expired} GROUP BY parcels.mailbox, poster"
    ))?;
    for loss in by_poster.query_map([before_s, count], |row| row.try_into())? {
        let (mailbox, poster, serial) = loss?;
        last_lost::note(database, mailbox, Key(poster), serial)?;
    }
    let mut lost = database.prepare(&format!(
        "SELECT mailbox, max(serial) FROM parcels WHERE {expired} GROUP BY mailbox"
    ))?;
    for loss in lost.query_map([before_s, count], |row| row.try_into())? {
        let (mailbox, serial) = loss?;
        losses::note(database, mailbox, None, serial)?;
    }
    let mut sheltered = database.prepare(&format!(
        "SELECT row FROM parcels WHERE {expired} AND {may_linger} AND NOT {IS_LOOSE}"
    ))?;
    let sheltered = sheltered.query_map([before_s, count], |row| row.get(0))?;
    let sheltered = sheltered.collect::<Result<Vec<i64>>>()?;
    for row in &sheltered {
        database.prepare_cached("INSERT INTO lingering VALUES (?)")?.execute([row])?;
        database.prepare_cached("DELETE FROM urgent WHERE parcel = ?")?.execute([row])?;
    }
    let others = params![before_s, count - sheltered.len() as u32];
    Ok(sheltered.len()
        + database.execute(&format!("DELETE FROM parcels WHERE {expired}"), others)?)
}

/// Removes the notes and slips that have expired by this time, and the keys and posters that have nothing left.
pub(super) fn remove_the_rest(
    database: &Connection,
    part: Part,
    now_s: u32,
    capacity_bytes: u64,
) -> Result<()> {
    let before_s = now_s.saturating_sub(limits::PARCEL_LIFETIME_S);
    if part.is_first() {
        database.execute("DELETE FROM slots WHERE posted_at_s < ?1", [before_s])?;
        slips::expire(database, now_s.saturating_sub(limits::SLIP_LIFETIME_S))?;
    }
    let unused = format!("DELETE FROM keys WHERE poster BETWEEN ? AND ? AND {}", slips::IS_UNUSED);
    database.execute(&unused, part.keys())?;
    if part.is_last() {
        losses::forget_emptied(database, capacity_bytes)?;
    }
    shares::recount(database, part)
}
