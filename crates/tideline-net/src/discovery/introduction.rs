//! The packet by which a newcomer shows her grant to colleagues who may not have heard of her.
//!
//! It is sealed under a key that is wrapped for each of them, so a removed member cannot read it though
//! he knows the dossier. Nobody answers it. A colleague who believes it answers her calls from then on,
//! which only she can make.

use curve25519_dalek::MontgomeryPoint;
use ed25519_dalek::SigningKey;

use super::{
    Circle,
    sealing::{Secret, Tag, agree, is_recent, open, seal, tag},
};
use crate::{Key, limits};

const INTRODUCTION: &[u8] = b"tideline 5 meet";
const TAG_BYTES: usize = size_of::<Tag>();

/// The key that seals one packet.
type PacketKey = [u8; 12];
/// A colleague's tag, and that key masked by the next bytes of their secret.
type Wrap = [u8; TAG_BYTES + size_of::<PacketKey>()];

/// The packets that introduce their sender to a circle, if it has an introduction that fits.
pub(super) fn packets(circle: &Circle, hour: u64) -> Vec<Vec<u8>> {
    let length = circle.introduction.len();
    if !(1..=limits::INTRODUCTION_BYTES).contains(&length) {
        return Vec::new();
    }
    let packet = |colleagues: &[Key]| {
        let (throwaway, key): ([u8; 32], PacketKey) = rand::random();
        let secrets = colleagues.iter().filter_map(|colleague| agree(throwaway, colleague));
        let mut wraps = Vec::from_iter(secrets.map(|shared| {
            let secret = secret(&shared, &circle.dossier, hour);
            [&tag(&secret)[..], &mask(key, &secret)].concat()
        }));
        wraps.resize_with(limits::WRAPS_PER_INTRODUCTION, || rand::random::<Wrap>().into());
        wraps.sort_unstable();
        let mut text = [&(length as u16).to_le_bytes()[..], &circle.introduction].concat();
        text.resize(size_of::<u16>() + limits::INTRODUCTION_BYTES, 0);
        let public = MontgomeryPoint::mul_base_clamped(throwaway).0;
        Some(
            [INTRODUCTION, &public, &hour.to_le_bytes(), &wraps.concat(), &seal(&key, text)?]
                .concat(),
        )
    };
    circle.colleagues.chunks(limits::WRAPS_PER_INTRODUCTION).filter_map(packet).collect()
}

/// The dossier and the introduction in a packet, if it is for the holder of `seed` in one of `circles`.
pub(super) fn read(
    packet: &[u8],
    seed: &[u8; 32],
    circles: &[Circle],
    hour: u64,
) -> Option<([u8; 32], Vec<u8>)> {
    let (throwaway, rest) = packet.strip_prefix(INTRODUCTION)?.split_first_chunk()?;
    let (sent_hour, rest) = rest.split_first_chunk()?;
    let sent_hour = Some(u64::from_le_bytes(*sent_hour)).filter(|&it| is_recent(it, hour))?;
    let (wraps, sealed) =
        rest.split_at_checked(limits::WRAPS_PER_INTRODUCTION * size_of::<Wrap>())?;
    let own = SigningKey::from_bytes(seed).to_scalar_bytes();
    let shared = MontgomeryPoint(*throwaway).mul_clamped(own);
    circles.iter().find_map(|circle| {
        let secret = secret(&shared, &circle.dossier, sent_hour);
        let masked =
            wraps.chunks(size_of::<Wrap>()).find_map(|it| it.strip_prefix(&tag(&secret)))?;
        let text = open(&mask(masked.try_into().ok()?, &secret), sealed)?;
        let (length, text) = text.split_first_chunk()?;
        Some((circle.dossier, text.get(..u16::from_le_bytes(*length).into())?.into()))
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
        let (colleagues, introduction) = (names.map(key).collect(), b"her grant".into());
        Circle { dossier: [dossier; 32], colleagues, introduction }
    }

    #[test]
    fn only_a_colleague_who_holds_the_dossier_reads_an_introduction_and_only_while_it_is_recent() {
        let packets = packets(&circle(9, 1..=40), HOUR);
        let heard = |name, dossier, hour| {
            let circles = [circle(dossier, 0..0)];
            packets.iter().find_map(|packet| read(packet, &[name; 32], &circles, hour))
        };
        assert_eq!(heard(40, 9, HOUR + 1), Some(([9; 32], b"her grant".into())));
        assert_eq!(
            [heard(41, 9, HOUR), heard(40, 8, HOUR), heard(40, 9, HOUR + 2)],
            [None, None, None]
        );
        assert!(packets.iter().all(|packet| packet.len() == 1232));
    }
}
