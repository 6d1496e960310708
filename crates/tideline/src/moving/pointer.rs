//! What a pointer says, and how the old dossier now differs from what was copied.

use serde::{Deserialize, Serialize};
use tideline_core::{
    Dossier, Edit, Op, Pointer, Setting, View,
    graph::{Effect, Piece},
};
use tideline_node::Peer;
use utoipa::ToSchema;

use crate::{Person, Work, permissions::consequences::by_author};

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
    /// The work that was copied, and has since been excluded here.
    pub withdrawn: Vec<Work>,
    /// The people whose removal or demotion here missed the move in the same way. An admin must
    /// repeat or waive it in the new dossier.
    pub missed_removals: Vec<Person>,
}

impl Moved {
    pub(crate) fn of(dossier: &Dossier, peer: &Peer) -> Option<Self> {
        let view = dossier.now();
        let Pointer { op, to, .. } = view.sound_pointer()?;
        let copied = copied(dossier, op);
        let Divergence { left_behind, withdrawn } = Divergence::between(&copied, &view);
        let members = copied.roster().members();
        let lowered =
            members.filter(|&(who, role)| view.permissions().roster.role(who) < Some(role));
        Some(Self {
            to: to.to_string(),
            by: Person::of(&view, view.graph().author(op)),
            is_joined: peer.has_complete_copy(to),
            left_behind,
            withdrawn,
            missed_removals: lowered.map(|(who, _)| Person::of(&view, who)).collect(),
        })
    }
}

/// The version of the old dossier that was copied for this pointer.
pub(super) fn copied(old: &Dossier, pointer: Op) -> View<'_> {
    old.at(old.graph().past(pointer))
}

/// The work that counts in only one of what was copied and the old dossier as it is now.
pub(super) struct Divergence {
    pub left_behind: Vec<Work>,
    pub withdrawn: Vec<Work>,
}

impl Divergence {
    pub fn between(copied: &View, now: &View) -> Self {
        let (mut left_behind, mut withdrawn) = (Vec::new(), Vec::new());
        for piece in now.edits_that_differ(copied).into_iter().filter(is_work) {
            let list = if now.counts(piece.first()) { &mut left_behind } else { &mut withdrawn };
            list.push((piece.branch(), piece.seqs()));
        }
        Self { left_behind: by_author(now, &left_behind), withdrawn: by_author(now, &withdrawn) }
    }
}

/// Whether operations are more than the records that moves and links themselves leave.
pub(super) fn is_work(piece: &Piece) -> bool {
    let Effect::Edit(Edit::Set { setting, .. }) = piece.effect() else { return true };
    !matches!(
        setting,
        Setting::MovedTo(_)
            | Setting::Transcribed(_)
            | Setting::Waived(..)
            | Setting::RemovalLost(..)
            | Setting::GivenUp(_)
            | Setting::HubOnLink(..)
            | Setting::ExposedHubOnLink(..)
    )
}
