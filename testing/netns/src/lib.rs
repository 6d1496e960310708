//! Homes, hotels and servers in Linux network namespaces, with the kernel's own address translation.
//!
//! ```text
//! Host ── veth ── Router ── TUN ──┐
//!                                 ├── Internet: threads that delay, drop and deliver packets
//!                 Server ── TUN ──┘
//! ```
//!
//! ```no_run
//! use tideline_netns::{Host, Internet, Link, RouterKind};
//!
//! let Some(internet) = Internet::start_or_skip(7)? else { return Ok(()) };
//! let server = internet.server(Link::OFFICE)?;
//! let home = internet.router(RouterKind::KeepsPorts, Link::OFFICE)?;
//! let mut laptop = Host::new()?;
//! laptop.join(&home)?;
//! // Sockets, threads and processes that are made inside `enter` belong to the laptop.
//! laptop.enter(|| Ok(std::net::TcpStream::connect((server.ipv4(), 443))?))?;
//! # Ok::<(), anyhow::Error>(())
//! ```
//!
//! There is no way out. No device leads to the machine's own namespace, and the [`Internet`] drops
//! a packet for any address that it did not hand out. Nor is there anything to clean up: the
//! namespaces have no names, so the kernel frees each when its last descriptor and process are gone.
//!
//! It needs Linux, `ip`, `nft`, `/dev/net/tun`, and root or `unshare --map-root-user --net`.

mod backbone;
mod host;
mod internet;
mod namespace;
mod nat_pmp;
mod proxy;
mod router;

pub use host::Host;
pub use internet::{Internet, Server};
pub use namespace::Namespace;
pub use router::{Router, RouterKind};
pub use tideline_netem::Link;
