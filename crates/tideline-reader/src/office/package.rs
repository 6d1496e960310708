//! The parts of a zipped file, and how they refer to each other.

use std::io::{Cursor, Read};

use percent_encoding::percent_decode_str;
use zip::ZipArchive;

use super::{Gap, xml::Element};
use crate::{DAMAGED, limits};

pub struct Package<'a> {
    archive: ZipArchive<Cursor<&'a [u8]>>,
    /// Those of its files, with forward slashes.
    pub names: Vec<String>,
    /// How much more may be unpacked.
    room_bytes: u64,
}

/// What one part says of another.
pub struct Relationship {
    pub id: String,
    pub role: String,
    pub path: String,
}

impl<'a> Package<'a> {
    pub fn open(file: &'a [u8]) -> Result<Self, Gap> {
        let archive = ZipArchive::new(Cursor::new(file)).map_err(|_| DAMAGED)?;
        let names =
            archive.file_names().map(|it| it.unwrap_or_default().replace('\\', "/")).collect();
        Ok(Self { archive, names, room_bytes: limits::UNPACKED_BYTES.max(file.len() as u64 * 2) })
    }

    /// Office pays no heed to the case of a name.
    pub fn index_of(&self, path: &str) -> Option<usize> {
        self.names.iter().position(|it| it.eq_ignore_ascii_case(path))
    }

    pub fn unpack(&mut self, index: usize) -> Result<Vec<u8>, Gap> {
        let (file, mut bytes) = (self.archive.by_index(index).map_err(|_| DAMAGED)?, Vec::new());
        file.take(self.room_bytes + 1).read_to_end(&mut bytes).map_err(|_| DAMAGED)?;
        self.room_bytes =
            self.room_bytes.checked_sub(bytes.len() as u64).ok_or(limits::TOO_LARGE)?;
        Ok(bytes)
    }

    /// The root of a part, which is empty if there is no such part.
    pub fn root(&mut self, path: &str) -> Result<Element, Gap> {
        self.index_of(path).map_or(Ok(Element::default()), |it| Element::parse(&self.unpack(it)?))
    }

    pub fn relationships(&mut self, path: &str) -> Result<Vec<Relationship>, Gap> {
        let (folder, name) = path.rsplit_once('/').unwrap_or(("", path));
        let listed = self.root(&resolve(folder, &format!("_rels/{name}.rels")))?;
        let describe = |it: &Element| {
            Some(Relationship {
                id: it.attribute("Id").unwrap_or_default().into(),
                role: it.attribute("Type")?.rsplit('/').next()?.into(),
                path: resolve(folder, it.attribute("Target")?),
            })
        };
        Ok(listed.children.iter().filter_map(describe).collect())
    }
}

/// The path of `target`, as a part in `folder` names it.
pub fn resolve(folder: &str, target: &str) -> String {
    let target = percent_decode_str(target).decode_utf8_lossy().replace('\\', "/");
    let (folder, mut path) = (if target.starts_with('/') { "" } else { folder }, Vec::new());
    for step in folder.split('/').chain(target.split('/')) {
        match step {
            "" | "." => {}
            ".." => _ = path.pop(),
            _ => path.push(step),
        }
    }
    path.join("/")
}
