//! What a dossier does about the records that it cannot work out again. One that cannot be read has not said "nothing".

use tideline_store::{Error, Found, Record, Records, record};

use super::{gaps::UnsettledHubs, mailboxes};

/// What went with the facts of which no copy can be read.
#[derive(Clone, Copy)]
pub(super) struct LostFacts {
    /// What the copy was waiting for.
    pub awaited_work: bool,
    /// The stranded work that backups had brought.
    pub stranded_work: bool,
}

/// Gives each fact two good copies again, if it has one. If the disk will not read some fact on which backups or
/// removals rest, this fails, since the fault may pass.
pub(super) fn review(records: &Records) -> Result<LostFacts, Error> {
    // With no room, one copy serves until the next load.
    record::FACTS_OF_A_DOSSIER.into_iter().for_each(|fact| _ = records.mend(fact));
    records.find(record::HUBS_IN_USE)?;
    let is_lost = |fact| records.find(fact).map(|it| it == Found::Damaged);
    let mut awaited_work = is_lost(record::AWAITED)? || is_lost(record::UNSETTLED_HUBS)?;
    for hub in UnsettledHubs::read(records).keys() {
        awaited_work |= !mailboxes::secure_account(records, hub)?;
    }
    Ok(LostFacts { awaited_work, stranded_work: is_lost(record::STRANDED_IN_BACKUPS)? })
}

/// Removes what is left of the records of awaited work, once it is on record that they were lost.
pub(super) fn clear_awaited(records: &Records, hubs: &mut UnsettledHubs) -> Result<(), Error> {
    for hub in hubs.keys() {
        if !mailboxes::secure_account(records, hub)? {
            hubs.set(records, hub, false);
        }
    }
    [record::AWAITED, record::UNSETTLED_HUBS].into_iter().try_for_each(|it| clear(records, it))
}

/// The same of the stranded work, once its loss is accepted.
pub(super) fn clear_stranded(records: &Records) -> Result<(), Error> {
    clear(records, record::STRANDED_IN_BACKUPS)
}

fn clear(records: &Records, fact: Record) -> Result<(), Error> {
    if records.find(fact)? == Found::Damaged { records.remove(fact) } else { Ok(()) }
}
