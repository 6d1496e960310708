//! When a colleague's lost removal excuses a laptop for withholding its work and for accepting the loss.

use tideline_audit::{
    checker::Promise,
    record::{Entry, Event, Fault, Quote, Request, short},
};
use tideline_model::scenario::{Act, Operation};

use super::{Stage, breaches, broken_before_the_repeat};

/// Whether Ann is caught withholding, and whether she is caught accepting her loss. The removal that her disk
/// lost is made out to be a colleague's which she never showed, as if it had come as a notice. Then a `lie`
/// is told about it, given the fault.
fn is_caught(lie: impl FnOnce(&mut Entry, &Entry)) -> [bool; 2] {
    let broken = broken_before_the_repeat(|stage: &mut Stage| {
        let ann = stage.create().by;
        let is_fault = |it: &&Entry| matches!(it.event, Event::Fault(Fault::LostLog));
        let fault = stage.0.iter().rfind(is_fault).unwrap().clone();
        let is_removal = |it: &&mut Entry| matches!(it.event, Event::Signed(Request::Revoke(_), _));
        let removal = stage.0.iter_mut().rfind(is_removal).unwrap();
        let Event::Signed(_, id) = removal.event.clone() else { unreachable!() };
        removal.peer = "c".repeat(64);
        lie(removal, &fault);
        stage.readings().for_each(|(_, it)| it.log.retain(|it| it != short(&id)));
        stage.add(&ann, Event::AcceptingLoss);
    });
    [Promise::Convergence, Promise::Damage].map(|it| broken.contains(&it))
}

fn request_of(removal: &mut Entry) -> &mut Request {
    let Event::Signed(request, _) = &mut removal.event else { unreachable!() };
    request
}

#[test]
fn a_loss_that_excuses_withholding_may_also_be_accepted() {
    assert_eq!(is_caught(|_, _| {}), [false; 2]);
}

#[test]
fn the_lost_removal_of_someone_who_is_not_barred_excuses_neither() {
    let of_another =
        |it: &mut Entry, fault: &Entry| *request_of(it) = Request::Revoke(fault.peer.clone());
    assert_eq!(is_caught(of_another), [true; 2]);
}

#[test]
fn nor_does_a_removal_that_was_signed_after_the_fault() {
    assert_eq!(is_caught(|it, fault| (it.from, it.to) = (fault.to, fault.to)), [true; 2]);
}

#[test]
fn nor_does_one_that_somebody_still_holds() {
    let held = Stage(crate::WITH_RARE_STEPS.to_vec()).create().id;
    let is_held =
        |it: &mut Entry, _: &Entry| it.event = Event::Signed(request_of(it).clone(), held);
    assert_eq!(is_caught(is_held), [true; 2]);
}

#[test]
fn nor_does_the_contest_of_a_colleague_whose_disk_lost_nothing() {
    assert_eq!(is_caught(|it, _| *request_of(it) = Request::Contest), [true; 2]);
}

/// The bytes of the setting by which an admin gives up an operation.
fn giving_up(lost: &str) -> Vec<u8> {
    [&[5, 21], &hex::decode(lost).unwrap()[..], &[0]].concat()
}

/// Lists an edit of the founder's that truly has this content, as her peer would quote it.
fn sign(stage: &mut Stage, salt: u8, content: &[u8]) {
    let Operation { id: create, by, .. } = stage.create();
    let [dossier, author] = [&create, &by].map(|it| hex::decode(it).unwrap());
    let encoding = [&[0], &author[..], &[0, 1], &dossier, &[1], &[salt; 48], content].concat();
    let id = blake3::keyed_hash(&dossier.try_into().unwrap(), &encoding).to_string();
    let quote = Quote { note: Some(hex::encode(encoding)), ..Quote::default() };
    stage.add(&by, Event::Quoted(id.clone(), quote));
    let edit = Operation { id, by: by.clone(), prev: None, after: vec![create], act: Act::Edit };
    stage.add(&by, Event::Listed(edit));
}

#[test]
fn an_admin_may_give_up_only_a_lost_act_of_her_own_and_once_and_when_she_accepts_a_loss() {
    let Operation { id: create, by: ann, .. } = Stage(super::BRIEF.clone()).create();
    let lost = giving_up(&"e".repeat(64));
    let after_accepting = |who: &str, steps: &dyn Fn(&mut Stage)| {
        breaches(Promise::Authentic, |stage| {
            stage.add(who, Event::AcceptingLoss);
            steps(stage);
        })
    };
    assert_eq!(after_accepting(&ann, &|it| sign(it, 1, &lost)), 0);

    assert_eq!(after_accepting("bob", &|it| sign(it, 1, &lost)), 1, "it was another's request");
    let too_soon = |stage: &mut Stage| {
        sign(stage, 1, &lost);
        stage.add(&ann, Event::AcceptingLoss);
    };
    assert_eq!(breaches(Promise::Authentic, too_soon), 1);
    assert_eq!(after_accepting(&ann, &|it| (1..=2).for_each(|salt| sign(it, salt, &lost))), 1);
    assert_eq!(after_accepting(&ann, &|it| sign(it, 1, &giving_up(&create))), 1, "she holds that");
    let of_a_colleague = |stage: &mut Stage| {
        let theirs = stage.invent("e", "bob", &create, Act::Endorse { motion: create.clone() });
        sign(stage, 1, &giving_up(&theirs));
    };
    assert_eq!(after_accepting(&ann, &of_a_colleague), 1);
    let another_setting = [&[5, 12], &lost[2..]].concat();
    assert_eq!(after_accepting(&ann, &|it| sign(it, 1, &another_setting)), 1);
}
