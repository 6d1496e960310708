//! What can go wrong on a disk, told apart by what the user can do about it.

use std::{
    io,
    path::{Path, PathBuf},
};

use tideline_platform::process::is_out_of_files;

use crate::HomePath;

/// Why a call failed. What was stored before it is still stored.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Another process has locked the home, or this one already has the log open.
    #[error("{0} is in use by another tideline process")]
    InUse(PathBuf),
    /// The home's path no longer leads to the folder that was opened, or its lock is lost. Nothing more is
    /// changed, there or here.
    #[error(
        "{0} is no longer the home that tideline opened: its volume was closed, or it was moved or deleted"
    )]
    Displaced(PathBuf),
    /// There was no room. The same call can be made again once there is.
    #[error("the disk is full, so nothing could be saved to {0}")]
    DiskFull(PathBuf),
    /// The process has as many files open as the system lets it. Nothing is wrong with the disk.
    #[error("tideline has reached the system's limit on open files, so it could not open {0}")]
    TooManyOpenFiles(PathBuf),
    /// The home is another user's, who could not read what this one wrote there. Nothing was changed.
    #[error("{0} belongs to another user, who could not read what this one wrote there")]
    OtherUser(PathBuf),
    /// Both copies of the key are unreadable. A new one would be another person, so none is made.
    #[error("both copies of the key in {0} are damaged or missing")]
    KeyDamaged(PathBuf),
    /// A key that was put back is beyond mending, and another lies beside it. Nothing was changed.
    #[error("{0} is damaged, and is not the key in the file key.copy beside it")]
    DamagedRivalKey(PathBuf),
    /// The key is under a passphrase, which has not been given.
    #[error("{0} is sealed, and needs its passphrase")]
    Sealed(PathBuf),
    /// The passphrase does not open the key.
    #[error("that is not the passphrase of this home")]
    WrongPassphrase,
    /// The passphrase opens the key, but some work is under a disk key that it does not open. Nothing was changed.
    #[error(
        "{0} also holds work that was saved under another passphrase, as when a backup is unpacked over it"
    )]
    OtherPassphrase(PathBuf),
    /// The same of a recovery phrase.
    #[error("{0} holds work that was saved after it was sealed, and that phrase does not open it")]
    OtherPhrase(PathBuf),
    /// Every file of a disk key is beyond mending. Nothing was changed.
    #[error("{0} and its copy are damaged, and hold the key of what was saved after sealing")]
    DiskKeyDamaged(PathBuf),
    /// The home has another key than the one that was to be put back.
    #[error("{0} belongs to another key")]
    OtherKey(PathBuf),
    /// The key in the home opens nothing that the home holds. Nothing was changed.
    #[error("the key in {0} is not the one under which its dossiers were saved")]
    WrongKey(PathBuf),
    /// A log is undamaged, and none of it can be decrypted. It is left untouched.
    #[error("{0} is not damaged, but no key in this home opens it")]
    ForeignLog(PathBuf),
    /// A write failed, and what it had written could not be wiped.
    #[error("this was not saved, but it may yet appear after a restart")]
    Undecided(#[source] Box<Error>),
    /// A write met damage and did not happen. Positions are void until the log is loaded again.
    #[error("the dossier's file was damaged ({0}) and must be loaded again")]
    Damaged(#[from] Damage),
    /// The home or file is in a format that this version does not know. It is left untouched.
    #[error("{path} is in format {version}, which needs a newer version of tideline")]
    NewerFormat {
        /// The home, or the dossier's file.
        path: PathBuf,
        /// The version that it declares.
        version: u32,
    },
    /// The home or file is in a format that this version no longer reads. It is left untouched.
    #[error("{path} is in format {version}, which only an older version of tideline can read")]
    OlderFormat {
        /// The home, or the dossier's file.
        path: PathBuf,
        /// The version that it is in.
        version: u32,
    },
    /// A block is larger than [`MAX_BLOCK_BYTES`](crate::MAX_BLOCK_BYTES).
    #[error("a block of {0} bytes is too large to store")]
    BlockTooLarge(usize),
    /// The range to be replaced holds no block.
    #[error("the log has no block in that range")]
    NoSuchBlock,
    /// A file that was being imported could not be read to its end.
    #[error("the file could not be read")]
    Input(#[source] io::Error),
    /// A file that was being imported is too large.
    #[error("the file is larger than {} GiB", limit_bytes >> 30)]
    FileTooLarge {
        /// The most that was allowed.
        limit_bytes: u64,
    },
    /// A blob no longer holds what was written to it.
    #[error("the copy of that file on this disk is damaged")]
    BlobDamaged,
    /// A blob is intact, but the key that came with it does not open it.
    #[error("that file cannot be decrypted, because it was attached with the wrong key")]
    WrongBlobKey,
    /// What was received is not the next segment of the blob.
    #[error("part of the file was not what its hash says")]
    FalseSegment,
    /// A record's name is not made of lower-case letters, digits, `-` and `_`.
    #[error("{0:?} cannot name a record")]
    BadRecordName(String),
    /// The operating system refused for some other reason.
    #[error("cannot use {path}")]
    Io {
        /// The file or directory concerned.
        path: PathBuf,
        /// What the operating system said.
        source: io::Error,
    },
}

impl Error {
    /// Whether this user has no right to a file.
    pub fn is_forbidden(&self) -> bool {
        matches!(self, Self::Io { source, .. } if source.kind() == io::ErrorKind::PermissionDenied)
    }
}

/// A log's file did not hold what was written to it. Some blocks may be lost.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{symptom}")]
pub struct Damage {
    /// What showed it first.
    pub symptom: String,
    /// No block was lost at this position or after it. So if it is zero, none was lost at all.
    pub intact_from: u64,
}

impl Damage {
    /// Damage of which the extent is not known.
    pub(crate) fn new(symptom: impl ToString) -> Self {
        Self { symptom: symptom.to_string(), intact_from: u64::MAX }
    }

    /// This damage together with any that came before it.
    pub(crate) fn after(self, earlier: Option<Self>) -> Self {
        let Some(earlier) = earlier else { return self };
        Self { intact_from: earlier.intact_from.max(self.intact_from), ..earlier }
    }
}

/// A file that an error can concern.
pub(crate) trait Concerned {
    fn shown(&self) -> PathBuf;

    /// Fails if its home has gone away, which explains any other failure.
    fn require_in_place(&self) -> Result<(), Error> {
        Ok(())
    }

    /// Whether it cannot be opened, for want of descriptors.
    fn is_beyond_open_files(&self) -> bool {
        false
    }
}

impl Concerned for Path {
    fn shown(&self) -> PathBuf {
        self.to_owned()
    }
}

impl Concerned for HomePath {
    fn shown(&self) -> PathBuf {
        self.shown()
    }

    fn require_in_place(&self) -> Result<(), Error> {
        self.require_in_place()
    }

    fn is_beyond_open_files(&self) -> bool {
        self.open().is_err_and(|it| is_out_of_files(&it))
    }
}

/// Classifies a lower layer's error, and says which file it concerns.
pub(crate) trait At<T> {
    fn at(self, path: &(impl Concerned + ?Sized)) -> Result<T, Error>;
}

impl<T> At<T> for io::Result<T> {
    fn at(self, path: &(impl Concerned + ?Sized)) -> Result<T, Error> {
        if self.is_err() {
            path.require_in_place()?;
        }
        self.map_err(|source| match source.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
                Error::DiskFull(path.shown())
            }
            _ if is_out_of_files(&source) => Error::TooManyOpenFiles(path.shown()),
            _ => Error::Io { path: path.shown(), source },
        })
    }
}

impl<T> At<T> for rusqlite::Result<T> {
    fn at(self, path: &(impl Concerned + ?Sized)) -> Result<T, Error> {
        use rusqlite::{ErrorCode as Code, ffi};
        if self.is_err() {
            path.require_in_place()?;
        }
        let is_failed_read = |error: &rusqlite::Error| {
            let code = error.sqlite_error().map(|error| error.extended_code.get());
            matches!(code, Some(ffi::SQLITE_IOERR_READ | ffi::SQLITE_IOERR_CORRUPTFS))
        };
        self.map_err(|error| match error.sqlite_error_code() {
            // Salvage finds out whether that is one sector, or a disk that reads nothing.
            _ if is_failed_read(&error) => Damage::new(error).into(),
            Some(Code::DiskFull) => Error::DiskFull(path.shown()),
            Some(Code::DatabaseBusy | Code::DatabaseLocked) => Error::InUse(path.shown()),
            // SQLite does not pass on why it could not open a file.
            Some(Code::CannotOpen) if path.is_beyond_open_files() => {
                Error::TooManyOpenFiles(path.shown())
            }
            Some(
                Code::SystemIoFailure
                | Code::CannotOpen
                | Code::OutOfMemory
                | Code::PermissionDenied,
            ) => Error::Io { path: path.shown(), source: io::Error::other(error) },
            // Our statements never vary, so any other complaint is about the file: one flipped
            // byte can show as a missing table, a wrong type or a read-only database.
            _ => Damage::new(error).into(),
        })
    }
}
