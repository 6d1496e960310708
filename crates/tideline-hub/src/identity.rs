//! A hub's key, password and certificate, which all follow from its seed.

use std::sync::Arc;

use iroh_base::SecretKey;
use rcgen::{CertificateParams, DistinguishedName, KeyPair};
use rustls::{ServerConfig, pki_types::PrivatePkcs8KeyDer, server::NoServerSessionStorage};
use tideline_net::{Cause, Key, Password};

/// What precedes the seed of an Ed25519 key in PKCS #8, by RFC 8410.
const PKCS8_HEADER: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

pub(crate) struct Identity {
    /// The seed of the hub's own key. That is not the key of a peer in the same home.
    pub secret: [u8; 32],
    pub password: Password,
}

impl Identity {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let password = blake3::derive_key("tideline 3: a hub's password", seed);
        Self {
            secret: blake3::derive_key("tideline 3: a hub's key", seed),
            password: Password(std::array::from_fn(|index| password[index])),
        }
    }

    pub fn key(&self) -> Key {
        *SecretKey::from_bytes(&self.secret).public().as_bytes()
    }

    /// TLS 1.3, with a certificate that says nothing but the hub's key.
    pub fn tls(&self) -> Result<ServerConfig, Cause> {
        let secret = PrivatePkcs8KeyDer::from([PKCS8_HEADER, &self.secret].concat());
        let mut fields = CertificateParams::default();
        fields.distinguished_name = DistinguishedName::new();
        let certificate = fields.self_signed(&KeyPair::try_from(&secret)?)?;
        let mut tls = ServerConfig::builder_with_provider(iroh_relay::tls::default_provider())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_no_client_auth()
            .with_single_cert(vec![certificate.into()], secret.into())?;
        // Peers never resume a session.
        tls.session_storage = Arc::new(NoServerSessionStorage {});
        tls.send_tls13_tickets = 0;
        Ok(tls)
    }
}
