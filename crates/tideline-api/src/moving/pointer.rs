//! The edit that points the members at a new dossier.
//!
//! Its past is exactly what was copied. So every peer can tell which work was left behind, even work
//! that was written offline days before the move and arrives days after it.

use serde::{Deserialize, Serialize};
use tideline_core::{
    Dossier, Edit, Log, OpId, Role, Setting, View,
    graph::{Effect, Name, Piece},
    rule::Roster,
};
use tideline_node::Peer;
use utoipa::ToSchema;

use crate::{Person, Problem, Work, permissions::consequences::by_author, service::Desk};

/// Where a dossier's work has moved to.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Moved {
    /// The id of the new dossier.
    pub to: String,
    /// The admin who says so. Following means trusting them.
    pub by: Person,
    /// Whether this peer has a complete copy of the new dossier.
    pub is_joined: bool,
    /// The work here that was not copied, since it was written later or had not reached the mover.
    pub left_behind: Vec<Work>,
    /// The people whose removal or demotion here missed the move in the same way. It has no effect in
    /// the new dossier, so an admin must repeat it there.
    pub missed_removals: Vec<Person>,
}

impl Moved {
    pub(crate) fn of(view: &View, peer: &Peer) -> Option<Self> {
        let (graph, (pointer, to)) = (view.graph(), view.moved_to()?);
        let copied = graph.history([pointer]);
        let logs = graph.branches().filter(|(_, branch)| branch.log == Log::Edits);
        let pieces = logs.flat_map(|(branch, _)| {
            let copied_to = copied.end(branch);
            let counted = view.counted(branch).filter(move |seqs| seqs.end > copied_to);
            counted
                .flat_map(move |seqs| graph.pieces_on(branch, seqs.start.max(copied_to)..seqs.end))
        });
        let is_work = |piece: &Piece| {
            !matches!(piece.effect(), Effect::Edit(Edit::Set { setting: Setting::MovedTo(_), .. }))
        };
        let edits = Vec::from_iter(pieces.filter(is_work).map(|it| (it.branch(), it.seqs())));
        let then =
            Roster::decide_among(view.ledger(), &|it| copied.contains(graph, graph.op_of(it)));
        let lowered = then.members().filter(|&(who, role)| view.roster().role(who) < Some(role));
        Some(Self {
            to: to.to_string(),
            by: Person::of(view, graph.author(pointer)),
            is_joined: peer.has_complete_copy(to),
            left_behind: by_author(view, &edits),
            missed_removals: lowered.map(|(who, _)| Person::of(view, who)).collect(),
        })
    }
}

/// A pointer that is yet to be signed.
pub(super) struct Pointer {
    /// The last edits that were copied. They are named, as handles do not outlast a reload.
    copied: Vec<Name>,
}

impl Pointer {
    pub fn of(copy: &Dossier) -> Self {
        let (view, graph) = (copy.now(), copy.graph());
        let tips = view.essentials().tips(graph).into_iter();
        let edits = tips.filter(|&tip| graph.entry_of(tip).is_none());
        Self { copied: edits.map(|tip| graph.name(tip)).collect() }
    }

    pub fn sign(self, desk: &mut Desk, to: OpId) -> Result<(), Problem> {
        desk.require(Role::Admin)?;
        let graph = desk.dossier().graph();
        let copied = self.copied.iter().filter_map(|name| graph.locate(name)).collect();
        let edit = desk.dossier().now().set(Setting::MovedTo(Some(to)));
        desk.sign(|author| {
            author.put_after(copied);
            author.edit(&edit).map(drop)
        })
    }
}
