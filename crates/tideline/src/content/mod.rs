//! The text of a dossier: what is shown, what is excluded, and each change as it comes.

mod carried_formats;
pub(crate) mod collisions;
mod concerns;
pub(crate) mod cut_short;
pub(crate) mod decoding;
pub(crate) mod diff;
pub(crate) mod dismissed;
pub(crate) mod documents;
pub(crate) mod excluded;
pub(crate) mod misplaced;
pub(crate) mod opposite_answers;
mod recovery;
pub(crate) mod repeats;
mod restored_filing;
pub(crate) mod rival_formats;
pub(crate) mod stranded;
pub(crate) mod stranded_backup;
mod stranded_before_move;
mod stranded_changes;
mod struck;
mod surroundings;
pub(crate) mod surveys;
pub(crate) mod unfinished;
mod waiting;

pub use self::{
    collisions::{
        AsOf, Choose, Collision, Collisions, Elsewhere, Remnant, Scope, Unchoose, Wording, choose,
        collisions, unchoose,
    },
    decoding::{Decoded, as_exported, decode, file_name_as_text},
    documents::{
        Character, Document, DocumentText, Edit, Imported,
        basis::{Basis, FolderVersion},
        document_text, documents, edit,
        folder::{
            Exported, FolderFile, FolderHasher, FolderImport, FolderImported, FolderOwner,
            export_folder, folder_owner, import_folder,
        },
        provenance::LaterEdits,
        text, texts,
        whole_texts::{Import, import},
    },
    excluded::{
        Excluded, Listing, Passage, PassageCount, PassageFilter, Restored, dismiss, excluded,
        restore,
    },
    misplaced::Misplacement,
    stranded::{StrandedKind, StrandedPassage},
    unfinished::{AcceptUnfinished, Unfinished, accept_unfinished, unfinished},
    waiting::{count_stranded_before_move, count_waiting},
};
