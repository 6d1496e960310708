//! What names a dossier, an operation, a peer and an invitation.

use std::{fmt, net::SocketAddr, str::FromStr};

use tideline_core::{Key, OpId};

use crate::{Kind, Problem};

macro_rules! id {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub(super) OpId);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }

        impl FromStr for $name {
            type Err = Problem;

            fn from_str(text: &str) -> Result<Self, Problem> {
                let not_an_id = |_| Kind::Invalid.because("that is not an id", "give all 64 digits");
                text.parse().map(Self).map_err(not_an_id)
            }
        }
    };
}

id! {
    /// Names a dossier on every peer, whatever it is called.
    DossierId
}

id! {
    /// Names one signed operation.
    OperationId
}

/// Where a peer can be dialled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PeerAddress {
    /// The key that must answer.
    pub key: Key,
    /// Where it listens.
    pub socket: SocketAddr,
}

impl fmt::Display for PeerAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}@{}", self.key, self.socket)
    }
}

/// What a new member needs to fetch a first copy, as text that can be sent to them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ticket(pub String);
