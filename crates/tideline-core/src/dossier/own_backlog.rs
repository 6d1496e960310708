//! Which permission operations leave out their author's own recent work: "Honest links" in
//! `docs/FORMAT.md`.
//!
//! Word of a removal travels in a moment, but it cannot be applied without all that it links. If that
//! includes a long import which is only on its author's disk, and the disk is lost, its subject is left
//! neither in nor out. So a heavy backlog is left out, of that operation and of any that it may follow.
//!
//! Only the **appointment** of another admin must link it, since an admin can exclude whatever is not in
//! the past of their grant. Its author's other operations are then signed beside that appointment, and
//! not after it, until a colleague holds it. The price is that a senior who contests such a removal may
//! not have been sent what it left out, and so excludes that until someone restores it.

use super::Deed;
use crate::{
    Action, Key, Log, Op, Role,
    graph::{Cut, Graph},
    limits,
    rule::{Entry, Ledger},
};

impl Deed {
    /// Whether it makes an admin of someone other than its `author`.
    pub(super) fn is_appointment(&self, author: Key) -> bool {
        matches!(*self, Self::Grant(who, Role::Admin) | Self::WaivingGrant(who, Role::Admin, _) if who != author)
    }
}

impl Graph {
    /// The `prev` and `basis` that a deed by `author` has instead of these, if these would bring an
    /// appointment with a heavy backlog that is not `shared`. The deed is to link edits that it has `seen`.
    pub(super) fn links_beside_appointments(
        &self,
        author: Key,
        deed: &Deed,
        (prev, basis): (Option<Op>, &[Op]),
        (seen, shared): (&Cut, &Cut),
    ) -> Option<(Option<Op>, Vec<Op>)> {
        let ledger = self.ledger();
        let heads = Vec::from_iter(basis.iter().chain(&prev).filter_map(|&op| self.entry_of(op)));
        let is_unsent = |&entry: &Entry| {
            ledger.is_appointment_by(entry, author) && !shared.contains(self, self.op_of(entry))
        };
        let may_be_waiting =
            heads.iter().any(is_unsent) && self.is_heavy_backlog(author, shared, seen);
        if deed.is_appointment(author) || !may_be_waiting {
            return None;
        }
        // Nobody has a complete copy without the first grant of a founder who was alone.
        let others = ledger.named().filter(|&who| who != author);
        let first = others.flat_map(|who| ledger.seats_of(who)).map(|seat| seat.grant).min();
        let history = ledger.history(heads);
        let (mut unsent, mut followed): (Vec<Entry>, Vec<Entry>) = ledger
            .entries()
            .filter(|entry| history.contains(entry.0))
            .partition(|entry| is_unsent(entry) && Some(*entry) > first);

        // The deed cannot do without one that it names, or that another operation in its past follows.
        let needed = ledger.history(followed.iter().copied());
        followed.extend(unsent.extract_if(.., |it| needed.contains(it.0)));
        let mut links = self.named_by(deed);
        links.extend(seen.tips(self).into_iter().filter(|&tip| self.author(tip) != author));
        let reached = self.reached_among(&links, unsent.iter().map(|&it| self.op_of(it)).collect());
        followed
            .extend(unsent.extract_if(.., |it| reached.binary_search(&self.op_of(*it)).is_ok()));

        let after = |&entry: &Entry| self.piece(self.op_of(entry)).after().iter().copied();
        let mut linked = self.cut_of(followed.iter().flat_map(after));
        linked.merge(shared);
        let is_heavy = |it| self.is_heavy_backlog(author, &linked, &self.cut_of(after(it)));
        followed.extend(&unsent[..unsent.iter().position(is_heavy)?]);

        let own = followed.iter().copied().filter(|&entry| ledger.get(entry).author == author);
        let last = prev.and_then(|op| self.entry_of(op)).filter(|it| followed.contains(it));
        let prev = last.or(own.max());
        let heads = ledger.heads(followed).into_iter().map(|entry| self.op_of(entry));
        Some((prev.map(|entry| self.op_of(entry)), self.fair_share(heads.collect())))
    }

    /// The operations that a deed must have in its past, whatever else it leaves out.
    fn named_by(&self, deed: &Deed) -> Vec<Op> {
        match deed {
            Deed::Grant(..) | Deed::WaivingGrant(..) => Vec::new(),
            Deed::Revoke(_, keep) => keep.clone(),
            Deed::Endorse(motion) => vec![*motion],
            Deed::Charter { trustees, upholds, drops, .. } => {
                let seats = trustees.iter().flat_map(|&who| self.ledger().seats_of(who));
                let grants = seats.map(|seat| self.op_of(seat.grant));
                grants.chain(upholds.iter().chain(drops).copied()).collect()
            }
        }
    }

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

impl Ledger {
    fn is_appointment_by(&self, entry: Entry, author: Key) -> bool {
        let permission = self.get(entry);
        permission.author == author
            && matches!(permission.action, Action::Grant { who, role: Role::Admin, .. } if who != author)
    }
}
