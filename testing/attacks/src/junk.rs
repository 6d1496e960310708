//! Edits that a member can have accepted in bulk, and that a later revocation excludes.

use anyhow::{Context, Result};
use tideline_core::{Anchor, Dossier, Edit, Op, Signer};

/// About the [size](tideline_core::graph::Piece::size) of a keystroke, and of four pasted bytes.
const KEYSTROKE_BYTES: usize = 48;
const FOUR_PASTED_BYTES: usize = 9;
/// There is a fork for each so many bytes.
const FORK_BYTES: usize = 24 << 10;
const FORK_KEYSTROKES: usize = 64;

/// A way to fill a dossier.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Junk {
    /// A few very long insertions.
    Pastes,
    /// One operation for each character, all at the start of the document.
    Keystrokes,
    /// Many short branches from one place.
    Forks,
}

impl Junk {
    /// Every kind.
    pub const ALL: [Self; 3] = [Self::Pastes, Self::Keystrokes, Self::Forks];

    /// Adds about `bytes` of junk to the first document, and returns the first operation of it.
    pub fn write(self, dossier: &mut Dossier, signer: &Signer, bytes: usize) -> Result<Op> {
        let anchor = Anchor::after(dossier.now().documents().first().context("no document")?.root);
        let first = dossier.graph().end();
        let links = dossier.now().next_links(signer.key());
        let branches = if self == Self::Forks { bytes / FORK_BYTES } else { 1 };
        for branch in 0..branches {
            let mut author = dossier.author_on(links.clone(), signer, 0);
            author.insert(anchor, &format!("JUNK {branch} "))?;
            let keystrokes = match self {
                Self::Pastes => {
                    author.insert(anchor, &"junk".repeat(bytes / FOUR_PASTED_BYTES))?;
                    0
                }
                Self::Keystrokes => bytes / KEYSTROKE_BYTES,
                Self::Forks => FORK_KEYSTROKES,
            };
            for _ in 0..keystrokes {
                author.edit(&Edit::Insert { anchor, text: "j".into() })?;
            }
            author.seal()?.commit();
        }
        Ok(first)
    }
}
