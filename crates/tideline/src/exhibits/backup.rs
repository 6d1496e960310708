//! The end of a bundle, which carries the exhibits a segment at a time. It can be gigabytes long, so
//! it has routes of its own and is never in memory whole. `docs/FORMAT.md` gives its bytes.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

use bytes::{Buf, Bytes, BytesMut};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tideline_core::{Attachment, OpId, limits::ATTACHMENT_BYTES};
use tideline_node::{Error, Intake, Peer, blob_id};
use tideline_store::blobs::{BlobId, PROVEN_SEGMENT_BYTES};
use tokio::io::{AsyncBufRead, AsyncBufReadExt};
use tokio_util::io::StreamReader;
use utoipa::ToSchema;

use super::damage::read_through;
use crate::{Kind, Problem, Service, content::stranded::Stranded, count};

/// What comes before the bytes of a segment: the hash and size of its file, its number and its length.
const HEAD_BYTES: usize = 32 + 8 + 4 + 4;

/// What came of reading a bundle's exhibits.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ExhibitsRead {
    /// How many files were missing or damaged here, and are now whole.
    pub restored: usize,
}

/// One segment of one file, with its proof.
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
    Ok(encoded_segments(service.peer.clone(), id, named))
}

/// Every sound segment that is here of some files of the dossier `id`.
pub(crate) fn encoded_segments<Files: IntoIterator<Item = (BlobId, Attachment)>>(
    peer: Peer,
    id: OpId,
    named: Files,
) -> impl Stream<Item = Result<Vec<u8>, Error>> + use<Files> {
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
    segments.map_ok(Segment::encode)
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
    let (mut restored, mut checked) = (0, BTreeSet::new());
    let mut salvage = Salvage { from, named, window: BytesMut::new(), spoilt: 0 };
    let mut next = salvage.next().await;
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
                intake = Some(writing.write(segment.number, segment.proven).await?.0);
            }
            next = salvage.next().await;
        }
        if let Some(intake) = intake {
            restored += usize::from(intake.review().await?.finish().await?);
        }
    }
    next.map_err(broken_off)?;
    if salvage.spoilt > 0 {
        let segments = count(salvage.spoilt, "segment");
        return Err(damaged(format!("all was read but for {segments} of its exhibits")));
    }
    Ok(ExhibitsRead { restored })
}

/// Checks the exhibits of a bundle against their hashes, and gives the `blob` of each that is whole.
pub async fn check_bundled_exhibits(
    mut from: impl AsyncBufRead + Unpin,
) -> Result<BTreeSet<String>, Problem> {
    let mut found = BTreeMap::<BlobId, BTreeSet<u32>>::new();
    let mut window = BytesMut::new();
    while fill(&mut window, &mut from).await.map_err(broken_off)? {
        let Segment { blob, number, .. } = Segment::take(&mut window)?;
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

    /// Takes the one with which a [filled](fill) window begins, if it is sound.
    fn take(window: &mut BytesMut) -> Result<Self, Problem> {
        let cut_short = || broken_off(io::ErrorKind::UnexpectedEof.into());
        let (mut head, rest) = window.split_at_checked(HEAD_BYTES).ok_or_else(cut_short)?;
        let (blob, number, length) = (take_blob(&mut head), head.get_u32_le(), head.get_u32_le());
        let proven = rest.get(..length as usize).ok_or_else(cut_short)?;
        if blob.size_bytes > ATTACHMENT_BYTES || !blob.is_proven(number, proven) {
            return Err(damaged("part of an exhibit does not have its hash"));
        }
        let segment = Self { blob, number, proven: proven.to_vec() };
        window.advance(HEAD_BYTES + segment.proven.len());
        Ok(segment)
    }
}

/// Reads the sound segments of a bundle, whatever lies between them.
struct Salvage<'a, R> {
    from: R,
    /// The files by whose names the next segment is found after damage.
    named: &'a BTreeMap<BlobId, Attachment>,
    window: BytesMut,
    /// How many damaged segments have been passed over.
    spoilt: usize,
}

impl<R: AsyncBufRead + Unpin> Salvage<'_, R> {
    async fn next(&mut self) -> io::Result<Option<Segment>> {
        let mut is_at_head = true;
        while fill(&mut self.window, &mut self.from).await? {
            if is_at_head {
                match Segment::take(&mut self.window) {
                    Ok(segment) => return Ok(Some(segment)),
                    Err(_) => self.spoilt += 1,
                }
            }
            // No length in a damaged segment can be believed.
            let mut heads = self.window.windows(HEAD_BYTES).skip(1);
            let searched = heads.len().max(1);
            let found = heads.position(|mut it| self.named.contains_key(&take_blob(&mut it)));
            is_at_head = found.is_some();
            self.window.advance(found.map_or(searched, |it| it + 1));
        }
        Ok(None)
    }
}

/// Reads until `window` is as long as the longest segment, or the bundle ends. Says whether it holds anything.
async fn fill(window: &mut BytesMut, from: &mut (impl AsyncBufRead + Unpin)) -> io::Result<bool> {
    while window.len() < HEAD_BYTES + PROVEN_SEGMENT_BYTES {
        let part = from.fill_buf().await?;
        let length = part.len();
        if length == 0 {
            break;
        }
        window.extend_from_slice(part);
        from.consume(length);
    }
    Ok(!window.is_empty())
}

/// Takes the name of a file from the start of a segment's head.
fn take_blob(head: &mut &[u8]) -> BlobId {
    let mut hash = [0; 32];
    head.copy_to_slice(&mut hash);
    BlobId { hash, size_bytes: head.get_u64_le() }
}

fn broken_off(error: io::Error) -> Problem {
    damaged(format!("its exhibits break off: {error}"))
}

fn damaged(how: impl std::fmt::Display) -> Problem {
    Kind::Invalid.because(format!("the bundle is damaged: {how}"), "copy it again")
}

impl Service {
    /// The id of a dossier, and every file that an edit of it names, stranded or not.
    pub(crate) async fn named_files(
        &self,
        dossier: &str,
    ) -> Result<(OpId, BTreeMap<BlobId, Attachment>), Problem> {
        let copy = self.whole_copy(dossier).await?;
        let stranded = Stranded::read(self, dossier).await?;
        let list = move || {
            let all = copy.attachments().chain(stranded.files(&copy));
            (copy.id(), all.map(|it| (blob_id(&it), it)).collect())
        };
        self.aside(list).await
    }
}
