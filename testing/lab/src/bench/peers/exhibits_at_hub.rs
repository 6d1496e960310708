//! A laptop leaves a folder at a hub while she types, and a colleague on the same kind of link fetches it once she has gone.

use std::{
    fs,
    path::PathBuf,
    process::Command,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use tideline_harness::{HubProcess, Process, Sandbox, process};
use tideline_netns::{Internet, Link, Server};

use super::laptops::Route;
use crate::bench::{
    measure::{Spread, joined, milliseconds, rounded},
    report::report,
};

const KEYSTROKE_PAUSE: Duration = Duration::from_millis(150);
const QUIET_KEYSTROKES: usize = 20;

/// The folder, and the link of both laptops.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// How many files there are
    #[arg(long, default_value_t = 5000)]
    files: usize,
    /// The size of each
    #[arg(long, default_value_t = 250)]
    kilobytes: usize,
    /// The link
    #[arg(long, value_enum, default_value_t = Route::Office)]
    link: Route,
    /// Decides the files' bytes, and which packets are lost
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

struct Laptop {
    home: PathBuf,
    place: Server,
}

impl Laptop {
    fn run(&self, words: &[&str]) -> Result<Value> {
        let mut command = Command::new(process::program()?);
        command
            .current_dir(self.home.join(".."))
            .arg("--home")
            .arg(&self.home)
            .arg("--json")
            .args(words);
        let output = self.place.enter(|| Ok(command.output()?))?;
        ensure!(output.status.success(), "{words:?}: {}", String::from_utf8_lossy(&output.stderr));
        Ok(serde_json::from_slice(&output.stdout)?)
    }

    fn field(&self, words: &[&str], name: &str) -> Result<String> {
        Ok(self.run(words)?[name].as_str().with_context(|| format!("no {name}"))?.into())
    }

    fn start(&self) -> Result<Running<'_>> {
        let start = || {
            Process::start(
                &mut process::up_on(&self.home, ([0; 4], 0).into())?,
                &self.home.with_extension("log"),
            )
        };
        Ok(Running { laptop: self, process: self.place.enter(start)? })
    }
}

struct Running<'a> {
    laptop: &'a Laptop,
    process: Process,
}

impl Running<'_> {
    fn post(&self, route: &str, body: &Value) -> Result<Value> {
        self.laptop.place.enter(|| self.process.api().post(&format!("/dossiers/d/{route}"), body))
    }

    /// How many milliseconds a keystroke takes to reach a `reader`.
    fn time_keystroke(&self, reader: &Running) -> Result<f64> {
        thread::sleep(KEYSTROKE_PAUSE);
        let began = Instant::now();
        let name =
            self.post("edit", &json!({"document": "notes", "at": 0, "insert": "x"}))?["name"]
                .take();
        reader.post("await", &json!({"names": [name], "timeout_ms": 60_000}))?;
        Ok(milliseconds(began.elapsed()))
    }

    /// The time that some work takes, and the delays of `typist`'s keystrokes on their way here meanwhile.
    fn time(
        &self,
        typist: &Running,
        work: impl FnOnce() -> Result<()> + Send,
    ) -> Result<(Duration, Option<Spread>)> {
        thread::scope(|scope| {
            let (began, mut delays) = (Instant::now(), Vec::new());
            let work = scope.spawn(move || work().map(|()| began.elapsed()));
            while !work.is_finished() {
                delays.push(typist.time_keystroke(self)?);
            }
            Ok((joined(work.join())?, Spread::of(delays)))
        })
    }
}

pub fn run(&Arguments { files, kilobytes, link: route, seed }: &Arguments) -> Result<()> {
    let (internet, sandbox, link) =
        (Internet::start(seed)?, Sandbox::new()?, route.link().unwrap_or(Link::UNLIMITED));
    let laptop = |name, link| -> Result<_> {
        fs::create_dir(sandbox.path().join(name))?;
        Ok(Laptop { home: sandbox.path().join(name), place: internet.server(link)? })
    };
    let [ann, ben, cy] =
        [laptop("ann", link)?, laptop("ben", link)?, laptop("cy", Link::UNLIMITED)?];
    let place = internet.server(Link::UNLIMITED)?;
    let hub = place.enter(|| HubProcess::start_with(&sandbox, "hub", |command| command))?;
    ann.run(&["new", "d"])?;
    ann.run(&["hubs", "d", "--add", hub.address()])?;
    let anns = ann.start()?;
    for guest in [&ben, &cy] {
        let ticket = ann
            .field(&["grant", "d", &guest.field(&["id"], "key")?, "--role", "editor"], "ticket")?;
        guest.run(&["join", &ticket])?;
    }
    let cys = cy.start()?;
    anns.time_keystroke(&cys)?;
    let quiet = Spread::of(
        (0..QUIET_KEYSTROKES).map(|_| anns.time_keystroke(&cys)).collect::<Result<Vec<_>>>()?,
    );

    let (mut random, mut bytes) = (ChaCha8Rng::seed_from_u64(seed), vec![0; 1000 * kilobytes]);
    let path = |folder: &str, nth: usize| {
        sandbox.path().join(format!("{folder}/box {}/scan {nth}.pdf", nth / 100))
    };
    for nth in 0..files {
        random.fill_bytes(&mut bytes);
        fs::create_dir_all(path("case", nth).parent().context("no folder")?)?;
        fs::write(path("case", nth), &bytes)?;
    }
    let mut attaching = Duration::ZERO;
    let (leaving, up) =
        cys.time(&anns, || {
            let began = Instant::now();
            ensure!(ann.run(&["attach", "d", "case"])?["attached"] == files, "some were left out");
            attaching = began.elapsed();
            while ann
                .place
                .enter(|| anns.process.api().get::<Value>("/dossiers/d/left-exhibits"))?["is_done"]
                != true
            {
                thread::sleep(Duration::from_millis(100));
            }
            Ok(())
        })?;
    drop(anns);
    fs::remove_dir_all(&ann.home)?;

    let bens = ben.start()?;
    cys.time_keystroke(&bens)?;
    let (fetching, down) = bens.time(&cys, || {
        let fetched = bens.post("fetch-exhibits", &json!({"folder": ""}))?;
        ensure!(fetched["fetched"] == files, "{fetched}");
        Ok(())
    })?;
    let began = Instant::now();
    ben.run(&["fetch", "d", "/", "copy"])?;
    let writing = began.elapsed();
    for nth in 0..files {
        ensure!(fs::read(path("case", nth))? == fs::read(path("copy", nth))?, "a copy differs");
    }
    let share = |time: Duration, kbit: u64| {
        rounded((8 * files * kilobytes) as f64 / time.as_secs_f64() / kbit as f64)
    };
    report! {
        "bench": "exhibits-at-hub",
        "link": route,
        "files": files,
        "kilobytes": kilobytes,
        "attach_ms": milliseconds(attaching),
        "left_ms": milliseconds(leaving),
        "fetch_ms": milliseconds(fetching),
        "write_ms": milliseconds(writing),
        "quiet_edit_ms": quiet,
        "leaving_edit_ms": up,
        "fetching_edit_ms": down,
        "share_up": share(leaving, link.up_kbit),
        "share_down": share(fetching, link.down_kbit),
    }
}
