//! A real process meets a full disk, and then gets its space back.

use std::path::Path;

use tempfile::tempdir;
use tideline_disk_faults::Disk;
use tideline_store::{Error, Log, Record};

use crate::fixture::*;

fn before() -> Vec<Sample> {
    (0..5).map(|seed| Sample::new(seed, 100_032)).collect()
}

/// Runs `while_full` in a twin, on a log that holds [`before`] and that `prepare` has seen. The log
/// that it returns, with the blocks that it holds, must then take another and survive a power cut.
fn with_full_disk(prepare: fn(&Path), while_full: fn(&Path) -> (Log, Vec<Sample>)) {
    let after = Sample::new(9, 100_032);
    if let Some(home) = twin_home() {
        let (mut log, held) = while_full(&home);
        assert!(matches!(log.append(&[after.block()]), Err(Error::DiskFull(_))));
        assert!(matches!(log.replace(0..=1, after.block()), Err(Error::DiskFull(_))));
        assert_eq!(load(&mut log).samples, held);
        eprintln!("refused");
        await_signal();
        log.append(&[after.block()]).unwrap();
        eprintln!("{:?}", [held, vec![after]].concat());
        loop {
            std::thread::park();
        }
    }
    let root = tempdir().unwrap();
    let home = root.path().join("home");
    append(&mut open_log(&home), &before());
    prepare(&home);
    let disk = Disk::new(&home, &root.path().join("control")).unwrap();
    disk.set_full(true).unwrap();
    let mut twin = Twin::start(&home, |command| disk.attach(command));
    assert_eq!(twin.next_report(), "refused");
    disk.set_full(false).unwrap();
    twin.signal();
    let expected = twin.next_report();
    twin.kill();
    disk.cut_power().unwrap();
    let Loaded { samples, damage, .. } = load(&mut open_log(&home));
    assert_eq!(format!("{samples:?}"), expected);
    assert_eq!(damage.is_some(), !samples.starts_with(&before()));
}

#[test]
fn a_log_opens_and_loads_on_a_full_disk_and_writes_when_space_returns() {
    with_full_disk(|_| (), |home| (open_log(home), before()));
}

#[test]
fn a_wal_left_by_a_crash_is_kept_on_a_full_disk() {
    let crash = |home: &Path| {
        let copy = home.with_extension("copy");
        let mut log = open_log(home);
        append(&mut log, &[Sample::new(5, 50_032)]);
        tideline_disk_faults::copy_home(home, &copy).unwrap();
        drop(log);
        tideline_disk_faults::copy_home(&copy, home).unwrap();
    };
    with_full_disk(crash, |home| {
        // Closing tries a checkpoint, for which there is no room.
        drop(open_log(home));
        (open_log(home), [before(), vec![Sample::new(5, 50_032)]].concat())
    });
}

#[test]
fn a_damaged_log_loads_on_a_full_disk_and_is_mended_when_space_returns() {
    let damage_the_last_block = |home: &Path| {
        let path = log_path(home);
        ruin(&path, path.metadata().unwrap().len() as usize - 30_000);
    };
    with_full_disk(damage_the_last_block, |home| {
        let mut log = open_log(home);
        assert!(load(&mut log).damage.is_some());
        (log, before()[..4].to_vec())
    });
}

#[test]
fn records_keep_their_values_and_no_new_dossier_is_half_made_on_a_full_disk() {
    let prepare = |home: &Path| lock(home).records().put(Record::cache("name"), b"old").unwrap();
    with_full_disk(prepare, |home| {
        let home = lock(home);
        let refusal = home.records().put(Record::durable("name"), b"new");
        assert!(matches!(refusal, Err(Error::DiskFull(_))));
        assert_eq!(home.records().get(Record::durable("name")).unwrap().unwrap(), b"old");
        let refusal = home.log(&[1; 32]).unwrap().append(&[Sample::keystroke(0).block()]);
        assert!(matches!(refusal, Err(Error::DiskFull(_))));
        assert_eq!(home.dossiers().unwrap(), [DOSSIER]);
        (home.log(&DOSSIER).unwrap(), before())
    });
}
