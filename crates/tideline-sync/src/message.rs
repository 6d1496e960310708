//! What peers say to each other about one dossier. `docs/PROTOCOL.md` tells the story.

use tideline_core::{
    Digest, Key, Malformed, OpId,
    codec::{Put, Reader},
    graph::Name,
};

use crate::{Abilities, Bare, Millis, Notice, compression, limits};

/// The first byte of a frame.
pub(crate) mod tag {
    pub const HELLO: u8 = 0;
    pub const TIPS: u8 = 1;
    pub const PROBE: u8 = 2;
    pub const HOLDS: u8 = 3;
    pub const GOT: u8 = 4;
    pub const PULL: u8 = 5;
    pub const PACK: u8 = 6;
    pub const DECLINED: u8 = 7;
    pub const NOTICES: u8 = 8;
    pub const FLUSHED: u8 = 9;
    pub const STORED: u8 = 10;
    pub const DIGEST: u8 = 11;
    pub const PRESENCE: u8 = 12;
    pub const REQUEST_TO_SEND: u8 = 13;
    pub const CLEAR_TO_SEND: u8 = 14;
    pub const PING: u8 = 15;
    pub const PONG: u8 = 16;
    pub const COMPRESSED_NOTICES: u8 = 17;
    pub const HAVE_YOU_HEARD: u8 = 18;
    pub const HEARD: u8 = 19;
    pub const NOTICES_WITH_BARE: u8 = 20;
    pub const COMPRESSED_WITH_BARE: u8 = 21;
    pub const GOT_TIPS: u8 = 48;
    pub const FOUND: u8 = 49;
    pub const PLACE: u8 = 64;
}

/// The first frame each way.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hello {
    /// Which dossier this stream is about.
    pub dossier: OpId,
    /// The digest of all the sender's tips. Only members are told.
    pub digest: Option<Digest>,
    /// The sender has the dossier closed, and will leave it so if the digests are equal.
    pub dormant: bool,
    /// The chain of grants that seats the sender, starting from the create.
    pub credentials: Vec<Notice>,
}

/// Begins an epoch: the sender forgets what it believed the receiver to hold, and asks again.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tips {
    /// A higher epoch than the receiver's is answered with the receiver's own tips.
    pub epoch: u32,
    /// Something went wrong, so presume nothing.
    pub careful: bool,
    /// Send all that the sender lacks.
    pub pull: bool,
    /// The sender is receiving a bulk from someone else, so ask before sending one.
    pub busy: bool,
    /// The end of each branch that is not summarised, also to be answered as a [`Message::Probe`].
    /// Only members are told. Unless `careful`, most are [abridged](Name::abridged).
    pub names: Option<Query>,
    /// A salt, and then the [pin](Name::pin) of each of those names that is abridged, if any is.
    pub pins: Box<[u8]>,
    /// If these tips answer the receiver's: a bit for each of those names that is a tip of the
    /// sender's too, and is therefore left out of `names`.
    pub same: Vec<u8>,
    /// Unless these tips answer the receiver's: a few earlier permission operations. A receiver who lacks
    /// the tip of such a log would otherwise send notices of all of it ahead of any pack.
    pub earlier: Box<[Name]>,
    /// The ends of the other branches.
    pub summary: TipSummary,
    /// The sponsors whose allowance is used up, so that their excluded work would be declined.
    pub no_room_for: Box<[Key]>,
    /// Some tips that the sender's disk has lost. They are wanted even if they are set aside.
    pub lost: Box<[Name]>,
    /// The tips of the work that the sender has set aside and would still take more of.
    pub set_aside: Box<[Name]>,
    /// What the sender can do beyond the protocol.
    pub abilities: Abilities,
}

/// The tips of logs that are crowded, or have nothing essential. Each list deals its tips out by the
/// first byte of their ids, modulo its own length, and has the digest of each share.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TipSummary {
    /// The tips of the essentials in those logs.
    pub essential: Vec<Digest>,
    /// Their tips that are not essential.
    pub excluded: Vec<Digest>,
}

/// Ends one direction of an epoch's catch-up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct End {
    /// Which epoch.
    pub epoch: u32,
    /// Only members are told.
    pub status: Option<Status>,
}

/// What a peer holds at the end of a catch-up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Status {
    /// The digest of its essentials.
    pub digest: Digest,
    /// Whether it could send all that it has.
    pub copy: CopyState,
    /// Whether it has gained operations from elsewhere since its tips, so that digests may differ.
    pub has_other_news: bool,
}

/// How sound a peer's copy is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyState {
    /// Nothing is amiss.
    Complete = 0,
    /// Its first copy is still arriving, or it is restored and sends nothing until it has listened.
    Incomplete = 1,
    /// Some of its operations follow a damaged block or a lost removal, and cannot be sent.
    Damaged = 2,
}

/// Asks which of some operations the receiver holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Query {
    /// Repeated in the answer.
    pub number: u32,
    /// The operations, all held by the sender.
    pub names: Vec<Name>,
}

/// Why a pack was not accepted for now. It stays with its sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Decline {
    /// This author's work has used its daily quota at the receiver.
    #[error("the work of {author:.8} is coming faster than its daily quota")]
    Quota {
        /// Whose work it is.
        author: Key,
        /// How long it will be until the pack fits.
        wait_s: u32,
    },
    /// The receiver cannot store anything.
    #[error("the receiver's disk is full or failing")]
    Disk,
    /// The receiver's disk is nearly full, and this author's work would take more than it left free.
    #[error("the receiver's disk is too full for more of the work of {0:.8}")]
    Space(Key),
    /// This author cannot edit, and as much of their excluded work is kept as ever will be.
    #[error("no more of the excluded work of {0:.8} can be kept")]
    Allowance(Key),
}

/// Where the sender is in the spanning tree along which edits are pushed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    /// The lowest key that it has a way to.
    pub root: Key,
    /// How many links away that is.
    pub hops: u8,
    /// What the receiver is to it.
    pub tie: Tie,
    /// How many members on that way are behind with their work, itself included.
    pub laggards: u8,
    /// Whether it is behind, and would have the receiver's edits seldom, since nobody waits for it to pass them on.
    pub rests: bool,
}

impl Place {
    /// That of a root which keeps up.
    pub fn of_root(root: Key) -> Self {
        Self { root, hops: 0, tie: Tie::None, laggards: 0, rests: false }
    }
}

/// What one member is to another in the spanning tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tie {
    /// A partner that only makes offers.
    None = 0,
    /// Its way to the root.
    Parent = 1,
    /// One that has taken it for a parent.
    Child = 2,
}

/// One frame.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Message {
    /// See [`Hello`].
    Hello(Hello),
    /// See [`Tips`].
    Tips(Tips),
    /// Looks for the root of a fork.
    Probe(Query),
    /// Answers the query with this number, a bit for each name.
    Holds(u32, Vec<u8>),
    /// The sender now holds these.
    Got(Vec<Name>),
    /// The same for tips that the receiver named in the query with this number, a bit for each.
    GotTips(u32, Vec<u8>),
    /// The digest of the operations that the sender has taken some of the receiver's tips for: those
    /// with a bit, in the query with this number. It shows whether an abridged name has misled it.
    Found(u32, Vec<u8>, Digest),
    /// Asks for these, with their past.
    Pull(Vec<Name>),
    /// Operations.
    Pack {
        /// The sender's epoch.
        epoch: u32,
        /// If this is excluded work that nobody is obliged to take: whose.
        spare: Option<Key>,
        /// The encoded pack.
        bytes: Vec<u8>,
    },
    /// A pack was not accepted.
    Declined {
        /// The epoch that the pack was of.
        epoch: u32,
        /// As in the pack.
        spare: Option<Key>,
        /// Why.
        why: Decline,
    },
    /// Permission operations, ahead of their content.
    Notices(Vec<Notice>),
    /// The same, and those of them that may be only on their author's disk, which wait at the receiver
    /// for what they link.
    NoticesWithBare(Vec<Notice>, Vec<Bare>),
    /// Asks which of these permission operations the receiver holds, if only as notices.
    HaveYouHeard(Vec<OpId>),
    /// Answers with those that the sender holds, each with its past.
    Heard(Vec<OpId>),
    /// The sender has sent all that it will for the tips of this epoch.
    Flushed(End),
    /// Everything before the receiver's `Flushed` of this epoch is durable and decided.
    Stored(End),
    /// The digest of the sender's essentials.
    Digest(Digest),
    /// Where the sender's cursor is, in whatever form editors like.
    Presence(Vec<u8>),
    /// The sender has a bulk that includes this operation, or else has none any more.
    RequestToSend(Option<Name>),
    /// The receiver may send its bulk.
    ClearToSend,
    /// Measures how fast the line is, in one direction or the other.
    Ping {
        /// How many bytes pad this message.
        padding: usize,
        /// How many are to pad the answer.
        answer: usize,
    },
    /// Answers a ping, with this many bytes of padding.
    Pong(usize),
    /// See [`Place`].
    Place(Place),
}

impl Message {
    /// The epoch of a pack that was sent on a guess, before the receiver's tips were known.
    pub const EARLY: u32 = u32::MAX;

    /// The frame.
    pub fn encode(&self) -> Vec<u8> {
        let mut frame = Vec::new();
        let out = &mut frame;
        match self {
            Self::Hello(hello) => {
                out.put_byte(tag::HELLO);
                out.put(&hello.dossier.0);
                out.put_option(hello.digest, |digest, out| out.put(&digest.0));
                out.put_byte(hello.dormant.into());
                out.put_list(&hello.credentials, Notice::encode);
            }
            Self::Tips(tips) => {
                out.put(&[tag::TIPS, tips.careful.into(), tips.pull.into(), tips.busy.into()]);
                out.put_number(tips.epoch);
                out.put_option(tips.names.as_ref(), Query::encode);
                out.put_bytes(&tips.same);
                for digests in [&tips.summary.essential, &tips.summary.excluded] {
                    out.put_list(digests, |digest, out| out.put(&digest.0));
                }
                out.put_list(&tips.no_room_for, |key, out| out.put(&key.0));
                out.put_list(&tips.lost, Name::encode);
                out.put_list(&tips.set_aside, Name::encode);
                out.put_list(&tips.earlier, Name::encode);
                out.put_number(tips.abilities.0);
                out.put_bytes(&tips.pins);
            }
            Self::Probe(query) => query.encode(tagged(tag::PROBE, out)),
            Self::Holds(number, bits) => {
                tagged(tag::HOLDS, out).put_number(*number);
                out.put_bytes(bits);
            }
            Self::Got(names) => tagged(tag::GOT, out).put_list(names, Name::encode),
            Self::GotTips(number, bits) => {
                tagged(tag::GOT_TIPS, out).put_number(*number);
                out.put_bytes(bits);
            }
            Self::Found(number, bits, digest) => {
                tagged(tag::FOUND, out).put_number(*number);
                out.put_bytes(bits);
                out.put(&digest.0);
            }
            Self::Pull(names) => Name::encode_all(names, tagged(tag::PULL, out)),
            Self::Pack { epoch, spare, bytes } => {
                tagged(tag::PACK, out).put_number(*epoch);
                out.put_option(*spare, |key, out| out.put(&key.0));
                compression::put_pack(bytes, out);
            }
            Self::Declined { epoch, spare, why } => {
                tagged(tag::DECLINED, out).put_number(*epoch);
                out.put_option(*spare, |key, out| out.put(&key.0));
                why.encode(out);
            }
            Self::Notices(notices) => put_notices(notices, out),
            Self::NoticesWithBare(notices, bare) => put_with_bare(notices, bare, out),
            Self::HaveYouHeard(ids) => {
                tagged(tag::HAVE_YOU_HEARD, out).put_list(ids, |id, out| out.put(&id.0));
            }
            Self::Heard(ids) => tagged(tag::HEARD, out).put_list(ids, |id, out| out.put(&id.0)),
            Self::Flushed(end) => end.encode(tagged(tag::FLUSHED, out)),
            Self::Stored(end) => end.encode(tagged(tag::STORED, out)),
            Self::Digest(digest) => tagged(tag::DIGEST, out).put(&digest.0),
            Self::Presence(bytes) => tagged(tag::PRESENCE, out).put_bytes(bytes),
            Self::RequestToSend(mark) => {
                tagged(tag::REQUEST_TO_SEND, out).put_option(mark.as_ref(), Name::encode);
            }
            Self::ClearToSend => out.put_byte(tag::CLEAR_TO_SEND),
            Self::Ping { padding, answer } => {
                tagged(tag::PING, out).put_count(*answer);
                out.put_bytes(&vec![0; *padding]);
            }
            Self::Pong(padding) => tagged(tag::PONG, out).put_bytes(&vec![0; *padding]),
            Self::Place(Place { root, hops, tie, laggards, rests }) => {
                tagged(tag::PLACE, out).put(&root.0);
                out.put(&[*hops, *tie as u8, *laggards, (*rests).into()]);
            }
        }
        frame
    }

    /// Whether a peer that has found the digests equal may leave its dossier closed despite this
    /// frame: the tips that followed the hello before its answer could arrive, or a cursor.
    pub fn can_be_ignored_while_dormant(frame: &[u8]) -> bool {
        matches!(frame.first(), Some(&(tag::TIPS | tag::PRESENCE)))
            && matches!(
                Self::decode(frame),
                Ok(Self::Tips(Tips { epoch: 0, .. }) | Self::Presence(_))
            )
    }

    /// Whether a frame says that its sender has nothing more for a catch-up.
    pub fn ends_catch_up(frame: &[u8]) -> bool {
        match frame.first() {
            Some(&tag::HELLO) => {
                Hello::decode_head(&mut Reader::new(frame)).is_ok_and(|it| it.dormant)
            }
            first => first == Some(&tag::FLUSHED),
        }
    }

    /// Whether it only says what its sender holds or wants, or times the line.
    pub(crate) fn only_asks(&self) -> bool {
        use Message::*;
        let tells_holdings = matches!(self, Hello(_) | Tips(_) | Got(_) | GotTips(..) | Digest(_));
        let answers =
            matches!(self, Holds(..) | Found(..) | Heard(_) | Stored(_) | Declined { .. });
        let asks = matches!(self, Probe(_) | Pull(_) | ClearToSend | Place(_));
        tells_holdings || answers || asks || matches!(self, Ping { .. } | Pong(_))
    }

    /// Whether a frame says that it is [`Message::Tips`].
    pub fn is_tips(frame: &[u8]) -> bool {
        frame.first() == Some(&tag::TIPS)
    }

    /// Whether a frame is of a kind that may come by a lane.
    pub fn is_for_lane(frame: &[u8]) -> bool {
        match frame.first() {
            Some(&(tag::GOT | tag::GOT_TIPS | tag::PULL | tag::PACK | tag::CLEAR_TO_SEND)) => {
                frame.len() <= limits::LIVE_FRAME_BYTES
            }
            Some(
                &(tag::NOTICES
                | tag::COMPRESSED_NOTICES
                | tag::HAVE_YOU_HEARD
                | tag::HEARD
                | tag::NOTICES_WITH_BARE
                | tag::COMPRESSED_WITH_BARE),
            ) => true,
            _ => false,
        }
    }

    /// The notices that it tells, if it is a frame of those.
    pub fn notices(&self) -> &[Notice] {
        match self {
            Self::Notices(notices) | Self::NoticesWithBare(notices, _) => notices,
            _ => &[],
        }
    }

    /// The bare operations that go with those.
    pub fn bare(&self) -> &[Bare] {
        if let Self::NoticesWithBare(_, bare) = self { bare } else { &[] }
    }

    /// Every encoded pack in it, bare or not.
    pub fn packs(&self) -> impl Iterator<Item = &[u8]> {
        let whole = if let Self::Pack { bytes, .. } = self { Some(bytes) } else { None };
        let bare = self.bare().iter().filter(|it| !it.is_envelope());
        whole.into_iter().chain(bare.map(|it| &it.pack)).map(Vec::as_slice)
    }

    /// Whether it is short, and means the same if it overtakes what was said before it.
    pub(crate) fn may_overtake(&self) -> bool {
        match self {
            Self::Got(names) | Self::Pull(names) => names.len() <= limits::NAMES_A_MESSAGE,
            other => matches!(other, Self::GotTips(..) | Self::ClearToSend | Self::Heard(_)),
        }
    }

    /// Reads a frame. A stranger's must go to [`Hello::decode`] instead, which never decompresses.
    pub fn decode(frame: &[u8]) -> Result<Self, Malformed> {
        let mut reader = Reader::new(frame);
        let from = &mut reader;
        let message = match from.byte()? {
            tag::HELLO => return Hello::decode(frame).map(Self::Hello),
            tag::TIPS => Self::Tips(Tips {
                careful: from.flag()?,
                pull: from.flag()?,
                busy: from.flag()?,
                epoch: from.number()?,
                names: from.option(Query::decode)?,
                same: bits(from)?,
                summary: TipSummary { essential: digests(from)?, excluded: digests(from)? },
                no_room_for: from
                    .list(limits::DECLINED_SPONSORS, "a list of sponsors", Key::decode)?
                    .into(),
                lost: from.list(limits::LOST_TIPS, "a list of lost tips", Name::decode)?.into(),
                set_aside: from
                    .list(limits::SET_ASIDE_TIPS, "a list of tips", Name::decode)?
                    .into(),
                earlier: from.list(limits::EARLIER_NAMES, "a list of names", Name::decode)?.into(),
                abilities: Abilities(from.number()?),
                pins: from.bytes(limits::PINS_BYTES, "a list of pins")?.into(),
            }),
            tag::PROBE => Self::Probe(Query::decode(from)?),
            tag::HOLDS => Self::Holds(from.number()?, bits(from)?),
            tag::GOT => Self::Got(names(from)?),
            tag::GOT_TIPS => Self::GotTips(from.number()?, bits(from)?),
            tag::FOUND => Self::Found(from.number()?, bits(from)?, Digest::decode(from)?),
            tag::PULL => Self::Pull(Name::decode_all(from, limits::NAMES)?),
            tag::PACK => Self::Pack {
                epoch: from.number()?,
                spare: from.option(Key::decode)?,
                bytes: compression::read_pack(from)?,
            },
            tag::DECLINED => Self::Declined {
                epoch: from.number()?,
                spare: from.option(Key::decode)?,
                why: Decline::decode(from)?,
            },
            tag::NOTICES | tag::NOTICES_WITH_BARE if frame.len() > limits::LANE_FRAME_BYTES => {
                return Err(Malformed::TooLarge("a list of notices"));
            }
            tag @ (tag::NOTICES | tag::COMPRESSED_NOTICES) => {
                Self::Notices(tagged_notices(tag, from)?)
            }
            tag::NOTICES_WITH_BARE => {
                let bare = from.list(limits::BARE_A_FRAME, "bare operations", Bare::decode)?;
                Self::NoticesWithBare(tagged_notices(from.byte()?, from)?, bare)
            }
            tag::COMPRESSED_WITH_BARE => decompressed(from, |from| {
                let bare = from.list(limits::BARE_A_FRAME, "bare operations", Bare::decode)?;
                Ok(Self::NoticesWithBare(notices(from)?, bare))
            })?,
            tag::HAVE_YOU_HEARD => Self::HaveYouHeard(asked_notices(from)?),
            tag::HEARD => Self::Heard(asked_notices(from)?),
            tag::FLUSHED => Self::Flushed(End::decode(from)?),
            tag::STORED => Self::Stored(End::decode(from)?),
            tag::DIGEST => Self::Digest(Digest::decode(from)?),
            tag::PRESENCE => {
                Self::Presence(from.bytes(limits::PRESENCE_BYTES, "a message of presence")?.into())
            }
            tag::REQUEST_TO_SEND => Self::RequestToSend(from.option(Name::decode)?),
            tag::CLEAR_TO_SEND => Self::ClearToSend,
            tag::PING => Self::Ping {
                answer: from.count(limits::PONG_BYTES, "a pong")?,
                padding: from.bytes(limits::PONG_BYTES, "a ping")?.len(),
            },
            tag::PONG => Self::Pong(from.bytes(limits::PONG_BYTES, "a pong")?.len()),
            tag::PLACE => Self::Place(Place {
                root: Key::decode(from)?,
                hops: from.byte()?,
                tie: *[Tie::None, Tie::Parent, Tie::Child]
                    .get(usize::from(from.byte()?))
                    .ok_or(Malformed::Unknown("tie"))?,
                laggards: from.byte()?,
                rests: from.flag()?,
            }),
            _ => return Err(Malformed::Unknown("kind of message")),
        };
        reader.finish()?;
        Ok(message)
    }
}

impl Hello {
    /// Reads the first frame of a stream.
    pub fn decode(frame: &[u8]) -> Result<Self, Malformed> {
        if frame.len() > limits::LONG_HELLO_BYTES {
            return Err(Malformed::TooLarge("a hello"));
        }
        let mut from = Reader::new(frame);
        let mut hello = Self::decode_head(&mut from)?;
        hello.credentials = from.list(usize::MAX, "a chain of grants", Notice::decode)?;
        from.finish()?;
        Ok(hello)
    }

    /// Reads the beginning of a long first frame, with as many of its credentials as are whole.
    pub fn decode_beginning(bytes: &[u8]) -> Result<Self, Malformed> {
        let from = &mut Reader::new(bytes);
        let mut hello = Self::decode_head(from)?;
        for _ in 0..from.number()? {
            match Notice::decode(from) {
                Err(Malformed::Truncated) => break,
                notice => hello.credentials.push(notice?),
            }
        }
        Ok(hello)
    }

    fn decode_head(from: &mut Reader) -> Result<Self, Malformed> {
        if from.byte()? != tag::HELLO {
            return Err(Malformed::Invalid("a stream must begin with a hello"));
        }
        Ok(Self {
            dossier: OpId::decode(from)?,
            digest: from.option(Digest::decode)?,
            dormant: from.flag()?,
            credentials: Vec::new(),
        })
    }
}

impl TipSummary {
    /// Whether every tip was named.
    pub fn is_empty(&self) -> bool {
        self.essential.is_empty() && self.excluded.is_empty()
    }
}

impl End {
    fn encode(self, out: &mut Vec<u8>) {
        out.put_number(self.epoch);
        out.put_option(self.status, |status, out| {
            out.put(&status.digest.0);
            out.put(&[status.copy as u8, status.has_other_news.into()]);
        });
    }

    fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        const STATES: [CopyState; 3] =
            [CopyState::Complete, CopyState::Incomplete, CopyState::Damaged];
        let status = |from: &mut Reader| {
            Ok::<_, Malformed>(Status {
                digest: Digest::decode(from)?,
                copy: *STATES
                    .get(usize::from(from.byte()?))
                    .ok_or(Malformed::Unknown("state of a copy"))?,
                has_other_news: from.flag()?,
            })
        };
        Ok(Self { epoch: from.number()?, status: from.option(status)? })
    }
}

impl Query {
    fn encode(&self, out: &mut Vec<u8>) {
        out.put_number(self.number);
        Name::encode_all(&self.names, out);
    }

    fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self { number: from.number()?, names: Name::decode_all(from, limits::NAMES)? })
    }
}

impl Decline {
    /// How long the sender waits before it tries again.
    pub(crate) fn retry_after(self) -> Millis {
        match self {
            Self::Disk => limits::RETRY_SOON,
            Self::Space(_) | Self::Allowance(_) => limits::RETRY_LATER,
            Self::Quota { wait_s, .. } => {
                (Millis::from(wait_s) * 1000).clamp(limits::RETRY_SOON, limits::RETRY_LATEST)
            }
        }
    }

    /// Whose work was declined, if other people's would still be taken.
    pub fn author(self) -> Option<Key> {
        match self {
            Self::Quota { author, .. } | Self::Space(author) | Self::Allowance(author) => {
                Some(author)
            }
            Self::Disk => None,
        }
    }

    fn encode(self, out: &mut Vec<u8>) {
        match self {
            Self::Quota { author, wait_s } => {
                tagged(0, out).put(&author.0);
                out.put_number(wait_s);
            }
            Self::Disk => out.put_byte(1),
            Self::Space(author) => tagged(2, out).put(&author.0),
            Self::Allowance(author) => tagged(3, out).put(&author.0),
        }
    }

    fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        match from.byte()? {
            0 => Ok(Self::Quota { author: Key::decode(from)?, wait_s: from.number()? }),
            1 => Ok(Self::Disk),
            2 => Key::decode(from).map(Self::Space),
            3 => Key::decode(from).map(Self::Allowance),
            _ => Err(Malformed::Unknown("reason for declining")),
        }
    }
}

fn put_notices(notices: &[Notice], out: &mut Vec<u8>) {
    let mut list = Vec::new();
    list.put_list(notices, Notice::encode);
    match compression::compress_notices(&list) {
        Some(compressed) => tagged(tag::COMPRESSED_NOTICES, out).put_bytes(&compressed),
        None => tagged(tag::NOTICES, out).put(&list),
    }
}

/// Reads what follows the tag that [`put_notices`] wrote.
fn tagged_notices(tag: u8, from: &mut Reader) -> Result<Vec<Notice>, Malformed> {
    match tag {
        tag::NOTICES => notices(from),
        tag::COMPRESSED_NOTICES => decompressed(from, notices),
        _ => Err(Malformed::Unknown("kind of list of notices")),
    }
}

/// A bare pack repeats its notices, so a frame that is sent in haste is compressed whole.
fn put_with_bare(notices: &[Notice], bare: &[Bare], out: &mut Vec<u8>) {
    let compress = || {
        let mut both = Vec::new();
        both.put_list(bare, Bare::encode);
        both.put_list(notices, Notice::encode);
        compression::compress_in_haste(&both)
    };
    if let Some(both) = bare.iter().any(|it| !it.is_signed()).then(compress).flatten() {
        tagged(tag::COMPRESSED_WITH_BARE, out).put_bytes(&both);
    } else {
        tagged(tag::NOTICES_WITH_BARE, out).put_list(bare, Bare::encode);
        put_notices(notices, out);
    }
}

/// What `read` makes of some compressed bytes, all of which it must read.
fn decompressed<T>(
    from: &mut Reader,
    read: impl FnOnce(&mut Reader) -> Result<T, Malformed>,
) -> Result<T, Malformed> {
    let compressed = from.bytes(limits::LANE_FRAME_BYTES, "a list of notices")?;
    let bytes = compression::decompress_notices(compressed)?;
    let mut from = Reader::new(&bytes);
    let value = read(&mut from)?;
    from.finish().map(|()| value)
}

fn notices(from: &mut Reader) -> Result<Vec<Notice>, Malformed> {
    from.list(limits::NOTICES, "a list of notices", Notice::decode)
}

fn asked_notices(from: &mut Reader) -> Result<Vec<OpId>, Malformed> {
    from.list(limits::ASKED_NOTICES, "a question about notices", OpId::decode)
}

fn bits(from: &mut Reader) -> Result<Vec<u8>, Malformed> {
    Ok(from.bytes(limits::NAMES / 8, "an answer")?.into())
}

fn digests(from: &mut Reader) -> Result<Vec<Digest>, Malformed> {
    from.list(limits::SUMMARY_DIGESTS, "a summary of tips", Digest::decode)
}

fn tagged(tag: u8, out: &mut Vec<u8>) -> &mut Vec<u8> {
    out.put_byte(tag);
    out
}

fn names(from: &mut Reader) -> Result<Vec<Name>, Malformed> {
    from.list(limits::NAMES, "a list of names", Name::decode)
}
