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
        let named = match &self.act {
            Act::Revoke { keep, .. } => keep.as_slice(),
            Act::Endorse { motion } => std::slice::from_ref(motion),
            Act::Create(_) | Act::Grant { .. } | Act::Edit => &[],
        };
        self.prev.iter().chain(&self.after).chain(named)
    }
}

/// What an operation does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "do", rename_all = "lowercase")]
pub enum Act {
    /// Makes the dossier.
    Create(Charter),
    /// Makes a seat.
    Grant {
        /// The seat's holder.
        who: Name,
        /// The seat's role.
        role: Role,
    },
    /// Closes a person's seats.
    Revoke {
        /// The person removed.
        who: Name,
        /// The last operations of theirs that stay.
        #[serde(default)]
        keep: Vec<Label>,
    },
    /// Votes for a grant or a revocation.
    Endorse {
        /// The grant or revocation.
        motion: Label,
    },
    /// Changes content. The rule does not care how.
    Edit,
}

impl Act {
    /// Whether this is a grant or a revocation: what can be endorsed, and what adds to depth.
    pub fn is_motion(&self) -> bool {
        matches!(self, Act::Grant { .. } | Act::Revoke { .. })
    }
}

/// What a `create` fixes for ever.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Charter {
    /// The founding admins, most senior first.
    pub admins: Vec<Name>,
    /// Those founders whose endorsements are votes.
    pub trustees: Vec<Name>,
    /// How many votes carry a motion.
    pub quorum: usize,
}

impl Charter {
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
    /// The edits, grants and revocations that do not count or stand, in listed order.
    pub excluded: Vec<Label>,
    /// The holders of open seats, each with their highest role.
    pub members: BTreeMap<Name, Role>,
    /// Everyone else with a seat whose grant passed.
    pub removed: BTreeMap<Name, Removal>,
}
