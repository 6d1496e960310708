//! What a user sees besides the story: clauses with their numbers, comments and named versions.
//!
//! The checker's model knows none of those. So the founder makes them before the story begins, and
//! peers are only compared with each other, whether they have restarted, joined late or never stopped.

use std::{
    collections::BTreeMap,
    path::Path,
    process::{Command, Stdio},
};

use anyhow::{Result, anyhow};
use serde_json::{Value, json};

use super::{
    api::{Answer, Api},
    laptop::{Ready, Running},
    program,
};

const LEASE: &str = "the lease";
const HEADING: &str = "Draft\n";
const CLAUSES: &str = "Rent is due.\nNotice is written.";
/// The fields that say how a peer holds an operation, and so may differ between peers.
const LOCAL_FIELDS: [&str; 2] = ["claimed_at_s", "operations"];

/// Gives the founder's home a lease whose heading has been deleted, with a comment and a named version.
pub fn furnish(home: &Path, dossier: &str) -> Result<()> {
    let mut up = Command::new(program("tideline")?);
    up.arg("--home").arg(home).args(["--json", "up", "--manual", "--no-open", "--no-discovery"]);
    up.args(["--listen", "127.0.0.1:0", "--api", "127.0.0.1:0"]).stderr(Stdio::null());
    let mut peer = Running::start(&mut up)?;
    let Ready { api, token, .. } = peer.line()?;
    write_lease(&Api::new(&api, &token, dossier)).map_err(|failure| anyhow!("{failure:?}"))
}

fn write_lease(api: &Api) -> Answer<()> {
    let text = [HEADING, CLAUSES].concat();
    let heads = [0].into_iter().chain(text.match_indices('\n').map(|(at, _)| at + 1));
    let style = |slot: usize| json!({"attribute": "paragraph", "from": slot, "to": slot + 1, "value": slot.min(1)});
    let spans = Vec::from_iter(heads.map(style));
    let formats = json!({"values": ["heading 1", "number 0"], "spans": spans});
    let post = |path, body| api.post::<Value>(path, &body);
    let made = post("filing", json!({"make": {"name": LEASE, "text": text, "formats": formats}}))?;
    post("edit", json!({"document": LEASE, "at": 0, "delete": HEADING.len()}))?;
    let status: Value = api.get("status")?;
    let comment = json!({
        "document": made["op"], "operations": status["operations"], "from": 0, "to": 4, "text": "When?"
    });
    post("comments", json!({"comment": comment}))?;
    post("versions", json!({"name": "Agreed"})).map(drop)
}

/// A hash of each answer, by its route.
pub fn read(api: &Api) -> Answer<BTreeMap<String, String>> {
    let mut views = BTreeMap::new();
    let mut view = |route: String| -> Answer<Value> {
        let mut answer = api.get(&route)?;
        forget_local_fields(&mut answer);
        views
            .insert(route, format!("{:.16}", blake3::hash(answer.to_string().as_bytes()).to_hex()));
        Ok(answer)
    };
    view("comments".into())?;
    let [documents, versions] = [view("documents".into())?, view("versions".into())?];
    let [documents, versions] =
        [&documents, &versions].map(|it| it.as_array().into_iter().flatten());
    let now = u32::MAX.to_string();
    for lease in documents.filter(|it| it["name"] == LEASE).filter_map(|it| it["id"].as_str()) {
        for version in versions.clone().filter_map(|it| it["id"].as_str()) {
            view(format!("history/{lease}/{version}"))?;
            view(format!("history/{lease}/{version}/{now}"))?;
        }
    }
    Ok(views)
}

fn forget_local_fields(answer: &mut Value) {
    match answer {
        Value::Object(fields) => {
            fields.retain(|name, _| !LOCAL_FIELDS.contains(&name.as_str()));
            fields.values_mut().for_each(forget_local_fields);
        }
        Value::Array(items) => items.iter_mut().for_each(forget_local_fields),
        _ => {}
    }
}
