//! Which members know of a hub. Nobody collects from a hub of which they have not heard.
//!
//! A member knows of a hub if they are seen to hold the edit that listed it, or were first let in by
//! someone who held it, and whose ticket named the hub. A link may be older than the list, and then the
//! admin who approves it records what it names. A member also comes to know of a hub if they can collect
//! that edit at another hub which they know.
//!
//! If removals have been fought over whoever listed or dropped a hub, a member must also hold those that settle it.
//! That is not asked of someone who has never been to a hub. She starts from the hubs of her ticket whatever her copy says,
//! and reports at each before she leaves it.

use std::collections::BTreeMap;

use tideline_core::{
    Key, Log, Op, View,
    graph::{Cut, Graph},
};
use tideline_mailbox::Mailbox;
use tideline_net::Hub;
use tideline_sync::Replica;

use super::disk::LogDisk;
use crate::limits;

/// The operations that tell of one hub.
#[derive(Clone)]
pub(super) struct Listing {
    listed_by: Op,
    /// The revocations and votes that have brought it back. They may be concurrent, so none stands for the rest.
    restored_by: Vec<Op>,
    dropped_by: Option<Op>,
}

impl Listing {
    /// That of a hub which a dossier lists, or has dropped.
    pub fn of(view: &View, hub: &Hub) -> Option<Self> {
        if let Some(address) = view.hubs().find(|it| is_address_of(it, hub)) {
            let restored_by = view.reversals_of_hub(address, true);
            return Some(Self {
                listed_by: view.setting_of_hub(address)?,
                restored_by,
                dropped_by: None,
            });
        }
        let address = hub.to_string();
        let listed_by = view.first_setting_of_hub(&address)?;
        Some(Self { listed_by, restored_by: Vec::new(), dropped_by: view.setting_of_hub(&address) })
    }

    /// What someone must hold in order to go by it.
    pub fn operations(&self) -> impl Iterator<Item = Op> {
        self.restored_by.iter().copied().chain([self.listed_by])
    }

    /// Whether it is the work of this person, and of no dispute.
    pub fn is_by(&self, graph: &Graph, who: Key) -> bool {
        self.restored_by.is_empty() && graph.author(self.listed_by) == who
    }

    /// Whether colleagues can tell that the user goes by it, though she does not report. A search of the history
    /// stops at a limit which differs between copies, so that is not relied on for the late operations of a dispute.
    pub fn needs_no_report(&self, replica: &Replica<LogDisk>) -> bool {
        self.restored_by.is_empty() && is_shown_by_history(replica, replica.owner(), self.listed_by)
    }
}

fn is_address_of(address: &str, hub: &Hub) -> bool {
    address.parse().is_ok_and(|it: Hub| it == *hub)
}

/// One of the hubs that this laptop visits for a dossier.
pub(super) struct VisitedHub<'a> {
    pub key: Key,
    pub hub: &'a Hub,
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
        let Some(listing) = &hub.listing else { return false };
        let is_told_at = |other: &VisitedHub, op| {
            other.key != hub.key
                && other.listing.as_ref().is_some_and(|listing| self.uses(who, listing))
                && other.mailbox.brings(self.replica, who, op, other.is_current)
        };
        let will_hear =
            |op| self.has_heard(who, op) || self.hubs.iter().any(|it| is_told_at(it, op));
        listing.operations().all(will_hear)
            || !listing.restored_by.is_empty() && self.goes_by_ticket(who, hub.hub)
    }

    /// Whether someone has never been heard from at a hub, and will come to this one when she does.
    fn goes_by_ticket(&self, who: Key, hub: &Hub) -> bool {
        !self.held_by_connected.contains_key(&who)
            && !self.hubs.iter().any(|it| it.mailbox.has_heard_from(who))
            && hubs_on_ticket(self.replica, who).iter().any(|it| is_address_of(it, hub))
    }

    fn uses(&self, who: Key, listing: &Listing) -> bool {
        listing.operations().all(|op| self.has_heard(who, op))
            && listing.dropped_by.is_none_or(|op| !self.has_heard(who, op))
    }

    fn has_heard(&self, who: Key, setting: Op) -> bool {
        let graph = self.replica.dossier().graph();
        self.held_by_connected.get(&who).is_some_and(|held| held.contains(graph, setting))
            || self.hubs.iter().any(|hub| hub.mailbox.brings(self.replica, who, setting, false))
            || is_shown_by_history(self.replica, who, setting)
    }
}

/// Whether someone has signed nothing in the dossier.
pub(super) fn is_guest(graph: &Graph, who: Key) -> bool {
    [Log::Edits, Log::Permissions].into_iter().all(|log| graph.branches_of(who, log).is_empty())
}

/// The addresses on the ticket of someone's first grant, but for hubs that any admin has dropped.
pub(super) fn hubs_on_ticket(replica: &Replica<LogDisk>, who: Key) -> Vec<&str> {
    let listings = replica.dossier().now().listings_at_grant(who).into_iter();
    let known = listings.filter(|&(_, op)| is_told_by_ticket(replica, who, op));
    known.map(|(address, _)| address).take(limits::HUBS).collect()
}

/// Whether the dossier itself shows that a member has heard of a setting, since their ticket told of it, or
/// something that they have signed comes after it.
fn is_shown_by_history(replica: &Replica<LogDisk>, who: Key, setting: Op) -> bool {
    let graph = replica.dossier().graph();
    // Forks arrive in any order, and every copy must judge alike, so all of a log's are searched or none.
    let logs = [Log::Edits, Log::Permissions].map(|log| graph.branches_of(who, log)).into_iter();
    let mut branches = logs.filter(|it| it.len() <= limits::LISTING_SEARCH_FORKS).flatten();
    is_told_by_ticket(replica, who, setting)
        || branches.any(|&id| follows(graph, graph.branch(id).tip(), setting))
}

/// Whether the link or ticket of someone's first grant told of a setting.
fn is_told_by_ticket(replica: &Replica<LogDisk>, who: Key, setting: Op) -> bool {
    let permissions = replica.dossier().permissions();
    let seat = permissions.ledger.seats_of(who).first();
    let grant = seat.and_then(|seat| permissions.op_of(seat.grant));
    let by_link = replica.dossier().now().link_agrees_with(who, setting);
    by_link.unwrap_or_else(|| grant.is_some_and(|op| follows(permissions.graph, op, setting)))
}

/// Whether the author of `op` held a setting. A grant may leave its author's own recent edits out of its past.
fn follows(graph: &Graph, op: Op, setting: Op) -> bool {
    op >= setting && graph.author(op) == graph.author(setting)
        || graph.is_found_in_past(setting, op, limits::LISTING_SEARCH_PIECES)
}
