//! A laptop's second question on a network: what else has been left for it?
//!
//! That too is put for every mailbox at once, before any dossier is loaded. A hub that has a short
//! [backlog](tideline_mailbox::Backlog) sends it right behind the [word](super::word), which is three round trips
//! sooner than a colleague could through that hub. The dossier's streams wait meanwhile, or it would come twice.

use std::{sync::Arc, time::Instant};

use tideline_core::OpId;
use tideline_mailbox::{Backlog, Bookmark, Forerunners, Reply, limits::BACKLOG_BYTES};
use tideline_sync::Millis;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, watch},
    task::{JoinHandle, spawn_blocking},
    time::timeout,
};

use super::{
    MailError,
    hearing::within_last,
    route::{Progress, Route},
    visiting::on_thread,
};
use crate::{OpenDossier, Peer, limits};

/// The bytes of backlogs that may wait for their dossiers to load.
pub(super) struct Room(Arc<Semaphore>);

impl Default for Room {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(limits::MAIL_BACKLOG_BYTES)))
    }
}

/// Has the dossier's streams wait, until this is dropped.
pub(super) struct Expected<'a>(&'a Route);

impl<'a> Expected<'a> {
    pub fn at(route: &'a Route) -> Self {
        route.progress.send_modify(|it| it.backlog_asked = Some(Instant::now()));
        Self(route)
    }
}

impl Drop for Expected<'_> {
    fn drop(&mut self) {
        self.0.progress.send_modify(|it| it.backlog_asked = None);
    }
}

/// A backlog that has come.
pub(super) struct Arrival {
    bookmark: Bookmark,
    reply: Reply,
    came_at: Millis,
    room: OwnedSemaphorePermit,
}

/// Asks for a mailbox's backlog. There is none if that is not short, or if something cannot wait for it: a removal that
/// word has left in doubt, one of the user's, or a stream.
pub(super) async fn ask(
    peer: &Peer,
    Expected(route): &Expected<'_>,
    bookmark: Option<Bookmark>,
) -> Result<Option<Arrival>, MailError> {
    let is_whole = peer.state().summary(route.dossier).is_some_and(|it| !it.is_withholding);
    let request = bookmark.as_ref().and_then(|it| it.ask_for_backlog(route.dossier));
    let Some((bookmark, request)) = bookmark.zip(request).filter(|_| is_whole) else {
        return Ok(None);
    };
    let mut progress = route.progress.subscribe();
    let awaited = progress.borrow().awaited;
    let is_overtaken =
        |it: &Progress| it.backlog_asked.is_none() || it.awaited > awaited || it.is_pressing();
    let echo = (peer.state().focus == Some(route.dossier)).then(watch::Sender::default);
    let taking = async {
        take_ahead(peer, route, &bookmark, echo.as_ref()?.subscribe()).await?;
        None
    };
    let reply = tokio::select! {
        biased;
        _ = progress.wait_for(is_overtaken) => None,
        reply = route.client.claim.give_way(route.ask_with_echo(peer, &request, echo.as_ref())) => reply,
        Some(never) = taking => never,
    };
    let Some(reply) = reply.transpose()?.filter(|it| bookmark.is_backlog(it)) else {
        return Ok(None);
    };
    let room = peer.state().mail.backlog_room.0.clone();
    let room = room.try_acquire_many_owned(reply.encode().len() as u32).ok();
    route.progress.send_modify(|it| it.backlog_came = room.is_some().then(Instant::now));
    Ok(room.map(|room| Arrival { bookmark, reply, came_at: peer.now(), room }))
}

/// Takes the packs of the dossier on screen as they come, which on a hotel's line is about as fast as it can.
async fn take_ahead(
    peer: &Peer,
    route: &Route,
    bookmark: &Bookmark,
    mut echo: watch::Receiver<Vec<u8>>,
) -> Option<()> {
    let (mut packs, mut seen_bytes, hub) = (Forerunners::default(), 0, route.hub_key);
    loop {
        let has_grown = |it: &Vec<u8>| {
            (seen_bytes + limits::MAIL_REPLY_STEP_BYTES..=BACKLOG_BYTES).contains(&it.len())
        };
        let beginning = echo.wait_for(has_grown).await.ok()?.clone();
        seen_bytes = beginning.len();
        let (sealer, bookmark) = (route.spare_sealer.twin(), bookmark.clone());
        let open = move || {
            packs.open(sealer, &bookmark, &beginning);
            packs
        };
        packs = spawn_blocking(open).await.ok()?;
        route.progress.subscribe().wait_for(|it| !it.is_asking).await.ok()?;
        while packs.is_ready() {
            let take = move |open: &mut OpenDossier| {
                open.take_forerunner(hub, &mut packs);
                packs
            };
            packs = on_thread(&peer.open_worker(route.dossier)?, take).await.ok()?;
        }
    }
}

impl Arrival {
    /// Whether a visit would change nothing, if the dossier has nothing to post.
    pub fn is_quiet(&self) -> bool {
        self.bookmark.is_quiet(&self.reply)
    }

    /// Has another thread open it.
    pub fn open(self, route: &Route) -> JoinHandle<Option<Backlog>> {
        let Self { bookmark, reply, came_at, room } = self;
        let sealer = route.spare_sealer.twin();
        let open = move || (Backlog::open(sealer, &bookmark, reply, came_at), room).0;
        spawn_blocking(open)
    }
}

impl Peer {
    /// Waits while a hub that has answered is sending a dossier's backlog, but not for long, nor once another has
    /// sent it. Any that is or falls silent, or has had its time, is asked for it no more.
    pub(crate) async fn let_backlog_come(&self, id: OpId) {
        let (routes, network_since) = (self.routes(id), self.state().network_since);
        loop {
            let mut next = None;
            for route in &routes {
                let Some(asked) = route.progress.borrow().backlog_asked else { continue };
                let since = network_since.map_or(asked, |it| it.min(asked));
                let since = within_last(limits::MAIL_BACKLOG_LULL, since);
                if route.client.has_answered(since) && asked.elapsed() < limits::MAIL_DEFERENCE {
                    next = Some(route);
                } else {
                    route.progress.send_modify(|it| it.backlog_asked = None);
                }
            }
            let is_taken = |route: &Arc<Route>| {
                let Progress { backlog_asked, backlog_came, .. } = *route.progress.borrow();
                backlog_asked.is_none() && backlog_came > network_since
            };
            let Some(route) = next.filter(|_| !routes.iter().any(is_taken)) else { return };
            let mut progress = route.progress.subscribe();
            _ = timeout(limits::MAIL_REVIEW, progress.wait_for(|it| it.backlog_asked.is_none()))
                .await;
        }
    }
}
