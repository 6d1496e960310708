//! The text of a dossier: what is shown, what is excluded, and each change as it comes.

mod carried_formats;
pub(crate) mod changes;
pub(crate) mod collisions;
pub(crate) mod cut_short;
pub(crate) mod decoding;
pub(crate) mod diff;
pub(crate) mod dismissed;
pub(crate) mod documents;
pub(crate) mod excluded;
pub(crate) mod misplaced;
pub(crate) mod rival_formats;
pub(crate) mod stranded;
mod surroundings;
pub(crate) mod surveys;
pub(crate) mod unfinished;
