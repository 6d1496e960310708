//! What a laptop and a locker say to each other, on one stream of a connection of their own: the hub's password, an
//! [`Opening`], and then any number of [`Request`]s, which are answered in order.

use std::ops::Range;

use tideline_core::{
    Digest, Key, Malformed, OpId,
    codec::{Put, Reader},
};

use crate::{
    limits::{self, LOCKER_FILES, LOCKER_PAGE, RECIPIENTS},
    wire::{KeyId, PosterHint, Wrap},
};

/// The first byte of an [`Opening`], with which no request to a mailbox begins.
pub const OPENING: u8 = 0x40;

/// Names a dossier's locker. It does not give away the dossier's id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LockerId(pub [u8; 32]);

impl LockerId {
    /// The locker of a dossier, which is the same at every hub.
    pub fn of(dossier: OpId) -> Self {
        Self(blake3::derive_key("tideline 3: the id of a locker", &dossier.0))
    }

    /// What a hub pushes, in the form of an alarm, to someone of whom a file is wanted.
    pub fn reminder(&self) -> [u8; 16] {
        std::array::from_fn(|index| self.0[index])
    }
}

/// Names an exhibit at a hub. Only someone who has the edit that attached it can work it out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Tag(pub [u8; 16]);

impl Tag {
    /// That of an exhibit in a dossier.
    pub fn of(dossier: OpId, exhibit: Digest) -> Self {
        let hash = blake3::keyed_hash(&exhibit.0, &dossier.0);
        Self(std::array::from_fn(|index| hash.as_bytes()[index]))
    }
}

/// A hub's own number for a drawer.
pub type DrawerNumber = u32;

/// The caller's word on who belongs to the dossier. It is durable before it is answered with [`Reply::Opened`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Opening {
    /// Where.
    pub locker: LockerId,
    /// Who does.
    pub members: Vec<PosterHint>,
    /// Who has ceased to. They are refused every drawer at which the caller has a permit.
    pub outsiders: Vec<PosterHint>,
    /// Whether the caller can have forgotten no removal, so that her own earlier refusal of a member is lifted.
    pub is_sure: bool,
}

/// A drawer, as someone with a permit is shown it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Drawer {
    /// Which.
    pub number: DrawerNumber,
    /// Whose.
    pub poster: Key,
    /// Names its key, and commits to it.
    pub id: KeyId,
    /// Its sealed label.
    pub label: Vec<u8>,
    /// Its key, for the caller.
    pub wrap: Wrap,
}

/// A drawer that is the caller's own, or for which she can give a permit that is lacking.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tending {
    /// Which.
    pub drawer: Drawer,
    /// The places among her members of those who have no good permit.
    pub unpermitted: Vec<u32>,
    /// The place of one of them who is refused it, and on whose word.
    pub shut_out: Option<(u32, Key)>,
}

/// One file in one drawer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Upload {
    /// The drawer.
    pub drawer: DrawerNumber,
    /// The file.
    pub tag: Tag,
}

/// Some segments of an upload.
pub type Run = (Upload, Range<u32>);

/// A file for which room is asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Offer {
    /// Which.
    pub tag: Tag,
    /// How many segments it has.
    pub segments: u32,
    /// The most that they take.
    pub bytes: u64,
}

/// How many of a file's first segments are durable, or why there is no room for it.
pub type Held = Result<u32, Refusal>;

/// A request about the locker that was opened.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// Makes a drawer of the caller's, unless it is there, and gives it these permits. It is answered with [`Reply::Made`].
    Make {
        /// The id of its key.
        id: KeyId,
        /// Its sealed label.
        label: Vec<u8>,
        /// For whom.
        permits: Vec<(Key, Wrap)>,
    },
    /// Adds permits to a drawer, for newcomers.
    Permit(DrawerNumber, Vec<(Key, Wrap)>),
    /// Keeps room in a drawer for some files, once all that was stored before is durable. See [`Reply::Held`].
    Offer(DrawerNumber, Vec<Offer>),
    /// Adds the next segment to an upload. It is not answered.
    Store(Upload, u32, Vec<u8>),
    /// Lists the caller's uploads that come after this one. See [`Reply::Inventory`].
    Inventory(Option<Upload>),
    /// Deletes some of the caller's uploads.
    Withdraw(Vec<Upload>),
    /// Hashes some segments of the caller's own upload under this key. See [`Reply::Proof`].
    Prove(Run, [u8; 32]),
    /// Lists the whole uploads of some files. See [`Reply::Found`].
    Find(Vec<Tag>),
    /// Sends these runs, with a [`Reply::Segment`] for each segment.
    Get(Vec<Run>),
    /// Tells each of these people that this file is wanted, whenever they are next linked to the hub.
    Want(Vec<(Key, Tag)>),
    /// Lists what members want of the caller, and forgets it. See [`Reply::Wanted`].
    TakeWants,
}

/// A locker's answer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    /// The opening is durable.
    Opened(Vec<Tending>),
    /// So is what was asked.
    Done,
    /// So is this drawer.
    Made(DrawerNumber),
    /// One for each file that was offered.
    Held(Vec<Held>),
    /// In order, each with whether it is whole. More follow if the page is full.
    Inventory(Vec<(Upload, bool)>),
    /// The keyed BLAKE3 hash of the sealed segments, one after another.
    Proof([u8; 32]),
    /// What there is of the files that were sought.
    Found {
        /// How many of the first of them this speaks for.
        through: u32,
        /// The drawers of `uploads`.
        drawers: Vec<Drawer>,
        /// Those that the caller may fetch.
        uploads: Vec<Upload>,
        /// On whose word she is refused any others.
        refuser: Option<Key>,
    },
    /// A sealed segment. It is empty if it is not there, or not for the caller.
    Segment(Vec<u8>),
    /// The files that are wanted. More follow if the page is full.
    Wanted(Vec<Tag>),
    /// Nothing was done.
    Refused(Refusal),
}

/// Why a locker did not do as it was asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// The hub has no room.
    #[error("it is full")]
    Full,
    /// The caller, or her network, has left her share.
    #[error("it has no room for more from you")]
    OverQuota,
    /// The drawer has gone, or is not the caller's to change.
    #[error("it no longer holds the key of your files")]
    NoDrawer,
    /// The hub's disk has failed.
    #[error("its disk is failing")]
    Failing,
}

impl Refusal {
    fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        let all = [Self::Full, Self::OverQuota, Self::NoDrawer, Self::Failing];
        all.get(usize::from(from.byte()?)).copied().ok_or(Malformed::Unknown("refusal"))
    }
}

impl Opening {
    /// The frame.
    pub fn encode(&self) -> Vec<u8> {
        let mut out = vec![OPENING];
        out.put(&self.locker.0);
        out.put_list(&self.members, |hint, out| out.put(hint));
        out.put_list(&self.outsiders, |hint, out| out.put(hint));
        out.put_byte(self.is_sure.into());
        out
    }

    /// Reads what [`Opening::encode`] wrote.
    pub fn decode(frame: &[u8]) -> Result<Self, Malformed> {
        let mut from =
            Reader::new(frame.strip_prefix(&[OPENING]).ok_or(Malformed::Unknown("opening"))?);
        let opening = Self {
            locker: LockerId(from.array()?),
            members: from.list(RECIPIENTS, "an opening", Reader::array)?,
            outsiders: from.list(limits::REFUSED, "an opening", Reader::array)?,
            is_sure: from.flag()?,
        };
        from.finish().map(|()| opening)
    }
}

impl Upload {
    fn encode(&self, out: &mut Vec<u8>) {
        out.put_number(self.drawer);
        out.put(&self.tag.0);
    }

    fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self { drawer: from.number()?, tag: decode_tag(from)? })
    }
}

impl Drawer {
    fn encode(&self, out: &mut Vec<u8>) {
        out.put_number(self.number);
        out.put(&self.poster.0);
        out.put(&self.id);
        out.put_bytes(&self.label);
        out.put(&self.wrap);
    }

    fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self {
            number: from.number()?,
            poster: Key::decode(from)?,
            id: from.array()?,
            label: decode_label(from)?,
            wrap: from.array()?,
        })
    }
}

fn decode_tag(from: &mut Reader) -> Result<Tag, Malformed> {
    from.array().map(Tag)
}

fn decode_label(from: &mut Reader) -> Result<Vec<u8>, Malformed> {
    from.bytes(limits::LABEL_BYTES, "a label").map(Vec::from)
}

fn decode_segment(from: &mut Reader) -> Result<Vec<u8>, Malformed> {
    from.bytes(limits::SEALED_SEGMENT_BYTES, "a segment").map(Vec::from)
}

fn encode_run((upload, segments): &Run, out: &mut Vec<u8>) {
    upload.encode(out);
    out.put_number(segments.start);
    out.put_number(segments.end);
}

fn decode_run(from: &mut Reader) -> Result<Run, Malformed> {
    Ok((Upload::decode(from)?, from.number()?..from.number()?))
}

fn encode_permits(permits: &[(Key, Wrap)], out: &mut Vec<u8>) {
    out.put_list(permits, |(key, wrap), out| [&key.0[..], wrap].iter().for_each(|it| out.put(it)));
}

fn decode_permits(from: &mut Reader) -> Result<Vec<(Key, Wrap)>, Malformed> {
    from.list(RECIPIENTS, "permits", |from| Ok((Key::decode(from)?, from.array()?)))
}

impl Request {
    /// The frame.
    pub fn encode(&self) -> Vec<u8> {
        let mut frame = Vec::new();
        let out = &mut frame;
        match self {
            Self::Make { id, label, permits } => {
                out.put_byte(0);
                out.put(id);
                out.put_bytes(label);
                encode_permits(permits, out);
            }
            Self::Permit(drawer, permits) => {
                out.put_byte(1);
                out.put_number(*drawer);
                encode_permits(permits, out);
            }
            Self::Offer(drawer, offers) => {
                out.put_byte(2);
                out.put_number(*drawer);
                out.put_list(offers, |offer, out| {
                    out.put(&offer.tag.0);
                    out.put_number(offer.segments);
                    out.put(&offer.bytes.to_le_bytes());
                });
            }
            Self::Store(upload, segment, sealed) => {
                out.put_byte(3);
                upload.encode(out);
                out.put_number(*segment);
                out.put_bytes(sealed);
            }
            Self::Inventory(after) => {
                out.put_byte(4);
                out.put_option(after.as_ref(), Upload::encode);
            }
            Self::Withdraw(uploads) => {
                out.put_byte(5);
                out.put_list(uploads, Upload::encode);
            }
            Self::Prove(run, challenge) => {
                out.put_byte(6);
                encode_run(run, out);
                out.put(challenge);
            }
            Self::Find(tags) => {
                out.put_byte(7);
                out.put_list(tags, |tag, out| out.put(&tag.0));
            }
            Self::Get(runs) => {
                out.put_byte(8);
                out.put_list(runs, encode_run);
            }
            Self::Want(wants) => {
                out.put_byte(9);
                out.put_list(wants, |(key, tag), out| {
                    [&key.0[..], &tag.0].iter().for_each(|it| out.put(it))
                });
            }
            Self::TakeWants => out.put_byte(10),
        }
        frame
    }

    /// Reads what [`Request::encode`] wrote.
    pub fn decode(frame: &[u8]) -> Result<Self, Malformed> {
        let mut reader = Reader::new(frame);
        let from = &mut reader;
        let offer = |from: &mut Reader| {
            let (tag, segments) = (decode_tag(from)?, from.number()?);
            Ok::<_, Malformed>(Offer { tag, segments, bytes: u64::from_le_bytes(from.array()?) })
        };
        let want = |from: &mut Reader| Ok::<_, Malformed>((Key::decode(from)?, decode_tag(from)?));
        let request = match from.byte()? {
            0 => Self::Make {
                id: from.array()?,
                label: decode_label(from)?,
                permits: decode_permits(from)?,
            },
            1 => Self::Permit(from.number()?, decode_permits(from)?),
            2 => Self::Offer(from.number()?, from.list(LOCKER_FILES, "an offer", offer)?),
            3 => Self::Store(Upload::decode(from)?, from.number()?, decode_segment(from)?),
            4 => Self::Inventory(from.option(Upload::decode)?),
            5 => Self::Withdraw(from.list(LOCKER_FILES, "a withdrawal", Upload::decode)?),
            6 => Self::Prove(decode_run(from)?, from.array()?),
            7 => Self::Find(from.list(LOCKER_FILES, "a search", decode_tag)?),
            8 => Self::Get(from.list(LOCKER_FILES, "a fetch", decode_run)?),
            9 => Self::Want(from.list(LOCKER_FILES, "a wish", want)?),
            10 => Self::TakeWants,
            _ => return Err(Malformed::Unknown("request to a locker")),
        };
        reader.finish().map(|()| request)
    }
}

impl Reply {
    /// The frame.
    pub fn encode(&self) -> Vec<u8> {
        let mut frame = Vec::new();
        let out = &mut frame;
        match self {
            Self::Opened(drawers) => {
                out.put_byte(0);
                out.put_list(drawers, |Tending { drawer, unpermitted, shut_out }, out| {
                    drawer.encode(out);
                    out.put_list(unpermitted, |&place, out| out.put_number(place));
                    out.put_option(*shut_out, |(place, refuser), out| {
                        out.put_number(place);
                        out.put(&refuser.0);
                    });
                });
            }
            Self::Done => out.put_byte(1),
            Self::Made(drawer) => {
                out.put_byte(2);
                out.put_number(*drawer);
            }
            Self::Held(files) => {
                out.put_byte(3);
                out.put_list(files, |held, out| {
                    out.put_byte(held.is_ok().into());
                    match *held {
                        Ok(segments) => out.put_number(segments),
                        Err(refusal) => out.put_byte(refusal as u8),
                    }
                });
            }
            Self::Inventory(uploads) => {
                out.put_byte(4);
                out.put_list(uploads, |&(upload, is_whole), out| {
                    upload.encode(out);
                    out.put_byte(is_whole.into());
                });
            }
            Self::Proof(hash) => {
                out.put_byte(5);
                out.put(hash);
            }
            Self::Found { through, drawers, uploads, refuser } => {
                out.put_byte(6);
                out.put_number(*through);
                out.put_list(drawers, Drawer::encode);
                out.put_list(uploads, Upload::encode);
                out.put_option(*refuser, |key, out| out.put(&key.0));
            }
            Self::Segment(sealed) => {
                out.put_byte(7);
                out.put_bytes(sealed);
            }
            Self::Wanted(tags) => {
                out.put_byte(8);
                out.put_list(tags, |tag, out| out.put(&tag.0));
            }
            Self::Refused(refusal) => out.put(&[9, *refusal as u8]),
        }
        frame
    }

    /// Reads what [`Reply::encode`] wrote.
    pub fn decode(frame: &[u8]) -> Result<Self, Malformed> {
        let mut reader = Reader::new(frame);
        let (from, shown) = (&mut reader, LOCKER_FILES * limits::UPLOADS_SHOWN);
        let tending = |from: &mut Reader| {
            Ok::<_, Malformed>(Tending {
                drawer: Drawer::decode(from)?,
                unpermitted: from.list(RECIPIENTS, "newcomers", Reader::number)?,
                shut_out: from
                    .option(|from| Ok::<_, Malformed>((from.number()?, Key::decode(from)?)))?,
            })
        };
        let held = |from: &mut Reader| match from.flag()? {
            true => from.number().map(Ok),
            false => Refusal::decode(from).map(Err),
        };
        let entry = |from: &mut Reader| Ok::<_, Malformed>((Upload::decode(from)?, from.flag()?));
        let reply = match from.byte()? {
            0 => Self::Opened(from.list(LOCKER_FILES, "drawers", tending)?),
            1 => Self::Done,
            2 => Self::Made(from.number()?),
            3 => Self::Held(from.list(LOCKER_FILES, "an offer", held)?),
            4 => Self::Inventory(from.list(LOCKER_PAGE, "an inventory", entry)?),
            5 => Self::Proof(from.array()?),
            6 => Self::Found {
                through: from.number()?,
                drawers: from.list(shown, "drawers", Drawer::decode)?,
                uploads: from.list(shown, "uploads", Upload::decode)?,
                refuser: from.option(Key::decode)?,
            },
            7 => Self::Segment(decode_segment(from)?),
            8 => Self::Wanted(from.list(LOCKER_PAGE, "wishes", decode_tag)?),
            9 => Self::Refused(Refusal::decode(from)?),
            _ => return Err(Malformed::Unknown("reply from a locker")),
        };
        reader.finish().map(|()| reply)
    }
}
