//! Finding out, before a key is put into an empty home, what one peer knows of it.
//!
//! The question is asked under that key, from memory. So a phrase or an address that is wrong changes nothing,
//! and no home is left with the secret of another device.
//!
//! A key that has had a home may have known of a removal, so the new one listens before it sends. That is
//! spared only where the user's own device says that the key has never had one: it is then a newcomer.

use serde::{Deserialize, Serialize};
use tideline_core::{Key, Signer};
use tideline_node::{Error, OpenDossier, PeerTicket, enquire_as};
use tideline_store::{Records, Rescue, Seed, record};

use super::{
    device_phrase::DevicePhrase,
    devices::OwnCard,
    enquiries::Question,
    fetching::{parse_peer, shares_nothing},
    sources::Sources,
    strikes::{Strike, Strikes},
};
use crate::{
    Kind, Problem, Service,
    card_text::CardText,
    kept::{self, Text},
    sealing::RecoveryPhrase,
};

/// In how many dossiers a key's work is looked for.
const DOSSIERS_SEARCHED: usize = 32;

/// What a peer knows of the key that asks.
#[derive(Serialize, Deserialize)]
pub(super) struct Known {
    /// Whether anything shows that it has had a home.
    is_used: bool,
    /// Whether it is struck, or removed where another on its card is not.
    is_lost: bool,
    /// Its card and that card's strikes, if the peer is on it too.
    card: Option<Text<CardText>>,
    strikes: Vec<Strike>,
}

/// A key that is about to be put into a home, and what that home is to do first.
pub struct Homecoming {
    /// The key's secret.
    pub seed: Seed,
    /// The rescue words, if it came from a recovery phrase that has them.
    pub rescue: Option<Rescue>,
    source: PeerTicket,
    known: Known,
}

impl Homecoming {
    /// Reads a recovery phrase, or a device phrase for `device`, and asks `peer` about that key.
    pub async fn prepare(phrase: &str, device: Option<u8>, peer: &str) -> Result<Self, Problem> {
        let (seed, rescue, must_be_new) = match DevicePhrase::find(phrase).transpose()? {
            Some(phrase) => (phrase.seed(device.unwrap_or(2))?, None, device.is_none()),
            None => RecoveryPhrase::read(phrase).map(|(seed, rescue)| (seed, rescue, false))?,
        };
        let key = Signer::from_seed(seed).key();
        let source = parse_peer(peer, key)?;
        let question = serde_json::to_vec(&Question::Whoami).unwrap_or_default();
        let answer = enquire_as(seed, &source, question).await.map_err(shares_nothing)?;
        let mut known: Known = serde_json::from_slice(&answer).map_err(|_| Error::Interrupted)?;
        let has_both = |Text(CardText(card)): &mut Text<CardText>| {
            card.keys().contains(&key) && card.keys().contains(&source.key())
        };
        known.card = known.card.take_if(has_both);
        known.strikes.retain(|it| it.is_by_itself() && it.is_genuine());
        if known.is_lost {
            let cause = "that key has been reported lost, or removed";
            return Err(
                Kind::Conflict.because(cause, "link another device of your card, by its number")
            );
        } else if known.is_used && must_be_new {
            return Err(Kind::Conflict.because(
                "device 2 has been linked before",
                "say that this is device 3; or if it takes the place of device 2, which nobody else can \
                 have, say that it is device 2",
            ));
        }
        Ok(Self { seed, rescue, source, known })
    }

    /// Leaves word for the next peer of a home into which the key has just been put.
    pub fn record(self, records: &Records) -> Result<(), Problem> {
        let Known { is_used, card, strikes, .. } = self.known;
        if card.is_some() {
            kept::set(records, record::STRIKES, &Strikes::of(strikes))?;
            kept::set(records, record::KEY_CARD, &OwnCard { card, ..OwnCard::default() })?;
            if !is_used {
                records.remove(record::RECOVERED)?;
            }
        }
        let mut sources: Sources = kept::read(records, record::SOURCES)?;
        sources.remember(self.source).is_all_wanted = true;
        kept::set(records, record::SOURCES, &sources)
    }
}

impl Service {
    pub(super) async fn describe_caller(&self, caller: Key) -> Known {
        let own = self.affairs.card.get();
        let card = self.own_card().filter(|it| it.keys().contains(&caller));
        // A device that was itself restored or recovered may have forgotten the others.
        let may_have_forgotten = self.home().is_copy() || self.home().is_recovered();
        let mut is_used =
            own.linked.contains(&Text(caller)) || self.peer.has_address_record(caller);
        let mut keys = card.as_ref().map_or(vec![caller], |it| it.keys().to_vec());
        let named = self.peer.glance().await.0.into_iter().filter(|it| it.names(caller));
        for summary in named.take(DOSSIERS_SEARCHED) {
            let look = move |open: &mut OpenDossier| {
                let view = open.dossier().now();
                (view.has_signed(caller), view.keys_of(caller))
            };
            let (has_signed, hers) = self.peer.with(summary.id, look).await.unwrap_or_default();
            is_used |= has_signed;
            keys.extend(hers);
        }
        let is_first = card.as_ref().is_some_and(|it| it.keys()[0] == caller);
        let strikes = self.affairs.strikes.get();
        Known {
            is_used: is_used || is_first,
            is_lost: self.unfit_keys([&keys[..]]).contains(&caller),
            strikes: card.iter().flat_map(|card| strikes.on(card.keys())).cloned().collect(),
            card: card.filter(|_| !may_have_forgotten).map(|it| Text(CardText(it))),
        }
    }

    /// Notes durably that one of the user's devices has a home, before it is told of any dossier.
    pub(super) async fn note_linked(&self, caller: Key) -> Result<(), Problem> {
        let is_own = self.own_card().is_some_and(|it| it.keys().contains(&caller));
        if is_own && !self.affairs.card.get().linked.contains(&Text(caller)) {
            self.affairs.card.revise(move |own| own.linked.insert(Text(caller))).await?;
        }
        Ok(())
    }
}
