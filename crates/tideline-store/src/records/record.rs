//! The declaration of one record.

use std::fmt;

use crate::Durability;

/// A record's name, and how it is kept. Each is declared in [the list](crate::record).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record<'a> {
    stem: &'a str,
    /// What tells it from the others of its family, or from its twin.
    suffix: &'a str,
    pub(super) durability: Durability,
    is_kept_twice: bool,
}

impl<'a> Record<'a> {
    /// One that survives a power cut once it has been put. Outside the list, this serves for a name
    /// that was [found](crate::Records::names).
    pub const fn durable(name: &'a str) -> Self {
        Self { stem: name, suffix: "", durability: Durability::Durable, is_kept_twice: false }
    }

    /// One that may be older, or absent, after a power cut.
    pub const fn cache(name: &'a str) -> Self {
        Self { durability: Durability::Cache, ..Self::durable(name) }
    }

    /// Has it kept in two files, so that it outlives damage to either.
    pub(super) const fn twice(self) -> Self {
        Self { is_kept_twice: true, ..self }
    }

    /// The one of a family that has this `suffix`.
    pub const fn of(self, suffix: &'a str) -> Self {
        assert!(!self.is_kept_twice, "a family is kept once");
        Self { suffix, ..self }
    }

    /// The suffix of `name`, if that names one of this family.
    pub fn suffix_of(self, name: &str) -> Option<&str> {
        name.strip_prefix(self.stem)
    }

    /// Each copy of one that is kept twice, for a caller who must tell them apart.
    pub const fn copies(self) -> [Self; 2] {
        assert!(self.is_kept_twice, "this record is kept once");
        let first = Self { is_kept_twice: false, ..self };
        [first, Self { suffix: "-copy", ..first }]
    }

    /// Each of its files, be they one or two.
    pub(super) fn files(self) -> Vec<Self> {
        if self.is_kept_twice { self.copies().into() } else { vec![self] }
    }
}

impl fmt::Display for Record<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}{}", self.stem, self.suffix)
    }
}
