//! A visit's first page, asked for before the dossier is loaded, and so with the link's first flight.
//!
//! The request names no posters, since that takes eight bytes for each, and so the laptop passes over
//! strangers' parcels itself. The hub sends all that is waiting, with its bodies, or nothing if that is too much or is in
//! too many parcels. A colleague can then bring the same work in fewer bytes.

use tideline_core::OpId;
use tideline_sync::{Disk, Millis, Replica};

use crate::{
    Bookmark, Mailbox, Opened, Sealer, limits,
    mailbox::Asked,
    sealer::Contents,
    wire::{Collect, Cursor, Page, Reply, Request, poster_hint},
};

/// All that was waiting in a mailbox.
#[derive(Debug)]
pub struct Backlog {
    after: Cursor,
    page: Opened,
    /// When it came, on the replica's clock.
    pub(crate) came_at: Millis,
}

impl Bookmark {
    /// A request for all that has been left since, unless nothing was ever read. It needs no loaded dossier.
    pub fn ask_for_backlog(&self, dossier: OpId) -> Option<Request> {
        let collect = Collect { is_all_or_none: true, ..Collect::default() };
        (self.cursor.serial > 0).then(|| self.request(dossier, collect))
    }

    /// Whether the reply to that has it all. If the hub has lost anything, only a request that names the posters tells whose.
    pub fn is_backlog(&self, reply: &Reply) -> bool {
        matches!(reply, Reply::Page(page) if page.is_backlog())
    }
}

impl Page {
    pub(crate) fn is_backlog(&self) -> bool {
        self.parcels.len() <= limits::BACKLOG_PARCELS
            && !(self.is_restart || self.has_lost || self.has_lost_any || self.has_more)
    }
}

impl std::fmt::Display for Backlog {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.page.fmt(out)
    }
}

impl Backlog {
    /// Opens the reply to what a `bookmark` has asked, if it [is one](Bookmark::is_backlog).
    pub fn open(
        sealer: Sealer,
        bookmark: &Bookmark,
        reply: Reply,
        came_at: Millis,
    ) -> Option<Self> {
        let page = bookmark.is_backlog(&reply).then(|| sealer.open_for(bookmark, reply))?;
        Some(Self { after: bookmark.cursor, page, came_at })
    }

    /// The page that a visit would have been sent, and whom it would have named.
    pub(crate) fn into_page<D: Disk>(
        mut self,
        mailbox: &mut Mailbox,
        replica: &Replica<D>,
    ) -> Option<(Asked, Opened)> {
        let is_in_place = replica.is_complete()
            && !replica.is_damaged()
            && !mailbox.rewind(replica)
            && [mailbox.cursor, mailbox.furthest] == [self.after; 2];
        let Contents::Page(page, _, parcels) = &mut self.page.0 else { return None };
        // The hub still heeds the alarms of those whom it did.
        let asked = Asked { members: mailbox.asked.members.clone(), ..mailbox.to_ask(replica) };
        page.skipped.clear();
        parcels.retain(|it| {
            let hint = poster_hint(it.poster);
            let is_asked_for =
                it.poster == replica.owner() || asked.posters.binary_search(&hint).is_ok();
            if !is_asked_for && page.skipped.iter().all(|&(other, _)| other != hint) {
                page.skipped.push((hint, it.serial));
            }
            is_asked_for
        });
        is_in_place.then_some((asked, self.page))
    }
}
