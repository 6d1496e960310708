//! Telling which of two programs is the older, when they share no protocol.
//!
//! Beside its own protocol a caller offers two names that lead nowhere: one for a listener that is newer than
//! it, and one for any other. The listener's choice tells both who must upgrade. It is made in the
//! handshake, so both keys are proven, and nobody on the path can change it.

use std::{
    collections::HashMap,
    fmt,
    sync::{Mutex, MutexGuard, PoisonError},
};

use crate::Key;

/// The number of the protocol. It covers the framing and the rule, since peers under different rules
/// would show different text for the same operations. It covers the kinds of operation too, since a
/// peer gets nothing that follows one which it cannot read.
pub const PROTOCOL: u32 = 10;

/// The first protocol whose programs offer those names. Earlier ones just refuse a call.
const FIRST_TO_TELL: u32 = 10;
const OLDER_LISTENER: &[u8] = b"tideline/older";

/// How another program's protocol compares with this one's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Age {
    /// That program must be upgraded.
    Older,
    /// This one must.
    Newer,
}

impl Age {
    /// That of a program with this protocol, unless that is ours.
    pub fn of(protocol: u32) -> Option<Self> {
        (protocol != PROTOCOL).then_some(if protocol < PROTOCOL {
            Self::Older
        } else {
            Self::Newer
        })
    }

    /// That of a listener which has chosen this name.
    pub(crate) fn of_listener(chosen: &[u8]) -> Option<Self> {
        (chosen != own()).then_some(if chosen == OLDER_LISTENER {
            Self::Older
        } else {
            Self::Newer
        })
    }

    /// That of a caller for whom this name was chosen here.
    pub(crate) fn of_caller(chosen: &[u8]) -> Option<Self> {
        (chosen != own()).then_some(if chosen == OLDER_LISTENER {
            Self::Newer
        } else {
            Self::Older
        })
    }
}

impl fmt::Display for Age {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(if *self == Self::Older { "older" } else { "newer" })
    }
}

/// The name of this program's protocol.
pub(crate) fn own() -> Vec<u8> {
    format!("tideline/{PROTOCOL}").into()
}

fn newer_than(protocol: u32) -> Vec<u8> {
    format!("tideline/newer-than/{protocol}").into()
}

/// What a caller offers beside its own.
pub(crate) fn offered() -> [Vec<u8>; 2] {
    [newer_than(PROTOCOL), OLDER_LISTENER.into()]
}

/// What a listener accepts. It chooses the first that the caller has offered.
pub(crate) fn accepted() -> Vec<Vec<u8>> {
    let earlier = (0..PROTOCOL).filter(|&it| it >= FIRST_TO_TELL).map(newer_than);
    [own()].into_iter().chain(earlier).chain([OLDER_LISTENER.into()]).collect()
}

/// The keys whose latest handshake showed another protocol.
#[derive(Debug, Default)]
pub(crate) struct Mismatches(Mutex<HashMap<Key, Age>>);

impl Mismatches {
    pub fn note(&self, key: Key, age: Option<Age>) {
        match age {
            Some(age) => self.ages().insert(key, age),
            None => self.ages().remove(&key),
        };
    }

    pub fn all(&self) -> Vec<(Key, Age)> {
        self.ages().iter().map(|(&key, &age)| (key, age)).collect()
    }

    fn ages(&self) -> MutexGuard<'_, HashMap<Key, Age>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
