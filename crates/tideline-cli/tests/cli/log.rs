//! `log` is a scenario from which the naive model reaches the same verdicts.

use std::collections::BTreeSet;

use anyhow::Result;
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use tideline_harness::{Laptop, Sandbox};
use tideline_model::{graph::Graph, rule, scenario::History};

use crate::{colleague, founder, write_a_fork};

/// Returns how many operations are excluded.
fn assert_the_model_agrees(laptop: &Laptop) -> Result<usize> {
    let log = laptop.run("log d")?;
    let lines = log.lines().map(serde_json::from_str).collect::<Result<Vec<Value>, _>>()?;
    let excluded = lines.iter().filter(|line| line["excluded"] == true).map(|line| &line["id"]);
    let history: History = serde_json::from_value(json!({ "ops": lines }))?;
    let outcome = rule::decide(&Graph::new(&history)?).outcome();

    assert_eq!(json!(Vec::from_iter(excluded)), json!(outcome.excluded), "{log}");
    let members = json!({ "members": outcome.members, "removed": outcome.removed });
    let mut shown = laptop.json("members d")?;
    let people = shown.as_object_mut().and_then(|it| it.remove("people"));
    assert_eq!(shown, members, "{log}");
    assert_eq!(people.and_then(|it| it.as_array().map(Vec::len)), Some(outcome.members.len()));
    let status = laptop.json("status d")?;
    assert_eq!(status["operations"], lines.len());
    assert_eq!(status["excluded"], outcome.excluded.len());
    Ok(outcome.excluded.len())
}

fn random_command(other: &Laptop, random: &mut impl Rng) -> String {
    let role = ["reader", "editor", "admin"][random.random_range(0..3)];
    match random.random_range(0..8) {
        0 => format!("revoke d {}", other.key),
        1 | 2 => format!("grant d {} --role {role}", other.key),
        3 => format!("confirm d {}", other.key),
        4 => "contest d".into(),
        _ => "edit d notes --at 1 --delete 1 --insert ab".into(),
    }
}

#[test]
fn every_peer_writes_the_same_line_for_an_operation() -> Result<()> {
    let sandbox = Sandbox::new()?;
    let ann = founder(&sandbox)?;
    let ben = colleague(&sandbox, &ann, "Ben", "admin")?;
    let dee = colleague(&sandbox, &ann, "Dee", "editor")?;
    let mut forks = Vec::new();
    for nth in 0..3 {
        let holder = Laptop::new(&sandbox, &format!("holder{nth}"))?;
        write_a_fork(&dee, &ann, &holder, nth)?;
        forks.push(holder);
    }
    forks.iter().try_for_each(|holder| ann.receive("d", holder))?;
    forks.iter().rev().try_for_each(|holder| ben.receive("d", holder))?;
    ann.run("revoke d Dee --yes")?;
    ben.receive("d", &ann)?;
    let [anns, bens] = [ann.run("log d")?, ben.run("log d")?];
    assert_eq!(BTreeSet::from_iter(anns.lines()), BTreeSet::from_iter(bens.lines()));
    Ok(())
}

#[test]
fn the_model_agrees_with_the_log_of_random_quarrels() -> Result<()> {
    let mut excluded = 0;
    for seed in 0..4 {
        let sandbox = Sandbox::new()?;
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut laptops = vec![founder(&sandbox)?];
        for (name, role) in [("Ben", "admin"), ("Cat", "admin"), ("Dee", "editor")] {
            laptops.push(colleague(&sandbox, &laptops[0], name, role)?);
        }
        for _ in 0..40 {
            let pair = Vec::from_iter(laptops.choose_multiple(&mut random, 2));
            if random.random_ratio(1, 4) {
                pair[0].receive("d", pair[1])?;
            } else {
                // Many are not allowed, and so change nothing.
                let line = random_command(pair[1], &mut random);
                pair[0].command(&line)?.arg("--json").output()?;
            }
        }
        for laptop in &laptops[1..] {
            assert_the_model_agrees(laptop)?;
            laptops[0].receive("d", laptop)?;
        }
        excluded += assert_the_model_agrees(&laptops[0])?;
    }
    assert!(excluded > 0);
    Ok(())
}
