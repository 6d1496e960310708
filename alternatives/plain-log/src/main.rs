//! The store beside a plain checksummed log, in turn on the same blocks. `journal/storage.md` reads the
//! results.

mod plain;

use std::{
    fs,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use plain::PlainLog;
use tideline_store::Home;

const DOSSIER: [u8; 32] = [7; 32];
/// The log of a standard dossier is about this many blocks of [`PACK_BYTES`].
const PACKS: usize = 75;
const PACK_BYTES: usize = 100_000;
const KEYSTROKE_BYTES: usize = 200;
/// So many keystrokes are joined into one block of [`JOINED_BYTES`].
const LOOSE_BLOCKS: u64 = 64;
const JOINED_BYTES: usize = 400;
const JOINS: u64 = 50;

/// The times that one step took in the store, and in the plain log.
#[derive(Default)]
struct Times([Vec<Duration>; 2]);

impl Times {
    fn time<T>(
        &mut self,
        store: impl FnOnce() -> Result<T>,
        plain: impl FnOnce() -> Result<T>,
    ) -> Result<[T; 2]> {
        let start = Instant::now();
        let ours = store()?;
        let middle = Instant::now();
        let theirs = plain()?;
        self.0[0].push(middle - start);
        self.0[1].push(middle.elapsed());
        Ok([ours, theirs])
    }

    fn print(self, step: &str) {
        let [store, plain] = self.0.map(|mut times| {
            times.sort();
            let at = |percent: usize| times[times.len() * percent / 100];
            format!("median {:.2?}, p99 {:.2?}", at(50), at(99))
        });
        println!("{step}: store {store}; plain {plain}");
    }
}

fn main() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let home = Home::open(folder.path().join("home"))?.lock(Duration::ZERO)?;
    let path = folder.path().join("plain");
    let (mut store, mut plain) = (home.log(&DOSSIER)?, PlainLog::create(&path)?);
    let [mut packs, mut keystrokes, mut joins, mut loads] = <[Times; 4]>::default();
    let bytes = vec![7; PACK_BYTES];
    for _ in 0..PACKS {
        packs.time(|| Ok(store.append(&[&bytes])?.start), || Ok(plain.append(&bytes)?))?;
    }
    let (keystroke, joined) = (&bytes[..KEYSTROKE_BYTES], &bytes[..JOINED_BYTES]);
    for join in 0..JOINS {
        for _ in 0..LOOSE_BLOCKS {
            keystrokes
                .time(|| Ok(store.append(&[keystroke])?.start), || Ok(plain.append(keystroke)?))?;
        }
        let first = PACKS as u64 + join * LOOSE_BLOCKS;
        let loose = || first..=first + LOOSE_BLOCKS - 1;
        joins.time(
            || Ok(store.replace(loose(), joined).map(drop)?),
            || Ok(plain.replace(loose(), joined)?),
        )?;
    }
    drop(store);

    let load_store = || {
        let mut total = 0;
        home.log(&DOSSIER)?.load(|_, block| total += block.len())?;
        Ok(total)
    };
    let load_plain = || {
        let mut total = 0;
        PlainLog::load(&path, |block| total += block.len())?;
        Ok(total)
    };
    let written = PACKS * PACK_BYTES + JOINS as usize * JOINED_BYTES;
    for _ in 0..30 {
        ensure!(loads.time(load_store, load_plain)? == [written; 2], "a log lost something");
    }
    packs.print("append 100 kB");
    keystrokes.print("append a keystroke");
    joins.print("join 64 keystrokes");
    loads.print("open and load");
    let files = [home.log_path(&DOSSIER), path.clone()];
    println!(
        "bytes of file: store {}; plain {}",
        files[0].metadata()?.len(),
        files[1].metadata()?.len()
    );
    files.iter().try_for_each(|file| flip_a_bit(file))?;
    println!(
        "bytes lost to one wrong bit: store {}; plain {}",
        written - load_store()?,
        written - load_plain()?
    );
    Ok(())
}

fn flip_a_bit(path: &Path) -> Result<()> {
    let mut image = fs::read(path)?;
    image[3_000_000] ^= 1;
    Ok(fs::write(path, image)?)
}
