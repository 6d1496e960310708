//! A list whose older entries stay as the bytes of a snapshot until one of them is read.

use std::{
    ops::{Index, Range},
    sync::{Arc, OnceLock},
};

use crate::{
    Refusal,
    codec::{Put, Reader},
    paged::Paged,
    reads,
    storable::Storable,
};

/// The entries that are decoded together.
const PAGE: usize = 32;

/// A list that grows only at its end, for entries that take far more memory than bytes and that are
/// seldom read once they are old. Clones share their memory, and whatever any of them has decoded.
#[derive(Clone, Debug)]
pub(crate) struct Archive<T> {
    encoded: Arc<Encoded<T>>,
    /// The entries that follow the encoded pages.
    recent: Paged<T>,
}

#[derive(Debug)]
struct Encoded<T> {
    bytes: Vec<u8>,
    /// Each holds exactly [`PAGE`] entries.
    pages: Vec<Page<T>>,
}

#[derive(Debug)]
struct Page<T> {
    bytes: Range<usize>,
    entries: OnceLock<Box<[T]>>,
}

impl<T> Default for Archive<T> {
    fn default() -> Self {
        let encoded = Encoded { bytes: Vec::new(), pages: Vec::new() };
        Self { encoded: encoded.into(), recent: Paged::default() }
    }
}

impl<T: Clone> Archive<T> {
    pub fn len(&self) -> usize {
        self.encoded_len() + self.recent.len()
    }

    pub fn push(&mut self, entry: T) {
        self.recent.push(entry);
    }

    /// Takes back entries that were pushed. Those that came from a snapshot cannot be.
    pub fn truncate(&mut self, length: usize) {
        self.recent.truncate(length - self.encoded_len());
    }

    fn encoded_len(&self) -> usize {
        self.encoded.pages.len() * PAGE
    }
}

impl<T: Clone + Storable> Index<usize> for Archive<T> {
    type Output = T;

    fn index(&self, index: usize) -> &T {
        let Some(page) = self.encoded.pages.get(index / PAGE) else {
            return &self.recent[index - self.encoded_len()];
        };
        reads::record();
        let decode = || {
            let from = &mut Reader::new(&self.encoded.bytes[page.bytes.clone()]);
            let mut next = || T::load(from).expect("this program wrote the page, and it is intact");
            (0..PAGE).map(|_| next()).collect()
        };
        &page.entries.get_or_init(decode)[index % PAGE]
    }
}

/// The bytes of all the whole pages, the length of each, and then the entries that are left over.
impl<T: Clone + Storable> Storable for Archive<T> {
    fn store(&self, out: &mut Vec<u8>) {
        let mut bytes = self.encoded.bytes.clone();
        let mut lengths = Vec::from_iter(self.encoded.pages.iter().map(|it| it.bytes.len() as u32));
        let whole = self.recent.len() / PAGE * PAGE;
        for first in (0..whole).step_by(PAGE) {
            let start = bytes.len();
            self.recent.range(first..first + PAGE).for_each(|entry| entry.store(&mut bytes));
            lengths.push((bytes.len() - start) as u32);
        }
        out.put_bytes(&bytes);
        lengths.store(out);
        Paged::from_iter(self.recent.range(whole..self.recent.len()).cloned()).store(out);
    }

    fn load(from: &mut Reader) -> Result<Self, Refusal> {
        let (bytes, mut end) = (from.bytes(usize::MAX, "a snapshot")?.to_vec(), 0);
        let page = |length: u32| {
            end += length as usize;
            Page { bytes: end - length as usize..end, entries: OnceLock::new() }
        };
        let pages = Vec::<u32>::load(from)?.into_iter().map(page).collect();
        Ok(Self { encoded: Encoded { bytes, pages }.into(), recent: Paged::load(from)? })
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
            let mut bytes = Vec::new();
            archive.store(&mut bytes);
            archive = Archive::load(&mut Reader::new(&bytes)).unwrap();
        }
        assert_eq!((archive.len(), archive[PAGE]), (5 * PAGE + 5, PAGE as u32 * 7));
        assert_eq!(archive.encoded.pages.iter().filter(|it| it.entries.get().is_some()).count(), 1);
        assert!((0..archive.len()).all(|index| archive[index] == index as u32 * 7));
    }
}
