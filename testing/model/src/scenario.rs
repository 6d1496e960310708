//! The scenario form: a history written with labels for ids and names for keys.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// What stands for an operation's id.
pub type Label = String;

/// What stands for a person's key.
pub type Name = String;

/// The operations of one dossier, ancestors first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// What the history shows.
    #[serde(default)]
    pub name: String,
    /// The `create`, then everything else.
    #[serde(rename = "ops")]
    pub operations: Vec<Operation>,
}

/// A history with the outcome that the rule must give: one line of `vectors/rule.jsonl`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vector {
    /// The question.
    #[serde(flatten)]
    pub history: History,
    /// The answer.
    pub expect: Outcome,
}

/// One operation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Operation {
    /// The label by which later operations link to this one.
    pub id: Label,
    /// The author.
    pub by: Name,
    /// One earlier operation by the same author.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub prev: Option<Label>,
    /// The heads that the author saw.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub after: Vec<Label>,
    /// The kind and content.
    #[serde(flatten)]
    pub act: Act,
}

impl Operation {
    /// Every operation that this one links to directly.
    pub fn links(&self) -> impl Iterator<Item = &Label> {
        let (one, lists): (_, [&[Label]; 2]) = match &self.act {
            Act::Revoke { keep, .. } => (None, [keep, &[]]),
            Act::Charter(it) => (Some(&it.follows), [&it.upholds, &it.drops]),
            Act::Endorse { motion } => (Some(motion), [&[], &[]]),
            Act::Create(_) | Act::Grant { .. } | Act::Edit => (None, [&[], &[]]),
        };
        self.prev.iter().chain(&self.after).chain(one).chain(lists.into_iter().flatten())
    }
}

/// What an operation does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "do", rename_all = "lowercase")]
pub enum Act {
    /// Makes the dossier.
    Create(Founding),
    /// Makes a seat.
    Grant {
        /// The seat's holder.
        who: Name,
        /// The seat's role.
        role: Role,
        /// The revocations that do not close it, though they are not in its past. They are not links.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        waives: Vec<Label>,
    },
    /// Closes a person's seats.
    Revoke {
        /// The person removed.
        who: Name,
        /// The last operations of theirs that stay.
        #[serde(default)]
        keep: Vec<Label>,
    },
    /// Proposes new trustees.
    Charter(Charter),
    /// Supports a motion. By a trustee, that is a vote.
    Endorse {
        /// A grant, a revocation or a charter.
        motion: Label,
    },
    /// Changes content. The rule does not care how.
    Edit,
}

impl Act {
    /// A grant that waives nothing.
    pub fn grant(who: impl Into<Name>, role: Role) -> Self {
        Act::Grant { who: who.into(), role, waives: Vec::new() }
    }

    /// Whether this is what a charter can uphold, and what adds to depth.
    pub fn is_grant_or_revocation(&self) -> bool {
        matches!(self, Act::Grant { .. } | Act::Revoke { .. })
    }

    /// Whether this can be endorsed.
    pub fn is_motion(&self) -> bool {
        self.is_grant_or_revocation() || matches!(self, Act::Charter(_))
    }

    /// Whether this names trustees. The `create` is the first charter.
    pub fn is_charter(&self) -> bool {
        matches!(self, Act::Create(_) | Act::Charter(_))
    }

    /// The least role with which a key must be named to sign this.
    pub fn least_role(&self) -> Role {
        if *self == Act::Edit { Role::Editor } else { Role::Admin }
    }
}

/// The content of a `create`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Founding {
    /// The founding admins, most senior first.
    pub admins: Vec<Name>,
    /// Those founders whose endorsements are votes.
    pub trustees: Vec<Name>,
    /// How many votes carry a motion.
    pub quorum: usize,
}

impl Founding {
    /// Fills in what was left out: the author alone, and a bare majority.
    pub fn with_defaults(mut self, author: &str) -> Self {
        for people in [&mut self.admins, &mut self.trustees] {
            if people.is_empty() {
                people.push(author.to_owned());
            }
        }
        if self.quorum == 0 {
            self.quorum = self.trustees.len() / 2 + 1;
        }
        self
    }
}

/// The content of a `charter`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charter {
    /// The `create` or the charter whose trustees decide on this one.
    pub follows: Label,
    /// The new trustees.
    pub trustees: Vec<Name>,
    /// How many of their votes carry a motion.
    pub quorum: usize,
    /// The grants and revocations that are carried while this charter is on the line.
    #[serde(default)]
    pub upholds: Vec<Label>,
    /// The grants and revocations that it lets go on purpose, which only its voters read.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub drops: Vec<Label>,
}

/// What a seat allows, least first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// May read.
    Reader,
    /// May also edit.
    Editor,
    /// May also grant and revoke.
    Admin,
}

/// Whether a removed person can still do anything about it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Removal {
    /// Nothing that they sign can undo it.
    Final,
    /// It has taken effect, but they can overturn it.
    Contestable,
}

/// What the rule makes of a history.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outcome {
    /// What is malformed or has a malformed ancestor, in listed order.
    pub refused: Vec<Label>,
    /// Of the rest, the edits, grants and revocations that do not count or stand, in listed order.
    pub excluded: Vec<Label>,
    /// The holders of open seats, each with their highest role.
    pub members: BTreeMap<Name, Role>,
    /// Everyone else with a seat whose grant passed, or who is a trustee of a charter on the line.
    pub removed: BTreeMap<Name, Removal>,
    /// The charter in force.
    pub charter: Label,
}
