//! Starting peers in this process, and asking them things through their API.

use std::{path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use axum::{Router, body::Body, http};
use futures_util::{SinkExt, StreamExt};
use http_body_util::BodyExt;
use serde_json::Value;
use tideline_api::{
    Service,
    bundle::{Bundle, Extent},
};
use tideline_core::OpId;
use tideline_node::{Home, Peer};
use tokio::net::TcpListener;
use tokio_tungstenite::{
    connect_async_with_config,
    tungstenite::{Message, protocol::WebSocketConfig},
};
use tower::ServiceExt;

use crate::{
    history::Person,
    routes::{Kind, Request},
};

/// One peer's API. Only WebSockets go through a socket.
#[derive(Clone)]
pub struct Client(Router);

impl Client {
    pub fn of(peer: &Peer) -> Self {
        Self(tideline_api::router(Service::new(peer.clone())))
    }

    /// Fails if the request was not understood, since that would measure nothing. Any other refusal
    /// is a fair answer: an attack may delete the document, or leave nothing to restore.
    pub async fn ask(&self, Request { name, uri, kind, .. }: &Request) -> Result<()> {
        let request = match kind {
            Kind::Get => http::Request::get(uri).body(Body::empty())?,
            Kind::Post(body) | Kind::Consent(body) => post(uri, body)?,
            Kind::Socket(turns) => {
                let listener = TcpListener::bind("127.0.0.1:0").await?;
                let url = format!("ws://{}{uri}", listener.local_addr()?);
                let server = tokio::spawn(axum::serve(listener, self.0.clone()).into_future());
                let outcome = converse(&url, turns).await.context(name.clone());
                server.abort();
                return outcome;
            }
        };
        let status = send(self.0.clone(), request).await?;
        let is_fair = match kind {
            Kind::Consent(_) => status.is_success(),
            _ => !matches!(status.as_u16(), 405 | 415 | 422 | 500),
        };
        ensure!(is_fair, "{name} answered {status}");
        Ok(())
    }

    /// The answer to a post, which may be a refusal.
    pub async fn answer(&self, uri: &str, body: &Value) -> Result<Value> {
        let response = self.0.clone().oneshot(post(uri, body)?).await?;
        Ok(serde_json::from_slice(&response.into_body().collect().await?.to_bytes())?)
    }
}

fn post(uri: &str, body: &Value) -> http::Result<http::Request<Body>> {
    let request = http::Request::post(uri).header(http::header::CONTENT_TYPE, "application/json");
    request.body(body.to_string().into())
}

/// Opens someone's home, once the tasks of any peer that had it have ended.
pub async fn open_peer(who: Person, homes: &Path) -> Result<Peer> {
    let home = Home::open(homes.join(who.key().to_string()))?;
    home.seed_or(who.seed())?;
    let locked = tokio::task::spawn_blocking(move || home.lock(Duration::from_secs(60))).await??;
    let peer = Peer::open(locked)?;
    peer.set_roaming(false);
    Ok(peer)
}

/// A peer that holds these packs. They come as a bundle, so that no quota keeps any out.
pub async fn stocked_peer(
    who: Person,
    homes: &Path,
    dossier: OpId,
    packs: &[Vec<u8>],
) -> Result<Peer> {
    let peer = open_peer(who, homes).await?;
    let packs = packs.iter().map(Vec::as_slice).collect();
    let bundle = Bundle {
        dossier,
        extent: Extent::Whole,
        packs,
        notices: Vec::new(),
        awaited: Vec::new(),
        stranded: Vec::new(),
    }
    .encode();
    let request = http::Request::post(format!("/api/dossiers/{dossier}/bundle"));
    let status = send(Client::of(&peer).0, request.body(bundle.into())?).await?;
    ensure!(status.is_success(), "the history was refused with {status}");
    Ok(peer)
}

/// Reads the answer to its end, and keeps none of it.
async fn send(router: Router, request: http::Request<Body>) -> Result<http::StatusCode> {
    let (head, mut body) = router.oneshot(request).await?.into_parts();
    while body.frame().await.transpose()?.is_some() {}
    Ok(head.status)
}

async fn converse(url: &str, turns: &[(Option<Value>, &str)]) -> Result<()> {
    // A document comes as one frame, however long.
    let config = WebSocketConfig::default().max_frame_size(None).max_message_size(None);
    let (mut socket, _) = connect_async_with_config(url, Some(config), true).await?;
    let mut base = Value::Null;
    for (message, awaited) in turns {
        if let Some(mut message) = message.clone() {
            message["base"] = base.clone();
            socket.send(Message::text(message.to_string())).await?;
        }
        loop {
            let reply = socket.next().await.context("the socket closed")??;
            let reply: Value = serde_json::from_str(reply.to_text()?)?;
            ensure!(reply["type"] != "refused", "{reply}");
            if let Some(operations) = reply.pointer("/version/operations") {
                base = operations.clone();
            }
            if reply["type"] == *awaited || reply["event"] == *awaited {
                break;
            }
        }
    }
    Ok(socket.close(None).await?)
}
