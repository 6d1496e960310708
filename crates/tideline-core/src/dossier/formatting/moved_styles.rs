//! A style that one person gave to a paragraph while another moved it.
//!
//! A style is kept by the newline before its paragraph, or by the root, so it is
//! [left behind](super::left_behind) whichever of the two newlines the mover cut.

use super::{
    RivalFormats,
    boundary::Boundary,
    left_behind::{Journey, Search},
};
use crate::{Attribute, Char, Move, Op, limits};

/// A move is followed only if one of so many styles before its source was given apart from it.
/// All but the last of them would be those of deleted paragraphs.
const NEAREST_STYLES: usize = 32;

impl<'a, Deletions: FnMut(Char) -> Option<Vec<Op>>> Search<'a, Deletions> {
    /// The dispute over the paragraph that a move has led to, after the root of its document.
    pub fn style_left_behind(&mut self, moved: &Move) -> Option<(Char, RivalFormats<'a>)> {
        let dossier = self.dossier;
        let is_unseen = |format| dossier.are_concurrent([format, moved.cut]);
        let end = Boundary::Before(moved.last).order(dossier);
        let all = self.layers.of(Attribute::PARAGRAPH, moved.first).segments();
        let earlier = &all[..all.partition_point(|it| it.start.order(dossier) < end)];
        earlier.iter().rev().take(NEAREST_STYLES).find(|it| is_unseen(it.format))?;

        let journey = self.journey(moved)?;
        let format = self.style_of_source(moved, &journey).filter(|&it| is_unseen(it))?;
        let (root, slot) = (journey.root, journey.positions.start);
        let head = self.layers.char_in_slot(root, slot)?;
        if !self.is_head(head) || !self.has_left_no_words(moved, &journey)? {
            return None;
        }
        let own = self.segments_over(Attribute::PARAGRAPH, [head; 2])?.pop().map(|it| it.format);
        let [present, value] =
            [own, Some(format)].map(|it| it.map_or("", |it| dossier.value_of(it)));
        if present == value || own.is_some_and(|it| dossier.overrules(it, format)) {
            return None;
        }
        // If it was settled and then moved on, the style that settled it has stayed behind too.
        for later in dossier.onward(moved).skip(1).take(limits::MOVES_FOLLOWED) {
            let style = self.journey(later).and_then(|it| self.style_of_source(later, &it));
            if style.is_some_and(|it| dossier.overrules(it, format)) {
                return None;
            }
        }
        let side = |value, op| (value, vec![dossier.graph.author(op)]);
        let values = vec![side(present, own.unwrap_or(moved.cut)), side(value, format)];
        Some((
            root,
            RivalFormats { attribute: Attribute::PARAGRAPH, slots: slot..slot + 1, values },
        ))
    }

    /// The style that is in force where a moved sentence was, if it began a paragraph there.
    fn style_of_source(&mut self, moved: &Move, journey: &Journey) -> Option<Op> {
        let dossier = self.dossier;
        let mut char = dossier.text.previous(*journey.source.first()?);
        while char != dossier.root_of(char) && self.was_gone(char, moved, journey)? {
            char = dossier.text.previous(char);
        }
        let head = Some(char).filter(|&it| self.is_head(it))?;
        Some(self.segments_over(Attribute::PARAGRAPH, [head; 2])?.pop()?.format)
    }

    /// Whether nothing shows of the rest of the source's paragraph. Otherwise the style is still with that.
    fn has_left_no_words(&mut self, moved: &Move, journey: &Journey) -> Option<bool> {
        let (dossier, first) = (self.dossier, *journey.source.first()?);
        let later = dossier.text.following(first).flatten();
        for char in later.take_while(|&it| dossier.root_of(it) == dossier.root_of(first)) {
            self.steps = self.steps.checked_sub(1)?;
            if self.is_head(char) && !self.was_gone(char, moved, journey)? {
                break;
            }
            // What has been written in the gap since is not what was styled.
            let is_older = || !dossier.had_seen(dossier.graph.origin(char).0, moved.cut);
            if dossier.first_letter(&(char..char + 1)).is_some() && is_older() {
                return Some(false);
            }
        }
        Some(true)
    }

    /// Whether a character was no part of the mover's text when they began to cut.
    fn was_gone(&mut self, char: Char, moved: &Move, journey: &Journey) -> Option<bool> {
        let (dossier, graph) = (self.dossier, &self.dossier.graph);
        self.steps = self.steps.checked_sub(1)?;
        let is_taking = |it| {
            graph.author(it) == graph.author(moved.cut) && graph.position(it).1 >= journey.began
        };
        let is_earlier = |it| dossier.had_seen(moved.cut, it) && !is_taking(it);
        let counts = dossier.verdicts.counts(graph, graph.origin(char).0);
        Some(!counts || (self.deletions_of)(char)?.into_iter().any(is_earlier))
    }

    fn is_head(&self, char: Char) -> bool {
        self.dossier.is_head(char)
    }
}
