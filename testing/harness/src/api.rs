//! A blocking client of a peer's local API.

use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Serialize, de::DeserializeOwned};
use ureq::{Agent, Body, http::Response};

use crate::fate::Fate;

/// No script waits longer than this for anything.
const PATIENCE: Duration = Duration::from_secs(600);

/// The peer understood a request, and answered with an error.
#[derive(Debug, thiserror::Error)]
#[error("the peer answered {status}: {body}")]
pub struct Refused {
    /// The HTTP status.
    pub status: u16,
    /// The peer's account of the cause.
    pub body: String,
}

/// The API of one process. Paths begin after `/api`. Clones share their connections.
#[derive(Clone, Debug)]
pub struct Api {
    agent: Agent,
    base: String,
    authorization: String,
    fate: Fate,
}

impl Api {
    /// A client of the API at `origin`, such as `http://127.0.0.1:7400`.
    pub(crate) fn new(origin: &str, token: &str, fate: Fate) -> Self {
        let config = Agent::config_builder()
            .proxy(None)
            .http_status_as_error(false)
            .timeout_global(Some(PATIENCE));
        Self {
            agent: config.build().into(),
            base: format!("{origin}/api"),
            authorization: format!("Bearer {token}"),
            fate,
        }
    }

    /// Its `IP:PORT`.
    pub fn host(&self) -> &str {
        self.base.trim_start_matches("http://").trim_end_matches("/api")
    }

    /// Its secret.
    pub fn token(&self) -> &str {
        self.authorization.trim_start_matches("Bearer ")
    }

    /// Reads JSON.
    pub fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        parse(path, &self.get_bytes(path)?)
    }

    /// Reads anything.
    pub fn get_bytes(&self, path: &str) -> Result<Vec<u8>> {
        let request = self.agent.get(format!("{}{path}", self.base));
        self.read(request.header("Authorization", &self.authorization).call())
            .with_context(|| format!("GET {path}"))
    }

    /// The value of one of its metrics that has no label.
    pub fn metric(&self, name: &str) -> Result<f64> {
        let request = self.agent.get(format!("http://{}/metrics", self.host()));
        let all = self.read(request.header("Authorization", &self.authorization).call())?;
        let all = String::from_utf8(all)?;
        let value = all.lines().find_map(|it| it.strip_prefix(name)?.strip_prefix(' '));
        Ok(value.with_context(|| format!("there is no metric {name}"))?.parse()?)
    }

    /// Sends JSON, and reads JSON. An empty answer reads as `null`.
    pub fn post<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T> {
        parse(path, &self.post_bytes(path, "application/json", &serde_json::to_vec(body)?)?)
    }

    /// Sends anything, and reads anything.
    pub fn post_bytes(&self, path: &str, content_type: &str, body: &[u8]) -> Result<Vec<u8>> {
        let request = self.agent.post(format!("{}{path}", self.base)).content_type(content_type);
        self.read(request.header("Authorization", &self.authorization).send(body))
            .with_context(|| format!("POST {path}"))
    }

    /// If no whole answer came, the error says what has become of the peer.
    fn read(&self, response: Result<Response<Body>, ureq::Error>) -> Result<Vec<u8>> {
        let answer = response.and_then(|mut response| {
            let bytes = response.body_mut().with_config().limit(u64::MAX).read_to_vec()?;
            Ok((response.status(), bytes))
        });
        let (status, bytes) = answer.with_context(|| self.fate.to_string())?;
        if status.is_success() {
            return Ok(bytes);
        }
        let body = String::from_utf8_lossy(&bytes).into_owned();
        Err(Refused { status: status.as_u16(), body }.into())
    }
}

fn parse<T: DeserializeOwned>(path: &str, answer: &[u8]) -> Result<T> {
    let json = if answer.is_empty() { b"null" } else { answer };
    serde_json::from_slice(json).with_context(|| format!("cannot read the answer to {path}"))
}
