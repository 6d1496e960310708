//! What "final" means, checked on the peers' own verdicts and not on the model's.
//!
//! Members, and those who can still contest, may change anything. So this compares each reading
//! with the peer's last, whenever none of them signed a permission operation that came between.

use std::collections::HashSet;

use tideline_model::scenario::{Act, Operation, Removal};

use super::{Verdict, evidence::Evidence};
use crate::record::{Reading, Roster, short};

pub fn check(evidence: &Evidence) -> Verdict {
    let mut verdict = Verdict::default();
    let mut did_one_strike_back = false;
    for peer in &evidence.honest {
        let still = Vec::from_iter(evidence.readings_of(peer).filter(|(_, it)| it.is_still()));
        for (&(_, earlier), &(entry, later)) in still.iter().zip(still.iter().skip(1)) {
            let known = HashSet::<&str>::from_iter(earlier.log.iter().map(String::as_str));
            let new = evidence.log(later).filter(|it| !known.contains(short(&it.id)));
            let (void, others): (Vec<_>, Vec<_>) =
                new.partition(|it| is_powerless(&earlier.roster, &it.by));
            let has_only_grown = known.len() + void.len() + others.len() == later.log.len();
            let is_undisturbed = has_only_grown && others.iter().all(|it| it.act == Act::Edit);
            if is_undisturbed && !known.is_empty() && !void.is_empty() {
                did_one_strike_back |= void.iter().any(|it| it.act != Act::Edit);
                let effect = effect(earlier, later, &void);
                verdict.require(effect.is_none(), || {
                    format!("{}: {}", evidence.who(entry), effect.unwrap_or_default())
                });
            }
        }
    }
    verdict.needs("a permission operation by someone finally removed", did_one_strike_back);
    verdict
}

/// Whether someone is finally removed, or is a puppet whose grant never passed.
fn is_powerless(roster: &Roster, who: &str) -> bool {
    !roster.members.contains_key(who) && roster.removed.get(who) != Some(&Removal::Contestable)
}

/// What came of some operations that should have been void.
fn effect(earlier: &Reading, later: &Reading, void: &[&Operation]) -> Option<String> {
    let [before, after] = [earlier, later]
        .map(|reading| HashSet::<&str>::from_iter(reading.excluded.iter().map(String::as_str)));
    let mut judged =
        void.iter().filter(|it| it.act == Act::Edit || it.act.is_grant_or_revocation());
    let mut old = earlier.log.iter().map(String::as_str);
    let mut finals = earlier.roster.removed.iter().filter(|(_, it)| **it == Removal::Final);
    if let Some(counted) = judged.find(|it| !after.contains(short(&it.id))) {
        Some(format!("{counted:?} counts"))
    } else if let Some(id) = old.find(|id| before.contains(id) != after.contains(id)) {
        Some(format!("the verdict on {id} has changed"))
    } else if let Some((who, _)) = finals.find(|(who, _)| !is_powerless(&later.roster, who)) {
        Some(format!("the removal of {} is final no more", short(who)))
    } else if (&earlier.roster.members, &earlier.charter) != (&later.roster.members, &later.charter)
    {
        Some("the members or the charter have changed".to_owned())
    } else {
        None
    }
}
