//! One author's picture of the text: a shared [`Sheet`](super::sheet::Sheet) with their own changes.

use std::{ops::Range, rc::Rc};

use tideline_core::Char;

/// Long enough that the list of chunks stays short after millions of edits.
const CHUNK_STRETCHES: usize = 1024;

/// What stands at a position.
#[derive(Clone, Copy, Debug)]
pub(super) enum Letter {
    /// The character at this position of the sheet.
    Old(u32),
    /// A character typed since.
    New(Char),
}

/// Consecutive letters.
#[derive(Clone, Copy)]
struct Stretch {
    first: Letter,
    length: u32,
}

impl Stretch {
    fn skip(self, count: u32) -> Self {
        let first = match self.first {
            Letter::Old(position) => Letter::Old(position + count),
            Letter::New(char) => Letter::New(char + count),
        };
        Self { first, length: self.length - count }
    }
}

#[derive(Clone)]
struct Chunk {
    length: u32,
    /// Shared, so that handing a page to the next author copies little.
    stretches: Rc<Vec<Stretch>>,
}

impl Chunk {
    fn new(stretches: Vec<Stretch>) -> Self {
        let length = stretches.iter().map(|stretch| stretch.length).sum();
        Self { length, stretches: Rc::new(stretches) }
    }
}

/// A piece table.
#[derive(Clone)]
pub(super) struct Page {
    chunks: Vec<Chunk>,
    length: u32,
    /// Where the latest edit ended.
    pub cursor: u32,
}

impl Page {
    /// The page of a sheet with `length` characters, unchanged.
    pub fn new(length: u32, cursor: u32) -> Self {
        let whole = Stretch { first: Letter::Old(0), length };
        Self { chunks: vec![Chunk::new(vec![whole])], length, cursor }
    }

    pub fn length(&self) -> u32 {
        self.length
    }

    pub fn letter(&self, position: u32) -> Option<Letter> {
        (position < self.length).then(|| {
            let (chunk, index, offset) = self.find(position);
            self.chunks[chunk].stretches[index].skip(offset).first
        })
    }

    pub fn insert(&mut self, position: u32, chars: Range<Char>) {
        let new = Stretch { first: Letter::New(chars.start), length: chars.len() as u32 };
        self.splice(position, 0, new);
        self.cursor = position + new.length;
    }

    pub fn remove(&mut self, position: u32) {
        self.splice(position, 1, Stretch { first: Letter::Old(0), length: 0 });
        self.cursor = position;
    }

    /// Puts `new` in the place of no letter or one.
    fn splice(&mut self, position: u32, removed: u32, new: Stretch) {
        let (number, index, offset) = self.find(position);
        let chunk = &mut self.chunks[number];
        let stretches = Rc::make_mut(&mut chunk.stretches);
        let old = stretches[index];
        let before = Stretch { length: offset, ..old };
        let after = old.skip(offset + removed);
        let parts = [before, new, after].into_iter().filter(|part| part.length > 0);
        stretches.splice(index..=index, parts);
        if stretches.is_empty() {
            stretches.push(before);
        }
        chunk.length = chunk.length + new.length - removed;
        self.length = self.length + new.length - removed;
        if stretches.len() > CHUNK_STRETCHES {
            let second = Chunk::new(stretches.split_off(CHUNK_STRETCHES / 2));
            chunk.length -= second.length;
            self.chunks.insert(number + 1, second);
        }
    }

    /// The chunk, stretch and offset of a position. The end of the text is in the last stretch.
    fn find(&self, mut position: u32) -> (usize, usize, u32) {
        let chunk = locate(&self.chunks, |chunk| chunk.length, &mut position);
        let index = locate(&self.chunks[chunk].stretches, |stretch| stretch.length, &mut position);
        (chunk, index, position)
    }
}

/// The index of the part that holds `position`, which becomes an offset into that part.
fn locate<T>(parts: &[T], length: impl Fn(&T) -> u32, position: &mut u32) -> usize {
    let is_passed = |part: &&T| {
        let is_before = length(part) <= *position;
        if is_before {
            *position -= length(part);
        }
        is_before
    };
    parts[..parts.len() - 1].iter().take_while(is_passed).count()
}
