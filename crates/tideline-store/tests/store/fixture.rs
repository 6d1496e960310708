//! What the tests share: blocks made from a number, and child processes.

use std::{
    env, fs,
    io::{BufRead, BufReader, Lines},
    path::{Path, PathBuf},
    process::{Child, ChildStderr, Command, Stdio},
    thread,
    time::Duration,
};

use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tideline_store::{Block, Damage, DossierId, Home, LockedHome, Log, Position};

pub const DOSSIER: DossierId = [7; 32];

/// A block that owns its bytes.
#[derive(Clone, PartialEq, Eq)]
pub struct Sample(pub Vec<u8>);

impl Sample {
    pub fn new(seed: u64, length: usize) -> Self {
        let mut bytes = vec![0; length];
        ChaCha8Rng::seed_from_u64(seed).fill_bytes(&mut bytes);
        Self(bytes)
    }

    pub fn keystroke(seed: u64) -> Self {
        Self::new(seed, 232)
    }

    pub fn joining(parts: &[Sample]) -> Self {
        Self(parts.iter().flat_map(|part| part.0.clone()).collect())
    }

    pub fn block(&self) -> Block<'_> {
        &self.0
    }
}

impl std::fmt::Debug for Sample {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{} {:x?}", self.0.len(), self.0.first())
    }
}

pub fn lock(path: &Path) -> LockedHome {
    // A child that another test is starting holds a copy of every lock until it calls exec.
    Home::open(path).unwrap().lock(Duration::from_secs(30)).unwrap()
}

pub fn open_log(home: &Path) -> Log {
    lock(home).log(&DOSSIER).unwrap()
}

pub fn log_path(home: &Path) -> PathBuf {
    Home::open(home).unwrap().log_path(&DOSSIER)
}

pub fn wal_path(home: &Path) -> PathBuf {
    log_path(home).with_extension("db-wal")
}

pub fn mark_path(home: &Path) -> PathBuf {
    home.join("records").join(format!("{}.mark", hex::encode(DOSSIER)))
}

pub fn overwrite(path: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    change(&mut bytes);
    fs::write(path, bytes).unwrap();
}

/// Damages the piece that lies at `offset` of a file beyond repair.
pub fn ruin(path: &Path, offset: usize) {
    overwrite(path, |bytes| bytes[offset..offset + 8].iter_mut().for_each(|byte| *byte ^= 0x55));
}

/// The files beside a log that have this extension.
pub fn kept_files(home: &Path, extension: &str) -> Vec<PathBuf> {
    let files = fs::read_dir(home.join("dossiers")).unwrap().map(|entry| entry.unwrap().path());
    files.filter(|path| path.extension().is_some_and(|it| it == extension)).collect()
}

pub fn append(log: &mut Log, samples: &[Sample]) -> Position {
    log.append(&samples.iter().map(Sample::block).collect::<Vec<_>>()).unwrap().start
}

pub struct Loaded {
    pub positions: Vec<Position>,
    pub samples: Vec<Sample>,
    pub damage: Option<Damage>,
}

pub fn load(log: &mut Log) -> Loaded {
    let (mut positions, mut samples) = (Vec::new(), Vec::new());
    let damage = log.load(|position, block| {
        positions.push(position);
        samples.push(Sample(block.to_vec()));
    });
    assert!(positions.is_sorted_by(|earlier, later| earlier < later));
    Loaded { positions, samples, damage: damage.unwrap() }
}

pub fn load_undamaged(log: &mut Log) -> Vec<Sample> {
    let loaded = load(log);
    assert_eq!(loaded.damage, None);
    loaded.samples
}

/// The home to work on, if this process is a [`Twin`].
pub fn twin_home() -> Option<PathBuf> {
    env::var_os("TWIN_HOME").map(PathBuf::from)
}

/// The calling test, run again in a child process. It reports on standard error.
pub struct Twin {
    child: Child,
    pub reports: Lines<BufReader<ChildStderr>>,
}

impl Twin {
    pub fn start(home: &Path, prepare: impl FnOnce(&mut Command) -> &mut Command) -> Self {
        let mut command = Command::new(env::current_exe().unwrap());
        command.args(["--nocapture", "--exact", thread::current().name().unwrap()]);
        command.env("TWIN_HOME", home).stdout(Stdio::null()).stderr(Stdio::piped());
        let mut child = prepare(command.stdin(Stdio::piped())).spawn().unwrap();
        let reports = BufReader::new(child.stderr.take().unwrap()).lines();
        Self { child, reports }
    }

    pub fn next_report(&mut self) -> String {
        self.reports.next().unwrap().unwrap()
    }

    /// Wakes a twin that is in [`await_signal`].
    pub fn signal(&mut self) {
        self.child.stdin = None;
    }

    pub fn kill(&mut self) {
        self.child.kill().unwrap();
        self.child.wait().unwrap();
    }
}

impl Drop for Twin {
    fn drop(&mut self) {
        self.kill();
    }
}

pub fn await_signal() {
    std::io::stdin().lines().for_each(drop);
}
