//! What bears on a removal from outside its dossier's graph: other dossiers, files, and who is connected.

use tideline_core::{Dossier, Exhibit, Key, OpId};

use super::plan::Plan;
use crate::{Person, Service, count, list, moving::new_keys::NewKeys};

/// How many dossiers or exhibits are named in one sentence.
const NAMED: usize = 10;

/// A removal that is planned, apart from its plan.
pub(super) struct Departure {
    who: Key,
    person: Person,
    /// The dossier as the removal would leave it.
    after: Dossier,
    /// The revocation of them that it signs, unless it only endorses one.
    revocation: Option<OpId>,
    replaces_key: bool,
    is_colleague_connected: bool,
}

impl Plan<'_> {
    /// The member whom it removes, if there is one.
    pub(super) fn departure(&self) -> Option<Departure> {
        let who = self.removed.filter(|&who| self.opposes(who))?;
        let ledger = self.after.graph().ledger();
        let revokes = |&it: &_| ledger.is_revocation(it) && ledger.get(it).who() == Some(who);
        Some(Departure {
            who,
            revocation: self.entries().find(revokes).map(|it| ledger.id(it)),
            person: Person::of(&self.before.now(), who),
            after: self.after.clone(),
            replaces_key: self.entries().any(|it| ledger.key_replaced_by(it).is_some()),
            is_colleague_connected: self
                .connected()
                .any(|it| self.after.roster().role(it).is_some()),
        })
    }
}

impl Departure {
    /// The warning that nobody else would have the removal yet, if that is so.
    pub fn only_here(&self) -> Option<String> {
        let note = "Until a colleague or a hub has received this removal it is only on this \
                    computer, and would be lost with its disk. Sync soon.";
        (!self.is_colleague_connected).then(|| note.into())
    }

    /// What else the signer should see to, in sentences.
    pub async fn cautions(&self, service: &Service) -> Vec<String> {
        let cautions = [self.other_dossiers(service).await, self.last_copies(service).await];
        cautions.into_iter().flatten().collect()
    }

    /// The keys by which its subject stays in the dossiers to which the work has moved.
    pub async fn new_keys(&self, service: &Service) -> Vec<NewKeys> {
        match self.plain_revocation() {
            Some(_) => service.new_keys_left_in(self.after.id(), self.who).await,
            None => Vec::new(),
        }
    }

    /// Once it is signed: keeps it from following its subject to these keys.
    pub async fn spare(&self, service: &Service, new_keys: Vec<NewKeys>) {
        if let Some(revocation) = self.plain_revocation() {
            service.spare_new_keys(new_keys, revocation).await;
        }
    }

    fn plain_revocation(&self) -> Option<OpId> {
        self.revocation.filter(|_| !self.replaces_key)
    }

    async fn other_dossiers(&self, service: &Service) -> Option<String> {
        self.replaces_key.then_some(())?;
        let (mut others, _) = service.peer.listing().await;
        others.retain(|it| it.id != self.after.id() && it.is_member(self.who));
        let names = others
            .into_iter()
            .map(|it| format!("“{}” ({:.8})", it.title.unwrap_or_default(), it.id));
        Some(format!(
            "The old key still counts in {}. An admin must replace it there too.",
            some_of(names.collect(), "other dossier")?
        ))
    }

    /// The exhibits that would stay listed, though no remaining member is known to have their files.
    async fn last_copies(&self, service: &Service) -> Option<String> {
        let exhibits = self.after.now().exhibits();
        let attachments = exhibits.iter().map(|it| it.attachment).collect();
        let whereabouts = service.peer.availability(self.after.id(), attachments).await.ok()?;
        let is_theirs_alone = |exhibit: &Exhibit, holders: &[Key]| {
            let holders =
                || holders.iter().copied().chain([self.after.graph().author(exhibit.attached)]);
            holders().any(|it| it == self.who)
                && holders().all(|it| self.after.roster().role(it).is_none())
        };
        let lost = exhibits.iter().zip(whereabouts).filter(|(exhibit, found)| {
            !exhibit.is_deleted && !found.is_here() && is_theirs_alone(exhibit, &found.holders)
        });
        let names = lost.map(|(exhibit, _)| format!("“{}”", exhibit.name));
        Some(format!(
            "Nobody but {} is known to have the file of {}. Fetch that first if you can, since no \
             file comes from someone who is removed.",
            self.person,
            some_of(names.collect(), "other exhibit")?
        ))
    }
}

/// The first few `names` and a count of the rest, unless there are none.
fn some_of(mut names: Vec<String>, noun: &str) -> Option<String> {
    if names.len() > NAMED {
        let rest = count(names.split_off(NAMED).len(), noun);
        names.push(rest);
    }
    (!names.is_empty()).then(|| list(&names, "and"))
}
