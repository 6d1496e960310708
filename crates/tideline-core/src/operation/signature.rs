//! Ed25519 under ZIP-215, where checking one by one and checking in a batch always agree.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    panic::RefUnwindSafe,
    sync::{Arc, Mutex, PoisonError},
};

use ed25519_zebra::{SigningKey, VerificationKey, VerificationKeyBytes, batch};

use super::{Key, OpId};
use crate::{
    Malformed, Salt,
    codec::{Put, Reader},
    limits,
};

/// An Ed25519 signature.
pub type Signature = [u8; 64];

/// A person's secret key.
#[derive(Clone)]
pub struct Signer {
    secret: SigningKey,
    key: Key,
    entropy: Option<Arc<dyn Fn() -> Salt + Send + Sync + RefUnwindSafe>>,
    /// What it [shares](Signer::shared_secret) with others, as far as any clone has worked that out.
    shared: Arc<Mutex<BTreeMap<Key, [u8; 32]>>>,
}

impl Signer {
    /// The signer whose secret is `seed`. One that signs a person's work needs [entropy](Signer::with_entropy).
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let secret = SigningKey::from(seed);
        Self {
            key: Key(secret.verification_key().into()),
            secret,
            entropy: None,
            shared: Arc::default(),
        }
    }

    /// The same signer, with a source of bytes that never repeat, even if its computer is put back to an
    /// earlier state. Each new act is then a new operation. Otherwise a copy that has forgotten an
    /// operation may sign it again, id and all, and whatever undid the first undoes the second.
    pub fn with_entropy(
        self,
        entropy: impl Fn() -> Salt + Send + Sync + RefUnwindSafe + 'static,
    ) -> Self {
        Self { entropy: Some(Arc::new(entropy)), ..self }
    }

    /// Whether its salts differ every time.
    pub(crate) fn has_entropy(&self) -> bool {
        self.entropy.is_some()
    }

    /// The public half.
    pub fn key(&self) -> Key {
        self.key
    }

    /// Signs `message`, which must begin with a domain of its own: the same key signs operations
    /// and TLS handshakes.
    pub fn sign(&self, message: &[u8]) -> Signature {
        self.secret.sign(message).to_bytes()
    }

    /// What only this person and the holder of `other` can work out, by X25519, if that is a sound key.
    /// It must be hashed with a domain of its own before it is used.
    pub fn shared_secret(&self, other: Key) -> Option<[u8; 32]> {
        let known = || self.shared.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(&secret) = known().get(&other) {
            return Some(secret);
        }
        let secret = self.agree_with(other)?;
        let mut known = known();
        if known.len() >= limits::SHARED_SECRETS {
            known.clear();
        }
        known.insert(other, secret);
        Some(secret)
    }

    fn agree_with(&self, other: Key) -> Option<[u8; 32]> {
        let own = ed25519_dalek::SigningKey::try_from(self.secret.as_ref()).ok()?;
        let other = ed25519_dalek::VerifyingKey::from_bytes(&other.0).ok()?;
        // The same product takes about half as long in Edwards form.
        let product = || other.to_edwards().mul_clamped(own.to_scalar_bytes());
        (!other.is_weak()).then(|| product().to_montgomery().0)
    }

    /// Bytes that nobody without the secret key can predict, and that differ for each `id`. With entropy
    /// they differ for each call too.
    pub(crate) fn salt(&self, id: OpId) -> Salt {
        let key = blake3::derive_key("tideline 2: the salt of an edit", self.secret.as_ref());
        let fresh = self.entropy.as_ref().map(|draw| draw());
        let hash = blake3::keyed_hash(&key, &[&id.0, fresh.as_slice().as_flattened()].concat());
        std::array::from_fn(|index| hash.as_bytes()[index])
    }

    /// Signs an operation.
    pub fn prove(&self, id: OpId, claimed_at_s: u32) -> Proof {
        Proof { signature: self.sign(&Proof::message(id)), claimed_at_s }
    }
}

/// An author's signature on an operation, which also proves all that it reaches by `prev`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Proof {
    /// The signature on [`Proof::message`].
    pub signature: Signature,
    /// When it is said to have been made, in Unix seconds. Unsigned, and for display only.
    pub claimed_at_s: u32,
}

impl Proof {
    /// What the author of operation `id` signs.
    pub fn message(id: OpId) -> Vec<u8> {
        [b"tideline 1: operation ".as_slice(), &id.0].concat()
    }

    /// Appends the encoding.
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.put(&self.signature);
        out.put_number(self.claimed_at_s);
    }

    /// Reads what [`Proof::encode`] wrote.
    pub fn decode(reader: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self { signature: reader.array()?, claimed_at_s: reader.number()? })
    }
}

/// Whether `key` signed `message`.
pub fn verify(key: Key, message: &[u8], signature: &Signature) -> bool {
    VerificationKey::try_from(key.0)
        .and_then(|key| key.verify(&(*signature).into(), message))
        .is_ok()
}

/// Whether [`verify`] holds for every item, at under half the cost.
pub fn verify_all<M: AsRef<[u8]>>(items: impl IntoIterator<Item = (Key, M, Signature)>) -> bool {
    let mut verifier = batch::Verifier::new();
    let mut transcript = blake3::Hasher::new_derive_key("tideline 1: batch verification");
    for (key, message, signature) in items {
        let message = message.as_ref();
        transcript.update(&key.0).update(&signature).update(blake3::hash(message).as_bytes());
        verifier.queue((VerificationKeyBytes::from(key.0), signature.into(), message));
    }
    verifier.verify(Coefficients(transcript.finalize_xof())).is_ok()
}

/// A batch needs coefficients that its maker cannot choose. A hash of the whole batch gives them
/// with no source of randomness.
struct Coefficients(blake3::OutputReader);

impl rand_core::TryRng for Coefficients {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        rand_core::utils::next_word_via_fill(self)
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        rand_core::utils::next_word_via_fill(self)
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        self.0.fill(bytes);
        Ok(())
    }
}

impl rand_core::TryCryptoRng for Coefficients {}
