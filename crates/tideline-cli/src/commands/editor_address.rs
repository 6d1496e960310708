//! Serving a home's editor at the same address every time.
//!
//! A browser keeps unsaved typing under the address of the page, port and all. An editor that came
//! back on another port would never find it.

use std::net::SocketAddr;

use tideline_api::{BrowserVisits, Kind, Problem, Server};
use tideline_store::{Home, Record, record};

use crate::console::Console;

/// They are public, because the editor of a sealed home is served before that is unlocked. There are
/// two, since nothing else says where the browser's typing waits.
const RECORDS: [Record; 2] = record::EDITOR.copies();
/// A peer that a program starts must give these warnings too, for whoever reads its log.
const CONSOLE: Console = Console { json: false };

/// Binds the address that the editor had last time, if it had one, and refuses to take another in
/// its place.
pub async fn bind_again(home: &Home) -> Result<Option<Server>, Problem> {
    let Some(address) = last(home) else {
        if !is_expected(home) {
            if BrowserVisits::of(home) == BrowserVisits::UnderEarlierRelease {
                CONSOLE.warn(
                    "an earlier release left no record of the editor's address; if the browser had \
                     unsaved typing, give --api the address in its history",
                );
            }
            return Ok(None);
        }
        return Err(Kind::Conflict.because(
            "the record of this home's editor's address cannot be read",
            "give it with --api, as the browser's history has it; any typing that the browser has \
             not saved is found only at that address",
        ));
    };
    if address.port() == 0 {
        return Ok(None);
    }
    Server::bind(address).await.map(Some).map_err(|problem| match problem.kind {
        Kind::Conflict => Kind::Conflict.because(
            format!("another program has this home's editor's address, http://{address}"),
            "stop that program, and do not open that address meanwhile; --api moves the editor, \
             but any typing that the browser has not saved stays at the old address",
        ),
        _ => problem,
    })
}

/// Makes an address the editor's from now on, and warns if it had another.
///
/// Whoever asks for port 0 does not expect to find it again. That is recorded only in place of nothing,
/// so that the lack of a record is not taken for its loss.
pub fn remember(home: &Home, address: SocketAddr) {
    if address.port() == 0 && is_expected(home) {
        return;
    }
    if let Some(old) = last(home).filter(|&old| old != address && old.port() != 0) {
        CONSOLE.warn(&format!(
            "the editor has moved; any typing that the browser had not saved waits for `--api {old}`"
        ));
    }
    for record in RECORDS.into_iter().filter(|&record| read(home, record) != Some(address)) {
        // A full disk must not keep the peer from starting.
        _ = home.public_records().put(record, address.to_string().as_bytes());
    }
    if last(home) != Some(address) && address.port() != 0 {
        CONSOLE.warn(&format!(
            "the editor's address could not be recorded; give `--api {address}` next time, or any \
             typing that the browser has not saved may not be found"
        ));
    }
}

/// Whether this home has a record of its editor's address, or should have.
fn is_expected(home: &Home) -> bool {
    let is_there = |record| home.public_records().contains(record).unwrap_or(true);
    // Only a browser that was let in can have kept any typing.
    RECORDS.into_iter().any(is_there) || BrowserVisits::of(home) == BrowserVisits::AtRecordedAddress
}

/// Where this home's editor was last served, if that is known.
fn last(home: &Home) -> Option<SocketAddr> {
    RECORDS.into_iter().find_map(|record| read(home, record))
}

fn read(home: &Home, record: Record) -> Option<SocketAddr> {
    String::from_utf8(home.public_records().get(record).ok()??).ok()?.parse().ok()
}
