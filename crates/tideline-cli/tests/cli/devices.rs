//! One person on several computers: her card, linking, losing one, and the stewards who then remove it.

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tideline_harness::{HubProcess, Laptop, Sandbox};

use crate::{await_fact, colleague, copy_folder, founder, refusal, standing};

/// Someone with a card, whose device phrase is in a file called after her.
pub struct Carded<'a> {
    pub laptop: Laptop<'a>,
    pub card: String,
    pub keys: Vec<String>,
}

impl<'a> Carded<'a> {
    pub fn of(sandbox: &Sandbox, laptop: Laptop<'a>) -> Result<Self> {
        let setup = laptop.json("device setup")?;
        let text = |value: &Value| value.as_str().map(String::from).context("no text");
        std::fs::write(
            sandbox.path().join(format!("{}.phrase", laptop.name)),
            text(&setup["phrase"])?,
        )?;
        let keys = (0..3).map(|it| text(&setup["keys"][it]["key"])).collect::<Result<_>>()?;
        Ok(Self { card: text(&setup["card"])?, keys, laptop })
    }

    /// Someone whom `host` has let into `d` by her card.
    pub fn let_in(sandbox: &'a Sandbox, host: &Laptop, name: &str, role: &str) -> Result<Self> {
        let person = Self::of(sandbox, Laptop::new(sandbox, name)?)?;
        host.run(&format!("grant d {} --role {role} --name {name}", person.card))?;
        person.laptop.receive("d", host).map(|()| person)
    }

    /// Another computer of hers, with its dossiers from `source`.
    fn link(
        &self,
        sandbox: &'a Sandbox,
        source: &Laptop,
        device: usize,
        more: &str,
    ) -> Result<Laptop<'a>> {
        let name = &self.laptop.name;
        let mut new = Laptop::new(sandbox, &format!("{name}-{device}"))?;
        let named = if device == 2 { String::new() } else { format!("--device {device}") };
        new.run(&format!(
            "device link {} --phrase-file {name}.phrase {named} {more}",
            source.field("id", "peer")?
        ))?;
        new.key = new.field("id", "key")?;
        assert_eq!(new.key, self.keys[device - 1]);
        Ok(new)
    }

    /// Where each of her keys stands in `viewer`'s copy of `d`.
    pub fn standings(&self, viewer: &Laptop) -> Result<Vec<String>> {
        let list = viewer.json("members d")?;
        let of = |key: &String| list["members"][key].as_str().or(list["removed"][key].as_str());
        Ok(self.keys.iter().map(|key| of(key).unwrap_or("unlisted").into()).collect())
    }
}

fn concerns(laptop: &Laptop) -> Result<Vec<String>> {
    let alerts = laptop.json("status d")?["alerts"].as_array().cloned().unwrap_or_default();
    Ok(alerts.iter().filter_map(|it| it["concern"].as_str().map(String::from)).collect())
}

#[test]
fn a_second_device_links_with_every_admin_off_and_colleagues_see_one_person() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    colleague(&sandbox, &ann, "Cy", "editor")?;
    let mut dee = Carded::let_in(&sandbox, &ann, "Dee", "editor")?;
    dee.laptop.up_with(|it| it)?;
    let mut desktop = dee.link(&sandbox, &dee.laptop, 2, "")?;
    desktop.run("edit d notes --at 8 --insert ' is out'")?;
    desktop.sync("d", &dee.laptop)?;
    dee.laptop.run("edit d notes --at 15 --insert ' now.'")?;
    ann.sync("d", &dee.laptop)?;
    assert_eq!(ann.run("cat d notes")?, "The tide is out now.");
    assert_eq!(ann.json("collisions d")?["total"], 0);
    let people = ann.json("members d")?["people"].as_array().cloned().unwrap_or_default();
    assert_eq!(people.len(), 3);
    assert!(people.contains(&json!({ "name": "Dee", "keys": dee.keys })));
    let list = ann.run("members d")?;
    assert!(list.matches("Dee").count() == 1 && !list.contains("beware"), "{list}");
    assert_eq!(concerns(&ann)?, [""; 0]);

    let again = Laptop::new(&sandbox, "Again")?;
    let link = format!("device link {} --phrase-file Dee.phrase", dee.laptop.address()?);
    assert!(refusal(&again, &link)?.contains("linked before"));
    assert_eq!(again.field("id", "key")?, again.key);

    desktop.up_with(|it| it)?;
    dee.laptop.run("new own")?;
    await_fact("her new dossier", || {
        Ok(desktop.run("list")?.contains("own ") && desktop.run("members own").is_ok())
    })?;
    await_fact("its first copy", || {
        Ok(desktop.run("edit own notes --at 0 --insert Mine").is_ok())
    })?;

    ann.up()?;
    ann.run("grant d Dee --role admin --yes")?;
    assert_eq!(dee.standings(&ann)?, ["admin", "editor", "editor"]);
    ann.run(&format!("grant d {} --role admin", dee.keys[1]))?;
    let twice = format!("propose d --trustee {} {} {} --yes", ann.key, dee.keys[0], dee.keys[1]);
    assert!(refusal(&ann, &twice)?.contains("two votes"));
    ann.run("grant d Dee --role reader --yes")?;
    assert_eq!(dee.standings(&ann)?, ["reader"; 3]);
    assert!(
        ann.run(&format!("revoke d {} --yes", dee.keys[2]))?
            .contains("keeps a place by device 1 and device 2")
    );
    ann.run(&format!("grant d {} --role editor", dee.card))?;
    assert_eq!(dee.standings(&ann)?, ["editor", "editor", "final"]);
    ann.run("revoke --everywhere Dee --yes")?;
    assert_eq!(dee.standings(&ann)?, ["final"; 3]);
    assert!(refusal(&ann, &format!("grant d {} --role editor", dee.card))?.contains("removed"));
    Ok(())
}

#[test]
fn a_lost_laptop_is_removed_by_a_steward_and_the_desktops_offline_work_counts() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let mut dee = Carded::let_in(&sandbox, &ann, "Dee", "editor")?;
    dee.laptop.run("new own")?;
    ann.up()?;
    dee.laptop.up()?;
    let mut desktop = dee.link(&sandbox, &dee.laptop, 2, "")?;
    desktop.sync("d", &ann)?;
    dee.laptop.down()?;
    desktop.run("edit d notes --at 0 --insert 'Hers. '")?;
    dee.laptop.run("edit d notes --at 8 --insert ' is forged'")?;

    let lose = "device lost --phrase-file Dee.phrase --device 1";
    assert!(refusal(&desktop, "device lost --phrase-file Dee.phrase")?.contains("--device"));
    let states =
        |lost: Value| Vec::from_iter((0..2).map(|it| lost["dossiers"][it]["state"].clone()));
    assert_eq!(states(desktop.json(lose)?), ["member", "member"]);
    assert_eq!(concerns(&ann)?, ["struck_key"]);
    assert!(ann.json("news")?.to_string().contains("A key to remove"));
    ann.run("steward")?;
    await_fact("the removal", || Ok(standing(&ann, &dee.laptop)? == "final"))?;
    assert_eq!(concerns(&ann)?, [""; 0]);
    desktop.up()?;
    _ = dee.laptop.sync("d", &ann);
    ann.sync("d", &desktop)?;
    assert_eq!(ann.run("cat d notes")?, "Hers. The tide");
    assert_eq!(dee.standings(&ann)?, ["final", "editor", "editor"]);
    assert!(states(desktop.json(lose)?).contains(&json!("final")));

    // Nothing that is made or granted afterwards has a place for the stolen key.
    for (host, setting_up) in [(&desktop, String::new()), (&ann, format!("--admin {}", dee.card))] {
        let id = host.field(&format!("new later {setting_up}"), "dossier")?;
        let members = &host.json(&format!("members {id}"))?["members"];
        assert_eq!(
            json!(dee.keys.iter().map(|it| &members[it]).collect::<Vec<_>>()),
            json!([null, "admin", "editor"])
        );
    }
    let thiefs = dee.laptop.field("device setup --replace", "card")?;
    assert!(refusal(&ann, &format!("grant d {thiefs} --role editor"))?.contains("removed"));
    Ok(())
}

#[test]
fn a_new_key_takes_the_place_of_a_whole_card_or_is_on_it() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, new) = (founder(&sandbox)?, Laptop::new(&sandbox, "New")?);
    let dee = Carded::let_in(&sandbox, &ann, "Dee", "admin")?;
    let one_key = format!("replace-key d {} {} --yes", dee.keys[0], new.key);
    assert!(refusal(&ann, &one_key)?.contains("other computers"));
    ann.run(&format!("replace-key d {} {} --yes", dee.keys[0], dee.keys[1]))?;
    assert_eq!(dee.standings(&ann)?, ["final", "admin", "editor"]);
    ann.run(&format!("replace-key d Dee {} --yes", new.key))?;
    assert_eq!(dee.standings(&ann)?, ["final"; 3]);
    assert_eq!(standing(&ann, &new)?, "admin");
    ann.run("revoke d Dee --yes")?;
    assert_eq!(ann.json("members d")?["members"], json!({ &ann.key: "admin" }));
    Ok(())
}

#[test]
fn a_card_that_leaves_out_a_members_other_keys_is_refused() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let dee = Carded::of(&sandbox, colleague(&sandbox, &ann, "Dee", "reader")?)?;
    assert_eq!(ann.json(&format!("device admit {}", dee.card))?["granted"][0]["name"], "Dee");
    assert_eq!(dee.standings(&ann)?, ["reader"; 3]);
    let thiefs = dee.laptop.field("device setup --replace", "card")?;
    assert!(refusal(&ann, &format!("grant d {thiefs} --role reader"))?.contains("leaves out"));
    let forged = dee.card.replace(&dee.keys[2], &ann.key);
    assert!(refusal(&ann, &format!("grant d {forged} --role reader"))?.contains("not signed"));

    colleague(&sandbox, &ann, "Cy", "editor")?;
    let moved = ann.field("move d", "dossier")?;
    assert_eq!(ann.json(&format!("members {moved}"))?["people"].as_array().map(Vec::len), Some(3));
    let again = ann.field(&format!("move {moved} --without Dee"), "dossier")?;
    assert_eq!(
        ann.json(&format!("members {again}"))?["members"].as_object().map(|it| it.len()),
        Some(2)
    );
    Ok(())
}

#[test]
fn two_devices_of_one_removed_person_are_one_witness_to_a_restored_home() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let mut mal = Carded::let_in(&sandbox, &ann, "Mal", "editor")?;
    let bob = colleague(&sandbox, &ann, "Bob", "editor")?;
    mal.laptop.receive("d", &ann)?;
    mal.laptop.up()?;
    let mut second = mal.link(&sandbox, &mal.laptop, 2, "")?;
    second.run("edit d notes --at 0 --insert 'His. '")?;
    second.up()?;
    let backup = sandbox.path().join("backup");
    copy_folder(bob.home(), &backup)?;
    ann.run("revoke d Mal --yes")?;
    bob.receive("d", &ann)?;
    copy_folder(&backup, bob.home())?;
    bob.run("edit d notes --at 0 --insert SECRET")?;
    for caller in [&mal.laptop, &second, &mal.laptop] {
        assert!(bob.sync("d", caller).is_err());
        assert!(!caller.run("cat d notes")?.contains("SECRET"));
    }
    Ok(())
}

#[test]
fn a_device_that_is_linked_through_a_colleague_listens_before_it_sends() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let dee = Carded::let_in(&sandbox, &ann, "Dee", "editor")?;
    let mut mal = colleague(&sandbox, &ann, "Mal", "editor")?;
    ann.run("revoke d Mal --yes")?;
    mal.up()?;
    let desktop = dee.link(&sandbox, &mal, 2, "")?;
    desktop.run("edit d notes --at 0 --insert SECRET")?;
    assert!(desktop.sync("d", &mal).is_err());
    assert!(!mal.run("cat d notes")?.contains("SECRET"));
    assert_eq!(desktop.field("device", "card")?, dee.card);
    Ok(())
}

#[test]
fn stewards_who_are_behind_or_restored_exclude_nothing_that_reached_the_hub() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let hub = HubProcess::start(&sandbox, "hub")?;
    let mut ann = founder(&sandbox)?;
    ann.run(&format!("hubs d --add {}", hub.address()))?;
    let [ben, cat] = ["Ben", "Cat"].map(|name| colleague(&sandbox, &ann, name, "admin"));
    let (mut ben, mut cat) = (ben?, cat?);
    let mut dee = Carded::let_in(&sandbox, &ann, "Dee", "editor")?;
    for admin in [&ben, &cat] {
        admin.receive("d", &ann)?;
    }
    dee.laptop.up()?;
    let mut desktop = dee.link(&sandbox, &dee.laptop, 2, "")?;
    dee.laptop.down()?;
    dee.laptop.run("edit d notes --at 0 --insert 'Posted. '")?;
    let left = dee.laptop.run("sync d")?;
    assert!(!left.contains("Dee") && !left.contains("other"), "{left}");
    for admin in [&ann, &ben, &cat] {
        admin.run("steward")?;
    }
    let backup = sandbox.path().join("backup");
    copy_folder(cat.home(), &backup)?;
    copy_folder(&backup, cat.home())?;

    desktop.run("sync d")?;
    let silent = desktop.json("device lost --phrase-file Dee.phrase --device 1")?["silent"].clone();
    assert_eq!(silent.as_array().map(Vec::len), Some(3));
    desktop.up_with(|it| it)?;
    for admin in [&mut cat, &mut ben, &mut ann] {
        admin.up_with(|it| it)?;
    }
    let all = [&ann, &ben, &cat, &desktop];
    await_fact("one state, with the key out", || {
        let digests = all.map(|it| it.field("status d", "digest").ok());
        Ok(digests.iter().all(|it| *it == digests[0]) && standing(&ann, &dee.laptop)? == "final")
    })?;
    for laptop in all {
        assert_eq!(laptop.run("cat d notes")?, "Posted. The tide");
    }
    assert!(ann.run("log d")?.matches("\"revoke\"").count() <= 3);
    Ok(())
}

#[test]
fn a_move_gives_one_person_no_second_vote_and_a_renewed_card_leaves_her_one_name() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let dee = Carded::let_in(&sandbox, &ann, "Dee", "admin")?;
    ann.run(&format!("grant d {} --role admin", dee.keys[1]))?;
    let twice = format!("move d --trustee {} --trustee {} --yes", dee.keys[0], dee.keys[1]);
    assert!(refusal(&ann, &twice)?.contains("two votes"));

    for key in &dee.keys[1..] {
        ann.run(&format!("revoke d {key} --yes"))?;
    }
    let renewed = dee.laptop.field("device setup --replace", "card")?;
    ann.run(&format!("device admit {renewed} --yes"))?;
    assert!(!ann.run("members d")?.contains("beware"));
    ann.run("revoke d Dee --yes")?;
    assert_eq!(ann.json("members d")?["members"], json!({ &ann.key: "admin" }));
    Ok(())
}
