//! The text that an admin sends.

use std::fmt;

use crate::{BadTicket, Ticket, network::pasted};

const START: &str = "tideline://invite/";
/// Marks the end, so that words which follow the link in a message are not taken for more of it.
const END: &str = "/join";
const CHECK_BYTES: usize = 2;

/// What only an invitation's maker and its holder know.
pub(crate) type Secret = [u8; 16];

/// An invitation, as its holder has it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Link {
    /// The dossier and its hubs. The first peer on it is the admin who invites.
    pub ticket: Ticket,
    /// When that admin's peer will stop honouring it, in Unix seconds.
    pub expires_at_s: u32,
    pub(crate) secret: Secret,
}

impl Link {
    /// The link in a pasted message, if there is one. A mail program may have broken it into lines,
    /// and quoted them.
    pub fn find(message: &str) -> Option<Result<Self, BadTicket>> {
        let read = |rest: &str| Self::parse(rest.split_once(END)?.0).ok();
        pasted::find(&pasted::unbroken(message), START, read, |it| it.ticket.dossier)
    }

    fn parse(body: &str) -> Result<Self, BadTicket> {
        let (terms, ticket) = body.split_once('/').ok_or(BadTicket::Garbled)?;
        let ticket: Ticket = ticket.parse()?;
        let bytes = hex::decode(terms).unwrap_or_default();
        let (&secret, rest) = bytes.split_first_chunk().ok_or(BadTicket::Garbled)?;
        let expires_at_s = u32::from_be_bytes(*rest.first_chunk().ok_or(BadTicket::Garbled)?);
        let link = Self { ticket, expires_at_s, secret };
        let is_whole = link.terms() == bytes && !link.ticket.peers.is_empty();
        is_whole.then_some(link).ok_or(BadTicket::Garbled)
    }

    /// All but the ticket, with a checksum.
    fn terms(&self) -> Vec<u8> {
        let terms = [&self.secret[..], &self.expires_at_s.to_be_bytes()].concat();
        [&terms, &blake3::hash(&terms).as_bytes()[..CHECK_BYTES]].concat()
    }
}

impl fmt::Display for Link {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{START}{}/{}{END}", hex::encode(self.terms()), self.ticket)
    }
}

#[cfg(test)]
mod tests {
    use tideline_core::{Key, OpId};

    use super::*;
    use crate::Whereabouts;

    #[test]
    fn a_link_is_found_in_a_quoted_message_and_a_damaged_one_is_refused() {
        let peers = vec![Whereabouts { key: Key([2; 32]), addresses: Vec::new(), relay: None }];
        let ticket = Ticket { dossier: OpId([1; 32]), peers, hubs: Vec::new() };
        let link = Link { ticket, expires_at_s: 7, secret: [3; 16] };
        let text = link.to_string();
        let (first, second) = text.split_at(70);
        let message = format!("Ann wrote:\n> Here it is: <{first}\r\n> {second}> be a dear.");
        assert_eq!(Link::find(&message), Some(Ok(link.clone())));
        let shortened = format!("{first}… <T{}=\n\u{200b}{second}>", &first[1..]);
        assert_eq!(Link::find(&shortened), Some(Ok(link)));
        for damaged in [first, &text.replacen("0303", "0304", 1)] {
            assert_eq!(Link::find(damaged), Some(Err(BadTicket::Garbled)));
        }
        assert_eq!(Link::find("Here it is."), None);
    }
}
