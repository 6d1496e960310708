//! Fetching every dossier that one peer shares with this person.
//!
//! Each is an ordinary join. So a key that has had another home listens in each before it sends, and no
//! move is followed.

use std::collections::BTreeSet;

use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tideline_core::{Key, OpId};
use tideline_node::{BadTicket, Error, PeerTicket, Ticket};
use tideline_store::record;
use utoipa::ToSchema;

use super::{
    enquiries::{Listed, Question, Shared},
    lock,
    sources::Sources,
};
use crate::{Kind, Problem, Service, kept::Text, lookup, problem::SAME_VERSION};

/// How many first copies are fetched at once. Most are small, and wait for round trips and the disk.
const AT_ONCE: usize = 8;

/// Whom to ask for all of this person's dossiers.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct JoinAll {
    /// The `peer` of their identity, their `KEY@IP:PORT`, or any ticket that they made.
    pub peer: String,
    /// As for a join, in each of the dossiers that they share now.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub still_a_member: Vec<String>,
}

/// What came of fetching several dossiers.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct JoinedAll {
    /// The ids of those whose first copy is now complete, even if it was before.
    pub joined: Vec<String>,
    /// The rest. A running peer goes on trying them.
    pub failed: Vec<NotJoined>,
    /// Those of the joined in which work is held back until a second colleague or a hub has been heard.
    pub listening: Vec<String>,
    /// Those of them that were moved from another dossier. No move is followed, so each may have an alert.
    pub moved: Vec<String>,
}

/// A dossier that has not come.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NotJoined {
    /// Its id.
    pub dossier: String,
    /// Its name.
    pub name: Option<String>,
    /// Why not.
    pub cause: String,
}

impl JoinedAll {
    pub(super) fn add(&mut self, mut more: Self) {
        self.joined.append(&mut more.joined);
        self.failed.append(&mut more.failed);
        self.listening.append(&mut more.listening);
        self.moved.append(&mut more.moved);
    }
}

/// Fetches all that a peer shares with this person, and remembers to ask it for more.
pub async fn join_all(service: &Service, request: JoinAll) -> Result<JoinedAll, Problem> {
    let source = parse_peer(&request.peer, service.peer.key())?;
    let still_members = request.still_a_member.iter().map(|it| lookup::key(it));
    let still_members: Vec<_> = still_members.collect::<Result<_, _>>()?;
    service.reach_for_peers(&[&source]).await?;
    let answer = service.ask::<Shared>(&source, &Question::Shared { known: None }).await;
    let shared = answer.map_err(shares_nothing)?;
    let remembered = source.clone();
    service.affairs.sources.revise(move |sources| _ = sources.remember(remembered)).await?;
    service.note_answer(source.key(), Some(&shared));
    service.fetch_all(&source, shared.dossiers.unwrap_or_default(), &still_members).await
}

pub(super) fn shares_nothing(error: Error) -> Problem {
    let hint = "check that it is the key that they know you by, or try another colleague";
    match error {
        Error::NotShared => Kind::NotFound.because("they share no dossier with this key", hint),
        error => error.into(),
    }
}

/// Reads the address of a peer other than `me`.
pub(super) fn parse_peer(typed: &str, me: Key) -> Result<PeerTicket, Problem> {
    let hint = "it is on their Tideline's first page, under “Your address”";
    match typed.parse::<PeerTicket>() {
        Ok(peer) if peer.key() == me => {
            Err(Kind::Invalid.because("that is the address of your own key", "give another peer's"))
        }
        Ok(peer) => Ok(peer),
        Err(error @ BadTicket::OtherVersion) => Err(Kind::Invalid.because(error, SAME_VERSION)),
        Err(_) => Err(Kind::Invalid.because("that is not the whole address of one peer", hint)),
    }
}

impl Service {
    /// Puts an offline peer online just far enough to reach these.
    pub(super) async fn reach_for_peers(&self, peers: &[&PeerTicket]) -> Result<(), Problem> {
        if peers.is_empty() {
            return Ok(());
        }
        // The dossiers that they list may have hubs anywhere.
        let has_hub = peers.iter().any(|it| !it.hubs.is_empty() || it.peer.relay.is_some());
        let addresses = peers.iter().flat_map(|it| &it.peer.addresses).filter(|_| !has_hub);
        self.reach_for(&Vec::from_iter(addresses.copied())).await
    }

    /// Fetches `dossiers` from a source, the smallest first. The wish for them outlasts a crash.
    pub(super) async fn fetch_all(
        &self,
        source: &PeerTicket,
        mut dossiers: Vec<Listed>,
        still_members: &[Key],
    ) -> Result<JoinedAll, Problem> {
        let key = source.key();
        let turn = lock(&self.affairs.heard).entry(key).or_default().turn.clone();
        let _turn = turn.lock().await;
        let ids = dossiers.iter().map(|it| it.ticket.0.dossier);
        let lacking = BTreeSet::from_iter(ids.filter(|&id| !self.peer.is_member_of(id)).map(Text));
        let want = move |sources: &mut Sources| {
            if let Some(source) = sources.find_mut(key) {
                source.wanted.extend(lacking);
                source.is_all_wanted = false;
            }
        };
        self.affairs.sources.revise(want).await?;

        self.reach_for_peers(&[source]).await?;
        let _sought = self.peer.seek(source);
        dossiers.sort_by_key(|it| it.operations);
        let fetch = |Listed { ticket: Text(ticket), name, .. }| async move {
            (ticket.dossier, name, Box::pin(self.fetch_one(key, ticket, still_members)).await)
        };
        let outcomes = stream::iter(dossiers).map(fetch).buffer_unordered(AT_ONCE);
        let (mut all, mut come, mut refused) = (JoinedAll::default(), Vec::new(), Vec::new());
        for (id, name, outcome) in outcomes.collect::<Vec<_>>().await {
            let dossier = id.to_string();
            match outcome {
                Ok(()) => come.push(id),
                Err(Problem { kind, cause, .. }) => {
                    refused.extend(matches!(kind, Kind::Forbidden | Kind::Invalid).then_some(id));
                    all.failed.push(NotJoined { dossier, name, cause });
                }
            }
        }
        all.joined.extend(come.iter().map(OpId::to_string));
        let listening = come.iter().filter(|&&id| self.peer.is_withholding(id));
        all.listening.extend(listening.map(OpId::to_string));
        let summaries = self.peer.glance().await.0.into_iter();
        let moved = summaries.filter(|it| it.moved_from.is_some() && come.contains(&it.id));
        all.moved.extend(moved.map(|it| it.id.to_string()));
        lock(&self.affairs.heard).entry(key).or_default().trouble =
            all.failed.first().map(|it| it.cause.clone());
        self.note_arrivals(key, come, refused).await?;
        Ok(all)
    }

    async fn fetch_one(&self, source: Key, ticket: Ticket, people: &[Key]) -> Result<(), Problem> {
        let id = ticket.dossier;
        if ticket.peers.first().is_none_or(|it| it.key != source) {
            return Err(Kind::Invalid.because("their ticket names someone else", "ask a colleague"));
        }
        if !self.peer.is_member_of(id) {
            self.join(&self.peer.without_redirections(ticket)).await?;
        } else if self.peer.is_withholding(id) {
            // The source may be the witness for whom this copy waits. The answer says if it still does.
            self.vouch_before_asking(id, vec![source], people.to_vec()).await?;
            _ = self.peer.sync(id, source, &[], |_| {}).await;
        }
        self.vouch_for(id, people.to_vec()).await
    }

    /// Wants these dossiers no more, and learns from those that have come what the source and the user are called, and her card.
    async fn note_arrivals(
        &self,
        source: Key,
        come: Vec<OpId>,
        refused: Vec<OpId>,
    ) -> Result<(), Problem> {
        let (me, mut own_name) = (self.peer.key(), self.own_name());
        let was_nameless = own_name.is_none();
        let mut name = self.affairs.sources.get().find(source).and_then(|it| it.name.clone());
        let mut card = self.own_card();
        for &id in come.iter().take(AT_ONCE) {
            let read = move |open: &mut tideline_node::OpenDossier| {
                let view = open.dossier().now();
                (
                    [source, me].map(|who| view.person_name(who).map(String::from)),
                    view.card_of(me).cloned(),
                )
            };
            let ([theirs, own], hers) = self.peer.with(id, read).await.unwrap_or_default();
            (name, own_name, card) = (name.or(theirs), own_name.or(own), card.or(hers));
        }
        if let Some(card) = card {
            self.adopt_card(card).await?;
        }
        if let Some(own_name) = own_name.filter(|_| was_nameless) {
            let records = self.home().records();
            self.aside(move || records.put(record::NAME, own_name.as_bytes())).await??;
        }
        let note = move |sources: &mut Sources| {
            if let Some(source) = sources.find_mut(source) {
                source.wanted.retain(|it| !come.contains(&it.0) && !refused.contains(&it.0));
                source.name = name;
            }
        };
        self.affairs.sources.revise(note).await
    }
}
