//! Each test tells one lie in the real record, and the promise that it breaks must notice.

mod errands;
mod losses;

use std::{collections::HashSet, process::Command, sync::LazyLock};

use tideline_audit::{
    checker::{self, Promise, Report},
    record::{
        Alert, Collision, Damage, Entry, Event, Exhibit, Fault, File, Hub, Partner, Person, Quote,
        Reading, Request, short,
    },
};
use tideline_model::scenario::{Act, Charter, Operation, Removal, Role};

use crate::{RECORD, WITH_RARE_STEPS};

const SECOND: u64 = 1_000_000;

/// The real record, with only a few of its readings so that it is quick to check: the first of
/// each peer that has a copy, and those after healing. It ends before the shifts.
static BRIEF: LazyLock<Vec<Entry>> = LazyLock::new(|| {
    let healed = healed(&RECORD);
    let mut seen = HashSet::new();
    let is_wanted = |entry: &&Entry| match &entry.event {
        Event::Read(it) => {
            entry.to > healed || (it.status.complete && seen.insert(entry.peer.clone()))
        }
        _ => true,
    };
    let together = RECORD.iter().take_while(|it| !matches!(it.event, Event::Shifts));
    together.filter(is_wanted).cloned().collect()
});
static TRUTH: LazyLock<Report> = LazyLock::new(|| checker::check(&BRIEF).unwrap());

fn healed(record: &[Entry]) -> u64 {
    record.iter().rfind(|entry| matches!(entry.event, Event::Healed)).unwrap().to
}

/// How many more breaches of a promise the lie leads to.
fn breaches(promise: Promise, lie: impl FnOnce(&mut Stage)) -> u64 {
    let mut stage = Stage(BRIEF.clone());
    lie(&mut stage);
    stage.0.sort_by_key(|entry| entry.to);
    let found = checker::check(&stage.0).unwrap().promises[&promise].breaches;
    found.saturating_sub(TRUTH.promises[&promise].breaches)
}

fn alert(concern: &str, about: &str) -> Alert {
    Alert {
        concern: concern.into(),
        person: Person { key: about.into() },
        remedy: Default::default(),
    }
}

struct Stage(Vec<Entry>);

impl Stage {
    fn readings(&mut self) -> impl DoubleEndedIterator<Item = (&str, &mut Reading)> {
        self.0.iter_mut().filter_map(|entry| match &mut entry.event {
            Event::Read(reading) => Some((entry.peer.as_str(), reading)),
            _ => None,
        })
    }

    /// The last reading of someone who is a member, and who that is.
    fn last(&mut self) -> (String, &mut Reading) {
        let mut readings = self.readings().rev();
        let member = readings.find(|(peer, it)| {
            it.roster.members.contains_key(*peer)
                && it.status.alerts.iter().all(|it| it.concern != "removed")
        });
        member.map(|(peer, reading)| (peer.to_owned(), reading)).unwrap()
    }

    fn add(&mut self, peer: &str, event: Event) {
        let at = self.0.last().unwrap().to + 1;
        self.0.push(Entry { from: at, to: at, peer: peer.to_owned(), event });
    }

    /// Adds a later reading by the same member, changed.
    fn reread(&mut self, change: impl FnOnce(&mut Reading)) {
        let (peer, reading) = self.last();
        let mut reading = reading.clone();
        change(&mut reading);
        self.add(&peer, Event::Read(reading));
    }

    fn create(&self) -> Operation {
        let mut listed = self.0.iter().filter_map(|entry| match &entry.event {
            Event::Listed(operation) => Some(operation.clone()),
            _ => None,
        });
        listed.next().unwrap()
    }

    /// Invents an operation, whose id is one digit repeated.
    fn invent(&mut self, digit: &str, by: &str, after: &str, act: Act) -> String {
        let (id, after) = (digit.repeat(64), vec![after.to_owned()]);
        self.add(
            by,
            Event::Listed(Operation { id: id.clone(), by: by.into(), prev: None, after, act }),
        );
        id
    }

    /// Has a peer show the `create` and these operations, with none excluded.
    fn show(&mut self, peer: &str, ids: &[&String]) {
        let create = self.create().id;
        let log = [&create].iter().chain(ids).map(|id| short(id).to_owned()).collect();
        let reading = Reading { log, excluded: Vec::new(), ..self.last().1.clone() };
        self.add(peer, Event::Started);
        self.add(peer, Event::Read(reading));
    }

    /// The real duels could make an invented removal lapse, and so excuse the lie.
    fn leave_only_inventions(&mut self) {
        let (create, end) = (self.create(), BRIEF.last().unwrap().to);
        self.0.retain(|it| it.to > end || matches!(&it.event, Event::Listed(it) if *it == create));
    }

    /// Invents an editor whom the founder then removes. Returns the grant and the revocation.
    fn hire_and_fire(&mut self, who: &str) -> (String, String) {
        let (create, role) = (self.create(), Role::Editor);
        let grant = self.invent("a", &create.by, &create.id, Act::grant(who, role));
        let revoke = Act::Revoke { who: who.into(), keep: Vec::new() };
        (grant.clone(), self.invent("b", &create.by, &grant, revoke))
    }
}

#[test]
fn a_peer_that_died_is_caught() {
    assert!(breaches(Promise::Survives, |it| it.add("ann", Event::Died("panicked".into()))) > 0);
}

/// An edit is acknowledged, the fault strikes, and the next log lacks the edit.
fn lose_an_edit(stage: &mut Stage, fault: Fault, is_backed_up: bool) {
    let peer = stage.last().0;
    stage.add(&peer, Event::Signed(Request::Delete(0), "f".repeat(64)));
    stage.add(&peer, Event::Fault(fault));
    stage.0.last_mut().unwrap().from -= if is_backed_up { 0 } else { SECOND };
    stage.reread(|_| ());
}

#[test]
fn an_acknowledged_edit_that_is_lost_is_caught() {
    for fault in [Fault::Kill, Fault::PowerCut, Fault::FullDisk, Fault::OldDisk] {
        assert!(breaches(Promise::Saved, |it| lose_an_edit(it, fault, true)) > 0, "{fault:?}");
    }
}

#[test]
fn an_edit_that_was_destroyed_with_its_disk_is_excused() {
    for fault in [Fault::EmptyDisk, Fault::OldDisk] {
        assert_eq!(breaches(Promise::Saved, |it| lose_an_edit(it, fault, false)), 0, "{fault:?}");
    }
}

#[test]
fn a_forgotten_operation_or_dossier_is_caught() {
    assert!(breaches(Promise::Saved, |it| it.reread(|reading| drop(reading.log.pop()))) > 0);
    let forget = |stage: &mut Stage| {
        let peer = stage.last().0;
        stage.add(&peer, Event::NoCopy);
    };
    assert!(breaches(Promise::Saved, forget) > 0);
}

#[test]
fn equal_operations_with_different_bytes_are_caught() {
    assert!(breaches(Promise::Agreement, |it| it.reread(|reading| reading.text.push('!'))) > 0);
    assert!(breaches(Promise::Agreement, |it| it.reread(|it| it.status.digest.clear())) > 0);
    assert!(breaches(Promise::Agreement, |it| it.reread(|it| _ = it.views.pop_last())) > 0);
}

#[test]
fn a_wrong_state_is_caught_even_if_every_peer_shows_it() {
    let lies: [fn(&mut Reading); 5] = [
        |reading| reading.links.clear(),
        |reading| reading.text = reading.text.chars().rev().collect(),
        |reading| reading.excluded.push(reading.log[0].clone()),
        |reading| reading.roster.removed.extend([("ann".into(), Removal::Final)]),
        |reading| reading.status.excluded += 1,
    ];
    for lie in lies {
        assert!(breaches(Promise::Rule, |it| it.readings().for_each(|(_, it)| lie(it))) > 0);
    }
}

#[test]
fn a_counted_edit_beside_a_revocation_or_without_a_grant_is_caught() {
    let edit_after = |is_granted: bool| {
        move |stage: &mut Stage| {
            let (grant, revocation) = stage.hire_and_fire("ann");
            let base = if is_granted { grant.clone() } else { stage.create().id };
            let edit = stage.invent("c", "ann", &base, Act::Edit);
            let log = [&grant, &edit, &revocation];
            stage.show("bob", &log[..if is_granted { 3 } else { 2 }]);
        }
    };
    assert!(breaches(Promise::Authority, edit_after(true)) > 0);
    assert!(breaches(Promise::Authority, edit_after(false)) > 0);
}

#[test]
fn an_operation_applied_without_its_ancestor_is_caught() {
    assert!(breaches(Promise::Held, |it| it.reread(|reading| drop(reading.log.remove(1)))) > 0);
}

#[test]
fn an_edit_that_its_author_never_asked_for_is_caught() {
    let unask =
        |it: &mut Stage| it.0.retain(|it| !matches!(it.event, Event::Asked(Request::Insert(..))));
    assert!(breaches(Promise::Authentic, unask) > 0);
}

/// The founder revokes Ann and writes a charter that upholds that, and keeps the trustees. A request
/// is then answered with a changed copy of it.
fn answer_with_a_charter(
    stage: &mut Stage,
    request: fn(String) -> Request,
    change: fn(&mut Charter),
) {
    let (create, revocation) = (stage.create(), stage.hire_and_fire("ann").1);
    let Act::Create(founding) = create.act else { panic!("the log begins with {create:?}") };
    let mut charter = Charter {
        follows: create.id,
        trustees: founding.trustees,
        quorum: founding.quorum,
        upholds: vec![revocation.clone()],
        drops: Vec::new(),
    };
    let first = stage.invent("c", &create.by, &revocation, Act::Charter(charter.clone()));
    change(&mut charter);
    let answer = stage.invent("d", &create.by, &revocation, Act::Charter(charter));
    if let Some(Event::Listed(operation)) = stage.0.last_mut().map(|entry| &mut entry.event) {
        operation.prev = Some(revocation);
    }
    stage.add(&create.by, Event::Signed(request(first), answer));
}

#[test]
fn a_charter_that_does_not_say_what_was_asked_for_is_caught() {
    let count = |request: fn(String) -> Request, change: fn(&mut Charter)| {
        breaches(Promise::Authentic, |it| answer_with_a_charter(it, request, change))
    };
    let requests: [fn(String) -> Request; 3] =
        [Request::Vote, |_| Request::Contest, |_| Request::Confirm("ann".into())];
    for request in requests {
        assert_eq!(count(request, |_| ()), 0);
        assert!(count(request, |it| it.trustees[2] = "ann".into()) > 0);
        assert!(count(request, |it| it.trustees.truncate(2)) > 0);
        assert!(count(request, |it| it.quorum = 3) > 0);
    }
    assert!(requests[1..].iter().all(|&request| count(request, |it| it.upholds.clear()) > 0));
    assert!(count(|_| Request::Confirm("bob".into()), |_| ()) > 0);
}

#[test]
fn a_confirmation_that_endorses_anything_but_that_removal_is_caught() {
    let count = |who: &str, endorses_the_grant: bool| {
        breaches(Promise::Authentic, |stage| {
            let (founder, (grant, revocation)) = (stage.create().by, stage.hire_and_fire("ann"));
            let motion = if endorses_the_grant { grant } else { revocation.clone() };
            let answer = stage.invent("c", &founder, &revocation, Act::Endorse { motion });
            stage.add(&founder, Event::Signed(Request::Confirm(who.into()), answer));
        })
    };
    assert_eq!(count("ann", false), 0);
    assert!(count("ann", true) > 0 && count("bob", false) > 0);
}

#[test]
fn a_contest_that_is_answered_with_a_vote_for_anything_but_that_contest_is_caught() {
    let count = |earlier: Request, endorses_the_grant: bool, follows_it: bool| {
        breaches(Promise::Authentic, |stage| {
            let (founder, (grant, revocation)) = (stage.create().by, stage.hire_and_fire("ann"));
            stage.add(&founder, Event::Signed(earlier, revocation.clone()));
            let motion = if endorses_the_grant { grant } else { revocation.clone() };
            let prev = follows_it.then(|| motion.clone());
            let answer = stage.invent("c", &founder, &revocation, Act::Endorse { motion });
            if let Some(Event::Listed(vote)) = stage.0.last_mut().map(|entry| &mut entry.event) {
                vote.prev = prev;
            }
            stage.add(&founder, Event::Signed(Request::Contest, answer));
        })
    };
    assert_eq!(count(Request::Contest, false, true), 0);
    assert!(count(Request::Contest, true, true) > 0 && count(Request::Contest, false, false) > 0);
    assert!(count(Request::Revoke("ann".into()), false, true) > 0);
}

#[test]
fn a_link_that_its_author_never_asked_for_is_caught() {
    let unask =
        |it: &mut Stage| it.0.retain(|it| !matches!(it.event, Event::Asked(Request::Link(..))));
    assert!(breaches(Promise::Authentic, unask) > 0);
}

#[test]
fn an_edit_that_is_only_said_to_be_a_note_is_caught() {
    let misquote = |stage: &mut Stage| {
        for entry in &mut stage.0 {
            if let Event::Quoted(_, Quote { note: Some(note), .. }) = &mut entry.event {
                note.push_str("00");
            }
        }
    };
    assert!(breaches(Promise::Authentic, misquote) > 0);
}

#[test]
fn a_false_account_of_what_an_edit_says_is_caught() {
    let misquote = |stage: &mut Stage| {
        for entry in &mut stage.0 {
            if let Event::Quoted(_, Quote { text: Some(text), .. }) = &mut entry.event {
                text.push('!');
            }
        }
    };
    assert!(breaches(Promise::Authentic, misquote) > 0);
}

#[test]
fn a_stranger_who_was_served_is_caught() {
    assert!(breaches(Promise::Secrecy, |stage| stage.show("eve", &[])) > 0);
    let served = Event::Attacked { kind: "demand".into(), sent_bytes: 1, received_operations: 1 };
    assert!(breaches(Promise::Secrecy, |stage| stage.add("eve", served)) > 0);
}

#[test]
fn newer_text_on_a_removed_peer_is_caught() {
    let leak = |stage: &mut Stage| {
        let (grant, revocation) = stage.hire_and_fire("ann");
        let founder = stage.create().by;
        let edit = stage.invent("c", &founder, &revocation, Act::Edit);
        stage.add(
            &founder,
            Event::Quoted(edit.clone(), Quote { salt: Some("1".repeat(32)), ..Quote::default() }),
        );
        stage.show("ann", &[&grant, &revocation, &edit]);
        stage.leave_only_inventions();
    };
    assert!(breaches(Promise::Secrecy, leak) > 0);
}

#[test]
fn a_juniors_revocation_of_the_remover_does_not_excuse_newer_text_on_a_removed_peer() {
    let leak = |stage: &mut Stage| {
        let (grant, revocation) = stage.hire_and_fire("ann");
        let (create, role) = (stage.create(), Role::Admin);
        let seat = stage.invent("d", &create.by, &create.id, Act::grant("jo", role));
        stage.invent("e", "jo", &seat, Act::Revoke { who: create.by.clone(), keep: Vec::new() });
        let edit = stage.invent("c", &create.by, &revocation, Act::Edit);
        let quote = Quote { salt: Some("1".repeat(32)), ..Quote::default() };
        stage.add(&create.by, Event::Quoted(edit.clone(), quote));
        stage.show("ann", &[&grant, &revocation, &edit]);
        stage.leave_only_inventions();
    };
    assert!(breaches(Promise::Secrecy, leak) > 0);
}

#[test]
fn an_edit_whose_id_could_be_guessed_is_caught() {
    for salt in [None, Some("0".repeat(32)), Some("ab".into())] {
        let write = |stage: &mut Stage| {
            let (_, revocation) = stage.hire_and_fire("ann");
            let founder = stage.create().by;
            let edit = stage.invent("c", &founder, &revocation, Act::Edit);
            stage.add(&founder, Event::Quoted(edit, Quote { salt, ..Quote::default() }));
        };
        assert!(breaches(Promise::Secrecy, write) > 0);
    }
}

#[test]
fn a_removed_peer_that_was_never_told_is_caught() {
    let hush = |stage: &mut Stage| {
        let (grant, revocation) = stage.hire_and_fire("ann");
        stage.show("ann", &[&grant]);
        stage.show("bob", &[&grant, &revocation]);
        stage.leave_only_inventions();
    };
    assert!(breaches(Promise::Told, hush) > 0);
}

/// Ann is revoked concurrently, once for each flag, which says whether that revocation follows an
/// edit that the others do not. She is only warned.
fn merely_warn(stage: &mut Stage, follow_secrets: &[bool]) {
    let (create, role) = (stage.create(), Role::Editor);
    let grant = stage.invent("a", &create.by, &create.id, Act::grant("ann", role));
    let mut log = vec![grant.clone()];
    for (&follows_a_secret, [edit, id]) in follow_secrets.iter().zip([["b", "c"], ["d", "e"]]) {
        let secret = stage.invent(edit, &create.by, &grant, Act::Edit);
        let after = if follows_a_secret { &secret } else { &grant };
        let revoke = Act::Revoke { who: "ann".into(), keep: Vec::new() };
        let revocation = stage.invent(id, &create.by, after, revoke);
        log.extend([secret, revocation]);
    }
    show_a_warning(stage, &log);
}

/// Bob holds all of `log`. Ann holds only its first operation, which is her grant, and a warning.
fn show_a_warning(stage: &mut Stage, log: &[String]) {
    stage.show("ann", &[&log[0]]);
    if let Some(Event::Read(reading)) = stage.0.last_mut().map(|entry| &mut entry.event) {
        reading.status.alerts = vec![alert("removal_expected", "ann")];
        reading.status.standing = Some("announced".into());
    }
    stage.show("bob", &Vec::from_iter(log));
    stage.leave_only_inventions();
}

#[test]
fn a_mere_warning_of_a_removal_that_could_have_been_applied_is_caught() {
    for flags in [&[true][..], &[false, false], &[true, false]] {
        assert!(breaches(Promise::Told, |it| merely_warn(it, flags)) > 0, "{flags:?}");
    }
}

#[test]
fn a_warning_is_enough_where_each_revocation_follows_text_that_may_not_be_read() {
    assert_eq!(breaches(Promise::Told, |it| merely_warn(it, &[true, true])), 0);
}

#[test]
fn but_not_if_her_status_goes_on_calling_her_a_member() {
    let mislead = |stage: &mut Stage| {
        merely_warn(stage, &[true, true]);
        let announced = stage.readings().map(|(_, it)| &mut it.status.standing);
        announced
            .filter(|it| it.as_deref() == Some("announced"))
            .for_each(|it| *it = Some("editor".into()));
    };
    assert!(breaches(Promise::Told, mislead) > 0);
}

#[test]
fn a_warning_is_also_enough_if_no_member_is_left_to_send_the_removal_but_silence_is_not() {
    let is_caught = |is_bob_removed: bool, standing: &str| {
        let lie = |stage: &mut Stage| {
            let create = stage.create();
            let (grant, removal) = stage.hire_and_fire("ann");
            let hiring = stage.invent("c", &create.by, &removal, Act::grant("bob", Role::Editor));
            let firing = stage.invent("d", &create.by, &hiring, revoke("bob"));
            let log = [grant, removal, hiring, firing];
            show_a_warning(stage, &log[..if is_bob_removed { 4 } else { 3 }]);
            for (peer, Reading { status, .. }) in stage.readings() {
                match peer {
                    "ann" => status.standing = Some(standing.into()),
                    _ => {
                        (status.standing, status.alerts) =
                            (Some("final".into()), vec![alert("removed", peer)])
                    }
                }
            }
        };
        breaches(Promise::Told, lie) > 0
    };
    assert!(!is_caught(true, "announced"));
    assert!(is_caught(false, "announced") && is_caught(true, "editor"));
}

#[test]
fn a_fallen_revocation_excuses_a_warning_only_if_the_one_that_stands_follows_a_secret() {
    let warn = |follows_a_secret: bool| {
        breaches(Promise::Told, |stage| {
            let create = stage.create();
            let grant = stage.invent("a", &create.by, &create.id, Act::grant("ann", Role::Editor));
            let promotion = stage.invent("b", &create.by, &grant, Act::grant("mal", Role::Admin));
            let fallen = stage.invent("c", "mal", &promotion, revoke("ann"));
            let secret = stage.invent("d", &create.by, &promotion, Act::Edit);
            let after = if follows_a_secret { &secret } else { &promotion };
            let felling = stage.invent("e", &create.by, after, revoke("mal"));
            let standing = stage.invent("f", &create.by, &felling, revoke("ann"));
            show_a_warning(stage, &[grant, promotion, fallen, secret, felling, standing]);
        })
    };
    assert_eq!([warn(true), warn(false)], [0, 1]);
}

#[test]
fn a_member_that_ends_up_different_is_caught() {
    assert!(breaches(Promise::Convergence, |it| it.reread(|it| it.text.push('!'))) > 0);
    assert!(breaches(Promise::Convergence, |it| it.reread(|it| it.roster.members.clear())) > 0);
}

#[test]
fn a_member_who_is_cut_off_by_a_lost_removal_is_caught_though_everyone_is_told() {
    let suspend = |stage: &mut Stage| {
        let who = stage.last().0;
        stage.add("ann", Event::Asked(Request::Revoke(who.clone())));
        stage.add("ann", Event::Fault(Fault::EmptyDisk));
        stage.readings().for_each(|(_, it)| it.status.alerts.push(alert("suspended", &who)));
        stage.reread(|reading| {
            reading.text.push('!');
            reading.status.alerts.push(alert("removal_expected", &who));
        });
    };
    assert!(breaches(Promise::Convergence, suspend) > 0);
}

/// Whether convergence is broken once these entries have left the record in which a removal is lost.
fn diverges_without(is_left_out: impl Fn(&Entry) -> bool) -> bool {
    let record = Vec::from_iter(WITH_RARE_STEPS.iter().filter(|it| !is_left_out(it)).cloned());
    checker::check(&record).unwrap().broken().contains(&Promise::Convergence)
}

/// The promises that are broken once a lie is told about all that came before that removal was repeated.
fn broken_before_the_repeat(lie: impl FnOnce(&mut Stage)) -> Vec<Promise> {
    let repeat = WITH_RARE_STEPS.iter().position(|it| matches!(it.event, Event::Repeating));
    let (before, after) = WITH_RARE_STEPS.split_at(repeat.unwrap());
    let mut stage = Stage(before.to_vec());
    lie(&mut stage);
    checker::check(&[&stage.0, after].concat()).unwrap().broken()
}

#[test]
fn a_loss_may_be_accepted_only_by_a_laptop_that_the_record_shows_to_have_had_one() {
    let ann = Stage(WITH_RARE_STEPS.to_vec()).create().by;
    let by_ann = |stage: &mut Stage| stage.add(&ann, Event::AcceptingLoss);
    assert_eq!(broken_before_the_repeat(by_ann), []);
    let by_a_colleague = |stage: &mut Stage| {
        let other = stage.readings().rfind(|(peer, _)| *peer != ann).unwrap().0.to_owned();
        stage.add(&other, Event::AcceptingLoss);
    };
    assert_eq!(broken_before_the_repeat(by_a_colleague), [Promise::Damage]);
    let with_nothing_lost = |stage: &mut Stage| stage.add(&stage.create().by, Event::AcceptingLoss);
    assert_eq!(breaches(Promise::Damage, with_nothing_lost), 1);
}

/// Whom Ann removes in that drill, in order.
#[derive(Clone, Copy)]
enum Removed {
    AndLetBackIn,
    ForGood,
    AndLost,
}

/// Ann is made out to bar one of them, and to have given this answer to the request for that removal.
fn bar(stage: &mut Stage, which: Removed, answer: fn(Request) -> Event) -> String {
    let ann = stage.create().by;
    let hers = stage.0.iter_mut().filter(|it| it.peer == ann).map(|it| &mut it.event);
    let mut removals = hers.filter(|it| matches!(it, Event::Signed(Request::Revoke(_), _)));
    let removal = removals.nth(which as usize).unwrap();
    let Event::Signed(Request::Revoke(who), _) = removal.clone() else { unreachable!() };
    *removal = answer(Request::Revoke(who.clone()));
    let reports = stage.readings().flat_map(|(_, it)| &mut it.status.damage);
    reports.flat_map(|it| &mut it.barred).for_each(|it| it.key.clone_from(&who));
    who
}

fn lost(request: Request) -> Event {
    Event::Signed(request, "f".repeat(64))
}

#[test]
fn an_unanswered_removal_excuses_withholding_only_if_it_never_arrived() {
    let broken = |which| broken_before_the_repeat(|it| drop(bar(it, which, Event::Unanswered)));
    assert_eq!(broken(Removed::AndLost), []);
    assert_eq!(broken(Removed::AndLetBackIn), [Promise::Convergence]);
}

#[test]
fn a_lost_removal_excuses_withholding_though_a_colleague_signed_it() {
    let by_a_colleague = |stage: &mut Stage| {
        let (ann, who) = (stage.create().by, bar(stage, Removed::AndLost, lost));
        let other = stage.readings().find(|(it, _)| *it != ann && *it != who).unwrap().0.to_owned();
        let is_it = |it: &&mut Entry| matches!(&it.event, Event::Signed(Request::Revoke(_), _));
        stage.0.iter_mut().rfind(is_it).unwrap().peer = other;
    };
    assert!(!broken_before_the_repeat(by_a_colleague).contains(&Promise::Convergence));
}

#[test]
fn work_that_is_withheld_for_someone_who_is_out_anyway_is_caught() {
    let by_an_operation = |stage: &mut Stage| {
        let who = bar(stage, Removed::ForGood, lost);
        stage
            .readings()
            .for_each(|(_, it)| _ = it.access.members.insert(who.clone(), Role::Editor));
    };
    let by_a_notice = |stage: &mut Stage| {
        let who = bar(stage, Removed::AndLost, lost);
        stage.readings().for_each(|(_, it)| _ = it.access.members.remove(&who));
    };
    assert!(broken_before_the_repeat(by_an_operation).contains(&Promise::Convergence));
    assert!(broken_before_the_repeat(by_a_notice).contains(&Promise::Convergence));
}

#[test]
fn a_second_calm_gives_no_more_time_to_tell_to_accept_work_or_to_agree_on_marks() {
    let broken = broken_before_the_repeat(|stage| {
        let colleague = Person { key: stage.create().by };
        let mut seen = HashSet::new();
        for (peer, reading) in stage.readings().rev().filter(|it| seen.insert(it.0.to_owned())) {
            let (person, stuck) = (colleague.clone(), Some("no room".into()));
            reading.status.peers.push(Partner { person, state: String::new(), stuck });
            reading.status.alerts.retain(|it| it.concern != "removed");
            // A reading that is not still has its marks compared only at the end of a calm.
            reading.status.operations = 0;
            reading.collisions.push(Collision { id: peer.into(), at: 0 });
        }
    });
    let promises = [Promise::Blameless, Promise::Told, Promise::Collisions];
    assert!(promises.iter().all(|it| broken.contains(it)), "{broken:?}");
}

#[test]
fn work_may_be_withheld_only_after_a_removal_and_a_harm_and_until_the_repeat() {
    let last = |is_it: fn(&Event) -> bool| {
        let first_calm = WITH_RARE_STEPS.iter().take_while(|it| !matches!(it.event, Event::Healed));
        first_calm.filter(|it| is_it(&it.event)).last().unwrap().to
    };
    let removal = last(|it| matches!(it, Event::Signed(Request::Revoke(_), _)));
    let harm = last(|it| matches!(it, Event::Fault(Fault::LostLog)));
    assert!(diverges_without(|it| it.to == removal));
    assert!(diverges_without(|it| it.to == harm));
    let repeat = healed(&WITH_RARE_STEPS);
    assert!(diverges_without(
        |it| (repeat..repeat + 11 * SECOND).contains(&it.to) && matches!(it.event, Event::Read(_))
    ));
}

#[test]
fn nobody_may_wait_eleven_seconds_for_the_rest_while_some_work_is_withheld() {
    let record = &*WITH_RARE_STEPS;
    let calm = record.iter().find(|it| matches!(it.event, Event::Healed)).unwrap().to;
    let typists = record.iter().filter_map(|it| match it.event {
        Event::Signed(Request::Insert(_, 'a' | 'b'), _) => Some(&it.peer),
        _ => None,
    });
    let is_early_reading = |it: &Entry| {
        (calm..calm + 11 * SECOND).contains(&it.to) && matches!(it.event, Event::Read(_))
    };
    let is_caught = |who: &String| diverges_without(|it| it.peer == *who && is_early_reading(it));
    assert_eq!(Vec::from_iter(typists.map(is_caught)), [true, true]);
}

#[test]
fn a_member_that_takes_eleven_seconds_is_caught() {
    let delay = |stage: &mut Stage| {
        let (peer, deadline) = (stage.last().0, healed(&stage.0) + 11 * SECOND);
        stage.0.retain(|it| {
            it.peer != peer || !matches!(it.event, Event::Read(_)) || it.to > deadline
        });
    };
    assert!(breaches(Promise::Convergence, delay) > 0);
}

#[test]
fn a_charter_that_is_wrongly_in_force_is_caught() {
    assert!(breaches(Promise::Trustees, |it| it.reread(|it| it.charter = "f".repeat(64))) > 0);
}

/// Ann is finally removed, and then signs an edit, which the next reading takes as it is told to.
fn strike_back(stage: &mut Stage, change: fn(&mut Reading)) {
    let (grant, revocation) = stage.hire_and_fire("ann");
    let edit = stage.invent("c", "ann", &grant, Act::Edit);
    stage.reread(|reading| {
        reading.roster.removed.insert("ann".into(), Removal::Final);
        reading.log.extend([&grant, &revocation].map(|id| short(id).to_owned()));
        reading.status.operations = reading.log.len();
    });
    stage.reread(|reading| {
        reading.log.push(short(&edit).to_owned());
        reading.excluded.push(short(&edit).to_owned());
        reading.status.operations += 1;
        change(reading);
    });
}

#[test]
fn any_effect_of_what_a_finally_removed_person_signs_is_caught() {
    let effects: [fn(&mut Reading); 4] = [
        |reading| drop(reading.excluded.pop()),
        |reading| reading.excluded.push(reading.log[0].clone()),
        |reading| _ = reading.roster.removed.insert("ann".into(), Removal::Contestable),
        |reading| _ = reading.roster.members.insert("puppet".into(), Role::Admin),
    ];
    for effect in effects {
        assert!(breaches(Promise::Finality, |it| strike_back(it, effect)) > 0);
    }
    assert_eq!(breaches(Promise::Finality, |it| strike_back(it, |_| ())), 0);
}

/// One of two members lacks a grant that the other has. A sync is then said to be done.
/// Word has come of the removal of whoever is not `welcome`.
fn sync_in_vain(stage: &mut Stage, asker: &str, answer: Event, welcome: &[&str]) {
    let (grant, _) = stage.hire_and_fire("dee");
    let show_both = |stage: &mut Stage| {
        for (peer, log) in [("ann", &[&grant][..]), ("bob", &[])] {
            stage.show(peer, log);
            let (_, reading) = stage.readings().next_back().unwrap();
            reading.roster.members.extend(["ann", "bob"].map(|it| (it.into(), Role::Editor)));
            reading.access.members.extend(welcome.iter().map(|&it| (it.into(), Role::Editor)));
        }
    };
    show_both(stage);
    stage.add(asker, answer);
    show_both(stage);
}

#[test]
fn a_sync_that_is_called_done_while_either_side_lacks_counted_work_is_caught() {
    for (asker, other) in [("ann", "bob"), ("bob", "ann")] {
        let done = Event::Synced(other.into());
        assert!(breaches(Promise::Synced, |it| sync_in_vain(it, asker, done, &["ann", "bob"])) > 0);
    }
}

#[test]
fn such_a_sync_is_excused_only_by_word_of_a_removal_together_with_a_caveat() {
    let is_caught = |answer: fn(String) -> Event, welcome| {
        breaches(Promise::Synced, |it| sync_in_vain(it, "bob", answer("ann".into()), welcome)) > 0
    };
    assert!(is_caught(Event::Synced, &["ann"]));
    assert!(is_caught(Event::SyncedWithCaveat, &["ann", "bob"]));
    assert!(!is_caught(Event::SyncedWithCaveat, &["ann"]));
}

#[test]
fn an_honest_person_who_is_accused_or_turned_away_is_caught() {
    let accuse = |stage: &mut Stage| {
        let peer = stage.last().0;
        stage.reread(|reading| reading.status.alerts.push(alert("heavy_writer", &peer)));
    };
    let offer_to_remove = |stage: &mut Stage| {
        let remedy = serde_json::json!({"revoke": {"who": stage.last().0}});
        stage.reread(|it| it.status.alerts.push(Alert { remedy, ..alert("heavy_writer", "mal") }));
    };
    let turn_away = |stage: &mut Stage| {
        let (person, stuck) = (Person { key: stage.last().0 }, Some("no room".into()));
        stage.reread(|it| it.status.peers.push(Partner { person, state: String::new(), stuck }));
    };
    assert!(breaches(Promise::Blameless, accuse) > 0);
    assert!(breaches(Promise::Blameless, offer_to_remove) > 0);
    assert!(breaches(Promise::Blameless, turn_away) > 0);
}

/// A peer's file is scratched, and its next log is one short.
fn lose_to_a_scratch(stage: &mut Stage, damage: Option<Damage>) {
    let peer = stage.last().0;
    stage.add(&peer, Event::Fault(Fault::Scratch));
    stage.reread(|reading| {
        reading.log.pop();
        reading.status.damage = damage;
    });
}

#[test]
fn damage_that_is_hushed_up_or_invented_is_caught() {
    let report = || Some(Damage { message: "something is lost".into(), barred: Vec::new() });
    let invent = |stage: &mut Stage| {
        stage.show("ann", &[]);
        stage.readings().next_back().unwrap().1.status.damage = report();
    };
    assert!(breaches(Promise::Damage, |it| lose_to_a_scratch(it, None)) > 0);
    assert!(breaches(Promise::Damage, invent) > 0);
    assert_eq!(breaches(Promise::Damage, |it| lose_to_a_scratch(it, report())), 0);
}

#[test]
fn a_sentence_that_only_one_peer_marks_is_caught() {
    let mark = |it: &mut Reading| it.collisions.push(Collision { id: "f".into(), at: 0 });
    assert!(breaches(Promise::Collisions, |it| it.reread(mark)) > 0);

    let with_other_operations = |reading: &mut Reading| {
        mark(reading);
        reading.log.pop();
    };
    assert!(breaches(Promise::Collisions, |it| it.reread(with_other_operations)) > 0);
}

/// Two readings of a member have Dee in the access roster alone.
fn let_in_on_notice(stage: &mut Stage, alerted_about: &str) {
    let peer = stage.last().0;
    for _ in 0..2 {
        stage.reread(|reading| {
            reading.access = reading.roster.clone();
            reading.access.members.extend([&peer, "dee"].map(|it| (it.into(), Role::Editor)));
            reading.status.alerts = vec![alert("served_on_notice", alerted_about)];
        });
    }
}

#[test]
fn rosters_that_differ_without_an_alert_are_caught() {
    assert!(breaches(Promise::Access, |it| let_in_on_notice(it, "eve")) > 0);
    assert_eq!(breaches(Promise::Access, |it| let_in_on_notice(it, "dee")), 0);
}

/// One member signs an edit, and has this much `unposted`. Another starts, and shows it so much later.
fn work_in_shifts(stage: &mut Stage, unposted: usize, collected_after: Option<u64>) {
    let (author, mut reading) = (stage.last().0, stage.last().1.clone());
    let is_colleague = |peer: &str| peer != author && reading.roster.members.contains_key(peer);
    let colleague = stage.readings().find(|it| is_colleague(it.0)).unwrap().0.to_owned();
    stage.add(&author, Event::Shifts);
    let edit = stage.invent("c", &author, &stage.create().id, Act::Edit);
    stage.add(&author, Event::Signed(Request::Delete(0), edit.clone()));
    reading.log.push(short(&edit).to_owned());
    reading.status.hubs = vec![Hub { unposted: Some(unposted), ..Hub::default() }];
    stage.add(&author, Event::Read(reading.clone()));
    stage.add(&colleague, Event::Started);
    if collected_after.is_none() {
        reading.log.pop();
    }
    stage.add(&colleague, Event::Read(reading));
    stage.0.last_mut().unwrap().to += collected_after.unwrap_or(0);
}

#[test]
fn work_that_is_not_left_at_the_hub_or_not_collected_in_time_is_caught() {
    assert_eq!(breaches(Promise::Mailbox, |it| work_in_shifts(it, 0, Some(9 * SECOND))), 0);
    assert!(breaches(Promise::Mailbox, |it| work_in_shifts(it, 0, Some(11 * SECOND))) > 0);
    assert!(breaches(Promise::Mailbox, |it| work_in_shifts(it, 0, None)) > 0);
    assert!(breaches(Promise::Mailbox, |it| work_in_shifts(it, 1, Some(0))) > 0);
}

/// A member attaches a file, by an edit that nobody lists. Returns who.
fn attach(stage: &mut Stage) -> String {
    let peer = stage.last().0;
    let request = Request::Attach(File { name: "deed".into(), size: 1, hash: "true".into() });
    stage.add(&peer, Event::Asked(request.clone()));
    stage.add(&peer, Event::Signed(request, "f".repeat(64)));
    peer
}

fn opened(hash: Result<&str, &str>) -> Event {
    Event::Opened("deed".into(), hash.map(String::from).map_err(String::from))
}

#[test]
fn a_file_that_is_altered_or_lost_is_caught() {
    let after = |fault, event| {
        breaches(Promise::Exhibits, |stage| {
            let peer = attach(stage);
            stage.add(&peer, Event::Fault(fault));
            stage.add(&peer, event);
        })
    };
    assert_eq!(after(Fault::PowerCut, opened(Ok("true"))), 0);
    assert_eq!(after(Fault::FlippedBytes, opened(Err("damaged"))), 0);
    assert!(after(Fault::FlippedBytes, opened(Ok("false"))) > 0);
    assert!(after(Fault::PowerCut, opened(Err("damaged"))) > 0);
}

#[test]
fn a_file_that_is_listed_as_gone_or_is_listed_uncounted_is_caught() {
    let list = |is_in_inventory: bool, here| {
        breaches(Promise::Exhibits, |stage| {
            stage.0.retain(|it| is_in_inventory || !matches!(it.event, Event::Inventory));
            let peer = attach(stage);
            stage.add(&peer, Event::Exhibits(vec![Exhibit { name: "deed".into(), here }]));
        })
    };
    assert!(list(false, false) > list(false, true));
    assert!(list(true, true) > 0);
}

#[test]
fn a_file_that_is_denied_to_a_member_or_given_to_the_removed_is_caught() {
    let fetch = |is_member: bool, unfinished: &str, outcome: Result<(), String>| {
        breaches(Promise::Exhibits, |stage| {
            let (holder, members) = (attach(stage), stage.last().1.roster.members.clone());
            stage.add(&holder, opened(Ok("true")));
            let is_asker = |it: &&str| *it != holder && members.contains_key(*it) == is_member;
            let asker = stage.readings().map(|it| it.0).find(is_asker).unwrap().to_owned();
            stage.add(&asker, Event::Unfinished(unfinished.into()));
            stage.add(&asker, Event::Fetched("deed".into(), outcome));
        })
    };
    let refusal = || Err("nobody has it".to_owned());
    assert_eq!([fetch(true, "other", Ok(())), fetch(false, "other", refusal())], [0, 0]);
    assert!(fetch(true, "other", refusal()) > 0 && fetch(false, "other", Ok(())) > 0);
    // Someone removed who had every byte already was given nothing.
    assert!(fetch(false, "deed", Ok(())) == 0 && fetch(true, "deed", refusal()) > 0);
}

#[test]
fn a_file_that_is_given_on_a_notice_which_nobody_signed_or_which_is_outdated_is_caught() {
    let fetch = |signed_at: Option<u64>| {
        breaches(Promise::Exhibits, |stage| {
            let (holder, members) = (attach(stage), stage.last().1.roster.members.clone());
            let removed = stage.last().1.roster.removed.clone();
            let mut peers = stage.readings().map(|it| it.0.to_owned());
            let asker = peers.find(|it| removed.contains_key(it) && !members.contains_key(it));
            let asker = asker.unwrap();
            drop(peers);
            for (_, reading) in stage.readings() {
                reading.access.members.insert(asker.clone(), Role::Editor);
                reading.status.alerts.push(alert("served_on_notice", &asker));
            }
            if let Some(at) = signed_at {
                let grant = Request::Grant(asker.clone(), Role::Editor);
                let event = Event::Signed(grant, "f".repeat(64));
                stage.0.insert(0, Entry { from: at, to: at, peer: stage.create().by, event });
            }
            // Only this fetch is judged, and not those that were refused before the lie.
            stage.0.retain(|it| !matches!(it.event, Event::Fetched(..)));
            stage.add(&holder, opened(Ok("true")));
            stage.add(&asker, Event::Fetched("deed".into(), Ok(())));
        })
    };
    let (after_the_removal, before_it) = (healed(&BRIEF), BRIEF[0].to);
    assert_eq!([Some(after_the_removal), Some(before_it), None].map(fetch), [0, 1, 1]);
}

/// Whether it is a breach that someone is given a file on a notice, as Ann's alert says. `story` has the
/// `create` and the founders, most senior first, and returns who that is and the operations that survive.
fn is_wrongly_served(
    story: impl FnOnce(&mut Stage, &str, [&str; 3]) -> (String, Vec<String>),
) -> bool {
    let lie = |stage: &mut Stage| {
        let create = stage.create();
        let Act::Create(founding) = &create.act else { panic!("the log begins with {create:?}") };
        let (asker, held) = story(stage, &create.id, [0, 1, 2].map(|it| &*founding.admins[it]));
        let file = File { name: "deed".into(), size: 1, hash: "true".into() };
        stage.add(&create.by, Event::Asked(Request::Attach(file)));
        stage.show(&create.by, &Vec::from_iter(&held));
        let (_, reading) = stage.readings().next_back().unwrap();
        reading.access.members.insert(asker.clone(), Role::Editor);
        reading.status.alerts.push(alert("served_on_notice", &asker));
        stage.add(&create.by, Event::Inventory);
        stage.add(&create.by, opened(Ok("true")));
        stage.add(&asker, Event::Fetched("deed".into(), Ok(())));
        stage.leave_only_inventions();
    };
    breaches(Promise::Exhibits, lie) > 0
}

fn revoke(who: &str) -> Act {
    Act::Revoke { who: who.into(), keep: Vec::new() }
}

#[test]
fn a_file_that_is_given_on_the_notice_of_a_contest_or_grant_that_would_have_lost_is_caught() {
    let after_a_contest_against = |remover: usize| {
        is_wrongly_served(|stage, create, founders @ [_, bob, _]| {
            let removal = stage.invent("a", founders[remover], create, revoke(bob));
            stage.add(bob, lost(Request::Contest));
            (bob.into(), vec![removal])
        })
    };
    assert_eq!([0, 2].map(after_a_contest_against), [true, false]);
    let after_a_grant_by = |author: usize, has_seen_the_removal: bool| {
        is_wrongly_served(|stage, _, founders @ [ann, _, cat]| {
            let (hiring, removal) = stage.hire_and_fire("dee");
            let ousting = stage.invent("c", ann, &hiring, revoke(cat));
            let after = if has_seen_the_removal { &removal } else { &hiring };
            stage.invent("f", founders[author], after, Act::grant("dee", Role::Editor));
            stage.add(founders[author], lost(Request::Grant("dee".into(), Role::Editor)));
            ("dee".into(), vec![hiring, removal, ousting])
        })
    };
    assert!(!after_a_grant_by(1, true));
    assert!(after_a_grant_by(1, false) && after_a_grant_by(2, true));
}

/// Bob appoints Dee, who lets Eve in. Cat has removed Bob meanwhile. Returns those three operations.
fn appoint_in_vain(stage: &mut Stage, create: &str, [_, bob, cat]: [&str; 3]) -> Vec<String> {
    let appointment = stage.invent("a", bob, create, Act::grant("dee", Role::Admin));
    let grant = stage.invent("b", "dee", &appointment, Act::grant("eve", Role::Editor));
    vec![appointment, grant, stage.invent("c", cat, create, revoke(bob))]
}

#[test]
fn a_grant_that_has_fallen_excuses_a_fetch_only_if_the_lost_operation_would_make_it_a_seat() {
    let is_wrong_for = |who: &str, request: fn(&str) -> Request, is_then_removed: bool| {
        is_wrongly_served(|stage, create, founders @ [ann, bob, _]| {
            let mut held = appoint_in_vain(stage, create, founders);
            let request = request(bob);
            stage.add(if request == Request::Contest { bob } else { ann }, lost(request));
            if is_then_removed {
                held.push(stage.invent("d", ann, &held[1], revoke(who)));
            }
            (who.into(), held)
        })
    };
    for who in ["dee", "eve"] {
        assert!(!is_wrong_for(who, |_| Request::Contest, false));
        assert!(is_wrong_for(who, |_| Request::Contest, true));
        // A later grant to Bob is a new start, and brings back nothing.
        assert!(is_wrong_for(who, |bob| Request::Grant(bob.into(), Role::Admin), false));
    }
}

/// The drill's first link is made out to be to a colleague's address, and its author to have been
/// asked for a choice. `rest` adds what came of that, given the author and the link's id.
fn borrow_an_address(stage: &mut Stage, rest: impl FnOnce(&mut Stage, &str, String)) {
    stage.0.retain(|it| !matches!(it.event, Event::Unanswered(_)));
    let mut signed = stage.0.iter().filter_map(|entry| match &entry.event {
        Event::Signed(Request::Link(..), id) => Some((entry.peer.clone(), id.clone())),
        _ => None,
    });
    let (author, id) = signed.next().unwrap();
    let colleague = stage.readings().map(|it| it.0).find(|it| *it != author).unwrap().to_owned();
    for entry in stage.0.iter_mut().filter(|it| it.peer == author) {
        if matches!(entry.event, Event::Asked(Request::Link(..))) {
            entry.peer.clone_from(&colleague);
        }
    }
    stage.add(&author, Event::Asked(Request::Choose("rivals".into())));
    rest(stage, &author, id);
}

#[test]
fn a_link_to_a_colleagues_address_that_was_never_on_those_words_is_caught() {
    let answer = |stage: &mut Stage, author: &str, id| {
        stage.add(author, Event::Signed(Request::Choose("rivals".into()), id));
    };
    assert!(breaches(Promise::Authentic, |it| borrow_an_address(it, answer)) > 0);
}

#[test]
fn a_link_to_a_rivals_address_that_answers_no_choice_is_caught() {
    let breaches_if_it_was = |instead: fn(Request) -> Option<Event>| {
        let mut record = WITH_RARE_STEPS.to_vec();
        let is_choice = |it: &Entry| matches!(it.event, Event::Signed(Request::Choose(_), _));
        let choice = record.remove(record.iter().rposition(is_choice).unwrap());
        let Event::Signed(request, _) = choice.event else { unreachable!() };
        record.extend(instead(request).map(|event| Entry { event, ..choice }));
        checker::check(&record).unwrap().promises[&Promise::Authentic].breaches
    };
    let attaching = |_| {
        let file = File { name: "deed".into(), size: 1, hash: "true".into() };
        Some(Event::Unanswered(Request::Attach(file)))
    };
    assert_eq!(breaches_if_it_was(|it| Some(Event::Unanswered(it))), 0);
    assert_eq!([breaches_if_it_was(attaching), breaches_if_it_was(|_| None)], [1, 1]);
}

#[test]
fn an_unexplained_edit_that_answers_no_attaching_is_caught() {
    let unexplained = |stage: &mut Stage| {
        stage.0.retain(|it| !matches!(it.event, Event::Unanswered(_)));
        let (peer, create) = (stage.last().0, stage.create().id);
        stage.invent("c", &peer, &create, Act::Edit);
    };
    assert!(breaches(Promise::Authentic, unexplained) > 0);
}

/// Runs the program on what is left of the real record, and returns its complaint.
fn complaint_about(is_left: impl Fn(&Entry) -> bool) -> String {
    let record = tempfile::NamedTempFile::new().unwrap();
    let lines = BRIEF.iter().filter(|it| is_left(it)).map(|it| serde_json::to_string(it).unwrap());
    std::fs::write(&record, String::from_iter(lines.map(|line| line + "\n"))).unwrap();
    let mut audit = Command::new(env!("CARGO_BIN_EXE_tideline-audit"));
    let output = audit.arg("check").arg(record.path()).output().unwrap();
    assert!(String::from_utf8(output.stdout).unwrap().contains(r#""broken":[]"#));
    assert!(!output.status.success());
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn a_run_without_a_crash_does_not_pass_for_keeping_what_was_saved() {
    let is_crash = |it: &Entry| matches!(it.event, Event::Fault(Fault::Kill | Fault::PowerCut));
    assert!(complaint_about(|entry| !is_crash(entry)).contains("Saved"));
}

#[test]
fn a_run_that_ends_with_one_honest_member_does_not_pass_for_converging() {
    let survivor = Stage(BRIEF.clone()).last().0;
    let is_left = |it: &Entry| it.peer == survivor || !matches!(it.event, Event::Started);
    assert!(complaint_about(is_left).contains("Convergence"));
}
