//! Every mistake gets a cause and a hint, and changes nothing.

use std::{
    ffi::OsStr,
    net::{TcpListener, UdpSocket},
    os::unix::ffi::OsStrExt,
};

use anyhow::Result;
use tideline_harness::{Laptop, Sandbox};

use crate::{colleague, founder, refusal};

/// Runs each command, which must fail with those words, and leave the home as it was.
fn assert_refused(laptop: &Laptop, cases: &[(&str, &str)]) -> Result<()> {
    let state = || Ok::<_, anyhow::Error>((laptop.run("--json list")?, laptop.run("log d")?));
    let before = state()?;
    for (line, words) in cases {
        let complaint = refusal(laptop, line)?;
        assert!(complaint.contains(words), "`{line}` said: {complaint}");
        assert_eq!(state()?, before, "after `{line}`");
    }
    Ok(())
}

#[test]
fn mistakes_are_explained_alike_with_and_without_a_running_peer() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let unusable_key = format!("grant d {} --role editor", "0".repeat(64));
    let cases = [
        ("status nowhere", "no dossier here matches"),
        ("status ''", "hint"),
        ("cat d nothing", "no document is called"),
        ("edit d notes --at 9 --insert x", "beyond the document's 8 characters"),
        ("edit d notes --at 7 --delete 2", "beyond the document's 8 characters"),
        ("edit d notes --at 4294967295 --delete 2", "beyond"),
        ("edit d notes --at -1 --insert x", "invalid value"),
        ("edit d fresh --at 1 --insert x", "beyond the document's 0 characters"),
        ("edit d notes --at 0", "would change nothing"),
        ("edit d '' --at 0 --insert x", "cannot be a name"),
        ("join not-a-ticket", "ticket"),
        ("grant d Zed --role editor", "no person here matches"),
        (&unusable_key, "is not a key"),
        ("grant d Ann --role king", "role"),
        ("revoke d Ann --yes", "last admin"),
        ("revoke d Ann --since zz --yes", "no operation here matches"),
        ("contest d --yes", "no removal"),
        ("sync d --with somebody", "KEY@IP:PORT"),
        ("new e --quorum 2", "quorum"),
        ("new e --admin 1234", "is not a key"),
        ("restore d --all", "no such passage"),
    ];
    assert_refused(&ann, &cases)?;
    ann.up()?;
    assert_refused(&ann, &cases)
}

#[test]
fn a_role_that_is_too_low_changes_nothing() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let eve = colleague(&sandbox, &ann, "Eve", "reader")?;
    let cases = [
        ("edit d notes --at 0 --insert x", "needs the role of editor, and you are a reader"),
        ("name d Eve Queen", "needs the role of admin"),
        ("grant d Eve --role admin", "needs the role of admin"),
        ("revoke d Ann --yes", "needs the role of admin"),
    ];
    assert_refused(&eve, &cases)
}

#[test]
fn what_is_not_text_is_refused_in_an_argument_and_in_a_file() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let mut edit = ann.command("--json edit d notes --at 0 --insert")?;
    let output = edit.arg(OsStr::from_bytes(b"caf\xe9")).output()?;
    let problem: serde_json::Value = serde_json::from_slice(&output.stderr)?;
    assert!(!output.status.success() && problem["hint"].is_string());
    assert_eq!(problem["cause"], "an argument is not valid UTF-8");
    assert_eq!(ann.run("cat d notes")?, "The tide");

    std::fs::create_dir(sandbox.path().join("in"))?;
    std::fs::write(sandbox.path().join("in/good.md"), "fine")?;
    std::fs::write(sandbox.path().join("in/scan.md"), b"%PDF-1.4 1 0 obj")?;
    assert_refused(&ann, &[("import d in", "scan.md is a PDF")])?;
    std::fs::write(sandbox.path().join("in/scan.md"), b"caf\xc3\xa9 cr\xc3\xa8me \xe2")?;
    assert_refused(&ann, &[("import d in", "scan.md is damaged")])
}

#[test]
fn a_busy_port_or_home_is_named() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let udp = UdpSocket::bind("127.0.0.1:0")?;
    let tcp = TcpListener::bind("127.0.0.1:0")?;
    let up = |listen: &str, api: &str| format!("up --no-open --listen {listen} --api {api}");
    let udp = &udp.local_addr()?.to_string();
    let tcp = &tcp.local_addr()?.to_string();
    let free = "127.0.0.1:0";
    assert_refused(&ann, &[(&up(udp, free), udp), (&up(free, tcp), tcp)])?;
    assert_refused(&ann, &[(&up(free, "0.0.0.0:0"), "open to other machines")])?;
    ann.up()?;
    assert_refused(&ann, &[(&up(free, free), "already running")])
}

#[test]
fn a_ticket_is_useless_to_someone_who_was_not_invited() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mal = Laptop::new(&sandbox, "Mal")?;
    ann.up()?;
    let ticket = ann.field("ticket d", "ticket")?;
    for ticket in [&ticket, &ticket[..ticket.len() - 3]] {
        refusal(&mal, &format!("join {ticket}"))?;
        assert_eq!(mal.json("list")?, serde_json::json!([]));
    }
    Ok(())
}
