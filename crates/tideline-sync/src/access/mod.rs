//! Who is heard, and who may read what: "Removed peers" in `docs/PROTOCOL.md`.

mod authorship;
mod awaited_votes;
mod clearing;
mod conclusive;
mod credentials;
mod deciding;
mod fallen;
mod known_pasts;
mod line_needed;
mod readable;
mod repeated;
mod showings;

pub(crate) use awaited_votes::motions_awaiting;
pub use clearing::clearing_notices;
pub(crate) use credentials::{chain_leads_to, introducer, is_invited};
pub use credentials::{credentials, is_genuine_chain, latest_grants};
pub(crate) use deciding::{could_clear_someone, deciding};
pub(crate) use fallen::fallen_revocations;
pub(crate) use known_pasts::KnownPasts;
pub(crate) use readable::ReadablePast;
pub use showings::Showings;

/// How a peer is treated.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// As a member: it is sent everything.
    Member,
    /// It is heard and told its standing, but reads nothing new.
    Outsider,
}
