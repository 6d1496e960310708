//! Flipped bytes, in a log that was closed and in one that a crash left with its WAL.

use std::{fs, ops::Range, path::PathBuf};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::{TempDir, tempdir};
use tideline_disk_faults::flip_bytes;
use tideline_store::Error;

use crate::fixture::*;

const PAGE_BYTES: usize = 16_384;
const FRAME_BYTES: usize = PAGE_BYTES + 24;

/// The files of a log that has been appended to, compacted and removed from.
struct Specimen {
    root: TempDir,
    /// The database, its WAL and its acknowledged mark.
    files: [(PathBuf, Vec<u8>); 3],
    loaded: Loaded,
}

impl Specimen {
    fn new(has_crashed: bool) -> Self {
        let root = tempdir().unwrap();
        let mut log = open_log(root.path());
        append(&mut log, &(0..90).map(Sample::keystroke).collect::<Vec<_>>());
        log.replace(0..=79, Sample::new(90, 45_000).block()).unwrap();
        log.remove(82..=83).unwrap();
        drop(log);
        let mut log = open_log(root.path());
        append(&mut log, &[Sample::new(91, 20_032)]);
        for seed in 92..95 {
            append(&mut log, &[Sample::keystroke(seed)]);
        }
        let loaded = load(&mut log);
        let _still_open = has_crashed.then_some(log);
        let files = [log_path, wal_path, mark_path].map(|path_of| {
            let path = path_of(root.path());
            (path.clone(), fs::read(path).unwrap())
        });
        Self { root, files, loaded }
    }

    /// Flips one byte, and checks that nothing is lost and that the log works afterwards. Returns
    /// whether it was noticed.
    fn survives_flip(&self, file: usize, offset: usize, mask: u8) -> bool {
        let mut files = self.files.clone();
        files[file].1[offset] ^= mask;
        for (path, bytes) in &files {
            fs::write(path, bytes).unwrap();
        }
        let context = format!("file {file}, offset {offset}, mask {mask}");

        let mut log = open_log(self.root.path());
        let Loaded { mut samples, damage, .. } = load(&mut log);
        assert_eq!(samples, self.loaded.samples, "{context}");
        assert!(damage.as_ref().is_none_or(|it| it.intact_from == 0), "{damage:?}: {context}");

        samples.push(Sample::new(99, 20_032));
        let added = samples[samples.len() - 1].block();
        if let Err(error) = log.append(&[added]) {
            assert!(matches!(error, Error::Damaged(_)), "{error}: {context}");
            log.append(&[added]).unwrap();
        }
        log.discard_damage().unwrap();
        drop(log);
        assert_eq!(load(&mut open_log(self.root.path())).samples, samples, "{context}");
        damage.is_some()
    }

    /// Damages eight bytes beyond repair, and checks that only blocks whose own bytes were hit are
    /// lost, that the report covers them, and that the log works afterwards. Returns whether any was.
    fn loses_only_what_is_hit(&self, file: usize, offset: usize) -> bool {
        self.files.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
        ruin(&self.files[file].0, offset);
        let context = format!("file {file}, offset {offset}");

        let mut log = open_log(self.root.path());
        let Loaded { mut samples, damage, positions } = load(&mut log);
        let hit = [offset, offset + 7].map(|offset| block_at(&self.files[file].1, offset));
        let mut was_lost = false;
        for (&position, sample) in self.loaded.positions.iter().zip(&self.loaded.samples) {
            if !samples.contains(sample) {
                // What a lost block replaced may still be in the file, and then stands in for it.
                let is_stood_in_for = position == 79 && positions.contains(&79);
                let is_reported =
                    damage.as_ref().is_some_and(|it| it.intact_from > position || is_stood_in_for);
                assert!(hit.contains(&Some(position)) && is_reported, "lost {position}: {context}");
                was_lost = true;
            }
        }
        // Only the loss of a replacement or of a removal's mark may bring back older blocks.
        let is_exact = samples == self.loaded.samples;
        assert!(is_exact || was_lost || hit.contains(&Some(83)), "extra blocks: {context}");

        samples.push(Sample::new(99, 20_032));
        let added = samples[samples.len() - 1].block();
        log.append(&[added]).or_else(|_| log.append(&[added])).unwrap();
        log.discard_damage().unwrap();
        drop(log);
        assert_eq!(load(&mut open_log(self.root.path())).samples, samples, "{context}");
        was_lost
    }

    fn survives_flips(&self, file: usize, offsets: impl Iterator<Item = usize>) {
        let mut random = ChaCha8Rng::seed_from_u64(0);
        let noticed = offsets
            .filter(|&offset| self.survives_flip(file, offset, random.random_range(1..=u8::MAX)));
        assert!(noticed.count() > 0);
    }

    fn size(&self, file: usize) -> usize {
        self.files[file].1.len()
    }
}

/// The position of the block whose piece covers `offset`, by the layout in `piece.rs`.
fn block_at(bytes: &[u8], offset: usize) -> Option<u64> {
    let start = (0..=offset).rfind(|&start| bytes[start..].starts_with(b"\x89TL1"))?;
    let number = |at: usize| u32::from_le_bytes(*bytes[start + at..].first_chunk().unwrap());
    let body = (number(32) + number(36) - number(8) * 16_256).min(16_256);
    (offset < start + 72 + body as usize).then(|| number(20).into())
}

/// `within` of each `stride` bytes in `whole`.
fn each(whole: Range<usize>, stride: usize, within: Range<usize>) -> impl Iterator<Item = usize> {
    whole.step_by(stride).flat_map(move |start| within.clone().map(move |offset| start + offset))
}

#[test]
fn a_flipped_byte_in_the_header_or_schema_loses_nothing() {
    Specimen::new(false).survives_flips(0, (0..112).chain(PAGE_BYTES - 200..PAGE_BYTES));
}

#[test]
fn a_flipped_byte_in_the_structure_of_a_page_loses_nothing() {
    let specimen = Specimen::new(false);
    specimen.survives_flips(0, each(0..specimen.size(0), PAGE_BYTES, 0..16));
    specimen.survives_flips(0, each(0..specimen.size(0), PAGE_BYTES, PAGE_BYTES - 12..PAGE_BYTES));
}

#[test]
fn a_flipped_byte_in_the_framing_of_the_wal_loses_no_later_commit() {
    let specimen = Specimen::new(true);
    specimen.survives_flips(1, (0..32).chain(each(32..specimen.size(1), FRAME_BYTES, 0..24)));
}

#[test]
fn a_flipped_byte_anywhere_loses_nothing() {
    let specimen = Specimen::new(true);
    for file in [0, 1] {
        specimen.survives_flips(file, (0..specimen.size(file)).step_by(997));
    }
}

#[test]
fn damage_beyond_repair_anywhere_loses_at_most_the_block_that_it_hit() {
    let specimen = Specimen::new(true);
    for file in [0, 1] {
        let offsets = (0..specimen.size(file) - 8).step_by(997);
        assert!(offsets.filter(|&at| specimen.loses_only_what_is_hit(file, at)).count() > 0);
    }
}

#[test]
#[ignore = "takes about five minutes of one core: make test-damage"]
fn a_flip_of_every_eleventh_byte_in_turn_loses_nothing() {
    std::thread::scope(|scope| {
        for (has_crashed, file) in [(false, 0), (true, 0), (true, 1)] {
            for share in 0..4 {
                scope.spawn(move || {
                    let specimen = Specimen::new(has_crashed);
                    specimen.survives_flips(file, (share * 11..specimen.size(file)).step_by(44));
                });
            }
        }
    });
}

#[test]
fn a_flipped_byte_in_the_header_of_a_piece_loses_nothing() {
    let specimen = Specimen::new(false);
    let pieces = specimen.files[0].1.windows(4).enumerate().filter(|(_, it)| *it == b"\x89TL1");
    specimen.survives_flips(0, pieces.step_by(16).flat_map(|(start, _)| start..start + 72));
}

#[test]
fn the_loss_of_the_last_block_is_reported_by_every_load_until_it_is_accepted() {
    let root = tempdir().unwrap();
    let written: Vec<_> = (0..3).map(|seed| Sample::new(seed, 200_032)).collect();
    append(&mut open_log(root.path()), &written);
    ruin(&log_path(root.path()), 600_000);
    let damaged = fs::read(log_path(root.path())).unwrap();
    for _ in 0..3 {
        let Loaded { samples, damage, .. } = load(&mut open_log(root.path()));
        assert_eq!((&samples[..], damage.unwrap().intact_from), (&written[..2], 3));
    }
    let mut log = open_log(root.path());
    assert_eq!(append(&mut log, &written[..1]), 3);
    log.accept_damage().unwrap();
    log.discard_damage().unwrap();
    assert_eq!(load_undamaged(&mut log).len(), 3);
    assert!(fs::read(&kept_files(root.path(), "lost")[0]).unwrap() == damaged);
}

#[test]
fn a_damaged_note_of_damage_still_reports_it() {
    let root = tempdir().unwrap();
    append(&mut open_log(root.path()), &[Sample::keystroke(0)]);
    overwrite(&log_path(root.path()), |bytes| bytes[0] ^= 1);
    assert_eq!(load(&mut open_log(root.path())).damage.unwrap().intact_from, 0);
    overwrite(&kept_files(root.path(), "damage")[0], |bytes| bytes[0] ^= 1);
    let mut log = open_log(root.path());
    assert_eq!(load(&mut log).damage.unwrap().intact_from, u64::MAX);
    log.discard_damage().unwrap();
    assert!(load(&mut log).damage.is_none() && kept_files(root.path(), "damaged").is_empty());
}

#[test]
fn many_flipped_bytes_lose_at_most_a_block_each() {
    for seed in 0..20 {
        let root = tempdir().unwrap();
        let written: Vec<_> = (0..200).map(|seed| Sample::new(seed, 3_064)).collect();
        append(&mut open_log(root.path()), &written);
        flip_bytes(root.path(), 30, &mut ChaCha8Rng::seed_from_u64(seed)).unwrap();
        let Loaded { samples, damage, .. } = load(&mut open_log(root.path()));
        assert!(damage.is_some() && samples.len() >= 170);
        let mut in_order = written.iter();
        assert!(samples.iter().all(|sample| in_order.any(|written| written == sample)));
        let again = load(&mut open_log(root.path()));
        assert_eq!((again.samples, again.damage), (samples, damage));
    }
}

#[test]
fn positions_given_before_and_after_the_damage_stay_valid() {
    let root = tempdir().unwrap();
    let written: Vec<_> = (0..10).map(|seed| Sample::new(seed, 200_032)).collect();
    append(&mut open_log(root.path()), &written);
    ruin(&log_path(root.path()), 1_200_000);
    let mut log = open_log(root.path());
    assert_eq!(load(&mut log).positions, [0, 1, 2, 3, 4, 6, 7, 8, 9]);
    log.remove(3..=7).unwrap();
    log.accept_damage().unwrap();
    assert_eq!(load_undamaged(&mut log), [&written[..3], &written[8..]].concat());
}

#[test]
fn a_last_row_that_sqlite_silently_overlooks_is_found() {
    let root = tempdir().unwrap();
    let written: Vec<_> = (0..3).map(Sample::keystroke).collect();
    append(&mut open_log(root.path()), &written);
    // The third page holds the pieces, and its fifth byte counts them.
    overwrite(&log_path(root.path()), |bytes| bytes[2 * PAGE_BYTES + 4] ^= 1);
    let Loaded { samples, damage, .. } = load(&mut open_log(root.path()));
    assert!(damage.is_some());
    assert_eq!(samples, written);
}

#[test]
fn a_write_that_meets_damage_is_refused_and_mends_the_file() {
    let root = tempdir().unwrap();
    let written: Vec<_> = (0..10).map(|seed| Sample::new(seed, 200_032)).collect();
    append(&mut open_log(root.path()), &written);
    let mut log = open_log(root.path());
    assert_eq!(load_undamaged(&mut log), written);
    overwrite(&log_path(root.path()), |bytes| bytes[20 * PAGE_BYTES] ^= 1);
    assert!(matches!(log.remove(0..=4), Err(Error::Damaged(_))));
    let Loaded { samples, damage, .. } = load(&mut log);
    assert!(damage.is_some());
    assert_eq!(samples, written);
    log.remove(0..=4).unwrap();
    log.discard_damage().unwrap();
    assert_eq!(load_undamaged(&mut log), written[5..]);
}

#[test]
fn another_dossiers_file_gives_no_block_and_is_left_as_it_is() {
    let root = tempdir().unwrap();
    let home = lock(root.path());
    append(&mut home.log(&[1; 32]).unwrap(), &[Sample::keystroke(0)]);
    fs::rename(home.log_path(&[1; 32]), home.log_path(&DOSSIER)).unwrap();
    let loaded = home.log(&DOSSIER).unwrap().load(|_, _| panic!("it gave a block"));
    assert!(matches!(loaded, Err(Error::ForeignLog(_))));
    assert!(matches!(home.log(&DOSSIER).unwrap().discard_damage(), Err(Error::ForeignLog(_))));
    fs::rename(home.log_path(&DOSSIER), home.log_path(&[1; 32])).unwrap();
    assert_eq!(load_undamaged(&mut home.log(&[1; 32]).unwrap()), [Sample::keystroke(0)]);
}

#[test]
fn salvage_is_not_fooled_by_a_block_pasted_inside_another() {
    let (forge, root) = (tempdir().unwrap(), tempdir().unwrap());
    append(&mut open_log(forge.path()), &[Sample::keystroke(0)]);
    let paste = Sample(fs::read(log_path(forge.path())).unwrap());
    let written = [paste.clone(), Sample::joining(&[Sample(vec![0; 1_000]), paste])];
    append(&mut open_log(root.path()), &written);
    overwrite(&log_path(root.path()), |bytes| bytes[0] ^= 1);
    assert_eq!(load(&mut open_log(root.path())).samples, written);
}

#[test]
fn a_file_cut_short_keeps_the_blocks_before_the_cut() {
    let root = tempdir().unwrap();
    let written: Vec<_> = (0..10).map(|seed| Sample::new(seed, 200_032)).collect();
    append(&mut open_log(root.path()), &written);
    overwrite(&log_path(root.path()), |bytes| bytes.truncate(1_200_000));
    let Loaded { samples, damage, .. } = load(&mut open_log(root.path()));
    assert!(damage.is_some());
    assert_eq!(samples, written[..5]);
}
