//! The jobs that span many dossiers, by the commands that users run, on loopback.

use std::{
    fs,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use tideline_core::{Role, graph::Cut};
use tideline_harness::{Laptop, Sandbox, remote::Remote};

use crate::{
    bench::{
        measure::milliseconds,
        newsroom::{FEWEST_AUTHORS, History},
        report::report,
    },
    run::parallel::in_parallel,
    world::Bulk,
};

const PATIENCE: Duration = Duration::from_secs(120);

/// Which job.
#[derive(Debug, clap::Subcommand)]
pub enum Job {
    /// An empty laptop fetches all its dossiers from one colleague, whose peer has just started
    NewLaptop {
        #[arg(long, default_value_t = 22)]
        dossiers: u64,
        /// The edits in each
        #[arg(long, default_value_t = 20_000)]
        history: usize,
    },
    /// An admin lets a spreadsheet of people with cards into some dossiers
    Onboard {
        #[arg(long, default_value_t = 200)]
        people: usize,
        #[arg(long, default_value_t = 20)]
        dossiers: usize,
    },
    /// From the second clerk's signature until the office's report says that a leaver is out
    Offboard {
        #[arg(long, default_value_t = 300)]
        dossiers: usize,
        /// How many admins they are shared among
        #[arg(long, default_value_t = 4)]
        stewards: usize,
    },
}

pub fn run(job: &Job) -> Result<()> {
    let sandbox = &Sandbox::new()?;
    match *job {
        Job::NewLaptop { dossiers, history } => new_laptop(sandbox, dossiers, history),
        Job::Onboard { people, dossiers } => onboard(sandbox, people, dossiers),
        Job::Offboard { dossiers, stewards } => offboard(sandbox, dossiers, stewards),
    }
}

fn new_laptop(sandbox: &Sandbox, dossiers: u64, history: usize) -> Result<()> {
    let (mut colleague, laptop) = (Laptop::new(sandbox, "Ann")?, Laptop::new(sandbox, "Dee")?);
    let run = Bulk::default().run;
    let plan = History { seed: 1, history, authors: FEWEST_AUTHORS, run, prose: None };
    let keys = [colleague.key.parse()?, laptop.key.parse()?];
    let packs = in_parallel(0..dossiers, |number| {
        let mut newsroom = plan.nth_newsroom(number)?;
        for key in keys {
            newsroom.world.grant(newsroom.founder(), key, Role::Editor)?;
        }
        let all = newsroom.world.graph().whole();
        Ok((newsroom.world.dossier().id(), newsroom.world.packs(&Cut::default(), &all)?))
    })?;
    colleague.up()?;
    let remote = Remote::new("Ann", keys[0], colleague.process()?.listen_address());
    remote.reach_through(Some(colleague.process()?.api()));
    packs.iter().try_for_each(|(id, packs)| remote.import(*id, packs))?;
    colleague.down()?;
    colleague.up_with(|it| it)?;

    let start = Instant::now();
    let joined = count(&laptop.json(&format!("join --all {}", colleague.address()?))?["joined"]);
    let time = start.elapsed();
    ensure!(joined as u64 == dossiers, "only {joined} came");
    report! { "bench": "new-laptop", "dossiers": dossiers, "history": history, "ms": milliseconds(time) }
}

fn onboard(sandbox: &Sandbox, people: usize, dossiers: usize) -> Result<()> {
    let rows = in_parallel(0..people, |number| {
        let laptop = Laptop::new(sandbox, &format!("Person {number}"))?;
        let row = format!("{},{},desk\n", laptop.name, laptop.field("device setup", "card")?);
        fs::remove_dir_all(laptop.home())?;
        Ok(row)
    })?;
    fs::write(sandbox.path().join("staff.csv"), format!("name,card,team\n{}", rows.concat()))?;
    let mut admin = Laptop::new(sandbox, "Ann")?;
    admin.up_with(|it| it)?;
    let command =
        format!("onboard staff.csv --team desk --role editor {}", found(&admin, dossiers)?);
    let [first, again] = [people * dossiers, 0].map(|expected| {
        let start = Instant::now();
        let granted = count(&admin.json(&command)?["granted"]);
        ensure!(granted == expected, "{granted} were let in");
        Ok(milliseconds(start.elapsed()))
    });
    report! { "bench": "onboard", "people": people, "dossiers": dossiers, "again_ms": again?, "ms": first? }
}

fn offboard(sandbox: &Sandbox, dossiers: usize, stewards: usize) -> Result<()> {
    let laptops = |name: &str, count| {
        in_parallel(0..count, |number| Laptop::new(sandbox, &format!("{name} {number}")))
    };
    let (mut stewards, clerks) = (laptops("Steward", stewards)?, laptops("Clerk", 2)?);
    let mut office = Laptop::new(sandbox, "Office")?;
    let card = Laptop::new(sandbox, "Dee")?.field("device setup", "card")?;
    office.up_with(|it| it)?;
    let file = json!({ "clerks": [clerks[0].key, clerks[1].key], "offices": [office.address()?] });
    let rows = String::from_iter(stewards.iter().map(|it| format!("{},{},x\n", it.name, it.key)));
    let write = |name: &str, text: String| fs::write(sandbox.path().join(name), text);
    write("cooperative.json", file.to_string())?;
    write("staff.csv", format!("name,card,team\n{rows}Dee,{card},x\n"))?;
    write("dee.csv", format!("name,card,team\nDee,{card},x\n"))?;
    office.run("office cooperative.json staff.csv")?;
    let each = dossiers.div_ceil(stewards.len());
    in_parallel(&mut stewards, |steward| {
        steward.up_with(|it| it)?;
        steward.json(&format!("onboard dee.csv --role editor {}", found(steward, each)?))
    })?;
    for laptop in stewards.iter().chain(&clerks) {
        laptop.run("steward cooperative.json")?;
    }
    let dossiers = each * stewards.len();
    await_fact(|| Ok(count(&office.json("audit --who Dee")?["seats"]) == 3 * dossiers))?;
    clerks[0].json(&format!("offboard {card}"))?;

    let (start, mut report) = (Instant::now(), Value::Null);
    await_fact(|| {
        report = clerks[1].json(&format!("offboard {card}"))?;
        Ok(report["done"] == true)
    })?;
    let time = start.elapsed();
    ensure!(count(&report["dossiers"]) == 3 * dossiers, "the report leaves some out");
    report! { "bench": "offboard", "dossiers": dossiers, "stewards": stewards.len(), "ms": milliseconds(time) }
}

/// Makes some dossiers, and gives their ids for a command line.
fn found(admin: &Laptop, dossiers: usize) -> Result<String> {
    let ids = (0..dossiers).map(|number| admin.field(&format!("new d{number}"), "dossier"));
    Ok(ids.collect::<Result<Vec<_>>>()?.join(" "))
}

fn count(list: &Value) -> usize {
    list.as_array().map_or(0, Vec::len)
}

fn await_fact(mut is_so: impl FnMut() -> Result<bool>) -> Result<()> {
    let start = Instant::now();
    while !is_so()? {
        ensure!(start.elapsed() < PATIENCE, "it never came about");
        sleep(Duration::from_millis(100));
    }
    Ok(())
}
