//! A key card: the word of a few keys that they are one person's. It decides nothing about what counts.

use std::{
    fmt,
    sync::{Arc, OnceLock},
};

use super::{Key, Signature, Signer, verify_all};
use crate::{
    Malformed,
    codec::{Put, Reader},
    limits,
};

/// Two to four keys, each of which has signed the list. Clones are cheap, and share one check of that.
#[derive(Clone)]
pub struct KeyCard(Arc<Contents>);

struct Contents {
    keys: Vec<Key>,
    sealed: [u8; 64],
    signatures: Vec<Signature>,
    is_genuine: OnceLock<bool>,
}

impl KeyCard {
    /// The card of these signers, in this order. It carries `sealed` for its owner.
    pub fn sign(signers: &[&Signer], sealed: [u8; 64]) -> Self {
        let keys = Vec::from_iter(signers.iter().map(|it| it.key()));
        let signatures = signers.iter().map(|it| it.sign(&message(&keys, &sealed))).collect();
        Self(Arc::new(Contents { keys, sealed, signatures, is_genuine: OnceLock::new() }))
    }

    /// Its keys. The first is that of the computer on which it was made.
    pub fn keys(&self) -> &[Key] {
        &self.0.keys
    }

    /// Bytes that only its owner's paper opens.
    pub fn sealed(&self) -> &[u8; 64] {
        &self.0.sealed
    }

    /// Whether every key on it has signed it. Nothing else here checks that.
    pub fn is_genuine(&self) -> bool {
        let Contents { keys, sealed, signatures, is_genuine } = &*self.0;
        *is_genuine.get_or_init(|| {
            let message = message(keys, sealed);
            let signed = keys.iter().zip(signatures).map(|(&key, &it)| (key, &message, it));
            keys.iter().all(Key::is_sound) && verify_all(signed)
        })
    }

    /// Fails unless [`KeyCard::decode`] would accept it.
    pub(crate) fn check_form(&self) -> Result<(), Malformed> {
        let keys = self.keys();
        let is_repeated = |(index, key)| keys[..index].contains(key);
        let is_sound = (2..=limits::CARD_KEYS).contains(&keys.len())
            && !keys.iter().enumerate().any(is_repeated);
        crate::error::require(is_sound, "a card must have two to four different keys")
    }

    /// The length of its encoding.
    pub fn size_bytes(&self) -> usize {
        1 + self.sealed().len() + self.keys().len() * (size_of::<Key>() + size_of::<Signature>())
    }

    /// Appends the encoding.
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.put_list(self.keys(), |key, out| out.put(&key.0));
        out.put(self.sealed());
        self.0.signatures.iter().for_each(|signature| out.put(signature));
    }

    /// Reads what [`KeyCard::encode`] wrote.
    pub fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        let (keys, sealed) = (from.list(limits::CARD_KEYS, "a card", Key::decode)?, from.array()?);
        let signatures = keys.iter().map(|_| from.array()).collect::<Result<_, _>>()?;
        let card =
            Self(Arc::new(Contents { keys, sealed, signatures, is_genuine: OnceLock::new() }));
        card.check_form().map(|()| card)
    }
}

fn message(keys: &[Key], sealed: &[u8; 64]) -> Vec<u8> {
    let mut message = b"tideline 8: these keys are one person's ".to_vec();
    message.put_list(keys, |key, out| out.put(&key.0));
    message.put(sealed);
    message
}

impl PartialEq for KeyCard {
    fn eq(&self, other: &Self) -> bool {
        let [one, other] = [self, other].map(|it| (it.keys(), it.sealed(), &it.0.signatures));
        one == other
    }
}

impl Eq for KeyCard {}

impl fmt::Debug for KeyCard {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_tuple("KeyCard").field(&self.keys()).finish()
    }
}
