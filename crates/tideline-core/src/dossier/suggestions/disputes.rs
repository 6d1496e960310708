//! Suggestions that one person accepted while another rejected them. The text has the change until someone decides.

use std::{collections::BTreeSet, ops::Range};

use super::{Answering, index::insertions_of};
use crate::{
    Answer, Attribute, Change, Char, Dossier, Op, Rewrite, Spans, Styling, Suggested,
    dossier::formatting::Layer, limits, ranges::union,
};

/// The answers of both kinds that one wording has, and that no later answer settles.
#[derive(Clone, Debug)]
pub struct OppositeAnswers<'a> {
    /// The wording.
    pub op: Op,
    /// What it proposes.
    pub suggested: &'a Suggested,
    /// The acceptances, by id.
    pub acceptances: Vec<Op>,
    /// The rejections, by id.
    pub rejections: Vec<Op>,
    /// The root of its document.
    pub root: Char,
    /// Where the accepted change is now.
    pub positions: Range<u32>,
}

impl Dossier {
    /// The suggestions that have opposite answers, by id, in any document, listed or not.
    pub fn opposite_answers(&self) -> Vec<OppositeAnswers<'_>> {
        let contested = self.review.contested.iter();
        let mut all = Vec::from_iter(contested.filter_map(|&op| self.opposite_answers_to(op)));
        all.sort_by_cached_key(|it| self.graph.id(it.op));
        all
    }

    fn opposite_answers_to(&self, op: Op) -> Option<OppositeAnswers<'_>> {
        let (graph, original) = (&self.graph, self.original_wording(op));
        let of_kind = |accepts| self.review.answers_to(original, op, accepts);
        let answers = of_kind(true).chain(of_kind(false)).filter_map(|it| graph.answer(it));
        let settled = BTreeSet::from_iter(answers.flat_map(|it| &it.settles));
        let [acceptances, rejections] = [true, false].map(|accepts| {
            let mut open = Vec::from_iter(of_kind(accepts).filter(|it| !settled.contains(it)));
            open.sort_by_cached_key(|&it| graph.id(it));
            open.truncate(limits::ANSWER_LINKS / 2);
            open
        });
        let suggested =
            graph.suggested(op).filter(|_| !acceptances.is_empty() && !rejections.is_empty())?;
        let changed = self.carried_out(op).flat_map(|it| graph.piece(it).chars());
        let ends = Vec::from_iter(changed.flat_map(|it| [it.start, it.end - 1]));
        let ends = if ends.is_empty() { vec![suggested.first, suggested.last] } else { ends };
        let root = self.root_of(ends[0]);
        let here = || ends.iter().filter(|&&it| self.root_of(it) == root);
        let start = here().map(|&it| self.position_of(it)).min()?;
        let positions = start..here().map(|&it| self.position_after(it)).max()?;
        Some(OppositeAnswers { op, suggested, acceptances, rejections, root, positions })
    }

    /// The edits by which a wording was accepted, leaving out those of spare copies.
    fn carried_out(&self, wording: Op) -> impl Iterator<Item = Op> {
        let acceptances = self.review.answers_to(self.original_wording(wording), wording, true);
        let mut acceptances = Vec::from_iter(acceptances);
        acceptances.retain(|&it| !self.review.is_spare(&self.graph, it));
        acceptances.sort_by_cached_key(|&it| self.graph.id(it));
        let answers = acceptances.into_iter().filter_map(|it| self.graph.answer(it));
        answers.flat_map(|it| &it.edits).copied().take(limits::ANSWER_LINKS)
    }

    /// The answer that leaves the text as it reads.
    pub fn plan_upholding(&self, dispute: &OppositeAnswers) -> Answering {
        let settles = [dispute.acceptances.as_slice(), &dispute.rejections].concat();
        let answer = Answer { suggestion: dispute.op, accepts: true, edits: Vec::new(), settles };
        Answering { answer, rewrite: None, ends: Vec::new() }
    }

    /// The answer that takes the change back, unless anyone has worked on that text since.
    pub fn plan_overturning(&self, dispute: &OppositeAnswers) -> Option<Answering> {
        let Answering { answer, .. } = self.plan_upholding(dispute);
        let rewrite = Some(self.plan_taking_back(dispute)?);
        Some(Answering { answer: Answer { accepts: false, ..answer }, rewrite, ends: Vec::new() })
    }

    /// What the acceptance replaced, unless anyone has worked on that text since.
    pub fn text_before_acceptance(&self, dispute: &OppositeAnswers) -> Option<String> {
        self.chars_before_acceptance(dispute).map(|it| self.spell(&it))
    }

    fn chars_before_acceptance(&self, dispute: &OppositeAnswers) -> Option<Vec<Char>> {
        let (graph, Suggested { was, text, .. }) = (&self.graph, dispute.suggested);
        let new = Vec::from_iter(self.chars_at(dispute.root, dispute.positions.clone()));
        if was == text {
            return Some(new);
        }
        let acceptances =
            self.review.answers_to(self.original_wording(dispute.op), dispute.op, true);
        let insertions = BTreeSet::from_iter(acceptances.flat_map(|it| insertions_of(graph, it)));
        let is_new = |char: &Char| insertions.contains(&graph.origin(*char).0);
        let deletions = self.carried_out(dispute.op).filter(|it| !insertions.contains(it));
        let deleted = union(deletions.flat_map(|it| graph.piece(it).chars()));
        if deleted.iter().map(Range::len).sum::<usize>() > was.len() + limits::ANSWER_LINKS {
            return None;
        }
        let old =
            Vec::from_iter(self.text.sort(deleted).into_iter().flatten().filter(|it| !is_new(it)));
        // A line may have gone, or come, with the newline on the other side of it, so only lengths are compared.
        let is_intact = new.iter().all(is_new)
            && old.iter().all(|&it| self.counts_char(it) && self.root_of(it) == dispute.root)
            && new.len() + was.chars().count() == old.len() + text.chars().count();
        is_intact.then_some(old)
    }

    fn plan_taking_back(&self, dispute: &OppositeAnswers) -> Option<Rewrite> {
        let (root, Range { start: at, end }) = (dispute.root, dispute.positions.clone());
        if dispute.suggested.was == dispute.suggested.text {
            let formats = Vec::from_iter(self.carried_out(dispute.op));
            let mut plans = self.plan_unformatting(&formats, &[]).into_iter();
            let spans = plans.find(|it| it.0 == root).map(|it| it.1).unwrap_or_default();
            return self.plan_rewrite(root, &[], &spans, Styling::Exact).ok();
        }
        let (old, mut spans) = (self.chars_before_acceptance(dispute)?, Spans::default());
        for attribute in Attribute::all().filter(|it| !it.is_line_record()) {
            let layer = Layer::new(&self.now(), root, attribute);
            let values = Vec::from_iter(old.iter().map(|&it| layer.value_at(it)));
            let mut slot = at + 1;
            for run in values.chunk_by(PartialEq::eq).filter(|_| !layer.is_unused()) {
                spans.set(attribute, slot..slot + run.len() as u32, run[0]);
                slot += run.len() as u32;
            }
        }
        let change = Change { at, delete: end - at, insert: self.spell(&old) };
        self.plan_rewrite(root, &[change], &spans, Styling::ByLine).ok()
    }
}
