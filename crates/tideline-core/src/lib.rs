//! The signed graph, the authorization rule and the text of a Tideline dossier.
//!
//! What a [`Dossier`] shows is a function of the set of operations in it. There is no I/O here, no
//! clock and no randomness, so two replicas with the same operations show the same bytes, in
//! whatever order and company those arrived.
//!
//! ```
//! use tideline_core::{Anchor, Founding, Dossier, Role, Signer};
//!
//! /// Sends `to` all that `from` holds. A real peer sends only the difference.
//! fn send(from: &Dossier, to: &mut Dossier) -> Result<(), Box<dyn std::error::Error>> {
//!     for pack in from.graph().packs(&mut Default::default(), &from.graph().whole())? {
//!         to.receive(&pack)?;
//!     }
//!     Ok(())
//! }
//!
//! # fn main() -> Result<(), Box<dyn std::error::Error>> {
//! let (ann, dee) = (Signer::from_seed([1; 32]), Signer::from_seed([2; 32]));
//! let mut anns = Dossier::create(Founding::sole(ann.key(), [7; 32]), &ann, 0)?;
//!
//! // Ann starts a document and invites Dee.
//! let invitation = anns.now().plan_grant(ann.key(), dee.key(), Role::Editor)?;
//! let mut author = anns.author(&ann, 0);
//! let notes = author.new_document("notes")?;
//! author.insert(Anchor::after(notes), "The tide")?;
//! author.act(&invitation)?;
//! author.seal()?.commit();
//! let mut dees = Dossier::new(anns.id());
//! send(&anns, &mut dees)?;
//!
//! // Dee types while Ann, who has not seen that, removes her.
//! let root = dees.now().documents()[0].root;
//! let end = dees.splice(root, 8, 0)?;
//! let mut author = dees.author(&dee, 0);
//! author.replace(&end, " is out")?;
//! author.seal()?.commit();
//! assert_eq!(dees.now().text(root), "The tide is out");
//!
//! let removal = anns.now().plan_removal(ann.key(), dee.key(), None)?;
//! let mut author = anns.author(&ann, 0);
//! author.act(&removal)?;
//! author.seal()?.commit();
//!
//! // They hear of the two in opposite orders, and agree.
//! send(&anns, &mut dees)?;
//! send(&dees, &mut anns)?;
//! assert_eq!(dees.now().text(root), "The tide");
//! assert_eq!(dees.now().digest(), anns.now().digest());
//! # Ok(())
//! # }
//! ```
//!
//! # Where things are
//!
//! Each module uses only those above it, except that reading a pack fills a [`Draft`].
//!
//! | Module | Its one idea |
//! |---|---|
//! | `operation` | What an operation says, its canonical encoding, its id and signature |
//! | [`rule`] | Charters and the two sweeps, over permission operations alone |
//! | [`graph`] | All operations, as runs on branches; versions as [cuts](graph::Cut) |
//! | `text` | The order of characters, and which are shown |
//! | [`pack`] | How operations travel and are stored |
//! | [`appearance`] | Which names a reader could mistake |
//! | `dossier` | A replica: drafting, deciding, [viewing](View) and [acting](Author) |

#![deny(clippy::float_arithmetic)]

pub mod appearance;
mod archive;
mod bits;
pub mod codec;
mod dossier;
mod error;
pub mod graph;
pub mod limits;
mod memo;
mod operation;
pub mod pack;
mod packed;
mod paged;
mod parallel;
mod parts;
pub mod ranges;
#[doc(hidden)]
pub mod reads;
pub mod rule;
mod shelved;
mod storable;
mod text;

pub use dossier::{
    Act, ActError, Author, Ballot, Batch, Choice, Collision, Deed, Deleters, Difference, Dispute,
    Document, Dossier, Doubt, Draft, Exhibit, ExhibitFact, FormatAgain, Inheritance, Load,
    LostRemovals, MissedRemoval, Moment, NameChange, NextLinks, Notice, Obstacle, Origin, Orphans,
    Ouster, Outline, Overtaken, Passage, Permissions, Pointer, Preview, Proposal, Reason, Recorder,
    Reformatting, Rehearsal, Remark, Restoration, Restore, Reversal, RivalFormats, Ruling, Source,
    Splice, Survey, Thread, Update, View, Voter, Wording,
};
pub use dossier::{Answering, OppositeAnswers, Suggestion};
pub use dossier::{
    Change, Concerns, Formatting, Replaced, Rewrite, Span, Spans, Spot, Styling, Tie, style_between,
};
pub use dossier::{CrossedReplacement, OwnBars, Shelving};
pub use dossier::{
    Naming, RepeatedDocument, RepeatedText, Revision, Revival, RowEdit, UnfinishedChange,
};
pub use error::{Malformed, Refusal, Unprovable};
pub use graph::{After, Links, Salt};
pub use operation::{
    Action, Anchor, Attachment, Char, Charter, Claim, ClaimKind, Digest, Edit, Fingerprint,
    Founding, Key, KeyCard, Log, Move, NotHex, Op, OpId, Permission, Proof, Role, Setting, Side,
    Signature, Signer, Transcription, WithheldHub, verify, verify_all,
};
pub use operation::{Answer, Attribute, Format, Growth, Suggested, SuggestedFormat};
pub use pack::{
    Block, Fate, Filling, OrphanBuffer, OrphanLimits, Outlook, Pack, PackOptions, Signed,
    StrandedCorrection, StrandedText, VerifiedPack,
};
pub use shelved::SnapshotSource;
pub use text::TextChange;
