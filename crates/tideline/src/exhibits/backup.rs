//! The end of a bundle, which carries the exhibits a segment at a time. It can be gigabytes long, so
//! it has routes of its own and is never in memory whole. `docs/FORMAT.md` gives its bytes.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

use bytes::Bytes;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tideline_core::{Attachment, OpId, limits::ATTACHMENT_BYTES};
use tideline_node::{Error, Intake, Peer, blob_id};
use tideline_store::blobs::{BlobId, PROVEN_SEGMENT_BYTES};
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncReadExt};
use tokio_util::io::StreamReader;
use utoipa::ToSchema;

use super::damage::read_through;
use crate::{Kind, Problem, Service, count};

/// What came of reading a bundle's exhibits.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ExhibitsRead {
    /// How many files were missing or damaged here, and are now whole.
    pub restored: usize,
}

/// One segment of one file, which nothing has checked yet.
struct Segment {
    blob: BlobId,
    number: u32,
    proven: Vec<u8>,
}

/// Every sound segment that is here, of every file that any edit names.
pub async fn write_bundled_exhibits(
    service: &Service,
    dossier: &str,
) -> Result<impl Stream<Item = Result<Vec<u8>, Error>> + use<>, Problem> {
    let (id, named) = service.named_files(dossier).await?;
    let peer = service.peer.clone();
    let open = move |(blob, attachment): (BlobId, Attachment)| {
        let peer = peer.clone();
        async move {
            let Some(segments) = peer.read_segments(id, &attachment).await? else {
                return Ok(None);
            };
            let read = move |number| {
                let segments = segments.clone();
                async move {
                    Ok(segments.get(number).await?.map(|proven| Segment { blob, number, proven }))
                }
            };
            Ok::<_, Error>(Some(
                stream::iter(0..blob.segments()).map(Ok::<_, Error>).try_filter_map(read),
            ))
        }
    };
    let segments = stream::iter(named).map(Ok).try_filter_map(open).try_flatten();
    Ok(segments.map_ok(Segment::encode))
}

/// Takes in the exhibits of a bundle whose history has been read.
pub async fn read_bundled_exhibits(
    service: &Service,
    dossier: &str,
    parts: impl Stream<Item = io::Result<Bytes>> + Send + Unpin + 'static,
) -> Result<ExhibitsRead, Problem> {
    let mut from = StreamReader::new(parts);
    let outcome = match service.named_files(dossier).await {
        Ok((id, named)) => restore(&service.peer, id, &named, &mut from).await,
        Err(refusal) => Err(refusal),
    };
    // A client that is still sending would see a broken connection, and not the reason.
    _ = tokio::io::copy_buf(&mut from, &mut tokio::io::sink()).await;
    outcome
}

async fn restore(
    peer: &Peer,
    dossier: OpId,
    named: &BTreeMap<BlobId, Attachment>,
    from: &mut (impl AsyncBufRead + Unpin),
) -> Result<ExhibitsRead, Problem> {
    let (mut restored, mut false_segments) = (0, 0);
    let mut checked = BTreeSet::new();
    let mut next = Segment::read(from).await;
    while let Ok(Some(Segment { blob, .. })) = next {
        let mut intake: Option<Intake> = match named.get(&blob) {
            Some(attachment) => {
                // A file passes for whole until somebody has read the part that is damaged.
                if checked.insert(blob) {
                    read_through(peer, dossier, attachment).await?;
                }
                peer.begin_intake(dossier, attachment).await?
            }
            None => None,
        };
        while let Some(segment) = next.as_mut().ok().and_then(|it| it.take_if(|it| it.blob == blob))
        {
            if let Some(writing) = intake {
                let (written, is_true) = writing.write(segment.number, segment.proven).await?;
                false_segments += usize::from(!is_true);
                intake = Some(written);
            } else {
                false_segments += usize::from(!blob.is_proven(segment.number, &segment.proven));
            }
            next = Segment::read(from).await;
        }
        if let Some(intake) = intake {
            restored += usize::from(intake.review().await?.finish().await?);
        }
    }
    next?;
    if false_segments > 0 {
        let segments = count(false_segments, "segment");
        return Err(damaged(format!("all was read but for {segments} of its exhibits")));
    }
    Ok(ExhibitsRead { restored })
}

/// Checks the exhibits of a bundle against their hashes, and gives the `blob` of each that is whole.
pub async fn check_bundled_exhibits(
    mut from: impl AsyncBufRead + Unpin,
) -> Result<BTreeSet<String>, Problem> {
    let mut found = BTreeMap::<BlobId, BTreeSet<u32>>::new();
    while let Some(Segment { blob, number, proven }) = Segment::read(&mut from).await? {
        if !blob.is_proven(number, &proven) {
            return Err(damaged("part of an exhibit does not have its hash"));
        }
        found.entry(blob).or_default().insert(number);
    }
    found.retain(|blob, numbers| numbers.len() == blob.segments() as usize);
    Ok(found.keys().map(BlobId::to_string).collect())
}

impl Segment {
    fn encode(self) -> Vec<u8> {
        let (size, length) = (self.blob.size_bytes.to_le_bytes(), self.proven.len() as u32);
        let (number, length) = (self.number.to_le_bytes(), length.to_le_bytes());
        [&self.blob.hash[..], &size, &number, &length, &self.proven].concat()
    }

    /// The next one, unless the bundle has ended.
    async fn read(from: &mut (impl AsyncBufRead + Unpin)) -> Result<Option<Self>, Problem> {
        let reading = async {
            if from.fill_buf().await?.is_empty() {
                return Ok(None);
            }
            let mut hash = [0; 32];
            from.read_exact(&mut hash).await?;
            let blob = BlobId { hash, size_bytes: from.read_u64_le().await? };
            let (number, length) = (from.read_u32_le().await?, from.read_u32_le().await? as usize);
            if blob.size_bytes > ATTACHMENT_BYTES || length > PROVEN_SEGMENT_BYTES {
                return Err(io::Error::from(io::ErrorKind::InvalidData));
            }
            let mut proven = vec![0; length];
            from.read_exact(&mut proven).await?;
            Ok(Some(Self { blob, number, proven }))
        };
        reading.await.map_err(|error| damaged(format!("its exhibits break off: {error}")))
    }
}

fn damaged(how: impl std::fmt::Display) -> Problem {
    Kind::Invalid.because(format!("the bundle is damaged: {how}"), "copy it again")
}

impl Service {
    /// The id of a dossier, and every file that an edit of it names.
    async fn named_files(
        &self,
        dossier: &str,
    ) -> Result<(OpId, BTreeMap<BlobId, Attachment>), Problem> {
        let copy = self.whole_copy(dossier).await?;
        self.aside(move || (copy.id(), copy.attachments().map(|it| (blob_id(&it), it)).collect()))
            .await
    }
}
