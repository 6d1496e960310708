//! One direction of a connection: two ordered and lossless streams, with a delay, a speed and a window.
//!
//! Frames leave in segments. So the lane overtakes the main stream, connections that share a laptop's
//! line take turns on it, and a receiver sees a long frame arriving.

use std::collections::VecDeque;

use tideline_sync::Millis;

/// A sender is held back once this much is unread.
const WINDOW_BYTES: usize = 256 << 10;
/// What the transport adds to a frame.
const OVERHEAD_BYTES: usize = 64;
/// A segment is as long as the line takes this time to send,
const SEGMENT: Millis = 10;
/// but no shorter than a packet.
const PACKET_BYTES: usize = 1200;

/// The quality of a connection.
#[derive(Clone, Copy, Debug)]
pub struct Link {
    /// Half a round trip.
    pub delay: Millis,
    /// The speed each way.
    pub bytes_per_ms: u64,
}

impl Link {
    /// 80 ms there and back, at 100 Mbit/s.
    pub const OFFICE: Self = Self { delay: 40, bytes_per_ms: 12_500 };
    /// 150 ms, at 8 Mbit/s.
    pub const HOTEL: Self = Self { delay: 75, bytes_per_ms: 1000 };
    /// 600 ms, at 0.5 Mbit/s.
    pub const FIELD: Self = Self { delay: 300, bytes_per_ms: 62 };
}

/// Something that sends one segment at a time: a connection, or one direction of a laptop's line.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Bottleneck {
    bytes_per_ms: u64,
    /// When the last segment will have left, in microseconds.
    free_at: u64,
}

impl Bottleneck {
    pub fn new(bytes_per_ms: u64) -> Self {
        Self { bytes_per_ms, free_at: 0 }
    }

    /// When it can take another segment.
    pub fn due(&self) -> Millis {
        self.free_at / 1000
    }

    /// Says when the segment will have left.
    fn send(&mut self, bytes: usize, now: Millis) -> Millis {
        self.free_at = self.free_at.max(now * 1000) + bytes as u64 * 1000 / self.bytes_per_ms;
        self.due()
    }
}

/// One of the two streams from a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Route {
    Lane,
    Main,
}

/// What a reader finds.
#[derive(Debug)]
pub(crate) enum Arrival {
    /// So many bytes of a frame that goes on.
    Part(usize),
    Frame(Vec<u8>),
}

/// Both streams from one peer to another. The lane has priority.
#[derive(Debug)]
pub(crate) struct Pipes {
    delay: Millis,
    speed: Bottleneck,
    /// How many segments the whole fleet had sent when this last sent one.
    pub last_turn: u64,
    lane: Pipe,
    main: Pipe,
}

impl Pipes {
    pub fn new(link: Link) -> Self {
        let (delay, speed) = (link.delay, Bottleneck::new(link.bytes_per_ms));
        Self { delay, speed, last_turn: 0, lane: Pipe::default(), main: Pipe::default() }
    }

    pub fn of(&mut self, route: Route) -> &mut Pipe {
        match route {
            Route::Lane => &mut self.lane,
            Route::Main => &mut self.main,
        }
    }

    /// When the next arrival can be read, and from which.
    pub fn next_arrival(&self) -> Option<(Millis, Route)> {
        let dues = [(self.lane.due(), Route::Lane), (self.main.due(), Route::Main)];
        dues.into_iter().filter_map(|(due, route)| Some((due?, route))).min()
    }

    /// When the next segment could leave, if there is one.
    pub fn next_departure(&self) -> Option<Millis> {
        (!self.lane.unsent.is_empty() || !self.main.unsent.is_empty()).then(|| self.speed.due())
    }

    /// Sends the next segment, through the `lines` that the connection shares with others.
    pub fn depart<'a>(&'a mut self, lines: [Option<&'a mut Bottleneck>; 2], now: Millis) {
        let path = Vec::from_iter(lines.into_iter().flatten().chain([&mut self.speed]));
        let slowest = path.iter().map(|it| it.bytes_per_ms).min().unwrap_or(0);
        let pipe = if self.lane.unsent.is_empty() { &mut self.main } else { &mut self.lane };
        let Some((left, frame)) = pipe.unsent.pop_front() else { return };
        let bytes = left.min(PACKET_BYTES.max((slowest * SEGMENT) as usize));
        let gone = path.into_iter().map(|it| it.send(bytes, now)).fold(now, Millis::max);
        let arrival = if bytes < left {
            pipe.unsent.push_front((left - bytes, frame));
            Arrival::Part(bytes)
        } else {
            Arrival::Frame(frame)
        };
        pipe.arrivals.push_back((gone + self.delay, arrival));
    }
}

#[derive(Debug, Default)]
pub(crate) struct Pipe {
    /// Each frame that has not wholly left, with how many of its bytes have not.
    unsent: VecDeque<(usize, Vec<u8>)>,
    arrivals: VecDeque<(Millis, Arrival)>,
    unread_bytes: usize,
    /// The reader will not look before then.
    pub deaf_until: Millis,
}

impl Pipe {
    pub fn has_room(&self) -> bool {
        self.unread_bytes < WINDOW_BYTES
    }

    pub fn push(&mut self, frame: Vec<u8>) {
        let bytes = frame.len() + OVERHEAD_BYTES;
        self.unread_bytes += bytes;
        self.unsent.push_back((bytes, frame));
    }

    /// When the next arrival can be read.
    fn due(&self) -> Option<Millis> {
        self.arrivals.front().map(|(at, _)| self.deaf_until.max(*at))
    }

    pub fn pop(&mut self) -> Option<Arrival> {
        let (_, arrival) = self.arrivals.pop_front()?;
        if let Arrival::Frame(frame) = &arrival {
            self.unread_bytes -= frame.len() + OVERHEAD_BYTES;
        }
        Some(arrival)
    }
}
