//! A laptop's first question on a network: which removals has it missed?
//!
//! It is put for every mailbox at once, before any dossier is loaded, and the answers have nothing else. So
//! each gate opens after one round trip, however long the backlog. If an answer leaves any doubt, the
//! [hearing](super::hearing) reads the whole mailbox. Where that is slow, it [asks again](ask_beside_reading).

use std::{sync::Arc, time::Instant};

use tideline_mailbox::{Bookmark, Reply};
use tokio::{task::spawn_blocking, time::sleep};

use super::{route::Route, visiting::on_thread};
use crate::{Peer, limits};

/// Asks one hub about one dossier, and enforces what it says.
pub(super) async fn ask(peer: Peer, route: Arc<Route>) {
    let (began, _asking) = (Instant::now(), Asking::begin(&route));
    conclude(&peer, &route, began, ask_under_alarm(&peer, &route).await);
}

/// Asks once a reading has kept peers waiting by work on this side. A first visit takes in a whole history before its
/// last page, and so must one whose alarm cannot be trusted. A hub that is itself late is asked nothing more.
pub(super) async fn ask_beside_reading(peer: &Peer, route: &Route, since: Instant) {
    sleep(limits::MAIL_READING_PATIENCE).await;
    while route.is_awaiting_reply() || route.progress.borrow().is_asking {
        sleep(limits::MAIL_LINK_REVIEW).await;
    }
    if !route.is_heard_since(since) {
        let (began, bookmark) = (Instant::now(), route.read_bookmark(peer).unwrap_or_default());
        if let Ok(reply) = route.ask(peer, &bookmark.ask_for_all_word(route.dossier)).await {
            conclude(peer, route, began, take(peer, route, bookmark, reply).await);
        }
    }
}

fn conclude(peer: &Peer, route: &Route, began: Instant, is_conclusive: Option<bool>) {
    tracing::debug!(dossier = %route.short_name(), ?is_conclusive, "word has been taken");
    if is_conclusive == Some(true) {
        route.progress.send_modify(|it| it.heard = it.heard.max(Some(began)));
        peer.0.mail_heard.notify_waiters();
    }
}

async fn ask_under_alarm(peer: &Peer, route: &Route) -> Option<bool> {
    let id = route.dossier;
    let bookmark = route.read_bookmark(peer).filter(|_| route.progress.borrow().alarm.is_some())?;
    let reply = route.ask(peer, &bookmark.ask_for_word(id)).await.ok()?;
    // The alarms say the same, and open that gate.
    if bookmark.rules_out_word(&reply) {
        // The cores are idle until its backlog comes.
        if bookmark.shows_parcels(&reply) && route.progress.borrow().backlog_asked.is_some() {
            let peer = peer.clone();
            tokio::spawn(async move { peer.stream_worker(id).await.map(drop) });
        }
        return Some(false);
    }
    take(peer, route, bookmark, reply).await
}

/// Enforces the removals in a reply, and says whether no other can be waiting.
async fn take(peer: &Peer, route: &Route, bookmark: Bookmark, reply: Reply) -> Option<bool> {
    let (id, hub) = (route.dossier, route.hub_key);
    let _room = route.client.word_room.try_acquire_many(reply.encode().len() as u32).ok()?;
    let (sealer, asked) = (route.spare_sealer.twin(), bookmark.clone());
    let opening = spawn_blocking(move || sealer.open_for(&asked, reply));
    let worker = peer.pressing_worker(id).await.ok()?;
    let opened = opening.await.ok()?;
    tracing::debug!(dossier = %route.short_name(), %opened, "word is open");
    on_thread(&worker, move |open| open.take_word(hub, &bookmark, opened)).await.ok()
}

/// Has hearings wait for the answer, until this is dropped.
struct Asking<'a>(&'a Route);

impl<'a> Asking<'a> {
    fn begin(route: &'a Route) -> Self {
        route.progress.send_modify(|it| it.is_asking = true);
        Self(route)
    }
}

impl Drop for Asking<'_> {
    fn drop(&mut self) {
        self.0.progress.send_modify(|it| it.is_asking = false);
    }
}
