//! Names with all but two bytes of their ids left out, which take a quarter of the room in a list.
//!
//! Two bytes tell apart forks that were not made to look alike. An author can make theirs look alike,
//! so whoever finds an operation in this way must have that checked. [`Graph::locate`] finds none.
//!
//! Where its sender may be gone before that, a name is *pinned* by two bytes of a hash of the whole id, under a
//! salt that the author could not foresee.

use std::{
    cell::LazyCell,
    collections::BTreeMap,
    ops::{Range, RangeInclusive},
};

use super::{Cut, Graph, IdCache, Name, name::shorten};
use crate::{
    Log, Malformed, Op, OpId,
    codec::{Put, Reader},
};

/// How much of the id is kept. The rest is zeros, as that of no real id is.
const KEPT_BYTES: usize = 2;
/// Where a pinned name has its pin and the salt of that. The rest is zeros.
const PIN: Range<usize> = KEPT_BYTES..KEPT_BYTES + size_of::<Pin>();
const SALT: Range<usize> = PIN.end..PIN.end + size_of::<PinSalt>();
/// How many indexed operations whose ids begin alike are looked at.
const MOST_ALIKE: usize = 256;

/// What tells an edit from the forks that have been made to look like it.
pub type Pin = [u8; 2];
/// What a pin is made under.
pub type PinSalt = [u8; 4];

impl Name {
    /// The same place, with only the start of the id. Only edits are ever named so.
    pub fn abridged(mut self) -> Self {
        if self.log == Log::Edits {
            self.id[KEPT_BYTES..].fill(0);
        }
        self
    }

    /// Whether it has only the start of the id.
    pub fn is_abridged(&self) -> bool {
        self.log == Log::Edits && self.id[KEPT_BYTES..].iter().all(|&byte| byte == 0)
    }

    /// The pin of this name, which is full.
    pub fn pin(&self, salt: PinSalt) -> Pin {
        let hash = blake3::Hasher::new().update(&salt).update(&self.id).finalize();
        std::array::from_fn(|index| hash.as_bytes()[index])
    }

    /// This name, which is abridged, with the pin of the full one.
    pub fn pinned(mut self, salt: PinSalt, pin: Pin) -> Self {
        self.id[PIN].copy_from_slice(&pin);
        self.id[SALT].copy_from_slice(&salt);
        self
    }

    fn is_pinned(&self) -> bool {
        let is_blank = self.id[SALT.end..].iter().all(|&byte| byte == 0);
        self.log == Log::Edits && is_blank && !self.is_abridged()
    }

    /// Whether it is `full`, or that name abridged or pinned.
    pub fn stands_for(&self, full: &Self) -> bool {
        let salt = std::array::from_fn(|index| self.id[SALT][index]);
        self == full
            || *self == full.abridged()
            || self.is_pinned() && *self == full.abridged().pinned(salt, full.pin(salt))
    }

    /// Whether it stands for the operation that is at its place and has this `id`.
    pub fn stands_for_id(&self, id: OpId) -> bool {
        self.stands_for(&Self { id: shorten(id), ..*self })
    }

    /// Every name that is abridged to the same as this one.
    pub fn alike(&self) -> RangeInclusive<Self> {
        let mut last = *self;
        if self.log == Log::Edits {
            last.id[KEPT_BYTES..].fill(u8::MAX);
        }
        self.abridged()..=last
    }

    /// Appends a list, which is short if it ends with abridged names in ascending order. The first
    /// bytes of their authors then take a bit each, and a bit for each step from one value to the next.
    pub fn encode_all(names: &[Self], out: &mut Vec<u8>) {
        let mut next = u8::MAX;
        let is_in_order = |name: &&Self| {
            name.is_abridged() && name.author[0] <= std::mem::replace(&mut next, name.author[0])
        };
        let count = names.iter().rev().take_while(is_in_order).count();
        let (full, abridged) = names.split_at(names.len() - count);
        out.put_list(full, Self::encode);
        let mut steps = Vec::new();
        for (index, name) in abridged.iter().enumerate() {
            let bit = index + usize::from(name.author[0]);
            steps.resize(bit / 8 + 1, 0);
            steps[bit / 8] |= 1 << (bit % 8);
        }
        out.put_bytes(&steps);
        for name in abridged {
            out.put(&name.author[1..]);
            out.put_number(name.seq);
            out.put(&name.id[..KEPT_BYTES]);
        }
    }

    /// Reads what [`Name::encode_all`] wrote, if that is no more than `limit` names.
    pub fn decode_all(from: &mut Reader, limit: usize) -> Result<Vec<Self>, Malformed> {
        const WHAT: &str = "a list of names";
        let mut names = from.list(limit, WHAT, Self::decode)?;
        let steps = from.bytes((limit + 256).div_ceil(8), WHAT)?;
        let bits = (0..8 * steps.len()).filter(|bit| steps[bit / 8] >> (bit % 8) & 1 == 1);
        for (index, bit) in bits.enumerate() {
            let first = u8::try_from(bit - index).ok().filter(|_| names.len() < limit);
            let mut author = [first.ok_or(Malformed::TooLarge(WHAT))?; 4];
            author[1..].copy_from_slice(from.take(3)?);
            let mut name = Self { author, log: Log::Edits, seq: from.number()?, id: [0; _] };
            name.id[..KEPT_BYTES].copy_from_slice(from.take(KEPT_BYTES)?);
            names.push(name);
        }
        Ok(names)
    }
}

impl Graph {
    /// As [`Graph::locate`], but an abridged name finds an edit that it may stand for.
    pub fn locate_loosely(&self, name: &Name) -> Option<Op> {
        if !name.is_abridged() {
            return self.locate(name);
        }
        let start = &name.id[..KEPT_BYTES];
        self.search(name.author, name.log, name.seq, start, &mut IdCache::default()).or_else(|| {
            let mut alike = self.locator.indexed.like(start).take(MOST_ALIKE);
            alike.find(|&op| name.stands_for(&self.name(op)))
        })
    }

    /// The same, but a pinned name finds the edit that it stands for too.
    pub fn locate_pinned(&self, name: &Name) -> Option<Op> {
        if !name.is_pinned() {
            return self.locate_loosely(name);
        }
        let branches = self.searched_for(name.author, name.log);
        let there = branches.filter(|it| it.seqs.contains(&name.seq)).map(|it| it.op_at(name.seq));
        let alike = self.locator.indexed.like(&name.id[..KEPT_BYTES]).take(MOST_ALIKE);
        there.chain(alike).find(|&op| name.stands_for(&self.name(op)))
    }

    /// Finds names as if the graph held only `view`. An abridged one is sought only if the view has
    /// just one tip in logs that it fits, so that forks outside the view make no difference.
    pub fn finder_within(&self, view: Cut) -> impl Fn(&Name) -> Option<Op> {
        let within = view.clone();
        let only_tips = LazyCell::new(move || {
            let mut tips = BTreeMap::new();
            for (id, seq) in within.tips(self).into_iter().map(|tip| self.position(tip)) {
                let log = (Name::hint(self.branch(id).author), self.branch(id).log);
                tips.entry(log).and_modify(|it| *it = None).or_insert(Some((id, seq)));
            }
            tips
        });
        move |name| {
            if !name.is_abridged() {
                return self.locate(name).filter(|&op| view.contains(self, op));
            }
            let (branch, last) = (*only_tips.get(&(name.author, name.log))?)?;
            let op = (name.seq <= last).then(|| self.op_on_path(branch, name.seq))?;
            name.stands_for(&self.name(op)).then_some(op)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Key, OpId};

    fn name(nth: u32) -> Name {
        let hash = |of: u32| *blake3::hash(&of.to_le_bytes()).as_bytes();
        Name::new(Key(hash(nth)), Log::Edits, nth, OpId(hash(!nth)))
    }

    fn encoded(names: &[Name]) -> Vec<u8> {
        let mut bytes = Vec::new();
        Name::encode_all(names, &mut bytes);
        bytes
    }

    #[test]
    fn any_list_survives_and_a_sorted_abridged_one_takes_seven_bytes_a_name() {
        let mut names = Vec::from_iter((0..1000).map(|nth| name(nth).abridged()));
        names[3] = name(3);
        let unsorted = names.clone();
        names[4..].sort();
        for list in [&[], &names[..1], &names[..4], &unsorted[..], &names[..]] {
            let bytes = encoded(list);
            assert_eq!(Name::decode_all(&mut Reader::new(&bytes), 1000).as_deref(), Ok(list));
        }
        assert!(encoded(&names[4..]).len() < 7100);
    }

    #[test]
    fn a_list_that_is_too_long_or_steps_past_the_last_author_is_refused() {
        let mut names = Vec::from_iter((0..10).map(|nth| name(nth).abridged()));
        names.sort();
        assert!(Name::decode_all(&mut Reader::new(&encoded(&names)), 9).is_err());
        let past_the_last = [&[0, 33][..], &[0; 32], &[1], &[0; 6]].concat();
        assert!(Name::decode_all(&mut Reader::new(&past_the_last), 9).is_err());
    }
}
