//! Places that may have a blank line too many or too few, because someone arranged the lines there on top of
//! an edit that has since been excluded, or while a colleague did so too.
//!
//! A blank line has no words that could be found [homeless](super::homeless). And a deleted newline beside one
//! does not say which of two lines was meant. That makes no difference while both are there. Once one is gone
//! it does, and only a person can say what should be left.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use super::{GONE, LEAD};
use crate::{Attribute, Char, Dossier, Op, Orphans, dossier::formatting::Layer, limits};

/// The heads, shown or not, between one shown letter and the next.
#[derive(Default)]
struct Gap {
    /// Those of the heads that show.
    positions: Range<u32>,
    heads: Vec<Char>,
    /// The heads whose lines were blank for the people who edited them.
    blanks: Vec<Char>,
}

struct Search<'a, Deleters> {
    dossier: &'a Dossier,
    root: Char,
    styles: Layer<'a>,
    gone: Layer<'a>,
    seams: Layer<'a>,
    deleters_of: Deleters,
    /// Each head that was made for a first line while a colleague dropped that line, with the dropping.
    needless: BTreeMap<Char, Op>,
    /// The edits that move lines. What builds on an excluded move is marked with that move.
    moves: BTreeSet<Op>,
}

impl Dossier {
    /// Those of the document with this root, in reading order.
    pub(in crate::dossier) fn doubtful_spacing(&self, root: Char) -> Vec<Orphans<'_>> {
        let view = self.now();
        let [styles, gone, seams] = [Attribute::PARAGRAPH, Attribute::GONE, Attribute::SEAM]
            .map(|it| Layer::new(&view, root, it));
        if gone.is_unused() && view.excluded_count() == 0 {
            return Vec::new();
        }
        let (deleters_of, needless) = (self.deleters_of(), self.needless_heads(&gone));
        let moves = self.edits_that_move_lines();
        let mut search =
            Search { dossier: self, root, styles, gone, seams, deleters_of, needless, moves };
        let (mut found, mut gap) = (Vec::new(), Gap { heads: vec![root], ..Gap::default() });
        let mut is_blank = true;
        for (char, letter) in
            view.all_chars(root).flat_map(|it| it.clone().zip(self.graph.chars(it)))
        {
            let (is_shown, is_head) = (view.shows(char), letter == '\n');
            if !(is_shown || (is_head || is_blank) && search.was_part_of_a_line(char)) {
                continue;
            }
            if is_head {
                // A line that is added above the first comes straight after that line's old head.
                let is_lead = gap.positions.end == 0 && !is_shown && self.graph.begins_lines(char);
                gap.blanks.extend(gap.heads.last().filter(|_| is_blank && !is_lead));
                gap.heads.push(char);
                gap.positions.end += u32::from(is_shown);
            } else if is_shown {
                found.extend(search.judge(&gap));
                let next = gap.positions.end + 1;
                gap = Gap { positions: next..next, ..Gap::default() };
            }
            is_blank = is_head;
        }
        gap.blanks.extend(gap.heads.last().filter(|_| is_blank));
        found.extend(search.judge(&gap));
        found
    }

    fn needless_heads(&self, gone: &Layer) -> BTreeMap<Char, Op> {
        let mut droppings = BTreeMap::<Char, Vec<Op>>::new();
        for record in gone.all_formats() {
            if let Some(format) = self.format_of(record).filter(|it| it.value == GONE) {
                droppings.entry(format.first).or_default().push(self.deletion_before(record));
            }
        }
        let pairs = droppings.values().flat_map(|it| it.windows(2));
        let rivals = pairs.flat_map(|it| [[it[0], it[1]], [it[1], it[0]]]);
        let needless = |pair: [Op; 2]| Some((self.head_handed_on_by(pair[0])?, pair[1]));
        rivals
            .filter(|&it| self.are_concurrent(it) && !self.review.are_twins(it))
            .filter_map(needless)
            .collect()
    }
}

impl Gap {
    fn shows_blank(&self) -> bool {
        self.positions.len() > usize::from(self.positions.start > 0)
    }
}

impl<'a, Deleters: FnMut(Range<Char>) -> Vec<Op>> Search<'a, Deleters> {
    /// Whether a hidden character went with its line or its author, and was not simply erased.
    fn was_part_of_a_line(&self, char: Char) -> bool {
        let was_line = !self.dossier.text.visibility.is_inserted(char)
            || self.gone.value_at(char) == GONE
            || self.seams.value_at(char) == LEAD;
        was_line && !self.dossier.review.is_spare_char(&self.dossier.graph, char)
    }

    /// The mark for a gap, if an edit there is in doubt and nobody has answered it since.
    fn judge(&mut self, gap: &Gap) -> Option<Orphans<'a>> {
        if gap.blanks.is_empty() && !gap.shows_blank() {
            return None;
        }
        let (dossier, heads) = (self.dossier, || gap.heads.iter().copied());
        let mut doubtful = first_few(heads().filter_map(|it| self.arranging_of(it, gap)));
        let needless = heads().find_map(|it| self.needless.get(&it)).copied();
        if doubtful.is_empty() && needless.is_none() {
            return None;
        }
        let [counted, mut excluded] = self.edits_of(gap);
        excluded.retain(|it| !self.moves.contains(it));
        let sees_excluded = |edit: Op| excluded.iter().any(|&it| dossier.had_seen(edit, it));
        doubtful.retain(|&it| sees_excluded(it));
        doubtful.extend(needless.filter(|_| gap.shows_blank()));
        doubtful.extend(self.rival_dropping(gap).or_else(|| self.lost_lead(gap)));

        let choices = heads().filter_map(|it| self.gone.format_at(it));
        let own_head = (!doubtful.is_empty()).then(|| self.head_at(gap.positions.end))?;
        let choices = choices.chain(self.gone.format_at(own_head));
        let mut answers = first_few(choices.filter(|&it| dossier.value_of(it) != GONE));
        answers.extend(counted.iter().filter(|&&edit| {
            !sees_excluded(edit)
                && counted.iter().all(|&it| it == edit || dossier.had_seen(edit, it))
        }));
        let is_open =
            |edit: Op| !answers.iter().any(|&it| it != edit && dossier.had_seen(it, edit));
        let hidden = gap.blanks.iter().rfind(|&&it| !dossier.now().shows(it));
        doubtful.into_iter().any(is_open).then(|| Orphans {
            positions: gap.positions.end..gap.positions.end,
            style: hidden.map(|&it| self.styles.value_at(it)),
            newlines_in_doubt: Some(gap.positions.clone()),
            ..Orphans::default()
        })
    }

    /// The edits that made or deleted its heads: those that count, and those that do not.
    fn edits_of(&mut self, gap: &Gap) -> [Vec<Op>; 2] {
        let (graph, view) = (&self.dossier.graph, self.dossier.now());
        let mut edits = Vec::from_iter(gap.heads.iter().map(|&it| graph.origin(it).0));
        gap.heads.iter().take(limits::SIDES).for_each(|&it| edits.extend(self.deletions_of(it)));
        [true, false]
            .map(|counts| first_few(edits.iter().copied().filter(|&it| view.counts(it) == counts)))
    }

    /// In an order on which all peers agree.
    fn deletions_of(&mut self, head: Char) -> Vec<Op> {
        let mut deletions = (self.deleters_of)(head..head + 1);
        deletions.sort_by_cached_key(|&it| self.dossier.graph.id(it));
        deletions.truncate(limits::SIDES);
        deletions
    }

    /// The counted edit that dropped a head's line, made it the first, or added it at the top.
    fn arranging_of(&self, head: Char, gap: &Gap) -> Option<Op> {
        let dossier = self.dossier;
        let is_added = gap.positions.start == 0
            && dossier.graph.is_in_lines(head)
            && dossier.text.visibility.is_inserted(head);
        let adding = is_added.then(|| dossier.graph.origin(head).0);
        dossier.dropping_of(&self.gone, head).or(self.leading_of(head)).or(adding)
    }

    fn leading_of(&self, head: Char) -> Option<Op> {
        let record = self.seams.format_at(head).filter(|&it| self.dossier.value_of(it) == LEAD);
        record.map(|it| self.dossier.deletion_before(it))
    }

    /// An edit that dropped one of two blank lines, while a colleague who saw only one of them dropped that.
    fn rival_dropping(&mut self, gap: &Gap) -> Option<Op> {
        let dossier = self.dossier;
        let added =
            gap.blanks.iter().find(|&&it| gap.blanks.len() > 1 && dossier.graph.is_in_lines(it))?;
        let adding = dossier.graph.origin(*added).0;
        let deletions = gap.heads.iter().take(limits::SIDES).flat_map(|&it| self.deletions_of(it));
        let deletions = first_few(deletions.filter(|&it| dossier.now().counts(it)));
        let is_rival = |own: Op, other: Op| {
            [adding, own].iter().all(|&it| dossier.are_concurrent([it, other]))
        };
        let mut knowing = deletions.iter().copied().filter(|&it| dossier.had_seen(it, adding));
        knowing.find(|&own| deletions.iter().any(|&it| is_rival(own, it)))
    }

    /// An edit that made a blank line the first, if it is that no longer and no other stands in for it.
    fn lost_lead(&self, gap: &Gap) -> Option<Op> {
        gap.blanks.iter().find_map(|&head| {
            let leading = self.leading_of(head).filter(|_| self.gone.value_at(head) != GONE)?;
            let Some(before) = self.dossier.position_of(head).checked_sub(1) else {
                // The last lead is the one that serves, and a colleague's may not have been meant for this line.
                let later =
                    gap.heads.iter().skip_while(|&&it| it != head).skip(1).take(limits::SIDES);
                let mut rivals = later
                    .take_while(|&&it| !self.dossier.now().shows(it))
                    .filter_map(|&it| self.leading_of(it));
                return rivals
                    .any(|it| self.dossier.are_concurrent([leading, it]))
                    .then_some(leading);
            };
            let before = self.dossier.char_at(self.root, before)?;
            let is_at_home = self.dossier.is_newline(before)
                && self.styles.value_at(before) == self.styles.value_at(head);
            (!is_at_home).then_some(leading)
        })
    }

    /// The shown head of the line that holds a position, or the root.
    fn head_at(&self, position: u32) -> Char {
        let mut earlier = (0..position).rev().filter_map(|it| self.dossier.char_at(self.root, it));
        earlier.find(|&it| self.dossier.is_newline(it)).unwrap_or(self.root)
    }
}

/// As many of some edits as are compared.
fn first_few(edits: impl Iterator<Item = Op>) -> Vec<Op> {
    let mut met = BTreeSet::new();
    edits.filter(|&it| met.insert(it)).take(limits::SIDES).collect()
}
