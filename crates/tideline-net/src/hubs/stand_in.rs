//! Connecting to a Tideline hub under a throwaway key, which stands in for the peer's own.
//!
//! The relay library's client signs any challenge that it is sent, and that signature names no relay.
//! A hostile hub could pass on a plain relay's challenge, and so be admitted there as the peer. So the
//! library is given a key that is worth nothing elsewhere, and the peer signs only this: that at this
//! one hub, that key stands for it.

use iroh::{PublicKey, SecretKey, Signature};

use crate::Key;

/// A peer's word that a throwaway key stands for it at one hub.
#[derive(Clone, Debug)]
pub struct StandIn {
    peer: PublicKey,
    signature: Signature,
}

impl StandIn {
    /// Draws a key to stand for the holder of `secret` at the hub with this key.
    pub(super) fn draw(secret: &SecretKey, hub: Key) -> (SecretKey, Self) {
        let throwaway = SecretKey::from_bytes(&rand::random());
        let signature = secret.sign(&message(hub, throwaway.public()));
        (throwaway, Self { peer: secret.public(), signature })
    }

    /// The peer, if it is for them that `throwaway` stands at the hub with this key.
    pub fn verify(&self, hub: Key, throwaway: PublicKey) -> Option<PublicKey> {
        self.peer.verify(&message(hub, throwaway), &self.signature).ok().map(|()| self.peer)
    }

    /// What follows the password in the bearer token.
    pub(super) fn encode(&self) -> String {
        hex::encode([&self.peer.as_bytes()[..], &self.signature.to_bytes()].concat())
    }

    /// Reads what follows the password in a bearer token.
    pub fn decode(text: &[u8]) -> Option<Self> {
        let bytes = hex::decode(text).ok()?;
        let (peer, signature) = bytes.split_first_chunk()?;
        let signature = Signature::from_bytes(signature.try_into().ok()?);
        Some(Self { peer: PublicKey::from_bytes(peer).ok()?, signature })
    }
}

fn message(hub: Key, throwaway: PublicKey) -> Vec<u8> {
    [&b"tideline 5: a stand-in at a hub "[..], &hub, throwaway.as_bytes()].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stand_in_is_good_only_for_its_own_key_at_its_own_hub() {
        let (ann, mal) = (SecretKey::from_bytes(&[1; 32]), SecretKey::from_bytes(&[2; 32]));
        let (throwaway, word) = StandIn::draw(&ann, [7; 32]);
        let word = StandIn::decode(word.encode().as_bytes()).unwrap();
        assert_eq!(word.verify([7; 32], throwaway.public()), Some(ann.public()));
        assert_eq!(word.verify([8; 32], throwaway.public()), None);
        assert_eq!(word.verify([7; 32], mal.public()), None);
    }
}
