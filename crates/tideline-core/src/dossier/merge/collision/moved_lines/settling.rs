//! The one choice that changes the copy of moved lines, and clears their old place.

use std::{collections::BTreeMap, ops::Range};

use super::{Note, Stale, merging::Hunk};
use crate::{
    ActError, Attribute, Author, Change, Char, Choice, Collision, Dossier, Edit, Fingerprint, Move,
    Op, Refusal, Rewrite, Ruling, Span, Spans, Styling,
    dossier::{
        formatting::{Layers, OF_WORDS},
        merge::collision::inquiry::fingerprint_of,
        merge::lines::continuation_of,
    },
    graph::Effect,
    limits,
};

/// All that such a choice signs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(in crate::dossier::merge::collision) struct Settlement {
    notes: Vec<Op>,
    at: Char,
    sides: Vec<Op>,
    /// What answers the marks of single sentences that the choice stands for.
    covered: Vec<Choice>,
    /// That of the copy's document, and then that of the source's if it is another.
    rewrites: Vec<Rewrite>,
    /// For each letter that they insert, other than a newline, the character that it is read from.
    originals: Vec<Option<Char>>,
    text: Fingerprint,
}

impl Dossier {
    pub(in crate::dossier::merge::collision) fn plan_settlement(
        &self,
        collision: &Collision,
        stale: &Stale,
        ruling: Ruling,
    ) -> Result<Settlement, ActError> {
        let (root, start) = (collision.root, collision.positions.start);
        let present = self.text_at(root, collision.positions.clone());
        let (hunks, originals) = match ruling {
            Ruling::Wording(it) => {
                (stale.hunks.get(&it.text).cloned().unwrap_or_default(), &stale.originals[..])
            }
            Ruling::Changed(changes) => (hunks_of(&present, start, changes), &[][..]),
        };
        let typed = hunks.iter().flat_map(|it| &it.letters).filter(|it| it.0 != '\n');
        let (text, sources) = typed.copied().unzip::<_, _, Vec<_>, _>();
        // Keeping types nothing, and nor does a wording that only deletes, but they are contrary choices.
        let text = if hunks.is_empty() { Vec::from_iter(present.chars()) } else { text };
        let mut documents = vec![(root, hunks)];
        for char in collision.cleared_by(ruling) {
            let (root, slot) = (self.root_of(char), self.position_of(char) + 1);
            if documents.last().is_none_or(|it| it.0 != root) {
                documents.push((root, Vec::new()));
            }
            let hunk = Hunk { slots: slot..slot + 1, letters: Vec::new() };
            documents.last_mut().into_iter().for_each(|it| it.1.push(hunk.clone()));
        }
        let rewrites = documents.into_iter().map(|(document, hunks)| {
            let originals = if document == root { originals } else { &[] };
            self.rewrite_by(document, hunks, Some((originals, &stale.note)))
        });
        let covered = stale.covered.iter().map(|it| self.plan_choice(it, Ruling::MERGED));
        Ok(Settlement {
            notes: stale.notes(),
            at: collision.landmark,
            sides: collision.sides.clone(),
            covered: covered.collect::<Result<_, _>>()?,
            rewrites: rewrites.collect::<Result<_, _>>()?,
            originals: sources,
            text: fingerprint_of(&text),
        })
    }

    /// What carries out some hunks. Their letters have the formats of the characters that they are read from.
    pub(in crate::dossier::merge::collision) fn rewrite_of(
        &self,
        root: Char,
        hunks: Vec<Hunk>,
    ) -> Result<Rewrite, ActError> {
        self.rewrite_by(root, hunks, None)
    }

    /// The same, where the copies of some originals are also given the formats that those got apart from a move.
    fn rewrite_by(
        &self,
        root: Char,
        hunks: Vec<Hunk>,
        moved: Option<(&[(u32, Char)], &Note)>,
    ) -> Result<Rewrite, ActError> {
        let (mut layers, mut formats, mut changes) = (Layers::new(self), Vec::new(), Vec::new());
        let originals =
            moved.into_iter().flat_map(|(all, note)| all.iter().map(move |it| (it.0, it.1, note)));
        let (mut originals, mut added, mut removed) = (originals.peekable(), 0, 0);
        let end = Hunk { slots: u32::MAX..u32::MAX, letters: Vec::new() };
        for Hunk { slots, letters } in joined(hunks).iter().chain([&end]) {
            while let Some((slot, original, note)) = originals.next_if(|it| it.0 < slots.end) {
                let missed = self.missed_formats(&mut layers, note, (root, slot), original);
                let kept = missed.into_iter().filter(|it| {
                    slot < slots.start && !is_start(it.attribute, self.value_of(it.format))
                });
                formats.extend(
                    kept.map(|it| (it.attribute, slot + added - removed, self.value_of(it.format))),
                );
            }
            if *slots == end.slots {
                break;
            }
            let (mut is_new_line, left) =
                (false, self.char_in_slot(root, slots.start.saturating_sub(1)));
            for (slot, &(letter, original)) in (slots.start + added - removed..).zip(letters) {
                let Some(original) = original else { continue };
                if letter == '\n' {
                    is_new_line = true;
                    formats.push((
                        Attribute::PARAGRAPH,
                        slot,
                        layers.value_at(Attribute::PARAGRAPH, original),
                    ));
                }
                // A head needs these too: what is typed at the start of its line takes them from it.
                for attribute in OF_WORDS.into_iter().chain([Attribute::NOTE]) {
                    let mut has = |char| !layers.value_at(attribute, char).is_empty();
                    // A format that only the copy has, such as one that the mover gave it since, spreads as usual.
                    let was_plain = |has: &mut dyn FnMut(Char) -> bool| {
                        is_new_line || has(self.before_typing(original))
                    };
                    if has(original) || left.is_some_and(&mut has) && was_plain(&mut has) {
                        formats.push((attribute, slot, layers.value_at(attribute, original)));
                    }
                }
            }
            changes.push(self.change_of(root, slots, letters));
            (added, removed) = (added + letters.len() as u32, removed + slots.len() as u32);
        }
        self.plan_rewrite(root, &changes, &spans_of(formats), Styling::ByLine)
    }

    /// The character before the row of keystrokes, or the paste, that made one.
    fn before_typing(&self, char: Char) -> Char {
        self.text.previous(self.graph.run_around(char).start)
    }

    /// The first line has no newline before it, so a change of its head is made to the newline after it.
    fn change_of(
        &self,
        root: Char,
        slots: &Range<u32>,
        letters: &[(char, Option<Char>)],
    ) -> Change {
        let text = |skipped| String::from_iter(letters.iter().skip(skipped).map(|it| it.0));
        match slots.start.checked_sub(1) {
            Some(at) => Change { at, delete: slots.len() as u32, insert: text(0) },
            None if letters.is_empty() => {
                Change { at: 0, delete: slots.end.min(self.length(root)), insert: text(0) }
            }
            None => Change { at: 0, delete: slots.end - 1, insert: text(1) },
        }
    }
}

/// Whether a format says at which number a list starts. That may not be meant for the line's new place, so it is left
/// for a choice of its own.
fn is_start(attribute: Attribute, value: &str) -> bool {
    attribute == Attribute::PARAGRAPH
        && value.starts_with("number ")
        && continuation_of(value) != value
}

/// The hunks for changes to the bytes of a text that starts at a position.
pub(in crate::dossier::merge::collision) fn hunks_of(
    text: &str,
    start: u32,
    changes: &[(Range<usize>, &str)],
) -> Vec<Hunk> {
    let (mut done, mut slot) = (0, start + 1);
    let mut slot_at = |byte| {
        slot += text[std::mem::replace(&mut done, byte)..byte].chars().count() as u32;
        slot
    };
    let hunk = |(bytes, typed): &(Range<usize>, &str)| Hunk {
        slots: slot_at(bytes.start)..slot_at(bytes.end),
        letters: typed.chars().map(|it| (it, None)).collect(),
    };
    changes.iter().map(hunk).collect()
}

/// Some hunks in order, with those that touch as one.
fn joined(mut hunks: Vec<Hunk>) -> Vec<Hunk> {
    hunks.sort_by_key(|it| (it.slots.start, it.slots.end));
    hunks.dedup_by(|next, last| {
        let touches = next.slots.start <= last.slots.end;
        if touches {
            last.slots.end = last.slots.end.max(next.slots.end);
            last.letters.append(&mut next.letters);
        }
        touches
    });
    hunks
}

/// The spans that give single slots their values.
fn spans_of(mut formats: Vec<(Attribute, u32, &str)>) -> Spans {
    formats.sort_unstable();
    let mut spans = Spans::default();
    for run in formats.chunk_by(|one, next| (one.0, one.1 + 1, one.2) == *next) {
        let ((attribute, start, value), index) = (run[0], spans.values.len());
        spans.values.push(value.into());
        spans.spans.push(Span { attribute, slots: start..start + run.len() as u32, value: index });
    }
    spans
}

impl Author<'_> {
    pub(in crate::dossier::merge::collision) fn settle(
        &mut self,
        plan: &Settlement,
    ) -> Result<Op, Refusal> {
        let (recorder, dossier) = self.recorder_and_dossier();
        recorder.record_all(dossier).iter().try_for_each(|record| self.edit(record).map(drop))?;
        plan.covered.iter().try_for_each(|choice| self.choose(choice).map(drop))?;
        let start = self.edit(&self.dossier().firm_mark(plan.at, plan.sides.clone()))?;
        plan.rewrites.iter().try_for_each(|rewrite| self.rewrite(rewrite).map(drop))?;
        self.note_copies(start, start..self.graph().end(), &plan.originals)?;
        // If a colleague makes the same choice meanwhile, the two have then moved the same new lines.
        self.note_moved_lines(start)?;
        let signed = self.graph().pieces(start..self.graph().end()).map(|it| it.first());
        let doubts = signed.filter(|&it| self.dossier().is_doubt(it));
        let marks = plan
            .notes
            .iter()
            .copied()
            .chain(doubts)
            .take(limits::SIDES - 1)
            .chain([start])
            .collect();
        self.edit(&Edit::Choose { at: plan.at, marks, text: plan.text })
    }

    /// Notes the letters that have been inserted from `first` on as moved from their `originals`, where some
    /// `cuts` deleted those. Comments and later changes then follow them.
    pub(in crate::dossier::merge::collision) fn note_copies(
        &mut self,
        first: Op,
        cuts: Range<Op>,
        originals: &[Option<Char>],
    ) -> Result<(), Refusal> {
        let (dossier, graph) = (self.dossier(), self.graph());
        let cuts = graph.pieces(cuts).filter(|it| {
            matches!(it.effect(), Effect::Edit(Edit::Delete { .. }) | Effect::Erased { .. })
        });
        let cuts = cuts.flat_map(|it| (it.first().0..=it.last().0).map(Op));
        let cuts = BTreeMap::from_iter(
            cuts.flat_map(|op| graph.piece(op).chars().flatten().map(move |it| (it, op))),
        );
        let inserted = graph
            .pieces(first..graph.end())
            .filter(crate::dossier::merge::collision::moves::is_insertion);
        let copies =
            inserted.flat_map(|it| it.chars()).flatten().filter(|&it| dossier.letter(it) != '\n');
        let mut notes = Vec::<Move>::new();
        for (copy, &original) in copies.zip(originals) {
            let Some((original, &cut)) = original.and_then(|it| Some((it, cuts.get(&it)?))) else {
                continue;
            };
            match notes.last_mut() {
                Some(it)
                    if (it.cut, it.copy.end) == (cut, copy)
                        && graph.origin(copy).1.start < copy
                        && it.copy.len() < limits::COPY_CHARS =>
                {
                    (it.last, it.copy.end) = (original, copy + 1);
                }
                _ => {
                    notes.push(Move { first: original, last: original, cut, copy: copy..copy + 1 })
                }
            }
        }
        notes.into_iter().try_for_each(|it| self.edit(&Edit::Moved(it)).map(drop))
    }
}
