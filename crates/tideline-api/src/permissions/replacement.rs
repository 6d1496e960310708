//! The charter that replaces a trustee's key, and telling it from one that does more.

use std::collections::BTreeSet;

use tideline_core::{Action, Key, Proposal, View};

use crate::{Kind, Person, Problem, lookup};

/// The key that a proposal puts in the place of the trustee `old`, provided that it does nothing else.
pub(crate) fn replacement_in(view: &View, proposal: &Proposal, old: Key) -> Option<Key> {
    let (ledger, roster) = (view.ledger(), view.roster());
    let new = *proposal.trustees.iter().find(|it| !roster.trustees().contains(it))?;
    let (trustees, quorum) = with_replacement(view, old, new);
    let is_harmless = |entry| match ledger.get(entry).action {
        Action::Grant { who, .. } if who == new => true,
        Action::Revoke { who, .. } if who == old => true,
        _ => roster.is_carried(entry),
    };
    let does_nothing_else = !proposal.is_repair
        && BTreeSet::from_iter(&proposal.trustees) == BTreeSet::from_iter(&trustees)
        && proposal.quorum == quorum
        && proposal.upholds.iter().all(|&op| view.graph().entry_of(op).is_some_and(is_harmless));
    does_nothing_else.then_some(new)
}

/// The trustee whose key a pending charter replaces with `new`.
pub(crate) fn key_replaced_by(view: &View, new: Key) -> Result<Key, Problem> {
    let replaced = view.proposals().into_iter().find_map(|proposal| {
        let mut trustees = view.roster().trustees().iter().copied();
        let is_left_out = |old: &Key| !proposal.trustees.contains(old);
        let was_renamed = |&old: &Key| view.person_name(old) == former_name(view, new).as_deref();
        let old = trustees.find(|old| is_left_out(old) && was_renamed(old))?;
        (replacement_in(view, &proposal, old) == Some(new)).then_some(old)
    });
    replaced.ok_or_else(|| {
        let cause = format!("{} has that key already", Person::of(view, new));
        Kind::Conflict.because(cause, "`tideline status` says whether any step is missing")
    })
}

/// What an old key is called, once the name that `who` has is given to its replacement.
pub(crate) fn former_name(view: &View, who: Key) -> Option<String> {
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
