//! Writing the homes of peers that are about to become real.
//!
//! Three hundred homes share nearly all of two million operations. That part is encoded once, as a
//! base, and written to each home under its own key; each then gets its own difference.

use std::{
    collections::BTreeMap,
    fs,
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

use crate::{caches::Caches, run::stage::Case};

/// Fewer operations than this are quicker to append than to share.
const WORTH_A_BASE_OPS: usize = 100_000;

/// How to make one dossier's log in one home.
#[derive(Clone)]
pub struct Recipe {
    dossier: OpId,
    base: Option<Arc<Base>>,
    rest: Arc<Vec<Block>>,
}

/// The part of a dossier that many homes share.
struct Base {
    /// Names, because a rewind gives handles new meanings.
    tips: Vec<Name>,
    blocks: Vec<Block>,
    /// Those that a real home would have.
    caches: Caches,
}

/// The latest base of each dossier.
pub struct Bases {
    /// A home in which the real program is shown each base.
    scratch: PathBuf,
    latest: BTreeMap<OpId, Arc<Base>>,
}

impl Bases {
    pub fn new(path: &Path) -> Result<Self> {
        Ok(Self { scratch: path.into(), latest: BTreeMap::new() })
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
        Ok(Recipe { dossier, base: self.latest.get(&dossier).filter(|_| is_based).cloned(), rest })
    }

    /// Has the real program open a base once, and returns the records that it leaves. Among them is
    /// the snapshot, which every peer would otherwise write while it is being timed and weighed.
    fn season(&self, dossier: OpId, blocks: &[Block]) -> Result<Caches> {
        let home = Home::open(&self.scratch)?;
        append(&home, dossier, blocks)?;
        let mut status = Command::new(process::program()?);
        let output = status
            .arg("--home")
            .arg(home.path())
            .args(["status", &dossier.to_string()])
            .output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        let found = Caches::take(&home, dossier)?;
        fs::remove_dir_all(home.path())?;
        Ok(found)
    }

    /// Returns what the base log holds, after replacing it if a much better one can be had.
    fn renew(&mut self, case: &mut Case, views: &[Cut], lasting: Option<&Cut>) -> Result<Cut> {
        let graph = case.world.graph();
        let mut large = views.iter().filter(|view| view.count(graph) >= WORTH_A_BASE_OPS);
        let Some(mut common) = large.next().cloned() else { return Ok(Cut::default()) };
        large.for_each(|view| common.intersect(view));
        let is_nearly_all = |part: &Cut| common.count_beyond(graph, part) < WORTH_A_BASE_OPS;
        if let Some((old, true)) = self.latest.get(&case.id()).map(|base| case.locate(&base.tips))
            && common.covers(&old)
            && is_nearly_all(&old)
        {
            return Ok(old);
        }
        if let Some(lasting) = lasting.filter(|lasting| is_nearly_all(lasting)) {
            common.intersect(lasting);
        }
        let blocks = case.world.blocks(&Cut::default(), &common)?;
        let (tips, caches) = (case.names(&common), self.season(case.id(), &blocks)?);
        self.latest.insert(case.id(), Arc::new(Base { tips, blocks, caches }));
        Ok(common)
    }
}

/// Makes `path` a home with this key and these logs, and nothing else.
pub fn write(path: &Path, secret: Seed, recipes: &[Recipe]) -> Result<()> {
    let home = Home::open(path)?;
    let marker = home.path().join(format!("format-{FORMAT_VERSION}"));
    files_under(&home.path())?
        .iter()
        .filter(|&file| *file != marker)
        .try_for_each(fs::remove_file)?;
    home.seed_or(secret)?;
    for Recipe { dossier, base, rest } in recipes {
        if let Some(base) = base {
            // A replacement is written once, where an append also passes through the journal.
            home.lock(Duration::ZERO)?.log(&dossier.0)?.replace_all(&to_store(&base.blocks))?;
            base.caches.write(&home, *dossier)?;
        }
        append(&home, *dossier, rest)?;
    }
    Ok(())
}

/// Adds to a log in a home on which no peer runs.
pub fn append(home: &Home, dossier: OpId, blocks: &[Block]) -> Result<()> {
    if !blocks.is_empty() {
        home.lock(Duration::ZERO)?.log(&dossier.0)?.append(&to_store(blocks))?;
    }
    Ok(())
}

fn to_store(blocks: &[Block]) -> Vec<&[u8]> {
    blocks.iter().map(Block::as_bytes).collect()
}

fn files_under(directory: &Path) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        files.extend(if path.is_dir() { files_under(&path)? } else { vec![path] });
    }
    Ok(files)
}
