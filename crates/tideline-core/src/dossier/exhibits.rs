//! The files that a version lists beside its documents.

use std::cmp::Reverse;

use super::{View, catalogue::Subject, directory::number_namesakes};
use crate::{Attachment, Digest, Dossier, Edit, Op, Setting, graph::Effect};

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
    /// The earliest edit that names it and counts.
    pub attached: Op,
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

    /// The exhibit with this id. Its name is given before any numbering.
    pub fn exhibit(&self, id: Digest) -> Option<Exhibit> {
        let subject = Subject::Exhibit(id);
        let (_, Edit::Set { setting: Setting::Exhibit { attachment, name, is_deleted }, .. }) =
            self.in_force(subject)?
        else {
            return None;
        };
        Some(Exhibit {
            id,
            attachment: **attachment,
            name: name.clone(),
            is_deleted: *is_deleted,
            attached: self.settings().earliest(subject)?,
        })
    }
}

impl Dossier {
    /// Each excluded edit of an exhibit that no edit which counts names, as that edit describes it and as
    /// if that had attached it. Those of one exhibit are together, from the latest.
    pub fn excluded_exhibits(&self) -> Vec<Exhibit> {
        let (view, graph) = (self.now(), &self.graph);
        let described = |&op: &Op| match graph.piece(op).effect() {
            Effect::Edit(Edit::Set {
                setting: Setting::Exhibit { attachment, name, is_deleted },
                ..
            }) if !view.counts(op) => Some(Exhibit {
                id: attachment.id(),
                attachment: **attachment,
                name: name.clone(),
                is_deleted: *is_deleted,
                attached: op,
            }),
            _ => None,
        };
        let all = self.catalogue.settings.iter().filter_map(described);
        let mut exhibits = Vec::from_iter(all.filter(|it| view.exhibit(it.id).is_none()));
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
