//! Replays a recorded editing session as signed operations.

mod concurrent;
mod ruler;

use std::{collections::BTreeMap, io::Read, path::Path};

use anyhow::{Context, Result};
use serde::{Deserialize, de::IgnoredAny};
use tideline_core::{Char, Deed, Dossier, Founding, Role, Signer};

use crate::{delivery::copy, signer_named};

const DOCUMENT: &str = "trace";
const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];

/// A session in the format of the `editing-traces` collection. Positions count code points.
#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Trace {
    #[serde(default)]
    start_content: String,
    /// The text that the session is said to end with. Replaying never looks at it.
    pub end_content: Option<String>,
    #[serde(rename = "txns")]
    transactions: Vec<Transaction>,
}

#[derive(Clone, Debug, Deserialize)]
struct Transaction {
    #[serde(default)]
    agent: u64,
    /// Where this is absent, the one parent is the transaction before.
    parents: Option<Vec<usize>>,
    patches: Vec<Patch>,
}

/// Position, characters deleted, text inserted, and in some traces a time.
#[derive(Clone, Debug, Deserialize)]
struct Patch(u32, u32, String, #[serde(default)] IgnoredAny);

impl Trace {
    /// Reads a file of JSON, compressed with gzip or not.
    pub fn read(path: &Path) -> Result<Self> {
        let mut json = std::fs::read(path)?;
        if json.starts_with(&GZIP_MAGIC) {
            let compressed = std::mem::take(&mut json);
            let mut decoder = flate2::read::MultiGzDecoder::new(compressed.as_slice());
            decoder.read_to_end(&mut json).context("its compression is damaged")?;
        }
        serde_json::from_slice(&json).context("it is not an editing trace")
    }

    /// The text shown by a replica that typed none of it, and was sent it all.
    pub fn replay(&self) -> Result<String> {
        let dossier = self.sign()?;
        let witness = copy(&dossier, &dossier.graph().whole())?;
        Ok(witness.now().text(root(&witness)?))
    }

    /// The session as a dossier of one document, whose people are named "founder", "agent 0" and so on.
    pub fn sign(&self) -> Result<Dossier> {
        let agents = self.transactions.iter().map(|transaction| transaction.agent);
        let mut signers = BTreeMap::new();
        for agent in agents {
            signers.entry(agent).or_insert_with(|| signer_named(&format!("agent {agent}")));
        }
        let mut dossier = self.start(signers.values())?;
        if self.transactions.iter().any(|transaction| transaction.parents.is_some()) {
            concurrent::replay(&self.transactions, &mut dossier, &signers)?;
        } else {
            let root = root(&dossier)?;
            for (index, transaction) in self.transactions.iter().enumerate() {
                transaction.sign(index, &mut dossier, root, &signers)?;
            }
        }
        Ok(dossier)
    }

    fn start<'a>(&self, editors: impl Iterator<Item = &'a Signer>) -> Result<Dossier> {
        let founder = signer_named("founder");
        let mut dossier = Dossier::create(Founding::sole(founder.key(), [0; 32]), &founder, 0)?;
        let mut author = dossier.author(&founder, 0);
        let root = author.new_document(DOCUMENT)?;
        if !self.start_content.is_empty() {
            author.insert(tideline_core::Anchor::after(root), &self.start_content)?;
        }
        for editor in editors {
            author.deed(&Deed::Grant(editor.key(), Role::Editor))?;
        }
        author.seal()?.commit();
        Ok(dossier)
    }
}

type Signers = BTreeMap<u64, Signer>;

impl Transaction {
    fn sign(
        &self,
        index: usize,
        dossier: &mut Dossier,
        root: Char,
        signers: &Signers,
    ) -> Result<()> {
        for Patch(at, delete, insert, _) in &self.patches {
            let splice = dossier.splice(root, *at, *delete);
            let splice =
                splice.with_context(|| format!("transaction {index} does not fit the text"))?;
            let mut author = dossier.author(&signers[&self.agent], 0);
            author.replace(&splice, insert)?;
            author.seal()?.commit();
        }
        Ok(())
    }
}

fn root(dossier: &Dossier) -> Result<Char> {
    Ok(dossier.now().document(DOCUMENT).context("the document is gone")?.root)
}
