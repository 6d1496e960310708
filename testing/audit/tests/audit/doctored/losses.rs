//! When a colleague's lost removal excuses a laptop for withholding its work and for accepting the loss.

use tideline_audit::{
    checker::Promise,
    record::{Entry, Event, Fault, Request, short},
};

use super::{Stage, broken_before_the_repeat};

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
    let held = Stage(crate::WITH_RARE_STEPS.clone()).create().id;
    let is_held =
        |it: &mut Entry, _: &Entry| it.event = Event::Signed(request_of(it).clone(), held);
    assert_eq!(is_caught(is_held), [true; 2]);
}

#[test]
fn nor_does_the_contest_of_a_colleague_whose_disk_lost_nothing() {
    assert_eq!(is_caught(|it, _| *request_of(it) = Request::Contest), [true; 2]);
}
