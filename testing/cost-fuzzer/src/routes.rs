//! A request for every route in the API's description of itself. A route that reads is asked with
//! no help. One that takes a body must be listed here, or the fuzzer and its test refuse to run.

use anyhow::{Context, Result, bail};
use serde_json::{Value, json};

use crate::{
    client::Client,
    history::{History, Person, STORY},
    program::EXHIBIT,
};

/// One request to measure.
#[derive(Clone)]
pub struct Request {
    /// The method and the route, as the description gives them.
    pub name: String,
    pub uri: String,
    pub kind: Kind,
    pub is_large_save: bool,
}

/// The routes that sign something which may be as large as the attack, or change all its verdicts.
const LARGE_SAVES: [&str; 13] = [
    "sign",
    "restore",
    "choose",
    "unchoose",
    "grant",
    "revoke",
    "confirm",
    "contest",
    "vote",
    "vote-out",
    "replace-key",
    "propose",
    "repair",
];

/// Whether a stage is, or is part of, a request to one of those.
pub fn is_large_save(stage: &str) -> bool {
    let route = stage.strip_prefix("POST /").and_then(|rest| rest.split(',').next());
    route.is_some_and(|route| LARGE_SAVES.contains(&route))
}

#[derive(Clone)]
pub enum Kind {
    Get,
    Post(Value),
    /// A post that must be granted, since a refusal of it does none of the work.
    Consent(Value),
    /// A WebSocket: each message to send, if any, with what the reply that is awaited contains.
    Socket(Vec<(Option<Value>, &'static str)>),
}

/// The routes with a body that are not asked, and why.
const LEFT_OUT: &[(&str, &str)] = &[
    (
        "/api/dossiers/{dossier}/accept-loss",
        "needs a damaged disk, which no member can bring about",
    ),
    ("/api/dossiers", "reads no dossier"),
    ("/api/decode", "reads no dossier"),
    ("/api/enter", "reads no dossier"),
    ("/api/entry", "reads no dossier"),
    ("/api/reentry", "reads no dossier"),
    ("/api/dossiers/{dossier}/approve", "needs an invitee, and is then a grant"),
    ("/api/dossiers/{dossier}/refuse", "reads only this home's links"),
    ("/api/dossiers/{dossier}/withdraw", "reads only this home's links"),
    ("/api/dossiers/{dossier}/sign", "needs an outline, so `consent` asks it"),
    ("/api/seal", "reads no dossier"),
    ("/api/seal/assure", "reads no dossier"),
    ("/api/unlock", "reads no dossier"),
    ("/api/autostart", "reads no dossier"),
    ("/api/backup", "reads no dossier"),
    ("/api/backup/places", "reads no dossier"),
    ("/api/backup/now", "writes a bundle, which is asked for"),
    ("/api/backup/restore", "is how a backup is taken in"),
    ("/api/identity", "reads no dossier"),
    ("/api/network", "reads no dossier"),
    ("/api/pool", "reads no dossier"),
    ("/api/join-all", "is the other end of serving"),
    ("/api/offers", "is the other end of serving"),
    ("/api/offers/ask", "reads no dossier"),
    ("/api/recover", "reads no dossier"),
    ("/api/device/setup", "reads no dossier"),
    ("/api/device/admit", "needs a card, and is then some grants"),
    ("/api/device/lost", "needs a phrase, and is then a revocation"),
    ("/api/onboard", "is some grants"),
    ("/api/steward", "reads no dossier"),
    ("/api/office", "reads no dossier"),
    ("/api/offboard", "needs an office, which reads what `members` does"),
    ("/api/join", "is the other end of serving"),
    ("/api/dossiers/{dossier}/sync", "is the other end of serving"),
    ("/api/dossiers/{dossier}/refresh", "is the other end of serving"),
    ("/api/dossiers/{dossier}/exhibits/{exhibit}/fetch", "is the other end of serving"),
    ("/api/dossiers/{dossier}/fetch-exhibits", "is the other end of serving"),
    ("/api/dossiers/{dossier}/attach-many", "does for each file what attaching one does"),
    ("/api/dossiers/{dossier}/left-exhibits", "waits for hubs"),
    ("/api/dossiers/{dossier}/bundle", "is how the history is taken in"),
    ("/api/dossiers/{dossier}/bundled-exhibits", "is how the files are taken in"),
    ("/api/dossiers/{dossier}/follow", "is the other end of serving"),
    ("/api/dossiers/{dossier}/move", "would take the dossier's name from the requests after it"),
    ("/api/verify", "does part of what verifying a dossier does"),
];

/// The bodies, in an order in which each request still has something to do.
fn bodies(history: &History) -> Vec<(&'static str, Value)> {
    let [attacker, leaver, colleague] =
        [Person::Attacker, Person::Leaver, Person::Colleague].map(|it| it.key().to_string());
    let (story, operations) = (history.story.to_string(), history.dossier.graph().end().0);
    let comment =
        json!({"document": story, "operations": operations, "from": 0, "to": 1, "text": "Why?"});
    let new_key = tideline_core::Signer::from_seed([99; 32]).key().to_string();
    vec![
        ("focus", json!({})),
        ("verify", json!({})),
        ("missing", json!({"names": []})),
        ("await", json!({"names": [], "timeout_ms": 0})),
        ("edit", json!({"document": STORY, "at": 0, "insert": "x"})),
        ("comments", json!({"comment": comment})),
        ("suggestions", json!({"document": STORY, "at": 0, "insert": "x"})),
        ("markup", json!({"document": story, "basis": "", "changes": [], "threads": []})),
        ("answers", json!({"suggestions": ["0000"], "accept": true})),
        ("filing", json!({"make": {"name": "New", "text": "x"}})),
        ("attach", json!("the file")),
        ("exhibits", json!({"delete": EXHIBIT})),
        ("versions", json!({"name": "As filed"})),
        ("import", json!({"documents": {"New": "y"}})),
        ("preview-name", json!({"who": colleague, "name": "Cy"})),
        ("name", json!({"who": colleague, "name": "Cy"})),
        ("preview", json!({"revoke": {"who": attacker}})),
        ("preview-dismissal", json!({"who": colleague})),
        ("hubs", json!({})),
        ("preview-move", json!({})),
        ("call-off-move", json!({})),
        ("settle-move", json!("dismiss")),
        ("choose", json!({"collision": "", "wording": 0})),
        ("unfinished", json!({"who": attacker})),
        ("unchoose", json!({"choice": ""})),
        ("folder", edited_folder(history)),
        ("unread", json!({"version": present_position(history)})),
        ("invite", json!({"role": "reader", "name": "Di"})),
        ("dismiss", json!({})),
        ("restore", json!({"by": attacker})),
        ("write-anyway", json!({})),
        ("still-a-member", json!({"who": colleague})),
        ("contest", json!({})),
        ("confirm", json!({"who": leaver})),
        ("grant", json!({"who": leaver, "role": "reader"})),
        ("vote", json!({"op": history.last_attack.to_string()})),
        ("repair", json!({})),
        ("revoke", json!({"who": attacker})),
        ("vote-out", json!({"who": attacker})),
        ("replace-key", json!({"who": colleague, "key": new_key})),
        ("propose", json!({"trustees": [Person::Deputy.key().to_string()]})),
    ]
}

/// A folder that was exported in the middle of the history, with one letter added to the story.
fn edited_folder(history: &History) -> Value {
    let graph = history.dossier.graph();
    let middle = graph.end().0 / 2;
    let then = history.dossier.at(graph.history([tideline_core::Op(middle)]));
    let text = then.document_with_id(history.story).map(|it| then.text(it.root) + "z");
    let file =
        json!({"name": STORY, "text": text, "basis": {"document": history.story.to_string()}});
    json!({"version": {"tips": [name_of(history, middle)]}, "files": [file]})
}

/// Every request, with those that change nothing first.
pub fn requests(history: &History) -> Result<Vec<Request>> {
    let description: serde_json::Value = serde_json::from_str(tideline_api::DESCRIPTION)?;
    let (bodies, mut requests) = (bodies(history), Vec::new());
    for (route, methods) in description["paths"].as_object().context("no routes")? {
        for (method, operation) in methods.as_object().context("no methods")? {
            let (order, kind) = match method.as_str() {
                "get" if operation["responses"]["101"].is_null() => (0, Kind::Get),
                "get" => (1, Kind::Socket(conversation(route)?)),
                _ if LEFT_OUT.iter().any(|(left_out, _)| left_out == route) => continue,
                _ => {
                    let is_its = |(end, _): &(&str, _)| route.rsplit('/').next() == Some(end);
                    let index = bodies.iter().position(is_its);
                    let index =
                        index.with_context(|| format!("{route} needs a body in routes.rs"))?;
                    (2 + index, Kind::Post(bodies[index].1.clone()))
                }
            };
            let short = route.trim_start_matches("/api/dossiers/{dossier}");
            let name = format!("{} {short}", method.to_uppercase());
            let (uri, is_large_save) = (uri(route, operation, history)?, is_large_save(&name));
            if name == "GET /permissions" {
                let (name, uri) = (format!("{name} in full"), format!("{uri}?limit={}", u32::MAX));
                requests.push((order, Request { name, uri, kind: Kind::Get, is_large_save }));
            }
            requests.push((order, Request { name, uri, kind, is_large_save }));
        }
    }
    requests.sort_by_key(|&(order, _)| order);
    Ok(requests.into_iter().map(|(_, request)| request).collect())
}

/// The editor's yes to the attacker's removal or, where that would change nothing, to their return.
pub async fn consent(history: &History, client: &Client) -> Result<Request> {
    let (dossier, who) = (history.dossier.id(), Person::Attacker.key().to_string());
    for act in [json!({"revoke": {"who": who}}), json!({"grant": {"who": who, "role": "editor"}})] {
        let preview = client.answer(&format!("/api/dossiers/{dossier}/preview"), &act).await?;
        if let Some(outline) = preview.get("outline") {
            return Ok(Request {
                name: "POST /sign".into(),
                uri: format!("/api/dossiers/{dossier}/sign"),
                kind: Kind::Consent(json!({"act": act, "shown": outline})),
                is_large_save: true,
            });
        }
    }
    bail!("no act about the attacker has an outline")
}

fn conversation(route: &str) -> Result<Vec<(Option<Value>, &'static str)>> {
    Ok(match route.trim_start_matches("/api/dossiers/{dossier}") {
        "/changes" => vec![(None, "watching")],
        "/live/{document}" => {
            let open = json!({"type": "open", "writer": "w", "unconfirmed": []});
            let look = json!({"type": "look", "from": 0, "to": 2000, "anchor": 0, "head": 0});
            let edit = json!({"type": "edit", "steps": [{"at": 0, "delete": 0, "insert": "x"}]});
            vec![(Some(open), "opened"), (Some(edit), "saved"), (Some(look), "marks")]
        }
        _ => bail!("{route} needs a conversation in routes.rs"),
    })
}

/// The route with its parameters filled in, and the queries that it requires.
fn uri(route: &str, operation: &Value, history: &History) -> Result<String> {
    let mut uri = String::new();
    for segment in route.split('/').skip(1) {
        let parameter = segment.strip_prefix('{').and_then(|rest| rest.strip_suffix('}'));
        uri += "/";
        uri += &parameter.map_or(Ok(segment.into()), |name| argument(name, history))?;
    }
    let parameters = operation["parameters"].as_array().into_iter().flatten();
    for query in parameters.filter(|it| it["in"] == "query" && it["required"] == true) {
        let name = query["name"].as_str().context("a query has no name")?;
        let separator = if uri.contains('?') { '&' } else { '?' };
        uri += &format!("{separator}{name}={}", argument(name, history)?);
    }
    // Otherwise the evidence of an earlier version might be refused, and its packing not measured.
    if route.contains("/evidence/") {
        uri += "?with_later_edits=true";
    }
    Ok(uri)
}

fn argument(name: &str, history: &History) -> Result<String> {
    let operations = history.dossier.graph().end().0;
    Ok(match name {
        "dossier" => history.dossier.id().to_string(),
        "document" => history.story.to_string(),
        "exhibit" => EXHIBIT.into(),
        "name" => STORY.into(),
        "op" => history.last_attack.to_string(),
        "who" | "key" => Person::Attacker.key().to_string(),
        "from" => (operations / 2).to_string(),
        // The present would need no version to be worked out.
        "to" | "version" | "operations" => (operations - 1).to_string(),
        "until" => present_position(history),
        "words" | "challenge" => "nowhere".into(),
        _ => bail!("the parameter {name} needs a value in routes.rs"),
    })
}

/// The position by which the API knows the present version.
fn present_position(History { dossier, .. }: &History) -> String {
    format!("{}-{}", dossier.graph().end().0, dossier.now().essentials_digest())
}

fn name_of(history: &History, index: u32) -> String {
    tideline_api::spell(&history.dossier.graph().name(tideline_core::Op(index)))
}
