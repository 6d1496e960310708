//! A real process writes as fast as it can, and is killed or loses power at random moments.

use std::{path::Path, thread, time::Duration};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::tempdir;
use tideline_disk_faults::{Disk, copy_home};
use tideline_store::{Home, Record, record};

use crate::fixture::*;

const LIVES: usize = 12;

/// Edit number `number`. Every tenth is large, so that checkpoints are cut too.
fn edit(number: u64) -> Sample {
    Sample::new(number, if number % 10 == 9 { 150_032 } else { 232 })
}

/// Appends edits in pairs, compacts them, and reports each time how many are saved.
fn write_for_ever(home: &Path) -> ! {
    let mut log = open_log(home);
    let mut saved = count_edits(&load(&mut log).samples);
    loop {
        // What was loaded is acknowledged too, for a node would send it to its peers.
        eprintln!("{saved}");
        let pair = [edit(saved), edit(saved + 1)];
        let first = append(&mut log, &pair);
        saved += 2;
        eprintln!("{saved}");
        if saved.is_multiple_of(6) {
            log.replace(first..=first + 1, Sample::joining(&pair).block()).unwrap();
        }
    }
}

/// Checks that `samples` are edits 0, 1, 2 and so on, however compacted, and counts them.
fn count_edits(samples: &[Sample]) -> u64 {
    let mut count = 0;
    for sample in samples {
        let next = count + if *sample == edit(count) { 1 } else { 2 };
        assert_eq!(*sample, Sample::joining(&(count..next).map(edit).collect::<Vec<_>>()));
        count = next;
    }
    count
}

/// Crashes the writer again and again on one home, and says whether anything acknowledged was lost.
fn loses_an_edit(seed: u64, ignores_syncs: bool) -> bool {
    if let Some(home) = twin_home() {
        write_for_ever(&home);
    }
    let root = tempdir().unwrap();
    let [home, control, copy] = ["home", "control", "copy"].map(|name| root.path().join(name));
    let disk = Disk::new(&home, &control).unwrap();
    if ignores_syncs {
        disk.ignore_syncs().unwrap();
    }
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    (0..LIVES).any(|_| {
        let mut writer = Twin::start(&home, |command| disk.attach(command));
        let first = writer.next_report();
        thread::sleep(Duration::from_micros(1 << random.random_range(6..16)));
        writer.kill();
        let last = writer.reports.by_ref().map(Result::unwrap).last().unwrap_or(first);
        let acknowledged: u64 = last.parse().unwrap();
        if random.random_bool(0.6) {
            disk.cut_power().unwrap();
        }
        // Opening the home itself would tidy it, and spare the next writer the crash's remains.
        copy_home(&home, &copy).unwrap();
        let held = count_edits(&load(&mut open_log(&copy)).samples);
        assert!(held.is_multiple_of(2), "half of an append was kept");
        held < acknowledged
    })
}

#[test]
fn no_acknowledged_block_is_lost_to_kills_and_power_cuts() {
    for seed in 0..10 {
        assert!(!loses_an_edit(seed, false), "seed {seed}");
    }
}

#[test]
fn the_same_crashes_lose_blocks_when_nothing_is_synced() {
    assert!(loses_an_edit(0, true));
}

#[test]
fn the_key_and_durable_records_survive_a_power_cut_and_cached_ones_need_not() {
    if let Some(home) = twin_home() {
        let home = Home::open(home).unwrap();
        home.seed_or([1; 32]).unwrap();
        home.records().put(Record::durable("durable"), b"value").unwrap();
        home.records().put(Record::cache("cached"), b"value").unwrap();
        return eprintln!("saved");
    }
    let root = tempdir().unwrap();
    let path = root.path().join("disk/home");
    let disk = Disk::new(&root.path().join("disk"), &root.path().join("control")).unwrap();
    assert_eq!(Twin::start(&path, |command| disk.attach(command)).next_report(), "saved");
    disk.cut_power().unwrap();
    let home = Home::open(path).unwrap();
    assert_eq!(home.seed().unwrap(), [1; 32]);
    assert_eq!(home.records().get(Record::durable("durable")).unwrap().unwrap(), b"value");
    assert_eq!(home.records().get(Record::durable("cached")).unwrap(), None);
}

#[test]
fn a_snapshot_that_has_taken_the_place_of_another_survives_a_power_cut() {
    let records = |home: &Path| Home::open(home).unwrap().dossier_records(&[2; 32]);
    if let Some(home) = twin_home() {
        Home::open(&home).unwrap().seed_or([1; 32]).unwrap();
        for value in [b"old", b"new"] {
            records(&home).put_large(record::SNAPSHOT, |sink| sink(value)).unwrap();
        }
        return eprintln!("saved");
    }
    let root = tempdir().unwrap();
    let path = root.path().join("disk/home");
    let disk = Disk::new(&root.path().join("disk"), &root.path().join("control")).unwrap();
    assert_eq!(Twin::start(&path, |command| disk.attach(command)).next_report(), "saved");
    disk.cut_power().unwrap();
    let snapshot = records(&path).get_large(record::SNAPSHOT).unwrap();
    assert_eq!(snapshot.and_then(|it| it.read(0..3)).as_deref(), Some(&b"new"[..]));
}

#[test]
fn a_crash_during_a_repair_loses_nothing() {
    if let Some(home) = twin_home() {
        eprintln!("starting");
        load(&mut open_log(&home));
        return await_signal();
    }
    let root = tempdir().unwrap();
    let [source, home, control] = ["source", "home", "control"].map(|name| root.path().join(name));
    let written: Vec<_> = (0..12).map(edit).collect();
    append(&mut open_log(&source), &written[..10]);
    let mut with_wal = open_log(&source);
    append(&mut with_wal, &written[10..]);
    let disk = Disk::new(&home, &control).unwrap();
    for step in 0..60 {
        disk.restore(&source).unwrap();
        overwrite(&log_path(&home), |bytes| bytes[0] ^= 1);
        let mut repairer = Twin::start(&home, |command| disk.attach(command));
        repairer.next_report();
        thread::sleep(Duration::from_micros(step * step * 4));
        repairer.kill();
        if step % 2 == 0 {
            disk.cut_power().unwrap();
        }
        assert_eq!(load(&mut open_log(&home)).samples, written, "step {step}");
    }
}
