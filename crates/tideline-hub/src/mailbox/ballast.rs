//! A file that holds room on the disk for removals, since other programs can take all that is merely free.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
};

use rand::Rng;

use crate::limits;

/// The file beside the mailboxes' own. A hub that cannot keep it only has less room for removals.
pub(super) struct Ballast(PathBuf);

impl Ballast {
    pub fn beside(mailboxes: &Path) -> Self {
        Self(mailboxes.with_extension("ballast"))
    }

    pub fn size_bytes(&self) -> u64 {
        fs::metadata(&self.0).map_or(0, |it| it.len())
    }

    /// Gives this much back to the disk.
    pub fn release(&self, bytes: u64) -> io::Result<()> {
        File::options().write(true).open(&self.0)?.set_len(self.size_bytes().saturating_sub(bytes))
    }

    /// Grows towards its full size, as far as that leaves `free_bytes` on the disk.
    pub fn fill_leaving(&self, free_bytes: u64) {
        let grow = || {
            let mut file = File::options().append(true).create(true).open(&self.0)?;
            let spare_bytes = fs4::available_space(&self.0)?.saturating_sub(free_bytes);
            let lacking_bytes = limits::BALLAST_BYTES.saturating_sub(self.size_bytes());
            // Zeros would take no room on a disk that compresses.
            let mut noise = vec![0_u8; lacking_bytes.min(spare_bytes) as usize];
            rand::rng().fill(&mut noise[..]);
            file.write_all(&noise)
        };
        if let Err(error) = grow() {
            tracing::warn!(%error, "no room could be set aside for removals");
        }
    }
}
