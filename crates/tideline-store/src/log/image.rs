//! Reading a file of which some sectors may be unreadable.

use std::{
    fs::File,
    io::{self, Read},
};

use tideline_platform::file::{evict as evict_file, read_exact_at};

use crate::{HomePath, files};

const SECTOR_BYTES: usize = 512;
/// Each takes a real disk seconds to give up on, and more of them mean that the whole disk is failing.
const MOST_BAD_SECTORS: usize = 256;

/// The contents of a file. One that is absent is empty.
#[derive(Default)]
pub(super) struct Image {
    pub bytes: Vec<u8>,
    /// Whether zeroes stand in for sectors that could not be read.
    pub has_holes: bool,
}

impl Image {
    /// Fails if the fault is not confined to a few sectors. Such a fault may pass, and says nothing
    /// against the file.
    pub fn read(path: &HomePath) -> io::Result<Self> {
        let Some(mut file) = files::if_present(path.open())? else {
            return Ok(Self::default());
        };
        let mut bytes = Vec::new();
        match file.read_to_end(&mut bytes) {
            Ok(_) => Ok(Self { bytes, has_holes: false }),
            Err(_) => Self::read_by_sector(&file),
        }
    }

    fn read_by_sector(file: &File) -> io::Result<Self> {
        let mut bytes = vec![0; file.metadata()?.len() as usize];
        let (mut bad_sectors, mut good_offset) = (0, None);
        for (offset, sector) in (0..).step_by(SECTOR_BYTES).zip(bytes.chunks_mut(SECTOR_BYTES)) {
            match read_exact_at(file, sector, offset)
                .or_else(|_| read_exact_at(file, sector, offset))
            {
                Ok(()) => good_offset = Some(offset),
                Err(error) if bad_sectors == MOST_BAD_SECTORS => return Err(error),
                Err(_) => {
                    sector.fill(0);
                    bad_sectors += 1;
                }
            }
        }
        // If what was readable a moment ago no longer is, or nothing was, the sectors are not to blame.
        read_exact_at(file, &mut [0], good_offset.unwrap_or(0))?;
        Ok(Self { bytes, has_holes: bad_sectors > 0 })
    }
}

/// Has the system forget its copy of a file, so that the next read comes from the disk.
pub(super) fn evict(path: &HomePath) {
    if let Ok(file) = path.open() {
        evict_file(&file);
    }
}
