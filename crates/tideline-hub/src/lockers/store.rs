//! The lockers' file. It holds only copies, so a damaged one is thrown away, and none is made until a file comes.

use std::{
    collections::HashSet,
    path::{Path, PathBuf},
};

use rusqlite::{Connection, ErrorCode, Result};
use tideline_core::Key;
use tideline_mailbox::{
    limits::UPLOAD_LIFETIME_S,
    locker::{LockerId, Opening, Refusal, Reply, Request},
    wire::{PosterHint, poster_hint},
};

use super::room::Room;
use crate::{Caller, limits};

/// Triggers keep each poster's `bytes`, which is the sum of the `charge` of all that is hers.
const SCHEMA: &str = "
    PRAGMA page_size = 8192; PRAGMA auto_vacuum = INCREMENTAL; PRAGMA locking_mode = EXCLUSIVE;
    PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA foreign_keys = ON;
    PRAGMA journal_size_limit = 16777216;
    CREATE TABLE IF NOT EXISTS posters (key BLOB PRIMARY KEY, network, since_s, seen_s, bytes) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS drawers (number INTEGER PRIMARY KEY AUTOINCREMENT, locker, payer, id, label, made_s, charge,
        UNIQUE (locker, payer, id));
    CREATE TABLE IF NOT EXISTS permits (drawer INTEGER REFERENCES drawers ON DELETE CASCADE, recipient, payer, wrap, charge,
        refuser, is_seconded DEFAULT 0, is_barred DEFAULT 0, PRIMARY KEY (drawer, recipient)) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS uploads (row INTEGER PRIMARY KEY, drawer INTEGER REFERENCES drawers ON DELETE CASCADE, tag,
        payer, segments, held, room_bytes, touched_s, charge, UNIQUE (drawer, tag));
    CREATE INDEX IF NOT EXISTS uploads_by_tag ON uploads (tag);
    CREATE INDEX IF NOT EXISTS uploads_by_age ON uploads (touched_s);
    CREATE TABLE IF NOT EXISTS segments (upload INTEGER REFERENCES uploads ON DELETE CASCADE, number, sealed,
        UNIQUE (upload, number));
    CREATE TABLE IF NOT EXISTS wants (locker, holder, tag, payer, made_s, charge,
        PRIMARY KEY (locker, holder, tag, payer)) WITHOUT ROWID;";

pub(super) struct Store {
    /// With none, the lockers last only as long as the hub runs.
    path: Option<PathBuf>,
    database: Option<Connection>,
    capacity_bytes: u64,
}

/// Someone who has opened a locker.
pub(super) struct Visitor {
    pub caller: Caller,
    pub locker: LockerId,
    pub members: Vec<PosterHint>,
    pub outsiders: HashSet<PosterHint>,
    pub is_sure: bool,
    /// Those two together. Nothing is shown of anyone else's drawers.
    named: HashSet<PosterHint>,
}

impl Visitor {
    pub fn new(caller: Caller, Opening { locker, members, outsiders, is_sure }: Opening) -> Self {
        let named = members.iter().chain(&outsiders).copied().collect();
        Self { caller, locker, members, outsiders: outsiders.into_iter().collect(), is_sure, named }
    }

    pub fn knows(&self, key: Key) -> bool {
        self.named.contains(&poster_hint(key))
    }
}

/// One transaction for one visitor.
pub(super) struct Turn<'a> {
    pub database: &'a Connection,
    pub visitor: &'a Visitor,
    pub me: Key,
    pub room: Room<'a>,
    pub now_s: u32,
}

impl Store {
    pub fn new(path: Option<&Path>, capacity_bytes: u64) -> Self {
        Self { path: path.map(Path::to_owned), database: None, capacity_bytes }
    }

    /// Does some work, all or none and durably. Unless it `may_add`, a hub that has never had a file works on empty
    /// lockers in memory.
    pub fn turn<T>(
        &mut self,
        visitor: &Visitor,
        (may_add, now_s): (bool, u32),
        work: impl FnOnce(&mut Turn) -> Result<T>,
    ) -> Result<T, Refusal> {
        let room = Room::of(visitor.caller, self.capacity_bytes, self.free_bytes(), now_s);
        self.transact(may_add, |database| {
            work(&mut Turn {
                database,
                visitor,
                me: visitor.caller.key,
                room: room(database),
                now_s,
            })
        })
    }

    /// Answers any request that has one reply.
    pub fn answer(&mut self, visitor: &Visitor, request: &Request, now_s: u32) -> Reply {
        let may_add = matches!(request, Request::Make { .. } | Request::Want(_));
        let reply = self.turn(visitor, (may_add, now_s), |turn| match request {
            Request::Make { id, label, permits } => turn.make(id, label, permits),
            Request::Permit(drawer, permits) => turn.permit(*drawer, permits),
            Request::Offer(drawer, offers) => turn.offer(*drawer, offers),
            Request::Inventory(after) => turn.inventory(*after),
            Request::Withdraw(uploads) => turn.withdraw(uploads),
            Request::Prove(run, challenge) => turn.prove(run, challenge),
            Request::Find(tags) => turn.find(tags),
            Request::Want(wants) => turn.want(wants),
            Request::TakeWants => turn.take_wants(),
            Request::Store(..) | Request::Get(_) => Ok(Reply::Refused(Refusal::NoDrawer)),
        });
        if matches!(request, Request::Withdraw(_)) {
            self.shrink();
        }
        reply.unwrap_or_else(Reply::Refused)
    }

    /// Deletes what has expired, and the newest files while the disk is too short for parcels. Gives what is left.
    pub fn tidy(&mut self, now_s: u32) -> u64 {
        let short_bytes = (limits::LOCKER_DISK_RESERVE_BYTES / 2).saturating_sub(self.free_bytes());
        let [old_s, stale_s, gone_s] =
            [UPLOAD_LIFETIME_S, limits::UNFINISHED_UPLOAD_S, limits::SLIP_LIFETIME_S]
                .map(|it| now_s.saturating_sub(it));
        let held_bytes = self.transact(false, |database| {
            database.execute(
                "DELETE FROM uploads WHERE touched_s < ?2 AND (touched_s < ?1 OR held < segments)",
                [old_s, stale_s],
            )?;
            if short_bytes > 0 {
                database.execute(
                    "DELETE FROM uploads WHERE row IN (SELECT row FROM
                     (SELECT row, sum(charge) OVER (ORDER BY row DESC) - charge AS newer FROM uploads) WHERE newer < ?)",
                    [short_bytes as i64],
                )?;
            }
            database.execute(
                "DELETE FROM drawers WHERE made_s < ? AND NOT EXISTS (SELECT 1 FROM uploads WHERE drawer = number)",
                [stale_s],
            )?;
            database.execute("DELETE FROM wants WHERE made_s < ?", [old_s])?;
            database.execute(
                "DELETE FROM posters WHERE bytes = 0 AND (seen_s < ? OR since_s > ?)",
                [gone_s, now_s.saturating_sub(limits::NEW_POSTER_S)],
            )?;
            database.query_row("SELECT coalesce(sum(bytes), 0) FROM posters", [], |row| row.get(0))
        });
        self.shrink();
        held_bytes.map_or(0, i64::unsigned_abs)
    }

    /// Everyone of whom something is wanted, and where.
    pub fn sought(&mut self) -> Vec<(Key, LockerId)> {
        let read = |database: &Connection| {
            let mut find = database.prepare("SELECT DISTINCT holder, locker FROM wants LIMIT ?")?;
            let entry = |row: &rusqlite::Row| Ok((Key(row.get(0)?), LockerId(row.get(1)?)));
            find.query_map([limits::REMINDED as i64], entry)?.collect()
        };
        self.transact(false, read).unwrap_or_default()
    }

    pub fn close(&mut self) {
        self.database = None;
    }

    /// Gives what has been deleted back to the disk, and empties the log that still holds it.
    fn shrink(&self) -> Option<()> {
        let database = self.database.as_ref()?;
        let mut vacuum = database.prepare("PRAGMA incremental_vacuum").ok()?;
        let freed_pages = vacuum.query_map([], |_| Ok(())).ok()?.map_while(Result::ok).count();
        (freed_pages > 0).then(|| _ = database.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)"))
    }

    fn free_bytes(&self) -> u64 {
        let folder = self.path.as_deref().and_then(Path::parent);
        folder.and_then(|it| fs4::available_space(it).ok()).unwrap_or(u64::MAX)
    }

    fn transact<T>(
        &mut self,
        may_add: bool,
        work: impl FnOnce(&Connection) -> Result<T>,
    ) -> Result<T, Refusal> {
        let outcome = (|| {
            if self.database.is_none()
                && (may_add || self.path.as_deref().is_some_and(Path::exists))
            {
                self.database = Some(open(self.path.as_deref())?);
            }
            let empty = self.database.is_none().then(|| open(None)).transpose()?;
            let database =
                self.database.as_ref().or(empty.as_ref()).expect("there is one or the other");
            let transaction = database.unchecked_transaction()?;
            work(&transaction).and_then(|outcome| transaction.commit().map(|()| outcome))
        })();
        outcome.map_err(|error| self.explain(&error))
    }

    fn explain(&mut self, error: &rusqlite::Error) -> Refusal {
        tracing::warn!(%error, "the lockers could not be used");
        match error.sqlite_error_code() {
            Some(ErrorCode::DiskFull) => return Refusal::Full,
            Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase) => {
                self.close();
                for path in
                    self.path.iter().flat_map(|it| [it.with_extension("db-wal"), it.clone()])
                {
                    _ = std::fs::remove_file(path);
                }
            }
            _ => {}
        }
        Refusal::Failing
    }
}

fn open(path: Option<&Path>) -> Result<Connection> {
    // SQLite would let everyone read it.
    path.map(|it| tideline_platform::private::file().open(it));
    let database = path.map_or_else(Connection::open_in_memory, Connection::open)?;
    database.set_prepared_statement_cache_capacity(limits::STATEMENTS);
    database.execute_batch(SCHEMA)?;
    for table in ["drawers", "permits", "uploads", "wants"] {
        database.execute_batch(&format!(
            "CREATE TRIGGER IF NOT EXISTS {table}_charged AFTER INSERT ON {table}
             BEGIN UPDATE posters SET bytes = bytes + new.charge WHERE key = new.payer; END;
             CREATE TRIGGER IF NOT EXISTS {table}_refunded AFTER DELETE ON {table}
             BEGIN UPDATE posters SET bytes = bytes - old.charge WHERE key = old.payer; END;"
        ))?;
    }
    Ok(database)
}
