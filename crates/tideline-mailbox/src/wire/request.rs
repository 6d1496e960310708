//! What a laptop asks of a hub. The transport has proven whose laptop it is.

use tideline_core::{
    Key, Malformed,
    codec::{Put, Reader},
};

use super::{Alarm, MailboxId, Parcel, WrappedKey};
use crate::limits;

/// A parcel's place in its mailbox. The first is 1.
pub type Serial = u32;
/// The beginning of a poster's key.
pub type PosterHint = [u8; 8];

/// The hint that stands for `key`.
pub fn poster_hint(key: Key) -> PosterHint {
    std::array::from_fn(|index| key.0[index])
}

/// How far a laptop has read in a mailbox. The default is the beginning.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cursor {
    /// A random number that the hub gave to a stretch of the mailbox's history. A hub that was
    /// restored from an old disk does not know a later one, and so can say that it has lost parcels.
    pub timeline: [u8; 8],
    /// The last parcel that was read.
    pub serial: Serial,
}

impl Cursor {
    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        out.put(&self.timeline);
        out.put_number(self.serial);
    }

    pub(crate) fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self { timeline: from.array()?, serial: from.number()? })
    }
}

/// Which parcels to list.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Collect {
    /// Only those after this.
    pub cursor: Cursor,
    /// The furthest that the caller has ever been shown. A hub that does not know this too
    /// has lost parcels that they believe to be there.
    pub furthest: Cursor,
    /// Only those from these posters, unless this is empty.
    pub posters: Vec<PosterHint>,
    /// Those of them who are finally removed. The loss of their parcels is no loss of work.
    pub removed: Vec<PosterHint>,
    /// The id of the audience of the members whom the caller knows. The page need not spell it out,
    /// and from now on only those members' posts change the caller's alarm.
    pub known_audience: [u8; 32],
    /// The caller's alarm when they last collected everything, if they want to hear of removals first. Under
    /// another alarm their peers are waiting for the page, so it has few bodies.
    pub known_alarm: Option<Alarm>,
    /// Only those of urgent posts, and none if the known alarm is the latest. The page's cursor then serves only to ask for more of those.
    pub is_urgent_only: bool,
    /// The most bytes of bodies to send with their labels, besides those of urgent posts.
    pub body_bytes: Option<u32>,
    /// Only the first, since the caller just asks whether there are any.
    pub is_peek: bool,
    /// All of them with their bodies, but for those of urgent posts, if that is [not too much](limits::BACKLOG_PARCELS).
    /// Otherwise none, and the page has more.
    pub is_all_or_none: bool,
    /// Whether the post that comes with this is of work which colleagues may be leaving too. It is then not stored
    /// if those `posters` have left half as many bytes after the cursor, or if it is urgent and the alarm has changed.
    pub yields: bool,
    /// The places, in the post that comes with this, of the notices for those whom the caller takes for removed. They
    /// may be members after all, so those parcels raise their alarms and are listed as urgent. They get no shelter.
    pub word_for_outsiders: Vec<u32>,
}

/// Names the place where the two parties to an invitation leave notes. Only they can work it out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SlotId(pub [u8; 32]);

/// A request about one mailbox, or one slot.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// Stores these keys and parcels, all or none, and then lists what is addressed to the caller.
    Exchange {
        /// Where.
        mailbox: MailboxId,
        /// The keys of `parcels` that the hub is not known to hold.
        keys: Vec<WrappedKey>,
        /// What to store.
        parcels: Vec<Parcel>,
        /// What takes the place of the caller's last slip. It has no body, names all the work that the
        /// caller has left here, and outlives that.
        slip: Option<Box<Parcel>>,
        /// Whether that may hold a removal, so that its recipients' [alarms](super::Alarm) must change,
        /// and it must not be pushed out.
        is_urgent: bool,
        /// What to list.
        collect: Collect,
    },
    /// Sends the bodies that a page left out.
    Fetch {
        /// From where.
        mailbox: MailboxId,
        /// Of which parcels.
        serials: Vec<Serial>,
        /// The hashes of those bodies, if the caller is not in their audience. Only someone who is can have told her.
        hashes: Vec<[u8; 32]>,
    },
    /// Leaves a note in a slot, and sends the notes that are there.
    Slot {
        /// Where.
        slot: SlotId,
        /// What takes the place of the caller's last note, unless it is empty.
        note: Vec<u8>,
    },
}

impl Request {
    /// Whether it asks the hub to store anything.
    pub fn is_adding(&self) -> bool {
        match self {
            Self::Exchange { parcels, .. } => !parcels.is_empty(),
            Self::Slot { note, .. } => !note.is_empty(),
            Self::Fetch { .. } => false,
        }
    }

    /// The frame.
    pub fn encode(&self) -> Vec<u8> {
        let mut frame = Vec::new();
        let out = &mut frame;
        match self {
            Self::Exchange { mailbox, keys, parcels, slip, is_urgent, collect } => {
                out.put_byte(0);
                out.put(&mailbox.0);
                out.put_list(keys, WrappedKey::encode);
                out.put_list(parcels, Parcel::encode);
                out.put_option(slip.as_deref(), Parcel::encode);
                out.put_byte((*is_urgent).into());
                collect.cursor.encode(out);
                collect.furthest.encode(out);
                out.put_list(&collect.posters, |hint, out| out.put(hint));
                out.put_list(&collect.removed, |hint, out| out.put(hint));
                out.put(&collect.known_audience);
                out.put_option(collect.known_alarm, |alarm, out| out.put(&alarm));
                out.put_byte(collect.is_urgent_only.into());
                out.put_option(collect.body_bytes, |bytes, out| out.put_number(bytes));
                out.put(&[collect.is_peek, collect.is_all_or_none, collect.yields].map(u8::from));
                out.put_list(&collect.word_for_outsiders, |&place, out| out.put_number(place));
            }
            Self::Slot { slot, note } => {
                out.put_byte(2);
                out.put(&slot.0);
                out.put_bytes(note);
            }
            Self::Fetch { mailbox, serials, hashes } => {
                out.put_byte(1);
                out.put(&mailbox.0);
                out.put_list(serials, |&serial, out| out.put_number(serial));
                out.put_list(hashes, |hash, out| out.put(hash));
            }
        }
        frame
    }

    /// Reads what [`Request::encode`] wrote.
    pub fn decode(frame: &[u8]) -> Result<Self, Malformed> {
        let mut reader = Reader::new(frame);
        let from = &mut reader;
        let request = match from.byte()? {
            0 => Self::Exchange {
                mailbox: MailboxId(from.array()?),
                keys: from.list(limits::POST_PARCELS + 1, "a post", WrappedKey::decode)?,
                parcels: from.list(limits::POST_PARCELS, "a post", Parcel::decode)?,
                slip: from.option(Parcel::decode)?.map(Box::new),
                is_urgent: from.flag()?,
                collect: Collect {
                    cursor: Cursor::decode(from)?,
                    furthest: Cursor::decode(from)?,
                    posters: from.list(limits::RECIPIENTS, "a list of posters", Reader::array)?,
                    removed: from.list(limits::RECIPIENTS, "a list of posters", Reader::array)?,
                    known_audience: from.array()?,
                    known_alarm: from.option(Reader::array)?,
                    is_urgent_only: from.flag()?,
                    body_bytes: from.option(Reader::number)?,
                    is_peek: from.flag()?,
                    is_all_or_none: from.flag()?,
                    yields: from.flag()?,
                    word_for_outsiders: from.list(
                        limits::POST_PARCELS,
                        "a post",
                        Reader::number,
                    )?,
                },
            },
            1 => Self::Fetch {
                mailbox: MailboxId(from.array()?),
                serials: from.list(limits::PAGE_PARCELS, "a fetch", Reader::number)?,
                hashes: from.list(limits::PAGE_PARCELS, "a fetch", Reader::array)?,
            },
            2 => Self::Slot {
                slot: SlotId(from.array()?),
                note: from.bytes(limits::NOTE_BYTES, "a note")?.into(),
            },
            _ => return Err(Malformed::Unknown("request to a mailbox")),
        };
        reader.finish().map(|()| request)
    }
}
