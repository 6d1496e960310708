//! Who can name people, and that nobody is taken for someone else.

use anyhow::Result;
use tideline_api::bundle::Bundle;
use tideline_core::{Dossier, Setting, Signer, graph::Cut};
use tideline_harness::{Laptop, Sandbox};
use tideline_store::Home;

use crate::{colleague, founder, refusal, terminal::answering};

/// Has `author` name people with a program of their own that checks nothing, and `victim` take that in.
fn force_names(author: &Laptop, names: &[(&Laptop, &str)], victim: &Laptop) -> Result<()> {
    let file = author.home().join("forced.bundle");
    author.run(&format!("bundle write d '{}'", file.display()))?;
    let bytes = std::fs::read(&file)?;
    let bundle = Bundle::decode(&bytes)?;
    let mut dossier = Dossier::new(bundle.dossier);
    bundle.packs.iter().try_for_each(|pack| dossier.receive(pack).map(drop))?;

    let signer = Signer::from_seed(Home::open(author.home())?.seed()?);
    for (who, name) in names {
        let edit = dossier.now().set(Setting::PersonName(who.key.parse()?, name.to_string()));
        let mut author = dossier.author(&signer, 0);
        author.edit(&edit)?;
        author.seal()?.commit();
    }
    let (graph, mut sent) = (dossier.graph(), Cut::default());
    let packs = graph.packs(&mut sent, &graph.whole())?;
    let packs = packs.iter().map(Vec::as_slice).collect();
    std::fs::write(&file, Bundle { packs, ..bundle }.encode())?;
    victim.run(&format!("bundle read '{}'", file.display()))?;
    Ok(std::fs::remove_file(file)?)
}

fn role(viewer: &Laptop, who: &Laptop) -> Result<serde_json::Value> {
    Ok(viewer.json("members d")?["members"][&who.key].take())
}

#[test]
fn an_editor_who_swaps_names_with_bob_is_not_promoted_in_his_place() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let bob = colleague(&sandbox, &ann, "Bob", "editor")?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    assert!(refusal(&mal, "name d Mal Ann")?.contains("needs the role of admin"));
    let before = ann.run("members d")?;
    force_names(&mal, &[(&bob, "Mal"), (&mal, "Bob")], &ann)?;
    assert_eq!(ann.run("members d")?, before);

    let attempt = ann.run("log d")?.lines().last().map(serde_json::from_str::<serde_json::Value>);
    let attempt = attempt.transpose()?.unwrap_or_default();
    let why = ann.run(&format!("why d {}", attempt["id"]))?;
    assert!(why.contains("It changes nothing"), "{why}");

    ann.run("grant d Bob --role admin --yes")?;
    assert_eq!([role(&ann, &bob)?, role(&ann, &mal)?], ["admin", "editor"]);
    Ok(())
}

#[test]
fn a_promotion_by_name_never_happens_unasked() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let bob = colleague(&sandbox, &ann, "Bob", "reader")?;
    for who in ["Bob", &bob.key[..12]] {
        for role in ["editor", "admin"] {
            let promotion = format!("grant d {who} --role {role}");
            assert!(refusal(&ann, &promotion)?.contains(&bob.key));
            assert!(ann.json(&promotion).is_err());
        }
    }
    for who in ["Bob", &bob.key] {
        let prompt = answering(&ann, &format!("grant d {who} --role admin"), "n")?;
        assert!(prompt.contains(&bob.field("id", "fingerprint")?), "{prompt}");
        assert!(prompt.ends_with("Sign this? [y/N] "), "{prompt}");
    }
    assert_eq!(role(&ann, &bob)?, "reader");

    answering(&ann, "grant d Bob --role editor", "y")?;
    assert_eq!(role(&ann, &bob)?, "editor");
    ann.run(&format!("grant d {} --role admin", bob.key))?;
    assert_eq!(role(&ann, &bob)?, "admin");
    Ok(())
}

#[test]
fn a_name_never_beats_a_key_or_the_start_of_one() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let cy = colleague(&sandbox, &ann, "Cy", "editor")?;
    let mal = colleague(&sandbox, &ann, "Mal", "admin")?;
    for digits in [1, 3, 7, 63] {
        let start = &mal.key[..digits];
        force_names(&mal, &[(&cy, start)], &ann)?;
        mal.receive("d", &ann)?;
        let complaint = refusal(&ann, &format!("revoke d {start} --yes"))?;
        assert!(complaint.contains(&cy.key) && complaint.contains(&mal.key), "{complaint}");
    }
    force_names(&mal, &[(&cy, &mal.key)], &ann)?;
    assert!(ann.run("members d")?.contains("looks like a key"));
    ann.run(&format!("revoke d {} --yes", mal.key))?;
    assert_eq!(ann.json("members d")?["removed"], serde_json::json!({ &mal.key: "final" }));
    Ok(())
}

#[test]
fn names_that_look_alike_are_flagged_and_choose_nobody() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let bob = colleague(&sandbox, &ann, "Bob", "editor")?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    let prompt = answering(&ann, "name d Mal Воb", "n")?;
    assert!(prompt.contains(&format!("could be mistaken for Bob ({:.8})", bob.key)), "{prompt}");
    assert!(!ann.run("members d")?.contains("beware"));

    ann.run("name d Mal Воb")?;
    assert_eq!(ann.run("members d")?.matches("another name looks alike").count(), 2);
    let complaint = refusal(&ann, "grant d Bob --role admin --yes")?;
    assert!(complaint.contains(&bob.key) && complaint.contains(&mal.key), "{complaint}");
    let preview = ann.run(&format!("revoke d {} --yes", mal.key))?;
    assert!(preview.contains("another name looks alike"), "{preview}");
    Ok(())
}

#[test]
fn hidden_characters_are_refused_and_shown_if_an_admin_forces_them() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let mal = colleague(&sandbox, &ann, "Mal", "admin")?;
    for name in ["A\nB", "A\u{1b}B", "\u{202e}nnA", "A\u{200b}B", "A\u{2028}B"] {
        refusal(&ann, &format!("name d Mal '{name}'"))?;
        refusal(&ann, &format!("grant d {} --role admin --name '{name}'", mal.key))?;
        refusal(&ann, &format!("id --name '{name}'"))?;
    }
    force_names(&mal, &[(&mal, "\u{202e}nnA")], &ann)?;
    let members = ann.run("members d")?;
    assert!(members.contains("“\u{fffd}nnA”") && members.contains("hidden"), "{members}");
    Ok(())
}

#[test]
fn a_person_and_their_admin_see_the_same_fingerprint() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let bob = colleague(&sandbox, &ann, "Bob", "editor")?;
    let fingerprint = bob.field("id", "fingerprint")?;
    assert_eq!(fingerprint.split(' ').count(), 12);
    assert_ne!(fingerprint, ann.field("id", "fingerprint")?);
    assert!(ann.run("members d")?.contains(&fingerprint));
    let said = bob.command("id")?.output()?;
    assert_eq!(String::from_utf8(said.stdout)?.trim(), bob.key);
    assert!(String::from_utf8(said.stderr)?.contains(&fingerprint));
    Ok(())
}

#[test]
fn a_removed_person_learns_no_newer_name() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    ann.run("revoke d Mal --yes")?;
    colleague(&sandbox, &ann, "Source", "editor")?;
    ann.run("name d Ann Renamed")?;
    ann.up()?;
    mal.sync("d", &ann)?;
    let members = mal.run("members d")?;
    assert!(members.contains("removed (final)"), "{members}");
    assert!(!members.contains("Source") && !members.contains("Renamed"), "{members}");
    Ok(())
}
