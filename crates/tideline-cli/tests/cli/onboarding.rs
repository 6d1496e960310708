//! A bureau from a spreadsheet.

use anyhow::Result;
use serde_json::{Value, json};
use tideline_harness::{Laptop, Sandbox};

use crate::{colleague, devices::Carded, founder, refusal};

fn names(list: &Value) -> Vec<&str> {
    list.as_array().into_iter().flatten().filter_map(|it| it["name"].as_str()).collect()
}

#[test]
fn a_team_is_let_in_from_a_file_as_excel_saves_it_and_a_second_run_signs_nothing() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    ann.run("new pier")?;
    let [zoe, bo, gone] =
        ["Zoe", "Bo", "Gone"].map(|name| Carded::of(&sandbox, Laptop::new(&sandbox, name)?));
    let (zoe, bo, gone) = (zoe?, bo?, gone?);
    let (al, other) = (Laptop::new(&sandbox, "Al")?, Laptop::new(&sandbox, "Other")?);
    ann.run(&format!("grant d {} --role editor --name Gone", gone.laptop.key))?;
    ann.run("revoke d Gone --yes")?;
    ann.run(&format!("grant d {} --role reader --name Bo", other.key))?;
    let rows = [
        ("Roe, Zoë", &zoe.card, "Courts"),
        ("Bo", &bo.card, "courts"),
        ("Gone", &gone.card, "courts"),
        ("=Al", &al.key, "city"),
    ];
    let rows = rows.map(|(name, card, team)| format!("{name};{card};{team}\r\n;;\r\n")).concat();
    let write = |text: &str| {
        std::fs::write(
            sandbox.path().join("staff.csv"),
            format!("\u{feff}Name;CARD;Team\r\n{text}"),
        )
    };
    let onboard = "onboard staff.csv --team courts --role editor d pier";
    let digests = || {
        Ok::<_, anyhow::Error>([
            ann.field("status d", "digest")?,
            ann.field("status pier", "digest")?,
        ])
    };

    let before = digests()?;
    write(&format!("{rows}Cy;{};city\r\n", &zoe.card[..200]))?;
    assert!(refusal(&ann, &format!("{onboard} --yes"))?.contains("row 10: what Cy has"));
    write(&rows)?;
    assert!(refusal(&ann, onboard)?.contains("--yes"));
    assert!(refusal(&ann, &format!("{onboard} nowhere --yes"))?.contains("nowhere"));
    assert_eq!(digests()?, before);

    let done = ann.json(onboard)?;
    assert_eq!(names(&done["granted"]), ["Roe, Zoë", "Roe, Zoë", "Bo", "Gone"]);
    assert_eq!(names(&done["skipped"]), ["Bo", "Gone"]);
    assert_eq!(zoe.standings(&ann)?, ["editor"; 3]);
    assert_eq!(gone.standings(&ann)?, ["final", "unlisted", "unlisted"]);
    let after = digests()?;
    assert_eq!(ann.json(onboard)?["granted"], json!([]));
    assert_eq!(digests()?, after);

    ann.run("onboard staff.csv --team city --role reader d --yes")?;
    assert!(ann.run("audit --csv")?.contains(&format!(",'=Al,{},reader,", al.key)));
    ann.up()?;
    let invitation = ann.field(onboard, "invitation")?;
    assert_eq!(
        zoe.laptop.json(&format!("join --all {invitation}"))?["joined"].as_array().map(Vec::len),
        Some(2)
    );
    Ok(())
}

#[test]
fn a_stale_admin_who_onboards_someone_who_has_been_removed_gives_her_keys_nothing() -> Result<()> {
    for has_heard_of_her in [false, true] {
        let sandbox = Sandbox::new()?;
        let ann = founder(&sandbox)?;
        let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
        let dee = Carded::let_in(&sandbox, &ann, "Dee", "editor")?;
        if has_heard_of_her {
            ben.receive("d", &ann)?;
        }
        ann.run("revoke d Dee --yes")?;
        std::fs::write(
            sandbox.path().join("staff.csv"),
            format!("name,card,team\nDee,{},x\n", dee.card),
        )?;
        ben.run("onboard staff.csv --role editor d --yes")?;
        ben.receive("d", &ann)?;
        assert_eq!(dee.standings(&ben)?, ["final"; 3]);
    }
    Ok(())
}

#[cfg(target_os = "linux")]
#[test]
fn onboarding_that_loses_its_disk_in_any_dossier_is_finished_by_a_second_run() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = Laptop::new(&sandbox, "Ann")?;
    let dee = Carded::of(&sandbox, Laptop::new(&sandbox, "Dee")?)?;
    std::fs::write(sandbox.path().join("staff.csv"), format!("name,card\nDee,{}\n", dee.card))?;
    for (failing, is_at_sync) in [(0, false), (1, false), (0, true), (1, true)] {
        let ids = [0, 1].map(|it| ann.field(&format!("new d{failing}{is_at_sync}{it}"), "dossier"));
        let ids = ids.into_iter().collect::<Result<Vec<_>>>()?;
        let disk = tideline_disk_faults::Disk::new(ann.home(), &sandbox.path().join("disk"))?;
        let log = ann.home().join(format!("dossiers/{}.db", ids[failing]));
        if is_at_sync { disk.fail_syncs(&log) } else { disk.fail_writes(&log) }?;
        let onboard = format!("onboard staff.csv --role editor {} --yes", ids.join(" "));
        assert!(!disk.attach(&mut ann.command(&onboard)?).output()?.status.success());
        disk.cut_power()?;
        ann.run(&onboard)?;
        for id in ids {
            let people = ann.json(&format!("members {id}"))?["people"].clone();
            assert_eq!(names(&people), ["Ann", "Dee"]);
            assert_eq!(people[1]["keys"], json!(dee.keys));
            assert_eq!(ann.run(&format!("log {id}"))?.matches("\"grant\"").count(), 3);
        }
    }
    Ok(())
}
