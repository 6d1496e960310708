//! The settings that take effect in one version. Those that do not are left out, so that no number
//! of them can slow the search for the one in force.

use imbl::OrdSet;

use super::catalogue::{Catalogue, EARLIEST, LATEST, Subject, Succession};
use crate::{
    Digest, Edit, ExhibitFact, Key, Op, Setting,
    appearance::composed,
    graph::{Effect, Graph},
};

#[derive(Clone, Debug, Default)]
pub(super) struct Settings {
    by_subject: OrdSet<(Subject, Succession)>,
    /// The settings of exhibits, each after a [hash](name_hash) of the name that it carries.
    by_exhibit_name: OrdSet<(u128, Op)>,
    /// The exclusive or of the beginnings of their ids.
    exhibits_stamp: u128,
}

/// The same for all the normalizations of a name.
fn name_hash(name: &str) -> u128 {
    beginning(blake3::hash(composed(name).as_bytes()).as_bytes())
}

fn beginning(hash: &[u8; 32]) -> u128 {
    u128::from_le_bytes(std::array::from_fn(|index| hash[index]))
}

impl Settings {
    /// Records whether an operation takes effect, if it is a setting.
    pub fn revise(&mut self, graph: &Graph, catalogue: &Catalogue, op: Op, takes_effect: bool) {
        let Effect::Edit(Edit::Set { setting, .. }) = graph.piece(op).effect() else { return };
        let mut subjects = vec![Subject::of(setting)];
        if let Subject::Exhibit(id) = subjects[0] {
            let facts = ExhibitFact::stated_by(graph, op);
            subjects.extend(facts.into_iter().map(|fact| Subject::OfExhibit(fact, id)));
        }
        if let Setting::Exhibit { name, .. } = setting {
            let entry = (name_hash(name), op);
            let has_changed = match takes_effect {
                true => self.by_exhibit_name.insert(entry).is_none(),
                false => self.by_exhibit_name.remove(&entry).is_some(),
            };
            if has_changed {
                self.exhibits_stamp ^= beginning(&graph.id(op).0);
            }
        }
        if let Setting::KeyCard(card) = setting {
            subjects.extend(card.keys().iter().map(|&key| Subject::KeyCard(key)));
        }
        let succession = catalogue.succession(graph, op);
        for subject in subjects {
            if takes_effect {
                self.by_subject.insert((subject, succession));
            } else {
                self.by_subject.remove(&(subject, succession));
            }
        }
    }

    /// The setting that gives a subject its value, if there is any.
    pub fn in_force(&self, subject: Subject) -> Option<Op> {
        let &(found, (.., op)) = self.by_subject.get_prev(&(subject, LATEST))?;
        (found == subject).then_some(op)
    }

    /// The first setting of a subject that takes effect.
    pub fn earliest(&self, subject: Subject) -> Option<Op> {
        let &(found, (.., op)) = self.by_subject.get_next(&(subject, EARLIEST))?;
        (found == subject).then_some(op)
    }

    /// Every setting of a subject that takes effect, the earliest first.
    pub fn all_of(&self, subject: Subject) -> impl Iterator<Item = Op> {
        self.by_subject.range((subject, EARLIEST)..=(subject, LATEST)).map(|&(_, (.., op))| op)
    }

    /// The setting in force for each subject.
    pub fn all_in_force(&self) -> impl Iterator<Item = Op> {
        let last = self.by_subject.get_max().map(|&(subject, _)| subject);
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
        self.by_subject.range((first, EARLIEST)..=(last, LATEST)).map(|&(_, (.., op))| op)
    }

    /// The id of each exhibit.
    pub fn exhibits(&self) -> impl Iterator<Item = Digest> {
        self.down_from(Subject::Exhibit(Digest([u8::MAX; 32]))).map_while(|found| match found {
            (Subject::Exhibit(id), _) => Some(id),
            _ => None,
        })
    }

    /// The settings of exhibits that carry this name.
    pub fn of_exhibits_called(&self, name: &str) -> impl Iterator<Item = Op> {
        let hash = name_hash(name);
        self.by_exhibit_name.range((hash, Op(0))..=(hash, Op(u32::MAX))).map(|&(_, op)| op)
    }

    pub fn exhibits_stamp(&self) -> u128 {
        self.exhibits_stamp
    }

    /// Each subject up to `last`, in descending order, with its setting in force.
    fn down_from(&self, last: Subject) -> impl Iterator<Item = (Subject, Op)> {
        let last = self.by_subject.get_prev(&(last, LATEST));
        std::iter::successors(last, |(subject, _)| self.by_subject.get_prev(&(*subject, EARLIEST)))
            .map(|&(subject, (.., op))| (subject, op))
    }
}
