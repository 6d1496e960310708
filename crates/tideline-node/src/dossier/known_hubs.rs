//! Which members know of a hub. Nobody collects from a hub of which they have not heard.
//!
//! A member knows of a hub if they are seen to hold the edit that listed it, or were first let in by
//! someone who held it, and whose ticket named the hub. A link may be older than the list, and then the
//! admin who approves it records what it names. A member also comes to know of a hub if they can collect
//! that edit at another hub which they know.

use std::collections::BTreeMap;

use tideline_core::{Key, Log, Op, View, graph::Cut};
use tideline_mailbox::Mailbox;
use tideline_net::Hub;
use tideline_sync::Replica;

use super::disk::LogDisk;
use crate::limits;

/// The edits that tell of one hub.
#[derive(Clone, Copy)]
pub(super) struct Listing {
    /// The edit that lists it, or the latest of the revocations and votes that have brought it back.
    pub listed_by: Op,
    dropped_by: Option<Op>,
}

impl Listing {
    /// That of a hub which a dossier lists, or has dropped.
    pub fn of(view: &View, hub: &Hub) -> Option<Self> {
        if let Some(address) = view.hubs().find(|it| it.parse().is_ok_and(|it: Hub| it == *hub)) {
            let reversals = view.reversals_of_hub(address, true);
            let listed_by = reversals.into_iter().chain(view.setting_of_hub(address)).max()?;
            return Some(Self { listed_by, dropped_by: None });
        }
        let address = hub.to_string();
        let listed_by = view.first_setting_of_hub(&address)?;
        Some(Self { listed_by, dropped_by: view.setting_of_hub(&address) })
    }
}

/// One of the hubs that this laptop visits for a dossier.
pub(super) struct VisitedHub<'a> {
    pub key: Key,
    pub listing: Option<Listing>,
    pub mailbox: &'a Mailbox,
    /// Whether what the last visit found there can still be believed.
    pub is_current: bool,
}

/// All the evidence of what the other members have heard.
pub(super) struct KnownHubs<'a> {
    replica: &'a Replica<LogDisk>,
    hubs: &'a [VisitedHub<'a>],
    held_by_connected: BTreeMap<Key, &'a Cut>,
}

impl<'a> KnownHubs<'a> {
    pub fn new(replica: &'a Replica<LogDisk>, hubs: &'a [VisitedHub<'a>]) -> Self {
        Self { replica, hubs, held_by_connected: replica.holdings().collect() }
    }

    /// Whether a member knows of a listed hub, or will after their next visit to another.
    pub fn will_find(&self, who: Key, hub: &VisitedHub) -> bool {
        let Some(Listing { listed_by, .. }) = hub.listing else { return false };
        let is_told_at = |other: &VisitedHub| {
            other.key != hub.key
                && other.listing.is_some_and(|listing| self.uses(who, listing))
                && other.mailbox.brings(self.replica, who, listed_by, other.is_current)
        };
        self.has_heard(who, listed_by) || self.hubs.iter().any(is_told_at)
    }

    fn uses(&self, who: Key, Listing { listed_by, dropped_by }: Listing) -> bool {
        self.has_heard(who, listed_by) && dropped_by.is_none_or(|op| !self.has_heard(who, op))
    }

    fn has_heard(&self, who: Key, setting: Op) -> bool {
        let graph = self.replica.dossier().graph();
        self.held_by_connected.get(&who).is_some_and(|held| held.contains(graph, setting))
            || self.hubs.iter().any(|hub| hub.mailbox.brings(self.replica, who, setting, false))
            || is_shown_by_history(self.replica, who, setting)
    }
}

/// Whether the dossier itself shows that a member has heard of a setting, since something that they
/// have signed comes after it, or the link or ticket of their first grant told of it.
pub(super) fn is_shown_by_history(replica: &Replica<LogDisk>, who: Key, setting: Op) -> bool {
    let permissions = replica.dossier().permissions();
    let graph = permissions.graph;
    let seat = permissions.ledger.seats_of(who).first();
    let grant = seat.and_then(|seat| permissions.op_of(seat.grant));
    let tip = |log| graph.branches_of(who, log).last().map(|&id| graph.branch(id).tip());
    // A grant may leave its author's own recent edits out of its past.
    let is_later_by_same = |op: Op| op >= setting && graph.author(op) == graph.author(setting);
    let follows = |op| {
        is_later_by_same(op) || graph.is_found_in_past(setting, op, limits::LISTING_SEARCH_PIECES)
    };
    let by_link = replica.dossier().now().link_agrees_with(who, setting);
    by_link.unwrap_or_else(|| grant.is_some_and(follows))
        || [Log::Edits, Log::Permissions].into_iter().filter_map(tip).any(follows)
}
