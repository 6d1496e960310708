//! Lists whose older entries stay in the snapshot, and are read from it a page at a time.
//!
//! Most of a long history is never looked at again: a catch-up follows a few thousand links into it, and
//! showing the text follows none. So a load reads only where each page lies.

use std::{
    fmt::Debug,
    ops::{Index, Range},
    sync::{Arc, OnceLock},
};

use crate::{
    OpId, Refusal,
    codec::{Put, Reader},
    paged::Paged,
    reads,
    storable::Storable,
};

/// The entries that are encoded, and read, together.
pub(crate) const PAGE: usize = 32;
/// So many consecutive pages make a *bay*.
const BAY: usize = 32;
/// How many pages are read at once when all are wanted.
const PAGES_A_STRIDE: usize = 256;

/// A reader who goes through pages in order is given up to so many at once.
const PAGES_AHEAD: usize = 32;

/// Where a host keeps a [snapshot](crate::Dossier::snapshot). A dossier that was restored from one goes
/// on reading it, so it must not change.
pub trait SnapshotSource: Debug + Send + Sync {
    /// Its length.
    fn size_bytes(&self) -> u64;

    /// Some of its bytes, unless they are beyond its end or damaged.
    fn read(&self, bytes: Range<u64>) -> Option<Vec<u8>>;

    /// Whether these bytes can be read.
    fn check(&self, bytes: Range<u64>) -> bool {
        bytes.end <= self.size_bytes()
    }

    /// Reads bytes that have passed that check.
    ///
    /// # Panics
    ///
    /// If they have been lost since. The dossier must then be dropped and loaded again, as after a crash.
    fn read_again(&self, bytes: Range<u64>) -> Vec<u8> {
        self.read(bytes).expect("the snapshot has been checked")
    }

    /// Runs each of these parts of a load. A host with threads may run them at once.
    fn run_all(&self, jobs: &mut [&mut (dyn FnMut() + Send)]) {
        jobs.iter_mut().for_each(|job| job());
    }
}

impl SnapshotSource for Vec<u8> {
    fn size_bytes(&self) -> u64 {
        self.len() as u64
    }

    fn read(&self, bytes: Range<u64>) -> Option<Vec<u8>> {
        self.get(bytes.start as usize..bytes.end as usize).map(Vec::from)
    }
}

/// An entry of which [`PAGE`] make a page that can be decoded by itself.
pub(crate) trait Shelvable: Clone {
    fn store_all(entries: &[Self], out: &mut Vec<u8>);

    fn load_all(count: usize, from: &mut Reader) -> Result<Vec<Self>, Refusal>;
}

impl<T: Storable + Clone> Shelvable for T {
    fn store_all(entries: &[Self], out: &mut Vec<u8>) {
        entries.iter().for_each(|entry| entry.store(out));
    }

    fn load_all(count: usize, from: &mut Reader) -> Result<Vec<Self>, Refusal> {
        let mut entries = Vec::with_capacity(count);
        for _ in 0..count {
            entries.push(T::load(from)?);
        }
        Ok(entries)
    }
}

pub(crate) fn decode_page<T: Shelvable>(bytes: &[u8]) -> Box<[T]> {
    T::load_all(PAGE, &mut Reader::new(bytes)).expect("this program encoded the page").into()
}

/// Takes a snapshot's bytes in order.
pub(crate) struct Writer<'a> {
    sink: &'a mut dyn FnMut(&[u8]),
    /// How many it has taken.
    pub offset: u64,
    /// The length of each page that has been written. A zero ends each list.
    pub directory: Vec<u8>,
}

impl<'a> Writer<'a> {
    pub fn new(sink: &'a mut dyn FnMut(&[u8])) -> Self {
        Self { sink, offset: 0, directory: Vec::new() }
    }

    pub fn write(&mut self, bytes: &[u8]) {
        (self.sink)(bytes);
        self.offset += bytes.len() as u64;
    }

    pub fn write_page(&mut self, page: &[u8]) {
        self.directory.put_count(page.len());
        self.write(page);
    }

    pub fn end_list(&mut self) {
        self.directory.put_count(0);
    }
}

/// Gives out the lists of a snapshot, in the order in which they were written.
pub(crate) struct Shelves<'a> {
    source: &'a Arc<dyn SnapshotSource>,
    directory: Reader<'a>,
    offset: u64,
}

impl<'a> Shelves<'a> {
    pub fn new(source: &'a Arc<dyn SnapshotSource>, directory: &'a [u8]) -> Self {
        Self { source, directory: Reader::new(directory), offset: 0 }
    }

    pub fn next<T>(&mut self) -> Result<Shelf<T>, Refusal> {
        let (mut lengths, mut bay_starts) = (Vec::new(), Vec::new());
        while let length @ 1.. = self.directory.number()? {
            bay_starts.extend(lengths.len().is_multiple_of(BAY).then_some(self.offset));
            self.offset += u64::from(length);
            lengths.push(length);
        }
        let (pages, source) = (lengths.len(), Arc::clone(self.source));
        let place = Place { source, lengths: lengths.into(), bay_starts: bay_starts.into() };
        let mut shelf = Shelf { place: Some(place.into()), pages, bays: Arc::new([]) };
        shelf.drop_pages();
        Ok(shelf)
    }
}

/// Where the pages of a list are.
#[derive(Debug)]
struct Place {
    source: Arc<dyn SnapshotSource>,
    /// That of each page.
    lengths: Box<[u32]>,
    /// Where the first page of each bay begins.
    bay_starts: Box<[u64]>,
}

impl Place {
    /// The bytes of some pages, which must exist.
    fn read(&self, pages: Range<usize>) -> Vec<u8> {
        let sum =
            |pages: Range<usize>| self.lengths[pages].iter().map(|&it| u64::from(it)).sum::<u64>();
        let bay = pages.start / BAY;
        let start = self.bay_starts[bay] + sum(bay * BAY..pages.start);
        self.source.read_again(start..start + sum(pages))
    }
}

/// A page, once it has been read.
type Slot<T> = OnceLock<Box<[T]>>;
type Bay<T> = [Slot<T>; BAY];

/// The whole pages of one list. Clones share whatever any of them has read.
#[derive(Clone, Debug)]
pub(crate) struct Shelf<T> {
    place: Option<Arc<Place>>,
    pages: usize,
    /// The slots of a bay take memory only once one of them is needed.
    bays: Arc<[OnceLock<Box<Bay<T>>>]>,
}

impl<T> Default for Shelf<T> {
    fn default() -> Self {
        Self { place: None, pages: 0, bays: Arc::new([]) }
    }
}

impl<T> Shelf<T> {
    /// Lets go of the pages that it has read. Clones keep theirs.
    pub fn drop_pages(&mut self) {
        self.bays = (0..self.pages.div_ceil(BAY)).map(|_| OnceLock::new()).collect();
    }
}

impl<T: Shelvable> Shelf<T> {
    pub fn len(&self) -> usize {
        self.pages * PAGE
    }

    #[inline]
    pub fn get(&self, index: usize) -> Option<&T> {
        self.page(index / PAGE)?.get(index % PAGE)
    }

    #[inline]
    pub fn page(&self, number: usize) -> Option<&[T]> {
        (number < self.pages).then(|| {
            reads::record();
            self.loaded_page(number).unwrap_or_else(|| self.load(number))
        })
    }

    /// A page, if it is in memory.
    #[inline]
    pub fn loaded_page(&self, number: usize) -> Option<&[T]> {
        Some(self.bays.get(number / BAY)?.get()?[number % BAY].get()?)
    }

    #[cold]
    fn load(&self, number: usize) -> &[T] {
        let is_loaded = |&number: &usize| self.loaded_page(number).is_some();
        let before = (0..number).rev().take(2 * PAGES_AHEAD).take_while(is_loaded);
        let after = (number + 1..self.pages).take(before.count() / 2);
        let mut pages =
            self.decode(number..number + 1 + after.take_while(|it| !is_loaded(it)).count());
        let first = pages.next().unwrap_or_default();
        let own = self.slot(number).get_or_init(|| first);
        pages.zip(number + 1..).for_each(|(page, number)| _ = self.slot(number).set(page));
        own
    }

    fn slot(&self, number: usize) -> &Slot<T> {
        let empty = || Box::new([const { OnceLock::new() }; BAY]);
        &self.bays[number / BAY].get_or_init(empty)[number % BAY]
    }

    /// Reads those of some pages that it has, and does not keep them.
    pub fn decode(&self, numbers: Range<usize>) -> impl Iterator<Item = Box<[T]>> {
        let numbers = numbers.start..numbers.end.min(self.pages);
        let place = self.place.as_ref().filter(|_| !numbers.is_empty());
        let bytes = place.map(|it| it.read(numbers.clone())).unwrap_or_default();
        let lengths = place.map_or(&[][..], |it| &it.lengths[numbers]);
        lengths.iter().scan(0, move |start, &length| {
            let page = &bytes[*start..][..length as usize];
            *start += page.len();
            Some(decode_page(page))
        })
    }

    /// Copies its pages into the next snapshot, and keeps none in memory.
    pub fn write(&self, writer: &mut Writer) {
        let Some(place) = &self.place else { return };
        for first in (0..self.pages).step_by(PAGES_A_STRIDE) {
            writer.write(&place.read(first..self.pages.min(first + PAGES_A_STRIDE)));
        }
        place.lengths.iter().for_each(|&length| writer.directory.put_number(length));
    }
}

/// A list that grows and shrinks only at its end, and never below what a snapshot held.
#[derive(Clone, Debug)]
pub(crate) struct Shelved<T> {
    shelf: Shelf<T>,
    /// It has at least the last entry, which may yet change.
    recent: Paged<T>,
}

impl<T> Default for Shelved<T> {
    fn default() -> Self {
        Self { shelf: Shelf::default(), recent: Paged::default() }
    }
}

impl<T: Shelvable> Shelved<T> {
    pub fn len(&self) -> usize {
        self.shelf.len() + self.recent.len()
    }

    #[inline]
    pub fn get(&self, index: usize) -> Option<&T> {
        self.shelf.get(index).or_else(|| self.recent.get(index - self.shelf.len()))
    }

    pub fn last(&self) -> Option<&T> {
        self.recent.last()
    }

    pub fn last_mut(&mut self) -> Option<&mut T> {
        self.recent.last_mut()
    }

    #[inline]
    pub fn push(&mut self, entry: T) {
        self.recent.push(entry);
    }

    pub fn truncate(&mut self, length: usize) {
        self.recent.truncate(length - self.shelf.len());
    }

    pub fn drop_pages(&mut self) {
        self.shelf.drop_pages();
    }

    /// Writes the whole pages, and adds the other entries to `rest`.
    pub fn write(&self, writer: &mut Writer, rest: &mut Vec<u8>) {
        self.shelf.write(writer);
        let (paged, mut page) = (self.recent.len().saturating_sub(1) / PAGE * PAGE, Vec::new());
        let entries = |indexes| Vec::from_iter(self.recent.range(indexes).cloned());
        for first in (0..paged).step_by(PAGE) {
            page.clear();
            T::store_all(&entries(first..first + PAGE), &mut page);
            writer.write_page(&page);
        }
        writer.end_list();
        rest.put_count(self.recent.len() - paged);
        T::store_all(&entries(paged..self.recent.len()), rest);
    }

    pub fn read(shelves: &mut Shelves, rest: &mut Reader) -> Result<Self, Refusal> {
        let recent = T::load_all(rest.count(PAGE, "a snapshot")?, rest)?;
        Ok(Self { shelf: shelves.next()?, recent: Paged::from_iter(recent) })
    }
}

impl Shelved<OpId> {
    /// The work of reading one id and no more of its page, if that is not in memory.
    #[inline]
    pub fn unread(&self, index: usize) -> Option<impl FnOnce() -> OpId> {
        const BYTES: u64 = size_of::<OpId>() as u64;
        let is_unread = index < self.shelf.len() && self.shelf.loaded_page(index / PAGE).is_none();
        let place = self.shelf.place.as_ref().filter(|_| is_unread)?;
        Some(move || {
            reads::record();
            let start = place.bay_starts[0] + index as u64 * BYTES;
            let bytes = place.source.read_again(start..start + BYTES);
            OpId(std::array::from_fn(|nth| bytes[nth]))
        })
    }
}

impl<T: Shelvable> Index<usize> for Shelved<T> {
    type Output = T;

    #[inline]
    fn index(&self, index: usize) -> &T {
        self.shelf.get(index).unwrap_or_else(|| &self.recent[index - self.shelf.len()])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(number: usize) -> OpId {
        OpId(*blake3::hash(&number.to_le_bytes()).as_bytes())
    }

    #[test]
    fn a_list_survives_snapshots_as_it_grows_and_reads_only_the_page_that_is_asked_for() {
        let mut list = Shelved::<OpId>::default();
        for added in [0, 1, PAGE - 1, 1, (PAGES_A_STRIDE + 3) * PAGE + 5, PAGE] {
            (list.len()..list.len() + added + 2).for_each(|it| list.push(id(it)));
            list.truncate(list.len() - 2);
            let (mut bytes, mut rest) = (Vec::new(), Vec::new());
            let mut sink = |part: &[u8]| bytes.extend_from_slice(part);
            let mut writer = Writer::new(&mut sink);
            list.write(&mut writer, &mut rest);
            let directory = writer.directory;
            let source: Arc<dyn SnapshotSource> = Arc::new(bytes);
            let shelves = &mut Shelves::new(&source, &directory);
            list = Shelved::read(shelves, &mut Reader::new(&rest)).unwrap();
            assert_eq!(list.last().copied(), list.len().checked_sub(1).map(id));
        }
        let read_alone = |index| list.unread(index).map(|read| read());
        assert_eq!(read_alone(3 * PAGE + 5), Some(id(3 * PAGE + 5)));
        assert_eq!(list[PAGE], id(PAGE));
        assert_eq!([PAGE + 1, list.len() - 1].map(read_alone), [None; 2]);
        assert_eq!((0..list.shelf.pages).filter_map(|it| list.shelf.loaded_page(it)).count(), 1);
        assert_eq!(list.shelf.bays.iter().filter(|it| it.get().is_some()).count(), 1);
        assert!((0..list.len()).all(|index| list[index] == id(index)));
        let clone = list.clone();
        list.drop_pages();
        assert!(list.shelf.loaded_page(1).is_none() && clone.shelf.loaded_page(1).is_some());
        assert!((0..list.len()).all(|index| list[index] == id(index)));
    }
}
