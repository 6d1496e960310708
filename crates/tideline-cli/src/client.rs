//! Requests to the home's peer, whether that is another process or this one.

use std::time::Duration;

use axum::{
    Router,
    body::{Body, Bytes},
    http::{HeaderValue, Method, Request, Response, header},
};
use http_body_util::BodyExt;
use hyper_util::rt::TokioIo;
use indicatif::{ProgressBar, ProgressStyle};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::{
    Serialize,
    de::{DeserializeOwned, IgnoredAny},
};
use tideline_api::{Access, Kind, Problem, Progress};
use tideline_node::Peer;
use tideline_store::Home;
use tokio::net::TcpStream;
use tower::ServiceExt;

use crate::home::{self, Turn};

/// Work that is over sooner shows no bar.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(200);

/// A way to the peer.
pub enum Client {
    /// Over loopback.
    Running(Access),
    /// By calling the same router directly.
    Own { peer: Peer, router: Router },
    /// None, for the time being.
    Released,
}

/// The path of something in a dossier.
pub fn within(dossier: &str, rest: &str) -> String {
    format!("/api/dossiers/{}/{rest}", segment(dossier))
}

/// Any text as one segment of a path.
pub fn segment(text: &str) -> String {
    utf8_percent_encode(text, NON_ALPHANUMERIC).to_string()
}

impl Client {
    /// Finds the running peer, or else takes the home.
    pub async fn connect(home: &Home) -> Result<Self, Problem> {
        Ok(match home::take_turn(home).await? {
            Turn::Running(access) => {
                access.require_same_version().map(|()| Self::Running(access))?
            }
            Turn::Ours(home) => {
                let peer = Peer::open(home)?;
                peer.tie_earlier_moves().await;
                Self::Own { router: tideline_api::router(crate::reading::service(&peer)), peer }
            }
        })
    }

    /// Whether a peer of any version is there, and takes this token.
    pub async fn is_answering(access: &Access) -> bool {
        Self::Running(access.clone()).get::<IgnoredAny>("/api/identity").await.is_ok()
    }

    /// Lets go of the home.
    pub async fn close(self) {
        if let Self::Own { peer, .. } = self {
            peer.shut_down().await;
        }
    }

    /// Lets other commands have the home while `wait` runs.
    pub async fn release_during<T>(
        &mut self,
        home: &Home,
        wait: impl FnOnce() -> T,
    ) -> Result<T, Problem> {
        std::mem::replace(self, Self::Released).close().await;
        let outcome = wait();
        *self = Self::connect(home).await?;
        Ok(outcome)
    }

    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, Problem> {
        parse(self.stream(path).await?).await
    }

    pub async fn get_bytes(&self, path: &str) -> Result<Bytes, Problem> {
        collect(self.stream(path).await?).await
    }

    /// A reply that is read as it comes, with [`next_chunk`].
    pub async fn stream(&self, path: &str) -> Result<Body, Problem> {
        self.send(Method::GET, path, None).await
    }

    pub async fn post<T: DeserializeOwned>(
        &self,
        path: &str,
        request: &impl Serialize,
    ) -> Result<T, Problem> {
        let json = serde_json::to_vec(request).map_err(Problem::unexpected)?;
        parse(self.send(Method::POST, path, Some(("application/json", json.into()))).await?).await
    }

    pub async fn post_bytes<T: DeserializeOwned>(
        &self,
        path: &str,
        bytes: impl Into<Body>,
    ) -> Result<T, Problem> {
        parse(
            self.send(Method::POST, path, Some(("application/octet-stream", bytes.into()))).await?,
        )
        .await
    }

    /// Awaits a request, drawing the peer's progress meanwhile if standard error is a terminal.
    pub async fn with_progress<T>(
        &self,
        label: &'static str,
        request: impl Future<Output = T>,
    ) -> T {
        let bar = ProgressBar::no_length().with_message(label);
        if bar.is_hidden() {
            return request.await;
        }
        let outcome = tokio::select! {
            outcome = request => outcome,
            never = self.draw_progress(&bar) => match never {},
        };
        bar.finish_and_clear();
        outcome
    }

    async fn draw_progress(&self, bar: &ProgressBar) -> std::convert::Infallible {
        loop {
            tokio::time::sleep(PROGRESS_INTERVAL).await;
            let Progress { done, total } = self.get("/api/progress").await.unwrap_or_default();
            let template = match total {
                0 => "{spinner} {msg}",
                _ => "{msg} {wide_bar} {human_pos}/{human_len} operations, {eta} left",
            };
            if let Ok(style) = ProgressStyle::with_template(template) {
                bar.set_style(style);
            }
            bar.update(|state| state.set_len(total));
            bar.set_position(done);
        }
    }

    async fn send(
        &self,
        method: Method,
        path: &str,
        content: Option<(&'static str, Body)>,
    ) -> Result<Body, Problem> {
        let request = Request::builder().method(method).uri(path);
        let request = match content {
            Some((kind, body)) => request.header(header::CONTENT_TYPE, kind).body(body),
            None => request.body(Body::empty()),
        };
        let request = request.map_err(Problem::unexpected)?;
        let response = match self {
            Self::Running(access) => send_over_loopback(access, request).await.map_err(lost)?,
            Self::Own { router, .. } => {
                let Ok(response) = router.clone().oneshot(request).await;
                response
            }
            Self::Released => return Err(lost("the home was let go")),
        };
        if response.status().is_success() {
            Ok(response.into_body())
        } else {
            Err(parse(response.into_body()).await?)
        }
    }
}

/// The next part of a reply, unless it has ended.
pub async fn next_chunk(body: &mut Body) -> Result<Option<Bytes>, Problem> {
    let frame = body.frame().await.transpose().map_err(lost)?;
    Ok(frame.and_then(|frame| frame.into_data().ok()))
}

async fn send_over_loopback(
    access: &Access,
    mut request: Request<Body>,
) -> Result<Response<Body>, axum::BoxError> {
    let authorization = HeaderValue::try_from(format!("Bearer {}", access.token))?;
    request.headers_mut().insert(header::AUTHORIZATION, authorization);
    request.headers_mut().insert(header::HOST, access.address.to_string().try_into()?);
    let stream = TcpStream::connect(access.for_commands.unwrap_or(access.address)).await?;
    stream.set_nodelay(true)?;
    let (mut sender, connection) =
        hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
    tokio::spawn(connection);
    Ok(sender.send_request(request).await?.map(Body::new))
}

async fn collect(body: Body) -> Result<Bytes, Problem> {
    Ok(body.collect().await.map_err(lost)?.to_bytes())
}

async fn parse<T: DeserializeOwned>(body: Body) -> Result<T, Problem> {
    serde_json::from_slice(&collect(body).await?).map_err(|error| {
        let hint = "the running peer may be another version; restart `tideline up`";
        Kind::Failed.because(format!("the peer's answer made no sense: {error}"), hint)
    })
}

fn lost(error: impl std::fmt::Display) -> Problem {
    let hint = "a change that you asked for may or may not be saved; look before repeating it";
    Kind::Unreachable.because(format!("the running peer stopped answering: {error}"), hint)
}
