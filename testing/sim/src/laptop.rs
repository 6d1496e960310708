//! An honest person's device.

use anyhow::{Context, Result};
use tideline_core::{
    Act, ActError, Author, Dossier, Founding, Key, Op, OpId, Refusal, Signer, View,
};
use tideline_sync::{BranchEnds, Disk, Inventory, Millis, Replica, SignatureCache};

use crate::{disk::MemoryDisk, set_aside::SetAside};

/// A key, a disk, and the replica that was loaded from it.
pub struct Laptop {
    /// The person's secret.
    pub signer: Signer,
    /// Their copy of the dossier.
    pub replica: Replica<MemoryDisk>,
    /// How wrong the times are that they claim.
    pub clock_skew_s: u32,
    /// The excluded work that is kept outside the replica's blocks.
    pub set_aside: SetAside,
    /// The signatures that it has found good since it started.
    pub signatures: SignatureCache,
    /// The last snapshot that it saved, which may no longer fit its blocks.
    pub snapshot: Vec<u8>,
}

/// All that outlasts a process.
#[derive(Debug, Default)]
pub struct Home {
    /// The blocks.
    pub disk: MemoryDisk,
    /// Whether a first copy was completed.
    pub is_complete: bool,
    /// What the blocks should hold.
    pub inventory: Inventory,
    /// The excluded work that is kept outside them.
    pub set_aside: SetAside,
    /// What is left of each account's quotas.
    pub quotas: Vec<u8>,
    /// The notices that were held.
    pub notices: Vec<u8>,
    /// The proofs of removals. They are lost with any block, unless a story puts them here.
    pub proofs: Vec<u8>,
    /// The last snapshot that was saved.
    pub snapshot: Vec<u8>,
}

/// A clone shares no blocks with its original.
impl Clone for Home {
    fn clone(&self) -> Self {
        Self {
            disk: self.disk.copy(),
            inventory: self.inventory.clone(),
            set_aside: self.set_aside.clone(),
            quotas: self.quotas.clone(),
            notices: self.notices.clone(),
            proofs: self.proofs.clone(),
            snapshot: self.snapshot.clone(),
            ..*self
        }
    }
}

impl Laptop {
    /// Makes a dossier with one document.
    pub fn found(founding: Founding, signer: Signer) -> Result<Self> {
        let dossier = Dossier::create(founding, &signer, 0)?;
        let mut home = Home { is_complete: true, ..Home::default() };
        home.disk.append(&[dossier.graph().block(Op(0)..Op(1))?], BranchEnds::new())?;
        let mut laptop = Self::start(signer, dossier.id(), home, 0);
        laptop.sign(0, |author| author.new_document("notes"))?;
        Ok(laptop)
    }

    /// Loads whatever a home holds.
    pub fn start(signer: Signer, dossier: OpId, home: Home, now: Millis) -> Self {
        let mut loaded = home.disk.load_with_snapshot(dossier, &home.snapshot);
        loaded.expect(home.inventory, 0);
        loaded.set_manifest(home.set_aside.manifest.clone());
        let mut replica = Replica::new(signer.clone(), loaded, home.disk, home.is_complete, now);
        replica.recall_quotas(&home.quotas);
        tideline_sync::Proofs::default().recall(&mut replica, &home.proofs, now);
        replica.recall_notices(&home.notices, now);
        let has_packs = !home.set_aside.packs.is_empty();
        if has_packs && (replica.is_damaged() || replica.needs_set_aside_work()) {
            replica.bring_back(&home.set_aside.packs, now);
            tideline_sync::Proofs::default().recall(&mut replica, &home.proofs, now);
            replica.recall_notices(&home.notices, now);
        }
        Self {
            replica,
            signer,
            clock_skew_s: 0,
            set_aside: home.set_aside,
            signatures: SignatureCache::default(),
            snapshot: home.snapshot,
        }
    }

    /// Whose it is.
    pub fn key(&self) -> Key {
        self.signer.key()
    }

    /// A backup.
    pub fn home(&self) -> Home {
        let disk = self.replica.disk().copy();
        let inventory = self.replica.inventory(disk.next_position());
        Home {
            disk,
            is_complete: self.replica.is_complete(),
            inventory,
            set_aside: self.set_aside.clone(),
            quotas: self.replica.quotas_to_keep(),
            notices: self.replica.notices_to_keep().unwrap_or_default(),
            proofs: Vec::new(),
            snapshot: self.snapshot.clone(),
        }
    }

    /// Saves a snapshot if a real peer could, so that later starts load it.
    pub fn save_snapshot(&mut self) {
        if self.replica.is_complete() && !self.replica.is_ahead_of_log() {
            self.snapshot = self.dossier().snapshot();
        }
    }

    /// What is stored and decided.
    pub fn dossier(&self) -> &Dossier {
        self.replica.dossier()
    }

    /// The text of the first document.
    pub fn text(&self) -> String {
        let view = self.dossier().now();
        view.documents().first().map(|document| view.text(document.root)).unwrap_or_default()
    }

    /// Saves operations.
    pub fn sign<T>(
        &mut self,
        now: Millis,
        write: impl FnOnce(&mut Author) -> Result<T, Refusal>,
    ) -> Result<T> {
        Ok(self.replica.sign(self.clock_skew_s.wrapping_add((now / 1000) as u32), now, write)?)
    }

    /// Replaces `delete` characters of the first document, from `at` or as near as can be, by `text`.
    pub fn splice(&mut self, at: u32, delete: u32, text: &str, now: Millis) -> Result<()> {
        let dossier = self.dossier();
        let root = dossier.now().documents().first().context("there is no document")?.root;
        let at = at.min(dossier.length(root));
        let splice = dossier.splice(root, at, delete.min(dossier.length(root) - at))?;
        self.sign(now, |author| author.replace(&splice, text).map(drop))
    }

    /// Signs the second endorsement of a charter if one is due, as a running peer does unasked. If the
    /// disk refuses, it is still due next time.
    pub fn endorse_adoption(&mut self, now: Millis) {
        _ = self.replica.endorse_adoption(self.clock_skew_s, now);
    }

    /// Signs the act that `plan` finds for this person.
    pub fn act(
        &mut self,
        now: Millis,
        plan: impl FnOnce(&View, Key) -> Result<Act, ActError>,
    ) -> Result<()> {
        let act = plan(&self.dossier().now(), self.key())?;
        self.sign(now, |author| author.act(&act).map(drop))
    }
}
