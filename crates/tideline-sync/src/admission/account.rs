//! Whom an operation is charged to.

use std::collections::BTreeMap;

use tideline_core::{
    Key,
    rule::{Ledger, Roster},
};

/// What operations are charged to. It follows from their author and the roster, so it is the same
/// whoever brings them, and after a restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Account {
    /// The operations of someone to whom a grant stands, whether or not their seat is still open.
    Own(Key),
    /// Those of everyone whom this person appointed, directly or not, by grants that do not stand.
    /// A removed admin can make any number of such keys. They are kept apart from the admin's own
    /// account, so that a hostile appointee cannot use up an honest admin's quota.
    PuppetsOf(Key),
}

impl Account {
    /// The account of a key. One that no grant names has its own, in which nothing is well formed.
    pub fn of(ledger: &Ledger, roster: &Roster, who: Key) -> Self {
        match maker(ledger, roster, who) {
            None => Self::Own(who),
            Some(_) => accounts_of(ledger, roster, [who])[&who],
        }
    }

    /// The person who answers for it.
    pub fn sponsor(self) -> Key {
        match self {
            Self::Own(key) | Self::PuppetsOf(key) => key,
        }
    }
}

/// Who answers for what `who` signs. Nobody does for a stranger.
pub(crate) fn sponsor_of(ledger: &Ledger, roster: &Roster, who: Key) -> Option<Key> {
    ledger.names(who).then(|| Account::of(ledger, roster, who).sponsor())
}

/// The account of each of `keys`. A long chain of puppets is walked only once.
pub(crate) fn accounts_of(
    ledger: &Ledger,
    roster: &Roster,
    keys: impl IntoIterator<Item = Key>,
) -> BTreeMap<Key, Account> {
    let mut accounts = BTreeMap::<Key, Account>::new();
    for mut key in keys {
        let mut puppets = Vec::new();
        while !accounts.contains_key(&key)
            && let Some(maker) = maker(ledger, roster, key)
        {
            puppets.push(std::mem::replace(&mut key, maker));
        }
        let sponsor = accounts.entry(key).or_insert(Account::Own(key)).sponsor();
        accounts.extend(puppets.into_iter().map(|puppet| (puppet, Account::PuppetsOf(sponsor))));
    }
    accounts
}

/// If no grant to `who` stands: the author of the first to have arrived. That author was named
/// earlier still, so following makers comes to an end.
fn maker(ledger: &Ledger, roster: &Roster, who: Key) -> Option<Key> {
    let seats = ledger.seats_of(who);
    let first = seats.first().filter(|_| !seats.iter().any(|seat| roster.stands(seat.grant)))?;
    Some(ledger.get(first.grant).author).filter(|&maker| maker != who)
}
