//! The excluded passages that this person has read, and does not want to restore.
//!
//! Dismissing is like marking a letter read, and stays in this home. An operation that recorded it
//! would have to link the excluded edits, and every peer would then be obliged to fetch and keep them.

use std::collections::BTreeSet;

use tideline_core::{Dossier, Exhibit, Key, Passage};
use tideline_store::{Records, record};

use super::stranded::StrandedPassage;
use crate::Problem;

/// Stands for a passage as it was read. If more of it arrives, it is waiting again.
type Fingerprint = [u8; 32];

pub(crate) struct Dismissed(BTreeSet<Fingerprint>);

impl Dismissed {
    /// A record that cannot be read only means that the passages are offered again.
    pub fn load(records: &Records) -> Self {
        let bytes = records.get(record::DISMISSED).ok().flatten().unwrap_or_default();
        Self(bytes.as_chunks().0.iter().copied().collect())
    }

    pub fn contains(&self, dossier: &Dossier, passage: &Passage) -> bool {
        !self.0.is_empty() && self.0.contains(&fingerprint(dossier, passage))
    }

    pub fn contains_exhibit(&self, exhibit: &Exhibit) -> bool {
        self.0.contains(&exhibit.id.0)
    }

    /// Adds some exhibits, whose ids serve as their fingerprints.
    pub fn with_exhibits(mut self, exhibits: &[Exhibit]) -> Self {
        self.0.extend(exhibits.iter().map(|it| it.id.0));
        self
    }

    pub(super) fn contains_stranded(&self, passage: &StrandedPassage) -> bool {
        self.0.contains(&stranded_fingerprint(passage))
    }

    pub(super) fn with_stranded(mut self, passages: &[StrandedPassage]) -> Self {
        self.0.extend(passages.iter().map(stranded_fingerprint));
        self
    }

    /// How many things have been dismissed. That only grows.
    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    /// Whether the user has let lie whatever more of this person's work there may be elsewhere.
    pub fn contains_rest_of(&self, who: Key) -> bool {
        self.0.contains(&who.0)
    }

    /// Adds that. A key serves as its own fingerprint.
    pub fn with_rest_of(mut self, people: impl IntoIterator<Item = Key>) -> Self {
        self.0.extend(people.into_iter().map(|who| who.0));
        self
    }

    pub fn add(
        mut self,
        dossier: &Dossier,
        passages: &[Passage],
        records: &Records,
    ) -> Result<(), Problem> {
        self.0.extend(passages.iter().map(|passage| fingerprint(dossier, passage)));
        let bytes = Vec::from_iter(self.0.into_iter().flatten());
        Ok(records.put(record::DISMISSED, &bytes)?)
    }
}

fn fingerprint(dossier: &Dossier, passage: &Passage) -> Fingerprint {
    let Passage { op, inserted, .. } = passage;
    let parts = [
        dossier.graph().id(*op).to_string(),
        dossier.spell(inserted),
        dossier.deleted_text(passage),
    ];
    blake3::hash(serde_json::json!(parts).to_string().as_bytes()).into()
}

fn stranded_fingerprint(StrandedPassage { kind, text, how, .. }: &StrandedPassage) -> Fingerprint {
    blake3::hash(serde_json::json!([kind, text, how]).to_string().as_bytes()).into()
}
