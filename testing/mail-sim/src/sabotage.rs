//! A member who posts what cannot be used.

use tideline_attacks::Loot;
use tideline_core::{Key, Signer};
use tideline_mailbox::Request;

/// How a member spoils what they post. The labels stay good, so colleagues think the work is left.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sabotage {
    /// Each body is garbage, properly signed.
    Garbage,
    /// The same, and each label says that its pack is excluded work, which nobody need have.
    OptionalGarbage,
    /// The wraps for this person do not open.
    BadWraps(Key),
}

impl Sabotage {
    /// Spoils a post by the holder of `seed`, whose earlier keys are among those `seen`.
    pub fn spoil(self, request: &mut Request, seed: &[u8; 32], seen: &Loot) {
        let Request::Exchange { keys, parcels, .. } = request else { return };
        match self {
            Self::Garbage | Self::OptionalGarbage => {
                let new = keys.iter().flat_map(|key| key.wraps.iter().map(|&wrap| (key.id, wrap)));
                let own =
                    Loot { wraps: new.chain(seen.wraps.clone()).collect(), bodies: Vec::new() };
                let signer = Signer::from_seed(*seed);
                for parcel in parcels {
                    if self == Self::OptionalGarbage {
                        own.relabel(seed, &mut parcel.label, 0);
                    }
                    parcel.body.reverse();
                    parcel.body_hash = blake3::hash(&parcel.body).into();
                    parcel.signature = signer.sign(&parcel.message());
                }
            }
            Self::BadWraps(victim) => {
                for key in keys {
                    key.audience.position(victim).inspect(|&index| key.wraps[index] = [9; 80]);
                }
            }
        }
    }
}
