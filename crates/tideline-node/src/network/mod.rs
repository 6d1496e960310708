//! Other peers: where they are, which to talk to, and the connections and streams to them.

pub(crate) mod addresses;
pub(crate) mod connections;
mod gossip;
mod greeting;
mod lane;
mod neighbours;
pub(crate) mod partners;
pub(crate) mod request;
pub(crate) mod send_queues;
pub(crate) mod stream;
pub(crate) mod ticket;
