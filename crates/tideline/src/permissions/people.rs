//! Who is in a dossier, and what they are called.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tideline_core::{Dossier, Key, Permissions, View};
use utoipa::{IntoParams, ToSchema};

use super::{
    consequences::{self, LastSeen},
    replacement::last_role,
};
use crate::{
    Person, Problem, Removal, Role, Service, Standing, Viewed, card_text::CardText,
    fingerprint::fingerprint, lookup,
};

/// The access roster, by key. It is the same on every peer that holds the same operations and notices.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Members {
    /// The holders of open seats.
    pub members: BTreeMap<String, Role>,
    /// Everyone else who has had a seat.
    pub removed: BTreeMap<String, Removal>,
    /// The members again, with the keys that one card lists together.
    #[serde(default)]
    pub people: Vec<KeysOfPerson>,
}

/// One member.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct KeysOfPerson {
    /// What she is called.
    pub name: Option<String>,
    /// Her keys that hold open seats, the highest first.
    pub keys: Vec<String>,
}

/// The permission state, for people to read.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct People {
    /// The admins from senior to junior, then editors, readers and the removed.
    pub people: Vec<Profile>,
    /// How many trustees carry a motion.
    pub quorum: u32,
}

/// One person's place in a dossier.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Profile {
    /// Who.
    pub person: Person,
    /// Their key as words, to compare with what their own `tideline id` prints.
    pub fingerprint: String,
    /// Their role, or their removal.
    pub standing: Standing,
    /// If they are removed, the role that they last had.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub former_role: Option<Role>,
    /// Whether their removal, though final, lapses if a senior removes its author before hearing of it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_lapse: bool,
    /// Whether their endorsements are votes.
    pub is_trustee: bool,
    /// Whether this is their peer.
    pub is_you: bool,
    /// Its number, if this is one of the keys on a card.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub device: Option<u8>,
    /// For the highest of those keys: that card, which stands for them all in a request.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub card: Option<String>,
    /// With it, the card's fingerprint.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub card_fingerprint: Option<String>,
    /// For each of the others: that highest key. They are one person, and are to be shown as one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub same_person_as: Option<String>,
}

/// The two rosters differ only while a permission operation is held ahead of its content.
#[derive(Clone, Copy, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct WhichRoster {
    /// `true` asks for the applied roster, which goes with the log and the digest.
    pub applied: Option<bool>,
}

/// The members and the removed.
pub async fn members(
    service: &Service,
    dossier: &str,
    which: WhichRoster,
) -> Result<Viewed<Members>, Problem> {
    let me = service.peer.key();
    let list = move |dossier: &Dossier| {
        let mut permissions = dossier.permissions();
        if which.applied == Some(true) {
            permissions.roster = permissions.applied_roster;
        }
        let roster = permissions.roster;
        let removal = |(who, _): (Key, _)| match Standing::of(permissions, me, who)? {
            Standing::Removed(removal) => Some((who.to_string(), removal)),
            Standing::Member(_) => None,
        };
        let view = dossier.now();
        let person = |(who, _): (Key, _)| {
            let mut keys = lookup::by_rank(&view, view.keys_of(who));
            keys.retain(|&key| roster.role(key).is_some());
            let name = (keys.first() == Some(&who)).then(|| Person::of(&view, who).name)?;
            Some(KeysOfPerson { name, keys: keys.iter().map(Key::to_string).collect() })
        };
        let mut people = Vec::from_iter(roster.members().filter_map(person));
        people.sort_by(|one, other| one.name.cmp(&other.name));
        Ok(Members {
            people,
            members: roster.members().map(|(key, role)| (key.to_string(), role.into())).collect(),
            removed: roster.removed().filter_map(removal).collect(),
        })
    };
    service.view(dossier, list).await
}

/// Everyone, with names, seniority and trustees.
pub async fn people(service: &Service, dossier: &str) -> Result<Viewed<People>, Problem> {
    let me = service.peer.key();
    service.view(dossier, move |dossier| Ok(profiles(&dossier.now(), me))).await
}

/// The other members, each with the time claimed for their latest edit here.
pub async fn last_seen(service: &Service, dossier: &str) -> Result<Viewed<Vec<LastSeen>>, Problem> {
    let me = service.peer.key();
    let list = move |dossier: &Dossier| {
        let view = dossier.now();
        let others = view
            .permissions()
            .roster
            .members()
            .filter(|&(who, _)| who != me && !view.is_spare(who));
        Ok(Vec::from_iter(others.map(|(who, _)| consequences::last_seen(&view, who))))
    };
    service.view(dossier, list).await
}

fn profiles(view: &View, me: Key) -> People {
    let Permissions { ledger, roster, .. } = view.permissions();
    let mut everyone = Vec::from_iter(roster.people());
    everyone.sort_by_cached_key(|&(who, _)| {
        let role = roster.role(who);
        let seats = ledger.seats_of(who).iter();
        let best = seats.filter(|seat| Some(seat.role) == role && roster.is_open(ledger, seat));
        (std::cmp::Reverse(role), best.map(|seat| seat.rank).min())
    });
    let may_lapse = super::finality::may_lapse(view);
    let chief = |who| {
        let mut keys = lookup::by_rank(view, view.keys_of(who));
        keys.sort_by_key(|&key| roster.role(key).is_none());
        keys.first().copied().unwrap_or(who)
    };
    let card = |who| view.card_of(who).filter(|_| chief(who) == who);
    let describe = |(who, standing): (_, tideline_core::rule::Standing)| Profile {
        device: view
            .card_of(who)
            .and_then(|card| card.keys().iter().zip(1..).find(|it| *it.0 == who))
            .map(|it| it.1),
        card: card(who).map(|it| CardText(it.clone()).to_string()),
        card_fingerprint: card(who).map(CardText::fingerprint),
        same_person_as: Some(chief(who)).filter(|&it| it != who).map(|it| it.to_string()),
        person: Person::of(view, who),
        fingerprint: fingerprint(who),
        standing: Standing::of(view.permissions(), me, who).unwrap_or(standing.into()),
        former_role: roster
            .role(who)
            .is_none()
            .then(|| last_role(view, who))
            .flatten()
            .map(Role::from),
        may_lapse: may_lapse(who),
        is_trustee: roster.trustees().contains(&who),
        is_you: who == me,
    };
    People { people: everyone.into_iter().map(describe).collect(), quorum: roster.quorum() }
}
