//! A copy that is damaged or half received does nothing that depends on what it lacks, and is no trap.

use anyhow::Result;
use tideline_api::bundle::{Bundle, Extent};
use tideline_harness::{HubProcess, Laptop, Sandbox};

use crate::{
    colleague, count,
    damage::{assert_sound, ruin, warnings},
    founder,
    proofs::lose_proofs,
    reads_news_at, refusal, standing,
    trustees::trustees,
};

#[test]
fn a_removal_waits_for_its_subjects_lost_work_unless_the_admin_runs_that_risk() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let [bob, cy, dee] = ["Bob", "Cy", "Dee"].map(|it| colleague(&sandbox, &ann, it, "editor"));
    let (bob, cy, dee) = (bob?, cy?, dee?);
    for author in [&bob, &cy] {
        author.run(&format!("edit d notes --at 0 --insert {}.", author.name))?;
        ann.receive("d", author)?;
    }
    ruin(&ann, 1)?;
    ruin(&ann, 0)?;

    for line in ["revoke d Bob --yes", "grant d Bob --role reader --yes"] {
        let said = refusal(&ann, line)?;
        assert!(said.contains("any work of Bob") && said.contains("--despite-damage"), "{said}");
    }
    assert!(ann.json("revoke d Bob --yes").is_err());
    assert_eq!(standing(&ann, &bob)?, "editor");
    // Nothing of Dee's is missing.
    ann.run("revoke d Dee --yes")?;
    ann.run("revoke d Cy --yes --despite-damage")?;
    assert_eq!([standing(&ann, &cy)?, standing(&ann, &dee)?], ["final"; 2]);

    ann.receive("d", &bob)?;
    ann.run("revoke d Bob --yes")?;
    assert_eq!(ann.run("cat d notes")?, "Bob.The tide");
    Ok(())
}

#[test]
fn a_damaged_copy_casts_no_vote_until_it_is_mended() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let [ann, ben, cat] = trustees(&sandbox, ["Ann", "Ben", "Cat"])?;
    ben.run("edit d notes --at 0 --insert Ben.")?;
    ann.receive("d", &ben)?;
    ruin(&ann, 0)?;
    let vote = format!("vote-out d {} --yes --despite-damage", cat.key);
    assert!(refusal(&ann, &vote)?.contains("damaged on disk"));
    ann.receive("d", &ben)?;
    ann.run(&vote).map(drop)
}

#[test]
fn removing_someone_everywhere_fails_where_the_copy_cannot_tell_who_is_a_member() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    ruin(&ann, 0)?;
    ann.run("new other")?;
    ann.run(&format!("grant other {} --role editor", dee.key))?;
    let said = refusal(&ann, &format!("revoke --everywhere {} --yes", dee.key))?;
    assert!(said.contains("damaged on disk"), "{said}");
    assert_eq!(ann.json("members other")?["removed"][&dee.key], "final");
    Ok(())
}

#[test]
fn a_bar_outlasts_an_accepted_loss_until_its_subject_is_readmitted() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let id = ann.field("status d", "dossier")?;
    let inventory = ann.home().join(format!("records/{id}.inventory.record"));
    let older = std::fs::read(&inventory)?;
    let eve = colleague(&sandbox, &ann, "Eve", "editor")?;
    ann.run("revoke d Eve --yes")?;
    ruin(&ann, 1)?;
    ruin(&ann, 0)?;
    lose_proofs(&ann)?;
    assert!(ann.run("accept-loss d --yes")?.contains("stays barred"));
    // Nor does an older copy of the inventory lift it.
    std::fs::write(inventory, older)?;
    assert_sound(&ann)?;

    // She brings back the grant that was lost with her removal.
    ann.receive("d", &eve)?;
    ann.up()?;
    assert!(!reads_news_at(&eve, &ann)?);
    assert!(ann.run("status d")?.contains("--readmit"));
    ann.run("accept-loss d --readmit --yes")?;
    assert!(reads_news_at(&eve, &ann)?);
    Ok(())
}

#[test]
fn a_copy_that_lacks_a_removal_puts_nothing_new_in_a_bundle() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    colleague(&sandbox, &ann, "Eve", "editor")?;
    let bob = colleague(&sandbox, &ann, "Bob", "editor")?;
    ann.run("edit d notes --at 0 --insert 'Old. '")?;
    ann.run("revoke d Eve --yes")?;
    ruin(&ann, 0)?;
    lose_proofs(&ann)?;
    ann.run("edit d notes --at 0 --insert 'New. '")?;
    bob.receive("d", &ann)?;
    assert_eq!(bob.run("cat d notes")?, "Old. The tide");

    ann.run("revoke d Eve --yes")?;
    bob.receive("d", &ann)?;
    assert_eq!(bob.run("cat d notes")?, "New. Old. The tide");
    Ok(())
}

/// Gives `to` a first copy that is not known to be whole, and leaves the bundle `whole`.
pub fn read_half_copy(sandbox: &Sandbox, from: &Laptop, to: &Laptop) -> Result<()> {
    from.run("bundle write d whole")?;
    let whole = std::fs::read(sandbox.path().join("whole"))?;
    let part = Bundle { extent: Extent::Rest, ..Bundle::decode(&whole)? };
    std::fs::write(sandbox.path().join("part"), part.encode())?;
    to.run("bundle read part").map(drop)
}

#[test]
fn half_a_copy_that_has_lost_its_notices_sends_again_once_it_is_whole() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (mut ann, bob) = (founder(&sandbox)?, Laptop::new(&sandbox, "Bob")?);
    ann.run(&format!("grant d {} --role editor", bob.key))?;
    read_half_copy(&sandbox, &ann, &bob)?;
    let id = bob.field("status d", "dossier")?;
    for record in ["notices", "notices-copy", "inventory", "inventory-copy"] {
        std::fs::write(bob.home().join(format!("records/{id}.{record}.record")), [7; 99])?;
    }
    ann.up()?;
    bob.sync("d", &ann)?;
    bob.run("edit d notes --at 0 --insert 'New. '")?;
    bob.sync("d", &ann)?;
    assert_eq!(ann.run("cat d notes")?, "New. The tide");
    Ok(())
}

#[test]
fn text_from_half_a_first_copy_is_said_to_be_a_part() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, bob) = (founder(&sandbox)?, Laptop::new(&sandbox, "Bob")?);
    ann.run(&format!("grant d {} --role editor", bob.key))?;
    read_half_copy(&sandbox, &ann, &bob)?;

    let lines = ["cat d notes", "export d out", "--json export d out", "list d", "excluded d"];
    let more = ["collisions d", "log d", "exhibits d", "members d", "trustees d", "permissions d"];
    let lines = [&lines[..], &more].concat();
    for line in &lines {
        assert!(warnings(&bob, line)?.contains("Only part of this dossier"), "`{line}` is silent");
    }
    // The record that says so is not all that remembers it.
    let id = bob.field("status d", "dossier")?;
    for record in ["incomplete", "summary"] {
        std::fs::remove_file(bob.home().join(format!("records/{id}.{record}.record")))?;
    }
    assert_eq!(bob.json("status d")?["complete"], false);

    bob.run("bundle read whole")?;
    lines.into_iter().try_for_each(|line| warnings(&bob, line).map(|said| assert_eq!(said, "")))
}

#[test]
fn a_bar_outlasts_the_loss_of_the_whole_log() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let eve = colleague(&sandbox, &ann, "Eve", "editor")?;
    ann.run("revoke d Eve --yes")?;
    let id = ann.field("status d", "dossier")?;
    std::fs::remove_file(ann.home().join(format!("dossiers/{id}.db")))?;
    lose_proofs(&ann)?;
    ann.run(&format!("accept-loss {id} --yes"))?;

    ann.receive("d", &eve)?;
    assert_sound(&ann)?;
    ann.up()?;
    assert!(!reads_news_at(&eve, &ann)?);
    // Removing her again does not let her read what was written while she was barred.
    ann.run("revoke d Eve --yes")?;
    assert!(!reads_news_at(&eve, &ann)?);
    assert_eq!(standing(&eve, &eve)?, "final");
    Ok(())
}

#[test]
fn a_move_leaves_behind_someone_who_is_still_barred_after_an_accepted_loss() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let eve = colleague(&sandbox, &ann, "Eve", "editor")?;
    ann.run("revoke d Eve --yes")?;
    ruin(&ann, 1)?;
    ruin(&ann, 0)?;
    lose_proofs(&ann)?;
    ann.run("accept-loss d --yes")?;
    ann.receive("d", &eve)?;
    assert_eq!(standing(&ann, &eve)?, "editor");
    ann.run("move d --yes")?;
    assert_eq!(standing(&ann, &eve)?, "unlisted");
    Ok(())
}

#[test]
fn a_copy_that_lacks_a_removal_exports_nothing_new_as_evidence() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    colleague(&sandbox, &ann, "Eve", "editor")?;
    let old = count(&ann, "operations")?;
    ann.run("revoke d Eve --yes")?;
    ruin(&ann, 0)?;
    lose_proofs(&ann)?;
    ann.run("edit d notes --at 0 --insert 'New. '")?;
    let new = count(&ann, "operations")?;
    assert!(warnings(&ann, "bundle write d backup")?.contains("no backup of it"));

    ann.up()?;
    let api = ann.process()?.api();
    let evidence = |version| api.get_bytes(&format!("/dossiers/d/evidence/{version}"));
    assert!(evidence(old).is_ok() && evidence(new).is_err());
    ann.run("revoke d Eve --yes")?;
    evidence(new).map(drop)
}

#[test]
fn removing_someone_everywhere_fails_where_the_copy_cannot_be_read() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    let log = ann.home().join(format!("dossiers/{}.db", ann.field("status d", "dossier")?));
    ann.run("new other")?;
    ann.run(&format!("grant other {} --role editor", dee.key))?;
    std::fs::remove_file(&log)?;
    std::fs::create_dir(&log)?;
    let said = refusal(&ann, &format!("revoke --everywhere {} --yes", dee.key))?;
    assert!(said.contains("may still be a member"), "{said}");
    assert_eq!(ann.json("members other")?["removed"][&dee.key], "final");
    Ok(())
}

#[test]
fn an_admin_with_half_a_first_copy_can_stop_waiting_and_then_type_and_remove() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (mut ann, bob) = (founder(&sandbox)?, Laptop::new(&sandbox, "Bob")?);
    let eve = colleague(&sandbox, &ann, "Eve", "editor")?;
    ann.run(&format!("grant d {} --role admin", bob.key))?;
    read_half_copy(&sandbox, &ann, &bob)?;
    ann.run("edit d memo --at 0 --insert 'The rest'")?;

    let (typing, removal) = ("edit d notes --at 0 --insert 'New. '", "revoke d Eve --yes");
    for line in ["accept-loss d --yes", typing, removal] {
        assert!(refusal(&bob, line)?.contains("--half-copy"), "`{line}` names no way out");
    }
    assert!(bob.run("accept-loss d --half-copy --yes")?.contains("will exclude"));
    assert!(bob.run("status d")?.contains("sends nothing until it has heard"));
    bob.run(typing)?;
    bob.run(removal)?;

    ann.up()?;
    bob.sync("d", &ann)?;
    assert_eq!([ann.run("cat d notes")?, bob.run("cat d memo")?], ["New. The tide", "The rest"]);
    assert_eq!(standing(&ann, &eve)?, "final");
    assert_sound(&bob)
}

#[test]
fn a_damaged_copy_grants_a_role_only_if_it_has_every_change_of_permissions() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, dee) = (founder(&sandbox)?, Laptop::new(&sandbox, "Dee")?);
    let bob = colleague(&sandbox, &ann, "Bob", "editor")?;
    ruin(&ann, 0)?;
    let grant = format!("grant d {} --role editor --yes", dee.key);
    for line in [grant.clone(), format!("{grant} --despite-damage")] {
        assert!(refusal(&ann, &line)?.contains("depends on what is missing"));
    }
    ann.receive("d", &bob)?;
    bob.run("edit d notes --at 0 --insert Bob.")?;
    ann.receive("d", &bob)?;
    ruin(&ann, 0)?;
    assert!(warnings(&ann, &grant)?.contains("damaged on disk"));
    Ok(())
}

#[test]
fn a_copy_that_lacks_a_removal_leaves_its_new_work_at_a_hub_only_with_that_removal() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let ann = founder(&sandbox)?;
    let eve = colleague(&sandbox, &ann, "Eve", "editor")?;
    let bob = colleague(&sandbox, &ann, "Bob", "editor")?;
    ann.run(&format!("hubs d --add {}", hub.address()))?;
    ann.run("sync d")?;
    [&bob, &eve].into_iter().try_for_each(|it| it.receive("d", &ann))?;
    ann.run("revoke d Eve --yes")?;
    ruin(&ann, 0)?;
    lose_proofs(&ann)?;
    ann.run("edit d notes --at 0 --insert 'New. '")?;
    let texts = || {
        [&ann, &bob, &eve].iter().for_each(|it| _ = it.run("sync d"));
        anyhow::Ok([bob.run("cat d notes")?, eve.run("cat d notes")?])
    };
    assert!(ann.run("sync d").is_err());
    assert_eq!(texts()?, ["The tide"; 2]);

    ann.run("revoke d Eve --yes")?;
    assert_eq!(texts()?, ["New. The tide", "The tide"]);
    Ok(())
}

#[test]
fn half_a_copy_whose_peer_is_killed_at_once_stays_a_part_though_its_record_is_lost() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, mut bob) = (founder(&sandbox)?, Laptop::new(&sandbox, "Bob")?);
    ann.run(&format!("grant d {} --role editor", bob.key))?;
    bob.up()?;
    read_half_copy(&sandbox, &ann, &bob)?;
    let id = bob.field("status d", "dossier")?;
    drop(bob.take_process());
    std::fs::remove_file(bob.home().join(format!("records/{id}.incomplete.record")))?;
    assert_eq!(bob.json("status d")?["complete"], false);

    // With every record gone, the copy is not taken for an up-to-date one either.
    std::fs::remove_dir_all(bob.home().join("records"))?;
    assert!(bob.run("status d")?.contains("sends nothing until it has heard"));
    Ok(())
}

#[test]
fn repeating_a_lost_removal_takes_back_only_its_subjects_later_promotions() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let [dee, ed] = ["Dee", "Ed"].map(|it| colleague(&sandbox, &ann, it, "reader"));
    let (dee, ed, mal) = (dee?, ed?, colleague(&sandbox, &ann, "Mal", "admin")?);
    mal.run(&format!("grant d {} --role editor --yes", dee.key))?;
    ann.receive("d", &mal)?;
    ann.run("revoke d Mal --yes")?;
    ruin(&ann, 0)?;
    lose_proofs(&ann)?;
    mal.run(&format!("grant d {} --role admin --yes", ed.key))?;
    ann.receive("d", &mal)?;
    assert!(ann.run("revoke d Mal --yes")?.contains("This also demotes Ed"));
    assert_eq!([standing(&ann, &dee)?, standing(&ann, &ed)?], ["editor", "reader"]);
    Ok(())
}

#[test]
fn colleagues_keep_the_bar_of_an_admin_who_has_accepted_the_loss_of_a_removal() -> Result<()> {
    for is_readmitted in [false, true] {
        let sandbox = Sandbox::new()?;
        let ann = founder(&sandbox)?;
        let mut ben = colleague(&sandbox, &ann, "Ben", "admin")?;
        let eve = colleague(&sandbox, &ann, "Eve", "editor")?;
        ben.receive("d", &eve)?;
        ann.run("revoke d Eve --yes")?;
        ruin(&ann, 1)?;
        ruin(&ann, 0)?;
        lose_proofs(&ann)?;
        ann.run("accept-loss d --yes")?;
        ben.receive("d", &ann)?;
        ben.up()?;
        assert!(!reads_news_at(&eve, &ben)?);
        assert!(ben.run("status d")?.contains("has lost a removal of Eve"));
        if is_readmitted {
            ann.run("accept-loss d --readmit --yes")?;
            ben.receive("d", &ann)?;
        } else {
            ben.run("revoke d Eve --yes")?;
            _ = eve.sync("d", &ben);
            assert_eq!(eve.run("cat d notes")?, "The tide");
            ben.run(&format!("grant d {} --role editor --yes", eve.key))?;
        }
        assert!(reads_news_at(&eve, &ben)?);
    }
    Ok(())
}
