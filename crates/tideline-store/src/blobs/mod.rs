//! Attached files, which can be gigabytes long and are never in memory whole.
//!
//! A file is encrypted once, under a key of its own, and every holder keeps the same ciphertext: a
//! *blob*, named by its BLAKE3 hash. A blob travels in *segments*. Each comes with its branch of the
//! hash tree, so it is verified before it is written and again whenever it is read.
//!
//! ```
//! # use tideline_store::Home;
//! # let [here, there] = [tempfile::tempdir()?, tempfile::tempdir()?];
//! # let blobs = |it| Home::open(it)?.lock(Default::default()).map(|it| it.blobs(&[7; 32]));
//! # let (ann, ben) = (blobs(&here)?, blobs(&there)?);
//! let (id, key) = ann.import(&b"a photograph"[..], 1000)?;
//!
//! let (source, mut download) = (ann.open(id)?.expect("she has it"), ben.download(id)?);
//! for segment in download.missing().clone() {
//!     download.receive(segment, &source.prove(segment)?)?;
//! }
//! assert!(download.finish()?);
//! assert_eq!(ben.open(id)?.expect("he has it").decrypt(0, &key)?, b"a photograph");
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod comparison;
mod download;
mod file;
mod id;
mod import;

use std::{
    collections::HashSet,
    io::{self, ErrorKind, Read},
    thread,
    time::SystemTime,
};

pub use comparison::Comparison;
pub use download::Download;
pub use file::Blob;
pub use id::{BlobId, BlobKey, PLAINTEXT_BYTES, PROVEN_SEGMENT_BYTES};

use crate::{
    Durability, HomePath,
    error::{At, Error},
    files::{self, Draft},
};

/// How many files are synced at once. The file system then commits them together.
const SYNCS_AT_ONCE: usize = 16;

/// A file that has been encrypted, and is forgotten unless it is [kept](Blobs::keep).
pub struct Staged {
    /// The blob that it is to be.
    pub id: BlobId,
    /// What opens that.
    pub key: BlobKey,
    draft: Draft,
}

/// What a folder has, as far as is known without reading any blob.
#[derive(Debug, Default)]
pub struct Stock {
    /// The blobs that are whole.
    pub whole: HashSet<BlobId>,
    /// Those of which a damaged or unfinished file is here.
    pub unfinished: HashSet<BlobId>,
    /// Whether any is known to be damaged.
    pub has_damage: bool,
}

/// How much of a blob is in a folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    /// All of it, and no damage has been met.
    Whole,
    /// It was whole, and at least one segment has been found damaged.
    Damaged,
    /// A download has begun.
    Partial,
    /// Nothing.
    Absent,
}

/// A folder of blobs.
#[derive(Clone, Debug)]
pub struct Blobs {
    directory: HomePath,
    drafts: HomePath,
}

impl Blobs {
    /// The blobs in `directory`, which is made when it is first needed. Imports are written in
    /// `drafts`, on the same disk, from which the caller clears what a crash leaves.
    pub(crate) fn within(directory: HomePath, drafts: HomePath) -> Self {
        Self { directory, drafts }
    }

    /// Encrypts all that `plaintext` gives under a fresh key, and keeps it durably. If that fails,
    /// nothing is kept.
    pub fn import(
        &self,
        plaintext: impl Read,
        limit_bytes: u64,
    ) -> Result<(BlobId, BlobKey), Error> {
        let staged = self.stage(plaintext, limit_bytes)?;
        let imported = (staged.id, staged.key);
        self.keep(vec![staged]).map(|()| imported)
    }

    /// The first half of an [import](Self::import).
    pub fn stage(&self, plaintext: impl Read, limit_bytes: u64) -> Result<Staged, Error> {
        let mut key = BlobKey::default();
        getrandom::fill(&mut key).map_err(io::Error::from).at(&self.drafts)?;
        self.stage_under(key, plaintext, limit_bytes)
    }

    /// Makes an earlier blob again, of a file that a [`Comparison`] has found to be its own. Any other would reuse
    /// that blob's nonces.
    pub fn restage(&self, same: Staged, key: BlobKey) -> Result<Staged, Error> {
        let (file, path) = (same.draft.file(), same.draft.path());
        let blob = Blob::unfinished(same.id, file.try_clone().at(path)?, path.clone());
        self.stage_under(key, import::Plaintext::of(blob, same.key), same.id.size_bytes)
    }

    fn stage_under(
        &self,
        key: BlobKey,
        plaintext: impl Read,
        limit_bytes: u64,
    ) -> Result<Staged, Error> {
        let draft = Draft::beside(&self.drafts.join("blob"))?;
        let id = import::encrypt(plaintext, limit_bytes, &key, &draft)?;
        Ok(Staged { id, key, draft })
    }

    /// The second half, for many files in little more time than one takes.
    pub fn keep(&self, staged: Vec<Staged>) -> Result<(), Error> {
        let sync = |some: &[Staged]| some.iter().try_for_each(|it| it.draft.sync());
        thread::scope(|scope| {
            let mut shares = staged.chunks(staged.len().div_ceil(SYNCS_AT_ONCE).max(1));
            let own = shares.next().unwrap_or_default();
            let others = Vec::from_iter(shares.map(|some| scope.spawn(move || sync(some))));
            let joined = others.into_iter().map(|it| it.join().expect("a sync does not panic"));
            joined.fold(sync(own), Result::and)
        })?;
        self.directory.make_folder().at(&self.directory)?;
        let (ids, mut last) = (Vec::from_iter(staged.iter().map(|it| it.id)), None);
        for Staged { id, draft, .. } in staged {
            let path = last.insert(self.path(id));
            draft.publish(path, Durability::Cache).at(path)?;
        }
        last.map_or(Ok(()), |path| path.sync_parent().at(&path))?;
        // Only one that has been made again has any such remains.
        for [_, unfinished @ ..] in ids.into_iter().map(|id| self.places(id)) {
            unfinished.iter().filter(|it| it.1.is_file()).for_each(|it| _ = it.1.remove());
        }
        Ok(())
    }

    /// Whether a blob is here whole, as far as is known without reading it.
    pub fn contains(&self, id: BlobId) -> bool {
        self.path(id).is_file()
    }

    /// Whether a blob is here whole, as reading all of it shows.
    pub fn is_sound(&self, id: BlobId) -> bool {
        let is_read = |blob: Blob| (0..id.segments()).all(|it| blob.prove(it).is_ok());
        self.open(id).ok().flatten().is_some_and(is_read)
    }

    /// Opens a blob, if it is here whole.
    pub fn open(&self, id: BlobId) -> Result<Option<Blob>, Error> {
        let path = self.path(id);
        let file = files::if_present(path.open()).at(&path)?;
        Ok(file.map(|file| Blob::whole(id, file, path)))
    }

    /// How much of a blob is here, as far as is known without reading it.
    pub fn condition(&self, id: BlobId) -> Condition {
        let found = self.places(id).into_iter().find(|(_, path)| path.is_file());
        found.map_or(Condition::Absent, |(condition, _)| condition)
    }

    /// Lists the folder.
    pub fn stock(&self) -> Stock {
        let mut stock = Stock::default();
        let entries = self.directory.for_reading().and_then(std::fs::read_dir);
        for name in entries.into_iter().flatten().flatten().map(|it| it.file_name()) {
            let name = name.to_string_lossy();
            stock.has_damage |= name.ends_with(file::DAMAGED_EXTENSION);
            match name.split_once('.') {
                Some((stem, _)) => stock.unfinished.extend(BlobId::parse(stem)),
                None => stock.whole.extend(BlobId::parse(&name)),
            }
        }
        stock
    }

    /// When the [stock](Self::stock) may last have changed, by the file system's clock.
    pub fn changed_at(&self) -> Option<SystemTime> {
        self.directory.metadata().and_then(|it| it.modified()).ok()
    }

    /// Opens whatever is here of a blob, so that its sound segments can be read.
    pub fn open_any(&self, id: BlobId) -> Result<Option<Blob>, Error> {
        let [_, unfinished @ ..] = self.places(id);
        let mut found = self.open(id)?;
        for (_, path) in unfinished {
            if found.is_none() {
                let file = files::if_present(path.open()).at(&path)?;
                found = file.map(|file| Blob::unfinished(id, file, self.path(id)));
            }
        }
        Ok(found)
    }

    /// Begins to receive a blob, or goes on with what an earlier attempt or damage has left intact.
    pub fn download(&self, id: BlobId) -> Result<Download, Error> {
        self.directory.make_folder().at(&self.directory)?;
        Download::resume(id, self.path(id))
    }

    /// Deletes a blob, and any part of it that has been downloaded.
    pub fn remove(&self, id: BlobId) -> Result<(), Error> {
        for (_, path) in self.places(id) {
            files::if_present(path.remove()).at(&path)?;
        }
        Ok(())
    }

    /// Has a blob whose file has vanished count as damaged in every segment.
    pub fn mark_lost(&self, id: BlobId) -> Result<(), Error> {
        let path = file::damaged_path(&self.path(id));
        self.directory.make_folder().at(&self.directory)?;
        path.create().map(drop).at(&path)
    }

    /// Has a blob count as damaged if its file is too short to hold it.
    pub fn mark_if_cut(&self, id: BlobId) -> Result<(), Error> {
        let path = self.path(id);
        if path.metadata().is_ok_and(|it| it.len() < id.tree().size()) {
            files::if_present(path.rename(&file::damaged_path(&path))).at(&path)?;
        }
        Ok(())
    }

    /// Has this folder share what `other` has of a blob, if that is more than is here.
    pub fn share(&self, id: BlobId, other: &Self) -> Result<(), Error> {
        let places = self.places(id).into_iter().zip(other.places(id));
        let mut better = places.take_while(|((_, here), _)| !here.is_file());
        let Some(((_, here), (_, there))) = better.find(|(_, (_, there))| there.is_file()) else {
            return Ok(());
        };
        // The other folder may not know yet that the file which the two share is damaged.
        if is_same_file(&there, &file::damaged_path(&self.path(id))) {
            return Ok(());
        }
        self.directory.make_folder().at(&self.directory)?;
        match there.link(&here) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
            Ok(()) => here.sync_parent().at(&here),
            // FAT and exFAT have no links.
            Err(_) => {
                let draft = Draft::beside(&self.drafts.join(id.to_string()))?;
                there.open().and_then(|mut it| io::copy(&mut it, &mut draft.file())).at(&here)?;
                draft.publish(&here, Durability::Durable).at(&here)
            }
        }
    }

    /// Where a blob is in each condition, the best first.
    fn places(&self, id: BlobId) -> [(Condition, HomePath); 3] {
        let path = self.path(id);
        let (damaged, partial) = (file::damaged_path(&path), file::partial_path(&path));
        [(Condition::Whole, path), (Condition::Damaged, damaged), (Condition::Partial, partial)]
    }

    fn path(&self, id: BlobId) -> HomePath {
        self.directory.join(id.to_string())
    }
}

fn is_same_file(one: &HomePath, other: &HomePath) -> bool {
    let identity = |path: &HomePath| path.status().ok().map(|it| it.id);
    identity(one).is_some_and(|it| Some(it) == identity(other))
}
