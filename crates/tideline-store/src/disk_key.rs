//! The keys that sealing draws, in the form in which they are kept.
//!
//! An old backup holds the identity, and with it the cipher of everything that was written until then.
//! So each sealing draws a *disk key* for later blocks and records. Its [`WrappedKey`] holds the identity
//! and all earlier disk keys under it, so nothing is rewritten. The disk key itself is held under the
//! passphrase, and for the public half of each recovery phrase that the home has given out. The secret
//! half is only ever on paper.

use std::{collections::BTreeSet, io};

use minicbor::{
    Decode, Encode,
    bytes::{ByteArray, ByteVec},
};
use x25519_dalek::{X25519_BASEPOINT_BYTES, x25519};

use crate::{Rescue, Seed, cipher::Cipher, passphrase};

pub(crate) type DiskKey = [u8; 32];

/// Tells a disk key from the others, and shows a holder of the identity whether it is that identity's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(transparent)]
pub(crate) struct KeyId(#[cbor(n(0), with = "minicbor::bytes")] pub [u8; 32]);

impl KeyId {
    fn of(key: &DiskKey, seed: &Seed) -> Self {
        Self::beginning_with(&blake3::derive_key("tideline 8: the id of a disk key", key), seed)
    }

    fn beginning_with(bytes: &[u8; 32], seed: &Seed) -> Self {
        let (mut id, owner) = (*bytes, Cipher::of_home(seed).checksum(&bytes[..16]));
        id[16..].copy_from_slice(&owner[..16]);
        Self(id)
    }

    pub fn belongs_to(self, seed: &Seed) -> bool {
        self == Self::beginning_with(&self.0, seed)
    }
}

/// The public half of a recovery phrase.
#[derive(Clone, Copy, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub(crate) struct Paper(#[cbor(n(0), with = "minicbor::bytes")] [u8; 32]);

impl Paper {
    pub fn of(seed: &Seed, rescue: &Rescue) -> Self {
        Self(x25519(secret_half(seed, rescue), X25519_BASEPOINT_BYTES))
    }
}

fn secret_half(seed: &Seed, rescue: &Rescue) -> [u8; 32] {
    blake3::derive_key("tideline 8: a recovery phrase", &[&seed[..], rescue].concat())
}

fn paper_cipher(shared: [u8; 32], sender: &[u8; 32], paper: Paper) -> Cipher {
    let material = [shared, *sender, paper.0];
    Cipher::with_key(blake3::derive_key("tideline 8: a key for a paper", material.as_flattened()))
}

/// A key, encrypted for each of some papers.
#[derive(Encode, Decode)]
pub(crate) struct ForPapers {
    /// The throwaway X25519 key from which that is done.
    #[cbor(n(0), with = "minicbor::bytes")]
    sender: [u8; 32],
    #[n(1)]
    for_papers: Vec<ByteVec>,
}

impl ForPapers {
    pub fn of(key: &[u8; 32], papers: &[Paper]) -> io::Result<Self> {
        let sender_secret = random()?;
        let sender = x25519(sender_secret, X25519_BASEPOINT_BYTES);
        let for_paper = |&paper: &Paper| {
            paper_cipher(x25519(sender_secret, paper.0), &sender, paper)
                .encrypt(key)
                .map(Into::into)
        };
        Ok(Self { sender, for_papers: papers.iter().map(for_paper).collect::<io::Result<_>>()? })
    }

    pub fn paper_count(&self) -> usize {
        self.for_papers.len()
    }

    pub fn open(&self, seed: &Seed, rescue: &Rescue) -> Option<Vec<u8>> {
        let shared = x25519(secret_half(seed, rescue), self.sender);
        let cipher = paper_cipher(shared, &self.sender, Paper::of(seed, rescue));
        self.for_papers.iter().find_map(|it| cipher.decrypt(it.to_vec()))
    }
}

/// All that opens a home.
#[derive(Clone, Encode, Decode)]
pub(crate) struct Secrets {
    #[cbor(n(0), with = "minicbor::bytes")]
    pub seed: Seed,
    /// The oldest first.
    #[n(1)]
    disk_keys: Vec<ByteArray<32>>,
    #[n(2)]
    pub papers: Vec<Paper>,
}

impl Secrets {
    /// Those of a home that has drawn no disk key.
    pub fn of(seed: Seed) -> Self {
        Self { seed, disk_keys: Vec::new(), papers: Vec::new() }
    }

    /// The oldest first.
    pub fn disk_keys(&self) -> Vec<DiskKey> {
        self.disk_keys.iter().map(|it| **it).collect()
    }

    pub fn has(&self, id: KeyId) -> bool {
        self.disk_keys.iter().any(|key| KeyId::of(key, &self.seed) == id)
    }

    pub fn add_paper(&mut self, paper: Paper) {
        if !self.papers.contains(&paper) {
            self.papers.push(paper);
        }
    }

    /// Differs whenever the papers do.
    pub fn papers_digest(&self) -> blake3::Hash {
        let papers = BTreeSet::from_iter(self.papers.iter().map(|it| it.0));
        blake3::hash(Vec::from_iter(papers).as_flattened())
    }

    /// Adds what `other` has. Its disk keys count as the later.
    pub fn add(&mut self, other: Self) {
        self.disk_keys.retain(|key| !other.disk_keys.contains(key));
        self.disk_keys.extend(other.disk_keys);
        other.papers.into_iter().for_each(|paper| self.add_paper(paper));
    }

    /// Draws a disk key, and wraps it under `passphrase`, or with none under the identity.
    pub fn draw_key(&mut self, passphrase: Option<&str>) -> io::Result<WrappedKey> {
        let key: DiskKey = random()?;
        self.disk_keys.push(key.into());
        let ForPapers { sender, for_papers } = ForPapers::of(&key, &self.papers)?;
        let secrets = minicbor::to_vec(&*self).map_err(|it| io::Error::other(it.to_string()))?;
        Ok(WrappedKey {
            id: KeyId::of(&key, &self.seed),
            lock: match passphrase {
                Some(passphrase) => Lock::Passphrase(passphrase::wrap(&key, passphrase)?.into()),
                None => Lock::Identity(identity_cipher(&self.seed).encrypt(&key)?.into()),
            },
            sender,
            for_papers,
            secrets: Cipher::with_key(key).encrypt(&secrets)?.into(),
        })
    }
}

fn identity_cipher(seed: &Seed) -> Cipher {
    Cipher::of_home(seed).for_purpose(b"a disk key")
}

pub(crate) fn random<const BYTES: usize>() -> io::Result<[u8; BYTES]> {
    let mut bytes = [0; BYTES];
    getrandom::fill(&mut bytes)?;
    Ok(bytes)
}

/// A disk key, in each way in which it can be had.
#[derive(Clone, PartialEq, Eq, Encode, Decode)]
pub(crate) struct WrappedKey {
    #[n(0)]
    pub id: KeyId,
    #[n(1)]
    lock: Lock,
    /// The throwaway X25519 key from which it is encrypted for the papers.
    #[cbor(n(2), with = "minicbor::bytes")]
    sender: [u8; 32],
    #[n(3)]
    for_papers: Vec<ByteVec>,
    /// The home's [`Secrets`] when it was drawn, under it.
    #[n(4)]
    secrets: ByteVec,
}

#[derive(Clone, PartialEq, Eq, Encode, Decode)]
enum Lock {
    #[n(0)]
    Passphrase(#[n(0)] ByteVec),
    /// The home has been unsealed since it drew the earlier ones.
    #[n(1)]
    Identity(#[n(0)] ByteVec),
}

impl WrappedKey {
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        minicbor::decode(bytes).ok()
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        minicbor::to_vec(self).expect("a vector takes every write")
    }

    pub fn is_under_passphrase(&self) -> bool {
        matches!(self.lock, Lock::Passphrase(_))
    }

    /// This takes most of a second.
    pub fn open_by_passphrase(&self, passphrase: &str) -> io::Result<Option<Secrets>> {
        let Lock::Passphrase(wrapped) = &self.lock else { return Ok(None) };
        Ok(passphrase::unwrap(wrapped, passphrase)?.and_then(|key| self.open(&key)))
    }

    pub fn open_by_identity(&self, seed: &Seed) -> Option<Secrets> {
        let Lock::Identity(wrapped) = &self.lock else { return None };
        self.open(&identity_cipher(seed).decrypt(wrapped.to_vec())?)
    }

    pub fn open_by_paper(&self, seed: &Seed, rescue: &Rescue) -> Option<Secrets> {
        self.open(
            &ForPapers { sender: self.sender, for_papers: self.for_papers.clone() }
                .open(seed, rescue)?,
        )
    }

    fn open(&self, key: &[u8]) -> Option<Secrets> {
        minicbor::decode(&Cipher::with_key(key.try_into().ok()?).decrypt(self.secrets.to_vec())?)
            .ok()
    }
}
