//! Removing from an old dossier a key that has been replaced in the one to which the work moved.
//!
//! A removal that misses a move follows its subject to a new key, unless the remover had seen that key
//! let in. No link between two dossiers can show that, so the remover waives it for the new key.

use std::collections::{BTreeMap, BTreeSet};

use tideline_core::{Key, OpId, Role, Setting, limits};

use crate::{Person, Service, list, service::Desk};

/// The keys by which someone stays in a later dossier.
pub(crate) struct NewKeys {
    dossier: OpId,
    keys: BTreeSet<Key>,
    /// What the remover is told of them.
    pub caution: String,
}

impl NewKeys {
    /// Stands for `all` in a preview's outline, so that a yes spares no key that came after it.
    pub fn digest(all: &[Self]) -> String {
        let pairs = all.iter().flat_map(|it| it.keys.iter().flat_map(|key| [it.dossier.0, key.0]));
        blake3::hash(Vec::from_iter(pairs).as_flattened()).to_string()
    }
}

impl Service {
    /// Where the owner of `key` would stay by a new key, if the user removed that one from `old`.
    pub(crate) async fn new_keys_left_in(&self, old: OpId, key: Key) -> Vec<NewKeys> {
        let describe = move |desk: &mut Desk| {
            let (keys, view, dossier) =
                (new_keys(desk, old, key), desk.dossier().now(), desk.dossier().id());
            let members = keys.iter().filter(|&&it| view.roster().role(it).is_some());
            let people = Vec::from_iter(members.map(|&it| Person::of(&view, it)));
            Ok((!people.is_empty()).then(|| {
                let caution = format!(
                    "The work has moved to {dossier:.12}, where that key was replaced, and {} stays. If \
                     the person is to be out, remove them there too.",
                    list(&people, "and")
                );
                NewKeys { dossier, keys, caution }
            }))
        };
        let mut all = Vec::new();
        for later in self.moved_without(old, key).await {
            all.extend(self.with(&later, describe).await.ok().flatten());
        }
        all
    }

    /// Whether that would be said of the key `new` in the dossier `later`, for any of the `old` ones.
    pub(crate) async fn is_new_key_left_in(
        &self,
        later: &str,
        old: Vec<OpId>,
        key: Key,
        new: Key,
    ) -> bool {
        let check = move |desk: &mut Desk| {
            desk.require(Role::Admin)?;
            let is_gone = desk.dossier().permissions().roster.role(key).is_none();
            Ok(is_gone && old.into_iter().any(|old| new_keys(desk, old, key).contains(&new)))
        };
        self.with(later, check).await.unwrap_or(false)
    }

    /// Waives the user's `revocation` for `all` those keys. Where that fails they are barred, under an alert.
    pub(crate) async fn spare_new_keys(&self, all: Vec<NewKeys>, revocation: OpId) {
        for NewKeys { dossier, keys, .. } in all {
            let waive = move |desk: &mut Desk| {
                let view = desk.dossier().now();
                let edits = Vec::from_iter(
                    keys.iter().map(|&it| view.set(Setting::Waived(it, revocation))),
                );
                desk.sign(|author| edits.iter().try_for_each(|edit| author.edit(edit).map(drop)))
            };
            _ = self.with(&dossier.to_string(), waive).await;
        }
    }

    /// The dossiers that may have come from `old`, in which the user is an admin and `key` is no member.
    async fn moved_without(&self, old: OpId, key: Key) -> Vec<String> {
        let (all, _) = self.peer.listing().await;
        let origins = BTreeMap::from_iter(all.iter().map(|it| (it.id, it.moved_from)));
        let may_descend = |id| {
            let line = std::iter::successors(Some(id), |it| *origins.get(it)?);
            line.skip(1)
                .take(limits::MOVES_HEEDED)
                .any(|it| it == old || !origins.contains_key(&it))
        };
        let run = all.iter().filter(|it| it.role == Some(Role::Admin) && !it.is_member(key));
        run.filter(|it| may_descend(it.id)).map(|it| it.id.to_string()).collect()
    }
}

fn new_keys(desk: &mut Desk, old: OpId, key: Key) -> BTreeSet<Key> {
    let inheritance = desk.open.inheritance().cloned();
    inheritance.map(|it| it.successors_since(&desk.dossier().now(), old, key)).unwrap_or_default()
}
