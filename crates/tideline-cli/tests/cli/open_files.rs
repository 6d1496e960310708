//! The files that a peer holds open: their locks, and the system's limit on how many there may be.

use std::process::{Command, Output};

use anyhow::Result;
use tideline_harness::{Laptop, Sandbox, process::program};
use tideline_store::Home;

use crate::founder;

#[test]
fn no_other_program_gets_into_a_log_that_has_been_verified() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let id: tideline_core::OpId = ann.field("status d", "dossier")?.parse()?;
    ann.up()?;
    ann.run("edit d notes --at 8 --insert ' turned'")?;
    ann.run("verify d")?;
    let viewer = rusqlite::Connection::open(Home::open(ann.home())?.log_path(&id.0))?;
    viewer.busy_timeout(Default::default())?;
    let read = viewer.query_row("SELECT count(*) FROM pieces", [], |_| Ok(()));
    assert_eq!(
        read.err().and_then(|it| it.sqlite_error_code()),
        Some(rusqlite::ErrorCode::DatabaseBusy)
    );
    ann.run("edit d notes --at 15 --insert ' at noon'")?;
    drop((viewer, ann.take_process()));
    assert_eq!(ann.run("cat d notes")?, "The tide turned at noon");
    Ok(())
}

#[test]
fn a_removal_from_every_dossier_raises_the_limit_on_open_files_or_names_it() -> Result<()> {
    const DOSSIERS: usize = 24;
    let sandbox = Sandbox::new()?;
    let (mut ann, ben) = (Laptop::new(&sandbox, "Ann")?, Laptop::new(&sandbox, "Ben")?);
    ann.up()?;
    for number in 0..DOSSIERS {
        ann.run(&format!("new matter{number}"))?;
        ann.run(&format!("grant matter{number} {} --role editor", ben.key))?;
    }
    ann.down()?;
    let limited = |limit: &str, line: &str| -> Result<Output> {
        let mut shell = Command::new("sh");
        shell.args(["-c", &format!("ulimit {limit} 48; exec \"$@\""), "sh"]).arg(program()?);
        Ok(shell.arg("--home").arg(ann.home()).args(line.split(' ')).output()?)
    };
    // Without --yes, it opens every dossier and signs nothing.
    let Output { stdout, stderr, .. } = limited("-n", &format!("revoke --everywhere {}", ben.key))?;
    let said = String::from_utf8([stdout, stderr].concat())?;
    assert!(said.contains("limit on open files") && !said.contains("check the disk"), "{said}");

    let done = limited("-Sn", &format!("--json revoke --everywhere {} --yes", ben.key))?;
    let report: serde_json::Value = serde_json::from_slice(&done.stdout)?;
    assert_eq!(report["revoked"].as_object().map(|it| it.len()), Some(DOSSIERS), "{done:?}");
    Ok(())
}
