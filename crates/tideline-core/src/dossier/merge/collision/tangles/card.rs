//! The passages of the merged text that a dispute is in, and what each side would have there instead.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    rc::Rc,
    sync::Arc,
};

use super::{
    super::{Collision, Wording, moved_lines::Hunk},
    Dispute,
    strand::{Strand, Strands},
    version::Version,
};
use crate::{Char, Dossier, Edit, Key, Op, limits};

/// What a choice needs to know of a tangle.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(in crate::dossier::merge::collision) struct Tangle {
    /// Whole lines of the merged text: the root of their document, and their slots, from the first head.
    pub(super) passages: Vec<(Char, Range<u32>)>,
    /// For each wording, what makes each passage read so.
    pub(super) recipes: Vec<Vec<Vec<Hunk>>>,
    /// Its letters that show beyond the passage where it is listed.
    pub remains: Vec<Char>,
    /// Its letters that have outlived their own line, and show in another.
    pub strays: BTreeSet<Char>,
    /// Its characters that show, or that a wording has.
    pub(super) chars: Vec<Char>,
    /// A character at each position where any of its text has been deleted twice.
    pub(super) clashes: Vec<Char>,
    /// The first letter of each other line that has run into the one above, from which any wording parts it.
    pub(super) run_in: Vec<Char>,
    /// The notes of moved lines in it.
    pub(super) notes: Vec<Op>,
    /// The first character of each marked sentence that it stands for, and any more that have been described.
    pub(super) sentences: Vec<Char>,
    pub(super) covered: Vec<Collision>,
    /// A mark for each other dispute in those sentences, which a choice must leave open.
    pub(super) neighbours: Vec<Edit>,
}

/// A character of a passage as it could read.
#[derive(Clone, Copy, PartialEq)]
struct Letter {
    char: Char,
    /// The slot that shows it already, if it is to stay there.
    kept: Option<u32>,
}

/// What some strands would show, by the address of each one's head. A line begins with its head, even if it is the first.
type Layout = BTreeMap<u64, Vec<Letter>>;

impl Tangle {
    pub fn retain_recipes(&mut self, is_kept: &[bool]) {
        let mut kept = is_kept.iter();
        self.recipes.retain(|_| kept.next() == Some(&true));
    }
}

impl Dispute {
    /// What keeps it marked.
    pub(super) fn mark(&self, dossier: &Dossier) -> Edit {
        dossier.firm_mark(self.landmark(dossier), self.sides.iter().map(|it| it.edit).collect())
    }

    pub(super) fn landmark(&self, dossier: &Dossier) -> Char {
        let letters = || self.strands.iter().flat_map(|it| &it.chars[it.first_letter()..]).copied();
        let shown = letters().find(|&it| dossier.text.shown().contains(it));
        let heads = self.strands.iter().rev().map(|it| it.head);
        shown
            .or(letters().chain(heads).find(|&it| dossier.counts_char(it)))
            .unwrap_or(self.strands[0].head)
    }
}

impl Strands<'_> {
    /// A card for each document that shows any of a dispute. There is none if every wording is as it reads.
    pub(super) fn cards(&mut self, dispute: &Dispute, mut tangle: Tangle) -> Vec<Collision> {
        let dossier = self.dossier;
        let offers = self.offers(dispute);
        let Some(homes) = self.homes_of(dispute, &offers) else { return Vec::new() };
        let line_of = |&it: &Char| {
            Some((dossier.root_of(it), dossier.line_at(dossier.root_of(it), dossier.slot_of(it)?)?))
        };
        let ends = dispute.moved_strays.first().into_iter().chain(dispute.moved_strays.last());
        let context =
            dispute.context.iter().take(limits::TANGLED_LINES).chain(ends).filter_map(line_of);
        let has_strays = |it: &&Rc<Strand>| !self.stands(it) && it.was_dropped();
        let hosts = dispute
            .strands
            .iter()
            .filter(has_strays)
            .filter_map(|it| homes.get(&dossier.text.address(it.head)));
        let hosts = hosts.filter(|it| !it.1.is_empty()).map(|it| (it.0, it.1.start)).collect();
        tangle.passages = self.passages_at(homes.values().cloned().chain(context), &hosts);
        let mut frames = Vec::new();
        for (root, slots) in &tangle.passages {
            let Some(frame) = self.frame_of(dispute, *root, slots) else { return Vec::new() };
            frames.push(frame);
        }
        // The choice answers the sentences that have another line's stray letters, which must stay marked.
        for letters in frames.iter().flat_map(Layout::values) {
            let stray = letters.iter().find(|it| !dossier.is_blank(it.char));
            let Some(&Letter { char, .. }) = stray.filter(|&&it| self.is_others_stray(dispute, it))
            else {
                continue;
            };
            if !tangle
                .neighbours
                .iter()
                .any(|it| matches!(it, Edit::Mark { at, .. } if *at == char))
            {
                tangle.neighbours.push(dossier.firm_mark(char, Vec::new()));
            }
        }
        let index_of = |(root, slots): &(Char, Range<u32>)| {
            tangle
                .passages
                .iter()
                .position(|it| it.0 == *root && it.1.start <= slots.start && slots.end <= it.1.end)
        };
        let indexes = BTreeMap::from_iter(
            homes.iter().filter_map(|(&head, home)| Some((head, index_of(home)?))),
        );
        let present = Vec::from_iter(
            tangle
                .passages
                .iter()
                .map(|(root, slots)| dossier.text_at(*root, slots.start..slots.end - 1)),
        );
        let mut wordings = Vec::<(Vec<Key>, Vec<Vec<Char>>, Vec<Option<String>>)>::new();
        // A line that is typed straight after another's stray letters would part those from the rest of their own.
        let mut premature = Vec::new();
        for (author, layout) in &offers {
            let mut outcomes = frames.clone();
            for (head, letters) in layout {
                indexes
                    .get(head)
                    .into_iter()
                    .for_each(|&it| _ = outcomes[it].insert(*head, letters.clone()));
            }
            let outcomes = Vec::from_iter(
                outcomes
                    .into_iter()
                    .zip(&tangle.passages)
                    .map(|(it, (root, slots))| self.lines_in(*root, slots, it)),
            );
            let parts_another = outcomes.iter().flat_map(|it| it.windows(2)).any(|it| {
                it[1].kept.is_none()
                    && dossier.letter(it[1].char) == '\n'
                    && self.is_others_stray(dispute, it[0])
            });
            let chars = Vec::from_iter(
                outcomes.iter().map(|it| Vec::from_iter(it.iter().skip(1).map(|it| it.char))),
            );
            let texts = outcomes
                .iter()
                .zip(&chars)
                .map(|it| (!it.0.is_empty()).then(|| dossier.spell_with_heads(it.1)));
            let texts = Vec::from_iter(texts);
            match wordings.iter_mut().find(|it| it.2 == texts) {
                Some(same) => same.0.extend((!same.0.contains(author)).then_some(author)),
                None if texts.iter().map(Option::as_ref).eq(present.iter().map(Some)) => {}
                None => {
                    let hunks = outcomes
                        .iter()
                        .zip(&tangle.passages)
                        .map(|(it, (_, slots))| dossier.hunks_for(slots, it));
                    tangle.recipes.push(hunks.collect());
                    premature.extend(parts_another.then(|| chars.clone()));
                    wordings.push((vec![*author], chars, texts));
                }
            }
        }
        if wordings.is_empty() {
            return Vec::new();
        }

        let is_shown = |char: &Char| dossier.text.shown().contains(*char);
        let offered = offers.iter().flat_map(|it| it.1.values().flatten()).map(|it| it.char);
        let shown = dispute.strands.iter().flat_map(|it| it.chars.iter().copied().filter(is_shown));
        // A side's line may be offered only in another's place, and still be changed in its own.
        let layouts = Vec::from_iter(dispute.sides.iter().map(|it| self.layout_of(dispute, it)));
        let had = layouts.iter().flat_map(|it| it.values().flatten()).map(|it| it.char);
        tangle.chars = offered
            .chain(had)
            .chain(shown)
            .filter(|&it| dossier.counts_char(it) && dossier.letter(it) != '\n')
            .collect();
        tangle.notes =
            dispute.notes.iter().copied().filter(|&it| dossier.move_of(it).is_none()).collect();
        tangle.clashes = dispute
            .strands
            .iter()
            .flat_map(|it| it.deleted_twice())
            .filter(|&it| dossier.counts_char(it))
            .collect();
        tangle.clashes.dedup_by_key(|it| (dossier.root_of(*it), dossier.position_of(*it)));
        let (mut ranks, mut letters) = (vec![0; present.len()], vec![Vec::new(); present.len()]);
        for strand in &dispute.strands {
            let Some(&index) = indexes.get(&dossier.text.address(strand.head)) else { continue };
            let own = Vec::from_iter(
                strand.chars[strand.first_letter()..].iter().copied().filter(is_shown),
            );
            let stands = self.stands(strand);
            if !stands && strand.was_dropped() {
                tangle.strays.extend(&own);
            }
            ranks[index] = ranks[index].max(u8::from(stands) + u8::from(!own.is_empty()));
            letters[index].extend(own);
        }
        for &char in &dispute.moved_strays {
            let home =
                dossier.slot_of(char).and_then(|it| index_of(&(dossier.root_of(char), it..it)));
            home.into_iter().for_each(|it| letters[it].push(char));
            tangle.strays.insert(char);
        }
        let runs_in = |line: &&Vec<Letter>| {
            line[0].kept.is_none() && line.get(1).is_some_and(|it| it.kept > Some(1))
        };
        tangle.run_in =
            frames.iter().flat_map(Layout::values).filter(runs_in).map(|it| it[1].char).collect();
        // To keep a moved line as it reads clears what is left at its old place, so that needs no wording.
        let strays = BTreeSet::from_iter(
            tangle
                .strays
                .iter()
                .filter_map(|&it| Some((dossier.root_of(it), dossier.slot_of(it)?))),
        );
        let main = (0..ranks.len()).find(|&it| ranks[it] == 2);
        let only_clears = |recipe: &Vec<Vec<Hunk>>| {
            recipe.iter().zip(&tangle.passages).enumerate().all(|(index, (hunks, (root, _)))| {
                let clears = |it: &Hunk| {
                    it.letters.is_empty()
                        && it.slots.clone().all(|it| strays.contains(&(*root, it)))
                };
                main.is_some_and(|main| hunks.iter().all(|it| index != main && clears(it)))
            })
        };
        if let Some(index) =
            tangle.recipes.iter().position(only_clears).filter(|_| wordings.len() > 1)
        {
            tangle.recipes.remove(index);
            wordings.remove(index);
        }
        // It is listed at the first of its lines that stands whole, and in each other document that shows any of it.
        let mut order = Vec::from_iter(0..present.len());
        order.sort_by_key(|&it| std::cmp::Reverse(ranks[it]));
        let mut listed = Vec::<usize>::new();
        for index in order {
            let is_new = listed.iter().all(|&it| tangle.passages[it].0 != tangle.passages[index].0);
            listed.extend((listed.is_empty() || is_new && ranks[index] > 0).then_some(index));
        }
        let card = |index: usize| {
            let positions =
                |(root, slots): &(Char, Range<u32>)| (*root, slots.start..slots.end - 1);
            let (root, own) = positions(&tangle.passages[index]);
            let wording =
                |(authors, chars, texts): &(Vec<Key>, Vec<Vec<Char>>, Vec<Option<String>>)| {
                    Wording {
                        authors: authors.clone(),
                        text: texts[index].clone().unwrap_or_default(),
                        chars: chars[index].clone(),
                        elsewhere: all_but(chars, index).cloned().collect(),
                        ..Wording::default()
                    }
                };
            let remains = all_but(&letters, index).flatten().copied().collect();
            Collision {
                root,
                positions: own,
                elsewhere: all_but(&tangle.passages, index).map(positions).collect(),
                wordings: wordings.iter().map(wording).collect(),
                follows_exclusion: dispute.follows_exclusion,
                follows_move: !dispute.notes.is_empty() || dispute.has_guesses,
                sides: dispute.sides.iter().map(|it| it.edit).collect(),
                open_marks: dispute.open_marks.iter().copied().collect(),
                landmark: dispute.landmark(dossier),
                tangle: Some(Arc::new(Tangle { remains, ..tangle.clone() })),
                ..Collision::default()
            }
        };
        let is_due = Vec::from_iter(wordings.iter().map(|it| !premature.contains(&it.1)));
        let vetted = |mut card: Collision| {
            card.retain_wordings(&is_due);
            dossier.without_unsound_wordings(card)
        };
        listed.into_iter().map(card).map(vetted).collect()
    }

    /// Whether a letter that is kept has outlived a line which is no part of a dispute.
    fn is_others_stray(&mut self, dispute: &Dispute, letter: Letter) -> bool {
        let strand = letter.kept.filter(|&it| it > 0).and_then(|_| self.at(letter.char));
        strand.is_some_and(|strand| {
            strand.was_dropped()
                && !self.stands(&strand)
                && dispute.strands.iter().all(|it| it.head != strand.head)
        })
    }

    /// Each side's layout, after its author. If the dispute is one line that a colleague has moved, the side's
    /// words are offered at the new place.
    fn offers(&mut self, dispute: &Dispute) -> Vec<(Key, Layout)> {
        let (dossier, mut offers) = (self.dossier, Vec::new());
        let layouts = Vec::from_iter(dispute.sides.iter().map(|it| self.layout_of(dispute, it)));
        let is_one_line = !dispute.notes.is_empty() && layouts.iter().all(|it| it.len() < 2);
        let places = dispute.strands.iter().filter(|it| is_one_line && self.stands(it));
        let places = Vec::from_iter(places);
        for (side, layout) in dispute.sides.iter().zip(&layouts) {
            if dispute.strands.iter().any(|it| self.has_strays(side, it)) {
                continue;
            }
            let author = dossier.graph.author(side.edit);
            let is_away = |it: &(&u64, &Vec<Letter>)| {
                places.iter().all(|place| dossier.text.address(place.head) != *it.0)
            };
            match layout.first_key_value().filter(is_away).filter(|_| !places.is_empty()) {
                Some((_, line)) => {
                    offers.extend(places.iter().map(|it| (author, self.carried(line, it))))
                }
                None => offers.push((author, layout.clone())),
            }
        }
        offers
    }

    /// Whether a version has letters in a strand whose line it has dropped. Whoever restores excluded work, or imports an
    /// older file, can leave them so without having crossed anyone.
    fn has_strays(&mut self, version: &Version, strand: &Strand) -> bool {
        let (dossier, shows) = (self.dossier, version.shows(self.dossier, strand));
        let has_letters =
            || strand.chars.iter().zip(&shows).any(|it| *it.1 && !dossier.is_blank(*it.0));
        !strand.is_root()
            && !shows[0]
            && has_letters()
            && strand.droppings().into_iter().any(|it| version.has(dossier, it))
            && self.is_gone(strand.head)
    }

    /// Whether the merged text has a strand as a line of its own.
    pub(super) fn stands(&self, strand: &Strand) -> bool {
        let shows = strand.merged();
        if strand.is_root() { shows.contains(&true) && !strand.was_dropped() } else { shows[0] }
    }

    fn layout_of(&mut self, dispute: &Dispute, version: &Version) -> Layout {
        let (dossier, mut layout) = (self.dossier, Layout::new());
        for strand in &dispute.strands {
            let shows = version.shows(dossier, strand);
            let is_blank_first =
                strand.is_root() && !self.is_gone(strand.head) && !strand.was_dropped();
            if !shows.contains(&true) && !is_blank_first {
                continue;
            }
            let has_head = self.continued_by(version, strand).is_none();
            // Letters that have outlived their line are not typed around, but written again in a new one.
            let is_retyped = has_head
                && (strand.is_root() || !dossier.text.shown().contains(strand.head))
                && strand.was_dropped();
            let cells = (strand.first_letter()..shows.len()).filter(|&it| shows[it]);
            let chars =
                has_head.then_some(strand.head).into_iter().chain(cells.map(|it| strand.chars[it]));
            let letter =
                |char| Letter { char, kept: dossier.slot_of(char).filter(|_| !is_retyped) };
            layout.insert(dossier.text.address(strand.head), chars.map(letter).collect());
        }
        layout
    }

    /// A line in the place of another, whose characters stay wherever they are its copies or read the same.
    fn carried(&mut self, line: &[Letter], place: &Strand) -> Layout {
        let dossier = self.dossier;
        let present = place.chars[place.first_letter()..].iter().copied();
        let present = Vec::from_iter(present.filter(|&it| dossier.text.shown().contains(it)));
        let indexes = BTreeMap::from_iter(present.iter().copied().zip(0..));
        let words = Vec::from_iter(line.iter().skip(1).map(|it| it.char));
        let (mut pairs, mut next) = (Vec::new(), 0);
        for (index, &char) in words.iter().enumerate() {
            let copies = self.trail.copies_of(char).unwrap_or_default();
            if let Some(&at) =
                copies.iter().filter_map(|it| indexes.get(it)).find(|&&it| it >= next)
            {
                pairs.push((index, at));
                next = at + 1;
            }
        }
        let stays = |char| Letter { char, kept: dossier.slot_of(char) };
        let (mut letters, mut done) = (vec![stays(place.head)], (0, 0));
        for end in pairs.into_iter().chain([(words.len(), present.len())]) {
            let (new, old) = (&words[done.0..end.0], &present[done.1..end.1]);
            let is_same = |it: &(&Char, &Char)| dossier.letter(*it.0) == dossier.letter(*it.1);
            let start = new.iter().zip(old).take_while(is_same).count();
            let tail = new[start..]
                .iter()
                .rev()
                .zip(old[start..].iter().rev())
                .take_while(is_same)
                .count();
            letters.extend(old[..start].iter().copied().map(stays));
            letters.extend(
                new[start..new.len() - tail].iter().map(|&char| Letter { char, kept: None }),
            );
            letters.extend(
                old[old.len() - tail..].iter().chain(present.get(end.1)).copied().map(stays),
            );
            done = (end.0 + 1, end.1 + 1);
        }
        Layout::from([(dossier.text.address(place.head), letters)])
    }

    /// For each strand that shows or is on offer, by the address of its head: its root, and the slots of the line that
    /// it shows in. If it does not, they are empty, and are where it would go.
    fn homes_of(
        &mut self,
        dispute: &Dispute,
        offers: &[(Key, Layout)],
    ) -> Option<BTreeMap<u64, (Char, Range<u32>)>> {
        let (dossier, mut homes) = (self.dossier, BTreeMap::new());
        for strand in &dispute.strands {
            let (root, address) = (dossier.root_of(strand.head), dossier.text.address(strand.head));
            let before = dossier.position_of(strand.head);
            let slots = match strand.chars.iter().find_map(|&it| dossier.slot_of(it)) {
                Some(slot) => {
                    let (line, own) = (
                        dossier.line_at(root, slot)?,
                        strand.chars.iter().filter(|&&it| dossier.slot_of(it).is_some()),
                    );
                    // If the line goes, the letters of others in it pass to the one above.
                    let has_others = line.start == slot && own.count() < line.len();
                    if has_others { dossier.line_at(root, slot - 1)?.start..line.end } else { line }
                }
                None if strand.is_root() && dossier.first_head(root) == root => 0..1,
                None if offers.iter().all(|it| !it.1.contains_key(&address)) => continue,
                None if before == 0 && dossier.first_head(root) != root => 0..0,
                None => dossier.line_at(root, before).map(|it| it.end..it.end)?,
            };
            // A line that is only left over would lose its own mark to a change beside it.
            let above = slots.start.checked_sub(1).filter(|&it| self.is_spare_line(root, it));
            let end = slots.end + u32::from(self.is_spare_line(root, slots.end));
            homes.insert(address, (root, above.unwrap_or(slots.start)..end));
        }
        Some(homes)
    }

    /// Some slots, with those that touch as one. A place where nothing shows is given the line beside it.
    fn passages_at(
        &self,
        homes: impl Iterator<Item = (Char, Range<u32>)>,
        hosts: &BTreeSet<(Char, u32)>,
    ) -> Vec<(Char, Range<u32>)> {
        let dossier = self.dossier;
        let joined = |mut all: Vec<(Char, Range<u32>)>| {
            all.sort_by_key(|(root, slots)| (dossier.place_of(*root), slots.start, slots.end));
            all.dedup_by(|next, last| {
                // A line that only has strays in it is no part of the moved one beside it.
                let both = [&*next, &*last];
                let is_apart = next.1.start == last.1.end
                    && both.iter().all(|it| !it.1.is_empty())
                    && both.iter().any(|it| hosts.contains(&(it.0, it.1.start)));
                let touches = next.0 == last.0 && next.1.start <= last.1.end && !is_apart;
                last.1.end = if touches { last.1.end.max(next.1.end) } else { last.1.end };
                touches
            });
            all
        };
        let with_neighbour = |(root, slots): (Char, Range<u32>)| match slots.is_empty() {
            true => Some((root, dossier.line_at(root, slots.start.saturating_sub(1))?)),
            false => Some((root, slots)),
        };
        joined(joined(homes.collect()).into_iter().filter_map(with_neighbour).collect())
    }

    /// The letters of a layout, which begin with a head.
    fn lines_in(&mut self, root: Char, slots: &Range<u32>, layout: Layout) -> Vec<Letter> {
        let (dossier, mut letters) = (self.dossier, Vec::<Letter>::new());
        let mut is_whole = true;
        for line in layout.into_values() {
            let has_head = dossier.letter(line[0].char) == '\n';
            // A line that had become the first may have been given another's head, or follow letters that have none.
            let is_bare = letters
                .last()
                .is_some_and(|it| it.kept.is_some() && dossier.letter(it.char) == '\n');
            let is_spare = has_head
                && (is_bare || !is_whole)
                && line.get(1).is_some_and(|it| it.kept.is_some())
                && self.is_lead(line[0].char);
            letters.extend(
                (letters.is_empty() && !has_head).then_some(Letter { char: root, kept: None }),
            );
            letters.extend(&line[usize::from(is_spare)..]);
            is_whole = has_head
                || line[0].kept.is_none()
                || self.at(line[0].char).is_none_or(|it| !it.was_dropped());
        }
        if let [head, next, ..] = &mut letters[..]
            && slots.start == 0
            && next.kept.is_some()
            && (head.char == root || self.is_lead(head.char))
        {
            head.kept = Some(0);
        }
        letters
    }

    /// What a passage shows of other strands, which every wording leaves as it is.
    fn frame_of(&mut self, dispute: &Dispute, root: Char, slots: &Range<u32>) -> Option<Layout> {
        let (dossier, mut frame) = (self.dossier, Layout::new());
        let is_own = |head: Char| dispute.strands.iter().any(|it| it.head == head);
        if slots.start == 0
            && !is_own(root)
            && dossier.letter_in(root, 1) == Some('\n')
            && !self.at(root)?.was_dropped()
        {
            frame.insert(dossier.text.address(root), vec![Letter { char: root, kept: None }]);
        }
        let first = slots.start.max(1);
        for (slot, char) in
            (first..).zip(dossier.text.chars_at(root, first - 1..slots.end - 1).flatten())
        {
            if dispute.moved_strays.contains(&char) {
                continue;
            }
            let strand = self.at(char)?;
            let (head, is_there) = (
                strand.head,
                !frame.contains_key(&dossier.text.address(strand.head)) && self.stands(&strand),
            );
            // The head of a line that was dropped as the first may have been left to the next.
            if is_own(head) || char == head && !is_there && !strand.merged().contains(&true) {
                continue;
            }
            // A line whose own head is hidden may since have been given another, which goes with it.
            let next = dossier
                .char_at(root, slot)
                .filter(|&it| char == head && dossier.letter(it) != '\n');
            if next.and_then(|it| self.at(it)).is_some_and(|it| is_own(it.head) && it.head != head)
            {
                continue;
            }
            let address = dossier.text.address(head);
            if is_there && char != head {
                frame.insert(address, vec![Letter { char: head, kept: None }]);
            }
            frame.entry(address).or_default().push(Letter { char, kept: Some(slot) });
        }
        Some(frame)
    }
}

impl Dossier {
    fn slot_of(&self, char: Char) -> Option<u32> {
        self.text.shown().contains(char).then(|| self.position_of(char) + 1)
    }

    /// The slots of the line that has one, from its head; unless it is too long to read.
    fn line_at(&self, root: Char, slot: u32) -> Option<Range<u32>> {
        let is_edge = |&it: &u32| self.letter_in(root, it).is_none_or(|it| it == '\n');
        let start = (0..=slot).rev().take(limits::TANGLED_CHARS).find(is_edge)?;
        Some(start..(slot + 1..).take(limits::TANGLED_CHARS).find(is_edge)?)
    }

    /// The head of the strand that a document's first line begins with.
    fn first_head(&self, root: Char) -> Char {
        let first = self.char_at(root, 0).filter(|&it| self.letter(it) != '\n');
        let earlier = std::iter::successors(first, |&it| Some(self.text.previous(it)));
        earlier
            .take(limits::TANGLED_CHARS)
            .find(|&it| it == root || self.letter(it) == '\n' && self.counts_char(it))
            .unwrap_or(root)
    }

    /// The text of some characters, in which a root stands for a newline.
    pub fn spell_with_heads(&self, chars: &[Char]) -> String {
        chars.iter().map(|&it| self.letter(it)).collect()
    }

    /// What makes some slots show these letters.
    fn hunks_for(&self, slots: &Range<u32>, letters: &[Letter]) -> Vec<Hunk> {
        let (mut hunks, mut start, mut typed) = (Vec::new(), slots.start, Vec::new());
        for &Letter { char, kept } in letters {
            match kept.filter(|it| (start..slots.end).contains(it)) {
                Some(slot) => {
                    hunks.push(Hunk { slots: start..slot, letters: std::mem::take(&mut typed) });
                    start = slot + 1;
                }
                None => typed.push((self.letter(char), Some(char))),
            }
        }
        hunks.push(Hunk { slots: start..slots.end, letters: typed });
        hunks.retain(|it| !it.slots.is_empty() || !it.letters.is_empty());
        hunks
    }
}

fn all_but<T>(all: &[T], index: usize) -> impl Iterator<Item = &T> {
    all[..index].iter().chain(&all[index + 1..])
}
