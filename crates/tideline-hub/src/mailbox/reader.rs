//! Answering what changes nothing, beside the one connection that writes.
//!
//! Each answer is of one state of the file, and SQLite shows a reader no post before that is durable.

use std::{
    path::Path,
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use rusqlite::{Connection, OpenFlags, Result};
use tideline_core::Key;
use tideline_mailbox::wire::{Alarms, Page, Reply, Request};

use super::{
    alarms, listing,
    part::Part,
    slots, soundness,
    store::{Written, keep_statements},
};

/// One more connection to a [store](super::Store)'s file. Whatever it cannot answer is for the store,
/// which also deals with damage. Clones are the same connection.
#[derive(Clone)]
pub(super) struct Reader {
    /// There is none if the store cannot share its file.
    database: Arc<Mutex<Option<Connection>>>,
    is_crowded: Arc<AtomicBool>,
}

impl Reader {
    pub fn new(is_crowded: Arc<AtomicBool>) -> Self {
        Self { database: Arc::default(), is_crowded }
    }

    /// Waits for the read that is under way, and goes on with the file at `path`, or with none.
    pub fn attach(&self, path: Option<&Path>) {
        let open = |path| {
            let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_NO_MUTEX;
            let database = tideline_platform::sqlite::open(path, flags)?;
            database.execute_batch("PRAGMA cell_size_check = ON")?;
            keep_statements(&database).map(|()| database)
        };
        *self.database() = path.and_then(|path| open(path).ok());
    }

    /// As [`Store::answer`](super::Store::answer), unless something has yet to be `written`.
    pub fn answer(
        &self,
        caller: Key,
        request: &Request,
        written: Option<Written>,
        now_s: u32,
    ) -> Option<Reply> {
        let answer = |database: &Connection| match request {
            _ if request.is_adding() && written.is_none() => Ok(None),
            Request::Slot { slot, .. } => slots::list(database, *slot).map(Some),
            Request::Fetch { mailbox, serials, hashes } => {
                listing::bodies(database, *mailbox, caller, serials, hashes).map(Some)
            }
            Request::Exchange { mailbox, collect, .. } => {
                let hearing = alarms::hearing(database, *mailbox, caller, collect.known_audience)?;
                // Word must not wait for the writer, and a visit follows it.
                if !hearing.is_noted && !collect.is_urgent_only && written.is_none() {
                    return Ok(None);
                }
                let page =
                    listing::page(database, *mailbox, caller, collect, hearing.alarm, now_s)?;
                let is_crowded = self.is_crowded.load(Relaxed);
                let has_yielded = written.is_some_and(|it| it.has_yielded);
                Ok(Some(Reply::Page(Page { is_crowded, has_yielded, ..page })))
            }
        };
        self.read(answer)?
    }

    pub fn alarms(&self, recipient: Key) -> Option<Alarms> {
        self.read(|database| alarms::all(database, recipient))
    }

    /// Whether a part of the file was seen to have no damage.
    pub fn vouches_for(&self, part: Part) -> bool {
        self.read(|database| soundness::check(database, part)).is_some()
    }

    fn read<T>(&self, work: impl FnOnce(&Connection) -> Result<T>) -> Option<T> {
        let mut database = self.database();
        let transaction = database.as_mut()?.transaction().ok()?;
        work(&transaction).ok()
    }

    fn database(&self) -> MutexGuard<'_, Option<Connection>> {
        self.database.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use tideline_mailbox::wire::{Audience, Collect, MailboxId, Parcel, WrappedKey};

    use super::{
        super::{Store, store::Done},
        *,
    };

    #[test]
    fn the_writer_only_notes_a_first_visit_and_a_reader_gives_the_page() -> anyhow::Result<()> {
        let folder = tempfile::tempdir()?;
        let mut store = Store::open(Some(&folder.path().join("mailboxes.db")), 1 << 30)?;
        let (reader, [ann, ben]) = (store.reader(), [1, 2].map(|it| Key([it; 32])));
        let audience = Audience::new(vec![ann, ben]);
        let exchange = |keys, parcels| Request::Exchange {
            mailbox: MailboxId([3; 32]),
            keys,
            parcels,
            slip: None,
            is_urgent: false,
            collect: Collect { known_audience: audience.id(), ..Collect::default() },
        };
        let key = WrappedKey { id: [4; 32], audience: audience.clone(), wraps: vec![[5; 80]; 2] };
        let (label, body, signature) = (vec![6], vec![7], [8; 64]);
        let parcel = Parcel { key: key.id, label, body_hash: [9; 32], signature, body };
        store.answer(ann, &exchange(vec![key], vec![parcel]), 0);

        let visit = exchange(Vec::new(), Vec::new());
        assert_eq!(reader.answer(ben, &visit, None, 0), None);
        let answers = store.answer_together([&visit].into_iter(), |it| (ben.into(), *it), 0);
        let [(Done::Written(written), _)] = answers[..] else { anyhow::bail!("it made the page") };
        let reply = reader.answer(ben, &visit, None, 0);
        assert_eq!(reply, reader.answer(ben, &visit, Some(written), 0));
        assert!(matches!(&reply, Some(Reply::Page(page)) if page.parcels.len() == 1));
        assert_eq!(reply, Some(store.answer(ben, &visit, 0)));
        Ok(())
    }
}
