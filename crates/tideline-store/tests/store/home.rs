//! The key, the lock and the records.

use std::{collections::BTreeSet, fs, path::Path, thread, time::Duration};

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tempfile::tempdir;
use tideline_disk_faults::flip_bytes;
use tideline_store::{Error, Found, Home, Record, record};

use crate::fixture::*;

#[test]
#[cfg(unix)]
fn everything_in_a_home_is_private() {
    use std::os::unix::fs::PermissionsExt;

    let root = tempdir().unwrap();
    let home = lock(&root.path().join("new/home"));
    home.seed().unwrap();
    home.records().put(Record::cache("name"), b"value").unwrap();
    let mut log = home.log(&DOSSIER).unwrap();
    append(&mut log, &[Sample::keystroke(0)]);
    let mut paths = vec![home.path().to_owned()];
    while let Some(path) = paths.pop() {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "{path:?}");
        paths.extend(fs::read_dir(path).into_iter().flatten().map(|entry| entry.unwrap().path()));
    }
}

#[test]
fn processes_that_race_on_first_use_get_one_key() {
    if let Some(home) = twin_home() {
        eprintln!("ready");
        await_signal();
        let seed = Home::open(home).and_then(|home| home.seed());
        return eprintln!("{}", seed.map_or_else(|it| format!("{it:?}"), |it| format!("{it:?}")));
    }
    let root = tempdir().unwrap();
    let path = root.path().join("home");
    let mut twins: Vec<_> = (0..8).map(|_| Twin::start(&path, |command| command)).collect();
    for twin in &mut twins {
        assert_eq!(twin.next_report(), "ready");
    }
    twins.iter_mut().for_each(Twin::signal);
    let seeds: BTreeSet<_> = twins.iter_mut().map(Twin::next_report).collect();
    assert_eq!(seeds, [format!("{:?}", Home::open(path).unwrap().seed().unwrap())].into());
}

#[test]
fn a_damaged_copy_of_the_key_is_mended() {
    let root = tempdir().unwrap();
    let home = Home::open(root.path()).unwrap();
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let mut flip = |name| flip_bytes(&root.path().join(name), 1, &mut random).unwrap();
    assert_eq!(home.seed_or([3; 32]).unwrap(), [3; 32]);
    for name in ["key", "key.copy"].repeat(10) {
        flip(name);
        assert_eq!(home.seed().unwrap(), [3; 32]);
    }
}

#[test]
fn a_key_is_pieced_together_from_two_damaged_copies() {
    let root = tempdir().unwrap();
    let home = Home::open(root.path()).unwrap();
    home.seed_or([3; 32]).unwrap();
    let apart = [vec![0, 9, 40], vec![1, 31, 63]];
    let in_the_same_places = [vec![5, 7, 40], vec![7, 20, 40]];
    for places in [apart, in_the_same_places] {
        for ((name, places), mask) in ["key", "key.copy"].into_iter().zip(places).zip([1, 2]) {
            let mut bytes = fs::read(root.path().join(name)).unwrap();
            for place in places {
                bytes[place] ^= mask;
            }
            fs::write(root.path().join(name), bytes).unwrap();
        }
        assert_eq!(home.seed().unwrap(), [3; 32]);
    }
}

#[test]
fn a_key_that_is_beyond_mending_never_gives_way_to_a_new_one() {
    let root = tempdir().unwrap();
    let home = Home::open(root.path()).unwrap();
    home.seed().unwrap();
    for wreck in [vec![0; 64], Vec::new()] {
        for name in ["key", "key.copy"] {
            fs::write(root.path().join(name), &wreck).unwrap();
        }
        assert!(matches!(home.seed(), Err(Error::KeyDamaged(_))));
    }
}

#[test]
fn a_home_is_in_use_until_its_holder_dies_and_its_key_is_readable_meanwhile() {
    if let Some(home) = twin_home() {
        // The log alone keeps the home locked.
        let _log = open_log(&home);
        eprintln!("locked");
        return await_signal();
    }
    let root = tempdir().unwrap();
    let home = Home::open(root.path()).unwrap();
    let mut holder = Twin::start(root.path(), |command| command);
    assert_eq!(holder.next_report(), "locked");
    assert!(matches!(home.lock(Duration::from_millis(20)), Err(Error::InUse(_))));
    home.seed().unwrap();
    let waiter = thread::spawn(move || home.lock(Duration::from_secs(30)));
    holder.kill();
    waiter.join().unwrap().unwrap();
}

#[test]
#[cfg(unix)]
fn a_home_is_free_at_once_though_its_holder_is_starting_other_programs() {
    use std::process::Command;

    let root = tempdir().unwrap();
    let home = Home::open(root.path()).unwrap();
    let starter = thread::spawn(|| (0..200).all(|_| Command::new("true").status().is_ok()));
    while !starter.is_finished() {
        home.lock(Duration::ZERO).unwrap();
    }
    assert!(starter.join().unwrap());
}

#[test]
fn records_are_kept_apart_by_name_and_dossier() {
    let root = tempdir().unwrap();
    let home = Home::open(root.path()).unwrap();
    let shelves = [home.records(), home.dossier_records(&[1; 32]), home.dossier_records(&[2; 32])];
    for (value, records) in (0..).zip(&shelves) {
        records.put(Record::cache("summary"), b"older").unwrap();
        records.put(Record::durable("summary"), &[value]).unwrap();
    }
    shelves[1].remove(Record::durable("summary")).unwrap();
    let values = shelves.each_ref().map(|records| records.get(Record::durable("summary")).unwrap());
    assert_eq!(values, [Some(vec![0]), None, Some(vec![2])]);
    assert_eq!(shelves[0].get(Record::durable("other")).unwrap(), None);
    assert!(matches!(shelves[0].get(Record::durable("../key")), Err(Error::BadRecordName(_))));
}

#[test]
fn a_damaged_record_reads_as_absent() {
    let root = tempdir().unwrap();
    let records = Home::open(root.path()).unwrap().records();
    for seed in 0..20 {
        records.put(Record::cache("name"), b"value").unwrap();
        flip_bytes(&root.path().join("records"), 1, &mut ChaCha8Rng::seed_from_u64(seed)).unwrap();
        assert_eq!(records.get(Record::durable("name")).unwrap(), None);
    }
}

#[test]
fn each_fact_outlives_either_copy_and_is_damaged_without_both() {
    let families = [record::ATTACHED.of("a"), record::OPEN_ACCOUNT.of("a")];
    for fact in [&record::FACTS_OF_A_HOME[..], &record::FACTS_OF_A_DOSSIER, &families].concat() {
        let root = tempdir().unwrap();
        let records = Home::open(root.path()).unwrap().records();
        let files = fact.copies().map(|it| root.path().join(format!("records/{it}.record")));
        assert_eq!(records.find(fact).unwrap(), Found::Absent);
        records.put(fact, b"value").unwrap();
        for spoil in [|it: &Path| fs::write(it, "rot"), |it: &Path| fs::remove_file(it)] {
            for file in &files {
                spoil(file).unwrap();
                assert_eq!(records.find(fact).unwrap(), Found::Intact(b"value".into()), "{fact}");
                records.mend(fact).unwrap();
            }
        }
        files.iter().for_each(|it| fs::write(it, "rot").unwrap());
        assert_eq!(records.find(fact).unwrap(), Found::Damaged, "{fact}");
    }
}

#[test]
fn only_dossiers_that_were_written_to_are_listed() {
    let root = tempdir().unwrap();
    let home = lock(root.path());
    for dossier in [[9; 32], [1; 32]] {
        append(&mut home.log(&dossier).unwrap(), &[Sample::keystroke(0)]);
    }
    assert_eq!(load_undamaged(&mut home.log(&[5; 32]).unwrap()), []);
    assert_eq!(home.dossiers().unwrap(), [[1; 32], [9; 32]]);
}

#[test]
fn a_home_of_a_later_version_is_refused() {
    let root = tempdir().unwrap();
    Home::open(root.path()).unwrap();
    fs::rename(root.path().join("format-9"), root.path().join("format-10")).unwrap();
    assert!(matches!(Home::open(root.path()), Err(Error::NewerFormat { version: 10, .. })));
}
