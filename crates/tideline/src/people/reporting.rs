//! A steward's line to each of her offices: she hears of strikes at once, and sends a roll at each change.
//!
//! The office says which rolls it has, so a start loads no dossier that is unchanged, and an office that has
//! lost its disk is sent them all again. Once it has them all, she [answers](super::muster) for the strikes that she has read.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    pin::pin,
    time::Duration,
};

use futures_util::future::join_all;
use tideline_core::{Key, OpId, Role};
use tideline_node::{Error, PeerTicket, Summary};
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

use super::{
    enquiries::{Mark, Question, mark},
    office::{Rolls, Struck},
    rolls::{Roll, alias},
    strikes::{STRIKES_AT_ONCE, Strikes, Told},
};
use crate::{Problem, Service, kept::Text};

const SHORTEST_RETRY: Duration = Duration::from_millis(125);
const LONGEST_RETRY: Duration = Duration::from_secs(3);
/// The pause after an office has said that the user is not on its staff.
const AFTER_REFUSAL: Duration = Duration::from_secs(8);
/// The pause after an office has failed to take a resignation.
const RESIGNING_AGAIN: Duration = Duration::from_secs(30);
/// How many seats the rolls of one message have, about.
const SEATS_AT_ONCE: usize = 4000;
/// How long a grant waits to hear of the latest strikes.
const PATIENCE: Duration = Duration::from_secs(2);

impl Service {
    /// Keeps a task for each of a steward's offices.
    pub(super) async fn keep_reporting(&self) -> Infallible {
        let (mut changes, mut tasks) = (self.affairs.changes.subscribe(), BTreeMap::new());
        loop {
            let own = self.affairs.cooperative.get();
            let left = own.offices.iter().filter(|it| own.untold.contains(&Text(it.0.key())));
            let offices = own.attended().map(|it| (it, true)).chain(left.map(|it| (&it.0, false)));
            let offices = offices.filter(|it| it.0.key() != self.peer.key());
            let offices = offices.map(|(it, attends)| ((it.to_string(), attends), it.clone()));
            let offices = BTreeMap::from_iter(offices);
            tasks.retain(|task, _| offices.contains_key(task));
            for ((text, attends), office) in offices {
                tasks.entry((text, attends)).or_insert_with(|| match attends {
                    true => JoinSet::from_iter([self.clone().attend(office)]),
                    false => JoinSet::from_iter([self.clone().resign(office)]),
                });
            }
            _ = changes.changed().await;
        }
    }

    /// Tells an office that its reports need not await the user.
    async fn resign(self, office: PeerTicket) {
        let key = Text(office.key());
        while self.ask_once::<()>(&office, &Question::Resign, true).await.is_err() {
            sleep(RESIGNING_AGAIN).await;
        }
        _ = self.affairs.cooperative.revise(move |own| own.untold.remove(&key)).await;
    }

    async fn attend(self, office: PeerTicket) {
        let mut retry = SHORTEST_RETRY;
        loop {
            let session = async {
                self.read_strikes(&office, false).await?;
                retry = SHORTEST_RETRY;
                let watching = async {
                    loop {
                        self.read_strikes(&office, true).await?;
                        sleep(SHORTEST_RETRY).await;
                    }
                };
                tokio::select! {
                    ended = watching => ended,
                    ended = self.send_rolls(&office) => ended,
                }
            };
            let Err::<Infallible, _>(error) = session.await;
            retry = LONGEST_RETRY.min(retry * 2);
            sleep(if matches!(error, Error::NotShared) { AFTER_REFUSAL } else { retry }).await;
        }
    }

    /// Takes all the strikes that an office has, and that this home has not read.
    async fn read_strikes(&self, office: &PeerTicket, mut waits: bool) -> Result<(), Error> {
        let key = Text(office.key());
        loop {
            let before = self.affairs.strikes.get().read.get(&key).cloned().unwrap_or_default();
            let question = Question::Struck { read: before.clone(), waits };
            let Struck { strikes, read, has_more } = self.ask_once(office, &question, true).await?;
            // None is read twice. Any key may be on a card that the user is about to let in, and any signer
            // a clerk in the file that she is about to load.
            let keep = async {
                self.keep_genuine_strikes(strikes).await?;
                let read = read.clone();
                self.affairs
                    .strikes
                    .revise(move |all: &mut Strikes| all.read.insert(key, read))
                    .await
            };
            keep.await.map_err(|_: Problem| Error::Interrupted)?;
            if !has_more || read == before {
                return Ok(());
            }
            waits = false;
        }
    }

    /// Hears the latest strikes from the user's offices, if they answer soon.
    pub(super) async fn ask_offices_for_strikes(&self) {
        let own = self.affairs.cooperative.get();
        let offices = Vec::from_iter(own.own_offices().filter(|it| it.key() != self.peer.key()));
        if self.reach_for_peers(&offices).await.is_ok() {
            let reads = offices.into_iter().map(|office| self.read_strikes(office, false));
            _ = timeout(PATIENCE, join_all(reads)).await;
        }
    }

    /// Keeps an office's rolls up to date, and tells it of the strikes in them.
    async fn send_rolls(&self, office: &PeerTicket) -> Result<Infallible, Error> {
        let put = async |rolls: Rolls, is_last| {
            self.ask_once(office, &Question::Rolls { rolls, is_last }, true).await
        };
        let (mut changes, mut told, mut is_first) = (self.changes(), BTreeSet::new(), true);
        let mut held: BTreeMap<String, Mark> = put(Rolls::new(), false).await?;
        // Another admin may have let the leaver in while this laptop was away.
        let (mut lull, mut has_returned, mut answered) = (pin!(self.peer.lull()), false, None);
        loop {
            let read = self.affairs.strikes.get().read.get(&Text(office.key())).cloned();
            let ((summaries, unreadable), struck) = (self.peer.glance().await, self.struck_keys());
            self.unlist_moved(&summaries).await.map_err(|_| Error::Interrupted)?;
            let untold = struck
                .iter()
                .filter(|&&key| !told.contains(&key) && summaries.iter().any(|it| it.names(key)));
            let untold = Vec::from_iter(untold.copied());
            let mut batch = Rolls::new();
            for summary in &summaries {
                let known = held.get(&alias(summary.id));
                let Some(roll) = self.roll_if_changed(summary, &struck, known).await else {
                    continue;
                };
                batch.insert(alias(summary.id), roll);
                if batch.values().map(Roll::weight).sum::<usize>() >= SEATS_AT_ONCE {
                    held = put(std::mem::take(&mut batch), false).await?;
                }
            }
            if std::mem::take(&mut is_first) || !batch.is_empty() {
                held = put(batch, true).await?;
            }
            let strikes = Vec::from_iter(self.affairs.strikes.get().on(&untold).cloned());
            for some in strikes.chunks(STRIKES_AT_ONCE) {
                self.ask_once::<Told>(office, &Question::Strikes(some.into()), true).await?;
            }
            told.extend(untold);
            let is_whole = unreadable.iter().all(|it| self.is_unlisted(it.id))
                && summaries
                    .iter()
                    .all(|it| self.is_reported(it, &struck, held.get(&alias(it.id))));
            if let Some(read) = read.filter(|it| has_returned && answered.as_ref() != Some(it))
                && is_whole
            {
                self.ask_once::<()>(office, &Question::Answer(read.clone()), true).await?;
                answered = Some(read);
            }
            tokio::select! {
                () = changes.next() => {}
                () = &mut lull, if !has_returned => has_returned = true,
            }
        }
    }

    /// The roll that an office lacks, if it lacks one. The office has the one with the mark `known`.
    async fn roll_if_changed(
        &self,
        summary: &Summary,
        struck: &BTreeSet<Key>,
        known: Option<&Mark>,
    ) -> Option<Roll> {
        let id: OpId = summary.id;
        if self.is_unlisted(id) {
            return known.map(|_| Roll::default());
        }
        // Someone who has lost her seat leaves her roll there, so that reports miss no dossier. It then says nothing new.
        let is_admin = summary.role == Some(Role::Admin);
        (summary.complete && (is_admin || known.is_some())).then_some(())?;
        let (struck, present) = roll_due(summary, struck);
        (known != Some(&present)).then_some(())?;
        self.roll_of(id, struck, present).await.ok()
    }

    /// Whether an office that has the roll with the mark `known` has all that the user owes it of a dossier.
    fn is_reported(&self, summary: &Summary, struck: &BTreeSet<Key>, known: Option<&Mark>) -> bool {
        // Half a copy may lack her own seat.
        let is_hers = summary.role == Some(Role::Admin) || known.is_some() && !summary.complete;
        !is_hers
            || self.is_unlisted(summary.id)
            || (summary.is_sound() || self.is_solitary(summary))
                && known == Some(&roll_due(summary, struck).1)
    }

    /// Whether a whole copy has no colleague and no hub. If it was restored, it would wait for ever to hear one.
    fn is_solitary(&self, summary: &Summary) -> bool {
        let own = self.own_card().map_or_else(|| vec![self.peer.key()], |it| it.keys().to_vec());
        let is_alone = summary.hubs.is_empty() && summary.members.iter().all(|it| own.contains(it));
        summary.complete && !summary.damaged && is_alone
    }

    fn is_unlisted(&self, id: OpId) -> bool {
        self.affairs.cooperative.get().unlisted.contains(&Text(id))
    }
}

/// The `struck` keys that a dossier's roll would speak of now, and its mark.
fn roll_due(summary: &Summary, struck: &BTreeSet<Key>) -> (BTreeSet<Key>, Mark) {
    let speaks = summary.role == Some(Role::Admin) && summary.is_sound();
    let struck =
        BTreeSet::from_iter(struck.iter().copied().filter(|&key| speaks && summary.names(key)));
    let mark = mark([summary.roster_mark().0].into_iter().chain(struck.iter().map(|it| it.0)));
    (struck, mark)
}
