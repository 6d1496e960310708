//! Sharing out a full disk, so that a flood pushes out only itself.
//!
//! Keys and mailboxes cost nothing to make, so neither can be given a share. What a flooder cannot
//! make up is age and addresses. Room is therefore taken first from the keys that are new here, while
//! those hold more than their part; among them from the network that holds most; and there from the
//! key that holds most. If that is the caller's own, the post is refused.

use std::net::{IpAddr, SocketAddr};

use rusqlite::{Connection, OptionalExtension, Result, params};
use tideline_core::Key;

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
    pub(super) fn network(&self) -> Vec<u8> {
        match self.address.map(|address| address.ip().to_canonical()) {
            Some(IpAddr::V4(ip)) => ip.octets().into(),
            Some(IpAddr::V6(ip)) => ip.octets()[..6].into(),
            None => Vec::new(),
        }
    }
}

/// What a poster holds: parcels, wraps and notes, with the rows around them.
const HELD_BYTES: &str = "(
    SELECT coalesce(sum(?1 + length(label) + length(body)), 0)
    FROM keys JOIN parcels ON parcels.key = keys.row WHERE poster = posters.key
) + (SELECT count(*) * ?2 FROM keys JOIN wraps ON wraps.key = keys.row WHERE poster = posters.key)
  + (SELECT count(*) * ?1 FROM slots WHERE author = posters.key)";
const ROW_BYTES: [i64; 2] = [limits::PARCEL_OVERHEAD_BYTES as i64, limits::WRAP_BYTES as i64];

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

/// Counts afresh what everyone holds, and forgets those who hold nothing.
pub(super) fn recount(database: &Connection) -> Result<()> {
    database.execute("INSERT OR IGNORE INTO posters SELECT poster, x'', 0, 0 FROM keys", [])?;
    database.execute(&format!("UPDATE posters SET bytes = {HELD_BYTES}"), ROW_BYTES)?;
    database.execute("DELETE FROM posters WHERE bytes = 0", []).map(drop)
}

/// Removes others' parcels until the file is within its capacity, and says whether that
/// could be done. If not, the transaction must be rolled back.
pub(super) fn make_room(
    database: &Connection,
    caller: Key,
    capacity_bytes: u64,
    now_s: u32,
) -> Result<bool> {
    while used_bytes(database)? >= capacity_bytes {
        match greediest(database, capacity_bytes, now_s)? {
            Some(poster) if poster != caller => evict(database, poster)?,
            _ => return Ok(false),
        }
    }
    Ok(true)
}

/// The size of the file, less what is free in it.
pub(super) fn used_bytes(database: &Connection) -> Result<u64> {
    let mut size = database.prepare_cached(
        "SELECT (page_count - freelist_count) * page_size
         FROM pragma_page_count, pragma_freelist_count, pragma_page_size",
    )?;
    size.query_row([], |row| row.get(0)).map(i64::unsigned_abs)
}

/// The poster from whom room is to be taken.
fn greediest(database: &Connection, capacity_bytes: u64, now_s: u32) -> Result<Option<Key>> {
    let new_since_s = now_s.saturating_sub(limits::NEW_POSTER_S);
    let new_bytes: i64 = database
        .prepare_cached("SELECT coalesce(sum(bytes), 0) FROM posters WHERE since_s >= ?")?
        .query_row([new_since_s], |row| row.get(0))?;
    let are_new_over = new_bytes.unsigned_abs() > capacity_bytes / limits::NEW_POSTERS_PARTS;
    let mut find = database.prepare_cached(
        "SELECT key FROM posters WHERE since_s >= ?1 AND network = (
             SELECT network FROM posters WHERE since_s >= ?1
             GROUP BY network ORDER BY sum(bytes) DESC LIMIT 1)
         ORDER BY bytes DESC LIMIT 1",
    )?;
    find.query_row([if are_new_over { new_since_s } else { 0 }], |row| row.get(0).map(Key))
        .optional()
}

/// Removes a poster's oldest parcel key with its parcels, or if they have none, their notes.
fn evict(database: &Connection, poster: Key) -> Result<()> {
    let oldest = "SELECT row, mailbox FROM keys WHERE poster = ? ORDER BY row LIMIT 1";
    let oldest: Option<(i64, i64)> =
        database.query_row(oldest, [poster.0], |row| row.try_into()).optional()?;
    if let Some((key, mailbox)) = oldest {
        database.execute(
            "UPDATE mailboxes SET lost_through = max(lost_through,
                 (SELECT coalesce(max(serial), 0) FROM parcels WHERE key = ?)) WHERE row = ?",
            [key, mailbox],
        )?;
        database.execute("DELETE FROM parcels WHERE key = ?", [key])?;
        database.execute("DELETE FROM keys WHERE row = ?", [key])?;
        database.execute(
            "DELETE FROM mailboxes WHERE row = ?1 AND NOT EXISTS (SELECT 1 FROM keys WHERE mailbox = ?1)",
            [mailbox],
        )?;
    } else {
        database.execute("DELETE FROM slots WHERE author = ?", [poster.0])?;
    }
    let recount = format!("UPDATE posters SET bytes = {HELD_BYTES} WHERE key = ?3");
    database.execute(&recount, params![ROW_BYTES[0], ROW_BYTES[1], poster.0])?;
    database.execute("DELETE FROM posters WHERE key = ? AND bytes = 0", [poster.0]).map(drop)
}
