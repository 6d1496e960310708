//! A drawer's key, and what is sealed under it.

use tideline_core::{
    Key, OpId,
    codec::{Put, Reader},
};

use super::{Drawer, LockerId, Request, Tag};
use crate::{
    cipher::{self, Entropy, Part, Salt},
    key::ParcelKey,
    limits,
    wire::{Audience, MailboxId, PosterHint, Wrap, poster_hint},
};

/// The most that a proof, sealing and a hub's charge add to a segment.
const SEGMENT_EXTRA_BYTES: u64 = 2304;

/// The key of one drawer, with what its label says.
#[derive(Clone)]
pub struct DrawerKey {
    key: ParcelKey,
    /// The latest removals that its poster knew of. Nobody who lacks one may take a file from the drawer, or give
    /// a permit for it, since a hub could otherwise hide a removal and have them serve its subject.
    pub removals: Vec<OpId>,
    /// Those whom she knew to be members no longer. Someone who lacks a bar, or has lost a removal, may not know that.
    outsiders: Vec<PosterHint>,
}

impl DrawerKey {
    /// The poster's key while these are the latest `removals`, and these the `outsiders` who were once named in the
    /// dossier. It is derived, so an upload resumes with nothing remembered.
    pub fn derive(
        (poster, seed): (Key, &[u8; 32]),
        locker: LockerId,
        removals: Vec<OpId>,
        outsiders: &[Key],
    ) -> Self {
        let (mut material, mut removals) = (seed.to_vec(), removals);
        removals.sort_unstable();
        material.put_list(&removals, |id, out| out.put(&id.0));
        material.put_list(outsiders, |key, out| out.put(&key.0));
        let seed = blake3::derive_key("tideline 3: the seed of a drawer", &material);
        let key = ParcelKey::derive((poster, &seed), MailboxId(locker.0), &Audience::new([]), 0);
        let outsiders =
            outsiders.iter().take(limits::RECIPIENTS).map(|&it| poster_hint(it)).collect();
        Self { key, removals, outsiders }
    }

    /// The key that a permit holds for the owner of `seed`, unless its wrap or its label is spoilt.
    pub fn unwrap(drawer: &Drawer, locker: LockerId, seed: &[u8; 32]) -> Option<Self> {
        let origin = (MailboxId(locker.0), drawer.poster, &Audience::new([]));
        let key = ParcelKey::unwrap(&drawer.wrap, seed, drawer.id, origin)?;
        let label = cipher::open(&key.secret, Part::Label, &drawer.label)?;
        let from = &mut Reader::new(&label);
        let removals = from.list(usize::MAX, "a label", OpId::decode).ok()?;
        Some(Self {
            key,
            removals,
            outsiders: from.list(usize::MAX, "a label", Reader::array).ok()?,
        })
    }

    /// Whether its poster meant to keep someone out, so that only she may let him in.
    pub fn keeps_out(&self, key: Key) -> bool {
        self.outsiders.contains(&poster_hint(key))
    }

    /// Whether it is this drawer's.
    pub fn fits(&self, drawer: &Drawer) -> bool {
        self.key.id == drawer.id
    }

    /// The request that makes its drawer, with a permit for each member.
    pub fn make(&self, members: &[Key], random: &[u8; 32]) -> Request {
        let (mut label, mut entropy) = (Vec::new(), Entropy::new(random));
        label.put_list(&self.removals, |id, out| out.put(&id.0));
        label.put_list(&self.outsiders, |hint, out| out.put(hint));
        let label = cipher::seal(&self.key.secret, Part::Label, &label, entropy.array());
        Request::Make { id: self.key.id, label, permits: self.permits(members, &entropy.array()) }
    }

    /// The key, wrapped for each of these people.
    pub fn permits(&self, people: &[Key], random: &[u8; 32]) -> Vec<(Key, Wrap)> {
        let audience = Audience::new(people.iter().copied());
        let wraps = self.key.wrap(&audience, &mut Entropy::new(random)).wraps;
        audience.keys().iter().copied().zip(wraps).collect()
    }

    /// Seals a segment with its proof. A tag and a number stand for the same bytes for ever, so they serve as the
    /// salt. Only the last segment's length says anything, and only that is padded.
    pub fn seal(&self, tag: Tag, segment: u32, is_last: bool, proven: &[u8]) -> Vec<u8> {
        let padded = |length| if is_last { cipher::padded_length(length) } else { length };
        cipher::seal_padded(&self.key.secret, Part::Body, proven, salt(tag, segment), padded)
    }

    /// What [`DrawerKey::seal`] was given.
    pub fn open(&self, sealed: &[u8]) -> Option<Vec<u8>> {
        cipher::open(&self.key.secret, Part::Body, sealed)
    }
}

fn salt(tag: Tag, segment: u32) -> Salt {
    let material = [&tag.0[..], &segment.to_le_bytes()].concat();
    Entropy::new(blake3::hash(&material).as_bytes()).array()
}

/// The room to ask of a hub for a file. It tells no more than the lengths of the sealed segments do.
pub fn reserved_bytes(size_bytes: u64, segments: u32) -> u64 {
    let most = match segments {
        // Its tag and its length take 17 to 19 bytes, so this may be one step of the padding too many.
        1 => cipher::padded_length(size_bytes as usize + 19) as u64 + 128,
        _ => u64::from(segments) * ((256 << 10) + SEGMENT_EXTRA_BYTES) + (16 << 10),
    };
    most.min(u64::from(segments) * limits::SEALED_SEGMENT_BYTES as u64)
}
