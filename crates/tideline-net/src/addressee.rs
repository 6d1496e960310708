//! Dials that only the endpoint at a certain address answers.
//!
//! iroh sends each dial to everywhere that its key has lately been, and takes the first answer. It
//! cannot be told to forget an address. So if two copies of a home are running, the nearer may always
//! win. A caller can therefore name the addresses that it means, as further protocols in its first
//! packet, and an endpoint that is at none of them keeps silent.

use std::net::SocketAddr;

use iroh::endpoint::Incoming;

const PREFIX: &str = "tideline/at/";

/// The names of protocols that stand for these addresses.
pub(crate) fn encode(addresses: &[SocketAddr]) -> Vec<Vec<u8>> {
    addresses.iter().map(|address| format!("{PREFIX}{address}").into_bytes()).collect()
}

fn decode(protocol: &[u8]) -> Option<SocketAddr> {
    str::from_utf8(protocol).ok()?.strip_prefix(PREFIX)?.parse().ok()
}

/// Where an endpoint knows itself to be.
pub(crate) struct Addressee {
    pub quic: iroh::Endpoint,
    pub listen: SocketAddr,
    pub advertise: Option<SocketAddr>,
}

impl Addressee {
    /// Whether a call names no address, or one of this endpoint's.
    pub fn is_meant_by(&self, call: &Incoming) -> bool {
        let protocols = call.decrypt().and_then(|packet| packet.alpns()).into_iter().flatten();
        let mut named = protocols.map_while(Result::ok).filter_map(|it| decode(&it)).peekable();
        named.peek().is_none() || named.any(|address| self.is_at(address))
    }

    fn is_at(&self, address: SocketAddr) -> bool {
        let is_local = self.listen.ip().is_unspecified() && address.ip().is_loopback();
        [Some(self.listen), self.advertise].contains(&Some(address))
            || (is_local && address.port() == self.listen.port())
            || self.quic.addr().ip_addrs().any(|&own| own == address)
    }
}
