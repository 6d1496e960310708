//! Sharing out a full disk, so that a flood pushes out only itself.
//!
//! Keys and mailboxes cost nothing to make, so neither can be given a share. What a flooder cannot
//! make up is age and addresses. Room is therefore taken first from the keys that are new here, while
//! those hold more than their part; among them from the network that holds most; and there from the
//! key that holds most. If that is the caller's own, the post is refused. What is in
//! [the shelter](super::shelter) is never taken.

use std::net::{IpAddr, SocketAddr};

use rusqlite::{Connection, OptionalExtension, Result, params};
use tideline_core::Key;
use tideline_mailbox::wire::Parcel;

use super::{losses, part::Part, shelter::IS_LOOSE, slips};
use crate::limits;

/// Who makes a request.
#[derive(Clone, Copy, Debug)]
pub struct Caller {
    /// Their proven key.
    pub key: Key,
    /// Where they are, unless they come through the relay.
    pub address: Option<SocketAddr>,
}

impl From<Key> for Caller {
    fn from(key: Key) -> Self {
        Self { key, address: None }
    }
}

impl Caller {
    /// Their IPv4 address, or the /48 that one IPv6 customer is given. All who are relayed share one.
    pub(crate) fn network(&self) -> Vec<u8> {
        match self.address.map(|address| address.ip().to_canonical()) {
            Some(IpAddr::V4(ip)) => ip.octets().into(),
            Some(IpAddr::V6(ip)) => ip.octets()[..6].into(),
            None => Vec::new(),
        }
    }
}

/// What a parcel takes of the file, with the rows around it.
pub(super) fn parcel_bytes(parcel: &Parcel) -> usize {
    stored_bytes(parcel.label.len() + parcel.body.len())
}

/// The same for a parcel or a slip of this size.
pub(super) fn stored_bytes(bytes: usize) -> usize {
    limits::PARCEL_OVERHEAD_BYTES + bytes + bytes.min(limits::PAGE_SLACK_BYTES)
}

/// What a parcel key with so many recipients takes.
pub(super) fn key_bytes(recipients: usize) -> usize {
    limits::KEY_OVERHEAD_BYTES + recipients * limits::WRAP_BYTES
}

/// The same in SQL: what the row of `keys` at hand takes, with its wraps, parcels and slip.
fn held_by_key() -> String {
    use limits::{KEY_OVERHEAD_BYTES, PAGE_SLACK_BYTES, PARCEL_OVERHEAD_BYTES, WRAP_BYTES};
    let size = "length(label) + length(body)";
    format!(
        "{KEY_OVERHEAD_BYTES} + (SELECT count(*) * {WRAP_BYTES} FROM wraps WHERE key = keys.row)
         + (SELECT coalesce(sum({PARCEL_OVERHEAD_BYTES} + {size} + min({size}, {PAGE_SLACK_BYTES})), 0)
            FROM parcels WHERE key = keys.row)
         + (SELECT coalesce(sum({PARCEL_OVERHEAD_BYTES} + length(label) + min(length(label), {PAGE_SLACK_BYTES})), 0)
            FROM slips WHERE key = keys.row)"
    )
}

/// Adds to what a caller holds. A key stays with the network from which it first posted.
pub(super) fn charge(
    database: &Connection,
    caller: Caller,
    bytes: usize,
    now_s: u32,
) -> Result<()> {
    let mut add = database.prepare_cached(
        "INSERT INTO posters VALUES (?1, ?2, ?3, ?4) ON CONFLICT DO UPDATE SET bytes = bytes + ?4",
    )?;
    add.execute(params![caller.key.0, caller.network(), now_s, bytes as i64]).map(drop)
}

/// Counts afresh what a part of the posters hold, and forgets those who hold nothing.
pub(super) fn recount(database: &Connection, part: Part) -> Result<()> {
    database.execute("INSERT OR IGNORE INTO posters SELECT poster, x'', 0, 0 FROM keys WHERE poster BETWEEN ? AND ?", part.keys())?;
    let (held, note_bytes) = (held_by_key(), limits::PARCEL_OVERHEAD_BYTES);
    let recount = format!(
        "UPDATE posters SET bytes = (SELECT coalesce(sum({held}), 0) FROM keys WHERE poster = posters.key)
             + (SELECT count(*) * {note_bytes} FROM slots WHERE author = posters.key)
         WHERE key BETWEEN ? AND ?"
    );
    database.execute(&recount, part.keys())?;
    database
        .execute("DELETE FROM posters WHERE key BETWEEN ? AND ? AND bytes = 0", part.keys())
        .map(drop)
}

/// Removes parcels until the file is within its capacity, and says whether that could be done
/// without coming to the `spared` poster. If not, the transaction must be rolled back.
pub(super) fn make_room(
    database: &Connection,
    spared: Option<Key>,
    capacity_bytes: u64,
    now_s: u32,
) -> Result<bool> {
    if used_bytes(database)? >= capacity_bytes {
        losses::forget_emptied(database, capacity_bytes)?;
    }
    while used_bytes(database)? >= capacity_bytes {
        match greediest(database, capacity_bytes, now_s)? {
            Some(poster) if Some(poster) != spared => evict(database, poster)?,
            _ => return Ok(false),
        }
    }
    Ok(true)
}

/// The size of the file, less what is free in it.
pub(super) fn used_bytes(database: &Connection) -> Result<u64> {
    let read = |pragma| database.prepare_cached(pragma)?.query_row([], |row| row.get::<_, u32>(0));
    let pages = read("PRAGMA page_count")?.saturating_sub(read("PRAGMA freelist_count")?);
    Ok(u64::from(pages) * u64::from(read("PRAGMA page_size")?))
}

/// The poster from whom room is to be taken.
fn greediest(database: &Connection, capacity_bytes: u64, now_s: u32) -> Result<Option<Key>> {
    let new_since_s = now_s.saturating_sub(limits::NEW_POSTER_S);
    let new_bytes: i64 = database
        .prepare_cached("SELECT coalesce(sum(bytes), 0) FROM posters WHERE since_s >= ?")?
        .query_row([new_since_s], |row| row.get(0))?;
    let are_new_over = new_bytes.unsigned_abs() > capacity_bytes / limits::NEW_POSTERS_PARTS;
    let mut find = database.prepare_cached(
        "SELECT key FROM posters WHERE since_s >= ?1 AND bytes > 0 AND network = (
             SELECT network FROM posters WHERE since_s >= ?1
             GROUP BY network ORDER BY sum(bytes) DESC LIMIT 1)
         ORDER BY bytes DESC LIMIT 1",
    )?;
    let mut since = |since_s: u32| find.query_row([since_s], |row| row.get(0).map(Key)).optional();
    match are_new_over {
        true => since(new_since_s)?.map_or_else(|| since(0), |key| Ok(Some(key))),
        false => since(0),
    }
}

/// Removes what can be of a poster's oldest parcel key, or if they have no such key, their notes and slips.
/// From then on they count as holding nothing, though what is sheltered stays.
fn evict(database: &Connection, poster: Key) -> Result<()> {
    let held = held_by_key();
    let oldest = format!(
        "SELECT row, mailbox, {held} FROM keys WHERE poster = ?
         AND EXISTS (SELECT 1 FROM parcels WHERE key = keys.row AND {IS_LOOSE}) ORDER BY row LIMIT 1"
    );
    let oldest: Option<(i64, i64, i64)> =
        database.prepare_cached(&oldest)?.query_row([poster.0], |row| row.try_into()).optional()?;
    let Some((key, mailbox, before_bytes)) = oldest else {
        database.execute("DELETE FROM slots WHERE author = ?", [poster.0])?;
        slips::evict(database, poster)?;
        database.execute("UPDATE posters SET bytes = 0 WHERE key = ?", [poster.0])?;
        return forget_if_gone(database, poster);
    };
    let last = format!("SELECT max(serial) FROM parcels WHERE key = ? AND {IS_LOOSE}");
    let last = database.prepare_cached(&last)?.query_row([key], |row| row.get(0))?;
    slips::note_loss(database, &format!("parcels.key = ? AND {IS_LOOSE}"), &[key])?;
    losses::note(database, mailbox, Some(poster), last)?;
    database.execute(&format!("DELETE FROM parcels WHERE key = ? AND {IS_LOOSE}"), [key])?;
    database.execute(&format!("DELETE FROM keys WHERE row = ? AND {}", slips::IS_UNUSED), [key])?;
    let refund = format!(
        "UPDATE posters SET bytes = max(0, bytes - ?1 + coalesce((SELECT {held} FROM keys WHERE row = ?2), 0))
         WHERE key = ?3"
    );
    database.prepare_cached(&refund)?.execute(params![before_bytes, key, poster.0])?;
    forget_if_gone(database, poster)
}

/// Forgets a poster who holds nothing. One with sheltered parcels keeps their age.
fn forget_if_gone(database: &Connection, poster: Key) -> Result<()> {
    let mut forget = database.prepare_cached(
        "DELETE FROM posters WHERE key = ?1 AND bytes = 0
         AND NOT EXISTS (SELECT 1 FROM keys WHERE poster = ?1)",
    )?;
    forget.execute([poster.0]).map(drop)
}
