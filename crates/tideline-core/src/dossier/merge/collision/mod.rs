//! Sentences that read as nobody who changed them ever saw them.
//!
//! The merge keeps everything that anyone typed, so when Ann changes "400" to "500" and Ben changes
//! it to "900", both read "500900". An exclusion can do the same, by bringing back what a colleague
//! had corrected. This module finds such sentences and plans the edits that settle them. What it
//! finds follows from the operations alone, and it never changes what a document shows.
//!
//! 1. Before changing a [`sentence`], an honest author's [`recorder`] signs which of their colleagues'
//!    changes to it they have seen. [`sightings`] indexes those records.
//! 2. A [`stretch`] holds a sentence's characters, hidden ones included, with every edit that inserted
//!    or [deleted](deletions) one. It can be read as the author of any of those edits saw it.
//!    The [`reader`] bounds what that costs a save, and the [`budget`] what it costs a survey.
//! 3. The [`inquiry`] asks whether any of them saw the sentence as it reads now. If none did, it is a
//!    [`Collision`], and each [`wording`] is the sentence as one of them left it. A [`list`] is asked about item by item,
//!    and one of two [`halves`] does not pass for the whole. No wording is offered without [`vetting`], or
//!    from a side that lacks [`fitness`].
//! 4. Whoever types in a collision has then seen it, so they first sign a [mark](marks) at each
//!    [`disputed`] word, which keeps it open until someone signs a [`choice`]. The exception is a
//!    [`crossing`] of keystrokes. An author who cannot tell in time signs a [`doubt`].
//! 5. An author who [`moves`] or [`rewrites`] a sentence, or restores [`runs`] of them, signs a note of
//!    that. Whatever a colleague did to it meanwhile then follows it to its new place: see [`relocation`] and [`elsewhere`].
//!    One who cannot tell whether a cut is a move notes it as [`untraced`].
//!    Whole lines have [a note of their own](moved_lines), so that one choice settles all that was done to them.
//! 6. A change can also vanish inside a colleague's deletion, or two [`contrary`] choices can delete
//!    each other's wording. Such a [`loss`] marks the nearest sentence, or else the blank document.
//!    So does a change that crossed one of the [`claims`] which an import or a choice signs.
//! 7. Where whole lines are in dispute, and no one note accounts for that, the marks are one of the [`tangles`]:
//!    a card for every place concerned, whose wordings are each person's own version of them.
//! 8. Whatever built it, no wording may double a line or lose one, or garble one: see [`lineage`] and [`seams`].
//! 9. A [`Survey`] remembers the answers, and asks again only where the text has changed.

mod adoption;
mod answers;
mod budget;
mod change;
mod choice;
mod claim_record;
mod claims;
mod clauses;
mod contrary;
mod crossing;
mod cuts;
mod deletions;
mod description;
mod disputed;
mod doubt;
mod earlier_copies;
mod elsewhere;
mod embedded;
mod excerpt;
mod fitness;
mod former_sentences;
mod halves;
mod homes;
mod inquiry;
mod lagging;
mod lineage;
mod list;
mod loss;
mod marks;
mod moved_lines;
mod moves;
mod other_lines;
mod outlived;
mod overtaken;
mod past_cuts;
mod reader;
mod recorder;
mod relocation;
mod replacement;
mod restoration;
mod restored_moves;
mod restored_versions;
mod retyped;
mod retyped_lines;
mod rewrites;
mod runs;
mod seams;
mod sentence;
mod sentence_edits;
mod sides;
mod sightings;
mod strays;
mod stretch;
mod survey;
mod tangles;
mod trail;
mod twice_moved;
mod untraced;
mod vetting;
mod wording;
mod written_lines;

pub use choice::{Choice, Reversal, Ruling};
pub(in crate::dossier) use deletions::Chain;
pub use description::Collision;
pub use recorder::Recorder;
pub(in crate::dossier) use restoration::{RestorationNotes, RestoredPart};
pub(in crate::dossier) use restored_moves::{ExcludedMoves, MissedChange, MovedPart};
pub(in crate::dossier) use sentence::sentences;
pub use survey::Survey;
pub(in crate::dossier) use trail::Trail;
pub use wording::Wording;

use std::sync::Arc;

use imbl::OrdMap;

use crate::{
    Key, Refusal,
    archive::Archive,
    bits::Bits,
    codec::Reader,
    graph::{Effect, Graph, Piece},
    shelved::{Shelves, Writer},
    storable::{Storable, store_fields},
};

/// What the search for collisions needs to look up. It records no verdicts, so none can go stale.
#[derive(Clone, Debug, Default)]
pub(in crate::dossier) struct Index {
    deletions: deletions::Deletions,
    sightings: sightings::Sightings,
    marks: marks::Marks,
    runs: runs::Runs,
    copies: trail::Copies,
    claimed: claim_record::Claimed,
    /// The characters that were pasted or imported, and not typed.
    pub pasted: Bits,
    /// For those who have written on this replica since it was opened.
    past_cuts: OrdMap<Key, past_cuts::PastCuts>,
    /// Shared with clones only. A dossier that is loaded or fetched again may number its characters
    /// otherwise, so a [`Survey`] of the earlier one is of no use.
    numbering: Arc<()>,
    survey: survey::KeptSurvey,
}

store_fields!(Index { deletions, sightings, marks, runs, copies, claimed, pasted; past_cuts, numbering, survey });

impl Index {
    /// Writes its part of a snapshot.
    pub fn write(&self, graph: &Graph, writer: &mut Writer, rest: &mut Vec<u8>) {
        self.store(rest);
        self.deletions.filed.write(writer, rest);
        self.sightings.write_pages(graph, writer);
    }

    pub fn read(shelves: &mut Shelves, rest: &mut Reader) -> Result<Self, Refusal> {
        let mut index = Self::load(rest)?;
        index.deletions.filed = Archive::read(shelves, rest)?;
        index.sightings.find_pages(shelves)?;
        Ok(index)
    }

    pub fn drop_pages(&mut self) {
        self.deletions.filed.drop_pages();
    }

    /// Swaps what can be left in a snapshot with another index of the same operations.
    pub fn exchange_tables(&mut self, other: &mut Self) {
        std::mem::swap(&mut self.deletions, &mut other.deletions);
        std::mem::swap(&mut self.sightings, &mut other.sightings);
    }

    pub fn read_survey(&mut self, from: &mut Reader) -> Result<(), Refusal> {
        self.survey = survey::KeptSurvey::read(&self.numbering, from)?;
        Ok(())
    }

    /// Indexes the next piece to have arrived.
    pub fn take_in(&mut self, graph: &Graph, piece: &Piece, effect: &Effect) {
        self.deletions.take_in(piece.first(), effect);
        self.sightings.take_in(graph, piece, effect);
        self.marks.take_in(graph, piece.first(), effect);
        self.runs.take_in(graph, piece.first(), effect);
        self.copies.take_in(piece.first(), effect);
        self.claimed.take_in(piece.first(), effect);
        if let Effect::Pasted { chars, .. } = effect {
            self.pasted.fill(chars.clone(), true);
        }
    }
}
