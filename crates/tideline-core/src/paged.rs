//! A vector whose clones share their memory until one of them writes.

use std::{
    ops::{Index, IndexMut, Range},
    sync::Arc,
};

use crate::{
    Refusal,
    codec::{Put, Reader},
    reads,
    storable::Storable,
};

/// About how much memory a page takes. A clone costs one pointer for each page and a copy of the last,
/// and the first write to a page that is shared copies that page.
const PAGE_BYTES: usize = 8 << 10;

/// A growable array in pages, which are copied on write. Elements should be cheap to clone.
#[derive(Clone, Debug)]
pub(crate) struct Paged<T, const BYTES: usize = PAGE_BYTES> {
    /// Each holds exactly [`Paged::PAGE`] elements.
    full: Vec<Arc<[T]>>,
    /// The rest, which are fewer. They are never shared, so appending needs no check.
    tail: Vec<T>,
}

impl<T, const BYTES: usize> Default for Paged<T, BYTES> {
    fn default() -> Self {
        Self { full: Vec::new(), tail: Vec::new() }
    }
}

impl<T: Clone, const BYTES: usize> Paged<T, BYTES> {
    /// The elements in a page. A power of two makes indexing a shift and a mask.
    const PAGE: usize = 1 << (BYTES / size_of::<T>()).ilog2();

    pub fn len(&self) -> usize {
        self.full.len() * Self::PAGE + self.tail.len()
    }

    pub fn get(&self, index: usize) -> Option<&T> {
        reads::record();
        match self.full.get(index / Self::PAGE) {
            Some(page) => page.get(index % Self::PAGE),
            None => self.tail.get(index - self.full.len() * Self::PAGE),
        }
    }

    pub fn last(&self) -> Option<&T> {
        self.get(self.len().checked_sub(1)?)
    }

    pub fn last_mut(&mut self) -> Option<&mut T> {
        let last = self.len().checked_sub(1)?;
        Some(&mut self[last])
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &T> + Clone {
        self.range(0..self.len())
    }

    /// The elements at these indexes, which must exist.
    pub fn range(&self, indexes: Range<usize>) -> impl DoubleEndedIterator<Item = &T> + Clone {
        let Range { start, end } = indexes;
        let elements = (start / Self::PAGE..end.div_ceil(Self::PAGE)).flat_map(move |number| {
            let page = self.full.get(number).map_or(&self.tail[..], |page| page);
            let first = number * Self::PAGE;
            &page[start.saturating_sub(first)..Self::PAGE.min(end - first)]
        });
        elements.inspect(|_| reads::record())
    }

    #[inline]
    pub fn push(&mut self, element: T) {
        self.tail.push(element);
        self.seal_if_full();
    }

    pub fn resize(&mut self, length: usize, element: T) {
        self.truncate(length);
        self.extend(std::iter::repeat_n(element, length - self.len()));
    }

    pub fn truncate(&mut self, length: usize) {
        if let Some(page) = self.full.get(length / Self::PAGE) {
            self.tail = page.to_vec();
            self.full.truncate(length / Self::PAGE);
        }
        self.tail.truncate(length - self.full.len() * Self::PAGE);
    }

    fn page_mut(&mut self, number: usize) -> &mut [T] {
        reads::record();
        self.full.get_mut(number).map_or(&mut self.tail, Arc::make_mut)
    }

    /// Says whether the tail became a page.
    #[inline]
    fn seal_if_full(&mut self) -> bool {
        let is_full = self.tail.len() == Self::PAGE;
        if is_full {
            self.full.push(self.tail.drain(..).collect());
        }
        is_full
    }
}

impl<T: Clone, const BYTES: usize> Extend<T> for Paged<T, BYTES> {
    fn extend<I: IntoIterator<Item = T>>(&mut self, elements: I) {
        let mut elements = elements.into_iter();
        loop {
            self.tail.extend(elements.by_ref().take(Self::PAGE - self.tail.len()));
            if !self.seal_if_full() {
                return;
            }
        }
    }
}

impl<T: Clone, const BYTES: usize> FromIterator<T> for Paged<T, BYTES> {
    fn from_iter<I: IntoIterator<Item = T>>(elements: I) -> Self {
        let mut paged = Self::default();
        paged.extend(elements);
        paged
    }
}

impl<T: Clone, const BYTES: usize> From<&[T]> for Paged<T, BYTES> {
    fn from(elements: &[T]) -> Self {
        let pages = elements.chunks_exact(Self::PAGE);
        Self { tail: pages.remainder().to_vec(), full: pages.map(Arc::from).collect() }
    }
}

impl<T: Clone + Storable, const BYTES: usize> Storable for Paged<T, BYTES> {
    fn store(&self, out: &mut Vec<u8>) {
        out.put_count(self.len());
        self.iter().for_each(|element| element.store(out));
    }

    fn load(from: &mut Reader) -> Result<Self, Refusal> {
        let mut paged = Self::default();
        for _ in 0..from.number()? {
            paged.push(T::load(from)?);
        }
        Ok(paged)
    }
}

impl<T: Clone, const BYTES: usize> Index<usize> for Paged<T, BYTES> {
    type Output = T;

    fn index(&self, index: usize) -> &T {
        reads::record();
        match self.full.get(index / Self::PAGE) {
            Some(page) => &page[index % Self::PAGE],
            None => &self.tail[index - self.full.len() * Self::PAGE],
        }
    }
}

impl<T: Clone, const BYTES: usize> IndexMut<usize> for Paged<T, BYTES> {
    fn index_mut(&mut self, index: usize) -> &mut T {
        let number = (index / Self::PAGE).min(self.full.len());
        &mut self.page_mut(number)[index - number * Self::PAGE]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAGE: usize = Paged::<usize>::PAGE;

    #[test]
    fn it_reads_as_a_vector_does_at_the_edges_of_pages() {
        let edges = [0, 1, PAGE - 1, PAGE, PAGE + 1, 2 * PAGE, 2 * PAGE + 7];
        for (length, start) in edges.iter().flat_map(|&end| edges.map(|start| (end, start))) {
            let mut paged = Paged::<_>::from_iter(0..3 * PAGE);
            paged.truncate(length);
            assert_eq!((paged.len(), paged.last().copied()), (length, length.checked_sub(1)));
            assert_eq!(paged.get(start).copied(), (start < length).then_some(start));
            if start <= length {
                assert!(paged.range(start..length).copied().eq(start..length));
            }
        }
    }

    #[test]
    fn a_clone_does_not_see_later_writes() {
        let mut paged = Paged::<_>::from_iter(0..2 * PAGE + 1);
        let clone = paged.clone();
        paged[0] = 9;
        paged.truncate(PAGE + 1);
        paged.resize(3 * PAGE, 9);
        assert!(clone.iter().copied().eq(0..2 * PAGE + 1));
    }
}
