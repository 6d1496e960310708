//! What a person can ask to be done about permissions: "A person's act" in `docs/RULE.md`.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Role;

/// Any of the acts, to be previewed.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Intention {
    /// See [`Grant`].
    Grant(Grant),
    /// See [`Revoke`].
    Revoke(Revoke),
    /// Takes the next step toward making someone's removal final, or adopts one that lapsed.
    Confirm(Subject),
    /// Contests one's own removal.
    Contest,
    /// See [`VoteOut`].
    VoteOut(VoteOut),
    /// See [`ReplaceKey`].
    ReplaceKey(ReplaceKey),
    /// See [`Propose`].
    Propose(Propose),
    /// See [`Vote`].
    Vote(Vote),
    /// See [`Repair`].
    Repair(Repair),
}

impl Intention {
    /// The operation from which on it is to exclude someone's work, if it names one.
    pub fn since(&self) -> Option<&str> {
        match self {
            Self::Revoke(Revoke { since, .. })
            | Self::VoteOut(VoteOut { since, .. })
            | Self::ReplaceKey(ReplaceKey { since, .. }) => since.as_deref(),
            _ => None,
        }
    }

    /// The motions that it names to be dropped, and to be upheld.
    pub fn named_motions(&self) -> (&[String], &[String]) {
        match self {
            Self::Grant(Grant { drop, uphold, .. })
            | Self::Confirm(Subject { drop, uphold, .. })
            | Self::VoteOut(VoteOut { drop, uphold, .. })
            | Self::ReplaceKey(ReplaceKey { drop, uphold, .. })
            | Self::Propose(Propose { drop, uphold, .. })
            | Self::Vote(Vote { drop, uphold, .. })
            | Self::Repair(Repair { drop, uphold, .. }) => (drop, uphold),
            Self::Revoke(_) | Self::Contest => (&[], &[]),
        }
    }
}

/// Gives someone exactly this role. To lower a role is to revoke, then grant.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Grant {
    /// Their key; or if the dossier knows them, the start of it or their name. A promotion needs
    /// either the whole key or the outline of a preview, which says whose key that is.
    #[serde(alias = "key")]
    pub who: String,
    /// The role.
    pub role: Role,
    /// What to call them.
    pub name: Option<String>,
    /// With no admin left, a trustee's grant is also a vote, which may take a charter. These are the
    /// grants and revocations that it is to let go, by id. A plain yes drops none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub drop: Vec<String>,
    /// Those that it is to uphold, even if that changes who is a member or what counts.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub uphold: Vec<String>,
}

impl Grant {
    /// One that names no motions.
    pub fn new(who: String, role: Role, name: Option<String>) -> Self {
        Self { who, role, name, drop: Vec::new(), uphold: Vec::new() }
    }
}

/// Removes someone, keeping what this peer holds of their work.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Revoke {
    /// Their key, the start of it, or their name.
    pub who: String,
    /// Keep only what is in the past of this operation, and so not the operation itself.
    pub since: Option<String>,
}

/// Removes someone if they are still a member, and casts a trustee's vote to make that final.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct VoteOut {
    /// Their key, the start of it, or their name.
    pub who: String,
    /// Keep only what is in the past of this operation, and so not the operation itself.
    pub since: Option<String>,
    /// The grants and revocations that a charter is to let go, by id. A plain yes drops none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub drop: Vec<String>,
    /// Those that it is to uphold, even if that changes who is a member or what counts.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub uphold: Vec<String>,
}

/// Someone whose removal is to be confirmed.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Subject {
    /// Their key, the start of it, or their name.
    pub who: String,
    /// The grants and revocations that a charter is to let go, by id. A plain yes drops none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub drop: Vec<String>,
    /// Those that it is to uphold, even if that changes who is a member or what counts.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub uphold: Vec<String>,
}

/// Gives someone's role, name and trusteeship to their new key, and removes the old one.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReplaceKey {
    /// Their old key, the start of it, or their name.
    pub who: String,
    /// The whole of their new key.
    pub key: String,
    /// If the old key was stolen, keep only what is in the past of this operation.
    pub since: Option<String>,
    /// The grants and revocations that a charter is to let go, by id. A plain yes drops none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub drop: Vec<String>,
    /// Those that it is to uphold, even if that changes who is a member or what counts.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub uphold: Vec<String>,
}

/// Writes a new charter, and votes for it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Propose {
    /// All of its trustees, who must be admins.
    pub trustees: Vec<String>,
    /// How many of them carry a motion. By default, a majority.
    pub quorum: Option<u32>,
    /// The grants and revocations that a charter is to let go, by id. A plain yes drops none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub drop: Vec<String>,
    /// Those that it is to uphold, even if that changes who is a member or what counts.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub uphold: Vec<String>,
}

/// Casts a trustee's vote. Where the rule forbids a vote for that very motion, it writes a charter that
/// does the same, and votes for that.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Vote {
    /// The id of a charter, grant or revocation, or the start of it.
    pub op: String,
    /// Whether the voter knows it for a repair, which replaces the charter in force.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub repair: bool,
    /// The grants and revocations that a charter is to let go, by id. A plain yes drops none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub drop: Vec<String>,
    /// Those that it is to uphold, even if that changes who is a member or what counts.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub uphold: Vec<String>,
}

/// Votes for the charter that would repair the line of charters, writing it if nobody has.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Repair {
    /// A grant or revocation that a charter upholds, and should not.
    pub undo: Option<String>,
    /// The grants and revocations that a charter is to let go, by id. A plain yes drops none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub drop: Vec<String>,
    /// Those that it is to uphold, even if that changes who is a member or what counts.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub uphold: Vec<String>,
}
