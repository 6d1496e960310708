//! Sealing loses nothing, wherever it is interrupted and whatever happens to one copy of the key.

use std::{fs, path::Path};

use tempfile::tempdir;
use tideline_disk_faults::copy_home;
use tideline_store::Home;

use crate::fixture::*;

const PASSPHRASE: &str = "caf\u{e9} on the pier";

/// The blocks of the home at `path`, which is unlocked if it asks to be.
fn contents(path: &Path) -> Vec<Sample> {
    let home = lock(path);
    if home.needs_passphrase().unwrap() {
        home.unlock(PASSPHRASE).unwrap();
    }
    load_undamaged(&mut home.log(&DOSSIER).unwrap())
}

#[test]
#[cfg(unix)]
fn a_home_stays_sealed_through_a_power_cut_and_the_loss_of_a_copy_of_its_key() {
    if let Some(home) = twin_home() {
        append(&mut open_log(&home), &[Sample::keystroke(0)]);
        Home::open(home).unwrap().seal(PASSPHRASE).unwrap();
        return eprintln!("sealed");
    }
    let root = tempdir().unwrap();
    let path = root.path().join("disk/home");
    let disk =
        tideline_disk_faults::Disk::new(&root.path().join("disk"), &root.path().join("control"))
            .unwrap();
    assert_eq!(Twin::start(&path, |command| disk.attach(command)).next_report(), "sealed");
    disk.cut_power().unwrap();
    assert!(matches!(lock(&path).log(&DOSSIER), Err(tideline_store::Error::Sealed(_))));

    ruin(&path.join("key.sealed"), 20);
    Home::open(&path).unwrap().unlock("cafe\u{301} on the pier").unwrap();
    ruin(&path.join("key.sealed.copy"), 20);
    assert_eq!(contents(&path), [Sample::keystroke(0)]);
}

#[test]
fn a_home_opens_after_each_step_of_sealing() {
    let root = tempdir().unwrap();
    let [sealed, home] = ["sealed", "home"].map(|name| root.path().join(name));
    append(&mut open_log(&home), &[Sample::keystroke(0)]);
    copy_home(&home, &sealed).unwrap();
    Home::open(&sealed).unwrap().seal(PASSPHRASE).unwrap();

    let check = || {
        let crashed = tempdir().unwrap();
        copy_home(&home, crashed.path()).unwrap();
        assert_eq!(contents(crashed.path()), [Sample::keystroke(0)]);
    };
    for name in ["key.sealed", "key.sealed.copy"] {
        fs::copy(sealed.join(name), home.join(name)).unwrap();
        check();
    }
    for name in ["key", "key.copy"] {
        overwrite(&home.join(name), |bytes| bytes.fill(0));
        check();
        fs::remove_file(home.join(name)).unwrap();
        check();
    }
}

#[test]
fn a_change_of_passphrase_that_fails_on_either_copy_leaves_the_old_one_in_force() {
    for name in ["key.sealed", "key.sealed.copy"] {
        let root = tempdir().unwrap();
        let (home, copy) = (Home::open(root.path()).unwrap(), root.path().join(name));
        home.seal(PASSPHRASE).unwrap();
        // No file can take the place of a folder.
        let bytes = fs::read(&copy).unwrap();
        fs::remove_file(&copy).and_then(|()| fs::create_dir(&copy)).unwrap();
        home.seal("another one").unwrap_err();
        fs::remove_dir(&copy).and_then(|()| fs::write(&copy, bytes)).unwrap();
        Home::open(root.path()).unwrap().unlock(PASSPHRASE).unwrap();
    }
}
