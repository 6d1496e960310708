//! The lane: a second stream beside a dossier's main one, so that a revocation or a live edit never
//! waits behind a bulk. Each side opens its own when it first has something for it, and only writes to it.

use std::future::pending;

use tideline_core::{
    OpId,
    codec::{Put, Reader},
};
use tideline_net::{Connection, FrameReceiver, FrameSender};
use tideline_sync::{Message, limits::LANE_FRAME_BYTES};
use tokio::sync::oneshot;

use crate::dossier::delivery::Relay;

/// The first byte of a lane's first frame, which no hello begins with.
const TAG: u8 = 0x81;
/// Above that of any main stream.
const PRIORITY: i32 = 2;

/// A lane's first frame, which says whose lane it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct LaneHeader {
    pub dossier: OpId,
    /// The number of the main stream, on the same connection. The lane of one that has since been
    /// replaced must not be taken for its successor's.
    pub main_stream: u64,
}

impl LaneHeader {
    pub fn decode(frame: &[u8]) -> Option<Self> {
        let from = &mut Reader::new(frame.strip_prefix(&[TAG])?);
        let dossier = OpId::decode(from).ok()?;
        Some(Self { dossier, main_stream: u64::from_le_bytes(from.rest().try_into().ok()?) })
    }

    /// Opens the lane.
    pub async fn open(self, connection: Connection) -> Option<FrameSender> {
        let (mut sender, _) = connection.open_stream().await.ok()?;
        sender.set_priority(PRIORITY);
        let mut frame = vec![TAG];
        frame.put(&self.dossier.0);
        frame.put(&self.main_stream.to_le_bytes());
        sender.send(frame).await.ok()?;
        Some(sender)
    }
}

/// The lane that a peer writes to.
pub(super) enum IncomingLane {
    Awaited(oneshot::Receiver<FrameReceiver>),
    Open(Box<FrameReceiver>),
    /// The main stream has been replaced, so none will come.
    Forgone,
}

impl IncomingLane {
    /// Waits until the peer has opened it. Cancel-safe.
    pub async fn receiver(&mut self) -> &mut FrameReceiver {
        if let Self::Awaited(arrival) = self {
            *self = arrival.await.map(Box::new).map_or(Self::Forgone, Self::Open);
        }
        match self {
            Self::Open(receiver) => receiver,
            Self::Awaited(_) | Self::Forgone => pending().await,
        }
    }

    /// Passes its frames on, and returns only if one of them calls for closing the main stream.
    pub async fn relay(mut self, mut relay: Relay) -> Option<()> {
        let receiver = self.receiver().await;
        while let Ok(Some(frame)) = receiver.receive(LANE_FRAME_BYTES).await {
            relay.pass(Some(frame).filter(|frame| Message::is_for_lane(frame))?).await?;
        }
        // The main stream is ending too, and may still have frames to be read.
        pending().await
    }
}
