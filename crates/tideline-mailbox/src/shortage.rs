//! Going back for a parcel that was declined for want of space, as soon as room is made.
//!
//! A report would have colleagues leave it again, but they may be away, and the hub still holds it.

use tideline_core::{
    Malformed,
    codec::{Put, Reader},
    graph::Name,
};
use tideline_sync::{Disk, Replica};

use crate::wire::Serial;

/// Some parcels for which the disk had no space.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Shortage {
    /// The first of them.
    pub serial: Serial,
    /// An operation that the latest would have brought.
    pub awaited: Name,
    /// What was free when that was declined.
    free_bytes: u32,
}

impl Shortage {
    /// Adds to an `earlier` shortage the parcel with this `serial`, which would have brought `awaited`.
    pub fn after<D: Disk>(
        earlier: Option<Self>,
        serial: Serial,
        awaited: Name,
        replica: &Replica<D>,
    ) -> Self {
        let serial = earlier.map_or(serial, |it| it.serial.min(serial));
        Self { serial, awaited, free_bytes: free_bytes(replica) }
    }

    /// Whether room has been made, or the work has been stored after all.
    pub fn is_over<D: Disk>(&self, replica: &Replica<D>) -> bool {
        free_bytes(replica) > self.free_bytes
            || replica.dossier().graph().locate(&self.awaited).is_some()
    }

    pub fn encode(self, out: &mut Vec<u8>) {
        out.put_number(self.serial);
        self.awaited.encode(out);
        out.put_number(self.free_bytes);
    }

    pub fn decode(from: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self {
            serial: from.number()?,
            awaited: Name::decode(from)?,
            free_bytes: from.number()?,
        })
    }
}

/// Work is declined only on a disk that has far less free than this can count.
fn free_bytes<D: Disk>(replica: &Replica<D>) -> u32 {
    replica.disk().free_bytes().and_then(|it| it.try_into().ok()).unwrap_or(u32::MAX)
}
