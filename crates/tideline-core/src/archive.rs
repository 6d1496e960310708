//! A list whose older entries are kept as bytes until one of them is read.

use std::{
    ops::Index,
    sync::{Arc, OnceLock},
};

use crate::{
    Refusal,
    codec::Reader,
    paged::Paged,
    shelved::{PAGE, Shelf, Shelves, Writer, decode_page},
    storable::Storable,
};

/// A list that grows only at its end, for entries that take far more memory than bytes and that are
/// seldom read once they are old. Clones share their pages, and whatever any of them has decoded.
#[derive(Clone, Debug)]
pub(crate) struct Archive<T> {
    /// The pages that a snapshot held.
    shelf: Shelf<T>,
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
        Self { shelf: Shelf::default(), pages: Paged::default(), recent: Vec::new() }
    }
}

impl<T: Storable + Clone> Archive<T> {
    pub fn len(&self) -> usize {
        self.paged() + self.recent.len()
    }

    fn paged(&self) -> usize {
        self.shelf.len() + self.pages.len() * PAGE
    }

    /// Writes the pages, and adds the other entries to `rest`.
    pub fn write(&self, writer: &mut Writer, rest: &mut Vec<u8>) {
        self.shelf.write(writer);
        self.pages.iter().for_each(|page| writer.write_page(&page.bytes));
        writer.end_list();
        self.recent.store(rest);
    }

    pub fn read(shelves: &mut Shelves, rest: &mut Reader) -> Result<Self, Refusal> {
        Ok(Self { shelf: shelves.next()?, pages: Paged::default(), recent: Vec::load(rest)? })
    }

    pub fn push(&mut self, entry: T) {
        self.recent.push(entry);
    }

    pub fn drop_pages(&mut self) {
        self.shelf.drop_pages();
    }

    /// Takes back entries that were pushed since the last [`Archive::compact`].
    pub fn truncate(&mut self, length: usize) {
        self.recent.truncate(length - self.paged());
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

impl<T: Storable + Clone> Index<usize> for Archive<T> {
    type Output = T;

    fn index(&self, index: usize) -> &T {
        self.shelf.get(index).unwrap_or_else(|| {
            match self.pages.get((index - self.shelf.len()) / PAGE) {
                Some(page) => &page.entries()[index % PAGE],
                None => &self.recent[index - self.paged()],
            }
        })
    }
}

impl<T: Storable + Clone> Page<T> {
    fn of(bytes: &[u8]) -> Self {
        Self { bytes: bytes.into(), entries: OnceLock::new() }
    }

    fn entries(&self) -> &[T] {
        self.entries.get_or_init(|| decode_page(&self.bytes))
    }
}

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
            let (mut bytes, mut rest) = (Vec::new(), Vec::new());
            let mut sink = |part: &[u8]| bytes.extend_from_slice(part);
            let mut writer = Writer::new(&mut sink);
            archive.write(&mut writer, &mut rest);
            let directory = writer.directory;
            let source: Arc<dyn crate::SnapshotSource> = Arc::new(bytes);
            let shelves = &mut Shelves::new(&source, &directory);
            archive = Archive::read(shelves, &mut Reader::new(&rest)).unwrap();
        }
        (5 * PAGE + 5..8 * PAGE).for_each(|it| archive.push(it as u32 * 7));
        archive.compact();
        assert_eq!((archive.len(), archive[6 * PAGE]), (8 * PAGE, 6 * PAGE as u32 * 7));
        assert_eq!(archive.pages.iter().filter(|it| it.entries.get().is_some()).count(), 1);
        assert!((0..archive.len()).all(|index| archive[index] == index as u32 * 7));
    }
}
