//! The thread that reads public sockets. It does nothing else, so that its timestamps are true.

use std::{
    io::{self, IoSliceMut},
    net::SocketAddr,
    sync::mpsc::SyncSender,
    time::{Duration, Instant},
};

use bytes::Bytes;
use mio::{Events, Poll, Token};
use noq_udp::RecvMeta;

use crate::{Host, host::PublicSocket, network::SharedWorld};

/// Every other token is the index of a host.
pub(crate) const STOP: Token = Token(usize::MAX);
/// The most that the kernel hands over in one read, when it joins datagrams together.
const BATCH_BYTES: usize = 64 * 1024;

/// Datagrams that came together from one socket. All but the last are `stride_bytes` long.
#[derive(Debug)]
pub(crate) struct Arrival {
    pub(crate) at: Instant,
    pub(crate) source: SocketAddr,
    pub(crate) to: Host,
    pub(crate) contents: Bytes,
    pub(crate) stride_bytes: usize,
}

/// Reads until woken with [`STOP`]. Busy sockets take turns, so a flood starves no other host.
pub(crate) fn run(
    mut poll: Poll,
    world: &SharedWorld,
    arrivals: &SyncSender<Arrival>,
) -> io::Result<()> {
    let mut events = Events::with_capacity(1024);
    let mut buffer = vec![0; BATCH_BYTES];
    let mut readable = Vec::new();
    loop {
        match poll.poll(&mut events, (!readable.is_empty()).then_some(Duration::ZERO)) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
            outcome => outcome?,
        }
        for token in events.iter().map(|event| event.token()) {
            if token == STOP {
                return Ok(());
            } else if !readable.contains(&token) {
                readable.push(token);
            }
        }
        for token in std::mem::take(&mut readable) {
            let arrival = read(&world.read().stations[token.0].public, &mut buffer);
            match arrival {
                Ok(arrival) => arrivals.send(arrival).map_err(io::Error::other)?,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => continue,
                Err(error) => return Err(error),
            }
            readable.push(token);
        }
    }
}

fn read(public: &PublicSocket, buffer: &mut [u8]) -> io::Result<Arrival> {
    let mut metas = [RecvMeta::default()];
    public.offload.recv((&public.socket).into(), &mut [IoSliceMut::new(buffer)], &mut metas)?;
    let [meta] = metas;
    Ok(Arrival {
        at: Instant::now(),
        source: meta.addr,
        to: public.host,
        contents: Bytes::copy_from_slice(&buffer[..meta.len]),
        stride_bytes: meta.stride.max(1),
    })
}
