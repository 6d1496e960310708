//! The editor's address, under which a browser keeps unsaved typing.

use std::{fs, net::TcpListener, path::Path, process::Command};

use anyhow::{Result, ensure};
use tideline_harness::{Process, Sandbox, process};
use tideline_store::{Home, record};

use crate::founder;

const LOG: &str = "up.log";

fn up(sandbox: &Sandbox, home: &Path, flags: &[&str]) -> Result<Process> {
    let mut command = Command::new(process::program()?);
    command.arg("--home").arg(home).args(["--json", "up", "--no-open", "--no-discovery"]);
    command.args(["--listen", "127.0.0.1:0"]).args(flags);
    Process::start(sandbox.enclose(&mut command), &sandbox.path().join(LOG))
}

#[test]
fn a_home_keeps_its_editors_port_or_refuses_to_start() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let log = sandbox.path().join(LOG);
    let up = |flags: &[&str]| up(&sandbox, ann.home(), flags);
    let address = sandbox.lasting_address()?.to_string();
    up(&["--api", &address])?.shut_down()?;
    let keeps_its_address = || {
        let again = up(&[])?;
        assert_eq!(again.api().host(), address);
        again.shut_down()
    };
    keeps_its_address()?;

    let records = ["editor", "editor-copy"].map(|it| format!("records/public.{it}.record"));
    let records = records.map(|it| ann.home().join(it));
    for record in &records {
        fs::remove_file(record)?;
        keeps_its_address()?;
    }
    records.iter().try_for_each(|record| fs::write(record, "spoilt"))?;
    ensure!(up(&[]).is_err(), "it guessed its port");
    ensure!(fs::read_to_string(&log)?.contains("editor's address cannot be read"));
    up(&["--api", &address])?.shut_down()?;

    let running = up(&[])?;
    running.api().get_bytes("/pass")?;
    running.shut_down()?;
    records.iter().try_for_each(fs::remove_file)?;
    ensure!(up(&[]).is_err(), "it was taken for a home that never had an editor");
    up(&["--api", &address])?.shut_down()?;

    let _squatter = TcpListener::bind(&address)?;
    ensure!(up(&[]).is_err(), "it started on another port");
    ensure!(fs::read_to_string(&log)?.contains("another program has this home's editor's address"));
    up(&["--api", &sandbox.lasting_address()?.to_string()])?.shut_down()?;
    ensure!(fs::read_to_string(&log)?.contains(&format!("waits for `--api {address}`")));
    Ok(())
}

#[test]
fn a_home_whose_editor_was_only_ever_at_any_free_port_starts_without_one() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let running = up(&sandbox, ann.home(), &["--api", "127.0.0.1:0"])?;
    running.api().get_bytes("/pass")?;
    running.shut_down()?;
    up(&sandbox, ann.home(), &[])?.shut_down()
}

#[test]
fn so_does_one_that_an_earlier_release_served_there_without_recording_it() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    // The key of a browser that was let in is all that such a release left.
    Home::open(ann.home())?.records().put(record::BROWSER_SECRET, &[7; 32])?;
    up(&sandbox, ann.home(), &[])?.shut_down()?;
    let log = fs::read_to_string(sandbox.path().join(LOG))?;
    ensure!(log.contains("an earlier release"), "it did not say that the editor may have moved");
    Ok(())
}
