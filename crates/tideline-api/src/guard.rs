//! Who may use the API: a program on this machine that knows the token, and no foreign web page.

use std::{net::SocketAddr, sync::Arc};

use axum::{
    extract::{ConnectInfo, Request, State},
    http::{HeaderValue, header},
    middleware::Next,
    response::{Html, IntoResponse, Redirect, Response},
};
use subtle::ConstantTimeEq;

use crate::{Failure, Kind, Problem, lobby::Place};

/// Where the API listens, and its secret.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Access {
    /// An address on loopback.
    pub address: SocketAddr,
    /// A second way to that address, at which no connection waits for the system to say whose it is.
    pub for_commands: Option<SocketAddr>,
    /// What follows `Authorization: Bearer`.
    pub token: String,
    /// The version of the program that serves it. Those before 0.4.0 do not say.
    pub version: Option<String>,
}

impl Access {
    /// That of this program.
    pub const VERSION: &str = env!("CARGO_PKG_VERSION");

    /// Fails unless the peer is of this version, as after an upgrade under it. Another could take a request
    /// to mean something else.
    pub fn require_same_version(&self) -> Result<(), Problem> {
        let theirs = match self.version.as_deref() {
            Some(Self::VERSION) => return Ok(()),
            Some(version) => format!("version {version}"),
            None => "an older version".into(),
        };
        Err(Kind::Conflict.because(
            format!("the peer that is running on this home is {theirs}, and this program is {}", Self::VERSION),
            "nothing was done; restart the peer: press Ctrl-C where `tideline up` runs and run it again, or run \
             `systemctl --user restart tideline`, or log out and in. Nothing saved is lost",
        ))
    }
}

fn is_own_host(address: SocketAddr, host: &str) -> bool {
    host == address.to_string() || host == format!("localhost:{}", address.port())
}

/// A foreign `Host` is a page whose name was rebound to loopback, and a foreign `Origin` is a page
/// that asks outright.
pub(crate) async fn refuse_foreigners(
    State(address): State<SocketAddr>,
    request: Request,
    next: Next,
) -> Result<Response, Failure> {
    let is_own = |value: &HeaderValue, scheme: &str| {
        let host = value.to_str().ok().and_then(|value| value.strip_prefix(scheme));
        host.is_some_and(|host| is_own_host(address, host))
    };
    let headers = request.headers();
    // `localhost` is two addresses, and anyone can listen at the other. A browser would also keep typing
    // under that name, where the editor that `up` opens would never find it.
    let is_by_name =
        headers.get(header::HOST).is_some_and(|it| *it == format!("localhost:{}", address.port()));
    if is_by_name && request.uri().path() == "/" {
        let is_window = headers.get("sec-fetch-dest").is_some_and(|it| it == "document");
        return Ok(lead_on(&format!("http://{address}/"), is_window));
    }
    if headers.get(header::HOST).is_some_and(|host| is_own(host, ""))
        && headers.get(header::ORIGIN).is_none_or(|origin| is_own(origin, "http://"))
    {
        return Ok(next.run(request).await);
    }
    let hint = format!("use http://{address} and nothing else");
    Err(Kind::Forbidden.because("the request's Host or Origin is not this peer", hint).into())
}

/// A window is first shown any typing that an earlier release kept under that name, which only a page
/// from there can read. That page holds no secret, and can ask the peer nothing.
fn lead_on(editor: &str, is_window: bool) -> Response {
    if !is_window {
        return Redirect::temporary(editor).into_response();
    }
    let policy = "default-src 'none'; script-src 'unsafe-inline'; frame-ancestors 'none'";
    let headers = [
        (header::CONTENT_SECURITY_POLICY, policy),
        (header::CACHE_CONTROL, "no-cache"),
        (header::REFERRER_POLICY, "no-referrer"),
    ];
    (headers, Html(include_str!("by_name.html").replace("{editor}", editor))).into_response()
}

pub(crate) async fn require_token(
    State(access): State<Arc<Access>>,
    request: Request,
    next: Next,
) -> Result<Response, Failure> {
    if offered_token(&request).is_some_and(|it| it.as_bytes().ct_eq(access.token.as_bytes()).into())
    {
        if let Some(ConnectInfo(place)) = request.extensions().get::<ConnectInfo<Place>>() {
            place.admit();
        }
        return Ok(next.run(request).await);
    }
    let hint = "send `Authorization: Bearer TOKEN`, with the token that `tideline up` printed";
    Err(Kind::Unauthenticated.because("the token is missing or wrong", hint).into())
}

fn offered_token(request: &Request) -> Option<&str> {
    match request.headers().get(header::AUTHORIZATION) {
        Some(authorization) => authorization.to_str().ok()?.strip_prefix("Bearer "),
        // A browser cannot put a header on a WebSocket.
        None if request.headers().contains_key(header::SEC_WEBSOCKET_KEY) => {
            request.uri().query()?.split('&').find_map(|pair| pair.strip_prefix("token="))
        }
        None => None,
    }
}
