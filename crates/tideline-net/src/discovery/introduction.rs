//! The packets by which a member shows her standing to colleagues who may not have heard of it.
//!
//! Each is sealed under a key that is wrapped for those colleagues, so a removed member cannot read it though
//! he knows the dossier, and nor can a hub. Nobody answers it. A colleague who believes it answers her
//! calls from then on, which only she can make.

use curve25519_dalek::MontgomeryPoint;
use ed25519_dalek::SigningKey;

use super::{
    Circle, Introduction,
    sealing::{Secret, Tag, agree, is_recent, open, seal, tag},
};
use crate::{Key, limits};

const INTRODUCTION: &[u8] = b"tideline 5 meet";
const TAG_BYTES: usize = size_of::<Tag>();

/// The key that seals one packet.
type PacketKey = [u8; 12];
/// A colleague's tag, and that key masked by the next bytes of their secret.
type Wrap = [u8; TAG_BYTES + size_of::<PacketKey>()];

/// The beginning of packets that some colleagues can read, and the key that seals the rest of them.
pub(crate) struct Envelope {
    head: Vec<u8>,
    key: PacketKey,
}

impl Envelope {
    /// Takes a key agreement for each of `colleagues`, who must fit one packet.
    pub fn new(dossier: &[u8; 32], colleagues: &[Key], hour: u64) -> Self {
        let (throwaway, key): ([u8; 32], PacketKey) = rand::random();
        let secrets = colleagues.iter().filter_map(|colleague| agree(throwaway, colleague));
        let mut wraps = Vec::from_iter(secrets.map(|shared| {
            let secret = secret(&shared, dossier, hour);
            [&tag(&secret)[..], &mask(key, &secret)].concat()
        }));
        wraps.resize_with(limits::WRAPS_PER_INTRODUCTION, || rand::random::<Wrap>().into());
        wraps.sort_unstable();
        let public = MontgomeryPoint::mul_base_clamped(throwaway).0;
        Self { head: [INTRODUCTION, &public, &hour.to_le_bytes(), &wraps.concat()].concat(), key }
    }

    /// The packet that carries one part of an introduction, unless that is too long.
    pub fn packet(&self, part: &[u8]) -> Option<Vec<u8>> {
        let length = Some(part.len()).filter(|&it| it <= limits::INTRODUCTION_BYTES)?;
        let padded = length.next_multiple_of(limits::INTRODUCTION_PADDING_BYTES);
        let mut text = [&(length as u16).to_le_bytes(), part].concat();
        text.resize(size_of::<u16>() + padded, 0);
        Some([self.head.clone(), seal(&self.key, text)?].concat())
    }
}

/// The means to introduce oneself to everyone in one circle.
struct Introducer {
    envelopes: Vec<Envelope>,
    parts: Vec<Vec<u8>>,
}

impl Introducer {
    pub fn new(circle: &Circle, hour: u64) -> Self {
        let groups = circle.colleagues.chunks(limits::WRAPS_PER_INTRODUCTION);
        let groups = groups.filter(|_| !circle.introduction.is_empty());
        let envelopes = groups.map(|it| Envelope::new(&circle.dossier, it, hour)).collect();
        Self { envelopes, parts: circle.introduction.clone() }
    }

    /// What goes with the call of this number. The earlier parts take turns, in order and round again,
    /// so that no admin can make a member flood the network by giving her a long chain of grants.
    pub fn packets(&self, call: usize) -> Vec<Vec<u8>> {
        let (earlier, last) =
            self.parts.split_at(self.parts.len().saturating_sub(limits::PARTS_PER_CALL));
        let parts = earlier.get(call % earlier.len().max(1)).into_iter().chain(last);
        parts.flat_map(|part| self.envelopes.iter().flat_map(|it| it.packet(part))).collect()
    }
}

/// An introducer for each circle. Sealing one takes a key agreement for each colleague, so it is kept
/// while its circle stays the same. But it must not be used on another network, where it would be recognised.
#[derive(Default)]
pub(super) struct Introducers {
    sealed: Vec<(Circle, Introducer)>,
    /// When the oldest was sealed.
    hour: u64,
}

impl Introducers {
    /// Keeps those of `circles`, and seals others for up to so many colleagues. Says whether none is left.
    pub fn renew(&mut self, circles: &[Circle], hour: u64, mut most_colleagues: usize) -> bool {
        let is_current = std::mem::replace(&mut self.hour, hour) == hour;
        self.sealed.retain(|(circle, _)| is_current && circles.contains(circle));
        let mut is_complete = true;
        for circle in circles.iter().filter(|it| !it.introduction.is_empty()) {
            if self.sealed.iter().any(|(sealed, _)| sealed == circle) {
                continue;
            }
            match most_colleagues.checked_sub(circle.colleagues.len()) {
                Some(rest) => {
                    most_colleagues = rest;
                    self.sealed.push((circle.clone(), Introducer::new(circle, hour)));
                }
                None => is_complete = false,
            }
        }
        is_complete
    }

    /// What goes with the call of this number.
    pub fn packets(&self, call: usize) -> impl Iterator<Item = Vec<u8>> {
        self.sealed.iter().flat_map(move |(_, introducer)| introducer.packets(call))
    }
}

/// Whether a packet begins as those of an introduction do.
pub(crate) fn is_introduction(packet: &[u8]) -> bool {
    packet.starts_with(INTRODUCTION)
}

/// What a packet holds, if it is for the holder of `seed` in one of `circles`.
pub(crate) fn read(
    packet: &[u8],
    seed: &[u8; 32],
    circles: &[Circle],
    hour: u64,
) -> Option<Introduction> {
    let packet = Some(packet).filter(|it| it.len() <= limits::DISCOVERY_PACKET_BYTES)?;
    let (throwaway, rest) = packet.strip_prefix(INTRODUCTION)?.split_first_chunk()?;
    let (sent_hour, rest) = rest.split_first_chunk()?;
    let sent_hour = Some(u64::from_le_bytes(*sent_hour)).filter(|&it| is_recent(it, hour))?;
    let (wraps, sealed) =
        rest.split_at_checked(limits::WRAPS_PER_INTRODUCTION * size_of::<Wrap>())?;
    let own = SigningKey::from_bytes(seed).to_scalar_bytes();
    let shared = MontgomeryPoint(*throwaway).mul_clamped(own);
    circles.iter().find_map(|&Circle { dossier, .. }| {
        let secret = secret(&shared, &dossier, sent_hour);
        let masked =
            wraps.chunks(size_of::<Wrap>()).find_map(|it| it.strip_prefix(&tag(&secret)))?;
        let text = open(&mask(masked.try_into().ok()?, &secret), sealed)?;
        let (length, text) = text.split_first_chunk()?;
        Some(Introduction { dossier, part: text.get(..u16::from_le_bytes(*length).into())?.into() })
    })
}

fn mask(key: PacketKey, secret: &Secret) -> PacketKey {
    std::array::from_fn(|index| key[index] ^ secret[TAG_BYTES + index])
}

fn secret(shared: &MontgomeryPoint, dossier: &[u8; 32], hour: u64) -> Secret {
    let material = [shared.as_bytes(), &dossier[..], &hour.to_le_bytes()].concat();
    blake3::derive_key("tideline 5: the secret of an introduction", &material)
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: u64 = 500_000;

    fn circle(dossier: u8, names: impl Iterator<Item = u8>) -> Circle {
        let key = |name| SigningKey::from_bytes(&[name; 32]).verifying_key().to_bytes();
        let (colleagues, introduction) = (names.map(key).collect(), vec![b"her grant".into()]);
        Circle { dossier: [dossier; 32], colleagues, introduction }
    }

    #[test]
    fn only_a_colleague_who_holds_the_dossier_reads_an_introduction_and_only_while_it_is_recent() {
        let packets = Introducer::new(&circle(9, 1..=40), HOUR).packets(0);
        let heard = |name, dossier, hour| {
            let circles = [circle(dossier, 0..0)];
            let heard = packets.iter().find_map(|packet| read(packet, &[name; 32], &circles, hour));
            heard.map(|it| (it.dossier, it.part))
        };
        assert_eq!(heard(40, 9, HOUR + 1), Some(([9; 32], b"her grant".into())));
        assert_eq!(
            [heard(41, 9, HOUR), heard(40, 8, HOUR), heard(40, 9, HOUR + 2)],
            [None, None, None]
        );
        assert!(packets.iter().all(|packet| packet.len() == 1232));
    }

    #[test]
    fn only_a_circle_that_has_changed_is_sealed_again() {
        let mut introducers = Introducers::default();
        assert!(!introducers.renew(&[circle(8, 1..=3), circle(9, 1..=4)], HOUR, 3));
        assert!(introducers.renew(&[circle(8, 1..=3), circle(9, 1..=4)], HOUR, 4));
        let circles = [circle(8, 1..=3), circle(9, 2..=4)];
        assert!(!introducers.renew(&circles, HOUR, 0));
        let readers = |introducers: &Introducers, name| {
            introducers.packets(0).filter_map(|it| read(&it, &[name; 32], &circles, HOUR)).count()
        };
        assert_eq!([1, 4].map(|name| readers(&introducers, name)), [1, 0]);
        assert!(introducers.renew(&circles, HOUR, 3));
        assert_eq!([1, 2, 4].map(|name| readers(&introducers, name)), [1, 2, 1]);
    }

    #[test]
    fn a_long_introduction_is_spread_over_calls_in_order() {
        let parts = Vec::from_iter((0..5).map(|nth| vec![nth; limits::INTRODUCTION_BYTES]));
        let circles = [Circle { introduction: parts, ..circle(9, 1..=1) }];
        let introducer = Introducer::new(&circles[0], HOUR);
        let number = |packet: &Vec<u8>| read(packet, &[1; 32], &circles, HOUR).unwrap().part[0];
        let sent = |call| Vec::from_iter(introducer.packets(call).iter().map(number));
        assert_eq!([0, 1, 2, 3].map(sent), [[0, 3, 4], [1, 3, 4], [2, 3, 4], [0, 3, 4]]);
    }
}
