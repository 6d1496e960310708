//! Putting a file into this peer's home, and reading it back.

use std::{io::Read, ops::Range, sync::Arc};

use tideline_core::{Attachment, Digest, OpId, limits::ATTACHMENT_BYTES};
use tideline_store::blobs::{Blob, BlobId, BlobKey, Blobs, PLAINTEXT_BYTES, Staged};

use crate::{Error, Peer};

/// An exhibit's bytes, verified and decrypted a part at a time.
pub struct ExhibitReader {
    blob: Arc<Blob>,
    key: BlobKey,
    unread: Range<u32>,
    /// The bytes that are given.
    wanted: Range<u64>,
}

impl ExhibitReader {
    /// The next part, unless all have been read.
    pub async fn next(&mut self) -> Result<Option<Vec<u8>>, Error> {
        let Some(segment) = self.unread.next() else { return Ok(None) };
        let (blob, key) = (self.blob.clone(), self.key);
        let mut part = on_disk(move || blob.decrypt(segment, &key)).await?;
        let start = u64::from(segment) * PLAINTEXT_BYTES as u64;
        let within = |at: u64| at.saturating_sub(start).min(PLAINTEXT_BYTES as u64) as usize;
        part.truncate(within(self.wanted.end));
        part.drain(..within(self.wanted.start).min(part.len()));
        Ok(Some(part))
    }

    /// The same, but that it reads only the segments that have some bytes, and gives only those.
    pub fn only(self, wanted: Range<u64>) -> Self {
        let [first, end] =
            [wanted.start / PLAINTEXT_BYTES as u64, wanted.end.div_ceil(PLAINTEXT_BYTES as u64)];
        Self { unread: first as u32..self.unread.end.min(end as u32), wanted, ..self }
    }
}

/// The segments of a blob, still encrypted, each with the hashes that prove it.
#[derive(Clone)]
pub struct Segments(Arc<Blob>);

impl Segments {
    pub(super) async fn open(
        peer: &Peer,
        dossier: OpId,
        id: BlobId,
    ) -> Result<Option<Self>, Error> {
        let peer = peer.clone();
        let blob = on_disk(move || peer.look_for(dossier, id).open_any(id)).await?;
        Ok(blob.map(Self::of))
    }

    pub(super) fn of(blob: Blob) -> Self {
        Self(Arc::new(blob))
    }

    /// One of them, unless it is missing or damaged.
    pub async fn get(&self, segment: u32) -> Result<Option<Vec<u8>>, Error> {
        self.read(segment, |proven| proven).await
    }

    /// What only a holder of this segment can answer to a challenge.
    pub(super) async fn respond(
        &self,
        segment: u32,
        challenge: [u8; 32],
    ) -> Result<Option<Vec<u8>>, Error> {
        self.read(segment, move |proven| blake3::keyed_hash(&challenge, &proven).as_bytes().into())
            .await
    }

    async fn read(
        &self,
        segment: u32,
        then: impl FnOnce(Vec<u8>) -> Vec<u8> + Send + 'static,
    ) -> Result<Option<Vec<u8>>, Error> {
        let blob = self.0.clone();
        on_disk(move || match blob.prove(segment) {
            Err(tideline_store::Error::BlobDamaged) => Ok(None),
            proven => proven.map(then).map(Some),
        })
        .await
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
        let peer = self.clone();
        let (blob, key) = on_disk(move || {
            let imported = peer.blobs(dossier).import(file, ATTACHMENT_BYTES);
            imported.inspect(|&(blob, _)| peer.note_custody(dossier, blob))
        })
        .await?;
        Ok(Attachment { hash: Digest(blob.hash), key, size_bytes: blob.size_bytes })
    }

    /// The same for many files that have been [staged](Blobs::stage).
    pub async fn keep_attachments(&self, dossier: OpId, staged: Vec<Staged>) -> Result<(), Error> {
        let (peer, ids) = (self.clone(), Vec::from_iter(staged.iter().map(|it| it.id)));
        on_disk(move || {
            peer.blobs(dossier).keep(staged)?;
            ids.into_iter().for_each(|id| peer.note_custody(dossier, id));
            Ok(())
        })
        .await
    }

    /// Begins to read an attachment that is here whole.
    pub async fn read_attachment(
        &self,
        dossier: OpId,
        attachment: &Attachment,
    ) -> Result<ExhibitReader, Error> {
        let (peer, id) = (self.clone(), blob_id(attachment));
        let blob =
            on_disk(move || peer.look_for(dossier, id).open(id)).await?.ok_or(Error::NoHolder)?;
        Ok(ExhibitReader {
            blob: Arc::new(blob),
            key: attachment.key,
            unread: 0..id.segments(),
            wanted: 0..u64::MAX,
        })
    }

    /// Opens whatever is here of an attachment, be it whole, damaged or half fetched.
    pub async fn read_segments(
        &self,
        dossier: OpId,
        attachment: &Attachment,
    ) -> Result<Option<Segments>, Error> {
        Segments::open(self, dossier, blob_id(attachment)).await
    }

    /// Tells whether a blob is here whole now, for a dossier or for one from which it was moved.
    pub fn whole_blobs(&self, dossier: OpId) -> impl Fn(BlobId) -> bool + use<> {
        let sharers = self.predecessors(dossier).into_iter().chain([dossier]);
        let stocks = Vec::from_iter(sharers.map(|it| self.stock(it)));
        move |blob| stocks.iter().any(|it| it.whole.contains(&blob))
    }

    pub(super) fn blobs(&self, dossier: OpId) -> Blobs {
        self.home().blobs(&dossier.0)
    }
}

/// The name of an attachment's ciphertext.
pub fn blob_id(attachment: &Attachment) -> BlobId {
    BlobId { hash: attachment.hash.0, size_bytes: attachment.size_bytes }
}

/// Runs work that waits for the disk, off the network's threads.
pub(super) async fn on_disk<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, tideline_store::Error> + Send + 'static,
) -> Result<T, Error> {
    Ok(tokio::task::spawn_blocking(work).await.map_err(|_| Error::ShuttingDown)??)
}
