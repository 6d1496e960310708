//! Each benchmark, on a small history, gets through its own checks and ends with its figure.

use std::process::Command;

use anyhow::{Result, ensure};
use serde_json::Value;
use tideline_netns::Internet;

const SMALL: &str = "--seed 1 --history 5000 --authors 40";

/// The last line that `bench` prints.
fn bench(arguments: &str) -> Result<Value> {
    let mut lab = Command::new(env!("CARGO_BIN_EXE_tideline-lab"));
    let output = lab.arg("bench").args(arguments.split(' ')).output()?;
    ensure!(output.status.success(), "{arguments}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(serde_json::from_str(str::from_utf8(&output.stdout)?.lines().last().unwrap_or_default())?)
}

#[test]
fn the_benchmarks_of_the_core_pass_their_own_checks() -> Result<()> {
    assert!(bench(&format!("apply {SMALL}"))?["ms"].is_number());
    assert!(bench(&format!("load {SMALL}"))?["ms"].is_number());
    assert!(bench(&format!("revocation {SMALL} --excluded 600"))?["worst_ms"].is_number());
    assert!(bench(&format!("churn {SMALL} --changes 120"))?["ms"].is_number());
    assert!(bench(&format!("packs {SMALL}"))?["worst_ms"].is_number());
    assert!(bench("ledger --size 400")?["worst_ms"].is_number());
    assert!(bench("shapes --size 400")?["worst_growth"].is_number());
    Ok(())
}

#[test]
fn real_peers_catch_up_whatever_the_shape_and_the_split() -> Result<()> {
    for flags in [
        "--shape spread --typing 500 --link office",
        "--shape chain --split 0",
        "--shape wide --split 1",
        "--shape one-spot --cold",
        "--shape forked-long-ago",
        "--shape pastes",
    ] {
        let result = bench(&format!("catch-up {SMALL} --different 1000 --trials 2 {flags}"))?;
        assert_eq!((&result["trials"], &result["timeouts"]), (&2.into(), &0.into()), "{flags}");
    }
    Ok(())
}

#[test]
fn a_catch_up_that_runs_out_of_time_fails_the_benchmark() {
    let outcome = bench(&format!("catch-up {SMALL} --trials 2 --link field --timeout-s 1"));
    assert!(outcome.is_err_and(|error| error.to_string().contains("4 trials timed out")));
}

#[test]
fn a_laptop_catches_up_from_a_mailbox() -> Result<()> {
    if Internet::start_or_skip(0)?.is_some() {
        let flags = "--different 1000 --trials 2 --parcels 3";
        assert!(bench(&format!("mailbox {SMALL} {flags}"))?["p99_ms"].is_number());
        assert!(bench(&format!("mailbox-members {SMALL} --link loopback"))?["hub_kb"].is_number());
    }
    Ok(())
}

/// The line that `bench get-online` prints for all its cases, unless the machine cannot run it.
fn get_online(flags: &str) -> Result<Option<Value>> {
    if Internet::start_or_skip(0)?.is_none() {
        return Ok(None);
    }
    let small = format!("{SMALL} --different 1000 --trials 1 --away-s 0.5 --jobs 4");
    bench(&format!("get-online {small} {flags}")).map(Some)
}

#[test]
fn laptops_at_home_meet_through_a_hub_and_then_leave_it() -> Result<()> {
    if let Some(result) = get_online("--network home,stacked --absence lid,restart")? {
        assert_eq!((&result["trials"], &result["direct"]), (&4.into(), &4.into()));
    }
    Ok(())
}

#[test]
fn a_hub_carries_the_packets_of_laptops_that_can_have_no_direct_path() -> Result<()> {
    if let Some(result) = get_online("--network random-ports,hotel,ipv6,proxy --absence wifi")? {
        assert_eq!((&result["trials"], &result["direct"]), (&4.into(), &0.into()));
    }
    Ok(())
}

#[test]
fn a_whole_laptop_catches_up_over_one_line_from_colleagues_who_each_hold_a_part() -> Result<()> {
    if Internet::start_or_skip(0)?.is_some() {
        let flags = "--dossiers 3 --colleagues 2 --behind 2000 --removals 2 --trials 1 --jobs 1";
        let result = bench(&format!("whole-laptop {SMALL} {flags}"))?;
        // Nothing can come through a hub in less than two round trips of the hotel's line.
        assert!(result["on_screen_ms"]["p50"].as_f64() > Some(300.0), "{result}");
    }
    Ok(())
}

#[test]
fn a_save_waits_for_a_slow_disk() -> Result<()> {
    let flags = "--different 1000 --trials 2 --source own --own-history 500 --typing 10";
    let result = bench(&format!("catch-up {SMALL} {flags} --link office --sync-ms 30"))?;
    assert!(result["keystroke_ms"]["p50"].as_f64() >= Some(30.0), "{result}");
    assert_eq!(result["met_before"]["trials"], 1);
    Ok(())
}

#[test]
fn the_views_and_commands_all_answer() -> Result<()> {
    let result = bench(&format!("views {SMALL} --different 1000 --trials 2"))?;
    assert!(result["timed"].as_u64() > Some(60), "{result}");
    Ok(())
}

#[test]
fn a_quiet_crowd_is_delivered_every_edit() -> Result<()> {
    let flags = "--online 4 --rate 300 --settle-s 0 --watch-s 1";
    assert_eq!(bench(&format!("quiet {SMALL} {flags}"))?["deliveries"], 15);
    Ok(())
}

#[test]
fn a_loaded_hub_keeps_every_parcel_that_it_acknowledged() -> Result<()> {
    let result =
        bench("hub-mail --seed 1 --laptops 70 --posts 30 --poll-s 0.5 --step-s 1 --rush-s 1")?;
    assert!(result["laptops"].is_number());
    Ok(())
}

#[test]
fn the_other_benchmarks_of_real_peers_pass_their_own_checks() -> Result<()> {
    assert!(bench(&format!("first-copy {SMALL} --trials 1"))?["ms"]["p50"].is_number());
    assert!(bench(&format!("start {SMALL} --trials 1"))?["ms"]["p50"].is_number());
    assert!(bench(&format!("laptop {SMALL} --dossiers 3 --behind 500"))?["all_ms"].is_number());
    let flags = "--junk-mib 7 --kill-after-s 0.2 --different 200 --trials 1";
    assert!(bench(&format!("removal {SMALL} {flags}"))?["worst_ratio"].is_number());
    let idle = bench(&format!("idle {SMALL} --dossiers 2 --settle-s 0 --watch-s 1"))?;
    assert!(idle["resident_mb"].is_number());
    Ok(())
}

#[test]
fn a_hub_is_loaded_while_strangers_pester_it() -> Result<()> {
    let result = bench("hub --clients 40 --packets 10 --step-s 0.5 --strangers 1")?;
    assert!(
        result["strangers_turned_away"].as_u64() > Some(0)
            && result["packets_per_second"].is_number()
    );
    Ok(())
}

#[test]
fn a_plot_is_refused_unless_the_first_version_has_each_case() -> Result<()> {
    let folder = tempfile::tempdir()?;
    for link in ["office", "hotel"] {
        let result = serde_json::json!({
            "link": link, "cold": false, "shape": "spread", "split": 0.5, "run": 20,
            "history": 2_000_000, "floor_ms": 1, "p50_ms": 2, "p99_ms": 3,
        });
        std::fs::write(folder.path().join(link), result.to_string())?;
    }
    let plot_beside = |first| {
        let mut lab = Command::new(env!("CARGO_BIN_EXE_tideline-lab"));
        lab.current_dir(&folder).args(["bench", "plot", "hotel", "plot.svg", "--first", first]);
        lab.output()
    };
    assert!(!plot_beside("office")?.status.success());
    assert!(plot_beside("hotel")?.status.success());
    let drawn = std::fs::read_to_string(folder.path().join("plot.svg"))?;
    assert!(["first version", "this version", "hotel"].iter().all(|words| drawn.contains(words)));
    Ok(())
}
