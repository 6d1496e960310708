//! What can go wrong in starting a hub. Once started, it has no errors but its clients'.

use std::{io, net::SocketAddr};

use tideline_net::Cause;

/// Why a hub could not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The port is busy or forbidden, or the address is not one of this machine's.
    #[error("cannot listen on {0}")]
    Listen(SocketAddr, #[source] io::Error),
    /// The addresses to advertise are none, too many, not all at one port, or such as nobody can dial.
    #[error("a hub needs one to four addresses that others can dial, all with the same port")]
    Advertise,
    /// A library failed for a reason of its own.
    #[error("the hub could not make its certificate")]
    Certificate(#[source] Cause),
}
