//! The local API: who is let in, and what it says of itself.

use std::{
    io::{Read, Write},
    net::TcpStream,
    time::Duration,
};

use anyhow::Result;
use serde_json::{Value, json};
use tideline_harness::{Api, Sandbox};

use crate::founder;

/// The status and body of a `GET` with exactly these headers.
fn get(api: &Api, path: &str, headers: &[&str]) -> Result<(u16, String)> {
    let mut stream = TcpStream::connect(api.host())?;
    let mut response = String::new();
    write!(stream, "GET {path} HTTP/1.0\r\n{}\r\n\r\n", headers.join("\r\n"))?;
    stream.read_to_string(&mut response)?;
    let body = response.split_once("\r\n\r\n").unwrap_or_default().1;
    Ok((response[9..12].parse()?, body.into()))
}

fn credentials(api: &Api) -> [String; 2] {
    [format!("Host: {}", api.host()), format!("Authorization: Bearer {}", api.token())]
}

#[test]
fn only_a_local_caller_with_the_token_is_served() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    ann.up()?;
    let api = ann.process()?.api();
    let ([host, token], origin) = (credentials(api), format!("Origin: http://{}", api.host()));
    let cases: [(&[&str], u16); 8] = [
        (&[&host, &token], 200),
        (&[&host, &token, &origin], 200),
        (&[&host], 401),
        (&[&host, "Authorization: Bearer wrong"], 401),
        (&[&token], 403),
        (&["Host: evil.example", &token], 403),
        (&[&host, &token, "Origin: http://evil.example"], 403),
        (&[&host, &token, "Origin: http://127.0.0.1:1"], 403),
    ];
    for (headers, expected) in cases {
        for path in ["/api/dossiers", "/metrics"] {
            assert_eq!(get(api, path, headers)?.0, expected, "{path} with {headers:?}");
        }
    }
    // A page at a forwarded port must not be led, with its secrets, to whoever has this port there.
    assert_eq!(get(api, "/", &["Host: localhost:1"])?.0, 403);
    assert_eq!(get(api, &format!("/api/dossiers?token={}", api.token()), &[&host])?.0, 401);
    assert!(tungstenite::connect(format!("ws://{}/api/dossiers/d/changes", api.host())).is_err());
    Ok(())
}

#[test]
fn silent_connections_push_out_each_other_but_none_that_has_shown_the_token() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    ann.up()?;
    let api = ann.process()?.api();
    let request = format!("GET /api/dossiers HTTP/1.1\r\n{}\r\n", credentials(api).join("\r\n"));
    let mut owners = TcpStream::connect(api.host())?;
    write!(owners, "{request}\r\n")?;
    owners.read_exact(&mut [0])?;

    let silent = (0..120).map(|_| TcpStream::connect(api.host())).collect::<Result<Vec<_>, _>>()?;
    ann.run("edit d notes --at 0 --insert x")?;
    for mut pushed_out in &silent[..60] {
        pushed_out.set_read_timeout(Some(Duration::from_secs(20)))?;
        assert_eq!(pushed_out.read(&mut [0])?, 0);
    }
    let mut answers = String::new();
    write!(owners, "{request}Connection: close\r\n\r\n")?;
    owners.read_to_string(&mut answers)?;
    assert_eq!(answers.matches("200 OK").count(), 2);
    Ok(())
}

#[test]
fn a_connection_outlives_a_late_body_that_the_route_has_no_use_for() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    ann.up()?;
    let api = ann.process()?.api();
    let (mut stream, headers) = (TcpStream::connect(api.host())?, credentials(api).join("\r\n"));
    write!(
        stream,
        "POST /api/dossiers/d/focus HTTP/1.1\r\n{headers}\r\nContent-Length: 2\r\n\r\n"
    )?;
    // A peer that would answer without the body is given the time to.
    stream.set_read_timeout(Some(Duration::from_secs(1)))?;
    _ = stream.peek(&mut [0]);
    stream.set_read_timeout(None)?;
    write!(stream, "{{}}GET /api/dossiers HTTP/1.1\r\n{headers}\r\nConnection: close\r\n\r\n")?;
    let mut answers = String::new();
    stream.read_to_string(&mut answers)?;
    assert_eq!(answers.matches("HTTP/1.1 20").count(), 2, "{answers}");
    Ok(())
}

#[test]
fn it_describes_and_measures_itself() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    ann.up()?;
    ann.run("edit d notes --at 0 --insert x")?;
    let api = ann.process()?.api();
    let [host, token] = credentials(api);

    let description: Value = serde_json::from_str(&get(api, "/openapi.json", &[&host])?.1)?;
    let edit = &description["paths"]["/api/dossiers/{dossier}/edit"]["post"];
    assert_eq!(edit["parameters"][0]["name"], "dossier");
    assert!(edit["requestBody"].is_object() && edit["responses"]["default"].is_object());

    let metrics = get(api, "/metrics", &[&host, &token])?.1;
    assert!(metrics.contains("\ntideline_dossiers 1\n"), "{metrics}");
    assert!(metrics.contains(r#"_count{route="/api/dossiers/{dossier}/edit",status="200"} 1"#));

    let (status, body) = get(api, "/api/nothing", &[&host, &token])?;
    assert!(status == 404 && serde_json::from_str::<Value>(&body)?["hint"].is_string());
    Ok(())
}

#[test]
fn the_websocket_tells_of_each_change() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    ann.up()?;
    let api = ann.process()?.api();
    let url = format!("ws://{}/api/dossiers/d/changes?token={}", api.host(), api.token());
    let stream = TcpStream::connect(api.host())?;
    stream.set_read_timeout(Some(Duration::from_secs(60)))?;
    let (mut socket, _) = tungstenite::client(url, stream)?;
    let mut next = || Ok::<Value, anyhow::Error>(socket.read()?.to_text()?.parse()?);
    let operations = ann.json("status d")?["operations"].clone();
    assert_eq!(next()?, json!({ "event": "watching", "operations": operations }));

    ann.run("edit d notes --at 4 --insert '🌊'")?;
    let document = &ann.json("list d")?[0]["id"];
    let change = json!([{ "document": document, "at": 4, "delete": 0, "insert": "🌊" }]);
    // That the status may have changed is told whenever the peer has done a chore.
    let mut notice = next()?;
    while notice == json!({ "event": "sync" }) {
        notice = next()?;
    }
    assert_eq!(notice["text"], change);
    Ok(())
}

#[test]
fn an_edit_from_a_character_follows_it_wherever_it_has_moved() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    ann.up()?;
    let api = ann.process()?.api();
    let edit = |from: Value, at: u32, delete: u32, insert: &str| {
        let request =
            json!({"document": "x", "from": from, "at": at, "delete": delete, "insert": insert});
        api.post::<Value>("/dossiers/d/edit", &request)
    };
    let tide = edit(Value::Null, 0, 0, "tide")?;
    let letter = |offset: u32| json!({"name": tide["name"], "offset": offset});
    edit(Value::Null, 0, 0, "the ")?;
    edit(letter(3), 1, 0, "s")?;
    edit(letter(0), 0, 1, "")?;
    let last = edit(letter(0), 1, 0, "s")?;
    assert!(edit(letter(4), 0, 0, "beyond").is_err());
    assert_eq!(api.get_bytes("/dossiers/d/documents/x")?, b"the sides");
    let tips: Value = api.get("/dossiers/d/tips")?;
    assert!(tips["names"].as_array().is_some_and(|names| names.contains(&last["name"])));
    Ok(())
}
