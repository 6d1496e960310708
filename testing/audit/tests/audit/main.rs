//! Real peers must keep every promise in a drill and in storms. The drill's record, once doctored, must not.
#![cfg(target_os = "linux")]
#![allow(clippy::unwrap_used, reason = "a test's helpers may panic as the test may")]

mod doctored;

use std::{fs, path::Path, sync::LazyLock};

use tideline_audit::{
    checker::{self, Report},
    record::{self, Entry},
    recorder::storm::{self, Settings},
};

const SMALL: Settings = Settings {
    peers: 7,
    seconds: 20,
    per_minute: 2000,
    lying_disks: false,
    drill: false,
    hubs: 0,
    has_snapshots: false,
};

static RECORD: LazyLock<Vec<Entry>> =
    LazyLock::new(|| record("drill", Settings { drill: true, hubs: 2, ..SMALL }));

/// The record stays until the next run, so that a failure can be looked into.
fn record(name: &str, settings: Settings) -> Vec<Entry> {
    let directory = tempfile::tempdir().unwrap();
    let path = Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("audit-{name}.jsonl"));
    fs::write(&path, []).unwrap();
    storm::run(settings, 1, directory.path(), &path).unwrap();
    record::load(&[path]).unwrap()
}

fn assert_kept(record: &[Entry], kinds_of_event: &[&str]) -> Report {
    let report = checker::check(record).unwrap();
    assert_eq!(report.broken(), [], "{report:#?}");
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

const IN_A_STORM: [&str; 7] =
    ["insert", "delete", "attach", "revoke", "power_cut", "partition", "still reading"];

#[test]
fn every_promise_is_kept_through_faults_and_attacks() {
    assert_kept(&record("storm", SMALL), &IN_A_STORM);
}

#[test]
fn every_promise_is_kept_through_faults_and_attacks_with_a_hub() {
    assert_kept(&record("storm-with-a-hub", Settings { hubs: 1, ..SMALL }), &IN_A_STORM);
}
