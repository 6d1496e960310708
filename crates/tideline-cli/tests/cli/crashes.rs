//! No acknowledged edit is lost, whenever a process dies and however many run at once.

use std::{
    process::Stdio,
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tideline_disk_faults::Disk;
use tideline_harness::{Laptop, Sandbox};

use crate::{founder, refusal};

const WRITERS: usize = 3;

fn insert(token: &str) -> String {
    format!("edit d notes --at 0 --insert {token}")
}

fn assert_holds(laptop: &Laptop, acknowledged: &[String]) -> Result<()> {
    let text = laptop.run("cat d notes")?;
    for token in acknowledged {
        assert_eq!(text.matches(token).count(), 1, "{token} in {text}");
    }
    laptop.run("verify d").map(drop)
}

/// Kills the running peer at a random moment while commands are going through it, and returns the
/// tokens that it acknowledged. The time runs from when it has acknowledged `head_start` of them.
fn kill_under_load(
    laptop: &mut Laptop,
    round: usize,
    head_start: usize,
    random: &mut impl Rng,
) -> Vec<String> {
    let (process, (saved, saves)) = (laptop.take_process(), mpsc::channel());
    let api = process.as_ref().map(|process| process.api().clone());
    let write = |writer: usize| {
        let tokens = (0..).map(|nth| format!("[{round}.{writer}.{nth}]"));
        let is_saved = |token: &String| {
            let edit = serde_json::json!({ "document": "notes", "at": 0, "insert": token });
            let post = |api: &tideline_harness::Api| api.post("/dossiers/d/edit", &edit);
            api.as_ref().map(post).is_some_and(|reply: Result<serde_json::Value>| reply.is_ok())
        };
        Vec::from_iter(tokens.take_while(is_saved).inspect(|_| _ = saved.send(())))
    };
    thread::scope(|scope| {
        let writers = Vec::from_iter((0..WRITERS).map(|writer| scope.spawn(move || write(writer))));
        (0..head_start).for_each(|_| _ = saves.recv_timeout(Duration::from_secs(60)));
        thread::sleep(Duration::from_millis(random.random_range(0..150)));
        drop(process);
        writers.into_iter().flat_map(|writer| writer.join().unwrap_or_default()).collect()
    })
}

#[test]
fn a_peer_that_loses_power_at_random_moments_loses_no_acknowledged_edit() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let (mut ann, mut acknowledged) = (founder(&sandbox)?, Vec::new());
    let disk = Disk::new(ann.home(), &sandbox.path().join("control"))?;
    // On a slow disk every one of the first twelve cuts may come before anything is saved.
    for (round, head_start) in [0; 12].into_iter().chain([1]).enumerate() {
        ann.up_with(|command| disk.attach(command))?;
        acknowledged.extend(kill_under_load(&mut ann, round, head_start, &mut random));
        disk.cut_power()?;
        assert_holds(&ann, &acknowledged)?;
        disk.settle()?;
    }
    assert!(!acknowledged.is_empty());
    Ok(())
}

#[test]
fn commands_carry_on_while_the_peer_is_killed_and_restarted() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut random = ChaCha8Rng::seed_from_u64(2);
    let (mut ann, mut acknowledged) = (founder(&sandbox)?, Vec::new());
    for round in 0..12 {
        ann.up()?;
        let mut running = Vec::new();
        for token in (0..8).map(|nth| format!("[{round}.{nth}]")) {
            let mut edit = ann.command(&insert(&token))?;
            running.push((token, edit.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?));
        }
        thread::sleep(Duration::from_millis(random.random_range(0..20)));
        drop(ann.take_process());
        for (token, mut edit) in running {
            acknowledged.extend(edit.wait()?.success().then_some(token));
        }
        assert_holds(&ann, &acknowledged)?;
    }
    assert!(!acknowledged.is_empty());
    Ok(())
}

#[test]
fn an_offline_command_that_is_killed_at_a_random_moment_harms_nothing() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut random = ChaCha8Rng::seed_from_u64(3);
    let ann = founder(&sandbox)?;
    let mut acknowledged = Vec::new();
    let started = std::time::Instant::now();
    ann.run(&insert("[timed]"))?;
    let lifetime = started.elapsed();
    for token in (0..60).map(|nth| format!("[{nth}]")) {
        let mut edit = ann.command(&insert(&token))?.stdout(Stdio::piped()).spawn()?;
        thread::sleep(lifetime.mul_f64(random.random_range(0.0..1.5)));
        edit.kill()?;
        acknowledged.extend((!edit.wait_with_output()?.stdout.is_empty()).then_some(token));
    }
    assert_holds(&ann, &acknowledged)
}

#[test]
fn many_commands_at_once_on_one_home_all_succeed() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = Laptop::new(&sandbox, "Ann")?;
    ann.run("new d")?;
    let tokens = Vec::from_iter((0..16).map(|nth| format!("[{nth}]")));
    let start = |token: &String| Ok(ann.command(&insert(token))?.stdout(Stdio::null()).spawn()?);
    for mut edit in tokens.iter().map(start).collect::<Result<Vec<_>>>()? {
        assert!(edit.wait()?.success());
    }
    assert_eq!(ann.json("list d")?.as_array().map(Vec::len), Some(1));
    assert_holds(&ann, &tokens)
}

#[test]
fn a_full_disk_is_explained_and_loses_nothing() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut ann = founder(&sandbox)?;
    let disk = Disk::new(ann.home(), &sandbox.path().join("control"))?;
    ann.up_with(|command| disk.attach(command))?;
    ann.run(&insert("[before]"))?;
    disk.set_full(true)?;
    let complaint = refusal(&ann, &insert(&"x".repeat(100_000)))?;
    assert!(complaint.contains("the disk is full"), "{complaint}");
    disk.set_full(false)?;
    ann.run(&insert("[after]"))?;
    drop(ann.take_process());
    assert_eq!(ann.run("cat d notes")?, "[after][before]The tide");
    Ok(())
}

#[test]
fn a_peer_killed_just_after_it_was_called_can_call_back_at_once() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let mut laptops = [Laptop::new(&sandbox, "Ann")?, Laptop::new(&sandbox, "Ben")?];
    // Of two streams that seem to have crossed, that of the lower key is kept: here, the dead one.
    laptops.sort_by(|one, other| one.key.cmp(&other.key));
    let [lower, higher] = &mut laptops;
    lower.up()?;
    higher.up()?;
    higher.run("new harbour")?;
    higher.invite("harbour", lower, "editor")?;

    drop(higher.take_process());
    higher.up()?;
    assert_eq!(higher.sync("harbour", lower)?, lower.field("status harbour", "digest")?);
    Ok(())
}

#[test]
fn a_dossier_is_made_whole_or_not_at_all() -> Result<()> {
    const KILLS: u32 = 100;
    let sandbox = Sandbox::new()?;
    let (ann, began) = (Laptop::new(&sandbox, "Ann")?, Instant::now());
    ann.run("new d")?;
    let span = began.elapsed();
    for nth in 0..KILLS {
        let mut making = ann.command("new d")?.stdout(Stdio::null()).spawn()?;
        thread::sleep(span * nth / KILLS);
        making.kill()?;
        making.wait()?;
    }
    for dossier in ann.json("list")?.as_array().expect("a list") {
        assert!(dossier["name"] == "d" && dossier["complete"] == true, "{dossier}");
    }
    Ok(())
}
