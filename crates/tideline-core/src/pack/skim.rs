//! Reading the edits in packs whose ancestors are lost, so that no graph can take them.
//!
//! Ids cannot be computed without those ancestors, so operations are known here by author and seq.
//! And a link into a lost operation cannot be read for certain, since it has an offset only if that
//! operation made several characters. So a pack is read under one guess after another, until it
//! comes out even. Nothing that is read in this way is proven, so it is shown to the user, who may sign it afresh.

use std::{
    collections::{BTreeMap, BTreeSet, BinaryHeap},
    ops::Range,
};

use super::{LaneStart, Pack, tag};
use crate::{
    Anchor, Char, Edit, Log, Malformed, Op, Permission, Refusal, Salt,
    codec::Reader,
    error::require,
    graph::{BranchId, Graph},
    limits,
    operation::LinkReader,
};

/// The handle of any character that a lost operation made.
pub(super) const LOST: Char = Char::MAX;

/// The start of an author's key, by which a lane knows them.
pub(super) type Hint = [u8; 4];

/// An edit's author, and its seq in their log.
pub(super) type Place = (Hint, u32);

/// The operation that a link names.
#[derive(Clone, Copy)]
pub(super) enum Link {
    Held(Op),
    Stranded(Place),
    Lost,
}

/// An edit that has been read. Each of its own links to an operation is that operation's first character.
pub(super) struct Skimmed {
    pub place: Place,
    pub edit: Edit,
    /// The operations that it links, in the order of its fields.
    pub links: Vec<Link>,
}

/// Reads packs in the order in which they were stored. The characters that they make are given the
/// handles that follow the graph's, in order.
pub(super) struct Skimmer<'a> {
    graph: &'a Graph,
    /// For each author, the branch and seq of their last signed edit in the packs so far that the graph has
    /// too. That one has been sent again, and so have all before it.
    returned: BTreeMap<Hint, (BranchId, u32)>,
    /// The first branch of each author's edits.
    logs: BTreeMap<Hint, BranchId>,
    /// The characters of each edit that has been read.
    made: BTreeMap<Place, Range<Char>>,
    next_char: Char,
    /// The lost operations whose links are to be read in the less likely way.
    surprises: BTreeSet<Place>,
}

impl<'a> Skimmer<'a> {
    pub fn new(graph: &'a Graph) -> Self {
        let firsts = graph.branches().filter(|(_, it)| it.log == Log::Edits && it.parent.is_none());
        let logs = firsts.map(|(id, branch)| (hint(branch.author), id)).collect();
        let (returned, made, surprises) = Default::default();
        Self { graph, returned, logs, made, next_char: graph.char_count(), surprises }
    }

    /// The edits of the next pack that the graph lacks, unless no guess makes sense of it.
    pub fn skim(&mut self, pack: &Pack) -> Option<Vec<Skimmed>> {
        let graph = self.graph;
        for op in pack.signed_in(graph).filter(|&op| graph.entry_of(op).is_none()) {
            self.returned.insert(hint(graph.author(op)), graph.position(op));
        }
        let mut guesses = BinaryHeap::from([((0, 0), self.surprises.clone())]);
        let mut tried = BTreeSet::new();
        let most = limits::SKIM_WORK / pack.work.max(limits::SKIM_LEAST_WORK);
        while let Some((_, surprises)) = guesses.pop().filter(|_| (tried.len() as u64) < most) {
            if !tried.insert(surprises.clone()) {
                continue;
            }
            let mut attempt = Attempt::new(self, pack, &surprises);
            if attempt.read().is_ok() {
                let Attempt { made, next_char, edits, .. } = attempt;
                self.made.extend(made);
                (self.next_char, self.surprises) = (next_char, surprises);
                return Some(edits);
            }
            // The reading that came furthest is amended first, beginning with its latest doubt.
            let doubts = attempt.doubts.iter().enumerate().rev().take(limits::SKIM_DOUBTS);
            let amended = |(nth, &it)| ((attempt.records, nth), &surprises ^ &[it].into());
            guesses.extend(doubts.map(amended));
        }
        None
    }

    /// The operation that the graph has at a place.
    fn held_at(&self, (author, seq): Place) -> Option<Op> {
        let log = self.graph.branch(*self.logs.get(&author)?);
        log.seqs.contains(&seq).then(|| log.op_at(seq))
    }

    /// The edit at a place, if it is known to have been sent again.
    fn returned_at(&self, (author, seq): Place) -> Option<Op> {
        let &(branch, last) = self.returned.get(&author)?;
        (seq <= last).then(|| self.graph.op_on_path(branch, seq))
    }
}

pub(super) fn hint(author: crate::Key) -> Hint {
    std::array::from_fn(|index| author.0[index])
}

#[derive(Clone, Copy)]
struct Lane {
    author: Hint,
    /// The seq of the next edit along it.
    end: u32,
    /// The branch and seq at which it begins, if the graph has that operation.
    held: Option<(BranchId, u32)>,
}

/// One reading of a pack, under one guess.
struct Attempt<'a> {
    skimmer: &'a Skimmer<'a>,
    pack: &'a Pack,
    surprises: &'a BTreeSet<Place>,
    lanes: Vec<Lane>,
    typed: std::str::Chars<'a>,
    made: BTreeMap<Place, Range<Char>>,
    next_char: Char,
    edits: Vec<Skimmed>,
    /// Those of the edit that is being read.
    links: Vec<Link>,
    records: usize,
    operations: usize,
    /// The operations about which it has had to guess, in order.
    doubts: Vec<Place>,
}

impl<'a> Attempt<'a> {
    fn new(skimmer: &'a Skimmer, pack: &'a Pack, surprises: &'a BTreeSet<Place>) -> Self {
        let lane = |start: &LaneStart| {
            let held = start.locate(skimmer.graph).map(|op| skimmer.graph.position(op));
            match *start {
                LaneStart::At(it) => {
                    Lane { author: it.author, end: it.seq.saturating_add(1), held }
                }
                LaneStart::Empty(author) => Lane { author: hint(author), end: 0, held },
                // No stored pack has one.
                LaneStart::AtShort(_) => Lane { author: Hint::default(), end: 0, held },
            }
        };
        Self {
            skimmer,
            pack,
            surprises,
            lanes: pack.lanes.iter().map(lane).collect(),
            typed: pack.typed.chars(),
            made: BTreeMap::new(),
            next_char: skimmer.next_char,
            edits: Vec::new(),
            links: Vec::new(),
            records: 0,
            operations: 0,
            doubts: Vec::new(),
        }
    }

    fn read(&mut self) -> Result<(), Refusal> {
        let from = &mut Reader::new(&self.pack.records);
        while !from.rest().is_empty() {
            self.record(from)?;
            self.records += 1;
        }
        Ok(require(self.operations == self.pack.operations && self.typed.next().is_none(), UNEVEN)?)
    }

    fn record(&mut self, from: &mut Reader) -> Result<(), Refusal> {
        let tag = from.byte()?;
        if tag == tag::PERMISSION {
            Permission::decode(from)?;
            self.operations += 1;
            return self.skip_links(from).and_then(|()| self.skip_links(from));
        }
        require(tag & !(tag::HAS_AFTER | tag::HAS_CLAIMS) < tag::PERMISSION, UNEVEN)?;
        let lane = self.lane(from)?;
        if tag & tag::HAS_AFTER != 0 {
            self.skip_links(from)?;
            let _salt: Salt = from.array()?;
        }
        if tag & tag::HAS_CLAIMS != 0 {
            self.skip_links(from)?;
        }
        match tag & tag::KIND {
            tag::TYPING => self.typing(lane, from),
            tag::ERASING => self.erasing(lane, from),
            _ => Edit::decode(self, from).and_then(|edit| self.add(lane, edit)),
        }
    }

    fn typing(&mut self, lane: usize, from: &mut Reader) -> Result<(), Refusal> {
        let mut anchor = Anchor::decode(self, from)?;
        for _ in 0..from.number()? {
            let text = self.typed.next().ok_or(Malformed::Truncated)?.into();
            let anchor = std::mem::replace(&mut anchor, Anchor::after(self.next_char));
            self.add(lane, Edit::Insert { anchor, text })?;
        }
        Ok(())
    }

    /// Erases along one insertion, or else along the log of whoever typed the characters.
    fn erasing(&mut self, lane: usize, from: &mut Reader) -> Result<(), Refusal> {
        let (source, seq) = self.link(from)?;
        let (first, is_pasted) = self.char_at(source, seq, from)?;
        let count = from.number()?;
        let backward = count > 1 && from.flag()?;
        for step in 0..count {
            let stepped =
                |it: u32| if backward { it.checked_sub(step) } else { it.checked_add(step) };
            let char = match is_pasted {
                true => stepped(first).filter(|_| first != LOST),
                false => stepped(seq).and_then(|seq| self.chars_at(source, seq).0?.next()),
            };
            let ranges = Vec::from_iter(char.map(|char| char..char.saturating_add(1)));
            self.add(lane, Edit::Delete { ranges })?;
        }
        Ok(())
    }

    fn add(&mut self, lane: usize, edit: Edit) -> Result<(), Refusal> {
        self.operations += 1;
        require(self.operations <= self.pack.operations, UNEVEN)?;
        let Lane { author, end, .. } = &mut self.lanes[lane];
        let (place, links) = ((*author, *end), std::mem::take(&mut self.links));
        *end = end.saturating_add(1);
        if self.skimmer.returned_at(place).is_some() {
            return Ok(());
        }
        let first = self.next_char;
        self.next_char = first.saturating_add(match &edit {
            Edit::Insert { text, .. } => text.chars().count() as u32,
            Edit::NewDocument { .. } => 1,
            _ => 0,
        });
        self.made.insert(place, first..self.next_char);
        self.edits.push(Skimmed { place, edit, links });
        Ok(())
    }

    fn lane(&self, from: &mut Reader) -> Result<usize, Malformed> {
        let lane = from.number()? as usize;
        require(lane < self.lanes.len(), UNEVEN).map(|()| lane)
    }

    /// Reads a link as a lane, and a seq on it.
    fn link(&self, from: &mut Reader) -> Result<(Lane, u32), Malformed> {
        let lane = self.lanes[self.lane(from)?];
        let seq = lane.end.checked_sub(from.number()?.saturating_add(1));
        Ok((lane, seq.ok_or(Malformed::Invalid(UNEVEN))?))
    }

    fn skip_links(&self, from: &mut Reader) -> Result<(), Refusal> {
        Ok(from.list(limits::LINKS, "a set of links", |from| self.link(from)).map(drop)?)
    }

    /// The edit at `seq` of a lane, and whether that is certain. It is not if the author may since have
    /// written other edits in the places of lost ones.
    fn resolve(&self, lane: Lane, seq: u32) -> (Link, bool) {
        let place = (lane.author, seq);
        if let Some((branch, _)) = lane.held.filter(|&(_, start)| seq <= start) {
            return (Link::Held(self.skimmer.graph.op_on_path(branch, seq)), true);
        }
        if self.made.contains_key(&place) || self.skimmer.made.contains_key(&place) {
            return (Link::Stranded(place), true);
        }
        if let Some(op) = self.skimmer.returned_at(place) {
            return (Link::Held(op), true);
        }
        let held = self.skimmer.held_at(place).filter(|&op| !self.was_signed_later(op));
        (held.map_or(Link::Lost, Link::Held), false)
    }

    /// The characters of that edit, unless it is lost, and whether that is certain.
    fn chars_at(&self, lane: Lane, seq: u32) -> (Option<Range<Char>>, bool) {
        let (link, is_certain) = self.resolve(lane, seq);
        let chars = match link {
            Link::Held(op) => Some(self.skimmer.graph.chars_of(op)),
            Link::Stranded(it) => self.made.get(&it).or(self.skimmer.made.get(&it)).cloned(),
            Link::Lost => None,
        };
        (chars, is_certain)
    }

    /// Whether an operation is younger than the pack by its author's own clock, and so has taken a lost one's place.
    fn was_signed_later(&self, op: Op) -> bool {
        let graph = self.skimmer.graph;
        let own = self.pack.witnesses.iter().filter(|it| it.author == graph.author(op));
        own.map(|it| it.proof.claimed_at_s).max().is_some_and(|packed_at_s| {
            let proof = graph.next_proven(op).and_then(|it| graph.proof(it));
            proof.is_some_and(|it| it.claimed_at_s > packed_at_s)
        })
    }

    /// Reads the rest of a link to a character, and says whether it lies in a longer insertion.
    fn char_at(
        &mut self,
        lane: Lane,
        seq: u32,
        from: &mut Reader,
    ) -> Result<(Char, bool), Malformed> {
        let ((mut chars, is_certain), place) = (self.chars_at(lane, seq), (lane.author, seq));
        let mut is_pasted = chars.as_ref().is_some_and(|chars| chars.len() > 1);
        if !is_certain && !self.doubts.contains(&place) {
            self.doubts.push(place);
        }
        if !is_certain && self.surprises.contains(&place) {
            (chars, is_pasted) = (None, !is_pasted);
        }
        let offset = if is_pasted { from.number()? } else { 0 };
        Ok((chars.and_then(|mut chars| chars.nth(offset as usize)).unwrap_or(LOST), is_pasted))
    }
}

const UNEVEN: &str = "a pack does not come out even";

impl LinkReader for Attempt<'_> {
    /// A stranded operation has no handle, so each is known by its first character, as a document by its root.
    fn op(&mut self, from: &mut Reader) -> Result<Op, Refusal> {
        let (lane, seq) = self.link(from)?;
        self.links.push(self.resolve(lane, seq).0);
        Ok(Op(self.chars_at(lane, seq).0.and_then(|mut chars| chars.next()).unwrap_or(LOST)))
    }

    fn char(&mut self, from: &mut Reader) -> Result<Char, Refusal> {
        let (lane, seq) = self.link(from)?;
        Ok(self.char_at(lane, seq, from)?.0)
    }
}
