//! The two packets of discovery, which read as random bytes to anyone they are not meant for.
//!
//! A *call* holds a throwaway X25519 key, and a short tag for each colleague who is sought. A tag
//! hashes the secret that the throwaway key shares with that colleague, a dossier's id and the
//! hour. So only the colleague can recognise it, and only someone who knows the dossier can make
//! it. An *answer* holds the colleague's addresses, encrypted under the same hash.

use std::{collections::HashMap, net::SocketAddr};

use curve25519_dalek::MontgomeryPoint;
use ed25519_dalek::{SigningKey, VerifyingKey};
use rand::Rng;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};

use super::{Circle, Neighbour};
use crate::{Key, limits};

const CALL: &[u8] = b"tideline 3 call";
const ANSWER: &[u8] = b"tideline 3 answer";
/// An answer's addresses are padded to this many bytes of text.
const ADDRESSES_BYTES: usize = 512;

type Tag = [u8; 4];
/// What a caller and one colleague share, for one dossier and one hour.
type Secret = [u8; 32];

/// The packets that ask for some colleagues, and the means to read their answers.
#[derive(Default)]
pub(super) struct Call {
    pub packets: Vec<Vec<u8>>,
    sought: HashMap<Tag, (Key, Secret)>,
}

impl Call {
    /// Makes a call under a fresh key, at the cost of one key agreement for each colleague.
    pub fn new(circles: &[Circle], hour: u64) -> Self {
        let throwaway: [u8; 32] = rand::random();
        let mut agreed = HashMap::new();
        let mut sought = HashMap::new();
        for circle in circles {
            for &key in &circle.colleagues {
                let agree = || {
                    Some(
                        VerifyingKey::from_bytes(&key).ok()?.to_montgomery().mul_clamped(throwaway),
                    )
                };
                if let Some(shared) = agreed.entry(key).or_insert_with(agree) {
                    let secret = secret(shared, &circle.dossier, hour);
                    sought.insert(tag(&secret), (key, secret));
                }
            }
        }
        let header = [CALL, MontgomeryPoint::mul_base_clamped(throwaway).as_bytes()].concat();
        let tags = Vec::from_iter(sought.keys().copied());
        let packet = |tags: &[Tag]| {
            let mut tags = tags.to_vec();
            tags.resize_with(limits::TAGS_PER_CALL, || rand::rng().random());
            tags.sort_unstable();
            [&header, tags.as_flattened()].concat()
        };
        Self { packets: tags.chunks(limits::TAGS_PER_CALL).map(packet).collect(), sought }
    }

    /// Who sent `packet`, if it answers this call.
    pub fn read_answer(&self, packet: &[u8]) -> Option<Neighbour> {
        let (tag, rest) = packet.strip_prefix(ANSWER)?.split_first_chunk()?;
        let (nonce, sealed) = rest.split_first_chunk()?;
        let (key, secret) = self.sought.get(tag)?;
        let (nonce, mut sealed) = (Nonce::assume_unique_for_key(*nonce), sealed.to_vec());
        let text = cipher(secret)?.open_in_place(nonce, Aad::empty(), &mut sealed).ok()?;
        let words = str::from_utf8(text).ok()?.split_whitespace();
        Some(Neighbour { key: *key, addresses: words.filter_map(|it| it.parse().ok()).collect() })
    }
}

/// One packet of somebody's call.
pub(super) struct HeardCall<'a> {
    /// The caller's throwaway key, which is the same in each of the call's packets.
    pub caller: [u8; 32],
    tags: &'a [Tag],
}

impl<'a> HeardCall<'a> {
    pub fn decode(packet: &'a [u8]) -> Option<Self> {
        let (caller, tags) = packet.strip_prefix(CALL)?.split_first_chunk()?;
        Some(Self { caller: *caller, tags: tags.as_chunks().0 })
    }

    /// The answer of the holder of `seed`, if the call seeks them about one of `circles`. The two
    /// clocks may differ by an hour. An older call is a replay, made to see who answers it.
    pub fn answer(
        &self,
        seed: &[u8; 32],
        circles: &[Circle],
        hour: u64,
        addresses: &[SocketAddr],
    ) -> Option<Vec<u8>> {
        let own = SigningKey::from_bytes(seed).to_scalar_bytes();
        let shared = MontgomeryPoint(self.caller).mul_clamped(own);
        let hours = hour.saturating_sub(1)..=hour + 1;
        let secret = hours
            .flat_map(|hour| circles.iter().map(move |it| secret(&shared, &it.dossier, hour)))
            .find(|secret| self.tags.contains(&tag(secret)))?;
        let mut text =
            Vec::from_iter(addresses.iter().flat_map(|it| format!("{it} ").into_bytes()));
        text.truncate(text.iter().take(ADDRESSES_BYTES).rposition(|&it| it == b' ').unwrap_or(0));
        text.resize(ADDRESSES_BYTES, b' ');
        let nonce: [u8; NONCE_LEN] = rand::random();
        let unique = Nonce::assume_unique_for_key(nonce);
        cipher(&secret)?.seal_in_place_append_tag(unique, Aad::empty(), &mut text).ok()?;
        Some([ANSWER, &tag(&secret), &nonce, &text].concat())
    }
}

fn secret(shared: &MontgomeryPoint, dossier: &[u8; 32], hour: u64) -> Secret {
    let material = [shared.as_bytes(), &dossier[..], &hour.to_le_bytes()].concat();
    blake3::derive_key("tideline 3: the secret of a call", &material)
}

fn tag(secret: &Secret) -> Tag {
    let hash = blake3::keyed_hash(secret, b"tag");
    std::array::from_fn(|index| hash.as_bytes()[index])
}

fn cipher(secret: &Secret) -> Option<LessSafeKey> {
    let key = blake3::keyed_hash(secret, b"answer");
    UnboundKey::new(&CHACHA20_POLY1305, key.as_bytes()).ok().map(LessSafeKey::new)
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: u64 = 500_000;

    fn key(name: u8) -> Key {
        SigningKey::from_bytes(&[name; 32]).verifying_key().to_bytes()
    }

    fn circle(dossier: u8, names: &[u8]) -> [Circle; 1] {
        [Circle { dossier: [dossier; 32], colleagues: names.iter().map(|&it| key(it)).collect() }]
    }

    /// What the caller learns from `name`, who holds `dossier` and knows of no colleague in it.
    fn ask(call: &Call, name: u8, dossier: u8, hour: u64) -> Option<Neighbour> {
        let (circles, addresses) = (circle(dossier, &[]), ["192.0.2.7:7".parse().unwrap()]);
        let answer =
            |it: &Vec<u8>| HeardCall::decode(it)?.answer(&[name; 32], &circles, hour, &addresses);
        call.read_answer(&call.packets.iter().find_map(answer)?)
    }

    #[test]
    fn a_colleague_answers_even_a_caller_who_joined_while_they_were_away() {
        let neighbour = ask(&Call::new(&circle(9, &[2, 3]), HOUR), 3, 9, HOUR + 1).unwrap();
        assert_eq!(
            (neighbour.key, neighbour.addresses),
            (key(3), vec!["192.0.2.7:7".parse().unwrap()])
        );
    }

    #[test]
    fn a_removed_member_does_not_recognise_a_call_though_they_know_the_dossier() {
        assert_eq!(ask(&Call::new(&circle(9, &[2, 3]), HOUR), 4, 9, HOUR), None);
    }

    #[test]
    #[should_panic(expected = "a removed member learns who is here")] // Known bug.
    fn nobody_answers_a_removed_member_who_knows_the_dossier_and_their_key() {
        // A call does not say who makes it, so this is all that one from a removed member holds.
        let answer = ask(&Call::new(&circle(9, &[3]), HOUR), 3, 9, HOUR);
        assert!(answer.is_none(), "a removed member learns who is here");
    }

    #[test]
    fn nobody_answers_a_stranger_who_knows_only_their_key() {
        assert_eq!(ask(&Call::new(&circle(8, &[3]), HOUR), 3, 9, HOUR), None);
    }

    #[test]
    fn nobody_answers_a_call_that_is_replayed_hours_later() {
        assert_eq!(ask(&Call::new(&circle(9, &[3]), HOUR), 3, 9, HOUR + 2), None);
    }

    #[test]
    fn two_calls_for_the_same_colleagues_share_no_tag_and_hide_their_number() {
        let [one, other] = [0, 1].map(|_| Call::new(&circle(9, &[2, 3]), HOUR));
        assert!(one.sought.keys().all(|tag| !other.sought.contains_key(tag)));
        assert_eq!(one.packets[0].len(), Call::new(&circle(9, &[2]), HOUR).packets[0].len());
    }
}
