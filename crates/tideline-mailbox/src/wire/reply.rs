//! What a hub answers. A laptop believes none of it that a member has not signed.

use tideline_core::{
    Key, Malformed,
    codec::{Put, Reader},
};

use super::{Alarm, Cursor, KeyId, Parcel, PosterHint, Serial, Spelling, Wrap};
use crate::limits;

/// The answer to a [`Request`](super::Request).
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    /// The post is durable, and these parcels are waiting.
    Page(Page),
    /// The bodies of the first few parcels that were asked for. One that is gone is empty.
    Bodies(Vec<Vec<u8>>),
    /// Nothing was done.
    Refused(Refusal),
}

/// Why a hub did not do as it was asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// A parcel names a key that the hub does not hold, perhaps because that has expired.
    #[error("it no longer holds the key of a parcel")]
    UnknownKey,
    /// The poster has left too much in this mailbox within the last day.
    #[error("you have left as much there as it takes from one person in a day")]
    OverQuota,
    /// The post is for more recipients than any dossier has.
    #[error("it takes no post for so many recipients")]
    TooWide = 3,
    /// The hub's disk is full, or is failing.
    #[error("its disk is full or failing")]
    NoSpace = 2,
    /// The hub failed to read its mailboxes, or found them damaged. What it listed before may be gone.
    #[error("it cannot read what was left there")]
    Unreadable = 4,
}

/// Some of the parcels that are addressed to the caller, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Page {
    /// Where the next page begins.
    pub cursor: Cursor,
    /// The hub did not know the caller's cursor, so it stored nothing, and this page begins at the beginning.
    pub is_restart: bool,
    /// The post was one that [yields](super::Collect::yields), and it has not been stored.
    pub has_yielded: bool,
    /// Some parcels after the caller's cursor are gone, which the caller's members may have posted.
    pub has_lost: bool,
    /// Some parcels after the caller's cursor are gone, whoever posted them.
    pub has_lost_any: bool,
    /// Some of those may have held work, and no slip in this page speaks for them.
    pub has_unnamed: bool,
    /// Any parcel up to this one may have expired or been pushed out, whoever has read it. None after
    /// it has that the caller's members posted or built on.
    pub lost_through: Serial,
    /// The caller's latest urgent parcel, if that found no room among those that cannot be pushed
    /// out. Otherwise it is 0.
    pub exposed: Serial,
    /// The hub's own time, in Unix seconds, by which its parcels expire.
    pub now_s: u32,
    /// There is a next page already.
    pub has_more: bool,
    /// The caller's alarm in this mailbox, when the page was made.
    pub alarm: Alarm,
    /// How many more bytes the caller may post.
    pub room_bytes: u32,
    /// The hub is nearly full, so what nobody needs should not be posted.
    pub is_crowded: bool,
    /// The posters who were not asked for, each with their first parcel that was passed over.
    pub skipped: Vec<(PosterHint, Serial)>,
    /// The audiences of `keys`, but for the one that the caller knows.
    pub audiences: Vec<Spelling>,
    /// The keys of `slips` and `parcels`.
    pub keys: Vec<ListedKey>,
    /// The slips of the members whose parcels the caller has missed, each with the last of those.
    pub slips: Vec<Listed>,
    /// The parcels.
    pub parcels: Vec<Listed>,
}

/// A parcel key, as one recipient is shown it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListedKey {
    /// Which key it is.
    pub id: KeyId,
    /// Who made it.
    pub poster: Key,
    /// The id of its audience.
    pub audience: [u8; 32],
    /// The caller's own wrap.
    pub wrap: Wrap,
}

/// A parcel in a page.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listed {
    /// Its place in the mailbox.
    pub serial: Serial,
    /// The place of its key among the page's.
    pub key_index: u32,
    /// The parcel, perhaps without its body.
    pub parcel: Parcel,
}

impl Reply {
    /// The frame.
    pub fn encode(&self) -> Vec<u8> {
        let mut frame = Vec::new();
        let out = &mut frame;
        match self {
            Self::Page(page) => {
                out.put_byte(0);
                page.encode(out);
            }
            Self::Bodies(bodies) => {
                out.put_byte(1);
                out.put_list(bodies, |body, out| out.put_bytes(body));
            }
            Self::Refused(refusal) => out.put(&[2, *refusal as u8]),
        }
        frame
    }

    /// Reads what [`Reply::encode`] wrote.
    pub fn decode(frame: &[u8]) -> Result<Self, Malformed> {
        let mut reader = Reader::new(frame);
        let from = &mut reader;
        let body = |from: &mut Reader| from.bytes(limits::BODY_BYTES, "a parcel").map(Vec::from);
        let reply = match from.byte()? {
            0 => Self::Page(Page::decode(from)?),
            1 => Self::Bodies(from.list(limits::PAGE_PARCELS, "a fetch", body)?),
            2 => Self::Refused(match from.byte()? {
                0 => Refusal::UnknownKey,
                1 => Refusal::OverQuota,
                2 => Refusal::NoSpace,
                3 => Refusal::TooWide,
                4 => Refusal::Unreadable,
                _ => return Err(Malformed::Unknown("refusal by a mailbox")),
            }),
            _ => return Err(Malformed::Unknown("reply from a mailbox")),
        };
        reader.finish().map(|()| reply)
    }
}

impl Page {
    fn encode(&self, out: &mut Vec<u8>) {
        self.cursor.encode(out);
        out.put(&[self.is_restart, self.has_lost, self.has_lost_any, self.has_more].map(u8::from));
        out.put(&[self.has_unnamed, self.has_yielded].map(u8::from));
        out.put_number(self.lost_through);
        out.put_number(self.exposed);
        out.put_number(self.now_s);
        out.put(&self.alarm);
        out.put_number(self.room_bytes);
        out.put_byte(self.is_crowded.into());
        out.put_list(&self.skipped, |(hint, serial), out| {
            out.put(hint);
            out.put_number(*serial);
        });
        out.put_list(&self.audiences, Spelling::encode);
        out.put_list(&self.keys, |key, out| {
            out.put([key.id, key.poster.0, key.audience].as_flattened());
            out.put(&key.wrap);
        });
        for list in [&self.slips, &self.parcels] {
            out.put_list(list, |listed, out| {
                out.put_number(listed.serial);
                out.put_number(listed.key_index);
                listed.parcel.encode(out);
            });
        }
    }

    /// Reads the beginning of a reply, with as many parcels as have come whole.
    pub(crate) fn decode_beginning(beginning: &[u8]) -> Option<Self> {
        let from = &mut Reader::new(beginning.strip_prefix(&[0])?);
        let (page, count) = Self::decode_head(from).ok()?;
        Some(Self {
            parcels: (0..count).map_while(|_| Listed::decode(from).ok()).collect(),
            ..page
        })
    }

    fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        let (page, count) = Self::decode_head(from)?;
        let parcels = (0..count).map(|_| Listed::decode(from)).collect::<Result<_, _>>()?;
        Ok(Self { parcels, ..page })
    }

    /// All but the parcels, and how many of those follow.
    fn decode_head(from: &mut Reader) -> Result<(Self, usize), Malformed> {
        let skipped = |from: &mut Reader| Ok::<_, Malformed>((from.array()?, from.number()?));
        let key = |from: &mut Reader| {
            let (id, poster) = (from.array()?, Key::decode(from)?);
            Ok::<_, Malformed>(ListedKey {
                id,
                poster,
                audience: from.array()?,
                wrap: from.array()?,
            })
        };
        let most_keys = limits::PAGE_SLIPS + limits::PAGE_PARCELS;
        let page = Self {
            cursor: Cursor::decode(from)?,
            is_restart: from.flag()?,
            has_lost: from.flag()?,
            has_lost_any: from.flag()?,
            has_more: from.flag()?,
            has_unnamed: from.flag()?,
            has_yielded: from.flag()?,
            lost_through: from.number()?,
            exposed: from.number()?,
            now_s: from.number()?,
            alarm: from.array()?,
            room_bytes: from.number()?,
            is_crowded: from.flag()?,
            skipped: from.list(limits::SKIPPED_POSTERS, "a page", skipped)?,
            audiences: from.list(most_keys, "a page", Spelling::decode)?,
            keys: from.list(most_keys, "a page", key)?,
            slips: from.list(limits::PAGE_SLIPS, "a page", Listed::decode)?,
            parcels: Vec::new(),
        };
        Ok((page, from.count(limits::PAGE_PARCELS, "a page")?))
    }
}

impl Listed {
    fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self {
            serial: from.number()?,
            key_index: from.number()?,
            parcel: Parcel::decode(from)?,
        })
    }
}
