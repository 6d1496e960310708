//! Bringing the backup's folder up to date. A dossier that has not changed is not even opened.

use std::{
    collections::{BTreeMap, BTreeSet},
    pin::pin,
};

use futures_util::{Stream, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tideline_core::OpId;
use tideline_node::{blob_id, unix_millis};
use tideline_store::{
    Home, Records,
    backup::{BackupFolder, FileKind, Finished},
    record,
};

use super::{
    Label, READ_BACK_MS, Settings, blocking,
    list::{self, Edition, List, Listed},
    load, save, unusable,
};
use crate::{
    Kind, Problem, Service,
    card_text::CardText,
    dossiers::Summary,
    exhibits::backup::encoded_segments,
    history::{self, Await, Names, bundle::Bundle, transfer::tips_of},
    kept::Text,
    random_bytes,
};

const DAMAGED: &str = "this copy is damaged, so its earlier backup is kept too";

/// What the home remembers of one dossier's files.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Written {
    history: Option<History>,
    /// By their blobs.
    pub exhibits: BTreeMap<String, Kept>,
    /// The blobs that were here when all that any edit names had been written.
    considered: BTreeSet<String>,
    #[serde(default)]
    read_back_at_ms: u64,
    /// The files that a crash may have left in the folder, and that are none of those.
    #[serde(default)]
    spares: Vec<Spare>,
}

/// A file that is about to be finished or deleted, with what it holds.
#[derive(Clone, Serialize, Deserialize)]
struct Spare {
    name: String,
    /// That of an exhibit.
    blob: Option<String>,
    /// Those of a history.
    tips: Vec<String>,
}

#[derive(Clone, Serialize, Deserialize)]
struct History {
    file: Kept,
    edition: Option<Edition>,
    operations: u32,
    /// New work can make up the count of what was lost, and word of a removal is not counted at all.
    digest: Option<String>,
    /// The card on its label.
    card: Option<String>,
    /// It holds nothing beyond these, not even work that is set aside.
    tips: Vec<String>,
    is_complete: bool,
}

/// A file of the backup.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Kept {
    pub name: String,
    bytes: u64,
    /// That of its bytes, unless they have been found to be wrong.
    hash: Option<String>,
    /// Which recovery phrases open it.
    phrases: String,
    /// Whether others do too, which this home does not know. No file of its own could then take its place.
    #[serde(default)]
    pub has_other_phrases: bool,
}

impl Kept {
    pub fn of(Finished { name, bytes, hash }: Finished, phrases: String) -> Self {
        Self { name, bytes, hash: Some(hash), phrases, has_other_phrases: false }
    }

    /// Whether it is there for these `phrases`, as far as can be told without reading it.
    pub fn is_in(&self, folder: &BackupFolder, phrases: &str) -> bool {
        self.hash.is_some()
            && self.phrases == phrases
            && folder.bytes_of(&self.name) == Some(self.bytes)
    }

    pub fn is_sound(&self, folder: &BackupFolder) -> bool {
        self.hash == folder.hash_of(&self.name)
    }
}

impl Written {
    fn with(&self, spare: Option<Spare>) -> Self {
        let mut written = self.clone();
        written.spares.extend(spare);
        written
    }

    /// The names of the files that no longer serve, and whether there is anything to note. All are read back if
    /// the user `is_asking`, or after a day.
    fn review(
        &mut self,
        folder: &BackupFolder,
        phrases: &str,
        is_asking: bool,
    ) -> (BTreeSet<String>, bool) {
        let (now_ms, mut stale, mut has_rotted) = (unix_millis(), BTreeSet::new(), false);
        let is_due = now_ms.abs_diff(self.read_back_at_ms) >= READ_BACK_MS;
        let history = self.history.iter_mut().map(|it| &mut it.file);
        for file in self.exhibits.values_mut().chain(history) {
            if !file.is_in(folder, phrases) {
                stale.insert(file.name.clone());
            } else if (is_due || is_asking) && !file.is_sound(folder) {
                // Attempts that read nothing back must not take it for sound, if this one fails to replace it.
                (file.hash, has_rotted) = (None, true);
                stale.insert(file.name.clone());
            }
        }
        self.spares.retain(|it| folder.bytes_of(&it.name).is_some());
        if is_due || has_rotted {
            self.read_back_at_ms = now_ms;
        }
        (stale, is_due || has_rotted)
    }
}

/// One dossier's part in a backup.
struct Job<'a> {
    service: &'a Service,
    folder: &'a BackupFolder,
    dossier: &'a Summary,
    digest: Option<String>,
    phrases: String,
    is_asked: bool,
}

/// Goes on after a dossier that fails, and gives the first failure.
pub(super) async fn write_all(
    service: &Service,
    settings: &mut Settings,
    is_asked: bool,
) -> Result<(), Problem> {
    let folder = BackupFolder(settings.folder.clone());
    let swept = folder.clone();
    blocking(move || match swept.0.is_dir() {
        true => swept.sweep().map_err(unusable),
        false => {
            let cause = format!(
                "the folder {} is not there, so its disk may be unplugged",
                swept.0.display()
            );
            Err(Kind::NotFound.because(cause, "plug its disk in, or choose another"))
        }
    })
    .await?;
    let (mut outcome, (listed, _)) = (Ok(()), service.peer.listing().await);
    let digests =
        listed.iter().filter_map(|it| Some((it.id.to_string(), it.digest()?.to_string())));
    let (mut digests, mut list) = (BTreeMap::from_iter(digests), List::new());
    // A copy that has lost even its founding may have nothing left but stranded work.
    let was_backed_up = |it: &Summary| {
        let records = it.id.parse().map(|id: OpId| service.home().dossier_records(&id.0));
        records.is_ok_and(|it| it.contains(record::BACKED_UP).unwrap_or(true))
    };
    // Evidence is a reading of somebody's file, and is never the only copy.
    let is_own = |it: &&Summary| {
        it.unreadable.is_some()
            || !it.extract && (it.complete || it.damaged || it.operations > 0 || was_backed_up(it))
    };
    for dossier in service.summaries().await?.iter().filter(is_own) {
        let (digest, phrases) = (digests.remove(&dossier.id), service.home().phrases_digest()?);
        let job = Job { service, folder: &folder, dossier, digest, phrases, is_asked };
        let listed = list.entry(dossier.id.clone()).or_default();
        listed.name.clone_from(&dossier.name);
        let named = |it: Problem| it.kind.because(format!("{dossier}: {}", it.cause), it.hint);
        outcome = outcome.and(Box::pin(job.run(listed)).await.map_err(named));
    }
    outcome.and(list::write(service.home(), settings, &list).await)
}

/// Has a dossier's history written again, though no operation has changed.
pub(crate) fn outdate_history(records: &Records) -> Result<(), Problem> {
    let Some(mut written) = load::<Written>(records, record::BACKED_UP)? else { return Ok(()) };
    written.history.iter_mut().for_each(|it| it.digest = None);
    save(records, record::BACKED_UP, &written)
}

fn failure(cause: &str) -> Result<(), Problem> {
    Err(Kind::Conflict.because(cause, "open it to see what to do"))
}

impl Job<'_> {
    fn id(&self) -> Result<OpId, Problem> {
        self.dossier.id.parse().map_err(Problem::unexpected)
    }

    fn card(&self) -> Option<String> {
        self.service.own_card().map(|it| CardText(it).to_string())
    }

    async fn run(&self, listed: &mut Listed) -> Result<(), Problem> {
        let id = self.id()?;
        let (home, folder, phrases) =
            (self.service.peer.home().clone(), self.folder.clone(), self.phrases.clone());
        let is_asked = self.is_asked;
        let look = move || {
            let records = home.dossier_records(&id.0);
            let mut written = load::<Written>(&records, record::BACKED_UP)?.unwrap_or_default();
            let (stale, has_changed) = written.review(&folder, &phrases, is_asked);
            let held = home.blobs(&id.0).stock().whole.iter().map(ToString::to_string).collect();
            Ok((written, stale, has_changed, held))
        };
        let (mut written, stale, has_changed, held) = blocking(look).await?;
        if has_changed {
            self.note(&written).await?;
        }
        // One that cannot be written keeps its place on the list.
        let mut outcome = match self.dossier {
            Summary { unreadable: Some(cause), .. } => failure(cause),
            Summary { complete: false, damaged: true, .. } => failure(DAMAGED),
            Summary { complete: false, .. } => failure("its first copy has not all arrived"),
            _ => self.write_what_is_due(id, &mut written, &stale, held).await,
        };
        if outcome.is_ok() && !written.spares.is_empty() {
            outcome = self.clear_spares(&mut written, &stale).await;
        }
        listed.history = written.history.and_then(|it| it.edition);
        written.exhibits.retain(|_, it| !stale.contains(&it.name));
        listed.exhibits = written.exhibits.into_keys().collect();
        outcome
    }

    /// `held` are the blobs that are here whole.
    async fn write_what_is_due(
        &self,
        id: OpId,
        written: &mut Written,
        stale: &BTreeSet<String>,
        held: BTreeSet<String>,
    ) -> Result<(), Problem> {
        let Summary { operations, damaged, .. } = self.dossier;
        let is_current = written.history.as_ref().is_some_and(|it| {
            !stale.contains(&it.file.name)
                && (it.operations, &it.digest) == (*operations, &self.digest)
                && it.card == self.card()
                && (it.is_complete || *damaged)
        });
        if !is_current {
            self.write_history(written).await?;
        }
        let is_kept =
            |blob: &String| written.exhibits.get(blob).map(|it| !stale.contains(&it.name));
        // A blob that no edit named last time may be named by a new one.
        let is_due = |blob: &&String| {
            is_kept(blob).map_or(!is_current || !written.considered.contains(*blob), |it| !it)
        };
        let due = BTreeSet::from_iter(held.iter().filter(is_due).cloned());
        if !due.is_empty() {
            self.write_exhibits(&due, written).await?;
            written.considered = held;
            self.note(written).await?;
        }
        let mut rotten = self.service.damaged_exhibits(id).await?;
        rotten.retain(|it| {
            let kept = written.exhibits.get(&blob_id(&it.attachment).to_string());
            kept.is_none_or(|it| stale.contains(&it.name))
        });
        if *damaged {
            failure(DAMAGED)
        } else if written.history.as_ref().is_some_and(|it| !it.is_complete) {
            failure("only part of its history is here")
        } else if let Some(exhibit) = rotten.first() {
            failure(&format!("the exhibit {:?} is damaged, and is in no backup", exhibit.name))
        } else {
            Ok(())
        }
    }

    /// Deletes each spare file whose contents are in the others, now that those are up to date.
    async fn clear_spares(
        &self,
        written: &mut Written,
        stale: &BTreeSet<String>,
    ) -> Result<(), Problem> {
        for Spare { name, blob, tips } in std::mem::take(&mut written.spares) {
            let is_needless = match blob {
                Some(blob) => {
                    written.exhibits.get(&blob).is_some_and(|it| !stale.contains(&it.name))
                }
                None => self.holds(tips).await?,
            };
            if is_needless {
                let folder = self.folder.clone();
                blocking(move || folder.remove(&name).map_err(unusable)).await?;
            }
        }
        self.note(written).await
    }

    /// Whether the dossier here holds these operations.
    async fn holds(&self, names: Vec<String>) -> Result<bool, Problem> {
        let wanted = Await { names: Names { names }, timeout_ms: 0, unless_set_aside: true };
        Ok(history::await_operations(self.service, &self.dossier.id, wanted).await?.held)
    }

    async fn write_history(&self, written: &mut Written) -> Result<(), Problem> {
        let (service, id, card) = (self.service, &self.dossier.id, self.card());
        let earlier_tips = written.history.as_ref().map(|it| it.tips.clone()).unwrap_or_default();
        let holds_earlier = self.holds(earlier_tips).await?;
        let bundle = history::write_bundle(service, id).await?;
        let tips = service.view_whole(id, |whole| Ok(tips_of(whole))).await?.value;
        let is_complete = Bundle::decode(&bundle)?.extent.is_complete();
        let superseded =
            written.history.clone().filter(|it| holds_earlier && (is_complete || !it.is_complete));
        let edition = Some(match superseded.as_ref().and_then(|it| it.edition.clone()) {
            Some(Edition { line, number }) => Edition { line, number: number + 1 },
            None => Edition { line: hex::encode(random_bytes()?), number: 0 },
        });
        let file = self
            .write_file(written, None, &tips, edition.clone(), stream::iter([Ok(bundle)]))
            .await?
            .0;

        let (operations, digest) = (self.dossier.operations, self.digest.clone());
        written.history =
            Some(History { file, edition, operations, digest, card, tips, is_complete });
        // Exhibits that these operations name are still to come, whatever stops them now.
        written.considered.clear();
        let superseded =
            superseded.map(|it| Spare { name: it.file.name, blob: None, tips: it.tips });
        self.note_and_delete(written, superseded).await
    }

    async fn write_exhibits(
        &self,
        due: &BTreeSet<String>,
        written: &mut Written,
    ) -> Result<(), Problem> {
        let (id, named) = self.service.named_files(&self.dossier.id).await?;
        let mut outcome = Ok(());
        for (blob, attachment) in named.into_iter().filter(|it| due.contains(&it.0.to_string())) {
            let segments = encoded_segments(self.service.peer.clone(), id, [(blob, attachment)]);
            let writing =
                self.write_file(written, Some(blob.to_string()), &[], None, segments.err_into());
            // The folder may have room for the rest, or refuse only a file of this size.
            let (file, count) = match writing.await {
                Ok(done) => done,
                Err(problem) => {
                    outcome = outcome.and(Err(problem));
                    continue;
                }
            };
            let spare = |file: Kept| Spare {
                name: file.name,
                blob: Some(blob.to_string()),
                tips: Vec::new(),
            };
            if count == blob.segments() {
                let superseded = written.exhibits.insert(blob.to_string(), file);
                let superseded = superseded.filter(|it| !it.has_other_phrases || it.hash.is_none());
                self.note_and_delete(written, superseded.map(spare)).await?;
            } else {
                self.note_and_delete(written, Some(spare(file))).await?;
                outcome = Err(Kind::Conflict.because("an exhibit is damaged", "fetch it again"));
            }
        }
        outcome
    }

    /// Says how many `parts` there were, too. The file is on record as a spare one until `written` is next noted.
    async fn write_file(
        &self,
        written: &Written,
        blob: Option<String>,
        tips: &[String],
        edition: Option<Edition>,
        parts: impl Stream<Item = Result<Vec<u8>, Problem>>,
    ) -> Result<(Kept, u32), Problem> {
        let (dossier, person) = (self.dossier.id.clone(), self.service.own_name());
        let card = self.service.own_card().map(|it| Text(CardText(it)));
        let label = Label { dossier, blob: blob.clone(), edition, person, card };
        let label = serde_json::to_vec(&label).map_err(Problem::unexpected)?;
        let (folder, home) = (self.folder.clone(), Home::clone(self.service.home()));
        let mut writer = blocking(move || folder.begin(&home, &label).map_err(unusable)).await?;
        let (mut parts, mut count) = (pin!(parts), 0);
        while let Some(part) = parts.try_next().await? {
            writer =
                blocking(move || writer.write(&part).map(|()| writer).map_err(unusable)).await?;
            count += 1;
        }
        let spare = Spare { name: writer.name(FileKind::Content), blob, tips: tips.into() };
        self.note(&written.with(Some(spare))).await?;
        let file = blocking(move || writer.finish(FileKind::Content).map_err(unusable)).await?;
        Ok((Kept::of(file, self.phrases.clone()), count))
    }

    /// Remembers what has been written, and only then deletes a file that is no longer needed.
    async fn note_and_delete(
        &self,
        written: &Written,
        spare: Option<Spare>,
    ) -> Result<(), Problem> {
        self.note(&written.with(spare.clone())).await?;
        let folder = self.folder.clone();
        blocking(move || spare.map_or(Ok(()), |it| folder.remove(&it.name).map_err(unusable))).await
    }

    async fn note(&self, written: &Written) -> Result<(), Problem> {
        let (records, written) =
            (self.service.home().dossier_records(&self.id()?.0), written.clone());
        blocking(move || save(&records, record::BACKED_UP, &written)).await
    }
}
