//! Keeping urgent parcels from being pushed out, so that nobody can fill a hub to hide their removal.
//!
//! Anyone can mark a post urgent and make up keys, so the shelter is small and is shared out by
//! network, with old keys apart from new ones. A post that finds its share full is stored like any
//! other, and its poster is told that it is exposed.

use rusqlite::{Connection, OptionalExtension, Result, params};
use tideline_core::Key;
use tideline_mailbox::wire::{MailboxId, Serial};

use super::Caller;
use crate::limits;

/// In SQL: whether the row of `parcels` at hand can be pushed out.
pub(super) const IS_LOOSE: &str =
    "NOT EXISTS (SELECT 1 FROM urgent WHERE parcel = parcels.row AND is_sheltered)";

/// Where one urgent post stands.
pub(super) struct Claim {
    poster: Key,
    network: Vec<u8>,
    is_new: bool,
    bytes: u64,
    /// Whether there is room for it in the shelter.
    pub is_sheltered: bool,
}

impl Claim {
    /// The claim of a post that keeps so many bytes in the hub.
    pub fn of(
        database: &Connection,
        caller: Caller,
        bytes: u64,
        capacity_bytes: u64,
        now_s: u32,
    ) -> Result<Self> {
        let since_s: Option<u32> = database
            .prepare_cached("SELECT since_s FROM posters WHERE key = ?")?
            .query_row([caller.key.0], |row| row.get(0))
            .optional()?;
        let is_new = since_s.is_none_or(|it| it >= now_s.saturating_sub(limits::NEW_POSTER_S));
        let (poster, network) = (caller.key, caller.network());
        let (of_age, of_network, of_key): (i64, i64, i64) = database
            .prepare_cached(
                "SELECT coalesce(sum(bytes), 0), coalesce(sum(bytes * (network = ?2)), 0),
                     coalesce(sum(bytes * (poster = ?3)), 0)
                 FROM urgent WHERE is_sheltered AND is_new = ?1",
            )?
            .query_row(params![is_new, network, poster.0], |row| row.try_into())?;
        let fits =
            |(used, parts): (i64, u64)| used.unsigned_abs() + bytes <= capacity_bytes / parts;
        let parts_by_age = match fits((of_network, limits::SHELTER_PARTS_OF_LITTLE)) {
            true => limits::SHELTER_PARTS_WITH_RESERVE,
            false => limits::SHELTER_PARTS_BY_AGE,
        };
        let shares = [
            (of_age, parts_by_age),
            (of_network, limits::SHELTER_PARTS_BY_NETWORK),
            (of_key, limits::SHELTER_PARTS_BY_KEY),
        ];
        Ok(Self { poster, network, is_new, bytes, is_sheltered: shares.into_iter().all(fits) })
    }

    /// Records the post's parcels, which are in these rows.
    pub fn record(&self, database: &Connection, parcels: &[i64]) -> Result<()> {
        let Self { poster, network, is_new, bytes, is_sheltered } = self;
        let each = bytes.div_ceil(parcels.len().max(1) as u64) as i64;
        let mut insert = database.prepare_cached("INSERT INTO urgent VALUES (?, ?, ?, ?, ?, ?)")?;
        parcels.iter().try_for_each(|row| {
            insert.execute(params![row, poster.0, network, is_new, each, is_sheltered]).map(drop)
        })
    }
}

/// Has the parcel in this row listed as urgent, though it claims no bytes of the shelter.
pub(super) fn record_without_claim(database: &Connection, poster: Key, row: i64) -> Result<()> {
    let mut insert = database.prepare_cached("INSERT INTO urgent VALUES (?, ?, x'', 0, 0, 0)")?;
    insert.execute(params![row, poster.0]).map(drop)
}

/// The serial of someone's latest parcel in a mailbox that claimed shelter and found none, or 0.
pub(super) fn exposed(database: &Connection, mailbox: MailboxId, poster: Key) -> Result<Serial> {
    database
        .prepare_cached(
            "SELECT coalesce(max(serial), 0) FROM urgent CROSS JOIN parcels ON parcels.row = parcel
             CROSS JOIN mailboxes ON mailboxes.row = mailbox
             WHERE poster = ? AND NOT is_sheltered AND urgent.bytes > 0 AND id = ?",
        )?
        .query_row(params![poster.0, mailbox.0], |row| row.get(0))
}
