//! A laptop, which moves between local networks.

use std::{ops::Deref, time::Instant};

use anyhow::Result;

use crate::{Namespace, Router};

const WIFI: &str = "wlan0";

/// A machine that is on at most one local network at a time.
#[derive(Debug)]
pub struct Host {
    namespace: Namespace,
    is_connected: bool,
}

impl Host {
    /// A machine with only loopback.
    pub fn new() -> Result<Self> {
        Ok(Self { namespace: Namespace::new()?, is_connected: false })
    }

    /// Leaves its network, if it is on one, and joins a router's with a new address. Returns the
    /// moment just before it was given that address.
    pub fn join(&mut self, router: &Router) -> Result<Instant> {
        self.leave()?;
        let lease = router.connect(self, WIFI)?;
        self.is_connected = true;
        let joined = Instant::now();
        self.ip(&lease)?;
        Ok(joined)
    }

    /// Switches the Wi-Fi off. Nobody else is told.
    pub fn leave(&mut self) -> Result<()> {
        if std::mem::take(&mut self.is_connected) {
            self.ip(&format!("link delete {WIFI}"))?;
        }
        Ok(())
    }
}

impl Deref for Host {
    type Target = Namespace;

    fn deref(&self) -> &Namespace {
        &self.namespace
    }
}
