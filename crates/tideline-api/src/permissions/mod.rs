//! Who is in a dossier, what they should know of that, and changing it.

pub(crate) mod acts;
pub(crate) mod alerts;
pub(crate) mod consequences;
pub(crate) mod dismissal;
pub(crate) mod names;
pub(crate) mod people;
pub(crate) mod room;
