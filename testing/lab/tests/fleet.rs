//! A tiny cooperative lives through the morning, and the report can tell when one did not.

use std::{fs, net::UdpSocket, path::Path, process::Command};

use anyhow::{Result, bail, ensure};
use tideline_lab::fleet::{Plan, Record};

const LAB: &str = env!("CARGO_BIN_EXE_tideline-lab");
const WORKLOAD: &str = "--seed 1 --people 24 --dossiers 3 --full 1 --collaborators 14 \
                        --operations 2000 --yardstick 3 --rate 60 --pace 0.1";

/// Something to write into the first record of a kind, and the promise that this breaks.
const FORGERIES: [(&str, &str, &str, &str); 7] = [
    ("audited", r#""lost":0"#, r#""lost":1"#, "an acknowledged edit is held"),
    (r#""phase":"drain","dossier":3"#, r#""digest":""#, r#""digest":"x"#, "one digest"),
    ("ended", r#""machine":0"#, r#""machine":1"#, "accounted for"),
    (r#""phase":"drain""#, r#""digest":null"#, r#""digest":"x""#, "exactly the removed"),
    (
        r#"{"shown":{"dossier""#,
        r#""hostile_characters":"#,
        r#""hostile_characters":1"#,
        "are hidden",
    ),
    (r#"{"revoked""#, r#""removal":"#, r#""removal":1000"#, "never revoked"),
    ("attacked", r#""delivered_items":"#, r#""delivered_items":0,"made":"#, "were heard"),
];

#[test]
fn a_tiny_fleet_keeps_every_promise_and_forged_records_do_not() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let mut fleet = Command::new(LAB);
    fleet.arg("fleet").args(WORKLOAD.split_whitespace()).arg("--records").arg(directory.path());
    ensure!(fleet.args(["--port", &free_ports().to_string()]).status()?.success());

    let records = directory.path().join("0.jsonl");
    assert_eq!(broken_promises(&records)?, "");
    assert!(fs::read_to_string(directory.path().join("delays.svg"))?.contains("<polyline"));

    let honest = fs::read_to_string(&records)?;
    for (kind, truth, lie, promise) in FORGERIES {
        let line = honest.lines().find(|line| line.contains(kind) && line.contains(truth));
        let line = line.expect("there is such a record");
        fs::write(&records, honest.replacen(line, &line.replace(truth, lie), 1))?;
        assert!(broken_promises(&records)?.contains(promise), "{lie} went unnoticed");
    }
    let plan = plan_of(&honest)?;
    fs::write(&records, doctored(&honest, |record| swap_the_duellists(&plan, record))?)?;
    assert!(broken_promises(&records)?.contains("the rule's loser"), "either duellist may win");
    fs::write(&records, doctored(&honest, |record| show_everything(&plan, record))?)?;
    assert!(broken_promises(&records)?.contains("is excluded and shown"), "anything may be shown");
    Ok(())
}

fn plan_of(records: &str) -> Result<Plan> {
    match serde_json::from_str(records.trim_start().lines().next().unwrap_or_default())? {
        Record::Began { workload, machines, .. } => Plan::new(workload, machines),
        other => bail!("the records begin with {other:?}"),
    }
}

fn doctored(records: &str, lie: impl Fn(&mut Record)) -> Result<String> {
    let lines = records.lines().filter(|line| !line.is_empty()).map(|line| {
        let mut record = serde_json::from_str(line)?;
        lie(&mut record);
        Ok(serde_json::to_string(&record)? + "\n")
    });
    lines.collect()
}

/// Each duellist reports the other's fate, so that there is still one loser and one digest.
fn swap_the_duellists(plan: &Plan, record: &mut Record) {
    let Record::Settled(it) = record else { return };
    let removal = plan.removals_in(it.dossier).find(|(_, removal)| removal.who == it.person);
    if let Some((_, removal)) =
        removal.filter(|(_, removal)| plan.is_doomed(removal.by, it.dossier))
    {
        it.person = removal.by;
    }
}

/// The members end up showing the last words of the removed, which no remover had seen.
fn show_everything(plan: &Plan, record: &mut Record) {
    if let Record::Shown { dossier, shown } = record {
        shown.edits = (0..plan.keystrokes[*dossier].len()).collect();
    }
}

/// Below the ports that the system hands out, where other tests are.
fn free_ports() -> u16 {
    let is_free = |port| UdpSocket::bind(("127.0.0.1", port)).is_ok();
    let mut candidates = std::iter::repeat_with(|| rand::random_range(10_000..30_000));
    candidates.find(|&first| (first..first + 32).all(is_free)).expect("the search never ends")
}

fn broken_promises(records: &Path) -> Result<String> {
    let mut report = Command::new(LAB);
    let output =
        report.arg("report").arg(records).arg("--plots").args(records.parent()).output()?;
    let lines = String::from_utf8(output.stdout)?;
    let is_breach = |line: &&str| line.contains("breaches") && !line.contains(r#""breaches":0"#);
    let broken = String::from_iter(lines.lines().filter(is_breach));
    ensure!(output.status.success() == broken.is_empty(), "the exit status disagrees: {broken}");
    Ok(broken)
}
