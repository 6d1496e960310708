//! The settings that take effect in one version. Those that do not are left out, so that no number
//! of them can slow the search for the one in force.

use imbl::OrdSet;

use super::catalogue::{Catalogue, EARLIEST, LATEST, Subject, Succession};
use crate::{
    Digest, Edit, ExhibitFact, Key, Op,
    graph::{Effect, Graph},
};

#[derive(Clone, Debug, Default)]
pub(super) struct Settings(OrdSet<(Subject, Succession)>);

impl Settings {
    /// Records whether an operation takes effect, if it is a setting.
    pub fn revise(&mut self, graph: &Graph, catalogue: &Catalogue, op: Op, takes_effect: bool) {
        let Effect::Edit(Edit::Set { setting, .. }) = graph.piece(op).effect() else { return };
        let mut subjects = vec![Subject::of(setting)];
        if let Subject::Exhibit(id) = subjects[0] {
            let facts = ExhibitFact::stated_by(graph, op);
            subjects.extend(facts.into_iter().map(|fact| Subject::OfExhibit(fact, id)));
        }
        let succession = catalogue.succession(graph, op);
        for subject in subjects {
            if takes_effect {
                self.0.insert((subject, succession));
            } else {
                self.0.remove(&(subject, succession));
            }
        }
    }

    /// The setting that gives a subject its value, if there is any.
    pub fn in_force(&self, subject: Subject) -> Option<Op> {
        let &(found, (.., op)) = self.0.get_prev(&(subject, LATEST))?;
        (found == subject).then_some(op)
    }

    /// The first setting of a subject that takes effect.
    pub fn earliest(&self, subject: Subject) -> Option<Op> {
        let &(found, (.., op)) = self.0.get_next(&(subject, EARLIEST))?;
        (found == subject).then_some(op)
    }

    /// Every setting of a subject that takes effect, the earliest first.
    pub fn all_of(&self, subject: Subject) -> impl Iterator<Item = Op> {
        self.0.range((subject, EARLIEST)..=(subject, LATEST)).map(|&(_, (.., op))| op)
    }

    /// The setting in force for each subject.
    pub fn all_in_force(&self) -> impl Iterator<Item = Op> {
        let last = self.0.get_max().map(|&(subject, _)| subject);
        last.into_iter().flat_map(|last| self.down_from(last)).map(|(_, op)| op)
    }

    /// The setting in force for each hub that has ever been listed.
    pub fn of_hubs(&self) -> impl Iterator<Item = Op> {
        self.down_from(Subject::Hub([u8::MAX; 32]))
            .map_while(|(subject, op)| matches!(subject, Subject::Hub(_)).then_some(op))
    }

    /// The setting in force for each person whose removal has ever been called lost.
    pub fn of_lost_removals(&self) -> impl Iterator<Item = Op> {
        self.down_from(Subject::RemovalLost(Key([u8::MAX; 32])))
            .map_while(|(subject, op)| matches!(subject, Subject::RemovalLost(_)).then_some(op))
    }

    /// Every setting that gives a version a name or takes one away.
    pub fn of_versions(&self) -> impl Iterator<Item = Op> {
        let [first, last] = [0, u8::MAX].map(|byte| Subject::Version([byte; 32]));
        self.0.range((first, EARLIEST)..=(last, LATEST)).map(|&(_, (.., op))| op)
    }

    /// The id of each exhibit.
    pub fn exhibits(&self) -> impl Iterator<Item = Digest> {
        self.down_from(Subject::Exhibit(Digest([u8::MAX; 32]))).map_while(|found| match found {
            (Subject::Exhibit(id), _) => Some(id),
            _ => None,
        })
    }

    /// Each subject up to `last`, in descending order, with its setting in force.
    fn down_from(&self, last: Subject) -> impl Iterator<Item = (Subject, Op)> {
        let last = self.0.get_prev(&(last, LATEST));
        std::iter::successors(last, |(subject, _)| self.0.get_prev(&(*subject, EARLIEST)))
            .map(|&(subject, (.., op))| (subject, op))
    }
}
