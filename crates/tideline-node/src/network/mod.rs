//! Other peers: where they are, which to talk to, and the connections and streams to them.

pub(crate) mod addresses;
mod approach;
mod arrivals;
pub(crate) mod connections;
pub(crate) mod contention;
pub(crate) mod enquiry;
mod gossip;
pub(crate) mod greeting;
mod hubs;
mod incidental;
pub(crate) mod introductions;
mod lane;
mod neighbours;
pub(crate) mod partners;
pub(crate) mod pasted;
pub(crate) mod peer_ticket;
mod preview;
mod ration;
mod replays;
pub(crate) mod request;
mod rotation;
mod search;
pub(crate) mod send_queues;
pub(crate) mod spare;
pub(crate) mod stream;
pub(crate) mod ticket;
