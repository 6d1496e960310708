//! Permission operations. They link by id, so they can be checked with no content at hand.

use std::{collections::BTreeSet, fmt, str::FromStr};

use super::{Digest, Key, Log, OpId};
use crate::{
    Malformed, Salt,
    codec::{Put, Reader},
    error::require,
    limits,
};

/// Stands in for the dossier in the id of a create, which is the dossier's own id.
const NO_DOSSIER: OpId = OpId(*b"tideline 1: a dossier is created");

/// Begins the encoding of an operation that has a salt, in place of the number of its log.
const SALTED: u8 = 2;

/// What a seat allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Role {
    /// Receives the dossier.
    Reader = 0,
    /// Also edits it.
    Editor = 1,
    /// Also grants and revokes.
    Admin = 2,
}

impl Role {
    /// Every role, lowest first.
    pub const ALL: [Self; 3] = [Self::Reader, Self::Editor, Self::Admin];

    /// The word for it.
    pub fn as_str(self) -> &'static str {
        ["reader", "editor", "admin"][self as usize]
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

impl FromStr for Role {
    type Err = Malformed;

    fn from_str(word: &str) -> Result<Self, Malformed> {
        Self::ALL.into_iter().find(|role| role.as_str() == word).ok_or(Malformed::Unknown("role"))
    }
}

/// What a create says. It is also the first charter.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Founding {
    /// Random bytes, so that no two dossiers share an id. They may be [dated](Founding::dated_salt).
    pub salt: [u8; 32],
    /// The founding admins, most senior first, starting with the author.
    pub admins: Vec<Key>,
    /// Those of them whose endorsements are votes, until a charter names others.
    pub trustees: Vec<Key>,
    /// How many votes carry a motion: a majority of the trustees or more.
    pub quorum: u32,
}

impl Founding {
    /// A founding whose one admin is its one trustee.
    pub fn sole(founder: Key, salt: [u8; 32]) -> Self {
        Self { salt, admins: vec![founder], trustees: vec![founder], quorum: 1 }
    }

    /// A salt that ends in the time of founding, in Unix milliseconds. Unlike a claimed time that is part of the
    /// dossier's id, so nobody can alter it. It decides no verdict.
    pub fn dated_salt(mut random: [u8; 32], unix_ms: u64) -> [u8; 32] {
        random[24..].copy_from_slice(&unix_ms.to_le_bytes());
        random
    }

    /// That time. A salt that was not dated gives a random one.
    pub fn date_ms(&self) -> u64 {
        self.salt.last_chunk().copied().map_or(0, u64::from_le_bytes)
    }

    /// The create that makes a dossier under this founding.
    pub fn create(self) -> Result<Permission, Malformed> {
        let author = *self.admins.first().ok_or(Malformed::Invalid("a dossier needs an admin"))?;
        let action = Action::Create(self);
        let create =
            Permission { author, prev: None, basis: Vec::new(), after: None, salt: None, action };
        create.check()?;
        Ok(create)
    }

    fn check(&self, author: Key) -> Result<(), Malformed> {
        if self.admins.len() > limits::FOUNDERS {
            return Err(Malformed::TooLarge("the list of founders"));
        }
        let admins = BTreeSet::from_iter(&self.admins);
        require(self.admins.first() == Some(&author), "the creator must be the first admin")?;
        require(admins.len() == self.admins.len(), "an admin is listed twice")?;
        require(admins.iter().all(|key| key.is_sound()), "an admin's key is not a usable key")?;
        let are_admins = self.trustees.iter().all(|trustee| admins.contains(trustee));
        require(are_admins, "every trustee must be a founding admin")?;
        check_trustees(&self.trustees, self.quorum)
    }
}

/// A change of trustees, which takes effect if the trustees of the charter that it follows adopt it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Charter {
    /// The create, or another charter.
    pub follows: OpId,
    /// The new trustees: at least one, each named as an admin in the charter's past.
    pub trustees: Vec<Key>,
    /// How many of their votes carry a motion: from a majority to all.
    pub quorum: u32,
    /// The grants and revocations that are carried while it is on the line, in ascending order.
    pub upholds: Vec<OpId>,
    /// The grants and revocations that it lets go on purpose, in ascending order. Only its voters
    /// read this list: no verdict depends on it, beyond its being links.
    pub drops: Vec<OpId>,
}

/// The rules that the create and every later charter share.
fn check_trustees(trustees: &[Key], quorum: u32) -> Result<(), Malformed> {
    if trustees.len() > limits::TRUSTEES {
        return Err(Malformed::TooLarge("the list of trustees"));
    }
    require(!trustees.is_empty(), "there must be at least one trustee")?;
    require(BTreeSet::from_iter(trustees).len() == trustees.len(), "a trustee is listed twice")?;
    require(
        (trustees.len() / 2 + 1..=trustees.len()).contains(&(quorum as usize)),
        "the quorum must be a majority of the trustees or more, and at most all of them",
    )
}

/// The content of a permission operation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Makes the dossier.
    Create(Founding),
    /// Makes a seat.
    Grant {
        /// Its holder.
        who: Key,
        /// What it allows.
        role: Role,
        /// The revocations that its author knew of and could not apply, in ascending order. They do
        /// not close the seat. They are not links, so a peer need never hold them.
        waives: Vec<OpId>,
    },
    /// Closes seats.
    Revoke {
        /// Their holder.
        who: Key,
        /// The holder's last permission operations that stay, in ascending order.
        keep: Vec<OpId>,
        /// The [digest](Digest::of_set) of the holder's last edits that stay, if any do.
        keep_edits: Option<Digest>,
    },
    /// Proposes other trustees.
    Charter(Charter),
    /// Backs a grant, revocation or charter.
    Endorse {
        /// Which.
        motion: OpId,
    },
}

/// A create, grant, revocation, charter or endorsement.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Permission {
    /// Who signs it.
    pub author: Key,
    /// The author's previous permission operation.
    pub prev: Option<OpId>,
    /// The heads of the permission operations that the author saw, in ascending order.
    pub basis: Vec<OpId>,
    /// The [digest](Digest::of_set) of the heads of any kind that the author saw.
    pub after: Option<Digest>,
    /// Tells it from an operation with the same links and action, which its author has forgotten signing.
    pub salt: Option<Salt>,
    /// What it does.
    pub action: Action,
}

impl Permission {
    /// The id of a create, and so of its dossier.
    pub fn dossier_id(&self) -> OpId {
        self.id(NO_DOSSIER)
    }

    /// Its id as an operation of `dossier`.
    pub fn id(&self, dossier: OpId) -> OpId {
        let mut encoding = Vec::new();
        self.encode(&mut encoding);
        let is_create = matches!(self.action, Action::Create(_));
        OpId::of(if is_create { NO_DOSSIER } else { dossier }, &encoding)
    }

    /// The person whom a grant or revocation names.
    pub fn who(&self) -> Option<Key> {
        match self.action {
            Action::Grant { who, .. } | Action::Revoke { who, .. } => Some(who),
            Action::Create(_) | Action::Charter(_) | Action::Endorse { .. } => None,
        }
    }

    /// The trustees and the quorum that a create or a charter names.
    pub fn trustees(&self) -> Option<(&[Key], u32)> {
        match &self.action {
            Action::Create(Founding { trustees, quorum, .. })
            | Action::Charter(Charter { trustees, quorum, .. }) => Some((trustees, *quorum)),
            Action::Grant { .. } | Action::Revoke { .. } | Action::Endorse { .. } => None,
        }
    }

    /// Every permission operation that it links directly.
    pub fn links(&self) -> impl Iterator<Item = &OpId> {
        let (single, lists): (_, [&[OpId]; 2]) = match &self.action {
            Action::Revoke { keep, .. } => (None, [keep, &[]]),
            Action::Charter(it) => (Some(&it.follows), [&it.upholds, &it.drops]),
            Action::Endorse { motion } => (Some(motion), [&[], &[]]),
            Action::Create(_) | Action::Grant { .. } => (None, [&[], &[]]),
        };
        self.prev.iter().chain(&self.basis).chain(single).chain(lists.into_iter().flatten())
    }

    /// The ids of the revocations that it waives, if it is a grant, in ascending order.
    pub fn waived(&self) -> &[OpId] {
        match &self.action {
            Action::Grant { waives, .. } => waives,
            _ => &[],
        }
    }

    /// Whether it is a grant that waives the revocation with this id.
    pub fn waives(&self, revocation: OpId) -> bool {
        self.waived().binary_search(&revocation).is_ok()
    }

    /// The rules of well-formedness that need no ancestor.
    pub(crate) fn check(&self) -> Result<(), Malformed> {
        check_set(&self.basis, "a basis")?;
        match &self.action {
            Action::Create(founding) => {
                require(
                    self.links().count() == 0 && self.after.is_none(),
                    "a create has no links",
                )?;
                founding.check(self.author)
            }
            Action::Grant { who, waives, .. } => {
                check_set(waives, "what a grant waives")?;
                require(who.is_sound(), "a grant must name a usable key")
            }
            Action::Revoke { keep, .. } => check_set(keep, "a keep"),
            Action::Charter(charter) => {
                check_set(&charter.upholds, "what a charter upholds")?;
                check_set(&charter.drops, "what a charter drops")?;
                check_trustees(&charter.trustees, charter.quorum)
            }
            Action::Endorse { .. } => Ok(()),
        }
    }

    /// Appends the canonical encoding.
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.put_byte(if self.salt.is_some() { SALTED } else { Log::Permissions as u8 });
        self.salt.iter().for_each(|salt| out.put(salt));
        out.put(&self.author.0);
        out.put_option(self.prev, |id, out| out.put(&id.0));
        out.put_list(&self.basis, |id, out| out.put(&id.0));
        out.put_option(self.after, |digest, out| out.put(&digest.0));
        match &self.action {
            Action::Create(founding) => {
                out.put_byte(0);
                out.put(&founding.salt);
                out.put_list(&founding.admins, |key, out| out.put(&key.0));
                out.put_list(&founding.trustees, |key, out| out.put(&key.0));
                out.put_number(founding.quorum);
            }
            Action::Grant { who, role, waives } => {
                out.put_byte(1);
                out.put(&who.0);
                out.put_byte(*role as u8);
                out.put_list(waives, |id, out| out.put(&id.0));
            }
            Action::Revoke { who, keep, keep_edits } => {
                out.put_byte(2);
                out.put(&who.0);
                out.put_list(keep, |id, out| out.put(&id.0));
                out.put_option(*keep_edits, |digest, out| out.put(&digest.0));
            }
            Action::Endorse { motion } => {
                out.put_byte(3);
                out.put(&motion.0);
            }
            Action::Charter(charter) => {
                out.put_byte(4);
                out.put(&charter.follows.0);
                out.put_list(&charter.trustees, |key, out| out.put(&key.0));
                out.put_number(charter.quorum);
                out.put_list(&charter.upholds, |id, out| out.put(&id.0));
                out.put_list(&charter.drops, |id, out| out.put(&id.0));
            }
        }
    }

    /// Reads the canonical encoding.
    pub fn decode(reader: &mut Reader) -> Result<Self, Malformed> {
        let tag = reader.byte()?;
        require(tag == Log::Permissions as u8 || tag == SALTED, "expected a permission operation")?;
        Ok(Self {
            salt: (tag == SALTED).then(|| reader.array()).transpose()?,
            author: Key::decode(reader)?,
            prev: reader.option(OpId::decode)?,
            basis: reader.list(limits::LINKS, "a basis", OpId::decode)?,
            after: reader.option(Digest::decode)?,
            action: decode_action(reader)?,
        })
    }
}

fn decode_action(reader: &mut Reader) -> Result<Action, Malformed> {
    Ok(match reader.byte()? {
        0 => Action::Create(Founding {
            salt: reader.array()?,
            admins: reader.list(limits::FOUNDERS, "the list of founders", Key::decode)?,
            trustees: reader.list(limits::TRUSTEES, "the list of trustees", Key::decode)?,
            quorum: reader.number()?,
        }),
        1 => Action::Grant {
            who: Key::decode(reader)?,
            role: *Role::ALL.get(usize::from(reader.byte()?)).ok_or(Malformed::Unknown("role"))?,
            waives: reader.list(limits::LINKS, "what a grant waives", OpId::decode)?,
        },
        2 => Action::Revoke {
            who: Key::decode(reader)?,
            keep: reader.list(limits::LINKS, "a keep", OpId::decode)?,
            keep_edits: reader.option(Digest::decode)?,
        },
        3 => Action::Endorse { motion: OpId::decode(reader)? },
        4 => Action::Charter(Charter {
            follows: OpId::decode(reader)?,
            trustees: reader.list(limits::TRUSTEES, "the list of trustees", Key::decode)?,
            quorum: reader.number()?,
            upholds: reader.list(limits::LINKS, "what a charter upholds", OpId::decode)?,
            drops: reader.list(limits::LINKS, "what a charter drops", OpId::decode)?,
        }),
        _ => return Err(Malformed::Unknown("kind of permission operation")),
    })
}

fn check_set(ids: &[OpId], what: &'static str) -> Result<(), Malformed> {
    if ids.len() > limits::LINKS {
        Err(Malformed::TooLarge(what))
    } else if !ids.is_sorted_by(|earlier, later| earlier < later) {
        Err(Malformed::NotCanonical(what))
    } else {
        Ok(())
    }
}
