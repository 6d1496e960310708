//! What an invitee and an admin say to each other, and the carrying of it to a hub.
//!
//! A note is not encrypted, since it says only what a hub sees anyway: two keys. Its signature also
//! covers the invitation's secret, which is never sent, so nobody without the link can make one.

use tideline_core::{
    Key, Malformed, Signer,
    codec::{Put, Reader},
    verify,
};
use tideline_mailbox::{Reply, Request, limits::SLOT_NOTES, wire::SlotId};
use tideline_net::Hub;
use tokio::task::JoinSet;

use super::link::Secret;
use crate::Peer;

/// Begins a frame that hands a note straight to an admin's peer. A slot and a note follow.
pub(super) const NOTE_FRAME: u8 = 130;

/// A request to join, or an admin's answer to one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Note {
    pub author: Key,
    /// A request has none, and nor has the answer of an admin who has yet to decide.
    pub answer: Option<Answer>,
}

/// What an inviter has to say.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Answer {
    /// Someone may fetch a copy.
    Admitted {
        member: Key,
        /// Whether the invitation was used for them. It is still good if they were a member without it.
        is_used: bool,
    },
    /// The inviter is no longer an admin, so can approve nobody.
    Withdrawn,
    /// The inviter has taken the link back.
    Cancelled,
    /// The inviter will not approve this key. The link is still good for another.
    Refused(Key),
}

/// What a hub, or the admin's peer, shows of one invitation.
pub(super) struct Shown {
    /// The hub, unless it is the admin's peer.
    pub hub: Option<Hub>,
    /// The notes that are genuine.
    pub notes: Vec<Note>,
    /// Whether there were as many as a hub lists, genuine or not. Any other may then have been left out.
    pub is_full: bool,
}

/// Where the notes about an invitation are left.
pub(super) fn slot_of(secret: &Secret) -> SlotId {
    SlotId(blake3::derive_key("tideline 3: the slot of an invitation", secret))
}

impl Note {
    pub fn sign(signer: &Signer, secret: &Secret, answer: Option<Answer>) -> Vec<u8> {
        let mut bytes = signer.key().0.to_vec();
        match answer {
            None => bytes.put_byte(0),
            Some(Answer::Admitted { member, is_used }) => {
                bytes.put_byte(1);
                bytes.put(&member.0);
                bytes.put_byte(is_used.into());
            }
            Some(Answer::Withdrawn) => bytes.put_byte(2),
            Some(Answer::Cancelled) => bytes.put_byte(3),
            Some(Answer::Refused(who)) => {
                bytes.put_byte(4);
                bytes.put(&who.0);
            }
        }
        let signature = signer.sign(&message(secret, &bytes));
        [&bytes[..], &signature].concat()
    }

    /// The note in `bytes`, if it was signed with this secret.
    pub fn check(bytes: &[u8], secret: &Secret) -> Option<Self> {
        let (body, signature) = bytes.split_last_chunk()?;
        let note = Self::decode(Reader::new(body)).ok()?;
        verify(note.author, &message(secret, body), signature).then_some(note)
    }

    fn decode(mut from: Reader) -> Result<Self, Malformed> {
        let author = Key::decode(&mut from)?;
        let answer = match from.byte()? {
            0 => None,
            1 => Some(Answer::Admitted { member: Key::decode(&mut from)?, is_used: from.flag()? }),
            2 => Some(Answer::Withdrawn),
            3 => Some(Answer::Cancelled),
            4 => Some(Answer::Refused(Key::decode(&mut from)?)),
            _ => return Err(Malformed::Unknown("answer")),
        };
        from.finish().map(|()| Self { author, answer })
    }
}

fn message(secret: &Secret, body: &[u8]) -> Vec<u8> {
    [b"tideline 3: invitation ".as_slice(), secret, body].concat()
}

impl Peer {
    /// Leaves `note` at each hub, unless it is empty. Each task gives what its hub shows,
    /// or nothing if that could not be reached.
    pub(super) fn exchange_notes(
        &self,
        hubs: &[Hub],
        secret: Secret,
        note: &[u8],
    ) -> JoinSet<Option<Shown>> {
        let exchange = |hub: &Hub| {
            let (peer, hub) = (self.clone(), hub.clone());
            let request = Request::Slot { slot: slot_of(&secret), note: note.into() };
            async move {
                let Reply::Bodies(notes) = peer.ask_mailboxes(&hub, &request).await.ok()? else {
                    return None;
                };
                let genuine = notes.iter().filter_map(|note| Note::check(note, &secret));
                let is_full = notes.len() >= SLOT_NOTES;
                Some(Shown { hub: Some(hub), notes: genuine.collect(), is_full })
            }
        };
        hubs.iter().filter(|hub| hub.key().is_some()).map(exchange).collect()
    }
}
