//! What has been read in one dossier's exhibits, on the disk.
//!
//! A *volume* is a large record that never changes: an [index](super::index), and then the prepared text of each
//! of its exhibits. One small record lists the volumes, and is written after them. So a crash leaves at most a
//! volume that is not listed, which the next write removes. One that is damaged is dropped, and read again.

use std::{collections::BTreeSet, ops::Range};

use minicbor::{Decode, Encode};
use tideline_store::{LargeValue, Records, blobs::BlobId, record};

use super::index;
use crate::{Problem, notes::encode, random_bytes};

/// Raised when exhibits come to be read or prepared differently, so that all are read again.
const VERSION: u32 = 2;
/// A volume is written again to take an exhibit out, so none is made larger by joining.
pub(super) const VOLUME_BYTES: usize = 32 << 20;

/// What came of reading one exhibit.
#[derive(Clone, Encode, Decode)]
pub(super) struct Entry {
    /// The exhibit's id, which stands for its key as well as its bytes.
    #[cbor(n(0), with = "minicbor::bytes")]
    pub exhibit: [u8; 32],
    /// The hash of its file, and its size.
    #[cbor(n(1), with = "minicbor::bytes")]
    pub hash: [u8; 32],
    #[n(6)]
    pub size_bytes: u64,
    #[n(2)]
    pub is_pdf: bool,
    /// Why some or all of its words are missing.
    #[n(3)]
    pub gap: Option<String>,
    /// How often its reader has ended without an answer, which need not be the file's fault.
    #[n(4)]
    pub failures: u8,
    /// Where its text is in its volume.
    #[n(5)]
    pub bytes: Range<u64>,
}

/// An entry with its prepared text.
pub(super) type Read = (Entry, Vec<u8>);

#[derive(Encode, Decode)]
pub(super) struct Volume {
    #[n(0)]
    name: String,
    #[n(1)]
    index_bytes: u64,
    #[n(2)]
    pub entries: Vec<Entry>,
}

pub(super) struct Shelf {
    records: Records,
    pub volumes: Vec<Volume>,
}

impl Entry {
    pub fn blob(&self) -> BlobId {
        BlobId { hash: self.hash, size_bytes: self.size_bytes }
    }
}

impl Volume {
    fn text_bytes(&self) -> usize {
        self.entries.last().map_or(0, |it| it.bytes.end - self.index_bytes) as usize
    }
}

impl Shelf {
    pub fn load(records: Records) -> Self {
        let listed = records.read::<(u32, Vec<Volume>)>(record::READING_LIST).ok().flatten();
        Self { records, volumes: listed.filter(|it| it.0 == VERSION).map_or(Vec::new(), |it| it.1) }
    }

    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.volumes.iter().flat_map(|it| &it.entries)
    }

    /// The entries of a volume that its index does not rule out for a [question](index::question), and its
    /// file. It gives nothing if the volume is damaged.
    pub fn consult<'a>(
        &self,
        volume: &'a Volume,
        question: Option<&str>,
    ) -> Option<(Vec<&'a Entry>, LargeValue)> {
        let file = self.records.get_large(record::READINGS.of(&volume.name)).ok()??;
        let entries = match question {
            None => volume.entries.iter().collect(),
            Some(question) => {
                let found = index::candidates(&file.read(0..volume.index_bytes)?, question).ok()?;
                found
                    .into_iter()
                    .map(|it| volume.entries.get(it as usize))
                    .collect::<Option<_>>()?
            }
        };
        Some((entries, file))
    }

    /// Adds some readings, in the place of any earlier ones of the same exhibits. A volume is joined with the
    /// last while that is no larger, so there are few, and each text is written only a few times.
    pub fn add(&mut self, mut new: Vec<Read>) -> Result<(), Problem> {
        let exhibits = BTreeSet::from_iter(new.iter().map(|it| it.0.exhibit));
        new.extend(self.take_volumes_with(|it| exhibits.contains(&it.exhibit)));
        loop {
            let bytes: usize = new.iter().map(|it| it.1.len()).sum();
            let is_small =
                |it: &mut Volume| it.text_bytes() <= bytes.min(VOLUME_BYTES.saturating_sub(bytes));
            match self.volumes.pop_if(is_small) {
                Some(volume) => new.extend(self.contents(&volume, |_| true)),
                None => return self.save(new),
            }
        }
    }

    /// Takes some entries, and their text, off the disk.
    pub fn forget(&mut self, is_gone: impl Fn(&Entry) -> bool) -> Result<(), Problem> {
        while let Some(nth) = self.volumes.iter().position(|it| it.entries.iter().any(&is_gone)) {
            let volume = self.volumes.remove(nth);
            let kept = self.contents(&volume, |it| !is_gone(it));
            // This needs no room on the disk, and what is kept can be read again.
            self.records.retain_large(record::READINGS, |it| it != volume.name)?;
            self.save(kept)?;
        }
        Ok(())
    }

    /// Drops a volume that is damaged.
    pub fn discard(&mut self, nth: usize) -> Result<(), Problem> {
        self.volumes.remove(nth);
        self.save(Vec::new())
    }

    /// Takes out each volume that has an outdated entry, and gives the rest of what was in it.
    fn take_volumes_with(&mut self, is_outdated: impl Fn(&Entry) -> bool) -> Vec<Read> {
        let taken =
            Vec::from_iter(self.volumes.extract_if(.., |it| it.entries.iter().any(&is_outdated)));
        taken.iter().flat_map(|it| self.contents(it, |it| !is_outdated(it))).collect()
    }

    /// As many of the wanted entries of a volume as can be read.
    fn contents(&self, volume: &Volume, is_wanted: impl Fn(&Entry) -> bool) -> Vec<Read> {
        let Some((entries, file)) = self.consult(volume, None) else { return Vec::new() };
        let wanted = entries.into_iter().filter(|it| is_wanted(it));
        wanted.filter_map(|it| Some((it.clone(), file.read(it.bytes.clone())?))).collect()
    }

    /// Writes a volume of the `new` readings, if there are any, and then the list.
    fn save(&mut self, new: Vec<Read>) -> Result<(), Problem> {
        if !new.is_empty() {
            let (mut entries, texts): (Vec<_>, Vec<_>) = new.into_iter().unzip();
            let index = index::build(&Vec::from_iter(texts.iter().map(|it| &**it)))?;
            let (name, mut end) = (hex::encode(&random_bytes()?[..8]), index.len() as u64);
            for (entry, text) in entries.iter_mut().zip(&texts) {
                entry.bytes = end..end + text.len() as u64;
                end = entry.bytes.end;
            }
            self.records.put_large(record::READINGS.of(&name), |write| {
                [&index].into_iter().chain(&texts).for_each(|it| write(it))
            })?;
            self.volumes.push(Volume { name, index_bytes: index.len() as u64, entries });
        }
        self.records.put(record::READING_LIST, &encode(&(VERSION, &self.volumes))?)?;
        let is_listed = |name: &str| self.volumes.iter().any(|it| it.name == name);
        Ok(self.records.retain_large(record::READINGS, is_listed)?)
    }
}
