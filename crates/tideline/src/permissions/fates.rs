//! Which acts go and which stay, when a key that may have been stolen is removed or replaced.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tideline_core::{
    Dossier, Key, Preview,
    rule::{Entry, Ledger, Roster},
};
use utoipa::ToSchema;

use crate::editor::stints::{Stint, Stints, counted_edits};

/// Edits and permission operations have this limit each, so that no flood of typing can hide a grant.
const LISTED: u32 = 100;
/// The edits that stay are the owner's whole work, of which only the end is in question.
const KEPT_EDITS_LISTED: u32 = 10;

/// The acts on either side of the moment that a removal reaches back to, newest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Fates {
    /// Those that would cease to count, whoever signed them.
    pub undone: Vec<Stint>,
    /// Those of the removed key that would still count.
    pub kept: Vec<Stint>,
}

impl Fates {
    /// What a removal of `who` with this `outcome` does to the acts in `dossier`.
    pub(super) fn of(dossier: &Dossier, who: Key, outcome: &Preview) -> Self {
        let (view, ledger) = (dossier.now(), dossier.graph().ledger());
        let stays = |&entry: &Entry| has_effect(ledger, &outcome.applied_roster, entry);
        let goes = |entry: &Entry| has_effect(ledger, view.roster(), *entry) && !stays(entry);
        let undone = Stints::new(dossier)
            .with_edits(&outcome.excluded, LISTED)
            .with_deeds(ledger.entries().filter(goes), LISTED);

        let cuts = BTreeSet::from_iter(outcome.excluded.iter().map(|it| (it.0, it.1.start)));
        let mut edits = counted_edits(&view, who);
        for (branch, seqs) in &mut edits {
            let cut = cuts.range((*branch, seqs.start)..(*branch, seqs.end)).next();
            seqs.end = cut.map_or(seqs.end, |&(_, seq)| seq);
        }
        edits.retain(|(_, seqs)| !seqs.is_empty());
        let kept = Stints::new(dossier)
            .with_edits(&edits, KEPT_EDITS_LISTED)
            .with_deeds(ledger.authored_by(who).iter().copied().filter(stays), LISTED);
        Self { undone: undone.newest(u32::MAX), kept: kept.newest(u32::MAX) }
    }
}

/// No revocation takes back a charter or a trustee's vote.
fn has_effect(ledger: &Ledger, roster: &Roster, entry: Entry) -> bool {
    let permission = ledger.get(entry);
    if permission.who().is_some() {
        return roster.stands(entry);
    }
    let is_adopted = |motion| roster.line().binary_search(&motion).is_ok();
    ledger.motion(entry).is_none_or(is_adopted)
        || roster.passed(entry)
        || roster.trustees().contains(&permission.author)
}
