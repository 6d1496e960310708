//! A log on a disk that behaves.

use std::fs;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::tempdir;
use tideline_store::{Error, MAX_BLOCK_BYTES};

use crate::fixture::*;

#[test]
fn blocks_of_every_size_come_back_from_a_copy_of_the_file() {
    let (source, copy) = (tempdir().unwrap(), tempdir().unwrap());
    let samples = [1, 32, 16_255, 16_256, 16_257, (16 << 20) + 64_000].map(|it| Sample::new(0, it));
    append(&mut open_log(source.path()), &samples);
    lock(copy.path()).seed_or(lock(source.path()).seed().unwrap()).unwrap();
    fs::copy(log_path(source.path()), log_path(copy.path())).unwrap();
    assert_eq!(load_undamaged(&mut open_log(copy.path())), samples);
}

#[test]
fn a_new_log_leaves_no_file_but_its_own() {
    let root = tempdir().unwrap();
    append(&mut open_log(root.path()), &[Sample::new(0, 33)]);
    let path = log_path(root.path());
    let entries = fs::read_dir(path.parent().unwrap()).unwrap();
    let mut files = Vec::from_iter(entries.map(|entry| entry.unwrap().path()));
    files.retain(|file| *file != path.with_extension("db-wal"));
    assert_eq!(files, [path]);
}

#[test]
fn random_appends_replacements_and_removals_match_a_plain_list() {
    let root = tempdir().unwrap();
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let mut log = open_log(root.path());
    let mut expected: Vec<(u64, Sample)> = Vec::new();
    for step in 0..400 {
        let sample = Sample::new(step, (1 << random.random_range(0..17)) + 32);
        let start = random.random_range(0..=expected.len());
        let end = expected.len().min(start + random.random_range(0..4));
        let range = (start < end).then(|| expected[start].0..=expected[end - 1].0);
        match (random.random_range(0..8), range) {
            (0, Some(range)) => {
                log.remove(range).unwrap();
                expected.drain(start..end);
            }
            (1 | 2, Some(range)) => {
                let position = log.replace(range, sample.block()).unwrap();
                expected.splice(start..end, [(position, sample)]);
            }
            (3, _) => {
                drop(log);
                log = open_log(root.path());
            }
            _ => expected.push((log.append(&[sample.block()]).unwrap().start, sample)),
        }
        let Loaded { positions, samples, damage } = load(&mut log);
        assert_eq!(damage, None);
        assert_eq!(positions.into_iter().zip(samples).collect::<Vec<_>>(), expected);
    }
}

#[test]
fn compaction_gives_space_back_and_the_wal_stays_small() {
    let root = tempdir().unwrap();
    let wal = log_path(root.path()).with_extension("db-wal");
    let mut log = open_log(root.path());
    append(&mut log, &[Sample::new(0, (16 << 20) + 32)]);
    let last = (0..200).map(|seed| append(&mut log, &[Sample::keystroke(seed)])).last().unwrap();
    assert!(wal.metadata().unwrap().len() <= 4 << 20);
    log.replace(0..=last, Sample::keystroke(0).block()).unwrap();
    drop(log);
    assert_eq!(wal.metadata().unwrap().len(), 0);
    assert!(log_path(root.path()).metadata().unwrap().len() < 100_000);
}

#[test]
fn a_refused_write_changes_nothing() {
    let root = tempdir().unwrap();
    let mut log = open_log(root.path());
    let sample = Sample::keystroke(0);
    log.append(&[sample.block()]).unwrap();
    let huge = &vec![0; MAX_BLOCK_BYTES + 32];
    assert!(matches!(log.append(&[sample.block(), huge]), Err(Error::BlockTooLarge(_))));
    assert!(matches!(log.replace(0..=0, huge), Err(Error::BlockTooLarge(_))));
    assert!(matches!(log.replace(1..=9, sample.block()), Err(Error::NoSuchBlock)));
    assert_eq!(load_undamaged(&mut log), [sample]);
}

#[test]
fn a_log_cannot_be_opened_twice() {
    let root = tempdir().unwrap();
    let home = lock(root.path());
    append(&mut home.log(&DOSSIER).unwrap(), &[Sample::keystroke(0)]);
    let _first = home.log(&DOSSIER).unwrap();
    assert!(matches!(home.log(&DOSSIER), Err(Error::InUse(_))));
}

#[test]
fn a_newer_format_is_refused_and_left_untouched() {
    let root = tempdir().unwrap();
    append(&mut open_log(root.path()), &[Sample::keystroke(0)]);
    let path = log_path(root.path());
    let mut bytes = fs::read(&path).unwrap();
    // The last bytes of SQLite's user_version and application_id.
    (bytes[63], bytes[71]) = (10, 10);
    fs::write(&path, &bytes).unwrap();
    assert!(matches!(lock(root.path()).log(&DOSSIER), Err(Error::NewerFormat { version: 10, .. })));
    assert!(fs::read(&path).unwrap() == bytes);
}

#[test]
fn a_replacement_changes_nothing_until_it_is_installed_and_reuses_no_position() {
    let root = tempdir().unwrap();
    let [old, later, new] = [0, 1, 2].map(|seed| vec![Sample::keystroke(seed); 3]);
    let mut log = open_log(root.path());
    append(&mut log, &old);
    let mut replacement = log.replacement().unwrap();
    assert_eq!(replacement.append(&[new[0].block()]).unwrap(), 3..4);
    append(&mut log, &later);
    assert_eq!(load_undamaged(&mut log), [old, later].concat());

    log.install(replacement).unwrap();
    assert_eq!(append(&mut log, &new[1..]), 6);
    drop(log);
    assert_eq!(load_undamaged(&mut open_log(root.path())), new);
}
