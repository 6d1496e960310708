//! A call and its answer, which read as random bytes to anyone they are not meant for.
//!
//! A *call* holds a nonce, the hour, and a short tag for each colleague who is sought. A tag hashes those
//! with the secret that the two people's own keys share. So only that colleague can recognise it, and
//! does so only if the caller is their colleague too. An *answer* holds the colleague's addresses,
//! encrypted under the same hash.
//!
//! The hour keeps an old call from being replayed to see who reacts. Where two clocks disagree, an *echo*
//! does that instead: a call whose nonce begins as that of the call which was just heard.

use std::{
    collections::{BTreeSet, HashMap},
    net::SocketAddr,
    sync::Arc,
};

use ed25519_dalek::SigningKey;

use super::{
    Circle, Neighbour,
    sealing::{Secret, Tag, agree, is_recent, open, seal, tag},
};
use crate::{Key, limits};

const CALL: &[u8] = b"tideline 5 call";
const ANSWER: &[u8] = b"tideline 5 answer";
/// An answer's addresses are padded to this many bytes of text.
const ADDRESSES_BYTES: usize = 512;
/// How much of a nonce an echo repeats.
const ECHOED_BYTES: usize = 12;

/// What tells one call from another. It is the same in each of the call's packets.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct CallId {
    nonce: [u8; 24],
    hour: u64,
}

/// The packets that ask for some colleagues, and the means to read their answers and answer their calls.
pub(super) struct Call {
    pub id: CallId,
    pub packets: Vec<Vec<u8>>,
    me: Key,
    /// What is shared with each colleague, in the order of their keys.
    pairs: Arc<[(Key, Secret)]>,
    sought: HashMap<Tag, (Key, Secret)>,
    /// The call that was heard last, which may have more packets, and what each colleague would put in it.
    expected: Option<(CallId, HashMap<Tag, Secret>)>,
}

impl Call {
    /// Makes a call by the holder of `seed`, at the cost of one key agreement for each colleague whom
    /// their `last` call did not seek.
    pub fn new(seed: &[u8; 32], circles: &[Circle], hour: u64, last: Option<&Self>) -> Self {
        let (own, id) = (SigningKey::from_bytes(seed), CallId { nonce: rand::random(), hour });
        let (me, scalar) = (own.verifying_key().to_bytes(), own.to_scalar_bytes());
        let known = last.map_or(&[][..], |it| &it.pairs);
        let pair = |&key: &Key| {
            if let Ok(index) = known.binary_search_by_key(&key, |&(key, _)| key) {
                return Some(known[index]);
            }
            let shared = agree(scalar, &key)?;
            Some((key, blake3::derive_key("tideline 5: the secret of two colleagues", &shared.0)))
        };
        let colleagues = BTreeSet::from_iter(circles.iter().flat_map(|it| &it.colleagues));
        Self::with_id(id, me, colleagues.into_iter().filter_map(pair).collect())
    }

    /// The same call for the maker of one that was heard, who can tell that it is fresh without a clock.
    pub fn echo(&self, heard: CallId) -> Self {
        let mut id = CallId { nonce: rand::random(), ..self.id };
        id.nonce[..ECHOED_BYTES].copy_from_slice(&heard.nonce[..ECHOED_BYTES]);
        Self::with_id(id, self.me, self.pairs.clone())
    }

    fn with_id(id: CallId, me: Key, pairs: Arc<[(Key, Secret)]>) -> Self {
        let secrets = pairs.iter().map(|(key, pair)| (*key, id.secret(pair, key)));
        let sought = HashMap::from_iter(secrets.map(|(key, secret)| (tag(&secret), (key, secret))));
        let tags = Vec::from_iter(sought.keys().copied());
        let packet = |tags: &[Tag]| {
            let mut tags = tags.to_vec();
            tags.resize_with(limits::TAGS_PER_CALL, rand::random);
            tags.sort_unstable();
            [CALL, &id.nonce, &id.hour.to_le_bytes(), tags.as_flattened()].concat()
        };
        let packets = tags.chunks(limits::TAGS_PER_CALL).map(packet).collect();
        Self { id, packets, me, pairs, sought, expected: None }
    }

    /// Who sent `packet`, if it answers this call.
    pub fn read_answer(&self, packet: &[u8]) -> Option<Neighbour> {
        let (tag, sealed) = packet.strip_prefix(ANSWER)?.split_first_chunk()?;
        let (key, secret) = self.sought.get(tag)?;
        let text = open(secret, sealed)?;
        let words = str::from_utf8(&text).ok()?.split_whitespace();
        Some(Neighbour { key: *key, addresses: words.filter_map(|it| it.parse().ok()).collect() })
    }

    /// Our answer to somebody's call, if it is recent or echoes ours, seeks us, and is by one of those whom we seek.
    pub fn answer(
        &mut self,
        heard: &HeardCall,
        hour: u64,
        addresses: &[SocketAddr],
    ) -> Option<Vec<u8>> {
        (heard.id.is_recent(hour) || heard.id.echoes(self.id)).then_some(())?;
        self.expected.take_if(|(id, _)| *id != heard.id);
        let (_, expected) = self.expected.get_or_insert_with(|| {
            let secrets = self.pairs.iter().map(|(_, pair)| heard.id.secret(pair, &self.me));
            (heard.id, secrets.map(|secret| (tag(&secret), secret)).collect())
        });
        let secret = heard.tags.iter().find_map(|tag| expected.get(tag))?;
        let mut text =
            Vec::from_iter(addresses.iter().flat_map(|it| format!("{it} ").into_bytes()));
        text.truncate(text.iter().take(ADDRESSES_BYTES).rposition(|&it| it == b' ').unwrap_or(0));
        text.resize(ADDRESSES_BYTES, b' ');
        Some([ANSWER, &tag(secret), &seal(secret, text)?].concat())
    }
}

impl CallId {
    pub fn is_recent(self, hour: u64) -> bool {
        is_recent(self.hour, hour)
    }

    pub fn echoes(self, other: Self) -> bool {
        self.nonce[..ECHOED_BYTES] == other.nonce[..ECHOED_BYTES]
    }

    /// It names the one who is called, so that nobody can send a call back to its maker and be answered.
    fn secret(self, pair: &Secret, called: &Key) -> Secret {
        let mut hasher = blake3::Hasher::new_keyed(pair);
        hasher.update(called).update(&self.nonce).update(&self.hour.to_le_bytes()).finalize().into()
    }
}

/// One packet of somebody's call.
pub(super) struct HeardCall<'a> {
    pub id: CallId,
    tags: &'a [Tag],
}

impl<'a> HeardCall<'a> {
    pub fn decode(packet: &'a [u8]) -> Option<Self> {
        let (nonce, rest) = packet.strip_prefix(CALL)?.split_first_chunk()?;
        let (hour, tags) = rest.split_first_chunk()?;
        let id = CallId { nonce: *nonce, hour: u64::from_le_bytes(*hour) };
        Some(Self { id, tags: tags.as_chunks().0 })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: u64 = 500_000;

    fn key(name: u8) -> Key {
        SigningKey::from_bytes(&[name; 32]).verifying_key().to_bytes()
    }

    /// The call of someone who holds the one dossier, and takes these people for its members.
    fn call(by: u8, names: &[u8]) -> Call {
        let colleagues = names.iter().map(|&it| key(it)).collect();
        Call::new(
            &[by; 32],
            &[Circle { dossier: [9; 32], colleagues, introduction: Vec::new() }],
            HOUR,
            None,
        )
    }

    /// What the listener sends back.
    fn ask(call: &Call, mut listener: Call, hour: u64) -> Option<Vec<u8>> {
        let addresses = ["192.0.2.7:7".parse().unwrap()];
        call.packets
            .iter()
            .find_map(|it| listener.answer(&HeardCall::decode(it)?, hour, &addresses))
    }

    #[test]
    fn a_colleague_answers_with_their_addresses() {
        let asking = call(1, &[2, 3]);
        let neighbour =
            asking.read_answer(&ask(&asking, call(3, &[1, 2]), HOUR + 1).unwrap()).unwrap();
        assert_eq!(
            (neighbour.key, neighbour.addresses),
            (key(3), vec!["192.0.2.7:7".parse().unwrap()])
        );
    }

    #[test]
    fn a_removed_member_does_not_recognise_a_call_though_they_know_the_dossier() {
        assert_eq!(ask(&call(1, &[2, 3]), call(4, &[1, 2, 3]), HOUR), None);
    }

    #[test]
    fn nobody_answers_a_removed_member_who_knows_the_dossier_and_their_key() {
        let answer = ask(&call(4, &[1, 2, 3]), call(3, &[1, 2]), HOUR);
        assert!(answer.is_none(), "a removed member learns who is here");
    }

    #[test]
    fn nobody_answers_a_stranger_who_knows_only_their_key() {
        assert_eq!(ask(&call(8, &[3]), call(3, &[1, 2]), HOUR), None);
    }

    #[test]
    fn nobody_answers_their_own_call() {
        assert_eq!(ask(&call(1, &[2, 3]), call(1, &[2, 3]), HOUR), None);
    }

    #[test]
    fn nobody_answers_a_call_that_is_replayed_hours_later() {
        assert_eq!(ask(&call(1, &[3]), call(3, &[1]), HOUR + 2), None);
    }

    #[test]
    fn an_echo_is_answered_whatever_the_clocks_say_but_only_during_the_call_that_it_echoes() {
        let (anns, bens) = (call(1, &[2]), call(2, &[1]));
        let echo = anns.echo(bens.id);
        assert_eq!(ask(&echo, call(2, &[1]), HOUR + 9), None);
        assert_eq!(echo.read_answer(&ask(&echo, bens, HOUR + 9).unwrap()).unwrap().key, key(2));
    }

    #[test]
    fn two_calls_for_the_same_colleagues_share_no_tag_and_hide_their_number() {
        let [one, other] = [0, 1].map(|_| call(1, &[2, 3]));
        assert!(one.sought.keys().all(|tag| !other.sought.contains_key(tag)));
        assert_eq!(one.packets[0].len(), call(1, &[2]).packets[0].len());
    }
}
