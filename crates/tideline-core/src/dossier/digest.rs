//! One hash of all that a version shows, by which two replicas can be seen to agree.

use super::{View, formatting::Layer};
use crate::{
    Attribute, Digest, Document, Edit, Setting, codec::Put, graph::Effect, rule::Standing,
};

impl View<'_> {
    /// One digest of every document's bytes and formatting, the comments, the exhibits, the names,
    /// the other settings, who stands where, and the charter in force.
    ///
    /// Marks, the places of comments and who wrote what take too long to work out for every status.
    /// They follow from the edits that count, so it covers those instead.
    pub fn digest(&self) -> Digest {
        let (graph, mut state) = (self.graph(), self.digested_content());
        let counted = self.counted_edits().tips(graph);
        state.put(&Digest::of_set(counted.into_iter().map(|tip| graph.id(tip))).0);
        Digest(blake3::derive_key("tideline 1: the state of a dossier", &state))
    }

    /// All that [`View::digest`] covers, but for which edits count.
    pub fn digested_content(&self) -> Vec<u8> {
        let graph = self.graph();
        let mut state = graph.ledger().dossier().0.to_vec();
        let put_name = |name: Option<&str>, out: &mut Vec<u8>| {
            out.put_option(name, |name, out| out.put_bytes(name.as_bytes()))
        };
        put_name(self.title(), &mut state);
        state.put_list(&Vec::from_iter(self.roster().people()), |&(who, standing), out| {
            out.put(&who.0);
            out.put_bytes(match standing {
                Standing::Member(role) => role.as_str().as_bytes(),
                Standing::Removed(removal) => removal.as_str().as_bytes(),
            });
            put_name(self.person_name(who), out);
        });
        let charter = self.roster().charter().map(|charter| graph.ledger().id(charter));
        state.put_option(charter, |id, out| out.put(&id.0));
        let put_document = |document: &Document, out: &mut Vec<u8>| {
            out.put(&document.id.0);
            out.put_bytes(document.name.as_bytes());
            out.put(blake3::hash(self.text(document.root).as_bytes()).as_bytes());
        };
        let (documents, deleted) = (self.documents(), self.deleted_documents());
        state.put_list(&documents, put_document);
        // A deleted document is still listed, and can be brought back.
        if !deleted.is_empty() {
            state.put_byte(b'd');
            state.put_list(&deleted, put_document);
        }
        state.put_list(&self.threads(), |thread, out| {
            out.put(&graph.id(thread.op).0);
            out.put_byte(thread.resolved.into());
            out.put_list(&thread.remarks, |remark, out| {
                out.put(&graph.id(remark.rewording.unwrap_or(remark.op)).0)
            });
        });
        // A document without formatting adds nothing here.
        for document in
            documents.iter().chain(&deleted).filter(|document| self.has_formats(document.root))
        {
            let spans = self.spans(document.root);
            if !spans.spans.is_empty() {
                state.put(&document.id.0);
                spans.encode(&mut state);
            }
        }
        let exhibits = self.exhibits();
        if !exhibits.is_empty() {
            state.put_byte(b'x');
            state.put_list(&exhibits, |exhibit, out| {
                out.put(&exhibit.id.0);
                out.put_bytes(exhibit.name.as_bytes());
                out.put_byte(exhibit.is_deleted.into());
                out.put(&graph.id(exhibit.attached).0);
            });
        }
        let others = self.settings().all_in_force().filter(|&op| {
            matches!(graph.piece(op).effect(), Effect::Edit(Edit::Set { setting, .. }) if adds_to_state(setting))
        });
        let others = Vec::from_iter(others.map(|op| graph.id(op)));
        if !others.is_empty() {
            state.put_byte(b's');
            state.put(&Digest::of_set(others).0);
        }
        let line_records = documents.iter().chain(&deleted).flat_map(|document| {
            [Attribute::GONE, Attribute::SEAM].map(|it| Layer::new(self, document.root, it))
        });
        for layer in line_records {
            state.put_list(&Vec::from_iter(layer.formats()), |&op, out| out.put(&graph.id(op).0));
        }
        state
    }
}

/// Whether a setting that is in force shows something which no other part of the digest covers. Every
/// kind is listed, so that a new one cannot be forgotten.
fn adds_to_state(setting: &Setting) -> bool {
    match setting {
        Setting::WithheldHub(hub) => hub.is_on_link || hub.is_named,
        Setting::Hub(_, is_set) | Setting::ExposedHub(_, is_set) | Setting::Version(_, is_set) => {
            *is_set
        }
        Setting::HubOnLink(..) | Setting::ExposedHubOnLink(..) | Setting::ProvenVersion(_) => true,
        Setting::RemovalLost(_, is_lost) => *is_lost,
        Setting::GivenUp(_) | Setting::KeyCard(_) => true,
        Setting::MovedTo(dossier) => dossier.is_some(),
        Setting::MovedFrom(_) | Setting::Waived(..) | Setting::Transcribed(_) => true,
        Setting::ClaimedAuthor(..) => true,
        Setting::Unfinished(_, document) => document.is_some(),
        Setting::Title(_)
        | Setting::PersonName(..)
        | Setting::DocumentName(..)
        | Setting::DocumentDeleted(..)
        | Setting::Resolved(..)
        | Setting::Remark(..)
        | Setting::Exhibit { .. } => false,
    }
}
