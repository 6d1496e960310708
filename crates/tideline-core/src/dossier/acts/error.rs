//! Why an act is refused.

use crate::{Key, Op, Role, rule::Standing};

/// Why something that a person asked for would not work.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ActError {
    /// Their role is too low, or they have none.
    #[error("this needs the role of {needed}, and you are {}", describe(*.standing))]
    NotAllowed {
        /// The least role that would do.
        needed: Role,
        /// What they are.
        standing: Option<Standing>,
    },
    /// A position is beyond the text.
    #[error("position {at} with {delete} to delete is beyond the document's {length} characters")]
    OutOfRange {
        /// The position.
        at: u32,
        /// How many characters were to go.
        delete: u32,
        /// How many there are.
        length: u32,
    },
    /// The person named has never had a seat.
    #[error("that person has never been in this dossier")]
    Stranger,
    /// Revoking oneself would exclude the grant that was to follow.
    #[error("only another admin can lower your role")]
    SelfDemotion,
    /// No revocation of that person is in doubt, or the signer has endorsed it already.
    #[error("there is no removal of that person for you to confirm")]
    NothingToConfirm,
    /// The signer has no seat that a revocation has closed and that can still revoke.
    #[error("you have no removal that can be contested")]
    NothingToContest,
    /// The signer is not a trustee of the charter under which the vote would be cast.
    #[error("you are not among the trustees who decide that")]
    NotTrustee,
    /// Someone proposed as a trustee is neither an admin, nor a member and a trustee already.
    #[error("{0:.8} is not an admin, so cannot become a trustee")]
    TrusteeNotAdmin(Key),
    /// The quorum is less than a majority of the trustees, or more than all.
    #[error("the quorum must be a majority of the trustees or more, and at most all of them")]
    BadQuorum,
    /// The charter would have no trustee.
    #[error("there must be at least one trustee")]
    NoTrusteeLeft,
    /// More is carried by votes than one charter can list.
    #[error("more motions are carried than one charter can uphold")]
    TooMuchToUphold,
    /// The charter neither follows the one in force nor is a repair.
    #[error(
        "that charter was written before the one in force, or follows one that was not adopted"
    )]
    StaleCharter,
    /// The charter is a repair, and the signer asked for an ordinary vote.
    #[error("that charter would replace the one in force, instead of following it")]
    UnaskedRepair,
    /// With the charter in force, this trustee of it would be no member.
    #[error("that would make a trustee of {0:.8}, who is removed")]
    TrusteeNotMember(Key),
    /// The charter drops these motions, and the signer has not named them.
    #[error("that charter takes back a decision, and you have not named it")]
    UnnamedDrops(Vec<Op>),
    /// The signer has backed these motions, which are not carried and would change who is a member or
    /// what counts. The charter must uphold or drop each, and they have not said which.
    #[error("you once voted for something that has not taken effect, and must keep or drop it")]
    Undecided(Vec<Op>),
    /// The signer asked to drop these motions, which a charter that stays on the line upholds.
    #[error("an earlier charter upholds that, so only a repair can drop it")]
    UpheldEarlier(Vec<Op>),
    /// The signer's vote is counted already.
    #[error("you have already voted for that, and it awaits the other trustees if it needs them")]
    AlreadyVoted,
    /// The operation is not a grant, a revocation or a charter, or is a charter that was to be upheld
    /// or dropped.
    #[error("that operation is not a motion")]
    NotAMotion,
    /// No earlier charter could get another successor, or none upholds the motion.
    #[error("the line of charters needs no repair")]
    NothingToRepair,
    /// Members are a quorum neither of the charter in doubt nor of any before it.
    #[error("too few of the former trustees are still members to repair the line of charters")]
    BeyondRepair,
}

fn describe(standing: Option<Standing>) -> &'static str {
    match standing {
        Some(Standing::Member(Role::Reader)) => "a reader",
        Some(Standing::Member(Role::Editor)) => "an editor",
        Some(Standing::Member(Role::Admin)) => "an admin",
        Some(Standing::Removed(_)) => "removed",
        None => "not a member",
    }
}
