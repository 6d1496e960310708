//! What a laptop and a hub say to each other on the relay's link, as packets to and from [a key](key)
//! that nobody holds.
//!
//! Each [`Lane`]'s requests are answered in order. Both ways, a long message goes in parts, so that a
//! more pressing one can pass it, neither side keeps a large buffer, and a thin line is not taken for dead.

use std::sync::LazyLock;

use bytes::{BufMut, Bytes};
use iroh::PublicKey;

use crate::Key;

/// The header by which a laptop asks for a desk, and a hub says that it has one. Its value is the [protocol](crate::PROTOCOL).
pub const HEADER: &str = "tideline-desk";
/// The most of a message that one packet holds.
pub const PART_BYTES: usize = 4000;
/// The longest request.
pub const REQUEST_BYTES: usize = 64 << 10;
/// How many of one lane's requests may be unanswered. Together they are no longer than the longest.
pub const LANE_REQUESTS: usize = 32;

/// What a peer sends to someone whom it seeks, or a hub on its behalf. No QUIC packet is as short.
pub const CALL: &[u8] = b"?";
/// What a hub sends in its place if it has told that peer who is there, so that no answer is needed.
pub const HERE: &[u8] = b"+";

/// The beginning of a key, by which a [roll](Lane::Roll) names it.
pub type Hint = u64;

/// The hint that stands for `key`.
pub fn hint(key: &Key) -> Hint {
    Hint::from_be_bytes(std::array::from_fn(|index| key[index]))
}

/// The desk's address. It is the neutral point of the curve, under which no signature is accepted.
pub fn key() -> PublicKey {
    static KEY: LazyLock<PublicKey> = LazyLock::new(|| {
        let neutral = std::array::from_fn(|index| u8::from(index == 0));
        PublicKey::from_bytes(&neutral).expect("it is a point")
    });
    *KEY
}

/// The kinds of request. Each has the line before those that follow it here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// The request is empty, and the reply has the caller's alarms.
    Alarms,
    /// To the mailboxes, on the way to leaving a change of permissions.
    Pressing,
    /// For word of the removals in a mailbox, which waits for no visit.
    Word,
    /// To a mailbox that may hold a removal, for which the caller's peers are waiting.
    Awaited,
    /// The request has the [hints](Hint) of the keys that the caller seeks, in order, or is empty if those
    /// are unchanged. The reply has a bit for each, which is set if they are present and seek the caller too.
    Roll,
    /// To the mailbox of the dossier on screen.
    Screen,
    /// To any other mailbox.
    Rest,
}

impl Lane {
    /// All of them, in order.
    pub const ALL: [Self; 7] = [
        Self::Alarms,
        Self::Pressing,
        Self::Word,
        Self::Awaited,
        Self::Roll,
        Self::Screen,
        Self::Rest,
    ];
}

/// What a laptop sends. It numbers its requests.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ToDesk {
    /// A part of the next request. The hub answers with a pong.
    More(Bytes),
    /// The last part of one.
    Ask(u32, Lane, Bytes),
    /// The reply to this one is no longer wanted.
    Withdraw(u32),
}

/// What a hub sends about the request with some number.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FromDesk {
    /// A part of the reply. An empty one says that the hub is busy with it.
    More(u32, Bytes),
    /// The last part.
    End(u32, Bytes),
    /// Nothing has been stored, and the request is to be made on a connection of its own.
    Refer(u32),
}

fn packet(tag: u8, number: u32, bytes: &[u8]) -> Bytes {
    let mut packet = Vec::with_capacity(5 + bytes.len());
    packet.put_u8(tag);
    packet.put_u32(number);
    packet.put_slice(bytes);
    packet.into()
}

fn fields(packet: &Bytes) -> Option<(u8, u32, Bytes)> {
    let (&[tag, number @ ..], _) = packet.split_first_chunk::<5>()?;
    Some((tag, u32::from_be_bytes(number), packet.slice(5..)))
}

impl ToDesk {
    /// The parts of a request.
    pub fn parts(number: u32, lane: Lane, mut request: Bytes) -> Vec<Self> {
        let mut parts = Vec::new();
        while request.len() > PART_BYTES {
            parts.push(Self::More(request.split_to(PART_BYTES)));
        }
        parts.push(Self::Ask(number, lane, request));
        parts
    }

    /// The packet.
    pub fn encode(&self) -> Bytes {
        match self {
            Self::More(bytes) => packet(0, 0, bytes),
            Self::Withdraw(number) => packet(1, *number, &[]),
            Self::Ask(number, lane, bytes) => packet(2 + *lane as u8, *number, bytes),
        }
    }

    /// Reads what [`ToDesk::encode`] wrote.
    pub fn decode(packet: &Bytes) -> Option<Self> {
        Some(match fields(packet)? {
            (0, _, bytes) => Self::More(bytes),
            (1, number, _) => Self::Withdraw(number),
            (tag, number, bytes) => Self::Ask(number, *Lane::ALL.get(usize::from(tag) - 2)?, bytes),
        })
    }
}

impl FromDesk {
    /// The packet.
    pub fn encode(&self) -> Bytes {
        match self {
            Self::More(number, bytes) => packet(0, *number, bytes),
            Self::End(number, bytes) => packet(1, *number, bytes),
            Self::Refer(number) => packet(2, *number, &[]),
        }
    }

    /// Reads what [`FromDesk::encode`] wrote.
    pub fn decode(packet: &Bytes) -> Option<Self> {
        match fields(packet)? {
            (0, number, bytes) => Some(Self::More(number, bytes)),
            (1, number, bytes) => Some(Self::End(number, bytes)),
            (2, number, _) => Some(Self::Refer(number)),
            _ => None,
        }
    }
}
