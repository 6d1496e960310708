//! A person's card, and her computers. Each has a key of its own, and all are granted together, in advance.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tideline_core::{Key, KeyCard, Role};
use utoipa::ToSchema;

use super::device_phrase::DevicePhrase;
use crate::{Kind, Problem, Service, card_text::CardText, kept::Text};

/// What the home remembers.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct OwnCard {
    pub(super) card: Option<Text<CardText>>,
    /// The other keys on it that have asked this computer for dossiers, and so have had a home.
    pub(super) linked: BTreeSet<Text<Key>>,
}

/// This person's card and computers.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Devices {
    /// What she gives an admin in place of her key, once she has set one up.
    pub card: Option<String>,
    /// Words that stand for all its keys.
    pub fingerprint: Option<String>,
    /// Those keys.
    pub keys: Vec<Device>,
    /// The names of her dossiers that have yet to let them all in, and in which she is an admin.
    pub own_to_admit: Vec<String>,
    /// The names of those in which she must ask an admin.
    pub others_to_admit: Vec<String>,
}

/// One key on a card.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Device {
    /// Its place on the card, from 1.
    pub device: u8,
    /// The key.
    pub key: String,
    /// Whether it is this computer's.
    pub is_this: bool,
    /// Whether this computer has heard from it.
    pub is_seen: bool,
    /// Whether it has been reported lost, or removed from a dossier in which another stayed.
    pub is_lost: bool,
}

/// Makes a card.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields, default)]
pub struct SetUpDevices {
    /// Whether to make one though there is one already.
    pub replace: bool,
}

/// A new card.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct DeviceSetup {
    /// Eighteen words, which are kept nowhere. Whoever has them can act as devices 2 and 3, and report any lost.
    pub phrase: String,
    /// The card.
    #[serde(flatten)]
    pub devices: Devices,
}

/// This person's card and computers.
pub async fn devices(service: &Service) -> Result<Devices, Problem> {
    let Some(card) = service.own_card() else { return Ok(Devices::default()) };
    let summaries = service.peer.glance().await.0;
    let (me, unfit) = (service.peer.key(), service.unfit_keys([card.keys()]));
    let linked = service.affairs.card.get();
    let describe = |(&key, device): (&Key, u8)| Device {
        device,
        key: key.to_string(),
        is_this: key == me,
        is_seen: key == me
            || device == 1
            || linked.linked.contains(&Text(key))
            || service.peer.can_find(key),
        is_lost: unfit.contains(&key),
    };
    let mut devices = Devices {
        fingerprint: Some(CardText::fingerprint(&card)),
        keys: card.keys().iter().zip(1..).map(describe).collect(),
        card: Some(CardText(card.clone()).to_string()),
        ..Devices::default()
    };
    for summary in summaries.into_iter().filter(|it| it.complete && it.moved_to.is_none()) {
        let is_lacking =
            card.keys().iter().any(|&key| !summary.names(key) && !unfit.contains(&key));
        let list = match summary.role.filter(|_| is_lacking) {
            None => continue,
            Some(Role::Admin) => &mut devices.own_to_admit,
            Some(_) => &mut devices.others_to_admit,
        };
        list.push(summary.title.unwrap_or_default());
    }
    Ok(devices)
}

/// Makes a card of this home's key and two new ones, and forgets their secrets.
pub async fn set_up_devices(
    service: &Service,
    request: SetUpDevices,
) -> Result<DeviceSetup, Problem> {
    let phrase = DevicePhrase::draw()?;
    let card = Some(Text(CardText(phrase.card(service.peer.signer())?)));
    let set = move |own: &mut OwnCard| {
        (own.card.is_none() || request.replace)
            .then(|| *own = OwnCard { card, ..OwnCard::default() })
    };
    if service.affairs.card.revise(set).await?.is_none() {
        return Err(Kind::Conflict.because(
            "you have a card already",
            "`tideline device` shows it. If its phrase is lost or its keys are used up, add --replace; a \
             dossier takes the new card once the old one's other keys are removed",
        ));
    }
    service.update_welcome();
    Ok(DeviceSetup { phrase: phrase.words(), devices: devices(service).await? })
}

impl Service {
    pub(crate) fn own_card(&self) -> Option<KeyCard> {
        self.affairs.card.get().card.clone().map(|Text(CardText(card))| card)
    }

    /// Takes a card for the user's own if she has none. Only she can have signed one with her key on it.
    pub(crate) async fn adopt_card(&self, card: KeyCard) -> Result<(), Problem> {
        if card.keys().contains(&self.peer.key()) && card.is_genuine() {
            let adopt = |own: &mut OwnCard| _ = own.card.get_or_insert(Text(CardText(card)));
            self.affairs.card.revise(adopt).await?;
            self.update_welcome();
        }
        Ok(())
    }

    /// The other keys on the user's card that are not known to be lost.
    pub(super) fn own_devices(&self) -> Vec<Key> {
        let Some(card) = self.own_card() else { return Vec::new() };
        let unfit = self.unfit_keys([card.keys()]);
        card.keys()
            .iter()
            .copied()
            .filter(|key| *key != self.peer.key() && !unfit.contains(key))
            .collect()
    }

    /// The same as [`Service::unfit_keys`], once the offices have been asked.
    pub(crate) async fn hear_of_unfit_keys<'a>(
        &self,
        people: impl IntoIterator<Item = &'a [Key]>,
    ) -> BTreeSet<Key> {
        self.ask_offices_for_strikes().await;
        self.peer.glance().await;
        self.unfit_keys(people)
    }

    /// The keys that are struck; and of some `people`, those that a dossier here has removed while it kept
    /// another of that person's. Not everyone is told of a strike.
    pub(crate) fn unfit_keys<'a>(
        &self,
        people: impl IntoIterator<Item = &'a [Key]>,
    ) -> BTreeSet<Key> {
        let (mut unfit, summaries) = (self.struck_keys(), self.peer.summaries_at_hand());
        for keys in people {
            // The copy of someone who is removed stops there, perhaps halfway through one person's keys.
            let current = summaries.iter().filter(|it| it.complete && it.role.is_some());
            let kept = current.filter(|it| keys.iter().any(|&key| it.is_member(key)));
            for summary in kept {
                unfit.extend(
                    keys.iter().filter(|&&key| summary.names(key) && !summary.is_member(key)),
                );
            }
        }
        unfit
    }
}
