//! Keeping a dossier's history from one run to the next, since writing it takes minutes.

use std::{
    fmt::Debug,
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result};
use tempfile::TempDir;
use tideline_core::{Block, Dossier, OpId, Restore, graph::Cut};
use tideline_harness::{DOCUMENT, Process, Sandbox, process};
use tideline_store::Home;

use crate::{
    bench::{
        newsroom::Newsroom,
        peers::{internet::Template, laptops::HERE},
    },
    world::World,
};

/// The folder of one history. Runs must not fill the same one at once.
pub struct Cupboard {
    folder: PathBuf,
    _unless_kept: Option<TempDir>,
}

impl Cupboard {
    /// The one within `kept` for the history that `plan` describes, or else one that is not kept.
    pub fn open(kept: Option<&Path>, plan: &impl Debug) -> Result<Self> {
        let Some(kept) = kept else {
            let folder = TempDir::with_prefix("tideline-lab-")?;
            return Ok(Self { folder: folder.path().into(), _unless_kept: Some(folder) });
        };
        let folder = kept.join(short_hash(plan));
        fs::create_dir_all(&folder)?;
        Ok(Self { folder, _unless_kept: None })
    }

    /// The history that is here. If there is none, it is written first.
    pub fn history(&self, write: impl FnOnce() -> Result<World>) -> Result<(World, Template)> {
        let [id, blocks, snapshot] = ["id", "blocks", "snapshot"].map(|it| self.folder.join(it));
        if !id.exists() {
            let mut world = write()?;
            fs::write(&blocks, Template::of(&mut world)?.encode_blocks())?;
            // With the signatures that making the blocks has added.
            fs::write(&snapshot, world.dossier().snapshot())?;
            fs::write(&id, world.dossier().id().0)?;
        }
        let id = OpId(fs::read(id)?.as_slice().try_into()?);
        let blocks = Template::decode_blocks(&fs::read(blocks)?)?;
        let dossier = restore(id, fs::read(&snapshot)?, &blocks).or_else(|_| {
            let dossier = replay(id, &blocks)?;
            fs::write(&snapshot, dossier.snapshot())?;
            anyhow::Ok(dossier)
        })?;
        let root = dossier.now().document(DOCUMENT).context("the history has no document")?.root;
        let world = World::of(dossier, root);
        let template = Template::of_blocks(&world, blocks);
        Ok((world, template))
    }

    /// Gives a template the caches that the program leaves when it has had the dossier open. Each
    /// program has a home here for that.
    pub fn add_caches(&self, template: &mut Template, newsroom: &mut Newsroom) -> Result<()> {
        let (world, owner) = (&mut newsroom.world, newsroom.laptops[HERE]);
        let home = self.folder.join(format!("home-{}", short_hash(&process::program()?)));
        let id = world.dossier().id();
        if !Home::open(&home)?.lock(Duration::ZERO)?.has_dossier(&id.0) {
            world.set_view(owner, Cut::default());
            world.write_home(owner, &Cut::default(), &home)?;
            world.set_view(owner, template.cut.clone());
            template.write(&home)?;
        }
        let sandbox = Sandbox::new()?;
        let log = sandbox.path().join("log");
        let peer = Process::start(sandbox.enclose(&mut process::up(&home)?), &log)?;
        peer.api().post_bytes(&format!("/dossiers/{id}/focus"), "application/json", b"{}")?;
        peer.shut_down()?;
        template.take_records(&home)
    }
}

fn restore(id: OpId, snapshot: Vec<u8>, blocks: &[Block]) -> Result<Dossier> {
    let mut restore = Restore::begin(id, snapshot)?;
    blocks.iter().try_for_each(|block| restore.feed(block.as_bytes()).map(drop))?;
    Ok(restore.finish()?)
}

fn replay(id: OpId, blocks: &[Block]) -> Result<Dossier> {
    let mut dossier = Dossier::new(id);
    for block in blocks {
        dossier.stage_stored(block.as_bytes())?.commit();
    }
    Ok(dossier)
}

fn short_hash(what: &impl Debug) -> String {
    blake3::hash(format!("{what:?}").as_bytes()).to_hex()[..12].into()
}
