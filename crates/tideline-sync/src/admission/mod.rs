//! Whether to take a pack now. **Budgets delay, they never decide**: what is declined stays with its
//! sender, and no limit has a say in whether an operation counts.
//!
//! Work is charged to its author's [account](account), whoever sends it. There are three rules:
//!
//! 1. New work must fit a daily [quota](quota). The quota for what a member relays is four
//!    times that for what an author sends, so that peers who were shown different work can converge.
//! 2. Excluded work that no member says is needed must fit a small [allowance](allowance) instead.
//! 3. On a disk that is nearly full, no account may take more space than it leaves.

mod account;
mod allowance;
mod quota;

use std::collections::{BTreeMap, BTreeSet};

pub(crate) use account::{Account, accounts_of, sponsor_of};
pub use allowance::AllowanceUse;
use allowance::Totals;
pub(crate) use allowance::allowance_bytes;
pub use quota::QuotaUse;
pub(crate) use quota::{Charge, Quota, Quotas};
use quota::{Holder, Work};
use tideline_core::{
    Batch, Key, Log, Role,
    graph::BranchId,
    rule::{Removal, Roster, Standing},
};

use crate::{Decline, limits, set_aside::Manifest};

/// A batch, and who is offering it.
pub(crate) struct Offer<'a> {
    pub batch: &'a Batch<'a>,
    pub sender: Key,
    /// If the batch joins several members' packs: all of those. Each has sent their own work.
    pub co_senders: &'a [Key],
    /// Whether the sender is taken for a member already. The batch may also bring their grant.
    pub is_member: bool,
    /// The sender says that the batch is in the past of something that counts.
    pub is_needed: bool,
    /// Whether the batch is part of a first copy or of a forced sync, to which no quota applies.
    pub is_exempt: bool,
    /// The excluded work that is held here outside the graph.
    pub set_aside: &'a Manifest,
    /// The space that is left on the disk.
    pub free_bytes: u64,
}

impl Offer<'_> {
    /// Says why the batch cannot be taken now, or else what to charge once it has been stored.
    pub fn check(&self, quotas: &Quotas) -> Result<Vec<Charge>, Decline> {
        let (graph, (ledger, roster)) = (self.batch.graph(), self.batch.access_roster());
        let growth = self.growth();
        let authors = growth.keys().map(|&id| graph.branch(id).author);
        let accounts = accounts_of(&ledger, &roster, authors);
        let totals = Totals { dossier: self.batch.dossier(), roster: &roster, growth: &growth };
        let is_member = self.is_member || self.role(&roster, self.sender).is_some();
        // Someone who can still contest may have built that contest on forks which nobody else holds.
        let may_relay = is_member
            || roster.standing(self.sender) == Some(Standing::Removed(Removal::Contestable));

        let mut branches = BTreeMap::<Account, Vec<BranchId>>::new();
        for &id in growth.keys() {
            branches.entry(accounts[&graph.branch(id).author]).or_default().push(id);
        }
        let mut charges = Vec::new();
        for (account, branches) in branches {
            let (sponsor, author) = (account.sponsor(), graph.branch(branches[0]).author);
            let sender = if self.co_senders.contains(&sponsor) { sponsor } else { self.sender };
            let is_relayed = self.is_needed && may_relay && sponsor != sender;
            let is_wanted = is_relayed || (self.is_needed && is_member);
            let needs_allowance = |log| !is_wanted && !self.may_write(&roster, account, log);
            let logs = BTreeSet::from_iter(branches.iter().map(|&id| graph.branch(id).log));
            let is_used_up = |log| {
                self.set_aside.has_work_of(sponsor, log)
                    && self.set_aside.sponsors_without_room(graph).contains(&sponsor)
                    || !totals.fits_allowance(account, log)
            };
            if logs.iter().any(|&log| needs_allowance(log) && is_used_up(log)) {
                return Err(Decline::Allowance(sponsor));
            }
            // Likewise it has had the share of a small disk that is due to someone in a log that they may not write.
            // More is taken only if members need it, and there is room to set that aside too. Unless it
            // is a trifle, what is set aside counts with it, or each load would give it a new share.
            let is_closed = |log| !self.may_write(&roster, account, log);
            let is_set_aside = |log| self.set_aside.has_work_of(sponsor, log) && is_closed(log);
            let has_had_share = logs.iter().copied().any(is_closed)
                && [Log::Edits, Log::Permissions].into_iter().any(is_set_aside);
            let lacks_room = || match has_had_share {
                true => {
                    let bytes = totals.bytes(account);
                    !is_wanted
                        || limits::room_to_set_aside(bytes) > self.free_bytes
                        || totals.uncounted_bytes(account) > limits::TRIFLE_BYTES
                            && bytes + self.set_aside.absent_bytes_of(sponsor, graph)
                                > self.free_bytes
                }
                false => totals.bytes(account) > self.free_bytes,
            };
            if self.free_bytes < limits::SPARE_DISK_BYTES && lacks_room() {
                return Err(Decline::Space(author));
            }
            // An allowance bounds only what is excluded, and a notice excludes nothing.
            let may_count = |&id: &BranchId| {
                self.batch.dossier().roster().role(graph.branch(id).author) >= Some(Role::Editor)
            };
            let is_bounded =
                logs.into_iter().all(needs_allowance) && !branches.iter().any(may_count);
            if !self.is_exempt && !is_bounded {
                let before = self.batch.dossier().permissions().roster;
                let is_removed = matches!(before.standing(sponsor), Some(Standing::Removed(_)));
                let charge = Charge {
                    holder: Holder { account, is_removed },
                    work: self.work(account, &branches, &growth),
                    sender,
                };
                if let Some(wait_s) = quotas.wait_s(&charge, is_relayed) {
                    return Err(Decline::Quota { author, wait_s });
                }
                charges.push(charge);
            }
        }
        Ok(charges)
    }

    /// The highest role of `who` in the access roster, before the batch or after it. A batch may
    /// bring its author's grant, or their removal.
    fn role(&self, after: &Roster, who: Key) -> Option<Role> {
        self.batch.dossier().permissions().roster.role(who).max(after.role(who))
    }

    fn may_write(&self, after: &Roster, account: Account, log: Log) -> bool {
        let needed = if log == Log::Edits { Role::Editor } else { Role::Admin };
        matches!(account, Account::Own(who) if self.role(after, who) >= Some(needed))
    }

    /// The bytes that the batch adds to each branch.
    fn growth(&self) -> BTreeMap<BranchId, u64> {
        let mut growth = BTreeMap::new();
        for piece in self.batch.graph().pieces(self.batch.added()) {
            *growth.entry(piece.branch()).or_default() += piece.size();
        }
        growth
    }

    /// What the batch adds to these branches of one account. Each new branch is a fork, but for the
    /// first of a person's own log.
    fn work(&self, account: Account, ids: &[BranchId], growth: &BTreeMap<BranchId, u64>) -> Work {
        let (graph, start) = (self.batch.graph(), self.batch.added().start);
        let is_fork = |&&id: &&BranchId| {
            let branch = graph.branch(id);
            let is_first = account == Account::Own(branch.author)
                && graph.branches_of(branch.author, branch.log)[0] == id;
            branch.op_at(branch.seqs.start) >= start && !is_first
        };
        let first_new = |&id: &BranchId| {
            let branch = graph.branch(id);
            branch.op_at(branch.end_before(start).max(branch.seqs.start))
        };
        Work {
            bytes: ids.iter().map(|id| growth[id]).sum(),
            forks: ids.iter().filter(is_fork).count() as u64,
            first: graph.name(ids.iter().map(first_new).min().unwrap_or(start)),
        }
    }
}

/// What the user is charged for a batch that they have signed, so that they can be warned.
pub(crate) fn own_charge(batch: &Batch, me: Key) -> Option<Charge> {
    let graph = batch.graph();
    let first = graph.name(graph.pieces(batch.added()).next()?.first());
    let bytes = graph.pieces(batch.added()).map(|piece| piece.size()).sum();
    let holder = Holder { account: Account::Own(me), is_removed: false };
    Some(Charge { holder, work: Work { bytes, forks: 0, first }, sender: me })
}
