//! The files that a version lists beside its documents.
//!
//! An exhibit's existence, name and deletion are separate facts, each decided by the latest edit that
//! states it and counts. Every [`Setting::Exhibit`] carries all three, but it states only those in which it
//! differs from the setting that it replaces. One that replaces none attaches the file, and states them all.
//! So a renaming undoes no deletion, and does not adopt a file whose attaching is excluded.

use std::{cmp::Reverse, collections::BTreeSet};

use super::{
    View,
    catalogue::Subject,
    directory::{number_namesakes, split_number},
};
use crate::{
    Attachment, Digest, Dossier, Edit, Op, Setting,
    appearance::is_same_name,
    graph::{Effect, Graph},
};

/// An attached file that counts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Exhibit {
    /// The [id of its attachment](Attachment::id), which survives a renaming.
    pub id: Digest,
    /// How to recognise and decrypt its bytes.
    pub attachment: Attachment,
    /// Its name.
    pub name: String,
    /// Whether it has been taken off the list. Any editor can put it back.
    pub is_deleted: bool,
    /// The earliest edit that attaches it and counts.
    pub attached: Op,
}

/// Something about an exhibit that an edit can state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ExhibitFact {
    /// That the file is attached.
    Existence,
    /// What it is called.
    Name,
    /// Whether it is off the list.
    Deletion,
}

impl ExhibitFact {
    /// Those that an operation states.
    pub fn stated_by(graph: &Graph, op: Op) -> Vec<Self> {
        let Some((new, replaces)) = described_by(graph, op) else { return Vec::new() };
        match replaces.and_then(|it| described_by(graph, it)) {
            Some((old, _)) if old.id == new.id => {
                let name = (old.name != new.name).then_some(Self::Name);
                let deletion = (old.is_deleted != new.is_deleted).then_some(Self::Deletion);
                name.into_iter().chain(deletion).collect()
            }
            _ => vec![Self::Existence, Self::Name, Self::Deletion],
        }
    }
}

/// An exhibit as one edit describes it and as if that had attached it, and what that edit replaces.
fn described_by(graph: &Graph, op: Op) -> Option<(Exhibit, Option<Op>)> {
    let Effect::Edit(Edit::Set {
        setting: Setting::Exhibit { attachment, name, is_deleted },
        replaces,
    }) = graph.piece(op).effect()
    else {
        return None;
    };
    let exhibit = Exhibit {
        id: attachment.id(),
        attachment: **attachment,
        name: name.clone(),
        is_deleted: *is_deleted,
        attached: op,
    };
    Some((exhibit, *replaces))
}

impl View<'_> {
    /// Every exhibit, those on the list first, and then by name. Namesakes on the list are numbered,
    /// as documents are.
    pub fn exhibits(&self) -> Vec<Exhibit> {
        let ids = self.settings().exhibits();
        let mut exhibits = Vec::from_iter(ids.filter_map(|id| self.exhibit(id)));
        exhibits.sort_unstable_by(|one, other| one.order().cmp(&other.order()));
        let listed = exhibits.iter_mut().filter(|exhibit| !exhibit.is_deleted);
        number_namesakes(listed.map(|exhibit| &mut exhibit.name).collect());
        exhibits
    }

    /// Those of the [exhibits](Self::exhibits) that have this name, however its accents are composed. Only the
    /// name of a numbered namesake takes a look at the rest.
    pub fn exhibits_called(&self, name: &str) -> Vec<Exhibit> {
        let given = |name: &str| {
            let mut found = self.exhibits_ever_called(name);
            found.retain(|it| is_same_name(&it.name, name));
            found
        };
        let has_namesakes = |all: &[Exhibit]| all.iter().filter(|it| !it.is_deleted).count() > 1;
        let mut found = given(name);
        if has_namesakes(&found)
            || split_number(name).is_some_and(|(stem, _)| has_namesakes(&given(stem)))
        {
            found = self.exhibits();
            found.retain(|it| is_same_name(&it.name, name));
        }
        found.sort_unstable_by(|one, other| one.order().cmp(&other.order()));
        found
    }

    /// The exhibits to which an edit that counts has given this name, whatever they are called now.
    pub fn exhibits_ever_called(&self, name: &str) -> Vec<Exhibit> {
        let named = self.settings().of_exhibits_called(name);
        let ids = named.filter_map(|op| Some(described_by(self.graph(), op)?.0.id));
        BTreeSet::from_iter(ids).into_iter().filter_map(|id| self.exhibit(id)).collect()
    }

    /// A number that changes whenever the [exhibits](Self::exhibits) do. It is 0 while there are none.
    pub fn exhibits_stamp(&self) -> u128 {
        self.settings().exhibits_stamp()
    }

    /// The exhibit with this id. Its name is given before any numbering.
    pub fn exhibit(&self, id: Digest) -> Option<Exhibit> {
        let attached = self.settings().earliest(Subject::OfExhibit(ExhibitFact::Existence, id))?;
        let is_deleted = self.deciding(ExhibitFact::Deletion, id)?.is_deleted;
        Some(Exhibit { is_deleted, attached, ..self.deciding(ExhibitFact::Name, id)? })
    }

    /// The edits that make a file an exhibit with this name, on the list or off it. They attach it unless
    /// it is an exhibit already, and state nothing else that is so already. If all is so, there is one
    /// that states nothing.
    pub fn plan_exhibit(&self, attachment: Attachment, name: &str, is_deleted: bool) -> Vec<Edit> {
        let (id, mut edits) = (attachment.id(), Vec::new());
        let mut add = |name: &str, is_deleted, replaces| {
            let setting = Setting::Exhibit {
                attachment: Box::new(attachment),
                name: name.into(),
                is_deleted,
            };
            edits.push(Edit::Set { setting, replaces });
        };
        if self.exhibit(id).is_none() {
            add(name, is_deleted, None);
        }
        // A change must differ from what it replaces. That is the latest edit if it can be, so that
        // changes made one after another form one chain.
        let latest = self.exhibit_in_force(Subject::Exhibit(id));
        let to_replace = |fact, differs: &dyn Fn(&Exhibit) -> bool| {
            let deciding = self.deciding(fact, id).filter(differs)?;
            Some(latest.clone().filter(differs).unwrap_or(deciding))
        };
        let flagged = to_replace(ExhibitFact::Deletion, &|it| it.is_deleted != is_deleted);
        let named = to_replace(ExhibitFact::Name, &|it| it.name != name);
        match (flagged, named) {
            (Some(old), Some(same)) if old == same => add(name, is_deleted, Some(old.attached)),
            (flagged, named) => {
                flagged.inspect(|old| add(&old.name, is_deleted, Some(old.attached)));
                named.inspect(|old| add(name, old.is_deleted, Some(old.attached)));
            }
        }
        if edits.is_empty() {
            edits.extend(latest.map(|it| self.set(it.into_setting())));
        }
        edits
    }

    /// An exhibit as described by the edit that decides one fact of it.
    fn deciding(&self, fact: ExhibitFact, id: Digest) -> Option<Exhibit> {
        self.exhibit_in_force(Subject::OfExhibit(fact, id))
    }

    fn exhibit_in_force(&self, subject: Subject) -> Option<Exhibit> {
        described_by(self.graph(), self.settings().in_force(subject)?).map(|(exhibit, _)| exhibit)
    }
}

impl Dossier {
    /// Each excluded edit of a file that no edit which counts attaches, as that edit describes it and as
    /// if that had attached it, but with any name or deletion that counts. Those of one exhibit are together,
    /// from the latest.
    pub fn excluded_exhibits(&self) -> Vec<Exhibit> {
        let (view, graph) = (self.now(), &self.graph);
        let excluded = self.catalogue.settings.iter().filter(|&&op| !view.counts(op));
        let all = excluded.filter_map(|&op| described_by(graph, op)).map(|(exhibit, _)| exhibit);
        let mut exhibits = Vec::from_iter(all.filter(|it| view.exhibit(it.id).is_none()));
        for exhibit in &mut exhibits {
            if let Some(named) = view.deciding(ExhibitFact::Name, exhibit.id) {
                exhibit.name = named.name;
            }
            if let Some(flagged) = view.deciding(ExhibitFact::Deletion, exhibit.id) {
                exhibit.is_deleted = flagged.is_deleted;
            }
        }
        exhibits.sort_by_cached_key(|it| {
            (it.id, Reverse(self.catalogue.succession(graph, it.attached)))
        });
        exhibits
    }

    /// Every file that any edit names, whether or not that edit counts, since it may come to.
    pub fn attachments(&self) -> impl Iterator<Item = Attachment> {
        self.catalogue.settings.iter().filter_map(|&op| match self.graph.piece(op).effect() {
            Effect::Edit(Edit::Set { setting: Setting::Exhibit { attachment, .. }, .. }) => {
                Some(**attachment)
            }
            _ => None,
        })
    }
}

impl Exhibit {
    /// The setting that lists it as it is now described.
    pub fn into_setting(self) -> Setting {
        let Self { attachment, name, is_deleted, .. } = self;
        Setting::Exhibit { attachment: Box::new(attachment), name, is_deleted }
    }

    fn order(&self) -> (bool, &str, Digest) {
        (self.is_deleted, &self.name, self.id)
    }
}
