//! Storing ids, beside recomputing them and leaving them on disk. `journal/hashes.md` reads the results.

#[expect(dead_code, reason = "it runs in a copy of the engine")]
mod ids_on_disk;
mod trial;

use std::{
    fs::File,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum};
use rustix::fs::{Advice, fadvise};
use testbed::{Case, Shape, Size, write_log};
use tideline_core::{OpId, graph::Cut};
use tideline_lab::{bench::megabytes, output::print_line, report};
use trial::{Ids, Outcome};

const IDS_FILE: &str = "ids";
const IN_THIS_ENGINE: [Ids; 3] = [Ids::StoredWithSnapshot, Ids::Stored, Ids::Recomputed];

#[derive(Parser)]
enum Arguments {
    /// Measures them all on one history
    Compare {
        #[command(flatten)]
        size: Size,
        /// This program, as `build-engine.sh` builds it
        #[arg(long, default_value = "target/ids-on-disk/hashes")]
        on_disk_program: PathBuf,
    },
    #[command(hide = true)]
    Trial(trial::Arguments),
}

fn main() -> Result<()> {
    match Arguments::parse() {
        Arguments::Compare { size, on_disk_program } => {
            let mut case = Case::new(&size.history.newsroom()?, Shape::Recent, size.difference)?;
            for ids in IN_THIS_ENGINE {
                compare(&mut case, ids, &std::env::current_exe()?)?;
            }
            compare(&mut case, Ids::OnDisk, &on_disk_program)
        }
        Arguments::Trial(arguments) => print_line(&trial::run(&arguments)?),
    }
}

fn compare(case: &mut Case, ids: Ids, program: &Path) -> Result<()> {
    let folder = tempfile::tempdir()?;
    let arguments = lay_out(case, ids, folder.path())?;
    let files = files_in(&arguments.history)?;
    let name = ids.to_possible_value().context("a choice has no name")?;
    let mut command = Command::new(program);
    command.args(["trial", name.get_name()]).args([&arguments.history, &arguments.difference]);
    command.env(ids_on_disk::FILE_VARIABLE, arguments.history.join(IDS_FILE));
    let disk: Result<u64> = files.iter().map(|file| Ok(file.metadata()?.len())).sum();
    let (disk, text) = (disk?, case.world.text(&case.shared));
    for cache in ["warm", "cold"] {
        if cache == "cold" {
            files.iter().try_for_each(|file| evict(file))?;
        }
        let outcome: Outcome = testbed::output_of(&mut command)?;
        outcome.opened.check(&text)?;
        ensure!(outcome.digests == trial::digests(case.world.dossier()), "a wrong catch-up");
        report! {
            "ids": name.get_name(),
            "page_cache": cache,
            "disk_mb": megabytes(disk),
            "resident_mb": outcome.opened.resident_mb,
            "peak_mb": outcome.opened.peak_mb,
            "catch_up_elapsed_ms": outcome.catch_up_elapsed_ms,
            "catch_up_ms": outcome.catch_up_ms,
            "needless_ms": outcome.needless_ms,
            "start_elapsed_ms": outcome.opened.elapsed_ms,
            "start_ms": outcome.opened.work_ms,
        }?;
    }
    Ok(())
}

/// Stores a case's history and difference.
fn lay_out(case: &mut Case, ids: Ids, folder: &Path) -> Result<trial::Arguments> {
    let [history, difference] = ["history", "difference"].map(|it| folder.join(it));
    let (id, whole) = (case.world.dossier().id(), case.world.graph().whole());
    let mut blocks = case.world.blocks(&Cut::default(), &case.shared)?;
    let apart = blocks.iter().filter(|_| ids == Ids::OnDisk).map(|block| block.ids.as_slice());
    let apart = Vec::from_iter(apart).concat();
    if matches!(ids, Ids::Recomputed | Ids::OnDisk) {
        for block in &mut blocks {
            block.ids.clear();
        }
    }
    write_log(&history, id, &blocks)?;
    std::fs::write(history.join(IDS_FILE), apart)?;
    write_log(&difference, id, &case.world.blocks(&case.shared, &whole)?)?;
    if ids == Ids::StoredWithSnapshot {
        testbed::write_snapshot(&history)?;
    }
    Ok(trial::Arguments { ids, history, difference })
}

fn files_in(folder: &Path) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in folder.read_dir()? {
        let path = entry?.path();
        files.extend(if path.is_dir() { files_in(&path)? } else { vec![path] });
    }
    Ok(files)
}

/// Has the kernel forget a file's pages, as after a reboot.
fn evict(path: &Path) -> Result<()> {
    let file = File::open(path)?;
    file.sync_all()?;
    Ok(fadvise(&file, 0, None, Advice::DontNeed)?)
}

#[cfg(test)]
mod tests {
    use super::{ids_on_disk::Ids as IdsOnDisk, *};

    #[test]
    fn recomputed_ids_lead_to_the_same_dossier_as_stored_ones() -> Result<()> {
        let size = Size::small(1);
        let mut case = Case::new(&size.history.newsroom()?, Shape::Recent, size.difference)?;
        for ids in IN_THIS_ENGINE {
            let folder = tempfile::tempdir()?;
            let outcome = trial::run(&lay_out(&mut case, ids, folder.path())?)?;
            assert_eq!(outcome.digests, trial::digests(case.world.dossier()));
        }
        Ok(())
    }

    #[test]
    fn only_the_ids_beyond_the_file_are_kept_in_memory() -> Result<()> {
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(&file, [[1; 32], [2; 32]].concat())?;
        let mut ids = IdsOnDisk::new(file.reopen()?);
        ids.extend([0, 0, 3].map(|byte| OpId([byte; 32])));
        assert_eq!(ids.later(), [OpId([3; 32])]);
        assert_eq!(ids.drain(1..), [OpId([2; 32]), OpId([3; 32])]);
        assert_eq!((ids.len(), ids.get(0)), (1, OpId([1; 32])));
        Ok(())
    }
}
