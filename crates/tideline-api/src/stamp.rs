//! Telling the pages that this run served from one that was loaded from whoever had its port.
//!
//! To a browser the two have the same address, so such a page can use whatever the browser stores, and
//! can be given a code or a passphrase. What it cannot have is the stamp. That is written only into a
//! page which this user's browser loads as a window of its own, where no other page can read it.

use axum::{
    extract::{ConnectInfo, Request, State},
    http::{HeaderMap, header},
    middleware::Next,
    response::Response,
};
use subtle::ConstantTimeEq;

use crate::{Kind, Problem, lobby::Place};

const HEADER: &str = "tideline-stamp";

#[derive(Clone)]
pub(crate) struct Stamp(String);

impl Stamp {
    /// That of the run which has this token.
    pub fn of(token: &str) -> Self {
        Self(hex::encode(blake3::derive_key("tideline stamp of a page", token.as_bytes())))
    }

    /// What to write into the page that a request asks for. No script can forge these headers.
    pub async fn for_page(&self, headers: &HeaderMap, place: &Place) -> &str {
        let is_for_window = headers.get("sec-fetch-dest").is_some_and(|it| it == "document")
            && !headers.contains_key("service-worker-navigation-preload");
        if is_for_window && place.is_own_users().await { &self.0 } else { "" }
    }

    pub fn is_shown_in(&self, headers: &HeaderMap) -> bool {
        headers.get(HEADER).is_some_and(|it| it.as_bytes().ct_eq(self.0.as_bytes()).into())
    }
}

/// Takes a code or a passphrase only from a stamped page, or from a program of this user's. A browser
/// says that a post comes from a page by naming its origin.
pub(crate) async fn require_stamp(
    State(stamp): State<Stamp>,
    ConnectInfo(place): ConnectInfo<Place>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let is_from_page = request.headers().contains_key(header::ORIGIN);
    if !stamp.is_shown_in(request.headers()) {
        if !place.is_own_users().await {
            let cause = "Tideline was started by another user of this computer";
            let hint = "run the browser as that user, or forward the port by logging in as them";
            return Err(Kind::Forbidden.because(cause, hint));
        }
        if is_from_page {
            let cause = "this page was not loaded from the Tideline that you are running now";
            return Err(Kind::Forbidden.because(cause, "reload it, and try again"));
        }
    }
    Ok(next.run(request).await)
}
