//! Keeping an open dossier's notices as durably as its operations, on a full disk too.
//!
//! They are kept twice, in records that are made larger than they need be and then overwritten where
//! they lie, so that saving a notice takes no room. If even that fails, one record is renamed to a
//! *mark*, whose name hints at who was removed. The next load then bars those people.

use tideline_core::{Key, rule::Standing};
use tideline_store::{Error, Records};
use tideline_sync::{Millis, Replica};

use super::{damage::DamageRecords, disk::LogDisk};
use crate::{Summary, limits};

const COPIES: [&str; 2] = ["notices", "notices-copy"];
/// A mark's name is this, and then a hint for each person. With no hint, anyone may be removed.
const MARK: &str = "notices-unsaved-";
const HINT_DIGITS: usize = 8;

/// What is on disk of the notices that a dossier holds.
pub(crate) struct NoticeRecords {
    records: Records,
    /// Makes the hints, which must mean nothing to someone who has only the disk.
    hint_key: [u8; 32],
    /// What both copies are known to hold.
    saved: Option<Vec<u8>>,
    /// The name of the mark, if there is one.
    mark: Option<String>,
    /// When the notices are next to be saved, unless the disk is up to date.
    due: Option<Millis>,
    /// Whether the records were found marked or unreadable, which the inventory may not yet say.
    shows_loss: bool,
    /// Whether a restart would now forget a removal, and not know that it had.
    is_at_risk: bool,
}

impl NoticeRecords {
    /// Gives `replica` the notices that were kept, and tells it of any that were lost.
    pub fn read(
        records: Records,
        seed: &[u8; 32],
        replica: &mut Replica<LogDisk>,
        now: Millis,
    ) -> Result<Self, Error> {
        let [first, second] = COPIES.map(|name| records.get(name).ok().flatten());
        let saved = first.clone().filter(|_| first == second);
        let hint_key = blake3::derive_key("tideline 4: hints of unsaved notices", seed);
        let mut kept = Self {
            records,
            hint_key,
            saved,
            mark: None,
            due: Some(now),
            shows_loss: false,
            is_at_risk: false,
        };
        kept.recall(replica, now);
        if second.is_none() {
            kept.mark = kept.records.names()?.into_iter().find(|name| name.starts_with(MARK));
        }
        if let Some(mark) = &kept.mark {
            replica.note_lost_removals(kept.subjects_of(mark, replica).as_deref(), now);
            kept.shows_loss = true;
        } else if first.or(second).is_none()
            && COPIES.iter().any(|name| kept.records.contains(name).unwrap_or(true))
        {
            replica.note_unreadable_notices(now);
            kept.shows_loss = true;
        }
        Ok(kept)
    }

    /// Gives `replica` the notices of both copies, either of which may be the older.
    pub fn recall(&self, replica: &mut Replica<LogDisk>, now: Millis) {
        let copies = COPIES.iter().take(if self.saved.is_some() { 1 } else { 2 });
        for kept in copies.filter_map(|name| self.records.get(name).ok()?) {
            replica.recall_notices(&kept, now);
        }
    }

    /// Says that the notices which are held may have changed.
    pub fn outdate(&mut self, now: Millis) {
        self.due = Some(now);
    }

    /// The work of finding out, on any thread, that [`NoticeRecords::check`] would have nothing to do.
    pub fn inspection(&self) -> impl FnOnce() -> bool + Send + use<> {
        let (records, saved) = (self.records.clone(), self.saved.as_deref().map(blake3::hash));
        let hash_of = move |name| records.get(name).ok().flatten().as_deref().map(blake3::hash);
        move || COPIES.into_iter().all(|name| hash_of(name) == saved)
    }

    /// Reads the records again, so that the next save, which is due at once, mends any damage.
    pub fn check(&mut self, now: Millis) {
        let differs = |name: &&str| self.records.get(name).ok().flatten() != self.saved;
        if COPIES.iter().any(differs) {
            self.saved = None;
            self.outdate(now);
        }
    }

    /// When [`NoticeRecords::save`] should next be called.
    pub fn due(&self) -> Option<Millis> {
        self.due
    }

    /// Whether the disk holds neither a removal that is known, nor a mark in its place.
    pub fn is_at_risk(&self) -> bool {
        self.is_at_risk
    }

    /// Saves the notices, or else leaves a mark and falls due again. Records that show a loss are not
    /// overwritten until the inventory shows it too.
    pub fn save(
        &mut self,
        replica: &mut Replica<LogDisk>,
        damage: &mut DamageRecords,
        now: Millis,
    ) {
        self.shows_loss = self.shows_loss && damage.save_inventory_now(replica).is_err();
        (self.due, self.is_at_risk) = (None, false);
        if !self.shows_loss && self.write(replica).is_ok() {
            return;
        }
        self.due = Some(now + limits::ROOM_REVIEW.as_millis() as Millis);
        if !replica.notices().is_empty()
            && let Err(error) = self.leave_mark(replica)
        {
            tracing::warn!(%error, "the notice of a removal could not be saved");
            self.is_at_risk = true;
        }
    }

    /// The records are never emptied: once their notices have been applied, they say nothing.
    fn write(&mut self, replica: &Replica<LogDisk>) -> Result<(), Error> {
        let mut bytes = replica.notices_to_keep().or(self.saved.clone()).unwrap_or_default();
        bytes.resize(bytes.len().max(limits::NOTICES_RESERVE_BYTES), 0);
        if self.saved.as_ref() != Some(&bytes) {
            self.saved = None;
            if !replica.notices().is_empty() {
                Summary::forget(&self.records)?;
            }
            if let Err(error) = self.records.overwrite(COPIES[0], &bytes) {
                // If the other copy says it all, it must not be given up for a mark.
                let is_kept = self.records.get(COPIES[1]).is_ok_and(|it| it == Some(bytes));
                return if is_kept { Ok(()) } else { Err(error) };
            }
            if let Some(mark) = &self.mark {
                self.records.mark(COPIES[1], mark)?;
            }
            self.mark = None;
            // One copy is enough to go on with, and the next load makes the other.
            self.saved = self.records.overwrite(COPIES[1], &bytes).ok().map(|()| bytes);
        }
        Ok(())
    }

    fn leave_mark(&mut self, replica: &Replica<LogDisk>) -> Result<(), Error> {
        let permissions = replica.dossier().permissions();
        let is_removed =
            |&who: &Key| matches!(permissions.roster.standing(who), Some(Standing::Removed(_)));
        let mut hints =
            Vec::from_iter(permissions.unsettled().filter(is_removed).map(|it| self.hint(it)));
        if hints.is_empty() || self.mark.as_deref() == Some(MARK) {
            return Ok(());
        }
        hints.extend(self.mark.iter().flat_map(|mark| hints_in(mark)).map(String::from));
        hints.sort_unstable();
        hints.dedup();
        hints.truncate(if hints.len() > limits::MARK_HINTS { 0 } else { hints.len() });
        let mark = format!("{MARK}{}", hints.concat());
        if self.mark.as_ref() != Some(&mark) {
            Summary::forget(&self.records)?;
            self.records.mark(&mark, self.mark.as_deref().unwrap_or(COPIES[1]))?;
            self.mark = Some(mark);
        }
        Ok(())
    }

    /// The people at whom a mark hints, if all of them are known here.
    fn subjects_of(&self, mark: &str, replica: &Replica<LogDisk>) -> Option<Vec<Key>> {
        let subject = |hint| replica.named().find(|&who| self.hint(who) == hint);
        hints_in(mark).map(subject).collect::<Option<Vec<_>>>().filter(|it| !it.is_empty())
    }

    fn hint(&self, who: Key) -> String {
        blake3::keyed_hash(&self.hint_key, &who.0).to_hex()[..HINT_DIGITS].into()
    }
}

fn hints_in(mark: &str) -> impl Iterator<Item = &str> {
    let starts = (MARK.len()..mark.len()).step_by(HINT_DIGITS);
    starts.filter_map(|start| mark.get(start..start + HINT_DIGITS))
}
