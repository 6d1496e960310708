//! How much the mailboxes have on the hub's outward line.
//!
//! A wide first window saves one caller some round trips. Given to a crowd at once, it offers the line
//! several times what it carries, so that visits break off and begin again, and the relay starves.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use bytes::Bytes;

use crate::limits;

/// The bytes of the replies that their callers have yet to confirm. Clones share the count.
#[derive(Clone, Default)]
pub(super) struct Line(Arc<AtomicUsize>);

impl Line {
    /// What the next caller may be sent before anything is confirmed.
    pub fn first_flight_bytes(&self) -> u32 {
        match self.0.load(Relaxed) < limits::MAILBOX_BUSY_BYTES {
            true => limits::MAILBOX_FIRST_FLIGHT_BYTES,
            false => limits::MAILBOX_BUSY_FIRST_FLIGHT_BYTES,
        }
    }

    /// A reply to send, which is counted until its caller has confirmed all of it, or has gone.
    pub fn carry(&self, reply: Bytes) -> Bytes {
        self.0.fetch_add(reply.len(), Relaxed);
        Bytes::from_owner(Carried { line: self.clone(), reply })
    }
}

struct Carried {
    line: Line,
    reply: Bytes,
}

impl AsRef<[u8]> for Carried {
    fn as_ref(&self) -> &[u8] {
        &self.reply
    }
}

impl Drop for Carried {
    fn drop(&mut self) {
        self.line.0.fetch_sub(self.reply.len(), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_window_is_narrow_for_as_long_as_much_is_unconfirmed() {
        let line = Line::default();
        let unconfirmed_end = line.carry(vec![0; limits::MAILBOX_BUSY_BYTES].into()).slice(100..);
        assert_eq!(line.first_flight_bytes(), limits::MAILBOX_BUSY_FIRST_FLIGHT_BYTES);
        drop(unconfirmed_end);
        assert_eq!(line.first_flight_bytes(), limits::MAILBOX_FIRST_FLIGHT_BYTES);
    }
}
