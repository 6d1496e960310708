//! Asking to join.

use tideline_mailbox::limits::NOTE_BYTES;
use tokio::time::timeout;

use super::{
    Link,
    note::{Answer, NOTE_FRAME, Note, Shown, slot_of},
};
use crate::{Peer, limits, network::request::TicketInUse, peer::unix_seconds};

/// What has become of a request to join.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    /// It has reached neither the admin nor a hub.
    Undelivered,
    /// It is with the admin, or waiting for them at a hub.
    Pending,
    /// A hub lists so many others that this request, or the answer to it, may be left out.
    Crowded,
    /// The admin has granted this peer's key, so the link's ticket can now be used.
    Approved,
    /// The admin has used the invitation for another key.
    Used,
    /// Whoever made it is no longer an admin.
    Withdrawn,
    /// The admin has taken the link back.
    Cancelled,
    /// The admin has refused this peer's key.
    Refused,
    /// Its time is over. The admin has forgotten it, even if it was approved.
    Expired,
}

impl Peer {
    /// Asks to join, or asks again what has become of that.
    pub async fn ask_to_join(&self, link: &Link) -> Decision {
        let _in_use = TicketInUse::new(self, &link.ticket);
        let request = Note::sign(self.signer(), &link.secret, None);
        let mut exchanges = self.exchange_notes(&link.ticket.hubs, link.secret, &request);
        exchanges.spawn(self.clone().hand_to_admin(link.clone(), request));

        let admin = link.ticket.peers.first().map(|peer| peer.key);
        let (mut decision, mut patience) = (Decision::Undelivered, limits::INVITATION_PATIENCE);
        while let Ok(Some(answer)) = timeout(patience, exchanges.join_next()).await {
            let Ok(Some(Shown { notes, is_full, .. })) = answer else { continue };
            let mut answers = notes.iter().filter(|note| Some(note.author) == admin);
            match answers.find_map(|note| note.answer) {
                Some(Answer::Admitted { member, .. }) if member == self.key() => {
                    return Decision::Approved;
                }
                Some(Answer::Admitted { is_used: true, .. }) => return Decision::Used,
                Some(Answer::Withdrawn) => return Decision::Withdrawn,
                Some(Answer::Cancelled) => return Decision::Cancelled,
                Some(Answer::Refused(who)) if who == self.key() => return Decision::Refused,
                _ if is_full || decision == Decision::Crowded => decision = Decision::Crowded,
                _ => decision = Decision::Pending,
            }
            // An admin who is away must not hold up each request for a whole dial.
            patience = limits::INVITATION_GRACE;
        }
        if unix_seconds() >= link.expires_at_s { Decision::Expired } else { decision }
    }

    /// The connection is not kept, since the admin's peer still takes this one for a stranger.
    async fn hand_to_admin(self, link: Link, request: Vec<u8>) -> Option<Shown> {
        let admin = link.ticket.peers.first()?;
        let connection = self.0.endpoint.get()?.dial(admin.key.0, &admin.addresses).await.ok()?;
        let (mut sender, mut receiver) = connection.open_stream().await.ok()?;
        sender.send([&[NOTE_FRAME][..], &slot_of(&link.secret).0, &request].concat()).await.ok()?;
        let answer = receiver.receive(NOTE_BYTES).await;
        connection.close("answered");
        Note::check(&answer.ok()??, &link.secret).map(|note| Shown {
            hub: None,
            notes: vec![note],
            is_full: false,
        })
    }
}
