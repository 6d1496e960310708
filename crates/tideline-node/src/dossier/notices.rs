//! Keeping an open dossier's notices as durably as its operations, on a full disk too.
//!
//! They are kept twice, in records that are made larger than they need be and then overwritten where
//! they lie, so that saving a notice takes no room. If even that fails, one record is renamed to a
//! [mark](NoticeMark), whose name hints at who was removed. The next load then bars those people, until the
//! notices are back.

use std::collections::BTreeMap;

use tideline_core::Key;
use tideline_store::{Error, Record, Records, record};
use tideline_sync::{Millis, Replica};

use super::{
    damage::DamageRecords,
    disk::LogDisk,
    notice_mark::{Hint, NoticeMark},
};
use crate::{Summary, limits};

const COPIES: [Record; 2] = record::NOTICES.copies();

/// What is on disk of the notices that a dossier holds.
pub(crate) struct NoticeRecords {
    records: Records,
    /// Makes the hints, which must mean nothing to someone who has only the disk.
    hint_key: [u8; 32],
    /// What both copies are known to hold.
    saved: Option<Vec<u8>>,
    /// The suffix of the mark, if there is one.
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
        damage: &DamageRecords,
        was_complete: bool,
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
            kept.mark = kept.records.suffixes(record::NOTICES_UNSAVED)?.pop();
        }
        if !damage.has_begun(replica) {
            // Nothing was stored that could be given to someone whose removal is forgotten.
            kept.mark
                .take()
                .map_or(Ok(()), |mark| kept.records.remove(record::NOTICES_UNSAVED.of(&mark)))?;
        } else if let Some(mark) = kept.mark.as_deref().map(NoticeMark::parse) {
            kept.report(mark, replica, now);
            kept.shows_loss = true;
        } else if was_complete
            && first.or(second).is_none()
            && kept.records.contains(record::NOTICES).unwrap_or(true)
        {
            replica.note_unreadable_notices(now);
            kept.shows_loss = true;
        }
        Ok(kept)
    }

    /// Gives `replica` the notices of both copies, either of which may be the older.
    pub fn recall(&self, replica: &mut Replica<LogDisk>, now: Millis) {
        let copies = COPIES.iter().take(if self.saved.is_some() { 1 } else { 2 });
        for kept in copies.filter_map(|&name| self.records.get(name).ok()?) {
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
        let differs = |&name: &Record| self.records.get(name).ok().flatten() != self.saved;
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

    /// Bare packs can be had again, and decide nothing yet, so they give way to the notices on a full disk.
    fn write(&mut self, replica: &Replica<LogDisk>) -> Result<(), Error> {
        self.write_bytes(replica, replica.notices_to_keep()).or_else(|error| {
            let notices = replica.notices_to_keep_alone().ok_or(error)?;
            self.write_bytes(replica, Some(notices))
        })
    }

    /// The records are never emptied: once their notices have been applied, they say nothing.
    fn write_bytes(
        &mut self,
        replica: &Replica<LogDisk>,
        kept: Option<Vec<u8>>,
    ) -> Result<(), Error> {
        let mut bytes = kept.or(self.saved.clone()).unwrap_or_default();
        bytes.resize(bytes.len().max(limits::NOTICES_RESERVE_BYTES), 0);
        if self.saved.as_ref() != Some(&bytes) {
            self.saved = None;
            if !replica.notices().is_empty() {
                Summary::forget(&self.records)?;
            }
            if let Err(error) = self.records.overwrite(COPIES[0], &bytes) {
                // The other copy must not be given up for a mark if it says it all, or has room to.
                let is_kept =
                    self.records.get(COPIES[1]).is_ok_and(|it| it.as_ref() == Some(&bytes))
                        || self.mark.is_none() && self.records.overwrite(COPIES[1], &bytes).is_ok();
                return if is_kept { Ok(()) } else { Err(error) };
            }
            if let Some(mark) = &self.mark {
                self.records.mark(COPIES[1], record::NOTICES_UNSAVED.of(mark))?;
            }
            self.mark = None;
            // One copy is enough to go on with, and the next load makes the other.
            self.saved = self.records.overwrite(COPIES[1], &bytes).ok().map(|()| bytes);
        }
        Ok(())
    }

    fn leave_mark(&mut self, replica: &Replica<LogDisk>) -> Result<(), Error> {
        let removed = replica.removed_by_notices();
        if removed.is_empty() {
            return Ok(());
        }
        let mut mark = NoticeMark {
            hints: removed.iter().map(|&who| self.hint(who)).collect(),
            stubs: replica.stubs_of_removals(&removed).into_iter().collect(),
        };
        if let Some(earlier) = self.mark.as_deref().map(NoticeMark::parse) {
            mark.add(earlier, |stub| replica.holds_stub(stub));
        }
        let name = mark.name();
        if self.mark.as_ref() != Some(&name) {
            Summary::forget(&self.records)?;
            let spare = self.mark.as_deref().map_or(COPIES[1], |it| record::NOTICES_UNSAVED.of(it));
            self.records.mark(record::NOTICES_UNSAVED.of(&name), spare)?;
            self.mark = Some(name);
        }
        Ok(())
    }

    /// Tells `replica` what a mark says. Its log may have lost a person whom its inventory still names.
    fn report(&self, mark: NoticeMark, replica: &mut Replica<LogDisk>, now: Millis) {
        let known = BTreeMap::from_iter(
            replica.named().chain(replica.lost_removals()).map(|who| (self.hint(who), who)),
        );
        let subjects = Vec::from_iter(mark.hints.iter().filter_map(|it| known.get(it).copied()));
        let are_all_named = !subjects.is_empty() && subjects.len() == mark.hints.len();
        replica.note_unsaved_notices(&subjects, are_all_named, &Vec::from_iter(mark.stubs), now);
    }

    fn hint(&self, who: Key) -> Hint {
        let hash = blake3::keyed_hash(&self.hint_key, &who.0);
        std::array::from_fn(|index| hash.as_bytes()[index])
    }
}
