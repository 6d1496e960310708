//! Why operations were turned away. A refusal never changes anything.

/// Bytes or operations that no peer will ever accept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    /// The input ended too soon.
    #[error("the input is cut short")]
    Truncated,
    /// There is another, and only one, way to write the named thing.
    #[error("{0} is not in its canonical form")]
    NotCanonical(&'static str),
    /// The named thing is over its [limit](crate::limits).
    #[error("{0} is over the limit")]
    TooLarge(&'static str),
    /// The named tag has a value that this version does not know.
    #[error("unknown {0}")]
    Unknown(&'static str),
    /// Text that is not UTF-8.
    #[error("text is not valid UTF-8")]
    NotUtf8,
    /// The operation breaks the stated rule of well-formedness.
    #[error("{0}")]
    Invalid(&'static str),
}

/// Why a pack or an operation did not enter the graph.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// It never will.
    #[error("malformed: {0}")]
    Malformed(#[from] Malformed),
    /// It may, once its ancestors have.
    #[error("an ancestor is missing")]
    MissingAncestor,
    /// A signature is wrong.
    #[error("a signature does not verify")]
    BadSignature,
    /// The signatures are good, but not for these operations.
    #[error("an operation is not covered by its author's signature")]
    Unproven,
    /// The host [had something more urgent to do](crate::Dossier::stage_unless), and may try again.
    #[error("the pack was put aside")]
    Interrupted,
}

/// The operations asked for do not end where this replica has kept signatures, or not often enough
/// for them to be cut into packs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("these operations cannot be proven with the signatures that are kept")]
pub struct Unprovable;

impl From<Unprovable> for Refusal {
    fn from(_: Unprovable) -> Self {
        Self::Unproven
    }
}

/// Fails with [`Malformed::Invalid`] unless `holds`.
pub(crate) fn require(holds: bool, rule: &'static str) -> Result<(), Malformed> {
    if holds { Ok(()) } else { Err(Malformed::Invalid(rule)) }
}
