//! The one choice that makes all the passages of a tangle read as a side had them.
//!
//! It keeps each marked sentence as it reads, which answers whatever marked that, and then rewrites the lines. Its
//! [claim](super::super::claims) ties them together, so a change that was made unaware of it brings up one card again.

use std::{collections::BTreeMap, ops::Range};

use super::{
    super::{
        Collision, Trail,
        excerpt::Excerpt,
        inquiry::fingerprint_of,
        moved_lines::{Hunk, hunks_of},
        moves::is_insertion,
        reader::Reader,
    },
    Tangle,
    strand::Strands,
};
use crate::{
    ActError, Author, Char, Choice, Claim, ClaimKind, Dossier, Edit, Fingerprint, Op, Refusal,
    Rewrite, Ruling, limits, ranges::union,
};

/// All that such a choice signs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(in crate::dossier::merge::collision) struct Untangling {
    /// What answers the marks of single sentences that the choice stands for.
    covered: Vec<Choice>,
    neighbours: Vec<Edit>,
    /// The first character of each sentence in its passages or beside them that has no mark, and so needs none.
    unmarked: Vec<Char>,
    /// The marks that [answer](super::super::answers) rival deletions, which its own edits may turn into losses.
    answers: Vec<Edit>,
    /// Its own marks, which an undo signs again. The last is at `at`.
    marks: Vec<Edit>,
    at: Char,
    open_marks: Vec<Op>,
    notes: Vec<Op>,
    rewrites: Vec<Rewrite>,
    /// For each letter that they insert, other than a newline, the character whose comments it takes over.
    originals: Vec<Option<Char>>,
    claimed: Vec<Range<Char>>,
    text: Fingerprint,
}

impl Dossier {
    pub(in crate::dossier::merge::collision) fn plan_untangling(
        &self,
        collision: &Collision,
        tangle: &Tangle,
        ruling: Ruling,
    ) -> Result<Untangling, ActError> {
        let (root, start) = (collision.root, collision.positions.start);
        let present = self.text_at(root, collision.positions.clone());
        let mut documents = BTreeMap::<Char, Vec<Hunk>>::new();
        let mut text = present.clone();
        match ruling {
            Ruling::Wording(wording) => {
                let recipe =
                    collision.wordings.iter().zip(&tangle.recipes).find(|it| it.0 == wording);
                for (hunks, (root, _)) in
                    recipe.into_iter().flat_map(|it| it.1).zip(&tangle.passages)
                {
                    documents.entry(*root).or_default().extend(hunks.iter().cloned());
                }
                let others = wording.elsewhere.iter().map(|it| self.spell_with_heads(it));
                text = Vec::from_iter([wording.text.clone()].into_iter().chain(others)).join("\n");
            }
            Ruling::Changed(changes) => {
                documents.insert(
                    root,
                    self.with_strays_retyped(root, hunks_of(&present, start, changes), tangle),
                );
                text.extend(changes.iter().map(|it| it.1));
                for char in collision.cleared_by(ruling) {
                    let slot = self.position_of(char) + 1;
                    let hunk = Hunk { slots: slot..slot + 1, letters: Vec::new() };
                    documents.entry(self.root_of(char)).or_default().push(hunk);
                }
            }
        }
        let mut trail = Trail::new(self);
        let typed =
            documents.values().flatten().flat_map(|it| &it.letters).filter(|it| it.0 != '\n');
        let originals = typed.map(|it| trail.follow(it.1?)).collect();
        // Each is described by itself, since a neighbour that its own card would take in may be another's.
        let reader = &mut Reader::unlimited();
        let describe = |&first: &Char| {
            let at = self.position_of(first);
            self.describe(self.root_of(first), at..at + 1, reader)
        };
        let mut described = Vec::from_iter(tangle.sentences.iter().filter_map(describe));
        let mut strands = Strands::new(self);
        described.retain(|sentence @ Collision { root, positions, .. }| {
            let shows = |it: &(Char, Range<u32>)| {
                it.0 == *root && it.1.start <= positions.end && positions.start < it.1.end
            };
            let is_within =
                |at: u32| tangle.passages.iter().any(|it| it.0 == *root && it.1.contains(&at));
            (tangle.passages.iter().any(shows) || !strands.is_garbled(sentence))
                && self.marked_letters(sentence).all(|it| is_within(it.1))
        });
        let mut unmarked = Vec::new();
        for (root, slots) in &tangle.passages {
            let positions = slots.start.saturating_sub(1)..slots.end.min(self.length(*root));
            let reach = 2 * limits::NEIGHBOURING_SENTENCES;
            let Some(excerpt) = Excerpt::around(self, *root, &positions, reach, reader) else {
                continue;
            };
            let sentences =
                excerpt.at(&positions).filter(|&it| !excerpt.is_marked(self, it, reader));
            unmarked
                .extend(sentences.filter_map(|it| excerpt.chars.get(excerpt.sentences[it].start)));
        }
        let covered =
            described.iter().chain(&tangle.covered).map(|it| self.plan_choice(it, Ruling::MERGED));
        let rewrites = documents.into_iter().map(|(root, hunks)| self.rewrite_of(root, hunks));
        Ok(Untangling {
            covered: covered.collect::<Result<_, _>>()?,
            neighbours: tangle.neighbours.clone(),
            unmarked,
            answers: tangle.clashes.iter().map(|&it| self.firm_mark(it, Vec::new())).collect(),
            marks: tangle
                .run_in
                .iter()
                .chain([&collision.landmark])
                .map(|&it| self.firm_mark(it, collision.sides.clone()))
                .collect(),
            at: collision.landmark,
            open_marks: collision.open_marks.clone(),
            notes: tangle.notes.clone(),
            rewrites: rewrites.collect::<Result<_, _>>()?,
            originals,
            claimed: union(tangle.chars.iter().map(|&it| it..it + 1)),
            text: fingerprint_of(&Vec::from_iter(text.chars())),
        })
    }
}

impl Dossier {
    /// Some hunks, where each that begins a line also types again the stray letters in that. It is then a whole new line,
    /// which nothing that a colleague adds meanwhile can come into.
    fn with_strays_retyped(&self, root: Char, mut hunks: Vec<Hunk>, tangle: &Tangle) -> Vec<Hunk> {
        let (mut is_in_new_line, mut done) = (false, 0);
        for index in 0..hunks.len() {
            let limit = hunks.get(index + 1).map_or(u32::MAX, |it| it.slots.start);
            let Hunk { slots, letters } = &mut hunks[index];
            is_in_new_line =
                is_in_new_line && done == slots.start || letters.iter().any(|it| it.0 == '\n');
            let stray_in = |slot: u32| {
                self.char_at(root, slot - 1).filter(|it| slot < limit && tangle.strays.contains(it))
            };
            while let Some(char) = stray_in(slots.end).filter(|_| is_in_new_line) {
                letters.push((self.letter(char), Some(char)));
                slots.end += 1;
            }
            done = slots.end;
        }
        hunks
    }
}

impl Author<'_> {
    pub(in crate::dossier::merge::collision) fn untangle(
        &mut self,
        plan: &Untangling,
    ) -> Result<Op, Refusal> {
        let (recorder, dossier) = self.recorder_and_dossier();
        recorder.record_all(dossier).iter().try_for_each(|record| self.edit(record).map(drop))?;
        plan.covered.iter().try_for_each(|choice| self.choose(choice).map(drop))?;
        plan.neighbours.iter().try_for_each(|mark| self.edit(mark).map(drop))?;
        self.recorder().marked.extend(&plan.unmarked);
        let own = plan.marks.iter().map(|mark| self.edit(mark)).collect::<Result<Vec<_>, _>>()?;
        let (others, start) = (&own[..own.len() - 1], own[own.len() - 1]);
        let answers =
            plan.answers.iter().map(|mark| self.edit(mark)).collect::<Result<Vec<_>, _>>()?;
        plan.rewrites.iter().try_for_each(|rewrite| self.rewrite(rewrite).map(drop))?;
        self.note_copies(start, start..self.graph().end(), &plan.originals)?;
        self.claim_with_new_text(plan.claimed.clone(), start)?;
        // Its own edits may have signed doubts, which it answers too. Any firm mark that they signed is a neighbour's.
        let signed = self.graph().pieces(start..self.graph().end()).map(|it| it.first());
        let marks = signed.filter(|&it| self.dossier().is_doubt(it)).chain(answers);
        let marks = Vec::from_iter(plan.open_marks.iter().chain(others).copied().chain(marks));
        let mut choose = |named: &[Op]| {
            self.edit(&Edit::Choose {
                at: plan.at,
                marks: [named, &[start]].concat(),
                text: plan.text,
            })
        };
        let most = limits::SIDES - 1;
        plan.notes
            .chunks(most)
            .chain(marks.chunks(most))
            .try_for_each(|it| choose(it).map(drop))?;
        choose(&[])
    }

    /// Claims some characters as one change, with all that has been inserted from `first` on.
    pub(in crate::dossier::merge::collision) fn claim_with_new_text(
        &mut self,
        mut chars: Vec<Range<Char>>,
        first: Op,
    ) -> Result<(), Refusal> {
        let graph = self.graph();
        chars.extend(
            graph.pieces(first..graph.end()).filter(is_insertion).flat_map(|it| it.chars()),
        );
        // A newline may have come to be the head of another line.
        let letters = chars.into_iter().flatten().filter(|&it| self.dossier().letter(it) != '\n');
        let ranges =
            self.dossier().within_insertions(union(letters.map(|it| it..it + 1)).into_iter());
        Claim::divided(ranges, ClaimKind::Together)
            .into_iter()
            .try_for_each(|it| self.edit(&Edit::Claim(it)).map(drop))
    }
}
