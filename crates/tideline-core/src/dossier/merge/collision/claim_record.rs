//! Signing a [`Claim`], and finding those that name a character.
//!
//! A claim spells out its characters, and is charged for each. So what it costs to index and to read
//! follows its size, however much is later written between its ends.

use std::ops::Range;

use imbl::OrdSet;

use super::Collision;
use crate::{
    Author, Char, Claim, ClaimKind, Dossier, Edit, Op, Refusal, graph::Effect, limits,
    ranges::union, storable::store_fields,
};

/// A claimed range is filed in parts, each within one aligned block of so many characters.
const BLOCK_CHARS: u32 = 64;

/// The start and end of each part, and its claim.
#[derive(Clone, Debug, Default)]
pub(super) struct Claimed(OrdSet<(Char, Char, Op)>);

store_fields!(Claimed { 0 });

impl Claimed {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn take_in(&mut self, op: Op, effect: &Effect) {
        let Effect::Edit(Edit::Claim(claim)) = effect else { return };
        for Range { mut start, end } in union(claim.ranges.iter().cloned()) {
            while start < end {
                let part_end = end.min((start + 1).next_multiple_of(BLOCK_CHARS));
                self.0.insert((start, part_end, op));
                start = part_end;
            }
        }
    }
}

impl Dossier {
    /// What an operation claims, if it is a claim.
    pub fn claim_of(&self, op: Op) -> Option<&Claim> {
        match self.graph.piece(op).effect() {
            Effect::Edit(Edit::Claim(claim)) => Some(claim),
            _ => None,
        }
    }

    /// Whether all that holds a collision open is that an import [marked it outright](crate::Concerns::marked).
    /// Such a mark names only the claim just before it.
    pub fn was_marked_by_import(&self, collision: &Collision) -> bool {
        let is_outright = |&mark: &Op| {
            let claim = self.graph.prev(mark).filter(|&it| self.claim_of(it).is_some());
            claim.is_some_and(|it| self.sides_of(mark) == Some(&[it]))
        };
        collision.wordings.is_empty() && collision.open_marks.iter().any(is_outright)
    }

    /// The claims of any of some characters, counted or not, each with those that it names. A long one
    /// comes in several parts.
    pub fn claims_at(&self, chars: Range<Char>) -> impl Iterator<Item = (Range<Char>, Op)> {
        let block = chars.start - chars.start % BLOCK_CHARS;
        let parts = self.collision_index.claimed.0.range((block, 0, Op(0))..(chars.end, 0, Op(0)));
        let within =
            parts.map(move |&(start, end, op)| (start.max(chars.start)..end.min(chars.end), op));
        within.filter(|it| !it.0.is_empty())
    }
}

impl Author<'_> {
    /// Claims some passages, each in reading order, having recorded what the author has seen of them.
    ///
    /// A revocation can cut between any two edits, so this goes before the edits that it is for.
    pub fn claim(&mut self, passages: &[Vec<Char>], kind: ClaimKind) -> Result<(), Refusal> {
        for passage in passages {
            let placed = Vec::from_iter(passage.iter().copied().filter(|&it| self.is_placed(it)));
            let ends = placed.first().into_iter().chain(placed.last()).copied();
            let (recorder, dossier) = self.recorder_and_dossier();
            let records = recorder.before_changing(dossier, ends);
            records.iter().try_for_each(|record| self.edit(record).map(drop))?;
        }
        self.claim_as_seen(passages.iter().flatten(), kind)
    }

    /// Claims some characters, of which the author's records say enough already.
    pub(in crate::dossier) fn claim_as_seen<'a>(
        &mut self,
        chars: impl Iterator<Item = &'a Char>,
        kind: ClaimKind,
    ) -> Result<(), Refusal> {
        let chars = chars.map(|&it| it..it + 1);
        let ranges = self.dossier().within_insertions(union(chars).into_iter());
        let mut claims = Claim::divided(ranges, kind).into_iter();
        claims.try_for_each(|claim| self.edit(&Edit::Claim(claim)).map(drop))
    }
}

impl Claim {
    /// Claims that are within the limits. Those of one change share a character, and so a card.
    pub(super) fn divided(ranges: Vec<Range<Char>>, kind: ClaimKind) -> Vec<Self> {
        let (mut claims, mut room) = (Vec::<Self>::new(), 0);
        for mut range in ranges {
            while !range.is_empty() {
                let last = claims.last();
                if room == 0 || last.is_some_and(|it| it.ranges.len() == limits::CLAIMED_RANGES) {
                    let shared = last
                        .filter(|_| kind == ClaimKind::Together)
                        .and_then(|it| it.ranges.last());
                    let ranges = Vec::from_iter(shared.map(|it| it.end - 1..it.end));
                    room = limits::CLAIMED_CHARS - ranges.len();
                    claims.push(Self { ranges, kind });
                }
                let part = range.start..range.start + range.len().min(room) as u32;
                (range.start, room) = (part.end, room - part.len());
                claims.last_mut().into_iter().for_each(|it| it.ranges.push(part.clone()));
            }
        }
        claims
    }
}
