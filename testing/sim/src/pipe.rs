//! One direction of a stream: ordered and lossless, with a delay, a speed and a window.

use std::collections::VecDeque;

use tideline_sync::Millis;

/// A sender is held back once this much is unread.
const WINDOW_BYTES: usize = 256 << 10;
/// What the transport adds to a frame.
const OVERHEAD_BYTES: usize = 64;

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

/// One of the two streams from a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Route {
    Lane,
    Main,
}

/// Both streams from one peer to another. The lane has priority, so it never waits for the other.
#[derive(Debug)]
pub(crate) struct Pipes {
    lane: Pipe,
    main: Pipe,
}

impl Pipes {
    pub fn new(link: Link) -> Self {
        Self { lane: Pipe::new(link), main: Pipe::new(link) }
    }

    pub fn of(&mut self, route: Route) -> &mut Pipe {
        match route {
            Route::Lane => &mut self.lane,
            Route::Main => &mut self.main,
        }
    }

    /// When the next frame can be read, and from which.
    pub fn next(&self) -> Option<(Millis, Route)> {
        let dues = [(self.lane.due(), Route::Lane), (self.main.due(), Route::Main)];
        dues.into_iter().filter_map(|(due, route)| Some((due?, route))).min()
    }
}

#[derive(Debug)]
pub(crate) struct Pipe {
    link: Link,
    frames: VecDeque<(Millis, Vec<u8>)>,
    unread_bytes: usize,
    /// When the last frame will have left, in microseconds.
    free_at: u64,
    /// The reader will not look before then.
    pub deaf_until: Millis,
}

impl Pipe {
    fn new(link: Link) -> Self {
        Self { link, frames: VecDeque::new(), unread_bytes: 0, free_at: 0, deaf_until: 0 }
    }

    pub fn has_room(&self) -> bool {
        self.unread_bytes < WINDOW_BYTES
    }

    pub fn push(&mut self, frame: Vec<u8>, now: Millis) {
        let bytes = frame.len() + OVERHEAD_BYTES;
        self.unread_bytes += bytes;
        self.free_at = self.free_at.max(now * 1000) + bytes as u64 * 1000 / self.link.bytes_per_ms;
        self.frames.push_back((self.free_at / 1000 + self.link.delay, frame));
    }

    /// When the next frame can be read.
    fn due(&self) -> Option<Millis> {
        self.frames.front().map(|(arrival, _)| self.deaf_until.max(*arrival))
    }

    pub fn pop(&mut self) -> Option<Vec<u8>> {
        let (_, frame) = self.frames.pop_front()?;
        self.unread_bytes -= frame.len() + OVERHEAD_BYTES;
        Some(frame)
    }
}
