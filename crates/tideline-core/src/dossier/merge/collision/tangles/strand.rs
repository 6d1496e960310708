//! A newline with all that follows it up to the next, shown or not, and every edit that was made there.
//!
//! A strand is the same text in every version, which a line of the merged text is not. Of excluded work it has
//! only what every replica holds.

use std::{
    cell::OnceCell,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    rc::Rc,
};

use super::super::{
    Trail,
    change::{Cells, Change, hull},
    deletions::Manner,
    reader::Reader,
    sentence::sentences,
    stretch::Stretch,
};
use crate::{
    Anchor, Attribute, Char, Dossier, Edit, Op,
    dossier::{formatting::Layers, merge::lines::LEAD},
    graph::{BranchId, Cut, Effect},
    limits,
};

pub(super) struct Strand {
    /// Its newline, or its document's root.
    pub head: Char,
    /// Its characters, with the newline first.
    pub chars: Vec<Char>,
    /// The changes to those. Each character's insertion comes before its deletions.
    pub rows: Vec<Row>,
    /// The marks and choices that count, each after its cell.
    pub notes: Vec<(usize, Op)>,
    /// Its cells, cut after its head and after each sentence that it would have if nobody had dropped it.
    pub zones: Vec<Cells>,
    /// Whether its head only stands for that of a first line, and so is there just if any letter is.
    is_nominal: bool,
    /// Whether that is because lines were added above it.
    pub was_pushed_down: bool,
    /// What it costs to read: a step for each character of a counted change.
    pub weight: usize,
}

#[derive(Clone)]
pub(super) struct Row {
    pub branch: BranchId,
    pub change: Change,
    pub kind: Kind,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    Insertion,
    Deletion,
    /// A deletion of the line, which bears on all that anyone wrote in it.
    Dropping,
    Claim,
}

/// Reads strands, each once.
pub(super) struct Strands<'a> {
    pub dossier: &'a Dossier,
    pub trail: Trail<'a>,
    layers: Layers<'a>,
    /// For each cut that has been asked about, the head that it hid by making its line the first.
    leads: BTreeMap<Op, Option<Char>>,
    reader: Reader,
    held: OnceCell<Cut>,
    /// By the address of the head: the address of the last character, and the strand unless it is too much to read.
    read: BTreeMap<u64, (u64, Option<Rc<Strand>>)>,
}

impl Strand {
    /// The cell of its first letter. A root is no character, so its strand has none for a head.
    pub fn first_letter(&self) -> usize {
        usize::from(self.chars.first() == Some(&self.head))
    }

    pub fn is_root(&self) -> bool {
        self.first_letter() == 0
    }

    pub fn last(&self) -> Char {
        self.chars.last().copied().unwrap_or(self.head)
    }

    /// For each of its characters, whether it shows with all the changes that count.
    pub fn merged(&self) -> Vec<bool> {
        self.shows(|it| it.change.counts.then_some(0..u32::MAX).into_iter())
    }

    /// The same with the parts of each row that are at some seqs.
    pub fn shows<Seqs: Iterator<Item = Range<u32>>>(
        &self,
        had: impl Fn(&Row) -> Seqs,
    ) -> Vec<bool> {
        let (mut shows, mut is_dropped) = (vec![false; self.chars.len()], false);
        for row in self.rows.iter().filter(|it| it.kind != Kind::Claim) {
            for part in had(row).filter_map(|it| row.change.during(it)) {
                shows[part.cells].fill(!row.change.deletes);
                is_dropped |= row.kind == Kind::Dropping;
            }
        }
        if self.is_nominal {
            shows[0] = !is_dropped && shows[1..].contains(&true);
        }
        shows
    }

    /// The characters that several counted edits have deleted.
    pub fn deleted_twice(&self) -> impl Iterator<Item = Char> {
        let (mut first, mut is_twice) =
            (vec![None; self.chars.len()], vec![false; self.chars.len()]);
        for Row { change, .. } in
            self.rows.iter().filter(|it| it.change.deletes && it.change.counts)
        {
            change
                .cells
                .clone()
                .for_each(|it| is_twice[it] |= *first[it].get_or_insert(change.op) != change.op);
        }
        self.chars.iter().zip(is_twice).filter(|it| it.1).map(|it| *it.0)
    }

    pub fn was_dropped(&self) -> bool {
        self.rows.iter().any(|it| it.kind == Kind::Dropping && it.change.counts)
    }

    /// Whether the author of a cut knew it to have been dropped, and so took only stray letters from it.
    pub fn was_dropped_before(&self, dossier: &Dossier, cut: Op) -> bool {
        let droppings = self.droppings();
        !droppings.contains(&cut) && droppings.iter().any(|&it| dossier.had_seen(cut, it))
    }

    /// The counted edits that dropped it.
    pub fn droppings(&self) -> BTreeSet<Op> {
        self.rows
            .iter()
            .filter(|it| it.kind == Kind::Dropping && it.change.counts)
            .map(|it| it.change.op)
            .collect()
    }

    /// The cells that a row bears on.
    pub fn reach(&self, row: &Row) -> Cells {
        if row.kind == Kind::Dropping { 0..self.chars.len() } else { row.change.cells.clone() }
    }
}

impl<'a> Strands<'a> {
    pub fn new(dossier: &'a Dossier) -> Self {
        let (leads, held, read) = Default::default();
        let (trail, reader) = (Trail::new(dossier), Reader::unlimited());
        Self { dossier, trail, layers: Layers::new(dossier), leads, reader, held, read }
    }

    /// Whether every replica holds an edit: it counts, or something that counts was built on it.
    pub fn is_held(&self, op: Op) -> bool {
        self.dossier.verdicts.counts(&self.dossier.graph, op)
            || self.held().contains(&self.dossier.graph, op)
    }

    fn held(&self) -> &Cut {
        let (dossier, graph) = (self.dossier, &self.dossier.graph);
        self.held.get_or_init(|| graph.history(dossier.now().essentials().tips(graph)))
    }

    pub fn is_known(&self, char: Char) -> bool {
        self.dossier.counts_char(char) || self.is_held(self.dossier.graph.origin(char).0)
    }

    fn is_head(&self, char: Char) -> bool {
        !self.dossier.graph.is_text(char)
            || self.dossier.letter(char) == '\n' && self.is_known(char)
    }

    /// The strand that has a character, unless that is too much to read.
    pub fn at(&mut self, char: Char) -> Option<Rc<Strand>> {
        let text = &self.dossier.text;
        let address = text.address(char);
        if let Some((_, (last, strand))) = self.read.range(..=address).next_back()
            && address <= *last
        {
            return strand.clone();
        }
        let mut earlier = std::iter::successors(Some(char), |&it| Some(text.previous(it)));
        let head = earlier.find(|&it| self.is_head(it))?;
        let last = text.following(head).flatten().take_while(|&it| !self.is_head(it)).last();
        let strand = self.read(head, last).map(Rc::new);
        self.read.insert(text.address(head), (text.address(last.unwrap_or(head)), strand.clone()));
        strand
    }

    /// A character of the strand before one, unless that is the first of its document.
    pub fn before(&self, strand: &Strand) -> Option<Char> {
        (!strand.is_root()).then(|| self.dossier.text.previous(strand.head))
    }

    /// The head of the strand after one, unless that is the last of its document.
    pub fn after(&self, strand: &Strand) -> Option<Char> {
        self.dossier.text.following(strand.last()).next().map(|it| it.start)
    }

    fn read(&mut self, head: Char, last: Option<Char>) -> Option<Strand> {
        let dossier = self.dossier;
        let first = match dossier.graph.is_text(head) {
            true => Some(head),
            false => last.and_then(|_| Some(dossier.text.following(head).next()?.start)),
        };
        let (chars, rows, notes, zones) = Default::default();
        let mut strand = Strand {
            head,
            chars,
            rows,
            notes,
            zones,
            is_nominal: false,
            was_pushed_down: false,
            weight: 0,
        };
        let Some(first) = first else { return Some(strand) };
        let ends = [Some(first), Some(last.unwrap_or(first))];
        let stretch = Stretch::read(dossier, dossier.root_of(head), ends, &mut self.reader)?;
        let all = 0..stretch.chars.len();
        for change in stretch.rows_in(&all) {
            let branch = stretch.branches[change.slot];
            strand.weight += if change.counts { change.cells.len() } else { 0 };
            let kind = if change.deletes { Kind::Deletion } else { Kind::Insertion };
            let end = if change.counts { u32::MAX } else { self.held().end(branch) };
            strand.rows.extend(change.during(0..end).map(|change| Row { branch, change, kind }));
        }
        for (cells, op) in &stretch.claims {
            strand.weight += cells.len();
            strand.rows.push(self.row_of_claim(*op, cells.clone()));
        }
        if stretch.is_crowded || strand.weight > limits::TANGLED_CHARS {
            return None;
        }
        let is_note = |op| {
            matches!(
                dossier.graph.piece(op).effect(),
                Effect::Edit(Edit::Mark { .. } | Edit::Choose { .. })
            )
        };
        strand.notes = stretch.notes.iter().copied().filter(|it| is_note(it.1)).collect();
        strand.weight += strand.notes.len();
        strand.chars = stretch.chars;

        self.find_droppings(&mut strand);
        strand.zones = self.zones_of(&strand);
        Some(strand)
    }

    fn row_of_claim(&self, op: Op, cells: Cells) -> Row {
        let (branch, seq) = self.dossier.graph.position(op);
        let change = Change {
            op,
            slot: 0,
            seq,
            manner: Manner::AtOnce,
            counts: true,
            deletes: false,
            cells,
        };
        Row { branch, change, kind: Kind::Claim }
    }

    /// Whether a newline was hidden because its line came to be the first of its document.
    pub fn is_lead(&mut self, head: Char) -> bool {
        !self.dossier.text.shown().contains(head)
            && self.layers.value_at(Attribute::SEAM, head) == LEAD
    }

    /// Gives each line its own head, for as long as it is there. In the text a first line has none, so it is dropped with
    /// that of the second.
    fn find_droppings(&mut self, strand: &mut Strand) {
        let (dossier, first_letter) = (self.dossier, strand.first_letter());
        let mut cuts = BTreeMap::<Op, Cells>::new();
        for Row { change, kind, .. } in &strand.rows {
            if *kind == Kind::Deletion && change.manner == Manner::AtOnce {
                let cells = cuts.entry(change.op).or_insert(change.cells.clone());
                *cells = hull(cells, &change.cells);
            }
        }
        let is_lead = !strand.is_root() && self.is_lead(strand.head);
        strand.was_pushed_down = !strand.is_root() && self.was_handed_on(strand.head);
        let next = self.after(strand).filter(|_| strand.last() == strand.head);
        let is_retyped = !strand.is_root()
            && [strand.head].into_iter().chain(next).any(|it| self.was_typed_again(it));
        strand.is_nominal = is_lead || strand.was_pushed_down || is_retyped;
        let mut droppings = BTreeSet::new();
        for (op, cells) in cuts {
            let takes_head = cells.start < first_letter;
            let is_blank = !strand.chars[first_letter..].iter().any(|&it| dossier.counts_char(it));
            // A colleague may have typed a new line at the start of this one, whose letters are then in the next strand.
            if takes_head && (cells.end > first_letter || is_blank && !is_lead)
                || takes_head && !is_lead && !strand.was_pushed_down && self.is_gone(strand.head)
                || !takes_head && self.takes_first_line(op, strand.last())
                || strand.was_pushed_down
                    && self
                        .layers
                        .format_at(Attribute::GONE, strand.head)
                        .is_some_and(|it| dossier.graph.prev(it) == Some(op))
            {
                droppings.insert(op);
            }
        }
        let mut heads = BTreeMap::new();
        for row in strand.rows.iter_mut().filter(|it| it.change.deletes) {
            if row.change.manner == Manner::AtOnce && droppings.contains(&row.change.op) {
                row.kind = Kind::Dropping;
                let change = Change { cells: 0..first_letter, ..row.change };
                heads.insert(change.op, Row { change, ..*row });
            }
        }
        let is_nominal = strand.is_nominal;
        strand
            .rows
            .retain(|it| !(is_nominal && it.kind != Kind::Dropping && it.change.cells == (0..1)));
        strand.rows.extend(heads.into_values().filter(|_| dossier.graph.is_text(strand.head)));
    }

    /// Whether a newline was given to a first line by someone who added others above it.
    fn was_handed_on(&mut self, head: Char) -> bool {
        let graph = &self.dossier.graph;
        let (id, seq) = graph.position(graph.origin(head).0);
        let next =
            graph.branch(id).seqs.contains(&(seq + 1)).then(|| graph.branch(id).op_at(seq + 1));
        let Some(next) = next.filter(|&it| self.is_held(it)) else { return false };
        matches!(graph.piece(next).effect(), Effect::Pasted { anchor, chars }
            if anchor == Anchor::before(head).for_lines() && self.is_lead(chars.start))
    }

    /// Whether a newline was typed straight after a deleted one, as a choice or an undo does that brings a line back.
    fn was_typed_again(&mut self, head: Char) -> bool {
        let (dossier, graph) = (self.dossier, &self.dossier.graph);
        let (former, typing) = (dossier.text.previous(head), graph.origin(head).0);
        graph.is_text(former)
            && dossier.letter(former) == '\n'
            && !graph.is_in_lines(head)
            && self
                .trail
                .deletions_of(former)
                .is_some_and(|all| all.iter().any(|&it| graph.reaches(typing, it)))
    }

    /// Whether the line of a head is recorded to have been dropped, or given another.
    pub fn is_gone(&mut self, head: Char) -> bool {
        self.layers.format_at(Attribute::GONE, head).is_some_and(|it| self.dossier.drops(it, head))
    }

    /// Whether a deletion made a line after some character the first.
    fn takes_first_line(&mut self, cut: Op, char: Char) -> bool {
        let dossier = self.dossier;
        if !self.leads.contains_key(&cut) {
            let ends = dossier.graph.piece(cut).chars().flat_map(|it| [it.start, it.end - 1]);
            let mut heads = Vec::from_iter(ends.filter(|&it| dossier.letter(it) == '\n'));
            heads.sort_by_key(|&it| dossier.text.address(it));
            // Whoever drops a line with its own head begins there.
            let start = dossier
                .graph
                .piece(cut)
                .chars()
                .map(|it| it.start)
                .min_by_key(|&it| dossier.text.address(it));
            let last = heads.last().copied().filter(|&it| Some(it) != start && self.is_lead(it));
            self.leads.insert(cut, last);
        }
        self.leads[&cut].is_some_and(|it| dossier.text.address(char) < dossier.text.address(it))
    }

    fn zones_of(&self, strand: &Strand) -> Vec<Cells> {
        let mut shows = vec![false; strand.chars.len()];
        for Row { change, kind, .. } in strand.rows.iter().filter(|it| it.change.counts) {
            if matches!(kind, Kind::Insertion | Kind::Deletion) {
                shows[change.cells.clone()].fill(!change.deletes);
            }
        }
        let cells = Vec::from_iter((0..shows.len()).filter(|&it| shows[it]));
        let letters = Vec::from_iter(cells.iter().map(|&it| self.dossier.letter(strand.chars[it])));
        let mut ends =
            Vec::from_iter(sentences(&letters).into_iter().map(|it| cells[it.end - 1] + 1));
        ends.pop();
        ends.splice(..0, (!strand.is_root()).then_some(1));
        let starts = [0].into_iter().chain(ends.clone());
        starts.zip(ends.into_iter().chain([shows.len()])).map(|(start, end)| start..end).collect()
    }
}
