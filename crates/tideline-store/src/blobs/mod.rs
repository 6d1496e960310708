//! Attached files, which can be gigabytes long and are never in memory whole.
//!
//! A file is encrypted once, under a key of its own, and every holder keeps the same ciphertext: a
//! *blob*, named by its BLAKE3 hash. A blob travels in *segments*. Each comes with its branch of the
//! hash tree, so it is verified before it is written and again whenever it is read.
//!
//! ```
//! # use tideline_store::blobs::Blobs;
//! # let [here, there] = [tempfile::tempdir()?, tempfile::tempdir()?];
//! # let [ann, ben] = [&here, &there].map(|it| Blobs::new(it.path().into(), it.path().into()));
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

mod download;
mod file;
mod id;
mod import;

use std::{
    fs::{self, File},
    io::{ErrorKind, Read},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

pub use download::Download;
pub use file::Blob;
pub use id::{BlobId, BlobKey, PROVEN_SEGMENT_BYTES};

use crate::{
    Durability,
    error::{At, Error},
    files::{self, Draft},
};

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
    directory: PathBuf,
    drafts: PathBuf,
}

impl Blobs {
    /// The blobs in `directory`, which is made when it is first needed. Imports are written in
    /// `drafts`, on the same disk, from which the caller clears what a crash leaves.
    pub fn new(directory: PathBuf, drafts: PathBuf) -> Self {
        Self { directory, drafts }
    }

    /// Encrypts all that `plaintext` gives under a fresh key, and keeps it durably. If that fails,
    /// nothing is kept.
    pub fn import(
        &self,
        plaintext: impl Read,
        limit_bytes: u64,
    ) -> Result<(BlobId, BlobKey), Error> {
        let draft = Draft::beside(&self.drafts.join("blob"))?;
        let (id, key) = import::encrypt(plaintext, limit_bytes, &draft)?;
        let path = self.path(id);
        files::make_private_directory(&self.directory).at(&self.directory)?;
        draft.publish(&path, Durability::Durable).at(&path)?;
        Ok((id, key))
    }

    /// Whether a blob is here whole, as far as is known without reading it.
    pub fn contains(&self, id: BlobId) -> bool {
        self.path(id).is_file()
    }

    /// Opens a blob, if it is here whole.
    pub fn open(&self, id: BlobId) -> Result<Option<Blob>, Error> {
        let path = self.path(id);
        let file = files::if_present(File::open(&path)).at(&path)?;
        Ok(file.map(|file| Blob::whole(id, file, path)))
    }

    /// How much of a blob is here, as far as is known without reading it.
    pub fn condition(&self, id: BlobId) -> Condition {
        let found = self.places(id).into_iter().find(|(_, path)| path.is_file());
        found.map_or(Condition::Absent, |(condition, _)| condition)
    }

    /// The id, as it is displayed, of each blob that is here whole.
    pub fn whole(&self) -> Vec<String> {
        let files = files::files_in(&self.directory).unwrap_or_default();
        let whole = files.iter().filter(|path| path.extension().is_none());
        whole.filter_map(|path| Some(path.file_name()?.to_str()?.into())).collect()
    }

    /// Whether any blob here is known to be damaged.
    pub fn has_damage(&self) -> bool {
        let files = files::files_in(&self.directory).unwrap_or_default();
        files.iter().any(|path| path.extension().is_some_and(|it| it == file::DAMAGED_EXTENSION))
    }

    /// Opens whatever is here of a blob, so that its sound segments can be read.
    pub fn open_any(&self, id: BlobId) -> Result<Option<Blob>, Error> {
        let [_, unfinished @ ..] = self.places(id);
        let mut found = self.open(id)?;
        for (_, path) in unfinished {
            if found.is_none() {
                let file = files::if_present(File::open(&path)).at(&path)?;
                found = file.map(|file| Blob::unfinished(id, file, self.path(id)));
            }
        }
        Ok(found)
    }

    /// Begins to receive a blob, or goes on with what an earlier attempt or damage has left intact.
    pub fn download(&self, id: BlobId) -> Result<Download, Error> {
        files::make_private_directory(&self.directory).at(&self.directory)?;
        Download::resume(id, self.path(id))
    }

    /// Deletes a blob, and any part of it that has been downloaded.
    pub fn remove(&self, id: BlobId) -> Result<(), Error> {
        for (_, path) in self.places(id) {
            files::if_present(fs::remove_file(&path)).at(&path)?;
        }
        Ok(())
    }

    /// Has a blob whose file has vanished count as damaged in every segment.
    pub fn mark_lost(&self, id: BlobId) -> Result<(), Error> {
        let path = file::damaged_path(&self.path(id));
        files::make_private_directory(&self.directory).at(&self.directory)?;
        files::private_file().open(&path).map(drop).at(&path)
    }

    /// Has a blob count as damaged if its file is too short to hold it.
    pub fn mark_if_cut(&self, id: BlobId) -> Result<(), Error> {
        let path = self.path(id);
        if path.metadata().is_ok_and(|it| it.len() < id.tree().size()) {
            files::if_present(fs::rename(&path, file::damaged_path(&path))).at(&path)?;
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
        files::make_private_directory(&self.directory).at(&self.directory)?;
        match fs::hard_link(there, &here) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
            linked => linked.and_then(|()| files::sync_parent(&here)).at(&here),
        }
    }

    /// Where a blob is in each condition, the best first.
    fn places(&self, id: BlobId) -> [(Condition, PathBuf); 3] {
        let path = self.path(id);
        let (damaged, partial) = (file::damaged_path(&path), file::partial_path(&path));
        [(Condition::Whole, path), (Condition::Damaged, damaged), (Condition::Partial, partial)]
    }

    fn path(&self, id: BlobId) -> PathBuf {
        self.directory.join(id.to_string())
    }
}

fn is_same_file(one: &Path, other: &Path) -> bool {
    let identity = |path: &Path| path.metadata().ok().map(|it| (it.dev(), it.ino()));
    identity(one).is_some_and(|it| Some(it) == identity(other))
}
