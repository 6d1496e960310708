//! What was asked of each peer, what it answered and what was done to it, as JSON lines.

use std::{collections::BTreeMap, fs, path::Path};

use anyhow::{Context, Result};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::Value;
use tideline_model::scenario::{Operation, Removal, Role};

/// The name of the document in which everyone types.
pub const DOCUMENT: &str = "story";

/// The name of the document that the errands are about.
pub const BRIEF: &str = "brief";

/// The texts of the story and the brief, by name.
pub type Texts = BTreeMap<String, String>;

/// Unix time in microseconds, by the recorder's clock. The peers' own clocks are false.
pub type Micros = u64;

/// A person's key, in hex.
pub type Key = String;

/// The start of an id or a key. Whole ids would make a record five times the size.
pub fn short(id: &str) -> &str {
    id.get(..12).unwrap_or(id)
}

/// One line of a record.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    /// When it began.
    pub from: Micros,
    /// When it had ended.
    pub to: Micros,
    /// Whom it happened to.
    pub peer: Key,
    /// What happened.
    pub event: Event,
}

/// What can happen.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(clippy::large_enum_variant, reason = "most of a record's bytes are its readings")]
pub enum Event {
    /// An honest peer started.
    Started,
    /// The peer that is about to start has a snapshot on its disk.
    Snapshot,
    /// A peer would not start, or ended unasked, with these last words.
    Died(String),
    /// A request is about to be sent. It may take effect even if no answer follows.
    Asked(Request),
    /// A request was acknowledged, with the id of the operation.
    Signed(Request, String),
    /// A request got no answer at all, so it may or may not have been signed.
    Unanswered(Request),
    /// A request to this path was refused or not answered, for this reason.
    Failed(String, String),
    /// A line of the log that no peer had shown before.
    Listed(Operation),
    /// What `why` gives as an edit's text and salt. The checker believes them only if the id agrees.
    Quoted(String, Quote),
    /// All that a peer showed.
    Read(Reading),
    /// A peer answered that it has no such dossier.
    NoCopy,
    /// A peer answered that its sync with this person was done.
    Synced(Key),
    /// The same, but the answer had a caveat.
    SyncedWithCaveat(Key),
    /// A peer listed its exhibits.
    Exhibits(Vec<Exhibit>),
    /// A peer answered that the whole of this exhibit is on its disk, or why not.
    Fetched(String, Result<(), String>),
    /// The hash of the bytes that a peer gave for this exhibit, or why it gave none.
    Opened(String, Result<String, String>),
    /// Every byte of this exhibit is on a peer's disk, but a crash or a backup came before the peer
    /// called it whole. It needs nobody in order to finish.
    Unfinished(String),
    /// A fault began.
    Fault(Fault),
    /// A fault of a hub began.
    HubFault(Fault),
    /// The network was split, with these people on one side.
    Partition(Vec<Key>),
    /// An attack by this key ended.
    Attacked {
        /// Which.
        kind: String,
        /// How much it sent.
        sent_bytes: u64,
        /// How many operations it was sent.
        received_operations: u64,
    },
    /// Every fault is over, and nobody signs any more.
    Healed,
    /// The peers have been watched for long enough, and a laptop still says that its disk has lost a
    /// removal. An admin now repeats that, as its hint advises, and the calm begins again.
    Repeating,
    /// No admin could repeat it, so this laptop's owner is about to run `accept-loss --readmit`.
    AcceptingLoss,
    /// A restored laptop has no second member to hear, so its user is about to say that this one is still a member.
    Vouching(Key),
    /// The peers have been watched for long enough, and everyone now tries every exhibit.
    Inventory,
    /// The calm is over, and from now on no two peers run at once.
    Shifts,
    /// All else is over, and the errands begin.
    Errands,
    /// What came of one.
    Errand(Errand),
    /// A step of a run in which keys are struck.
    Theft(Theft),
}

/// A step with cards, stewards and clerks.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Theft {
    /// These are the keys on each card that was let in.
    Cards(Vec<Vec<Key>>),
    /// The signature that strikes these keys is about to be asked for.
    Striking(Vec<Key>),
    /// A clerk was given a report on the leaver, after the calm.
    Reported {
        /// Whether it said that she is out.
        done: bool,
    },
    /// A member listed the people, each with these keys.
    People(Vec<Vec<Key>>),
}

/// A step with an evidence file, a folder or a hub's mailbox.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Errand {
    /// A version was named.
    Named {
        /// Its id.
        version: String,
        /// What its namer was shown, both before and after.
        texts: Texts,
    },
    /// A member was asked for a version's evidence file.
    Proved {
        /// Its id.
        version: String,
        /// What a stranger found in the file, or why there is none.
        proof: Result<Proof, String>,
    },
    /// A folder was exported, with these files.
    Exported(Texts),
    /// That folder was imported.
    Imported {
        /// The brief's file. No other was touched.
        file: String,
        /// The documents that were said to have changed, or the refusal.
        changed: Result<Vec<String>, String>,
        /// The brief, just before.
        before: String,
        /// The brief, just after.
        after: String,
    },
    /// This line of the brief was said to be left at a hub.
    Left(String),
    /// A member was on alone.
    Visited {
        /// What their status said.
        hubs: Vec<Hub>,
        /// The brief, as it was shown after that.
        text: String,
    },
}

/// An evidence file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proof {
    /// The named versions that `verify` finds in it.
    pub versions: Vec<HeldVersion>,
    /// How it reads.
    pub texts: Texts,
}

/// A named version in a file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HeldVersion {
    /// Its id.
    pub id: String,
    /// How many operations of the file are not in it.
    pub others: usize,
}

/// The parts of an edit that the log leaves out.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quote {
    /// What it inserts.
    pub text: Option<String>,
    /// The salt that comes with its `after`, in hexadecimal.
    pub salt: Option<String>,
    /// Its whole encoding in hexadecimal, if it is said to be a note that changes no text.
    pub note: Option<String>,
    /// Its links to the clerk's edits, which the record leaves out of the log.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ballast: Vec<String>,
}

/// What a user asks to have signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    /// Types, at a position, a character that nobody else ever types.
    Insert(usize, char),
    /// Deletes the character at a position.
    Delete(usize),
    /// Pastes some text at a position.
    Paste(usize, String),
    /// Deletes so many characters from a position, all of which were pasted together.
    Cut(usize, usize),
    /// Links the characters from one position up to another, to an address that is never used again.
    Link(usize, usize, String),
    /// Settles a collision, leaving its sentence as it is.
    Choose(String),
    /// Gives someone a role.
    Grant(Key, Role),
    /// Removes someone.
    Revoke(Key),
    /// Confirms someone's removal.
    Confirm(Key),
    /// Contests one's own removal.
    Contest,
    /// Writes a charter with these trustees.
    Propose(Vec<Key>),
    /// Votes for a charter.
    Vote(String),
    /// Attaches a file.
    Attach(File),
}

/// A file that a user attaches.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct File {
    /// No other file has it.
    pub name: String,
    /// In bytes.
    pub size: usize,
    /// Of its bytes, by BLAKE3.
    pub hash: String,
}

/// A file that a peer lists.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Exhibit {
    /// Its name.
    pub name: String,
    /// Whether all of it is on that peer's disk.
    pub here: bool,
}

/// What is done to a laptop or a hub.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    /// `kill -9`.
    Kill,
    /// Frozen, as when its lid is closed.
    Pause,
    /// Cut off from everyone.
    Unplug,
    /// Killed, and all that was not synced to its disk is lost.
    PowerCut,
    /// Its disk takes no more.
    FullDisk,
    /// Killed, and some bytes of its home are changed.
    FlippedBytes,
    /// Killed, and a stretch of its dossier's file is overwritten, which is beyond repair.
    Scratch,
    /// Killed, and its dossier's file is cut short.
    ShortLog,
    /// Killed, and its dossier's file is deleted.
    LostLog,
    /// Killed, and one of its small records is deleted.
    LostRecord,
    /// Killed, and its home is replaced by a backup, made when the entry begins.
    OldDisk,
    /// Killed, and left with nothing but its key.
    EmptyDisk,
}

impl Fault {
    /// Whether it changes bytes on the disk, where a peer could notice.
    pub fn corrupts(self) -> bool {
        matches!(
            self,
            Self::FlippedBytes | Self::Scratch | Self::ShortLog | Self::LostLog | Self::LostRecord
        )
    }

    /// Whether it can take away what was saved.
    pub fn harms_disk(self) -> bool {
        self.corrupts() || matches!(self, Self::OldDisk | Self::EmptyDisk)
    }
}

/// The answers to `status`, `cat`, `members`, `trustees`, `collisions` and `log`, asked in that order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Reading {
    /// The counts and the digest.
    pub status: Status,
    /// The document.
    pub text: String,
    /// The address that each linked character leads to, by its position.
    pub links: Vec<(usize, String)>,
    /// Who is in, and who is out, by the operations that are applied.
    pub roster: Roster,
    /// The same by the access roster, which heeds notices too.
    pub access: Roster,
    /// The id of the charter in force.
    pub charter: String,
    /// The marked sentences, in the order listed.
    pub collisions: Vec<Collision>,
    /// A hash of each other view, by its route: documents, comments, versions and clauses.
    pub views: std::collections::BTreeMap<String, String>,
    /// The [`short`] id of every operation, in the order listed.
    pub log: Vec<String>,
    /// Those that were marked as excluded.
    pub excluded: Vec<String>,
    /// How many of the clerk's edits the log had. They are left out of it, and of the counts.
    pub ballast: usize,
}

impl Reading {
    /// Whether nothing arrived between the first answer and the last, so that all describe
    /// one state.
    pub fn is_still(&self) -> bool {
        self.status.operations >= self.log.len()
    }

    /// Whether it says that all its work is at a hub, for every other member to collect.
    pub fn is_left_at_hub(&self) -> bool {
        self.status.hubs.iter().any(|hub| hub.unposted == Some(0))
    }

    /// Those whose removal it says that its disk has lost.
    pub fn barred(&self) -> impl Iterator<Item = &Key> {
        self.status.damage.iter().flat_map(|it| &it.barred).map(|it| &it.key)
    }

    /// Whether it has an alert of this kind about this person.
    pub fn alerts(&self, concern: &str, about: &str) -> bool {
        self.status.alerts.iter().any(|it| it.concern == concern && it.person.key == about)
    }
}

/// The part of `status` that the audit looks at.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    /// Of the documents and the permissions.
    pub digest: String,
    /// How many are saved.
    pub operations: usize,
    /// How many of those are excluded.
    pub excluded: usize,
    /// How many more wait for an ancestor.
    pub held: usize,
    /// Whether the first copy is complete.
    pub complete: bool,
    /// The user's role, or how far their removal has come.
    pub standing: Option<String>,
    /// What the user is warned of.
    pub alerts: Vec<Alert>,
    /// What the peer says that its disk has lost.
    pub damage: Option<Damage>,
    /// Whom a restored copy has heard, while it sends nothing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub listening: Option<Listening>,
    /// How each partner is getting on.
    pub peers: Vec<Partner>,
    /// How each hub is getting on.
    pub hubs: Vec<Hub>,
}

/// A restored copy's wait for colleagues.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listening {
    /// Those who have called.
    pub heard: Vec<Person>,
    /// Those whose word would end it.
    pub unheard: Vec<Person>,
}

/// A hub that the dossier lists.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Hub {
    /// Whether the peer is connected to it.
    #[serde(default)]
    pub connected: bool,
    /// Whether the peer has taken all that colleagues had left there.
    #[serde(default)]
    pub is_collected: bool,
    /// How many operations are not yet there for every other member.
    pub unposted: Option<usize>,
    /// Who cannot collect it, and why. No check reads this, but it explains a failure.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shortfall: Option<String>,
    /// Why it cannot be used, or what may have been missed there.
    pub problem: Option<String>,
}

impl Hub {
    /// Whether the peer has anything to say of it yet.
    pub fn has_been_visited(&self) -> bool {
        self.is_collected || self.problem.is_some()
    }
}

/// A sentence that is marked because nobody who changed it ever saw it so.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Collision {
    /// It stands for the sentence's text and wordings too.
    pub id: String,
    /// Its position in the text.
    pub at: usize,
}

/// A report of damage.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Damage {
    /// What the user is told.
    pub message: String,
    /// Those whose removal is among what was lost.
    pub barred: Vec<Person>,
}

/// Someone with whom a peer is syncing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Partner {
    /// Who.
    pub person: Person,
    /// How that is going. Nothing is checked by it, but it explains failures.
    pub state: String,
    /// Why operations are being turned away.
    pub stuck: Option<String>,
}

/// Someone whom a status mentions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Person {
    /// Their key.
    pub key: Key,
}

/// A warning.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Alert {
    /// Its kind.
    pub concern: String,
    /// Whom it is about.
    pub person: Person,
    /// The step that it offers.
    #[serde(default, skip_serializing_if = "Value::is_null")]
    pub remedy: Value,
}

/// The answer to `members`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// The holders of open seats.
    pub members: BTreeMap<Key, Role>,
    /// Everyone else who has had one.
    #[serde(deserialize_with = "removals")]
    pub removed: BTreeMap<Key, Removal>,
}

/// A removal of which only word has come is listed as announced. To the checks it is one more that is not final.
fn removals<'de, D: Deserializer<'de>>(from: D) -> Result<BTreeMap<Key, Removal>, D::Error> {
    #[derive(Deserialize)]
    #[serde(rename_all = "lowercase")]
    enum Listed {
        Final,
        Contestable,
        Announced,
    }
    let removal = |listed| match listed {
        Listed::Final => Removal::Final,
        Listed::Contestable | Listed::Announced => Removal::Contestable,
    };
    let listed = BTreeMap::<Key, Listed>::deserialize(from)?;
    Ok(listed.into_iter().map(|(who, it)| (who, removal(it))).collect())
}

/// Reads the records of one run, which may come from several machines, in order of ending.
pub fn load(paths: &[impl AsRef<Path>]) -> Result<Vec<Entry>> {
    let mut entries: Vec<Entry> = Vec::new();
    for path in paths.iter().map(AsRef::as_ref) {
        let name = path.display();
        let text = fs::read_to_string(path).with_context(|| format!("cannot read {name}"))?;
        for line in text.lines() {
            match serde_json::from_str(line) {
                Ok(entry) => entries.push(entry),
                // A recorder that loses power with its peer may leave half a line.
                Err(error) if error.is_eof() => {}
                Err(error) => return Err(error).with_context(|| format!("{name} is no record")),
            }
        }
    }
    entries.sort_by_key(|entry| entry.to);
    Ok(entries)
}
