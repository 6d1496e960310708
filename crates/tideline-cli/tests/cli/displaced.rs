//! A peer or a hub whose home goes away from its path stops, says so, and starts again when it is back.

use std::{
    fs,
    io::{BufRead, BufReader},
    process::{Child, Stdio},
};

use anyhow::{Context, Result};
use tideline_harness::Sandbox;

use crate::founder;

struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn a_peer_and_a_hub_leave_nothing_in_their_homes_place_and_start_again_when_it_is_back()
-> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, away) = (founder(&sandbox)?, sandbox.path().join("away"));
    let peer = format!(
        "up --no-open --no-discovery --listen 127.0.0.1:0 --api {}",
        sandbox.lasting_address()?
    );
    for line in [&peer, "hub --listen 127.0.0.1:0 --metrics 127.0.0.1:0"] {
        let mut running =
            Running(ann.command(line)?.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?);
        let mut greetings = BufReader::new(running.0.stdout.take().context("no output")?).lines();
        let mut complaints = BufReader::new(running.0.stderr.take().context("no output")?).lines();
        greetings.next().context("it did not start")??;

        fs::rename(ann.home(), &away).and_then(|()| fs::create_dir(ann.home()))?;
        let complaint = format!("{} is no longer the home", ann.home().display());
        assert!(complaints.any(|line| line.is_ok_and(|it| it.contains(&complaint))));
        // Only an empty folder can be removed.
        fs::remove_dir(ann.home()).and_then(|()| fs::rename(&away, ann.home()))?;
        greetings.next().context("it did not start again")??;
        ann.run("edit d notes --at 0 --insert 'Back. '")?;
    }
    assert_eq!(ann.run("cat d notes")?, "Back. Back. The tide");
    Ok(())
}

#[test]
fn a_peer_that_cannot_start_again_refuses_edits_and_leaves_the_home_to_commands() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (mut ann, away) = (founder(&sandbox)?, sandbox.path().join("away"));
    ann.up_with(|it| it.arg("--manual"))?;
    fs::rename(ann.home(), &away)?;
    let refusal =
        ann.process()?.api().get::<serde_json::Value>("/identity").err().context("it answered")?;
    assert!(format!("{refusal:#}").contains("is no longer the home"));
    fs::rename(&away, ann.home())?;
    ann.run("edit d notes --at 0 --insert 'Back. '")?;
    assert_eq!(ann.run("cat d notes")?, "Back. The tide");
    Ok(())
}
