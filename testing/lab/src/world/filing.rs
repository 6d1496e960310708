//! Many small documents and exhibits, as a large case has them.

use anyhow::Result;
use tideline_core::{Anchor, Attachment, Digest, Edit, Key, Setting};

use super::{
    Prose, World,
    scribe::{Scribe, Stroke},
};

/// The keystrokes in each document.
const DOCUMENT_CHARS: usize = 900;

impl World {
    /// Has `authors` take turns to type so many documents, and to list so many exhibits whose bytes
    /// nobody holds. They must all hold everything, and will afterwards.
    pub fn file(&mut self, authors: &[Key], documents: usize, exhibits: usize) -> Result<()> {
        let (mut scribe, mut prose) = (Scribe::new(self, authors), Prose::new(documents as u64));
        for (nth, author) in (0..documents).zip((0..authors.len()).cycle()) {
            let made = Stroke::Note(Edit::NewDocument { name: format!("Statement {nth}") });
            let root = self.graph().char_count();
            let typed = Stroke::Type(Anchor::after(root), prose.take(DOCUMENT_CHARS));
            scribe.write(self, [(author, made), (author, typed)])?;
        }
        let listings = (0..exhibits).zip((0..authors.len()).cycle()).map(|(nth, author)| {
            let key = *blake3::hash(&nth.to_le_bytes()).as_bytes();
            let attachment = Box::new(Attachment { hash: Digest(key), key, size_bytes: 100_000 });
            let name = format!("Scan {nth}.pdf");
            let setting = Setting::Exhibit { attachment, name, is_deleted: false };
            (author, Stroke::Note(Edit::Set { setting, replaces: None }))
        });
        scribe.write(self, listings)?;
        let whole = self.graph().whole();
        self.deliver(&whole, authors);
        self.prove(&whole)
    }
}
