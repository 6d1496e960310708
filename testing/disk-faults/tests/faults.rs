//! Each test lets a real child process change a home, and then looks at what a fault leaves.
#![cfg(target_os = "linux")]
#![allow(clippy::unwrap_used, reason = "a test's helpers may panic as the test may")]

use std::{
    env,
    fs::{self, File, OpenOptions},
    io::{self, Write},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    process::Command,
    thread,
};

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;
use tideline_disk_faults::{Disk, copy_home, falsify_clock, flip_bytes};

struct Machine {
    root: TempDir,
    home: PathBuf,
    disk: Disk,
}

impl Machine {
    /// A home with one file, `old`.
    fn new() -> Self {
        let root = tempfile::tempdir().unwrap();
        let home = root.path().join("home");
        let disk = Disk::new(&home, &root.path().join("control")).unwrap();
        fs::write(home.join("old"), "old text").unwrap();
        Self { root, home, disk }
    }

    /// Runs the calling test again as a child in the home, where it does `work` and exits.
    fn after(work: fn() -> io::Result<()>, prepare: fn(&Disk) -> io::Result<()>) -> Self {
        if env::var_os("IS_CHILD").is_some() {
            work().unwrap();
            std::process::exit(0);
        }
        let machine = Self::new();
        prepare(&machine.disk).unwrap();
        let mut child = Command::new(env::current_exe().unwrap());
        child.args(["--exact", thread::current().name().unwrap()]).env("IS_CHILD", "1");
        let output = machine.disk.attach(&mut child).current_dir(&machine.home).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        machine
    }

    /// The home's entries before and after a power cut that follows `work`.
    fn cut_after(work: fn() -> io::Result<()>) -> [String; 2] {
        let machine = Self::after(work, |_| Ok(()));
        let before = machine.listing();
        machine.disk.cut_power().unwrap();
        [before, machine.listing()]
    }

    fn listing(&self) -> String {
        let describe = |entry: io::Result<fs::DirEntry>| {
            let entry = entry.unwrap();
            let text = fs::read_to_string(entry.path()).unwrap_or("/".into());
            format!("{}={text}", entry.file_name().display())
        };
        let mut entries: Vec<_> = fs::read_dir(&self.home).unwrap().map(describe).collect();
        entries.sort();
        entries.join(", ")
    }
}

fn sync(path: impl AsRef<Path>) -> io::Result<()> {
    File::open(path)?.sync_all()
}

#[test]
fn a_synced_write_survives_and_later_ones_vanish() {
    let listings = Machine::cut_after(|| {
        let mut file = OpenOptions::new().write(true).open("old")?;
        file.write_all(b"new")?;
        file.sync_data()?;
        file.write_all_at(b"first try, and longer", 1)?;
        file.write_all_at(b"second", 0)
    });
    assert_eq!(listings, ["old=second try, and longer", "old=new text"]);
}

#[test]
fn an_unsynced_truncation_is_undone() {
    assert_eq!(Machine::cut_after(|| fs::write("old", "x")), ["old=x", "old=old text"]);
}

#[test]
fn new_names_vanish_unless_their_directory_is_synced() {
    let listings = Machine::cut_after(|| {
        fs::write("kept", "text")?;
        sync("kept")?;
        sync(".")?;
        fs::write("lost", "text")?;
        sync("lost")?;
        fs::create_dir("folder")
    });
    assert_eq!(
        listings,
        ["folder=/, kept=text, lost=text, old=old text", "kept=text, old=old text"]
    );
}

#[test]
fn an_unsynced_rename_brings_back_the_file_that_it_replaced() {
    let listings = Machine::cut_after(|| {
        fs::write("new", "new text")?;
        sync("new")?;
        fs::rename("new", "old")
    });
    assert_eq!(listings, ["old=new text", "old=old text"]);
}

#[test]
fn a_synced_rename_of_unsynced_contents_leaves_an_empty_file() {
    let listings = Machine::cut_after(|| {
        fs::write("new", "new text")?;
        fs::rename("new", "old")?;
        sync(".")
    });
    assert_eq!(listings, ["old=new text", "old="]);
}

#[test]
fn an_unsynced_deletion_is_undone() {
    assert_eq!(Machine::cut_after(|| fs::remove_file("old")), ["", "old=old text"]);
}

#[test]
fn a_full_disk_refuses_growth_in_the_home_but_not_overwriting() {
    let work = || {
        for refusal in [fs::write("new", "text"), fs::create_dir("folder")] {
            assert_eq!(refusal.unwrap_err().kind(), io::ErrorKind::StorageFull);
        }
        fs::write("../home-of-another", "text")?;
        OpenOptions::new().write(true).open("old")?.write_all(b"new")
    };
    assert_eq!(Machine::after(work, |disk| disk.set_full(true)).listing(), "new=, old=new text");
}

#[test]
fn a_restored_backup_is_exact_and_a_later_power_cut_leaves_it_alone() {
    let machine = Machine::after(|| fs::write("unsynced", "text"), |_| Ok(()));
    let backup = machine.root.path().join("backup");
    copy_home(&machine.home, &backup).unwrap();
    fs::write(machine.home.join("later"), "text").unwrap();
    machine.disk.restore(&backup).unwrap();
    machine.disk.cut_power().unwrap();
    assert_eq!(machine.listing(), "old=old text, unsynced=text");
}

#[test]
fn a_power_cut_that_could_undo_nothing_is_an_error() {
    assert!(Machine::new().disk.cut_power().is_err());
}

#[test]
fn exactly_the_reported_bytes_are_flipped() {
    let home = tempfile::tempdir().unwrap();
    let paths = ["a", "b"].map(|name| home.path().join(name));
    for path in &paths {
        fs::write(path, [0; 100]).unwrap();
    }
    let mut reported = flip_bytes(home.path(), 30, &mut ChaCha8Rng::seed_from_u64(1)).unwrap();
    reported.sort();
    let changed = paths.iter().flat_map(|path| {
        let bytes = (0..).zip(fs::read(path).unwrap());
        bytes.filter(|(_, byte)| *byte != 0).map(|(offset, _)| (path.clone(), offset))
    });
    assert_eq!(changed.collect::<Vec<_>>(), reported);
    assert_eq!(reported.len(), 30);
}

#[test]
fn a_false_clock_is_what_a_process_sees() {
    let machine = Machine::new();
    let seconds = |ahead_s| {
        let mut date = Command::new("date");
        let output = falsify_clock(machine.disk.attach(date.arg("+%s")), ahead_s).output().unwrap();
        String::from_utf8(output.stdout).unwrap().trim().parse::<i64>().unwrap()
    };
    assert!(seconds(0) - seconds(-1_000_000) > 900_000);
}
