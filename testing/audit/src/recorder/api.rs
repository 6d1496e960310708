//! The local API of one process, as `/openapi.json` describes it.

use std::{net::TcpStream, time::Duration};

use serde::de::DeserializeOwned;
use serde_json::Value;
use tungstenite::{WebSocket, client::IntoClientRequest};
use ureq::{Agent, Body, http::Response};

/// Longer than any pause, so that no request is still under way once its sender has moved on.
pub const PATIENCE: Duration = Duration::from_secs(30);

#[derive(Debug)]
pub struct Failure {
    pub path: String,
    /// The HTTP status, if there was an answer.
    pub status: Option<u16>,
    pub why: String,
}

impl Failure {
    pub fn is_not_found(&self) -> bool {
        self.status == Some(404)
    }
}

pub type Answer<T> = Result<T, Failure>;

pub type Socket = WebSocket<TcpStream>;

/// Paths begin after the dossier's id.
#[derive(Clone)]
pub struct Api {
    agent: Agent,
    base: String,
    authorization: String,
}

impl Api {
    pub fn new(origin: &str, token: &str, dossier: &str) -> Self {
        let config = Agent::config_builder().http_status_as_error(false).proxy(None);
        Self {
            agent: config.timeout_global(Some(PATIENCE)).build().into(),
            base: format!("{origin}/api/dossiers/{dossier}"),
            authorization: format!("Bearer {token}"),
        }
    }

    /// The same, with paths that begin after `/api/`.
    pub fn beyond_dossiers(&self) -> Self {
        let base = self.base.split("/dossiers/").next().unwrap_or_default().to_owned();
        Self { base, ..self.clone() }
    }

    pub fn bytes(&self, path: &str) -> Answer<Vec<u8>> {
        let request = self.agent.get(format!("{}/{path}", self.base));
        body(path, request.header("Authorization", &self.authorization).call())
    }

    pub fn socket(&self, path: &str) -> anyhow::Result<Socket> {
        let url = format!("{}/{path}", self.base.replacen("http", "ws", 1));
        let mut request = url.into_client_request()?;
        request.headers_mut().insert("Authorization", self.authorization.parse()?);
        let stream = TcpStream::connect(request.uri().authority().map_or("", |it| it.as_str()))?;
        stream.set_read_timeout(Some(PATIENCE))?;
        Ok(tungstenite::client(request, stream)?.0)
    }

    pub fn get<T: DeserializeOwned>(&self, path: &str) -> Answer<T> {
        parse(path, &self.bytes(path)?)
    }

    pub fn post<T: DeserializeOwned>(&self, path: &str, json: &Value) -> Answer<T> {
        self.post_within(PATIENCE, path, json)
    }

    pub fn post_bytes<T: DeserializeOwned>(&self, path: &str, bytes: &[u8]) -> Answer<T> {
        let request = self.agent.post(format!("{}/{path}", self.base));
        let request = request.header("Authorization", &self.authorization);
        parse(path, &body(path, request.content_type("application/octet-stream").send(bytes))?)
    }

    pub fn post_within<T: DeserializeOwned>(
        &self,
        patience: Duration,
        path: &str,
        json: &Value,
    ) -> Answer<T> {
        let request = self.agent.post(format!("{}/{path}", self.base));
        let request = request.config().timeout_global(Some(patience)).build();
        let request = request.header("Authorization", &self.authorization);
        parse(path, &body(path, request.content_type("application/json").send(json.to_string()))?)
    }
}

pub fn parse<T: DeserializeOwned>(path: &str, bytes: &[u8]) -> Answer<T> {
    serde_json::from_slice(bytes).map_err(|error| failure(path, Some(200), error))
}

fn body(path: &str, response: Result<Response<Body>, ureq::Error>) -> Answer<Vec<u8>> {
    let unanswered = |error| failure(path, None, error);
    let mut response = response.map_err(unanswered)?;
    let bytes = response.body_mut().with_config().read_to_vec().map_err(unanswered)?;
    if response.status().is_success() {
        return Ok(bytes);
    }
    Err(failure(path, Some(response.status().as_u16()), String::from_utf8_lossy(&bytes)))
}

fn failure(path: &str, status: Option<u16>, why: impl ToString) -> Failure {
    Failure { path: path.to_owned(), status, why: why.to_string() }
}
