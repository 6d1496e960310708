//! Members who run the real protocol, but mistreat some of its messages.

use tideline_core::Key;
use tideline_sync::Millis;

/// How one member mistreats the messages that they send.
#[derive(Clone, Copy, Debug)]
pub struct Meddling {
    /// The first byte of the frames that are mistreated, which says their kind. With none, all are.
    pub kind: Option<u8>,
    /// The one receiver whose frames are. With none, everyone's are.
    pub victim: Option<Key>,
    /// What is done to each.
    pub trick: Trick,
    /// Whether the member also ignores every pack, and so passes on no work but their own.
    pub is_deaf: bool,
}

/// What is done to a frame.
#[derive(Clone, Copy, Debug)]
pub enum Trick {
    /// It holds up its stream for so long.
    Slow(Millis),
    /// It is never sent.
    Silent,
    /// It is sent so many times.
    Chatty(usize),
}

impl Meddling {
    pub(crate) fn trick_for(self, receiver: Key, frame: &[u8]) -> Option<Trick> {
        let is_chosen = self.kind.is_none_or(|kind| frame.first() == Some(&kind))
            && self.victim.is_none_or(|victim| victim == receiver);
        is_chosen.then_some(self.trick)
    }
}
