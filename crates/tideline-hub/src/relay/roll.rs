//! Telling a client which of those whom it seeks are here.
//!
//! It is told only of those who seek it too, so nobody can watch for someone who has removed them. The
//! others who are here are called on its behalf, and decide for themselves whether to answer. Of those of
//! whom it is told, the ones who know of few others are told of it in turn, so that colleagues who were alone hear that it
//! has come. The rest learn that from its dial or their next roll, and an arrival in a dossier of 300 wakes nobody.

use std::sync::Arc;

use iroh_relay::protos::relay::RelayToClientMsg;
use rand::seq::IndexedRandom;
use tideline_net::{
    Charge, Key,
    desk::{self, Hint},
};
use tokio::time::{Instant, sleep_until};

use super::clients::{Client, Clients};
use crate::limits;

/// Whom one client seeks.
#[derive(Default)]
pub(super) struct Roll {
    /// In order.
    sought: Arc<[Hint]>,
    /// A bit for each of those, which is set if it has been told that they are here.
    told: Vec<u8>,
    /// A roll that costs the client no bytes is not answered before this.
    rested_at: Option<Instant>,
    _charge: Option<Charge>,
}

impl Roll {
    /// Notes that it is told whether someone is here, and says whether it thought otherwise.
    pub fn tell_of(&mut self, key: &Key, is_here: bool) -> bool {
        let Ok(index) = self.sought.binary_search(&desk::hint(key)) else { return false };
        let Some(byte) = self.told.get_mut(index / 8) else { return false };
        let is_news = (*byte >> (index % 8) & 1 == 1) != is_here;
        *byte ^= u8::from(is_news) << (index % 8);
        is_news
    }

    fn knows_few(&self) -> bool {
        self.told.iter().map(|it| it.count_ones() as usize).sum::<usize>()
            < limits::CALLED_AT_A_ROLL
    }
}

/// The reply to a [roll](desk::Lane::Roll), unless that is malformed.
pub(super) async fn answer(
    clients: &Clients,
    client: &Arc<Client>,
    request: &[u8],
) -> Option<Vec<u8>> {
    let (hints, rest) = request.as_chunks();
    let hints = Arc::<[Hint]>::from_iter(hints.iter().copied().map(Hint::from_be_bytes));
    (rest.is_empty() && hints.is_sorted()).then_some(())?;
    let (before, rested_at) = {
        let roll = client.roll();
        (roll.sought.clone(), roll.rested_at)
    };
    if let Some(rested_at) = rested_at.filter(|_| hints.is_empty()) {
        sleep_until(rested_at).await;
    }
    let sought = if hints.is_empty() { before.clone() } else { hints };
    let bytes = size_of_val(&*sought).saturating_sub(limits::UNCHARGED_ROLL_BYTES);
    let _charge = clients.is_charged(client).then(|| client.account.charge(bytes));
    let rested_at = Some(Instant::now() + limits::ROLL_REST_A_KEY * sought.len() as u32);
    // This comes first, so that of two who arrive together at least one is told of the other.
    *client.roll() = Roll { sought: sought.clone(), told: Vec::new(), rested_at, _charge };

    let (own, mut bits) = (desk::hint(client.key.as_bytes()), vec![0; sought.len().div_ceil(8)]);
    let (mut colleagues, mut others) = (Vec::new(), Vec::new());
    for (index, other) in clients.find_all(&sought) {
        if clients.is_own(&other) {
            bits[index / 8] |= 1 << (index % 8);
        } else if other.roll().sought.binary_search(&own).is_ok() {
            bits[index / 8] |= 1 << (index % 8);
            let is_news = before.binary_search(&sought[index]).is_err();
            if is_news && other.roll().knows_few() {
                colleagues.push(other);
            }
        } else {
            others.push(other);
        }
    }
    client.roll().told.clone_from(&bits);
    let random = &mut rand::rng();
    for (group, word) in [(colleagues, desk::HERE), (others, desk::CALL)] {
        for other in group.choose_multiple(random, limits::CALLED_AT_A_ROLL) {
            other.roll().tell_of(client.key.as_bytes(), true);
            if word == desk::HERE {
                other.add_receiver(client.key);
            }
            let (remote_endpoint_id, datagrams) = (client.key, word.into());
            clients.pass_on(
                client,
                other,
                RelayToClientMsg::Datagrams { remote_endpoint_id, datagrams },
            );
        }
    }
    Some(bits)
}
