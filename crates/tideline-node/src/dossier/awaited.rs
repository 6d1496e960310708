//! Remembering the work that a colleague showed in a sync which broke off, so that this copy does not
//! pass for whole until that has come, by any route.

use std::collections::BTreeMap;

use tideline_core::{
    Key, Log, Malformed, OpId,
    codec::{Put, Reader},
    graph::Name,
};
use tideline_store::{Record, Records, record};
use tideline_sync::Outcome;

use super::open::OpenDossier;

const RESERVE_NAMES: usize = 8;
const RESERVE_BYTES: usize = 1024;
/// Any one name shows that work is missing, so the record need not have them all.
const MOST_NAMES: usize = 1024;

/// A colleague, and an operation that they had.
type Shown = (Key, Name);

/// The entry of a backup's list that stands for work which has no name. No member has its key.
pub(super) fn unnamed() -> Shown {
    (Key([0; 32]), Name::new(Key([0; 32]), Log::Edits, 0, OpId([0; 32])))
}

/// What colleagues have shown. It is kept in memory too, since a full disk takes only a little.
pub(super) struct Awaited {
    /// By the sessions that have ended.
    broken_off: Vec<Shown>,
    /// By the catch-ups that are under way. It is on record, and so counts if this process is killed.
    underway: BTreeMap<Key, Vec<Name>>,
    /// What the record holds of the first.
    saved: Vec<Shown>,
    /// And of the second.
    saved_underway: Vec<Shown>,
    /// What the reserve holds, if there is one.
    reserved: Option<Vec<Shown>>,
}

fn read(records: &Records, record: Record) -> Option<Vec<Shown>> {
    let bytes = records.get(record).ok()??;
    let read = |from: &mut Reader| Ok::<_, Malformed>((Key(from.array()?), Name::decode(from)?));
    Reader::new(&bytes).list(MOST_NAMES, "the awaited work", read).ok()
}

fn encode(shown: &[Shown]) -> Vec<u8> {
    let mut bytes = Vec::new();
    bytes.put_list(shown, |(by, name), out| {
        out.put(&by.0);
        name.encode(out);
    });
    bytes
}

/// Makes a record that holds `saved` hold `shown`, and gives those of them that it still lacks.
fn save(
    records: &Records,
    record: Record,
    shown: Vec<Shown>,
    saved: &mut Vec<Shown>,
) -> Vec<Shown> {
    if *saved != shown
        && let Err(error) = records.put(record, &encode(&shown))
    {
        tracing::debug!(%error, "not all the work that is awaited could be saved");
        return shown.into_iter().filter(|it| !saved.contains(it)).collect();
    }
    *saved = shown;
    Vec::new()
}

impl Awaited {
    pub fn read(records: &Records) -> Self {
        let (saved, reserved) = (
            read(records, record::AWAITED).unwrap_or_default(),
            read(records, record::AWAITED_RESERVE),
        );
        let saved_underway = read(records, record::AWAITED_UNDERWAY).unwrap_or_default();
        let all = saved.iter().chain(&saved_underway).chain(reserved.iter().flatten());
        let broken_off = all.copied().collect();
        Self { broken_off, underway: BTreeMap::new(), saved, saved_underway, reserved }
    }
}

impl OpenDossier {
    /// The members' work that members have shown in syncs which have broken off or are blocked, and
    /// that has not come since.
    pub fn awaited_work(&self) -> Vec<(Key, Name)> {
        let mut shown = self.awaited.broken_off.clone();
        for progress in self.report().peers {
            if progress.is_caught_up || matches!(progress.outcome, Outcome::Blocked(_)) {
                self.revise_shown(&mut shown, progress.peer);
            }
        }
        shown.retain(|it| self.is_awaited(it));
        shown
    }

    /// What a backup of this copy says that it awaits: that work, and what slips and reports name at
    /// hubs. If it may lack more than a restored copy could wait for, the list has `unnamed`.
    pub fn awaited_by_backup(&mut self) -> Vec<(Key, Name)> {
        let (mut missed, has_more) = self.missed_at_hubs();
        missed.extend(self.reported_at_hubs());
        let (named, rest): (Vec<_>, Vec<_>) =
            missed.into_iter().partition(|it| self.is_awaited(it));
        let mut all = [self.awaited_work(), named].concat();
        if has_more || !rest.is_empty() || self.is_short_backup() || all.len() > MOST_NAMES {
            all.insert(0, unnamed());
        }
        all.truncate(MOST_NAMES);
        all
    }

    /// Records what a catch-up with `peer` has yet to bring, unless some of that is on record already.
    pub(super) fn note_catching_up(&mut self, peer: Key) {
        let mut names = self.replica.unreceived(peer);
        names.retain(|name| self.is_missing(name));
        // Finding an operation may take its id, so what has come is not sought again.
        let mut noted = self.awaited.underway.remove(&peer).unwrap_or_default();
        while noted.pop_if(|name| !self.is_missing(name)).is_some() {}
        let is_outdated = noted.is_empty() != names.is_empty() && self.has_log();
        self.awaited.underway.insert(peer, if is_outdated { names } else { noted });
        if is_outdated {
            self.save_awaited();
        }
    }

    /// Records what the session with `peer` has failed to bring. It is about to end.
    pub(crate) fn note_awaited(&mut self, peer: Key) {
        // A short session may end before any review has seen it in sync.
        self.review_gaps();
        let mut shown = std::mem::take(&mut self.awaited.broken_off);
        self.revise_shown(&mut shown, peer);
        shown.retain(|it| self.is_awaited(it));
        shown.truncate(MOST_NAMES);
        self.awaited.broken_off = shown;
        self.awaited.underway.remove(&peer);
        self.save_awaited();
    }

    /// Waits also for work that was shown to another copy.
    pub(super) fn adopt_awaited(&mut self, mut shown: Vec<Shown>) {
        shown.truncate(MOST_NAMES);
        shown.retain(|it| self.is_awaited(it) && !self.awaited.broken_off.contains(it));
        self.awaited.broken_off.extend(shown);
        self.awaited.broken_off.truncate(MOST_NAMES);
        self.save_awaited();
    }

    /// Brings the record up to date. Work that has come must leave it, or it would seem to be missing once it is set aside.
    pub(super) fn save_awaited(&mut self) {
        if !self.has_log() {
            return;
        }
        let Awaited { broken_off, underway, .. } = &self.awaited;
        let underway =
            underway.iter().flat_map(|(&by, names)| names.iter().map(move |&it| (by, it)));
        let [broken_off, underway] = [broken_off.clone(), underway.collect()].map(|all| {
            Vec::from_iter(all.into_iter().filter(|it| self.is_missing(&it.1)).take(MOST_NAMES))
        });
        let (records, Awaited { saved, saved_underway, .. }) = (self.records(), &mut self.awaited);
        let mut unsaved = save(&records, record::AWAITED, broken_off, saved);
        // A sync that has just ended stays on record as under way until it is on record as broken off.
        let underway = [underway, unsaved.clone()].concat().into_iter().take(MOST_NAMES).collect();
        unsaved.extend(save(&records, record::AWAITED_UNDERWAY, underway, saved_underway));
        self.reserve_awaited(unsaved.into_iter().rev().take(RESERVE_NAMES).collect());
    }

    /// Makes the reserve hold these. With none, it keeps room for the day when the disk is full.
    fn reserve_awaited(&mut self, unsaved: Vec<Shown>) {
        if self.awaited.reserved.as_ref() == Some(&unsaved) {
            return;
        }
        let (mut bytes, records) = (encode(&unsaved), self.records());
        bytes.resize(RESERVE_BYTES, 0);
        let written = match self.awaited.reserved {
            Some(_) => records.overwrite(record::AWAITED_RESERVE, &bytes),
            None => records.put(record::AWAITED_RESERVE, &bytes),
        };
        if written.is_ok() {
            self.awaited.reserved = Some(unsaved);
        }
    }

    /// Waits for an operation that was turned away at a hub, since the mailbox's own record has no reserve.
    pub(super) fn await_turned_away(&mut self, name: Option<Name>) {
        let ledger = self.dossier().permissions().ledger;
        let by_its_author = |name: Name| Some((ledger.named_like(name.author).next()?, name));
        self.adopt_awaited(Vec::from_iter(name.and_then(by_its_author)));
    }

    /// A catch-up that is over has brought all of that peer's work that is wanted here.
    fn revise_shown(&self, shown: &mut Vec<Shown>, peer: Key) {
        if self.replica.progress(peer).is_some_and(|it| it.is_caught_up) {
            shown.retain(|it| it.0 != peer);
        }
        shown.extend(self.replica.unreceived(peer).into_iter().map(|name| (peer, name)));
        shown.sort_unstable();
        shown.dedup();
    }

    /// Only members count, or someone who is removed could keep every copy waiting for ever.
    fn is_awaited(&self, (by, name): &Shown) -> bool {
        let permissions = self.dossier().permissions();
        let is_member = |who| permissions.roster.role(who).is_some();
        is_member(*by)
            && self.is_missing(name)
            && permissions.ledger.named_like(name.author).any(is_member)
    }

    /// A first copy that has not begun must leave no record behind.
    fn has_log(&self) -> bool {
        self.dossier().graph().end().0 > 0
    }

    /// Whether an operation is neither loaded nor set aside.
    pub fn is_missing(&self, name: &Name) -> bool {
        !self.replica.holds(name)
    }
}
