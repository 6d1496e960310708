//! Taking the first packs of a [backlog](crate::Backlog) while the rest is on the line.
//!
//! Nothing here changes the mailbox. The visit that follows reads every label, finds these packs held, and deals
//! with whatever could not be taken.

use std::collections::VecDeque;

use tideline_sync::{Disk, Millis, Replica};

use crate::{
    Bookmark, Mailbox, Sealer,
    collecting::Collector,
    sealer::{Contents, Received},
    wire::{Page, Reply},
};

/// The parcels of one reply that have come so far, and have yet to be taken.
#[derive(Debug, Default)]
pub struct Forerunners {
    /// How many have been opened.
    opened: usize,
    waiting: VecDeque<Received>,
    is_stopped: bool,
}

impl Forerunners {
    /// Opens the parcels that have come whole since the last call, given the `beginning` of the reply to
    /// what a `bookmark` has [asked](Bookmark::ask_for_backlog).
    pub fn open(&mut self, sealer: Sealer, bookmark: &Bookmark, beginning: &[u8]) {
        let page = Page::decode_beginning(beginning);
        let Some(mut page) = page.filter(|it| it.is_backlog() && it.parcels.len() > self.opened)
        else {
            return;
        };
        page.parcels.drain(..self.opened);
        self.opened += page.parcels.len();
        if let Contents::Page(_, _, parcels) = sealer.open_for(bookmark, Reply::Page(page)).0 {
            self.waiting.extend(parcels.into_iter().filter(Received::holds_pack));
        }
    }

    /// Whether there is a pack to take. There never is after one that could not be.
    pub fn is_ready(&self) -> bool {
        !self.is_stopped && !self.waiting.is_empty()
    }

    /// Takes the next, if it is a member's, and the removals that it names are known. The host must have made its
    /// notices durable, and should then act on the replica's events.
    pub fn take_next<D: Disk>(
        &mut self,
        mailbox: &mut Mailbox,
        replica: &mut Replica<D>,
        now: Millis,
        now_s: u32,
    ) {
        if let Some(parcel) = self.waiting.pop_front().filter(|_| !self.is_stopped) {
            self.is_stopped = !Collector { mailbox, replica, now, now_s }.take_ahead(parcel);
        }
    }
}
