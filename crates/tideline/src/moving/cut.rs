//! The exact version that a move copies, and the signing of a pointer whose past is just that.
//!
//! So every peer can tell what was left behind, even work that was written offline days before the
//! move and arrives days after it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tideline_core::{Dossier, Edit, Key, Op, OpId, Setting};

use crate::{Problem, lookup, service::Desk, spell};

/// A version of a dossier. Its operations are named, as handles do not outlast a reload.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct CopiedCut {
    /// The last operation that matters on each branch.
    tips: Vec<String>,
    /// The last operation on each of the mover's own branches.
    own_tips: BTreeSet<String>,
    /// The setting of the pointer that was in force.
    replaces: Option<String>,
}

impl CopiedCut {
    /// That of `copy`, which is the dossier as it is `now` or an earlier version of it.
    pub fn of(copy: &Dossier, now: &Dossier, me: Key) -> Self {
        let (view, graph) = (copy.now(), copy.graph());
        let name = |op: Op| spell(&graph.name(op));
        let replaces = match view.set(Setting::MovedTo(None)) {
            Edit::Set { replaces, .. } => replaces.map(name),
            _ => None,
        };
        let tips = view.essentials().tips(graph).into_iter().map(name).collect();
        Self { tips, own_tips: own_tips(now, me), replaces }
    }

    /// Whether the mover has signed nothing since. A pointer follows its author's last edit, so it
    /// could not leave their later work out of its past. What other people have signed is no obstacle.
    pub fn is_current(&self, now: &Dossier, me: Key) -> bool {
        self.own_tips == own_tips(now, me)
    }

    /// Signs the pointer. If the mover has been removed meanwhile it is excluded, and says so to
    /// whoever gets it; but that must not stop the move, which may be an escape from the remover.
    pub fn point(&self, desk: &mut Desk, to: OpId) -> Result<(), Problem> {
        let graph = desk.dossier().graph();
        let locate = |name: &String| graph.locate(&lookup::name(name).ok()?);
        let copied = self.tips.iter().filter_map(locate).collect();
        let replaces = self.replaces.as_ref().and_then(locate);
        desk.sign(|author| {
            author.put_only_after(copied);
            author.edit(&Edit::Set { setting: Setting::MovedTo(Some(to)), replaces }).map(drop)
        })
    }
}

fn own_tips(dossier: &Dossier, me: Key) -> BTreeSet<String> {
    let graph = dossier.graph();
    let tips = graph.whole().tips(graph).into_iter().filter(|&tip| graph.author(tip) == me);
    tips.map(|tip| spell(&graph.name(tip))).collect()
}
