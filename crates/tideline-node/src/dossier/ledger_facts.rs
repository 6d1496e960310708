//! What a summary says of the whole ledger. It is worked out once for each change of permissions, since
//! a summary is made for every request, and an admin can make the ledger long.

use std::cell::Ref;

use tideline_core::{Digest, OpId, Permissions};

use crate::{OpenDossier, network::introductions::OwnIntroduction};

pub(super) struct LedgerFacts {
    /// The [`version`] of the ledger that they describe.
    version: (usize, Vec<OpId>),
    /// Of the id of each permission operation and notice.
    pub digest: Digest,
    pub introduction: OwnIntroduction,
}

impl OpenDossier {
    /// The work of completing its summary's introduction, which any thread can do.
    pub(crate) fn clearing_search(&self) -> impl FnOnce() + Send + use<> {
        let clearing = self.ledger_facts().introduction.clearing.clone();
        let (copy, me) = (self.dossier().clone(), self.peer.key());
        move || clearing.find(&copy, me)
    }

    pub(super) fn ledger_facts(&self) -> Ref<'_, LedgerFacts> {
        let permissions @ Permissions { ledger, .. } = self.dossier().permissions();
        let version = version(permissions);
        let known = self.ledger_facts.borrow();
        if let Ok(facts) =
            Ref::filter_map(known, |it| it.as_ref().filter(|it| it.version == version))
        {
            return facts;
        }
        let mut hasher = blake3::Hasher::new();
        ledger.entries().for_each(|it| _ = hasher.update(&ledger.id(it).0));
        let digest = Digest(hasher.finalize().into());
        let introduction = OwnIntroduction::of(self.dossier(), self.peer.key());
        self.ledger_facts.replace(Some(LedgerFacts { version, digest, introduction }));
        self.ledger_facts()
    }
}

/// How many permission operations are applied, and the ids of the last of them and of each notice.
/// Only notices ever leave an open dossier's ledger.
fn version(Permissions { graph, ledger, .. }: Permissions) -> (usize, Vec<OpId>) {
    let applied = graph.ledger().len();
    (applied, ledger.entries().skip(applied.saturating_sub(1)).map(|it| ledger.id(it)).collect())
}
