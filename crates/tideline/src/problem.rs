//! Every failure, as a person should meet it: what went wrong, and what to do about it.

use std::error::Error;

use serde::{Deserialize, Serialize};
use tideline_core::{ActError, Malformed, Refusal, Unprovable};
use tideline_net::{BindError, DialError};
use tideline_node::{Decline, MailError, Obstacle};
use utoipa::ToSchema;

/// What to do about a ticket of another version.
pub(crate) const SAME_VERSION: &str =
    "both of you must run the same version, so whoever has the older must update";

/// Why a request failed. One that fails signs nothing.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{cause}")]
pub struct Problem {
    /// The class of failure, for programs.
    pub kind: Kind,
    /// What went wrong.
    pub cause: String,
    /// What to try.
    pub hint: String,
}

/// A class of failure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// The request makes no sense.
    Invalid,
    /// The token is missing or wrong.
    Unauthenticated,
    /// The home is sealed, and its passphrase has not been given.
    Sealed,
    /// The person, or the web page that asked, may not do this.
    Forbidden,
    /// What it names is not here.
    NotFound,
    /// It cannot be done as things stand.
    Conflict,
    /// It is waiting for another person, and should be asked again.
    Pending,
    /// Another peer could not be reached, or would not talk.
    Unreachable,
    /// There is no room on the disk.
    DiskFull,
    /// This machine failed in some other way.
    Failed,
}

impl Kind {
    /// A problem of this kind.
    pub fn because(self, cause: impl ToString, hint: impl ToString) -> Problem {
        Problem { kind: self, cause: cause.to_string(), hint: hint.to_string() }
    }
}

impl Problem {
    /// A failure that nothing the user did explains.
    pub fn unexpected(error: impl Error) -> Self {
        Kind::Failed.because(with_sources(&error), "try again, and report this if it persists")
    }
}

/// An error's message, followed by those of its causes.
fn with_sources(error: &dyn Error) -> String {
    let chain = std::iter::successors(Some(error), |&error| error.source());
    let mut message = String::new();
    for part in chain.map(ToString::to_string) {
        if message.is_empty() {
            message = part;
        } else if !message.contains(&part) {
            message = format!("{message}: {part}");
        }
    }
    message
}

impl From<tideline_node::UnsettledMove> for Problem {
    fn from(cause: tideline_node::UnsettledMove) -> Self {
        let hint = "`tideline status` says how to settle it; `tideline export` gives the text";
        Kind::Conflict.because(cause, hint)
    }
}

impl From<ActError> for Problem {
    fn from(error: ActError) -> Self {
        let (kind, hint) = match error {
            ActError::NotAllowed { .. } => {
                (Kind::Forbidden, "ask an admin of the dossier; `tideline members` lists them")
            }
            ActError::OutOfRange { .. } => {
                (Kind::Invalid, "positions count Unicode code points, starting from 0")
            }
            ActError::Stranger => (Kind::NotFound, "`tideline members` lists its people"),
            ActError::SelfDemotion => (Kind::Conflict, "ask another admin to grant you that role"),
            ActError::NothingToConfirm => {
                (Kind::Conflict, "`tideline status` lists the removals that are in doubt")
            }
            ActError::NotTrustee
            | ActError::StaleCharter
            | ActError::AlreadyVoted
            | ActError::NothingToRepair => (
                Kind::Conflict,
                "`tideline trustees` shows the trustees, and what awaits their votes",
            ),
            ActError::UnaskedRepair => (Kind::Conflict, "if you mean that, add --repair"),
            ActError::TrusteeNotMember(_) => {
                (Kind::Conflict, "`tideline propose` names trustees without them")
            }
            ActError::UnnamedDrops(_) | ActError::Undecided(_) => {
                (Kind::Conflict, "name it with --drop or --uphold")
            }
            ActError::UpheldEarlier(_) => (Kind::Conflict, "use `tideline repair --undo`"),
            ActError::TrusteeNotAdmin(_) => (Kind::Conflict, "grant them the role of admin first"),
            ActError::BadQuorum | ActError::NoTrusteeLeft => {
                (Kind::Invalid, "name three or five trustees, and leave the quorum as it is")
            }
            ActError::NotAMotion => (Kind::Invalid, "name a grant, a revocation or a charter"),
            ActError::TooMuchToUphold | ActError::BeyondRepair => {
                (Kind::Conflict, "move the work to a new dossier")
            }
            ActError::NothingToContest => {
                (Kind::Conflict, "a final removal is undone only by a new grant from an admin")
            }
        };
        kind.because(error, hint)
    }
}

impl From<Malformed> for Problem {
    fn from(error: Malformed) -> Self {
        Kind::Invalid.because(error, "correct that and try again; nothing was changed")
    }
}

impl From<Refusal> for Problem {
    fn from(error: Refusal) -> Self {
        match error {
            Refusal::Malformed(malformed) => malformed.into(),
            _ => Kind::Invalid.because(error, "ask the sender for a fresh, whole copy"),
        }
    }
}

impl From<Unprovable> for Problem {
    fn from(error: Unprovable) -> Self {
        Self::unexpected(error)
    }
}

impl From<tideline_store::Error> for Problem {
    fn from(error: tideline_store::Error) -> Self {
        use tideline_store::Error::{
            BlobDamaged, Damaged, DamagedRivalKey, DiskFull, DiskKeyDamaged, Displaced,
            FileTooLarge, ForeignLog, InUse, Input, Io, KeyDamaged, NewerFormat, OlderFormat,
            OtherKey, OtherPassphrase, OtherPhrase, OtherUser, Sealed, TooManyOpenFiles, Undecided,
            WrongBlobKey, WrongKey, WrongPassphrase,
        };
        let (kind, hint) = match error {
            DiskFull(_) => (Kind::DiskFull, "free some space and try again; nothing saved is lost"),
            TooManyOpenFiles(_) => (
                Kind::Failed,
                "raise the hard limit (`ulimit -Hn`, or LimitNOFILE for a service) to four for \
                 each dossier, and start tideline again; nothing saved is lost",
            ),
            Displaced(_) => (
                Kind::Failed,
                "nothing is saved or sent meanwhile; open the volume or put the home back, and \
                 start tideline again if it does not start by itself",
            ),
            InUse(_) => (Kind::Conflict, "wait for that process to end, or stop it"),
            OtherUser(_) => (
                Kind::Forbidden,
                "run this as that user, with `sudo -u`; if the home is yours now, take it with `chown -R`",
            ),
            KeyDamaged(_) => {
                (Kind::Failed, "put back the key's files from a backup, or run `tideline recover`")
            }
            DamagedRivalKey(_) => (
                Kind::Failed,
                "put back a sound copy of it, or move it away to go on under the other key",
            ),
            Sealed(_) => (
                Kind::Sealed,
                "give it with --passphrase-file; if it is forgotten, run `tideline recover`",
            ),
            WrongPassphrase => {
                (Kind::Forbidden, "try again; if it is forgotten, run `tideline recover`")
            }
            OtherPassphrase(_) => (
                Kind::Forbidden,
                "nothing was changed; give the latest passphrase, or run `tideline recover`, or put the backup \
                 in an empty folder",
            ),
            OtherPhrase(_) => (
                Kind::Forbidden,
                "nothing was changed; give all 36 words that `tideline seal` printed for this home. Without them, \
                 recover your key in an empty folder, given by --home, and `join` each dossier again",
            ),
            DiskKeyDamaged(_) => (
                Kind::Failed,
                "nothing was changed; put back either file from a backup, or run `tideline recover` with an empty \
                 folder as --home, and `join` each dossier again",
            ),
            OtherKey(_) => {
                (Kind::Conflict, "nothing was changed; give an empty folder with --home")
            }
            WrongKey(_) => (
                Kind::Failed,
                "nothing was changed; put back this home's own key, or run `tideline recover`",
            ),
            ForeignLog(_) => (
                Kind::Failed,
                "it was left as it is. If its home was sealed, bring the `.key` files that lay beside it \
                 too. Otherwise use the key and the build that wrote it, or move it out of the home and fetch the dossier again from a colleague",
            ),
            Undecided(_) => (Kind::Failed, "check the disk, and look before you try again"),
            Damaged(_) => (Kind::Failed, "try again, and then run `tideline verify`"),
            NewerFormat { .. } => (Kind::Failed, "install the newer version"),
            OlderFormat { .. } => (
                Kind::Failed,
                "nothing in it was changed: `export` its documents with the older version, and \
                 `import` them into a new home, given by --home",
            ),
            Io { .. } if error.is_forbidden() => {
                (Kind::Failed, "check that it is this user's, and that you may write to the home")
            }
            Io { .. } => (Kind::Failed, "check the disk, and that you may write to the home"),
            Input(_) => (Kind::Invalid, "nothing was attached; try again"),
            FileTooLarge { .. } => (Kind::Invalid, "nothing was attached; split it into parts"),
            BlobDamaged => (Kind::Failed, "fetch it again while a colleague who has it is online"),
            WrongBlobKey => (Kind::Conflict, "ask whoever attached it to attach it again"),
            _ => return Self::unexpected(error),
        };
        kind.because(with_sources(&error), hint)
    }
}

impl From<tideline_node::Error> for Problem {
    fn from(error: tideline_node::Error) -> Self {
        use tideline_node::Error;
        let (kind, hint) = match error {
            Error::Store(error) => return error.into(),
            Error::Refused(refusal) => return refusal.into(),
            Error::UnknownDossier(_) => (Kind::NotFound, "`tideline list` shows those that are"),
            Error::UnsavedRemoval => (Kind::Failed, "free some space, or check the disk"),
            Error::Incomplete => (
                Kind::Conflict,
                "finish it with `tideline join` or `tideline sync`; if nobody can send the rest, \
                 see `tideline accept-loss --half-copy`",
            ),
            Error::Bind(BindError::PortBusy(_)) => {
                (Kind::Conflict, "give --listen another port; port 0 picks a free one")
            }
            Error::Bind(_) => (Kind::Failed, "check the addresses given to `tideline up`"),
            Error::Offline | Error::ShuttingDown => (Kind::Unreachable, "start `tideline up`"),
            Error::Reloading => {
                (Kind::Unreachable, "see whether it took effect, and if not, try again")
            }
            Error::Dial(DialError::OtherVersion(age))
            | Error::Mailbox { why: MailError::OtherVersion(age), .. } => {
                (Kind::Conflict, crate::other_programs::hint(age))
            }
            Error::Dial(_) => (
                Kind::Unreachable,
                "check that their `tideline up` is running, with that key and at that address; \
                 if you are behind different routers, an admin must list a hub with `tideline hubs`",
            ),
            Error::HubUnreachable { .. } => (
                Kind::Unreachable,
                "check that you are online, and ask whoever runs the hub whether it is up and its \
                 port is open",
            ),
            Error::Elsewhere => (
                Kind::Unreachable,
                "give the address at which they are now, or just their key to take whichever answers",
            ),
            Error::NoMailbox => (
                Kind::Conflict,
                "name a peer with --with, or have an admin list a hub with `tideline hubs`",
            ),
            Error::Mailbox { .. } => (
                Kind::Unreachable,
                "nothing is lost; check your connection, and ask whoever runs the hub",
            ),
            Error::NoCopyYet => (
                Kind::Unreachable,
                "check that an admin granted the key that your `tideline id` prints. They leave a \
                 copy as soon as they run `tideline up` or `tideline sync`; then join again",
            ),
            Error::OtherOrigin(_) => (
                Kind::Conflict,
                "it is here, but the move may be a trick; write nothing in it until you have asked \
                 another admin",
            ),
            Error::LastCopyOfOld(_) => (
                Kind::Conflict,
                "have one of them fetch it first; or, to keep it only for the new dossier, run \
                 `tideline exhibits` on the old one with --destroy-for-ever, and then free it",
            ),
            Error::WantedAtHub => (
                Kind::Unreachable,
                "its holder's laptop has been asked to leave it at the hub when it is next on, so try again later",
            ),
            Error::RefusedAtHub(_) => (
                Kind::Unreachable,
                "`tideline members` says who that is, and whether you are still one. If you are, its holder's laptop has been asked to leave it afresh",
            ),
            Error::NoHolder => (
                Kind::Unreachable,
                "try again when a colleague who has it is online; it carries on where it stopped",
            ),
            Error::NotShared => (
                Kind::Forbidden,
                "check that they have the dossier, and that an admin granted the key that your \
                 `tideline id` prints",
            ),
            Error::Interrupted | Error::Stalled => {
                (Kind::Unreachable, "try again; it carries on where it stopped")
            }
            Error::Stuck(obstacle) => (Kind::Conflict, way_round(obstacle)),
        };
        kind.because(with_sources(&error), hint)
    }
}

/// What a person can do about a sync that could not finish.
fn way_round(obstacle: Obstacle) -> &'static str {
    match obstacle {
        Obstacle::DeclinedByThem(Decline::Disk | Decline::Space(_)) => {
            "make room on the other side's disk, and sync again"
        }
        Obstacle::DeclinedByUs(Decline::Disk | Decline::Space(_)) => {
            "make room on this disk, and sync again"
        }
        Obstacle::DeclinedByThem(Decline::Quota { .. }) => {
            "nothing is lost, and the rest goes by itself as the quota refills; the other side can \
             fetch it now with `tideline sync --force`"
        }
        Obstacle::DeclinedByUs(Decline::Quota { .. }) => {
            "nothing is lost, and the rest comes by itself as the quota refills; if it is real work, \
             add --force to fetch it now, and if it is junk, `tideline status` gives an admin's step"
        }
        Obstacle::DeclinedByThem(Decline::Allowance(_))
        | Obstacle::DeclinedByUs(Decline::Allowance(_)) => {
            "nothing is lost; `tideline bundle` carries the rest"
        }
        Obstacle::Unwelcome => "sync with a third member, and see what `tideline status` says",
        Obstacle::TheirCopyIsBehind => {
            "they should sync with another member or a hub, or themselves run `tideline sync --with` you"
        }
        Obstacle::TheirDamage => "they should sync with other members, who may hold what they lost",
        Obstacle::OurDamage => {
            "sync with other members, who may hold what was lost here, and failing that run \
             `tideline accept-loss`"
        }
        Obstacle::DigestsDiffer => {
            "run `tideline verify` on each side, and sync with a third member"
        }
    }
}
