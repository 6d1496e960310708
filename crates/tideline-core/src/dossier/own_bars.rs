//! Who is sent nothing new on the evidence of a dossier itself, though the rule has not removed them.

use std::collections::{BTreeMap, BTreeSet};

use super::View;
use crate::{Key, Permissions, Role};

/// The bars that every holder of a dossier finds alike.
#[derive(Clone, Debug, Default)]
pub struct OwnBars {
    /// The keys whose owners an admin has tried to remove.
    pub subjects: BTreeSet<Key>,
    /// Those, and whoever only they have let in. Some may have ceased to be members.
    pub everyone: BTreeSet<Key>,
    /// Other members whom only they have promoted, each with their earlier role.
    pub promoted: BTreeMap<Key, Role>,
}

impl OwnBars {
    /// Whether `who` is barred or promoted. A fresh grant by any other admin ends either.
    pub fn doubts(&self, who: Key) -> bool {
        self.everyone.contains(&who) || self.promoted.contains_key(&who)
    }
}

impl View<'_> {
    /// The bars on [keys that were replaced across a removal](View::crossed_replacements), and on
    /// [those whose removal was lost](View::unrepeated_lost_removals).
    pub fn own_bars(&self) -> OwnBars {
        let mut subjects = BTreeSet::from_iter(self.unrepeated_lost_removals().into_keys());
        let successors = self.permissions().ledger.with_successors(subjects.clone());
        subjects.extend(self.crossed_replacements().iter().map(|it| it.new));
        if subjects.is_empty() {
            return OwnBars::default();
        }
        let trusted = self.judgement().unquestioned_roles();
        let mut everyone = self.judgement().unvouched(&trusted, &(&subjects | &successors)).readers;
        // Someone whose grants have all fallen is out for another reason.
        let Permissions { ledger, roster, .. } = self.permissions();
        everyone.retain(|&who| ledger.seats_of(who).iter().any(|it| roster.stands(it.grant)));
        OwnBars { promoted: self.promoted_by(&trusted, &everyone), everyone, subjects }
    }
}
