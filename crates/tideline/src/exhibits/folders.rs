//! Attaching many files at once, as a folder's are. They share their waits for the disk, and a file
//! that is there already is recognised, so the same request can safely be made again. That also mends an exhibit
//! whose bytes are damaged or missing here.

use std::{
    collections::BTreeSet,
    io::{self, BufRead, Read},
};

use bytes::Bytes;
use futures_util::{Stream, StreamExt};
use serde::{Deserialize, Serialize};
use tideline_core::{
    Attachment, Digest, Dossier, Exhibit, OpId, Role,
    appearance::composed,
    limits::{ATTACHMENT_BYTES, NAME_BYTES},
};
use tideline_node::blob_id;
use tideline_store::blobs::{Blobs, Comparison, Staged};
use tokio_util::io::{StreamReader, SyncIoBridge};
use utoipa::ToSchema;

use super::{
    attaching::{Attached, may_be_saved, sign_edits},
    lookup::require_free,
};
use crate::{Kind, Problem, Service, Signed, lookup, service::Desk, spell};

/// So many files are saved and listed together. Each is open until then.
const GROUP_FILES: usize = 128;
/// A group ends once it has this much, which a kill can cost.
const GROUP_BYTES: u64 = 64 << 20;
/// The longest heading, in which JSON may spell each byte of a name with six.
const HEADING_BYTES: u64 = 64 * NAME_BYTES as u64;
/// With how many exhibits of the same name and size a file is compared.
const COMPARED: usize = 8;

/// The line of JSON that comes before each file's bytes.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Heading {
    /// What to call the exhibit. Slashes put it in folders.
    pub name: String,
    /// How many bytes follow the line.
    pub bytes: u64,
}

/// What became of many files.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct AttachedMany {
    /// How many are durable here, and newly listed.
    pub attached: u64,
    /// How many had been attached under the same name before, byte for byte.
    pub unchanged: u64,
    /// The rest.
    pub left_out: Vec<LeftOut>,
    /// Why colleagues will not get them soon, if that is known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub caveat: Option<String>,
}

/// A file that was passed over.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct LeftOut {
    /// Its name.
    pub name: String,
    /// Why, as a clause.
    pub why: String,
}

impl AttachedMany {
    /// Adds what became of some more files.
    pub fn add(&mut self, more: Self) {
        self.attached += more.attached;
        self.unchanged += more.unchanged;
        self.left_out.extend(more.left_out);
        self.caveat = more.caveat.or(self.caveat.take());
    }

    fn leave_out(&mut self, name: String, why: impl ToString) {
        self.left_out.push(LeftOut { name, why: why.to_string() });
    }
}

/// Attaches each file in a stream of [`Heading`]s and bytes. If it fails, some may have been attached.
pub async fn attach_many(
    service: &Service,
    dossier: &str,
    parts: impl Stream<Item = io::Result<Bytes>> + Send + Unpin + 'static,
) -> Result<AttachedMany, Problem> {
    let (mut input, mut all) =
        (SyncIoBridge::new(StreamReader::new(parts)), AttachedMany::default());
    let failure = loop {
        let copy = |desk: &mut Desk| desk.require(Role::Editor).map(|()| desk.dossier().clone());
        let copy = match service.with_complete(dossier, copy).await {
            Ok(copy) => copy,
            Err(refusal) => break refusal,
        };
        let (id, blobs, group) =
            (copy.id(), service.peer.home().blobs(&copy.id().0), Group::default());
        let reading = move || (group.read(&mut input, &copy, &blobs), input);
        let group;
        (group, input) = tokio::task::spawn_blocking(reading).await.map_err(Problem::unexpected)?;
        let is_last = group.as_ref().is_ok_and(|it| it.is_last);
        match async { service.attach_group(id, group?).await }.await {
            Ok(more) => all.add(more),
            Err(failure) => break failure,
        }
        if is_last {
            return Ok(all);
        }
    };
    // A client that is still sending would see a broken connection, and not the reason.
    let mut parts = input.into_inner().into_inner();
    while let Some(Ok(_)) = parts.next().await {}
    Err(failure)
}

/// Some files that have been read.
#[derive(Default)]
struct Group {
    staged: Vec<(Staged, String)>,
    /// The bytes of exhibits that are listed, and were not here whole.
    mended: Vec<Staged>,
    /// What became of those that are not staged.
    others: AttachedMany,
    is_last: bool,
}

impl Group {
    fn read(
        mut self,
        input: &mut impl BufRead,
        dossier: &Dossier,
        blobs: &Blobs,
    ) -> Result<Self, Problem> {
        let mut staged_bytes = 0;
        while self.staged.len() + self.mended.len() < GROUP_FILES
            && staged_bytes < GROUP_BYTES
            && !self.is_last
        {
            let mut line = Vec::new();
            input.by_ref().take(HEADING_BYTES).read_until(b'\n', &mut line).map_err(unreadable)?;
            self.is_last = line.is_empty();
            if !self.is_last {
                let heading: Heading = serde_json::from_slice(&line).map_err(unreadable)?;
                staged_bytes += heading.bytes.min(GROUP_BYTES);
                self.take(heading, &mut *input, dossier, blobs)?;
            }
        }
        Ok(self)
    }

    fn take(
        &mut self,
        Heading { name, bytes }: Heading,
        input: impl Read,
        dossier: &Dossier,
        blobs: &Blobs,
    ) -> Result<(), Problem> {
        let mut earlier = dossier.now().exhibits_ever_called(&name);
        earlier.retain(|it| it.attachment.size_bytes == bytes);
        earlier.sort_by_key(|it| it.is_deleted);
        earlier.truncate(COMPARED);
        let compare = |it: &Exhibit| Comparison::with(blob_id(&it.attachment), &it.attachment.key);
        let mut file = Compared {
            rest: input.take(bytes),
            comparisons: earlier.iter().map(compare).collect(),
        };
        let obstacle = match () {
            _ if lookup::new_name(&name).is_err() => {
                Some(format!("its path is not one line of 1 to {NAME_BYTES} bytes"))
            }
            _ if bytes > ATTACHMENT_BYTES => {
                Some(format!("it is larger than {} GiB", ATTACHMENT_BYTES >> 30))
            }
            _ => require_free(dossier, &name).err().map(|_| TAKEN.into()),
        };
        let is_lacked = |it: &Exhibit| !it.is_deleted && !blobs.is_sound(blob_id(&it.attachment));
        let lacked = Vec::from_iter(earlier.iter().map(is_lacked));
        let staged = match obstacle.is_none() || lacked.contains(&true) {
            true => Some(blobs.stage(&mut file, bytes)?),
            false => io::copy(&mut file, &mut io::sink()).map(|_| None).map_err(unreadable)?,
        };
        if file.rest.limit() > 0 {
            return Err(unreadable(format!("{name:?} is shorter than its heading says")));
        }
        let same = file.comparisons.into_iter().position(Comparison::is_same);
        match (same, staged, obstacle) {
            (Some(same), ..) if earlier[same].is_deleted => {
                self.others.leave_out(name, "it was attached before and then deleted, so undelete that exhibit if you want it");
            }
            (Some(same), staged, _) => {
                if let Some(staged) = staged.filter(|_| lacked[same]) {
                    self.mended.push(blobs.restage(staged, earlier[same].attachment.key)?);
                }
                self.others.unchanged += 1;
            }
            (None, Some(staged), None) => self.staged.push((staged, name)),
            (None, _, why) => self.others.leave_out(name, why.unwrap_or_default()),
        }
        Ok(())
    }
}

const TAKEN: &str = "another file is already an exhibit under that name";

/// One file of the stream, which is compared with some exhibits as it is read.
struct Compared<R> {
    rest: io::Take<R>,
    comparisons: Vec<Comparison>,
}

impl<R: Read> Read for Compared<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.rest.read(buffer)?;
        self.comparisons.iter_mut().for_each(|it| it.update(&buffer[..length]));
        Ok(length)
    }
}

fn unreadable(why: impl std::fmt::Display) -> Problem {
    Kind::Invalid.because(
        format!("the files could not be read: {why}"),
        r#"send for each a line such as {"name": "a/b.pdf", "bytes": 5}, and then so many bytes"#,
    )
}

impl Service {
    /// Mends the exhibit of this name, if it is not sound here and `input` is its very file. Gives back what is unread.
    pub(super) async fn mend_exhibit<R: BufRead + Send + 'static>(
        &self,
        dossier: &str,
        name: String,
        mut input: R,
    ) -> Result<(Result<Option<Attached>, Problem>, R), Problem> {
        let copy = |desk: &mut Desk| Ok(desk.dossier().clone());
        let Ok(copy) = self.with_complete(dossier, copy).await else {
            return Ok((Ok(None), input));
        };
        let (id, blobs) = (copy.id(), self.peer.home().blobs(&copy.id().0));
        let read = move |input: &mut R| {
            let mut called = copy.now().exhibits_called(&name).into_iter();
            let lacked =
                called.find(|it| !it.is_deleted && !blobs.is_sound(blob_id(&it.attachment)))?;
            let (heading, mut group) =
                (Heading { name, bytes: lacked.attachment.size_bytes }, Group::default());
            group.take(heading, &mut *input, &copy, &blobs).ok()?;
            let is_all = input.fill_buf().is_ok_and(|it| it.is_empty());
            let signed = Signed {
                op: copy.graph().id(lacked.attached).to_string(),
                name: spell(&copy.graph().name(lacked.attached)),
                caveat: None,
            };
            let attached = Attached { signed, exhibit: lacked.id.to_string() };
            (is_all && !group.mended.is_empty()).then_some((group.mended, attached))
        };
        let reading = tokio::task::spawn_blocking(move || (read(&mut input), input));
        let (found, input) = reading.await.map_err(Problem::unexpected)?;
        let Some((mended, attached)) = found else { return Ok((Ok(None), input)) };
        let kept = self.peer.keep_attachments(id, mended).await;
        Ok((kept.map(|()| Some(attached)).map_err(Problem::from), input))
    }

    async fn attach_group(&self, dossier: OpId, group: Group) -> Result<AttachedMany, Problem> {
        if !group.mended.is_empty() {
            self.peer.keep_attachments(dossier, group.mended).await?;
        }
        let (mut outcome, (staged, names)): (_, (Vec<_>, Vec<_>)) =
            (group.others, group.staged.into_iter().unzip());
        let attachment = |&Staged { id, key, .. }: &Staged| Attachment {
            hash: Digest(id.hash),
            key,
            size_bytes: id.size_bytes,
        };
        let files = Vec::from_iter(staged.iter().map(attachment).zip(names));
        if files.is_empty() {
            return Ok(outcome);
        }
        // The bytes are durable first, so that no crash can leave a name without them.
        let listed = async {
            self.peer.keep_attachments(dossier, staged).await?;
            self.list_attachments(dossier, files.clone()).await
        };
        let (listed, mut kept) = (listed.await, Vec::new());
        for (index, (attachment, name)) in files.into_iter().enumerate() {
            match &listed {
                Ok((are_listed, _)) if are_listed[index] => kept.push((attachment, name)),
                Err(problem) if may_be_saved(problem) => {}
                _ => {
                    _ = self.peer.destroy_attachment(dossier, &attachment).await;
                    outcome.leave_out(name, TAKEN);
                }
            }
        }
        (outcome.attached, outcome.caveat) =
            (kept.len() as u64, listed?.1.and_then(|it| it.caveat));
        self.note_attached(dossier, kept).await;
        Ok(outcome)
    }

    /// Lists those of some files whose names are still free, and says which those are.
    async fn list_attachments(
        &self,
        dossier: OpId,
        files: Vec<(Attachment, String)>,
    ) -> Result<(Vec<bool>, Option<Signed>), Problem> {
        let plan = move |dossier: &Dossier| {
            let (mut taken, mut edits) = (BTreeSet::new(), Vec::new());
            let are_free = Vec::from_iter(files.into_iter().map(|(attachment, name)| {
                let is_free = require_free(dossier, &name).is_ok() && taken.insert(composed(&name));
                if is_free {
                    edits.extend(dossier.now().plan_exhibit(attachment, &name, false));
                }
                is_free
            }));
            Ok((are_free, edits))
        };
        let sign = |desk: &mut Desk, (are_free, edits): (_, Vec<_>)| {
            Ok((are_free, (!edits.is_empty()).then(|| sign_edits(desk, edits)).transpose()?))
        };
        self.plan_and_sign(&dossier.to_string(), plan, sign).await
    }
}
