//! Which certificates are believed. A hub's must hold the key in its address, so a hub needs no
//! domain and no authority. A plain relay's must come from a public authority, or from one that the
//! system trusts, which `SSL_CERT_FILE` can name.

use std::{
    collections::BTreeSet,
    io,
    sync::{Arc, OnceLock},
};

use iroh_relay::tls::CaTlsConfig;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, Error, SignatureScheme,
    client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    crypto::{WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature},
    pki_types::{CertificateDer, ServerName, UnixTime, alg_id},
    server::ParsedCertificate,
    sign::public_key_to_spki,
};
use tokio::sync::watch;
use tokio_rustls::TlsConnector;

use super::Hub;
use crate::ciphers;

/// Believes the certificates of some hubs, which may change.
#[derive(Debug)]
struct Verifier {
    /// With none, only authorities are believed.
    hubs: Option<watch::Receiver<BTreeSet<Hub>>>,
    algorithms: WebPkiSupportedAlgorithms,
}

/// The TLS settings that accept whichever hubs `hubs` holds at the time of a handshake.
pub(crate) fn trusting(hubs: watch::Receiver<BTreeSet<Hub>>) -> CaTlsConfig {
    CaTlsConfig::custom_server_cert_verifier(Arc::new(move |provider| {
        let algorithms = provider.signature_verification_algorithms;
        Ok(Arc::new(Verifier { hubs: Some(hubs.clone()), algorithms }))
    }))
}

impl Hub {
    /// The TLS settings that accept this hub and nothing else.
    pub fn tls(&self) -> io::Result<ClientConfig> {
        let (_, only_this) = watch::channel(BTreeSet::from([self.clone()]));
        trusting(only_this).client_config(ciphers::provider())
    }
}

/// Connects to whomever an authority vouches for, as it does for a proxy.
pub(super) fn by_authorities() -> io::Result<TlsConnector> {
    let verifier = CaTlsConfig::custom_server_cert_verifier(Arc::new(|provider| {
        Ok(Arc::new(Verifier {
            hubs: None,
            algorithms: provider.signature_verification_algorithms,
        }))
    }));
    Ok(Arc::new(verifier.client_config(ciphers::provider())?).into())
}

/// The system's store is slow to read, so that waits until a plain relay or a secure proxy is used.
fn authorities() -> Result<&'static dyn ServerCertVerifier, Error> {
    static AUTHORITIES: OnceLock<io::Result<Arc<dyn ServerCertVerifier>>> = OnceLock::new();
    let load = || {
        let system = rustls_native_certs::load_native_certs().certs;
        CaTlsConfig::embedded().with_extra_roots(system).server_cert_verifier(ciphers::provider())
    };
    AUTHORITIES.get_or_init(load).as_deref().map_err(|error| Error::General(error.to_string()))
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        chain: &[CertificateDer],
        name: &ServerName,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let shown = ParsedCertificate::try_from(certificate)?.subject_public_key_info();
        let hubs = self.hubs.as_ref().map(|it| it.borrow().clone()).unwrap_or_default();
        let mut keys = hubs.iter().filter_map(Hub::key);
        if keys.any(|key| public_key_to_spki(&alg_id::ED25519, key) == shown) {
            Ok(ServerCertVerified::assertion())
        } else if self.hubs.is_none() || hubs.iter().any(|hub| hub.key().is_none()) {
            authorities()?.verify_server_cert(certificate, chain, name, ocsp, now)
        } else {
            Err(CertificateError::UnknownIssuer.into())
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls12_signature(message, certificate, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}
