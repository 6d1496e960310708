//! Words to which two people gave different values of one attribute, unseen by each other.
//!
//! Rank decides which value shows, but nobody has chosen it. The words stay marked until someone who
//! has seen both formats them again.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use super::{
    Span, Spans,
    boundary::{Boundary, Slots},
};
use crate::{Attribute, Char, Dossier, Key, Op, limits};

/// Characters whose formatting is in dispute.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RivalFormats<'a> {
    /// What is in dispute.
    pub attribute: Attribute,
    /// Slot 0 is the document's root, and slot `n + 1` is the character at position `n`.
    pub slots: Range<u32>,
    /// Each value, with those who gave it. The first is the one in force, and an empty one is none.
    pub values: Vec<(&'a str, Vec<Key>)>,
}

impl RivalFormats<'_> {
    /// What to [format](crate::Author::format) to settle it on one of its values.
    pub fn choice(&self, value: usize) -> Option<Spans> {
        let span = Span { attribute: self.attribute, slots: self.slots.clone(), value: 0 };
        Some(Spans { values: vec![self.values.get(value)?.0.into()], spans: vec![span] })
    }
}

/// The ranks of the formats that cover a character, by author and [chain](Lineage::chains).
type Open = BTreeMap<Key, BTreeMap<usize, BTreeSet<usize>>>;

/// A format is tried at the end of so many of its author's chains, before it begins another.
const CHAINS_TRIED: usize = 4;

/// The formats of one attribute in one document, by rank.
struct Lineage<'a> {
    dossier: &'a Dossier,
    formats: Vec<Op>,
    /// For each, the foremost of a line of formats in which each `replaces` the one before. Earlier
    /// versions signed no record before a format, so only this shows what theirs had seen.
    lines: Vec<usize>,
    /// For the foremost of each line, the format in another line that the first of it replaces.
    joins: Vec<Option<usize>>,
}

impl Dossier {
    /// The disputes in the document with this root, by attribute and then in reading order. They include
    /// those of a format with text that its author had not seen.
    pub fn rival_formats(&self, root: Char) -> Vec<RivalFormats<'_>> {
        let (ranked, mut found) = (self.formats.of(root), Vec::new());
        // On one path of one log, each format has seen all before it, however many branches that path is.
        let are_on_one_path = |attribute| {
            let latest = ranked.last_on_branches(attribute).max();
            let is_reached = |op| latest.is_some_and(|latest| self.graph.reaches(latest, op));
            ranked.last_on_branches(attribute).all(is_reached)
        };
        for attribute in Attribute::all().filter(|&it| !it.is_line_record() && !are_on_one_path(it))
        {
            Lineage::of(self, ranked.ascending(attribute).collect())
                .add_disputes(root, attribute, &mut found);
        }
        if !ranked.is_empty() {
            found.extend(self.unseen_text(root));
        }
        found.sort_by_key(|it| (it.attribute, it.slots.start));
        found
    }
}

impl<'a> Lineage<'a> {
    fn of(dossier: &'a Dossier, formats: Vec<Op>) -> Self {
        let ranks = BTreeMap::from_iter(formats.iter().copied().zip(0_usize..));
        let (mut lines, mut joins) = (Vec::from_iter(0..formats.len()), vec![None; formats.len()]);
        for (rank, &op) in formats.iter().enumerate().rev() {
            match dossier.format_of(op).and_then(|it| ranks.get(&it.replaces?)) {
                Some(&replaced) if lines[replaced] == replaced => lines[replaced] = lines[rank],
                replaced => joins[lines[rank]] = replaced.copied(),
            }
        }
        Self { dossier, formats, lines, joins }
    }

    fn add_disputes(&self, root: Char, attribute: Attribute, found: &mut Vec<RivalFormats<'a>>) {
        let (dossier, view) = (self.dossier, self.dossier.now());
        let mut boundaries = Vec::new();
        for (rank, &op) in self.formats.iter().enumerate() {
            let Some(format) = dossier.format_of(op) else { continue };
            let Some(end) = Boundary::end_of(format, dossier, root) else { continue };
            boundaries.extend([Boundary::Before(format.first), end].map(|it| (it, rank)));
        }
        let slots = Slots::new(&view, root);
        let head = if attribute == Attribute::PARAGRAPH { view.first_head(root) } else { root };
        let edge = |&(boundary, rank)| (slots.of_style(boundary, head), rank);
        let mut edges = Vec::from_iter(boundaries.iter().map(edge));
        edges.sort_unstable();

        let (chains, mut open) = (self.chains(), Open::new());
        for (&(start, rank), &(end, _)) in edges.iter().zip(edges.iter().skip(1)) {
            let (author, chain) = (dossier.graph.author(self.formats[rank]), chains[rank]);
            let own_chains = open.entry(author).or_default();
            let own = own_chains.entry(chain).or_default();
            if !own.remove(&rank) {
                own.insert(rank);
            } else if own.is_empty() && own_chains.remove(&chain).is_some() && own_chains.is_empty()
            {
                open.remove(&author);
            }
            let values = if start < end { self.values(&open) } else { Vec::new() };
            if values.len() > 1 {
                let goes_on = |it: &mut RivalFormats| {
                    (it.attribute, it.slots.end, &it.values) == (attribute, start, &values)
                };
                let start = found.pop_if(goes_on).map_or(start, |it| it.slots.start);
                found.push(RivalFormats { attribute, slots: start..end, values });
            }
        }
    }

    /// For each format, the highest rank in its chain: some formats by one author, each of which had seen
    /// the next. Branches would not do, since replicas cut a log into those as it arrives.
    fn chains(&self) -> Vec<usize> {
        let mut chains = Vec::from_iter(0..self.formats.len());
        // The lowest format so far of each of an author's chains, in the order of their last use.
        let mut all_ends = BTreeMap::<Key, Vec<usize>>::new();
        for (rank, &op) in self.formats.iter().enumerate().rev() {
            let ends = all_ends.entry(self.dossier.graph.author(op)).or_default();
            if let Some(place) = ends.iter().position(|&end| self.had_seen(end, rank)) {
                chains[rank] = chains[ends.remove(place)];
            }
            ends.truncate(CHAINS_TRIED - 1);
            ends.insert(0, rank);
        }
        chains
    }

    /// The values of those of some formats that none of the others had seen, the foremost first.
    fn values(&self, open: &Open) -> Vec<(&'a str, Vec<Key>)> {
        // No record can name more of one author's forks than this.
        let chains = open.values().flat_map(|it| it.values().rev().take(limits::SEEN_LINKS));
        let latest = chains.filter_map(BTreeSet::last);
        let value_of = |rank: usize| self.dossier.value_of(self.formats[rank]);
        let mut heads = Vec::new();
        for &rank in BTreeSet::from_iter(latest).into_iter().rev() {
            // However many people agree, there is room for one who does not.
            let has_room = heads.len() < limits::SIDES
                || heads.len() == limits::SIDES && value_of(rank) != value_of(heads[0]);
            if has_room && !heads.iter().any(|&it| self.had_seen(it, rank)) {
                heads.push(rank);
            }
        }
        let mut values = Vec::<(&str, BTreeSet<Key>)>::new();
        for op in heads.into_iter().map(|rank| self.formats[rank]) {
            let (value, author) = (self.dossier.value_of(op), self.dossier.graph.author(op));
            match values.iter_mut().find(|it| it.0 == value) {
                Some((_, authors)) => _ = authors.insert(author),
                None => values.push((value, BTreeSet::from([author]))),
            }
        }
        values.into_iter().map(|(value, who)| (value, Vec::from_iter(who))).collect()
    }

    /// Whether the author of the format with one rank had seen the one with a lower rank.
    fn had_seen(&self, higher: usize, lower: usize) -> bool {
        let joined = std::iter::successors(Some(higher), |&it| self.joins[self.lines[it]]);
        let replaces = |rank: usize| rank >= lower && self.lines[rank] == self.lines[lower];
        joined.take(limits::SIDES).any(replaces)
            || self.dossier.had_seen(self.formats[higher], self.formats[lower])
    }
}
