//! Opening a moved dossier without the earlier ones, which a hostile admin can make slow to load.
//!
//! Who is barred depends only on each dossier's *footing*, a digest that its summary keeps. Whenever the
//! earlier dossiers have been heeded and bar nobody, their footings are recorded as one digest. For as
//! long as that digest stays the same, asking them again could only give the same answer.

use std::collections::{BTreeMap, BTreeSet};

use tideline_core::{Digest, Key, OpId, codec::Put};
use tideline_store::{Records, record};

use crate::{OpenDossier, Peer};

/// The footings of some dossiers.
pub(super) type Footings = BTreeMap<OpId, Digest>;

/// How far a moved dossier has heeded the earlier ones since it was loaded.
#[derive(Default)]
pub(super) struct Heeded {
    /// The footing that each had when it last answered. There are none until they are asked.
    pub footings: Option<Footings>,
    /// What the record holds.
    pub recorded: Option<Digest>,
}

/// Whether a moved dossier barred nobody for the sake of the earlier ones, when it was last open.
pub(super) fn inherited_no_bar(records: &Records) -> bool {
    records.get(record::HEEDED_FOOTINGS).is_ok_and(|it| it.is_some())
}

impl OpenDossier {
    /// A digest of all in this dossier that bears on a bar, here or in one that was moved from it.
    pub(super) fn footing(&self) -> Digest {
        let (dossier, mut out) = (self.dossier(), Vec::from(self.ledger_facts().digest.0));
        out.put_number(dossier.graph().ledger().len() as u32);
        out.put_number(dossier.now().admin_setting_count() as u32);
        out.put_option(self.inheritance.as_ref(), |inheritance, out| {
            out.put(&inheritance.origin.dossier.0);
            out.put_number(inheritance.record_count() as u32);
        });
        out.put_byte(self.may_lack_removal().into());
        self.replica.lost_removals().iter().for_each(|who| out.put(&who.0));
        Digest(blake3::hash(&out).into())
    }

    pub(super) fn recall_footings(&mut self) {
        let bytes = self.records().get(record::HEEDED_FOOTINGS).ok().flatten();
        let recorded = bytes.and_then(|it| it.try_into().ok()).map(Digest);
        self.heeded = Heeded { footings: None, recorded };
    }

    /// Whether the earlier dossiers must be asked, given whom this one's own records would `refuse`.
    pub(super) fn must_consult(&self, refused: &BTreeSet<Key>) -> bool {
        let is_unchanged = || {
            let footings = self.peer.footings(self.inheritance.as_ref()?.ancestors())?;
            Some(self.all_clear(&footings, refused)? == self.heeded.recorded?)
        };
        self.heeded.footings.is_none() && is_unchanged() != Some(true)
    }

    /// Records the footings that have been heeded, if they bar no member. Otherwise the record goes, since
    /// an old log that was put back with its summary would match it again.
    pub(super) fn record_footings(&mut self, refused: &BTreeSet<Key>) {
        let Some(footings) = &self.heeded.footings else { return };
        let digest = self.all_clear(footings, refused);
        if std::mem::replace(&mut self.heeded.recorded, digest) != digest {
            _ = match digest {
                Some(digest) => self.records().put(record::HEEDED_FOOTINGS, &digest.0),
                None => self.records().remove(record::HEEDED_FOOTINGS),
            };
        }
    }

    /// Stands for the finding that these footings bar nobody, and refuse only these former members.
    fn all_clear(&self, footings: &Footings, refused: &BTreeSet<Key>) -> Option<Digest> {
        let inheritance = self.inheritance.as_ref()?;
        (inheritance.barred.is_empty() && inheritance.losses.is_empty()).then(|| {
            let mut out = Vec::from(self.footing().0);
            out.put_list(&Vec::from_iter(refused), |who, out| out.put(&who.0));
            footings.iter().for_each(|(id, footing)| out.put(&[id.0, footing.0].concat()));
            Digest(blake3::hash(&out).into())
        })
    }
}

impl Peer {
    /// The footings of those of the `dossiers` that are here, and of those from which they come, unless
    /// one must be loaded to tell.
    fn footings(&self, mut dossiers: Vec<OpId>) -> Option<Footings> {
        let mut footings = Footings::new();
        while let Some(id) = dossiers.pop() {
            if !footings.contains_key(&id) && self.home().has_dossier(&id.0) {
                let summary = self.state().summary(id)?;
                footings.insert(id, summary.footing);
                dossiers.extend(summary.moved_from);
            }
        }
        Some(footings)
    }
}
