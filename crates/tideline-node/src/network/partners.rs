//! Choosing whom to be connected to.
//!
//! For each dossier a peer draws a few partners at random from the roster, where no attacker can
//! bias the draw, and now and then replaces the oldest. Most laptops are closed, so it does not wait
//! for one dial to fail before trying another.
//!
//! Only an admin's own peer can say that it holds the user's edits, which are provisional until it
//! does. So after the user has signed something, half the replacements go to admins not met since.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, Instant},
};

use rand::{Rng, seq::IteratorRandom};
use tideline_core::{Key, OpId};
use tideline_sync::Opening;
use tokio::time::{sleep, timeout};

use super::{
    connections::{Contact, Link},
    stream::{self, Stream},
};
use crate::{
    Peer, Summary, limits,
    peer::{Slot, State},
};

/// How long the choice stands if nothing happens.
const REVIEW: Duration = Duration::from_secs(2);
/// The same while partners are lacking.
const REVIEW_SEARCHING: Duration = Duration::from_millis(200);
/// The least time between reviews, so that a storm of events does not become one of work.
const PAUSE: Duration = Duration::from_millis(20);
/// How often our own addresses are checked.
const ANNOUNCEMENT: Duration = Duration::from_secs(5);
/// The least time between saves of the address book.
const SAVE: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Company {
    rotations: BTreeMap<OpId, Instant>,
    /// Whether any dossier has fewer partners than it should, and someone left to try.
    is_searching: bool,
}

/// Runs until the peer shuts down.
pub(crate) async fn keep_company(peer: Peer) {
    let mut company = Company::default();
    let mut next_announcement = Instant::now();
    let mut next_save = Instant::now();
    while !peer.state().is_shutting_down {
        if Instant::now() >= next_announcement && !peer.state().is_manual {
            next_announcement = Instant::now() + ANNOUNCEMENT;
            peer.announce_addresses();
        }
        if Instant::now() >= next_save && peer.state().book.is_unsaved {
            next_save = Instant::now() + SAVE;
            let saver = peer.clone();
            tokio::task::spawn_blocking(move || saver.save_addresses());
        }
        let (unloaded, chosen) = company.review(&mut peer.state(), peer.key());
        if let Some(id) = unloaded {
            _ = peer.background_worker(id).await;
        }
        for key in chosen {
            tokio::spawn(visit(peer.clone(), key));
        }
        sleep(PAUSE).await;
        let patience = if company.is_searching { REVIEW_SEARCHING } else { REVIEW };
        _ = timeout(patience, peer.0.partners_changed.notified()).await;
    }
}

impl Company {
    /// Returns a dossier that must be loaded to learn its members, and the peers to visit.
    fn review(&mut self, state: &mut State, me: Key) -> (Option<OpId>, BTreeSet<Key>) {
        close_unused_connections(state);
        self.is_searching = false;
        if state.is_manual {
            return (None, BTreeSet::new());
        }
        for Slot { unmet_admins, streams, .. } in state.dossiers.values_mut() {
            unmet_admins.retain(|admin| !streams.contains_key(admin));
        }
        let mut slots = Vec::from_iter(&state.dossiers);
        slots.sort_by_key(|(id, _)| state.focus != Some(**id));
        let under_way =
            state.contacts.values().filter(|contact| contact.dialling_since.is_some()).count();
        let (mut unloaded, mut chosen) = (None, BTreeSet::new());
        for (&id, slot) in slots {
            match &slot.summary {
                Some(summary) => {
                    let room = limits::DIALS.saturating_sub(under_way + chosen.len());
                    let picks = self.choose(state, slot, summary, &chosen, me);
                    chosen.extend(picks.into_iter().take(room));
                }
                None if slot.open_worker().is_none() => unloaded = unloaded.or(Some(id)),
                None => {}
            }
        }
        for &key in &chosen {
            state.contacts.entry(key).or_default().dialling_since = Some(Instant::now());
        }
        (unloaded, chosen)
    }

    /// Whom to visit for one dossier, besides those already `chosen` for others.
    fn choose(
        &mut self,
        state: &State,
        slot: &Slot,
        summary: &Summary,
        chosen: &BTreeSet<Key>,
        me: Key,
    ) -> Vec<Key> {
        retire_a_partner(slot, summary);
        let is_promising = |key: &&Key| {
            let since = state.contacts.get(key).and_then(|contact| contact.dialling_since);
            chosen.contains(key) || since.is_some_and(|since| since.elapsed() < limits::DIAL_HOPE)
        };
        let enough = limits::partners(summary.members.len());
        let missing = enough.saturating_sub(chosen_streams(slot, summary).count());
        let rotates = self.is_time_to_rotate(summary.id, slot.open_worker().is_some());
        if (missing == 0 || slot.streams.len() >= limits::ENOUGH_STREAMS) && !rotates {
            return Vec::new();
        }
        let wanted = missing
            .saturating_sub(summary.members.iter().filter(is_promising).count())
            .max(rotates.into());
        // Half a first copy lists people whose removal is in the other half, so it looks nobody up.
        let may_look_up = state.has_relay && summary.complete;
        let is_findable = |key: &Key| {
            *key != me && !slot.streams.contains_key(key) && (may_look_up || state.book.knows(*key))
        };
        let findable = Vec::from_iter(summary.dialled.iter().copied().filter(is_findable));
        self.is_searching |= findable
            .iter()
            .any(|&key| summary.is_member(key) && !is_long_absent(state.contacts.get(&key)));

        let draw = |members: bool, count| {
            let is_due = |key: &Key| {
                summary.is_member(*key) == members && is_due(state.contacts.get(key), members)
            };
            findable.iter().copied().filter(is_due).choose_multiple(&mut rand::rng(), count)
        };
        // A contestable removal may be half of a duel, so its subject is tried when members run out.
        let mut picks = draw(true, wanted);
        if rotates && rand::rng().random_ratio(1, 2) {
            let is_unmet = |key: &&Key| {
                slot.unmet_admins.contains(key) && is_due(state.contacts.get(key), true)
            };
            let admin = findable.iter().filter(is_unmet).choose(&mut rand::rng());
            if let Some((first, admin)) = picks.first_mut().zip(admin) {
                *first = *admin;
            }
        }
        if picks.len() < wanted || (rotates && rand::rng().random_ratio(1, 8)) {
            picks.extend(draw(false, 1));
        }
        picks
    }

    fn is_time_to_rotate(&mut self, id: OpId, is_open: bool) -> bool {
        let period = if is_open { limits::ROTATION_OPEN } else { limits::ROTATION_CLOSED };
        // Peers that started together must not rotate together.
        let next = || Instant::now() + period.mul_f64(rand::rng().random_range(0.5..1.5));
        let due = self.rotations.entry(id).or_insert_with(next);
        let is_due = *due <= Instant::now();
        if is_due || *due > Instant::now() + 2 * period {
            *due = next();
        }
        is_due
    }
}

/// The streams that we opened to members.
fn chosen_streams<'a>(slot: &'a Slot, summary: &Summary) -> impl Iterator<Item = &'a Stream> {
    let is_chosen = |(key, stream): &(&Key, &Stream)| stream.is_ours && summary.is_member(**key);
    slot.streams.iter().filter(is_chosen).map(|(_, stream)| stream)
}

/// Drops the oldest partner, but only once its replacement has had time to prove itself.
fn retire_a_partner(slot: &Slot, summary: &Summary) {
    let is_settled = |stream: &&Stream| stream.since.elapsed() > limits::ROTATION_OPEN;
    let settled = Vec::from_iter(chosen_streams(slot, summary).filter(is_settled));
    if settled.len() > limits::partners(summary.members.len())
        && slot.open_worker().is_some()
        && let Some(oldest) = settled.iter().min_by_key(|stream| stream.since)
    {
        oldest.close();
    }
}

fn is_long_absent(contact: Option<&Contact>) -> bool {
    contact
        .and_then(|contact| contact.failures)
        .is_some_and(|(count, _)| count >= limits::ABSENT_FAILURES)
}

fn is_due(contact: Option<&Contact>, is_member: bool) -> bool {
    let Some(Contact { dialling_since, failures, .. }) = contact else { return true };
    let longest = if is_member && !is_long_absent(contact) {
        limits::RETRY_LONGEST
    } else {
        limits::RETRY_ABSENT
    };
    let has_waited = |(count, last): (u32, Instant)| {
        last.elapsed() >= longest.min(limits::RETRY_SHORTEST * (1 << count.min(10)))
    };
    dialling_since.is_none() && failures.is_none_or(has_waited)
}

fn close_unused_connections(state: &mut State) {
    let used = BTreeSet::from_iter(
        state.dossiers.values().flat_map(|slot| slot.streams.values().map(|stream| stream.link)),
    );
    for contact in state.contacts.values_mut().filter(|contact| contact.dialling_since.is_none()) {
        contact.close("unused", |link| {
            !used.contains(&link.since) && link.since.elapsed() > limits::UNUSED_CONNECTION
        });
    }
}

async fn visit(peer: Peer, key: Key) {
    let connected = peer.connect(key).await;
    if let Ok(link) = &connected {
        peer.open_shared_streams(link, key);
        // Until the streams have registered, this peer must not be drawn again.
        sleep(PAUSE).await;
    }
    let mut state = peer.state();
    let contact = state.contacts.entry(key).or_default();
    contact.dialling_since = None;
    if connected.is_err() {
        contact.fail();
    }
    peer.reconsider_partners();
}

impl Peer {
    /// Opens a stream for each dossier that is shared with a connected peer and has none to it yet.
    /// The finally removed are left to ask, or they would learn who has joined since.
    pub(crate) fn open_shared_streams(&self, link: &Link, key: Key) {
        let state = self.state();
        let mut slots = Vec::from_iter(
            state.dossiers.iter().filter(|(_, slot)| !slot.streams.contains_key(&key)),
        );
        slots.sort_by_key(|(id, _)| state.focus != Some(**id));
        for (&id, summary) in slots.into_iter().map(|(id, slot)| (id, slot.summary.clone())) {
            let (peer, link) = (self.clone(), link.clone());
            tokio::spawn(async move {
                let is_shared = match summary {
                    Some(summary) => summary.dials(key),
                    None => peer.dials_once_loaded(id, key).await,
                };
                if is_shared {
                    stream::open(peer.clone(), link, id, Opening::Chosen).await;
                    // However it ended, opening another at once could become a busy loop.
                    peer.state().contacts.entry(key).or_default().fail();
                }
            });
        }
    }

    /// Whether `key` is worth dialling about a dossier that has no summary.
    async fn dials_once_loaded(&self, id: OpId, key: Key) -> bool {
        self.background_worker(id).await.is_ok()
            && self.with(id, move |open| open.summary().dials(key)).await.unwrap_or(false)
    }
}

#[cfg(test)]
mod tests {
    use tideline_sync::Hello;

    use super::*;

    /// That of a dossier with 250 members, of whom the first is the user and the second the admin.
    fn summary() -> Summary {
        let (id, members) = (OpId([0; 32]), Vec::from_iter((0..250).map(|byte| Key([byte; 32]))));
        Summary {
            id,
            title: None,
            moved_to: None,
            role: None,
            operations: 1,
            complete: true,
            damaged: false,
            admins: vec![members[1]],
            named: members.clone(),
            dialled: members.clone(),
            members,
            hello: Hello { dossier: id, digest: None, dormant: true, credentials: Vec::new() },
        }
    }

    /// Of 200 replacements of a partner, how many begin with the admin.
    fn visits_to_the_admin(has_signed: bool) -> usize {
        let summary = summary();
        let (id, me, admin) = (summary.id, summary.members[0], summary.admins[0]);
        let (mut state, mut slot) = (State::default(), Slot::default());
        state.has_relay = true;
        slot.unmet_admins.extend(has_signed.then_some(admin));
        let is_visited = |_: &u32| {
            let mut company = Company::default();
            company.rotations.insert(id, Instant::now());
            company.choose(&state, &slot, &summary, &BTreeSet::new(), me)[0] == admin
        };
        (0..200).filter(is_visited).count()
    }

    #[test]
    fn after_the_user_signs_about_half_the_new_partners_are_admins_not_met_since() {
        assert!((50..150).contains(&visits_to_the_admin(true)));
        assert!(visits_to_the_admin(false) < 20);
    }

    #[test]
    fn half_a_first_copy_dials_only_those_whose_addresses_it_was_given() {
        let summary = Summary { complete: false, ..summary() };
        let (me, inviter) = (summary.members[0], summary.members[7]);
        let mut state = State { has_relay: true, ..State::default() };
        state.book.hint(inviter, &["127.0.0.1:1".parse().unwrap()]);
        let chosen = BTreeSet::new();
        let picks = Company::default().choose(&state, &Slot::default(), &summary, &chosen, me);
        assert_eq!(picks, [inviter]);
    }
}
