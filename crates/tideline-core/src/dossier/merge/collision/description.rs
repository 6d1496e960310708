//! All that is shown of one collision, and all that a choice needs to settle it.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use super::{
    Wording,
    excerpt::Excerpt,
    inquiry::{Inquiry, examine},
    loss::Loss,
    moved_lines::Stale,
    reader::Reader,
    relocation::{Origins, Rival},
    sentence::{ends_before_anything, is_space, runs_into},
    stretch::{Contribution, Sight, Stretch},
    tangles::Tangle,
};
use crate::{Char, Dossier, Op, graph::BranchId, limits, parallel, ranges::union};

/// A sentence that reads as nobody who changed it ever saw it, or that was marked when it did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Collision {
    /// The root of its document.
    pub root: Char,
    /// Its positions in the present text. There are none if the document is blank. If one side cut the sentence in
    /// two, they cover both halves. They also cover any space beside it that is within a wording.
    pub positions: Range<u32>,
    /// The other passages that a choice settles with it: the root of each one's document, and its positions.
    pub elsewhere: Vec<(Char, Range<u32>)>,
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
    /// Where else a choice signs a mark: at each copy in it whose source a side changed, at each
    /// loss, and in each of its marked sentences if it has several.
    pub(super) other_places: BTreeSet<Char>,
    /// For each copy in it, the rivals that are not in dispute. A choice names them as well, or else
    /// their changes would be [lost](super::loss) if it deleted the copy.
    pub(super) quiet_rivals: BTreeMap<Char, BTreeSet<Op>>,
    /// Who has done what to it and its neighbours, which a wording may join to it. A choice records having seen all that.
    pub(super) contributions: Vec<(BranchId, Contribution)>,
    /// Whether what was done to it where it stands has left it as nobody saw it.
    pub(super) is_merged: bool,
    /// A character of each other text that is in dispute: the sources that rivals changed, and the losses.
    pub(super) causes: Vec<Char>,
    /// If it is no sentence but [whole lines that were moved](super::moved_lines), what settles those.
    pub(super) lines: Option<Box<Stale>>,
    /// The same if it is a [tangle](super::tangles).
    pub(super) tangle: Option<Arc<Tangle>>,
}

/// The [reach](Excerpt::reach_of_mark) of each sentence that has been read, by root and position.
type Reaches = BTreeMap<(Char, u32), Option<Range<u32>>>;

/// Threads share so many places at a time.
const PLACES_AHEAD: usize = 128;

/// Describes places in reading order.
struct Describer<'a> {
    dossier: &'a Dossier,
    /// The root and the end of the last collision.
    done: Option<(Char, u32)>,
    reaches: Reaches,
    reader: Reader,
}

impl<'a> Describer<'a> {
    fn of(dossier: &'a Dossier) -> Self {
        Self { dossier, done: None, reaches: Reaches::new(), reader: Reader::unlimited() }
    }

    /// The collisions that the next places will most likely begin.
    fn ahead(&mut self, threads: usize, firsts: &[Char]) -> BTreeMap<Char, Collision> {
        let (dossier, neighbours) = (self.dossier, limits::NEIGHBOURING_SENTENCES);
        let places =
            Vec::from_iter(firsts.iter().map(|&it| (dossier.root_of(it), dossier.position_of(it))));
        let reaches = parallel::map(threads, &places, Reader::unlimited, |reader, &(root, at)| {
            let excerpt = Excerpt::around(dossier, root, &(at..at + 1), 2 * neighbours, reader)?;
            let sentence =
                excerpt.at(&(at..at + 1)).find(|&it| excerpt.positions(it).start == at)?;
            Some(((root, at), excerpt.reach_of_mark(dossier, sentence, neighbours - 1, reader)))
        });
        self.reaches.extend(reaches.into_iter().flatten());
        let (mut done, mut extents) = (self.done, Vec::new());
        for (&first, (root, at)) in firsts.iter().zip(places) {
            if done.is_none_or(|it| it.0 != root || at >= it.1)
                && let Some(extent) = dossier.extent(root, at, &mut self.reaches, &mut self.reader)
            {
                done = Some((root, extent.end));
                extents.push((first, root, extent));
            }
        }
        let described =
            parallel::map(threads, &extents, Reader::unlimited, |reader, (first, root, extent)| {
                Some((
                    *first,
                    dossier.without_unsound_wordings(dossier.describe(
                        *root,
                        extent.clone(),
                        reader,
                    )?),
                ))
            });
        described.into_iter().flatten().collect()
    }

    /// The collision at a place, which may be `known` already, unless that is within the last.
    fn next(&mut self, first: Char, known: Option<Collision>) -> Option<Collision> {
        let Self { dossier, done, reaches, reader } = self;
        let (root, position) = (dossier.root_of(first), dossier.position_of(first));
        if done.is_some_and(|it| it.0 == root && position < it.1) {
            return None;
        }
        let collision = known.or_else(|| {
            let extent = dossier.extent(root, position, reaches, reader)?;
            Some(dossier.without_unsound_wordings(dossier.describe(root, extent, reader)?))
        })?;
        *done = Some((root, collision.positions.end));
        Some(collision)
    }
}

/// Who is party to a collision, and which marks hold it open.
#[derive(Default)]
struct Parties {
    /// The sides of its open marks, and of the doubts that hold.
    marked: Vec<Op>,
    /// Whether a move is not all that is in dispute.
    is_local: bool,
    /// See [`Collision::is_merged`].
    is_merged: bool,
    causes: Vec<Char>,
    /// Those who changed it before it was moved here.
    rivals: Vec<Rival>,
    quiet_rivals: BTreeMap<Char, BTreeSet<Op>>,
    /// The wordings that have left no trace, and the cells at which a choice answers them.
    losses: Vec<Loss>,
    loss_places: BTreeSet<usize>,
    open_marks: Vec<Op>,
}

impl Dossier {
    /// Describes the [places](super::Survey::places) that a survey of this version found, which
    /// must be in reading order. Several may be one collision, which comes with the index of the first.
    pub fn collisions_at(
        &self,
        places: impl Iterator<Item = Char>,
    ) -> impl Iterator<Item = (usize, Collision)> {
        self.collisions_on_threads_at(1, places.collect())
    }

    /// The same, with so many threads describing places ahead of those that have been asked for.
    pub fn collisions_on_threads_at(
        &self,
        threads: usize,
        places: Vec<Char>,
    ) -> impl Iterator<Item = (usize, Collision)> {
        let (mut describer, mut ahead) = (Describer::of(self), BTreeMap::new());
        (0..places.len()).filter_map(move |index| {
            if threads > 1 && index % PLACES_AHEAD == 0 {
                ahead = describer
                    .ahead(threads, &places[index..places.len().min(index + PLACES_AHEAD)]);
            }
            Some((index, describer.next(places[index], ahead.remove(&places[index]))?))
        })
    }

    /// The positions of the collision at a marked sentence. Marked sentences whose wordings would
    /// overlap are one collision, so that no choice rewrites part of another.
    fn extent(
        &self,
        root: Char,
        position: u32,
        reaches: &mut Reaches,
        reader: &mut Reader,
    ) -> Option<Range<u32>> {
        let neighbours = limits::NEIGHBOURING_SENTENCES;
        let (mut extent, mut examined) = (position..position + 1, BTreeSet::new());
        let (mut ends, mut others) = (vec![position], Vec::new());
        while let Some(end) = ends.pop().filter(|_| examined.len() < limits::CHAINED_SENTENCES) {
            let excerpt = Excerpt::around(self, root, &(end..end + 1), 2 * neighbours, reader)?;
            let at = excerpt.at(&(end..end + 1));
            let near = at.start.saturating_sub(neighbours - 1)
                ..excerpt.sentences.len().min(at.end + neighbours - 1);
            for sentence in near.filter(|&it| examined.insert(excerpt.positions(it).start)) {
                let known = reaches.entry((root, excerpt.positions(sentence).start));
                let reach = known.or_insert_with(|| {
                    let is_marked = excerpt.positions(sentence).start == position
                        || excerpt.is_marked(self, sentence, reader);
                    is_marked
                        .then(|| excerpt.reach_of_mark(self, sentence, neighbours - 1, reader))?
                });
                others.extend(reach.clone());
            }
            let before = extent.clone();
            let overlaps =
                |one: &Range<u32>, it: &Range<u32>| it.start < one.end && one.start < it.end;
            while let Some(index) = others.iter().position(|it| overlaps(&extent, it)) {
                let other = others.swap_remove(index);
                extent = extent.start.min(other.start)..extent.end.max(other.end);
            }
            ends.extend((extent.start < before.start).then_some(extent.start));
            ends.extend((extent.end > before.end).then_some(extent.end - 1));
        }
        Some(extent)
    }

    pub(super) fn describe(
        &self,
        root: Char,
        extent: Range<u32>,
        reader: &mut Reader,
    ) -> Option<Collision> {
        let neighbours = limits::NEIGHBOURING_SENTENCES;
        let excerpt = Excerpt::around(self, root, &extent, neighbours, reader)?;
        let all = 0..excerpt.sentences.len();
        let mut within = all.filter(|&it| extent.contains(&excerpt.positions(it).start));
        let first = within.next()?;
        let whole = first..within.next_back().unwrap_or(first) + 1;
        let stretch = excerpt.wide(self, whole.clone(), reader)?;
        let mut parties = Parties::default();
        for sentence in whole.clone() {
            parties.add(&Inquiry::new(&stretch, &excerpt, sentence), reader);
        }

        let inquiry = Inquiry::spanning(&stretch, &excerpt, whole.clone());
        let sides = parties.sides(&inquiry);
        let Parties {
            mut rivals,
            mut open_marks,
            losses,
            loss_places,
            quiet_rivals,
            is_merged,
            causes,
            ..
        } = parties;
        // A mark may have left with text that was moved from one of these sentences to another.
        open_marks.extend(inquiry.open_marks(reader).into_iter().filter(|_| whole.len() > 1));
        open_marks.sort_unstable();
        open_marks.dedup();
        let marked =
            whole.clone().filter(|&it| whole.len() > 1 && excerpt.is_marked(self, it, reader));
        let marked = marked.map(|it| excerpt.chars[excerpt.sentences[it].start]);
        let lost = loss_places.into_iter().map(|cell| stretch.chars[cell]);
        let other_places =
            rivals.iter().map(|it| it.copy.start).chain(marked).chain(lost).collect();
        let sights = inquiry.local_sights(&sides, &mut rivals);
        let (landmark, cells) =
            (inquiry.landmark(&sights), inquiry.with_margins(&sights, &losses, reader));
        let start = self.position_of(stretch.chars[cells.start]);
        let shown = cells.clone().filter(|&cell| stretch.is_shown(cell));
        let text = Vec::from_iter(shown.map(|cell| stretch.letter(cell)));
        let inquiry = Inquiry { cells, text: &text, ..inquiry };
        Some(Collision {
            root,
            positions: start..start + text.len() as u32,
            wordings: inquiry.wordings(&sights, &rivals, &losses, reader),
            follows_exclusion: sights.iter().any(|it| it.sees_excluded(&inquiry.contributions))
                || rivals.iter().any(|it| it.is_excluded),
            follows_move: !rivals.is_empty(),
            landmark,
            firsts: whole
                .filter_map(|it| excerpt.chars.get(excerpt.sentences[it].start).copied())
                .collect(),
            contributions: [stretch.everything(), inquiry.deletions_of_twins(reader)].concat(),
            other_places,
            quiet_rivals,
            sides,
            open_marks,
            is_merged,
            causes,
            ..Collision::default()
        })
    }
}

impl Collision {
    /// Keeps only the wordings for which `is_kept` is true.
    pub(super) fn retain_wordings(&mut self, is_kept: &[bool]) {
        let mut kept = is_kept.iter();
        self.wordings.retain(|_| kept.next() == Some(&true));
        if let Some(tangle) = self.tangle.as_mut().filter(|_| is_kept.contains(&false)) {
            Arc::make_mut(tangle).retain_recipes(is_kept);
        }
    }
}

impl Parties {
    /// Adds the parties to one sentence.
    fn add(&mut self, inquiry: &Inquiry, reader: &mut Reader) {
        let dossier = inquiry.stretch.dossier;
        let Origins { mut rivals, open_marks: carried, .. } = inquiry.origins(reader);
        // These come first, or the budget could run out in between and leave a mark that is in neither list.
        self.open_marks.extend(inquiry.forestalled_marks());
        let open_marks = Vec::from_iter(inquiry.open_marks(reader).into_iter().chain(carried));
        self.marked.extend(open_marks.iter().filter_map(|&mark| dossier.sides_of(mark)).flatten());
        self.marked.extend(inquiry.doubted_sides().into_iter().flatten());
        // Whoever has made a choice here saw this place, so their wording is read here.
        let has_chosen = |it: &Rival| inquiry.choices().any(|choice| choice.1 == it.edit);
        let choosers = Vec::from_iter(
            rivals.iter().filter(|it| it.is_unheard && has_chosen(it)).map(|it| it.edit),
        );
        self.marked.extend(&choosers);
        let is_quiet = |it: &mut Rival| {
            choosers.contains(&it.edit) || !it.is_unheard && !self.marked.contains(&it.edit)
        };
        for rival in rivals.extract_if(.., is_quiet) {
            self.quiet_rivals.entry(rival.copy.start).or_default().insert(rival.edit);
        }
        let is_merged = !inquiry.is_plain() && !inquiry.reads_as_someone_left_it();
        self.is_merged |= is_merged && !inquiry.text.is_empty();
        self.is_local |= rivals.is_empty() || is_merged;
        let cause = |it: &Rival| it.strays_from.filter(|_| !it.is_unheard).unwrap_or(it.source);
        self.causes.extend(rivals.iter().map(cause));
        self.rivals.extend(rivals);
        let losses = inquiry.losses(reader);
        self.causes.extend(losses.places.iter().map(|&cell| inquiry.stretch.chars[cell]));
        self.losses.extend(losses.wordings);
        self.loss_places.extend(inquiry.choices().map(|it| it.0));
        self.loss_places.extend(losses.places.into_iter().chain(inquiry.places_of_all_clashes()));
        self.open_marks.extend(open_marks.into_iter().chain(inquiry.doubts().map(|it| it.1)));
    }

    /// The edits whose wordings are offered for the text of an inquiry, in order of their ids.
    fn sides(&self, inquiry: &Inquiry) -> Vec<Op> {
        let mut sides = if self.is_local { inquiry.sides() } else { Vec::new() };
        sides.extend(self.rivals.iter().map(|it| &it.edit).chain(&self.marked));
        sides.extend(self.losses.iter().map(|it| it.edit));
        sides.sort_by_cached_key(|&side| inquiry.stretch.dossier.graph.id(side));
        sides.dedup();
        sides.truncate(if inquiry.stretch.is_crowded { 0 } else { limits::SIDES });
        sides
    }
}

impl<'a> Inquiry<'a> {
    /// The sights of the sides who saw this place. The other sides are left among the rivals.
    fn local_sights(&self, sides: &[Op], rivals: &mut Vec<Rival>) -> Vec<Sight<'a>> {
        // A rival saw nothing of this place, unless the sentence was put back where it had been.
        rivals.retain(|it| sides.contains(&it.edit) && !self.holds_remains_of(it));
        let is_local = |side: &&Op| rivals.iter().all(|it| it.edit != **side);
        sides.iter().filter(is_local).map(|&it| self.stretch.sight(it)).collect()
    }
}

impl Excerpt {
    pub fn is_marked(&self, dossier: &Dossier, sentence: usize, reader: &mut Reader) -> bool {
        let place = (self.root, self.positions(sentence).start);
        let is_marked = reader.marked.get(&place).copied().unwrap_or_else(|| {
            let narrow = self.narrow(dossier, sentence, reader);
            narrow.is_some_and(|narrow| examine(&narrow, self, sentence, reader).is_collision)
        });
        *reader.marked.entry(place).or_insert(is_marked)
    }

    /// The positions that the wordings of a marked sentence cover. It looks so many sentences to
    /// each side, and further if a side's sentence goes on beyond those.
    fn reach_of_mark(
        &self,
        dossier: &Dossier,
        sentence: usize,
        reach: usize,
        reader: &mut Reader,
    ) -> Option<Range<u32>> {
        if self.sentences.len() == 1 {
            return Some(self.positions(sentence));
        }
        let further = reach + 1 - limits::NEIGHBOURING_SENTENCES;
        let stretch =
            self.wide(dossier, sentence.saturating_sub(further)..sentence + 1 + further, reader)?;
        let (own, mut parties) = (Inquiry::new(&stretch, self, sentence), Parties::default());
        parties.add(&own, reader);
        let sights = own.local_sights(&parties.sides(&own), &mut parties.rivals);
        let mut wordings = own.cells_of_all(&sights, &parties.losses, reader);
        // What was written in place of a deleted sentence is in no wording of whoever deleted that.
        let lost =
            union(parties.losses.iter().map(|it| it.cells.start as u32..it.cells.end as u32));
        wordings.push(lost.into_iter().flatten().map(|cell| cell as usize).collect());
        let (mut whole, goes_on) = stretch.uncut(self, sentence, reach, &sights, &wordings);
        if goes_on && reach < limits::CUT_SENTENCES {
            let (reach, positions) = (4 * reach, self.positions(sentence));
            let wider = Self::around(dossier, self.root, &positions, reach + 1, reader)?;
            let sentence = wider.at(&positions).find(|&it| wider.positions(it) == positions)?;
            return wider.reach_of_mark(dossier, sentence, reach, reader);
        }
        // A wording with no stop would join the next sentence, which must not happen to another collision.
        let next = self.sentences.get(whole.end).filter(|_| whole.end == sentence + 1);
        let runs_on = |wording: &Wording| {
            let Some(next) = next else { return false };
            let text = Vec::from_iter(wording.text.chars());
            let space = &self.letters[self.sentences[sentence].end..next.start];
            runs_into(&text, space, self.letters[next.start])
        };
        if next.is_some()
            && !self.is_parted_from_next(dossier, sentence)
            && self.is_marked(dossier, whole.end, reader)
            && own.wordings(&sights, &parties.rivals, &parties.losses, reader).iter().any(runs_on)
        {
            whole.end += 1;
        }
        Some(self.positions(whole.start).start..self.positions(whole.end - 1).end)
    }
}

impl Stretch<'_> {
    /// A sentence, out to the neighbours within `reach` that a side had as one with it, or that have
    /// words in a wording; and whether there may be more of those further off. A choice that replaced
    /// only the one sentence would repeat their words.
    fn uncut(
        &self,
        excerpt: &Excerpt,
        sentence: usize,
        reach: usize,
        sides: &[Sight],
        wordings: &[Vec<usize>],
    ) -> (Range<usize>, bool) {
        let all = excerpt.sentences.len();
        let near = sentence.saturating_sub(reach)..all.min(sentence + reach + 1);
        // For each cell that shows a letter of one of those sentences, which of them that is.
        let mut owners = vec![None; self.chars.len()];
        let mut cells = self.chars.iter().enumerate();
        for index in near.clone() {
            for at in excerpt.sentences[index].clone().filter(|&at| !is_space(excerpt.letters[at]))
            {
                let Some((cell, _)) = cells.find(|it| *it.1 == excerpt.chars[at]) else { break };
                owners[cell] = Some(index);
            }
        }
        let is_further = |&cell: &usize| {
            owners[cell].is_none() && self.is_shown(cell) && !is_space(self.letter(cell))
        };
        let widen = |all: Range<usize>, it: usize| all.start.min(it)..all.end.max(it + 1);
        let offered = wordings.iter().flatten().filter_map(|&cell| owners[cell]);
        let mut whole = offered.fold(sentence..sentence + 1, widen);
        // To look further is dear, so it is not done for a side that has only a few of the letters.
        let has_much = |cells: &[usize]| {
            let own = cells.iter().filter(|&&cell| owners[cell] == Some(sentence));
            3 * own.count() >= excerpt.sentences[sentence].len()
        };
        let mut goes_on = false;
        for reading in sides.iter().map(Sight::reading) {
            for (index, theirs) in reading.sentences.iter().enumerate() {
                let cells = &reading.cells[theirs.clone()];
                let shared = || cells.iter().filter_map(|&cell| owners[cell]);
                if shared().any(|it| it == sentence) {
                    whole = shared().fold(whole, widen);
                    let (text, rest) = reading.letters.split_at(theirs.end);
                    let is_last = index + 1 == reading.sentences.len();
                    let may_go_on = cells.iter().any(is_further)
                        || index == 0 && near.start > 0
                        || is_last && near.end < all && !ends_before_anything(text, rest);
                    goes_on |= may_go_on && has_much(cells);
                }
            }
        }
        (whole, goes_on)
    }
}
