//! Serving a home's editor at the same address every time.
//!
//! A browser keeps unsaved typing under the address of the page, port and all. An editor that came
//! back on another port would never find it.

use std::net::SocketAddr;

use tideline_api::{Kind, Problem, Server};
use tideline_store::{Durability, Home};

use crate::console::Console;

/// It is public, because the editor of a sealed home is served before that is unlocked.
const RECORD: &str = "editor";

/// Where this home's editor was last served, if it ever was.
pub fn last(home: &Home) -> Option<SocketAddr> {
    String::from_utf8(home.public_records().get(RECORD).ok()??).ok()?.parse().ok()
}

/// Binds the address that the editor had last time, and refuses to take another in its place.
pub async fn bind_again(address: SocketAddr) -> Result<Server, Problem> {
    Server::bind(address).await.map_err(|problem| match problem.kind {
        Kind::Conflict => Kind::Conflict.because(
            format!("another program has this home's editor's address, http://{address}"),
            "stop that program, and do not open that address meanwhile; --api moves the editor, \
             but any typing that the browser has not saved stays at the old address",
        ),
        _ => problem,
    })
}

/// Makes an address the editor's from now on, and warns if it had another.
pub fn remember(home: &Home, address: SocketAddr) {
    match last(home) {
        Some(old) if old == address => return,
        // A peer that a program starts must say this too, for whoever reads its log.
        Some(old) => Console { json: false }.warn(&format!(
            "the editor has moved; any typing that the browser had not saved waits for `--api {old}`"
        )),
        None => {}
    }
    // A full disk must not keep the peer from starting.
    _ = home.public_records().put(RECORD, address.to_string().as_bytes(), Durability::Durable);
}
