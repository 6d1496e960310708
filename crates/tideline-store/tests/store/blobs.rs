//! Attached files: what is imported comes back, and nothing false is ever written or read.

use std::{fs, io, path::PathBuf};

use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;
use tideline_platform::file::{read_exact_at, write_all_at};
use tideline_store::{
    Error,
    blobs::{BlobId, BlobKey, Blobs, Condition, Download},
};

/// How much of a file is in one segment.
use crate::fixture::{DOSSIER, lock};

const SEGMENT: usize = (256 << 10) - 16;

struct Holder {
    folder: TempDir,
    blobs: Blobs,
}

impl Holder {
    fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        Self { blobs: lock(folder.path()).blobs(&DOSSIER), folder }
    }

    /// The blobs, and any drafts of them.
    fn files(&self) -> Vec<PathBuf> {
        let folders = ["dossiers".into(), format!("blobs/{}", hex::encode(DOSSIER))];
        let listings = folders.into_iter().flat_map(|it| fs::read_dir(self.folder.path().join(it)));
        listings.flatten().map(|entry| entry.unwrap().path()).collect()
    }

    fn read(&self, id: BlobId, key: &BlobKey) -> Result<Vec<u8>, Error> {
        let blob = self.blobs.open(id)?.unwrap();
        let parts = (0..id.segments()).map(|segment| blob.decrypt(segment, key));
        Ok(parts.collect::<Result<Vec<_>, _>>()?.concat())
    }

    /// Gives `download` up to so many segments, and says how many it wanted.
    fn send(&self, id: BlobId, download: &mut Download, most: usize) -> usize {
        let blob = self.blobs.open(id).unwrap().unwrap();
        let wanted = download.missing().clone().into_iter().take(most);
        wanted.map(|it| download.receive(it, &blob.prove(it)?)).map(Result::unwrap).count()
    }

    fn flip_bit(&self, offset: u64) {
        let file = fs::File::options().read(true).write(true).open(&self.files()[0]).unwrap();
        let mut byte = [0];
        read_exact_at(&file, &mut byte, offset).unwrap();
        write_all_at(&file, &[byte[0] ^ 1], offset).unwrap();
    }
}

fn noise(bytes: usize) -> Vec<u8> {
    let mut noise = vec![0; bytes];
    ChaCha8Rng::seed_from_u64(bytes as u64).fill_bytes(&mut noise);
    noise
}

#[test]
fn a_file_of_any_size_reaches_another_holder_unchanged() {
    for size in [0, 1, 1008, 1009, SEGMENT - 1, SEGMENT, SEGMENT + 1, 2 * SEGMENT, 5 * SEGMENT + 7]
    {
        let (ann, ben, file) = (Holder::new(), Holder::new(), noise(size));
        let (id, key) = ann.blobs.import(&file[..], u64::MAX).unwrap();
        let mut download = ben.blobs.download(id).unwrap();
        ann.send(id, &mut download, usize::MAX);
        assert!(!ben.blobs.contains(id));
        download.finish().unwrap();
        assert!(ben.read(id, &key).unwrap() == file, "{size}");
        assert!(fs::read(&ann.files()[0]).unwrap() == fs::read(&ben.files()[0]).unwrap());
    }
}

#[test]
fn a_segment_that_is_altered_cut_short_or_out_of_turn_is_refused() {
    let (ann, ben, file) = (Holder::new(), Holder::new(), noise(3 * SEGMENT));
    let (id, key) = ann.blobs.import(&file[..], u64::MAX).unwrap();
    let (blob, mut download) =
        (ann.blobs.open(id).unwrap().unwrap(), ben.blobs.download(id).unwrap());
    let mut random = ChaCha8Rng::seed_from_u64(0);
    for segment in 0..3 {
        let genuine = blob.prove(segment).unwrap();
        let mut lies = vec![genuine[..genuine.len() - 1].to_vec(), Vec::new()];
        lies.push(blob.prove((segment + 1) % 3).unwrap());
        for at in [0, 63, random.random_range(0..genuine.len()), genuine.len() - 1] {
            let mut altered = genuine.clone();
            altered[at] ^= 1;
            lies.push(altered);
        }
        for lie in lies {
            assert!(!id.is_proven(segment, &lie));
            assert!(matches!(download.receive(segment, &lie), Err(Error::FalseSegment)));
        }
        assert!(id.is_proven(segment, &genuine));
        download.receive(segment, &genuine).unwrap();
    }
    download.finish().unwrap();
    assert!(ben.read(id, &key).unwrap() == file);
}

#[test]
fn a_download_goes_on_with_the_segments_that_are_not_intact() {
    let (ann, ben, file) = (Holder::new(), Holder::new(), noise(6 * SEGMENT));
    let (id, key) = ann.blobs.import(&file[..], u64::MAX).unwrap();
    ann.send(id, &mut ben.blobs.download(id).unwrap(), 4);
    assert_eq!(ben.blobs.download(id).unwrap().missing().first(), Some(&4));
    ben.flip_bit(2 * SEGMENT as u64 + 100);

    let mut download = ben.blobs.download(id).unwrap();
    assert_eq!(ann.send(id, &mut download, usize::MAX), 3);
    download.finish().unwrap();
    assert!(ben.read(id, &key).unwrap() == file);
}

#[test]
fn damage_to_any_segment_is_noticed_and_costs_only_that_segment() {
    let file = noise(3 * SEGMENT);
    for offset in [0, SEGMENT + 20, 3 * SEGMENT + 47] {
        let ann = Holder::new();
        let (id, key) = ann.blobs.import(&file[..], u64::MAX).unwrap();
        ann.flip_bit(offset as u64);
        assert!(matches!(ann.read(id, &key), Err(Error::BlobDamaged)), "{offset}");
        assert!(!ann.blobs.contains(id) && ann.files().len() == 1);
        assert_eq!(ann.blobs.condition(id), Condition::Damaged);
        let rest = ann.blobs.open_any(id).unwrap().unwrap();
        assert_eq!((0..3).filter(|&segment| rest.prove(segment).is_ok()).count(), 2);
        assert_eq!(ann.blobs.download(id).unwrap().missing().len(), 1);
    }
}

#[test]
fn a_damaged_hash_tree_is_rebuilt_from_the_content() {
    let file = noise(3 * SEGMENT);
    for (offset, was_set_aside) in [(0, false), (100, false), (127, true)] {
        let ann = Holder::new();
        let (id, key) = ann.blobs.import(&file[..], u64::MAX).unwrap();
        let (path, sound) = (ann.files().remove(0), fs::read(&ann.files()[0]).unwrap());
        ann.flip_bit(3 * SEGMENT as u64 + 48 + offset);
        if was_set_aside {
            fs::rename(&path, path.with_extension("part")).unwrap();
            assert!(ann.blobs.download(id).unwrap().finish().unwrap());
        }
        assert!(ann.read(id, &key).unwrap() == file && fs::read(path).unwrap() == sound);
    }
}

#[test]
fn a_false_key_or_size_harms_nothing() {
    let (ann, file) = (Holder::new(), noise(2 * SEGMENT));
    let (id, key) = ann.blobs.import(&file[..], u64::MAX).unwrap();
    assert!(matches!(ann.read(id, &[0; 32]), Err(Error::WrongBlobKey)));
    assert!(ann.blobs.open(BlobId { size_bytes: 5, ..id }).unwrap().is_none());
    assert!(ann.read(id, &key).unwrap() == file);
}

#[test]
fn an_import_that_fails_leaves_nothing() {
    struct Broken;
    impl io::Read for Broken {
        fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
            Err(io::ErrorKind::BrokenPipe.into())
        }
    }
    let (ann, file) = (Holder::new(), noise(2 * SEGMENT));
    let too_large = ann.blobs.import(&file[..], file.len() as u64 - 1);
    assert!(matches!(too_large, Err(Error::FileTooLarge { .. })));
    let cut_off = ann.blobs.import(io::Read::chain(&file[..], Broken), u64::MAX);
    assert!(matches!(cut_off, Err(Error::Input(_))));
    assert_eq!(ann.files(), Vec::<PathBuf>::new());
}
