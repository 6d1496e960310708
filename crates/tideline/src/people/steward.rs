//! The steward: an admin's own peer, which revokes struck keys unasked once she has opted in. It does the same
//! for a device that she has herself reported lost, from any of her computers.
//!
//! Revocations of one key intersect, so a stale one would exclude work that another had kept. Hence it first
//! hears a colleague or a hub, and gives its seniors time. It keeps no record of what it has done, so an old
//! backup or a replayed strike is harmless.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};

use futures_util::future::join_all;
use tideline_core::{Digest, Key, OpId, Role};
use tideline_node::{Access, OpenDossier, Summary};
use tokio::{
    sync::Semaphore,
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use super::strikes::Strike;
use crate::{Problem, Service};

/// How many dossiers are synced or signed in at once.
const AT_ONCE: usize = 16;
/// How long each senior admin is given to act first, and all of them together.
const SENIORS_TURN: Duration = Duration::from_millis(300);
const SENIORS_TURNS: Duration = Duration::from_secs(3);
/// How many colleagues are synced with at once.
const WITNESSES: usize = 4;
/// How long the others are given once one has been heard.
const STRAGGLERS: Duration = Duration::from_secs(2);
/// How long an attempt may keep other dossiers waiting. It goes on without its turn.
const TURN: Duration = Duration::from_secs(2);
/// How long a user's request waits for anyone to be heard after that.
const USERS_PATIENCE: Duration = Duration::from_secs(20);
/// How often it is checked whether a colleague has come.
const REVIEW: Duration = Duration::from_millis(250);
const LONGEST_RETRY: Duration = Duration::from_secs(60);

/// A dossier's people, and the struck keys among them, as they were when it was last dealt with.
type Case = (Digest, Vec<Key>);

/// Who can speak for a dossier.
#[derive(Default)]
struct Company {
    /// The unstruck members that have ever been heard of, other than the user's keys and the struck people's.
    witnesses: Vec<Key>,
    /// Those keys, which may hold work too, but whose word is not enough.
    kin: Vec<Key>,
    /// Whether it has other people at all, heard of or not.
    has_colleagues: bool,
    seniors: u32,
}

/// Why a removal that the user has asked for is not yet all that it should be.
#[derive(Clone, Copy)]
pub(super) enum Hitch {
    /// Nobody was heard, so it is not signed.
    Unheard,
    /// It is signed, and nobody else is known to have it.
    Unsent,
}

impl Service {
    /// The struck keys that this peer is to revoke.
    fn keys_to_revoke(&self) -> BTreeSet<Key> {
        let mut struck = self.struck_keys();
        let (strikes, card) = (self.affairs.strikes.get(), self.own_card());
        let devices =
            card.iter().flat_map(|it| strikes.on(it.keys())).filter(|it| it.is_by_itself());
        let own =
            BTreeSet::from_iter(devices.map(Strike::key).chain(strikes.own.iter().map(|it| it.0)));
        let is_struck_herself = struck.contains(&self.peer.key());
        let is_steward = self.affairs.cooperative.get().is_steward;
        struck.retain(|key| !is_struck_herself && (is_steward || own.contains(key)));
        struck
    }

    fn case_of(summary: &Summary, struck: &BTreeSet<Key>) -> Option<Case> {
        let keys =
            Vec::from_iter(summary.footholds().iter().copied().filter(|it| struck.contains(it)));
        let may_act = summary.role == Some(Role::Admin) && summary.is_sound();
        (may_act && !keys.is_empty()).then(|| (summary.roster_mark(), keys))
    }

    /// Keeps a task for each dossier in which there is something new to decide.
    pub(super) async fn keep_stewarding(&self) -> Infallible {
        let (mut changes, turns) = (self.changes(), Arc::new(Semaphore::new(AT_ONCE)));
        let (mut tasks, mut busy) = (JoinSet::new(), BTreeSet::new());
        let mut settled = BTreeMap::<OpId, Option<Case>>::new();
        loop {
            let struck = self.keys_to_revoke();
            for summary in self.peer.summaries_at_hand().iter().filter(|_| !struck.is_empty()) {
                let (id, case) = (summary.id, Self::case_of(summary, &struck));
                if case.is_some() && settled.get(&id) != Some(&case) && busy.insert(id) {
                    let (service, turns) = (self.clone(), turns.clone());
                    tasks.spawn(async move { (id, Box::pin(service.settle(id, &turns)).await) });
                }
            }
            let mut ended = tokio::select! {
                () = changes.next() => None,
                Some(ended) = tasks.join_next() => Some(ended),
            };
            while let Some(outcome) = ended.take().or_else(|| tasks.try_join_next()) {
                if let Ok((id, case)) = outcome {
                    busy.remove(&id);
                    settled.insert(id, case);
                }
            }
        }
    }

    /// Deals with a dossier, however long it takes to hear anyone, and says what it has dealt with.
    async fn settle(&self, id: OpId, turns: &Semaphore) -> Option<Case> {
        let present = || Self::case_of(&*self.peer.summary_at_hand(id)?, &self.keys_to_revoke());
        let mut retry = REVIEW;
        loop {
            let keys = present()?.1;
            let attempt = async {
                let turn = turns.acquire().await;
                let company = self.company_of(id).await.map_err(|_| Company::default())?;
                drop(turn);
                if !self.has_heard(id, &company, turns, Duration::MAX).await {
                    return Err(company);
                }
                sleep(SENIORS_TURNS.min(SENIORS_TURN * company.seniors)).await;
                let _turn = turns.acquire().await;
                // A key that was struck since the hearing must wait for the next.
                let Some(mut case) = present() else { return Ok(None) };
                case.1.retain(|key| keys.contains(key));
                let signed = self.revoke_struck(&id.to_string(), case.1.clone()).await;
                signed.map(|()| Some(case)).map_err(|_| company)
            };
            let company = match attempt.await {
                Ok(case) => return case,
                Err(company) => company,
            };
            retry = LONGEST_RETRY.min(retry * 2);
            let at_hand =
                || company.witnesses.iter().filter(|&&it| self.peer.is_connected(it)).count();
            let (before, until) = (at_hand(), Instant::now() + retry);
            while at_hand() <= before && Instant::now() < until {
                sleep(REVIEW).await;
            }
        }
    }

    async fn company_of(&self, id: OpId) -> Result<Company, Problem> {
        let (peer, struck) = (self.peer.clone(), self.struck_keys());
        let look = move |open: &mut OpenDossier| {
            let (view, me) = (open.dossier().now(), peer.key());
            let permissions = view.permissions();
            let (ledger, roster) = (permissions.ledger, permissions.roster);
            let named = struck.iter().copied().filter(|&it| roster.standing(it).is_some());
            let kin = BTreeSet::from_iter(named.chain([me]).flat_map(|key| view.keys_of(key)));
            let rank = |who| {
                let seats = ledger.seats_of(who).iter();
                let held = seats.filter(|it| it.role == Role::Admin && roster.is_open(ledger, it));
                held.map(|it| it.rank).min()
            };
            let others =
                roster.members().map(|it| it.0).filter(|it| *it != me && !struck.contains(it));
            let others = Vec::from_iter(others);
            let seniors =
                others.iter().filter(|&&it| rank(it).is_some_and(|it| Some(it) < rank(me)));
            let seniors = seniors.count() as u32;
            let has_colleagues = others.iter().any(|it| !kin.contains(it));
            let seen = others.into_iter().filter(|&it| view.has_signed(it) || peer.can_find(it));
            let (kin, witnesses) = seen.partition(|it| kin.contains(it));
            Company { witnesses, kin, has_colleagues, seniors }
        };
        Ok(self.peer.with(id, look).await?)
    }

    /// Syncs with some colleagues and the hubs. Says whether any was heard out, or there is none to hear.
    async fn has_heard(
        &self,
        id: OpId,
        company: &Company,
        turns: &Semaphore,
        patience: Duration,
    ) -> bool {
        let mut turn = turns.acquire().await.ok();
        let mut hearing = std::pin::pin!(self.hear(id, company));
        if let Ok(is_heard) = timeout(TURN, &mut hearing).await {
            return is_heard;
        }
        turn.take();
        timeout(patience, hearing).await.unwrap_or(false)
    }

    async fn hear(&self, id: OpId, Company { witnesses, kin, .. }: &Company) -> bool {
        let has_hubs = !self.peer.visited_hubs(id).is_empty();
        // A peer that roams is dialling them already.
        let mut chosen = witnesses.clone();
        chosen.sort_by_key(|&key| !self.peer.is_connected(key));
        chosen.retain(|&key| self.peer.is_connected(key) || !self.peer.is_roaming());
        chosen.truncate(WITNESSES);
        let mut hearings = JoinSet::new();
        let kin = kin.iter().filter(|&&key| self.peer.is_connected(key));
        for (&key, counts) in chosen.iter().map(|it| (it, true)).chain(kin.map(|it| (it, false))) {
            let peer = self.peer.clone();
            hearings.spawn(async move {
                let synced = peer.sync(id, key, &[], |_| {}).await;
                counts
                    && synced
                        .is_ok_and(|it| it.access == Access::Member && it.is_welcome != Some(false))
            });
        }
        if has_hubs {
            let peer = self.peer.clone();
            hearings.spawn(async move {
                let is_whole = |open: &mut OpenDossier| open.uncollected().is_none();
                peer.visit_hubs(id).await.is_ok() && peer.with(id, is_whole).await.unwrap_or(false)
            });
        }
        let mut is_heard = witnesses.is_empty() && !has_hubs;
        while !is_heard && let Some(outcome) = hearings.join_next().await {
            is_heard = outcome.unwrap_or(false);
        }
        _ = timeout(STRAGGLERS, async { while hearings.join_next().await.is_some() {} }).await;
        is_heard
    }

    /// Revokes a key at the user's word wherever she is an admin, after hearing as a steward does, and passes that on.
    pub(super) async fn revoke_wherever_admin(&self, key: Key) -> BTreeMap<OpId, Hitch> {
        let turns = Semaphore::new(AT_ONCE);
        let revoke = async |id: OpId| {
            let turn = turns.acquire().await;
            let company = self.company_of(id).await.ok()?;
            drop(turn);
            let hear = || self.has_heard(id, &company, &turns, USERS_PATIENCE);
            // A lost computer that is connected has brought its own work, and is reading.
            if !hear().await && !self.peer.is_connected(key) {
                return Some((id, Hitch::Unheard));
            }
            let turn = turns.acquire().await;
            // Her answer says where the key still is.
            self.revoke_struck(&id.to_string(), vec![key]).await.ok()?;
            drop(turn);
            let can_tell = !company.witnesses.is_empty() || !self.peer.visited_hubs(id).is_empty();
            let is_sent = hear().await && (can_tell || !company.has_colleagues);
            (!is_sent).then_some((id, Hitch::Unsent))
        };
        let mut due = self.peer.glance().await.0;
        // As with any removal that she asks for, a restored copy need not have heard two members.
        due.retain(|it| it.role == Some(Role::Admin) && it.footholds().contains(&key));
        if !due.is_empty() {
            let members = BTreeSet::from_iter(due.iter().flat_map(|it| it.members.iter().copied()));
            let addresses = members.into_iter().flat_map(|it| self.peer.addresses_of(it));
            // If this fails, nobody is heard.
            _ = self.reach_for(&Vec::from_iter(addresses)).await;
        }
        let ids = Vec::from_iter(due.iter().map(|it| it.id));
        join_all(ids.into_iter().map(revoke)).await.into_iter().flatten().collect()
    }
}
