//! What is saved after a sealing is closed to every earlier backup, and open to its owner whatever befalls the home.

use std::{fs, path::Path, time::Duration};

use tempfile::{TempDir, tempdir};
use tideline_disk_faults::copy_home;
use tideline_store::{Error, Home, LockedHome, Rescue, record};

use crate::fixture::*;

const OWN: [u8; 32] = [1; 32];
const PASSPHRASES: [&str; 2] = ["four unrelated plain words", "and some other words"];

fn copy_of(path: &Path) -> TempDir {
    let copy = tempdir().unwrap();
    copy_home(path, copy.path()).unwrap();
    copy
}

/// A home that was sealed twice with its log open, and has a block from before, between and after. With it come
/// backups from before each sealing, and the phrases.
fn twice_sealed() -> (TempDir, [(TempDir, Rescue); 2]) {
    let root = tempdir().unwrap();
    let home = lock(root.path());
    home.seed_or(OWN).unwrap();
    let mut log = home.log(&DOSSIER).unwrap();
    append(&mut log, &[Sample::keystroke(0)]);
    let sealings = [0, 1].map(|nth| {
        let sealing = (copy_of(root.path()), home.seal(PASSPHRASES[nth]).unwrap());
        append(&mut log, &[Sample::keystroke(nth as u64 + 1)]);
        sealing
    });
    home.records().put(record::NAME, b"Ann").unwrap();
    (root, sealings)
}

fn assert_has_all(home: &LockedHome) {
    assert_eq!(load_undamaged(&mut home.log(&DOSSIER).unwrap()), [0, 1, 2].map(Sample::keystroke));
}

fn key_files(home: &Path) -> Vec<std::path::PathBuf> {
    let files = fs::read_dir(home.join("dossiers")).unwrap().map(|it| it.unwrap().path());
    files.filter(|it| it.file_name().unwrap().to_string_lossy().contains(".key")).collect()
}

#[test]
fn an_earlier_backup_opens_no_later_block_or_record_and_takes_none_for_damage() {
    let (root, sealings) = twice_sealed();
    for ((backup, _), passphrase) in sealings.iter().zip([None, Some(PASSPHRASES[0])]) {
        let log = fs::read(log_path(root.path())).unwrap();
        fs::remove_file(log_path(backup.path()).with_extension("db-wal")).unwrap();
        fs::write(log_path(backup.path()), &log).unwrap();
        let [from, to] = [&root, backup].map(|it| it.path().join("records/name.record"));
        fs::copy(from, to).unwrap();

        let thief = lock(backup.path());
        passphrase.into_iter().for_each(|it| thief.unlock(it).unwrap());
        assert_eq!(thief.records().get(record::NAME).unwrap(), None);
        let loaded =
            thief.log(&DOSSIER).unwrap().load(|_, it| assert!(it != Sample::keystroke(2).block()));
        assert!(matches!(loaded, Err(Error::ForeignLog(_))));
        assert!(fs::read(log_path(backup.path())).unwrap() == log);
    }
}

#[test]
fn either_phrase_opens_a_folder_of_logs_that_was_rescued_alone_and_the_key_alone_does_not() {
    let (root, sealings) = twice_sealed();
    for (_, rescue) in sealings {
        let rescued = tempdir().unwrap();
        copy_home(&root.path().join("dossiers"), &rescued.path().join("dossiers")).unwrap();
        // Both files of the disk key are damaged, in each of their thirds.
        for file in key_files(rescued.path()) {
            overwrite(&file, |bytes| {
                let third = bytes.len() / 3;
                (0..3).for_each(|nth| bytes[nth * (third + 9)] ^= 0x55);
            });
        }
        for wrong in [None, Some(&[9; 16])] {
            assert!(matches!(
                lock(rescued.path()).recover(OWN, wrong, None),
                Err(Error::OtherPhrase(_))
            ));
        }
        lock(rescued.path()).recover(OWN, Some(&rescue), None).unwrap();
        assert_has_all(&lock(rescued.path()));
    }
}

#[test]
fn the_passphrase_opens_a_home_that_has_lost_either_pair_of_files() {
    let (root, _) = twice_sealed();
    let sealed = ["key.sealed", "key.sealed.copy"].map(|it| root.path().join(it));
    for files in [key_files(root.path()), sealed.into()] {
        assert_eq!(files.len(), 2);
        files.iter().for_each(|it| fs::remove_file(it).unwrap());
        let home = lock(root.path());
        assert!(home.needs_passphrase().unwrap());
        home.unlock(PASSPHRASES[1]).unwrap();
        assert_has_all(&home);
        assert!(files.iter().all(|it| it.exists()));
    }
}

#[test]
fn old_keys_that_are_unpacked_over_a_home_hide_no_later_work_and_are_destroyed_again() {
    let (root, sealings) = twice_sealed();
    for (backup, _) in sealings {
        let names = ["key", "key.copy", "key.sealed", "key.sealed.copy"];
        let files =
            names.map(|it| backup.path().join(it)).into_iter().chain(key_files(backup.path()));
        for file in files.filter(|it| it.exists()) {
            fs::copy(&file, root.path().join(file.strip_prefix(backup.path()).unwrap())).unwrap();
        }
        let home = lock(root.path());
        assert!(matches!(home.log(&DOSSIER), Err(Error::Sealed(_))));
        home.unlock(PASSPHRASES[0]).unwrap_err();
        home.unlock(PASSPHRASES[1]).unwrap();
        assert_has_all(&home);
        assert!(!root.path().join("key").exists() && key_files(root.path()).len() == 2);
        let old = Home::open(root.path()).unwrap().unlock(PASSPHRASES[0]);
        assert!(matches!(old, Err(Error::WrongPassphrase)));
    }
}

#[test]
fn a_process_that_waited_while_another_sealed_the_home_again_must_unlock_it_again() {
    let root = tempdir().unwrap();
    let [waiter, sealer] = [(); 2].map(|()| Home::open(root.path()).unwrap());
    sealer.seal(PASSPHRASES[0]).unwrap();
    waiter.unlock(PASSPHRASES[0]).unwrap();
    sealer.seal(PASSPHRASES[0]).unwrap();
    let locked = waiter.lock(Duration::from_secs(30)).unwrap();
    assert!(
        matches!(locked.log(&DOSSIER), Err(Error::Sealed(_))) && locked.needs_passphrase().unwrap()
    );
}

#[test]
fn two_sealings_at_once_leave_a_home_that_one_passphrase_and_both_phrases_open() {
    let root = tempdir().unwrap();
    let home = lock(root.path());
    home.seed_or(OWN).unwrap();
    let rescues = std::thread::scope(|scope| {
        let home: &Home = &home;
        PASSPHRASES
            .map(|it| scope.spawn(move || home.seal(it).unwrap()))
            .map(|it| it.join().unwrap())
    });
    append(&mut home.log(&DOSSIER).unwrap(), &[0, 1, 2].map(Sample::keystroke));
    drop(home);
    for rescue in &rescues {
        let copy = copy_of(root.path());
        let home = lock(copy.path());
        home.recover(OWN, Some(rescue), None).unwrap();
        assert_has_all(&home);
    }
    let home = lock(root.path());
    assert!(PASSPHRASES.iter().any(|it| home.unlock(it).is_ok()));
    assert_has_all(&home);
}
