//! Reporting a device lost: its own key strikes it, and the admins and offices are told until it is out.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    time::Duration,
};

use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tideline_core::{Key, OpId, Signer};
use tideline_node::{OpenDossier, PeerTicket, beat};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use utoipa::ToSchema;

use super::{
    device_phrase::DevicePhrase,
    enquiries::Question,
    rolls::SeatState,
    steward::Hitch,
    strikes::{Strike, Strikes, Told},
};
use crate::{Kind, Problem, Service, kept::Text, sealing::RecoveryPhrase};

/// How many peers are told at once, or dossiers synced.
const AT_ONCE: usize = 32;
/// How long each is given to answer.
const PATIENCE: Duration = Duration::from_secs(3);
/// How long the answer waits for the stewards, once they have been told.
const STEWARDS_PATIENCE: Duration = Duration::from_secs(8);
const REVIEW: Duration = Duration::from_millis(250);
/// How often someone who has yet to be told, and who is not at hand, is dialled.
const RETRY: Duration = Duration::from_secs(30);

const UNHEARD: &str = "No colleague or hub answered, and a removal now would exclude any work of that \
    computer that only they have. A running Tideline removes it once it has heard them. If that cannot \
    wait, remove that key yourself.";
const UNSENT: &str =
    "Its removal is only on this computer, so colleagues still send it new text. Sync soon.";

/// Which device is lost.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LoseDevice {
    /// The device phrase, or the lost computer's own recovery phrase.
    pub phrase: String,
    /// With the device phrase, its number on the card.
    #[serde(default)]
    pub device: Option<u8>,
}

/// How the removal of a lost device stands. A running peer goes on with what is left.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct LostDevice {
    /// Its key.
    pub key: String,
    /// Each dossier here that it has been in.
    pub dossiers: Vec<LostFrom>,
    /// The keys of the admins and offices that could not be told.
    pub silent: Vec<String>,
}

/// Where a lost key stands in one dossier.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct LostFrom {
    /// Its id.
    pub dossier: String,
    /// Its name.
    pub name: Option<String>,
    /// By this computer's copy.
    pub state: SeatState,
    /// What the user has yet to see to there, in sentences.
    pub caveat: Option<String>,
}

/// Strikes a device. It is revoked where the user is an admin, once a colleague or a hub has been heard, and by stewards elsewhere.
pub async fn lose_device(service: &Service, request: LoseDevice) -> Result<LostDevice, Problem> {
    let strike = service.strike_of(&request)?;
    let key = strike.key();
    if key == service.peer.key() {
        return Err(
            Kind::Invalid.because("that is the computer in front of you", "report it from another")
        );
    }
    let keep = move |all: &mut Strikes| {
        all.add(vec![strike]);
        all.own.insert(Text(key));
    };
    service.affairs.strikes.revise(keep).await?;
    // Going online to tell of it must not give the thief a last sync.
    if !service.activity.is_online() {
        service.peer.turn_away(&[key]);
    }
    let mut tickets = service.peers_to_tell();
    service.peer.glance().await;
    tickets
        .values_mut()
        .for_each(|it| it.peer.addresses.extend(service.peer.addresses_of(it.key())));
    service.reach_for_peers(&Vec::from_iter(tickets.values())).await?;
    let hitches = service.revoke_wherever_admin(key).await;

    let tickets = service.peers_to_tell();
    let answers = service.tell_of_losses(tickets.values().cloned().collect()).await;
    let is_awaited = |id: OpId| {
        let summary = service.peer.summary_at_hand(id).filter(|it| it.is_member(key))?;
        let will_act = |who: &Key| answers.get(who).is_some_and(|it| it.will_act);
        let steward = summary.admins().iter().copied().find(will_act);
        let has_office = tickets.keys().any(|it| will_act(it) && service.is_office(*it));
        (steward.is_some() || has_office && service.peer.is_roaming()).then_some(steward)
    };
    let await_removal = async |id: OpId| {
        while let Some(steward) = is_awaited(id) {
            sleep(REVIEW).await;
            if let Some(steward) = steward.filter(|_| !service.peer.is_roaming()) {
                _ = service.peer.sync(id, steward, &[], |_| {}).await;
            }
        }
    };
    let named =
        Vec::from_iter(service.peer.glance().await.0.into_iter().filter(|it| it.names(key)));
    let ids = Vec::from_iter(named.iter().map(|it| it.id));
    let removals = stream::iter(ids).for_each_concurrent(AT_ONCE, await_removal);
    _ = timeout_at(Instant::now() + STEWARDS_PATIENCE, removals).await;

    let mut dossiers = Vec::new();
    for summary in named {
        let read = move |open: &mut OpenDossier| SeatState::of(&open.dossier().now(), key);
        let state = service.peer.with(summary.id, read).await.unwrap_or(SeatState::Unheard);
        let caveat = match hitches.get(&summary.id) {
            Some(Hitch::Unheard) if state != SeatState::Final => Some(UNHEARD.into()),
            Some(Hitch::Unsent) if state != SeatState::Member => Some(UNSENT.into()),
            _ => None,
        };
        dossiers.push(LostFrom {
            dossier: summary.id.to_string(),
            name: summary.title,
            state,
            caveat,
        });
    }
    let own = service.own_devices();
    let silent = service
        .peers_to_tell()
        .into_keys()
        .filter(|it| !answers.contains_key(it) && !own.contains(it));
    Ok(LostDevice {
        key: key.to_string(),
        dossiers,
        silent: silent.map(|it| it.to_string()).collect(),
    })
}

impl Service {
    fn strike_of(&self, LoseDevice { phrase, device }: &LoseDevice) -> Result<Strike, Problem> {
        match (DevicePhrase::find(phrase).transpose()?, device) {
            (Some(phrase), &Some(device)) => phrase.strike(self.own_card().as_ref(), device),
            (Some(_), None) => Err(Kind::Invalid.because(
                "that phrase is for all your devices",
                "say which is lost, with --device N",
            )),
            (None, _) => {
                let signer = Signer::from_seed(RecoveryPhrase::read(phrase)?.0);
                Ok(Strike::sign(&signer, signer.key()))
            }
        }
    }

    /// While a device that was reported here has a foothold: the admins there, the offices, and her other devices.
    fn peers_to_tell(&self) -> BTreeMap<Key, PeerTicket> {
        let strikes = self.affairs.strikes.get();
        if strikes.own.is_empty() {
            return BTreeMap::new();
        }
        let mut summaries = self.peer.summaries_at_hand();
        summaries.retain(|it| {
            it.role.is_some() && strikes.own.iter().any(|key| it.footholds().contains(&key.0))
        });
        let admins = summaries.iter().flat_map(|it| it.admins()).copied();
        let devices = self.own_devices().into_iter().filter(|&it| self.peer.can_find(it));
        let offices =
            Vec::from_iter(self.affairs.cooperative.get().offices.iter().map(|it| it.0.clone()));
        let struck = self.struck_keys();
        let all = admins.chain(devices).map(PeerTicket::of).chain(offices).map(|it| (it.key(), it));
        all.filter(|(key, _)| *key != self.peer.key() && !struck.contains(key)).collect()
    }

    /// Gives these peers the strikes of the user's own lost devices, and returns what those who answered said.
    async fn tell_of_losses(&self, peers: Vec<PeerTicket>) -> BTreeMap<Key, Told> {
        let all = self.affairs.strikes.get();
        let own = Vec::from_iter(all.own.iter().map(|it| it.0));
        let question = &Question::Strikes(all.on(&own).cloned().collect());
        let tell = |peer: PeerTicket| async move {
            Some((peer.key(), timeout(PATIENCE, self.ask(&peer, question)).await.ok()?.ok()?))
        };
        let answers = stream::iter(peers).map(tell).buffer_unordered(AT_ONCE).collect::<Vec<_>>();
        answers.await.into_iter().flatten().collect()
    }

    /// Tells each of them once in each run.
    pub(super) async fn keep_telling_of_losses(&self) -> Infallible {
        let (mut changes, mut told, mut own) = (self.changes(), BTreeSet::new(), BTreeSet::new());
        let mut next_dials = Instant::now();
        loop {
            if own != self.affairs.strikes.get().own {
                (own, told) = (self.affairs.strikes.get().own.clone(), BTreeSet::new());
            }
            let mut untold = self.peers_to_tell();
            untold.retain(|key, _| !told.contains(key));
            if untold.is_empty() {
                changes.next().await;
                continue;
            }
            let may_dial = Instant::now() >= next_dials;
            if may_dial {
                next_dials = Instant::now() + RETRY;
            }
            let is_at_hand = |key| self.peer.is_connected(key) || self.peer.is_at_a_hub(key);
            untold.retain(|&key, _| self.peer.is_roaming() && (may_dial || is_at_hand(key)));
            told.extend(self.tell_of_losses(untold.into_values().collect()).await.into_keys());
            beat(1).await;
        }
    }
}
