//! What it costs to decide the ledger of an admin who appoints and removes one puppet again and again.

use tideline_core::{
    Action, Digest, Founding, Key, OpId, Permission, Role, reads,
    rule::{Entry, Ledger, Roster},
};
use tideline_core_tests::signer_named;

/// Who forks in each term of office.
#[derive(Clone, Copy, PartialEq)]
enum Forks {
    Nobody,
    Puppet,
    /// Each term then begins from the create, and knows of no other.
    Both,
    /// The same, but each term begins from the removal that closed as many earlier seats.
    BothAfterManySeats,
}

fn sign(ledger: &mut Ledger, author: Key, prev: Option<OpId>, action: Action) -> OpId {
    let basis = Vec::from_iter(ledger.entries().next_back().map(|latest| ledger.id(latest)));
    let permission = Permission { author, prev, basis, after: None, salt: None, action };
    let entry = ledger.insert(permission).expect("it is well formed");
    ledger.id(entry)
}

/// The reads that deciding takes, if the puppet signs one grant in each of so many terms of office.
fn cost_of(terms: usize, forks: Forks) -> u64 {
    let [admin, puppet, reader] = ["mal", "puppet", "reader"].map(|it| signer_named(it).key());
    let create = Founding::sole(admin, [0; 32]).create().expect("it is well formed");
    let (ledger, mut work) = (&mut Ledger::new(create.dossier_id()), None);
    ledger.insert(create).expect("it is the create");
    let grant = |who, role| Action::Grant { who, role, waives: Vec::new() };
    let mut start = ledger.dossier();
    if forks == Forks::BothAfterManySeats {
        (0..terms).for_each(|_| _ = sign(ledger, admin, None, grant(puppet, Role::Admin)));
        let removal = Action::Revoke { who: puppet, keep: Vec::new(), keep_edits: None };
        start = sign(ledger, admin, None, removal);
    }
    for term in 0..terms {
        if matches!(forks, Forks::Both | Forks::BothAfterManySeats) {
            // Any difference makes each appointment a new one.
            let (basis, after) =
                (vec![start], Some(Digest::of_set([ledger.id(Entry(term as u32))])));
            let action = grant(puppet, Role::Admin);
            let appointment =
                Permission { author: admin, prev: None, basis, after, salt: None, action };
            ledger.insert(appointment).expect("it is well formed");
            sign(ledger, puppet, None, grant(reader, Role::Reader));
            continue;
        }
        sign(ledger, admin, None, grant(puppet, Role::Admin));
        let prev = work.filter(|_| forks == Forks::Nobody);
        work = Some(sign(ledger, puppet, prev, grant(reader, Role::Reader)));
        let keep = Vec::from_iter(work);
        sign(ledger, admin, None, Action::Revoke { who: puppet, keep, keep_edits: None });
    }
    let before = reads::count();
    assert_eq!(Roster::decide(ledger).role(reader), Some(Role::Reader));
    reads::count() - before
}

fn assert_in_proportion(forks: Forks) {
    let [short, long] = [250, 2000].map(|terms| cost_of(terms, forks));
    assert!(long < 16 * short, "eight times the ledger costs {} times as much", long / short);
}

#[test]
fn reappointments_are_decided_in_proportion_to_their_number() {
    assert_in_proportion(Forks::Nobody);
}

#[test]
fn reappointments_of_a_puppet_who_forks_are_decided_in_proportion_to_their_number() {
    assert_in_proportion(Forks::Puppet);
}

#[test]
fn concurrent_appointments_of_one_puppet_are_decided_in_proportion_to_their_number() {
    assert_in_proportion(Forks::Both);
}

/// A plain list of the seats in each operation's past would pass the test above, and not this one.
#[test]
fn concurrent_appointments_after_many_closed_seats_are_decided_in_proportion_to_their_number() {
    assert_in_proportion(Forks::BothAfterManySeats);
}

/// The reads that deciding takes, if the puppet forks so many times after as many appointments. Those
/// waive each of two removals in turn, and so are closed by the other.
fn cost_of_rival_removals(terms: usize) -> u64 {
    let [admin, puppet] = ["mal", "puppet"].map(|it| signer_named(it).key());
    let create = Founding::sole(admin, [0; 32]).create().expect("it is well formed");
    let ledger = &mut Ledger::new(create.dossier_id());
    ledger.insert(create).expect("it is the create");
    let add = |ledger: &mut Ledger, author, basis, nth: usize, action| {
        let (basis, after) = (vec![basis], Some(Digest::of_set([ledger.id(Entry(nth as u32))])));
        let permission = Permission { author, prev: None, basis, after, salt: None, action };
        let entry = ledger.insert(permission).expect("it is well formed");
        ledger.id(entry)
    };
    let mut latest = ledger.dossier();
    let removal = Action::Revoke { who: puppet, keep: Vec::new(), keep_edits: None };
    let removals = [0, 1].map(|nth| add(ledger, admin, latest, nth, removal.clone()));
    for term in 0..terms {
        let waives = vec![removals[term % 2]];
        let appointment = Action::Grant { who: puppet, role: Role::Admin, waives };
        latest = add(ledger, admin, latest, term, appointment);
    }
    for fork in 0..terms {
        let grant = Action::Grant { who: admin, role: Role::Reader, waives: Vec::new() };
        add(ledger, puppet, latest, fork, grant);
    }
    let before = reads::count();
    assert_eq!(Roster::decide(ledger).role(puppet), None);
    reads::count() - before
}

#[test]
#[should_panic(expected = "eight times the ledger costs")] // Known bug.
fn seats_that_rival_removals_close_in_turn_are_decided_in_proportion_to_their_number() {
    let [short, long] = [100, 800].map(cost_of_rival_removals);
    assert!(long < 16 * short, "eight times the ledger costs {} times as much", long / short);
}
