//! A member who posts what cannot be used.

use tideline_attacks::Loot;
use tideline_core::{Key, Signer};
use tideline_mailbox::{
    Request,
    wire::{Audience, Collect, MailboxId, Parcel, WrappedKey},
};
use tideline_sync::Message;

use crate::key;

/// A post of one parcel that nobody can open, with a body of this size.
pub fn junk(mailbox: MailboxId, recipients: &[&str], bytes: usize, is_urgent: bool) -> Request {
    let audience = Audience::new(recipients.iter().map(|name| key(name)));
    let (label, body) = (Vec::new(), vec![0; bytes]);
    Request::Exchange {
        mailbox,
        keys: vec![WrappedKey { id: [2; 32], audience, wraps: vec![[0; 80]; recipients.len()] }],
        parcels: vec![Parcel { key: [2; 32], label, body_hash: [0; 32], signature: [0; 64], body }],
        slip: None,
        is_urgent,
        collect: Collect::default(),
    }
}

/// How a member spoils what they post. The labels stay good, so colleagues think the work is left.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sabotage {
    /// Each body is garbage, properly signed.
    Garbage,
    /// The same, and each label says that its pack is excluded work, which nobody need have.
    OptionalGarbage,
    /// The wraps for this person do not open.
    BadWraps(Key),
    /// Each body is a sound frame of notices, with none in it.
    EmptyNotices,
    /// Each post is of twelve such frames, padded to a megabyte, whose labels name a made-up removal.
    Flood,
}

impl Sabotage {
    /// Spoils a post by the holder of `seed`, whose earlier keys are among those `seen`.
    pub fn spoil(self, request: &mut Request, seed: &[u8; 32], seen: &Loot) {
        let Request::Exchange { keys, parcels, .. } = request else { return };
        if let Self::BadWraps(victim) = self {
            for key in keys {
                key.audience.position(victim).inspect(|&index| key.wraps[index] = [9; 80]);
            }
            return;
        }
        let new = keys.iter().flat_map(|key| key.wraps.iter().map(|&wrap| (key.id, wrap)));
        let own = Loot { wraps: new.chain(seen.wraps.clone()).collect(), bodies: Vec::new() };
        for parcel in &mut *parcels {
            self.spoil_parcel(parcel, seed, &own);
            parcel.body_hash = blake3::hash(&parcel.body).into();
            parcel.signature = Signer::from_seed(*seed).sign(&parcel.message());
        }
        if self == Self::Flood {
            *parcels = parcels.iter().cycle().take(12).cloned().collect();
        }
    }

    fn spoil_parcel(self, Parcel { label, body, .. }: &mut Parcel, seed: &[u8; 32], own: &Loot) {
        let no_notices = |_: &[u8]| Message::Notices(Vec::new()).encode();
        match self {
            Self::Garbage => body.reverse(),
            Self::OptionalGarbage => {
                own.reseal(seed, label, 0, |old| [&old[..old.len() - 1], &[0]].concat());
                body.reverse();
            }
            Self::EmptyNotices => own.reseal(seed, body, 0, no_notices),
            Self::Flood => {
                own.reseal(seed, label, 0, |_| [&[4, 1][..], &[7; 32]].concat());
                own.reseal(seed, body, 1_000_000, no_notices);
            }
            Self::BadWraps(_) => {}
        }
    }
}
