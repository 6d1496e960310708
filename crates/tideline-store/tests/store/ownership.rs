//! A key that is not the home's, or a log that is not the key's, is refused and changes nothing.

use std::{fs, path::Path};

use tempfile::{TempDir, tempdir};
use tideline_disk_faults::copy_home;
use tideline_store::{Error, Home, Provenance, Record, record};

use crate::fixture::*;

const PASSPHRASE: &str = "four unrelated plain words";

/// A home with one block and one record.
fn home_with_work() -> TempDir {
    let root = tempdir().unwrap();
    append(&mut open_log(root.path()), &[Sample::keystroke(0)]);
    lock(root.path()).records().put(Record::cache("name"), b"Ann").unwrap();
    root
}

fn copy(name: &str, from: &Path, to: &Path) {
    fs::copy(from.join(name), to.join(name)).unwrap();
}

#[test]
fn another_key_is_refused_and_the_right_one_then_finds_all_the_work() {
    let (home, other, spare) = (home_with_work(), home_with_work(), tempdir().unwrap());
    for name in ["key", "key.copy"] {
        copy(name, home.path(), spare.path());
        copy(name, other.path(), home.path());
    }
    assert!(matches!(lock(home.path()).log(&DOSSIER), Err(Error::WrongKey(_))));
    // One right copy is enough, and the stray beside it is not written over.
    copy("key.copy", spare.path(), home.path());
    assert_eq!(load_undamaged(&mut open_log(home.path())), [Sample::keystroke(0)]);
    let [stray, original] = [&home, &other].map(|it| fs::read(it.path().join("key")).unwrap());
    assert_eq!(stray, original);
}

#[test]
fn a_stray_key_does_not_unseal_a_home() {
    let (root, other) = (home_with_work(), home_with_work());
    Home::open(root.path()).unwrap().seal(PASSPHRASE).unwrap();
    copy("key", other.path(), root.path());
    let home = lock(root.path());
    assert!(home.needs_passphrase().unwrap() && matches!(home.seed(), Err(Error::Sealed(_))));
    home.unlock(PASSPHRASE).unwrap();
    assert_eq!(load_undamaged(&mut home.log(&DOSSIER).unwrap()), [Sample::keystroke(0)]);
}

#[test]
fn a_key_is_recognized_by_the_logs_alone() {
    let root = home_with_work();
    let seed = lock(root.path()).seed().unwrap();
    fs::remove_dir_all(root.path().join("records")).unwrap();
    ["key", "key.copy"].iter().for_each(|name| fs::remove_file(root.path().join(name)).unwrap());
    let home = Home::open(root.path()).unwrap();
    assert!(matches!(home.recover([9; 32], None, None), Err(Error::OtherKey(_))));
    home.recover(seed, None, None).unwrap();
    assert_eq!(load_undamaged(&mut open_log(root.path())), [Sample::keystroke(0)]);
}

#[test]
fn a_log_of_an_earlier_build_is_refused_and_left_as_it_is() {
    let root = home_with_work();
    // Its pieces are sound, but they give their length in another way.
    let earlier = include_bytes!("earlier-build.db");
    fs::write(log_path(root.path()), earlier).unwrap();
    let mut log = open_log(root.path());
    assert!(matches!(log.load(|_, _| panic!("it gave a block")), Err(Error::ForeignLog(_))));
    assert!(matches!(log.append(&[b"more"]), Err(Error::ForeignLog(_))));
    drop(log);
    assert!(fs::read(log_path(root.path())).unwrap() == earlier);
}

#[test]
fn a_log_with_no_intact_piece_is_kept_aside_and_begun_again() {
    let root = home_with_work();
    overwrite(&log_path(root.path()), |bytes| bytes.fill(0));
    let Loaded { samples, damage, .. } = load(&mut open_log(root.path()));
    assert!(samples.is_empty() && damage.is_some_and(|damage| damage.intact_from == 1));
    assert_eq!(kept_files(root.path(), "lost").len(), 1);
}

#[test]
fn a_folder_of_logs_that_was_rescued_alone_makes_a_home_again() {
    let (dead, rescued) = (home_with_work(), tempdir().unwrap());
    copy_home(&dead.path().join("dossiers"), &rescued.path().join("dossiers")).unwrap();
    let home = Home::open(rescued.path()).unwrap();
    home.recover(lock(dead.path()).seed().unwrap(), None, None).unwrap();
    assert_eq!(load_undamaged(&mut open_log(rescued.path())), [Sample::keystroke(0)]);
    assert!(home.is_recovered());
    assert_eq!(home.dossier_records(&DOSSIER).provenance(), Provenance::Copied);
}

#[test]
fn a_home_with_no_dossier_opens_though_it_has_lost_the_name_of_its_format() {
    let root = tempdir().unwrap();
    let seed = lock(root.path()).seed().unwrap();
    fs::remove_file(root.path().join("format-9")).unwrap();
    assert_eq!(lock(root.path()).seed().unwrap(), seed);
}

#[test]
fn a_recovered_key_never_replaces_one_that_has_work_of_its_own() {
    for is_sealed in [false, true] {
        let (dead, new) = (home_with_work(), tempdir().unwrap());
        append(&mut lock(new.path()).log(&[1; 32]).unwrap(), &[Sample::keystroke(1)]);
        lock(new.path()).records().put(Record::cache("name"), b"Ann").unwrap();
        if is_sealed {
            lock(new.path()).seal(PASSPHRASE).unwrap();
        }
        fs::copy(log_path(dead.path()), log_path(new.path())).unwrap();
        let recovered = lock(new.path()).recover(lock(dead.path()).seed().unwrap(), None, None);
        assert!(matches!(recovered, Err(Error::OtherKey(_))), "sealed: {is_sealed}");
    }
}

#[test]
fn a_key_that_was_made_on_the_new_laptop_before_the_logs_were_rescued_gives_way() {
    let (dead, new) = (home_with_work(), tempdir().unwrap());
    lock(new.path()).records().put(Record::cache("name"), b"Ann").unwrap();
    fs::copy(log_path(dead.path()), log_path(new.path())).unwrap();
    lock(new.path()).recover(lock(dead.path()).seed().unwrap(), None, None).unwrap();
    assert_eq!(load_undamaged(&mut open_log(new.path())), [Sample::keystroke(0)]);
}

#[test]
fn one_good_copy_of_a_sealed_key_opens_the_home_whatever_stands_in_for_the_other() {
    let (root, other) = (home_with_work(), home_with_work());
    lock(other.path()).seal(PASSPHRASE).unwrap();
    lock(root.path()).seal("an earlier passphrase").unwrap();
    let [stray, older] = [&other, &root].map(|it| fs::read(it.path().join("key.sealed")).unwrap());
    let home = Home::open(root.path()).unwrap();
    home.unlock("an earlier passphrase").unwrap();
    home.seal(PASSPHRASE).unwrap();
    for stand_in in [stray, older] {
        fs::write(root.path().join("key.sealed"), stand_in).unwrap();
        let home = lock(root.path());
        home.unlock(PASSPHRASE).unwrap();
        assert_eq!(load_undamaged(&mut home.log(&DOSSIER).unwrap()), [Sample::keystroke(0)]);
    }
}

#[test]
fn empty_records_do_not_speak_against_the_key_of_a_home_that_has_lost_the_rest() {
    let root = home_with_work();
    let records = lock(root.path()).dossier_records(&DOSSIER);
    [record::BARS, record::NOTICES_UNSAVED]
        .into_iter()
        .for_each(|name| records.mark(name, name).unwrap());
    for file in fs::read_dir(root.path().join("records")).unwrap().flatten() {
        if file.metadata().unwrap().len() > 0 {
            fs::remove_file(file.path()).unwrap();
        }
    }
    fs::write(log_path(root.path()), []).unwrap();
    lock(root.path()).seed().unwrap();
}
