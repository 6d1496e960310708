//! What a version says of hubs: which are listed, and by which edits a member comes to know that.

use std::{collections::BTreeSet, iter::once};

use super::{Dossier, View, catalogue::Subject};
use crate::{
    Edit, Key, Op, Role, Setting,
    graph::{Effect, Graph},
    rule::Entry,
};

impl<'a> View<'a> {
    /// The addresses of the hubs that admins have listed, in the same order on every replica.
    pub fn hubs(&self) -> impl Iterator<Item = &'a str> {
        self.settings().of_hubs().filter_map(|op| self.hub_of(op).filter(|it| it.1).map(|it| it.0))
    }

    /// The addresses of those that they have dropped.
    pub fn dropped_hubs(&self) -> impl Iterator<Item = &'a str> {
        self.settings().of_hubs().filter_map(|op| self.hub_of(op).filter(|it| !it.1).map(|it| it.0))
    }

    /// The addresses that no file of this version can leave out, since an earlier release signed them.
    pub fn exposed_hubs(&self) -> BTreeSet<&'a str> {
        let held = self.dossier.catalogue.admin_settings.iter().filter(|&&op| self.holds(op));
        let exposed = |&op: &Op| match setting_of(self.graph(), op)? {
            Setting::ExposedHub(address, _) | Setting::ExposedHubOnLink(_, address, _) => {
                Some(&**address)
            }
            _ => None,
        };
        held.filter_map(exposed).collect()
    }

    fn hub_of(&self, op: Op) -> Option<(&'a str, bool)> {
        setting_of(self.graph(), op)?.hub()
    }

    /// The edit that has last listed or dropped the hub with this address, unless all such are excluded.
    pub fn setting_of_hub(&self, address: &str) -> Option<Op> {
        self.settings().in_force(Subject::of(&Setting::Hub(address.into(), true)))
    }

    /// The edit that first listed it.
    pub fn first_setting_of_hub(&self, address: &str) -> Option<Op> {
        self.settings().earliest(Subject::of(&Setting::Hub(address.into(), true)))
    }

    /// Whether the link with which someone was let in agrees with an edit that lists or drops a hub,
    /// if the admin who let them in has said what the link names.
    pub fn link_agrees_with(&self, who: Key, setting: Op) -> Option<bool> {
        let (address, is_listed) = self.hub_of(setting)?;
        let agreement = Setting::HubOnLink(who, address.into(), is_listed);
        let (_, said) = self.in_force(Subject::of(&agreement))?;
        Some(
            matches!(said, Edit::Set { setting, .. } if setting.without_hub() == agreement.without_hub()),
        )
    }

    /// The admins who have listed the hub with this address.
    pub fn listers_of_hub(&self, address: &str) -> impl Iterator<Item = Key> {
        let all = self.settings().all_of(Subject::of(&Setting::Hub(address.into(), true)));
        all.map(|op| self.graph().author(op))
    }

    /// If removals have changed whether this hub `is_listed`, by excluding an edit or by bringing one back:
    /// the latest of the standing revocations, charters and votes that may have decided that. Until a member
    /// holds them all, they may go by another list. A revocation that has fallen decides nothing, and need not be held.
    pub fn reversals_of_hub(&self, address: &str, is_listed: bool) -> Vec<Op> {
        let (graph, ledger) = (self.graph(), self.ledger());
        let is_excluded = |&op: &Op| {
            self.hub_of(op) == Some((address, !is_listed))
                && self.holds(op)
                && !self.takes_effect(op)
        };
        let excluded = self.dossier.catalogue.admin_settings.iter().copied().filter(is_excluded);
        let revived = self.setting_of_hub(address).filter(|&op| self.survives_a_revocation(op));
        let authors = excluded.chain(revived).map(|op| graph.author(op));
        let with_votes =
            |motion| once(motion).chain(ledger.endorsements_of(motion).iter().copied());
        let removals = |who| ledger.revocations_of(who).iter().copied().flat_map(with_votes);
        // An edit falls with its author's appointment, and comes back with the fall of whoever backed their removal.
        let deciders =
            |who| self.appointments_of(who).chain(removals(who)).map(|it| ledger.get(it).author);
        let concerned = closure(authors, deciders);
        if concerned.is_empty() {
            return Vec::new();
        }
        let charters = self.roster().line().iter().copied().flat_map(with_votes);
        let stands = |it: &Entry| self.roster().stands(*it);
        let revocations = concerned.into_iter().flat_map(|who| ledger.revocations_of(who)).copied();
        let deciding =
            revocations.filter(stands).flat_map(with_votes).chain(charters).filter(stands);
        ledger.heads(deciding).into_iter().map(|it| graph.op_of(it)).collect()
    }

    /// The edits that list a hub which nobody has ever dropped, each with its address, as far as the permissions
    /// that came before someone's first grant gave them effect. The edits themselves may be later than that grant.
    pub fn listings_at_grant(&self, who: Key) -> Vec<(&'a str, Op)> {
        let (graph, ledger) = (self.graph(), self.ledger());
        let of_hub =
            |&op: &Op| self.hub_of(op).map(|(address, is_listed)| (address, op, is_listed));
        let edits = || self.dossier.catalogue.admin_settings.iter().filter_map(of_hub);
        let dropped = BTreeSet::from_iter(edits().filter(|it| !it.2).map(|it| it.0));
        let kept = edits().filter(|it| !dropped.contains(it.0));
        let mut listings = Vec::from_iter(kept.map(|(address, op, _)| (address, op)));
        let Some(seat) = ledger.seats_of(who).first().filter(|_| !listings.is_empty()) else {
            return Vec::new();
        };
        // Whether an edit takes effect depends on no other edit, so the rest of the history is not walked.
        let earlier = ledger.entries().filter(|&it| ledger.in_past(it, seat.grant));
        let version = earlier.map(|it| graph.op_of(it)).chain(listings.iter().map(|it| it.1));
        let then = self.dossier.at(graph.cut_of(version));
        listings.retain(|&(_, op)| then.takes_effect(op));
        listings
    }

    /// Whether a revocation that does not stand could have excluded this edit, or an appointment behind it.
    fn survives_a_revocation(&self, edit: Op) -> bool {
        let (graph, ledger) = (self.graph(), self.ledger());
        let fallen = |who| {
            ledger.revocations_of(who).iter().copied().filter(|&it| !self.roster().stands(it))
        };
        let author = graph.author(edit);
        let appointers = |who| self.appointments_of(who).map(|it| ledger.get(it).author);
        let is_disputed = |grant: Entry| {
            fallen(ledger.get(grant).author).any(|it| !ledger.keep_reaches(it, grant))
        };
        let is_unkept = |revocation| match graph.piece(graph.op_of(revocation)).effect() {
            Effect::Permission { kept_edits, .. } => {
                !graph.cut_of(kept_edits.iter().copied()).contains(graph, edit)
            }
            _ => false,
        };
        let mut behind = closure(once(author), appointers).into_iter();
        fallen(author).any(is_unkept)
            || behind.any(|who| self.appointments_of(who).any(is_disputed))
    }

    /// The grants that have made someone an admin. A founder's seat has none.
    fn appointments_of(&self, who: Key) -> impl Iterator<Item = Entry> {
        let seats = self.ledger().seats_of(who).iter().filter(|it| it.role == Role::Admin);
        seats.map(|it| it.grant).filter(|&it| self.ledger().is_grant(it))
    }
}

impl Dossier {
    /// Has every pack that is made from this copy leave out the addresses of hubs, as evidence must.
    pub fn withhold_hubs(&mut self) {
        self.graph.withholds_hubs = true;
    }

    /// Whether it was made from such packs, and so could not tell a member where the hubs are.
    pub fn lacks_hubs(&self) -> bool {
        let is_withheld =
            |&op: &Op| matches!(setting_of(self.graph(), op), Some(Setting::WithheldHub(_)));
        self.catalogue.admin_settings.iter().any(is_withheld)
    }
}

fn setting_of(graph: &Graph, op: Op) -> Option<&Setting> {
    match graph.piece(op).effect() {
        Effect::Edit(Edit::Set { setting, .. }) => Some(setting),
        _ => None,
    }
}

/// These people, and everyone to whom `next` leads from them.
fn closure<I: Iterator<Item = Key>>(
    first: impl Iterator<Item = Key>,
    next: impl Fn(Key) -> I,
) -> BTreeSet<Key> {
    let (mut found, mut waiting) = (BTreeSet::new(), Vec::from_iter(first));
    while let Some(who) = waiting.pop() {
        if found.insert(who) {
            waiting.extend(next(who));
        }
    }
    found
}
