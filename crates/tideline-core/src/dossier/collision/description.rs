//! All that is shown of one collision, and all that a choice needs to settle it.

use std::{collections::BTreeSet, ops::Range};

use super::{
    Wording,
    excerpt::Excerpt,
    inquiry::Inquiry,
    reader::Reader,
    relocation::{Origins, Rival},
    sentence::is_space,
    stretch::Stretch,
};
use crate::{Char, Dossier, Op, limits};

/// A sentence that reads as nobody who changed it ever saw it, or that was marked when it did.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Collision {
    /// The root of its document.
    pub root: Char,
    /// Its positions in the present text. There is at least one. If one side cut the sentence in
    /// two, they cover both halves.
    pub positions: Range<u32>,
    /// The other ways in which people left it. There are none if too many changed it at once.
    pub wordings: Vec<Wording>,
    /// Whether one of those people had seen an edit to it that no longer counts.
    pub follows_exclusion: bool,
    /// Whether someone moved it here while another changed it where it was.
    pub follows_move: bool,
    /// The edits that the wordings are read from.
    pub(super) sides: Vec<Op>,
    pub(super) open_marks: Vec<Op>,
    pub(super) landmark: Char,
    /// The first character of each of its sentences.
    pub(super) firsts: Vec<Char>,
    /// The first character of each copy in it whose source a side changed.
    pub(super) copies: BTreeSet<Char>,
}

/// Who is party to a collision, and which marks hold it open.
#[derive(Default)]
struct Parties {
    /// The sides of its open marks, and of the doubts that hold.
    marked: Vec<Op>,
    /// Whether a move is not all that is in dispute.
    is_local: bool,
    /// Those who changed it before it was moved here.
    rivals: Vec<Rival>,
    open_marks: Vec<Op>,
}

impl Dossier {
    /// Describes one of the [places](super::Survey::places) that a survey of this version found.
    pub fn collision_at(&self, first: Char) -> Option<Collision> {
        let (root, position) = (self.root_of(first), self.position_of(first));
        let (neighbours, reader) = (limits::NEIGHBOURING_SENTENCES, &mut Reader::unlimited());
        let excerpt = Excerpt::around(self, root, &(position..position + 1), neighbours, reader)?;
        let begins_there = |&it: &usize| excerpt.positions(it).start == position;
        let sentence = (0..excerpt.sentences.len()).find(begins_there)?;
        let stretch = excerpt.wide(self, sentence, reader)?;

        let own = Inquiry::new(&stretch, &excerpt, sentence);
        let mut parties = Parties::default();
        parties.add(&own, reader);
        let whole = stretch.uncut(&excerpt, sentence, &parties.sides(&own));
        for other in whole.clone().filter(|&it| it != sentence) {
            parties.add(&Inquiry::new(&stretch, &excerpt, other), reader);
        }

        let inquiry = Inquiry::spanning(&stretch, &excerpt, whole.clone());
        let sides = parties.sides(&inquiry);
        let Parties { mut rivals, open_marks, .. } = parties;
        let copies = rivals.iter().map(|it| it.copy.start).collect();
        // A rival saw nothing of this place, unless the sentence was put back where it had been.
        rivals.retain(|it| sides.contains(&it.edit) && !inquiry.holds_remains_of(it));
        let is_local = |side: &&Op| rivals.iter().all(|it| it.edit != **side);
        let sights = Vec::from_iter(sides.iter().filter(is_local).map(|&it| stretch.sight(it)));
        Some(Collision {
            root,
            positions: excerpt.positions(whole.start).start..excerpt.positions(whole.end - 1).end,
            wordings: inquiry.wordings(&sights, &rivals),
            follows_exclusion: sights.iter().any(|it| it.sees_excluded(&inquiry.contributions)),
            follows_move: !rivals.is_empty(),
            landmark: own.landmark(&sights),
            firsts: whole.map(|it| excerpt.chars[excerpt.sentences[it].start]).collect(),
            copies,
            sides,
            open_marks,
        })
    }
}

impl Parties {
    /// Adds the parties to one sentence.
    fn add(&mut self, inquiry: &Inquiry, reader: &mut Reader) {
        let dossier = inquiry.stretch.dossier;
        let Origins { mut rivals, open_marks: carried } = inquiry.origins(reader);
        let open_marks = [inquiry.open_marks(), carried].concat();
        self.marked.extend(open_marks.iter().filter_map(|&mark| dossier.sides_of(mark)).flatten());
        self.marked.extend(inquiry.doubted_sides().into_iter().flatten());
        rivals.retain(|rival| rival.is_unheard || self.marked.contains(&rival.edit));
        self.is_local |=
            rivals.is_empty() || !inquiry.is_plain() && !inquiry.reads_as_someone_left_it();
        self.rivals.extend(rivals);
        self.open_marks.extend(open_marks.into_iter().chain(inquiry.doubts().map(|it| it.1)));
    }

    /// The edits whose wordings are offered for the text of an inquiry, in order of their ids.
    fn sides(&self, inquiry: &Inquiry) -> Vec<Op> {
        let mut sides = if self.is_local { inquiry.sides() } else { Vec::new() };
        sides.extend(self.rivals.iter().map(|it| &it.edit).chain(&self.marked));
        sides.sort_by_cached_key(|&side| inquiry.stretch.dossier.graph.id(side));
        sides.dedup();
        sides.truncate(if inquiry.stretch.is_crowded { 0 } else { limits::SIDES });
        sides
    }
}

impl Stretch<'_> {
    /// A sentence, with the neighbours that a side had as one with it. That side's wording holds
    /// their words too, so a choice that replaced only the one sentence would repeat them.
    fn uncut(&self, excerpt: &Excerpt, sentence: usize, sides: &[Op]) -> Range<usize> {
        let shares = |theirs: &BTreeSet<Char>, index: usize| {
            let mut letters = excerpt.sentences[index].clone();
            letters.any(|it| !is_space(excerpt.letters[it]) && theirs.contains(&excerpt.chars[it]))
        };
        let reach = limits::NEIGHBOURING_SENTENCES - 1;
        let mut whole = sentence..sentence + 1;
        for reading in sides.iter().map(|&side| self.sight(side).reading()) {
            for cells in reading.sentences.iter().map(|it| &reading.cells[it.clone()]) {
                let theirs = cells.iter().map(|&cell| self.chars[cell]).collect();
                if shares(&theirs, sentence) {
                    let shared = |index: &usize| shares(&theirs, *index);
                    let before = (0..sentence).rev().take(reach).take_while(shared);
                    let after = (sentence + 1..excerpt.sentences.len()).take(reach);
                    whole.start = before.fold(whole.start, usize::min);
                    whole.end = after.take_while(shared).fold(whole.end, |end, it| end.max(it + 1));
                }
            }
        }
        whole
    }
}
