//! Each file of a home in turn meets each kind of harm, under a running peer and a stopped one. Every
//! saved edit is then readable or its loss is told, nobody who was removed is served, and nothing is
//! called sound that is not.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use tideline_attacks::junk::Junk;
use tideline_disk_faults::Disk;
use tideline_harness::{Laptop, Sandbox};

use crate::{
    colleague, founder,
    set_aside::{await_a_small_log, litter},
};

#[derive(Clone, Copy, Debug)]
enum Harm {
    FlipBit,
    CutShort,
    Delete,
    PutBackOlder,
    FailReads,
    FailWrites,
}

/// How the peer stands when the harm is done.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Moment {
    Running,
    Killed,
    Stopped,
}

/// The files of a home and what they hold, by their paths within it.
fn files_of(home: &Path) -> Result<BTreeMap<PathBuf, Vec<u8>>> {
    let (mut files, mut unvisited) = (BTreeMap::new(), vec![home.to_owned()]);
    while let Some(path) = unvisited.pop() {
        if path.is_dir() {
            unvisited.extend(fs::read_dir(path)?.flatten().map(|entry| entry.path()));
        } else if let (Ok(bytes), false) =
            (fs::read(&path), path.extension() == Some("draft".as_ref()))
        {
            files.insert(path.strip_prefix(home)?.to_owned(), bytes);
        }
    }
    Ok(files)
}

/// Ann, who has removed Mal, and has work that nobody else has.
struct Scene<'a> {
    ann: Laptop<'a>,
    mal: Laptop<'a>,
    id: String,
    disk: Disk,
    /// Her files from before the removal.
    older: BTreeMap<PathBuf, Vec<u8>>,
    /// The words that she was told were saved.
    saved: Vec<&'static str>,
    /// Whether Mal left so much junk that it is set aside.
    has_junk: bool,
}

impl<'a> Scene<'a> {
    fn new(sandbox: &'a Sandbox, moment: Moment, has_junk: bool) -> Result<Self> {
        let ann = founder(sandbox)?;
        let mal = colleague(sandbox, &ann, "Mal", "editor")?;
        let (id, older) = (ann.field("status d", "dossier")?, files_of(ann.home())?);
        let disk = Disk::new(ann.home(), &sandbox.path().join("control"))?;
        let mut scene = Self { ann, mal, id, disk, older, saved: vec!["The tide"], has_junk };
        scene.start()?;
        scene.save("Before.")?;
        if has_junk {
            let junk = litter(sandbox, &scene.mal, &scene.ann, Junk::Pastes)?;
            scene.ann.run(&format!("revoke d Mal --since {junk} --yes"))?;
            await_a_small_log(&scene.ann)?;
        } else {
            scene.ann.run("revoke d Mal --yes")?;
        }
        scene.save("After.")?;
        match moment {
            Moment::Running => {}
            Moment::Killed => drop(scene.ann.take_process()),
            Moment::Stopped => scene.ann.down()?,
        }
        Ok(scene)
    }

    fn start(&mut self) -> Result<()> {
        self.ann.up_with(|command| self.disk.attach(command).arg("--manual"))
    }

    fn save(&mut self, word: &'static str) -> Result<()> {
        self.ann.run(&format!("edit {} notes --at 0 --insert {word}", self.id))?;
        self.saved.push(word);
        Ok(())
    }

    /// The paths of her files within her home, with `ID` for the dossier's id.
    fn file_names(&self) -> Result<Vec<String>> {
        let paths = files_of(self.ann.home())?.into_keys();
        Ok(paths.map(|path| path.to_string_lossy().replace(&self.id, "ID")).collect())
    }

    fn path_of(&self, name: &str) -> PathBuf {
        self.ann.home().join(name.replace("ID", &self.id))
    }

    fn do_harm(&self, harm: Harm, name: &str) -> Result<()> {
        let (path, name) = (self.path_of(name), PathBuf::from(name.replace("ID", &self.id)));
        let mut bytes = fs::read(&path)?;
        match harm {
            Harm::FlipBit => {
                // Most of a small log is blank, and it ends in what matters.
                bytes.iter_mut().rfind(|byte| **byte != 0).into_iter().for_each(|byte| *byte ^= 1);
                fs::write(path, bytes)?;
            }
            Harm::CutShort => fs::write(path, &bytes[..bytes.len() / 2])?,
            Harm::Delete => fs::remove_file(path)?,
            Harm::PutBackOlder => fs::write(path, self.older.get(&name).unwrap_or(&bytes))?,
            Harm::FailReads => self.disk.fail_reads(&path, 0..u64::MAX)?,
            Harm::FailWrites => self.disk.fail_writes(&path)?,
        }
        Ok(())
    }

    /// Has Ann carry on as well as she can, and Mal ask her for news, until her peer is killed.
    /// Returns whether `verify` passed at the end of that.
    fn carry_on(&mut self) -> Result<bool> {
        if self.ann.process().is_err() {
            self.start().context("her peer does not start")?;
        }
        _ = self.save("Secret.");
        _ = self.mal.sync("d", &self.ann);
        let read = self.mal.run("cat d notes")?;
        ensure!(!read.contains("After.") && !read.contains("Secret."), "Mal was served");
        let is_verified = self.ann.run(&format!("verify {}", self.id)).is_ok();
        drop(self.ann.take_process());
        self.disk.heal()?;
        Ok(is_verified)
    }

    /// Checks what is left afterwards. Only harm to a log itself may lose anything.
    fn judge(&self, was_verified: bool, may_lose: bool) -> Result<()> {
        let excluded = self.ann.run(&format!("excluded {}", self.id));
        let shown = self.ann.command(&format!("cat {} notes", self.id))?.output()?;
        let [text, warning] = [&shown.stdout, &shown.stderr].map(|it| String::from_utf8_lossy(it));
        let is_whole = self.saved.iter().all(|word| text.contains(word))
            && (!self.has_junk || excluded.is_ok_and(|it| it.contains("JUNK 0")))
            && self.ann.json(&format!("members {}", self.id))?["members"][&self.mal.key].is_null();
        let is_verified = self.ann.run(&format!("verify {}", self.id)).is_ok();
        if is_whole {
            ensure!(is_verified, "nothing is lost, but the copy is called damaged");
        } else {
            ensure!(may_lose, "work is lost: {text:?} {warning}");
            ensure!(warning.contains("damaged on disk"), "the loss is not told: {warning}");
            ensure!(!was_verified && !is_verified, "a copy that has lost work was called sound");
        }
        Ok(())
    }
}

fn harm_each_file(harm: Harm) -> Result<()> {
    let mut failures = Vec::new();
    let moments = [Moment::Running, Moment::Killed, Moment::Stopped];
    let mut harmed = BTreeSet::new();
    for (moment, has_junk) in moments.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut names = Scene::new(&Sandbox::new()?, moment, has_junk)?.file_names()?;
        // Junk is slow to make, so it is there only for the sake of the files that it adds.
        names.retain(|name| harmed.insert((moment, name.clone())));
        for name in names {
            let sandbox = Sandbox::new()?;
            let mut scene = Scene::new(&sandbox, moment, has_junk)?;
            // A record that is written after a delay is not in every scene. Holding the file keeps
            // its inode, by which its reads are failed, from passing to another.
            let Ok(_held) = fs::File::open(scene.path_of(&name)) else { continue };
            let is_passing = matches!(harm, Harm::FailReads | Harm::FailWrites);
            let may_lose = name.starts_with("dossiers/") && !is_passing;
            let outcome = scene.do_harm(harm, &name).and_then(|()| scene.carry_on());
            if let Err(error) = outcome.and_then(|verified| scene.judge(verified, may_lose)) {
                failures.push(format!("{name}, {moment:?}: {error:#}"));
            }
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    Ok(())
}

#[test]
fn a_flipped_bit_in_any_file_is_survived_or_told() -> Result<()> {
    harm_each_file(Harm::FlipBit)
}

#[test]
fn any_file_that_is_cut_short_is_survived_or_told() -> Result<()> {
    harm_each_file(Harm::CutShort)
}

#[test]
fn any_file_that_is_deleted_is_survived_or_told() -> Result<()> {
    harm_each_file(Harm::Delete)
}

#[test]
fn any_file_that_is_replaced_by_an_older_one_is_survived_or_told() -> Result<()> {
    harm_each_file(Harm::PutBackOlder)
}

#[test]
fn any_file_whose_reads_fail_for_a_while_loses_nothing() -> Result<()> {
    harm_each_file(Harm::FailReads)
}

#[test]
fn any_file_whose_writes_fail_for_a_while_loses_nothing() -> Result<()> {
    harm_each_file(Harm::FailWrites)
}
