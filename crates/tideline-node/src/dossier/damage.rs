//! Keeping an open dossier's [inventory](Inventory) on disk, and its damage on record for as long as
//! the replica says that something is missing.

use std::time::Instant;

use tideline_core::{
    Op,
    codec::{Put, Reader},
};
use tideline_store::{Error, LockedHome, Log, Record, Records, record};
use tideline_sync::{Inventory, Loader, Millis, Position, Replica};

use super::{addendum, disk::LogDisk, proofs::ProofRecords};
use crate::limits;

/// The inventory is kept twice, since it is needed just when the disk has been unkind.
const INVENTORIES: [Record; 2] = record::INVENTORY.copies();

/// Has `home` miss the log of every dossier that has an inventory, which shows that it had one.
pub(crate) fn expect_inventoried_logs(home: &LockedHome) -> Result<(), Error> {
    let inventoried = home.dossiers_with_record(INVENTORIES[0])?;
    inventoried.iter().filter(|id| !home.has_dossier(id)).try_for_each(|id| home.expect_log(id))
}

/// What is on disk about the state of a dossier's log.
pub(crate) struct DamageRecords {
    records: Records,
    pub(super) proofs: ProofRecords,
    /// What the log says was wrong with its file, while it has that on record.
    symptom: Option<String>,
    /// The end of the graph that the saved inventory describes, if it is known to describe one.
    listed: Option<Op>,
    /// When an inventory that is out of date is to be saved.
    due: Option<Millis>,
    /// The inventory that was loaded or last saved.
    saved: Inventory,
    /// How often it has been saved, which tells the newer copy from an older one that was put back.
    serial: u32,
    /// Whether both copies hold it.
    is_kept_twice: bool,
    /// Whether the removals that it lists have changed since that was last asked.
    has_new_removals: bool,
    /// Whether the record [`record::BARS`] exists.
    is_barring: bool,
    /// Whether the load found no copy that is as new as the anchor.
    was_set_back: bool,
    /// Whether both copies were found lost or old when they alone said who was removed.
    may_have_lost_removals: bool,
    /// If the log could not be written afresh: when that may next be tried, and where the log ended then.
    failed_mending: Option<(Instant, Position)>,
}

impl DamageRecords {
    /// Reads them, and tells `loader` what the log should have held. If the disk will read neither
    /// copy of the inventory, this fails: the fault may pass, and only they know who is barred.
    pub fn read(
        records: Records,
        log: &Log,
        damage: Option<tideline_store::Damage>,
        loader: &mut Loader,
    ) -> Result<Self, Error> {
        let [first, second] = match INVENTORIES.map(|name| records.get(name)) {
            [Err(error), Err(_)] => return Err(error),
            copies => copies.map(|bytes| decode_inventory(&bytes.ok()??)),
        };
        let are_alike = first == second;
        let newest = [second, first].into_iter().flatten().max_by_key(|&(_, serial)| serial);
        let is_lost = newest.is_none();
        let (mut saved, serial) = newest.unwrap_or((Inventory::lost(), 0));
        let anchored = records.anchored_serial();
        let was_set_back = serial < anchored;
        let intact_from = match damage.as_ref().map_or(0, |damage| damage.intact_from) {
            // A note of damage that has itself rotted does not say how far it went. The log's end does.
            Position::MAX if log.known_end() > 0 => log.known_end(),
            intact_from => intact_from,
        };
        let is_kept_twice = !addendum::apply(log, &mut saved, intact_from) && are_alike;
        loader.expect(saved.clone(), intact_from);
        let symptom = damage.map(|damage| damage.symptom);
        let is_barring = records.contains(record::BARS)?;
        Ok(Self {
            proofs: ProofRecords::new(records.clone()),
            records,
            symptom,
            listed: None,
            due: None,
            is_barring,
            was_set_back,
            may_have_lost_removals: is_barring && (is_lost || was_set_back)
                || is_lost && intact_from > saved.end(),
            saved,
            serial: serial.max(anchored),
            is_kept_twice: is_kept_twice && !was_set_back,
            has_new_removals: false,
            failed_mending: None,
        })
    }

    /// The inventory that was loaded or last saved.
    pub fn inventory(&self) -> &Inventory {
        &self.saved
    }

    /// Whether the load found that removals may be lost, and that nothing says whom they removed.
    pub fn may_have_lost_removals(&self) -> bool {
        self.may_have_lost_removals
    }

    /// Whether the inventory that the anchor names is gone, and the load found an older one or none.
    pub fn was_set_back(&self) -> bool {
        self.was_set_back
    }

    /// The serial number of the inventory, which the anchor keeps.
    pub fn serial(&self) -> u32 {
        self.serial
    }

    /// Whether the log has ever held a block. A first copy that has stored none has nothing to lose.
    pub fn has_begun(&self, replica: &Replica<LogDisk>) -> bool {
        replica.disk().log().known_end() > 0 || !self.saved.is_empty() || self.symptom.is_some()
    }

    /// Saves the inventory of a dossier that has just been loaded, unless both copies cover all of the
    /// log. The next addendum will name only what is added from now on.
    pub fn catch_up(&mut self, replica: &mut Replica<LogDisk>) {
        let is_behind = !self.is_kept_twice || self.saved.end() != replica.disk().log().known_end();
        if is_behind && let Err(error) = self.save_inventory_now(replica) {
            tracing::debug!(%error, "the inventory could not be saved");
        }
    }

    pub fn symptom(&self) -> Option<&str> {
        self.symptom.as_deref()
    }

    /// When [`DamageRecords::save_inventory`] should next be called.
    pub fn due(&self) -> Option<Millis> {
        self.due
    }

    /// Brings the records up to date with whatever has just happened to the replica.
    pub fn follow(&mut self, replica: &mut Replica<LogDisk>, has_permissions: bool, now: Millis) {
        if replica.disk().met_damage && !replica.disk().is_full {
            self.mend_log(replica);
        }
        if self.symptom.is_some()
            && !replica.is_damaged()
            && !replica.disk().met_damage
            && !replica.disk().is_full
            && replica.disk_mut().write(Log::discard_damage).is_ok()
        {
            let symptom = self.symptom.take();
            tracing::warn!(symptom, "a dossier's file was damaged, and is now mended");
        }
        if std::mem::take(&mut replica.disk_mut().is_inventory_urgent) {
            self.due = Some(now);
        } else if !self.is_listed(replica) {
            self.due.get_or_insert(now + limits::INVENTORY_DELAY.as_millis() as Millis);
        }
        if has_permissions && self.has_begun(replica) {
            self.proofs.save(replica);
        }
        if has_permissions && !replica.has_removals_of(&self.saved) {
            self.outdate_inventory();
            self.save_inventory(replica);
            self.has_new_removals = true;
        }
    }

    /// Writes the log afresh from memory, unless that has only just failed.
    fn mend_log(&mut self, replica: &mut Replica<LogDisk>) {
        // A write that has worked since ends the pause, as it may build on blocks that the file has lost.
        let (began, end) = (Instant::now(), replica.disk().log().known_end());
        if self.failed_mending.is_some_and(|(due, end_then)| began < due && end_then == end) {
            return;
        }
        let has_failed = replica.store_afresh().is_err();
        replica.disk_mut().met_damage = has_failed;
        self.note_stored_afresh();
        let due = Instant::now() + began.elapsed() * limits::MENDING_REST;
        self.failed_mending = has_failed.then(|| (due, replica.disk().log().known_end()));
    }

    /// Whether the removals have changed since this was last called.
    pub fn take_new_removals(&mut self) -> bool {
        std::mem::take(&mut self.has_new_removals)
    }

    /// Says that the open log was found damaged, and was written again.
    pub fn note_stored_afresh(&mut self) {
        self.symptom.get_or_insert_with(|| "the file changed while it was open".into());
        self.listed = None;
    }

    /// The work of finding out, on any thread, that both copies of the inventory are the latest.
    pub fn inspection(&self) -> impl FnOnce() -> bool + Send + use<> {
        let (records, latest) = (self.records.clone(), Some(self.serial));
        move || {
            read_inventories(&records).into_iter().all(|it| it.map(|(_, serial)| serial) == latest)
        }
    }

    /// Saves the inventory again if the disk has lost either copy of it.
    pub fn check_inventory(&mut self, replica: &mut Replica<LogDisk>) -> Result<(), Error> {
        let saved = Some((self.saved.clone(), self.serial));
        self.is_kept_twice = read_inventories(&self.records).iter().all(|copy| *copy == saved);
        if self.is_kept_twice { Ok(()) } else { self.save_inventory_now(replica) }
    }

    /// Whether the saved inventory is up to date.
    pub fn is_listed(&self, replica: &Replica<LogDisk>) -> bool {
        self.listed == Some(replica.dossier().graph().end())
    }

    /// Saves the inventory, unless it is up to date. After a failure it falls due again.
    pub fn save_inventory(&mut self, replica: &mut Replica<LogDisk>) {
        self.due = None;
        if !self.is_listed(replica)
            && let Err(error) = self.save_inventory_now(replica)
        {
            tracing::debug!(%error, "the inventory could not be saved");
        }
    }

    /// Ends the report of damage, on the user's word, and lifts the bars too if they `readmit`.
    pub fn accept_loss(
        &mut self,
        replica: &mut Replica<LogDisk>,
        readmit: bool,
        now: Millis,
    ) -> Result<(), Error> {
        replica.disk_mut().write(Log::accept_damage)?;
        self.symptom = None;
        replica.accept_loss(now);
        if readmit {
            replica.lift_bars(now);
        }
        self.save_inventory_now(replica)
    }

    /// Says that the inventory has changed, though the graph has not.
    pub fn outdate_inventory(&mut self) {
        self.listed = None;
    }

    /// Saves the inventory durably, whatever has changed.
    pub fn save_inventory_now(&mut self, replica: &mut Replica<LogDisk>) -> Result<(), Error> {
        let graph_end = replica.dossier().graph().end();
        if !self.has_begun(replica) {
            // An inventory would show that there had been a log, which would then seem lost.
            self.listed = Some(graph_end);
            return Ok(());
        }
        // A copy that has lost its log must not be given an empty one.
        let end = match graph_end {
            Op(0) => self.saved.end(),
            _ => replica.disk_mut().next_position()?,
        };
        let inventory = replica.inventory(end);
        if inventory.is_empty() {
            // With every block lost and given up, the old inventory must not stand.
            if !self.saved.is_empty() {
                self.records.remove(record::INVENTORY)?;
            }
        } else if inventory != self.saved || !self.is_kept_twice {
            // The inventory must not list a removal whose proof a crash could still lose.
            self.proofs.save(replica);
            (self.serial, self.is_kept_twice) = (self.serial.saturating_add(1), false);
            let mut bytes = inventory.encode();
            bytes.put_number(self.serial);
            write_inventories(&self.records, &bytes)?;
            self.is_kept_twice = true;
        }
        self.note_bars(replica.lacks_removal() || !replica.lost_removals().is_empty())?;
        self.saved = inventory;
        self.listed = Some(graph_end);
        replica.disk_mut().note_inventoried();
        Ok(())
    }

    /// Makes or removes the record [`record::BARS`], which takes no room.
    fn note_bars(&mut self, is_barring: bool) -> Result<(), Error> {
        match (self.is_barring, is_barring) {
            (false, true) => self.records.mark(record::BARS, record::BARS)?,
            (true, false) => self.records.remove(record::BARS)?,
            _ => {}
        }
        self.is_barring = is_barring;
        Ok(())
    }
}

/// Saves each copy with room to grow, so that on a full disk the next can be written over it. One that cannot be
/// written does not keep the other old.
fn write_inventories(records: &Records, bytes: &[u8]) -> Result<(), Error> {
    let mut padded = [bytes, &[0; limits::INVENTORY_RESERVE_BYTES]].concat();
    let [first, second] = records.put_both(INVENTORIES.map(|name| (name, &padded[..])));
    // A power cut can tear this, so it is done to one at a time.
    let mut overwrite = |name, error| {
        let old = records.get(name).ok().flatten().filter(|old| old.len() >= bytes.len());
        padded.resize(old.ok_or(error)?.len(), 0);
        records.overwrite(name, &padded)
    };
    let first = first.or_else(|error| overwrite(INVENTORIES[0], error));
    first.and(second.or_else(|error| overwrite(INVENTORIES[1], error)))
}

/// The latest inventory of a dossier that is not open, unless that one is lost.
pub(super) fn latest_inventory(records: &Records) -> Option<Inventory> {
    let newest = read_inventories(records).into_iter().flatten().max_by_key(|&(_, serial)| serial);
    newest.filter(|&(_, serial)| serial >= records.anchored_serial()).map(|(it, _)| it)
}

/// Each copy that can be read.
fn read_inventories(records: &Records) -> [Option<(Inventory, u32)>; 2] {
    INVENTORIES.map(|name| decode_inventory(&records.get(name).ok()??))
}

/// An inventory with its serial number. One of format 3 has none.
fn decode_inventory(bytes: &[u8]) -> Option<(Inventory, u32)> {
    let from = &mut Reader::new(bytes);
    Some((Inventory::decode(from).ok()?, from.number().unwrap_or(0)))
}
