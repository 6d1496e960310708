//! Letting a person in by her card: its record, a name for each key, and a grant to each that is not out.
//!
//! An old card lists keys that have since been stolen, so a card never lets a removed key back in. Only one
//! key is made an admin. The record comes first and the grants link it, so no copy has two of the keys
//! without knowing that they are one person's.

use std::collections::BTreeSet;

use tideline_core::{
    Act, Author, Dossier, Edit, Inheritance, Key, KeyCard, Op, Refusal, Role, Setting,
};

use super::{readmission::Readmission, replacement::former_name};
use crate::{Kind, Person, Problem, card_text::CardText, lookup};

/// Someone who is to be let in.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Entrant {
    /// Her card, unless she has only one key.
    pub card: Option<KeyCard>,
    pub keys: Vec<Key>,
    /// Without one she keeps the name that she has.
    pub name: Option<String>,
}

impl Entrant {
    /// Whoever has the card or the whole key that was typed.
    pub fn read(typed: &str, name: Option<String>) -> Result<Self, Problem> {
        match CardText::find(typed).transpose()? {
            Some(card) => Ok(Self::with_card(card, name)),
            None => Ok(Self { card: None, keys: vec![lookup::key(typed)?], name }),
        }
    }

    pub fn with_card(card: KeyCard, name: Option<String>) -> Self {
        Self { keys: card.keys().into(), card: Some(card), name }
    }

    pub fn fingerprint(&self) -> String {
        let of_key = || crate::fingerprint::fingerprint(self.keys[0]);
        self.card.as_ref().map_or_else(of_key, CardText::fingerprint)
    }

    /// The highest role that any of her keys has.
    pub fn role_in(&self, dossier: &Dossier) -> Option<Role> {
        self.keys.iter().filter_map(|&key| dossier.permissions().roster.role(key)).max()
    }
}

/// What lets one person in.
#[derive(Clone, Debug)]
pub(crate) struct Admission {
    pub entrant: Entrant,
    /// Never empty. Her first usable key comes first.
    pub grants: Vec<(Key, Role)>,
    pub name: Option<String>,
    settings: Vec<Edit>,
    acts: Vec<Act>,
}

/// Where, and by whom, people are let in.
#[derive(Clone, Copy)]
pub(crate) struct Door<'a> {
    pub dossier: &'a Dossier,
    pub inheritance: Option<&'a Inheritance>,
    pub me: Key,
    /// The keys that are known elsewhere to be lost, or to have left.
    pub unfit: &'a BTreeSet<Key>,
}

impl Door<'_> {
    /// What gives `entrant` a role on each key that lacks one. There is nothing if none does.
    pub fn admission(self, entrant: &Entrant, role: Role) -> Result<Option<Admission>, Problem> {
        let (view, present) = (self.dossier.now(), entrant.role_in(self.dossier));
        view.require(self.me, Role::Admin)?;
        let role_of = |key| view.permissions().roster.role(key);
        let is_out = |key| {
            (view.permissions().ledger.names(key) || self.inheritance.is_some())
                && Readmission::of(self.dossier, self.inheritance, &BTreeSet::new(), key, None)
                    .is_some()
        };
        if present.is_none() && entrant.keys.iter().any(|&key| is_out(key)) {
            let hint =
                "to let them back in, give a role to each key that is still theirs, by that key";
            return Err(Kind::Conflict.because("they were removed from the dossier", hint));
        }
        let is_usable =
            |&key: &Key| role_of(key).is_some() || !is_out(key) && !self.unfit.contains(&key);
        let usable = Vec::from_iter(entrant.keys.iter().copied().filter(is_usable));
        if usable.is_empty() {
            let cause =
                "each of their keys has been reported lost, or as that of someone who has left";
            return Err(Kind::Conflict.because(cause, "ask them for a new card"));
        }
        let is_recorded = |&key: &Key| view.card_of(key) == entrant.card.as_ref();
        if usable.iter().all(|key| role_of(*key).is_some() && is_recorded(key)) {
            return Ok(None);
        }
        self.require_whole_person(entrant)?;
        let vouches = |key: &Key| is_recorded(key) || !self.unfit.contains(key);
        if present.is_some() && !usable.iter().filter(|&&key| role_of(key).is_some()).any(vouches) {
            return Err(Kind::Conflict.because(
                "only a key that has been reported lost, or as that of someone who has left, says that this card is theirs",
                "a thief could have made it; remove that key, and give a role to each that you know to be theirs",
            ));
        }
        if present > Some(role) {
            let cause = "they have a higher role than that already";
            return Err(
                Kind::Conflict.because(cause, "give the card with that role, or lower it first")
            );
        }
        // Whichever key is an admin already stays the only one.
        let leader =
            usable.iter().copied().find(|&key| present.is_some() && role_of(key) == present);
        let leader = leader.unwrap_or(usable[0]);
        let due = |key| (key, if key == leader { role } else { role.min(Role::Editor) });
        let grants =
            usable.iter().copied().map(due).filter(|&(key, role)| role_of(key) < Some(role));
        let mut grants = Vec::from_iter(grants);
        if grants.is_empty() {
            // Keys that were let in one by one. A grant that follows the record makes it part of their past.
            grants.extend(usable.iter().rfind(|&&key| key != leader).map(|&key| due(key)));
        }
        if grants.is_empty() {
            return Ok(None);
        }
        let name = entrant.name.clone().or_else(|| view.person_name(leader).map(String::from));
        let unnamed = usable.iter().filter(|&&key| view.person_name(key) != name.as_deref());
        let names =
            unnamed.filter_map(|&key| Some(view.set(Setting::PersonName(key, name.clone()?))));
        let record = entrant.card.clone().filter(|_| !usable.iter().all(is_recorded));
        // The keys that a new card drops would otherwise be a second person with her name.
        let hers = BTreeSet::from_iter(entrant.keys.iter().flat_map(|&key| view.keys_of(key)));
        let dropped =
            hers.into_iter().filter(|key| record.is_some() && !entrant.keys.contains(key));
        let former =
            Vec::from_iter(dropped.filter_map(|key| {
                Some(view.set(Setting::PersonName(key, former_name(&view, key)?)))
            }));
        let settings =
            record.map(|card| view.set_card(card)).into_iter().chain(names).chain(former).collect();
        let acts = grants.iter().map(|&(key, role)| view.plan_grant(self.me, key, role));
        let acts = acts.collect::<Result<_, _>>()?;
        Ok(Some(Admission { entrant: entrant.clone(), grants, name, settings, acts }))
    }

    /// A thief can make a card of the key that he has and his own. He cannot have her other keys sign it.
    fn require_whole_person(self, entrant: &Entrant) -> Result<(), Problem> {
        let view = self.dossier.now();
        let roster = view.permissions().roster;
        let mut hers = entrant.keys.iter().flat_map(|&key| view.keys_of(key));
        if let Some(left) =
            hers.find(|key| !entrant.keys.contains(key) && roster.role(*key).is_some())
        {
            let person = Person::of(&view, left);
            return Err(Kind::Conflict.because(
                format!("that card leaves out a key of theirs that is still a member, {person}"),
                "a thief could have made it; if that key is lost, remove it first",
            ));
        }
        match entrant.keys.iter().filter(|key| roster.trustees().contains(key)).count() {
            0 | 1 => Ok(()),
            _ => Err(one_vote_each()),
        }
    }
}

/// Why two keys of one person cannot both be trustees.
pub(crate) fn one_vote_each() -> Problem {
    let cause = "two of the trustees would be one person, who would then have two votes";
    Kind::Conflict.because(cause, "name only one key of each trustee")
}

impl Admission {
    /// Signs some, and gives the first grant.
    pub fn sign_all(all: &[Self], author: &mut Author) -> Result<Op, Refusal> {
        for setting in all.iter().flat_map(|it| &it.settings) {
            author.edit(setting)?;
        }
        // A grant would otherwise leave a long run of these records out of its past.
        author.note_shared(&author.graph().whole());
        let first = author.graph().end();
        all.iter().flat_map(|it| &it.acts).try_for_each(|act| author.act(act).map(drop))?;
        Ok(first)
    }
}
