//! Every mailbox of one hub, in one SQLite file.
//!
//! A post is durable before it is answered. But nothing here is the only copy of anything, so a file
//! that turns out to be damaged is thrown away, and laptops leave their work again.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use rusqlite::{Connection, ErrorCode, Transaction, config::DbConfig};
use tideline_core::Key;
use tideline_mailbox::wire::{Alarms, Page, Refusal, Reply, Request};

use super::{
    Caller, alarms,
    ballast::Ballast,
    expiry, listing,
    part::Part,
    posting::{Post, Urgency},
    reader::Reader,
    shares, slots, soundness,
};
use crate::limits;

const SCHEMA: &str = "
    PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;
    PRAGMA fullfsync = ON; PRAGMA foreign_keys = ON; PRAGMA cell_size_check = ON;
    PRAGMA temp_store = MEMORY; PRAGMA cache_size = -16384;
    CREATE TABLE IF NOT EXISTS mailboxes (
        row INTEGER PRIMARY KEY, id BLOB NOT NULL UNIQUE,
        last_serial INTEGER NOT NULL DEFAULT 0, lost_through INTEGER NOT NULL DEFAULT 0);
    CREATE TABLE IF NOT EXISTS timelines (
        row INTEGER PRIMARY KEY, mailbox INTEGER NOT NULL REFERENCES mailboxes ON DELETE CASCADE,
        id BLOB NOT NULL, run INTEGER NOT NULL, after_serial INTEGER NOT NULL, UNIQUE (mailbox, run));
    CREATE TABLE IF NOT EXISTS keys (
        row INTEGER PRIMARY KEY, mailbox INTEGER NOT NULL, poster BLOB NOT NULL, id BLOB NOT NULL,
        audience BLOB NOT NULL, UNIQUE (mailbox, poster, id));
    CREATE TABLE IF NOT EXISTS wraps (
        key INTEGER NOT NULL REFERENCES keys ON DELETE CASCADE, recipient BLOB NOT NULL,
        wrap BLOB NOT NULL, PRIMARY KEY (key, recipient)) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS parcels (
        row INTEGER PRIMARY KEY, mailbox INTEGER NOT NULL, serial INTEGER NOT NULL,
        key INTEGER NOT NULL, posted_at_s INTEGER NOT NULL, bytes INTEGER NOT NULL,
        body_hash BLOB NOT NULL, signature BLOB NOT NULL, label BLOB NOT NULL, body BLOB NOT NULL,
        UNIQUE (mailbox, serial));
    CREATE TABLE IF NOT EXISTS slots (
        slot BLOB NOT NULL, author BLOB NOT NULL, note BLOB NOT NULL, posted_at_s INTEGER NOT NULL,
        PRIMARY KEY (slot, author)) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS alarms (
        row INTEGER PRIMARY KEY, key INTEGER NOT NULL REFERENCES keys ON DELETE CASCADE,
        recipient BLOB NOT NULL, mailbox INTEGER NOT NULL, alarm BLOB NOT NULL, UNIQUE (key, recipient));
    CREATE TABLE IF NOT EXISTS posters (
        key BLOB PRIMARY KEY, network BLOB NOT NULL, since_s INTEGER NOT NULL,
        bytes INTEGER NOT NULL) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS listeners (
        recipient BLOB NOT NULL, mailbox INTEGER NOT NULL,
        key INTEGER NOT NULL REFERENCES keys ON DELETE CASCADE, alarm BLOB NOT NULL,
        PRIMARY KEY (recipient, mailbox)) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS urgent (
        parcel INTEGER PRIMARY KEY REFERENCES parcels ON DELETE CASCADE, poster BLOB NOT NULL,
        network BLOB NOT NULL, is_new INTEGER NOT NULL, bytes INTEGER NOT NULL,
        is_sheltered INTEGER NOT NULL);
    CREATE TABLE IF NOT EXISTS lingering (
        parcel INTEGER PRIMARY KEY REFERENCES parcels ON DELETE CASCADE);
    CREATE TABLE IF NOT EXISTS losses (
        key INTEGER PRIMARY KEY REFERENCES keys ON DELETE CASCADE, through INTEGER NOT NULL);
    CREATE TABLE IF NOT EXISTS last_lost (
        mailbox INTEGER NOT NULL REFERENCES mailboxes ON DELETE CASCADE, poster BLOB NOT NULL,
        through INTEGER NOT NULL, PRIMARY KEY (mailbox, poster)) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS slips (
        mailbox INTEGER NOT NULL, poster BLOB NOT NULL, key INTEGER NOT NULL,
        first_serial INTEGER NOT NULL, last_serial INTEGER NOT NULL, lost_serial INTEGER NOT NULL,
        posted_at_s INTEGER NOT NULL, body_hash BLOB NOT NULL, signature BLOB NOT NULL,
        label BLOB NOT NULL, UNIQUE (poster, mailbox));
    CREATE TABLE IF NOT EXISTS unnamed (
        mailbox INTEGER PRIMARY KEY REFERENCES mailboxes ON DELETE CASCADE, through INTEGER NOT NULL);
    CREATE INDEX IF NOT EXISTS slips_by_key ON slips (key);
    CREATE INDEX IF NOT EXISTS slips_by_mailbox ON slips (mailbox);
    CREATE INDEX IF NOT EXISTS listeners_by_key ON listeners (key);
    CREATE INDEX IF NOT EXISTS urgent_by_poster ON urgent (poster, is_sheltered);
    CREATE INDEX IF NOT EXISTS keys_by_audience ON keys (mailbox, audience);
    CREATE INDEX IF NOT EXISTS alarms_by_recipient ON alarms (recipient, mailbox);
    CREATE INDEX IF NOT EXISTS keys_by_poster ON keys (poster);
    CREATE INDEX IF NOT EXISTS slots_by_author ON slots (author);
    CREATE INDEX IF NOT EXISTS parcels_by_key ON parcels (key, posted_at_s, bytes);";

/// Why the mailboxes could not be opened.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// SQLite could not open the file.
    #[error(transparent)]
    Database(#[from] rusqlite::Error),
    /// A damaged file could not be removed.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Every mailbox of one hub. Each call blocks on the disk.
pub struct Store {
    database: Connection,
    path: Option<PathBuf>,
    /// Tells this opening of the file from every other, so that each begins new timelines.
    run: i64,
    capacity_bytes: u64,
    /// The row of `parcels` at which the next part of an expiry begins.
    next_to_expire: i64,
    readers: Vec<Reader>,
    /// What readers say of the room that is left.
    is_crowded: Arc<AtomicBool>,
}

/// Who is to be told at once of a post, and what.
type Pushes = Vec<(Key, Alarms)>;

/// What has come of one request in a group.
pub(super) enum Done {
    Answered(Reply),
    /// All that it asks is written, and its page is left to a reader.
    Written(Written),
}

/// What has become of an exchange's post, if it had one.
#[derive(Clone, Copy)]
pub(super) struct Written {
    is_stored: bool,
    pub has_yielded: bool,
}

impl Store {
    /// Opens the file at `path`, or with no path keeps everything in memory. Beyond
    /// `capacity_bytes`, a post pushes out the parcels of whoever holds most, or is refused.
    pub fn open(path: Option<&Path>, capacity_bytes: u64) -> Result<Self, StoreError> {
        let is_new = path.is_some_and(|it| matches!(it.try_exists(), Ok(false)));
        let database = match connect(path) {
            Err(error) if is_damage(&error) || is_new && is_full(&error) => begin_afresh(path)?,
            // The file of an earlier release lacks some tables, and the ballast has room for them.
            Err(error) if is_full(&error) => {
                path.map(Ballast::beside).inspect(|it| _ = it.release(limits::BALLAST_BYTES));
                connect(path)?
            }
            connected => connected?,
        };
        path.map(Ballast::beside).inspect(|it| it.fill_leaving(limits::DISK_LAST_RESERVE_BYTES));
        let (path, (readers, is_crowded)) = (path.map(Path::to_owned), Default::default());
        Ok(Self {
            database,
            path,
            run: rand::random(),
            capacity_bytes,
            next_to_expire: 0,
            readers,
            is_crowded,
        })
    }

    /// Another connection, for another thread.
    pub(super) fn reader(&mut self) -> Reader {
        let reader = Reader::new(self.is_crowded.clone());
        reader.attach(self.shared_path());
        self.readers.push(reader.clone());
        self.look_at_room();
        reader
    }

    /// The file, unless other connections cannot read it.
    fn shared_path(&self) -> Option<&Path> {
        let is = |pragma, value: &str| {
            let found = self.database.pragma_query_value(None, pragma, |it| it.get::<_, String>(0));
            found.is_ok_and(|it| it == value)
        };
        self.path.as_deref().filter(|_| is("journal_mode", "wal") && is("locking_mode", "normal"))
    }

    /// Writes what each of some requests asks, with one sync of the disk for all. If the disk is low or anything
    /// fails, it answers them one by one.
    pub(super) fn answer_together<T>(
        &mut self,
        mut group: impl Iterator<Item = T>,
        asked: impl Fn(&T) -> (Caller, &Request),
        now_s: u32,
    ) -> Vec<(Done, Pushes)> {
        let (run, capacity_bytes, mut taken) = (self.run, self.capacity_bytes, Vec::new());
        let mut together = |database: &mut Connection| {
            let (mut transaction, mut answers, mut bytes) =
                (database.transaction()?, Vec::new(), 0);
            while bytes < limits::GROUP_BYTES
                && let Some(next) = group.next()
            {
                taken.push(next);
                let (caller, request) = asked(&taken[answers.len()]);
                bytes += post_bytes(request);
                let step = transaction.savepoint()?;
                let done = match request {
                    Request::Exchange { .. } => {
                        leave(&step, caller, request, run, capacity_bytes, now_s)?
                            .map(Done::Written)
                    }
                    _ => exchange(&step, caller, request, run, capacity_bytes, now_s)?
                        .map(Done::Answered),
                };
                let done = match done {
                    Ok(done) => step.commit().map(|()| done)?,
                    Err(refusal) => {
                        step.finish().map(|()| Done::Answered(Reply::Refused(refusal)))?
                    }
                };
                if let (Request::Exchange { mailbox, collect, .. }, Done::Written(_)) =
                    (request, &done)
                {
                    alarms::listen(&transaction, *mailbox, caller.key, collect.known_audience)?;
                }
                let pushes = pushes(&transaction, request, &done);
                answers.push((done, pushes));
            }
            transaction.commit().map(|()| answers)
        };
        if !self.is_disk_low()
            && let Ok(answers) = together(&mut self.database)
        {
            return answers;
        }
        if taken.is_empty() {
            taken.extend(group.next());
        }
        let singly = |(caller, request)| {
            let done = Done::Answered(self.answer(caller, request, now_s));
            let pushes = pushes(&self.database, request, &done);
            (done, pushes)
        };
        taken.iter().map(&asked).map(singly).collect()
    }

    /// Answers a request from `caller`, at this time in Unix seconds.
    pub fn answer(&mut self, caller: impl Into<Caller>, request: &Request, now_s: u32) -> Reply {
        if self.has_room_for(request) {
            return self.serve(caller.into(), request, now_s);
        }
        self.serve_from_ballast(caller.into(), request, now_s).unwrap_or_else(|| {
            tracing::warn!("a post was refused, because the disk is nearly full");
            Reply::Refused(Refusal::NoSpace)
        })
    }

    /// Takes a post that may be a removal at the ballast's expense, so that as much is free as before.
    fn serve_from_ballast(
        &mut self,
        caller: Caller,
        request: &Request,
        now_s: u32,
    ) -> Option<Reply> {
        let path = self.path.as_deref().filter(|_| may_be_removal(request))?;
        let (ballast, free_bytes) = (Ballast::beside(path), fs4::available_space(path).ok()?);
        let bytes = 2 * post_bytes(request) as u64;
        (ballast.size_bytes() >= bytes)
            .then(|| ballast.release(bytes + limits::POST_LOG_BYTES))?
            .ok()?;
        let reply = self.serve(caller, request, now_s);
        self.empty_log();
        ballast.fill_leaving(free_bytes);
        Some(reply)
    }

    fn serve(&mut self, caller: Caller, request: &Request, now_s: u32) -> Reply {
        let (run, capacity_bytes) = (self.run, self.capacity_bytes);
        let answered =
            self.transact(|it| exchange(it, caller, request, run, capacity_bytes, now_s));
        let mut reply = answered.unwrap_or_else(|refusal| match refusal {
            Refusal::NoSpace if !request.is_adding() => Reply::Refused(Refusal::Unreadable),
            _ => Reply::Refused(refusal),
        });
        if let (Request::Exchange { mailbox, collect, .. }, Reply::Page(page)) =
            (request, &mut reply)
        {
            // A disk that cannot be written must still hand out parcels. An alarm that matches no
            // other then has the caller wait for a visit next time.
            let audience = collect.known_audience;
            if self
                .transact(|it| alarms::listen(it, *mailbox, caller.key, audience).map(Ok))
                .is_err()
            {
                page.alarm = rand::random();
            }
            self.look_at_room();
            page.is_crowded = self.is_crowded.load(Relaxed);
        }
        reply
    }

    /// Someone's alarms, unless they cannot be read.
    pub fn alarms(&self, recipient: Key) -> Option<Alarms> {
        alarms::all(&self.database, recipient).ok()
    }

    /// Removes the parcels and notes that have expired by this time, and the keys that have none left.
    pub fn expire(&mut self, now_s: u32) {
        self.expire_parcels(now_s, Part::WHOLE);
        self.expire_the_rest(now_s, Part::WHOLE);
    }

    pub(super) fn expire_parcels(&mut self, now_s: u32, part: Part) {
        let before_s = now_s.saturating_sub(limits::PARCEL_LIFETIME_S);
        let Ok([_, last]) = self.transact(|it| part.rows(it, "parcels").map(Ok)) else { return };
        let next = if part.is_last() { 0 } else { last.saturating_add(1) };
        let rows = [std::mem::replace(&mut self.next_to_expire, next), last];
        // A removal needs room in the log, so on a disk that is nearly full it goes in smaller steps.
        let mut count = 1 << 20;
        while count > 0 {
            match self.transact(|it| expiry::remove_parcels(it, rows, before_s, count).map(Ok)) {
                Ok(removed) if removed < count as usize => count = 0,
                Ok(_) => count = count.saturating_mul(2),
                Err(_) => count /= 2,
            }
            if part.is_last() || self.is_disk_low() {
                self.empty_log();
            }
        }
    }

    pub(super) fn expire_the_rest(&mut self, now_s: u32, part: Part) {
        let capacity_bytes = self.capacity_bytes;
        _ = self.transact(|it| expiry::remove_the_rest(it, part, now_s, capacity_bytes).map(Ok));
        let ballast = self.path.as_deref().filter(|_| part.is_last()).map(Ballast::beside);
        ballast.inspect(|it| it.fill_leaving(limits::DISK_LAST_RESERVE_BYTES));
    }

    /// Throws the file away if it has damage that no request would show.
    pub fn check(&mut self) {
        self.check_part(Part::WHOLE);
    }

    pub(super) fn check_part(&mut self, part: Part) {
        _ = self.transact(|database| soundness::check(database, part).map(Ok));
    }

    /// Notes whether the mailboxes have less than an eighth of their capacity left, or the disk is low, and
    /// gives their size. It also empties a log that readers have kept from beginning again.
    pub(super) fn look_at_room(&self) -> u64 {
        let log = self.path.as_deref().and_then(|it| fs::metadata(beside(it, "-wal")).ok());
        if log.is_some_and(|it| it.len() > limits::LOG_BYTES) {
            self.empty_log();
        }
        let bytes = self.size_bytes();
        self.is_crowded.store(bytes > self.capacity_bytes / 8 * 7 || self.is_disk_low(), Relaxed);
        bytes
    }

    fn free_bytes(&self) -> Option<u64> {
        fs4::available_space(self.path.as_ref()?).ok()
    }

    fn is_disk_low(&self) -> bool {
        self.free_bytes().is_some_and(|it| it < limits::DISK_LOW_BYTES)
    }

    /// Whether the disk can take a post, in the log and again in the file, and keep the room that expiry needs.
    fn has_room_for(&self, request: &Request) -> bool {
        let Request::Exchange { .. } = request else { return true };
        if !request.is_adding() || !self.is_disk_low() {
            return true;
        }
        self.empty_log();
        let reserve_bytes = match may_be_removal(request) {
            true => limits::DISK_LAST_RESERVE_BYTES,
            false => limits::DISK_RESERVE_BYTES,
        };
        self.free_bytes() >= Some(2 * post_bytes(request) as u64 + reserve_bytes)
    }

    /// Moves what the write-ahead log holds into the file, and gives its room back to the disk.
    fn empty_log(&self) {
        if let Err(error) = self.database.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)") {
            tracing::warn!(%error, "the mailboxes' log could not be emptied");
        }
    }

    /// The size of the file.
    pub fn size_bytes(&self) -> u64 {
        shares::used_bytes(&self.database).unwrap_or(0)
    }

    /// Does `work` all or not at all. A failure of the disk is a refusal too.
    fn transact<T>(
        &mut self,
        work: impl FnOnce(&Transaction) -> rusqlite::Result<Result<T, Refusal>>,
    ) -> Result<T, Refusal> {
        let outcome =
            self.database.transaction().and_then(|transaction| match work(&transaction)? {
                Ok(done) => transaction.commit().map(|()| Ok(done)),
                refused => Ok(refused),
            });
        outcome.unwrap_or_else(|error| {
            tracing::warn!(%error, "the mailboxes could not be read or written");
            if !is_damage(&error) {
                return Err(Refusal::NoSpace);
            }
            if let Err(error) = self.discard() {
                tracing::error!(%error, "the damaged mailboxes could not be replaced");
            }
            Err(Refusal::Unreadable)
        })
    }

    fn discard(&mut self) -> Result<(), StoreError> {
        // The old connection must be closed before its files go. This one has no tables, so if the
        // rest fails, the next request counts as damage and tries again.
        self.readers.iter().for_each(|it| it.attach(None));
        self.database = Connection::open_in_memory()?;
        self.database = begin_afresh(self.path.as_deref())?;
        self.readers.iter().for_each(|it| it.attach(self.shared_path()));
        Ok(())
    }
}

impl Drop for Store {
    /// The connection that writes must be the last, to move the log into the file.
    fn drop(&mut self) {
        self.readers.iter().for_each(|it| it.attach(None));
    }
}

/// Does what a request asks, but for noting whom its caller heeds. After a refusal it must be undone.
fn exchange(
    database: &Connection,
    caller: Caller,
    request: &Request,
    run: i64,
    capacity_bytes: u64,
    now_s: u32,
) -> rusqlite::Result<Result<Reply, Refusal>> {
    match request {
        Request::Slot { slot, note } => {
            if request.is_adding() {
                if !shares::make_room(database, Some(caller.key), capacity_bytes, now_s)? {
                    return Ok(Err(Refusal::NoSpace));
                }
                slots::leave(database, *slot, caller, note, now_s)?;
            }
            slots::list(database, *slot).map(Ok)
        }
        Request::Fetch { mailbox, serials, hashes } => {
            listing::bodies(database, *mailbox, caller.key, serials, hashes).map(Ok)
        }
        Request::Exchange { mailbox, collect, .. } => {
            let has_yielded = match leave(database, caller, request, run, capacity_bytes, now_s)? {
                Ok(written) => written.has_yielded,
                Err(refusal) => return Ok(Err(refusal)),
            };
            let alarm =
                alarms::hearing(database, *mailbox, caller.key, collect.known_audience)?.alarm;
            listing::page(database, *mailbox, caller.key, collect, alarm, now_s)
                .map(|it| Ok(Reply::Page(Page { has_yielded, ..it })))
        }
    }
}

/// Stores the post of an exchange. After a refusal it must be undone.
fn leave(
    database: &Connection,
    caller: Caller,
    request: &Request,
    run: i64,
    capacity_bytes: u64,
    now_s: u32,
) -> rusqlite::Result<Result<Written, Refusal>> {
    let nothing = Written { is_stored: false, has_yielded: false };
    let Request::Exchange { mailbox, keys, parcels, slip, is_urgent, collect } = request else {
        return Ok(Ok(nothing));
    };
    // Parcels that build on a history which the hub has lost would mislead their readers.
    if !request.is_adding() || !listing::knows_cursor(database, *mailbox, collect)? {
        return Ok(Ok(nothing));
    }
    let is_forestalled = || match is_urgent {
        true => alarms::hearing(database, *mailbox, caller.key, collect.known_audience)
            .map(|it| collect.known_alarm.is_some_and(|known| known != it.alarm)),
        false => listing::is_forestalled(database, *mailbox, collect, parcels),
    };
    if collect.yields && is_forestalled()? {
        return Ok(Ok(Written { has_yielded: true, ..nothing }));
    }
    let urgency = match is_urgent {
        true => Urgency::Removal,
        false => Urgency::WordIn(&collect.word_for_outsiders),
    };
    let post = Post { database, mailbox: *mailbox, poster: caller, capacity_bytes, now_s };
    let stored = post.store(keys, parcels, slip.as_deref(), urgency, run)?;
    Ok(stored.map(|()| Written { is_stored: true, ..nothing }))
}

/// Who is to be told of the request that has just been `done`.
fn pushes(database: &Connection, request: &Request, done: &Done) -> Pushes {
    let Request::Exchange { mailbox, is_urgent: true, .. } = request else { return Vec::new() };
    let is_stored = match done {
        Done::Written(written) => written.is_stored,
        Done::Answered(Reply::Page(page)) => {
            request.is_adding() && !page.is_restart && !page.has_yielded
        }
        Done::Answered(_) => false,
    };
    let raised = is_stored.then(|| alarms::just_raised(database, *mailbox).ok());
    let push = |(key, alarm)| (key, Alarms::from_iter([(*mailbox, alarm)]));
    raised.flatten().into_iter().flatten().map(push).collect()
}

/// Has each statement prepared only once. By default SQLite plans some afresh for each value.
pub(super) fn keep_statements(database: &Connection) -> rusqlite::Result<()> {
    database.set_prepared_statement_cache_capacity(limits::STATEMENTS);
    database.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_QPSG, true).map(drop)
}

/// What a request's keys and parcels take of the file.
fn post_bytes(request: &Request) -> usize {
    let Request::Exchange { keys, parcels, slip, .. } = request else { return 0 };
    let of_keys = keys.iter().map(|key| shares::key_bytes(key.wraps.len()));
    parcels.iter().chain(slip.as_deref()).map(shares::parcel_bytes).chain(of_keys).sum()
}

fn may_be_removal(request: &Request) -> bool {
    matches!(request, Request::Exchange { is_urgent: true, .. })
        && post_bytes(request) <= limits::RESERVE_POST_BYTES
}

fn connect(path: Option<&Path>) -> rusqlite::Result<Connection> {
    path.map(soundness::check_header).transpose()?;
    let open = |path| tideline_platform::sqlite::open(path, Default::default());
    let connect_with = |setting| {
        let database = path.map_or_else(Connection::open_in_memory, open)?;
        database.execute_batch(setting).and_then(|()| database.execute_batch(SCHEMA))?;
        keep_statements(&database).map(|()| database)
    };
    // A full disk takes neither that setting, which the file keeps anyway, nor the shared-memory file
    // that an exclusive connection does without.
    connect_with("PRAGMA auto_vacuum = FULL")
        .or_else(|_: rusqlite::Error| connect_with("PRAGMA locking_mode = EXCLUSIVE"))
}

/// Throws the file away. If there is no room for another, the hub can still relay, so this gives a
/// database with no tables. Each request then counts as damage, and tries again.
fn begin_afresh(path: Option<&Path>) -> Result<Connection, StoreError> {
    tracing::warn!("the mailboxes are damaged, so they begin afresh");
    remove(path)?;
    match connect(path) {
        Err(error) if is_full(&error) => {
            remove(path)?;
            Ok(Connection::open_in_memory()?)
        }
        connected => Ok(connected?),
    }
}

fn remove(path: Option<&Path>) -> io::Result<()> {
    for ending in ["-wal", "-shm", ""] {
        let Some(path) = path else { break };
        match fs::remove_file(beside(path, ending)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
    }
    Ok(())
}

fn beside(path: &Path, ending: &str) -> PathBuf {
    let mut file = path.as_os_str().to_owned();
    file.push(ending);
    file.into()
}

fn is_full(error: &rusqlite::Error) -> bool {
    matches!(error.sqlite_error_code(), Some(ErrorCode::DiskFull | ErrorCode::SystemIoFailure))
}

/// Whether an error is about what the file holds, rather than a passing state of the disk.
fn is_damage(error: &rusqlite::Error) -> bool {
    use ErrorCode::{
        CannotOpen, DatabaseBusy, DatabaseLocked, DiskFull, OutOfMemory, PermissionDenied,
        ReadOnly, SystemIoFailure,
    };
    let is_passing = |code| {
        matches!(
            code,
            CannotOpen
                | DatabaseBusy
                | DatabaseLocked
                | DiskFull
                | OutOfMemory
                | PermissionDenied
                | ReadOnly
                | SystemIoFailure
        )
    };
    !error.sqlite_error_code().is_some_and(is_passing)
}
