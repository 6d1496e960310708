//! Word for a sleeping colleague that a file of hers is wanted. She is reminded of it, and so never has to ask.

use std::collections::{BTreeSet, HashSet};

use rusqlite::{Result, params};
use tideline_core::Key;
use tideline_mailbox::{
    limits::LOCKER_PAGE,
    locker::{Reply, Tag},
    wire::poster_hint,
};

use super::store::Turn;
use crate::limits;

impl Turn<'_> {
    pub fn want(&mut self, wants: &[(Key, Tag)]) -> Result<Reply> {
        if let Err(refusal) = self.room.take_slack(wants.len())? {
            return Ok(Reply::Refused(refusal));
        }
        let mut insert = self
            .database
            .prepare_cached("INSERT OR IGNORE INTO wants VALUES (?, ?, ?, ?, ?, ?)")?;
        for (holder, tag) in wants {
            insert.execute(params![
                self.visitor.locker.0,
                holder.0,
                tag.0,
                self.me.0,
                self.now_s,
                limits::PERMIT_BYTES as i64
            ])?;
        }
        Ok(Reply::Done)
    }

    /// The wants of anyone but a member are dropped unseen.
    pub fn take_wants(&self) -> Result<Reply> {
        let (members, mut tags) = (HashSet::<_>::from_iter(&self.visitor.members), BTreeSet::new());
        let mut find = self.database.prepare_cached(
            "SELECT tag, payer FROM wants WHERE locker = ? AND holder = ? ORDER BY tag",
        )?;
        let (mut rows, mut last) = (find.query(params![self.visitor.locker.0, self.me.0])?, None);
        while tags.len() < LOCKER_PAGE
            && let Some(row) = rows.next()?
        {
            let tag = *last.insert(Tag(row.get(0)?));
            tags.extend(members.contains(&poster_hint(Key(row.get(1)?))).then_some(tag));
        }
        drop(rows);
        if let Some(last) = last {
            let mut delete = self
                .database
                .prepare_cached("DELETE FROM wants WHERE locker = ? AND holder = ? AND tag <= ?")?;
            delete.execute(params![self.visitor.locker.0, self.me.0, last.0])?;
        }
        Ok(Reply::Wanted(tags.into_iter().collect()))
    }
}
