//! The two halves of a stream. On the wire a frame is a little-endian `u32` length, then its bytes.

use std::sync::Arc;

use bytes::Bytes;
use iroh::endpoint::{RecvStream, SendStream};
use tokio::sync::Notify;

use crate::{
    Account, Charge, Motion, StreamError, limits, quic::Quic, reassembly::OrderedStream,
    unread::Reader,
};

const PREFIX_BYTES: usize = size_of::<u32>();

/// `has_sent` is told of each frame that is sent.
pub(crate) fn framed(
    (send, receive): (SendStream, RecvStream),
    quic: &Quic,
    has_sent: Arc<Notify>,
    reader: Reader,
    account: &Account,
) -> (FrameSender, FrameReceiver) {
    let (stream, charge) = (OrderedStream::new(receive, reader, account), account.charge(0));
    let (prefix, frame) = (Vec::new(), Vec::new());
    let receiver = FrameReceiver {
        stream,
        prefix,
        frame,
        charge,
        arrived_bytes: 0,
        motion: None,
        _open: quic.clone(),
    };
    (FrameSender { stream: send, has_sent, motion: None, _open: quic.clone() }, receiver)
}

/// The sending half of a stream. Dropping it ends the stream, after what was sent has arrived.
#[derive(Debug)]
pub struct FrameSender {
    stream: SendStream,
    has_sent: Arc<Notify>,
    motion: Option<Motion>,
    /// Held so that the connection can be closed for as long as the stream keeps it open.
    _open: Quic,
}

impl FrameSender {
    /// Queues one frame, waiting while the peer's window is full.
    ///
    /// Not cancel-safe: if the future is dropped, part of the frame may have gone, so drop the
    /// sender too.
    pub async fn send(&mut self, frame: impl Into<Bytes>) -> Result<(), StreamError> {
        let mut frame = frame.into();
        let length = u32::try_from(frame.len()).map_err(|_| StreamError::TooLarge {
            length_bytes: frame.len(),
            limit_bytes: u32::MAX as usize,
        })?;
        let mut chunks = vec![Bytes::copy_from_slice(&length.to_le_bytes())];
        if let Some(motion) = &self.motion {
            chunks.extend(motion.take_steps(&mut frame));
        }
        chunks.push(frame);
        self.has_sent.notify_one();
        Ok(self.stream.write_all_chunks(&mut chunks).await?)
    }

    /// From now on, `motion` is told as the peer confirms each part of a long frame.
    pub fn report_to(&mut self, motion: &Motion) {
        self.motion = Some(motion.clone());
    }

    /// Streams of a higher priority send first, and equal ones take turns. The default is 0.
    pub fn set_priority(&self, priority: i32) {
        // This fails only on a stream that has nothing left to send.
        self.stream.set_priority(priority).ok();
    }

    /// Ends the stream at once. What has not yet been sent never is.
    pub fn abort(mut self) {
        // This fails only on a stream that has ended already.
        self.stream.reset(0_u32.into()).ok();
    }

    /// Ends the stream, and waits until the peer's transport holds all of it.
    pub async fn finish(mut self) -> Result<(), StreamError> {
        self.stream.finish().map_err(|_| StreamError::Abandoned)?;
        match self.stream.stopped().await.map_err(iroh::endpoint::WriteError::from)? {
            None => Ok(()),
            Some(_) => Err(StreamError::Abandoned),
        }
    }
}

/// The receiving half of a stream. Dropping it tells the peer to stop sending.
#[derive(Debug)]
pub struct FrameReceiver {
    stream: OrderedStream,
    prefix: Vec<u8>,
    frame: Vec<u8>,
    /// For the frame that is partly read.
    charge: Charge,
    /// How much of that frame has come, in its turn or not.
    arrived_bytes: usize,
    motion: Option<Motion>,
    /// Held for the same reason as by a [`FrameSender`].
    _open: Quic,
}

impl FrameReceiver {
    /// Waits for the next frame, or returns `None` if the peer ended the stream between frames.
    ///
    /// The connection is [charged](crate::Budget) for the frame until it has come.
    /// Cancel-safe: a partial frame is kept for the next call.
    pub async fn receive(&mut self, limit_bytes: usize) -> Result<Option<Vec<u8>>, StreamError> {
        self.receive_reporting(limit_bytes, |_| {}).await
    }

    /// As [`FrameReceiver::receive`], and calls `report` with the length of each part of the frame
    /// that arrives, but the last. What arrives behind a lost packet is reported at once, since the
    /// sender is not silent though the gap may take seconds to fill.
    pub async fn receive_reporting(
        &mut self,
        limit_bytes: usize,
        mut report: impl FnMut(usize),
    ) -> Result<Option<Vec<u8>>, StreamError> {
        let Some(length_bytes) = self.next_length().await? else { return Ok(None) };
        if length_bytes > limit_bytes {
            return Err(StreamError::TooLarge { length_bytes, limit_bytes });
        }
        while self.frame.len() < length_bytes {
            self.read_towards(length_bytes, &mut report).await?;
        }
        self.prefix.clear();
        self.arrived_bytes = 0;
        self.charge.set(0);
        Ok(Some(std::mem::take(&mut self.frame)))
    }

    /// If the next frame is longer than `count_bytes`: that much of its beginning, by which to judge
    /// whether to [receive](FrameReceiver::receive) all of it.
    pub async fn peek_if_longer(
        &mut self,
        count_bytes: usize,
    ) -> Result<Option<&[u8]>, StreamError> {
        if self.next_length().await?.is_none_or(|length_bytes| length_bytes <= count_bytes) {
            return Ok(None);
        }
        while self.frame.len() < count_bytes {
            self.read_towards(count_bytes, |_| {}).await?;
        }
        Ok(Some(&self.frame))
    }

    /// From now on, `motion` is told as each part of a long frame arrives.
    pub fn report_to(&mut self, motion: &Motion) {
        self.motion = Some(motion.clone());
    }

    /// The stream's number within its connection, which is the same at both ends.
    pub fn stream_number(&self) -> u64 {
        self.stream.number()
    }

    /// Reads more of a frame of which `length_bytes` are wanted, and reports each part but the last.
    async fn read_towards(
        &mut self,
        length_bytes: usize,
        mut report: impl FnMut(usize),
    ) -> Result<(), StreamError> {
        if length_bytes > limits::UNCHARGED_FRAME_BYTES {
            self.charge.set(length_bytes);
        }
        self.frame.reserve_exact(length_bytes - self.frame.len());
        let mut report = |count_bytes| {
            if let Some(motion) = &self.motion {
                motion.on_arrival(self.arrived_bytes, count_bytes);
            }
            self.arrived_bytes += count_bytes;
            report(count_bytes);
        };
        let count_bytes =
            read_some(&mut self.stream, &mut self.frame, length_bytes, &mut report).await?;
        if self.frame.len() < length_bytes && !self.stream.was_early() {
            report(count_bytes);
        }
        Ok(())
    }

    async fn next_length(&mut self) -> Result<Option<usize>, StreamError> {
        match fill(&mut self.stream, &mut self.prefix, PREFIX_BYTES).await {
            Err(StreamError::Truncated) if self.prefix.is_empty() => return Ok(None),
            outcome => outcome?,
        }
        Ok(Some(self.prefix.iter().rfold(0, |sum, &byte| sum << 8 | usize::from(byte))))
    }
}

async fn fill(
    stream: &mut OrderedStream,
    buffer: &mut Vec<u8>,
    length_bytes: usize,
) -> Result<(), StreamError> {
    while buffer.len() < length_bytes {
        read_some(stream, buffer, length_bytes, |_| {}).await?;
    }
    Ok(())
}

/// Reads towards a buffer of `length_bytes`, and says how many bytes came.
async fn read_some(
    stream: &mut OrderedStream,
    buffer: &mut Vec<u8>,
    length_bytes: usize,
    report_early: impl FnMut(usize),
) -> Result<usize, StreamError> {
    let chunk = stream.read(length_bytes - buffer.len(), report_early).await?;
    let chunk = chunk.ok_or(StreamError::Truncated)?;
    buffer.extend_from_slice(&chunk);
    Ok(chunk.len())
}
