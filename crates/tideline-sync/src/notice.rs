//! Permission operations that travel ahead of their content.

use std::collections::{BTreeSet, VecDeque};

use tideline_core::{
    Action, Key, Malformed, OpId, Permission, Proof, Role,
    codec::Reader,
    graph::Graph,
    rule::{Entry, Ledger, Roster},
};

use crate::limits;

/// A signed permission operation on its own. It can be checked, but never enters the graph.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Notice {
    /// The operation.
    pub permission: Permission,
    /// Its author's signature.
    pub proof: Proof,
}

impl Notice {
    /// The notice of an operation in a graph.
    pub fn of(graph: &Graph, entry: Entry) -> Option<Self> {
        Some(Self {
            permission: graph.ledger().get(entry).clone(),
            proof: *graph.proof(graph.op_of(entry))?,
        })
    }

    /// Appends the encoding.
    pub fn encode(&self, out: &mut Vec<u8>) {
        self.permission.encode(out);
        self.proof.encode(out);
    }

    /// Reads what [`Notice::encode`] wrote.
    pub fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self { permission: Permission::decode(from)?, proof: Proof::decode(from)? })
    }

    pub(crate) fn size_bytes(&self) -> usize {
        let mut encoding = Vec::new();
        self.encode(&mut encoding);
        encoding.len()
    }

    pub(crate) fn verify_all(dossier: OpId, notices: &[Self]) -> bool {
        tideline_core::verify_all(notices.iter().map(|Self { permission, proof }| {
            (permission.author, Proof::message(permission.id(dossier)), proof.signature)
        }))
    }

    /// Whether `chain` is the create of `dossier` followed by admins' grants that lead to `who`.
    /// That earns a hearing and nothing more, for any of the grants may have fallen.
    pub fn chain_names(dossier: OpId, chain: &[Self], who: Key) -> bool {
        let Some((create, grants)) = chain.split_first() else { return false };
        let Action::Create(founding) = &create.permission.action else { return false };
        let mut admins = BTreeSet::from_iter(founding.admins.iter().copied());
        let mut is_named = admins.contains(&who);
        for Self { permission, .. } in grants {
            let Action::Grant { who: holder, role } = permission.action else { return false };
            if !admins.contains(&permission.author) {
                return false;
            }
            if role == Role::Admin {
                admins.insert(holder);
            }
            is_named |= holder == who;
        }
        is_named && create.permission.id(dossier) == dossier && Self::verify_all(dossier, chain)
    }
}

/// The notices that are held, and what they would mean.
#[derive(Debug, Default)]
pub(crate) struct Outlook {
    /// By their senders' sponsor, the longest silent first, so that nobody can crowd out another's.
    held: VecDeque<(Option<Key>, Vec<Notice>)>,
    /// The roster if every notice were applied. It may warn the user.
    pub expected: Option<Roster>,
    /// The roster if those signed by current members were. It may justify sending content.
    pub vouched: Option<Roster>,
}

impl Outlook {
    pub fn count(&self) -> usize {
        let signatures =
            self.held.iter().flat_map(|(_, notices)| notices).map(|notice| &notice.proof.signature);
        BTreeSet::from_iter(signatures).len()
    }

    /// As many as one sender may bring, ancestors first.
    pub fn notices(&self) -> Vec<Notice> {
        let mut notices = Vec::from_iter(self.held.iter().flat_map(|(_, held)| held).cloned());
        notices.truncate(fitting(&notices));
        notices
    }

    pub fn hold(&mut self, sponsor: Option<Key>, arrived: Vec<Notice>) {
        let place = self.held.iter().position(|(other, _)| *other == sponsor);
        let (_, mut notices) =
            place.and_then(|place| self.held.remove(place)).unwrap_or((sponsor, Vec::new()));
        let mut seen = BTreeSet::from_iter(notices.iter().map(|notice| notice.proof.signature));
        notices.extend(arrived.into_iter().filter(|notice| seen.insert(notice.proof.signature)));
        notices.truncate(fitting(&notices));
        self.held.push_back((sponsor, notices));
        if self.held.len() > limits::NOTICE_SENDERS {
            self.held.pop_front();
        }
    }

    /// Forgets the notices that have been applied or never can be, and decides the rest.
    pub fn review(&mut self, applied: &Ledger, roster: &Roster) {
        self.expected = None;
        self.vouched = None;
        if self.held.is_empty() {
            return;
        }
        let mut ledger = applied.clone();
        let is_new = |entry: Entry| entry.0 as usize >= applied.len();
        for (_, notices) in &mut self.held {
            notices.retain(|notice| ledger.insert(notice.permission.clone()).is_ok_and(is_new));
        }
        self.held.retain(|(_, notices)| !notices.is_empty());
        if self.held.is_empty() {
            return;
        }
        let mut vouched = BTreeSet::new();
        for entry in ledger.entries().rev().take_while(|&entry| is_new(entry)) {
            // Only an admin's word will do: any member could link a removed admin's revenge.
            if vouched.contains(&entry)
                || roster.role(ledger.get(entry).author) == Some(Role::Admin)
            {
                vouched.insert(entry);
                vouched.extend(ledger.get(entry).links().filter_map(|&id| ledger.find(id)));
            }
        }
        self.vouched = Some(Roster::decide_among(&ledger, &|entry| {
            !is_new(entry) || vouched.contains(&entry)
        }));
        self.expected = Some(Roster::decide(&ledger));
    }
}

/// How many of `notices`, from the first, fit the limit on one sender's.
pub(crate) fn fitting(notices: &[Notice]) -> usize {
    let mut room = limits::NOTICES_BYTES;
    let fits = |notice: &&Notice| {
        let fits = notice.size_bytes() <= room;
        room = room.saturating_sub(notice.size_bytes());
        fits
    };
    notices.iter().take(limits::NOTICES).take_while(fits).count()
}
