//! What a version says of hubs: which are listed, and by which edits a member comes to know that.

use std::iter::successors;

use super::{View, catalogue::Subject};
use crate::{Edit, Key, Op, Role, Setting, graph::Effect, rule::Entry};

impl<'a> View<'a> {
    /// The addresses of the hubs that admins have listed, in the same order on every replica.
    pub fn hubs(&self) -> impl Iterator<Item = &'a str> {
        self.settings().of_hubs().filter_map(|op| match self.graph().piece(op).effect() {
            Effect::Edit(Edit::Set { setting: Setting::Hub(address, true), .. }) => {
                Some(&**address)
            }
            _ => None,
        })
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
        let Effect::Edit(Edit::Set { setting: Setting::Hub(address, is_listed), .. }) =
            self.graph().piece(setting).effect()
        else {
            return None;
        };
        let agreement = Setting::HubOnLink(who, address.clone(), *is_listed);
        let (_, said) = self.in_force(Subject::of(&agreement))?;
        Some(matches!(said, Edit::Set { setting, .. } if *setting == agreement))
    }

    /// The admins who have listed the hub with this address.
    pub fn listers_of_hub(&self, address: &str) -> impl Iterator<Item = Key> {
        let all = self.settings().all_of(Subject::of(&Setting::Hub(address.into(), true)));
        all.map(|op| self.graph().author(op))
    }

    /// The revocation that has excluded an admin's edit which set this hub to `is_listed`, if one has.
    /// Until a member holds that revocation, they may go by the edit.
    pub fn undoing_of_hub(&self, address: &str, is_listed: bool) -> Option<Op> {
        let (graph, ledger) = (self.graph(), self.ledger());
        let undone = Setting::Hub(address.into(), is_listed);
        let is_undone = |&&op: &&Op| {
            matches!(graph.piece(op).effect(), Effect::Edit(Edit::Set { setting, .. }) if *setting == undone)
                && self.holds(op)
                && !self.takes_effect(op)
        };
        let edit = *self.dossier.catalogue.admin_settings.iter().rfind(is_undone)?;
        // Its author may have fallen with whoever appointed them. Each step leads to an earlier grant.
        let appointer = |&(who, before): &(Key, Entry)| {
            let seat = ledger.seats_of(who).iter().find(|it| it.role == Role::Admin)?;
            (seat.grant < before).then(|| (ledger.get(seat.grant).author, seat.grant))
        };
        successors(Some((graph.author(edit), Entry(u32::MAX))), appointer).find_map(|(who, _)| {
            let latest = ledger.revocations_of(who).iter().rfind(|&&it| self.roster().stands(it));
            latest.map(|&it| graph.op_of(it))
        })
    }
}
