//! How things stand with a dossier's hubs and, when no colleague is connected, why not.

use serde::{Deserialize, Serialize};
use tideline_core::{Key, View};
use tideline_node::{Deposit, Hub, HubState, MailError, Peer};
use utoipa::ToSchema;

use crate::{Person, count, deposits, other_programs};

/// What to do about a proxy that fails.
pub(crate) const PROXY_HINT: &str =
    "correct that setting, or exempt the hub in NO_PROXY, and start Tideline again";

/// One of a dossier's hubs.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct HubStatus {
    /// Where it is.
    pub place: String,
    /// The key that it proves, which its address begins with. A plain relay has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<String>,
    /// Whether another listed hub answers in its place, as when it has been rebuilt.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_replaced: bool,
    /// Whether this peer is connected to it now.
    pub connected: bool,
    /// Why it cannot be reached, why its mailbox could not be used, or what may have been missed there.
    pub problem: Option<String>,
    /// The system's own words for why it cannot be reached, for whoever runs it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub detail: Option<String>,
    /// Whether this peer has looked there, and taken all that colleagues had left.
    pub is_collected: bool,
    /// How many of the operations that count are not yet there for every other member to collect.
    /// Nothing is said of a plain relay, or of a dossier with nobody else in it.
    pub unposted: Option<usize>,
    /// Who cannot collect those, and why.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shortfall: Option<String>,
    /// When this hub was last seen to hold what is left there, in Unix seconds.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub held_at: Option<u32>,
    /// The members who have reported there that they hold all that counts.
    #[serde(default)]
    pub holders: Vec<Person>,
    /// Those for whom it is sealed there, and who have not been heard from at this hub. They may be using another.
    #[serde(default)]
    pub unseen: Vec<Person>,
    /// The colleagues whose copies stand in there for some of the user's own work, as after a loss or for a newcomer.
    #[serde(default)]
    pub stand_ins: Vec<Person>,
    /// Who holds it, for whom it is sealed, and in whose copy, in a few sentences.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub receipt: Option<String>,
}

/// Why no colleague is connected.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Isolation {
    /// The cause, for programs.
    pub cause: IsolationCause,
    /// The cause, in a sentence.
    pub message: String,
    /// What to do about it, in a sentence.
    pub hint: String,
}

/// The first reason that applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum IsolationCause {
    /// No peer is running on this home.
    NotRunning,
    /// The dossier has no other member.
    Alone,
    /// The peer dials only when told to.
    Manual,
    /// The computer has no address on any network.
    NoNetwork,
    /// There is no hub, so colleagues behind other routers cannot be reached.
    NoHub,
    /// No hub has answered or failed yet.
    Connecting,
    /// Every hub has failed.
    HubsUnreachable,
    /// A colleague is connected to a hub, but not yet to this peer.
    ColleagueAtHub,
    /// The only colleagues at a hub have programs of another protocol.
    OtherVersions,
    /// A hub answers, and no colleague is connected to it.
    NobodyOnline,
}

/// The network as one dossier sees it.
pub(crate) struct Reachability<'a> {
    pub peer: &'a Peer,
    pub view: &'a View<'a>,
    pub deposits: &'a [Deposit],
    pub is_online: bool,
}

impl Reachability<'_> {
    /// The listed hubs.
    pub fn hubs(&self) -> Vec<HubStatus> {
        self.listed().iter().map(|hub| self.hub(hub)).collect()
    }

    fn listed(&self) -> Vec<Hub> {
        self.view.hubs().filter_map(|it| it.parse().ok()).take(tideline_node::HUBS).collect()
    }

    fn hub(&self, hub: &Hub) -> HubStatus {
        let state = self.peer.hubs().into_iter().find(|(it, _)| it == hub).map(|(_, state)| state);
        let deposit = self.deposits.iter().find(|it| it.hub == *hub);
        let visit = self.peer.last_visit(self.view.graph().ledger().dossier(), hub);
        let proxy = self.peer.proxy_trouble(hub);
        let is_successor = |(other, state): &(Hub, HubState)| {
            *state == HubState::Connected
                && other.key() != hub.key()
                && other.place() == hub.place()
        };
        let is_replaced =
            state != Some(HubState::Connected) && self.hubs_in_use().iter().any(is_successor);
        let problem = match (&state, visit.and_then(|it| it.failure)) {
            _ if proxy.is_some() => proxy.map(|it| format!("{it}; {PROXY_HINT}")),
            _ if is_replaced => Some("another hub now answers in its place, so an admin should remove this one".into()),
            (Some(HubState::Unreachable(_)), _) => Some(
                "it cannot be reached, so work waits until it is back or a colleague is connected. \
                 If other sites work from here, tell whoever runs it"
                    .into(),
            ),
            (_, Some(why @ MailError::OtherVersion(age))) => Some(format!(
                "work cannot be exchanged there, because {why}; {}",
                other_programs::hint(age)
            )),
            (_, Some(why)) => Some(format!("work cannot be exchanged there, because {why}")),
            _ => deposit.and_then(deposits::lack).map(String::from),
        };
        let left = deposit.and_then(|it| it.left.as_ref());
        let unposted =
            left.map(|left| self.view.essentials().count_beyond(self.view.graph(), left));
        let receipt = deposit.map(|it| it.receipt.clone()).unwrap_or_default();
        let person = |&key: &Key| Person::of(self.view, key);
        HubStatus {
            held_at: receipt.held_at_s,
            holders: receipt.holders.iter().map(person).collect(),
            unseen: receipt.unseen.iter().map(person).collect(),
            stand_ins: receipt.stand_ins.iter().map(person).collect(),
            receipt: deposits::receipt(self.view, &receipt),
            place: hub.place(),
            key: hub.key().map(|it| Key(it).to_string()),
            is_replaced,
            connected: state == Some(HubState::Connected),
            is_collected: state == Some(HubState::Connected)
                && visit.is_some()
                && problem.is_none(),
            problem,
            detail: if let Some(HubState::Unreachable(why)) = state { Some(why) } else { None },
            unposted,
            shortfall: deposit.and_then(|it| deposits::shortfall(self.view, it)),
        }
    }

    /// Why no colleague is connected, given that none is.
    pub fn isolation(&self) -> Isolation {
        let cause = self.cause();
        let proxy = self.hubs_in_use().iter().find_map(|(hub, _)| self.peer.proxy_trouble(hub));
        if let Some(trouble) = proxy.filter(|_| cause == IsolationCause::HubsUnreachable) {
            let message = format!("Colleagues cannot be reached: {trouble}.");
            return Isolation { cause, message, hint: format!("To mend it, {PROXY_HINT}.") };
        }
        let (message, hint) = match cause {
            IsolationCause::Alone => ("Nobody else is in this dossier.".into(), "An admin can invite a colleague."),
            IsolationCause::NotRunning => ("Your peer is not running, so you are offline.".into(), "`tideline up` connects you."),
            IsolationCause::Manual => (
                "This peer connects only when it is told to.".into(),
                "Use `tideline sync`, or start `tideline up` without --manual.",
            ),
            IsolationCause::NoNetwork => (
                "This computer is on no network.".into(),
                "Join one. Your work then goes out by itself.",
            ),
            IsolationCause::NoHub => (
                "No colleague is on this network, and the dossier lists no hub through which to reach the others.".into(),
                "Laptops behind different routers need one. Ask an admin to list a hub and to send you a fresh invitation, and join with that. If you are an admin, you can list one yourself.",
            ),
            IsolationCause::Connecting => ("Connecting to a hub.".into(), "That takes a few seconds at most."),
            IsolationCause::HubsUnreachable => (
                format!("{} cannot be reached from this network.", self.unreachable_hubs()),
                "If this network has a sign-in page, open it in a browser. If other sites work, tell whoever runs the hub. If a colleague has replaced it, ask them for a fresh invitation, and join with that.",
            ),
            IsolationCause::ColleagueAtHub => (
                "A colleague has been heard at the hub, but is not connected to you.".into(),
                "This should pass in a few seconds. If it lasts, they may not yet know that you are a member.",
            ),
            IsolationCause::OtherVersions => (
                "The colleagues who are online run a different version of Tideline.".into(),
                "Whoever has the older must upgrade.",
            ),
            IsolationCause::NobodyOnline if self.deposits.is_empty() => (
                "The relay answers, but no colleague is online.".into(),
                "Your work goes out when one is. A Tideline hub, unlike a plain relay, would keep it for them meanwhile.",
            ),
            IsolationCause::NobodyOnline if !self.deposits.iter().any(|it| it.unreached.is_empty()) => (
                "The hub answers, but no colleague is online.".into(),
                "Not all of your work is there for them yet. Keep this peer running until it is, or until a colleague comes.",
            ),
            IsolationCause::NobodyOnline => (
                "The hub answers, but no colleague is online.".into(),
                "Your work is left at the hub, sealed, until they collect it.",
            ),
        };
        Isolation { cause, message, hint: hint.into() }
    }

    fn cause(&self) -> IsolationCause {
        let members = || self.view.permissions().roster.members();
        let is_colleague = |(key, _): (Key, _)| key != self.peer.key();
        let states = Vec::from_iter(self.hubs_in_use().into_iter().map(|(_, state)| state));
        let present = || members().map(|(key, _)| key).filter(|&key| self.peer.is_at_a_hub(key));
        let others = self.peer.other_versions();
        match () {
            () if !self.is_online => IsolationCause::NotRunning,
            () if !members().any(is_colleague) => IsolationCause::Alone,
            () if !self.peer.is_roaming() => IsolationCause::Manual,
            () if present().any(|key| others.iter().all(|it| it.0 != key)) => {
                IsolationCause::ColleagueAtHub
            }
            () if present().next().is_some() => IsolationCause::OtherVersions,
            () if states.contains(&HubState::Connected) => IsolationCause::NobodyOnline,
            () if self.peer.lacks_network() => IsolationCause::NoNetwork,
            () if states.is_empty() => IsolationCause::NoHub,
            () if states.contains(&HubState::Connecting) => IsolationCause::Connecting,
            () => IsolationCause::HubsUnreachable,
        }
    }

    /// The hubs at which this dossier's members are sought, which may be more than it lists.
    fn hubs_in_use(&self) -> Vec<(Hub, HubState)> {
        self.peer.hubs_for(self.view.graph().ledger().dossier())
    }

    fn unreachable_hubs(&self) -> String {
        match self.hubs_in_use().as_slice() {
            [(hub, _)] => format!("The hub at {}", hub.place()),
            hubs => format!("The {}", count(hubs.len(), "hub")),
        }
    }
}
