//! One replica of one dossier.
//!
//! Operations enter one way only. They go into a [`Draft`], which checks their form; the draft is
//! sealed into a [`Batch`], which checks that signatures cover them; the host stores the batch's
//! blocks; and committing it decides and shows them. Dropping either leaves no trace.

mod acts;
mod author;
mod bars;
mod batch;
mod catalogue;
mod content;
mod coverage;
mod decide;
mod difference;
mod digest;
mod directory;
mod discreet_votes;
mod draft;
mod exhibits;
mod forked_account;
mod formatting;
mod hubs;
mod inheritance;
mod key_cards;
mod lapsed;
mod lost_removals;
mod merge;
mod missed_removals;
mod moving;
mod names;
mod naming;
mod next_links;
mod notices;
mod ouster;
mod own_backlog;
mod own_bars;
mod passage;
mod prerequisites;
mod reason;
mod recorded;
mod rehearsal;
mod reindex;
mod remarks;
mod replaced_keys;
mod restored_copies;
mod restoring;
mod restoring_motions;
mod revision;
mod revival;
mod settings;
mod snapshot;
mod spare_copies;
mod suggestions;
mod transcript;
mod typing;
mod version_order;
mod view;
mod vouching;
mod waivers;

use std::sync::Arc;

use std::{collections::BTreeMap, ops::Range};

pub use acts::{Act, ActError, Ballot, Dispute, Moment, Obstacle, Overtaken, Proposal, Voter};
pub use author::Author;
pub use batch::{Batch, Preview, Update};
pub(crate) use catalogue::Subject;
pub use content::{Document, Remark, Thread};
pub use decide::Load;
pub use difference::{Deleters, Difference};
pub use draft::{Deed, Draft};
pub use exhibits::{Exhibit, ExhibitFact};
pub use formatting::{
    FormatAgain, Formatting, Orphans, Reformatting, Replaced, RivalFormats, Span, Spans,
};
pub use inheritance::{Inheritance, LostRemovals, Source};
pub use merge::collision::{Choice, Collision, Recorder, Reversal, Ruling, Survey, Wording};
pub use merge::lines::{Change, Concerns, Rewrite, Spot, Styling, Tie, style_between};
pub(crate) use merge::lines::{GONE, LEAD};
pub use merge::repeats::{RepeatedDocument, RepeatedText};
pub use merge::tables::RowEdit;
pub use missed_removals::MissedRemoval;
pub use moving::{Doubt, Origin, Pointer};
pub use names::NameChange;
pub use naming::Naming;
pub use next_links::NextLinks;
pub use notices::{Notice, Permissions};
pub use ouster::Ouster;
pub use own_bars::OwnBars;
pub use passage::Passage;
pub use reason::Reason;
pub use rehearsal::Rehearsal;
pub use replaced_keys::CrossedReplacement;
pub use restoring::Restoration;
pub use revision::{Revision, UnfinishedChange};
pub use revival::Revival;
pub use snapshot::{Outline, Restore, Shelving};
pub use suggestions::{Answering, OppositeAnswers, Suggestion};
pub use typing::Splice;
pub use view::View;

use crate::{
    Block, Founding, Key, Op, OpId, Pack, Refusal, Signer, VerifiedPack,
    bits::Bits,
    graph::{BranchId, Cut, Graph},
    paged::Paged,
    rule::Roster,
    text::Text,
};

/// The operations of a dossier, and all that follows from them.
///
/// A clone shares nearly all its memory with the original until one of them changes. A host can
/// therefore hand a clone to another thread to be read, however slowly, while the original goes on.
#[derive(Clone, Debug)]
pub struct Dossier {
    graph: Graph,
    roster: Arc<Roster>,
    /// There is none while no notice is held.
    held: Option<Arc<notices::HeldNotices>>,
    verdicts: decide::Verdicts,
    text: Text,
    catalogue: catalogue::Catalogue,
    collision_index: merge::collision::Index,
    settings: settings::Settings,
    formats: formatting::Formats,
    review: suggestions::Index,
    directory: directory::Directory,
    /// The [notable](catalogue::is_notable) operations, from which the catalogue, the settings, the
    /// formats and the directory are built, whether they arrive or are loaded.
    notable: Paged<Op>,
    /// Operations whose signatures must outlive compaction: see [`crate::pack`].
    pinned: Bits,
    /// History that [`Dossier::claim_lapsed`] has walked, and need not walk again.
    signed_past: Cut,
    /// Kept in memory only, so that a copy of a home does not believe that it signed these too.
    last_signed: BTreeMap<Key, next_links::LastSigned>,
    /// See [`Dossier::set_horizon`].
    horizon: Option<Cut>,
}

impl Dossier {
    /// A replica that holds nothing yet, not even the create.
    pub fn new(id: OpId) -> Self {
        Self {
            graph: Graph::new(id),
            roster: Arc::default(),
            held: None,
            verdicts: decide::Verdicts::default(),
            text: Text::default(),
            catalogue: catalogue::Catalogue::default(),
            collision_index: merge::collision::Index::default(),
            settings: settings::Settings::default(),
            formats: formatting::Formats::default(),
            review: suggestions::Index::default(),
            directory: directory::Directory::default(),
            notable: Paged::default(),
            pinned: Bits::default(),
            signed_past: Cut::default(),
            last_signed: BTreeMap::new(),
            horizon: None,
        }
    }

    /// Makes a dossier. Its one operation is the block from `Op(0)` to `Op(1)`.
    pub fn create(
        founding: Founding,
        founder: &Signer,
        claimed_at_s: u32,
    ) -> Result<Self, Refusal> {
        let create = founding.create()?;
        let mut dossier = Self::new(create.dossier_id());
        let mut draft = dossier.draft();
        draft.permission(create, &[], &[])?;
        draft.seal_as(founder, claimed_at_s)?.commit();
        Ok(dossier)
    }

    /// Its id, which is that of its create.
    pub fn id(&self) -> OpId {
        self.graph.ledger().dossier()
    }

    /// Every operation that it holds.
    pub fn graph(&self) -> &Graph {
        &self.graph
    }

    /// The applied roster, which decides what counts. [`Dossier::permissions`] says who is served.
    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    /// The size of a branch, and how much of that is edits that count.
    pub fn load_of(&self, branch: BranchId) -> Load {
        self.verdicts.load_of(branch)
    }

    /// The size of all the branches together.
    pub fn total_load(&self) -> u64 {
        self.verdicts.total_load()
    }

    /// The dossier as it is.
    pub fn now(&self) -> View<'_> {
        View::present(self)
    }

    /// The dossier as a replica would show it that held only `version`, which must include its own
    /// past, as a [history](Graph::history) does.
    ///
    /// ```
    /// # use tideline_core::{Anchor, Founding, Dossier, Signer};
    /// # let ann = Signer::from_seed([1; 32]);
    /// # let mut dossier = Dossier::create(Founding::sole(ann.key(), [7; 32]), &ann, 0)?;
    /// let mut author = dossier.author(&ann, 0);
    /// let notes = author.new_document("notes")?;
    /// author.insert(Anchor::after(notes), "High tide")?;
    /// author.seal()?.commit();
    /// let yesterday = dossier.graph().whole();
    ///
    /// let first_word = dossier.splice(notes, 0, 4)?;
    /// let mut author = dossier.author(&ann, 0);
    /// author.replace(&first_word, "Low")?;
    /// author.seal()?.commit();
    ///
    /// assert_eq!(dossier.now().text(notes), "Low tide");
    /// assert_eq!(dossier.at(yesterday).text(notes), "High tide");
    /// # Ok::<(), Box<dyn std::error::Error>>(())
    /// ```
    pub fn at(&self, version: Cut) -> View<'_> {
        View::past(self, version)
    }

    /// Begins adding operations with explicit links. To act as a person would, see [`Dossier::author`].
    pub fn draft(&mut self) -> Draft<'_> {
        Draft::new(self)
    }

    /// Checks a pack against the graph. Its operations take effect only if the batch is committed.
    pub fn stage(&mut self, pack: &VerifiedPack) -> Result<Batch<'_>, Refusal> {
        self.stage_unless(pack, &|| false)
    }

    /// As [`Dossier::stage`], but gives up as soon as `is_interrupted`. Staging is the longest part of
    /// taking a pack, and this spares a keystroke from waiting for it.
    pub fn stage_unless(
        &mut self,
        pack: &VerifiedPack,
        is_interrupted: &dyn Fn() -> bool,
    ) -> Result<Batch<'_>, Refusal> {
        self.stage_within(pack, None, is_interrupted)
    }

    /// As [`Dossier::stage_unless`], but if there is a `view`, the pack is taken only if it would be
    /// by a graph that held nothing else. Why it is refused still depends on the whole graph, so
    /// the sender must not be told.
    pub fn stage_within(
        &mut self,
        pack: &VerifiedPack,
        view: Option<&Cut>,
        is_interrupted: &dyn Fn() -> bool,
    ) -> Result<Batch<'_>, Refusal> {
        pack.read_into(self.draft(), view, is_interrupted)
    }

    /// Stages several packs as one, which then takes one write to the disk. Together they should be
    /// within one pack's work, or a block might have to end where there is no signature.
    pub fn stage_together(&mut self, packs: &[&VerifiedPack]) -> Result<Batch<'_>, Refusal> {
        let (mut draft, mut proofs) = (self.draft(), std::collections::BTreeMap::new());
        for pack in packs {
            proofs.extend(pack.read_proven(&mut draft, None, &|| false)?);
        }
        draft.seal(|_, op| proofs.get(&op).copied())
    }

    /// Decodes, verifies, stages and commits a pack, for a host with nothing to do in between.
    pub fn receive(&mut self, pack: &[u8]) -> Result<Update, Refusal> {
        Ok(self.stage(&Pack::decode(pack)?.verify()?)?.commit_with_changes())
    }

    /// Stages a block that this host made and has kept under a checksum. Its signatures are
    /// believed, so nothing from another peer may come this way.
    ///
    /// ```
    /// # use tideline_core::{Anchor, Founding, Dossier, Signer};
    /// # let ann = Signer::from_seed([1; 32]);
    /// # let mut dossier = Dossier::create(Founding::sole(ann.key(), [7; 32]), &ann, 0)?;
    /// # use tideline_core::Op;
    /// let mut disk = vec![dossier.graph().block(Op(0)..Op(1))?];
    ///
    /// let mut author = dossier.author(&ann, 0);
    /// author.new_document("notes")?;
    /// let batch = author.seal()?;
    /// // Store first, so that nothing is ever shown which a crash could take back.
    /// disk.extend(batch.blocks().map(|(_, block)| block));
    /// batch.commit();
    ///
    /// let mut reopened = Dossier::new(dossier.id());
    /// for block in &disk {
    ///     reopened.stage_stored(&block.pack)?.commit();
    /// }
    /// assert_eq!(reopened.now().digest(), dossier.now().digest());
    /// # Ok::<(), Box<dyn std::error::Error>>(())
    /// ```
    pub fn stage_stored(&mut self, pack: &[u8]) -> Result<Batch<'_>, Refusal> {
        Pack::decode(pack)?.read_into(self.draft(), None, &|| false)
    }

    /// Joins the blocks from one seam to another, and forgets the signatures that the one block does
    /// not need. Does nothing if the ends are not seams, or they are [too far apart](Graph::block_end).
    pub fn compact(&mut self, ops: Range<Op>) -> Option<Block> {
        let graph = &mut self.graph;
        let is_seam = |op: Op| op == Op(0) || graph.seams.binary_search(&op).is_ok();
        if !is_seam(ops.start) || !is_seam(ops.end) {
            return None;
        }
        let block = graph.block(ops.clone()).ok()?;
        let is_tip = |op| {
            let (branch, seq) = graph.position(op);
            graph.branch(branch).end_before(ops.end) == seq + 1
        };
        let proven = graph.proofs.ops_from(ops.start).take_while(|&op| op < ops.end);
        let spare = Vec::from_iter(proven.filter(|&op| !is_tip(op) && !self.pinned.contains(op.0)));
        for op in spare {
            graph.proofs.forget(op);
        }
        graph.seams.retain(|&seam| seam <= ops.start || seam >= ops.end);
        Some(block)
    }
}
