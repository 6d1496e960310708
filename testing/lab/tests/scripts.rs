//! `tideline-lab run`, on real processes. These need the `tideline` program to have been built.

use std::{
    fs,
    io::{BufRead, BufReader},
    path::{Path, PathBuf},
    process::{Command, Stdio},
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tideline_harness::process;
use tideline_lab::script::Script;

const SCRIPTS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts");

/// Three editors, of whom `p2` typed `late` while being removed. Only `p1` has heard of that.
const PROLOGUE: &str = r#"{"do":"begin","workload":"test","seed":1,"scale":1}
{"do":"peers","prefix":"p","count":3}
{"do":"create","dossier":"d","by":"p0"}
{"do":"grant","dossier":"d","by":"p0","to":["p1","p2"],"role":"editor"}
{"do":"type","dossier":"d","by":"p0","mark":"early","at":0}
{"do":"share","dossier":"d","peers":["p0","p1","p2"]}
{"do":"type","dossier":"d","by":"p2","mark":"late","at":0.5}
{"do":"revoke","dossier":"d","by":"p0","who":"p2"}
{"do":"deliver","dossier":"d","sources":["p2"],"to":["p1"]}
{"do":"baseline"}
"#;

/// What a run printed.
struct Report {
    succeeded: bool,
    lines: Vec<Value>,
    transcript: String,
}

impl Report {
    fn of(command: &mut Command) -> Result<Self> {
        let output = command.output()?;
        let printed = String::from_utf8(output.stdout)?;
        let lines = printed.lines().map(serde_json::from_str).collect::<Result<_, _>>()?;
        let transcript = printed + &String::from_utf8_lossy(&output.stderr);
        Ok(Self { succeeded: output.status.success(), lines, transcript })
    }

    fn of_steps(steps: &[Value]) -> Result<Self> {
        let directory = tempfile::tempdir()?;
        Self::of(&mut lab_after_prologue(directory.path(), steps)?)
    }

    fn verdicts(&self) -> Vec<bool> {
        self.lines.iter().map(|line| line["ok"] == true).collect()
    }

    fn line(&self, label: &str) -> Result<&Value> {
        let line = self.lines.iter().find(|line| line["label"] == label);
        line.with_context(|| format!("no `{label}` in {}", self.transcript))
    }
}

fn lab(script: &Path) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tideline-lab"));
    command.arg("run").arg(script);
    command
}

fn lab_after_prologue(directory: &Path, steps: &[Value]) -> Result<Command> {
    let steps: String = steps.iter().map(|step| format!("{step}\n")).collect();
    let script = directory.join("script.jsonl");
    fs::write(&script, format!("{PROLOGUE}{steps}{}", json!({"do": "end"})))?;
    Ok(lab(&script))
}

fn sync() -> Value {
    json!({"do": "sync", "a": "p0", "b": "p1"})
}

/// A check of `p0` and `p1`, with these fields added or replaced.
fn check(label: &str, fields: &Value) -> Value {
    let mut check = json!({"do": "check", "dossier": "d", "peers": ["p0", "p1"], "within_s": 120});
    check["label"] = label.into();
    for (field, value) in fields.as_object().into_iter().flatten() {
        check[field] = value.clone();
    }
    check
}

/// Plays a small script with all the time that a debug build needs on a busy laptop. `make
/// scripts-small` holds the same scripts to their own deadlines.
fn passes(name: &str) -> Result<()> {
    let script = fs::read_to_string(small_script(name))?
        .replace(r#""within_s":10"#, r#""within_s":120"#)
        .replace(r#""live_within_s":2"#, r#""live_within_s":60"#);
    let patient = tempfile::NamedTempFile::new()?;
    fs::write(&patient, script)?;
    passes_as_written(patient.path())
}

fn passes_as_written(script: &Path) -> Result<()> {
    let report = Report::of(&mut lab(script))?;
    assert!(report.succeeded && !report.lines.is_empty(), "{}", report.transcript);
    Ok(())
}

fn small_script(name: &str) -> PathBuf {
    Path::new(SCRIPTS).join(format!("small/{name}.jsonl"))
}

#[test]
fn offline_work_whose_root_is_revoked_is_excluded_and_kept() -> Result<()> {
    passes("return")
}

#[test]
fn excluded_work_is_found_beyond_the_first_thousand_passages() -> Result<()> {
    let bulk = |author, run| {
        json!({"do": "bulk", "dossier": "d", "authors": [author], "ops": 4000, "where": "uniform",
            "run": run, "deletes": 0})
    };
    let report = Report::of_steps(&[
        bulk("p1", 8),
        json!({"do": "deliver", "dossier": "d", "sources": ["p1"], "to": ["p2"]}),
        bulk("p2", 1),
        json!({"do": "type", "dossier": "d", "by": "p2", "mark": "last", "at": 1}),
        json!({"do": "deliver", "dossier": "d", "sources": ["p2"], "to": ["p1"]}),
        sync(),
        check("kept", &json!({"hidden": ["last"], "kept": ["last"]})),
    ])?;
    assert!(report.succeeded, "{}", report.transcript);
    Ok(())
}

#[test]
fn duels_end_alike_in_every_order() -> Result<()> {
    passes("duel")
}

#[test]
fn laptops_that_never_meet_converge_through_a_hostile_hub() -> Result<()> {
    passes_as_written(&small_script("mailbox"))
}

#[test]
fn honest_peers_converge_under_siege() -> Result<()> {
    passes("siege")
}

#[test]
fn removed_peers_learn_their_fate_and_nothing_else() -> Result<()> {
    passes("removed")
}

#[test]
fn no_fault_loses_an_acknowledged_edit() -> Result<()> {
    passes("faults")
}

#[test]
fn every_step_works_on_peers_that_are_real_or_crashed() -> Result<()> {
    passes("words")
}

#[test]
fn odd_but_valid_steps_mean_what_they_say() -> Result<()> {
    passes("corners")
}

#[test]
fn trustees_who_confirm_a_founders_removal_make_it_outlast_her_revenge() -> Result<()> {
    let everyone = ["p0", "p1", "p2"];
    let step = |verb, by, who| json!({"do": verb, "dossier": "e", "by": by, "who": who});
    let share = |peers: &[&str]| json!({"do": "share", "dossier": "e", "peers": peers});
    let roles = json!({"p0": "none", "p1": "admin", "p2": "admin"});
    let report = Report::of_steps(&[
        json!({"do": "create", "dossier": "e", "by": "p0", "trustees": everyone}),
        share(&everyone),
        step("revoke", "p1", "p0"),
        step("confirm", "p1", "p0"),
        share(&["p1", "p2"]),
        step("confirm", "p2", "p0"),
        step("revoke", "p0", "p1"),
        json!({"do": "deliver", "dossier": "e", "sources": ["p0"], "to": ["p1"]}),
        json!({"do": "sync", "a": "p1", "b": "p2"}),
        check("ousted", &json!({"dossier": "e", "peers": ["p1", "p2"], "roles": roles})),
    ])?;
    assert_eq!((report.succeeded, report.verdicts()), (true, vec![true]), "{}", report.transcript);
    Ok(())
}

#[test]
fn a_step_by_someone_who_was_never_named_for_it_does_nothing() -> Result<()> {
    let report = Report::of_steps(&[
        json!({"do": "peers", "prefix": "r", "count": 1}),
        json!({"do": "grant", "dossier": "d", "by": "p0", "to": ["r0"], "role": "reader"}),
        json!({"do": "deliver", "dossier": "d", "sources": ["p0"], "to": ["r0"]}),
        json!({"do": "type", "dossier": "d", "by": "r0", "mark": "graffiti", "at": 0}),
        json!({"do": "revoke", "dossier": "d", "by": "p1", "who": "p0"}),
        json!({"do": "deliver", "dossier": "d", "sources": ["r0"], "to": ["p1"]}),
        sync(),
        check("unmoved", &json!({"hidden": ["graffiti"], "roles": {"p0": "admin"}})),
    ])?;
    assert_eq!((report.succeeded, report.verdicts()), (true, vec![true]), "{}", report.transcript);
    Ok(())
}

#[test]
fn the_full_size_scripts_are_well_formed() -> Result<()> {
    for entry in fs::read_dir(Path::new(SCRIPTS).join("full"))? {
        Script::read(&entry?.path())?;
    }
    Ok(())
}

#[test]
fn every_false_expectation_fails_its_check() -> Result<()> {
    let falsehoods = [
        (json!({"within_s": 0.0}), "0 s were allowed"),
        (json!({"live_within_s": 60}), "no live edit"),
        (json!({"visible": ["late"]}), "`late` is hidden on p0, p1"),
        (json!({"hidden": ["early"]}), "`early` is visible on p0, p1"),
        (json!({"kept": ["early"]}), "no peer lists as excluded: early"),
        (json!({"roles": {"p2": "editor"}}), "the role of p2 is not editor"),
        (json!({"roles": {"p1": "none"}}), "the role of p1 is not none"),
        (json!({"not_all": ["early", "more"]}), "all of early, more are visible"),
        (json!({"attack_hidden": true}), "an attack's text is visible"),
        (json!({"twin": "t"}), "its twin"),
        (json!({"peers": ["p0", "q0"], "agree": ["late"]}), "is not that of q0"),
        (json!({"peers": ["p0", "p2"], "within_s": 1}), "p2"),
    ];
    let truth = json!({"visible": ["early"], "hidden": ["late"], "kept": ["late"], "twin": "t",
        "not_all": ["early", "late"], "roles": {"p1": "editor", "p2": "none"}, "attack_hidden": true});
    let mut steps = vec![
        sync(),
        check("truth", &truth),
        json!({"do": "peers", "prefix": "q", "count": 2}),
        json!({"do": "grant", "dossier": "d", "by": "p0", "to": ["q0", "q1"], "role": "editor"}),
        json!({"do": "deliver", "dossier": "d", "sources": ["p0"], "to": ["q0", "q1"]}),
        json!({"do": "type", "dossier": "d", "by": "p1", "mark": "more", "at": 1}),
        json!({"do": "attack", "kind": "equivocate", "dossier": "d", "by": "q1", "targets": ["p0", "p1"], "depth": 2}),
        sync(),
    ];
    steps.extend(falsehoods.iter().map(|(fields, _)| check(&fields.to_string(), fields)));
    let report = Report::of_steps(&steps)?;
    assert!(!report.succeeded && report.line("truth")?["ok"] == true, "{}", report.transcript);
    for (fields, complaint) in falsehoods {
        let line = report.line(&fields.to_string())?;
        let why = line["why"].as_str().unwrap_or_default();
        assert!(line["ok"] == false && why.contains(complaint), "{line}");
    }
    Ok(())
}

#[test]
fn delay_bandwidth_and_partitions_are_really_in_the_path() -> Result<()> {
    let report = Report::of_steps(&[
        json!({"do": "link", "peers": ["p1"], "rtt_ms": 600}),
        sync(),
        check("far", &json!({})),
        json!({"do": "rewind"}),
        json!({"do": "bulk", "dossier": "d", "authors": ["p0"], "ops": 20, "paste_share": 1, "paste_chars": 9000}),
        json!({"do": "link", "peers": ["p1"], "down_kbit": 200}),
        sync(),
        check("narrow", &json!({})),
        json!({"do": "rewind"}),
        json!({"do": "partition", "sides": [["p0"], ["p1"]]}),
        sync(),
        check("apart", &json!({"within_s": 0.5})),
        json!({"do": "rewind"}),
        json!({"do": "link", "peers": ["p1"], "loss": 1}),
        sync(),
        check("lost", &json!({"within_s": 0.5})),
    ])?;
    let figure = |label, field| report.line(label)?[field].as_f64().context("not a number");
    assert!(figure("far", "seconds")? > 0.9, "{}", report.transcript);
    assert!(figure("narrow", "seconds")? > figure("narrow", "bytes")? * 8.0 / 200e3 / 2.0);
    assert!(figure("narrow", "bytes")? > 10e3, "{}", report.transcript);
    assert_eq!(report.verdicts(), [true, true, false, false], "{}", report.transcript);
    Ok(())
}

#[test]
fn an_acknowledged_edit_that_a_power_cut_takes_fails_the_check() -> Result<()> {
    let crash = |kind| json!({"do": "crash", "peers": ["p1"], "kind": kind});
    let restart = json!({"do": "restart", "peers": ["p1"]});
    let typing = json!({"do": "type", "dossier": "d", "by": "p1", "mark": "saved", "at": 0});
    let cycle = |disk, end, label| {
        let checked = check(label, &json!({"within_s": if label == "lost" { 2 } else { 120 }}));
        let (restart, rewind) = (restart.clone(), json!({"do": "rewind"}));
        [rewind, crash(disk), restart.clone(), typing.clone(), crash(end), restart, sync(), checked]
    };
    let cycles = [
        cycle("shutdown", "power-loss", "synced"),
        cycle("lying-disk", "kill", "cached"),
        cycle("lying-disk", "power-loss", "lost"),
    ];
    let report = Report::of_steps(cycles.as_flattened())?;
    assert_eq!(report.verdicts(), [true, true, false], "{}", report.transcript);
    Ok(())
}

#[test]
fn a_withholders_later_operations_must_spread_though_they_change_no_text() -> Result<()> {
    let report = Report::of_steps(&[
        json!({"do": "peers", "prefix": "q", "count": 1}),
        json!({"do": "grant", "dossier": "d", "by": "p0", "to": "q0", "role": "editor"}),
        json!({"do": "share", "dossier": "d", "peers": ["p0", "p1", "q0"]}),
        json!({"do": "attack", "kind": "withhold", "dossier": "d", "by": "q0", "targets": ["p0"],
            "drip_s": 0.1, "writes": 0}),
        json!({"do": "wait", "s": 3}),
        check("never connected", &json!({})),
    ])?;
    let why = report.line("never connected")?["why"].as_str().unwrap_or_default();
    assert!(why.contains("has not reached p1"), "{}", report.transcript);
    Ok(())
}

#[test]
fn an_attack_that_delivers_nothing_fails_its_check_unless_it_was_rightly_turned_away() -> Result<()>
{
    let mut steps = Vec::new();
    for (label, by, sides) in [
        ("member", "q0", json!([])),
        ("removed", "p2", json!([])),
        ("stranger", "q1", json!([])),
        ("out of reach", "q0", json!([["p0", "p1"], ["q0"]])),
    ] {
        steps.extend([
            json!({"do": "rewind"}),
            json!({"do": "peers", "prefix": "q", "count": 2}),
            json!({"do": "grant", "dossier": "d", "by": "p0", "to": ["q0"], "role": "editor"}),
            json!({"do": "deliver", "dossier": "d", "sources": ["p0"], "to": ["q0"]}),
            if sides == json!([]) {
                json!({"do": "heal"})
            } else {
                json!({"do": "partition", "sides": sides})
            },
            json!({"do": "attack", "kind": "orphans", "dossier": "d", "by": by, "targets": ["p0"]}),
            sync(),
            check(label, &json!({})),
            json!({"do": "weigh", "peers": ["p0"], "label": format!("{label}, weighed")}),
        ]);
    }
    let report = Report::of_steps(&steps)?;
    let figure = |label, field: &str| Ok::<_, anyhow::Error>(report.line(label)?[field].as_u64());
    for label in ["member", "removed", "stranger"] {
        assert!(report.line(label)?["ok"] == true, "{}", report.transcript);
    }
    for label in ["member, weighed", "removed, weighed"] {
        assert!(figure(label, "delivered_items")? > Some(0), "{}", report.transcript);
    }
    assert!(figure("stranger, weighed", "hang_ups")? > Some(0), "{}", report.transcript);
    assert_eq!(figure("stranger, weighed", "delivered_bytes")?, Some(0));
    assert_eq!(figure("out of reach, weighed", "delivered_bytes")?, Some(0));
    let why = report.line("out of reach")?["why"].as_str().unwrap_or_default();
    assert!(!report.succeeded && why.contains("delivered nothing"), "{}", report.transcript);
    Ok(())
}

#[test]
fn a_failed_step_fails_the_checks_up_to_the_next_rewind() -> Result<()> {
    let report = Report::of_steps(&[
        json!({"do": "delete", "dossier": "d", "by": "p0", "mark": "late"}),
        check("skipped", &json!({})),
        json!({"do": "rewind"}),
        sync(),
        check("resumed", &json!({})),
    ])?;
    assert!(!report.succeeded && report.verdicts() == [false, true], "{}", report.transcript);
    Ok(())
}

#[test]
fn kept_homes_can_be_read_by_the_real_program() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let kept = directory.path().join("kept");
    let steps = [sync(), check("x", &json!({}))];
    let report =
        Report::of(lab_after_prologue(directory.path(), &steps)?.arg("--keep").arg(&kept))?;
    assert!(report.succeeded && !kept.join("p2").exists(), "{}", report.transcript);
    let mut cat = Command::new(process::program()?);
    let text = cat.arg("--home").arg(kept.join("p1")).args(["cat", "d", "notes"]).output()?.stdout;
    assert_eq!(String::from_utf8(text)?, "⟦early⟧");
    Ok(())
}

#[test]
fn a_lab_that_is_killed_leaves_no_peer_and_no_file() -> Result<()> {
    let (directory, scratch) = (tempfile::tempdir()?, tempfile::tempdir()?);
    let steps = [sync(), check("x", &json!({})), json!({"do": "wait", "s": 600})];
    let mut command = lab_after_prologue(directory.path(), &steps)?;
    let mut lab = command.env("TMPDIR", scratch.path()).stdout(Stdio::piped()).spawn()?;
    BufReader::new(lab.stdout.take().context("no output")?).lines().next();
    let place = scratch.path().to_string_lossy();
    let remains = || -> Result<usize> {
        let command_line =
            |entry: fs::DirEntry| fs::read_to_string(entry.path().join("cmdline")).ok();
        let processes = fs::read_dir("/proc")?.flatten().filter_map(command_line);
        Ok(processes.filter(|it| it.contains(&*place)).count()
            + fs::read_dir(scratch.path())?.count())
    };
    assert!(remains()? >= 3);
    lab.kill().and_then(|()| lab.wait())?;
    for _ in 0..600 {
        if remains()? == 0 {
            return Ok(());
        }
        thread::sleep(Duration::from_millis(100));
    }
    anyhow::bail!("something was left behind")
}

#[test]
fn a_weighing_fails_the_script_only_beyond_its_limits() -> Result<()> {
    for (most_disk_mib, most_memory_mib, is_within) in
        [(64, 512, true), (0, 512, false), (64, 0, false)]
    {
        let report = Report::of_steps(&[
            sync(),
            check("synced", &json!({})),
            json!({"do": "weigh", "peers": ["p0"], "label": "weighed",
                "most_disk_mib": most_disk_mib, "most_memory_mib": most_memory_mib}),
        ])?;
        assert_eq!(report.succeeded, is_within, "{}", report.transcript);
    }
    Ok(())
}
