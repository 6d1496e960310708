//! How much of a dossier each account has taken, and how much it may.
//!
//! | The account's holder | What is counted | The limit |
//! |---|---|---|
//! | An editor | All their edits but those made as an admin; more dearly, what lies off their heaviest path | Their room |
//! | An admin | In each log, what lies off its heaviest path | Their room |
//! | Someone who may not edit | Their excluded edits | An allowance |
//! | Someone who is no admin | Their permission operations that no removal keeps | A smaller one |
//!
//! An admin's plain writing has no limit, since an admin can give anyone room, themselves included.

use std::collections::BTreeMap;

use tideline_core::{
    Dossier, Key, Load, Log, Role,
    graph::{BranchId, Graph},
    rule::{Removal, Roster, Standing},
};

use super::account::{Account, accounts_of};
use crate::limits;

/// How much of their room a member has used, in [bytes](tideline_core::graph::Piece::size).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RoomUse {
    /// What their edits take, with the price of their forks.
    pub used_bytes: u64,
    /// Beyond this, colleagues take no more of their edits from them until an admin gives more room.
    pub room_bytes: u64,
}

impl RoomUse {
    /// How things stand for `who`, if they may edit.
    pub fn of(dossier: &Dossier, who: Key) -> Option<Self> {
        let role = dossier.roster().role(who).filter(|&role| role >= Role::Editor)?;
        let totals = Totals { dossier, roster: dossier.roster(), growth: &BTreeMap::new() };
        Some(Self { used_bytes: totals.used(who, Log::Edits, role), room_bytes: totals.room(who) })
    }

    /// Whether an admin should think of giving more, so that the author is never held up.
    pub fn is_running_out(self) -> bool {
        self.used_bytes >= self.room_bytes / 4 * 3
    }
}

/// What a dossier would hold with a batch that is staged in its graph.
pub(super) struct Totals<'a> {
    /// Its loads, its roster and its settings are those from before the batch.
    pub dossier: &'a Dossier,
    /// The roster after the batch.
    pub roster: &'a Roster,
    /// The bytes that the batch adds to each branch.
    pub growth: &'a BTreeMap<BranchId, u64>,
}

impl Totals<'_> {
    /// The role by which `who` may write `log`. They may bring their own grant, or their own removal.
    pub fn writing_role(&self, who: Key, log: Log) -> Option<Role> {
        let needed = if log == Log::Edits { Role::Editor } else { Role::Admin };
        self.roster.role(who).max(self.dossier.roster().role(who)).filter(|&role| role >= needed)
    }

    /// Whether one log of someone who writes it with this role is within their room.
    pub fn fits_room(&self, who: Key, log: Log, role: Role) -> bool {
        self.used(who, log, role) <= self.room(who)
    }

    /// Whether what an account has in a log that it may not write is within its allowance.
    pub fn fits_allowance(&self, account: Account, log: Log) -> bool {
        let branches = self.branches_of(account, log);
        match log {
            Log::Edits => {
                let loads = Vec::from_iter(branches.iter().map(|&branch| self.load(branch)));
                let counted: u64 = loads.iter().map(|load| load.counted).sum();
                let excluded = loads.iter().map(|load| load.total).sum::<u64>() - counted;
                let as_admin: u64 = loads.iter().map(|load| load.as_admin).sum();
                let forks = loads.iter().filter(|load| load.counted == 0).count();
                forks <= limits::ALLOWANCE_BRANCHES
                    && excluded <= self.edit_allowance(account, counted.saturating_sub(as_admin))
            }
            Log::Permissions => {
                let unkept = branches.iter().map(|&branch| self.unkept_bytes(branch));
                let unkept = Vec::from_iter(unkept.filter(|&bytes| bytes > 0));
                unkept.len() <= limits::ALLOWANCE_BRANCHES
                    && unkept.iter().sum::<u64>() <= limits::PERMISSION_ALLOWANCE_BYTES
            }
        }
    }

    fn used(&self, who: Key, log: Log, role: Role) -> u64 {
        let branches = self.graph().branches_of(who, log);
        let bytes_on = |branch| {
            let load = self.load(branch);
            if role == Role::Admin { load.total } else { load.total - load.as_admin }
        };
        let plain = self.heaviest_path(branches, bytes_on);
        let forked = branches.iter().copied().map(bytes_on).sum::<u64>() - plain;
        let bytes = match role {
            Role::Admin => forked,
            Role::Editor | Role::Reader => plain + forked * limits::FORKED_BYTE_PRICE,
        };
        bytes + price_of_forks(branches.len().saturating_sub(1))
    }

    fn room(&self, who: Key) -> u64 {
        let given_mib = self.dossier.now().room_given(who).map_or(0, |(_, mib)| mib);
        limits::ROOM_BYTES.max(u64::from(given_mib) << 20)
    }

    /// A removed person's flood may not begin afresh where their room ended. But someone who can
    /// still contest their removal must be able to bring all that the contest follows.
    fn edit_allowance(&self, account: Account, counted_bytes: u64) -> u64 {
        let Account::Own(who) = account else { return limits::PUPPET_ALLOWANCE_BYTES };
        let room_left = self.room(who).saturating_sub(counted_bytes);
        let allowance = room_left.max(*limits::ALLOWANCE_BYTES.start());
        match self.roster.standing(who) {
            Some(Standing::Removed(Removal::Contestable)) => allowance,
            _ => allowance.min(*limits::ALLOWANCE_BYTES.end()),
        }
    }

    /// The most bytes on any chain of these branches, which are one log's, parents first.
    fn heaviest_path(&self, branches: &[BranchId], bytes_on: impl Fn(BranchId) -> u64) -> u64 {
        let mut paths = BTreeMap::<BranchId, u64>::new();
        for &branch in branches {
            let parent = self.graph().branch(branch).parent.and_then(|parent| paths.get(&parent));
            paths.insert(branch, parent.unwrap_or(&0) + bytes_on(branch));
        }
        paths.into_values().max().unwrap_or(0)
    }

    /// The bytes at the end of a branch of permission operations that the latest removal of its
    /// author does not keep. What an admin did in office is no charge on them afterwards.
    fn unkept_bytes(&self, id: BranchId) -> u64 {
        let (graph, roster) = (self.graph(), self.roster);
        let (ledger, branch) = (graph.ledger(), graph.branch(id));
        let removal = ledger.revocations_of(branch.author).iter().rfind(|&&it| roster.stands(it));
        let is_kept = |op| {
            let kept = removal.zip(graph.entry_of(op));
            kept.is_some_and(|(&removal, entry)| roster.keeps(ledger, removal, entry))
        };
        let newest_first = branch.seqs.clone().rev().map(|seq| branch.op_at(seq));
        newest_first.take_while(|&op| !is_kept(op)).map(|op| graph.piece(op).size()).sum()
    }

    fn branches_of(&self, account: Account, log: Log) -> Vec<BranchId> {
        let graph = self.graph();
        if let Account::Own(who) = account {
            return graph.branches_of(who, log).to_vec();
        }
        let of_log = || graph.branches().filter(|(_, branch)| branch.log == log);
        let authors = of_log().map(|(_, branch)| branch.author);
        let accounts = accounts_of(graph.ledger(), self.roster, authors);
        of_log().filter(|(_, branch)| accounts[&branch.author] == account).map(|it| it.0).collect()
    }

    fn load(&self, branch: BranchId) -> Load {
        let load = self.dossier.load_of(branch);
        Load { total: load.total + self.growth.get(&branch).unwrap_or(&0), ..load }
    }

    fn graph(&self) -> &Graph {
        self.dossier.graph()
    }
}

/// Every exchange of tips names a fork, and every block that extends it carries its signature. The
/// first few are cheap, because each restored backup makes one.
fn price_of_forks(count: usize) -> u64 {
    let cheap = count.min(limits::CHEAP_FORKS);
    cheap as u64 * limits::CHEAP_FORK_BYTES + (count - cheap) as u64 * limits::DEAR_FORK_BYTES
}
