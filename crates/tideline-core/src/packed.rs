//! A vector of numbers that takes one, two or four bytes for each, as its neighbours need.

use std::{ops::Range, sync::Arc};

use crate::reads;

/// The numbers in a page.
const PAGE: usize = 4096;

/// A growable array of `u32` in pages that are copied on write, like a [`Paged`](crate::paged::Paged).
/// Each page is only as wide as its largest number, so most text takes a byte for each character.
#[derive(Clone, Debug, Default)]
pub(crate) struct Packed {
    full: Vec<Page>,
    /// The rest, which are fewer than a page.
    tail: Vec<u32>,
}

#[derive(Clone, Debug)]
enum Page {
    Narrow(Arc<[u8]>),
    Medium(Arc<[u16]>),
    Wide(Arc<[u32]>),
}

impl Page {
    fn of(numbers: &[u32]) -> Self {
        match numbers.iter().fold(0, |bits, number| bits | number) {
            ..0x100 => Self::Narrow(numbers.iter().map(|&number| number as u8).collect()),
            0x100..0x1_0000 => Self::Medium(numbers.iter().map(|&number| number as u16).collect()),
            _ => Self::Wide(numbers.into()),
        }
    }

    #[inline]
    fn get(&self, index: usize) -> u32 {
        match self {
            Self::Narrow(page) => page[index].into(),
            Self::Medium(page) => page[index].into(),
            Self::Wide(page) => page[index],
        }
    }

    fn to_vec(&self) -> Vec<u32> {
        (0..PAGE).map(|index| self.get(index)).collect()
    }

    fn fill(&mut self, indexes: Range<usize>, number: u32) {
        match self {
            Self::Narrow(page) if number < 0x100 => Arc::make_mut(page)[indexes].fill(number as u8),
            Self::Medium(page) if number < 0x1_0000 => {
                Arc::make_mut(page)[indexes].fill(number as u16)
            }
            Self::Wide(page) => Arc::make_mut(page)[indexes].fill(number),
            Self::Narrow(_) | Self::Medium(_) => {
                let mut numbers = self.to_vec();
                numbers[indexes].fill(number);
                *self = Self::of(&numbers);
            }
        }
    }
}

impl Packed {
    pub fn len(&self) -> usize {
        self.full.len() * PAGE + self.tail.len()
    }

    /// The number at an index, which must exist.
    #[inline]
    pub fn get(&self, index: usize) -> u32 {
        reads::record();
        match self.full.get(index / PAGE) {
            Some(page) => page.get(index % PAGE),
            None => self.tail[index - self.full.len() * PAGE],
        }
    }

    /// Brings some numbers into the processor's cache. So short a loop has many waits on memory overlap.
    pub fn fetch(&self, indexes: impl Iterator<Item = usize>) {
        let fetch = |index: usize| Some(self.full.get(index / PAGE)?.get(index % PAGE));
        std::hint::black_box(indexes.filter_map(fetch).fold(0, |bits, number| bits | number));
    }

    /// Sets the numbers at these indexes, which must exist.
    pub fn fill(&mut self, Range { start, end }: Range<usize>, number: u32) {
        for page in start / PAGE..end.div_ceil(PAGE) {
            reads::record();
            let indexes = start.saturating_sub(page * PAGE)..PAGE.min(end - page * PAGE);
            match self.full.get_mut(page) {
                Some(page) => page.fill(indexes, number),
                None => self.tail[indexes].fill(number),
            }
        }
    }

    pub fn truncate(&mut self, length: usize) {
        if let Some(page) = self.full.get(length / PAGE) {
            self.tail = page.to_vec();
            self.full.truncate(length / PAGE);
        }
        self.tail.truncate(length - self.full.len() * PAGE);
    }

    pub fn extend(&mut self, mut numbers: impl Iterator<Item = u32>) {
        loop {
            self.tail.extend(numbers.by_ref().take(PAGE - self.tail.len()));
            if self.tail.len() < PAGE {
                return;
            }
            self.full.push(Page::of(&self.tail));
            self.tail.clear();
        }
    }

    /// Adds the code points of some text.
    pub fn extend_from_text(&mut self, mut text: &str) {
        // A whole page of ASCII is its own encoding. This is most of the text in a snapshot.
        while self.tail.is_empty() && text.len() >= PAGE {
            if text.as_bytes()[..PAGE].is_ascii() {
                self.full.push(Page::Narrow(text.as_bytes()[..PAGE].into()));
                text = &text[PAGE..];
            } else {
                let mut chars = text.chars();
                self.extend(chars.by_ref().take(PAGE).map(u32::from));
                text = chars.as_str();
            }
        }
        self.extend(text.chars().map(u32::from));
    }

    /// The length of the UTF-8 of the characters whose code points are at these indexes.
    pub fn utf8_len(&self, indexes: Range<usize>) -> usize {
        let length_of = |part: Range<usize>| match self.ascii(&part) {
            Some(bytes) => bytes.len(),
            None => self.chars(part).map(char::len_utf8).sum(),
        };
        by_page(indexes).map(length_of).sum()
    }

    /// Appends the UTF-8 of the characters whose code points are at these indexes.
    #[inline]
    pub fn append_utf8(&self, indexes: Range<usize>, out: &mut Vec<u8>) {
        // Most stretches are a word long. A copy of a fixed length has no branch to guess wrongly,
        // so the waits on memory for one stretch and the next overlap.
        if let Some(Page::Narrow(page)) = self.full.get(indexes.start / PAGE)
            && let Some(bytes) = page[indexes.start % PAGE..].first_chunk::<32>()
            && indexes.len() <= bytes.len()
            && is_ascii(bytes)
        {
            reads::record();
            let end = out.len() + indexes.len();
            out.extend_from_slice(bytes);
            return out.truncate(end);
        }
        self.append_any_utf8(indexes, out);
    }

    fn append_any_utf8(&self, indexes: Range<usize>, out: &mut Vec<u8>) {
        for part in by_page(indexes) {
            match self.ascii(&part) {
                Some(bytes) => out.extend_from_slice(bytes),
                None => self.chars(part).for_each(|char| {
                    out.extend_from_slice(char.encode_utf8(&mut [0; 4]).as_bytes());
                }),
            }
        }
    }

    fn chars(&self, indexes: Range<usize>) -> impl Iterator<Item = char> {
        indexes.filter_map(|index| char::from_u32(self.get(index)))
    }

    /// The characters at some indexes within one page, if they are stored as ASCII.
    fn ascii(&self, indexes: &Range<usize>) -> Option<&[u8]> {
        let Page::Narrow(page) = self.full.get(indexes.start / PAGE)? else { return None };
        reads::record();
        Some(&page[indexes.start % PAGE..][..indexes.len()]).filter(|bytes| bytes.is_ascii())
    }
}

/// The standard library's test goes a word at a time, with a branch for each.
#[inline]
fn is_ascii(bytes: &[u8; 32]) -> bool {
    let words = bytes.as_chunks().0;
    let word = |nth: usize| u64::from_ne_bytes(words[nth]);
    (word(0) | word(1) | word(2) | word(3)) & u64::from_ne_bytes([0x80; 8]) == 0
}

/// Cuts a range of indexes at the ends of pages.
fn by_page(Range { start, end }: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    let pages = start / PAGE..end.div_ceil(PAGE);
    pages.map(move |page| start.max(page * PAGE)..end.min((page + 1) * PAGE))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn numbers(packed: &Packed) -> Vec<u32> {
        (0..packed.len()).map(|index| packed.get(index)).collect()
    }

    #[test]
    fn pages_widen_as_needed_and_a_clone_does_not_see_it() {
        let (mut packed, mut plain) = (Packed::default(), vec![7; 3 * PAGE + 5]);
        packed.extend(plain.iter().copied());
        let clone = packed.clone();
        for (step, number) in [0xff, 0x100, 3, 0xffff, 0x1_0000, u32::MAX].into_iter().enumerate() {
            let indexes = step * 1700 + 1..step * 1700 + 3790;
            packed.fill(indexes.clone(), number);
            plain[indexes].fill(number);
            assert_eq!(numbers(&packed), plain);
        }
        packed.truncate(PAGE + 9);
        assert_eq!(numbers(&packed), plain[..PAGE + 9]);
        assert_eq!(numbers(&clone), [7; 3 * PAGE + 5]);
    }

    #[test]
    fn text_of_every_width_comes_back() {
        // The two characters of "Ã©" are the two bytes of "é".
        let text = ["a", "Ã©", "b", "潮", "🌊"].map(|part| part.repeat(PAGE + 1000)).concat();
        let (mut packed, mut back) = (Packed::default(), Vec::new());
        packed.extend_from_text(&text);
        for step in [62, 7] {
            back.clear();
            for start in (0..packed.len()).step_by(step) {
                packed.append_utf8(start..packed.len().min(start + step), &mut back);
            }
            assert_eq!(back, text.as_bytes());
        }
        assert_eq!(packed.utf8_len(3..packed.len()), text.len() - 3);
    }
}
