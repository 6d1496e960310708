//! The editor's files, which are inside the program. They hold no secret, and need no token.

use axum::{
    Router,
    http::header,
    response::{IntoResponse, Response},
    routing::get,
};

use crate::{Problem, service::random_bytes};

const FILES: &[(&str, &[u8])] = include!(concat!(env!("OUT_DIR"), "/assets.rs"));
const FRONT_PAGE: &str = "index.html";
const NOT_BUILT: &[u8] = b"<!doctype html><html lang=en><title>Tideline</title>\
    <p>This copy of Tideline was built without its editor. <code>make build</code> includes it.";

/// Whatever colleagues write, the page can run only its own script and talk only to its own peer.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self' 'nonce-{nonce}'; \
    img-src 'self' blob:; connect-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types pdf-worker";
/// A script that runs as a worker parses colleagues' files, and can talk to nobody but the page.
const WORKER_POLICY: &str = "default-src 'none'; script-src 'wasm-unsafe-eval'";
/// CodeMirror writes a style sheet of its own, and reads the leave to do so from the page.
const NONCE: &str = "{nonce}";

pub(crate) fn pages() -> Router {
    let router = Router::new().route("/", get(front_page));
    FILES.iter().fold(router, |router, &(name, bytes)| {
        let content_type = match name.rsplit('.').next() {
            Some("js") => "text/javascript; charset=utf-8",
            Some("css") => "text/css; charset=utf-8",
            Some("svg") => "image/svg+xml",
            Some("wasm") => "application/wasm",
            _ => return router,
        };
        let policy = [(header::CONTENT_SECURITY_POLICY, WORKER_POLICY)];
        router.route(&format!("/{name}"), get(async move || (policy, serve(content_type, bytes))))
    })
}

async fn front_page() -> Result<impl IntoResponse, Problem> {
    let page = FILES.iter().find(|(name, _)| *name == FRONT_PAGE).map_or(NOT_BUILT, |file| file.1);
    let nonce = hex::encode(random_bytes()?);
    let page = String::from_utf8_lossy(page).replace(NONCE, &nonce);
    let policy = [(header::CONTENT_SECURITY_POLICY, POLICY.replace(NONCE, &nonce))];
    Ok((policy, serve("text/html; charset=utf-8", page)))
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
