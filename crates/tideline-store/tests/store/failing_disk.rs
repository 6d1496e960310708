//! A real process meets a disk whose reads, writes or syncs fail.

use std::{
    fs,
    path::{Path, PathBuf},
};

use tempfile::{TempDir, tempdir};
use tideline_disk_faults::Disk;

use crate::fixture::*;

fn saved() -> Vec<Sample> {
    (0..3).map(|seed| Sample::new(seed, 100_032)).collect()
}

/// A home whose log holds [`saved`].
fn home_on_a_disk() -> (TempDir, PathBuf, Disk) {
    let root = tempdir().unwrap();
    let home = root.path().join("home");
    append(&mut open_log(&home), &saved());
    let disk = Disk::new(&home, &root.path().join("control")).unwrap();
    (root, home, disk)
}

/// Has a twin save one block, try another after `fault`, and be killed. Returns what it was told, and
/// whether the second block is there afterwards.
fn write_under(fault: fn(&Disk, &Path)) -> (String, bool) {
    let (first, second) = (Sample::keystroke(8), Sample::keystroke(9));
    if let Some(home) = twin_home() {
        let mut log = open_log(&home);
        append(&mut log, &[first]);
        eprintln!("ready");
        await_signal();
        eprintln!(
            "{}",
            log.append(&[second.block()]).map_or_else(|it| it.to_string(), |_| "saved".into())
        );
        loop {
            std::thread::park();
        }
    }
    let (_root, home, disk) = home_on_a_disk();
    let mut twin = Twin::start(&home, |command| disk.attach(command));
    assert_eq!(twin.next_report(), "ready");
    fault(&disk, &home);
    twin.signal();
    let answer = twin.next_report();
    twin.kill();
    let samples = load_undamaged(&mut open_log(&home));
    assert!(samples.starts_with(&[saved(), vec![first]].concat()));
    (answer, samples.contains(&second))
}

#[test]
fn a_write_whose_sync_failed_does_not_appear_after_a_crash() {
    let (answer, is_there) =
        write_under(|disk, home| disk.fail_next_sync(&wal_path(home)).unwrap());
    assert!(answer.starts_with("cannot use") && !is_there, "{answer}");
}

#[test]
fn a_failed_write_that_cannot_be_wiped_says_that_it_may_yet_appear() {
    let (answer, _) = write_under(|disk, home| disk.fail_syncs(&wal_path(home)).unwrap());
    assert!(answer.contains("may yet appear"), "{answer}");
}

#[test]
fn a_write_is_saved_though_its_mark_cannot_be_raised() {
    let outcome = write_under(|disk, home| disk.fail_writes(&mark_path(home)).unwrap());
    assert_eq!(outcome, ("saved".into(), true));
}

/// If this is a twin, it reports how many blocks it can load, or why it can load none.
fn is_loading_twin() -> bool {
    let Some(home) = twin_home() else { return false };
    let mut count = 0;
    let loaded = lock(&home).log(&DOSSIER).and_then(|mut log| log.load(|_, _| count += 1));
    eprintln!("{}", loaded.map_or_else(|error| error.to_string(), |_| count.to_string()));
    true
}

#[test]
fn a_bad_sector_costs_only_its_block_and_only_until_it_can_be_read_again() {
    if is_loading_twin() {
        return;
    }
    let (_root, home, disk) = home_on_a_disk();
    disk.fail_reads(&log_path(&home), 204_800..205_312).unwrap();
    for _ in 0..2 {
        let mut twin = Twin::start(&home, |command| disk.attach(command));
        assert_eq!(twin.next_report(), "2");
    }
    for _ in 0..2 {
        let samples = load(&mut open_log(&home)).samples;
        assert_eq!(samples, [0, 2, 1].map(|nth| saved()[nth].clone()));
    }
}

#[test]
fn a_log_of_which_little_or_nothing_can_be_read_is_left_alone() {
    if is_loading_twin() {
        return;
    }
    for readable_bytes in [0, 100_000] {
        let (_root, home, disk) = home_on_a_disk();
        let before = fs::read(log_path(&home)).unwrap();
        disk.fail_reads(&log_path(&home), readable_bytes..u64::MAX).unwrap();
        let answer = Twin::start(&home, |command| disk.attach(command)).next_report();
        assert!(answer.starts_with("cannot use"), "{answer}");
        assert!(fs::read(log_path(&home)).unwrap() == before);
        assert_eq!(load_undamaged(&mut open_log(&home)), saved());
    }
}
