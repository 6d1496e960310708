//! Address records spread among a dossier's members on its streams, whether it is open or not.
//!
//! Each side sends its own record and a random few of the others'. Whoever learns something asks
//! for another few, so a newcomer soon knows most members and everyone else sends one frame.

use tideline_core::{
    Key, Malformed, OpId,
    codec::{Put, Reader},
};

use crate::{Peer, addresses::Record, limits};

/// The first byte of a frame of gossip, which no message of the sync protocol begins with.
const TAG: u8 = 0x80;

/// One stream's gossip.
pub(crate) struct Gossip {
    peer: Peer,
    dossier: OpId,
    remote: Key,
    frames_left: usize,
}

impl Gossip {
    pub fn new(peer: Peer, dossier: OpId, remote: Key) -> Self {
        Self { peer, dossier, remote, frames_left: limits::GOSSIP_FRAMES }
    }

    pub fn is_gossip(frame: &[u8]) -> bool {
        frame.first() == Some(&TAG)
    }

    /// A frame of records, unless the other peer is no member.
    pub fn offer(&self, wants_more: bool) -> Option<Vec<u8>> {
        let state = self.peer.state();
        let summary =
            state.summary(self.dossier).filter(|summary| summary.is_member(self.remote))?;
        let records = state.book.sample(self.peer.key(), summary.members.iter().copied());
        let mut frame = vec![TAG, wants_more.into()];
        frame.put_list(&records, Record::encode);
        Some(frame)
    }

    /// Takes a frame, and returns the answer if one is due.
    pub fn hear(&mut self, frame: &[u8]) -> Result<Option<Vec<u8>>, Malformed> {
        self.frames_left =
            self.frames_left.checked_sub(1).ok_or(Malformed::TooLarge("the gossip"))?;
        let from = &mut Reader::new(&frame[1..]);
        let (wants_more, records) =
            (from.flag()?, from.list(limits::GOSSIP_RECORDS, "gossip", Record::decode)?);
        let mut learned = 0;
        {
            let mut state = self.peer.state();
            let Some(summary) = state.summary(self.dossier) else { return Ok(None) };
            for record in records.into_iter().filter(|record| summary.is_member(record.key)) {
                learned += usize::from(state.book.accept(record));
            }
        }
        if learned > 0 {
            self.peer.reconsider_partners();
        }
        // Both sides count, so stopping at half leaves room for the answers still on their way.
        let is_curious = learned > 1 && self.frames_left > limits::GOSSIP_FRAMES / 2;
        Ok((wants_more || is_curious).then(|| self.offer(is_curious)).flatten())
    }
}
