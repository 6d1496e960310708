//! The three kinds of 32-byte value.

use std::{cmp::Ordering, fmt, str::FromStr};

use curve25519_dalek::edwards::CompressedEdwardsY;

use crate::{Malformed, codec::Reader};

/// Text that was expected to be a key, id or digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected 64 hexadecimal digits")]
pub struct NotHex;

/// The order of the bytes. Their own comparison calls the C library, at each step through a map of people.
#[inline]
fn compare(one: &[u8; 32], other: &[u8; 32]) -> Ordering {
    let halves = |bytes: &[u8; 32]| {
        let halves = bytes.as_chunks().0;
        (u128::from_be_bytes(halves[0]), u128::from_be_bytes(halves[1]))
    };
    halves(one).cmp(&halves(other))
}

macro_rules! thirty_two_bytes {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, Hash)]
        pub struct $name(pub [u8; 32]);

        impl Ord for $name {
            #[inline]
            fn cmp(&self, other: &Self) -> Ordering {
                compare(&self.0, &other.0)
            }
        }

        impl PartialOrd for $name {
            #[inline]
            fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
                Some(self.cmp(other))
            }
        }

        impl $name {
            /// Reads the 32 bytes.
            pub fn decode(reader: &mut Reader) -> Result<Self, Malformed> {
                reader.array().map(Self)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
                formatter.pad(&hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
                write!(formatter, "{self:.8}")
            }
        }

        impl FromStr for $name {
            type Err = NotHex;

            fn from_str(text: &str) -> Result<Self, NotHex> {
                hex::FromHex::from_hex(text).map(Self).map_err(|_| NotHex)
            }
        }
    };
}

thirty_two_bytes! {
    /// A person: an Ed25519 public key.
    Key
}

thirty_two_bytes! {
    /// The BLAKE3 hash of an operation. A dossier's id is that of its create.
    OpId
}

thirty_two_bytes! {
    /// A BLAKE3 hash of anything other than one operation.
    Digest
}

impl Key {
    /// Whether this key may hold a seat. Anyone can sign for a point of small order, and nobody for
    /// bytes that are no point at all.
    pub fn is_sound(&self) -> bool {
        CompressedEdwardsY(self.0).decompress().is_some_and(|point| !point.is_small_order())
    }
}

impl OpId {
    /// The id of the operation of `dossier` whose canonical encoding is `encoding`.
    ///
    /// The dossier is the hash's key rather than a prefix, which saves a keystroke a third of its
    /// hashing.
    pub(crate) fn of(dossier: OpId, encoding: &[u8]) -> Self {
        Self(super::short_hash::keyed_hash(&dossier.0, encoding))
    }
}

impl Digest {
    /// One digest of this and of some more bytes. With none, it is this one.
    pub fn and(self, more: &[u8]) -> Self {
        if more.is_empty() { self } else { Self(blake3::keyed_hash(&self.0, more).into()) }
    }

    /// The digest of a set of operations, whatever order they are listed in.
    pub fn of_set(ids: impl IntoIterator<Item = OpId>) -> Self {
        let mut ids: Vec<[u8; 32]> = ids.into_iter().map(|id| id.0).collect();
        ids.sort_unstable();
        Self(blake3::keyed_hash(b"tideline 1: a set of operations.", ids.as_flattened()).into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_sort_as_their_bytes_do() {
        let with = |at: usize, byte| std::array::from_fn(|it| if it == at { byte } else { 7 });
        let all = Vec::from_iter((0..32).flat_map(|at| [0, 7, 0x80].map(|byte| with(at, byte))));
        for one in &all {
            assert!(all.iter().all(|other| Key(*one).cmp(&Key(*other)) == one.cmp(other)));
        }
    }
}
