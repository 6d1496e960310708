//! What places an edit in the graph, apart from what its content refers to.

use crate::{Key, Op};

/// Bytes that only an edit's author could have chosen, which make its id impossible to guess.
pub type Salt = [u8; 16];

/// The operations that an edit names as seen.
#[derive(Clone, Copy, Debug)]
pub struct After<'a> {
    /// In any order, and none twice.
    pub ops: &'a [Op],
    /// It is part of the edit only if there are any operations.
    pub salt: Salt,
}

impl<'a> After<'a> {
    /// No links.
    pub const NONE: Self = Self::unsalted(&[]);

    /// Links that anyone can guess. An honest author takes a [salt](crate::Draft::salt) instead.
    pub const fn unsalted(ops: &'a [Op]) -> Self {
        Self { ops, salt: [0; 16] }
    }
}

/// The author and links of an edit.
#[derive(Clone, Copy, Debug)]
pub struct Links<'a> {
    /// Who signs it.
    pub author: Key,
    /// Their previous edit.
    pub prev: Option<Op>,
    /// What else they saw. An honest author names the permission heads, if those have changed.
    pub after: After<'a>,
    /// Grants of editor or admin to them, in ascending order of id; a founder names the create. A
    /// log's first edit must name one. An edit holds the seats that it, or an edit that it reaches
    /// by `prev`, names here.
    pub claims: &'a [Op],
}

impl Links<'_> {
    /// The links of an edit whose author has seen no change of permissions since `prev`.
    pub fn following(author: Key, prev: Op) -> Self {
        Self { author, prev: Some(prev), after: After::NONE, claims: &[] }
    }

    /// How many operations it names in `after` and `claims`.
    pub(crate) fn count(&self) -> usize {
        self.after.ops.len() + self.claims.len()
    }
}
