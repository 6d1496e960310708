//! A copy that may have forgotten a removal sends its work to a lone colleague only on its user's word.

use anyhow::Result;
use tideline_harness::{Laptop, Sandbox};

use crate::{colleague, copy_folder, founder, refusal};

fn copy_back(sandbox: &Sandbox, laptop: &Laptop) -> Result<()> {
    let backup = sandbox.path().join("backup");
    copy_folder(laptop.home(), &backup)?;
    copy_folder(&backup, laptop.home())
}

#[test]
fn a_restored_home_takes_what_one_colleague_has_and_asks_before_it_sends() -> Result<()> {
    for is_running in [false, true] {
        let sandbox = Sandbox::new()?;
        let mut ann = founder(&sandbox)?;
        colleague(&sandbox, &ann, "Cy", "editor")?;
        let mut bob = colleague(&sandbox, &ann, "Bob", "editor")?;
        copy_back(&sandbox, &bob)?;
        ann.run("edit d notes --at 0 --insert 'Hers. '")?;
        ann.up()?;
        if is_running {
            bob.up()?;
        }
        let sync = format!("sync d --with {}", ann.address()?);
        assert!(bob.run(&sync)?.contains("your next work waits"));
        bob.run("edit d notes --at 0 --insert 'His. '")?;
        for line in [sync.clone(), format!("{sync} --yes")] {
            let said = refusal(&bob, &line)?;
            assert!(said.contains("forgotten") && said.contains("--still-a-member"), "{said}");
        }
        assert!(bob.json(&sync).is_err_and(|it| it.to_string().contains("pending")));
        assert!(refusal(&bob, &format!("{sync} --still-a-member Cy"))?.contains("forgotten"));
        assert_eq!(ann.run("cat d notes")?, "Hers. The tide");
        assert!(
            bob.run(&format!("{sync} --still-a-member {}", ann.key))?.contains("Both are done")
        );
        assert_eq!(ann.run("cat d notes")?, "His. Hers. The tide");
    }
    Ok(())
}

#[test]
fn a_restored_home_with_unsent_work_takes_that_word_with_a_ticket_too() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    colleague(&sandbox, &ann, "Cy", "editor")?;
    let bob = colleague(&sandbox, &ann, "Bob", "editor")?;
    copy_back(&sandbox, &bob)?;
    bob.run("edit d notes --at 0 --insert 'His. '")?;
    ann.up()?;
    let join = format!("join {}", ann.field("ticket d", "ticket")?);
    let said = refusal(&bob, &join)?;
    assert!(said.contains("forgotten") && said.contains("--still-a-member"), "{said}");
    assert_eq!(ann.run("cat d notes")?, "The tide");
    bob.run(&format!("{join} --still-a-member {}", ann.key))?;
    assert_eq!(ann.run("cat d notes")?, "His. The tide");
    Ok(())
}

#[test]
fn a_copied_home_that_joins_waits_for_nobody_only_if_its_user_names_the_source() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    colleague(&sandbox, &ann, "Cy", "editor")?;
    ann.up()?;
    let ways =
        [("ticket", false), ("ticket", true), ("sync", false), ("sync", true), ("bundle", false)];
    for (way, is_named) in ways {
        let guest = Laptop::new(&sandbox, &format!("{way}-{is_named}"))?;
        copy_back(&sandbox, &guest)?;
        let ticket = ann.field(&format!("grant d {} --role editor", guest.key), "ticket")?;
        let word = if is_named { format!("--still-a-member {}", ann.key) } else { String::new() };
        let id = ann.field("status d", "dossier")?;
        match way {
            "ticket" => _ = guest.run(&format!("join {ticket} {word}"))?,
            "sync" => _ = guest.json(&format!("sync {id} --with {} {word}", ann.address()?))?,
            _ => guest.receive("d", &ann)?,
        }
        assert_eq!(guest.run("status d")?.contains("sends nothing until"), !is_named, "{way}");
    }
    Ok(())
}

#[test]
fn a_bundle_never_shows_that_its_dossier_is_newer_than_the_copying() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let bob = Laptop::new(&sandbox, "Bob")?;
    copy_back(&sandbox, &bob)?;
    bob.run("list")?;
    let ann = founder(&sandbox)?;
    colleague(&sandbox, &ann, "Cy", "editor")?;
    ann.run(&format!("grant d {} --role editor", bob.key))?;
    bob.receive("d", &ann)?;
    assert!(bob.json("status d")?["listening"].is_object());
    Ok(())
}

#[test]
fn nor_does_a_home_that_has_lost_only_its_log_and_so_knows_who_was_removed() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    colleague(&sandbox, &ann, "Cy", "editor")?;
    let mut bob = colleague(&sandbox, &ann, "Bob", "editor")?;
    bob.run("edit d notes --at 0 --insert 'Old. '")?;
    ann.receive("d", &bob)?;
    let id = ann.field("status d", "dossier")?;
    std::fs::remove_file(bob.home().join(format!("dossiers/{id}.db")))?;
    bob.up()?;
    ann.sync("d", &bob)?;
    bob.run("edit d notes --at 0 --insert 'New. '")?;
    ann.sync("d", &bob)?;
    assert_eq!(ann.run("cat d notes")?, "New. Old. The tide");
    Ok(())
}
