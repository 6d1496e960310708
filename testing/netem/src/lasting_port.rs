//! Ports that are still free when a process starts again.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr, TcpStream, UdpSocket},
    ops::Range,
};

use rand::seq::SliceRandom;

/// The system hands out none of these by itself. The editor's tests take theirs from below.
const PORTS: Range<u16> = 20_000..32_700;

/// A port on loopback, and the next, which no other test is given while this is held.
///
/// A port that the system chose may go to anyone's socket while its process is down.
#[derive(Debug)]
pub struct LastingPort {
    address: SocketAddr,
    _claim: UdpSocket,
}

impl LastingPort {
    /// Claims two ports by binding the third. They are not bound as a trial, since a child that
    /// another thread is starting could go on holding them.
    pub fn claim() -> io::Result<Self> {
        let claim = |port| {
            let _claim = UdpSocket::bind((Ipv4Addr::LOCALHOST, port + 2)).ok()?;
            let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
            TcpStream::connect(address).is_err().then_some(Self { address, _claim })
        };
        let mut ports = Vec::from_iter(PORTS.step_by(3));
        ports.shuffle(&mut rand::rng());
        ports.into_iter().find_map(claim).ok_or_else(|| io::Error::other("no port is free"))
    }

    /// The first of the two.
    pub fn address(&self) -> SocketAddr {
        self.address
    }
}
