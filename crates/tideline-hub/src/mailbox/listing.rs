//! Showing a caller the parcels that are addressed to them, and nothing of any other.

use std::collections::{BTreeMap, BTreeSet};

use rusqlite::{Connection, OptionalExtension, Result, Row, params};
use tideline_core::Key;
use tideline_mailbox::{
    limits::{
        ALARMED_BODIES_BYTES, BACKLOG_BYTES, BACKLOG_PARCELS, INLINE_BODIES_BYTES, PAGE_BYTES,
        PAGE_PARCELS, PAGE_PEOPLE, PAGE_SLIPS, SKIPPED_POSTERS, SMALL_BODY_BYTES, WORD_PAGE_BYTES,
    },
    wire::{
        Alarm, Audience, Collect, Cursor, Listed, ListedKey, MailboxId, Page, Parcel, PosterHint,
        Reply, Serial, Spelling, poster_hint,
    },
};

use super::{last_lost, losses, posting, shelter, slips};
use crate::limits;

/// The next page for `caller`, who has this alarm.
pub(super) fn page(
    database: &Connection,
    id: MailboxId,
    caller: Key,
    collect: &Collect,
    alarm: Alarm,
    now_s: u32,
) -> Result<Page> {
    let room_bytes = posting::room_bytes(database, id, caller, now_s)?;
    let find = "SELECT row, last_serial, lost_through FROM mailboxes WHERE id = ?";
    let found =
        database.prepare_cached(find)?.query_row([id.0], |row| row.try_into()).optional()?;
    let Some((mailbox, last_serial, lost_through)): Option<(i64, Serial, Serial)> = found else {
        return Ok(Page {
            is_restart: !is_known(collect, &[], 0),
            room_bytes,
            alarm,
            now_s,
            ..Page::default()
        });
    };
    let timelines = timelines(database, mailbox)?;
    let is_restart = !is_known(collect, &timelines, last_serial);
    let serial = if is_restart { 0 } else { collect.cursor.serial };
    let cursor =
        Cursor { timeline: timelines.last().map(|&(id, _)| id).unwrap_or_default(), serial };
    let has_lost_any = serial < lost_through;
    let (posted_through, lost_through) =
        losses::of_members(database, (mailbox, lost_through), caller, collect.known_audience)?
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
        alarm,
        now_s,
        ..Page::default()
    };
    if collect.is_all_or_none && (has_lost_any || !is_short(database, mailbox, caller, serial)?) {
        return Ok(Page { has_more: true, ..page });
    }

    let (keys, bodies, base, people, bytes) = Default::default();
    let mut listing =
        Listing { database, mailbox, caller, page, keys, bodies, base, people, bytes };
    if has_lost && !collect.is_urgent_only {
        listing.add_slips(collect)?;
    }
    if !(collect.is_urgent_only && collect.known_alarm == Some(alarm)) {
        listing.add_parcels(collect)?;
    }
    listing.add_bodies(id, collect, alarm)?;
    let mut page = listing.page;
    // It passes the parcels that are for others too, or their expiry would look like a loss of the caller's.
    if !page.has_more {
        page.cursor.serial = last_serial;
    }
    Ok(page)
}

/// Whether what is addressed to `caller` after a serial is little enough for a page that has [all or none](Collect::is_all_or_none).
fn is_short(database: &Connection, mailbox: i64, caller: Key, after: Serial) -> Result<bool> {
    let mut sum = database.prepare_cached(
        "SELECT count(*) <= ?4 AND total(bytes) <= ?5 FROM (
             SELECT length(label) + iif(parcels.row IN (SELECT parcel FROM urgent), 0, length(body)) AS bytes
             FROM parcels CROSS JOIN wraps ON wraps.key = parcels.key
             WHERE mailbox = ?1 AND serial > ?2 AND recipient = ?3 LIMIT ?4 + 1)",
    )?;
    let most = [BACKLOG_PARCELS, BACKLOG_BYTES].map(|it| it as i64);
    sum.query_row(params![mailbox, after, caller.0, most[0], most[1]], |row| row.get(0))
}

/// Whether a post of these `parcels` is to [yield](Collect::yields).
pub(super) fn is_forestalled(
    database: &Connection,
    id: MailboxId,
    collect: &Collect,
    parcels: &[Parcel],
) -> Result<bool> {
    let mut later = database.prepare_cached(
        "SELECT poster, length(body) FROM mailboxes CROSS JOIN parcels ON parcels.mailbox = mailboxes.row
         CROSS JOIN keys ON keys.row = parcels.key WHERE mailboxes.id = ? AND serial > ? LIMIT ?",
    )?;
    let (mut rows, mut bytes) =
        (later.query(params![id.0, collect.cursor.serial, PAGE_PARCELS as i64])?, 0);
    while let Some(row) = rows.next()? {
        if collect.posters.binary_search(&poster_hint(Key(row.get(0)?))).is_ok() {
            bytes += row.get::<_, u32>(1)? as usize;
        }
    }
    Ok(2 * bytes > parcels.iter().map(|it| it.body.len()).sum())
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

/// The bodies of the first few of `serials`, which must be addressed to the caller unless she knows their `hashes`.
pub(super) fn bodies(
    database: &Connection,
    mailbox: MailboxId,
    caller: Key,
    serials: &[Serial],
    hashes: &[[u8; 32]],
) -> Result<Reply> {
    let (mut bodies, mut bytes) = (Vec::new(), 0);
    for (nth, &serial) in serials.iter().enumerate() {
        let body = match hashes.get(nth) {
            Some(hash) => body_with_hash(database, mailbox, serial, hash)?,
            None => body(database, mailbox, caller, serial)?,
        };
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

fn body_with_hash(
    database: &Connection,
    mailbox: MailboxId,
    serial: Serial,
    hash: &[u8; 32],
) -> Result<Vec<u8>> {
    let mut find = database.prepare_cached(
        "SELECT body FROM mailboxes JOIN parcels ON parcels.mailbox = mailboxes.row
         WHERE id = ? AND serial = ? AND body_hash = ?",
    )?;
    let found = find.query_row(params![mailbox.0, serial, hash], |row| row.get(0));
    found.optional().map(Option::unwrap_or_default)
}

/// A page that is being filled.
struct Listing<'a> {
    database: &'a Connection,
    mailbox: i64,
    caller: Key,
    page: Page,
    /// The place in the page of each key's row.
    keys: BTreeMap<i64, u32>,
    /// One for each parcel in the page.
    bodies: Vec<BodySize>,
    /// The audience from which the next is spelled, once one has been.
    base: Option<Audience>,
    /// How many are in the page's audiences.
    people: usize,
    bytes: usize,
}

#[derive(Clone, Copy)]
struct BodySize {
    /// It is 0 if the caller posted it.
    bytes: usize,
    is_urgent: bool,
}

impl Listing<'_> {
    /// Adds the slips of the members whose parcels the caller has missed, and says if they do not speak for all.
    fn add_slips(&mut self, collect: &Collect) -> Result<()> {
        let mailbox = self.mailbox;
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
                || self.people >= PAGE_PEOPLE / 2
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

    fn add_parcels(&mut self, collect: &Collect) -> Result<()> {
        let posters = BTreeSet::from_iter(&collect.posters);
        let (only, most_bytes) = match collect.is_urgent_only {
            true => ("CROSS JOIN urgent ON urgent.parcel = parcels.row", WORD_PAGE_BYTES),
            false => ("", PAGE_BYTES),
        };
        let mut addressed = self.database.prepare_cached(&format!(
            "SELECT serial, keys.poster, keys.row, id, audience, wrap, label, body_hash, signature, length(body),
                 parcels.row IN (SELECT parcel FROM urgent)
             FROM parcels {only} CROSS JOIN wraps ON wraps.key = parcels.key CROSS JOIN keys ON keys.row = parcels.key
             WHERE parcels.mailbox = ? AND serial > ? AND recipient = ? ORDER BY serial",
        ))?;
        let mut rows =
            addressed.query(params![self.mailbox, self.page.cursor.serial, self.caller.0])?;
        for seen in 0.. {
            let Some(row) = rows.next()? else { break };
            self.page.has_more = self.bytes >= most_bytes
                || self.people >= PAGE_PEOPLE
                || self.page.parcels.len() >= if collect.is_peek { 1 } else { PAGE_PARCELS }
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
        let may_come = body_size <= SMALL_BODY_BYTES && !collect.is_urgent_only;
        self.bytes += if may_come { body_size } else { 0 };
        self.bodies.push(BodySize { bytes: body_size, is_urgent: row.get(10)? });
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
                self.add_audience(key_row, collect)?;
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

    /// Spells a key's audience from the last such that the caller has, which at first is the one that she has named.
    fn add_audience(&mut self, key_row: i64, collect: &Collect) -> Result<()> {
        if self.page.audiences.is_empty() {
            let mut find = self.database.prepare_cached(
                "SELECT key FROM wraps WHERE recipient = ?
                 AND key = (SELECT max(row) FROM keys WHERE mailbox = ? AND audience = ?)",
            )?;
            let names = params![self.caller.0, self.mailbox, collect.known_audience];
            let known = find.query_row(names, |row| row.get(0)).optional()?;
            self.base = known.map(|row| self.audience(row)).transpose()?;
        }
        let audience = self.audience(key_row)?;
        let spelling = Spelling::of(&audience, self.base.as_ref());
        self.bytes += spelling.size_bytes();
        self.people += audience.keys().len();
        self.page.audiences.push(spelling);
        // One for a former member has two people, and is like no other.
        if self.base.as_ref().is_none_or(|it| it.keys().len() < 2 * audience.keys().len()) {
            self.base = Some(audience);
        }
        Ok(())
    }

    fn audience(&self, key_row: i64) -> Result<Audience> {
        let mut recipients =
            self.database.prepare_cached("SELECT recipient FROM wraps WHERE key = ?")?;
        let keys = recipients.query_map([key_row], |row| row.get(0).map(Key))?;
        keys.collect::<Result<Vec<_>>>().map(Audience::new)
    }

    /// Adds the small bodies, and the large ones too if there is not much of those. Under an alarm that is news the
    /// caller's peers are waiting, so only a few are added: those of urgent posts, and then the shortest. Word has the latest.
    fn add_bodies(&mut self, mailbox: MailboxId, collect: &Collect, alarm: Alarm) -> Result<()> {
        let is_large = |it: &BodySize| it.bytes > SMALL_BODY_BYTES;
        let large = self.bodies.iter().filter(|it| is_large(it) && !it.is_urgent);
        let are_large_few = collect.is_all_or_none
            || large.map(|it| it.bytes).sum::<usize>() <= INLINE_BODIES_BYTES;
        let is_alarmed =
            collect.is_urgent_only || collect.known_alarm.is_some_and(|known| known != alarm);
        let mut room = if is_alarmed { ALARMED_BODIES_BYTES } else { usize::MAX };
        let mut wanted = collect.body_bytes.map_or(usize::MAX, |it| it as usize);
        let mut bodies = Vec::from_iter(self.bodies.iter().zip(&mut self.page.parcels));
        bodies.retain(|(it, _)| it.bytes > 0 && (!is_large(it) || are_large_few && !it.is_urgent));
        // The caller has asked for word of those.
        bodies.retain(|(it, _)| !(collect.is_all_or_none && it.is_urgent));
        match collect.is_urgent_only {
            true => bodies.reverse(),
            false => bodies.sort_by_key(|(it, _)| (!it.is_urgent, it.bytes)),
        }
        for (&BodySize { bytes, is_urgent }, listed) in bodies {
            if bytes <= room && (is_urgent || bytes <= wanted) {
                (room, wanted) = (room - bytes, wanted - if is_urgent { 0 } else { bytes });
                listed.parcel.body = body(self.database, mailbox, self.caller, listed.serial)?;
            }
        }
        Ok(())
    }
}
