//! Writing the homes of peers that are about to become real.
//!
//! Three hundred homes share nearly all of two million operations. That part is encoded once, as a
//! base log, and copied; each home then gets its own difference. A home is left in place by a rewind,
//! so the next copy rewrites only the little that the peer changed.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    process::Command,
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, ensure};
use tideline_core::{
    Block, OpId,
    graph::{Cut, Name},
};
use tideline_harness::process;
use tideline_store::{FORMAT_VERSION, Home, Seed};

use crate::run::stage::Case;

/// Fewer operations than this are quicker to append than to share.
const WORTH_A_BASE_OPS: usize = 100_000;
const CHUNK_BYTES: usize = 256 << 10;

/// How to make one dossier's log in one home.
#[derive(Clone)]
pub struct Recipe {
    dossier: OpId,
    /// The files to copy first: where each is, and where in a home it goes.
    base: Vec<(PathBuf, PathBuf)>,
    rest: Arc<Vec<Block>>,
}

/// The latest base log of each dossier.
pub struct Bases {
    home: Home,
    /// Names, because a rewind gives handles new meanings.
    tips: BTreeMap<OpId, Vec<Name>>,
}

impl Bases {
    pub fn new(path: &Path) -> Result<Self> {
        Ok(Self { home: Home::open(path)?, tips: BTreeMap::new() })
    }

    /// A recipe for each of `views`. `lasting` is what the next rewind will leave of the dossier.
    pub fn recipes(
        &mut self,
        case: &mut Case,
        views: &[Cut],
        lasting: Option<&Cut>,
    ) -> Result<Vec<Recipe>> {
        let base = self.renew(case, views, lasting)?;
        let mut recipes = Vec::<Recipe>::new();
        for view in views {
            let is_same = |other: &Cut| other.covers(view) && view.covers(other);
            let earlier = views.iter().position(is_same).and_then(|index| recipes.get(index));
            let recipe = earlier.cloned().map_or_else(|| self.recipe(case, &base, view), Ok)?;
            recipes.push(recipe);
        }
        Ok(recipes)
    }

    fn recipe(&self, case: &mut Case, base: &Cut, view: &Cut) -> Result<Recipe> {
        let dossier = case.id();
        let is_based = view.covers(base) && base.branches().next().is_some();
        let start = if is_based { base } else { &Cut::default() };
        let rest = Arc::new(case.world.blocks(start, view)?);
        Ok(Recipe {
            dossier,
            base: if is_based { self.files_of(dossier)? } else { Vec::new() },
            rest,
        })
    }

    /// A dossier's log and records, each with its path within the home.
    fn files_of(&self, dossier: OpId) -> Result<Vec<(PathBuf, PathBuf)>> {
        let mut files = files_under(self.home.path())?;
        let id = dossier.to_string();
        files.retain(|file| {
            file.file_name().is_some_and(|name| name.to_string_lossy().starts_with(&id))
        });
        let place = |file: PathBuf| Ok((file.clone(), file.strip_prefix(self.home.path())?.into()));
        files.into_iter().map(place).collect()
    }

    /// Has the real program open a base once. It leaves the snapshot that a real home would have, and
    /// that every peer would otherwise write while it is being timed and weighed.
    fn season(&self, dossier: OpId) -> Result<()> {
        let mut status = Command::new(process::program()?);
        let output = status
            .arg("--home")
            .arg(self.home.path())
            .args(["status", &dossier.to_string()])
            .output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }

    /// Returns what the base log holds, after replacing it if a much better one can be had.
    fn renew(&mut self, case: &mut Case, views: &[Cut], lasting: Option<&Cut>) -> Result<Cut> {
        let graph = case.world.graph();
        let mut large = views.iter().filter(|view| view.count(graph) >= WORTH_A_BASE_OPS);
        let Some(mut common) = large.next().cloned() else { return Ok(Cut::default()) };
        large.for_each(|view| common.intersect(view));
        let is_nearly_all = |part: &Cut| common.count_beyond(graph, part) < WORTH_A_BASE_OPS;
        if let Some((old, true)) = self.tips.get(&case.id()).map(|tips| case.locate(tips))
            && common.covers(&old)
            && is_nearly_all(&old)
        {
            return Ok(old);
        }
        if let Some(lasting) = lasting.filter(|lasting| is_nearly_all(lasting)) {
            common.intersect(lasting);
        }
        self.tips.remove(&case.id());
        self.files_of(case.id())?.iter().try_for_each(|(file, _)| fs::remove_file(file))?;
        append(&self.home, case.id(), &case.world.blocks(&Cut::default(), &common)?)?;
        self.season(case.id())?;
        self.tips.insert(case.id(), case.names(&common));
        Ok(common)
    }
}

/// Makes `path` a home with this key and these logs, and nothing else.
pub fn write(path: &Path, secret: Seed, recipes: &[Recipe]) -> Result<()> {
    let home = Home::open(path)?;
    let copies = recipes.iter().flat_map(|recipe| &recipe.base);
    let copies = BTreeMap::from_iter(copies.map(|(file, place)| (home.path().join(place), file)));
    let marker = home.path().join(format!("format-{FORMAT_VERSION}"));
    let is_unwanted = |file: &PathBuf| *file != marker && !copies.contains_key(file);
    let mut unwanted = files_under(home.path())?.into_iter().filter(is_unwanted);
    unwanted.try_for_each(fs::remove_file)?;
    home.seed_or(secret)?;
    copies.iter().try_for_each(|(copy, original)| mirror(original, copy))?;
    recipes.iter().try_for_each(|recipe| append(&home, recipe.dossier, &recipe.rest))
}

/// Adds to a log in a home on which no peer runs.
pub fn append(home: &Home, dossier: OpId, blocks: &[Block]) -> Result<()> {
    let blocks = blocks.iter().map(|it| tideline_store::Block { pack: &it.pack, ids: &it.ids });
    let blocks = Vec::from_iter(blocks);
    if !blocks.is_empty() {
        home.lock(Duration::ZERO)?.log(&dossier.0)?.append(&blocks)?;
    }
    Ok(())
}

fn files_under(directory: &Path) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        files.extend(if path.is_dir() { files_under(&path)? } else { vec![path] });
    }
    Ok(files)
}

/// Makes `copy` equal to `original`, writing only where they differ. It is synced, or the peer's
/// first save would wait for gigabytes of the lab's writes while the clock runs.
fn mirror(original: &Path, copy: &Path) -> Result<()> {
    if !copy.exists() {
        fs::copy(original, copy)?;
        return Ok(File::open(copy)?.sync_all()?);
    }
    let original = File::open(original)?;
    let copy = File::options().read(true).write(true).open(copy)?;
    let length = original.metadata()?.len();
    copy.set_len(length)?;
    let (mut wanted, mut found) = (vec![0; CHUNK_BYTES], vec![0; CHUNK_BYTES]);
    for offset in (0..length).step_by(CHUNK_BYTES) {
        let size = CHUNK_BYTES.min((length - offset) as usize);
        original.read_exact_at(&mut wanted[..size], offset)?;
        copy.read_exact_at(&mut found[..size], offset)?;
        if wanted[..size] != found[..size] {
            copy.write_all_at(&wanted[..size], offset)?;
        }
    }
    Ok(copy.sync_all()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mirror_equals_its_original_whatever_it_held() -> Result<()> {
        let directory = tempfile::tempdir()?;
        let original = directory.path().join("original");
        let copy = directory.path().join("copy");
        for (length, step) in [(CHUNK_BYTES + 9, 1), (3 * CHUNK_BYTES + 1, 1), (CHUNK_BYTES, 3)] {
            let bytes = Vec::from_iter((0..length).map(|index| (index * step % 251) as u8));
            fs::write(&original, &bytes)?;
            mirror(&original, &copy)?;
            assert!(fs::read(&copy)? == bytes);
        }
        Ok(())
    }
}
