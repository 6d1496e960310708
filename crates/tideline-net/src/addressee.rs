//! Dials that only a certain endpoint answers, or only by a certain route.
//!
//! iroh sends each dial to everywhere that its key has lately been, and takes the first answer. It
//! cannot be told to forget an address. So a neighbour at the peer's private address, or the nearer of
//! two copies of a home, may always win. A caller can therefore set [`Terms`], as further protocols in
//! its first packet, and an endpoint that does not meet them keeps silent.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};

use iroh::endpoint::Incoming;

use crate::{Ignores, Key, connection::socket_address, hubs};

const AT: &str = "tideline/at/";
const FOR: &[u8] = b"tideline/for/";
const THROUGH_HUB: &[u8] = b"tideline/through-hub";
/// Stands for wherever the holder of the key is. No endpoint is at it otherwise, so one that does not
/// understand the other terms keeps silent too.
const WHEREVER: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0));

type Salt = [u8; 8];

/// Who is to answer a call.
#[derive(Clone, Copy)]
pub(crate) struct Terms<'a> {
    /// An endpoint at one of these addresses, if there are any.
    pub at: &'a [SocketAddr],
    /// The holder of this key.
    pub holder: Option<Key>,
    /// Only if the call has come through a hub.
    pub is_through_hub: bool,
}

impl Terms<'_> {
    /// The names of protocols that stand for them.
    pub fn encode(self) -> Vec<Vec<u8>> {
        let at = if self.at.is_empty() && self.holder.is_some() { &[WHEREVER] } else { self.at };
        let mut protocols = Vec::from_iter(at.iter().map(|it| format!("{AT}{it}").into_bytes()));
        protocols.extend(self.holder.map(|key| hint(&key, &rand::random())));
        protocols.extend(self.is_through_hub.then(|| THROUGH_HUB.into()));
        protocols
    }
}

/// Anyone on the path can read a first packet. So this is salted, and tells only two bytes' worth of the key.
fn hint(key: &Key, salt: &Salt) -> Vec<u8> {
    let digest = blake3::derive_key("tideline 8: whom a call is for", &[&key[..], salt].concat());
    [FOR, salt, &digest[..2]].concat()
}

fn named_address(protocol: &[u8]) -> Option<SocketAddr> {
    str::from_utf8(protocol).ok()?.strip_prefix(AT)?.parse().ok()
}

/// Where an endpoint knows itself to be.
pub(crate) struct Addressee {
    pub quic: iroh::Endpoint,
    pub listen: SocketAddr,
    pub advertise: Option<SocketAddr>,
    pub ignores: Ignores,
}

impl Addressee {
    /// Whether this endpoint meets all the terms of a call, and is not ignoring its source.
    pub fn is_meant_by(&self, call: &Incoming) -> bool {
        if socket_address(&call.remote_addr().into()).is_some_and(|it| (self.ignores)(it)) {
            return false;
        }
        let protocols = call.decrypt().and_then(|packet| packet.alpns()).into_iter().flatten();
        let protocols = Vec::from_iter(protocols.map_while(Result::ok));
        let mut named = protocols.iter().filter_map(|it| named_address(it)).peekable();
        let is_here = named.peek().is_none() || named.any(|it| it == WHEREVER || self.is_at(it));
        let is_holder = protocols.iter().find(|it| it.starts_with(FOR)).is_none_or(|shown| {
            let salt = shown[FOR.len()..].first_chunk();
            salt.is_some_and(|salt| *shown == hint(self.quic.id().as_bytes(), salt))
        });
        let is_by_its_route = protocols.iter().all(|it| it != THROUGH_HUB)
            || hubs::hub_and_peer(&call.remote_addr().into()).is_some();
        is_here && is_holder && is_by_its_route
    }

    fn is_at(&self, address: SocketAddr) -> bool {
        let is_local = self.listen.ip().is_unspecified() && address.ip().is_loopback();
        [Some(self.listen), self.advertise].contains(&Some(address))
            || (is_local && address.port() == self.listen.port())
            || self.quic.addr().ip_addrs().any(|&own| own == address)
    }
}
