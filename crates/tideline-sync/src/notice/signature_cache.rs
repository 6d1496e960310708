//! The signatures of notices that have been found good, so that each is checked once.
//!
//! Every partner passes on every revocation, so a peer receives each notice many times over. The cache
//! holds the signature beside the id, and so gives exactly the answers that checking would give.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use tideline_core::{Notice, OpId, Proof, Signature, verify_all};

use crate::limits;

/// Good signatures, each with the id of its operation. Clones share one cache, for all of a dossier's streams.
#[derive(Clone, Debug, Default)]
pub struct SignatureCache {
    good: Arc<Mutex<BTreeSet<(OpId, Signature)>>>,
}

impl SignatureCache {
    /// Answers as [`Notice::verify_all`] does. It goes a batch at a time, so that streams which bring
    /// the same notices at once share the work, and no stream waits while another's are checked.
    pub(crate) fn verify_all(&self, dossier: OpId, notices: &[Notice]) -> bool {
        notices.chunks(limits::NOTICES_A_BATCH).all(|batch| self.verify_batch(dossier, batch))
    }

    fn verify_batch(&self, dossier: OpId, batch: &[Notice]) -> bool {
        // An id is a hash of the whole operation, so it fixes the author.
        let mut unchecked = Vec::from_iter(batch.iter().map(|Notice { permission, proof }| {
            (permission.author, permission.id(dossier), proof.signature)
        }));
        let good = self.good();
        unchecked.retain(|&(_, id, signature)| !good.contains(&(id, signature)));
        drop(good);

        let claims = unchecked.iter().map(|&(key, id, it)| (key, Proof::message(id), it));
        if !unchecked.is_empty() && !verify_all(claims) {
            return false;
        }
        let mut good = self.good();
        if good.len() + unchecked.len() > limits::CACHED_SIGNATURES {
            good.clear();
        }
        good.extend(unchecked.into_iter().map(|(_, id, signature)| (id, signature)));
        true
    }

    fn good(&self) -> MutexGuard<'_, BTreeSet<(OpId, Signature)>> {
        self.good.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
