//! Keeping each dossier's [`Shelf`] in step with the exhibits that are on this laptop.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    sync::{Arc, Mutex, OnceLock},
    time::{Duration, Instant},
};

use futures_util::{StreamExt, future::ready, stream};
use tideline_core::OpId;
use tideline_node::blob_id;
use tideline_reader::Reading;
use tideline_store::{blobs::BlobId, record};
use tokio::sync::Semaphore;

use super::{
    prepared::{Source, prepare},
    reader::{self, Outcome, ReaderCommand},
    shelf::{Entry, Read, Shelf, VOLUME_BYTES},
    texts::{Listed, TEXTS, Texts},
};
use crate::{
    Problem, Service,
    notes::{Priority, lock},
};

/// So many readers run at once, for all dossiers together.
const READERS: usize = 4;
/// What has been read is saved this often, so that it is found meanwhile and outlives a stop.
const BATCH: Duration = Duration::from_secs(1);
/// A file whose reader has died is tried so often in all, but only once while a peer runs.
const TRIES: u8 = 2;
/// One that could not be handed to a reader is tried again after this.
const HINDRANCE: Duration = Duration::from_secs(10);

type ExhibitId = [u8; 32];

pub(crate) struct Shelving {
    command: OnceLock<ReaderCommand>,
    readers: Semaphore,
    dossiers: Mutex<BTreeMap<OpId, Arc<Work>>>,
}

/// The work on one dossier's shelf.
#[derive(Default)]
struct Work {
    /// Held while a batch is read.
    turn: tokio::sync::Mutex<()>,
    /// Held while a page's search has its exhibits read.
    for_page: Arc<tokio::sync::Mutex<()>>,
    /// Held while the shelf is read or written.
    troubles: Mutex<Troubles>,
}

#[derive(Default)]
struct Troubles {
    failed: HashSet<ExhibitId>,
    hindered: HashMap<ExhibitId, (Instant, String)>,
}

/// A shelf, and the files that are here.
pub(super) struct Stock<'a> {
    pub shelf: Shelf,
    is_held: &'a dyn Fn(BlobId) -> bool,
    troubles: &'a mut Troubles,
}

/// How far a search can see into an exhibit.
pub(super) enum Condition<'a> {
    Read(&'a Entry),
    Unread,
    Hindered(&'a str),
    Absent,
}

impl Default for Shelving {
    fn default() -> Self {
        Self {
            command: OnceLock::new(),
            readers: Semaphore::new(READERS),
            dossiers: Mutex::default(),
        }
    }
}

impl Shelving {
    fn work(&self, id: OpId) -> Arc<Work> {
        lock(&self.dossiers).entry(id).or_default().clone()
    }
}

impl Stock<'_> {
    pub fn conditions(&self, exhibits: &[Listed]) -> Vec<Condition<'_>> {
        let Troubles { failed, hindered } = &*self.troubles;
        let is_settled =
            |it: &&Entry| !(1..TRIES).contains(&it.failures) || failed.contains(&it.exhibit);
        let read = HashMap::<_, _>::from_iter(
            self.shelf.entries().filter(is_settled).map(|it| (it.exhibit, it)),
        );
        let condition = |exhibit: &Listed| match (read.get(&exhibit.id), hindered.get(&exhibit.id))
        {
            (Some(entry), _) => Condition::Read(entry),
            _ if !(self.is_held)(blob_id(&exhibit.attachment())) => Condition::Absent,
            (_, Some((since, why))) if since.elapsed() < HINDRANCE => Condition::Hindered(why),
            _ => Condition::Unread,
        };
        exhibits.iter().map(condition).collect()
    }

    /// Those that are unread and have not been `tried`, each with how often its reader has died.
    fn unread(&self, exhibits: &[Listed], tried: &HashSet<ExhibitId>) -> Vec<(Listed, u8)> {
        let failed = self.shelf.entries().filter(|it| it.failures > 0);
        let failures = HashMap::<_, _>::from_iter(failed.map(|it| (it.exhibit, it.failures)));
        let all = exhibits.iter().zip(self.conditions(exhibits));
        let unread =
            all.filter(|it| matches!(it.1, Condition::Unread) && !tried.contains(&it.0.id));
        unread.map(|(it, _)| (it.clone(), failures.get(&it.id).copied().unwrap_or(0))).collect()
    }

    fn add(&mut self, outcomes: Vec<(ExhibitId, Result<Read, String>)>) {
        let (mut read, now) = (Vec::new(), Instant::now());
        for (exhibit, outcome) in outcomes {
            match outcome {
                // Its file may have been destroyed meanwhile.
                Ok(it) => read.extend((self.is_held)(it.0.blob()).then_some(it)),
                Err(why) => _ = self.troubles.hindered.insert(exhibit, (now, why)),
            }
        }
        self.troubles
            .failed
            .extend(read.iter().filter(|it| it.0.failures > 0).map(|it| it.0.exhibit));
        let exhibits = Vec::from_iter(read.iter().map(|it| it.0.exhibit));
        if let Some(Err(problem)) = (!read.is_empty()).then(|| self.shelf.add(read)) {
            let why = format!("could not be indexed: {}", problem.cause);
            self.troubles.hindered.extend(exhibits.into_iter().map(|it| (it, (now, why.clone()))));
        }
    }
}

impl Service {
    /// Says how to start the process that reads an exhibit. Without that, a search names every exhibit as not read.
    pub fn read_exhibits_with(self, command: ReaderCommand) -> Self {
        _ = self.shelving.command.set(command);
        self
    }

    /// Does something with a dossier's shelf, once that has forgotten each file that is gone. This blocks.
    pub(super) fn with_stock<T>(
        &self,
        id: OpId,
        work: impl FnOnce(&mut Stock) -> Result<T, Problem>,
    ) -> Result<T, Problem> {
        let (shared, records) = (self.shelving.work(id), self.home().dossier_records(&id.0));
        let mut troubles = lock(&shared.troubles);
        let (mut shelf, is_held) = (Shelf::load(records), &self.peer.whole_blobs(id));
        shelf.forget(|it| !is_held(it.blob()))?;
        work(&mut Stock { shelf, is_held, troubles: &mut troubles })
    }

    /// Takes the words of every file that is gone off the disk.
    pub(crate) async fn forget_absent_exhibits(&self) -> Result<(), Problem> {
        let service = self.clone();
        let forget = move || {
            let shelved = service.home().dossiers_with_record(record::READING_LIST)?;
            shelved.into_iter().try_for_each(|id| service.with_stock(OpId(id), |_| Ok(())))
        };
        self.aside(forget).await?
    }

    /// Reads those of a dossier's exhibits that are here and unread, if its note is current.
    pub(crate) async fn shelve_in_lull(&self, id: OpId) -> Result<(), Problem> {
        let peer = self.peer.clone();
        let list = move || {
            Some(TEXTS.read(&peer, id).filter(|it| it.is_current)?.value::<Texts>().ok()?.exhibits)
        };
        match self.run_as(Priority::Background, id, list).await?.filter(|it| !it.is_empty()) {
            Some(exhibits) => self.shelve(id, exhibits.into(), Priority::Background).await,
            None => Ok(()),
        }
    }

    /// Waits only so long for [`Service::shelve`], which goes on.
    pub(super) async fn shelve_within(
        &self,
        id: OpId,
        exhibits: Arc<[Listed]>,
        patience: Duration,
    ) {
        if let Ok(under_way) = self.shelving.work(id).for_page.clone().try_lock_owned() {
            let service = self.clone();
            let shelving = tokio::spawn(async move {
                let _until_done = under_way;
                service.shelve(id, exhibits, Priority::Asked).await
            });
            _ = tokio::time::timeout(patience, shelving).await;
        }
    }

    /// Reads each of some exhibits that is here and unread.
    pub(super) async fn shelve(
        &self,
        id: OpId,
        exhibits: Arc<[Listed]>,
        priority: Priority,
    ) -> Result<(), Problem> {
        let (work, mut tried) = (self.shelving.work(id), HashSet::new());
        loop {
            let (service, exhibits, skipped) = (self.clone(), exhibits.clone(), tried.clone());
            let list = move || service.with_stock(id, |it| Ok(it.unread(&exhibits, &skipped)));
            if priority == Priority::Background {
                self.peer.lull().await;
            }
            let _until_saved = work.turn.lock().await;
            let unread = self.run_as(priority, id, list).await??;
            if unread.is_empty() {
                return Ok(());
            }
            let outcomes = self.read_batch(id, unread, priority).await;
            tried.extend(outcomes.iter().filter(|it| it.1.is_err()).map(|it| it.0));
            let service = self.clone();
            let save = move || {
                service.with_stock(id, |stock| {
                    stock.add(outcomes);
                    Ok(())
                })
            };
            self.run_as(priority, id, save).await??;
        }
    }

    async fn read_batch(
        &self,
        id: OpId,
        unread: Vec<(Listed, u8)>,
        priority: Priority,
    ) -> Vec<(ExhibitId, Result<Read, String>)> {
        let (began, mut outcomes, bytes) = (Instant::now(), Vec::new(), Mutex::new(0));
        let has_room =
            |_: &(Listed, u8)| ready(began.elapsed() < BATCH && *lock(&bytes) < VOLUME_BYTES);
        let read = |(exhibit, failures): (Listed, u8)| async move {
            (exhibit.id, self.read_exhibit(id, &exhibit, failures, priority).await)
        };
        let at_once = if priority == Priority::Asked { READERS } else { 1 };
        let mut readings =
            stream::iter(unread).take_while(has_room).map(read).buffer_unordered(at_once);
        while let Some(outcome) = readings.next().await {
            *lock(&bytes) += outcome.1.as_ref().map_or(0, |it| it.1.len());
            outcomes.push(outcome);
        }
        outcomes
    }

    /// Fails with why the exhibit could not be handed to a reader.
    pub(super) async fn read_exhibit(
        &self,
        id: OpId,
        exhibit: &Listed,
        failures: u8,
        priority: Priority,
    ) -> Result<Read, String> {
        let (_place, attachment) = (self.shelving.readers.acquire().await, exhibit.attachment());
        let command = self.shelving.command.get().copied();
        let (reading, failures) = match reader::read(command, &self.peer, id, &attachment).await {
            Outcome::Read(reading) => (reading, 0),
            Outcome::Failed(why) => (Reading::unread(why), failures + 1),
            Outcome::Hindered(why) => return Err(why),
        };
        let Reading { parts, labels, is_pdf, gap } = reading;
        let source = if is_pdf { Source::Pages } else { Source::Paragraphs };
        let prepare = move || prepare(source, parts.iter().map(|it| &**it), &labels);
        let text = self.run_as(priority, id, prepare).await.flatten();
        let (exhibit, BlobId { hash, size_bytes }) = (exhibit.id, blob_id(&attachment));
        let entry = Entry { exhibit, hash, size_bytes, is_pdf, gap, failures, bytes: 0..0 };
        Ok((entry, text.map_err(|it| format!("could not be read: {}", it.cause))?))
    }
}
