//! The declaration of one record.

use std::fmt;

use crate::Durability;

/// How the name of a fact's second file ends.
const SECOND_COPY: &str = "-copy";

/// A record's name, and how it is kept. Each is declared in [the list](crate::record).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record<'a> {
    stem: &'a str,
    /// What tells it from the others of its family.
    suffix: &'a str,
    is_second_copy: bool,
    pub(super) durability: Durability,
    is_kept_twice: bool,
}

impl<'a> Record<'a> {
    /// One that survives a power cut once it has been put. Outside the list, this serves for a name
    /// that was [found](crate::Records::names).
    pub const fn durable(name: &'a str) -> Self {
        let durability = Durability::Durable;
        Self { stem: name, suffix: "", is_second_copy: false, durability, is_kept_twice: false }
    }

    /// One that may be older, or absent, after a power cut.
    pub const fn cache(name: &'a str) -> Self {
        Self { durability: Durability::Cache, ..Self::durable(name) }
    }

    /// One that nothing else could tell. It is durable, and kept in two files, so that it outlives damage to either.
    pub(super) const fn fact(name: &'a str) -> Self {
        Self { is_kept_twice: true, ..Self::durable(name) }
    }

    /// The one of a family that has this `suffix`.
    pub const fn of(self, suffix: &'a str) -> Self {
        Self { suffix, ..self }
    }

    /// The suffix of `name`, if that names one of this family.
    pub fn suffix_of(self, name: &str) -> Option<&str> {
        let suffix = name.strip_prefix(self.stem)?;
        Some(suffix.strip_suffix(SECOND_COPY).filter(|_| self.is_kept_twice).unwrap_or(suffix))
    }

    /// Each copy of one that is kept twice, for a caller who must tell them apart.
    pub const fn copies(self) -> [Self; 2] {
        assert!(self.is_kept_twice, "this record is kept once");
        let first = Self { is_kept_twice: false, ..self };
        [first, Self { is_second_copy: true, ..first }]
    }

    /// Each of its files, be they one or two.
    pub(super) fn files(self) -> Vec<Self> {
        if self.is_kept_twice { self.copies().into() } else { vec![self] }
    }
}

impl fmt::Display for Record<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let ending = if self.is_second_copy { SECOND_COPY } else { "" };
        write!(formatter, "{}{}{ending}", self.stem, self.suffix)
    }
}
