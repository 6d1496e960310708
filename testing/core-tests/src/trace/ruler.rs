//! Finds what the positions of an earlier version refer to.
//!
//! The engine counts positions only in the present text, and to build a replica for each version
//! costs its whole history. A ruler moves between versions at the cost of their difference. It
//! merges nothing: it is told the order of characters by the engine, and only counts them.

use std::ops::Range;

use tideline_core::{
    Char, Dossier, Edit, Splice,
    graph::{Cut, Effect, Graph},
};

/// A page that grows past twice this many characters is cut into pages of this many.
const PAGE_CHARS: usize = 512;

/// Every character of one document in the engine's order, and what one version makes of each.
pub(super) struct Ruler {
    root: Char,
    version: Cut,
    /// By handle.
    marks: Vec<Mark>,
    pages: Vec<Page>,
    /// The numbers of the pages, in reading order.
    reading_order: Vec<usize>,
}

#[derive(Clone, Copy, Default)]
struct Mark {
    page: u32,
    /// Whether the version has the character's insertion.
    is_held: bool,
    /// How many of the version's edits delete it.
    deletions: u32,
}

impl Mark {
    fn is_shown(self) -> bool {
        self.is_held && self.deletions == 0
    }
}

/// Neighbouring characters, counted so that a search can pass over them all.
#[derive(Default)]
struct Page {
    chars: Vec<Char>,
    held: usize,
    shown: usize,
}

impl Ruler {
    /// A ruler for the document with this root, at the empty version.
    pub fn new(dossier: &Dossier, root: Char) -> Self {
        let chars = [root].into_iter().chain(dossier.now().all_chars(root).flatten()).collect();
        let mut ruler = Self {
            root,
            version: Cut::default(),
            marks: vec![Mark::default(); dossier.graph().char_count() as usize],
            pages: vec![Page { chars, ..Page::default() }],
            reading_order: vec![0],
        };
        ruler.split_if_long(0);
        ruler
    }

    /// Learns where the engine put the one stretch of text, if any, inserted since the last call.
    pub fn take_in(&mut self, dossier: &Dossier) {
        let new = self.marks.len() as Char..dossier.graph().char_count();
        let Some(last) = new.clone().last() else { return };
        let (page, slot) = match dossier.now().all_chars(last).next() {
            Some(following) => self.locate(following.start),
            None => self.end(),
        };
        self.marks.resize(new.end as usize, Mark { page: page as u32, ..Mark::default() });
        self.pages[page].chars.splice(slot..slot, new);
        self.split_if_long(page);
    }

    /// Measures in another version from now on.
    pub fn move_to(&mut self, graph: &Graph, version: &Cut) {
        for (branch, _) in graph.branches() {
            if self.version.end(branch) == version.end(branch) {
                continue;
            }
            let [old, new] = [&self.version, version].map(|cut| cut.seqs(graph, branch).end);
            for piece in graph.pieces_on(branch, old.min(new)..old.max(new)) {
                self.set(&piece.effect(), new > old);
            }
        }
        self.version.clone_from(version);
    }

    /// What [`Dossier::splice`] would find on a replica that held only this version.
    pub fn splice(&self, dossier: &Dossier, at: u32, delete: u32) -> Option<Splice> {
        let left = match at.checked_sub(1) {
            Some(before) => self.shown_from(before).next()?,
            None => self.root,
        };
        let mut deleted = Vec::<Range<Char>>::new();
        let mut insertion = 0..0;
        let mut shown = self.shown_from(at);
        for _ in 0..delete {
            let char = shown.next()?;
            match deleted.last_mut() {
                Some(last) if last.end == char && insertion.contains(&char) => last.end += 1,
                _ => {
                    insertion = dossier.graph().origin(char).1;
                    deleted.push(char..char + 1);
                }
            }
        }
        Some(Splice { deleted, anchor: dossier.anchor_between(left, self.next_held(left)) })
    }

    /// The shown characters from a position on.
    fn shown_from(&self, position: u32) -> impl Iterator<Item = Char> {
        let mut to_skip = position as usize;
        let mut pages = self.in_order().peekable();
        while let Some(page) = pages.next_if(|page| page.shown <= to_skip) {
            to_skip -= page.shown;
        }
        let chars = pages.filter(|page| page.shown > 0).flat_map(|page| &page.chars).copied();
        chars.filter(|&char| self.marks[char as usize].is_shown()).skip(to_skip)
    }

    /// The version's next character, deleted or not.
    fn next_held(&self, char: Char) -> Option<Char> {
        let (page, slot) = self.locate(char);
        let later = self.in_order().skip(self.place_of(page) + 1).filter(|page| page.held > 0);
        let chars = self.pages[page].chars[slot + 1..].iter();
        let mut chars = chars.chain(later.flat_map(|page| &page.chars)).copied();
        chars.find(|&char| self.marks[char as usize].is_held)
    }

    /// Records that operations with this effect have entered the version, or left it.
    fn set(&mut self, effect: &Effect, is_in: bool) {
        let delete = |mark: &mut Mark| {
            mark.deletions = if is_in { mark.deletions + 1 } else { mark.deletions - 1 };
        };
        match effect {
            Effect::Typed { chars, .. } | Effect::Pasted { chars, .. } => {
                self.change(chars, |mark| mark.is_held = is_in);
            }
            Effect::Erased { chars, .. } => self.change(chars, delete),
            Effect::Edit(Edit::Delete { ranges }) => {
                ranges.iter().for_each(|chars| self.change(chars, delete));
            }
            Effect::NewDocument { .. } | Effect::Edit(_) | Effect::Permission { .. } => {}
        }
    }

    fn change(&mut self, chars: &Range<Char>, change: impl Fn(&mut Mark)) {
        let marks = &mut self.marks[chars.start as usize..chars.end as usize];
        for marks in marks.chunk_by_mut(|one, next| one.page == next.page) {
            let page = &mut self.pages[marks[0].page as usize];
            for mark in marks {
                page.uncount(*mark);
                change(mark);
                page.count(*mark);
            }
        }
    }

    fn split_if_long(&mut self, number: usize) {
        if self.pages[number].chars.len() <= 2 * PAGE_CHARS {
            return;
        }
        let first_new = self.pages.len();
        for chars in self.pages[number].chars.split_off(PAGE_CHARS).chunks(PAGE_CHARS) {
            let mut page = Page { chars: chars.to_vec(), ..Page::default() };
            for &char in chars {
                let mark = &mut self.marks[char as usize];
                mark.page = self.pages.len() as u32;
                self.pages[number].uncount(*mark);
                page.count(*mark);
            }
            self.pages.push(page);
        }
        let next = self.place_of(number) + 1;
        self.reading_order.splice(next..next, first_new..self.pages.len());
    }

    fn in_order(&self) -> impl Iterator<Item = &Page> {
        self.reading_order.iter().map(|&number| &self.pages[number])
    }

    fn place_of(&self, page: usize) -> usize {
        self.reading_order.iter().take_while(|&&other| other != page).count()
    }

    /// The page of a character, and its slot there.
    fn locate(&self, char: Char) -> (usize, usize) {
        let page = self.marks[char as usize].page as usize;
        (page, self.pages[page].chars.iter().take_while(|&&other| other != char).count())
    }

    /// The slot after the last character.
    fn end(&self) -> (usize, usize) {
        let page = self.reading_order[self.reading_order.len() - 1];
        (page, self.pages[page].chars.len())
    }
}

impl Page {
    fn count(&mut self, mark: Mark) {
        self.held += usize::from(mark.is_held);
        self.shown += usize::from(mark.is_shown());
    }

    fn uncount(&mut self, mark: Mark) {
        self.held -= usize::from(mark.is_held);
        self.shown -= usize::from(mark.is_shown());
    }
}

#[cfg(test)]
mod tests {
    use anyhow::{Context, Result};
    use rand::{Rng, SeedableRng, seq::IndexedRandom};
    use rand_chacha::ChaCha8Rng;
    use tideline_core::{Founding, Op, OpId, Side};

    use super::*;
    use crate::{
        delivery::{copy, packs},
        signer_named,
        trace::{DOCUMENT, root},
    };

    type CharName = (OpId, u32);

    /// A splice in terms that are the same on every replica.
    fn named(splice: &Splice, graph: &Graph) -> (Side, CharName, Vec<(CharName, usize)>) {
        let name = |char| {
            let (op, chars) = graph.origin(char);
            (graph.id(op), char - chars.start)
        };
        let deleted = splice.deleted.iter().map(|chars| (name(chars.start), chars.len()));
        (splice.anchor.side, name(splice.anchor.char), deleted.collect())
    }

    #[test]
    fn a_ruler_finds_what_a_replica_of_the_version_finds() -> Result<()> {
        let mut dice = ChaCha8Rng::seed_from_u64(1);
        let ann = signer_named("ann");
        let mut hub = Dossier::create(Founding::sole(ann.key(), [0; 32]), &ann, 0)?;
        let mut author = hub.author(&ann, 0);
        let hubs_root = author.new_document(DOCUMENT)?;
        author.seal()?.commit();
        let mut ruler = Ruler::new(&hub, hubs_root);
        let mut tips = vec![Op(1)];

        for _ in 0..200 {
            let recent = &tips[tips.len().saturating_sub(12)..];
            let version = hub.graph().history(recent.choose_multiple(&mut dice, 2).copied());
            let mut replica = copy(&hub, &version)?;
            let root = root(&replica)?;
            let length = replica.length(root);
            // The ends are where concurrent insertions meet.
            let at = [0, length, dice.random_range(0..=length)][dice.random_range(0..3)];
            let delete = [0, 1, 30, 2000][dice.random_range(0..4)].min(length - at);
            let expected = replica.splice(root, at, delete)?;

            ruler.move_to(hub.graph(), &version);
            let found = ruler.splice(&hub, at, delete).context("the splice fits")?;
            assert_eq!(named(&found, hub.graph()), named(&expected, replica.graph()));
            assert_eq!(ruler.splice(&hub, at, length - at + 1), None);
            assert_eq!(ruler.splice(&hub, length + 1, 0), None);

            let mut seen = replica.graph().whole();
            let mut author = replica.author(&ann, 0);
            author.replace(&expected, &"x".repeat([1, 1, 40, 1500][dice.random_range(0..4)]))?;
            author.seal()?.commit();
            for pack in packs(replica.graph(), &mut seen, &replica.graph().whole()) {
                hub.receive(&pack)?;
            }
            ruler.take_in(&hub);
            tips.push(Op(hub.graph().end().0 - 1));
        }
        Ok(())
    }
}
