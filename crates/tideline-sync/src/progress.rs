//! How a session is going, for the host to show.

use tideline_core::Key;

use crate::{Access, Decline};

/// How a session is going.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Progress {
    /// With whom.
    pub peer: Key,
    /// How we treat them.
    pub access: Access,
    /// Whether they treat us as a member, once they have said, and if we treat them as one.
    pub is_welcome: Option<bool>,
    /// What may be said to a user who asked for this sync.
    pub outcome: Outcome,
    /// Each side has stored all that the other had to send when they compared tips.
    pub is_caught_up: bool,
    /// They are caught up, and the digests of the essentials match.
    pub is_in_sync: bool,
    /// How many of our operations they are not known to hold.
    pub lacks: usize,
    /// How many operations they have sent that were new.
    pub received: u64,
    /// How many that were not.
    pub duplicates: u64,
    /// About how many more they have.
    pub expected: u64,
    /// How many requests we have made.
    pub rounds: u32,
    /// The excluded work that stays with its author, because the other side will keep no more.
    pub left_behind: LeftBehind,
}

/// Excluded work that a sync does not carry. It keeps nobody from agreeing, but its author may want it
/// restored, and only their laptop has it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LeftBehind {
    /// Whether the user has some that the peer is not known to hold, and will not keep.
    pub has_ours: bool,
    /// Whether the peer has offered more of its own than is kept here.
    pub has_theirs: bool,
}

/// Whether a catch-up is over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// Not yet.
    Underway,
    /// Neither side lacks counted work that the other had when it began, and that it may read.
    Done,
    /// It cannot finish until something changes. The session goes on trying.
    Blocked(Obstacle),
}

/// Why one of two members is left without counted work that the other has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Obstacle {
    /// The peer declined a pack that it needs.
    #[error("the other side takes no more for now: {0}")]
    DeclinedByThem(Decline),
    /// We declined one.
    #[error("this side takes no more for now: {0}")]
    DeclinedByUs(Decline),
    /// Some of the peer's operations follow a damaged block, and we could not mend it.
    #[error("the other side has work that it cannot send, because its copy is damaged")]
    TheirDamage,
    /// Some of ours do, and the peer could not mend it.
    #[error("this side has work that it cannot send, because its copy is still damaged")]
    OurDamage,
    /// The peer sends nothing yet, since its copy is restored or only half received.
    #[error("the other side sends nothing yet, because its copy is restored or incomplete")]
    TheirCopyIsBehind,
    /// The user is a member here, and the peer has seen all that shows it and still disagrees.
    #[error("the other side does not take you for a member, and has sent you nothing new")]
    Unwelcome,
    /// Twice running, both sides sent all that they could and ended with the same two digests.
    #[error("the two sides still differ after sending each other all that they could")]
    DigestsDiffer,
}
