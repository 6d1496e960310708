//! Who may leave how much. Nothing is ever pushed out for another file, since its poster was told that it is left.
//!
//! Keys cost nothing, so besides each key there is a limit for each network, and one for all the new keys together.

use rusqlite::{Connection, Result, params};
use tideline_mailbox::locker::Refusal;

use crate::{Caller, limits};

/// What one caller may add in one transaction.
pub(super) struct Room<'a> {
    database: &'a Connection,
    caller: Caller,
    capacity_bytes: u64,
    free_bytes: u64,
    now_s: u32,
    /// What is left of the hub, and of the caller's share. They are counted when they are first needed.
    left: Option<[i64; 2]>,
}

impl Room<'_> {
    pub fn of(
        caller: Caller,
        capacity_bytes: u64,
        free_bytes: u64,
        now_s: u32,
    ) -> impl Fn(&Connection) -> Room {
        move |database| Room { database, caller, capacity_bytes, free_bytes, now_s, left: None }
    }

    /// Whether the disk can take a segment for which room was kept.
    pub fn has_disk(&self) -> bool {
        self.free_bytes > limits::LOCKER_DISK_RESERVE_BYTES
    }

    /// Takes room for a file or a drawer.
    pub fn take(&mut self, bytes: u64) -> Result<Result<(), Refusal>> {
        self.take_within(bytes, 0)
    }

    /// Takes room for permits or wants, which a full hub must still have.
    pub fn take_slack(&mut self, count: usize) -> Result<Result<(), Refusal>> {
        self.take_within(
            count as u64 * limits::PERMIT_BYTES,
            self.capacity_bytes / limits::LOCKER_SLACK_PARTS,
        )
    }

    fn take_within(&mut self, bytes: u64, slack_bytes: u64) -> Result<Result<(), Refusal>> {
        let left = self.left.map_or_else(|| self.count(), Ok)?;
        let after = self.left.insert(left).map(|it| it.saturating_sub_unsigned(bytes));
        Ok(match after.map(|it| it.saturating_add_unsigned(slack_bytes) >= 0) {
            [false, _] => Err(Refusal::Full),
            [_, false] => Err(Refusal::OverQuota),
            _ => {
                self.left = Some(after);
                let mut enrol = self.database.prepare_cached(
                    "INSERT INTO posters VALUES (?1, ?2, ?3, ?3, 0) ON CONFLICT DO UPDATE SET seen_s = ?3",
                )?;
                enrol.execute(params![self.caller.key.0, self.caller.network(), self.now_s])?;
                Ok(())
            }
        })
    }

    /// A key stays with the network from which it first posted.
    fn count(&self) -> Result<[i64; 2]> {
        let mut sums = self.database.prepare_cached(
            "SELECT total(bytes), total(bytes * (key = ?1)),
                total(bytes * (network = coalesce((SELECT network FROM posters WHERE key = ?1), ?2))),
                total(bytes * (since_s > ?3)) * NOT EXISTS (SELECT 1 FROM posters WHERE key = ?1 AND since_s <= ?3)
             FROM posters",
        )?;
        let new_since_s = self.now_s.saturating_sub(limits::NEW_POSTER_S);
        let (all, key, network, new): (f64, f64, f64, f64) = sums
            .query_row(params![self.caller.key.0, self.caller.network(), new_since_s], |row| {
                row.try_into()
            })?;
        let left =
            |eighths: u64, held: f64| (self.capacity_bytes / 8 * eighths) as i64 - held as i64;
        let disk =
            self.free_bytes.min(i64::MAX as u64) as i64 - limits::LOCKER_DISK_RESERVE_BYTES as i64;
        Ok([
            left(8, all).min(left(limits::LOCKER_EIGHTHS_OF_NEW_KEYS, new)).min(disk),
            left(limits::LOCKER_EIGHTHS_BY_KEY, key)
                .min(left(limits::LOCKER_EIGHTHS_BY_NETWORK, network)),
        ])
    }
}
