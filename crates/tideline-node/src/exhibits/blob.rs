//! Putting a file into this peer's home, and reading it back.

use std::{io::Read, ops::Range, sync::Arc};

use tideline_core::{Attachment, Digest, OpId, limits::ATTACHMENT_BYTES};
use tideline_store::blobs::{Blob, BlobId, BlobKey, Blobs};

use crate::{Error, Peer};

/// An exhibit's bytes, verified and decrypted a part at a time.
pub struct ExhibitReader {
    blob: Arc<Blob>,
    key: BlobKey,
    unread: Range<u32>,
}

impl ExhibitReader {
    /// The next part, unless all have been read.
    pub async fn next(&mut self) -> Result<Option<Vec<u8>>, Error> {
        let Some(segment) = self.unread.next() else { return Ok(None) };
        let (blob, key) = (self.blob.clone(), self.key);
        on_disk(move || blob.decrypt(segment, &key)).await.map(Some)
    }
}

impl Peer {
    /// Encrypts a file and keeps it durably. It becomes an exhibit once a
    /// [setting](tideline_core::Setting::Exhibit) that names the result is signed.
    pub async fn store_attachment(
        &self,
        dossier: OpId,
        file: impl Read + Send + 'static,
    ) -> Result<Attachment, Error> {
        let blobs = self.blobs(dossier);
        let (blob, key) = on_disk(move || blobs.import(file, ATTACHMENT_BYTES)).await?;
        Ok(Attachment { hash: Digest(blob.hash), key, size_bytes: blob.size_bytes })
    }

    /// Begins to read an attachment that is here whole.
    pub async fn read_attachment(
        &self,
        dossier: OpId,
        attachment: &Attachment,
    ) -> Result<ExhibitReader, Error> {
        let (blobs, id) = (self.blobs(dossier), blob_id(attachment));
        let blob = on_disk(move || blobs.open(id)).await?.ok_or(Error::NoHolder)?;
        Ok(ExhibitReader { blob: Arc::new(blob), key: attachment.key, unread: 0..id.segments() })
    }

    /// Deletes this peer's copy of an attachment.
    pub async fn remove_attachment(
        &self,
        dossier: OpId,
        attachment: &Attachment,
    ) -> Result<(), Error> {
        let (blobs, id) = (self.blobs(dossier), blob_id(attachment));
        let fetch = self.0.transfers.join_fetch(dossier, id);
        let _turn = fetch.turn.lock().await;
        on_disk(move || blobs.remove(id)).await
    }

    /// Deletes it only if a connected member holds it too, and says whether one does. Meanwhile this
    /// peer does not say that it holds it, or two who did this at once would rely on each other.
    pub async fn free_attachment(
        &self,
        dossier: OpId,
        attachment: &Attachment,
    ) -> Result<bool, Error> {
        let _unoffered = self.0.transfers.join_fetch(dossier, blob_id(attachment));
        if self.survey_holders(dossier, &[*attachment]).await.is_empty() {
            return Ok(false);
        }
        self.remove_attachment(dossier, attachment).await.map(|()| true)
    }

    /// Gives the dossier `new` those of these attachments that are here for `old`, without copying them.
    pub async fn share_attachments(
        &self,
        old: OpId,
        new: OpId,
        attachments: Vec<Attachment>,
    ) -> Result<(), Error> {
        let (old, new) = (self.blobs(old), self.blobs(new));
        on_disk(move || attachments.iter().try_for_each(|it| new.share(blob_id(it), &old))).await
    }

    pub(super) fn blobs(&self, dossier: OpId) -> Blobs {
        self.home().blobs(&dossier.0)
    }
}

pub(super) fn blob_id(attachment: &Attachment) -> BlobId {
    BlobId { hash: attachment.hash.0, size_bytes: attachment.size_bytes }
}

/// Runs work that waits for the disk, off the network's threads.
pub(super) async fn on_disk<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, tideline_store::Error> + Send + 'static,
) -> Result<T, Error> {
    Ok(tokio::task::spawn_blocking(work).await.map_err(|_| Error::ShuttingDown)??)
}
