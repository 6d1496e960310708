//! Doing a chore in parts, between which posts have their turns.

use rusqlite::{Connection, Result};

/// One of so many equal parts of each table.
#[derive(Clone, Copy, Debug)]
pub(super) struct Part {
    nth: u32,
    of: u32,
}

impl Part {
    pub const WHOLE: Self = Self { nth: 0, of: 1 };
    /// Posters are shared out by the first two bytes of their keys.
    const MOST: u32 = 1 << 16;

    /// About so many parts, in order.
    pub fn all(count: u64) -> impl Iterator<Item = Self> {
        let of = count.clamp(1, Self::MOST.into()) as u32;
        (0..of).map(move |nth| Self { nth, of })
    }

    pub fn is_first(self) -> bool {
        self.nth == 0
    }

    pub fn is_last(self) -> bool {
        self.nth + 1 == self.of
    }

    /// The first and the last of its rows in a table. If that grows meanwhile, a few are left for next time.
    pub fn rows(self, database: &Connection, table: &str) -> Result<[i64; 2]> {
        let ends = format!(
            "SELECT coalesce((SELECT min(row) FROM {table}), 0), coalesce((SELECT max(row) FROM {table}), 0)"
        );
        let (first, last): (i64, i64) =
            database.prepare_cached(&ends)?.query_row([], |row| row.try_into())?;
        let size = last.saturating_sub(first) / i64::from(self.of) + 1;
        let start = |nth: u32| first.saturating_add(size.saturating_mul(nth.into()));
        Ok([start(self.nth), start(self.nth + 1) - 1])
    }

    /// Two strings, between which lie the public keys that it has.
    pub fn keys(self) -> [Vec<u8>; 2] {
        let start = |nth: u32| u64::from(nth) * u64::from(Self::MOST) / u64::from(self.of);
        let prefix = |number: u64| (number as u16).to_be_bytes().to_vec();
        [prefix(start(self.nth)), [prefix(start(self.nth + 1) - 1), vec![u8::MAX; 32]].concat()]
    }
}

#[cfg(test)]
mod tests {
    use tideline_core::Key;
    use tideline_mailbox::{
        Reply, Request,
        wire::{Audience, Collect, MailboxId, Parcel, WrappedKey},
    };

    use super::*;
    use crate::{Store, limits::PARCEL_LIFETIME_S};

    fn exchange(parcels: Vec<Parcel>) -> Request {
        let (audience, wraps) = (Audience::new([Key([1; 32])]), vec![[0; 80]]);
        let (keys, collect) =
            (vec![WrappedKey { id: [0; 32], audience, wraps }], Collect::default());
        let mailbox = MailboxId([0; 32]);
        Request::Exchange { mailbox, keys, parcels, slip: None, is_urgent: false, collect }
    }

    /// What is left after an expiry in so many parts: the serials, the last that is lost, and the file's size.
    fn left_by(parts: u64) -> (Vec<u32>, u32, u64) {
        let mut store = Store::open(None, u64::MAX).unwrap();
        for nth in 0..=u8::MAX {
            let (label, body) = (Vec::new(), vec![0; 9000]);
            let parcel =
                Parcel { key: [0; 32], label, body_hash: [0; 32], signature: [0; 64], body };
            store.answer(Key([nth; 32]), &exchange(vec![parcel]), nth.into());
        }
        let now_s = PARCEL_LIFETIME_S + 250;
        Part::all(parts).for_each(|part| store.expire_parcels(now_s, part));
        Part::all(parts).for_each(|part| store.expire_the_rest(now_s, part));
        let Reply::Page(page) = store.answer(Key([1; 32]), &exchange(Vec::new()), now_s) else {
            panic!()
        };
        (
            page.parcels.iter().map(|it| it.serial).collect(),
            page.lost_through,
            store.size_bytes() >> 16,
        )
    }

    #[test]
    fn an_expiry_in_parts_leaves_what_a_whole_one_does() {
        let whole = left_by(1);
        assert_eq!((whole.0.len(), whole.1), (6, 250));
        [7, 300].into_iter().for_each(|parts| assert_eq!(left_by(parts), whole));
    }
}
