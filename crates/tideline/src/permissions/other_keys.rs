//! The places that someone who is removed everywhere still has by an earlier or a later key.
//!
//! Only the user knows whether the person is leaving or just a stolen key, and any admin can claim that
//! one key replaces another. So such a place is reported, and is never taken away unasked.

use std::collections::{BTreeMap, BTreeSet};

use tideline_core::{Key, OpId};

use super::dismissal::{Prospect, has_foothold};
use crate::{Kind, Person, Risks, Service, Summary, service::Desk};

/// A dossier, and someone with a foothold in it whose key is linked to the one that is being removed.
pub(super) struct Place {
    dossier: Summary,
    key: Key,
    person: Person,
}

/// The places of the other keys that `replacements` link to any of `keys`, unless they are kept.
pub(super) async fn places(
    service: &Service,
    dossiers: &[Summary],
    replacements: &[(Key, Key)],
    keys: &[Key],
    risks: &Risks,
) -> Vec<Place> {
    let mut others = BTreeSet::from_iter(keys.iter().flat_map(|&key| linked(key, replacements)));
    others.retain(|&it| {
        !keys.contains(&it) && !risks.keep.split(',').any(|kept| kept.parse().ok() == Some(it))
    });
    let mut places = Vec::new();
    for dossier in dossiers.iter().filter(|_| !others.is_empty()) {
        let (others, summary) = (others.clone(), dossier.clone());
        let find = move |desk: &mut Desk| {
            let view = desk.dossier().now();
            let place =
                |key| Place { dossier: summary.clone(), key, person: Person::of(&view, key) };
            Ok(Vec::from_iter(
                others.iter().copied().filter(|&it| has_foothold(desk, it)).map(place),
            ))
        };
        places.extend(service.with(&dossier.id, find).await.unwrap_or_default());
    }
    places
}

/// Adds a problem to the `prospects` for each of the `places`, but for those that a preview names already:
/// the removal of `key` from an old dossier tells of its successors in the new.
pub(super) async fn report(
    service: &Service,
    places: Vec<Place>,
    key: Key,
    prospects: &mut Vec<Prospect>,
) {
    let previewed = prospects.iter().filter(|it| it.consequences.is_some());
    let previewed: Vec<OpId> = previewed.filter_map(|it| it.dossier.id.parse().ok()).collect();
    for Place { dossier, key: other, person } in places {
        if service.is_new_key_left_in(&dossier.id, previewed.clone(), key, other).await {
            continue;
        }
        let cause = format!(
            "the same person is a member there, or could contest their removal, by another key, as {person}"
        );
        let hint = format!(
            "if the person is to be out, remove that key too; if it is to stay, add --keep {other}"
        );
        let problem = Some(Kind::Conflict.because(cause, hint));
        prospects.push(Prospect { dossier, peers: Vec::new(), consequences: None, problem });
    }
}

/// `key`, and all that can be reached from it by `replacements`, forwards or back.
pub(crate) fn linked(key: Key, replacements: &[(Key, Key)]) -> BTreeSet<Key> {
    let mut neighbours = BTreeMap::<Key, Vec<Key>>::new();
    for (one, other) in replacements.iter().flat_map(|&(old, new)| [(old, new), (new, old)]) {
        neighbours.entry(one).or_default().push(other);
    }
    let (mut found, mut unvisited) = (BTreeSet::new(), vec![key]);
    while let Some(key) = unvisited.pop() {
        found.insert(key);
        unvisited.extend(neighbours.remove(&key).unwrap_or_default());
    }
    found
}
