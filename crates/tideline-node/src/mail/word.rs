//! A laptop's first question on a network: which removals has it missed?
//!
//! It is put for every mailbox at once, before any dossier is loaded, and the answers have nothing else. It waits
//! for no visit, here or at the hub. So each gate opens after a round trip or a few, however long the backlog. If an
//! answer leaves any doubt, the [hearing](super::hearing) reads the whole mailbox, and [asks again](keep_asking) meanwhile.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use tideline_mailbox::{Bookmark, Finding, Inquiry, Reply};
use tokio::{task::spawn_blocking, time::sleep};

use super::{route::Route, visiting::on_thread};
use crate::{OpenDossier, Peer, limits};

/// Asks one hub about one dossier, and enforces what it says.
pub(super) async fn ask(peer: Peer, route: Arc<Route>) -> Option<()> {
    let id = route.dossier;
    peer.state().summary(id).filter(|it| it.complete)?;
    let _turn = route.inquiring.lock().await;
    let (began, asking) = (Instant::now(), Asking::begin(&route));
    let bookmark = route.read_bookmark(&peer).unwrap_or_default();
    let is_trusted = route.progress.borrow().alarm.is_some();
    let question = if is_trusted { Bookmark::ask_for_word } else { Bookmark::ask_for_all_word };
    let reply = route.ask_for_word(&peer, &question(&bookmark, id)).await.ok()?;
    // The alarms say the same, and open that gate.
    if is_trusted && bookmark.rules_out_word(&reply) {
        // The cores are idle until its backlog comes.
        if bookmark.shows_parcels(&reply) && route.progress.borrow().backlog_asked.is_some() {
            let peer = peer.clone();
            tokio::spawn(async move { peer.stream_worker(id).await.map(drop) });
        }
        return Some(());
    }
    inquire(&peer, asking, began, bookmark, reply).await
}

/// Asks beside a reading that has kept peers waiting, until the hub has told all that word can.
pub(super) async fn keep_asking(peer: &Peer, route: &Route, since: Instant) {
    let ask = async || {
        let _turn = route.inquiring.lock().await;
        if route.is_heard_since(since) {
            return Some(());
        }
        let (began, asking) = (Instant::now(), Asking::begin(route));
        let bookmark = route.read_bookmark(peer).unwrap_or_default();
        let request = bookmark.ask_for_all_word(route.dossier);
        inquire(peer, asking, began, bookmark, route.ask_for_word(peer, &request).await.ok()?).await
    };
    let mut pause = Duration::ZERO;
    loop {
        pause = (pause + limits::MAIL_READING_PATIENCE).min(limits::MAIL_LINKED_HUB_PATIENCE);
        sleep(pause).await;
        if ask().await.is_some() {
            return;
        }
    }
}

/// Whether the hub has word of just the removals that are known here. A visit would read every label since the last, and
/// post the user's typing under a new key, and a whole crowd would do so in the same second.
pub(super) async fn is_old_news(peer: &Peer, route: &Route) -> bool {
    let asking = async {
        let (id, hub) = (route.dossier, route.hub_key);
        let (worker, bookmark) = (peer.open_worker(id)?, route.read_bookmark(peer)?);
        let reply = route.ask_for_word(peer, &bookmark.ask_for_all_word(id)).await.ok()?;
        let _room = route.client.word_room.try_acquire_many(reply.encode().len() as u32).ok()?;
        let (sealer, asked) = (route.spare_sealer.twin(), bookmark.clone());
        let opened = spawn_blocking(move || sealer.open_labels_for(&asked, reply)).await.ok()?;
        on_thread(&worker, move |open| open.is_old_word(hub, bookmark, opened)).await.ok()
    };
    let is_old = asking.await == Some(true);
    tracing::debug!(dossier = %route.short_name(), is_old, "an alarm has been looked into");
    is_old
}

/// Follows up the first `reply` to a question that `began` then, and opens the gate if no removal can be left. It
/// gives `None` if it is cut short.
async fn inquire(
    peer: &Peer,
    asking: Asking<'_>,
    began: Instant,
    bookmark: Bookmark,
    reply: Reply,
) -> Option<()> {
    let (route, mut asking) = (asking.0, Some(asking));
    let (hub, mut inquiry) = (route.hub_key, Inquiry::new(bookmark.clone()));
    let (mut answer, mut room) = (Some((route.spare_sealer.twin(), reply)), Vec::new());
    loop {
        let mut opening = None;
        if let Some((sealer, reply)) = answer.take() {
            room.push(route.client.word_room.try_acquire_many(reply.encode().len() as u32).ok()?);
            let asked = bookmark.clone();
            opening = Some(spawn_blocking(move || sealer.open_for(&asked, reply)));
        }
        let (worker, opened) = match opening {
            Some(it) => (peer.pressing_worker(route.dossier).await.ok()?, Some(it.await.ok()?)),
            None => (peer.open_worker(route.dossier)?, None),
        };
        let take =
            move |open: &mut OpenDossier| (open.take_word(hub, &mut inquiry, opened), inquiry);
        let finding;
        (finding, inquiry) = on_thread(&worker, take).await.ok()?;
        match finding {
            Finding::Heard => break,
            _ if route.progress.borrow().heard >= Some(began) => return Some(()),
            Finding::Ask(draft) => {
                let mut sealer = route.spare_sealer.twin();
                let request = sealer.seal(*draft, &rand::random());
                answer = Some((sealer, route.ask_for_word(peer, &request).await.ok()?));
            }
            Finding::Lacking if began.elapsed() < limits::MAIL_REMOVAL_PATIENCE => {
                asking.take();
                sleep(limits::MAIL_LINK_REVIEW).await;
            }
            Finding::Lacking | Finding::Doubt => {
                tracing::debug!(dossier = %route.short_name(), ?finding, "word has left a doubt");
                return Some(());
            }
        }
    }
    tracing::debug!(dossier = %route.short_name(), took = ?began.elapsed(), "word has been heard");
    route.progress.send_modify(|it| it.heard = it.heard.max(Some(began)));
    peer.0.mail_heard.notify_waiters();
    Some(())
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
