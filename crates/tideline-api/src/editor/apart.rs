//! Typing that waited in a browser while colleagues changed the text under it.
//!
//! Moved to its position in the present text, a new figure for a clause that has been cut and pasted
//! would land where the clause was, and replace nothing. So it is signed for the very characters that
//! it was typed among, shown or not, and collides with their work as anything done apart does.

use tideline_core::{ActError, Char, Dossier, Op, Replaced, Revision, Spans, Splice, graph::Cut};

use super::{
    position_after,
    protocol::{Moment, Step, Typed},
    resume,
};
use crate::{Problem, service::Desk};

/// The text that an editor had when it lost its peer.
pub(super) struct Departure {
    /// The last version that the editor had heard of.
    pub version: Moment,
    /// The steps of each of its edits that has been saved on top of that.
    pub saved: Vec<Vec<Step>>,
    /// The operations of both.
    pub text: Cut,
    /// Whether its author has edited the document elsewhere, or a verdict has changed that the editor
    /// has not considered. An edit that was saved now could not be [recognized](super::resume) later.
    pub is_overtaken: bool,
}

impl Departure {
    /// Signs an edit of that text, and adds it to those that are saved.
    pub fn save(&mut self, desk: &mut Desk, root: Char, typed: Typed) -> Result<(), Problem> {
        let (dossier, graph) = (desk.dossier(), desk.dossier().graph());
        let then = dossier.at(self.text.clone());
        // By slot, so the root comes first.
        let chars = Vec::from_iter([root].into_iter().chain(then.shown_chars(root).flatten()));
        let (mut replacements, mut insertions) = (Vec::new(), Vec::new());
        for &Step { at, delete, ref insert } in &typed.steps {
            let (start, length) = (at as usize, chars.len() as u32 - 1);
            let Some([left, deleted @ ..]) = chars.get(start..=start + delete as usize) else {
                return Err(ActError::OutOfRange { at, delete, length }.into());
            };
            let mut following = then.all_chars(*left).flatten().filter(|it| it != left);
            let right = following.find(|&it| then.counts(graph.origin(it).0));
            let anchor = dossier.anchor_between(*left, right);
            let deleted = dossier.deletable(deleted.iter().copied());
            replacements.push((Splice { deleted, anchor }, insert.clone()));
            let (at, inserted) = (slot_of(dossier, *left), insert.chars().count() as u32);
            insertions.push(Replaced { at, deleted: 0, inserted });
        }
        let mut formats = Spans::from(typed.formats);
        let slots = Slots { dossier, chars: &chars, steps: &typed.steps, insertions: &insertions };
        for span in formats.spans.iter_mut().filter(|it| !it.slots.is_empty()) {
            span.slots = slots.now(span.slots.start).start..slots.now(span.slots.end - 1).end;
        }

        let mut seen = self.text.clone();
        if let Some(typed_on) = typed.typed_on.map(Op) {
            let own = resume::own_ops(dossier, desk.me(), typed_on);
            seen.intersect(&graph.before(typed_on));
            own.filter(|&op| self.text.contains(graph, op)).for_each(|op| seen.insert(graph, op));
        }
        desk.sign(|author| {
            author.recorder().planned_on(&seen);
            author.revise(&[Revision::Replace { root, replacements }])?;
            author.format(root, &insertions, &formats)
        })?;
        self.saved.push(typed.steps);
        Ok(())
    }
}

/// The slot of a character in the present text, or of the last shown one before it.
fn slot_of(dossier: &Dossier, char: Char) -> u32 {
    if dossier.root_of(char) == char { 0 } else { position_after(dossier, char) }
}

/// Finds the slots of an earlier text with some steps in the present text with their insertions.
struct Slots<'a> {
    dossier: &'a Dossier,
    /// The earlier text, by slot.
    chars: &'a [Char],
    steps: &'a [Step],
    /// Where each step inserts in the present text.
    insertions: &'a [Replaced],
}

impl Slots<'_> {
    /// The slot that one has become, which is none if its character is no longer shown.
    fn now(&self, slot: u32) -> std::ops::Range<u32> {
        let (mut slot, mut added) = (slot, 0);
        for (step, insertion) in self.steps.iter().zip(self.insertions) {
            let Some(into) = slot.checked_sub(step.at + 1) else { break };
            if into < insertion.inserted {
                let slot = insertion.at + 1 + added + into;
                return slot..slot + 1;
            }
            slot = (slot - insertion.inserted).saturating_add(step.delete);
            added += insertion.inserted;
        }
        let index = (slot as usize).min(self.chars.len() - 1);
        let start = if index == 0 { 0 } else { self.dossier.position_of(self.chars[index]) + 1 };
        start + added..slot_of(self.dossier, self.chars[index]) + 1 + added
    }
}
