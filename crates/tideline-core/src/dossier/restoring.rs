//! Signing excluded [passages](super::passage) again, as one's own work.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use super::{
    Author, Dossier, Passage, Reformatting, Spans,
    formatting::CopyFormatting,
    merge::collision::{ExcludedMoves, MovedPart, RestorationNotes, RestoredPart},
    merge::lines::ExcludedRecords,
    passage::Kinship,
};
use crate::{
    Anchor, Attribute, Char, Edit, Format, Key, Refusal, limits,
    ranges::{covers, union},
};

impl Dossier {
    /// What restores passages, each deletion together with its insertion. Text is inserted afresh and
    /// the original deleted, so that it is not offered for restoring again, nor shown twice if its
    /// author's removal is ever overturned.
    ///
    /// If someone else has changed that sentence meanwhile, the result is a [collision](Dossier::collisions).
    ///
    /// ```
    /// # use tideline_core::{Anchor, Founding, Dossier, Signer};
    /// # let ann = Signer::from_seed([1; 32]);
    /// # let mut dossier = Dossier::create(Founding::sole(ann.key(), [7; 32]), &ann, 0)?;
    /// # let mut author = dossier.author(&ann, 0);
    /// # let notes = author.new_document("notes")?;
    /// # author.seal()?.commit();
    /// # let dee = Signer::from_seed([2; 32]);
    /// # let mut author = dossier.author(&ann, 0);
    /// # author.deed(&tideline_core::Deed::Grant(dee.key(), tideline_core::Role::Editor))?;
    /// # author.deed(&tideline_core::Deed::Revoke(dee.key(), Vec::new()))?;
    /// # author.seal()?.commit();
    /// // Dee has been removed, so what she signs is excluded.
    /// let mut author = dossier.author(&dee, 0);
    /// author.insert(Anchor::after(notes), "The pier is sold")?;
    /// author.seal()?.commit();
    /// assert_eq!(dossier.now().text(notes), "");
    ///
    /// let passages = dossier.excluded_passages(dee.key());
    /// let restoration = dossier.plan_restoration(&passages);
    /// let mut author = dossier.author(&ann, 0);
    /// author.restore(&restoration)?;
    /// author.seal()?.commit();
    /// assert_eq!(dossier.now().text(notes), "The pier is sold");
    /// # Ok::<(), Box<dyn std::error::Error>>(())
    /// ```
    pub fn plan_restoration(&self, passages: &[Passage]) -> Restoration {
        self.plan_restoration_with_formats_of(passages, &[])
    }

    /// The places among what each of some passages wrote that would be struck through if it were restored.
    pub fn struck_in(&self, passages: &[&Passage]) -> Vec<Vec<Range<u32>>> {
        let mut formatting =
            CopyFormatting::restoring(self, passages.iter().map(|it| it.author).collect());
        let mut struck = |passage: &&Passage| {
            let spans = formatting.of(passage.root, &passage.inserted);
            let struck = spans.iter().filter(|it| it.0 == Attribute::STRIKE && !it.2.is_empty());
            struck.map(|it| it.1.start - 1..it.1.end - 1).collect()
        };
        passages
            .iter()
            .map(|it| if it.inserted.is_empty() { Vec::new() } else { struck(it) })
            .collect()
    }

    /// The same as [`Dossier::plan_restoration`], where the restored text also gets the excluded formats that some `others` gave it.
    pub fn plan_restoration_with_formats_of(
        &self,
        passages: &[Passage],
        others: &[Key],
    ) -> Restoration {
        let (passages, postponed) = in_first_step(passages);
        let withdrawn = passages.iter().flat_map(|it| &it.withdrawn);
        let withdrawn = union(withdrawn.map(|&char| char..char + 1));
        let passages = &Vec::from_iter(passages.iter().map(|it| self.as_copied(it, &withdrawn)));
        let authors = BTreeSet::from_iter(passages.iter().map(|it| it.author));
        let mut formatting =
            CopyFormatting::restoring(self, authors.iter().chain(others).copied().collect());
        let moves_of = |&it: &Key| (it, ExcludedMoves::among(self, &self.now().excluded_edits(it)));
        let moves = BTreeMap::from_iter(authors.iter().map(moves_of));
        let records = ExcludedRecords::of(self, authors);
        let plan = |&Passage {
                        author,
                        root,
                        ref inserted,
                        ref deleted,
                        ref withdrawn,
                        ref parts,
                        kinship,
                        ..
                    }: &Passage| {
            let insertions = parts.iter().map(|&(left, ref indexes)| {
                let chars = &inserted[indexes.clone()];
                let mut spans = formatting.of(left, chars);
                // A first line's own head cannot be copied, so its style goes to the one that the copy will have.
                let head = self.text.previous(chars[0]);
                let takes_first_head = records.is_lead(head) && self.position_of(head) == 0;
                if takes_first_head {
                    spans.set(Attribute::PARAGRAPH, 0..1, formatting.style_of(head));
                }
                let right = match kinship {
                    Kinship::Carried { .. } => self.text.following(left).flatten().next(),
                    _ => Some(chars[0]),
                };
                RestoredText {
                    left: if takes_first_head { root } else { left },
                    anchor: self.anchor_between(left, right),
                    text: self.spell(chars),
                    parts: self.restored_parts(chars, false),
                    moved: moves[&author].moved_parts(chars),
                    spans,
                }
            });
            let heads = parts.iter().map(|it| self.text.previous(inserted[it.1.start]));
            let leads = Vec::from_iter(heads.filter(|&it| records.is_lead(it)));
            RestoredPassage {
                root,
                deleted: self.deletable(deleted.iter().chain(&leads).chain(inserted).copied()),
                withdrawn: self.deletable(withdrawn.iter().copied()),
                records: records.of_deleting(author, deleted),
                insertions: insertions.collect(),
            }
        };
        let notes = self.notes_for_restoring(passages);
        let reformattings = passages.iter().filter_map(|it| it.reformatting.clone()).collect();
        Restoration {
            notes,
            reformattings,
            passages: passages.iter().map(plan).collect(),
            postponed: postponed.len(),
        }
    }

    /// A passage without some `withdrawn` characters, and cut where they or others' excluded text stand.
    /// Each part is copied to just before its original, so that text has its place whenever it is restored.
    fn as_copied(&self, passage: &Passage, withdrawn: &[Range<Char>]) -> Passage {
        if matches!(passage.kinship, Kinship::Carried { .. } | Kinship::Missed) {
            return passage.clone();
        }
        let is_others = |char: Char| {
            self.is_restorable(char)
                && self.graph.author(self.graph.origin(char).0) != passage.author
                || covers(withdrawn, char)
        };
        let adjoin = |&one: &Char, &next: &Char| {
            self.text.previous(next) == one
                || !self.text.following(one).flatten().take_while(|&it| it != next).any(is_others)
        };
        let (mut inserted, mut parts) = (Vec::new(), Vec::new());
        for (left, indexes) in &passage.parts {
            let chars = passage.inserted[indexes.clone()].iter().copied();
            let kept = Vec::from_iter(chars.filter(|&it| !covers(withdrawn, it)));
            for (index, part) in kept.chunk_by(adjoin).enumerate() {
                let is_at_start = index == 0 && adjoin(left, &part[0]);
                let left = if is_at_start { *left } else { self.text.previous(part[0]) };
                parts.push((left, inserted.len()..inserted.len() + part.len()));
                inserted.extend(part);
            }
        }
        Passage { inserted, parts, ..passage.clone() }
    }
}

/// A plan from [`Dossier::plan_restoration`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Restoration {
    notes: RestorationNotes,
    reformattings: Vec<Reformatting>,
    passages: Vec<RestoredPassage>,
    postponed: usize,
}

impl Restoration {
    /// How many of the passages it leaves out, because they copy or move text that the others may change.
    /// Once it is signed, their authors' passages are what is left to restore.
    pub fn postponed(&self) -> usize {
        self.postponed
    }
}

/// The passages that can be restored together, and the rest. The first have one copy of each text, one author's
/// changes to spare copies, and moves only once nobody else has anything but moves.
fn in_first_step(passages: &[Passage]) -> (Vec<&Passage>, Vec<&Passage>) {
    let (mut copied, mut carrier, mut mover) = (BTreeSet::<Char>::new(), None, None);
    let writers = passages.iter().filter(|it| it.kinship != Kinship::Move);
    let writers = BTreeSet::from_iter(writers.map(|it| it.author));
    passages.iter().partition(|it| match it.kinship {
        Kinship::Own | Kinship::Missed => true,
        Kinship::Copy if it.withdrawn.iter().any(|it| copied.contains(it)) => false,
        Kinship::Copy => {
            copied.extend(&it.withdrawn);
            true
        }
        Kinship::Carried { .. } => *carrier.get_or_insert(it.author) == it.author,
        Kinship::Move => {
            writers.iter().all(|&writer| writer == it.author)
                && *mover.get_or_insert(it.author) == it.author
        }
    })
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct RestoredPassage {
    root: Char,
    deleted: Vec<Range<Char>>,
    withdrawn: Vec<Range<Char>>,
    /// What becomes of the lines whose heads are deleted.
    records: Vec<Format>,
    insertions: Vec<RestoredText>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct RestoredText {
    /// The character before the original.
    left: Char,
    anchor: Anchor,
    text: String,
    parts: Vec<RestoredPart>,
    moved: Vec<MovedPart>,
    spans: Spans,
}

impl Author<'_> {
    /// Signs excluded passages as one's own work.
    pub fn restore(&mut self, restoration: &Restoration) -> Result<(), Refusal> {
        // A mark that was signed before a move would go along with it, and leave the old place unmarked.
        let mut texts = restoration.passages.iter().flat_map(|it| &it.insertions);
        if texts.any(|it| it.moved.iter().any(MovedPart::is_stale)) {
            self.restore_passages(restoration)?;
            self.mark_restored(&restoration.notes)
        } else {
            self.mark_restored(&restoration.notes)?;
            self.restore_passages(restoration)
        }
    }

    fn restore_passages(&mut self, restoration: &Restoration) -> Result<(), Refusal> {
        self.announce_restoring(&restoration.notes)?;
        let (mut moves, mut cuts) = (Vec::new(), BTreeMap::new());
        restoration.reformattings.iter().try_for_each(|it| self.reformat(it))?;
        for RestoredPassage { root, deleted, withdrawn, records, insertions } in
            &restoration.passages
        {
            // The deletion comes last, so that whoever reads the text as of it sees the copy.
            let (mut copies, mut cut) = (Vec::new(), None);
            for RestoredText { left, anchor, text, parts, moved, spans } in insertions {
                copies.push((parts, moved, self.graph().char_count()));
                self.insert(*anchor, text)?;
                self.format_copy(*left, text.chars().count() as u32, spans)?;
            }
            for ranges in deleted.chunks(limits::DELETE_RANGES) {
                let op = *cut.insert(self.edit(&Edit::Delete { ranges: ranges.into() })?);
                cuts.extend(ranges.iter().map(|it| (it.start, (it.end, op))));
            }
            self.sign_formats(*root, records.clone())?;
            for (parts, moved, start) in copies {
                moves.extend(cut.map(|cut| (moved, (start, cut))));
                cut.map_or(Ok(()), |cut| self.note_restored(parts, start, cut))?;
            }
            // These have no copies, so they are kept out of the cut that ties originals to theirs.
            for ranges in withdrawn.chunks(limits::DELETE_RANGES) {
                self.edit(&Edit::Delete { ranges: ranges.into() })?;
            }
        }
        moves
            .into_iter()
            .try_for_each(|(copies, text)| self.note_restored_moves(copies, text, &cuts))
    }
}
