//! How fast a live key can have a peer hold its notices.
//!
//! Each account has a token bucket. A notice is charged with its past, but only for what its author's
//! sponsor answers for. So a flood slows its own author, and never the removal that has it in its past.
//! Accounts come from the applied roster, or a notice that appoints puppets would buy more buckets.

use std::collections::{BTreeMap, BTreeSet};

use tideline_core::{Action, Key, Notice, Permissions};

use crate::{
    Millis,
    admission::{Account, accounts_of},
    bucket::Bucket,
    limits,
};

#[derive(Debug, Default)]
pub(crate) struct NoticePacer {
    buckets: BTreeMap<Account, Bucket>,
    /// When to try again, if some notice has been refused.
    pub retry_at: Option<Millis>,
}

/// The charges for one lot of notices.
pub(super) struct Charges<'a> {
    buckets: &'a mut BTreeMap<Account, Bucket>,
    retry_at: &'a mut Option<Millis>,
    accounts: BTreeMap<Key, Account>,
    /// The accounts that have been refused once, and are not tried again for this lot.
    refused: BTreeSet<Account>,
}

impl NoticePacer {
    /// Fills the bucket of each account of which no notice is held any longer.
    pub fn review(&mut self, permissions: Permissions) {
        let holding = BTreeSet::from_iter(accounts_of_notices(permissions).into_values());
        self.buckets.retain(|account, _| holding.contains(account));
    }

    /// Charges for the notices that were held before a restart, which must not fill their buckets.
    pub fn recall(&mut self, permissions: Permissions, now: Millis) {
        let accounts = accounts_of_notices(permissions);
        for notice in permissions.notices {
            let bucket = self.buckets.entry(accounts[&notice.permission.author]).or_default();
            bucket.drain(limits::NOTICE_PACE, notice.size_bytes() as u64, now);
        }
    }

    /// Begins charging for `notices`, which are ancestors first.
    pub(super) fn charges<'a>(
        &mut self,
        permissions: Permissions,
        notices: impl Iterator<Item = &'a Notice>,
    ) -> Charges<'_> {
        let Permissions { ledger, applied_roster, .. } = permissions;
        let mut accounts = accounts_of(ledger, applied_roster, ledger.named());
        for Notice { permission, .. } in notices {
            let author = permission.author;
            let sponsor = accounts.entry(author).or_insert(Account::Own(author)).sponsor();
            if let Action::Grant { who, .. } = permission.action {
                accounts.entry(who).or_insert(Account::PuppetsOf(sponsor));
            }
        }
        Charges {
            buckets: &mut self.buckets,
            retry_at: &mut self.retry_at,
            accounts,
            refused: BTreeSet::new(),
        }
    }
}

impl Charges<'_> {
    pub fn is_refused(&self, author: Key) -> bool {
        self.refused.contains(&self.accounts[&author])
    }

    /// Charges `author` for a notice and its past, given the author and size of each. Says whether
    /// the bucket held that much.
    pub fn try_charge(
        &mut self,
        author: Key,
        sizes: impl Iterator<Item = (Key, usize)>,
        now: Millis,
    ) -> bool {
        let account = self.accounts[&author];
        let own = sizes.filter(|(signer, _)| self.accounts[signer].sponsor() == account.sponsor());
        let mut bucket = self.buckets.get(&account).copied().unwrap_or_default();
        bucket.spend(limits::NOTICE_PACE, own.map(|(_, bytes)| bytes as u64).sum(), now);
        let is_allowed = bucket.empty_until(limits::NOTICE_PACE, now).is_none();
        if is_allowed {
            self.buckets.insert(account, bucket);
        } else {
            self.refused.insert(account);
            self.retry_at.get_or_insert(now + limits::NOTICE_RETRY);
        }
        is_allowed
    }
}

/// The account of each author of a notice that is held.
fn accounts_of_notices(permissions: Permissions) -> BTreeMap<Key, Account> {
    let authors = permissions.notices.iter().map(|notice| notice.permission.author);
    accounts_of(permissions.ledger, permissions.applied_roster, authors)
}
