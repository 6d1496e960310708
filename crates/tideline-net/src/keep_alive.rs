//! Pinging all idle connections in one wake-up. QUIC would wake for each, and still does if this is late.

use std::convert::Infallible;

use crate::{beat, limits, quic::WeakQuic};

/// Pings a connection that was dialled from here, at each of its beats before which it carried no frame.
pub(crate) async fn ping(quic: &WeakQuic) -> Infallible {
    let mut frames = None;
    while quic.upgrade().is_some_and(|it| !it.is_incoming()) {
        beat(limits::KEEP_ALIVE_BEATS).await;
        let Some(quic) = quic.upgrade() else { break };
        let stats = quic.stats();
        let now = Some(stats.frame_rx.stream + stats.frame_tx.stream);
        if std::mem::replace(&mut frames, now) == now {
            quic.send_probe();
        }
    }
    std::future::pending().await
}
