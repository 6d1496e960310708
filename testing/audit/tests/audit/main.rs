//! One short storm of real peers must keep every promise, and the same record, once doctored, must not.
#![cfg(target_os = "linux")]
#![allow(clippy::unwrap_used, reason = "a test's helpers may panic as the test may")]

mod doctored;

use std::sync::LazyLock;

use tideline_audit::{
    checker::{self, Promise},
    record::{self, Entry},
    recorder::storm::{self, Settings},
};

/// The scheduler decides what comes of a storm, and about one in two leaves some promise untested.
const MOST_STORMS: u64 = 8;

/// Few short storms test all of these as well. Each storm is held to them, but it is `make audit`
/// that insists on their being tested.
const NOT_WAITED_FOR: [Promise; 9] = [
    Promise::Trustees,
    Promise::Finality,
    Promise::Synced,
    Promise::Blameless,
    Promise::Damage,
    Promise::Mailbox,
    Promise::Collisions,
    Promise::Access,
    Promise::Exhibits,
];

/// The first storm that put every other promise to the test or broke one. A breach is never passed over.
static RECORD: LazyLock<Vec<Entry>> = LazyLock::new(|| {
    let is_telling = |record: &Vec<Entry>| {
        let report = checker::check(record).unwrap();
        eprintln!("a storm left untested: {:?}", report.untested());
        !report.broken().is_empty()
            || report.untested().iter().all(|it| NOT_WAITED_FOR.contains(it))
    };
    (1..=MOST_STORMS).map(record_a_storm).find(is_telling).expect("no storm tested every promise")
});

fn record_a_storm(seed: u64) -> Vec<Entry> {
    let settings =
        Settings { peers: 7, seconds: 20, per_minute: 2000, lying_disks: false, has_hub: false };
    let directory = tempfile::tempdir().unwrap();
    // It stays until the next run, so that a failure can be looked into.
    let path = std::path::Path::new(env!("CARGO_TARGET_TMPDIR")).join("audit.jsonl");
    std::fs::write(&path, []).unwrap();
    storm::run(settings, seed, directory.path(), &path).unwrap();
    record::load(&[path]).unwrap()
}

#[test]
fn every_promise_is_kept_through_faults_and_attacks() {
    let report = checker::check(&RECORD).unwrap();
    assert_eq!(report.broken(), [], "{report:#?}");
    for kind in ["insert", "delete", "attach", "revoke", "power_cut", "partition", "still reading"]
    {
        assert!(report.events.contains_key(kind), "the run had no {kind}: {report:#?}");
    }
}
