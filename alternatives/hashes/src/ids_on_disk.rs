//! Takes the place of the graph's vector of ids, in the copy of the engine that `build-engine.sh` makes.
//!
//! The ids of stored operations stay in a file, 32 bytes each in order of arrival, and are read one at
//! a time when asked for. Only those of later operations are in memory.

use std::{fs::File, os::unix::fs::FileExt, sync::Arc};

use crate::OpId;

/// The environment variable that names the file, since the engine is given nothing that could.
pub const FILE_VARIABLE: &str = "TIDELINE_IDS";

#[derive(Clone, Debug)]
pub struct Ids {
    file: Arc<File>,
    /// How many ids the file has.
    stored: usize,
    /// How many of their operations have been loaded.
    loaded: usize,
    later: Vec<OpId>,
}

impl Ids {
    pub fn new(file: File) -> Self {
        let bytes = file.metadata().expect("the file of ids has no length").len() as usize;
        Self { file: file.into(), stored: bytes / size_of::<OpId>(), loaded: 0, later: Vec::new() }
    }

    pub fn from_environment() -> Self {
        let path = std::env::var_os(FILE_VARIABLE).expect("no file of ids is named");
        Self::new(File::open(path).expect("the file of ids cannot be opened"))
    }

    pub fn len(&self) -> usize {
        self.loaded + self.later.len()
    }

    pub fn get(&self, index: usize) -> OpId {
        if let Some(later) = index.checked_sub(self.stored) {
            return self.later[later];
        }
        let mut id = OpId([0; 32]);
        let offset = index * size_of::<OpId>();
        self.file.read_exact_at(&mut id.0, offset as u64).expect("an id cannot be read");
        id
    }

    pub fn later(&self) -> &[OpId] {
        &self.later
    }

    /// Whatever is given for a stored operation is ignored.
    pub fn extend(&mut self, ids: impl IntoIterator<Item = OpId>) {
        let mut ids = ids.into_iter();
        self.loaded += ids.by_ref().take(self.stored - self.loaded).count();
        self.later.extend(ids);
    }

    pub fn drain(&mut self, from: std::ops::RangeFrom<usize>) -> Vec<OpId> {
        let drained = (from.start..self.len()).map(|index| self.get(index)).collect();
        self.later.truncate(from.start.saturating_sub(self.stored));
        self.loaded = self.loaded.min(from.start);
        drained
    }
}
