//! Who may open a drawer. A hub knows no roster, so it goes by the word of those who have permits.
//!
//! 1. The poster gives anyone a permit. So does someone who has one from her and is not refused, where there is no good one.
//! 2. Anyone with a permit can have another refused, and with him all who have theirs from him. The refused keep that power,
//!    so going first gains nothing.
//! 3. Someone whom the poster refuses is *barred*. His word counts no longer, nor that of those who have theirs from him.
//!    She could upload it all again without him.
//! 4. A refusal that rests on one person's word ends with that word. One that has been seconded never does.

use std::collections::{HashMap, HashSet};

use rusqlite::{OptionalExtension, Result, Row, params};
use tideline_core::Key;
use tideline_mailbox::{
    limits::LOCKER_FILES,
    locker::{Drawer, DrawerNumber, Refusal, Reply, Tending},
    wire::{KeyId, Wrap, poster_hint},
};

use super::store::Turn;
use crate::limits;

#[derive(Clone, Copy, PartialEq, Eq)]
struct Permit {
    giver: Key,
    refuser: Option<Key>,
    is_seconded: bool,
    is_barred: bool,
}

impl Permit {
    const COLUMNS: &str = "payer, refuser, is_seconded, is_barred";

    fn read(row: &Row) -> Result<Self> {
        let refuser = row.get::<_, Option<_>>(1)?.map(Key);
        Ok(Self {
            giver: Key(row.get(0)?),
            refuser,
            is_seconded: row.get(2)?,
            is_barred: row.get(3)?,
        })
    }

    fn lift(&mut self) {
        if !self.is_seconded {
            (self.refuser, self.is_barred) = (None, false);
        }
    }
}

/// Whether the caller may fetch from a drawer.
pub(super) enum Access {
    Granted,
    Refused { by: Key },
    Unpermitted,
}

impl Turn<'_> {
    /// Takes the visitor's word. Also says whether anyone is newly refused.
    pub fn open(&mut self) -> Result<(Reply, bool)> {
        let mut find = self.database.prepare_cached(
            "SELECT number, drawers.payer FROM drawers CROSS JOIN permits ON drawer = number AND recipient = ?2
             WHERE locker = ?1 ORDER BY drawers.payer != ?2, number DESC",
        )?;
        let found = find.query_map(params![self.visitor.locker.0, self.me.0], |row| {
            Ok((row.get(0)?, Key(row.get(1)?)))
        })?;
        let (mut tendings, mut listed_bytes, mut has_refused) = (Vec::new(), 0, false);
        for (number, poster) in found.collect::<Result<Vec<_>>>()? {
            if !self.visitor.knows(poster) {
                continue;
            }
            let mut permits = self.permits(number)?;
            has_refused |= self.heed(number, poster, &mut permits)?;
            if listed_bytes < limits::LISTED_DRAWERS_BYTES
                && tendings.len() < LOCKER_FILES
                && let Some(tending) = self.tending(number, poster, &permits)?
            {
                listed_bytes += size_of::<Tending>()
                    + tending.drawer.label.len()
                    + 2 * tending.unpermitted.len();
                tendings.push(tending);
            }
        }
        Ok((Reply::Opened(tendings), has_refused))
    }

    fn heed(
        &self,
        number: DrawerNumber,
        poster: Key,
        permits: &mut HashMap<Key, Permit>,
    ) -> Result<bool> {
        let is_silenced = |permits: &HashMap<Key, Permit>, key: Key| {
            let is_barred = |key| key != poster && permits.get(&key).is_some_and(|it| it.is_barred);
            is_barred(key) || permits.get(&key).is_some_and(|it| is_barred(it.giver))
        };
        if is_silenced(permits, self.me) {
            return Ok(false);
        }
        let (before, members) = (permits.clone(), HashSet::<_>::from_iter(&self.visitor.members));
        for (&key, permit) in permits.iter_mut().filter(|it| *it.0 != self.me) {
            if self.visitor.outsiders.contains(&poster_hint(key)) {
                permit.is_seconded |= *permit.refuser.get_or_insert(self.me) != self.me;
                permit.is_barred |= self.me == poster;
            } else if permit.refuser == Some(self.me)
                && self.visitor.is_sure
                && members.contains(&poster_hint(key))
            {
                permit.lift();
            }
        }
        let void =
            permits.iter().filter(|it| it.1.refuser.is_some_and(|by| is_silenced(permits, by)));
        for key in Vec::from_iter(void.map(|it| *it.0)) {
            permits.entry(key).and_modify(Permit::lift);
        }
        let mut update = self.database.prepare_cached(
            "UPDATE permits SET refuser = ?, is_seconded = ?, is_barred = ? WHERE drawer = ? AND recipient = ?",
        )?;
        let mut has_refused = false;
        for (key, permit) in permits.iter().filter(|&(key, permit)| before[key] != *permit) {
            update.execute(params![
                permit.refuser.map(|it| it.0),
                permit.is_seconded,
                permit.is_barred,
                number,
                key.0
            ])?;
            has_refused |= before[key].refuser.is_none();
        }
        Ok(has_refused)
    }

    fn tending(
        &self,
        number: DrawerNumber,
        poster: Key,
        permits: &HashMap<Key, Permit>,
    ) -> Result<Option<Tending>> {
        let by_hint = HashMap::<_, _>::from_iter(
            permits.iter().map(|(&key, &permit)| (poster_hint(key), permit)),
        );
        let members = (0..)
            .zip(&self.visitor.members)
            .map(|(place, hint)| (place, by_hint.get(hint).copied()));
        let lacks_permit = |permit: Option<Permit>| {
            permit.is_none_or(|it| self.may_replace(poster, it, permits.get(&it.giver).copied()))
        };
        let unpermitted =
            Vec::from_iter(members.clone().filter(|it| lacks_permit(it.1)).map(|it| it.0));
        let is_own = |place: u32| self.visitor.members[place as usize] == poster_hint(poster);
        let shut_out = members
            .filter(|it| !is_own(it.0))
            .find_map(|(place, permit)| Some((place, permit?.refuser?)));
        if self.me != poster
            && (unpermitted.is_empty() || !self.may_permit(poster, permits.get(&self.me).copied()))
        {
            return Ok(None);
        }
        Ok(Some(Tending { drawer: self.drawer(number)?, unpermitted, shut_out }))
    }

    fn may_permit(&self, poster: Key, own: Option<Permit>) -> bool {
        self.me == poster || own.is_some_and(|it| it.giver == poster && it.refuser.is_none())
    }

    /// Whether the caller may give a permit afresh. Nobody but its owner can tell if its wrap is sound.
    fn may_replace(&self, poster: Key, permit: Permit, givers: Option<Permit>) -> bool {
        permit.giver != poster
            && (self.me == poster || givers.is_none_or(|it| it.refuser.is_some()))
    }

    pub fn make(&mut self, id: &KeyId, label: &[u8], permits: &[(Key, Wrap)]) -> Result<Reply> {
        let place = params![self.visitor.locker.0, self.me.0, id];
        let mut find = self.database.prepare_cached(
            "SELECT max(CASE id WHEN ?3 THEN number END), count(*) FROM drawers WHERE locker = ?1 AND payer = ?2",
        )?;
        let number = match find.query_row(place, |row| row.try_into())? {
            (Some(number), _) => number,
            (None, limits::DRAWERS..) => return Ok(Reply::Refused(Refusal::OverQuota)),
            (None, _) => {
                let charge = limits::UPLOAD_OVERHEAD_BYTES + label.len() as u64;
                if let Err(refusal) = self.room.take(charge)? {
                    return Ok(Reply::Refused(refusal));
                }
                self.database
                    .prepare_cached(
                        "INSERT INTO drawers VALUES (NULL, ?, ?, ?, ?, ?, ?) RETURNING number",
                    )?
                    .query_row(
                        params![
                            self.visitor.locker.0,
                            self.me.0,
                            id,
                            label,
                            self.now_s,
                            charge as i64
                        ],
                        |row| row.get(0),
                    )?
            }
        };
        Ok(match self.permit(number, permits)? {
            Reply::Done => Reply::Made(number),
            refusal => refusal,
        })
    }

    pub fn permit(&mut self, number: DrawerNumber, wraps: &[(Key, Wrap)]) -> Result<Reply> {
        let permits = self.permits(number)?;
        let Some(poster) =
            self.poster(number)?.filter(|&it| self.may_permit(it, permits.get(&self.me).copied()))
        else {
            return Ok(Reply::Refused(Refusal::NoDrawer));
        };
        let is_new = |key| {
            permits
                .get(key)
                .is_none_or(|&it| self.may_replace(poster, it, permits.get(&it.giver).copied()))
        };
        let wraps = HashMap::<_, _>::from_iter(wraps.iter().filter(|it| is_new(&it.0)).copied());
        let mut count = self.database.prepare_cached(
            "SELECT count(*) FROM drawers CROSS JOIN permits ON drawer = number WHERE locker = ? AND permits.payer = ?",
        )?;
        let given: u32 =
            count.query_row(params![self.visitor.locker.0, self.me.0], |row| row.get(0))?;
        if given + wraps.len() as u32 > limits::PERMITS {
            return Ok(Reply::Refused(Refusal::OverQuota));
        } else if !wraps.is_empty()
            && let Err(refusal) = self.room.take_slack(wraps.len())?
        {
            return Ok(Reply::Refused(refusal));
        }
        let mut delete = self
            .database
            .prepare_cached("DELETE FROM permits WHERE drawer = ? AND recipient = ?")?;
        let mut insert =
            self.database.prepare_cached("INSERT INTO permits VALUES (?, ?, ?, ?, ?, ?, ?, ?)")?;
        for (key, wrap) in wraps {
            let new =
                Permit { giver: self.me, refuser: None, is_seconded: false, is_barred: false };
            let Permit { refuser, is_seconded, is_barred, .. } =
                permits.get(&key).copied().unwrap_or(new);
            delete.execute(params![number, key.0])?;
            insert.execute(params![
                number,
                key.0,
                self.me.0,
                wrap,
                limits::PERMIT_BYTES as i64,
                refuser.map(|it| it.0),
                is_seconded,
                is_barred
            ])?;
        }
        Ok(Reply::Done)
    }

    pub fn access(&self, number: DrawerNumber) -> Result<Access> {
        let Some((poster, own)) = self.poster(number)?.zip(self.permit_of(number, self.me)?) else {
            return Ok(Access::Unpermitted);
        };
        let givers = if own.giver == poster { None } else { self.permit_of(number, own.giver)? };
        Ok(match (own.refuser, givers.and_then(|it| it.refuser)) {
            (Some(by), _) => Access::Refused { by },
            (None, Some(_)) => Access::Unpermitted,
            (None, None) => Access::Granted,
        })
    }

    /// Whose a drawer is, if it is in this locker.
    pub fn poster(&self, number: DrawerNumber) -> Result<Option<Key>> {
        let mut find = self
            .database
            .prepare_cached("SELECT payer FROM drawers WHERE number = ? AND locker = ?")?;
        find.query_row(params![number, self.visitor.locker.0], |row| row.get(0).map(Key)).optional()
    }

    /// A drawer at which the caller has a permit.
    pub fn drawer(&self, number: DrawerNumber) -> Result<Drawer> {
        let mut find = self.database.prepare_cached(
            "SELECT drawers.payer, id, label, wrap FROM drawers CROSS JOIN permits ON drawer = number
             WHERE number = ? AND recipient = ?",
        )?;
        find.query_row(params![number, self.me.0], |row| {
            Ok(Drawer {
                number,
                poster: Key(row.get(0)?),
                id: row.get(1)?,
                label: row.get(2)?,
                wrap: row.get(3)?,
            })
        })
    }

    fn permit_of(&self, number: DrawerNumber, key: Key) -> Result<Option<Permit>> {
        let query =
            format!("SELECT {} FROM permits WHERE drawer = ? AND recipient = ?", Permit::COLUMNS);
        self.database
            .prepare_cached(&query)?
            .query_row(params![number, key.0], Permit::read)
            .optional()
    }

    fn permits(&self, number: DrawerNumber) -> Result<HashMap<Key, Permit>> {
        let query = format!("SELECT {}, recipient FROM permits WHERE drawer = ?", Permit::COLUMNS);
        let mut find = self.database.prepare_cached(&query)?;
        find.query_map([number], |row| Ok((Key(row.get(4)?), Permit::read(row)?)))?.collect()
    }
}
