//! How fast a connection sends.

use std::sync::Arc;

use iroh::endpoint::ControllerFactory;
use noq_proto::congestion::CubicConfig;

/// A standard catch-up fits in the first flight.
const INITIAL_WINDOW_BYTES: u64 = 256 * 1024;

pub(crate) fn factory() -> Arc<dyn ControllerFactory + Send + Sync> {
    let mut config = CubicConfig::default();
    config.initial_window(INITIAL_WINDOW_BYTES);
    Arc::new(config)
}
