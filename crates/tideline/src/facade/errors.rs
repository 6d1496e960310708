//! An error for each operation. Its variants are the failures that a program can do something
//! about, and each holds the [`Problem`] to show a person.

use crate::{Kind, Problem};

macro_rules! error {
    ($(#[$doc:meta])* $name:ident { $($(#[$about:meta])* $variant:ident = $kind:pat,)* }) => {
        $(#[$doc])*
        #[derive(Clone, Debug, thiserror::Error)]
        #[non_exhaustive]
        pub enum $name {
            $($(#[$about])* #[error(transparent)] $variant(Problem),)*
            /// Anything else.
            #[error(transparent)]
            Other(Problem),
        }

        impl From<Problem> for $name {
            fn from(problem: Problem) -> Self {
                match problem.kind {
                    $($kind => Self::$variant(problem),)*
                    _ => Self::Other(problem),
                }
            }
        }

        impl From<$name> for Problem {
            fn from(error: $name) -> Self {
                match error {
                    $($name::$variant(problem))|* | $name::Other(problem) => problem,
                }
            }
        }
    };
}

error! {
    /// Why a home was not opened.
    OpenError {
        /// It is sealed, and the passphrase is missing or wrong.
        Locked = Kind::Sealed | Kind::Forbidden,
        /// Another peer is running on it.
        InUse = Kind::Conflict,
    }
}

error! {
    /// Why a peer is not listening.
    ListenError {
        /// Another program has that port.
        PortBusy = Kind::Conflict,
    }
}

error! {
    /// Why no dossier was made.
    CreateError {
        /// The name is empty, too long, or has characters that a name may not.
        BadName = Kind::Invalid,
        /// There is no room on the disk.
        DiskFull = Kind::DiskFull,
    }
}

error! {
    /// Why there is no first copy.
    JoinError {
        /// The ticket is garbled, or of another version.
        BadTicket = Kind::Invalid,
        /// This person is not a member.
        NotAllowed = Kind::Forbidden,
        /// The link has yet to be approved.
        Pending = Kind::Pending,
        /// Nobody who has the dossier answered.
        Unreachable = Kind::Unreachable,
    }
}

error! {
    /// Why something could not be read.
    ReadError {
        /// There is no such dossier or document here.
        NotFound = Kind::NotFound,
        /// This copy is damaged or incomplete, so the answer could be wrong.
        PartialCopy = Kind::Conflict,
    }
}

error! {
    /// Why an edit was not saved.
    EditError {
        /// This person is not an editor.
        NotAllowed = Kind::Forbidden,
        /// It is outside the document, changes nothing, or is past a limit.
        Invalid = Kind::Invalid,
        /// There is no room on the disk.
        DiskFull = Kind::DiskFull,
    }
}

error! {
    /// Why nobody was given a role.
    GrantError {
        /// This person is not an admin.
        NotAllowed = Kind::Forbidden,
        /// It cannot be done as things stand, or needs a preview to be agreed to.
        Conflict = Kind::Conflict,
        /// There is no room on the disk.
        DiskFull = Kind::DiskFull,
    }
}

error! {
    /// Why nobody was removed.
    RevokeError {
        /// This person is not an admin.
        NotAllowed = Kind::Forbidden,
        /// The dossier does not know that key.
        Stranger = Kind::NotFound,
        /// It cannot be done as things stand, or needs a preview to be agreed to.
        Conflict = Kind::Conflict,
        /// There is no room on the disk.
        DiskFull = Kind::DiskFull,
    }
}

error! {
    /// Why two peers are not in step.
    SyncError {
        /// The other did not answer, or broke off.
        Unreachable = Kind::Unreachable,
        /// One of the two would not take all that the other has.
        Unfinished = Kind::Conflict,
        /// There is no room on the disk.
        DiskFull = Kind::DiskFull,
    }
}

/// Why there is no next change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WatchError {
    /// The watcher was too slow, and must read the dossier afresh. Later changes still come.
    #[error("some changes were missed")]
    FellBehind,
    /// The peer has closed the dossier.
    #[error("the dossier is closed")]
    Closed,
}
