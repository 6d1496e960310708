//! Which keys are one person's. An admin records a [`KeyCard`], and cannot forge one.
//!
//! Signatures are checked only when it matters, and then once.

use super::{Dossier, View, catalogue::Subject};
use crate::{Edit, Key, KeyCard, Log, Setting, graph::Effect};

impl<'a> View<'a> {
    /// The card that is in force for `who`, genuine or not.
    pub(super) fn claimed_card(&self, who: Key) -> Option<&'a KeyCard> {
        match self.in_force(Subject::KeyCard(who))? {
            (_, Edit::Set { setting: Setting::KeyCard(card), .. }) => Some(card),
            _ => None,
        }
    }

    /// The card that is in force for `who`, if it is genuine.
    pub fn card_of(&self, who: Key) -> Option<&'a KeyCard> {
        self.claimed_card(who).filter(|card| card.is_genuine())
    }

    /// The keys of the person who has the key `who`, in the order of her card.
    pub fn keys_of(&self, who: Key) -> Vec<Key> {
        let Some(card) = self.card_of(who) else { return vec![who] };
        card.keys().iter().copied().filter(|&key| self.claimed_card(key) == Some(card)).collect()
    }

    /// Whether two keys are one, or have the same genuine card in force.
    pub fn are_one_person(&self, one: Key, other: Key) -> bool {
        one == other || self.share_a_claimed_card(one, other) && self.card_of(one).is_some()
    }

    pub(super) fn share_a_claimed_card(&self, one: Key, other: Key) -> bool {
        self.claimed_card(one).is_some_and(|card| self.claimed_card(other) == Some(card))
    }

    /// Whether `who` has signed anything here.
    pub fn has_signed(&self, who: Key) -> bool {
        [Log::Edits, Log::Permissions]
            .iter()
            .any(|&log| !self.graph().branches_of(who, log).is_empty())
    }

    /// Whether `who` may be a key that is only on paper: it has signed nothing, and an earlier key on its
    /// card is a member. This checks no signature, so it must decide only whom to wait for, or to seek.
    pub fn is_spare(&self, who: Key) -> bool {
        let earlier = self.claimed_card(who).into_iter().flat_map(KeyCard::keys);
        earlier
            .take_while(|&&key| key != who)
            .any(|&key| self.permissions().roster.role(key).is_some())
            && !self.has_signed(who)
    }

    /// The edit that puts a card in force for each of its keys.
    pub fn set_card(&self, card: KeyCard) -> Edit {
        let present =
            card.keys().iter().filter_map(|&it| self.settings().in_force(Subject::KeyCard(it)));
        let replaces =
            present.max_by_key(|&op| self.dossier.catalogue.succession(self.graph(), op));
        Edit::Set { setting: Setting::KeyCard(card), replaces }
    }
}

impl Dossier {
    /// Whether two keys are one, or anyone who was ever an admin has put them on one card. Unlike
    /// [`View::are_one_person`], nothing that is signed later can take this back.
    pub fn may_be_one_person(&self, one: Key, other: Key) -> bool {
        let has_both = |&op| match self.graph().piece(op).effect() {
            Effect::Edit(Edit::Set { setting: Setting::KeyCard(card), .. }) => {
                card.keys().contains(&one) && card.keys().contains(&other)
            }
            _ => false,
        };
        one == other || self.catalogue.admin_settings.iter().any(has_both)
    }
}
