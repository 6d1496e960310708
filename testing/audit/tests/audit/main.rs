//! Real peers must keep every promise in a drill and in storms. The drill's record, once doctored, must not.
#![cfg(target_os = "linux")]
#![allow(clippy::unwrap_used, reason = "a test's helpers may panic as the test may")]

mod doctored;
mod theft;

use std::{fs, path::Path, sync::LazyLock};

use tideline_audit::{
    checker::{self, Promise, Report},
    record::{self, Entry, Event},
    recorder::{
        Recorder,
        storm::{self, Settings},
    },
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

static RECORD: LazyLock<Vec<Entry>> =
    LazyLock::new(|| record("drill", 1, Settings { drill: true, hubs: 2, ..SMALL }));

static WITH_RARE_STEPS: LazyLock<Vec<Entry>> = LazyLock::new(|| {
    record("rare-steps", 1, Settings { drill: true, has_rare_steps: true, ..SMALL })
});

fn record(name: &str, seed: u64, settings: Settings) -> Vec<Entry> {
    record_by(storm::run, name, seed, settings)
}

/// The record stays until the next run, so that a failure can be looked into.
fn record_by(recorder: Recorder, name: &str, seed: u64, settings: Settings) -> Vec<Entry> {
    let directory = tempfile::tempdir().unwrap();
    let path = Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("audit-{name}.jsonl"));
    fs::write(&path, []).unwrap();
    recorder(settings, seed, directory.path(), &path).unwrap();
    record::load(&[path]).unwrap()
}

fn assert_kept(record: &[Entry], kinds_of_event: &[&str]) -> Report {
    let report = checker::check(record).unwrap();
    assert!(
        report.broken().is_empty(),
        "{}\n{report:?}",
        checker::diagnose(record, &report).unwrap()
    );
    for &kind in kinds_of_event {
        assert!(report.events.contains_key(kind), "the run had no {kind}: {report:#?}");
    }
    report
}

#[test]
fn a_drill_puts_every_promise_to_the_test_and_each_is_kept() {
    let kinds = ["cut", "link", "choose", "contest", "confirm", "start with a snapshot"];
    let report = assert_kept(&RECORD, &kinds);
    assert_eq!(report.untested(), [], "{report:#?}");
}

#[test]
fn work_that_is_withheld_for_a_lost_removal_arrives_once_that_is_repeated() {
    assert!(WITH_RARE_STEPS.iter().any(|it| matches!(it.event, Event::Repeating)));
    assert_kept(&WITH_RARE_STEPS, &[]);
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
        let untested = assert_kept(&record("storm", seed, SMALL), &IN_A_STORM).untested();
        eprintln!("a storm left untested: {untested:?}");
        untested.iter().all(|it| NOT_WAITED_FOR.contains(it))
    };
    assert!((1..=MOST_STORMS).any(is_telling), "no storm tested every promise that is waited for");
}

#[test]
fn every_promise_is_kept_through_faults_and_attacks_with_a_hub() {
    assert_kept(&record("storm-with-a-hub", 1, Settings { hubs: 1, ..SMALL }), &IN_A_STORM);
}
