//! The record in which a host keeps a [`Mailbox`] between visits.

use tideline_core::{
    Digest, Key, Malformed, OpId,
    codec::{Put, Reader},
    graph::Name,
};
use tideline_sync::{Disk, Replica};

use super::{Asked, Mailbox};
use crate::{
    Shortfall,
    backoff::Backoff,
    coverage::Coverage,
    gap::Gap,
    label::encode_keys,
    limits,
    long_work::LongWork,
    lost_work::LostWork,
    own_work::OwnWork,
    put_off::PutOff,
    repair::Repair,
    reported::Reported,
    shelf::Shelf,
    shortage::Shortage,
    spared::Spared,
    strangers::Strangers,
    testimony::Testimony,
    uncollected::Awaited,
    unheeded::Unheeded,
    wipe::Wipe,
    wire::{Alarm, Audience, Collect, Cursor, MailboxId, Reply, Request, Serial, poster_hint},
};

const WHAT: &str = "a mailbox's record";
/// The reasons for holding back a post, in the order of their numbers in a record.
const HELD_BACK: [Shortfall; 3] = [Shortfall::Rationed, Shortfall::Paused, Shortfall::Wiped];
const RECORD_VERSION: &[u8; 8] = b"mailbox7";
/// A record of this version, or the one before, names its cuts in full, and counts no unseatings.
const FULL_RECORD_VERSION: &[u8; 8] = b"mailbox5";
/// A record of this version has, in place of the gap, a judgement by the clock and a flag at its end.
const CLOCKED_RECORD_VERSION: &[u8; 8] = b"mailbox4";

impl Mailbox {
    /// The bytes for [`Mailbox::restore`] and [`Bookmark::decode`]. The only keys in them open work that the replica holds.
    pub fn encode<D: Disk>(&self, replica: &Replica<D>) -> Vec<u8> {
        let mut bytes = Vec::new();
        let out = &mut bytes;
        out.put(RECORD_VERSION);
        self.cursor.encode(out);
        out.put(&self.alarm);
        for hints in [&self.asked.posters, &self.asked.members] {
            out.put_list(hints, |hint, out| out.put(hint));
        }
        out.put_option(self.settled, |digest, out| out.put(&digest.0));
        out.put_number(self.report_due_at_s(replica).min(self.put_off.due_at_s()));
        out.put_number(self.coverage.lost_through);
        out.put_number(self.unseatings_left);
        self.strangers.encode(out);
        self.coverage.encode(replica.dossier().graph(), out);
        self.repair.encode(out);
        self.losses.encode(out);
        let held_back = HELD_BACK.iter().position(|&it| Some(it) == self.held_back);
        out.put_option(held_back, |why, out| out.put_byte(why as u8));
        out.put_number(self.exposed);
        out.put_number(self.visited_at_s);
        out.put_number(self.generation);
        out.put_list(&self.posted_keys, |id, out| out.put(id));
        encode_keys(&self.sources, out);
        out.put_option(self.passed_over_at, |size, out| out.put_number(size));
        out.put_option(self.shortage, Shortage::encode);
        self.furthest.encode(out);
        self.lost_work.encode(out);
        out.put_option(self.reported_listing, |id, out| out.put(&id.0));
        self.gap.encode(out);
        self.awaited.encode(replica, out);
        self.spared.encode(out);
        self.testimony.encode(out);
        out.put_option(self.wipe.as_ref(), Wipe::encode);
        self.put_off.encode(out);
        out.put_number(self.unvouched_through);
        self.long_work.encode(out);
        self.gap.encode_loss(out);
        self.coverage.encode_additions(out);
        out.put_option(self.own_revocations, |count, out| out.put_number(count));
        out.put_list(&self.left_ends, Name::encode);
        self.own_work.encode(replica.dossier().graph(), out);
        self.unheeded.encode(out);
        out.put_byte(self.was_wiped.into());
        encode_keys(&Vec::from_iter(self.guests.iter().copied()), out);
        self.reported.encode(out);
        self.long_work.encode_holders(out);
        self.shelf.encode(replica.dossier().graph(), out);
        bytes
    }

    pub(super) fn decode<D: Disk>(saved: &[u8], replica: &Replica<D>) -> Result<Self, Malformed> {
        let (from, is_latest) = (&mut Reader::new(saved), saved.starts_with(RECORD_VERSION));
        let Bookmark { cursor, alarm, asked, settled, unseatings_left, .. } = Bookmark::read(from)?;
        let mut mailbox = Self {
            cursor,
            alarm,
            unseatings_left,
            settled,
            asked,
            strangers: Strangers::decode(from)?,
            coverage: Coverage::decode(replica.dossier().graph(), is_latest, from)?,
            repair: Repair::decode(from)?,
            losses: Backoff::decode(from)?,
            held_back: from
                .option(Reader::byte)?
                .and_then(|it| HELD_BACK.get(usize::from(it)).copied()),
            exposed: from.number()?,
            visited_at_s: from.number()?,
            generation: from.number()?,
            posted_keys: from.list(usize::MAX, WHAT, Reader::array)?,
            sources: from.list(usize::MAX, WHAT, Key::decode)?,
            passed_over_at: from.option(Reader::number)?,
            shortage: from.option(Shortage::decode)?,
            // The record of an earlier build ends here.
            furthest: if from.rest().is_empty() { cursor } else { Cursor::decode(from)? },
            lost_work: LostWork::decode(from)?,
            reported_listing: if from.rest().is_empty() {
                None
            } else {
                from.option(|from| from.array().map(Digest))?
            },
            ..Self::default()
        };
        if saved.starts_with(CLOCKED_RECORD_VERSION) {
            mailbox.decode_clocked_end(from)?;
        } else {
            mailbox.gap = Gap::decode(from)?;
            (mailbox.awaited, mailbox.spared) = (Awaited::decode(from)?, Spared::decode(from)?);
            mailbox.testimony = Testimony::decode(from)?;
            mailbox.wipe = if from.rest().is_empty() { None } else { from.option(Wipe::decode)? };
            mailbox.put_off = PutOff::decode(from)?;
            mailbox.unvouched_through = if from.rest().is_empty() { 0 } else { from.number()? };
            mailbox.long_work = LongWork::decode(from)?;
            if !from.rest().is_empty() {
                mailbox.decode_since_format_8(replica, is_latest, from)?;
            }
        }
        Ok(mailbox)
    }

    fn decode_since_format_8<D: Disk>(
        &mut self,
        replica: &Replica<D>,
        is_latest: bool,
        from: &mut Reader,
    ) -> Result<(), Malformed> {
        self.gap.decode_loss(is_latest, from)?;
        self.coverage.decode_additions(from)?;
        self.own_revocations = from.option(Reader::number)?;
        self.left_ends = from.list(usize::MAX, WHAT, Name::decode)?;
        self.own_work = OwnWork::decode(replica.dossier().graph(), from)?;
        self.unheeded = Unheeded::decode(replica.dossier().id(), from)?;
        self.was_wiped = from.flag()?;
        self.guests = from.list(usize::MAX, WHAT, Key::decode)?.into_iter().collect();
        self.reported = Reported::decode(from)?;
        self.long_work.decode_holders(from)?;
        if !from.rest().is_empty() {
            self.shelf = Shelf::decode(replica.dossier().graph(), from)?;
        }
        Ok(())
    }

    /// Reads the end of a record of [`CLOCKED_RECORD_VERSION`], which may stop short anywhere. Its doubt
    /// of the hub, or a loss of which the user was yet to be told, becomes a gap.
    fn decode_clocked_end(&mut self, from: &mut Reader) -> Result<(), Malformed> {
        let mut number = || -> Result<Option<u32>, Malformed> {
            if from.rest().is_empty() { Ok(None) } else { from.option(Reader::number) }
        };
        let (_read_at_s, returned_after) = (number()?, number()?);
        (self.awaited, self.spared) = (Awaited::decode(from)?, Spared::decode(from)?);
        self.gap.has_begun = true;
        if returned_after.is_some() || from.rest() == [1] {
            self.gap.note_lost(self.furthest.serial);
            self.repair.note_unknown_loss();
        }
        Ok(())
    }
}

/// As much of a saved [`Mailbox`] as it takes to look for news without loading the dossier. The default is
/// that of someone who has read nothing.
#[derive(Clone, Debug, Default)]
pub struct Bookmark {
    pub(crate) cursor: Cursor,
    /// Unless the hub has another alarm than this, no removal is waiting there.
    pub alarm: Alarm,
    asked: Asked,
    settled: Option<Digest>,
    /// When a visit is due though neither side has news.
    due_at_s: u32,
    lost_through: Serial,
    pub(crate) unseatings_left: u32,
    /// The audience that the hub was last told of, if the host has [recalled](Bookmark::recall_members) it.
    pub(crate) members: Option<Audience>,
}

impl Bookmark {
    /// Reads the beginning of what [`Mailbox::encode`] wrote.
    pub fn decode(saved: &[u8]) -> Option<Self> {
        Self::read(&mut Reader::new(saved)).ok()
    }

    fn read(from: &mut Reader) -> Result<Self, Malformed> {
        let version = &from.array()?;
        let earlier = [FULL_RECORD_VERSION, CLOCKED_RECORD_VERSION];
        if version != RECORD_VERSION && !earlier.contains(&version) {
            return Err(Malformed::Unknown(WHAT));
        }
        let hints = |from: &mut Reader| from.list(limits::RECIPIENTS, WHAT, Reader::array);
        Ok(Self {
            cursor: Cursor::decode(from)?,
            alarm: from.array()?,
            asked: Asked { posters: hints(from)?, members: hints(from)? },
            settled: from.option(|from| from.array().map(Digest))?,
            due_at_s: from.number()?,
            lost_through: from.number()?,
            unseatings_left: if version == RECORD_VERSION { from.number()? } else { 0 },
            members: None,
        })
    }

    /// Takes the keys of the members, the user among them. If the hub was last told of just those, it can spell
    /// other audiences as differences.
    pub fn recall_members(&mut self, members: &[Key]) {
        let is_same =
            members.iter().copied().map(poster_hint).eq(self.asked.members.iter().copied());
        self.members = is_same.then(|| Audience::new(members.iter().copied()));
    }

    /// A request to list what follows.
    pub(crate) fn request(&self, dossier: OpId, collect: Collect) -> Request {
        let known_audience = self.members.as_ref().map(Audience::id).unwrap_or_default();
        let collect = Collect { cursor: self.cursor, known_audience, ..collect };
        let (mailbox, keys, parcels) = (MailboxId::of(dossier), Vec::new(), Vec::new());
        Request::Exchange { mailbox, keys, parcels, slip: None, is_urgent: false, collect }
    }

    /// Whether a dossier with this [digest](tideline_sync::Hello::digest) has nothing to post.
    pub fn is_settled(&self, digest: Digest, now_s: u32) -> bool {
        self.settled == Some(digest) && now_s < self.due_at_s
    }

    /// Whether the hub has been told to heed the alarms of all these members.
    pub fn heeds(&self, members: &[Key]) -> bool {
        members.iter().all(|&key| self.asked.members.binary_search(&poster_hint(key)).is_ok())
    }

    /// A request for news, if a dossier with this digest [is settled](Self::is_settled).
    pub fn peek(&self, dossier: OpId, digest: Digest, now_s: u32) -> Option<Request> {
        let collect = Collect {
            posters: self.asked.posters.clone(),
            known_alarm: Some(self.alarm),
            body_bytes: Some(0),
            is_peek: true,
            ..Collect::default()
        };
        self.is_settled(digest, now_s).then(|| self.request(dossier, collect))
    }

    /// Whether the reply to a peek shows that a visit would change nothing.
    pub fn is_quiet(&self, reply: &Reply) -> bool {
        matches!(reply, Reply::Page(page) if page.parcels.is_empty()
            && page.lost_through == self.lost_through
            && !(page.is_restart || page.has_lost || page.has_more))
    }
}
