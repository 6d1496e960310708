//! Uploads: keeping room for them, storing their segments in order, finding them and handing them out.

use std::collections::{BTreeMap, HashSet, btree_map::Entry};

use rusqlite::{OptionalExtension, Result, params};
use tideline_core::Key;
use tideline_mailbox::{
    limits::{LOCKER_PAGE, PROVEN_SEGMENTS, SEGMENT_OVERHEAD_BYTES, UPLOADS_SHOWN},
    locker::{DrawerNumber, Held, Offer, Refusal, Reply, Run, Tag, Upload},
};

use super::{permits::Access, store::Turn};
use crate::limits;

impl Turn<'_> {
    pub fn offer(&mut self, drawer: DrawerNumber, offers: &[Offer]) -> Result<Reply> {
        if !self.owns(drawer)? {
            return Ok(Reply::Refused(Refusal::NoDrawer));
        }
        offers.iter().map(|it| self.keep_room(drawer, it)).collect::<Result<_>>().map(Reply::Held)
    }

    fn keep_room(
        &mut self,
        drawer: DrawerNumber,
        &Offer { tag, segments, bytes }: &Offer,
    ) -> Result<Held> {
        let mut find = self
            .database
            .prepare_cached("SELECT held FROM uploads WHERE drawer = ? AND tag = ?")?;
        match find.query_row(params![drawer, tag.0], |row| row.get(0)).optional()? {
            Some(held) if held < segments && !self.room.has_disk() => {
                return Ok(Err(Refusal::Full));
            }
            Some(held) => return Ok(Ok(held)),
            None => {}
        }
        let charge = bytes.saturating_add(limits::UPLOAD_OVERHEAD_BYTES);
        if let Err(refusal) = self.room.take(charge)? {
            return Ok(Err(refusal));
        }
        let mut insert = self
            .database
            .prepare_cached("INSERT INTO uploads VALUES (NULL, ?, ?, ?, ?, 0, ?, ?, ?)")?;
        insert.execute(params![
            drawer,
            tag.0,
            self.me.0,
            segments.max(1),
            bytes as i64,
            self.now_s,
            charge as i64
        ])?;
        Ok(Ok(0))
    }

    /// Adds a segment if it is the next of the caller's upload, and fits. A whole upload takes the place of any that
    /// she made of the same file in an earlier drawer.
    pub fn store(&self, Upload { drawer, tag }: Upload, segment: u32, sealed: &[u8]) -> Result<()> {
        if !self.room.has_disk() {
            return Ok(());
        }
        let mut advance = self.database.prepare_cached(
            "UPDATE uploads SET held = held + 1, room_bytes = room_bytes - ?5, touched_s = ?6
             WHERE drawer = ?1 AND tag = ?2 AND payer = ?3 AND held = ?4 AND held < segments AND room_bytes >= ?5
             RETURNING row, held = segments",
        )?;
        let bytes = sealed.len() as i64 + SEGMENT_OVERHEAD_BYTES as i64;
        let found: Option<(i64, bool)> = advance
            .query_row(params![drawer, tag.0, self.me.0, segment, bytes, self.now_s], |row| {
                row.try_into()
            })
            .optional()?;
        let Some((row, is_whole)) = found else { return Ok(()) };
        self.database
            .prepare_cached("INSERT INTO segments VALUES (?, ?, ?)")?
            .execute(params![row, segment, sealed])?;
        if is_whole {
            let mut replace = self
                .database
                .prepare_cached("DELETE FROM uploads WHERE tag = ? AND payer = ? AND row != ?")?;
            replace.execute(params![tag.0, self.me.0, row])?;
        }
        Ok(())
    }

    pub fn inventory(&self, after: Option<Upload>) -> Result<Reply> {
        let Upload { drawer, tag } = after.unwrap_or(Upload { drawer: 0, tag: Tag([0; 16]) });
        let mut find = self.database.prepare_cached(
            "SELECT drawer, tag, held = segments FROM uploads
             WHERE drawer IN (SELECT number FROM drawers WHERE locker = ? AND payer = ?) AND (drawer, tag) > (?, ?)
             ORDER BY drawer, tag LIMIT ?",
        )?;
        let place = params![self.visitor.locker.0, self.me.0, drawer, tag.0, LOCKER_PAGE as i64];
        let rows = find.query_map(place, |row| {
            Ok((Upload { drawer: row.get(0)?, tag: Tag(row.get(1)?) }, row.get(2)?))
        })?;
        rows.collect::<Result<_>>().map(Reply::Inventory)
    }

    pub fn withdraw(&self, uploads: &[Upload]) -> Result<Reply> {
        let mut delete = self
            .database
            .prepare_cached("DELETE FROM uploads WHERE drawer = ? AND tag = ? AND payer = ?")?;
        uploads
            .iter()
            .try_for_each(|it| delete.execute(params![it.drawer, it.tag.0, self.me.0]).map(drop))?;
        Ok(Reply::Done)
    }

    pub fn prove(&self, (upload, segments): &Run, challenge: &[u8; 32]) -> Result<Reply> {
        let mut hasher = blake3::Hasher::new_keyed(challenge);
        if self.owns(upload.drawer)? {
            for segment in segments.clone().take(PROVEN_SEGMENTS as usize) {
                hasher.update(&self.read(*upload, segment)?.unwrap_or_default());
            }
        }
        Ok(Reply::Proof(hasher.finalize().into()))
    }

    pub fn find(&self, tags: &[Tag]) -> Result<Reply> {
        let mut find = self.database.prepare_cached(
            "SELECT drawer, payer FROM uploads WHERE tag = ? AND held = segments ORDER BY row",
        )?;
        let (mut drawers, mut uploads, mut refuser) = (BTreeMap::new(), Vec::new(), None);
        let (mut through, mut listed_bytes) = (0, 0);
        for &tag in tags {
            let mut posters = HashSet::new();
            for found in find.query_map([tag.0], |row| Ok((row.get(0)?, Key(row.get(1)?))))? {
                let (drawer, poster) = found?;
                if posters.len() == UPLOADS_SHOWN || listed_bytes > 3 * limits::LISTED_DRAWERS_BYTES
                {
                    break;
                } else if !self.visitor.knows(poster) || posters.contains(&poster) {
                    continue;
                }
                match self.access(drawer)? {
                    Access::Granted => {
                        if let Entry::Vacant(place) = drawers.entry(drawer) {
                            let listed = place.insert(self.drawer(drawer)?);
                            listed_bytes += size_of_val(listed) + listed.label.len();
                        }
                        posters.insert(poster);
                        uploads.push(Upload { drawer, tag });
                        listed_bytes += size_of::<Upload>();
                    }
                    Access::Refused { by } => refuser = Some(by),
                    Access::Unpermitted => {}
                }
            }
            through += 1;
            if listed_bytes > limits::LISTED_DRAWERS_BYTES {
                break;
            }
        }
        Ok(Reply::Found { through, drawers: drawers.into_values().collect(), uploads, refuser })
    }

    /// A segment, if it is there and the caller may have it at this moment.
    pub fn get(&self, upload: Upload, segment: u32) -> Result<Option<Vec<u8>>> {
        match self.access(upload.drawer)? {
            Access::Granted => self.read(upload, segment),
            Access::Refused { .. } | Access::Unpermitted => Ok(None),
        }
    }

    fn read(&self, Upload { drawer, tag }: Upload, segment: u32) -> Result<Option<Vec<u8>>> {
        let mut find = self.database.prepare_cached(
            "SELECT sealed FROM uploads CROSS JOIN segments ON upload = row WHERE drawer = ? AND tag = ? AND number = ?",
        )?;
        find.query_row(params![drawer, tag.0, segment], |row| row.get(0)).optional()
    }

    fn owns(&self, drawer: DrawerNumber) -> Result<bool> {
        Ok(self.poster(drawer)? == Some(self.me))
    }
}
