//! A list whose older entries are kept as bytes until one of them is read.

use std::{
    ops::Index,
    sync::{Arc, OnceLock},
};

use crate::{
    Refusal,
    codec::{Put, Reader},
    paged::Paged,
    storable::{Storable, store_fields},
};

/// The entries that are encoded together.
const PAGE: usize = 32;

/// A list that grows only at its end, for entries that take far more memory than bytes and that are
/// seldom read once they are old. Clones share their pages, and whatever any of them has decoded.
#[derive(Clone, Debug)]
pub(crate) struct Archive<T> {
    pages: Paged<Arc<Page<T>>>,
    /// The entries that follow the pages.
    recent: Vec<T>,
}

/// Exactly [`PAGE`] entries.
#[derive(Debug)]
struct Page<T> {
    bytes: Box<[u8]>,
    entries: OnceLock<Box<[T]>>,
}

impl<T> Default for Archive<T> {
    fn default() -> Self {
        Self { pages: Paged::default(), recent: Vec::new() }
    }
}

impl<T: Storable> Archive<T> {
    pub fn len(&self) -> usize {
        self.pages.len() * PAGE + self.recent.len()
    }

    pub fn push(&mut self, entry: T) {
        self.recent.push(entry);
    }

    /// Takes back entries that were pushed since the last [`Archive::compact`].
    pub fn truncate(&mut self, length: usize) {
        self.recent.truncate(length - self.pages.len() * PAGE);
    }

    /// Encodes as many of the recent entries as make whole pages.
    pub fn compact(&mut self) {
        if self.recent.len() < PAGE {
            return;
        }
        let rest = self.recent.split_off(self.recent.len() / PAGE * PAGE);
        let mut bytes = Vec::new();
        for entries in std::mem::replace(&mut self.recent, rest).chunks(PAGE) {
            bytes.clear();
            entries.iter().for_each(|entry| entry.store(&mut bytes));
            self.pages.push(Page::of(&bytes).into());
        }
    }
}

impl<T: Storable> Index<usize> for Archive<T> {
    type Output = T;

    fn index(&self, index: usize) -> &T {
        match self.pages.get(index / PAGE) {
            Some(page) => &page.entries()[index % PAGE],
            None => &self.recent[index - self.pages.len() * PAGE],
        }
    }
}

impl<T: Storable> Page<T> {
    fn of(bytes: &[u8]) -> Self {
        Self { bytes: bytes.into(), entries: OnceLock::new() }
    }

    fn entries(&self) -> &[T] {
        self.entries.get_or_init(|| {
            let from = &mut Reader::new(&self.bytes);
            (0..PAGE).map(|_| T::load(from).expect("this program encoded the page")).collect()
        })
    }
}

impl<T: Storable> Storable for Page<T> {
    fn store(&self, out: &mut Vec<u8>) {
        out.put_bytes(&self.bytes);
    }

    fn load(from: &mut Reader) -> Result<Self, Refusal> {
        Ok(Self::of(from.bytes(usize::MAX, "a snapshot")?))
    }
}

store_fields!(Archive<T> { pages, recent });

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_survives_snapshots_as_it_grows_and_decodes_only_the_page_that_is_read() {
        let mut archive = Archive::<u32>::default();
        for added in [0, 1, PAGE - 1, 3 * PAGE + 5, PAGE] {
            (archive.len()..archive.len() + added + 2).for_each(|it| archive.push(it as u32 * 7));
            archive.truncate(archive.len() - 2);
            archive.compact();
            let mut bytes = Vec::new();
            archive.store(&mut bytes);
            archive = Archive::load(&mut Reader::new(&bytes)).unwrap();
        }
        assert_eq!((archive.len(), archive[PAGE]), (5 * PAGE + 5, PAGE as u32 * 7));
        assert_eq!(archive.pages.iter().filter(|it| it.entries.get().is_some()).count(), 1);
        assert!((0..archive.len()).all(|index| archive[index] == index as u32 * 7));
    }
}
