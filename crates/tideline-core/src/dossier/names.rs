//! What people are called, and whose names could be mistaken.
//!
//! A name is content, so a removed person learns no newer ones. It takes effect only if an admin
//! seat covers the edit that gives it.

use std::collections::BTreeMap;

use super::{View, catalogue::Subject};
use crate::{
    Edit, Key, Op, Setting,
    appearance::{Appearance, NameWarning, SHOWN_KEY_DIGITS},
    graph::Effect,
};

/// The warning for each person who has one.
pub(super) type NameWarnings = BTreeMap<Key, NameWarning>;

/// An edit by which an admin, past or present, named someone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NameChange<'a> {
    /// The edit. Whether it [takes effect](View::takes_effect) is another matter.
    pub op: Op,
    /// Whom it names.
    pub who: Key,
    /// What it calls them.
    pub name: &'a str,
    /// What its author saw them called before.
    pub former: Option<&'a str>,
}

impl<'a> View<'a> {
    /// What someone is called in this dossier.
    pub fn person_name(&self, who: Key) -> Option<&'a str> {
        self.name(Subject::PersonName(who))
    }

    /// The changes of people's names, in the order of their arrival.
    pub fn name_changes(&self) -> impl DoubleEndedIterator<Item = NameChange<'a>> {
        let naming = |op| match self.graph().piece(op).effect() {
            Effect::Edit(Edit::Set { setting: Setting::PersonName(who, name), replaces }) => {
                Some((*who, name.as_str(), *replaces))
            }
            _ => None,
        };
        let settings = self.dossier.catalogue.admin_settings.iter();
        let held = settings.filter(move |&&op| self.holds(op));
        held.filter_map(move |&op| {
            let (who, name, replaces) = naming(op)?;
            let replaced = replaces.and_then(naming).filter(|&(subject, ..)| subject == who);
            Some(NameChange { op, who, name, former: replaced.map(|(_, former, _)| former) })
        })
    }

    /// Why a reader might mistake who this is.
    pub fn name_warning(&self, who: Key) -> Option<NameWarning> {
        let found =
            self.name_warnings().get_or_init(|| self.find_name_warnings()).get(&who).copied();
        // Those were found on the strength of cards that nobody had checked.
        let is_forged = self.claimed_card(who).is_some_and(|card| !card.is_genuine());
        found.into_iter().chain(is_forged.then_some(NameWarning::SimilarName)).min()
    }

    /// The members and the removed whose names look like this one.
    pub fn people_named_like(&self, name: &str) -> impl Iterator<Item = Key> + use<'_, 'a> {
        let appearance = Appearance::of(name);
        let is_alike = move |&who: &Key| {
            self.person_name(who).is_some_and(|name| Appearance::of(name).resembles(&appearance))
        };
        self.roster().people().map(|(who, _)| who).filter(is_alike)
    }

    /// The other members and removed people whose keys look like this one when they are cut short.
    pub fn people_keyed_like(&self, key: Key) -> impl Iterator<Item = Key> {
        let people = self.roster().people().map(|(who, _)| who);
        people.filter(move |&who| who != key && shown_start(&who) == shown_start(&key))
    }

    /// Compares everyone who can appear as an author, which includes the holders of seats that never
    /// passed. Those are flagged for looking like a person of the roster, but not the other way
    /// round, or a removed admin could put a warning on anyone by appointing puppets.
    fn find_name_warnings(&self) -> NameWarnings {
        let mut warnings = NameWarnings::new();
        let mut warn = |who, warning: NameWarning| {
            let gravest = warnings.entry(who).or_insert(warning);
            *gravest = warning.min(*gravest);
        };
        let mut first_with_key = BTreeMap::<Vec<u8>, Key>::new();
        let mut first_with_name = BTreeMap::<String, Key>::new();
        let is_listed = |who| self.roster().standing(who).is_some();
        let authors = self.graph().branches().map(|(_, branch)| branch.author);
        let mut unlisted = Vec::from_iter(authors.filter(|&who| !is_listed(who)));
        unlisted.sort_unstable();
        unlisted.dedup();
        for who in self.roster().people().map(|(who, _)| who).chain(unlisted) {
            let name = self.person_name(who);
            let outlines = name.into_iter().flat_map(|name| Appearance::of(name).outlines);
            let namesakes = outlines.map(|it| *first_with_name.entry(it).or_insert(who));
            let twin = *first_with_key.entry(shown_start(&who).into()).or_insert(who);
            let namesakes = namesakes.filter(|&other| !self.share_a_claimed_card(who, other));
            let clashes = namesakes.map(|other| (other, NameWarning::SimilarName));
            for (other, warning) in clashes.chain([(twin, NameWarning::SimilarKey)]) {
                if other != who {
                    warn(who, warning);
                    if is_listed(who) {
                        warn(other, warning);
                    }
                }
            }
            if let Some(warning) = name.and_then(NameWarning::of) {
                warn(who, warning);
            }
        }
        // Whoever looks like one key of a person looks like them all.
        let doubted = warnings.iter().filter(|it| *it.1 == NameWarning::SimilarName);
        for who in Vec::from_iter(
            doubted.flat_map(|(&who, _)| self.claimed_card(who)).flat_map(|it| it.keys()),
        ) {
            warnings.entry(*who).or_insert(NameWarning::SimilarName);
        }
        warnings
    }
}

fn shown_start(key: &Key) -> &[u8] {
    &key.0[..SHOWN_KEY_DIGITS / 2]
}
