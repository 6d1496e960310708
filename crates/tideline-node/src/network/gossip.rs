//! Address records spread among a dossier's members on its streams, whether it is open or not.
//!
//! Each side begins with its own record and a few of the others', and from then on passes on
//! whatever it learns. Whoever learns of many members from a frame asks for another few, so a newcomer
//! soon knows most. A member whom nobody can find would be cut off by one lost address book.
//!
//! Addresses wait for the dossier's hubs to be heard, as text does: the partner may have been removed.

use tideline_core::{
    Key, Malformed, OpId,
    codec::{Put, Reader},
};
use tideline_net::{PING_PERIOD, next_ping};
use tokio::{
    sync::watch,
    time::{Instant, sleep_until, timeout},
};

use super::addresses::Record;
use crate::{Peer, limits};

/// The first byte of a frame of gossip, which no message of the sync protocol begins with.
const TAG: u8 = 0x80;

/// One stream's gossip.
pub(crate) struct Gossip {
    peer: Peer,
    dossier: OpId,
    remote: Key,
    edition: watch::Receiver<u64>,
    /// The edition of the address book that has been offered, if any has.
    offered: Option<u64>,
    next_offer: Instant,
    /// Frames are heard at one in each pause, with a burst. This is when the burst is whole again.
    rested_at: Instant,
}

impl Gossip {
    pub fn new(peer: Peer, dossier: OpId, remote: Key) -> Self {
        let (edition, now) = (peer.state().book.watch(), Instant::now());
        Self {
            peer,
            dossier,
            remote,
            edition,
            offered: None,
            next_offer: now + limits::GOSSIP_PAUSE,
            rested_at: now,
        }
    }

    pub fn is_gossip(frame: &[u8]) -> bool {
        frame.first() == Some(&TAG)
    }

    /// Waits until there is something to tell, and returns the frame. Cancel-safe.
    pub async fn next_news(&mut self) -> Vec<u8> {
        loop {
            let offered = self.offered;
            _ = self.edition.wait_for(|&edition| Some(edition) != offered).await;
            let slack = self.peer.state().strain.slack;
            sleep_until(self.next_offer + slack * limits::CHORE_SLACKS).await;
            if offered.is_none() && self.can_wait_for_cores() {
                sleep_until(self.next_offer + limits::CONTENDED_PARTNER_PAUSE).await;
            }
            while !self.peer.is_clear(self.dossier) {
                _ = timeout(limits::GOSSIP_PAUSE, self.peer.0.mail_heard.notified()).await;
            }
            self.next_offer = self.next_turn();
            self.offered = Some(*self.edition.borrow());
            if let Some(frame) = self.offer(offered, false) {
                return frame;
            }
        }
    }

    /// Whether cores are short, and hubs can find the members meanwhile.
    fn can_wait_for_cores(&self) -> bool {
        self.peer.is_short_of_cores()
            && self.peer.state().summary(self.dossier).is_some_and(|it| !it.hubs.is_empty())
    }

    /// Every partner passes on the same news, so the more there are, the less often each need do it. In a
    /// crowd it goes with the summaries and the pings.
    fn next_turn(&self) -> Instant {
        let partners = self.peer.state().dossiers.get(&self.dossier).map(|it| it.streams.len());
        let partners = partners.unwrap_or_default().clamp(1, limits::ENOUGH_STREAMS) as u32;
        let alone = Instant::now() + limits::GOSSIP_PAUSE * partners;
        let together = next_ping() - limits::TURN_LEAD;
        let mut turns = std::iter::successors(Some(together), |&it| Some(it + PING_PERIOD));
        let is_crowd = limits::GOSSIP_PAUSE * partners >= PING_PERIOD;
        turns.find(|&it| it + PING_PERIOD / 2 >= alone).filter(|_| is_crowd).unwrap_or(alone)
    }

    /// A frame of records, learned after an edition if one is given. There is none for a non-member.
    fn offer(&self, since: Option<u64>, wants_more: bool) -> Option<Vec<u8>> {
        let state = self.peer.state();
        let summary =
            state.summary(self.dossier).filter(|summary| summary.is_member(self.remote))?;
        // Half a first copy cannot tell whether the peer has been removed since, nor can one that withholds.
        let is_sure = summary.complete && !summary.is_withholding;
        let members = summary.members.iter().copied().filter(|_| is_sure);
        let others = members.filter(|&key| key != self.remote);
        let records = state.book.sample(self.peer.key(), others, since);
        let mut frame = vec![TAG, wants_more.into()];
        frame.put_list(&records, Record::encode);
        (wants_more || !records.is_empty()).then_some(frame)
    }

    /// Takes a frame, and returns the answer if one is due.
    pub fn hear(&mut self, frame: &[u8]) -> Result<Option<Vec<u8>>, Malformed> {
        let now = Instant::now();
        if self.rested_at > now + limits::GOSSIP_PAUSE * limits::GOSSIP_BURST {
            return Ok(None);
        }
        self.rested_at = self.rested_at.max(now) + limits::GOSSIP_PAUSE;
        let from = &mut Reader::new(&frame[1..]);
        let wants_more = from.flag()?;
        let mut records = from.list(limits::GOSSIP_RECORDS, "gossip", Record::decode)?;
        {
            let state = self.peer.state();
            let Some(summary) = state.summary(self.dossier) else { return Ok(None) };
            records.retain(|record| summary.is_member(record.key) && state.book.is_news(record));
        }
        Record::retain_genuine(&mut records);
        let is_unheard_of = |record: &&Record| !self.peer.state().book.knows(record.key);
        let is_curious = records.iter().filter(is_unheard_of).count() > limits::GOSSIP_RECORDS / 8;
        if !records.is_empty() {
            let are_hubs_outdated =
                records.iter().any(|it| self.peer.state().book.bears_on_hubs(it));
            records.into_iter().for_each(|record| self.peer.state().book.accept(record));
            if are_hubs_outdated {
                self.peer.update_hubs_soon();
            }
            self.peer.reconsider_partners();
        }
        let may_answer = (wants_more || is_curious) && self.peer.is_clear(self.dossier);
        Ok(may_answer.then(|| self.offer(None, is_curious)).flatten())
    }
}
