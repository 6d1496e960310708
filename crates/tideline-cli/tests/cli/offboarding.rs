//! A leaver is struck by two clerks, removed by stewards, and reported on by an office.

use anyhow::Result;
use serde_json::{Value, json};
use tideline_harness::{Laptop, Sandbox};

use crate::{await_fact, colleague, copy_folder, devices::Carded, founder, refusal, standing};

/// A running office, and three clerks whose peers are not running.
struct Bureau<'a> {
    office: Laptop<'a>,
    clerks: Vec<Laptop<'a>>,
    address: std::net::SocketAddr,
}

impl<'a> Bureau<'a> {
    /// It has `stewards` on its staff, and they have opted in.
    fn open(sandbox: &'a Sandbox, stewards: &[&Laptop]) -> Result<Self> {
        let (office, address) = (Laptop::new(sandbox, "Office")?, sandbox.lasting_address()?);
        let clerks = ["One", "Two", "Three"].map(|name| Laptop::new(sandbox, name));
        let clerks = clerks.into_iter().collect::<Result<Vec<_>>>()?;
        let keys = Vec::from_iter(clerks.iter().map(|it| &it.key));
        let file = json!({ "clerks": keys, "offices": [format!("{}@{address}", office.key)] });
        std::fs::write(sandbox.path().join("cooperative.json"), file.to_string())?;
        let rows =
            String::from_iter(stewards.iter().map(|it| format!("{},{},desk\n", it.name, it.key)));
        std::fs::write(sandbox.path().join("staff.csv"), format!("name,card,team\n{rows}"))?;
        assert_eq!(office.json("office cooperative.json staff.csv")?["staff"], stewards.len());
        for laptop in stewards.iter().copied().chain(&clerks) {
            assert_eq!(laptop.json("steward cooperative.json")?["on"], true);
        }
        let mut bureau = Self { office, clerks, address };
        bureau.start_office().map(|()| bureau)
    }

    fn start_office(&mut self) -> Result<()> {
        let (home, address) = (self.office.home().to_owned(), self.address);
        let command = tideline_harness::process::up_on(&home, address)?;
        self.office.up_with(|it| {
            *it = command;
            it
        })
    }

    fn await_seats(&self, count: usize) -> Result<()> {
        await_fact("the rolls", || {
            Ok(self.office.json("audit")?["seats"].as_array().map(Vec::len) == Some(count))
        })
    }

    fn report(&self, who: &str) -> Result<Value> {
        self.clerks[2].json(&format!("offboard {who} --report"))
    }
}

fn states(report: &Value) -> Vec<&str> {
    let receipts = report["dossiers"].as_array().into_iter().flatten();
    let mut states = Vec::from_iter(receipts.filter_map(|it| it["state"].as_str()));
    states.sort_unstable();
    states.dedup();
    states
}

fn awaited(report: &Value) -> Vec<&str> {
    let stewards = report["stewards_awaited"].as_array().into_iter().flatten();
    stewards.filter_map(|it| it["name"].as_str()).collect()
}

#[test]
fn two_clerks_remove_a_leaver_everywhere_and_the_report_names_what_is_left() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (mut ann, mut ben) = (founder(&sandbox)?, Laptop::new(&sandbox, "Ben")?);
    ben.run("new d")?;
    let dee = Carded::let_in(&sandbox, &ann, "Dee", "editor")?;
    ben.run(&format!("grant d {} --role admin --name Dee", dee.card))?;
    let mut bureau = Bureau::open(&sandbox, &[&ann, &ben])?;
    ann.up_with(|it| it)?;
    ben.up_with(|it| it)?;
    bureau.await_seats(8)?;
    ben.down()?;
    assert_eq!(bureau.office.json("list")?, json!([]));

    let offboard = format!("offboard {}", dee.card);
    assert!(refusal(&ann, &offboard)?.contains("not a clerk"));
    for _replay in 0..2 {
        let first = bureau.clerks[0].json(&offboard)?;
        assert_eq!(
            (&first["signatures"], &first["done"], &first["dossiers"]),
            (&json!(1), &json!(false), &json!([]))
        );
    }
    assert_eq!(dee.standings(&ann)?, ["editor"; 3]);
    assert_eq!(bureau.clerks[1].json(&offboard)?["signatures"], 2);
    await_fact("Ann's receipt", || Ok(states(&bureau.report(&dee.card)?) == ["final", "unheard"]))?;
    assert_eq!(dee.standings(&ann)?, ["final"; 3]);
    let report = bureau.report(&dee.card)?;
    let unheard =
        report["dossiers"].as_array().into_iter().flatten().find(|it| it["state"] == "unheard");
    assert_eq!(
        unheard.and_then(|it| it["admins"].as_array()).map(|it| it.contains(&json!(ben.key))),
        Some(true)
    );
    assert_eq!(report["done"], false);

    drop(bureau.office.take_process());
    bureau.start_office()?;
    assert_eq!(states(&bureau.report(&dee.card)?), ["final", "unheard"]);
    ben.up_with(|it| it)?;
    await_fact("the whole receipt", || Ok(bureau.report(&dee.card)?["done"] == true))?;
    assert_eq!(dee.standings(&ben)?, ["final"; 3]);

    ann.run("new later")?;
    assert!(
        refusal(&ann, &format!("grant later {} --role reader", dee.card))?.contains("has left")
    );
    bureau.office.down()?;
    let report = bureau.report(&dee.card)?;
    assert_eq!((&report["done"], &report["silent"]), (&json!(false), &json!([bureau.office.key])));
    Ok(())
}

#[test]
fn clerks_whom_a_steward_does_not_heed_change_nothing_whatever_the_office_says() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let [dee, eve] = ["Dee", "Eve"].map(|name| colleague(&sandbox, &ann, name, "editor"));
    let (dee, eve) = (dee?, eve?);
    let bureau = Bureau::open(&sandbox, &[&ann])?;
    let office = bureau.office.address()?;
    let hers =
        json!({ "clerks": [bureau.clerks[1].key, bureau.clerks[2].key], "offices": [office] });
    std::fs::write(sandbox.path().join("hers.json"), hers.to_string())?;
    ann.run("steward hers.json")?;
    for (clerk, leaver) in [(0, &dee), (1, &dee), (1, &eve), (2, &eve)] {
        bureau.clerks[clerk].run(&format!("offboard {}", leaver.key))?;
    }
    ann.up_with(|it| it)?;
    await_fact("Eve's removal", || Ok(standing(&ann, &eve)? == "final"))?;
    assert_eq!(standing(&ann, &dee)?, "editor");
    assert_eq!(bureau.report(&dee.key)?["done"], false);
    Ok(())
}

#[test]
fn a_struck_founder_who_strikes_back_stops_the_stewards_until_the_trustees_vote_him_out()
-> Result<()> {
    let sandbox = Sandbox::new()?;
    let [mal, ben, cat] = ["Mal", "Ben", "Cat"].map(|name| Laptop::new(&sandbox, name));
    let (mal, mut ben, mut cat) = (mal?, ben?, cat?);
    mal.run(&format!("new d --trustee {} --trustee {} --trustee {}", mal.key, ben.key, cat.key))?;
    for admin in [&ben, &cat] {
        admin.receive("d", &mal)?;
    }
    let bureau = Bureau::open(&sandbox, &[&ben])?;
    cat.up()?;
    ben.up_with(|it| it)?;
    ben.sync("d", &cat)?;
    for clerk in &bureau.clerks[..2] {
        clerk.run(&format!("offboard {}", mal.key))?;
    }
    await_fact("the first blow", || Ok(states(&bureau.report(&mal.key)?) == ["contestable"]))?;
    _ = mal.sync("d", &ben);
    mal.run("contest d --yes")?;
    _ = mal.sync("d", &ben);
    _ = mal.sync("d", &cat);
    await_fact("his revenge", || {
        Ok(standing(&cat, &mal)? == "admin" && standing(&ben, &ben)? != "admin")
    })?;
    await_fact("the report of it", || Ok(states(&bureau.report(&mal.key)?) == ["unheard"]))?;
    assert_eq!(bureau.report(&mal.key)?["done"], false);
    assert_eq!(cat.run("log d")?.matches("\"revoke\"").count(), 2);

    // The first round brings Ben back, and the second leaves Mal out of the charter.
    for (trustee, other) in [(&ben, &cat), (&cat, &ben), (&ben, &cat), (&cat, &ben)] {
        trustee.run(&format!("vote-out d {} --yes", mal.key))?;
        other.receive("d", trustee)?;
    }
    await_fact("his removal", || Ok(standing(&cat, &mal)? == "final"))?;
    await_fact("the receipt", || Ok(bureau.report(&mal.key)?["done"] == true))
}

#[test]
fn neither_a_stewards_old_disk_nor_her_own_strike_takes_a_dossier_out_of_the_report() -> Result<()>
{
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let bureau = Bureau::open(&sandbox, &[&ann])?;
    let backup = sandbox.path().join("backup");
    copy_folder(ann.home(), &backup)?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    ann.up_with(|it| it)?;
    bureau.await_seats(2)?;
    ann.down()?;
    copy_folder(&backup, ann.home())?;
    // Rolls go together, so a new dossier's shows that the old one's has come.
    let await_rolls = |count| {
        await_fact("her rolls", || {
            let seats = bureau.office.json("audit")?["seats"].as_array().cloned();
            let mut dossiers =
                Vec::from_iter(seats.iter().flatten().map(|it| it["dossier"].to_string()));
            dossiers.sort();
            dossiers.dedup();
            Ok(dossiers.len() == count)
        })
    };
    ann.run("new second")?;
    ann.up_with(|it| it)?;
    await_rolls(2)?;
    ann.down()?;
    for leaver in [&dee, &ann] {
        for clerk in &bureau.clerks[..2] {
            clerk.run(&format!("offboard {} --yes", leaver.key))?;
        }
    }
    assert_eq!(states(&bureau.report(&dee.key)?), ["unheard"]);

    ann.run("steward --unlisted d")?;
    let third = ann.field("new third", "dossier")?;
    ann.run(&format!("grant {third} {} --role reader", bureau.clerks[0].key))?;
    ann.up_with(|it| it)?;
    await_fact("her last roll", || {
        Ok(bureau.office.run("audit --csv")?.contains(&bureau.clerks[0].key))
    })?;
    assert_eq!(bureau.report(&ann.key)?["dossiers"].as_array().map(Vec::len), Some(3));
    Ok(())
}

#[test]
fn a_report_awaits_a_steward_who_was_away_when_the_leaver_was_let_in() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (mut ann, mut ben) = (founder(&sandbox)?, Laptop::new(&sandbox, "Ben")?);
    ben.run("new other")?;
    let mut bureau = Bureau::open(&sandbox, &[&ann, &ben])?;
    ann.up_with(|it| it)?;
    ben.up_with(|it| it)?;
    bureau.await_seats(2)?;
    ann.down()?;
    ben.down()?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    for clerk in &bureau.clerks[..2] {
        clerk.run(&format!("offboard {} --yes", dee.key))?;
    }
    let report = bureau.report(&dee.key)?;
    assert!(report["done"] == false, "the report is done while she is a member");
    assert_eq!(awaited(&report), ["Ann", "Ben"]);

    ann.up_with(|it| it)?;
    await_fact("Ann's answer", || {
        let report = bureau.report(&dee.key)?;
        Ok(awaited(&report) == ["Ben"] && states(&report) == ["final"])
    })?;
    ann.down()?;
    drop(bureau.office.take_process());
    bureau.start_office()?;
    let report = bureau.report(&dee.key)?;
    assert_eq!((awaited(&report), &report["done"]), (vec!["Ben"], &json!(false)));

    ben.run("steward --off")?;
    ben.up_with(|it| it)?;
    await_fact("Ben's resignation", || Ok(bureau.report(&dee.key)?["done"] == true))
}

#[test]
fn a_restored_steward_with_a_dossier_to_herself_is_not_awaited_for_ever() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (mut ann, dee) = (founder(&sandbox)?, Laptop::new(&sandbox, "Dee")?);
    let bureau = Bureau::open(&sandbox, &[&ann])?;
    let backup = sandbox.path().join("backup");
    copy_folder(ann.home(), &backup)?;
    copy_folder(&backup, ann.home())?;
    ann.up_with(|it| it)?;
    bureau.await_seats(1)?;
    for clerk in &bureau.clerks[..2] {
        clerk.run(&format!("offboard {} --yes", dee.key))?;
    }
    await_fact("her answer", || Ok(bureau.report(&dee.key)?["done"] == true))
}

#[test]
fn a_signature_reaches_an_office_that_has_just_been_killed_and_started_again() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let (ann, dee) = (founder(&sandbox)?, Laptop::new(&sandbox, "Dee")?);
    let mut bureau = Bureau::open(&sandbox, &[&ann])?;
    bureau.clerks[2].run("steward --off")?;
    bureau.clerks[2].up_with(|it| it)?;
    await_fact("a line to the office", || Ok(bureau.report(&dee.key)?["silent"] == json!([])))?;
    drop(bureau.office.take_process());
    bureau.start_office()?;
    assert_eq!(bureau.clerks[2].json(&format!("offboard {}", dee.key))?["silent"], json!([]));
    Ok(())
}

#[test]
fn a_report_on_one_key_is_not_done_while_its_owner_is_in_by_others() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let dee = Carded::let_in(&sandbox, &ann, "Dee", "editor")?;
    let bureau = Bureau::open(&sandbox, &[&ann])?;
    ann.up_with(|it| it)?;
    bureau.await_seats(4)?;
    for clerk in &bureau.clerks[..2] {
        clerk.run(&format!("offboard {} --yes", dee.laptop.key))?;
    }
    await_fact("Ann's answer", || {
        let report = bureau.report(&dee.laptop.key)?;
        Ok(awaited(&report).is_empty() && states(&report) == ["final"])
    })?;
    assert_eq!(bureau.report(&dee.laptop.key)?["done"], false);
    Ok(())
}

#[test]
fn a_card_that_only_a_struck_key_vouches_for_is_refused() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let thief = Carded::of(&sandbox, colleague(&sandbox, &ann, "Dee", "editor")?)?;
    let bureau = Bureau::open(&sandbox, &[&ann])?;
    ann.run("steward --off")?;
    for clerk in &bureau.clerks[..2] {
        clerk.run(&format!("offboard {} --yes", thief.laptop.key))?;
    }
    let admitted = ann.json(&format!("device admit {}", thief.card))?;
    assert_eq!(admitted["granted"], json!([]));
    assert!(refusal(&ann, &format!("grant d {} --role editor", thief.card))?.contains("a thief"));
    assert_eq!(thief.standings(&ann)?, ["editor", "unlisted", "unlisted"]);
    Ok(())
}
