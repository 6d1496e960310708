//! Formatting, of which the audit uses links. It is set as the editor sets it, over a WebSocket.

use anyhow::{Result, bail};
use serde::Deserialize;
use serde_json::{Value, json};
use tungstenite::Message;

use super::{
    api::{Answer, Api, Failure, Socket},
    typist::story,
};

#[derive(Deserialize)]
struct Version {
    formats: Formats,
}

#[derive(Deserialize)]
struct Formats {
    values: Vec<String>,
    spans: Vec<Span>,
}

/// A range of slots. The character at position `n` is in slot `n + 1`.
#[derive(Deserialize)]
struct Span {
    attribute: String,
    from: usize,
    to: usize,
    value: usize,
}

/// The address that each linked character leads to, by its position.
pub fn read(api: &Api) -> Answer<Vec<(usize, String)>> {
    let Some(story) = story(api)? else { return Ok(Vec::new()) };
    let Version { formats } = api.get(&format!("history/{}/{}", story.id, u32::MAX))?;
    let mut links = Vec::new();
    for span in formats.spans.iter().filter(|it| it.attribute == "link") {
        let address = &formats.values[span.value];
        links.extend((span.from.max(1)..span.to).map(|slot| (slot - 1, address.clone())));
    }
    links.retain(|(_, address)| !address.is_empty());
    Ok(links)
}

/// Links the characters from one position up to another, and returns the id of the operation.
pub fn set(api: &Api, from: usize, to: usize, address: &str) -> Answer<String> {
    let span = json!({"attribute": "link", "from": from + 1, "to": to + 1, "value": 0});
    let formats = json!({"values": [address], "spans": [span]});
    let path = format!("live/{}", story(api)?.map(|it| it.id).unwrap_or_default());
    let saved = api.socket(&path).and_then(|mut socket| {
        let open = json!({"type": "open", "writer": address, "unconfirmed": []});
        let base = &ask(&mut socket, &open, "opened")?["operations"];
        let edit = json!({"type": "edit", "base": base, "steps": [], "formats": formats});
        Ok(ask(&mut socket, &edit, "saved")?["last"].as_str().unwrap_or_default().to_owned())
    });
    saved.map_err(|error| Failure { path, status: None, why: error.to_string() })
}

/// Sends a request, and returns the version in the reply of the `wanted` type.
fn ask(socket: &mut Socket, request: &Value, wanted: &str) -> Result<Value> {
    socket.send(Message::text(request.to_string()))?;
    loop {
        let Message::Text(reply) = socket.read()? else { continue };
        let mut reply: Value = serde_json::from_str(&reply)?;
        match reply["type"].as_str() {
            Some("stale" | "refused") => bail!("{reply}"),
            Some(kind) if kind == wanted => return Ok(reply["version"].take()),
            _ => {}
        }
    }
}
