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
