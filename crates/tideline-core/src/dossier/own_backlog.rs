//! Which permission operations leave out their author's own recent work: "Honest links" in
//! `docs/FORMAT.md`.
//!
//! Word of a removal travels in a moment, but it cannot be applied without all that it links. If that
//! includes a long import which is only on its author's disk, and the disk is lost, its subject is left
//! neither in nor out. So a heavy backlog is left out wherever no verdict could come to depend on it.

use super::{Deed, Dossier};
use crate::{
    Key, Log, Role,
    graph::{Cut, Graph},
    limits,
    rule::Seat,
};

impl Dossier {
    /// Whether a deed must have all of its author's work in its past, however much there is.
    ///
    /// The grant of an admin must, since its past is what the new admin can never exclude. So must a
    /// revocation that its subject can contest: he is sent only its past, and his contest would keep
    /// no more of its author's work than that.
    pub(super) fn needs_own_work(&self, author: Key, deed: &Deed) -> bool {
        let (ledger, roster) = (self.graph.ledger(), self.roster());
        let best_rank = |who| {
            let seats = ledger.seats_of(who).iter();
            seats.filter(|seat| roster.can_revoke(ledger, seat)).map(|seat: &Seat| seat.rank).min()
        };
        match *deed {
            Deed::Grant(_, role) | Deed::WaivingGrant(_, role, _) => role == Role::Admin,
            Deed::Revoke(who, _) => {
                let outranks = |theirs| best_rank(author).is_some_and(|own| own < theirs);
                roster.trustees().contains(&who) || !best_rank(who).is_none_or(outranks)
            }
            Deed::Charter { .. } | Deed::Endorse(_) => false,
        }
    }
}

impl Graph {
    /// Whether the edits by `author` that are in `seen` and not in `linked` are too many to travel
    /// with a permission operation.
    pub(super) fn is_heavy_backlog(&self, author: Key, linked: &Cut, seen: &Cut) -> bool {
        let mut size = 0;
        self.branches_of(author, Log::Edits).iter().any(|&branch| {
            let seqs = linked.seqs(self, branch).end..seen.seqs(self, branch).end;
            !seqs.is_empty()
                && self.pieces_on(branch, seqs).any(|piece| {
                    size += piece.size();
                    size > limits::OWN_BACKLOG_SIZE
                })
        })
    }
}
