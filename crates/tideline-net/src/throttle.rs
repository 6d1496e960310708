//! Keeping a peer that sends only junk from filling this peer's link.
//!
//! Reading slowly does not do that: a full window is megabytes, which is seconds of a hotel's link.
//! So the window itself is narrowed. The peer can then send only so much in each round trip, which
//! is a fraction of a slow link and no hindrance on a fast one. A window that has been given cannot
//! be taken back, so a caller gets its full one only after a few round trips.

use std::{sync::Arc, time::Duration};

use tokio::{sync::Notify, time::timeout};

use crate::{limits, quic::WeakQuic};

/// Sets a connection's window, for as long as it lasts. `junk` is told whenever the peer sends some.
pub(crate) async fn regulate(quic: WeakQuic, probation: Duration, junk: Arc<Notify>) {
    let set_window = |bytes: u32| quic.upgrade().inspect(|quic| quic.set_receive_window(bytes));
    let regulating = async {
        let mut has_sent_junk = timeout(probation, junk.notified()).await.is_ok();
        for _ in 0..limits::WIDENINGS {
            while has_sent_junk {
                set_window(limits::THROTTLED_WINDOW_BYTES);
                has_sent_junk = timeout(limits::THROTTLED_FOR, junk.notified()).await.is_ok();
            }
            set_window(limits::ADMITTED_WINDOW_BYTES);
            junk.notified().await;
            has_sent_junk = true;
        }
        set_window(limits::THROTTLED_WINDOW_BYTES);
    };
    tokio::select! {
        () = regulating => {}
        () = quic.closed() => {}
    }
}
