//! Enough history to make every peer keep a snapshot, and load it at each later start.
//!
//! The checker's model could not bear so many operations. So a clerk, who does nothing else, imports
//! them into a document of their own, and the readings leave out the clerk's edits and all links to them.

use std::{
    collections::{HashMap, HashSet},
    fs,
};

use anyhow::{Result, anyhow};
use serde_json::Value;
use tideline_model::scenario::{Act, Operation, Role};

use super::{api::Api, cast::command, laptop::Laptop};
use crate::record::Request;

/// Each word that an import changes takes an operation, and a snapshot is made after 30,000.
const WORDS: usize = 4_000;
pub const FOR_A_SNAPSHOT: usize = 8;
/// So many revisions make none, and still take a while on a thin line.
pub const FOR_A_DELAY: usize = 1;

/// Has the clerk write the ballast, and returns a bundle that holds it.
pub fn write(founder: &Laptop, api: &Api, revisions: usize) -> Result<Vec<u8>> {
    let (dossier, home) = (&founder.cast.dossier, founder.home.with_file_name("clerk"));
    founder.sign(api, Request::Grant(founder.cast.clerk.clone(), Role::Editor))?;
    let [given, folder, returned] =
        ["given", "folder", "returned"].map(|it| home.with_extension(it));
    fs::write(&given, api.bytes("bundle").map_err(|failure| anyhow!("{failure:?}"))?)?;
    command(&home, &["bundle", "read", &given.to_string_lossy()])?;
    fs::create_dir(&folder)?;
    for draft in 0..=revisions {
        let line = |number| {
            let word = blake3::hash(format!("{draft} {number}").as_bytes()).to_hex();
            format!("Entry {number}.\nIt is w{}.\n", &word[..16])
        };
        fs::write(folder.join("the archive.md"), String::from_iter((0..WORDS).map(line)))?;
        command(&home, &["import", dossier, &folder.to_string_lossy()])?;
    }
    command(&home, &["bundle", "write", "--no-exhibits", dossier, &returned.to_string_lossy()])?;
    Ok(fs::read(returned)?)
}

/// Gives a peer the clerk's bundle.
pub fn deliver(api: &Api, bundle: &[u8]) -> Result<()> {
    api.post_bytes::<Value>("bundle", bundle).map(drop).map_err(|failure| anyhow!("{failure:?}"))
}

/// The ballast that has been left out of one log.
#[derive(Default)]
pub struct LeftOut {
    pub ids: HashSet<String>,
    pub excluded: usize,
    /// The links that were taken out of each other operation.
    pub links: HashMap<String, Vec<String>>,
}

impl LeftOut {
    /// Takes the next line of the log, and returns what is left of it.
    pub fn filter(
        &mut self,
        clerk: &str,
        mut line: Operation,
        is_excluded: bool,
    ) -> Option<Operation> {
        if line.by == clerk && line.act == Act::Edit {
            self.ids.insert(line.id);
            self.excluded += usize::from(is_excluded);
            return None;
        }
        let links = Vec::from_iter(line.after.extract_if(.., |link| self.ids.contains(link)));
        if !links.is_empty() {
            self.links.insert(line.id.clone(), links);
        }
        if let Act::Revoke { keep, .. } = &mut line.act {
            keep.retain(|link| !self.ids.contains(link));
        }
        Some(line)
    }
}

impl Laptop<'_> {
    pub fn has_snapshot(&self) -> bool {
        self.home.join(format!("records/{}.snapshot.record", self.cast.dossier)).exists()
    }
}
