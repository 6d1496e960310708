//! Whose excluded work is too much to keep loaded.

use std::collections::{BTreeMap, BTreeSet};

use tideline_core::{
    Dossier, Key, Log, Op,
    graph::{BranchId, Cut},
    rule::{Entry, Removal, Standing},
};

use super::Manifest;
use crate::{admission::accounts_of, limits};

/// What one person and their puppets have in a graph beyond what must stay in it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Burden {
    pub branches: Vec<BranchId>,
    /// The size of the excluded edits on those branches.
    edit_bytes: u64,
    permissions: usize,
}

impl Burden {
    /// Whether it has no more than admission would take from someone who is removed.
    pub fn is_within_allowance(&self) -> bool {
        // Each of two logs has its allowance of branches, and so has each of the puppets' two.
        self.branches.len() <= 4 * limits::ALLOWANCE_BRANCHES
            && self.edit_bytes <= limits::ALLOWANCE_BYTES
    }

    /// Its revocations of people who are members. Admins must be told that those have lapsed, and be able to
    /// adopt them, so they stay loaded unless they are part of a flood.
    pub fn lapsed_removals(&self, dossier: &Dossier) -> Vec<Op> {
        if !self.is_within_allowance() || self.permissions > limits::LOADED_EXCLUDED_PERMISSIONS {
            return Vec::new();
        }
        let (graph, ledger) = (dossier.graph(), dossier.graph().ledger());
        let authors = BTreeSet::from_iter(self.branches.iter().map(|&it| graph.branch(it).author));
        let is_of_member = |&&it: &&Entry| {
            ledger.is_revocation(it)
                && ledger.get(it).who().is_some_and(|who| dossier.roster().role(who).is_some())
        };
        let signed = authors.into_iter().flat_map(|who| ledger.authored_by(who));
        signed.filter(is_of_member).map(|&it| graph.op_of(it)).collect()
    }

    fn is_modest(&self) -> bool {
        self.branches.len() <= limits::LOADED_EXCLUDED_BRANCHES
            && self.edit_bytes <= limits::LOADED_EXCLUDED_BYTES
            && self.permissions <= limits::LOADED_EXCLUDED_PERMISSIONS
    }
}

/// Each person's whole burden beyond `needed`, whether or not it is modest.
pub(super) fn burdens(dossier: &Dossier, needed: &Cut) -> BTreeMap<Key, Burden> {
    let graph = dossier.graph();
    let spare = || graph.branches().filter(|(id, branch)| needed.end(*id) < branch.seqs.end);
    let accounts = accounts_of(graph.ledger(), dossier.roster(), spare().map(|(_, it)| it.author));
    let mut burdens = BTreeMap::<Key, Burden>::new();
    for (id, branch) in spare() {
        let (burden, load) =
            (burdens.entry(accounts[&branch.author].sponsor()).or_default(), dossier.load_of(id));
        burden.branches.push(id);
        match branch.log {
            Log::Edits => burden.edit_bytes += load.total - load.counted,
            Log::Permissions => {
                burden.permissions += (needed.seqs(graph, id).end..branch.seqs.end).len();
            }
        }
    }
    burdens
}

/// Those of the [burdens] that should be set aside on the laptop of `me`. Whoever is in
/// `manifest` already has no modest share.
///
/// Someone who can still contest their removal is spared: the contest would follow their excluded
/// work, and admission does not take in again what is set aside.
pub(super) fn heavy_burdens(
    dossier: &Dossier,
    needed: &Cut,
    me: Key,
    manifest: &Manifest,
) -> BTreeMap<Key, Burden> {
    let can_contest =
        |who| dossier.roster().standing(who) == Some(Standing::Removed(Removal::Contestable));
    let mut burdens = burdens(dossier, needed);
    let listed = BTreeSet::from_iter(manifest.parts.iter().map(|part| part.sponsor));
    burdens.retain(|&who, burden| {
        who != me && !can_contest(who) && (listed.contains(&who) || !burden.is_modest())
    });
    burdens
}
