//! Accepting and rejecting, and saying that an edit relies on accepted text.

use std::{collections::BTreeSet, ops::Range};

use super::Suggestion;
use crate::{
    ActError, Answer, Attribute, Author, Change, Char, Dossier, Edit, Op, Refusal, Rewrite, Spans,
    Styling, Suggested, dossier::formatting::Layer, graph::Effect, limits,
};

/// One batch accepts at most so many suggestions, and so many bytes of them, and so travels in one pack.
const BATCH: usize = 256;
const BATCH_BYTES: usize = 32 << 10;

/// What text that replaces other text takes from it, unless the suggestion says how it is to look.
const INHERITED: [Attribute; 5] =
    [Attribute::BOLD, Attribute::ITALIC, Attribute::UNDERLINE, Attribute::CODE, Attribute::LINK];

/// What to sign for an answer.
#[derive(Clone, Debug)]
pub struct Answering {
    pub(super) answer: Answer,
    pub(super) rewrite: Option<Rewrite>,
    /// The characters on which the suggestion was made.
    pub(super) ends: Vec<Char>,
}

impl Answering {
    /// The rejection of a wording. Its author withdraws it in the same way.
    pub fn rejection(suggestion: Op) -> Self {
        let answer = Answer { suggestion, accepts: false, edits: Vec::new(), settles: Vec::new() };
        Self { answer, rewrite: None, ends: Vec::new() }
    }

    /// The wording that it answers.
    pub fn suggestion(&self) -> Op {
        self.answer.suggestion
    }
}

impl Dossier {
    /// The acceptance of as many of some suggestions as can be signed together. They must be in reading order. Those
    /// that are outdated are left out, and those that touch another are left for a plan on the text that results.
    pub fn plan_acceptances(&self, all: &[Suggestion]) -> Result<Vec<Answering>, ActError> {
        // An insertion goes before a replacement beside it, which could otherwise take both its neighbours.
        let (insertions, others): (Vec<_>, Vec<_>) =
            all.iter().filter(|it| !it.is_outdated).partition(|it| it.positions.is_empty());
        let (mut taken, mut bytes) = (Vec::<&Suggestion>::new(), 0);
        // Lines are added and dropped with the newline on either side of them.
        let reach = |it: &Suggestion| {
            let margin =
                u32::from(it.suggested.was.contains('\n') || it.suggested.text.contains('\n'));
            (it.root, it.positions.start.saturating_sub(margin), it.positions.end + margin)
        };
        let mut reaches = Vec::new();
        for next in insertions.into_iter().chain(others) {
            let (root, start, end) = reach(next);
            if reaches.iter().any(|&(other, from, to)| other == root && from <= end && start <= to)
            {
                continue;
            }
            bytes += next.suggested.bytes();
            if !taken.is_empty() && (taken.len() == BATCH || bytes > BATCH_BYTES) {
                break;
            }
            taken.push(next);
            reaches.push((root, start, end));
        }
        taken.into_iter().map(|it| self.plan_acceptance(it)).collect()
    }

    fn plan_acceptance(&self, it: &Suggestion) -> Result<Answering, ActError> {
        let (Suggested { was, text, .. }, Range { start: at, end }) =
            (it.suggested, it.positions.clone());
        let change = (was != text).then(|| Change { at, delete: end - at, insert: text.clone() });
        let formats = self.formats_of_acceptance(it);
        let rewrite = self.plan_rewrite(it.root, change.as_slice(), &formats, Styling::ByLine)?;
        let Answering { answer, .. } = Answering::rejection(it.op);
        let answer = Answer { accepts: true, ..answer };
        Ok(Answering { answer, rewrite: Some(rewrite), ends: it.ends.into() })
    }

    fn formats_of_acceptance(&self, it: &Suggestion) -> Spans {
        let (Suggested { was, text, formats, .. }, at) = (it.suggested, it.positions.start);
        let slots = at + 1..at + 1 + text.chars().count() as u32;
        let mut spans = Spans::default();
        if was != text && !slots.is_empty() {
            spans = self.formats_of_replacement(it.root, it.positions.clone(), slots.clone());
            let replaced = self.splice(it.root, at, 0).ok().filter(|_| !was.is_empty());
            for (attribute, splice) in INHERITED.into_iter().zip(replaced.iter().cycle()) {
                let layer = Layer::new(&self.now(), it.root, attribute);
                let [first, last] = it.ends.map(|char| layer.value_at(char));
                if first == last && first != layer.value_around(splice.anchor) {
                    spans.set(attribute, slots.clone(), first);
                }
            }
            // A reworded clause is still the one that is referred to. Of several lines, nobody can say which is.
            if !was.is_empty() && !was.contains('\n') && !text.contains('\n') {
                let layer = Layer::new(&self.now(), it.root, Attribute::ANCHOR);
                let anchors = it.ends.map(|char| layer.value_at(char));
                if let Some(anchor) = anchors.into_iter().find(|it| !it.is_empty()) {
                    spans.set(Attribute::ANCHOR, slots.clone(), anchor);
                }
            }
        }
        let starts_line = at == 0 || self.text_at(it.root, at - 1..at) == "\n";
        for format in formats.iter().filter(|it| !it.attribute.is_line_record()) {
            let least = u32::from(format.attribute != Attribute::PARAGRAPH || !starts_line);
            let [from, to] = [format.slots.start.max(least), format.slots.end]
                .map(|slot| at.saturating_add(slot).min(slots.end));
            if from < to {
                spans.set(format.attribute, from..to, &format.value);
            }
        }
        spans
    }
}

impl Author<'_> {
    /// Signs a suggestion. Unless it claims a time already, it claims the present.
    pub fn suggest(&mut self, mut suggested: Suggested) -> Result<Op, Refusal> {
        if suggested.claimed_at_s == 0 {
            suggested.claimed_at_s = self.claimed_at_s;
        }
        self.edit(&Edit::Suggest(suggested.into()))
    }

    /// Signs some answers that were planned together, each after the edits that carry it out. Returns the last.
    pub fn answer(&mut self, all: &[Answering]) -> Result<Option<Op>, Refusal> {
        // Words in place of others have moved nowhere, and a note of that would set two acceptors against each other.
        let (replacements, others): (Vec<_>, Vec<_>) = all.iter().partition(|it| {
            let suggested = self.graph().suggested(it.suggestion());
            suggested.is_some_and(|it| !it.was.is_empty() && !it.text.is_empty())
        });
        let last = self.answer_each(&replacements)?;
        let start = self.graph().end();
        let last = self.answer_each(&others)?.or(last);
        self.note_moves(start).map(|()| last)
    }

    fn answer_each(&mut self, all: &[&Answering]) -> Result<Option<Op>, Refusal> {
        let mut last = None;
        for Answering { answer, rewrite, ends } in all {
            self.rely_on(ends.iter().copied())?;
            let first = self.graph().end();
            self.reliance.is_accepting = answer.accepts;
            let signed = rewrite.iter().try_for_each(|it| self.rewrite(it).map(drop));
            self.reliance.is_accepting = false;
            signed?;
            let edits = if answer.accepts { self.edits_since(first) } else { Vec::new() };
            last = Some(self.edit(&Edit::Answer(Answer { edits, ..answer.clone() }.into()))?);
        }
        Ok(last)
    }

    /// The insertions and deletions from an operation on, or if there are none, the formats.
    fn edits_since(&self, first: Op) -> Vec<Op> {
        let (graph, ops) = (self.graph(), (first.0..self.graph().end().0).map(Op));
        let (of_text, others): (Vec<_>, Vec<_>) = ops
            .filter(|&it| !graph.piece(it).is_note())
            .partition(|&it| graph.piece(it).chars().next().is_some());
        let mut edits = if of_text.is_empty() { others } else { of_text };
        edits.sort_by_key(|&it| {
            !matches!(graph.piece(it).effect(), Effect::Pasted { .. } | Effect::Typed { .. })
        });
        edits.truncate(limits::ANSWER_LINKS);
        edits
    }

    /// Signs the reliances that are due before an edit. An acceptance relies on no copy that it is merely
    /// next to, or two who accepted two neighbours apart would each hold on to their own.
    pub(in crate::dossier) fn rely_for(&mut self, edit: &Edit) -> Result<(), Refusal> {
        match edit {
            Edit::Delete { ranges } => self.rely_on(ranges.iter().map(|it| it.start)),
            _ if self.reliance.is_accepting => Ok(()),
            Edit::Insert { anchor, .. } => self.rely_on([anchor.char]),
            Edit::Format(it) => self.rely_on([it.first, it.last]),
            Edit::Comment { first, last, .. } => self.rely_on([*first, *last]),
            Edit::Suggest(it) => self.rely_on([it.first, it.last]),
            _ => Ok(()),
        }
    }

    /// The same for a replacement, so that nothing comes between its deletion and its insertion.
    pub(in crate::dossier) fn rely_for_replacement(
        &mut self,
        deleted: &[Range<Char>],
        anchor: Option<Char>,
    ) -> Result<(), Refusal> {
        let anchor = anchor.filter(|_| !self.reliance.is_accepting);
        self.rely_on(deleted.iter().map(|it| it.start).chain(anchor))
    }

    fn rely_on(&mut self, chars: impl IntoIterator<Item = Char>) -> Result<(), Refusal> {
        for char in chars {
            let review = &self.dossier().review;
            if review.has_no_copies() {
                break;
            }
            if let Some(acceptance) = review.reliance_due(self.graph(), self.key(), char)
                && self.reliance.signed.insert(acceptance)
            {
                self.edit(&Edit::Rely(acceptance))?;
            }
        }
        Ok(())
    }
}

/// What a draft remembers about relying on accepted text.
#[derive(Default)]
pub(in crate::dossier) struct Reliance {
    /// The acceptances on which it has relied.
    signed: BTreeSet<Op>,
    /// Whether it is carrying an acceptance out.
    is_accepting: bool,
}
