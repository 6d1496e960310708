//! The command line of the cost fuzzer. It prints JSON lines, and progress on standard error.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::{Parser, Subcommand};
use serde_json::json;
use tideline_cost_fuzzer::{Program, Reach, SaveTimes, Search, Trial, corpus};

/// Growth at least this steep is reported as soon as it is found.
const SUSPICIOUS_EXPONENT: f64 = 1.35;

/// Searches for the validly signed histories that cost a peer most for each byte.
#[derive(Parser)]
struct Arguments {
    /// How often a program's longer loops repeat in the smaller of its two histories.
    #[arg(long, global = true, default_value_t = 512)]
    scale: usize,
    // Tries more histories in the same time. Off because it misses costs of serving. Turn it on
    // after changing only the engine. The gain was not measured. It has no journal entry; the
    // nearest is journal/cost-fuzzer.md.
    /// Leaves out serving other peers, which is the slowest stage to try.
    #[arg(long, global = true)]
    local: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Searches, and ends with the worst stages by each measure.
    Search {
        /// For how long.
        #[arg(long, default_value_t = 600)]
        seconds: u64,
        /// Which search.
        #[arg(long, default_value_t = 0)]
        seed: u64,
        // Shows what the search finds unaided. Off because the corpus holds the worst histories so
        // far. Turn it on to judge a change to the search. The gain was not measured. It has no
        // journal entry; the nearest is journal/cost-fuzzer.md.
        /// Starts from nothing, rather than from the corpus.
        #[arg(long)]
        fresh: bool,
        /// How many stages to list for each measure.
        #[arg(long, default_value_t = 5)]
        listed: usize,
    },
    /// Prints what each stage costs under one program.
    Replay {
        /// The name of an entry in the corpus, or a program as JSON.
        program: String,
    },
    /// Times saves while every view of one program's history is being asked for.
    Saves {
        /// As for `replay`.
        program: String,
        /// For at least how long.
        #[arg(long, default_value_t = 10)]
        seconds: u64,
    },
}

fn main() -> Result<()> {
    let Arguments { scale, local, command } = Arguments::parse();
    let reach = if local { Reach::Local } else { Reach::Network };
    match command {
        Command::Search { seconds, seed, fresh, listed } => {
            let mut search = Search::new(seed, scale, reach);
            for entry in corpus::entries()?.iter().filter(|_| !fresh) {
                search.attempt(&entry.program)?;
            }
            explore(&mut search, Duration::from_secs(seconds))?;
            for (measure, worst) in search.ranking() {
                for (finding, program) in worst.into_iter().take(listed) {
                    println!(
                        "{}",
                        json!({"worst": measure, "finding": finding, "program": program})
                    );
                }
            }
        }
        Command::Saves { program, seconds } => {
            let times = SaveTimes::measure(&find(&program)?, scale, Duration::from_secs(seconds))?;
            println!("{}", json!({"program": program, "scale": scale, "times": times}));
        }
        Command::Replay { program } => {
            let trial = Trial::run(&find(&program)?, scale, reach)?.context("it is too large")?;
            trial.findings().for_each(|finding| println!("{}", json!(finding)));
            println!("{}", json!({"size": trial.size()}));
        }
    }
    Ok(())
}

/// Reports the first suspicious finding in each stage, with the simplest program that shows it.
fn explore(search: &mut Search, duration: Duration) -> Result<()> {
    let (started, mut tried, mut reported) = (Instant::now(), 0, Vec::new());
    while started.elapsed() < duration {
        let program = search.propose();
        let Some(finding) = search.attempt(&program)? else { continue };
        tried += 1;
        if finding.exponent >= SUSPICIOUS_EXPONENT && !reported.contains(&finding.stage) {
            let program = search.simplify(&program, &finding)?;
            println!("{}", json!({"tried": tried, "finding": finding, "program": program}));
            reported.push(finding.stage);
        }
    }
    eprintln!("tried {tried} programs");
    Ok(())
}

fn find(program: &str) -> Result<Program> {
    match corpus::entries()?.into_iter().find(|entry| entry.name == program) {
        Some(entry) => Ok(entry.program),
        None => serde_json::from_str(program).context("that is neither a name nor a program"),
    }
}
