//! Real peers must keep every promise in a drill and in storms. The drill's record, once doctored, must not.
#![cfg(target_os = "linux")]
#![allow(clippy::unwrap_used, reason = "a test's helpers may panic as the test may")]

mod doctored;
mod run;
mod theft;

use std::sync::LazyLock;

use run::Run;
use tideline_audit::{
    checker::Promise,
    record::{Entry, Event},
    recorder::storm::Settings,
};

const SMALL: Settings = Settings {
    peers: 7,
    seconds: 20,
    per_minute: 2000,
    lying_disks: false,
    drill: false,
    has_rare_steps: false,
    hubs: 0,
    has_leaver: false,
    has_snapshots: false,
};

static DRILL: LazyLock<Run> =
    LazyLock::new(|| Run::of("drill", 1, Settings { drill: true, hubs: 2, ..SMALL }));
static RECORD: LazyLock<&[Entry]> = LazyLock::new(|| &DRILL.record);

static RARE_DRILL: LazyLock<Run> = LazyLock::new(|| {
    Run::of("rare-steps", 1, Settings { drill: true, has_rare_steps: true, ..SMALL })
});
static WITH_RARE_STEPS: LazyLock<&[Entry]> = LazyLock::new(|| &RARE_DRILL.record);

#[test]
fn a_drill_puts_every_promise_to_the_test_and_each_is_kept() {
    let kinds = ["cut", "link", "choose", "contest", "confirm", "start with a snapshot"];
    let report = DRILL.assert_kept(&kinds);
    assert_eq!(report.untested(), [], "see {}: {report:#?}", *DRILL);
    DRILL.discard();
}

#[test]
fn work_that_is_withheld_for_a_lost_removal_arrives_once_that_is_repeated() {
    let is_repeated = WITH_RARE_STEPS.iter().any(|it| matches!(it.event, Event::Repeating));
    assert!(is_repeated, "no removal was repeated: see {}", *RARE_DRILL);
    RARE_DRILL.assert_kept(&[]);
    RARE_DRILL.discard();
}

const IN_A_STORM: [&str; 7] =
    ["insert", "delete", "attach", "revoke", "power_cut", "partition", "still reading"];

/// The scheduler decides what comes of a storm, so one may leave a promise untested.
const MOST_STORMS: u64 = 8;

/// Few short storms test all of these as well. Each storm is held to them, but only the drill and
/// `make audit` insist on their being tested.
const NOT_WAITED_FOR: [Promise; 12] = [
    Promise::Trustees,
    Promise::Finality,
    Promise::Synced,
    Promise::Blameless,
    Promise::Damage,
    Promise::Mailbox,
    Promise::Collisions,
    Promise::Access,
    Promise::Exhibits,
    Promise::Proof,
    Promise::Folders,
    Promise::Gaps,
];

/// Storms go on until one has put every other promise to the test. A breach in any of them fails.
#[test]
fn every_promise_is_kept_through_faults_and_attacks() {
    let is_telling = |seed| {
        let run = Run::of("storm", seed, SMALL);
        let untested = run.assert_kept(&IN_A_STORM).untested();
        run.discard();
        eprintln!("a storm left untested: {untested:?}");
        untested.iter().all(|it| NOT_WAITED_FOR.contains(it))
    };
    assert!((1..=MOST_STORMS).any(is_telling), "no storm tested every promise that is waited for");
}

#[test]
fn every_promise_is_kept_through_faults_and_attacks_with_a_hub() {
    let run = Run::of("storm-with-a-hub", 1, Settings { hubs: 1, ..SMALL });
    run.assert_kept(&IN_A_STORM);
    run.discard();
}
