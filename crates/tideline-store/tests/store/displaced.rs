//! Once a home's path leads elsewhere, nothing is written there or called saved.

use std::{fs, path::Path};

use tempfile::tempdir;
use tideline_store::{Error, LockedHome, Log, record};

use crate::fixture::*;

fn assert_refuses_every_change(home: &LockedHome, log: &mut Log) {
    let outcomes = [
        log.append(&[b"more"]).map(drop),
        home.log(&[8; 32]).and_then(|it| it.begin(&[b"new"])),
        home.records().put(record::NAME, b"Ann"),
        home.public_records().overwrite(record::API, b"token"),
        home.blobs(&DOSSIER).import(&b"a photograph"[..], 100).map(drop),
        home.seal("four unrelated plain words").map(drop),
        home.require_in_place(),
    ];
    for (nth, outcome) in outcomes.into_iter().enumerate() {
        assert!(
            matches!(&outcome, Err(Error::Displaced(it)) if *it == home.path()),
            "{nth}: {outcome:?}"
        );
    }
}

fn with_work(path: &Path) -> (LockedHome, Log) {
    let home = lock(path);
    let mut log = home.log(&DOSSIER).unwrap();
    append(&mut log, &[Sample::keystroke(0)]);
    (home, log)
}

#[test]
fn nothing_reaches_the_folder_that_takes_a_homes_place_or_that_of_its_logs_or_records() {
    for part in ["home", "home/dossiers", "home/records"] {
        let root = tempdir().unwrap();
        let [path, part, away] = ["home", part, "away"].map(|it| root.path().join(it));
        let (home, mut log) = with_work(&path);
        let seed = home.seed().unwrap();
        fs::rename(&part, &away).and_then(|()| fs::create_dir(&part)).unwrap();
        assert_refuses_every_change(&home, &mut log);
        _ = home.mend_key(&seed);
        drop((home, log));
        // Only an empty folder can be removed.
        fs::remove_dir(&part).and_then(|()| fs::rename(&away, &part)).unwrap();
        assert_eq!(load_undamaged(&mut open_log(&path)), [Sample::keystroke(0)]);
    }
}

#[test]
fn a_home_that_is_emptied_and_taken_by_another_key_is_left_to_it() {
    let root = tempdir().unwrap();
    let (home, mut log) = with_work(root.path());
    for entry in fs::read_dir(root.path()).unwrap().map(|it| it.unwrap().path()) {
        fs::remove_dir_all(&entry).or_else(|_| fs::remove_file(&entry)).unwrap();
    }
    let other = lock(root.path());
    other.seed().unwrap();
    assert_refuses_every_change(&home, &mut log);
    assert!(other.dossiers().unwrap().is_empty() && !other.is_sealed().unwrap());
}

#[test]
fn a_folder_of_records_that_was_deleted_can_be_filled_again() {
    let root = tempdir().unwrap();
    let ((home, _log), records) = (with_work(root.path()), root.path().join("records"));
    fs::remove_dir_all(&records).and_then(|()| fs::create_dir(&records)).unwrap();
    home.records().put(record::NAME, b"Ann").unwrap();
}
