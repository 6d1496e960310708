//! The names of what the guarantee assumes.

/// One thing that the guarantee assumes of what follows a firm removal. The check finds a breach
/// if it is told to do without any one of them, but for [`Assumption::Upholding`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Assumption {
    /// Trustees look at what a charter upholds and whom it names, as version 2 did not ask them to.
    /// This is the five assumptions after it, together.
    Scrutiny,
    /// A charter that one votes for upholds or drops each motion that one has seen carried.
    /// The guarantee holds without this, since those who carried the motion have backed it.
    Upholding,
    /// A charter that one votes for upholds or drops each motion that one has voted for.
    BackingByVote,
    /// A charter that one votes for upholds or drops what a rival that one voted for upholds.
    BackingByRival,
    /// Whoever has voted for a follower of the charter in force endorses no grant or revocation.
    NoEndorsingAfterVote,
    /// Nobody votes to make a removed person a trustee.
    TrusteesAreMembers,
    /// A charter that one votes for is later than each rival that one has voted for.
    LaterThanRivals,
    /// No charter that drops the revocation comes onto the line.
    NoDrop,
    /// Nobody forgets what they have signed, as by restoring a backup.
    NoFork,
    /// Nobody who has seen a settled successor adopted votes for a rival to it.
    NoRepair,
    /// A charter whose removed trustees are a quorum gets no other successor.
    NoRemovedQuorum,
    /// The trustees whose votes carry the revocation are honest.
    HonestVoters,
    /// No grant to the removed person passes that has the revocation in its past.
    NoFreshAppointment,
    /// No grant to the removed person passes that waives the revocation.
    NoWaiver,
}

impl Assumption {
    /// Whether this is another assumption, or has it as a part.
    pub(crate) fn includes(self, other: Self) -> bool {
        use Assumption::*;
        let parts =
            [Upholding, BackingByVote, BackingByRival, NoEndorsingAfterVote, TrusteesAreMembers];
        self == other || (self == Scrutiny && parts.contains(&other))
    }
}
