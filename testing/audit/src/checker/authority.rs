//! The brief's own sentence, checked on the verdicts that peers gave and not on the model's: an edit
//! counts only if its author held permission in its past, and no revocation of them is concurrent.

use std::collections::HashSet;

use tideline_model::{
    graph::Graph,
    scenario::{Act, Operation, Role},
};

use super::{Verdict, evidence::Evidence};
use crate::record::short;

pub fn check(evidence: &Evidence, graph: &Graph) -> Verdict {
    let mut verdict = Verdict::default();
    let precedes = |earlier: &Operation, later: &Operation| {
        graph.past(graph.index(&later.id)).contains(&graph.index(&earlier.id))
    };
    let mut was_an_author_revoked = false;
    for &(entry, reading) in &evidence.readings {
        if let Some(malformed) = evidence.log(reading).find(|it| graph.find(&it.id).is_none()) {
            verdict.require(false, || format!("{} accepted {malformed:?}", evidence.who(entry)));
            continue;
        }
        let excluded: HashSet<_> = reading.excluded.iter().map(String::as_str).collect();
        let effective = evidence.log(reading).filter(|it| !excluded.contains(short(&it.id)));
        let (edits, deeds): (Vec<_>, Vec<_>) = effective.partition(|it| it.act == Act::Edit);
        let mut all_edits = evidence.log(reading).filter(|it| it.act == Act::Edit);
        was_an_author_revoked = was_an_author_revoked
            || all_edits.any(|edit| {
                deeds
                    .iter()
                    .any(|it| revokes(it, &edit.by) && !precedes(edit, it) && !precedes(it, edit))
            });
        let unauthorized = edits.iter().find(|edit| {
            let is_permitted = deeds.iter().any(|it| permits(it, &edit.by) && precedes(it, edit));
            let mut revocations = deeds.iter().filter(|deed| revokes(deed, &edit.by));
            !is_permitted || revocations.any(|it| !precedes(it, edit) && !precedes(edit, it))
        });
        verdict.require(unauthorized.is_none(), || {
            format!("{} counts {unauthorized:?}", evidence.who(entry))
        });
    }
    verdict.needs(
        "an edit concurrent with a standing revocation of its author",
        was_an_author_revoked,
    );
    verdict
}

fn permits(deed: &Operation, author: &str) -> bool {
    match &deed.act {
        Act::Create(founding) => founding.admins.iter().any(|admin| admin == author),
        Act::Grant { who, role, .. } => who == author && *role >= Role::Editor,
        _ => false,
    }
}

pub fn revokes(deed: &Operation, person: &str) -> bool {
    matches!(&deed.act, Act::Revoke { who, .. } if who == person)
}
