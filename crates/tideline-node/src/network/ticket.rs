//! An invitation: which dossier, and whom to ask for it. It is no secret and grants nothing.

use std::{fmt, net::SocketAddr, str::FromStr};

use tideline_core::{
    Key, Malformed, OpId,
    codec::{Put, Reader},
};

use super::addresses::{decode_addresses, encode_addresses};

const PREFIX: &str = "tideline3";
const CHECK_BYTES: usize = 4;

/// All that a new member needs to fetch a first copy.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ticket {
    /// The dossier.
    pub dossier: OpId,
    /// Members to ask and where they were last seen, starting with whoever made the ticket.
    pub peers: Vec<(Key, Vec<SocketAddr>)>,
}

/// Text that is not a whole ticket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this is not a ticket, or part of it is missing or mistyped")]
pub struct BadTicket;

impl Ticket {
    /// The most peers that a ticket lists.
    pub const PEERS: usize = 3;

    /// Where its peers were last seen. There is no address for one that has never been online.
    pub fn addresses(&self) -> Vec<SocketAddr> {
        self.peers.iter().flat_map(|(_, addresses)| addresses).copied().collect()
    }

    fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        let mut from = Reader::new(bytes);
        let dossier = OpId::decode(&mut from)?;
        let peer =
            |from: &mut Reader| Ok::<_, Malformed>((Key::decode(from)?, decode_addresses(from)?));
        let peers = from.list(Self::PEERS, "a ticket", peer)?;
        from.finish()?;
        Ok(Self { dossier, peers })
    }
}

impl fmt::Display for Ticket {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let mut bytes = self.dossier.0.to_vec();
        bytes.put_list(&self.peers, |(key, addresses), out| {
            out.put(&key.0);
            encode_addresses(addresses, out);
        });
        let check = blake3::hash(&bytes);
        bytes.put(&check.as_bytes()[..CHECK_BYTES]);
        write!(formatter, "{PREFIX}{}", hex::encode(bytes))
    }
}

impl FromStr for Ticket {
    type Err = BadTicket;

    fn from_str(text: &str) -> Result<Self, BadTicket> {
        let bytes = text
            .trim()
            .strip_prefix(PREFIX)
            .and_then(|digits| hex::decode(digits).ok())
            .ok_or(BadTicket)?;
        let (body, check) = bytes.split_last_chunk::<CHECK_BYTES>().ok_or(BadTicket)?;
        let is_whole = blake3::hash(body).as_bytes().starts_with(check);
        Self::decode(body).ok().filter(|_| is_whole).ok_or(BadTicket)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ticket_reads_back_and_a_mistyped_one_does_not() {
        let addresses = vec!["127.0.0.1:7".parse().unwrap(), "[::1]:8".parse().unwrap()];
        let ticket = Ticket { dossier: OpId([1; 32]), peers: vec![(Key([2; 32]), addresses)] };
        let text = ticket.to_string();
        assert_eq!(text.parse(), Ok(ticket));
        assert_eq!(text.replacen("0101", "0103", 1).parse::<Ticket>(), Err(BadTicket));
        assert_eq!(text[..text.len() - 2].parse::<Ticket>(), Err(BadTicket));
    }
}
