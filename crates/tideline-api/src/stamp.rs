//! Telling the pages that this run served from one that was loaded from whoever had its port.
//!
//! To a browser the two have the same address, so such a page can use whatever the browser stores, and
//! can be given a code or a passphrase. What it cannot have is the stamp. That is written only into a
//! page which this user's browser loads as a window of its own, by way of the [detour](crate::detour).

use std::net::SocketAddr;

use axum::{
    extract::{ConnectInfo, Request, State},
    http::{HeaderMap, header},
    middleware::Next,
    response::Response,
};
use subtle::ConstantTimeEq;

use crate::{Failure, Kind, detour::was_taken, lobby::Place};

const HEADER: &str = "tideline-stamp";

#[derive(Clone)]
pub(crate) struct Stamp(String);

/// What decides which pages are stamped.
#[derive(Clone)]
pub(crate) struct Stamper {
    pub stamp: Stamp,
    pub detour: SocketAddr,
    /// Whether the owner has said that nobody else on this machine need be kept out.
    pub trusts_other_users: bool,
}

impl Stamp {
    /// That of the run which has this token.
    pub fn of(token: &str) -> Self {
        Self(hex::encode(blake3::derive_key("tideline stamp of a page", token.as_bytes())))
    }

    pub fn is_shown_in(&self, headers: &HeaderMap) -> bool {
        headers.get(HEADER).is_some_and(|it| it.as_bytes().ct_eq(self.0.as_bytes()).into())
    }
}

impl Stamper {
    /// What to write into the page that a request asks for. No script can forge these headers.
    pub async fn stamp_for(&self, headers: &HeaderMap, place: &Place) -> &str {
        let is_for_window = headers.get("sec-fetch-dest").is_some_and(|it| it == "document")
            && !headers.contains_key("service-worker-navigation-preload");
        let is_stamped = self.trusts_other_users
            || is_for_window && was_taken(headers) && place.is_own_users().await;
        if is_stamped { &self.stamp.0 } else { "" }
    }
}

/// Takes a code or a passphrase only from a stamped page, or from a program of this user's. A browser
/// says that a post comes from a page by naming its origin.
pub(crate) async fn require_stamp(
    State(stamper): State<Stamper>,
    ConnectInfo(place): ConnectInfo<Place>,
    request: Request,
    next: Next,
) -> Result<Response, Failure> {
    let is_from_page = request.headers().contains_key(header::ORIGIN);
    if !stamper.stamp.is_shown_in(request.headers()) {
        if !stamper.trusts_other_users && !place.is_own_users().await {
            let cause = "this computer does not say that you are the user who started Tideline";
            let hint = "run the browser as that user; or, if nobody else uses this computer, \
                start Tideline with --trust-other-users";
            return Err(Kind::Forbidden.because(cause, hint).into());
        }
        if is_from_page {
            let cause = "this page may not have been loaded from the Tideline that is running now";
            let hint = "reload it, and try again; if that fails, the browser is too old or hides \
                where its requests come from";
            return Err(Kind::Forbidden.because(cause, hint).into());
        }
    }
    Ok(next.run(request).await)
}
