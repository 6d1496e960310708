//! A laptop's part in [setting excluded work aside](tideline_sync::set_aside), a step at a time.

use anyhow::Result;
use tideline_core::Dossier;
use tideline_sync::{
    Disk, Millis,
    set_aside::{Divided, Division, Manifest, add_to_copy},
};

use crate::laptop::Laptop;

/// How many durable steps it takes to set work aside.
pub const STEPS: usize = 4;

/// What a laptop keeps outside a dossier's blocks.
#[derive(Clone, Debug, Default)]
pub struct SetAside {
    /// The operations.
    pub packs: Vec<Vec<u8>>,
    /// Their description.
    pub manifest: Manifest,
}

impl Laptop {
    /// Sets aside whatever should be, and says whether there was anything. With fewer than [`STEPS`]
    /// it stops short, and the caller must then restart the laptop, as after a crash.
    pub fn set_junk_aside(&mut self, steps: usize) -> Result<bool> {
        let division = self.replica.begin_division().filter(|it| steps > 0 && it.is_worthwhile());
        division.map_or(Ok(false), |division| self.carry_out(division, steps).map(|()| true))
    }

    /// Takes so many steps of a division that was begun earlier.
    pub fn carry_out(&mut self, division: Division, steps: usize) -> Result<()> {
        let Divided { mut blocks, packs, manifest, end, snapshot } =
            division.run(&self.set_aside.packs)?;
        let earlier = self.set_aside.packs.len();
        self.set_aside.packs.extend(packs);
        if steps > 1 {
            self.replica.adopt_manifest(manifest.clone());
            self.set_aside.manifest = manifest;
        }
        let is_replaced = steps > 2 && {
            let replaced = self.replica.replace_log(end, |disk, later| {
                blocks.extend_from_slice(later);
                disk.replace_all(&blocks)
            });
            replaced.is_ok()
        };
        if steps > 3 && is_replaced {
            self.snapshot = snapshot;
            self.set_aside.packs.drain(..earlier);
        }
        Ok(())
    }

    /// Brings back what is set aside, if some of it could now count.
    pub fn review_set_aside(&mut self, now: Millis) {
        if self.replica.needs_set_aside_work() {
            self.replica.bring_back(&self.set_aside.packs, now);
        }
    }

    /// All that it holds, with what is set aside.
    pub fn whole_copy(&self) -> Dossier {
        let mut copy = self.dossier().clone();
        add_to_copy(&mut copy, &self.set_aside.packs, &self.set_aside.manifest);
        copy
    }
}
