//! No sequence of sealing, recovering and restoring destroys a key, or leaves one readable in a sealed home.

use std::{fs, path::Path};

use tempfile::{TempDir, tempdir};
use tideline_disk_faults::copy_home;
use tideline_store::{Home, Record, Seed};

use crate::fixture::*;

const PASSPHRASES: [&str; 2] = ["four unrelated plain words", "and some other words"];
/// The key that has the work.
const OWN: Seed = [1; 32];
/// The key that a new laptop made at its first start.
const FIRST: Seed = [2; 32];

fn home_of(seed: Seed) -> TempDir {
    let root = tempdir().unwrap();
    lock(root.path()).seed_or(seed).unwrap();
    let name = format!("name-{}", seed[0]);
    lock(root.path()).records().put(Record::cache(&name), b"Ann").unwrap();
    if seed == OWN {
        append(&mut open_log(root.path()), &[Sample::keystroke(0)]);
    }
    root
}

/// The home at `path`, which must need `passphrase` if there is one, and none otherwise.
fn opened(path: &Path, passphrase: Option<&str>) -> Home {
    let home = Home::open(path).unwrap();
    assert_eq!(home.needs_passphrase().unwrap(), passphrase.is_some(), "{}", path.display());
    passphrase.into_iter().for_each(|it| home.unlock(it).unwrap());
    home
}

fn holds(path: &Path, seed: &Seed) -> bool {
    match fs::read_dir(path) {
        Ok(mut entries) => entries.any(|it| holds(&it.unwrap().path(), seed)),
        Err(_) => fs::read(path).unwrap().windows(seed.len()).any(|it| it == seed),
    }
}

/// Both keys can be had with `passphrase`, and if there is one, neither without it.
fn assert_both_are_kept(path: &Path, passphrase: Option<&str>) {
    assert_eq!(opened(path, passphrase).seed().unwrap(), OWN);
    let replaced = opened(&path.join("replaced-key-1"), passphrase);
    assert_eq!(replaced.seed().unwrap(), FIRST);
    assert_eq!(replaced.records().get(Record::durable("name-2")).unwrap().unwrap(), b"Ann");
    assert_eq!([OWN, FIRST].map(|seed| holds(path, &seed)), [passphrase.is_none(); 2]);
}

#[test]
fn a_replaced_key_is_sealed_with_its_home_and_outlives_a_forgotten_passphrase() {
    let (new, [first, second]) = (home_of(FIRST), PASSPHRASES);
    lock(new.path()).recover(OWN, None, Some(first)).unwrap();
    assert_both_are_kept(new.path(), Some(first));
    let rescue = opened(new.path(), Some(first)).seal(second).unwrap();
    assert_both_are_kept(new.path(), Some(second));
    lock(new.path()).recover(OWN, Some(&rescue), None).unwrap();
    assert_both_are_kept(new.path(), None);
}

#[test]
fn a_key_beside_rescued_logs_is_kept_whether_or_not_it_is_sealed() {
    for passphrase in [None, Some(PASSPHRASES[0])] {
        let (dead, new) = (home_of(OWN), home_of(FIRST));
        passphrase.into_iter().for_each(|it| _ = lock(new.path()).seal(it).unwrap());
        fs::copy(log_path(dead.path()), log_path(new.path())).unwrap();
        let aside = lock(new.path()).recover(OWN, None, None).unwrap().expect("the key is gone");
        assert_eq!(opened(&aside, passphrase).seed().unwrap(), FIRST);
        assert_eq!(load_undamaged(&mut open_log(new.path())), [Sample::keystroke(0)]);
    }
}

#[test]
fn a_sealed_backup_that_is_unpacked_over_a_first_start_opens_and_seals_the_other_key() {
    let (backup, new) = (home_of(OWN), home_of(FIRST));
    lock(backup.path()).seal(PASSPHRASES[0]).unwrap();
    for part in ["key.sealed", "key.sealed.copy", "dossiers", "records/key-check.record"] {
        copy_home(&backup.path().join(part), &new.path().join(part)).unwrap();
    }
    assert_both_are_kept(new.path(), Some(PASSPHRASES[0]));
}

#[test]
fn a_key_that_is_put_back_after_a_first_start_takes_the_place_of_both_copies() {
    let (backup, new) = (home_of(OWN), home_of(FIRST));
    fs::copy(backup.path().join("key"), new.path().join("key")).unwrap();
    assert_both_are_kept(new.path(), None);
    fs::remove_file(new.path().join("key")).unwrap();
    assert_both_are_kept(new.path(), None);
}

#[test]
fn so_does_one_that_has_a_wrong_byte() {
    for place in [0, 31, 32, 63] {
        let (backup, new) = (home_of(OWN), home_of(FIRST));
        let mut bytes = fs::read(backup.path().join("key")).unwrap();
        bytes[place] ^= 0x55;
        fs::write(new.path().join("key"), bytes).unwrap();
        assert_both_are_kept(new.path(), None);
    }
}

#[test]
fn one_that_is_beyond_mending_is_refused_and_left_but_a_ruined_twin_is_mended() {
    let (backup, new) = (home_of(OWN), home_of(FIRST));
    let path = new.path().join("key");
    let [own, twin] = [&backup, &new].map(|it| fs::read(it.path().join("key")).unwrap());
    let spoilt = |bytes: &[u8], count| [&vec![0x55; count], &bytes[count..]].concat();
    // Files' times are coarse.
    std::thread::sleep(std::time::Duration::from_millis(20));
    for ruin in [spoilt(&twin, 2), spoilt(&twin, 48), vec![0; 64], Vec::new()] {
        fs::write(&path, ruin).unwrap();
        assert_eq!(opened(new.path(), None).seed().unwrap(), FIRST);
        assert_eq!(fs::read(&path).unwrap(), twin);
    }
    for bytes in [2, 3, 32].map(|count| spoilt(&own, count)) {
        fs::write(&path, &bytes).unwrap();
        let refusal = Home::open(new.path()).unwrap().seed();
        assert!(matches!(refusal, Err(tideline_store::Error::DamagedRivalKey(_))));
        assert_eq!(fs::read(&path).unwrap(), bytes);
    }
    lock(new.path()).recover(OWN, None, None).unwrap();
    assert_eq!(opened(new.path(), None).seed().unwrap(), OWN);
    assert!(holds(&new.path().join("replaced-key-1"), &FIRST));
}

#[test]
fn a_key_that_is_put_back_after_a_sealed_first_start_moves_the_sealed_one_aside() {
    let (backup, new) = (home_of(OWN), home_of(FIRST));
    lock(new.path()).seal(PASSPHRASES[0]).unwrap();
    for name in ["key", "key.copy"] {
        fs::copy(backup.path().join(name), new.path().join(name)).unwrap();
    }
    assert_eq!(opened(new.path(), None).seed().unwrap(), OWN);
    assert!(!new.path().join("key.sealed").exists());
    let replaced = opened(&new.path().join("replaced-key-1"), Some(PASSPHRASES[0]));
    assert_eq!(replaced.seed().unwrap(), FIRST);
}

#[test]
fn sealing_keeps_a_stray_key() {
    let (home, other) = (home_of(OWN), home_of(FIRST));
    fs::copy(other.path().join("key"), home.path().join("key")).unwrap();
    lock(home.path()).seal(PASSPHRASES[0]).unwrap();
    let replaced = opened(&home.path().join("replaced-key-1"), Some(PASSPHRASES[0]));
    assert_eq!(replaced.seed().unwrap(), FIRST);
}

#[test]
fn sealing_spares_a_backup_that_is_made_of_links_and_waits_for_no_waiter() {
    let (home, backup) = (home_of(OWN), tempdir().unwrap());
    fs::hard_link(home.path().join("key"), backup.path().join("key")).unwrap();
    let waiter = lock(home.path()).waiting_room().unwrap();
    waiter.lockable().try_lock_shared().unwrap();
    lock(home.path()).seal(PASSPHRASES[0]).unwrap();
    assert_eq!(opened(backup.path(), None).seed().unwrap(), OWN);
    assert!(!holds(home.path(), &OWN));
}

#[test]
#[cfg(unix)]
fn a_home_that_has_come_back_open_to_all_is_made_private_again() {
    use std::{fs::Permissions, os::unix::fs::PermissionsExt};

    let home = home_of(OWN);
    fs::set_permissions(home.path(), Permissions::from_mode(0o755)).unwrap();
    Home::open(home.path()).unwrap();
    assert_eq!(home.path().metadata().unwrap().permissions().mode() & 0o777, 0o700);
}

/// Something that befalls a home.
#[derive(Clone, Copy, Debug)]
enum Step {
    Seal,
    /// Sealing is cut short once the new files are written, and before the old ones are destroyed.
    CrashWhileSealing,
    /// The passphrase is forgotten, and the recovery phrase opens the home.
    Recover,
    /// The home is backed up, and unpacked on a new laptop that has made a key of its own.
    Restore,
}

/// Copies the files of `from` into `to`, over those that are there if it `may_replace` them.
fn unpack(from: &Path, to: &Path, may_replace: bool) {
    if from.is_dir() {
        fs::create_dir_all(to).unwrap();
        for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
            unpack(&entry.path(), &to.join(entry.file_name()), may_replace);
        }
    } else if may_replace || !to.exists() {
        fs::copy(from, to).unwrap();
    }
}

#[test]
fn after_any_two_steps_each_key_can_be_had_and_none_lies_in_the_clear_in_a_sealed_home() {
    use Step::*;
    // Each step follows each other step once.
    let order = [0, 0, 1, 0, 2, 0, 3, 1, 1, 2, 1, 3, 2, 2, 3, 3, 0];
    let steps = order.map(|it| [Seal, CrashWhileSealing, Recover, Restore][it]);
    let (mut root, mut passphrase, mut keys) = (home_of(OWN), None, vec![OWN]);
    let mut home = opened(root.path(), None);
    // Only the first phrase is ever written down.
    let mut rescue = None;
    for (index, step) in steps.into_iter().enumerate() {
        let new = PASSPHRASES[index % 2];
        match step {
            Seal => (rescue, passphrase) = (rescue.or(Some(home.seal(new).unwrap())), Some(new)),
            CrashWhileSealing => {
                let before = tempdir().unwrap();
                unpack(root.path(), before.path(), true);
                home.seal(new).unwrap();
                unpack(before.path(), root.path(), false);
                passphrase = Some(new);
            }
            Recover => {
                passphrase =
                    lock(root.path()).recover(OWN, rescue.as_ref(), None).map(|_| None).unwrap()
            }
            Restore => {
                keys.push([index as u8 + 2; 32]);
                let old = std::mem::replace(&mut root, home_of(keys[keys.len() - 1]));
                unpack(old.path(), root.path(), true);
                // Unpacking a home that is not sealed is itself what overwrites the other key.
                keys.truncate(keys.len() - usize::from(passphrase.is_none()));
            }
        }
        let so_far = &steps[..=index];
        home = opened(root.path(), passphrase);
        let homes = [home.clone()].into_iter().chain(home.replaced_homes().unwrap());
        let mut kept = Vec::from_iter(homes.map(|it| it.seed().unwrap()));
        kept.sort_unstable();
        assert_eq!(kept, keys, "{so_far:?}");
        assert!(
            passphrase.is_none() || !keys.iter().any(|it| holds(root.path(), it)),
            "{so_far:?}"
        );
        let mut log = home.lock(Default::default()).unwrap().log(&DOSSIER).unwrap();
        assert_eq!(load_undamaged(&mut log), [Sample::keystroke(0)], "{so_far:?}");
    }
}
