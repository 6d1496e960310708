//! One version of a dossier, and the verdicts in it.

use std::{
    borrow::Cow,
    cell::{OnceCell, RefCell},
    collections::BTreeMap,
    ops::Range,
    sync::OnceLock,
};

use super::{
    Dossier,
    coverage::{Coverage, Walks, Windows},
    formatting::Formats,
    names::NameWarnings,
    reason::{ClosersInOrder, SeatsInOrder},
    settings::Settings,
    suggestions,
};
use crate::{
    Digest, Edit, Key, Log, Op, Setting,
    bits::Bits,
    graph::{BranchId, Cut, Effect, Graph},
    paged::Paged,
    rule::{Entry, Ledger, Roster},
    text::Visibility,
};

/// A dossier as it is, or as it was. Everything that can be read is read through one.
pub struct View<'a> {
    pub(super) dossier: &'a Dossier,
    /// `None` for the present.
    pub(super) version: Option<Cut>,
    roster: Cow<'a, Roster>,
    pub(super) windows: Cow<'a, [Windows]>,
    admin_windows: Cow<'a, BTreeMap<BranchId, Windows>>,
    pub(super) walks: RefCell<Walks>,
    pub(super) seats_in_order: RefCell<BTreeMap<Key, SeatsInOrder>>,
    pub(super) closers_in_order: RefCell<ClosersInOrder>,
    shown_in_past: OnceCell<Bits>,
    settings_in_past: OnceCell<Settings>,
    formats_in_past: OnceCell<Formats>,
    name_warnings_in_past: OnceLock<NameWarnings>,
}

impl<'a> View<'a> {
    pub(super) fn present(dossier: &'a Dossier) -> Self {
        let roster = Cow::Borrowed(dossier.roster());
        let windows = Cow::from(&dossier.verdicts.windows);
        Self {
            dossier,
            version: None,
            roster,
            windows,
            admin_windows: Cow::Borrowed(&dossier.verdicts.admin_windows),
            walks: dossier.verdicts.walks.clone().into(),
            seats_in_order: RefCell::default(),
            closers_in_order: RefCell::default(),
            shown_in_past: OnceCell::new(),
            settings_in_past: OnceCell::new(),
            formats_in_past: OnceCell::new(),
            name_warnings_in_past: OnceLock::new(),
        }
    }

    pub(super) fn past(dossier: &'a Dossier, version: Cut) -> Self {
        let graph = &dossier.graph;
        let roster = Roster::decide_among(graph.ledger(), &|entry| {
            version.contains(graph, graph.op_of(entry))
        });
        let mut walks = dossier.verdicts.walks.clone();
        let mut coverage = Coverage::new(graph, &roster, &mut walks);
        let windows = graph.branches().map(|(branch, _)| coverage.windows(branch)).collect();
        let of_admins = |(branch, _)| Some((branch, coverage.admin_windows(branch)?));
        let admin_windows = Cow::Owned(graph.branches().filter_map(of_admins).collect());
        Self {
            dossier,
            version: Some(version),
            roster: Cow::Owned(roster),
            windows,
            admin_windows,
            walks: walks.into(),
            seats_in_order: RefCell::default(),
            closers_in_order: RefCell::default(),
            shown_in_past: OnceCell::new(),
            settings_in_past: OnceCell::new(),
            formats_in_past: OnceCell::new(),
            name_warnings_in_past: OnceLock::new(),
        }
    }

    /// The whole graph, which may hold more than this version.
    pub fn graph(&self) -> &'a Graph {
        &self.dossier.graph
    }

    /// Its ledger, likewise.
    pub fn ledger(&self) -> &'a Ledger {
        self.graph().ledger()
    }

    /// The permission state.
    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    /// Whether an operation is in this version.
    pub fn holds(&self, op: Op) -> bool {
        self.version.as_ref().is_none_or(|version| version.contains(self.graph(), op))
    }

    /// The seqs of a branch that are in this version.
    pub fn seqs(&self, branch: BranchId) -> Range<u32> {
        let whole = || self.graph().branch(branch).seqs.clone();
        self.version.as_ref().map_or_else(whole, |version| version.seqs(self.graph(), branch))
    }

    /// The seqs of the edits on a branch that count.
    pub fn counted(&self, branch: BranchId) -> impl DoubleEndedIterator<Item = Range<u32>> {
        self.windows[branch.index()].within(self.seqs(branch))
    }

    /// Whether an edit counts, a grant or revocation stands, or a charter or endorsement passed.
    pub fn counts(&self, op: Op) -> bool {
        let (branch, seq) = self.graph().position(op);
        match self.graph().branch(branch).log {
            Log::Edits => seq < self.seqs(branch).end && self.windows[branch.index()].contains(seq),
            Log::Permissions => {
                self.graph().entry_of(op).is_some_and(|entry| self.roster.stands(entry))
            }
        }
    }

    /// Whether an operation [counts](View::counts), and is covered by an admin seat if it is a
    /// setting that [needs one](Setting::needs_admin). An editor's attempt at such a setting
    /// counts like any other edit of theirs, and changes nothing. So too an attempt to reword a
    /// colleague's comment.
    pub fn takes_effect(&self, op: Op) -> bool {
        match self.graph().piece(op).effect() {
            Effect::Edit(Edit::Set { setting, .. }) if setting.needs_admin() => {
                let (branch, seq) = self.graph().position(op);
                self.holds(op) && self.admin_windows.get(&branch).is_some_and(|it| it.contains(seq))
            }
            Effect::Edit(&Edit::Set {
                setting: Setting::Remark(remark, _) | Setting::ClaimedAuthor(remark, _),
                ..
            }) => self.counts(op) && self.graph().author(op) == self.graph().author(remark),
            _ => self.counts(op),
        }
    }

    /// Whether an operation is an edit, grant or revocation that does not count or stand.
    pub fn is_excluded(&self, op: Op) -> bool {
        let entry = self.graph().entry_of(op);
        entry.is_none_or(|entry| self.ledger().get(entry).who().is_some()) && !self.counts(op)
    }

    /// How many operations are [excluded](View::is_excluded).
    pub fn excluded_count(&self) -> usize {
        let graph = self.graph();
        let edits = graph.branches().filter(|(_, branch)| branch.log == Log::Edits);
        let excluded_on =
            |id| self.seqs(id).len() - self.counted(id).map(|seqs| seqs.len()).sum::<usize>();
        let permissions = self.ledger().entries().map(|entry| graph.op_of(entry));
        edits.map(|(id, _)| excluded_on(id)).sum::<usize>()
            + permissions.filter(|&op| self.holds(op) && self.is_excluded(op)).count()
    }

    /// What every member must hold: the edits that count, the [essential](Roster::is_essential)
    /// permission operations, and what those reach by `prev`. With their past, these decide all that
    /// is shown, and nobody is obliged to fetch the rest.
    pub fn essentials(&self) -> Cut {
        let graph = self.graph();
        let permissions = self.essential_entries().into_iter().map(|entry| graph.op_of(entry));
        self.essentials_after_edits(graph.cut_of(permissions), graph.branches().map(|(id, _)| id))
    }

    /// The same, given what they were before these branches gained edits and nothing else changed.
    pub fn essentials_after_edits(
        &self,
        mut earlier: Cut,
        grown: impl IntoIterator<Item = BranchId>,
    ) -> Cut {
        for id in grown {
            if let Some(seqs) = self.counted(id).next_back() {
                earlier.insert_up_to(self.graph(), id, seqs.end);
            }
        }
        earlier
    }

    /// Equal on two replicas exactly when their [essentials](View::essentials) are.
    pub fn essentials_digest(&self) -> Digest {
        let graph = self.graph();
        Digest::of_set(self.essentials().tips(graph).into_iter().map(|tip| graph.id(tip)))
    }

    /// The essential permission operations, leaving out most that others reach by `prev`.
    pub(super) fn essential_entries(&self) -> Vec<Entry> {
        let find = || self.find_essential_entries();
        match self.version {
            Some(_) => find(),
            None => self.dossier.verdicts.essential_entries.get_or_init(find).clone(),
        }
    }

    fn find_essential_entries(&self) -> Vec<Entry> {
        let (graph, ledger) = (self.graph(), self.ledger());
        let last_on = |id: BranchId| {
            let (branch, seqs) = (graph.branch(id), self.seqs(id));
            let last = graph.entry_of(branch.op_at(seqs.clone().last()?))?;
            let mut entries = ledger.prev_chain(last).take(seqs.len());
            entries.find(self.roster.essential_by(ledger, branch.author))
        };
        let logs = graph.branches().filter(|(_, branch)| branch.log == Log::Permissions);
        let mut entries = Vec::from_iter(logs.filter_map(|(id, _)| last_on(id)));
        let is_present = |entry| self.holds(graph.op_of(entry));
        entries.extend(self.roster.adopting_votes(ledger, &entries, &is_present));
        entries
    }

    /// Where the warnings about names are kept once they have been worked out.
    pub(super) fn name_warnings(&self) -> &OnceLock<NameWarnings> {
        match self.version {
            Some(_) => &self.name_warnings_in_past,
            None => &self.dossier.verdicts.name_warnings,
        }
    }

    /// Whether this is the dossier as it is now.
    pub(super) fn is_present(&self) -> bool {
        self.version.is_none()
    }

    /// The settings that take effect.
    pub(super) fn settings(&self) -> &Settings {
        if self.is_present() {
            return &self.dossier.settings;
        }
        self.settings_in_past.get_or_init(|| {
            let catalogue = &self.dossier.catalogue;
            let (mut settings, revisions) =
                self.nearest(&self.dossier.settings, &catalogue.settings, View::takes_effect);
            for (op, takes_effect) in revisions {
                settings.revise(self.graph(), catalogue, op, takes_effect);
            }
            settings
        })
    }

    /// The formats that count.
    pub(super) fn formats(&self) -> &Formats {
        if self.is_present() {
            return &self.dossier.formats;
        }
        self.formats_in_past.get_or_init(|| {
            let (mut formats, revisions) =
                self.nearest(&self.dossier.formats, &self.dossier.catalogue.formats, View::counts);
            for (op, counts) in revisions {
                formats.revise(self.dossier, op, counts);
            }
            formats
        })
    }

    /// The `present` index of those of some operations that are `included`, or an empty one, whichever is
    /// nearer to this version's; and the operations to put in or take out.
    fn nearest<T: Clone + Default>(
        &self,
        present: &T,
        ops: &Paged<Op>,
        is_included: fn(&Self, Op) -> bool,
    ) -> (T, Vec<(Op, bool)>) {
        let (now, mut included, mut differing) = (self.dossier.now(), Vec::new(), Vec::new());
        for &op in ops.iter() {
            let was_included = is_included(self, op);
            included.extend(was_included.then_some((op, true)));
            differing.extend((was_included != is_included(&now, op)).then_some((op, was_included)));
        }
        if differing.len() < included.len() {
            (present.clone(), differing)
        } else {
            (T::default(), included)
        }
    }

    /// The suggestions and answers that count.
    pub(super) fn review(&self) -> suggestions::Index {
        match self.is_present() {
            true => self.dossier.review.clone(),
            false => self.review_with(&mut Visibility::default()),
        }
    }

    /// Indexes those afresh, and hides just the copies that are spare in this version.
    fn review_with(&self, visibility: &mut Visibility) -> suggestions::Index {
        let (catalogue, mut index) = (&self.dossier.catalogue, suggestions::Index::default());
        let verdicts = catalogue.reviewing.iter().map(|&op| (op, self.counts(op)));
        index.revise((self.graph(), catalogue), verdicts, visibility);
        index
    }

    /// The characters that are shown.
    pub(super) fn shown(&self) -> &Bits {
        if self.version.is_none() {
            return self.dossier.text.shown();
        }
        self.shown_in_past.get_or_init(|| {
            // It is built from the present or from nothing, whichever is nearer.
            let graph = self.graph();
            let counted =
                graph.branches().flat_map(|(id, _)| self.counted(id).map(move |it| (id, it)));
            let (mut visibility, mut edits) = (Visibility::default(), Vec::from_iter(counted));
            if self.dossier.verdicts.decided == graph.end().0 {
                let size =
                    |edits: &[(_, Range<u32>)]| edits.iter().map(|it| it.1.len()).sum::<usize>();
                let differing = self.seqs_that_differ(&self.dossier.now());
                if size(&differing) < size(&edits) {
                    (visibility, edits) = (self.dossier.text.visibility.clone(), differing);
                }
            }
            for piece in edits.into_iter().flat_map(|(id, seqs)| graph.pieces_on(id, seqs)) {
                visibility.set(&piece.effect(), self.counts(piece.first()));
            }
            self.review_with(&mut visibility);
            visibility.shown_among(self.graph().char_count())
        })
    }
}
