//! The steps by which a dossier's excluded junk is [set aside](tideline_sync::set_aside) on disk, and
//! brought back. All that is slow in setting it aside is done on a thread of its own.

use std::{
    sync::{Arc, Mutex, PoisonError},
    thread::{self, JoinHandle},
    time::Duration,
};

use tideline_core::{Block, Dossier, OpId};
use tideline_store::{
    Error as StoreError, LockedHome, Log, Position, Records, Replacement, record,
};
use tideline_sync::{
    Millis, Replica,
    set_aside::{self, Divided, Division, Manifest},
};

use super::{damage::DamageRecords, disk::LogDisk};
use crate::{Error, limits};

/// The packs that are set aside, in a log of their own, and the record of their manifest.
#[derive(Clone)]
struct Files {
    home: LockedHome,
    id: OpId,
    /// Held while that log is open, which only one thread can have it.
    turn: Arc<Mutex<()>>,
    /// Whether the saved manifest is known to be that of the last division.
    is_manifest_current: bool,
}

/// A manifest as it is saved.
#[derive(Default)]
struct Saved {
    manifest: Manifest,
    /// It describes the packs before this position. Any others are left from an unfinished division,
    /// or else this manifest is an old one.
    end: Position,
}

impl Files {
    fn records(&self) -> Records {
        self.home.dossier_records(&self.id.0)
    }

    fn exist(&self) -> bool {
        self.home.has_set_aside(&self.id.0)
    }

    fn read_manifest(&self) -> Option<Saved> {
        let bytes = self.records().get(record::SET_ASIDE).ok()??;
        let (&end, manifest) = bytes.split_first_chunk()?;
        Some(Saved {
            manifest: Manifest::decode(manifest).ok()?,
            end: Position::from_le_bytes(end),
        })
    }

    /// Whether the packs seem to be those of the `saved` manifest, as far as can be told without reading
    /// them. If their log cannot be opened, nothing speaks against it.
    fn match_manifest(&self, saved: Option<&Saved>) -> bool {
        if !self.exist() {
            return saved.is_none_or(|saved| saved.end == 0);
        }
        let matches = |log: &mut Log, end| {
            Ok(log.next_position()? == end && log.damage_on_record()?.is_none())
        };
        saved.is_some_and(|saved| self.with_log(|log| matches(log, saved.end)).unwrap_or(true))
    }

    fn write_manifest(&self, manifest: &Manifest, end: Position) -> Result<(), Error> {
        let bytes = [&end.to_le_bytes()[..], &manifest.encode()].concat();
        Ok(self.records().put(record::SET_ASIDE, &bytes)?)
    }

    fn with_log<T>(&self, work: impl FnOnce(&mut Log) -> Result<T, Error>) -> Result<T, Error> {
        let _turn = self.turn.lock().unwrap_or_else(PoisonError::into_inner);
        work(&mut self.home.set_aside_log(&self.id.0)?)
    }

    /// Every pack that is intact, and the position from which none was lost.
    fn read_packs(&self) -> Result<(Vec<Vec<u8>>, Position), Error> {
        self.with_log(|log| {
            let mut packs = Vec::new();
            let damage = log.load(|_, block| packs.push(block.to_vec()))?;
            let lost_before = damage.as_ref().map_or(0, |damage| damage.intact_from);
            if damage.is_some() && lost_before == 0 {
                // If this fails, the damage is only found again.
                _ = log.discard_damage();
            }
            Ok((packs, lost_before))
        })
    }

    /// Adds packs, and returns their positions.
    fn add_packs(&self, packs: &[Vec<u8>]) -> Result<std::ops::Range<Position>, Error> {
        if !self.exist() {
            self.write_manifest(&Manifest::default(), 0)?;
        }
        self.with_log(|log| {
            if self.is_manifest_current
                && let Some(Saved { end, .. }) = self.read_manifest()
                && end < log.next_position()?
            {
                log.remove(end..=Position::MAX)?;
            }
            let start = log.next_position()?;
            // All or none, so that a copy which does not fit gives its room back.
            if !packs.is_empty() {
                log.append(&Vec::from_iter(packs.iter().map(Vec::as_slice)))?;
            }
            // These packs replace all the earlier ones. Any that were damaged are kept for good.
            log.accept_damage()?;
            Ok(start..log.next_position()?)
        })
    }

    /// Removes the packs before `start`.
    fn remove_packs_before(&self, start: Position) -> Result<(), Error> {
        let Some(last) = start.checked_sub(1) else { return Ok(()) };
        self.with_log(|log| Ok(log.remove(0..=last)?))
    }
}

/// A division whose packs are stored, and whose log is ready to be installed.
struct Prepared {
    /// Its blocks and packs have been taken out.
    divided: Divided,
    replacement: Replacement,
    /// The positions of its packs.
    packs: std::ops::Range<Position>,
}

/// One open dossier's part in setting work aside.
pub(crate) struct SetAsideWork {
    files: Files,
    /// When to ask the replica whether there is anything to divide.
    next_look: Option<Millis>,
    /// Whether permissions have changed since the last look.
    have_permissions_changed: bool,
    /// Whether the first look is over. After it, a division that can wait is left for the closing.
    is_in_use: bool,
    /// Whether one has been.
    is_postponed: bool,
    /// No division begins before this, and each rewrite doubles the pause after it. Otherwise a
    /// member could keep the disk busy with a trickle of somebody's junk.
    not_before: Millis,
    pause: Duration,
    /// When to try again to read work that may count, after the disk has failed to.
    next_reading: Option<Millis>,
    dividing: Option<JoinHandle<Result<Option<Prepared>, Error>>>,
    /// What is left to do after a log was replaced.
    clearing_up: Option<JoinHandle<()>>,
}

impl SetAsideWork {
    /// Also returns the manifest, which may be [out of date](SetAsideWork::is_manifest_current).
    pub fn open(home: LockedHome, id: OpId) -> (Self, Manifest) {
        let mut files = Files { home, id, turn: Arc::default(), is_manifest_current: true };
        let saved = files.read_manifest();
        // Without places in the order of arrival, loading the work would renumber every version.
        let has_places = saved.as_ref().is_none_or(|it| it.manifest.has_places());
        files.is_manifest_current = has_places && files.match_manifest(saved.as_ref());
        let work = Self {
            files,
            next_look: Some(0),
            have_permissions_changed: false,
            is_in_use: false,
            is_postponed: false,
            not_before: 0,
            pause: limits::SET_ASIDE_DELAY,
            next_reading: None,
            dividing: None,
            clearing_up: None,
        };
        (work, saved.unwrap_or_default().manifest)
    }

    /// Whether the manifest describes all the packs. If it is lost or old, or they are damaged, they must
    /// be brought back.
    pub fn is_manifest_current(&self) -> bool {
        self.files.is_manifest_current
    }

    /// Brings back all that is set aside. Without a manifest of them all, only the packs' own log can
    /// say whether any is lost.
    pub fn bring_back(&mut self, replica: &mut Replica<LogDisk>, now: Millis) -> Result<(), Error> {
        if self.files.exist() || replica.operations_set_aside() > 0 {
            let (packs, lost_before) = self.files.read_packs()?;
            replica.bring_back(&packs, now);
            if lost_before > self.files.read_manifest().map_or(0, |saved| saved.end) {
                replica.note_unlisted_loss();
            }
        }
        Ok(())
    }

    /// Brings it back for a partner's sake. Packs that are sound are not written again.
    pub fn bring_back_to_serve(
        &mut self,
        replica: &mut Replica<LogDisk>,
        now: Millis,
    ) -> Result<(), Error> {
        if self.files.exist()
            && self.files.match_manifest(self.files.read_manifest().as_ref())
            && let (packs, 0) = self.files.read_packs()?
        {
            replica.bring_back_to_serve(&packs, now);
            return Ok(());
        }
        self.bring_back(replica, now)
    }

    /// Brings back work that may count again. If the disk will not read it, it is reported as missing
    /// until a later try succeeds, since the text would otherwise be wrong and nothing would say so.
    pub fn bring_back_or_miss(&mut self, replica: &mut Replica<LogDisk>, now: Millis) {
        let is_retry = self.next_reading.take().is_some();
        if let Err(error) = self.bring_back(replica, now) {
            if !is_retry {
                tracing::error!(%error, "work that may count again could not be read from the disk");
            }
            replica.bring_back(&[], now);
            self.next_reading = Some(now + limits::SET_ASIDE_DELAY.as_millis() as Millis);
        }
    }

    /// The work of finding out, on any thread, that [`SetAsideWork::check`] would have nothing to do.
    pub fn inspection(&self, replica: &Replica<LogDisk>) -> impl FnOnce() -> bool + Send + use<> {
        let files = replica.is_ahead_of_log().then(|| self.files.clone());
        move || files.is_none_or(|files| files.read_packs().is_ok_and(|(_, lost)| lost == 0))
    }

    /// Reads the packs of work that is set aside and is still in memory too. If they lack any of it, it
    /// is set aside again before this returns, or else this fails.
    pub fn check(
        &mut self,
        replica: &mut Replica<LogDisk>,
        damage: &mut DamageRecords,
        now: Millis,
    ) -> Result<(), Error> {
        self.take_all_steps(replica, damage, now);
        if !replica.is_ahead_of_log() || self.files.read_packs()?.1 == 0 {
            return Ok(());
        }
        self.bring_back(replica, now)?;
        self.handle_update(true, now);
        self.take_all_steps(replica, damage, now);
        // A damaged replica sets nothing aside, and says for itself that something is missing.
        match self.files.with_log(|log| Ok(log.damage_on_record()?))? {
            Some(unmended) if !replica.is_damaged() => Err(StoreError::from(unmended).into()),
            _ => Ok(()),
        }
    }

    /// The work of making a copy of the dossier that includes what is set aside. It gives none
    /// if some of that is lost.
    pub fn whole_copy(
        &self,
        replica: &Replica<LogDisk>,
    ) -> impl FnOnce() -> Result<Option<Dossier>, Error> + Send + use<> {
        let (files, mut copy) = (self.files.clone(), replica.dossier().clone());
        let manifest = (replica.operations_set_aside() > 0).then(|| replica.manifest().clone());
        move || match manifest {
            Some(it) if !set_aside::add_to_copy(&mut copy, &files.read_packs()?.0, &it) => Ok(None),
            _ => Ok(Some(copy)),
        }
    }

    /// Operations have been added. Only a change of permissions can exclude a great deal at once.
    pub fn handle_update(&mut self, has_permissions: bool, now: Millis) {
        self.have_permissions_changed |= has_permissions;
        let delay = if has_permissions { 0 } else { limits::SET_ASIDE_DELAY.as_millis() as Millis };
        self.next_look = Some(self.next_look.unwrap_or(Millis::MAX).min(now + delay));
    }

    /// Whether the log is about to be replaced, or only just has been.
    pub fn is_busy(&self) -> bool {
        self.dividing.is_some() || self.clearing_up.is_some()
    }

    /// When to call [`SetAsideWork::advance`].
    pub fn due(&self, now: Millis) -> Option<Millis> {
        if self.is_busy() {
            Some(now + limits::TIDY_PAUSE.as_millis() as Millis)
        } else {
            let next_look = self.next_look.map(|due| due.max(self.not_before));
            self.next_reading.or(next_look)
        }
    }

    /// Takes the next step, if one is ready.
    pub fn advance(
        &mut self,
        replica: &mut Replica<LogDisk>,
        damage: &mut DamageRecords,
        now: Millis,
    ) {
        self.clearing_up.take_if(|thread| thread.is_finished());
        if let Some(thread) = self.dividing.take_if(|thread| thread.is_finished()) {
            self.finish(thread, replica, damage, now);
        } else if !self.is_busy() && self.due(now).is_some_and(|due| due <= now) {
            if self.next_reading.is_some() {
                return self.bring_back_or_miss(replica, now);
            }
            self.next_look = None;
            let have_changed = std::mem::take(&mut self.have_permissions_changed);
            self.is_postponed = self.is_in_use && replica.can_division_wait(have_changed);
            self.is_in_use = true;
            if !self.is_postponed {
                self.begin(replica);
            }
        }
    }

    /// Takes every step that is left, because the dossier is closing. If the packs have vanished and
    /// their work is still in memory, this is the last chance to write them again.
    pub fn complete(
        &mut self,
        replica: &mut Replica<LogDisk>,
        damage: &mut DamageRecords,
        now: Millis,
    ) {
        self.take_all_steps(replica, damage, now);
        let files = &self.files;
        if replica.is_ahead_of_log()
            && !files.match_manifest(files.read_manifest().as_ref())
            && let Err(error) = self.check(replica, damage, now)
        {
            tracing::warn!(%error, "the work that is set aside could not be written again");
        }
    }

    fn take_all_steps(
        &mut self,
        replica: &mut Replica<LogDisk>,
        damage: &mut DamageRecords,
        now: Millis,
    ) {
        if std::mem::take(&mut self.is_postponed) {
            self.next_look = Some(now);
        }
        while self.is_busy() || self.next_look.is_some() {
            if let Some(thread) = self.dividing.take() {
                self.finish(thread, replica, damage, now);
            } else if let Some(thread) = self.clearing_up.take() {
                _ = thread.join();
            } else if self.next_look.take().is_some() {
                self.begin(replica);
            }
        }
    }

    fn begin(&mut self, replica: &mut Replica<LogDisk>) {
        let Some(division) = replica.begin_division() else { return };
        match replica.disk_mut().write(Log::replacement) {
            Ok(replacement) => {
                let files = self.files.clone();
                self.dividing = Some(thread::spawn(move || prepare(division, replacement, &files)));
            }
            Err(error) => tracing::warn!(%error, "excluded work could not be set aside"),
        }
    }

    fn finish(
        &mut self,
        thread: JoinHandle<Result<Option<Prepared>, Error>>,
        replica: &mut Replica<LogDisk>,
        damage: &mut DamageRecords,
        now: Millis,
    ) {
        let outcome = match thread.join().unwrap_or(Err(Error::Interrupted)) {
            Ok(Some(prepared)) if !replica.is_damaged() => self.install(prepared, replica, damage),
            Ok(_) => return,
            // The packs that were set aside before lack something.
            Err(Error::Refused(_)) if replica.operations_set_aside() > 0 => {
                self.bring_back(replica, now)
            }
            Err(error) => Err(error),
        };
        self.not_before = now + self.pause.as_millis() as Millis;
        self.pause = limits::SET_ASIDE_LONGEST_PAUSE.min(2 * self.pause);
        if let Err(error) = outcome {
            tracing::warn!(%error, "excluded work could not be set aside");
        }
    }

    fn install(
        &mut self,
        Prepared { divided, mut replacement, packs }: Prepared,
        replica: &mut Replica<LogDisk>,
        damage: &mut DamageRecords,
    ) -> Result<(), Error> {
        let Divided { snapshot, manifest, end, .. } = divided;
        replica.adopt_manifest(manifest);
        damage.save_inventory_now(replica)?;
        self.files.write_manifest(replica.manifest(), packs.end)?;
        self.files.is_manifest_current = true;
        // Freeing a large file takes a while, and happens when the last handle to it is closed.
        let old_log = self.files.home.log_file(&self.files.id.0).open();
        replica.replace_log(end, |disk, later| {
            let positions =
                replacement.append(&Vec::from_iter(later.iter().map(Block::as_bytes)))?;
            disk.is_inventory_urgent = true;
            disk.write(|log| log.install(replacement)).map(|()| positions)
        })?;
        damage.outdate_inventory();
        tracing::info!(id = %self.files.id, "the log was rewritten, with excluded work set aside");
        let files = self.files.clone();
        self.clearing_up = Some(thread::spawn(move || {
            _ = files.records().put_large(record::SNAPSHOT, |sink| sink(&snapshot));
            drop(old_log);
            if let Err(error) = files.remove_packs_before(packs.start) {
                tracing::debug!(%error, "some excluded work is stored twice");
            }
        }));
        Ok(())
    }
}

fn prepare(
    division: Division,
    mut replacement: Replacement,
    files: &Files,
) -> Result<Option<Prepared>, Error> {
    if !division.is_worthwhile() {
        return Ok(None);
    }
    let mut divided = division.run(&files.read_packs()?.0)?;
    for block in std::mem::take(&mut divided.blocks) {
        replacement.append(&[&block.pack])?;
    }
    replacement.flush()?;
    let packs = files.add_packs(&std::mem::take(&mut divided.packs))?;
    Ok(Some(Prepared { divided, replacement, packs }))
}
