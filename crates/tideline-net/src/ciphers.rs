//! The algorithms that TLS may use, between peers and with hubs.

use std::sync::Arc;

use rustls::{NamedGroup, crypto::CryptoProvider};

/// The library's algorithms, with only X25519 for agreeing on a key. If P-384 were offered at all, the
/// other side would insist on it, which costs each of them a millisecond.
pub(crate) fn provider() -> Arc<CryptoProvider> {
    let mut provider = Arc::unwrap_or_clone(iroh_relay::tls::default_provider());
    provider.kx_groups.retain(|group| group.name() == NamedGroup::X25519);
    Arc::new(provider)
}
