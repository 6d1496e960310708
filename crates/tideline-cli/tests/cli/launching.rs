//! `tideline launch`, as a desktop runs it: with no terminal, and nobody to read what it prints.

use std::{
    fs,
    net::TcpListener,
    path::Path,
    process::{Command, Stdio},
    thread::sleep,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use tideline_harness::{Sandbox, process};
use tideline_store::Home;

/// A launcher on a desktop whose only application writes down what it is asked to open.
fn launcher(sandbox: &Sandbox, home: &Path, api: &str) -> Result<Command> {
    let opener = sandbox.path().join("xdg-open");
    if !opener.exists() {
        // A shell writes it. A child that another test is starting could inherit the file from this
        // process, and nothing can run it while that has it open.
        let script = "#!/bin/sh\necho \"$1\" >>\"$TMPDIR/opened\"\n";
        let write = ["-c", r#"printf %s "$0" >"$1" && chmod +x "$1""#, script];
        ensure!(Command::new("sh").args(write).arg(&opener).status()?.success());
    }
    let mut command = Command::new(process::program()?);
    command.arg("--home").arg(home).args(["launch", "--no-discovery", "--listen", "127.0.0.1:0"]);
    command.args(["--api", api]).env("PATH", sandbox.path()).env("TMPDIR", sandbox.path());
    sandbox.enclose(&mut command).stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null());
    Ok(command)
}

/// The `nth` thing that is opened, counting from 0.
fn opened(sandbox: &Sandbox, nth: usize) -> Result<String> {
    let mut looks = (0..3000).map(|_| {
        sleep(Duration::from_millis(20));
        fs::read_to_string(sandbox.path().join("opened")).unwrap_or_default()
    });
    looks.find_map(|all| all.lines().nth(nth).map(str::to_owned)).context("nothing was opened")
}

#[test]
fn a_launch_starts_the_peer_and_lets_a_browser_in_and_a_second_only_lets_one_in() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut launch = launcher(&sandbox, &sandbox.path().join("home"), "127.0.0.1:0")?;
    let mut peer = launch.spawn()?;
    let first = fs::read_to_string(opened(&sandbox, 0)?)?;
    ensure!(launch.status()?.success());
    let second = fs::read_to_string(opened(&sandbox, 1)?)?;

    let editor = |page: &str| page.split_once("#code=").map(|(start, _)| start.to_owned());
    assert!(editor(&first).is_some() && editor(&first) == editor(&second) && first != second);
    assert!(peer.try_wait()?.is_none());
    Ok(())
}

#[test]
fn each_launch_of_a_sealed_home_leads_to_where_the_passphrase_is_awaited() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let home = sandbox.path().join("home");
    Home::open(&home)?.seal("four quite unrelated words")?;
    let mut launch = launcher(&sandbox, &home, "127.0.0.1:0")?;
    let mut peer = launch.spawn()?;
    let editor = opened(&sandbox, 0)?;
    assert!(editor.starts_with("http://127.0.0.1:"), "{editor}");
    ensure!(launch.status()?.success());
    assert_eq!(opened(&sandbox, 1)?, editor);

    // Its port may now be anyone's, so the next launch must be a peer itself.
    peer.kill()?;
    peer.wait()?;
    let mut next = launch.spawn()?;
    opened(&sandbox, 2)?;
    ensure!(launch.status()?.success());
    assert_eq!(opened(&sandbox, 3)?, opened(&sandbox, 2)?);
    assert!(next.try_wait()?.is_none());
    Ok(())
}

#[test]
fn a_launch_that_fails_shows_why() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let taken = TcpListener::bind("127.0.0.1:0")?;
    let api = taken.local_addr()?.to_string();
    assert!(!launcher(&sandbox, &sandbox.path().join("home"), &api)?.status()?.success());
    let note = fs::read_to_string(opened(&sandbox, 0)?)?;
    assert!(note.contains(&format!("cannot listen on {api}")), "{note}");
    Ok(())
}
