//! Two token buckets for each account, which limit how fast its work is taken and never how much.
//!
//! All of an account's new work drains both buckets, whoever brings it. What its author sends must
//! fit the small one, and what a member relays must fit the large one. They refill by the wall clock
//! and are saved with the dossier, so neither a restart nor setting the work aside refills them.

use std::collections::BTreeMap;

use tideline_core::{
    Key, Malformed,
    codec::{Put, Reader},
    graph::Name,
};

use super::Account;
use crate::{
    Millis,
    bucket::{Bucket, Rate},
    limits,
};

/// The size of one of the two buckets, and what a fork takes from it besides its bytes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Quota {
    rate: Rate,
    fork_bytes: u64,
}

impl Quota {
    /// A bucket that holds `bytes`, and refills in a day.
    pub const fn daily(bytes: u64, fork_bytes: u64) -> Self {
        Self { rate: Rate { burst: bytes, per_second: bytes.div_ceil(24 * 60 * 60) }, fork_bytes }
    }

    fn cost(self, work: &Work) -> u64 {
        work.bytes + work.forks * self.fork_bytes
    }
}

/// Whose pair of buckets is charged. Someone who is removed has a fresh pair, because their removal
/// follows work that a peer must be able to take even if their flood has emptied the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Holder {
    pub account: Account,
    pub is_removed: bool,
}

/// What a batch adds to one account.
#[derive(Clone, Copy, Debug)]
pub(super) struct Work {
    pub bytes: u64,
    pub forks: u64,
    /// The first of its operations.
    pub first: Name,
}

/// One account's work in a batch, and who brought it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Charge {
    pub(super) holder: Holder,
    pub(super) work: Work,
    pub(super) sender: Key,
}

/// An account that has used more than half of its quota, for an admin to look into.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct QuotaUse {
    /// The author of the work, or the person who appointed its authors.
    pub sponsor: Key,
    /// Whether that person was removed already when the work came.
    pub is_removed: bool,
    /// The size of all that has come since the buckets were last full.
    pub bytes: u64,
    /// The first operation of that.
    pub since: Name,
    /// The peer who brought the most of it.
    pub carrier: Key,
}

/// One holder's buckets, and the story of what has drained them since they were last full.
#[derive(Clone, Debug)]
struct Meter {
    first_hand: Bucket,
    relayed: Bucket,
    since: Name,
    bytes_by_sender: BTreeMap<Key, u64>,
}

/// Every account's buckets. Those that are full are not kept.
#[derive(Debug, Default)]
pub(crate) struct Quotas {
    meters: BTreeMap<Holder, Meter>,
    /// The last reading of the wall clock.
    clock_s: u32,
    /// The sum of that clock's steps forward, so that setting it back empties no bucket.
    now: Millis,
    /// What has been charged since the last save.
    unsaved_bytes: u64,
    /// Whether some of the user's own work is beyond their quota, and no member is known to hold it.
    pub is_own_work_waiting: bool,
}

impl Quotas {
    /// Refills the buckets for the time that has passed.
    pub fn set_clock(&mut self, clock_s: u32) {
        let passed_s = clock_s.saturating_sub(std::mem::replace(&mut self.clock_s, clock_s));
        if passed_s > 0 {
            self.now += Millis::from(passed_s) * 1000;
            self.meters.retain(|_, meter| !meter.is_full(self.now));
        }
    }

    /// How long it will be until a charge fits its bucket, if it does not now.
    pub fn wait_s(&self, charge: &Charge, is_relayed: bool) -> Option<u32> {
        let quota = if is_relayed { limits::RELAYED } else { limits::FIRST_HAND };
        let bucket = |meter: &Meter| if is_relayed { meter.relayed } else { meter.first_hand };
        let bucket = self.meters.get(&charge.holder).map(bucket).unwrap_or_default();
        let lacking = (bucket.spent(quota.rate, self.now) + quota.cost(&charge.work))
            .saturating_sub(quota.rate.burst);
        let wait_s = lacking.div_ceil(quota.rate.per_second);
        (wait_s > 0).then(|| wait_s.try_into().unwrap_or(u32::MAX))
    }

    /// Drains both buckets of an account, whose work has been stored.
    pub fn charge(&mut self, Charge { holder, work, sender }: &Charge) {
        let meter = self.meters.entry(*holder).or_insert_with(|| Meter {
            first_hand: Bucket::default(),
            relayed: Bucket::default(),
            since: work.first,
            bytes_by_sender: BTreeMap::new(),
        });
        for (bucket, quota) in
            [(&mut meter.first_hand, limits::FIRST_HAND), (&mut meter.relayed, limits::RELAYED)]
        {
            bucket.drain(quota.rate, quota.cost(work), self.now);
        }
        *meter.bytes_by_sender.entry(*sender).or_default() += work.bytes;
        self.unsaved_bytes += limits::FIRST_HAND.cost(work);
    }

    /// The accounts that have used more than half of their quota.
    pub fn heavy_uses(&self) -> impl Iterator<Item = QuotaUse> {
        let rate = limits::FIRST_HAND.rate;
        let meters = self.meters.iter();
        let heavy =
            meters.filter(move |(_, it)| it.first_hand.spent(rate, self.now) > rate.burst / 2);
        heavy.filter_map(|(holder, meter)| {
            Some(QuotaUse {
                sponsor: holder.account.sponsor(),
                is_removed: holder.is_removed,
                bytes: meter.bytes_by_sender.values().sum(),
                since: meter.since,
                carrier: *meter.bytes_by_sender.iter().max_by_key(|(_, bytes)| **bytes)?.0,
            })
        })
    }

    /// Whether so much has been charged, since this last said so, that a crash should not forget it.
    pub fn take_save_due(&mut self) -> bool {
        let is_due = self.unsaved_bytes >= limits::UNSAVED_QUOTA_BYTES;
        self.unsaved_bytes %= limits::UNSAVED_QUOTA_BYTES;
        is_due
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::new();
        out.put_number(self.clock_s);
        out.put(&self.now.to_le_bytes());
        out.put_byte(self.is_own_work_waiting.into());
        out.put_list(&Vec::from_iter(&self.meters), |(holder, meter), out| {
            let is_own = matches!(holder.account, Account::Own(_));
            out.put(&holder.account.sponsor().0);
            out.put(&[is_own.into(), holder.is_removed.into()]);
            meter.encode(out);
        });
        out
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        let entry = |from: &mut Reader| -> Result<_, Malformed> {
            let (sponsor, is_own) = (Key::decode(from)?, from.flag()?);
            let account = if is_own { Account::Own(sponsor) } else { Account::PuppetsOf(sponsor) };
            Ok((Holder { account, is_removed: from.flag()? }, Meter::decode(from)?))
        };
        let from = &mut Reader::new(bytes);
        Ok(Self {
            clock_s: from.number()?,
            now: Millis::from_le_bytes(from.array()?),
            is_own_work_waiting: from.flag()?,
            meters: BTreeMap::from_iter(from.list(usize::MAX, "a list of quotas", entry)?),
            unsaved_bytes: 0,
        })
    }
}

impl Meter {
    fn is_full(&self, now: Millis) -> bool {
        self.first_hand.spent(limits::FIRST_HAND.rate, now) == 0
            && self.relayed.spent(limits::RELAYED.rate, now) == 0
    }

    fn encode(&self, out: &mut Vec<u8>) {
        out.put(&self.first_hand.to_bytes());
        out.put(&self.relayed.to_bytes());
        self.since.encode(out);
        out.put_list(&Vec::from_iter(&self.bytes_by_sender), |(sender, bytes), out| {
            out.put(&sender.0);
            out.put(&bytes.to_le_bytes());
        });
    }

    fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        let sender = |from: &mut Reader| -> Result<_, Malformed> {
            Ok((Key::decode(from)?, u64::from_le_bytes(from.array()?)))
        };
        Ok(Self {
            first_hand: Bucket::from_bytes(from.array()?),
            relayed: Bucket::from_bytes(from.array()?),
            since: Name::decode(from)?,
            bytes_by_sender: BTreeMap::from_iter(from.list(
                usize::MAX,
                "a list of senders",
                sender,
            )?),
        })
    }
}
