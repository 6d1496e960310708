//! News that makes it worth dialling again.

use std::{fmt::Display, sync::Arc};

use futures_util::future::OptionFuture;
use n0_watcher::Watcher;
use netwatch::{
    interfaces::{Interface, State},
    netmon::Monitor,
};
use netwatcher::WatchHandle;
use tokio::{
    sync::{
        Notify,
        broadcast::{self, error::RecvError},
        watch,
    },
    time::sleep,
};

use crate::{Key, interfaces::Addresses, limits, waking};

/// Something that changes who can be reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    /// This machine has joined or left a network, or has woken. Its connections are probably dead,
    /// and earlier failures mean nothing now.
    Network,
    /// This machine has gained an address and kept its way out, as when IPv6 follows IPv4 on one network.
    /// Its connections still work, and what failed before may work too.
    NewAddress,
    /// This machine has lost an address and kept its way out, as when a container stops. Only the
    /// connections that are [stranded](crate::Endpoint::is_stranded) are dead.
    LostAddress,
    /// The [state](crate::HubState) of some hub has changed.
    Hubs,
    /// A peer that is sought at a hub has come there, or has come again.
    Arrived(Key),
    /// The hub with this key says that word of a removal has been left there. The bytes say for which mailbox.
    Alarm(Key, [u8; 16]),
}

/// What a hub puts before the bytes of a [`Change::Alarm`]. Together they are shorter than any QUIC packet.
pub const ALARM_PREFIX: &[u8] = b"#";

impl Change {
    /// Waits for a [`Change::Network`] or a [`Change::NewAddress`], passing over the rest. Cancel-safe.
    pub(crate) async fn next_network(changes: &mut broadcast::Receiver<Self>) -> Self {
        loop {
            match changes.recv().await {
                Ok(change @ (Self::Network | Self::NewAddress)) => return change,
                Ok(_) | Err(RecvError::Lagged(_)) => {}
                Err(RecvError::Closed) => std::future::pending().await,
            }
        }
    }
}

/// Notes the machine's addresses and routes. The future that is returned keeps `addresses` true,
/// and calls `on_change` whenever they change from then on, or the machine wakes from sleep. After a pause that is too short to be
/// sure of, it calls `on_pause`.
pub(crate) async fn watch_network<F: Fn(Change), P: Fn()>(
    addresses: watch::Sender<Addresses>,
    on_change: F,
    on_pause: P,
) -> impl Future<Output = ()> + use<F, P> {
    let alarm = Alarm::set().await;
    // Reading the interfaces takes a millisecond or more, and the monitor has just done that.
    let first = match &alarm.routes {
        Some(monitor) => monitor.interface_state().get(),
        None => State::new().await,
    };
    addresses.send_replace(Addresses::of(&first));
    async move {
        tokio::join!(
            watch_interfaces(alarm, first, &addresses, &on_change),
            watch_clock(&addresses, &on_change, on_pause)
        );
    }
}

/// Rings when the system says that its network may have changed.
///
/// It has two sources. One reports addresses at once, and knows nothing of routes. The other reports
/// both, but only after a quarter of a second of calm, which is a fourth of a whole catch-up.
struct Alarm {
    rings: Arc<Notify>,
    _addresses: Option<WatchHandle>,
    routes: Option<Monitor>,
}

impl Alarm {
    async fn set() -> Self {
        let warn =
            |error: &dyn Display| tracing::warn!(%error, "a new network may be noticed late");
        let rings = Arc::new(Notify::new());
        let bell = rings.clone();
        // Its first call is no news, and reading the interfaces again would take a millisecond or more.
        let addresses = netwatcher::watch_interfaces_with_callback(move |update| {
            if !update.is_initial {
                bell.notify_one();
            }
        });
        Self {
            rings,
            _addresses: addresses.inspect_err(|error| warn(error)).ok(),
            routes: Monitor::new().await.inspect_err(|error| warn(error)).ok(),
        }
    }
}

/// A laptop may wake on a network that looks just like the last, so its `addresses` then count as new.
async fn watch_clock(
    addresses: &watch::Sender<Addresses>,
    on_change: impl Fn(Change),
    on_pause: impl Fn(),
) {
    let mut clock = waking::Watch::new();
    loop {
        match clock.next_gap().await {
            gap if gap >= limits::SLEEP_NOTICED => {
                addresses.send_modify(|_| {});
                on_change(Change::Network);
            }
            gap if gap > limits::PAUSE_NOTICED => on_pause(),
            _ => {}
        }
    }
}

async fn watch_interfaces(
    alarm: Alarm,
    mut last: State,
    addresses: &watch::Sender<Addresses>,
    on_change: impl Fn(Change),
) {
    let mut routes = alarm.routes.as_ref().map(Monitor::interface_state);
    loop {
        tokio::select! {
            () = alarm.rings.notified() => sleep(limits::ROUTE_AFTER_ADDRESS).await,
            Some(Ok(_)) = OptionFuture::from(routes.as_mut().map(Watcher::updated)) => {}
        }
        let state = State::new().await;
        let (old, new) = (addresses.borrow().clone(), Addresses::of(&state));
        addresses.send_if_modified(|it| std::mem::replace(it, new.clone()) != new);
        if way_out(&last) != way_out(&state) || old.loses_way_out_by(&new) {
            on_change(Change::Network);
        } else {
            old.beyond(&new).take(1).for_each(|_| on_change(Change::LostAddress));
            new.beyond(&old).take(1).for_each(|_| on_change(Change::NewAddress));
        }
        last = state;
    }
}

fn way_out(state: &State) -> Option<&Interface> {
    state.interfaces.get(state.default_route_interface.as_ref()?)
}
