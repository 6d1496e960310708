//! Asking the sources again, for as long as the peer runs.
//!
//! A question stays open until its answer changes, so a new dossier is heard of at once and an idle line
//! costs nothing. A colleague is asked while some dossier has the two connected, and is otherwise seldom dialled.
//! What the user's own devices and offices list is fetched unasked, and so at an office is what its staff do.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    time::Duration,
};

use tideline_core::Key;
use tideline_node::{Error, PeerTicket, beat};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};

use super::{
    enquiries::{Listed, Question, SETTLING, Shared},
    sources::Sources,
};
use crate::{Service, kept::Text};

/// A laptop that has just started has its own dossiers to catch up with first.
const START: Duration = Duration::from_secs(2);
/// How often a colleague who is not connected is dialled.
const COLLEAGUE_DIAL: Duration = Duration::from_secs(10 * 60);
/// How often one's own device or office is, at the least. A device that starts dials the others.
const TRUSTED_DIAL: Duration = Duration::from_secs(60);
/// How often someone is from whom dossiers are awaited.
const AWAITED_DIAL: Duration = Duration::from_secs(5);
const SHORTEST_RETRY: Duration = Duration::from_millis(250);
/// The pause after a peer has said that it shares nothing, or after a first copy has failed.
const AFTER_REFUSAL: Duration = Duration::from_secs(8);

/// How one peer is followed.
struct Source {
    ticket: PeerTicket,
    /// Whether all that it lists is fetched.
    takes_all: bool,
    /// Whether the user has asked for all of that once, and has had no answer.
    is_all_wanted: bool,
    wanted: BTreeSet<Text<tideline_core::OpId>>,
    /// The longest time between dials, unless it is never dialled.
    dials: Option<Duration>,
}

impl Service {
    /// Keeps a task for each source.
    pub(super) async fn follow_sources(&self) -> Infallible {
        let (mut changes, mut tasks) = (self.affairs.changes.subscribe(), BTreeMap::new());
        let start = Instant::now() + START;
        loop {
            let (office, own) = (self.affairs.office.get(), self.affairs.cooperative.get());
            let mut keys = BTreeSet::from_iter(
                self.affairs.sources.get().peers.iter().map(|it| it.ticket.0.key()),
            );
            keys.extend(own.own_offices().map(PeerTicket::key));
            keys.extend(self.own_card().iter().flat_map(|card| card.keys()));
            keys.extend(self.peer.connected().into_iter().filter(|&key| office.employs(key)));
            keys.remove(&self.peer.key());
            tasks.retain(|key, task: &mut JoinSet<_>| {
                keys.contains(key) && task.try_join_next().is_none()
            });
            for key in keys {
                tasks
                    .entry(key)
                    .or_insert_with(|| JoinSet::from_iter([self.clone().follow(key, start)]));
            }
            tokio::select! {
                _ = changes.changed() => {}
                _ = beat(1), if office.is_open() => {}
            }
        }
    }

    fn source(&self, key: Key) -> Option<Source> {
        let (sources, own) = (self.affairs.sources.get(), self.affairs.cooperative.get());
        let (remembered, office) =
            (sources.find(key), own.own_offices().find(|it| it.key() == key));
        let is_on_card = self.own_card().is_some_and(|card| card.keys().contains(&key));
        let is_device = is_on_card && self.own_devices().contains(&key);
        let is_staff = self.affairs.office.get().employs(key);
        if is_on_card && !is_device || self.struck_keys().contains(&key) {
            return None;
        }
        let (is_all_wanted, wanted) =
            remembered.map(|it| (it.is_all_wanted, it.wanted.clone())).unwrap_or_default();
        // A key that is only on paper has no address, and is never dialled.
        let is_findable = office.is_some() || remembered.is_some() || self.peer.can_find(key);
        let dials = match () {
            () if is_all_wanted || !wanted.is_empty() => Some(AWAITED_DIAL),
            () if is_device || office.is_some() => is_findable.then_some(TRUSTED_DIAL),
            () => remembered.map(|_| COLLEAGUE_DIAL),
        };
        let ticket =
            office.or(remembered.map(|it| &it.ticket.0)).cloned().unwrap_or(PeerTicket::of(key));
        Some(Source {
            ticket,
            takes_all: is_device || office.is_some() || is_staff,
            is_all_wanted,
            wanted,
            dials,
        })
    }

    async fn follow(self, key: Key, start: Instant) -> Option<()> {
        let (mut known, mut retry, mut next_dial) = (None, SHORTEST_RETRY, Instant::now());
        if !self.source(key)?.is_all_wanted {
            tokio::time::sleep_until(start).await;
        }
        loop {
            let is_at_hand = self.peer.is_connected(key);
            if !is_at_hand && (Instant::now() < next_dial || !self.is_remembered_or_found(key)) {
                beat(1).await;
                continue;
            }
            let source = self.source(key)?;
            let is_awaited = source.dials == Some(AWAITED_DIAL);
            if !(source.is_all_wanted
                || self.peer.is_roaming() && (is_at_hand || source.dials.is_some()))
            {
                beat(1).await;
                continue;
            }
            let question = Question::Shared { known: known.take().filter(|_| !is_awaited) };
            let holds_the_line =
                !is_at_hand || is_awaited || source.takes_all && source.dials.is_some();
            let answer = self.ask_once::<Shared>(&source.ticket, &question, holds_the_line).await;
            if is_awaited || !matches!(answer, Err(Error::Interrupted)) {
                self.note_answer(key, answer.as_ref().ok());
            }
            retry = if answer.is_ok() { SHORTEST_RETRY } else { (retry * 2).min(COLLEAGUE_DIAL) };
            next_dial = Instant::now()
                + match source.dials {
                    Some(longest @ (AWAITED_DIAL | TRUSTED_DIAL)) => retry.min(longest),
                    _ => COLLEAGUE_DIAL,
                };
            let pause = match answer {
                Ok(Shared { mark, dossiers }) => {
                    let has_come = self.take_wanted(key, dossiers).await?;
                    known = has_come.then_some(mark);
                    if has_come { SETTLING } else { AFTER_REFUSAL }
                }
                Err(Error::NotShared) => AFTER_REFUSAL,
                Err(_) => retry.min(AWAITED_DIAL),
            };
            sleep(pause).await;
        }
    }

    /// Whether anything says where a peer might be. This is asked often, and costs little.
    fn is_remembered_or_found(&self, key: Key) -> bool {
        self.affairs.sources.get().find(key).is_some()
            || self.is_office(key)
            || self.peer.can_find(key)
    }

    /// Fetches those of the `dossiers` that the user wants of a source, and says whether all have come.
    async fn take_wanted(&self, key: Key, dossiers: Option<Vec<Listed>>) -> Option<bool> {
        let source = self.source(key)?;
        let Some(mut dossiers) = dossiers else { return Some(true) };
        let id = |it: &Listed| Text(it.ticket.0.dossier);
        if source.is_all_wanted && dossiers.is_empty() {
            // A peer that has just started may list nothing yet.
            return Some(false);
        } else if !source.is_all_wanted {
            // One from which the user has been removed, or that she holds as evidence, is not replaced unasked.
            let is_new = |it: &Listed| {
                self.peer
                    .summary_at_hand(id(it).0)
                    .is_none_or(|it| !it.complete && !self.peer.is_evidence(&it))
            };
            dossiers.retain(|it| source.wanted.contains(&id(it)) || source.takes_all && is_new(it));
            // What it no longer shares is an offer, if it ever does again.
            let listed = Vec::from_iter(dossiers.iter().map(id));
            let give_up = move |sources: &mut Sources| {
                sources.find_mut(key).map(|it| it.wanted.retain(|id| listed.contains(id)))
            };
            _ = self.affairs.sources.revise(give_up).await;
        }
        if dossiers.is_empty() {
            return Some(true);
        }
        let fetched = self.fetch_all(&source.ticket, dossiers, &[]).await;
        Some(fetched.is_ok_and(|it| it.failed.is_empty()))
    }
}
