//! An office: an ordinary peer that is always on, and that also keeps a bureau's strikes and rolls.
//!
//! It can seat nobody and remove nobody, since each steward checks every signature for herself. It reads only
//! the dossiers that have granted it a role.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex},
};

use serde::{Deserialize, Serialize};
use tideline_core::{Key, OpId};
use tideline_node::{OpenDossier, unix_millis, unix_seconds};
use tideline_store::record;
use tokio::time::timeout;
use utoipa::ToSchema;

use super::{
    cooperative::Charter,
    enquiries::{LONGEST_WAIT, Mark},
    lock,
    muster::Attendance,
    rolls::{Findings, Receipt, Roll, alias},
    staff,
    strikes::{Cursor, STRIKES_AT_ONCE, Strike},
};
use crate::{
    Problem, Service,
    kept::{self, Text},
};

/// How many seats one steward's rolls may have in all: a hundred dossiers of 300 people with three keys each.
const SEATS_A_STEWARD: usize = 100_000;
/// How many rolls.
const ROLLS_A_STEWARD: usize = 4096;
/// For how long an office that was restored says that it may lack rolls, unless all its staff have called.
const CATCHING_UP_MS: u64 = 7 * 24 * 60 * 60 * 1000;

/// What the home remembers.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Office {
    /// There are none unless it is an office.
    pub(super) clerks: BTreeSet<Text<Key>>,
    /// Each key of the staff, with its owner's name.
    pub(super) staff: BTreeMap<Text<Key>, String>,
}

impl Office {
    pub(super) fn is_open(&self) -> bool {
        !self.clerks.is_empty()
    }

    pub(super) fn employs(&self, key: Key) -> bool {
        self.staff.contains_key(&Text(key))
    }

    pub(super) fn callers(&self) -> impl Iterator<Item = Key> {
        self.staff.keys().chain(&self.clerks).map(|it| it.0)
    }
}

/// One steward's rolls, by their dossiers' aliases.
pub(super) type Rolls = BTreeMap<String, Roll>;

/// The rolls that an office holds. Each steward's are one record.
#[derive(Default)]
pub(super) struct Archive {
    rolls: tokio::sync::Mutex<Option<BTreeMap<Key, Arc<Rolls>>>>,
    /// The staff who have brought their rolls up to date since this peer started.
    reported: Mutex<BTreeSet<Key>>,
}

/// Makes this peer an office, or gives it newer files.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BecomeOffice {
    /// The text of the `cooperative.json`.
    pub cooperative: String,
    /// That of the bureau's list of staff.
    pub staff: String,
}

/// An office.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct OfficeOpened {
    /// Its address, for the cooperative's file.
    pub peer: String,
    /// How many people it serves.
    pub staff: usize,
}

/// Makes this peer an office.
pub async fn become_office(
    service: &Service,
    request: BecomeOffice,
) -> Result<OfficeOpened, Problem> {
    let clerks = Charter::read(&request.cooperative)?.clerks;
    let rows = service.aside(move || staff::of_team(staff::read(&request.staff)?, None)).await??;
    let people = rows.len();
    let keys = rows.into_iter().flat_map(|row| {
        let name = row.entrant.name.unwrap_or_default();
        row.entrant.keys.into_iter().map(move |key| (Text(key), name.clone()))
    });
    let new = Office { clerks, staff: keys.collect() };
    service.affairs.office.revise(|office| *office = new).await?;
    service.update_welcome();
    Ok(OfficeOpened { peer: service.peer.own_ticket().to_string(), staff: people })
}

/// The next of an office's valid strikes.
#[derive(Serialize, Deserialize)]
pub(super) struct Struck {
    pub strikes: Vec<Strike>,
    pub read: Cursor,
    pub has_more: bool,
}

/// What an office tells a clerk.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Report {
    pub findings: Findings,
    /// Whether it was restored, and so may lack rolls.
    pub is_catching_up: bool,
    /// There is none unless it knows all the keys to be struck.
    pub attendance: Option<Attendance>,
}

impl Service {
    /// Gives one of the staff the strikes after those that she has `read`, and if she `waits`, not until there
    /// are any. A strike that only one clerk has signed is told to nobody, least of all its subject.
    pub(super) async fn list_strikes(
        &self,
        caller: Key,
        read: Cursor,
        waits: bool,
    ) -> Option<Struck> {
        self.affairs.office.get().employs(caller).then_some(())?;
        let next = || {
            let all = self.affairs.strikes.get();
            let valid = all.valid(&self.clerks());
            let cursor = |count| Cursor::after(&valid[..count]);
            let from = if read.0 <= valid.len() && cursor(read.0) == read { read.0 } else { 0 };
            let to = valid.len().min(from + STRIKES_AT_ONCE);
            let strikes = valid[from..to].iter().map(|&it| it.clone()).collect();
            Struck { strikes, read: cursor(to), has_more: to < valid.len() }
        };
        let mut changes = self.affairs.changes.subscribe();
        let news = async {
            while waits && next().strikes.is_empty() && changes.changed().await.is_ok() {}
        };
        _ = timeout(LONGEST_WAIT, news).await;
        Some(next())
    }

    /// All the rolls that this peer holds, by their senders.
    pub(super) async fn rolls_held(&self) -> Result<BTreeMap<Key, Arc<Rolls>>, Problem> {
        self.with_archive(|all| all.clone()).await
    }

    async fn with_archive<T>(
        &self,
        use_it: impl FnOnce(&mut BTreeMap<Key, Arc<Rolls>>) -> T,
    ) -> Result<T, Problem> {
        let (mut archive, records) =
            (self.affairs.archive.rolls.lock().await, self.home().records());
        let load = move || {
            let senders = records
                .suffixes(record::ROLLS)?
                .into_iter()
                .filter_map(|it| Some((it.parse().ok()?, it)));
            senders
                .map(|(key, it)| Ok((key, Arc::new(kept::read(&records, record::ROLLS.of(&it))?))))
                .collect::<Result<_, Problem>>()
        };
        let all = match archive.take() {
            Some(all) => all,
            None => tokio::task::spawn_blocking(load).await.map_err(Problem::unexpected)??,
        };
        Ok(use_it(archive.insert(all)))
    }

    /// Those of `keys` that are on some roll.
    pub(super) async fn enrolled(&self, keys: &[Key]) -> Result<BTreeSet<Key>, Problem> {
        let held = self.rolls_held().await?;
        let rolls = || held.values().flat_map(|it| it.values());
        Ok(keys
            .iter()
            .copied()
            .filter(|&key| rolls().any(|it| it.seats.contains_key(&Text(key))))
            .collect())
    }

    /// Keeps a steward's rolls durably, and gives her the marks of all that it has of hers.
    /// One that is beyond her quota is left out. She sees that, and so answers for no strike.
    /// Once she is struck she can withdraw none, or she could take her own dossiers out of the report on her.
    pub(super) async fn take_rolls(
        &self,
        sender: Key,
        new: Rolls,
        is_last: bool,
    ) -> Option<BTreeMap<String, Mark>> {
        self.affairs.office.get().employs(sender).then_some(())?;
        self.enlist(sender).await?;
        let mut rolls =
            self.with_archive(|all| all.get(&sender).cloned()).await.ok()?.unwrap_or_default();
        if !new.is_empty() {
            let may_withdraw = !self.struck_keys().contains(&sender);
            let mut seats: usize = rolls.values().map(Roll::weight).sum();
            for (alias, mut roll) in new.into_iter().filter(|it| it.0.len() == 64) {
                let others = seats - rolls.get(&alias).map_or(0, Roll::weight);
                if roll.seats.is_empty() {
                    if may_withdraw {
                        Arc::make_mut(&mut rolls).remove(&alias);
                        seats = others;
                    }
                    continue;
                }
                // A dossier forgets no key, so a roll that does is from an old disk. Such a key stays, unheard.
                if let Some(earlier) = rolls.get(&alias) {
                    for (&key, &standing) in &earlier.seats {
                        roll.seats.entry(key).or_insert(standing);
                    }
                }
                let has_place = rolls.len() < ROLLS_A_STEWARD || rolls.contains_key(&alias);
                if has_place && others + roll.weight() <= SEATS_A_STEWARD {
                    (seats, roll.received_at_s) = (others + roll.weight(), unix_seconds());
                    Arc::make_mut(&mut rolls).insert(alias, roll);
                }
            }
            let (records, kept) = (self.home().records(), rolls.clone());
            let save = move || kept::write(&records, record::ROLLS.of(&sender.to_string()), &kept);
            tokio::task::spawn_blocking(save).await.ok()?.ok()?;
            self.with_archive(|all| all.insert(sender, rolls.clone())).await.ok()?;
        }
        lock(&self.affairs.archive.reported).extend(is_last.then_some(sender));
        Some(rolls.iter().map(|(alias, roll)| (alias.clone(), roll.mark.clone())).collect())
    }

    /// Tells a clerk where some keys stand, once they are validly struck.
    pub(super) async fn report_on(&self, caller: Key, mut keys: Vec<Key>) -> Option<Report> {
        let (office, struck) = (self.affairs.office.get(), self.struck_keys());
        (office.clerks.contains(&Text(caller)) && !struck.contains(&caller)).then_some(())?;
        let are_struck = keys.iter().all(|key| struck.contains(key));
        keys.retain(|key| struck.contains(key));
        let is_catching_up = self.is_catching_up(&office, &struck);
        // An answer follows its rolls, so those that are read after it are no older.
        let senders = self.rolls_held().await.ok()?;
        let attendance =
            are_struck.then(|| self.attendance(&keys, &struck, |it| senders.contains_key(&it)));
        let mut findings =
            Findings { copies: self.receipts_of_copies(&keys).await, rolls: Vec::new() };
        for (&sender, rolls) in &self.rolls_held().await.ok()? {
            let mut receipts = Vec::from_iter(
                rolls.iter().flat_map(|(alias, it)| it.receipts(alias, sender, &keys)),
            );
            // Her roll still shows that the dossier is there.
            let is_unheeded = struck.contains(&sender) || !office.employs(sender);
            receipts
                .iter_mut()
                .filter(|_| is_unheeded)
                .for_each(|it| it.state = super::SeatState::Unheard);
            findings.rolls.append(&mut receipts);
        }
        Some(Report { findings, is_catching_up, attendance })
    }

    fn is_catching_up(&self, office: &Office, struck: &BTreeSet<Key>) -> bool {
        let home = self.home();
        let is_recent = home
            .taken_over_at_ms()
            .is_none_or(|it| unix_millis().saturating_sub(it) < CATCHING_UP_MS);
        let reported = lock(&self.affairs.archive.reported);
        let heard = office.staff.iter().filter(|(key, _)| reported.contains(&key.0));
        let heard = BTreeSet::from_iter(heard.map(|(_, name)| name));
        let is_awaited =
            |(key, name): (&Text<Key>, &String)| !struck.contains(&key.0) && !heard.contains(name);
        (home.is_copy() || home.is_recovered()) && is_recent && office.staff.iter().any(is_awaited)
    }

    /// Where struck `keys` stand by this peer's own sound copies, of dossiers of which it is a member.
    pub(super) async fn receipts_of_copies(&self, keys: &[Key]) -> Vec<Receipt> {
        let mut summaries = self.peer.glance().await.0;
        summaries.retain(|it| {
            it.role.is_some() && it.is_sound() && keys.iter().any(|&key| it.names(key))
        });
        let mut receipts = Vec::new();
        for id in summaries.into_iter().map(|it| it.id) {
            let roll = self.roll_of(id, keys.iter().copied().collect(), Mark::new()).await;
            receipts
                .extend(roll.iter().flat_map(|it| it.receipts(&alias(id), self.peer.key(), keys)));
        }
        receipts
    }

    pub(super) async fn roll_of(
        &self,
        id: OpId,
        struck: BTreeSet<Key>,
        mark: Mark,
    ) -> Result<Roll, Problem> {
        let copy = self.peer.with(id, |open: &mut OpenDossier| open.dossier().clone()).await?;
        self.aside(move || Roll::of(&copy.now(), &struck, mark)).await
    }
}
