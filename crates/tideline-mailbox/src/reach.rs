//! Whom the user's work reaches through one mailbox. Every statement that it is left at a hub comes
//! from here.

use std::{collections::BTreeSet, sync::LazyLock};

use tideline_core::{Key, Log, Op, graph::Cut, rule::Entry};
use tideline_sync::{Access, Disk, Replica};

use crate::{Mailbox, coverage::Recipient, mailbox::colleagues_in_use, wire::Serial};

/// What one hub does for the other members.
#[derive(Clone, Debug, Default)]
pub struct Reach {
    /// The operations that each of them holds or can collect there, if there is anyone else
    /// and the user's own copy is whole.
    pub left: Option<Cut>,
    /// Those who cannot collect all that counts, and why.
    pub unreached: Vec<(Key, Shortfall)>,
    /// What is known of the others.
    pub receipt: Receipt,
}

/// The facts on which it rests that work is left at a hub for some members.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Receipt {
    /// When the hub was last seen to hold it, in Unix seconds, unless it could not be heard since.
    pub held_at_s: Option<u32>,
    /// Those who have reported holding it all.
    pub holders: Vec<Key>,
    /// Those for whom it is sealed there, and who have been heard from at this hub.
    pub expected: Vec<Key>,
    /// Those for whom it is sealed there, and who have not since it began or lost its disk. They may use another.
    pub unseen: Vec<Key>,
    /// The colleagues whose copies stand in for some of the user's own work.
    pub stand_ins: BTreeSet<Key>,
}

impl Receipt {
    fn add(&mut self, key: Key, recipient: &Recipient, work: &Cut) {
        let Recipient { reported, stand_in, .. } = recipient;
        if reported.has_copy && reported.operations.covers(work) {
            return self.holders.push(key);
        }
        if recipient.is_seen() { &mut self.expected } else { &mut self.unseen }.push(key);
        self.stand_ins.extend(stand_in);
    }
}

/// Why a member cannot collect all that counts from a hub.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum Shortfall {
    /// It has not been posted.
    #[error("it has yet to be posted")]
    Unposted,
    /// The user's copy may lack a removal, and so sends nothing new.
    #[error(
        "this copy is damaged or was restored or has missed a removal, and sends nothing new for now"
    )]
    Withheld,
    /// Nobody has told them that their copy is whole, and the user's has blocks that it cannot apply.
    #[error("this copy is damaged, and cannot tell them that what it has left is whole")]
    Unvouched,
    /// The hub may have lost it since it was last heard.
    #[error("the hub has not been heard from lately")]
    Unconfirmed,
    /// It is posted, but nobody collects from someone whom they do not know for a member.
    #[error("they may not have heard that you are a member, until a colleague tells them")]
    UnknownPoster,
    /// They were let in before the hub was listed, and nothing shows that they have heard of it since.
    #[error(
        "they may not have heard of this hub, until they meet a colleague or join with a fresh ticket"
    )]
    UnknownHub,
    /// The user may have missed a change of hubs, and nobody who can speak for them has answered since.
    #[error(
        "you may have missed a change of hubs, and nothing shows yet that they still use this one; if that lasts, ask for a fresh ticket"
    )]
    Deserted,
    /// What only some members lack has used its part of the user's quota.
    #[error("you have left as many copies there as it takes from one person in a day")]
    Rationed,
    /// The hub has lost it several times running.
    #[error("the hub keeps losing it, so it will be posted again after a pause")]
    Paused,
    /// The hub has lost its disk, and a removal may be waiting at another that is silent.
    #[error(
        "this hub has lost its parcels, and a removal may be waiting at another that does not answer; your work waits for that hub or for the admins, but at most an hour"
    )]
    Wiped,
    /// The hub's room for notices from this network is full.
    #[error("the hub has no room to keep your change of permissions safe from being pushed out")]
    Exposed,
}

impl Mailbox {
    /// The operations that every other member holds or can collect here, as of the last visit, if they all
    /// know of this hub.
    pub fn left<D: Disk>(&self, replica: &Replica<D>) -> Option<Cut> {
        self.reach(replica, true, |_| true).left
    }

    /// Whom the work reaches. Only a member's own word counts, unless the last visit `is_current` and
    /// they `will_come` to this hub.
    pub fn reach<D: Disk>(
        &self,
        replica: &Replica<D>,
        is_current: bool,
        will_come: impl Fn(Key) -> bool,
    ) -> Reach {
        let (mut reach, withdrawn) = (Reach::default(), self.last_withdrawn(replica));
        reach.receipt.held_at_s = Some(self.visited_at_s).filter(|&it| it > 0);
        // Half a first copy cannot tell who the members are, or check what labels say of the rest.
        for key in self.addressees(replica).filter(|_| replica.is_complete()) {
            let doubt = match is_current {
                true if self.gap.doubts(key) => Some(Shortfall::Deserted),
                true => (!will_come(key)).then_some(Shortfall::UnknownHub),
                false => Some(Shortfall::Unconfirmed),
            };
            let (usable, why) = self.usable_by(replica, key, doubt, withdrawn);
            if !usable.covers(replica.essentials()) {
                reach.unreached.push((key, why));
            } else if let Some(recipient) = self.coverage.recipients.get(&key) {
                reach.receipt.add(key, recipient, replica.essentials());
            }
            reach.left.get_or_insert_with(|| usable.clone()).intersect(usable);
        }
        reach
    }

    /// The colleagues who have not been heard from here since the hub lost its disk, if it has.
    pub fn unheard_since_wipe<D: Disk>(&self, replica: &Replica<D>) -> Vec<Key> {
        let is_seen = |key: &Key| self.coverage.recipients.get(key).is_some_and(Recipient::is_seen);
        colleagues_in_use(replica).filter(|key| self.was_wiped && !is_seen(key)).collect()
    }

    /// Whether a member who comes here has an operation afterwards. Unless the last visit `is_current`,
    /// only their own word counts.
    pub fn brings<D: Disk>(
        &self,
        replica: &Replica<D>,
        who: Key,
        op: Op,
        is_current: bool,
    ) -> bool {
        let doubt = (!is_current).then_some(Shortfall::Unconfirmed);
        let withdrawn = if is_current { self.last_withdrawn(replica) } else { 0 };
        self.usable_by(replica, who, doubt, withdrawn).0.contains(replica.dossier().graph(), op)
    }

    fn last_withdrawn<D: Disk>(&self, replica: &Replica<D>) -> Serial {
        self.coverage.last_from_former_member(|key| replica.access(key) == Access::Member)
    }

    /// What a member holds or can collect, and why that is no more. If there is a `doubt` that they can
    /// collect anything, it is what they hold.
    fn usable_by<D: Disk>(
        &self,
        replica: &Replica<D>,
        key: Key,
        doubt: Option<Shortfall>,
        withdrawn: Serial,
    ) -> (&Cut, Shortfall) {
        static STRANGER: LazyLock<Recipient> = LazyLock::new(Recipient::default);
        let recipient = self.coverage.recipients.get(&key).unwrap_or(&STRANGER);
        let (holding, why) = match doubt {
            Some(why) => (&recipient.reported, why),
            _ if recipient.reported_at < withdrawn => (&recipient.reported, Shortfall::Unposted),
            _ if recipient.reported_at < self.exposed => (&recipient.reported, Shortfall::Exposed),
            _ if replica.sendable().is_some() => (&recipient.reachable, Shortfall::Withheld),
            _ if !replica.can_vouch() && !recipient.addressed.has_copy => {
                (&recipient.reachable, Shortfall::Unvouched)
            }
            _ if recipient.addressed.operations.covers(replica.essentials())
                && !knows_user(replica, key, recipient) =>
            {
                (&recipient.reachable, Shortfall::UnknownPoster)
            }
            _ => (&recipient.reachable, self.held_back.unwrap_or(Shortfall::Unposted)),
        };
        // Someone with no copy can use nothing until they are told that theirs is whole.
        let usable = if holding.has_copy { holding } else { &STRANGER.reported };
        (&usable.operations, why)
    }
}

/// Whether someone is sure to ask the hub for the user's parcels at their next visit. They are if
/// they have shown that they know of a grant to the user, or can collect it from someone else.
pub(crate) fn knows_user<D: Disk>(replica: &Replica<D>, who: Key, recipient: &Recipient) -> bool {
    let permissions = replica.dossier().permissions();
    let (graph, ledger) = (permissions.graph, permissions.ledger);
    let grants = || ledger.seats_of(replica.owner()).iter().map(|seat| seat.grant);
    let is_reachable = |grant| {
        let op = permissions.op_of(grant);
        op.is_some_and(|op| recipient.reachable.operations.contains(graph, op))
    };
    let follows_a_grant =
        |seen: Entry| grants().any(|grant| grant == seen || ledger.in_past(grant, seen));
    // Nobody joins without their first grant, but they may not have heard of a later one.
    let own_grant = ledger.seats_of(who).first().map(|seat| seat.grant);
    let last_edit = graph.branches_of(who, Log::Edits).last().map(|&id| graph.branch(id).tip());
    let seen_by_edit = last_edit.into_iter().flat_map(|edit| graph.last_after(edit));
    let mut seen = (own_grant.into_iter().chain(ledger.authored_by(who).last().copied()))
        .chain(seen_by_edit.filter_map(|&op| graph.entry_of(op)));
    recipient.has_addressed_user || grants().any(is_reachable) || seen.any(follows_a_grant)
}
