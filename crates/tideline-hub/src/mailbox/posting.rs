//! Storing a post. A poster's parcels can push out only that poster's own, once those are a day old.

use std::collections::BTreeSet;

use rusqlite::{Connection, OptionalExtension, Result, params};
use tideline_core::Key;
use tideline_mailbox::{
    limits::QUOTA_BYTES,
    wire::{MailboxId, Parcel, Refusal, Serial, WrappedKey},
};

use super::{
    Caller, alarms, losses, shares,
    shelter::{Claim, IS_LOOSE, record_without_claim},
    slips, soundness,
};
use crate::limits;

/// One poster's dealings with one mailbox, inside a transaction.
pub(super) struct Post<'a> {
    pub database: &'a Connection,
    pub mailbox: MailboxId,
    pub poster: Caller,
    pub capacity_bytes: u64,
    pub now_s: u32,
}

/// Which of a post's parcels raise their recipients' alarms.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Urgency<'a> {
    /// All of them, and they claim shelter.
    Removal,
    /// Those in these places, if any.
    WordIn(&'a [u32]),
}

impl Post<'_> {
    /// Stores keys, parcels and a slip. After a refusal the transaction must be rolled back.
    pub fn store(
        &self,
        keys: &[WrappedKey],
        parcels: &[Parcel],
        slip: Option<&Parcel>,
        urgency: Urgency,
        run: i64,
    ) -> Result<Result<(), Refusal>> {
        let Self { database, poster, capacity_bytes, now_s, .. } = *self;
        let widths = self.widths(keys, parcels.iter().chain(slip))?;
        if widths.iter().sum::<usize>() > limits::POST_RECIPIENTS {
            return Ok(Err(Refusal::TooWide));
        }
        let claim = |_| {
            let parcels = parcels.iter().map(shares::parcel_bytes);
            let bytes: usize = widths.iter().copied().map(shares::key_bytes).chain(parcels).sum();
            Claim::of(database, poster, bytes as u64, capacity_bytes, now_s)
        };
        let claim = (urgency == Urgency::Removal).then_some(()).map(claim).transpose()?;
        // A removal must get in even if its poster is the one who holds most, or has used their quota.
        let is_sheltered = claim.as_ref().is_some_and(|it| it.is_sheltered);
        let spared = Some(poster.key).filter(|_| !is_sheltered);
        if !shares::make_room(database, spared, capacity_bytes, now_s)? {
            return Ok(Err(Refusal::NoSpace));
        }
        let (mailbox, mut serial) = self.open_mailbox(run)?;
        let (mut used_keys, mut rows, first) =
            (BTreeSet::new(), Vec::new(), serial.saturating_add(1));
        let mut alarmed_keys = BTreeSet::new();
        for (place, parcel) in (0..).zip(parcels) {
            let Some((key, key_bytes)) = self.key_of(mailbox, parcel, keys, &used_keys)? else {
                return Ok(Err(Refusal::UnknownKey));
            };
            let bytes = shares::parcel_bytes(parcel) + key_bytes;
            let Some(next) = serial.checked_add(1) else { return Ok(Err(Refusal::NoSpace)) };
            serial = next;
            used_keys.insert(key);
            shares::charge(self.database, self.poster, bytes, self.now_s)?;
            let Parcel { body_hash, signature, label, body, .. } = parcel;
            let row = self
                .database
                .prepare_cached("INSERT INTO parcels VALUES (NULL, ?, ?, ?, ?, ?, ?, ?, ?, ?)")?
                .insert(params![
                    mailbox,
                    serial,
                    key,
                    self.now_s,
                    bytes as i64,
                    body_hash,
                    signature,
                    label,
                    body
                ])?;
            rows.push(row);
            if matches!(urgency, Urgency::WordIn(places) if places.contains(&place)) {
                record_without_claim(database, poster.key, row)?;
                alarmed_keys.insert(key);
            }
        }
        if let Some(slip) = slip {
            let Some((key, key_bytes)) = self.key_of(mailbox, slip, keys, &used_keys)? else {
                return Ok(Err(Refusal::UnknownKey));
            };
            let bytes =
                slips::replace(database, (mailbox, poster.key), key, slip, first..=serial, now_s)?;
            shares::charge(database, poster, bytes + key_bytes, now_s)?;
        }
        database
            .prepare_cached("UPDATE mailboxes SET last_serial = ? WHERE row = ?")?
            .execute(params![serial, mailbox])?;
        if let Some(claim) = claim {
            claim.record(database, &rows)?;
            alarmed_keys = used_keys;
        }
        if !alarmed_keys.is_empty() {
            alarms::raise(database, mailbox, poster.key, &alarmed_keys)?;
        }
        if is_sheltered { Ok(Ok(())) } else { self.keep_within_quota(mailbox) }
    }

    /// The row of a parcel's key, which is stored if it is among the `new`, and the bytes that this took.
    /// One that the hub held is checked, unless it is among those `used` already.
    fn key_of(
        &self,
        mailbox: i64,
        parcel: &Parcel,
        new: &[WrappedKey],
        used: &BTreeSet<i64>,
    ) -> Result<Option<(i64, usize)>> {
        if let Some(known) = self.find_key(mailbox, parcel)? {
            if !used.contains(&known) {
                soundness::check_key(self.database, known)?;
            }
            return Ok(Some((known, 0)));
        }
        let Some(new) = new.iter().find(|it| it.id == parcel.key) else { return Ok(None) };
        let key = self.store_key(mailbox, new)?;
        alarms::note_new_key(self.database, mailbox, self.poster.key, key)?;
        Ok(Some((key, shares::key_bytes(new.wraps.len()))))
    }

    /// How many recipients each of the keys of `parcels` has.
    fn widths<'p>(
        &self,
        keys: &[WrappedKey],
        parcels: impl Iterator<Item = &'p Parcel>,
    ) -> Result<Vec<usize>> {
        let mut count = self.database.prepare_cached(
            "SELECT count(*) FROM mailboxes CROSS JOIN keys ON keys.mailbox = mailboxes.row
             CROSS JOIN wraps ON wraps.key = keys.row
             WHERE mailboxes.id = ? AND poster = ? AND keys.id = ?",
        )?;
        let (mut widths, mut total) = (Vec::new(), 0);
        for id in BTreeSet::from_iter(parcels.map(|parcel| parcel.key)) {
            let names = params![self.mailbox.0, self.poster.key.0, id];
            let stored = count.query_row(names, |row| row.get::<_, u32>(0))? as usize;
            let new = keys.iter().find(|key| key.id == id).map_or(0, |key| key.wraps.len());
            widths.push(stored.max(new));
            total += stored.max(new);
            if total > limits::POST_RECIPIENTS {
                break;
            }
        }
        Ok(widths)
    }

    /// The mailbox's row and last serial. It is made if need be, and so is this run's timeline.
    fn open_mailbox(&self, run: i64) -> Result<(i64, Serial)> {
        let (database, id) = (self.database, self.mailbox.0);
        database
            .prepare_cached("INSERT OR IGNORE INTO mailboxes (id) VALUES (?)")?
            .execute([id])?;
        let find = "SELECT row, last_serial FROM mailboxes WHERE id = ?";
        let (mailbox, serial): (i64, Serial) =
            database.prepare_cached(find)?.query_row([id], |row| row.try_into())?;
        let timeline = params![mailbox, rand::random::<[u8; 8]>(), run, serial];
        database
            .prepare_cached("INSERT OR IGNORE INTO timelines VALUES (NULL, ?, ?, ?, ?)")?
            .execute(timeline)?;
        Ok((mailbox, serial))
    }

    fn find_key(&self, mailbox: i64, parcel: &Parcel) -> Result<Option<i64>> {
        self.database
            .prepare_cached("SELECT row FROM keys WHERE mailbox = ? AND poster = ? AND id = ?")?
            .query_row(params![mailbox, self.poster.key.0, parcel.key], |row| row.get(0))
            .optional()
    }

    fn store_key(
        &self,
        mailbox: i64,
        WrappedKey { id, audience, wraps }: &WrappedKey,
    ) -> Result<i64> {
        let row = self
            .database
            .prepare_cached("INSERT INTO keys VALUES (NULL, ?, ?, ?, ?)")?
            .insert(params![mailbox, self.poster.key.0, id, audience.id()])?;
        let mut insert = self.database.prepare_cached("INSERT INTO wraps VALUES (?, ?, ?)")?;
        for (recipient, wrap) in audience.keys().iter().zip(wraps) {
            insert.execute(params![row, recipient.0, wrap])?;
        }
        losses::inherit(self.database, row)?;
        Ok(row)
    }

    /// Removes the poster's oldest parcels until they are within their quota. A recent one is never
    /// removed, or a backlog that is larger than the quota would push out its own beginning. Nor is a sheltered one.
    fn keep_within_quota(&self, mailbox: i64) -> Result<Result<(), Refusal>> {
        let mut excess = bytes_since(self.database, self.mailbox, self.poster.key, 0)?
            .saturating_sub(QUOTA_BYTES);
        if excess == 0 {
            return Ok(Ok(()));
        }
        let mut old = self.database.prepare_cached(&format!(
            "SELECT serial, bytes FROM keys JOIN parcels ON parcels.key = keys.row
             WHERE keys.mailbox = ? AND poster = ? AND posted_at_s < ?
             AND {IS_LOOSE} ORDER BY serial",
        ))?;
        let before_s = self.now_s.saturating_sub(limits::PARCEL_TENURE_S);
        let old =
            old.query_map(params![mailbox, self.poster.key.0, before_s], |row| row.try_into())?;
        for (serial, bytes) in old.collect::<Result<Vec<(Serial, u32)>>>()? {
            let condition = "parcels.mailbox = ? AND serial = ?";
            slips::note_loss(self.database, condition, &[mailbox, serial.into()])?;
            let parcel = params![mailbox, serial];
            self.database
                .execute("DELETE FROM parcels WHERE mailbox = ? AND serial = ?", parcel)?;
            losses::note(self.database, mailbox, Some(self.poster.key), serial)?;
            excess = excess.saturating_sub(bytes.into());
            if excess == 0 {
                return Ok(Ok(()));
            }
        }
        Ok(Err(Refusal::OverQuota))
    }
}

/// How much more someone could store in a mailbox today.
pub(super) fn room_bytes(
    database: &Connection,
    mailbox: MailboxId,
    poster: Key,
    now_s: u32,
) -> Result<u32> {
    let recent =
        bytes_since(database, mailbox, poster, now_s.saturating_sub(limits::PARCEL_TENURE_S))?;
    Ok(QUOTA_BYTES.saturating_sub(recent).try_into().unwrap_or(u32::MAX))
}

fn bytes_since(
    database: &Connection,
    mailbox: MailboxId,
    poster: Key,
    since_s: u32,
) -> Result<u64> {
    let mut sum = database.prepare_cached(
        "SELECT coalesce(sum(bytes), 0) FROM mailboxes
         JOIN keys ON keys.mailbox = mailboxes.row JOIN parcels ON parcels.key = keys.row
         WHERE mailboxes.id = ? AND poster = ? AND posted_at_s >= ?",
    )?;
    sum.query_row(params![mailbox.0, poster.0, since_s], |row| row.get(0)).map(i64::unsigned_abs)
}
