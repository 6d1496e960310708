//! Measures a log the size of a 2-million-operation dossier, on the disk that holds `TMPDIR`:
//! `cargo run --release -p tideline-store --example measure-log`.

use std::{
    error::Error,
    fs::{self, File},
    hint::black_box,
    io::Write,
    os::unix::fs::FileExt,
    time::{Duration, Instant},
};

use rand::RngCore;
use tideline_store::{DossierId, Home, LockedHome};

const DOSSIER: DossierId = [7; 32];

type Outcome<T = ()> = Result<T, Box<dyn Error>>;

fn main() -> Outcome {
    let directory = tempfile::tempdir()?;
    let home = Home::open(directory.path())?.lock(Duration::ZERO)?;
    let mut noise = vec![0; 700_000];
    rand::rng().fill_bytes(&mut noise);
    measure_writes(&home, &noise)?;
    measure_floor(&home, &noise)?;
    measure_loads(&home)
}

fn measure_writes(home: &LockedHome, noise: &[u8]) -> Outcome {
    let block = |bytes: usize| &noise[..bytes];
    let mut log = home.log(&DOSSIER)?;
    time("append 100 kB", 60, || Ok(log.append(&[block(100_000)])?))?;
    time("append a keystroke", 3_000, || Ok(log.append(&[block(232)])?))?;
    let mut other = home.log(&[8; 32])?;
    time("append 700 kB", 100, || Ok(other.append(&[block(700_000)])?))?;
    let mut starts = (0..).step_by(1_000).map(|offset| 100 + offset);
    other.append(&vec![block(232); 20_000])?;
    time("compact 1,000 keystrokes", 20, || {
        let start = starts.next().unwrap_or_default();
        Ok(other.replace(start..=start + 999, block(35_000))?)
    })
}

/// What the same bytes cost with no database at all.
fn measure_floor(home: &LockedHome, noise: &[u8]) -> Outcome {
    let mut file = File::create(home.path().join("floor"))?;
    let mut save = |bytes: &[u8]| Ok(file.write_all(bytes).and_then(|()| file.sync_all())?);
    time("floor: write and sync a keystroke", 3_000, || save(&noise[..232]))?;
    time("floor: write and sync 700 kB", 100, || save(&noise[..700_000]))
}

fn measure_loads(home: &LockedHome) -> Outcome {
    let path = home.log_path(&DOSSIER);
    println!("file: {:.1} MB", fs::metadata(&path)?.len() as f64 / 1e6);
    let load = || Ok(home.log(&DOSSIER)?.load(|_, block| _ = black_box(block))?);
    time("open and load", 30, load)?;
    time("open and load, hashing every block", 30, || {
        Ok(home.log(&DOSSIER)?.load(|_, block| _ = black_box(blake3::hash(block)))?)
    })?;
    time("open and close", 100, || Ok(home.log(&DOSSIER)?))?;
    time("salvage and rebuild", 5, || {
        File::options().write(true).open(&path)?.write_all_at(b"?", 0)?;
        load()
    })
}

fn time<T>(label: &str, runs: usize, mut work: impl FnMut() -> Outcome<T>) -> Outcome {
    let mut times = Vec::new();
    for _ in 0..runs {
        let started = Instant::now();
        work()?;
        times.push(started.elapsed());
    }
    times.sort();
    let [median, p99, worst] = [runs / 2, runs * 99 / 100, runs - 1].map(|rank| times[rank]);
    println!("{label:34} median {median:9.2?}  p99 {p99:9.2?}  worst {worst:9.2?}");
    Ok(())
}
