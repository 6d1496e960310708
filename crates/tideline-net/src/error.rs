//! What can go wrong, one type for each operation.

use std::{io, net::SocketAddr};

use iroh::endpoint::{ConnectionError, ReadError, WriteError};

use crate::Age;

/// A cause from a library that callers should not depend on.
pub type Cause = Box<dyn std::error::Error + Send + Sync>;

/// Why an endpoint could not start.
#[derive(Debug, thiserror::Error)]
pub enum BindError {
    /// Another socket holds the address.
    #[error("the port of {0} is already in use")]
    PortBusy(SocketAddr),
    /// The address is not one of this machine's, or is forbidden to this user.
    #[error("cannot listen on {0}")]
    Socket(SocketAddr, #[source] io::Error),
    /// The transport failed to start for a reason of its own.
    #[error("the transport could not start")]
    Transport(#[source] Cause),
}

impl BindError {
    pub(crate) fn from_socket(address: SocketAddr, error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::AddrInUse => Self::PortBusy(address),
            _ => Self::Socket(address, error),
        }
    }
}

/// Why dialling gave no connection.
#[derive(Debug, thiserror::Error)]
pub enum DialError {
    /// The bytes are not a point of the curve.
    #[error("that is not a valid key")]
    InvalidKey,
    /// Nothing answered in time.
    #[error("the peer did not answer")]
    NoAnswer,
    /// What answered speaks no protocol that this version does. One that is too old to say more has proved no key.
    #[error("the peer runs a different version of Tideline, which is {0} than this one")]
    OtherVersion(Age),
    /// There was no address to try, or whoever answered refused or held another key.
    #[error("could not connect to the peer")]
    Failed(#[source] Cause),
}

/// Why a connection ended.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Disconnected {
    /// This side closed it.
    #[error("the connection was closed on this side")]
    Locally,
    /// The peer closed it. The reason is the peer's own text, and so is not to be trusted.
    #[error("the peer closed the connection: {0:?}")]
    ByPeer(String),
    /// The peer is dead, paused or out of reach.
    #[error("the peer stopped answering")]
    Silent,
    /// One side broke the rules of QUIC.
    #[error("the connection broke: {0}")]
    Broken(String),
}

impl From<ConnectionError> for Disconnected {
    fn from(error: ConnectionError) -> Self {
        match error {
            ConnectionError::LocallyClosed => Self::Locally,
            ConnectionError::TimedOut => Self::Silent,
            ConnectionError::ApplicationClosed(close) => {
                Self::ByPeer(String::from_utf8_lossy(&close.reason).into_owned())
            }
            other => Self::Broken(other.to_string()),
        }
    }
}

/// Why a frame could not be sent or received. The stream is of no further use in that direction.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StreamError {
    /// The whole connection is gone.
    #[error(transparent)]
    Disconnected(#[from] Disconnected),
    /// This stream was given up, while the connection lives on.
    #[error("the stream was abandoned")]
    Abandoned,
    /// The stream ended inside a frame.
    #[error("the stream ended in the middle of a frame")]
    Truncated,
    /// The frame is longer than its reader, or its length prefix, allows.
    #[error("a frame of {length_bytes} bytes exceeds the limit of {limit_bytes}")]
    TooLarge {
        /// The frame's length.
        length_bytes: usize,
        /// The most that was allowed.
        limit_bytes: usize,
    },
}

impl From<ReadError> for StreamError {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::ConnectionLost(cause) => Self::Disconnected(cause.into()),
            _ => Self::Abandoned,
        }
    }
}

impl From<WriteError> for StreamError {
    fn from(error: WriteError) -> Self {
        match error {
            WriteError::ConnectionLost(cause) => Self::Disconnected(cause.into()),
            _ => Self::Abandoned,
        }
    }
}
