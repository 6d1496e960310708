//! Slow, lossy and partitioned links between real processes, on loopback and without root.
//!
//! Every host has a *public address*, a socket that the [`Network`] owns, and a real socket that
//! nobody else is told of. A packet from Ana's real socket to Ben's public address is delayed, or
//! dropped, and then sent from Ana's public address to Ben's real socket:
//!
//! ```text
//! Ana ─▶ Ana's uplink ─▶ loss, half the round trip ─▶ Ben's downlink ─▶ Ben
//! ```
//!
//! A peer must therefore advertise its public address. `tideline-net` then reveals no other, and
//! tries no other route.
//!
//! ```
//! use tideline_netem::{Link, Network};
//!
//! let network = Network::start(7)?;
//! let ana = network.add_host(Link::HOTEL)?;
//! // Start a peer that advertises `ana.public_address()`, and see where it listens.
//! network.attach(ana, "127.0.0.1:4433".parse()?);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```
//!
//! The work is done by threads of its own, so a busy async runtime does not disturb the timing.

mod forwarder;
mod host;
mod lasting_port;
mod link;
mod listener;
mod network;
mod reach;

pub use host::{Counters, Host};
pub use lasting_port::LastingPort;
pub use link::{Link, Queue};
pub use network::Network;
