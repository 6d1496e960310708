//! What it costs to decide the ledger of an admin who appoints and removes one puppet again and again.

use tideline_core::{
    Action, Founding, Key, OpId, Permission, Role, reads,
    rule::{Ledger, Roster},
};
use tideline_core_tests::signer_named;

fn sign(ledger: &mut Ledger, author: Key, prev: Option<OpId>, action: Action) -> OpId {
    let basis = Vec::from_iter(ledger.entries().next_back().map(|latest| ledger.id(latest)));
    let permission = Permission { author, prev, basis, after: None, action };
    let entry = ledger.insert(permission).expect("it is well formed");
    ledger.id(entry)
}

/// The reads that deciding takes, if the puppet signs one grant in each of so many terms of office.
fn cost_of(terms: usize, forks_each_time: bool) -> u64 {
    let [admin, puppet, reader] = ["mal", "puppet", "reader"].map(|it| signer_named(it).key());
    let create = Founding::sole(admin, [0; 32]).create().expect("it is well formed");
    let (ledger, mut work) = (&mut Ledger::new(create.dossier_id()), None);
    ledger.insert(create).expect("it is the create");
    let grant = |who, role| Action::Grant { who, role, waives: Vec::new() };
    for _ in 0..terms {
        sign(ledger, admin, None, grant(puppet, Role::Admin));
        let prev = work.filter(|_| !forks_each_time);
        work = Some(sign(ledger, puppet, prev, grant(reader, Role::Reader)));
        let keep = Vec::from_iter(work);
        sign(ledger, admin, None, Action::Revoke { who: puppet, keep, keep_edits: None });
    }
    let before = reads::count();
    assert_eq!(Roster::decide(ledger).role(reader), Some(Role::Reader));
    reads::count() - before
}

fn assert_in_proportion(forks_each_time: bool) {
    let [short, long] = [250, 2000].map(|terms| cost_of(terms, forks_each_time));
    assert!(long < 16 * short, "eight times the ledger costs {} times as much", long / short);
}

#[test]
fn reappointments_are_decided_in_proportion_to_their_number() {
    assert_in_proportion(false);
}

#[test]
#[should_panic(expected = "eight times the ledger costs")] // Known bug.
fn reappointments_of_a_puppet_who_forks_are_decided_in_proportion_to_their_number() {
    assert_in_proportion(true);
}
