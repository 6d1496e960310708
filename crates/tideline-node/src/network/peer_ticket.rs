//! A ticket without a dossier: how to reach one peer. It grants nothing but the use of its hubs.

use std::{cmp::Reverse, collections::BTreeMap, fmt, net::SocketAddr, str::FromStr};

use tideline_core::{Key, OpId};
use tideline_net::Hub;

use super::pasted;
use crate::{BadTicket, Peer, Ticket, Whereabouts, limits};

const START: &str = "tideline://peer/";
/// Stands where a ticket has its dossier. No dossier has this id.
const NO_DOSSIER: OpId = OpId([0; 32]);

/// All that is needed to reach a peer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerTicket {
    /// Who, and where.
    pub peer: Whereabouts,
    /// Some hubs at which it can be found.
    pub hubs: Vec<Hub>,
}

impl PeerTicket {
    /// One for a peer that is found by what is known of it already.
    pub fn of(key: Key) -> Self {
        Self { peer: Whereabouts { key, addresses: Vec::new(), relay: None }, hubs: Vec::new() }
    }

    /// Whose it is.
    pub fn key(&self) -> Key {
        self.peer.key
    }

    pub(crate) fn as_ticket(&self) -> Ticket {
        Ticket { dossier: NO_DOSSIER, peers: vec![self.peer.clone()], hubs: self.hubs.clone() }
    }

    fn of_maker(Ticket { peers, hubs, .. }: Ticket) -> Option<Self> {
        Some(Self { peer: peers.into_iter().next()?, hubs })
    }

    fn at_address(text: &str) -> Option<Self> {
        let (key, address) = text.trim().split_once('@')?;
        let mut ticket = Self::of(key.parse().ok()?);
        ticket.peer.addresses.push(address.parse::<SocketAddr>().ok()?);
        Some(ticket)
    }
}

impl fmt::Display for PeerTicket {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let bytes = self.as_ticket().encode();
        write!(formatter, "{START}{}", hex::encode(&bytes[NO_DOSSIER.0.len()..]))
    }
}

impl FromStr for PeerTicket {
    type Err = BadTicket;

    /// Finds it in a pasted message. `KEY@IP:PORT` will do too, and any ticket stands for its maker.
    fn from_str(message: &str) -> Result<Self, BadTicket> {
        let read = |digits: &str| {
            let bytes = [&NO_DOSSIER.0[..], &pasted::leading_bytes(digits)].concat();
            Self::of_maker(Ticket::decode(&bytes)?)
        };
        let found = pasted::find(&pasted::unbroken(message), START, read, Self::key);
        found
            .or_else(|| Self::at_address(message).map(Ok))
            .unwrap_or_else(|| Self::of_maker(message.parse()?).ok_or(BadTicket::Garbled))
    }
}

impl Peer {
    /// How others can reach this peer: its addresses, and the hubs that most of its dossiers list.
    pub fn own_ticket(&self) -> PeerTicket {
        let (me, addresses) = (self.key(), self.addresses());
        let state = self.state();
        let summaries = state.dossiers.values().filter_map(|slot| slot.summary.as_deref());
        let mut uses = BTreeMap::<&Hub, usize>::new();
        for hub in summaries.filter(|it| it.role.is_some()).flat_map(|it| &it.hubs) {
            *uses.entry(hub).or_default() += 1;
        }
        let mut hubs = Vec::from_iter(uses.keys().map(|&hub| hub.clone()));
        hubs.sort_by_key(|hub| Reverse(uses[hub]));
        hubs.truncate(limits::PEER_TICKET_HUBS);
        PeerTicket { peer: Whereabouts { addresses, ..state.book.whereabouts(me) }, hubs }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_is_named_by_its_ticket_by_its_address_or_by_a_ticket_that_it_made() {
        let key = Key([2; 32]);
        let ticket: PeerTicket = format!(" {key}@127.0.0.1:7\n").parse().unwrap();
        let text = ticket.to_string();
        let (first, second) = text.split_at(40);
        assert_eq!(format!("Use <{first}\r\n> {second}>.").parse(), Ok(ticket.clone()));
        assert_eq!(first.parse::<PeerTicket>(), Err(BadTicket::Garbled));
        let to_dossier = Ticket { dossier: OpId([1; 32]), ..ticket.as_ticket() };
        assert_eq!(to_dossier.to_string().parse(), Ok(ticket));
    }
}
