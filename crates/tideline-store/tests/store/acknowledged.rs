//! What is missing below the acknowledged mark is damage, and what is broken above it is a torn write.

use std::{
    fs,
    ops::Range,
    path::{Path, PathBuf},
};

use tempfile::{TempDir, tempdir};
use tideline_disk_faults::copy_home;
use tideline_store::Error;

use crate::fixture::*;

const SECTOR_BYTES: usize = 512;
const FRAME_BYTES: usize = 16_384 + 24;

/// What a crash left of a home, just after the last of some writes.
struct Crash {
    root: TempDir,
    writes: Vec<Vec<Sample>>,
    /// The mark as it was before each write.
    earlier_marks: Vec<Vec<u8>>,
    /// The part of the WAL that each write made.
    frames: Vec<Range<usize>>,
}

impl Crash {
    fn after(writes: &[Vec<Sample>]) -> Self {
        let root = tempdir().unwrap();
        let live = root.path().join("live");
        append(&mut open_log(&live), &[first()]);
        let mut log = open_log(&live);
        let (mut earlier_marks, mut frames) = (Vec::new(), Vec::new());
        for write in writes {
            let wal_bytes = || fs::read(wal_path(&live)).unwrap().len();
            earlier_marks.push(fs::read(mark_path(&live)).unwrap());
            let start = wal_bytes();
            append(&mut log, write);
            frames.push(start..wal_bytes());
        }
        copy_home(&live, &root.path().join("crashed")).unwrap();
        Self { root, writes: writes.into(), earlier_marks, frames }
    }

    /// Loads a copy in which only so many writes were marked, after `harm` to its WAL.
    fn load(&self, marked: usize, harm: impl FnOnce(&mut Vec<u8>)) -> Loaded {
        let home: PathBuf = self.root.path().join("home");
        copy_home(&self.root.path().join("crashed"), &home).unwrap();
        if let Some(mark) = self.earlier_marks.get(marked) {
            fs::write(mark_path(&home), mark).unwrap();
        }
        overwrite(&wal_path(&home), harm);
        load(&mut open_log(&home))
    }

    /// The blocks of the log after so many writes.
    fn blocks(&self, writes: usize) -> Vec<Sample> {
        [vec![first()], self.writes[..writes].concat()].concat()
    }
}

fn first() -> Sample {
    Sample::keystroke(0)
}

fn has_loss(loaded: &Loaded) -> bool {
    loaded.damage.as_ref().is_some_and(|damage| damage.intact_from > 0)
}

fn zero_sector(wal: &mut [u8], offset: usize) {
    wal.chunks_mut(SECTOR_BYTES).nth(offset / SECTOR_BYTES).unwrap().fill(0);
}

#[test]
fn a_saved_write_survives_any_flipped_bit_in_the_header_of_its_last_frame() {
    let crash = Crash::after(&[vec![Sample::keystroke(1)]]);
    let header = crash.frames[0].end - FRAME_BYTES;
    // The mark may be an old one, and what is intact is kept all the same.
    for (bit, marked) in (0..24 * 8).flat_map(|bit| [(bit, 0), (bit, 1)]) {
        let loaded = crash.load(marked, |wal| wal[header + bit / 8] ^= 1 << (bit % 8));
        assert!(loaded.samples == crash.blocks(1) && !has_loss(&loaded), "bit {bit}");
    }
}

#[test]
fn a_saved_write_is_kept_or_reported_whichever_sector_is_lost_and_wherever_the_wal_is_cut() {
    let crash = Crash::after(&[vec![Sample::keystroke(1)], vec![Sample::keystroke(2)]]);
    for offset in crash.frames[1].clone().step_by(SECTOR_BYTES) {
        let zeroed = crash.load(2, |wal| zero_sector(wal, offset));
        for loaded in [zeroed, crash.load(2, |wal| wal.truncate(offset))] {
            assert_eq!(loaded.samples != crash.blocks(2), has_loss(&loaded), "offset {offset}");
        }
    }
    assert!(has_loss(&crash.load(2, Vec::clear)));
}

#[test]
fn a_torn_write_that_was_never_acknowledged_is_whole_or_gone_and_is_no_loss() {
    let large = Vec::from_iter((2..5).map(|seed| Sample::new(seed, 10_000)));
    let crash = Crash::after(&[vec![Sample::keystroke(1)], large]);
    for offset in crash.frames[1].clone().step_by(SECTOR_BYTES).skip(1) {
        let zeroed = crash.load(1, |wal| zero_sector(wal, offset));
        for loaded in [zeroed, crash.load(1, |wal| wal.truncate(offset))] {
            let is_all_or_none =
                [1, 2].iter().any(|&writes| loaded.samples == crash.blocks(writes));
            assert!(is_all_or_none && !has_loss(&loaded), "offset {offset}");
        }
    }
}

#[test]
fn a_kill_between_any_two_parts_of_a_write_loses_nothing_even_over_stale_frames() {
    let root = tempdir().unwrap();
    let [live, before, home] = ["live", "before", "home"].map(|it| root.path().join(it));
    let mut log = open_log(&live);
    // The first fills the WAL, so that it begins again over its old frames.
    let saved = [Sample::new(0, 2_200_000), Sample::keystroke(1)];
    saved.chunks(1).for_each(|write| _ = append(&mut log, write));
    copy_home(&live, &before).unwrap();
    append(&mut log, &[Sample::new(2, 10_000), Sample::new(3, 10_000)]);
    let [old, new] = [&before, &live].map(|it| fs::read(wal_path(it)).unwrap());
    assert_eq!(old.len(), new.len());

    // SQLite writes each frame's header and then its page.
    let frames = (32..new.len()).step_by(FRAME_BYTES);
    let frames = frames.filter(|&at| old[at..at + 24] != new[at..at + 24]);
    let mut symptoms = Vec::new();
    for cut in frames.flat_map(|at| [at, at + 24]) {
        copy_home(&before, &home).unwrap();
        overwrite(&wal_path(&home), |wal| wal[..cut].copy_from_slice(&new[..cut]));
        let loaded = load(&mut open_log(&home));
        assert!(loaded.samples.starts_with(&saved) && !has_loss(&loaded), "cut at {cut}");
        assert!([2, 4].contains(&loaded.samples.len()), "cut at {cut}");
        symptoms.extend(loaded.damage.map(|it| it.symptom));
    }
    assert!(symptoms.iter().any(|it| it.contains("cut short")), "{symptoms:?}");
    assert!(!symptoms.iter().any(|it| it.contains("ends before")), "{symptoms:?}");
}

#[test]
fn an_old_mark_does_not_make_a_loss_pass_for_a_torn_write_if_another_write_followed() {
    let crash = Crash::after(&[vec![Sample::new(1, 80_000)], vec![Sample::keystroke(2)]]);
    let middle = crash.frames[0].end - 2 * FRAME_BYTES - FRAME_BYTES / 2;
    let loaded = crash.load(0, |wal| zero_sector(wal, middle));
    assert!(has_loss(&loaded));
    assert_eq!(loaded.samples, [first(), Sample::keystroke(2)]);
}

/// What a crash left of a home after three writes of copies, the caption's file as it was after the
/// first, and where the last write lies in the WAL.
fn crash_after_copies(root: &Path) -> (PathBuf, Vec<u8>, Range<usize>) {
    let [live, crashed] = ["live", "crashed"].map(|name| root.join(name));
    let (mut log, mut early_caption, mut last_write) = (open_log(&live), Vec::new(), 0..0);
    for seed in 0..3 {
        log.append_copies(&[Sample::new(seed, 10_000).block()], &[seed as u8]).unwrap();
        last_write = last_write.end..fs::read(wal_path(&live)).unwrap().len();
        if seed == 0 {
            early_caption = fs::read(mark_path(&live).with_extension("caption")).unwrap();
        }
    }
    copy_home(&live, &crashed).unwrap();
    (crashed, early_caption, last_write)
}

#[test]
fn a_loss_among_copies_is_reported_after_a_crash_and_their_caption_is_the_latest() {
    let root = tempdir().unwrap();
    let (home, _, last_write) = crash_after_copies(root.path());
    overwrite(&wal_path(&home), |wal| wal.truncate(last_write.start));
    let mut log = open_log(&home);
    assert_eq!(log.captions().into_iter().max(), Some((3, vec![2])));
    assert!(has_loss(&load(&mut log)));
}

#[test]
fn a_power_cut_in_a_write_that_follows_copies_is_no_loss() {
    let root = tempdir().unwrap();
    let (crashed, early_caption, last_write) = crash_after_copies(root.path());
    for offset in last_write.step_by(8 * SECTOR_BYTES).skip(1) {
        let home = root.path().join("home");
        copy_home(&crashed, &home).unwrap();
        fs::write(mark_path(&home).with_extension("caption"), &early_caption).unwrap();
        overwrite(&wal_path(&home), |wal| zero_sector(wal, offset));
        let loaded = load(&mut open_log(&home));
        assert!(loaded.samples.len() >= 2 && !has_loss(&loaded), "offset {offset}");
    }
}

#[test]
fn copies_need_no_caption_to_be_missed_once_the_log_has_closed_or_taken_an_ordinary_write() {
    for is_closed in [true, false] {
        let root = tempdir().unwrap();
        let [live, home] = ["live", "home"].map(|name| root.path().join(name));
        let mut log = open_log(&live);
        (0..2).for_each(|_| _ = log.append_copies(&[first().block()], &[]).unwrap());
        if is_closed {
            drop(log)
        } else {
            _ = append(&mut log, &[first()])
        }
        copy_home(&live, &home).unwrap();
        fs::remove_file(mark_path(&home).with_extension("caption")).unwrap();
        assert_eq!(open_log(&home).known_end(), if is_closed { 2 } else { 3 });
    }
}

#[test]
fn a_log_that_has_vanished_is_still_listed_and_its_loss_is_reported() {
    let root = tempdir().unwrap();
    append(&mut open_log(root.path()), &[first(), first()]);
    fs::remove_dir_all(root.path().join("dossiers")).unwrap();
    assert_eq!(lock(root.path()).dossiers().unwrap(), [DOSSIER]);
    assert_eq!(load(&mut open_log(root.path())).damage.unwrap().intact_from, 2);
}

#[test]
#[cfg_attr(windows, ignore = "Windows refuses to delete it")]
fn nothing_is_reported_saved_to_a_file_that_was_deleted_while_it_was_open() {
    for path_of in [log_path, wal_path] {
        let root = tempdir().unwrap();
        let mut log = open_log(root.path());
        append(&mut log, &[first()]);
        fs::remove_file(path_of(root.path())).unwrap();
        assert!(matches!(log.append(&[first().block()]), Err(Error::Damaged(_))));
    }
}

#[test]
fn an_open_log_can_be_inspected_from_outside_and_stays_usable() {
    let root = tempdir().unwrap();
    let mut log = open_log(root.path());
    append(&mut log, &[first()]);
    let inspection = log.inspection();
    append(&mut log, &[first()]);
    assert!(inspection());
    append(&mut log, &[first()]);
    assert_eq!(load_undamaged(&mut log).len(), 3);

    let inspection = log.inspection();
    overwrite(&wal_path(root.path()), |wal| wal.truncate(wal.len() - 1));
    assert!(!inspection());
}

#[test]
fn a_mark_that_an_earlier_write_shows_to_be_old_excuses_no_loss_in_the_last_write() {
    let large = Vec::from_iter((2..5).map(|seed| Sample::new(seed, 10_000)));
    let crash = Crash::after(&[vec![Sample::keystroke(1)], large]);
    let mut losses = 0;
    for offset in crash.frames[1].clone().step_by(SECTOR_BYTES).skip(1) {
        let loaded = crash.load(0, |wal| zero_sector(wal, offset));
        let lost = crash.blocks(2).iter().filter(|it| !loaded.samples.contains(it)).count();
        assert!(lost <= 1 && has_loss(&loaded) == (lost == 1), "offset {offset}");
        losses += lost;
    }
    assert!(losses > 0);
}

#[test]
fn the_intact_blocks_of_a_torn_write_are_never_deleted() {
    let large = Vec::from_iter((2..5).map(|seed| Sample::new(seed, 10_000)));
    let crash = Crash::after(&[large]);
    let mut torn = Vec::new();
    let loaded = crash.load(0, |wal| {
        let last_piece = wal.windows(4).rposition(|it| it == b"\x89TL1").unwrap();
        zero_sector(wal, last_piece + 2 * SECTOR_BYTES);
        torn = wal.clone();
    });
    assert!(loaded.samples == crash.blocks(0) && !has_loss(&loaded));
    let home = crash.root.path().join("home");
    open_log(&home).discard_damage().unwrap();
    assert!(kept_files(&home, "lost").iter().any(|file| fs::read(file).unwrap() == torn));
}

#[test]
fn a_power_cut_in_the_first_write_of_a_new_log_is_no_loss() {
    let root = tempdir().unwrap();
    let [live, crashed] = ["live", "crashed"].map(|name| root.path().join(name));
    let mut log = open_log(&live);
    // This makes the file, as the first write does before it begins.
    log.next_position().unwrap();
    copy_home(&live, &crashed).unwrap();
    append(&mut log, &[Sample::new(0, 10_000)]);
    fs::copy(wal_path(&live), wal_path(&crashed)).unwrap();
    overwrite(&wal_path(&crashed), |wal| {
        let piece = wal.windows(4).position(|it| it == b"\x89TL1").unwrap();
        zero_sector(wal, piece + 2 * SECTOR_BYTES);
    });
    let loaded = load(&mut open_log(&crashed));
    assert!(loaded.samples.is_empty() && !has_loss(&loaded));
}

#[test]
fn a_check_of_an_open_log_writes_its_mark_again_if_that_is_gone_or_old() {
    let root = tempdir().unwrap();
    let (mut log, mark) = (open_log(root.path()), mark_path(root.path()));
    append(&mut log, &[first()]);
    let older = fs::read(&mark).unwrap();
    append(&mut log, &[first()]);
    let latest = fs::read(&mark).unwrap();
    for stand_in in [Some(older), Some(Vec::new()), None] {
        stand_in.map_or_else(|| fs::remove_file(&mark), |it| fs::write(&mark, it)).unwrap();
        assert!(!log.inspection()());
        log.check().unwrap();
        assert_eq!(fs::read(&mark).unwrap(), latest);
    }
}
