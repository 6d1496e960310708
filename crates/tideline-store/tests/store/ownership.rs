//! A key that is not the home's, or a log that is not the key's, is refused and changes nothing.

use std::{fs, path::Path};

use tempfile::{TempDir, tempdir};
use tideline_store::{Error, Home};

use crate::fixture::*;

const PASSPHRASE: &str = "four unrelated plain words";

/// A home with one block and one record.
fn home_with_work() -> TempDir {
    let root = tempdir().unwrap();
    append(&mut open_log(root.path()), &[Sample::keystroke(0)]);
    lock(root.path()).records().put("name", b"Ann", tideline_store::Durability::Cache).unwrap();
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
    assert!(matches!(home.recover([9; 32], None), Err(Error::OtherKey(_))));
    home.recover(seed, None).unwrap();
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
