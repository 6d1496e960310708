//! The size of an operation: about the most bytes of disk that it can take, in a block and in a snapshot
//! that keeps its id. It depends on the operation alone, so every peer charges an author the same,
//! however the operations were packed or cut into runs.
//!
//! Where an operation takes more memory than four times its bytes on disk, its size is raised to
//! match. What it cannot include is the signature at the tip of a fork, because a fork is two
//! operations and neither is in the other's past.

use super::{Effect, Piece};
use crate::{Edit, Op, Setting, rule::Entry};

/// Typing or erasing one character.
const KEYSTROKE: u64 = 48;
/// An insertion or deletion of several characters, or a record of what was seen, before its parts.
const TEXT_EDIT: u64 = 128;
/// A document, comment, reply or setting, before its text is counted. Each is also indexed.
const CATALOGUE_EDIT: u64 = 256;
/// A format with its four links, before its value is counted. It is indexed too.
const FORMAT: u64 = 320;
/// A permission operation with its signature, before its encoding and links are counted.
const PERMISSION: u64 = 1024;
/// One range of a deletion.
const DELETED_RANGE: u64 = 32;
/// One range of a claim, before its characters are counted. It is indexed too.
const CLAIMED_RANGE: u64 = 64;
/// A link in an `after`, a `keep`, a record or a mark, which a block may have to spell out as a name.
const LINK: u64 = 44;
/// The salt that comes with the `after` of an edit.
const SALT: u64 = 32;
/// A claimed grant, which is also recorded for the rest of its log.
const CLAIM: u64 = 256;
/// A link in the `after` of a revocation or a named version, with the signature that it pins in the block and the snapshot.
const SIGNED_LINK: u64 = 256;

impl Piece<'_> {
    /// The sum of the sizes of its operations, in bytes.
    pub fn size(&self) -> u64 {
        let content = match self.effect() {
            Effect::Typed { .. } | Effect::Erased { .. } => u64::from(self.count()) * KEYSTROKE,
            Effect::Pasted { chars, .. } => {
                let bytes = self.graph.chars.utf8_len(chars.start as usize..chars.end as usize);
                TEXT_EDIT + text_size(bytes)
            }
            Effect::Edit(Edit::Delete { ranges }) => {
                TEXT_EDIT + ranges.len() as u64 * DELETED_RANGE
            }
            Effect::NewDocument { name, .. } => CATALOGUE_EDIT + text_size(name.len()),
            Effect::Edit(Edit::Seen { tips, forgotten }) => {
                TEXT_EDIT + (tips.len() + forgotten.len()) as u64 * LINK
            }
            Effect::Edit(Edit::Mark { sides: ops, .. } | Edit::Choose { marks: ops, .. }) => {
                CATALOGUE_EDIT + ops.len() as u64 * LINK
            }
            Effect::Edit(Edit::Claim(claim)) => {
                CATALOGUE_EDIT + claim.ranges.len() as u64 * CLAIMED_RANGE + claim.length() as u64
            }
            Effect::Edit(Edit::Suggest(it)) => {
                let formats = it.formats.len() as u64 * DELETED_RANGE;
                FORMAT + formats + text_size(it.bytes() + it.claimed_author.len())
            }
            Effect::Edit(Edit::Answer(it)) => {
                FORMAT + (it.edits.len() + it.settles.len()) as u64 * CLAIMED_RANGE
            }
            Effect::Edit(Edit::Format(format)) => FORMAT + text_size(format.value.len()),
            Effect::Edit(Edit::Moved(_) | Edit::Restored(_) | Edit::MovedLines(_)) => {
                CATALOGUE_EDIT + 4 * LINK
            }
            Effect::Edit(Edit::Set { setting: Setting::Transcribed(record), .. }) => {
                CATALOGUE_EDIT + text_size(record.size_bytes())
            }
            Effect::Edit(Edit::Set { setting: Setting::KeyCard(card), .. }) => {
                card.keys().len() as u64 * CATALOGUE_EDIT + text_size(card.size_bytes())
            }
            Effect::Edit(edit) => CATALOGUE_EDIT + text_size(edit.text().map_or(0, str::len)),
            Effect::Permission { entry, kept_edits } => {
                return self.permission_size(entry, kept_edits);
            }
        };
        let salt = if self.after().is_empty() { 0 } else { SALT };
        content + salt + self.after_size() + self.claims().len() as u64 * CLAIM
    }

    fn after_size(&self) -> u64 {
        match self.after().len() as u64 {
            0 => 0,
            links => links * if self.pins_its_past() { SIGNED_LINK } else { LINK },
        }
    }

    fn permission_size(&self, entry: Entry, kept_edits: &[Op]) -> u64 {
        let ledger = self.graph.ledger();
        let mut encoding = Vec::new();
        ledger.get(entry).encode(&mut encoding);
        PERMISSION + 2 * encoding.len() as u64 + self.after_size() + kept_edits.len() as u64 * LINK
    }
}

/// Text is stored in a block and again in the snapshot, which also records its order.
fn text_size(bytes: usize) -> u64 {
    bytes as u64 * 9 / 4
}
