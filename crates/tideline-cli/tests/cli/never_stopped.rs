//! With no attacker, nothing that a member does holds up their next edit or revocation.

use anyhow::Result;
use tideline_attacks::junk::Junk;
use tideline_harness::Sandbox;

use crate::{await_agreement, colleague, connect, count, founder, import, write_unchecked};

#[test]
fn a_revocation_after_a_large_import_reaches_a_connected_colleague() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mut bob = colleague(&sandbox, &ann, "Bob", "editor")?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    connect(&mut bob, &mut ann)?;
    import(&sandbox, &ann, "archive", 10_000_000)?;
    ann.run(&format!("revoke d {} --yes", mal.key))?;
    await_agreement(&bob, &ann)?;
    assert_eq!(bob.json("members d")?["removed"][&mal.key], "final");
    Ok(())
}

#[test]
fn an_editors_million_offline_keystrokes_reach_a_colleague() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let bob = colleague(&sandbox, &ann, "Bob", "editor")?;
    write_unchecked(&sandbox, &bob, |dossier, signer| {
        Junk::Keystrokes.write(dossier, signer, 48_000_000)
    })?;
    ann.up()?;
    assert_eq!(bob.sync("d", &ann)?, ann.field("status d", "digest")?);
    assert!(count(&ann, "operations")? > 1_000_000);
    Ok(())
}

#[test]
fn a_member_twenty_grants_deep_is_heard_by_a_peer_that_knows_of_none_of_them() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mut last = colleague(&sandbox, &ann, "Deputy1", "admin")?;
    for depth in 2..=20 {
        last = colleague(&sandbox, &last, &format!("Deputy{depth}"), "admin")?;
    }
    last.run("edit d notes --at 0 --insert 'Far off. '")?;
    ann.up()?;
    last.sync("d", &ann)?;
    assert_eq!(ann.run("cat d notes")?, "Far off. The tide");
    Ok(())
}
