//! The editor's files, which are inside the program. They need no token.

use std::{collections::BTreeMap, sync::LazyLock};

use axum::{
    Router,
    extract::{ConnectInfo, State},
    http::{HeaderMap, HeaderName, header},
    response::{IntoResponse, Response},
    routing::get,
};
use base64::prelude::{BASE64_STANDARD, Engine};
use miniz_oxide::inflate::decompress_to_vec;
use ring::digest::{SHA256, digest};
use tideline::random_bytes;

use crate::{Failure, lobby::Place, stamp::Stamper};

/// By name, and deflated, which takes two megabytes off the program.
const PACKED: &[(&str, &[u8])] = include!(concat!(env!("OUT_DIR"), "/assets.rs"));
/// Unpacked when a browser first comes, so a peer that nobody looks at does not hold them.
static FILES: LazyLock<BTreeMap<&str, Vec<u8>>> = LazyLock::new(|| {
    let unpack = |&(name, packed)| (name, decompress_to_vec(packed).unwrap_or_default());
    PACKED.iter().map(unpack).collect()
});
const FRONT_PAGE: &str = "index.html";

/// Whatever colleagues write, the page can run only its own script and talk only to its own peer.
const POLICY: &str = "default-src 'none'; script-src 'self' 'nonce-{nonce}'; \
    style-src 'self' 'nonce-{nonce}'; img-src 'self' blob:; connect-src 'self'; base-uri 'none'; \
    form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; \
    trusted-types workers";
/// A script that runs as a worker parses colleagues' files, and can talk to nobody but the page.
const WORKER_POLICY: &str = "default-src 'none'; script-src 'wasm-unsafe-eval'";
/// CodeMirror writes a style sheet of its own, and reads the leave to do so from the page.
const NONCE: &str = "{nonce}";
const STAMP: &str = "{stamp}";
const DETOUR: &str = "{detour}";
/// With this, no page has a hold on a window that has come by the [detour](crate::detour).
const OPENER_POLICY: (HeaderName, &str) =
    (HeaderName::from_static("cross-origin-opener-policy"), "same-origin");
/// No other page can read the stamp out of the cache. `no-store` would see to that too, but Chromium
/// can then hang in a navigation that comes straight after the one that leaves the editor.
const MATCHES_NO_REQUEST: (HeaderName, &str) = (header::VARY, "*");

/// The front page, with the hash of each script and style sheet. Otherwise whoever has the port later
/// could answer for one of them, and whoever had it before could have left his own in the browser's cache.
static PINNED_PAGE: LazyLock<String> = LazyLock::new(|| {
    let page = &FILES[FRONT_PAGE];
    let code = FILES.iter().filter(|(name, _)| name.ends_with(".js") || name.ends_with(".css"));
    let hashes = BTreeMap::from_iter(code.map(|(name, bytes)| {
        (format!("/{name}"), format!("sha256-{}", BASE64_STANDARD.encode(digest(&SHA256, bytes))))
    }));
    let page =
        hashes.iter().fold(String::from_utf8_lossy(page).into_owned(), |page, (path, hash)| {
            page.replace(&format!("\"{path}\""), &format!("\"{path}\" integrity=\"{hash}\""))
        });
    let map = serde_json::json!({ "integrity": hashes });
    page.replacen(
        "<script",
        &format!("<script type=importmap nonce={NONCE}>{map}</script><script"),
        1,
    )
});

pub(crate) fn pages(stamper: Stamper) -> Router {
    let router = Router::new().route("/", get(front_page)).with_state(stamper);
    PACKED.iter().fold(router, |router, &(name, _)| {
        let content_type = match name.rsplit('.').next() {
            Some("js") => "text/javascript; charset=utf-8",
            Some("css") => "text/css; charset=utf-8",
            Some("svg") => "image/svg+xml",
            Some("wasm") => "application/wasm",
            Some("bcmap") => "application/octet-stream",
            _ => return router,
        };
        let policy = [(header::CONTENT_SECURITY_POLICY, WORKER_POLICY)];
        router.route(
            &format!("/{name}"),
            get(async move || (policy, serve(content_type, FILES[name].as_slice()))),
        )
    })
}

async fn front_page(
    State(stamper): State<Stamper>,
    ConnectInfo(place): ConnectInfo<Place>,
    headers: HeaderMap,
) -> Result<impl IntoResponse, Failure> {
    let nonce = hex::encode(random_bytes()?);
    let stamp = stamper.stamp_for(&headers, &place).await;
    let page = PINNED_PAGE.replace(NONCE, &nonce).replace(STAMP, stamp);
    let page = page.replace(DETOUR, &format!("http://{}/", stamper.detour));
    let policy = [(header::CONTENT_SECURITY_POLICY, POLICY.replace(NONCE, &nonce))];
    Ok((policy, [OPENER_POLICY, MATCHES_NO_REQUEST], serve("text/html; charset=utf-8", page)))
}

fn serve(content_type: &'static str, body: impl IntoResponse) -> Response {
    let headers = [
        (header::CONTENT_TYPE, content_type),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::X_DNS_PREFETCH_CONTROL, "off"),
        (header::REFERRER_POLICY, "no-referrer"),
        (header::CACHE_CONTROL, "no-cache"),
    ];
    (headers, body).into_response()
}
