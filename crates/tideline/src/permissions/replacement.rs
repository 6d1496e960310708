//! Replacing a key: whose the new key is, the names that follow, and the charter if it is a trustee's.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use tideline_core::{
    Action, Key, Proposal, Role, View,
    rule::{Entry, Seat},
};

use crate::{Kind, Person, Problem, lookup};

/// The key that a proposal puts in the place of the trustee `old`, provided that it does nothing else.
pub(crate) fn replacement_in(view: &View, proposal: &Proposal, old: Key) -> Option<Key> {
    let (ledger, roster) = (view.ledger(), view.roster());
    let new = *proposal.trustees.iter().find(|it| !roster.trustees().contains(it))?;
    let (trustees, quorum) = with_replacement(view, old, new);
    let is_part_of_it = |&entry: &Entry| match ledger.get(entry).action {
        Action::Grant { who, .. } => who == new,
        Action::Revoke { who, .. } => who == old,
        _ => false,
    };
    let charter = view.graph().entry_of(proposal.op)?;
    let asked = ledger.upholds(charter).iter().copied().filter(is_part_of_it).collect();
    let does_nothing_else = !proposal.is_repair
        && roster.role(new).is_some()
        && BTreeSet::from_iter(&proposal.trustees) == BTreeSet::from_iter(&trustees)
        && proposal.quorum == quorum
        && view.does_no_more(charter, &asked, &BTreeSet::new());
    does_nothing_else.then_some(new)
}

/// The trustee who gave up their name to `new`, and whose key has yet to be replaced in the charter.
pub(crate) fn key_replaced_by(view: &View, new: Key) -> Result<Key, Problem> {
    let name = former_name(view, new).filter(|_| !view.roster().trustees().contains(&new));
    let was_renamed = |&old: &Key| name.is_some() && view.person_name(old) == name.as_deref();
    let renamed = Vec::from_iter(view.roster().trustees().iter().copied().filter(was_renamed));
    let replaced = renamed.first().copied().filter(|_| renamed.len() == 1);
    replaced.ok_or_else(|| {
        let cause = format!("{} has that key already", Person::of(view, new));
        Kind::Conflict.because(cause, "`tideline status` says whether any step is missing")
    })
}

/// Fails if the dossier knows `new` by a name other than that of `old`. The wrong line of a list of
/// members is easily pasted, and would promote one colleague and remove another for good.
pub(crate) fn require_same_person(view: &View, old: Key, new: Key) -> Result<(), Problem> {
    let Some(name) = view.person_name(new) else { return Ok(()) };
    let is_old_name = |name: &str| {
        view.person_name(old).is_some_and(|it| it.to_lowercase() == name.to_lowercase())
    };
    if is_old_name(name) || former_name(view, new).is_some_and(|it| is_old_name(&it)) {
        return Ok(());
    }
    let [old, new] = [old, new].map(|who| Person::of(view, who));
    Err(Kind::Conflict.because(
        format!("that key belongs to {new}, so it cannot be the new key of {old}"),
        "check the key; if they are one person, first rename either so that both have the same name",
    ))
}

/// Fails if `new` has been let in with no name, since nothing then says whose key it is.
pub(crate) fn require_known_owner(view: &View, old: Key, new: Key) -> Result<(), Problem> {
    if view.person_name(new).is_some() || view.roster().standing(new).is_none() {
        return Ok(());
    }
    let [old, new] = [old, new].map(|who| Person::of(view, who));
    Err(Kind::Conflict.because(
        format!("{new} was let in with no name, and may be someone other than {old}"),
        "check the key; if they are one person, first give both keys the same name",
    ))
}

/// The role that `who` has, or had when they were removed. A seat that a demotion had closed by then
/// has one more revocation against it, and one whose grant crossed the removal was never open.
pub(crate) fn last_role(view: &View, who: Key) -> Option<Role> {
    let (ledger, roster) = (view.ledger(), view.roster());
    let claim = |seat: &&Seat| {
        let revocations = ledger.revocations_of(who).iter();
        let mut closers = revocations.filter(|&&it| roster.stands(it) && ledger.closes(it, seat));
        let count = closers.clone().count();
        (Reverse(count), closers.all(|&it| ledger.in_past(seat.grant, it)), seat.role)
    };
    let seats = ledger.seats_of(who).iter().filter(|seat| roster.stands(seat.grant));
    seats.max_by_key(claim).map(|seat| seat.role)
}

/// The names to give so that `new` alone has that of `old`. There are none once that is so.
pub(crate) fn names_after_replacing(view: &View, old: Key, new: Key) -> BTreeMap<Key, String> {
    let Some(name) = view.person_name(old) else { return BTreeMap::new() };
    if view.person_name(new).is_some_and(|it| it.to_lowercase() != name.to_lowercase()) {
        return BTreeMap::new();
    }
    let replaced = [old].into_iter().chain(replaced_along(view, old, new));
    let namesakes = replaced.filter(|&key| view.person_name(key) == Some(name));
    let former = namesakes.filter_map(|key| Some((key, former_name(view, key)?)));
    former.chain([(new, name.into())]).collect()
}

/// The other keys on the card of `old`, unless `new` is one of them. They would pass for a second person of her name.
pub(crate) fn replaced_along(view: &View, old: Key, new: Key) -> Vec<Key> {
    let hers = view.keys_of(old);
    Vec::from_iter(hers.iter().copied().filter(|&it| it != old && !hers.contains(&new)))
}

/// What an old key is called, once the name that `who` has is given to its replacement.
pub(super) fn former_name(view: &View, who: Key) -> Option<String> {
    Some(format!("{} (old key)", view.person_name(who)?)).filter(|it| lookup::new_name(it).is_ok())
}

/// The trustees and the quorum once `new` has taken the place of `old`. Other trustees who are no
/// longer members go too, and a quorum that was more than a majority stays so.
pub(crate) fn with_replacement(view: &View, old: Key, new: Key) -> (Vec<Key>, u32) {
    let roster = view.roster();
    let staying = roster
        .trustees()
        .iter()
        .copied()
        .filter(|&it| it != old && it != new && roster.role(it).is_some());
    let trustees = Vec::from_iter(staying.chain([new]));
    let lost = roster.trustees().len().saturating_sub(trustees.len()) as u32;
    let quorum = roster.quorum().saturating_sub(lost).max(trustees.len() as u32 / 2 + 1);
    (trustees, quorum)
}
