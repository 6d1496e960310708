//! The keystrokes of background traffic: which were acknowledged, and how soon they arrived.

use std::{
    collections::BTreeMap,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tideline_core::{OpId, graph::Name};
use tideline_harness::remote::{self, Landmark, Remote};

/// How long a keystroke is watched for. One that has not arrived by then is reported as this late.
const WATCHED_FOR: Duration = Duration::from_secs(10);
/// A user stops typing when nothing appears, and the lab must not run out of threads.
const UNANSWERED_KEYSTROKES: usize = 64;
const POLL: Duration = Duration::from_millis(5);

/// One author in one dossier.
pub struct Typist {
    /// The dossier and the author.
    place: (String, String),
    dossier: OpId,
    cursor: Mutex<Option<Landmark>>,
}

impl Typist {
    pub fn new(author: &str, dossier: &str, id: OpId, cursor: Option<Landmark>) -> Self {
        Self { place: (dossier.into(), author.into()), dossier: id, cursor: Mutex::new(cursor) }
    }
}

#[derive(Default)]
struct Records {
    remotes: BTreeMap<String, Remote>,
    acknowledged: BTreeMap<(String, String), Vec<Name>>,
    /// The keystrokes of authors who have no process.
    unsigned: BTreeMap<(String, String), usize>,
    /// By author, the keystrokes that are being saved or watched for.
    unanswered: BTreeMap<String, usize>,
    /// By dossier, the peers between which keystrokes are timed, and the times.
    audiences: BTreeMap<String, (Vec<Remote>, Vec<Duration>)>,
}

#[derive(Clone, Default)]
pub struct Typists(Arc<Mutex<Records>>);

impl Typists {
    /// From now on, this author types on a real peer.
    pub fn seat(&self, remote: &Remote) {
        self.0.lock().remotes.insert(remote.name.clone(), remote.clone());
    }

    /// Returns the work of one keystroke. `choice` picks the peer on which it is watched for.
    pub fn press(&self, typist: Arc<Typist>, text: String, choice: u32) -> impl FnOnce() + use<> {
        let mut records = self.0.lock();
        let author = &typist.place.1;
        let remote = records.remotes.get(author).cloned();
        if remote.is_none() {
            *records.unsigned.entry(typist.place.clone()).or_default() += 1;
        }
        let unanswered = records.unanswered.entry(author.clone()).or_default();
        let remote = remote.filter(|_| *unanswered < UNANSWERED_KEYSTROKES);
        *unanswered += usize::from(remote.is_some());
        let typists = self.clone();
        move || {
            if let Some(remote) = remote {
                typists.save(&typist, &remote, &text, choice as usize);
                typists.0.lock().unanswered.entry(remote.name).and_modify(|count| *count -= 1);
            }
        }
    }

    /// A peer that is down, full or removed saves nothing, and promises nothing.
    fn save(&self, typist: &Typist, remote: &Remote, text: &str, choice: usize) {
        let pressed = Instant::now();
        let request = remote::typing(*typist.cursor.lock(), text);
        let saved = remote.sign(typist.dossier, "edit", &request).ok();
        *typist.cursor.lock() = saved.map(|op| Landmark { op, offset: 0 });
        let Some(name) = saved else { return };
        self.0.lock().acknowledged.entry(typist.place.clone()).or_default().push(name);
        if let Some(reader) = self.reader(typist, choice) {
            let arrived = reader.awaits(typist.dossier, &[name], WATCHED_FOR).unwrap_or(false);
            let delay = if arrived { pressed.elapsed() } else { WATCHED_FOR };
            if let Some((_, delays)) = self.0.lock().audiences.get_mut(&typist.place.0) {
                delays.push(delay);
            }
        }
    }

    fn reader(&self, typist: &Typist, choice: usize) -> Option<Remote> {
        let (records, (dossier, author)) = (self.0.lock(), &typist.place);
        let (audience, _) = records.audiences.get(dossier)?;
        let own = audience.iter().position(|remote| remote.name == *author)?;
        let other = own + 1 + choice.checked_rem(audience.len() - 1)?;
        Some(audience[other % audience.len()].clone())
    }

    /// Times from now on how long a keystroke on one of these peers takes to reach another.
    pub fn time_among(&self, dossier: &str, audience: Vec<Remote>) {
        self.0.lock().audiences.insert(dossier.into(), (audience, Vec::new()));
    }

    /// Waits for the last keystrokes on running peers, and returns the longest delay by dossier.
    pub fn finish(&self) -> BTreeMap<String, Duration> {
        let began = Instant::now();
        let is_busy = |records: &Records| {
            let mut busy = records.unanswered.iter().filter(|&(_, &count)| count > 0);
            busy.any(|(author, _)| records.remotes[author].is_up())
        };
        while is_busy(&self.0.lock()) && began.elapsed() < 2 * WATCHED_FOR {
            thread::sleep(POLL);
        }
        let audiences = std::mem::take(&mut self.0.lock().audiences).into_iter();
        audiences
            .filter_map(|(dossier, (_, delays))| Some((dossier, delays.into_iter().max()?)))
            .collect()
    }

    pub fn have_typed(&self, dossier: &str, author: &str) -> bool {
        self.0.lock().acknowledged.contains_key(&(dossier.into(), author.into()))
    }

    pub fn acknowledged(&self, dossier: &str, author: &str) -> Vec<Name> {
        let records = self.0.lock();
        records.acknowledged.get(&(dossier.into(), author.into())).cloned().unwrap_or_default()
    }

    /// Releases an author from their promises, since the script has taken their disk away.
    pub fn forget(&self, author: &str) {
        self.0.lock().acknowledged.retain(|(_, other), _| other != author);
    }

    /// How many keystrokes each of `authors` has made with no process to sign them.
    pub fn take_unsigned(&self, dossier: &str, authors: &[String]) -> Vec<(String, usize)> {
        let mut records = self.0.lock();
        let take =
            |author: &String| records.unsigned.remove_entry(&(dossier.into(), author.clone()));
        authors.iter().filter_map(take).map(|((_, author), count)| (author, count)).collect()
    }
}
