//! What a machine writes down, a line of JSON at a time, so that a power cut costs at most one.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::Write,
    path::{Path, PathBuf},
    sync::{Mutex, PoisonError},
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::{CoreTimes, Histogram, Person, Phase, Spent, Time, Workload};

/// One thing that was done or seen. Dossiers, edits and removals go by their numbers in the plan.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the fields mean the same in every record")]
pub enum Record {
    /// A machine began, or began again after losing power.
    Began { workload: Workload, machine: usize, machines: usize },
    /// A peer acknowledged an edit, this long after it was due to be typed.
    Saved { dossier: usize, edit: usize, person: Person, at: Time, name: String, delay: Time },
    /// Something failed that should not have.
    Trouble { person: Person, at: Time, cause: String },
    /// Edits that were typed in this second were shown to collaborators who were online.
    Arrivals { second: Time, delays: Histogram },
    /// One such arrival of a traced edit.
    Arrival { dossier: usize, edit: usize, person: Person, delay: Time },
    /// A laptop was closed, or the run ended, before these had come.
    NeverCame(NeverCame),
    /// A revocation was signed, this long after it was due, and its author's peer showed this straight afterwards.
    Revoked { removal: usize, delay: Time, shown: DoomedWork },
    /// At the end, the founder's peer shows this. The digests extend that to the other members.
    Shown { dossier: usize, shown: DoomedWork },
    /// A peer that was online no longer lists the removed person as a member.
    Enforced { removal: usize, person: Person, delay: Time },
    /// A replica shows all that was typed before its laptop was opened.
    CaughtUp(CaughtUp),
    /// What a replica's present partners have sent it, and whether it waits for a hub before it sends.
    Copies { phase: Phase, person: Person, new: u64, duplicates: u64, awaits_hubs: bool },
    /// A replica has been owed an edit for some seconds.
    Late(Late),
    /// A replica at the end of a quiet phase.
    Settled(Settled),
    /// At the end, how many of a peer's acknowledged edits it does not hold, and how many it does
    /// not show though their author was never removed.
    Audited { acknowledged: usize, lost: usize, hidden: usize },
    /// What one of the yardstick's peers has used since it started.
    Cost { person: Person, at: Time, processor_ms: u64, resident_bytes: u64, sent_bytes: u64 },
    /// An adversary has finished.
    Attacked { delivered_items: u64, sent_bytes: u64 },
    /// What a machine's processors have done since the last such record, and the share of its memory in use.
    Gauge { machine: usize, at: Time, cores: CoreTimes, memory: f64 },
    /// The processor time that all of a machine's honest peers have used so far, how many of them are
    /// running, and how many datagrams the machine has sent.
    Usage { machine: usize, at: Time, peers: usize, processor_ms: u64, datagrams: u64 },
    /// What each laptop that stays open through the bustle takes of its machine.
    Footprints { at: Time, peers: Vec<Footprint> },
    /// Round trips to the other machines in a phase, and the median of how far their clocks differ.
    Echoes { phase: Phase, sent: u64, round_trips: Histogram, clock_gap: Time },
    /// When a machine last found the split healed.
    Rejoined { at: Time },
    /// A machine finished.
    Ended { machine: usize },
}

/// How a replica caught up. The delays count from when its laptop was opened.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CaughtUp {
    /// Whose it is.
    pub person: Person,
    /// Of which dossier.
    pub dossier: usize,
    /// When the laptop was opened.
    pub at: Time,
    /// Until its peer's API answered.
    pub ready: Time,
    /// Until the text that it already held had been read.
    pub loaded: Time,
    /// Until it held as many operations as the dossier had when the morning began.
    pub had_history: Option<Time>,
    /// Until it showed the last to come of the edits that were typed before, and which that was.
    pub last_edit: Option<(Time, usize)>,
    /// Until it had caught up.
    pub delay: Time,
    /// The edits that were typed before, and had not come by then.
    pub lacked: Vec<usize>,
    /// What the whole peer had done by then.
    pub spent: Spent,
    /// Whether the laptop was closed before it had, which makes `delay` the least that it took.
    pub was_closed_first: bool,
}

/// How a replica stood while an edit was overdue.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Late {
    /// Whose it is.
    pub person: Person,
    /// Of which dossier.
    pub dossier: usize,
    /// When it was asked.
    pub at: Time,
    /// How long it had then been owed the edit.
    pub behind: Time,
    /// How long it took to answer.
    pub answered: Time,
    /// What it said.
    pub state: SyncState,
}

/// What a replica was owed, and still lacked at the end of a stay.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NeverCame {
    /// Whose it is.
    pub person: Person,
    /// Of which dossier.
    pub dossier: usize,
    /// When the stay ended.
    pub at: Time,
    /// The edits that it never showed.
    pub edits: Vec<usize>,
    /// The removals that it never enforced.
    pub removals: Vec<usize>,
}

/// What one peer takes of its machine.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Footprint {
    /// Its memory.
    pub resident_bytes: u64,
    /// The files in its home.
    pub disk_bytes: u64,
    /// Its threads.
    pub threads: u64,
    /// Its open sockets.
    pub sockets: u64,
}

/// What a text shows of the work of those who are removed at some time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DoomedWork {
    /// The numbers of their planned edits.
    pub edits: BTreeSet<usize>,
    /// How many characters are by adversaries.
    pub hostile_characters: usize,
}

/// A replica at the end of a quiet phase.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Settled {
    /// Which phase.
    pub phase: Phase,
    /// Of which dossier.
    pub dossier: usize,
    /// Whose.
    pub person: Person,
    /// The start of its digest, unless it says that its person is no member.
    pub digest: Option<String>,
    /// How many operations it holds.
    pub operations: u64,
    /// When it answered. If that is after the phase, the next one's edits may be in its digest.
    pub at: Time,
    /// When it last changed.
    pub changed_at: Time,
    /// How its syncing stands. No machine knows the others' digests, so all record this.
    pub state: SyncState,
}

/// The part of a replica's `status` that may say why it differs from the others.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SyncState {
    /// How many partners are in each state.
    pub partners: BTreeMap<String, usize>,
    /// The most that one of them is not known to hold.
    pub most_lacked: u64,
    /// The most that one of them has yet to send.
    pub most_expected: u64,
    /// How many operations wait for an ancestor.
    pub held: u64,
    /// Whether some partner is sent nothing until a hub has been heard.
    pub awaits_hubs: bool,
    /// Whether it is connected to each of its hubs.
    pub hubs: Vec<bool>,
    /// What it says is amiss, with partners, hubs or itself.
    pub problems: BTreeSet<String>,
}

impl SyncState {
    /// Takes it from a reply to `status`.
    pub fn of(status: &Value) -> Self {
        let all = |list: &str| status[list].as_array().into_iter().flatten();
        let most = |field| all("peers").filter_map(|it| it[field].as_u64()).max().unwrap_or(0);
        let mut partners = BTreeMap::new();
        for state in all("peers").filter_map(|it| it["state"].as_str()) {
            *partners.entry(state.to_owned()).or_default() += 1;
        }
        let problems = (all("peers").map(|it| &it["stuck"]))
            .chain(all("hubs").map(|it| &it["problem"]))
            .chain(all("caveats"))
            .chain([&status["awaited"]]);
        Self {
            partners,
            most_lacked: most("lacks"),
            most_expected: most("expected"),
            held: status["held"].as_u64().unwrap_or(0),
            awaits_hubs: status["awaits_hubs"] == true,
            hubs: all("hubs").map(|it| it["connected"] == true).collect(),
            problems: problems.filter_map(|it| Some(it.as_str()?.to_owned())).collect(),
        }
    }
}

/// One machine's file of records.
pub struct Recorder {
    path: PathBuf,
    file: File,
    /// Each acknowledged edit with its name, by dossier, including those from before a power cut.
    saved: Mutex<BTreeMap<usize, Vec<(usize, String)>>>,
}

impl Recorder {
    /// Opens it to be added to.
    pub fn open(directory: &Path, machine: usize) -> Result<Self> {
        fs::create_dir_all(directory)?;
        let path = directory.join(format!("{machine}.jsonl"));
        let mut file = File::options().create(true).append(true).open(&path)?;
        // The last line may have been cut short.
        writeln!(file)?;
        let recorder = Self { path, file, saved: Mutex::default() };
        read(&recorder.path)?.iter().for_each(|record| recorder.remember(record));
        Ok(recorder)
    }

    /// Adds a record. If that fails, the report finds the machine's account incomplete.
    pub fn write(&self, record: &Record) {
        self.remember(record);
        let line = serde_json::to_string(record).unwrap_or_default() + "\n";
        if let Err(error) = (&self.file).write_all(line.as_bytes()) {
            eprintln!("cannot write to {}: {error}", self.path.display());
        }
    }

    /// The edits of a dossier that this machine's peers have acknowledged, with their names.
    pub fn saved_in(&self, dossier: usize) -> Vec<(usize, String)> {
        let saved = self.saved.lock().unwrap_or_else(PoisonError::into_inner);
        saved.get(&dossier).cloned().unwrap_or_default()
    }

    fn remember(&self, record: &Record) {
        if let Record::Saved { dossier, edit, name, .. } = record {
            let mut saved = self.saved.lock().unwrap_or_else(PoisonError::into_inner);
            saved.entry(*dossier).or_default().push((*edit, name.clone()));
        }
    }
}

/// The records in a file, without any that were cut short.
pub fn read(path: &Path) -> Result<Vec<Record>> {
    let text =
        fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let parsed = text.lines().map(serde_json::from_str::<Record>);
    let whole = parsed.filter(|line| !line.as_ref().is_err_and(serde_json::Error::is_eof));
    whole.collect::<Result<_, _>>().with_context(|| format!("{} is not of records", path.display()))
}
