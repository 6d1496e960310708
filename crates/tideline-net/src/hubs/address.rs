//! The one string that a peer needs in order to use a hub.

use std::{fmt, net::SocketAddr, str::FromStr};

use iroh::RelayUrl;

use crate::{Key, limits};

const PREFIX: &str = "hub3";
const CHECK_BYTES: usize = 2;

/// A public machine that introduces peers and carries their packets.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Hub(pub(super) Kind);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Kind {
    /// A `tideline hub`, which proves its key. Its sockets all have one port.
    Tideline { key: Key, password: Password, sockets: Vec<SocketAddr> },
    /// Any iroh relay, whose certificate an authority vouches for.
    Relay(RelayUrl),
}

/// The secret in a hub's address. The hub serves only those who show it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Password(pub [u8; 16]);

/// Text that names no hub.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this is neither the whole address of a hub nor the http:// or https:// URL of a relay")]
pub struct BadHub;

impl Password {
    /// Whether a caller has shown this password. Hashes are compared in constant time.
    pub fn matches(&self, shown: &[u8]) -> bool {
        blake3::hash(shown) == blake3::hash(&self.0)
    }

    /// The beginning of the bearer token that a peer sends inside TLS.
    pub fn token(&self) -> String {
        hex::encode(self.0)
    }

    /// The name of a protocol that a peer offers in its first TLS message. It lets the hub drop a
    /// stranger before doing any cryptography. An eavesdropper can repeat it, but not find the token.
    pub fn knock(&self) -> Vec<u8> {
        hex::encode(&blake3::derive_key("tideline 3: knock", &self.0)[..8]).into_bytes()
    }
}

impl fmt::Debug for Password {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("Password")
    }
}

impl Hub {
    /// The address of a `tideline hub`. It needs from one to four sockets, all with the same port.
    pub fn new(key: Key, password: Password, sockets: Vec<SocketAddr>) -> Result<Self, BadHub> {
        let port = sockets.first().ok_or(BadHub)?.port();
        let can_be_dialled = |it: &SocketAddr| it.port() == port && !it.ip().is_unspecified();
        if port == 0 || sockets.len() > limits::HUB_SOCKETS || !sockets.iter().all(can_be_dialled) {
            return Err(BadHub);
        }
        Ok(Self(Kind::Tideline { key, password, sockets }))
    }

    /// The key that the hub proves. A plain relay has none.
    pub fn key(&self) -> Option<Key> {
        match self.0 {
            Kind::Tideline { key, .. } => Some(key),
            Kind::Relay(_) => None,
        }
    }

    /// What its mailboxes ask of a caller. A plain relay has neither.
    pub fn password(&self) -> Option<Password> {
        match self.0 {
            Kind::Tideline { password, .. } => Some(password),
            Kind::Relay(_) => None,
        }
    }

    /// Where its mailboxes can be dialled without the relay: at the port after the hub's own.
    pub fn mailbox_sockets(&self) -> Vec<SocketAddr> {
        let Kind::Tideline { sockets, .. } = &self.0 else { return Vec::new() };
        sockets.iter().filter_map(|it| Some((it.ip(), it.port().checked_add(1)?).into())).collect()
    }

    /// Where the hub is, without its password: what to show in a message or a log.
    pub fn place(&self) -> String {
        match &self.0 {
            Kind::Tideline { sockets, .. } => {
                Vec::from_iter(sockets.iter().map(SocketAddr::to_string)).join(",")
            }
            Kind::Relay(url) => format!("{}{}", url.origin().ascii_serialization(), url.path()),
        }
    }

    fn parse_tideline(text: &str) -> Option<Self> {
        let (digits, place) = text.split_once('@')?;
        let bytes = hex::decode(digits).ok()?;
        let (body, check) = bytes.split_last_chunk::<CHECK_BYTES>()?;
        let (key, password) = body.split_first_chunk()?;
        let sockets = place.split(',').map(|it| it.parse().ok()).collect::<Option<_>>()?;
        let hub = Self::new(*key, Password(password.try_into().ok()?), sockets).ok()?;
        blake3::hash(body).as_bytes().starts_with(check).then_some(hub)
    }

    fn parse_relay(text: &str) -> Option<Self> {
        let url = text.parse::<RelayUrl>().ok()?;
        let is_usable =
            matches!(url.scheme(), "http" | "https") && url.as_str().len() <= Self::TEXT_BYTES;
        is_usable.then_some(Self(Kind::Relay(url)))
    }

    /// The longest that a hub's address can be.
    pub const TEXT_BYTES: usize = 512;
}

impl fmt::Display for Hub {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        if let Kind::Tideline { key, password, .. } = &self.0 {
            let mut bytes = [&key[..], &password.0].concat();
            let check = blake3::hash(&bytes);
            bytes.extend(&check.as_bytes()[..CHECK_BYTES]);
            write!(formatter, "{PREFIX}{}@", hex::encode(bytes))?;
        }
        formatter.write_str(&self.place())
    }
}

impl FromStr for Hub {
    type Err = BadHub;

    fn from_str(text: &str) -> Result<Self, BadHub> {
        let text = text.trim();
        text.strip_prefix(PREFIX)
            .map_or_else(|| Self::parse_relay(text), Self::parse_tideline)
            .ok_or(BadHub)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_reads_back_and_a_mistyped_one_does_not() {
        let sockets = vec!["127.0.0.1:443".parse().unwrap(), "[::1]:443".parse().unwrap()];
        let hub = Hub::new([1; 32], Password([2; 16]), sockets).unwrap();
        let text = hub.to_string();
        assert_eq!(text.parse(), Ok(hub));
        for wrong in [&text.replacen("0202", "0203", 1), &text[..text.len() - 1], "relay:443", ""] {
            assert_eq!(wrong.parse::<Hub>(), Err(BadHub), "{wrong}");
        }
    }

    #[test]
    fn a_relays_password_is_not_shown() {
        let relay: Hub = "https://ann:secret@relay.example:8443/?token=secret".parse().unwrap();
        assert_eq!(relay.place(), "https://relay.example:8443/");
    }
}
