//! The questions that peers ask each other beside their dossiers, and the answers. Both are JSON.

use std::time::Duration;

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::to_vec;
use tideline_core::{Key, OpId, codec::Reader, graph::Name, limits};
use tideline_node::{Enquiry, Error, PeerTicket, Ticket};
use tokio::{
    sync::mpsc::Receiver,
    time::{sleep, timeout},
};

use super::{
    office::Rolls,
    strikes::{Cursor, Strike},
};
use crate::{Service, kept::Text};

/// For how long an answer that has nothing new is put off.
pub(super) const LONGEST_WAIT: Duration = Duration::from_secs(50);
/// How long a change is given for others to join it, so that many bring one answer.
pub(super) const SETTLING: Duration = Duration::from_millis(100);
/// How many dossiers one answer lists.
const DOSSIERS_LISTED: usize = 4096;
/// How many ends of a log of permissions one answer has.
const FORKS_TOLD: usize = 16;
/// A connection that was dead when it was taken up is found out by the first try.
const TRIES: usize = 3;

/// A digest of an answer, by which the next question says what is known already.
pub(super) type Mark = String;

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Question {
    /// Of which of your dossiers am I a member? It is answered with [`Shared`].
    Shared { known: Option<Mark> },
    /// What do you know of my key? It is answered with [`Known`](super::linking::Known).
    Whoami,
    /// Keep these. It is answered with [`Told`](super::strikes::Told).
    Strikes(Vec<Strike>),
    /// The same from a clerk to an office, which gives back all its signatures on these keys.
    Offboard { keys: Vec<Text<Key>>, strikes: Vec<Strike> },
    /// From staff to an office: which keys have been struck? It is answered with [`Struck`](super::office::Struck).
    Struck { read: Cursor, waits: bool },
    /// Likewise: keep these, which may be the last that are due. It is answered with the marks of all that are kept.
    Rolls { rolls: Rolls, is_last: bool },
    /// Likewise: you have the present rolls of all my dossiers, made since I had read this much of your strikes.
    Answer(Cursor),
    /// Likewise: I am your steward no longer.
    Resign,
    /// From a clerk to an office: where do these keys stand? It is answered with a [`Report`](super::office::Report).
    Report(Vec<Text<Key>>),
    /// From one trustee to another: what is the last that I signed of this dossier's permissions?
    LastSigned(Text<OpId>),
}

/// The dossiers that a peer would send to the one who asked.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Shared {
    pub mark: Mark,
    /// There is none if the mark is the one that was known.
    pub dossiers: Option<Vec<Listed>>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Listed {
    pub ticket: Text<Ticket>,
    pub name: Option<String>,
    pub operations: u32,
}

impl Service {
    /// Asks a peer something, dialling it if need be.
    pub(super) async fn ask<T: DeserializeOwned>(
        &self,
        peer: &PeerTicket,
        question: &Question,
    ) -> Result<T, Error> {
        for _ in 1..TRIES {
            match self.ask_once(peer, question, true).await {
                Err(Error::Interrupted) => sleep(SETTLING).await,
                outcome => return outcome,
            }
        }
        self.ask_once(peer, question, true).await
    }

    pub(super) async fn ask_once<T: DeserializeOwned>(
        &self,
        peer: &PeerTicket,
        question: &Question,
        holds_the_line: bool,
    ) -> Result<T, Error> {
        let question = serde_json::to_vec(question).unwrap_or_default();
        let answer = match peer.key() == self.peer.key() {
            // A clerk's own peer may be an office.
            true => Box::pin(self.answer(peer.key(), question)).await.ok_or(Error::NotShared)?,
            false => self.peer.enquire(peer, question, holds_the_line).await?,
        };
        serde_json::from_slice(&answer).map_err(|_| Error::Interrupted)
    }

    /// The ends of the user's log of permissions, as `trustee` has it. No operation passes either way.
    pub(crate) async fn ask_last_signed(&self, trustee: Key, id: OpId) -> Option<Vec<Name>> {
        let (trustee, question) = (PeerTicket::of(trustee), Question::LastSigned(Text(id)));
        let bytes = hex::decode(self.ask::<String>(&trustee, &question).await.ok()?).ok()?;
        let mut from = Reader::new(&bytes);
        Some(std::iter::from_fn(|| Name::decode(&mut from).ok()).take(FORKS_TOLD).collect())
    }

    pub(super) async fn answer_enquiries(&self, mut enquiries: Receiver<Enquiry>) {
        while let Some(Enquiry { from, question, mut reply }) = enquiries.recv().await {
            let service = self.clone();
            tokio::spawn(async move {
                let answer = tokio::select! {
                    answer = service.answer(from, question) => answer,
                    () = reply.closed() => None,
                };
                _ = reply.send(answer.unwrap_or_default());
            });
        }
    }

    async fn answer(&self, from: Key, question: Vec<u8>) -> Option<Vec<u8>> {
        let keys = |keys: Vec<Text<Key>>| {
            Vec::from_iter(keys.into_iter().take(limits::CARD_KEYS).map(|it| it.0))
        };
        // Rolls are long, and the thread that runs the network must not wait for them.
        let read = tokio::task::spawn_blocking(move || serde_json::from_slice(&question));
        let answer = match read.await.ok()?.ok()? {
            Question::Shared { known } => {
                self.note_linked(from).await.ok()?;
                to_vec(&self.list_shared(from, known).await)
            }
            Question::Whoami => to_vec(&self.describe_caller(from).await),
            Question::Strikes(strikes) => to_vec(&self.take_strikes(from, strikes, &[]).await?),
            Question::Offboard { keys: asked, strikes } => {
                to_vec(&self.take_strikes(from, strikes, &keys(asked)).await?)
            }
            Question::Struck { read, waits } => {
                to_vec(&self.list_strikes(from, read, waits).await?)
            }
            Question::Rolls { rolls, is_last } => {
                to_vec(&self.take_rolls(from, rolls, is_last).await?)
            }
            Question::Answer(read) => to_vec(&self.take_answer(from, read).await?),
            Question::Resign => to_vec(&self.take_resignation(from).await?),
            Question::LastSigned(Text(id)) => {
                let mut bytes = Vec::new();
                let ends = self.last_signed(id, from, FORKS_TOLD).await?;
                ends.iter().for_each(|it| it.encode(&mut bytes));
                to_vec(&hex::encode(bytes))
            }
            Question::Report(asked) => to_vec(&self.report_on(from, keys(asked)).await?),
        };
        answer.ok()
    }

    async fn list_shared(&self, caller: Key, known: Option<Mark>) -> Shared {
        let present = || mark(self.peer.shared_with(caller).iter().map(|it| it.id.0));
        let mut rosters = self.peer.watch_rosters();
        let change = async {
            while known == Some(present()) && rosters.changed().await.is_ok() {
                sleep(SETTLING).await;
            }
        };
        if timeout(LONGEST_WAIT, change).await.is_err() {
            return Shared { mark: known.unwrap_or_default(), dossiers: None };
        }
        let shared = self.peer.tickets_for(caller).await;
        let mark = mark(shared.iter().map(|(it, _)| it.id.0));
        let listed = shared.into_iter().take(DOSSIERS_LISTED).map(|(summary, ticket)| Listed {
            ticket: Text(ticket),
            name: summary.title.clone(),
            operations: summary.operations,
        });
        Shared { mark, dossiers: Some(listed.collect()) }
    }
}

pub(super) fn mark(parts: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Mark {
    let mut hasher = blake3::Hasher::new();
    parts.into_iter().for_each(|part| _ = hasher.update(part.as_ref()));
    hex::encode(&hasher.finalize().as_bytes()[..16])
}
