//! How much excluded work is kept for an account when nothing needs it. It is kept so that its author
//! loses no afternoon's work by being removed, and it is a total because that work will never count.

use std::collections::BTreeMap;

use tideline_core::{
    Dossier, Key, Load, Log,
    graph::{BranchId, Graph},
    rule::Roster,
};

use super::account::{Account, accounts_of};
use crate::limits;

/// The size of an account's allowance in a log.
pub(crate) fn allowance_bytes(account: Account, log: Log) -> u64 {
    match (account, log) {
        (Account::Own(_), Log::Edits) => limits::ALLOWANCE_BYTES,
        (Account::PuppetsOf(_), Log::Edits) => limits::PUPPET_ALLOWANCE_BYTES,
        (_, Log::Permissions) => limits::PERMISSION_ALLOWANCE_BYTES,
    }
}

/// How the excluded edits that a copy holds of someone's account compare with its allowance.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AllowanceUse {
    /// Any further pack would have fitted.
    Partial,
    /// A further pack might not have, so this may be where a colleague declined the rest.
    Full,
    /// No colleague takes all of them unasked.
    Exceeded,
}

impl AllowanceUse {
    /// That of each of these `people`, by the work that is loaded.
    pub fn of(dossier: &Dossier, people: impl Iterator<Item = Key>) -> BTreeMap<Key, Self> {
        let (roster, growth) = (dossier.roster(), &BTreeMap::new());
        let (totals, mut known) = (Totals { dossier, roster, growth }, BTreeMap::new());
        let accounts = accounts_of(dossier.graph().ledger(), roster, people).into_iter();
        accounts
            .map(|(who, it)| {
                (who, *known.entry(it).or_insert_with(|| Self::of_account(&totals, it)))
            })
            .collect()
    }

    fn of_account(totals: &Totals, account: Account) -> Self {
        let (bytes, forks) = totals.excluded_edits(account);
        let allowed = allowance_bytes(account, Log::Edits);
        if bytes > allowed || forks > limits::ALLOWANCE_BRANCHES {
            Self::Exceeded
        } else if bytes + limits::LARGEST_PACK_SIZE > allowed || forks == limits::ALLOWANCE_BRANCHES
        {
            Self::Full
        } else {
            Self::Partial
        }
    }
}

/// What a dossier would hold with a batch that is staged in its graph.
pub(super) struct Totals<'a> {
    /// Its loads are those from before the batch.
    pub dossier: &'a Dossier,
    /// The roster after the batch.
    pub roster: &'a Roster,
    /// The bytes that the batch adds to each branch.
    pub growth: &'a BTreeMap<BranchId, u64>,
}

impl Totals<'_> {
    /// The size of all of an account's operations.
    pub fn bytes(&self, account: Account) -> u64 {
        let branches = [Log::Edits, Log::Permissions].map(|log| self.branches_of(account, log));
        branches.into_iter().flatten().map(|branch| self.load(branch).total).sum()
    }

    /// The size of those of an account's edits that do not count, or do not yet, and of its permission
    /// operations that no removal keeps.
    pub fn uncounted_bytes(&self, account: Account) -> u64 {
        let loads = self.branches_of(account, Log::Edits).into_iter().map(|it| self.load(it));
        let permissions = self.branches_of(account, Log::Permissions).into_iter();
        let unkept = permissions.map(|branch| self.unkept_bytes(branch));
        loads.map(|load| load.total - load.counted).chain(unkept).sum()
    }

    /// Whether what an account has in a log that it may not write is within its allowance.
    pub fn fits_allowance(&self, account: Account, log: Log) -> bool {
        match log {
            Log::Edits => {
                let (excluded, forks) = self.excluded_edits(account);
                forks <= limits::ALLOWANCE_BRANCHES && excluded <= allowance_bytes(account, log)
            }
            Log::Permissions => {
                let unkept =
                    self.branches_of(account, log).into_iter().map(|it| self.unkept_bytes(it));
                let unkept = Vec::from_iter(unkept.filter(|&bytes| bytes > 0));
                unkept.len() <= limits::ALLOWANCE_BRANCHES
                    && unkept.iter().sum::<u64>() <= allowance_bytes(account, log)
            }
        }
    }

    /// The size of an account's edits that do not count, and how many of its branches have no others.
    fn excluded_edits(&self, account: Account) -> (u64, usize) {
        let loads = self.branches_of(account, Log::Edits).into_iter().map(|it| self.load(it));
        loads.fold((0, 0), |(bytes, forks), load| {
            (bytes + load.total - load.counted, forks + usize::from(load.counted == 0))
        })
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
