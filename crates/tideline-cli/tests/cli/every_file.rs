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
use tideline_harness::{HubProcess, Laptop, Sandbox};

use crate::{
    colleague,
    damage::ruin,
    founder,
    proofs::lose_proofs,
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

/// What a home holds besides a dossier's usual files.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Extra {
    Nothing,
    /// Mal left so much junk that it is set aside.
    Junk,
    /// An exhibit, an invitation and the record of a hub's mailbox.
    Furniture,
    /// The note and the kept file of earlier damage, which took Mal's removal.
    Damage,
}

const DEED: &str = "The deed of the pier.";

/// A path with `ID` for each id, hash and time in it, so that it is the same in every scene.
fn name_of(path: &Path) -> String {
    let path = path.to_string_lossy();
    let words = path.split(|it: char| !it.is_ascii_hexdigit()).filter(|word| word.len() >= 16);
    words.fold(path.to_string(), |name, word| name.replace(word, "ID"))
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
    extra: Extra,
    hub: Option<HubProcess>,
}

impl<'a> Scene<'a> {
    fn new(sandbox: &'a Sandbox, moment: Moment, extra: Extra) -> Result<Self> {
        let ann = founder(sandbox)?;
        let mal = colleague(sandbox, &ann, "Mal", "editor")?;
        let (id, older) = (ann.field("status d", "dossier")?, files_of(ann.home())?);
        let hub = (extra == Extra::Furniture).then(|| furnish(sandbox, &ann)).transpose()?;
        let disk = Disk::new(ann.home(), &sandbox.path().join("control"))?;
        let saved = vec!["The tide"];
        let mut scene = Self { ann, mal, id, disk, older, saved, extra, hub };
        scene.start()?;
        scene.save("Before.")?;
        if extra == Extra::Junk {
            let junk = litter(sandbox, &scene.mal, &scene.ann, Junk::Pastes)?;
            scene.ann.run(&format!("revoke d Mal --since {junk} --yes"))?;
            await_a_small_log(&scene.ann)?;
        } else {
            scene.ann.run("revoke d Mal --yes")?;
        }
        if extra == Extra::Damage {
            scene.ann.down()?;
            ruin(&scene.ann, 0)?;
            lose_proofs(&scene.ann)?;
            scene.start()?;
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

    /// The paths of her files within her home, by their [names](name_of).
    fn files(&self) -> Result<BTreeMap<String, PathBuf>> {
        Ok(files_of(self.ann.home())?.into_keys().map(|path| (name_of(&path), path)).collect())
    }

    fn do_harm(&self, harm: Harm, file: &Path) -> Result<()> {
        let path = self.ann.home().join(file);
        let mut bytes = fs::read(&path)?;
        match harm {
            Harm::FlipBit => {
                // Most of a small log is blank, and it ends in what matters.
                bytes.iter_mut().rfind(|byte| **byte != 0).into_iter().for_each(|byte| *byte ^= 1);
                fs::write(path, bytes)?;
            }
            Harm::CutShort => fs::write(path, &bytes[..bytes.len() / 2])?,
            Harm::Delete => fs::remove_file(path)?,
            Harm::PutBackOlder => fs::write(path, self.older.get(file).unwrap_or(&bytes))?,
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
        // It would give a lost exhibit back, and so hide whether that loss was told.
        drop(self.hub.take());
        Ok(is_verified)
    }

    /// Checks what is left afterwards. Only harm to a log or an exhibit itself may lose anything.
    fn judge(&self, was_verified: bool, may_lose: bool) -> Result<()> {
        let excluded = self.ann.run(&format!("excluded {}", self.id));
        let shown = self.ann.command(&format!("cat {} notes", self.id))?.output()?;
        let [text, warning] = [&shown.stdout, &shown.stderr].map(|it| String::from_utf8_lossy(it));
        let is_whole = self.saved.iter().all(|word| text.contains(word))
            && (self.extra != Extra::Junk || excluded.is_ok_and(|it| it.contains("JUNK 0")))
            && self.ann.json(&format!("members {}", self.id))?["members"][&self.mal.key].is_null();
        let is_verified = self.ann.run(&format!("verify {}", self.id)).is_ok();
        if is_whole && self.extra == Extra::Furniture && !self.has_the_deed() {
            ensure!(may_lose && !is_verified, "the exhibit is lost, or its loss is not told");
        } else if is_whole {
            ensure!(is_verified, "nothing is lost, but the copy is called damaged");
        } else {
            ensure!(may_lose, "work is lost: {text:?} {warning}");
            ensure!(warning.contains("damaged on disk"), "the loss is not told: {warning}");
            ensure!(!was_verified && !is_verified, "a copy that has lost work was called sound");
        }
        Ok(())
    }

    fn has_the_deed(&self) -> bool {
        let copy = self.ann.home().with_extension("deed");
        _ = self.ann.run(&format!("fetch {} deed '{}'", self.id, copy.display()));
        fs::read(copy).is_ok_and(|bytes| bytes == DEED.as_bytes())
    }
}

/// Gives Ann her [furniture](Extra::Furniture), and returns the hub.
fn furnish(sandbox: &Sandbox, ann: &Laptop) -> Result<HubProcess> {
    let hub = HubProcess::start(sandbox, "hub")?;
    fs::write(sandbox.path().join("deed"), DEED)?;
    ann.run("attach d deed")?;
    ann.run(&format!("hubs d --add {}", hub.address()))?;
    ann.run("invite d --role reader --name Dee")?;
    ann.run("sync d").map(|_| hub)
}

fn harm_each_file(harm: Harm) -> Result<()> {
    let mut failures = Vec::new();
    let moments = [Moment::Running, Moment::Killed, Moment::Stopped];
    let mut harmed = BTreeSet::new();
    let extras = [Extra::Nothing, Extra::Junk, Extra::Furniture, Extra::Damage];
    for (moment, extra) in moments.into_iter().flat_map(|it| extras.map(|extra| (it, extra))) {
        // A kill leaves the files of those two just as a stop does.
        if moment == Moment::Killed && matches!(extra, Extra::Furniture | Extra::Damage) {
            continue;
        }
        let mut names =
            Vec::from_iter(Scene::new(&Sandbox::new()?, moment, extra)?.files()?.into_keys());
        // An extra is slow to make, so it is there only for the sake of the files that it adds.
        names.retain(|name| harmed.insert((moment, name.clone())));
        for name in names {
            let sandbox = Sandbox::new()?;
            let mut scene = Scene::new(&sandbox, moment, extra)?;
            // A record that is written after a delay is not in every scene. Holding the file keeps
            // its inode, by which its reads are failed, from passing to another.
            let Some(file) = scene.files()?.remove(&name) else { continue };
            let Ok(_held) = fs::File::open(scene.ann.home().join(&file)) else { continue };
            let is_passing = matches!(harm, Harm::FailReads | Harm::FailWrites);
            let may_lose = extra == Extra::Damage
                || (name.starts_with("dossiers/") || name.starts_with("blobs/")) && !is_passing;
            let outcome = scene.do_harm(harm, &file).and_then(|()| scene.carry_on());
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
