//! The settings that take effect in one version. Those that do not are left out, so that no number
//! of them can slow the search for the one in force.

use imbl::OrdSet;

use super::catalogue::{Catalogue, EARLIEST, LATEST, Subject, Succession};
use crate::{
    Edit, Op,
    graph::{Effect, Graph},
};

#[derive(Clone, Debug, Default)]
pub(super) struct Settings(OrdSet<(Subject, Succession)>);

impl Settings {
    /// Records whether an operation takes effect, if it is a setting.
    pub fn revise(&mut self, graph: &Graph, catalogue: &Catalogue, op: Op, takes_effect: bool) {
        let Effect::Edit(Edit::Set { setting, .. }) = graph.piece(op).effect() else { return };
        let key = (Subject::of(setting), catalogue.succession(graph, op));
        if takes_effect {
            self.0.insert(key);
        } else {
            self.0.remove(&key);
        }
    }

    /// The setting that gives a subject its value, if there is any.
    pub fn in_force(&self, subject: Subject) -> Option<Op> {
        let &(found, (.., op)) = self.0.get_prev(&(subject, LATEST))?;
        (found == subject).then_some(op)
    }

    /// The setting in force for each hub that has ever been listed.
    pub fn of_hubs(&self) -> impl Iterator<Item = Op> {
        let last = self.0.get_prev(&(Subject::Hub([u8::MAX; 32]), LATEST));
        std::iter::successors(last, |(subject, _)| self.0.get_prev(&(*subject, EARLIEST)))
            .take_while(|(subject, _)| matches!(subject, Subject::Hub(_)))
            .map(|&(_, (.., op))| op)
    }
}
