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
//! while let Some(segment) = download.next_segment() {
//!     download.receive(&source.prove(segment)?)?;
//! }
//! download.finish()?;
//! assert_eq!(ben.open(id)?.expect("he has it").decrypt(0, &key)?, b"a photograph");
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod download;
mod file;
mod id;
mod import;

use std::{
    fs::{self, File},
    io::Read,
    path::PathBuf,
};

pub use download::Download;
pub use file::Blob;
pub use id::{BlobId, BlobKey, PROVEN_SEGMENT_BYTES};

use crate::{
    Durability,
    error::{At, Error},
    files::{self, Draft},
};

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
        Ok(file.map(|file| Blob::new(id, file, path)))
    }

    /// Begins to receive a blob, or goes on from the first segment that an earlier attempt did not
    /// leave intact.
    pub fn download(&self, id: BlobId) -> Result<Download, Error> {
        files::make_private_directory(&self.directory).at(&self.directory)?;
        Download::resume(id, self.path(id))
    }

    /// Deletes a blob, and any part of it that has been downloaded.
    pub fn remove(&self, id: BlobId) -> Result<(), Error> {
        let path = self.path(id);
        for path in [file::partial_path(&path), path] {
            files::if_present(fs::remove_file(&path)).at(&path)?;
        }
        Ok(())
    }

    /// Has this folder share a blob with `other`, if it is there and not yet here.
    pub fn share(&self, id: BlobId, other: &Self) -> Result<(), Error> {
        if self.contains(id) || !other.contains(id) {
            return Ok(());
        }
        let path = self.path(id);
        files::make_private_directory(&self.directory).at(&self.directory)?;
        fs::hard_link(other.path(id), &path).and_then(|()| files::sync_parent(&path)).at(&path)
    }

    fn path(&self, id: BlobId) -> PathBuf {
        self.directory.join(id.to_string())
    }
}
