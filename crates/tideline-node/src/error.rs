//! What can go wrong for a caller of [`Peer`](crate::Peer).

use tideline_core::{OpId, Refusal};
use tideline_sync::{Obstacle, SaveError};

use crate::MailError;

/// Why a call failed. Nothing that was saved before it is lost.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The disk said no.
    #[error(transparent)]
    Store(#[from] tideline_store::Error),
    /// The operations are not acceptable.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// This peer has no such dossier.
    #[error("there is no dossier {0:.12} here")]
    UnknownDossier(OpId),
    /// Nothing can be signed before the first copy is complete.
    #[error("the first copy of this dossier is not complete")]
    Incomplete,
    /// Text that is written on notice of a removal must not outlast that notice.
    #[error("word of a removal has come that this disk will not take, so nothing more is saved")]
    UnsavedRemoval,
    /// The dossier to which a move led has another origin, so the old one's removals could not hold there.
    #[error("the new dossier comes from {0:.12}, so no removal in this one would hold there")]
    OtherOrigin(OpId),
    /// Nobody has proved a copy of a file for this dossier, from which the work was moved.
    #[error("the old dossier, {0:.12}, shares that file, and no connected member of it has a copy")]
    LastCopyOfOld(OpId),
    /// The network could not be started.
    #[error(transparent)]
    Bind(#[from] tideline_net::BindError),
    /// The call needs the network.
    #[error("this peer is not online")]
    Offline,
    /// The other peer could not be reached.
    #[error(transparent)]
    Dial(#[from] tideline_net::DialError),
    /// None of the hubs through which the other peer might be reached could be. This is the first.
    #[error("the hub at {place} could not be reached: {reason}")]
    HubUnreachable {
        /// Where it is.
        place: String,
        /// What the last attempt met with.
        reason: String,
    },
    /// The other peer's key answered, but not from the address that was asked for.
    #[error(
        "that key answered only from another address: they have moved, or a copy of their home is running there"
    )]
    Elsewhere,
    /// The other peer lacks the dossier or does not know this one. It does not say which.
    #[error("the peer does not share this dossier with you")]
    NotShared,
    /// The connection failed, or went silent, in the middle.
    #[error("the sync was interrupted")]
    Interrupted,
    /// The connection lasted, but nothing came of it for a minute.
    #[error("the sync made no progress for a minute")]
    Stalled,
    /// One side is left without counted work that the other has.
    #[error("the sync could not finish: {0}")]
    Stuck(Obstacle),
    /// The dossier lists no hub that has mailboxes.
    #[error("this dossier lists no hub at which work can be left")]
    NoMailbox,
    /// No hub's mailbox could be visited.
    #[error("the hub at {hub} could not be used, because {why}")]
    Mailbox {
        /// Where the first of them is.
        hub: String,
        /// What went wrong there.
        why: MailError,
    },
    /// A request for a first copy has been left at a hub, and no member has answered it.
    #[error("no member is online, and no copy is waiting for you at the dossier's hubs")]
    NoCopyYet,
    /// An exhibit is not here whole, and nobody who answered could send the rest.
    #[error("nobody who holds that file could be reached")]
    NoHolder,
    /// The same, and a hub will tell those who may hold it that it is wanted.
    #[error(
        "nobody who holds that file could be reached, and no sound copy is waiting for you at a hub"
    )]
    WantedAtHub,
    /// The same, and a hub refuses it to the user on the word of this key.
    #[error(
        "nobody who holds that file could be reached, and {0:.8} has told the hub to refuse it to you"
    )]
    RefusedAtHub(tideline_core::Key),
    /// A dossier was closed in the middle of a job, as when a page of its snapshot is lost.
    #[error("the dossier had to be closed in the middle of that, and will be loaded again")]
    Reloading,
    /// The peer is shutting down.
    #[error("the peer is shutting down")]
    ShuttingDown,
}

impl From<SaveError<tideline_store::Error>> for Error {
    fn from(error: SaveError<tideline_store::Error>) -> Self {
        match error {
            SaveError::Refused(refusal) => refusal.into(),
            SaveError::Disk(error) => error.into(),
            SaveError::Incomplete => Self::Incomplete,
        }
    }
}

/// Why none of a dossier's history may be written to a file.
#[derive(Debug, thiserror::Error)]
#[error("a removal may have missed the move, and a bundle could not tell its reader so")]
pub struct UnsettledMove;
