//! Typing that waited in a browser while colleagues changed the text under it.
//!
//! Moved to its position in the present text, a new figure for a clause that has been cut and pasted
//! would land where the clause was, and replace nothing. So it is signed for the very characters that
//! it was typed among, shown or not, and collides with their work as anything done apart does.

use tideline_core::{Change, Char, Op, Revision, Styling, graph::Cut};

use super::{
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
        let (changes, formats) =
            (Vec::from_iter(typed.steps.iter().map(Change::from)), typed.formats.into());
        let rewrite = dossier.at(self.text.clone()).plan_rewrite(
            root,
            &changes,
            &formats,
            Styling::BySlot,
        )?;

        let mut seen = self.text.clone();
        if let Some(typed_on) = typed.typed_on.map(Op) {
            let own = resume::own_ops(dossier, desk.me(), typed_on);
            seen.intersect(&graph.before(typed_on));
            own.filter(|&op| self.text.contains(graph, op)).for_each(|op| seen.insert(graph, op));
        }
        desk.sign(|author| {
            author.recorder().planned_on(&seen);
            author.revise(&[Revision::Rewrite(rewrite)])
        })?;
        self.saved.push(typed.steps);
        Ok(())
    }
}
