//! What can go wrong in starting a hub. Once started, it has no errors but its clients'.

use std::{io, net::SocketAddr};

use tideline_net::{BindError, Cause};

use crate::StoreError;

/// Why a hub could not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The port is busy or forbidden, or the address is not one of this machine's.
    #[error("cannot listen on {0}")]
    Listen(SocketAddr, #[source] io::Error),
    /// The addresses to advertise are none, too many, not all at one port, or such as nobody can dial.
    #[error("a hub needs one to four addresses that others can dial, all with the same port")]
    Advertise,
    /// Another process is serving the same mailboxes.
    #[error("another hub is running on this home")]
    Running,
    /// The file of the mailboxes could not be opened.
    #[error("the hub could not open its mailboxes")]
    Store(#[from] StoreError),
    /// The mailboxes could not be put on the network.
    #[error("the hub could not serve its mailboxes")]
    Mailboxes(#[from] BindError),
    /// A library failed for a reason of its own.
    #[error("the hub could not make its certificate")]
    Certificate(#[source] Cause),
}
