//! Where a format begins and ends. Two boundaries never change places, whatever is typed later.

use std::{cell::OnceCell, cmp::Reverse, ops::Range};

use crate::{Anchor, Char, Dossier, Format, Growth, Side, View};

/// A place between two characters, shown or not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Boundary {
    Before(Char),
    After(Char),
    /// After a character and all its right descendants.
    AfterSubtree(Char),
}

/// Sorts as boundaries do in reading order, until the next character is placed.
pub(super) type Order = (u64, u8, Reverse<u64>);

impl Boundary {
    /// Where a format whose first character is under `root` ends, unless it covers nothing.
    pub fn end_of(format: &Format, dossier: &Dossier, root: Char) -> Option<Self> {
        let (text, last) = (&dossier.text, format.last);
        let is_from = |char: Char, earliest: u64| {
            text.address(char) >= earliest && text.root_of(char) == root
        };
        is_from(last, text.address(format.first)).then(|| match format.growth {
            Growth::Unbounded => Self::AfterSubtree(last),
            Growth::Until(next) if is_from(next, text.address(last) + 1) => {
                let by_order = |boundary: &Self| boundary.order(dossier);
                std::cmp::min_by_key(Self::AfterSubtree(last), Self::Before(next), by_order)
            }
            Growth::Until(_) | Growth::None | Growth::Heads => Self::After(last),
        })
    }

    /// The boundary that text which is hung at an anchor would come just before.
    pub fn at(anchor: Anchor) -> Self {
        match anchor.side {
            Side::Before => Self::Before(anchor.char),
            Side::After => Self::AfterSubtree(anchor.char),
        }
    }

    pub fn order(self, dossier: &Dossier) -> Order {
        let address = |char| dossier.text.address(char);
        match self {
            // Of the subtrees that end at one place, the innermost ends first.
            Self::AfterSubtree(char) => {
                let next = dossier.text.follower(Anchor::after(char));
                (next.map_or(u64::MAX, address), 0, Reverse(address(char)))
            }
            Self::Before(char) => (address(char), 1, Reverse(0)),
            Self::After(char) => (address(char), 2, Reverse(0)),
        }
    }
}

/// Turns boundaries into the slots of one version of a document.
pub(super) struct Slots<'a> {
    view: &'a View<'a>,
    root: Char,
    /// For a past version, whose positions the text does not keep: the address and the first
    /// character of each stretch of adjacent characters, and how many are shown before it.
    past: Vec<(u64, Char, u32)>,
    /// The slots of its newlines.
    past_heads: OnceCell<Vec<u32>>,
    length: u32,
}

impl<'a> Slots<'a> {
    pub fn new(view: &'a View<'a>, root: Char) -> Self {
        let mut slots =
            Self { view, root, past: Vec::new(), past_heads: OnceCell::new(), length: 0 };
        if view.is_present() {
            return Self { length: view.dossier.length(root), ..slots };
        }
        for chars in view.all_chars(root) {
            slots.past.push((view.dossier.text.address(chars.start), chars.start, slots.length));
            slots.length += view.shown().window(chars.start, chars.len() as u32).count_ones();
        }
        slots
    }

    /// The first slot after a boundary.
    pub fn at(&self, boundary: Boundary) -> u32 {
        match boundary {
            Boundary::Before(char) if char == self.root => 0,
            Boundary::After(char) if char == self.root => 1,
            Boundary::Before(char) => self.position_of(char) + 1,
            Boundary::After(char) => self.position_of(char) + 1 + u32::from(self.view.shows(char)),
            Boundary::AfterSubtree(char) => {
                let next = self.view.dossier.text.follower(Anchor::after(char));
                next.map_or(self.length, |next| self.position_of(next)) + 1
            }
        }
    }

    /// The same for the style of a paragraph, whose slot 0 stands for the head of the first line.
    pub fn of_style(&self, boundary: Boundary, first_head: Char) -> u32 {
        let dossier = self.view.dossier;
        let is_early = || boundary.order(dossier) <= Boundary::Before(first_head).order(dossier);
        if first_head != self.root && is_early() { 0 } else { self.at(boundary) }
    }

    /// Those of some slots at which a line begins.
    pub fn heads(&self, slots: Range<u32>) -> Vec<u32> {
        let newlines = |letters: String, from: u32| {
            Vec::from_iter(
                (from + 1..).zip(letters.chars()).filter(|it| it.1 == '\n').map(|it| it.0),
            )
        };
        let mut heads = Vec::from_iter(slots.contains(&0).then_some(0));
        if self.view.is_present() {
            let positions = slots.start.saturating_sub(1)..slots.end.saturating_sub(1);
            heads.extend(newlines(
                self.view.dossier.text_at(self.root, positions.clone()),
                positions.start,
            ));
        } else {
            let all = self.past_heads.get_or_init(|| newlines(self.view.text(self.root), 0));
            let later = &all[all.partition_point(|&it| it < slots.start)..];
            heads.extend(later.iter().take_while(|&&it| it < slots.end));
        }
        heads
    }

    fn position_of(&self, char: Char) -> u32 {
        if self.view.is_present() {
            return self.view.dossier.position_of(char);
        }
        let address = self.view.dossier.text.address(char);
        let (_, first, before) = self.past[self.past.partition_point(|it| it.0 <= address) - 1];
        before + (first..char).filter(|&earlier| self.view.shows(earlier)).count() as u32
    }
}
