//! An invitation: which dossier, whom to ask for it, and through which hubs. It grants nothing in
//! the dossier, but whoever has it can use those hubs.

use std::{fmt, net::SocketAddr, str::FromStr};

use tideline_core::{
    Key, Malformed, OpId,
    codec::{Put, Reader},
};
use tideline_net::Hub;

use super::{
    addresses::{AddressBook, decode_addresses, decode_hub, encode_addresses, encode_hub},
    pasted,
};
use crate::limits;

const PREFIX: &str = "tideline3";
const CHECK_BYTES: usize = 4;

/// All that a new member needs to fetch a first copy.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ticket {
    /// The dossier.
    pub dossier: OpId,
    /// Members to ask, starting with whoever made the ticket.
    pub peers: Vec<Whereabouts>,
    /// The hubs that the dossier's admins have listed.
    pub hubs: Vec<Hub>,
}

/// Where a member was last seen.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Whereabouts {
    /// Who.
    pub key: Key,
    /// There are none for someone who has never been online.
    pub addresses: Vec<SocketAddr>,
    /// The hub that they chose for themselves.
    pub relay: Option<Hub>,
}

impl AddressBook {
    /// Keeps what a ticket said of the peer who has just proved its key, and synced the dossier.
    /// Whoever made the ticket may be someone else, so the peer's own word on its hub comes first.
    pub(crate) fn remember_source(&mut self, Whereabouts { key, relay, .. }: Whereabouts) {
        if relay.is_some() {
            let own_choice = self.record(key).map(|_| self.recorded_relay(key).cloned());
            self.set_relay(key, own_choice.unwrap_or(relay));
        }
    }

    pub(crate) fn whereabouts(&self, key: Key) -> Whereabouts {
        Whereabouts { key, addresses: self.of(key), relay: self.accepted_relay(key).cloned() }
    }
}

impl Whereabouts {
    fn encode(&self, out: &mut Vec<u8>) {
        out.put(&self.key.0);
        encode_addresses(&self.addresses, out);
        out.put_option(self.relay.as_ref(), encode_hub);
    }

    fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        let (key, addresses) = (Key::decode(from)?, decode_addresses(from)?);
        Ok(Self { key, addresses, relay: from.option(decode_hub)? })
    }
}

/// Why text cannot be used as a ticket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadTicket {
    /// It is not a whole ticket.
    #[error("this is not a ticket, or part of it is missing or mistyped")]
    Garbled,
    /// It begins as the tickets of another version do.
    #[error("this ticket was made by a different version of Tideline")]
    OtherVersion,
    /// It holds invitations to more than one dossier.
    #[error("this holds invitations to more than one dossier")]
    Several,
}

impl Ticket {
    /// The most peers that a ticket lists.
    pub const PEERS: usize = 3;

    /// Where its peers were last seen. There is no address for one that has never been online.
    pub fn addresses(&self) -> Vec<SocketAddr> {
        self.peers.iter().flat_map(|peer| &peer.addresses).copied().collect()
    }

    /// Every hub that it names, the dossier's or a peer's own.
    pub fn all_hubs(&self) -> impl Iterator<Item = &Hub> {
        self.hubs.iter().chain(self.peers.iter().flat_map(|peer| &peer.relay))
    }

    /// Whether there is any.
    pub fn has_hub(&self) -> bool {
        self.all_hubs().next().is_some()
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        let mut bytes = self.dossier.0.to_vec();
        bytes.put_list(&self.peers, Whereabouts::encode);
        bytes.put_list(&self.hubs, encode_hub);
        let check = blake3::hash(&bytes);
        bytes.put(&check.as_bytes()[..CHECK_BYTES]);
        bytes
    }

    /// The ticket at the start of `bytes`. It says where it ends, so what follows does not matter.
    pub(super) fn decode(bytes: &[u8]) -> Option<Self> {
        let mut from = Reader::new(bytes);
        let dossier = OpId::decode(&mut from).ok()?;
        let peers = from.list(Self::PEERS, "a ticket", Whereabouts::decode).ok()?;
        let hubs = from.list(limits::HUBS, "a ticket", decode_hub).ok()?;
        let check = blake3::hash(&bytes[..bytes.len() - from.rest().len()]);
        let is_whole = from.rest().starts_with(&check.as_bytes()[..CHECK_BYTES]);
        is_whole.then_some(Self { dossier, peers, hubs })
    }
}

impl fmt::Display for Ticket {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{PREFIX}{}", hex::encode(self.encode()))
    }
}

impl FromStr for Ticket {
    type Err = BadTicket;

    /// Finds the ticket in a pasted message.
    fn from_str(message: &str) -> Result<Self, BadTicket> {
        let text = pasted::unbroken(message);
        let read = |digits: &str| Self::decode(&pasted::leading_bytes(digits));
        pasted::find(&text, PREFIX, read, |it| it.dossier).unwrap_or_else(|| {
            let mut words = message.split_whitespace().filter_map(|it| it.strip_prefix("tideline"));
            let is_ticket = words.any(|rest| rest.starts_with(|char: char| char.is_ascii_digit()));
            Err(if is_ticket { BadTicket::OtherVersion } else { BadTicket::Garbled })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ticket_reads_back_and_a_mistyped_one_does_not() {
        let addresses = vec!["127.0.0.1:7".parse().unwrap(), "[::1]:8".parse().unwrap()];
        let relay = Some("https://relay.example.org".parse().unwrap());
        let peers = vec![Whereabouts { key: Key([2; 32]), addresses, relay }];
        let hubs = vec!["http://127.0.0.1:9".parse().unwrap()];
        let ticket = Ticket { dossier: OpId([1; 32]), peers, hubs };
        let text = ticket.to_string();
        assert_eq!(text.parse(), Ok(ticket));
        assert_eq!(text.replacen("0101", "0103", 1).parse::<Ticket>(), Err(BadTicket::Garbled));
        assert_eq!(text[..text.len() - 2].parse::<Ticket>(), Err(BadTicket::Garbled));
    }

    #[test]
    fn a_ticket_is_found_as_mail_leaves_it() {
        let ticket = |id| Ticket { dossier: OpId([id; 32]), peers: Vec::new(), hubs: Vec::new() };
        let text = ticket(0xab).to_string();
        let (first, second) = text.split_at(31);
        for gap in ["\r\n", "\n>> ", "\n| ", "=\n", "=20\n", "-\n", " \\\n", "\u{200b}", "\u{ad}"] {
            let message =
                format!("Run “tideline join {first}{gap}{second}”. Be a dear.\n> {first}");
            assert_eq!(message.parse(), Ok(ticket(0xab)), "{gap:?}");
        }
        assert_eq!(text.to_uppercase().parse(), Ok(ticket(0xab)));
        assert_eq!(format!("{text} {text}").parse(), Ok(ticket(0xab)));
        assert_eq!(format!("{text} {}", ticket(1)).parse::<Ticket>(), Err(BadTicket::Several));
    }
}
