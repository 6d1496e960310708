//! What is new in every dossier, as `news` tells it.

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tideline_harness::{Laptop, Sandbox};

use crate::{colleague, founder};

/// The kinds of news in each dossier that has any, after its name.
fn news(laptop: &Laptop) -> Result<Vec<String>> {
    let all = laptop.json("news")?;
    let describe = |news: &Value| {
        let items = news["items"].as_array().into_iter().flatten();
        let words = [&news["name"]].into_iter().chain(items.map(|it| &it["kind"]));
        Vec::from_iter(words.filter_map(|it| it.as_str())).join(" ")
    };
    Ok(all["dossiers"].as_array().context("no list")?.iter().map(describe).collect())
}

fn mark_read(laptop: &Laptop) -> Result<()> {
    let api = laptop.process()?.api();
    let version = api.get::<Value>("/dossiers/d/unread")?["version"].clone();
    let request = json!({ "version": version }).to_string();
    api.post_bytes("/dossiers/d/unread", "application/json", request.as_bytes()).map(drop)
}

#[test]
fn news_stays_true_through_offline_commands_a_crash_and_an_exclusion() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let ben = colleague(&sandbox, &ann, "Ben", "editor")?;
    ann.run("new a")?;
    assert_eq!(news(&ann)?, [""; 0]);

    ben.run("edit d notes --at 8 --insert '. It is out.'")?;
    ann.receive("d", &ben)?;
    ann.up()?;
    assert_eq!(news(&ann)?, ["d unread"]);
    assert!(ann.run("news")?.contains("Changes to “notes”, by Ben."));
    mark_read(&ann)?;
    assert_eq!(news(&ann)?, [""; 0]);

    let kept = ben.field("edit d notes --at 0 --insert 'So. '", "op")?;
    ben.run("edit d notes --at 8 --delete 4 --insert sea")?;
    ann.run("edit d notes --at 4 --delete 4 --insert bay")?;
    ann.receive("d", &ben)?;
    drop(ann.take_process());
    assert_eq!(news(&ann)?, ["d unread"]);
    ann.up()?;
    mark_read(&ann)?;
    assert_eq!(news(&ann)?, ["d sentences"]);

    ann.run(&format!("revoke d Ben --since {kept} --yes"))?;
    assert!(ann.run("news")?.contains("Work by Ben no longer counts."));
    mark_read(&ann)?;
    assert_eq!(news(&ann)?, [""; 0]);
    Ok(())
}

#[test]
fn a_vote_that_waits_comes_first_and_is_known_without_a_load() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, mut ben) = (Laptop::new(&sandbox, "Ann")?, Laptop::new(&sandbox, "Ben")?);
    ann.run(&format!("new z --trustee {} --trustee {}", ann.key, ben.key))?;
    ann.run(&format!("new a --admin {}", ben.key))?;
    ann.run("edit a notes --at 0 --insert Tide")?;
    ann.run(&format!("propose z --trustee {} --yes", ann.key))?;
    ["a", "z"].iter().try_for_each(|dossier| ben.receive(dossier, &ann))?;

    ben.up()?;
    let found = news(&ben)?;
    assert!(found[0].starts_with("z step") && found[1] == "a unread", "{found:?}");
    assert_eq!(ben.process()?.api().metric("tideline_open_dossiers")?, 0.0);
    Ok(())
}
