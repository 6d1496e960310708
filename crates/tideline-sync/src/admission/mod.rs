//! Whether to take a pack now. **Budgets delay, they never decide**: what is declined stays with
//! its sender, and whatever a member says that a counted operation needs is taken in the end.
//!
//! | The operations' author | From the author | From a former member | Relayed by a member |
//! |---|---|---|---|
//! | may write them | a rate, and nothing after a [`Flood`] | the sender's own rate | a wide rate |
//! | may not | an allowance, shared with their puppets | the allowance | the allowance; beyond it, only what is needed, at the relay's own rate |

mod bucket;
mod flood;

use std::collections::BTreeMap;

pub(crate) use bucket::{Bucket, Rate};
pub use flood::Flood;
pub(crate) use flood::flood_by;
use tideline_core::{
    Batch, Key, Log, Role,
    rule::{Entry, Roster},
};

use crate::{Decline, Millis, access::Lineage, limits};

/// What one peer has spent. It outlasts their connections.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Account {
    own: Bucket,
    relayed: Bucket,
    permissions: Bucket,
    pub time: Bucket,
    pub served: Bucket,
}

/// What a batch costs of each of an account's rates.
struct Charges {
    own: u64,
    relayed: u64,
    permissions: u64,
}

impl Account {
    /// Pays all of the charges, or none if one falls on a budget that is spent.
    fn charge(&mut self, charges: Charges, now: Millis) -> Result<(), Decline> {
        let bills = [
            (&mut self.own, limits::OWN_WEIGHT, charges.own),
            (&mut self.relayed, limits::RELAYED_WEIGHT, charges.relayed),
            (&mut self.permissions, limits::OWN_PERMISSIONS, charges.permissions),
        ];
        for (bucket, rate, amount) in &bills {
            if *amount > 0 && bucket.empty_until(*rate, now).is_some() {
                return Err(Decline::Rate);
            }
        }
        for (bucket, rate, amount) in bills {
            bucket.spend(rate, amount, now);
        }
        Ok(())
    }
}

/// A batch, and who is offering it.
pub(crate) struct Offer<'a> {
    pub batch: &'a Batch<'a>,
    /// As they will be if the batch is taken, since it may bring its own authors' grants.
    pub roster: &'a Roster,
    pub lineage: &'a Lineage,
    pub sender: Key,
    /// Before the batch or after it, or by an admin's notice: their grant may be many packs away,
    /// and a member must be able to bring their own removal.
    pub is_member: bool,
    /// The sender says that it is in the past of something that counts.
    pub needed: bool,
}

/// What a batch adds to one log.
#[derive(Clone, Copy, Debug, Default)]
struct Growth {
    operations: usize,
    weight: u64,
    branches: usize,
}

/// What is kept of excluded work, for one sponsor.
#[derive(Clone, Copy, Debug, Default)]
struct Excess {
    edit_weight: u64,
    edit_branches: usize,
    permissions: usize,
}

impl Excess {
    fn is_allowed(&self, log: Log) -> bool {
        match log {
            Log::Edits => {
                self.edit_weight <= limits::ALLOWANCE_WEIGHT
                    && self.edit_branches <= limits::ALLOWANCE_BRANCHES
            }
            Log::Permissions => self.permissions <= limits::ALLOWANCE_PERMISSIONS,
        }
    }
}

impl Offer<'_> {
    /// Charges the sender for the batch, or says why it must wait.
    pub fn admit(&self, account: &mut Account, now: Millis) -> Result<(), Decline> {
        let (mut own, mut relayed, mut permissions) = (0, 0, 0);
        let mut excesses = None;
        for ((author, log), growth) in self.growth() {
            let weight = growth.weight + growth.branches as u64 * limits::BRANCH_WEIGHT;
            let is_relayed = self.is_member && author != self.sender;
            if self.may_write(author, log) && is_relayed && self.needed {
                relayed += weight;
            } else if self.may_write(author, log) {
                if !self.is_handed_over(author) {
                    self.check_forks(author, growth)?;
                }
                match log {
                    Log::Edits => own += weight,
                    Log::Permissions => {
                        permissions +=
                            growth.operations as u64 + weight / limits::PERMISSION_UNIT_WEIGHT
                    }
                }
            } else {
                let excess =
                    excesses.get_or_insert_with(|| self.excesses()).get(&self.sponsor(author));
                if excess.is_none_or(|excess| excess.is_allowed(log)) {
                    continue;
                }
                // Beyond the allowance, a relay pays for what it says is needed.
                if !(is_relayed && self.needed) {
                    return Err(Decline::Allowance(author));
                }
                own += weight;
            }
        }
        account.charge(Charges { own, relayed, permissions }, now)
    }

    fn may_write(&self, author: Key, log: Log) -> bool {
        self.roster.role(author) >= Some(if log == Log::Edits { Role::Editor } else { Role::Admin })
    }

    /// A former member may have accepted forks that nobody else saw, and built their half of a duel
    /// on them. But a flooder's own puppets cannot speak for a flood.
    fn is_handed_over(&self, author: Key) -> bool {
        self.needed && self.sponsor(self.sender).is_some_and(|sponsor| sponsor != author)
    }

    /// The fork that proves a flood is still taken, so that the proof spreads to the admins.
    fn check_forks(&self, author: Key, growth: Growth) -> Result<(), Decline> {
        let (batch, before) = (self.batch, self.batch.added().start);
        let is_proven =
            flood_by(batch.graph(), self.roster, |id| batch.load_of(id), author, before).is_some();
        if is_proven || growth.branches > 2 * limits::FLOOD_FORKS {
            Err(Decline::Flood(author))
        } else {
            Ok(())
        }
    }

    fn growth(&self) -> BTreeMap<(Key, Log), Growth> {
        let graph = self.batch.graph();
        let mut by_branch = BTreeMap::<_, Growth>::new();
        for piece in graph.pieces(self.batch.added()) {
            let growth = by_branch.entry(piece.branch()).or_default();
            growth.operations += piece.count() as usize;
            growth.weight += piece.size();
        }
        let mut by_log = BTreeMap::<_, Growth>::new();
        for (id, grown) in by_branch {
            let branch = graph.branch(id);
            let growth = by_log.entry((branch.author, branch.log)).or_default();
            growth.operations += grown.operations;
            growth.weight += grown.weight;
            growth.branches += usize::from(grown.operations == branch.seqs.len());
        }
        by_log
    }

    fn sponsor(&self, author: Key) -> Option<Key> {
        self.lineage.sponsor(self.batch.graph().ledger(), self.roster, author)
    }

    /// What each sponsor's excluded work would come to, with all of the batch that may be excluded.
    fn excesses(&self) -> BTreeMap<Option<Key>, Excess> {
        let graph = self.batch.graph();
        let mut by_author = BTreeMap::<Key, Excess>::new();
        for (id, branch) in
            graph.branches().filter(|(_, branch)| !self.may_write(branch.author, branch.log))
        {
            let excess = by_author.entry(branch.author).or_default();
            let load = self.batch.load_of(id);
            if branch.log == Log::Edits {
                let new = graph
                    .pieces_on(id, branch.end_before(self.batch.added().start)..branch.seqs.end);
                excess.edit_weight +=
                    load.total - load.counted + new.map(|piece| piece.size()).sum::<u64>();
                excess.edit_branches += usize::from(load.counted == 0);
            }
        }
        for entry in graph.ledger().entries().filter(|&entry| self.is_unwarranted(entry)) {
            let units = 1 + graph.piece(graph.op_of(entry)).size() / limits::PERMISSION_UNIT_WEIGHT;
            by_author.entry(graph.ledger().get(entry).author).or_default().permissions +=
                units as usize;
        }
        let mut by_sponsor = BTreeMap::<_, Excess>::new();
        for (author, excess) in by_author {
            let total = by_sponsor.entry(self.sponsor(author)).or_default();
            total.edit_weight += excess.edit_weight;
            total.edit_branches += excess.edit_branches;
            total.permissions += excess.permissions;
        }
        by_sponsor
    }

    /// Whether a permission operation is excluded, or stands only because the removal of its author
    /// is contestable.
    fn is_unwarranted(&self, entry: Entry) -> bool {
        let ledger = self.batch.graph().ledger();
        let author = ledger.get(entry).author;
        let drops = |&revocation: &_| {
            self.roster.stands(revocation) && !self.roster.keeps(ledger, revocation, entry)
        };
        !self.roster.stands(entry)
            || (!self.may_write(author, Log::Permissions)
                && ledger.revocations_of(author).iter().any(drops))
    }
}
