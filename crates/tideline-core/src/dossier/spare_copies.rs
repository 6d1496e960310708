//! The excluded work of someone who restored a text which a colleague has restored too.
//!
//! The colleague's copy counts, and may have been struck, corrected or commented on since. So it stays, and the
//! excluded copy is *spare*: all that is offered of it is what its author changed, at the same place in the other.

use std::{collections::BTreeMap, ops::Range};

use super::{
    Dossier, Passage,
    merge::collision::sentences,
    passage::{Kinship, Work},
    restored_copies::{Restorations, StandIn},
};
use crate::{
    Char, Op,
    ranges::{covers, union},
};

/// A character of a spare copy, and what stands for its original. Nothing does if the other copy was made without it.
type Twin = (Char, Option<StandIn>);

/// Each character of a spare copy, with its counterpart if it has one.
type Spares = BTreeMap<Char, Option<Spare>>;

/// What is known of one character of a spare copy.
#[derive(Clone, Copy)]
struct Spare {
    counted: Char,
    /// Whether its author's deletion of it is a change to the text.
    is_deleted: bool,
    /// Whether its sentence has been changed in the copy that counts.
    is_overtaken: bool,
}

impl Dossier {
    /// The changes that an author made to their spare copies, as passages in the copies that count. Then all
    /// the characters of theirs that those account for.
    pub(super) fn changes_to_spare_copies(
        &self,
        work: &Work,
        restorations: &Restorations,
    ) -> (Vec<Passage>, Vec<Range<Char>>) {
        let spares = self.spare_chars(work, restorations);
        let (mut passages, mut accounted) = (Vec::new(), Vec::new());
        let places = if spares.is_empty() { Vec::new() } else { self.places(work.typed.clone()) };
        for place in places {
            let chars = Vec::from_iter(place.chars.iter().cloned().flatten());
            if !chars.iter().any(|it| spares.contains_key(it)) {
                continue;
            }
            let spare = |char: &Char| *spares.get(char)?;
            let is_change = |char: &Char| spare(char).is_none_or(|it| it.is_deleted);
            let mut end = 0;
            for run in chars.chunk_by(|one, next| is_change(one) == is_change(next)) {
                let before = chars[..end].last();
                end += run.len();
                let beside = [before, chars.get(end)].map(|it| spare(it?));
                if is_change(&run[0]) {
                    passages.extend(self.carried_change(work, run, beside, &spares));
                }
            }
            accounted.extend(place.chars);
        }
        (passages, accounted)
    }

    fn spare_chars(&self, work: &Work, restorations: &Restorations) -> Spares {
        let (graph, shown) = (&self.graph, self.text.shown());
        let originals = union(restorations.values().flatten().map(|it| it.0..it.0 + 1));
        let mut stand_ins = self.stand_ins(originals.into_iter());
        stand_ins.retain(|it| !covers(&work.typed, it.first_copy));
        stand_ins.sort_by_key(|it| shown.contains(it.counted));
        let stand_ins = BTreeMap::from_iter(stand_ins.into_iter().map(|it| (it.original, it)));
        let (mut spares, mut deletions_of) = (BTreeMap::new(), self.counted_deletions_of());
        let is_spare =
            |pairs: &&Vec<(Char, Char)>| pairs.iter().any(|it| stand_ins.contains_key(&it.0));
        for pairs in restorations.values().filter(is_spare) {
            let retired = pairs.iter().rev().filter(|it| !self.is_restorable(it.0));
            let twins: Vec<Twin> =
                retired.map(|it| (it.1, stand_ins.get(&it.0).copied())).collect();
            let letters = Vec::from_iter(twins.iter().flat_map(|it| graph.chars(it.0..it.0 + 1)));
            let (mut done, rest) = (0, letters.len()..letters.len());
            for sentence in sentences(&letters).into_iter().chain([rest]) {
                // Someone who saw both copies, and deleted a whole sentence of one, meant the other to stay.
                let saw = |deletion: Op, char: Char| self.had_seen(deletion, graph.origin(char).0);
                let mut wins = |&(copy, other): &Twin| {
                    other.is_some_and(|StandIn { counted, .. }| {
                        covers(&work.deleted, counted)
                            || !shown.contains(counted)
                                && deletions_of(counted)
                                    .into_iter()
                                    .flatten()
                                    .any(|it| saw(it, copy))
                    })
                };
                let loses = |&(copy, other): &Twin| {
                    work.deleter_of(copy).zip(other).is_some_and(|it| saw(it.0, it.1.first_copy))
                };
                let words = &twins[sentence.clone()];
                let (has_won, has_lost) = (words.iter().all(&mut wins), words.iter().all(loses));
                let others = words.iter().filter_map(|it| Some(it.1?.counted));
                let others = Vec::from_iter(others.filter(|&it| shown.contains(it)));
                let is_overtaken = others.len() < words.len()
                    || !others.is_sorted_by(|&one, &next| self.text.touches(one, next));
                for twin @ &(copy, other) in &twins[done..sentence.end] {
                    let is_deleted = !has_lost && covers(&work.deleted, copy);
                    let spare =
                        other.map(|it| Spare { counted: it.counted, is_deleted, is_overtaken });
                    if !(has_won && wins(twin)) {
                        spares.insert(copy, spare);
                    }
                }
                done = sentence.end;
            }
        }
        spares
    }

    /// The passage for a `run` of new and deleted characters, given the unchanged ones `beside` it. There is
    /// none if the copy that counts has that change already.
    fn carried_change(
        &self,
        work: &Work,
        run: &[Char],
        [before, after]: [Option<Spare>; 2],
        spares: &Spares,
    ) -> Option<Passage> {
        let (old, mut inserted): (Vec<_>, Vec<_>) =
            run.iter().copied().partition(|it| spares.contains_key(it));
        inserted.retain(|&it| self.is_restorable(it) && !covers(&work.deleted, it));
        let replaced = Vec::from_iter(old.iter().filter_map(|it| spares[it]));
        let near = Vec::from_iter(before.iter().chain(&replaced).chain(&after));
        let left = before.map_or(self.text.previous(near.first()?.counted), |it| it.counted);
        let counted = replaced.iter().map(|it| it.counted);
        let deleted = Vec::from_iter(counted.filter(|&it| self.text.shown().contains(it)));
        let (root, at) = (self.root_of(left), self.position_after(left));
        let end = after.map_or(at + inserted.len() as u32, |it| self.position_of(it.counted));
        let present = self.text_at(root, at..end.min(self.length(root)).max(at));
        if deleted.is_empty() && (inserted.is_empty() || present == self.spell(&inserted)) {
            return None;
        }
        Some(Passage {
            author: work.author,
            op: match inserted.first() {
                Some(&char) => self.graph.origin(char).0,
                None => old.iter().find_map(|&it| work.deleter_of(it))?,
            },
            root,
            first: deleted.first().copied().unwrap_or(left),
            last: deleted.last().copied().unwrap_or(left),
            parts: Vec::from_iter((!inserted.is_empty()).then_some((left, 0..inserted.len()))),
            inserted,
            deleted,
            withdrawn: Vec::new(),
            reformatting: None,
            kinship: Kinship::Carried {
                is_overtaken: replaced.len() < old.len() || near.iter().any(|it| it.is_overtaken),
            },
        })
    }
}
