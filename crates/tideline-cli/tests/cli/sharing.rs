//! Joining and syncing over real sockets.

use anyhow::Result;
use tideline_harness::{Laptop, Sandbox};
use tideline_node::{BadTicket, Ticket};

use crate::{founder, refusal};

#[test]
fn someone_with_no_running_peer_joins_works_offline_and_syncs() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let dee = Laptop::new(&sandbox, "Dee")?;
    ann.up()?;
    ann.invite("d", &dee, "editor")?;
    dee.run("edit d notes --at 8 --insert ' is out 🌊.'")?;
    dee.run("edit d notes --at 17 --delete 1 --insert '!'")?;
    ann.run("edit d notes --at 4 --insert 'low '")?;

    assert_eq!(dee.sync("d", &ann)?, ann.field("status d", "digest")?);
    for laptop in [&ann, &dee] {
        assert_eq!(laptop.run("cat d notes")?, "The low tide is out 🌊!");
    }
    Ok(())
}

#[test]
fn a_ticket_made_offline_leads_to_where_the_peer_last_ran() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mut dee = Laptop::new(&sandbox, "Dee")?;
    ann.up()?;
    ann.invite("d", &dee, "editor")?;
    dee.up_with(|command| command)?;
    let ticket = dee.field("ticket d", "ticket")?;
    dee.down()?;
    // This goes online for a moment, at an address that nobody should remember.
    dee.sync("d", &ann)?;
    let whereabouts =
        |ticket: String| Ok::<_, BadTicket>(ticket.parse::<Ticket>()?.peers.remove(0));
    assert_eq!(whereabouts(dee.field("ticket d", "ticket")?)?, whereabouts(ticket)?);
    Ok(())
}

#[test]
fn status_says_which_peers_hold_what_is_saved() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mut dee = Laptop::new(&sandbox, "Dee")?;
    assert!(ann.run("status d")?.contains("you are offline"));
    ann.up()?;
    dee.up()?;
    ann.invite("d", &dee, "editor")?;
    dee.sync("d", &ann)?;
    let status = dee.run("status d")?;
    assert!(status.contains("Ann (") && status.contains("holds all that you have"), "{status}");
    Ok(())
}

#[test]
fn a_removed_peer_learns_why_and_reads_nothing_new() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let dee = Laptop::new(&sandbox, "Dee")?;
    ann.up()?;
    ann.invite("d", &dee, "editor")?;
    ann.run("revoke d Dee --yes")?;
    ann.run("edit d notes --at 0 --insert 'Secret. '")?;
    dee.run("edit d notes --at 8 --insert ' turns'")?;

    dee.sync("d", &ann)?;
    assert_eq!(dee.run("cat d notes")?, "The tide");
    assert!(dee.run("status d")?.contains("You have been removed"));
    assert!(refusal(&dee, "edit d notes --at 0 --insert x")?.contains("you are removed"));
    assert!(ann.run("excluded d")?.contains("[+ turns+]"));
    Ok(())
}

#[test]
fn a_ticket_from_a_peer_that_was_never_up_says_what_to_do_instead() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mut dee = Laptop::new(&sandbox, "Dee")?;
    let granted = ann.command(&format!("grant d {} --role editor", dee.key))?.output()?;
    assert!(String::from_utf8(granted.stderr)?.contains("this ticket has no address"));
    let ticket = ann.field("ticket d", "ticket")?;
    let id = ann.field("status d", "dossier")?;
    ann.up()?;
    dee.up()?;
    assert!(refusal(&dee, &format!("join {ticket}"))?.contains(&format!("tideline sync {id}")));
    dee.sync(&id, &ann)?;
    assert_eq!(dee.run("cat d notes")?, "The tide");
    Ok(())
}
