//! Showing a caller the parcels that are addressed to them, and nothing of any other.

use std::collections::{BTreeMap, BTreeSet};

use rusqlite::{Connection, OptionalExtension, Result, Row, params};
use tideline_core::Key;
use tideline_mailbox::{
    limits::{
        ALARMED_BODIES_BYTES, INLINE_BODIES_BYTES, PAGE_BYTES, PAGE_PARCELS, PAGE_SLIPS,
        SKIPPED_POSTERS, SMALL_BODY_BYTES,
    },
    wire::{
        Audience, Collect, Cursor, Listed, ListedKey, MailboxId, Page, Parcel, PosterHint, Reply,
        Serial, poster_hint,
    },
};

use super::{last_lost, losses, shelter, slips};
use crate::limits;

/// The next page for `caller`, who has this much room to post.
pub(super) fn page(
    database: &Connection,
    id: MailboxId,
    caller: Key,
    collect: &Collect,
    room_bytes: u32,
) -> Result<Page> {
    let find = "SELECT row, last_serial, lost_through FROM mailboxes WHERE id = ?";
    let found =
        database.prepare_cached(find)?.query_row([id.0], |row| row.try_into()).optional()?;
    let Some((mailbox, last_serial, lost_through)): Option<(i64, Serial, Serial)> = found else {
        return Ok(Page { is_restart: !is_known(collect, &[], 0), room_bytes, ..Page::default() });
    };
    let timelines = timelines(database, mailbox)?;
    let is_restart = !is_known(collect, &timelines, last_serial);
    let serial = if is_restart { 0 } else { collect.cursor.serial };
    let cursor =
        Cursor { timeline: timelines.last().map(|&(id, _)| id).unwrap_or_default(), serial };
    let has_lost_any = serial < lost_through;
    let (posted_through, lost_through) =
        losses::of_members(database, mailbox, caller, collect.known_audience)?
            .unwrap_or((lost_through, lost_through));
    let has_lost = serial < posted_through
        && last_lost::of_members(database, mailbox, collect)?.is_none_or(|it| serial < it);
    let page = Page {
        cursor,
        is_restart,
        has_lost,
        has_lost_any,
        lost_through,
        exposed: shelter::exposed(database, id, caller)?,
        room_bytes,
        ..Page::default()
    };

    let mut listing =
        Listing { database, caller, page, keys: BTreeMap::new(), body_sizes: Vec::new(), bytes: 0 };
    if has_lost {
        listing.add_slips(mailbox, collect)?;
    }
    listing.add_parcels(mailbox, collect)?;
    listing.add_bodies(id)?;
    let mut page = listing.page;
    // It passes the parcels that are for others too, or their expiry would look like a loss of the caller's.
    if !page.has_more {
        page.cursor.serial = last_serial;
    }
    Ok(page)
}

/// Leaves the longer bodies of a page to be fetched. Word of a removal is short, and so seldom among them.
pub(super) fn keep_shortest_bodies(page: &mut Page) {
    let mut bodies = Vec::from_iter(page.parcels.iter_mut().map(|it| &mut it.parcel.body));
    bodies.sort_by_key(|body| body.len());
    let mut bytes = 0;
    for body in bodies {
        bytes += body.len();
        if bytes > ALARMED_BODIES_BYTES {
            body.clear();
        }
    }
}

/// Whether the hub still has the history of a mailbox as far as the caller has read it.
pub(super) fn knows_cursor(
    database: &Connection,
    id: MailboxId,
    collect: &Collect,
) -> Result<bool> {
    let mut find =
        database.prepare_cached("SELECT row, last_serial FROM mailboxes WHERE id = ?")?;
    match find.query_row([id.0], |row| row.try_into()).optional()? {
        Some((mailbox, last)) => Ok(is_known(collect, &timelines(database, mailbox)?, last)),
        None => Ok(is_known(collect, &[], 0)),
    }
}

/// A mailbox's timelines, each with the serial after which it begins.
fn timelines(database: &Connection, mailbox: i64) -> Result<Vec<([u8; 8], Serial)>> {
    let mut timelines = database
        .prepare_cached("SELECT id, after_serial FROM timelines WHERE mailbox = ? ORDER BY row")?;
    timelines.query_map([mailbox], |row| row.try_into())?.collect()
}

/// Whether the caller's cursors lie within a mailbox's timelines, each of which ends where the next begins.
fn is_known(collect: &Collect, timelines: &[([u8; 8], Serial)], last_serial: Serial) -> bool {
    [collect.cursor, collect.furthest].into_iter().all(|cursor| {
        let ends = timelines.iter().skip(1).map(|&(_, after)| after).chain([last_serial]);
        let mut stretches = timelines.iter().zip(ends);
        cursor == Cursor::default()
            || stretches.any(|(&(id, _), end)| id == cursor.timeline && cursor.serial <= end)
    })
}

/// The bodies of the first few of `serials`.
pub(super) fn bodies(
    database: &Connection,
    mailbox: MailboxId,
    caller: Key,
    serials: &[Serial],
) -> Result<Reply> {
    let (mut bodies, mut bytes) = (Vec::new(), 0);
    for &serial in serials {
        let body = body(database, mailbox, caller, serial)?;
        bytes += body.len();
        bodies.push(body);
        if bytes >= PAGE_BYTES {
            break;
        }
    }
    Ok(Reply::Bodies(bodies))
}

fn body(database: &Connection, mailbox: MailboxId, caller: Key, serial: Serial) -> Result<Vec<u8>> {
    let mut find = database.prepare_cached(
        "SELECT body FROM mailboxes JOIN parcels ON parcels.mailbox = mailboxes.row
         JOIN wraps ON wraps.key = parcels.key WHERE id = ? AND serial = ? AND recipient = ?",
    )?;
    let found = find.query_row(params![mailbox.0, serial, caller.0], |row| row.get(0));
    found.optional().map(Option::unwrap_or_default)
}

/// A page that is being filled.
struct Listing<'a> {
    database: &'a Connection,
    caller: Key,
    page: Page,
    /// The place in the page of each key's row.
    keys: BTreeMap<i64, u32>,
    /// For each parcel in the page, the size of its body, or 0 if the caller posted it.
    body_sizes: Vec<usize>,
    bytes: usize,
}

impl Listing<'_> {
    /// Adds the slips of the members whose parcels the caller has missed, and says if they do not speak for all.
    fn add_slips(&mut self, mailbox: i64, collect: &Collect) -> Result<()> {
        let (posters, after) = (BTreeSet::from_iter(&collect.posters), self.page.cursor.serial);
        self.page.has_unnamed = after < slips::unnamed_through(self.database, mailbox)?;
        let mut missed = self.database.prepare_cached(
            "SELECT lost_serial, slips.poster, keys.row, id, audience, wrap, label, body_hash, signature, wrap NOTNULL
             FROM slips CROSS JOIN keys ON keys.row = slips.key
             LEFT JOIN wraps ON wraps.key = slips.key AND recipient = ?
             WHERE slips.mailbox = ? AND lost_serial > ?",
        )?;
        let mut rows = missed.query(params![self.caller.0, mailbox, after])?;
        for seen in 0.. {
            let Some(row) = rows.next()? else { break };
            let (poster, is_addressed) = (Key(row.get(1)?), row.get(9)?);
            let hint = poster_hint(poster);
            if self.bytes >= PAGE_BYTES
                || self.page.slips.len() >= PAGE_SLIPS
                || seen >= limits::SCANNED_PARCELS
            {
                self.page.has_unnamed = true;
                break;
            } else if collect.removed.contains(&hint) {
                continue;
            }
            match (
                posters.is_empty() || posters.contains(&hint) || poster == self.caller,
                is_addressed,
            ) {
                (true, true) => {
                    let slip = self.listed(row, collect)?;
                    self.page.slips.push(slip);
                }
                (true, false) => self.page.has_unnamed = true,
                // The caller comes back for it if its poster turns out to be a member.
                (false, true) => self.skip(hint, after.saturating_add(1)),
                (false, false) => {}
            }
        }
        // Slips must not keep a page from bringing any parcel.
        self.bytes = self.bytes.min(PAGE_BYTES / 2);
        Ok(())
    }

    /// Says that a poster's parcels have been passed over, from this one on.
    fn skip(&mut self, hint: PosterHint, serial: Serial) {
        let skipped = &mut self.page.skipped;
        if skipped.len() < SKIPPED_POSTERS && skipped.iter().all(|&(it, _)| it != hint) {
            skipped.push((hint, serial));
        }
    }

    fn add_parcels(&mut self, mailbox: i64, collect: &Collect) -> Result<()> {
        let posters = BTreeSet::from_iter(&collect.posters);
        let mut addressed = self.database.prepare_cached(
            "SELECT serial, poster, keys.row, id, audience, wrap, label, body_hash, signature, length(body)
             FROM parcels CROSS JOIN wraps ON wraps.key = parcels.key CROSS JOIN keys ON keys.row = parcels.key
             WHERE parcels.mailbox = ? AND serial > ? AND recipient = ? ORDER BY serial",
        )?;
        let mut rows = addressed.query(params![mailbox, self.page.cursor.serial, self.caller.0])?;
        for seen in 0.. {
            let Some(row) = rows.next()? else { break };
            self.page.has_more = self.bytes >= PAGE_BYTES
                || self.page.parcels.len() >= PAGE_PARCELS
                || seen >= limits::SCANNED_PARCELS;
            if self.page.has_more {
                break;
            }
            let (serial, poster) = (row.get(0)?, Key(row.get(1)?));
            let hint = poster_hint(poster);
            self.page.cursor.serial = serial;
            if posters.is_empty() || posters.contains(&hint) || poster == self.caller {
                self.add_parcel(row, poster, collect)?;
            } else {
                self.skip(hint, serial);
            }
        }
        Ok(())
    }

    fn add_parcel(&mut self, row: &Row, poster: Key, collect: &Collect) -> Result<()> {
        let body_size = if poster == self.caller { 0 } else { row.get::<_, u32>(9)? as usize };
        self.bytes += if body_size <= SMALL_BODY_BYTES { body_size } else { 0 };
        self.body_sizes.push(body_size);
        let listed = self.listed(row, collect)?;
        self.page.parcels.push(listed);
        Ok(())
    }

    /// The parcel or slip in a row, without its body. Its key is added to the page.
    fn listed(&mut self, row: &Row, collect: &Collect) -> Result<Listed> {
        let (serial, poster, key_row, key) =
            (row.get(0)?, Key(row.get(1)?), row.get(2)?, row.get(3)?);
        let key_index = *self.keys.entry(key_row).or_insert(self.page.keys.len() as u32);
        if key_index as usize == self.page.keys.len() {
            let audience = row.get(4)?;
            if audience != collect.known_audience
                && self.page.keys.iter().all(|it| it.audience != audience)
            {
                self.add_audience(key_row)?;
            }
            self.page.keys.push(ListedKey { id: key, poster, audience, wrap: row.get(5)? });
        }
        let parcel = Parcel {
            key,
            label: row.get(6)?,
            body_hash: row.get(7)?,
            signature: row.get(8)?,
            body: Vec::new(),
        };
        self.bytes += parcel.label.len();
        Ok(Listed { serial, key_index, parcel })
    }

    fn add_audience(&mut self, key_row: i64) -> Result<()> {
        let mut recipients =
            self.database.prepare_cached("SELECT recipient FROM wraps WHERE key = ?")?;
        let keys = recipients
            .query_map([key_row], |row| row.get(0).map(Key))?
            .collect::<Result<Vec<_>>>()?;
        self.bytes += size_of_val(keys.as_slice());
        self.page.audiences.push(Audience::new(keys));
        Ok(())
    }

    /// Adds the small bodies, and the large ones too if there is not much of those.
    fn add_bodies(&mut self, mailbox: MailboxId) -> Result<()> {
        let large: usize = self.body_sizes.iter().filter(|&&size| size > SMALL_BODY_BYTES).sum();
        let most = if large <= INLINE_BODIES_BYTES { usize::MAX } else { SMALL_BODY_BYTES };
        for (listed, size) in self.page.parcels.iter_mut().zip(&self.body_sizes) {
            if (1..=most).contains(size) {
                listed.parcel.body = body(self.database, mailbox, self.caller, listed.serial)?;
            }
        }
        Ok(())
    }
}
