//! A restored copy's one question: whether a colleague, whose removal it may have forgotten, is still a member.
//!
//! Only the user answers it, by naming that colleague. No ticket, default or plain yes does.

use serde::{Deserialize, Serialize};
use tideline_core::{Key, OpId, View};
use tideline_node::{Access, Error, Obstacle, OpenDossier, Progress, Report};
use utoipa::ToSchema;

use crate::{Kind, Person, Problem, Service, lookup, service::Desk};

/// Whom a restored copy has heard, and whom it waits for, before it sends anything.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Listening {
    /// The colleagues who have called. It is enough that the user says of one that they are still a member.
    pub heard: Vec<Person>,
    /// The others, whose word would end the wait too. So would that of a hub that has lost nothing.
    pub unheard: Vec<Person>,
}

impl Listening {
    pub(crate) fn of(view: &View, report: &Report) -> Option<Self> {
        let people = |keys: &[Key]| keys.iter().map(|&who| Person::of(view, who)).collect();
        report.must_listen.then(|| Self {
            heard: people(&report.heard_witnesses),
            unheard: people(&report.unheard_witnesses),
        })
    }
}

/// The user's word that a colleague is still a member.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StillAMember {
    /// Their key, the start of it, or their name.
    pub who: String,
}

/// What came of that word.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Vouched {
    /// What the copy still waits for, if anything. It must hear that colleague before it relies on them.
    pub listening: Option<Listening>,
}

/// Has a restored copy rely on one colleague's word about who is removed. Any other copy ignores it.
pub async fn still_a_member(
    service: &Service,
    dossier: &str,
    StillAMember { who }: StillAMember,
) -> Result<Vouched, Problem> {
    let vouch = move |desk: &mut Desk| {
        let who = lookup::person(&desk.dossier().now(), &who)?;
        desk.open.rely_on_source(who);
        Ok(Vouched { listening: Listening::of(&desk.dossier().now(), &desk.open.report()) })
    };
    service.with(dossier, vouch).await
}

impl Service {
    /// The person who is meant by a whole key, or by anything else that a dossier knows them by.
    pub(crate) async fn person_in(&self, id: OpId, typed: &str) -> Result<Key, Problem> {
        if lookup::is_whole_key(typed) || !self.peer.dossiers().contains(&id) {
            return lookup::key(typed);
        }
        let typed = typed.to_owned();
        self.peer.with(id, move |open| lookup::person(&open.dossier().now(), &typed)).await?
    }

    /// Takes the user's word for `people`, who may have been heard already.
    pub(crate) async fn vouch_for(&self, id: OpId, people: Vec<Key>) -> Result<(), Problem> {
        if !people.is_empty() {
            let rely = |open: &mut OpenDossier| {
                people.into_iter().for_each(|who| open.rely_on_source(who));
            };
            self.peer.with(id, rely).await?;
        }
        Ok(())
    }

    /// Takes the user's word for `people` before a sync with `partners`, which could not end while work
    /// is kept back. Says whether there was a whole copy here to take it.
    pub(crate) async fn vouch_before_asking(
        &self,
        id: OpId,
        partners: Vec<Key>,
        people: Vec<Key>,
    ) -> Result<bool, Problem> {
        let is_here = !people.is_empty() && self.peer.dossiers().contains(&id);
        let rely = move |open: &mut OpenDossier| {
            for who in people {
                // A partner is about to say what they know now.
                if partners.contains(&who) { open.rely_on(who) } else { open.rely_on_source(who) }
            }
            open.is_complete()
        };
        Ok(is_here && self.peer.with(id, rely).await?)
    }

    /// Runs a `sync` with `peer`, given the people who the user says are `still_members`. It fails if
    /// work is kept from that peer for want of anybody's word.
    pub(crate) async fn sync_vouching(
        &self,
        id: OpId,
        peer: Key,
        still_members: Vec<Key>,
        sync: impl Future<Output = Result<Progress, Error>>,
    ) -> Result<Progress, Problem> {
        let was_complete = self.vouch_before_asking(id, vec![peer], still_members.clone()).await?;
        let outcome = sync.await;
        if !was_complete && outcome.is_ok() {
            self.vouch_for(id, still_members).await?;
        }
        let may_differ = match &outcome {
            Ok(it) => it.access == Access::Member && it.is_welcome != Some(false) && !it.is_in_sync,
            Err(Error::Stuck(Obstacle::DigestsDiffer | Obstacle::TheirCopyIsBehind)) => true,
            Err(_) => false,
        };
        if may_differ {
            self.require_nothing_kept_from(id, peer, Kind::Pending).await?;
        }
        Ok(outcome?)
    }

    /// Fails, with this `kind` of problem, if the copy keeps its work from `peer` for want of anybody's word.
    pub(crate) async fn require_nothing_kept_from(
        &self,
        id: OpId,
        peer: Key,
        kind: Kind,
    ) -> Result<(), Problem> {
        let in_doubt = move |open: &mut OpenDossier| {
            let is_listening = open.is_complete() && open.report().must_listen;
            is_listening.then(|| Person::of(&open.dossier().now(), peer))
        };
        let Some(person) = self.peer.with(id, in_doubt).await? else { return Ok(()) };
        Err(kind.because(
            format!(
                "{person} was sent nothing, since this copy may be an old one that has \
                 forgotten their removal"
            ),
            format!(
                "sync with a second colleague or a hub; or if you know that they are still a \
                 member, add `--still-a-member {peer}`"
            ),
        ))
    }
}
