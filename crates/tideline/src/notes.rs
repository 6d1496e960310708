//! What is noted about each dossier, so that the first page and a search need load none.
//!
//! A note is a record that begins with the [stamp](Stamp) of the version which it describes. Nothing has to
//! remember to remove one: after a crash, an offline command or an exclusion it no longer matches, and is
//! made again from a copy of the dossier.
//!
//! | A note is made | If it is | On |
//! |---|---|---|
//! | As a dossier closes | The overview, which is cheap | That dossier's thread, which has no more jobs |
//! | For a request | One that the answer needs | The dossier's queue of views |
//! | In a lull, by [`keep_notes`] | One that this home has had a use for | One thread of low priority |

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::Instant,
};

use minicbor::{Decode, Encode};
use tideline_core::OpId;
use tideline_node::{Loan, Peer, Stamp};
use tideline_store::{Record, Records, record};
use tokio::sync::{Notify, oneshot};

use crate::{Problem, Service, news, places, search};

/// Raised when any note comes to be made or laid out differently.
const VERSION: u8 = 1;
const STAMP_BYTES: usize = 64;
/// A dossier that keeps changing gets no more than this share of a core for its slow notes.
const REST_FACTOR: u32 = 10;

/// One kind of note.
pub(crate) struct Note {
    pub record: Record<'static>,
    /// The records that it depends on, besides the dossier.
    pub inputs: &'static [Record<'static>],
    /// Gives its bytes, by [`encode`].
    pub make: fn(&Service, &Loan) -> Result<Vec<u8>, Problem>,
}

/// A note as it was last made.
pub(crate) struct Noted {
    bytes: Vec<u8>,
    start: usize,
    /// Whether it describes the dossier as it is now.
    pub is_current: bool,
}

/// Something for which notes are kept up in the background, once the user has asked for it.
#[derive(Clone, Copy)]
pub(crate) struct Use(&'static str);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Priority {
    /// Someone is waiting.
    Asked,
    Background,
}

pub(crate) type Turn = Arc<tokio::sync::Mutex<()>>;

#[derive(Default)]
pub(crate) struct Notes {
    /// By dossier and record: held while it is made.
    turns: Mutex<BTreeMap<(OpId, String), Turn>>,
    /// Why each dossier could not be loaded, if the last try failed.
    failures: Mutex<BTreeMap<OpId, Problem>>,
    /// The dossiers whose notes someone has found out of date.
    wanted: Mutex<BTreeSet<OpId>>,
    wanting: Notify,
}

impl Use {
    pub const FIRST_PAGE: Self = Self("first-page");
    pub const SEARCH: Self = Self("search");

    /// A failure means only that notes go on being made on demand.
    pub fn begin(self, peer: &Peer) {
        if !self.has_begun(peer) {
            _ = peer.home().records().put(record::IN_USE.of(self.0), &[]);
        }
    }

    fn has_begun(self, peer: &Peer) -> bool {
        peer.home().records().contains(record::IN_USE.of(self.0)).unwrap_or(false)
    }
}

pub(crate) fn encode(value: &impl Encode<()>) -> Result<Vec<u8>, Problem> {
    minicbor::to_vec(value).map_err(Problem::unexpected)
}

impl Noted {
    pub fn value<'a, T: Decode<'a, ()>>(&'a self) -> Result<T, Problem> {
        minicbor::decode(&self.bytes[self.start..]).map_err(Problem::unexpected)
    }
}

impl Note {
    /// The saved one, if there is any.
    pub fn read(&self, peer: &Peer, id: OpId) -> Option<Noted> {
        self.read_against(&peer.home().dossier_records(&id.0), peer.stamp(id))
    }

    pub fn is_current(&self, peer: &Peer, id: OpId) -> bool {
        self.read(peer, id).is_some_and(|it| it.is_current)
    }

    fn read_against(&self, records: &Records, stamp: Option<Stamp>) -> Option<Noted> {
        let bytes = records.get(self.record).ok()??;
        let (saved_stamp, rest) = bytes.strip_prefix(&[VERSION])?.split_at_checked(STAMP_BYTES)?;
        let (inputs, value) = rest.split_first_chunk()?;
        let is_current =
            stamp.is_some_and(|it| it.matches(saved_stamp)) && *inputs == self.inputs_in(records);
        Some(Noted { start: bytes.len() - value.len(), is_current, bytes })
    }

    fn inputs_in(&self, records: &Records) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new();
        for &input in self.inputs {
            let value = records.get(input).ok().flatten().unwrap_or_default();
            hasher.update(blake3::hash(&value).as_bytes());
        }
        hasher.finalize().into()
    }

    /// Makes it for the version that is lent, unless it is saved already. A full disk costs only the saving.
    pub fn make_from(
        &self,
        peer: &Peer,
        loan: &Loan,
        make: impl FnOnce() -> Result<Vec<u8>, Problem>,
    ) -> Result<Noted, Problem> {
        let records = peer.home().dossier_records(&loan.dossier.id().0);
        if let Some(saved) =
            self.read_against(&records, Some(loan.stamp)).filter(|it| it.is_current)
        {
            return Ok(saved);
        }
        let mut bytes =
            [&[VERSION][..], &loan.stamp.to_bytes(), &self.inputs_in(&records)].concat();
        let start = bytes.len();
        bytes.extend(make()?);
        _ = records.put(self.record, &bytes);
        Ok(Noted { bytes, start, is_current: true })
    }
}

impl Notes {
    /// It is held while that note is read or made for a request.
    pub fn turn(&self, id: OpId, note: &Note) -> Turn {
        lock(&self.turns).entry((id, note.record.to_string())).or_default().clone()
    }

    /// Why a dossier could not be loaded when it was last needed for a note.
    pub fn failure(&self, id: OpId) -> Option<Problem> {
        lock(&self.failures).get(&id).cloned()
    }

    /// Has [`keep_notes`] look at a dossier, be it open or closed.
    pub fn want(&self, id: OpId) {
        lock(&self.wanted).insert(id);
        self.wanting.notify_one();
    }

    async fn next_wanted(&self) -> Vec<OpId> {
        self.wanting.notified().await;
        Vec::from_iter(std::mem::take(&mut *lock(&self.wanted)))
    }
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Service {
    /// A note that describes a dossier as it is now, or has been since this was called.
    pub(crate) async fn note(&self, id: OpId, note: &'static Note) -> Result<Noted, Problem> {
        let turn = self.notes.turn(id, note);
        let _until_made = turn.lock().await;
        let peer = self.peer.clone();
        let saved = self.run_as(Priority::Asked, id, move || note.read(&peer, id)).await?;
        match saved.filter(|it| it.is_current) {
            Some(saved) => Ok(saved),
            None => self.make_note(Priority::Asked, note, self.borrow(id).await?).await,
        }
    }

    async fn borrow(&self, id: OpId) -> Result<Arc<Loan>, Problem> {
        let loan = self.peer.borrow(id).await.map_err(Problem::from);
        match &loan {
            Ok(_) => lock(&self.notes.failures).remove(&id),
            Err(problem) => lock(&self.notes.failures).insert(id, problem.clone()),
        };
        loan.map(Arc::new)
    }

    async fn make_note(
        &self,
        priority: Priority,
        note: &'static Note,
        loan: Arc<Loan>,
    ) -> Result<Noted, Problem> {
        let (service, id) = (self.clone(), loan.dossier.id());
        let make = move || note.make_from(&service.peer, &loan, || (note.make)(&service, &loan));
        self.run_as(priority, id, make).await?
    }

    /// Runs slow work about a dossier on another thread.
    pub(crate) async fn run_as<T: Send + 'static>(
        &self,
        priority: Priority,
        id: OpId,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Problem> {
        if priority == Priority::Asked {
            return self.queues.of(id).run(work).await;
        }
        // A thread cannot take its priority back, so this is none of the pool's.
        let (answer, answered) = oneshot::channel();
        let runtime = tokio::runtime::Handle::current();
        let run = move || {
            let _may_ask_the_peer = runtime.enter();
            tideline_platform::priority::lower_this_thread();
            _ = answer.send(work());
        };
        std::thread::Builder::new().name("notes".into()).spawn(run).map_err(Problem::unexpected)?;
        answered.await.map_err(Problem::unexpected)
    }

    /// Makes those of a dossier's `notes` that are out of date, from one copy. It takes no turn, so that
    /// no request waits for a thread of low priority.
    async fn renew_in_lull(&self, id: OpId, notes: Vec<&'static Note>) -> Result<(), Problem> {
        let peer = self.peer.clone();
        let look = move || Vec::from_iter(notes.into_iter().filter(|it| !it.is_current(&peer, id)));
        let stale = self.run_as(Priority::Background, id, look).await?;
        if !stale.is_empty() {
            self.peer.lull().await;
            let loan = self.borrow(id).await?;
            for note in stale {
                self.make_note(Priority::Background, note, loan.clone()).await?;
            }
        }
        Ok(())
    }
}

/// Keeps up the notes that this home has had a use for. It wakes only when a dossier closes or someone
/// finds a note out of date, and never ends.
pub async fn keep_notes(service: &Service) -> Infallible {
    let (peer, mut rests) = (&service.peer, BTreeMap::<OpId, Instant>::new());
    loop {
        let mut due = tokio::select! {
            wanted = service.notes.next_wanted() => wanted,
            closed = peer.next_closings() => closed,
        };
        let [has_first_page, searches] =
            [Use::FIRST_PAGE, Use::SEARCH].map(|it| it.has_begun(peer));
        if !has_first_page && !searches {
            continue;
        }
        peer.lull().await;
        let open = peer.open_dossiers();
        let is_resting = |id: &OpId| rests.get(id).is_some_and(|&until| Instant::now() < until);
        due.retain(|id| !(open.contains(id) && is_resting(id)));
        due.retain(|&id| service.notes.failure(id).is_none());
        // Every dossier has its overview before any is searched for sentences to settle.
        for &id in due.iter().filter(|&&id| has_first_page && !news::OVERVIEW.is_current(peer, id))
        {
            _ = service.renew_in_lull(id, vec![&news::OVERVIEW, &places::NAMES]).await;
        }
        for id in due {
            // The texts of an open dossier would be out of date again before they were searched.
            let is_searched = searches && !open.contains(&id);
            let mut notes = Vec::from_iter(is_searched.then_some(&search::TEXTS));
            notes.extend([&places::NAMES, &news::SENTENCES].iter().filter(|_| has_first_page));
            let start = Instant::now();
            _ = service.renew_in_lull(id, notes).await;
            rests.insert(id, Instant::now() + start.elapsed() * REST_FACTOR);
            if is_searched {
                _ = service.shelve_in_lull(id).await;
            }
        }
    }
}
