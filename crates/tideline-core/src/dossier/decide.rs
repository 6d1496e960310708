//! Deciding a batch: the roster catches up with its permission operations, and then only the ranges
//! of edits whose verdict changed are visited.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, OnceLock},
};

use super::{
    Dossier, Update,
    catalogue::is_notable,
    coverage::{Coverage, News, Walks, Windows},
    names::NameWarnings,
    reindex::Revised,
};
use crate::{
    Edit, Key, Log, Op, Role,
    graph::{BranchId, Cut, Effect, Graph, Mark, Piece},
    rule::{Affected, Entry},
    storable::store_fields,
    text::Visibility,
};

/// The [size](Piece::size) of a branch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Load {
    /// Of all its operations.
    pub total: u64,
    /// Of the edits on it that count.
    pub counted: u64,
}

/// Which edits count.
#[derive(Clone, Debug, Default)]
pub(super) struct Verdicts {
    /// By branch.
    pub windows: Vec<Windows>,
    /// The edits that an admin seat covers, on the few branches that have any.
    pub admin_windows: BTreeMap<BranchId, Windows>,
    /// Worked out when first asked for, and forgotten when people or their names change. Until
    /// then clones share it, so that a view of one need not work it out again.
    pub name_warnings: Arc<OnceLock<NameWarnings>>,
    /// Worked out when first asked for, and forgotten when a permission operation arrives.
    pub essential_entries: OnceLock<Vec<Entry>>,
    /// Worked out when first asked for, extended by new edits, and forgotten when a verdict changes.
    pub counted_edits: OnceLock<Cut>,
    /// How many operations are decided. The graph has more while it holds a draft.
    pub decided: u32,
    loads: Vec<Load>,
    pub walks: Walks,
}

store_fields!(Load { total, counted });
store_fields!(Verdicts {
    windows, loads, decided; admin_windows, name_warnings, essential_entries, counted_edits, walks
});

impl Verdicts {
    /// Whether an edit counts.
    pub fn counts(&self, graph: &Graph, edit: Op) -> bool {
        let (branch, seq) = graph.position(edit);
        self.windows[branch.index()].contains(seq)
    }

    pub fn load_of(&self, branch: BranchId) -> Load {
        self.loads.get(branch.index()).copied().unwrap_or_default()
    }

    pub fn total_load(&self) -> u64 {
        self.loads.iter().map(|load| load.total).sum()
    }
}

impl Dossier {
    pub(super) fn decide(&mut self, since: Mark, list_changes: bool) -> Update {
        self.text.place_all(&self.graph, since.end..self.graph.end());
        let filed = self.notable.len();
        let (mut update, revised) = self.judge(since);
        update.catalogue |= self.file_notable(filed);
        if update.permissions || update.catalogue || self.graph.branches().len() > since.branches {
            self.verdicts.name_warnings = Arc::default();
        }
        self.review_suggestions(filed, &revised);
        let Self { graph, directory, text, .. } = self;
        let mut documents = BTreeSet::new();
        text.refresh(|text, chars, show| {
            if !directory.excluded.is_empty() {
                let document = graph.origin(text.root_of(chars.start)).0;
                documents.extend(directory.excluded.get(&document));
            }
            if list_changes {
                text.report(graph, chars, show, &mut update.text);
            }
        });
        update.catalogue |= !documents.is_empty();
        self.reindex(filed, revised, documents);
        self.graph.compact();
        update
    }

    /// Decides everything again for a dossier that has just been read from a snapshot. Only the
    /// notable operations are visited, and any edits whose verdict is not the one that was stored.
    pub(super) fn decide_afresh(&mut self) {
        self.file_notable(0);
        Arc::make_mut(&mut self.roster).catch_up(self.graph.ledger());
        let end = self.graph.end();
        self.revise(upheavals(&self.graph, 0), &mut Update::of(end..end, false));
        self.review_suggestions(0, &Revised::new());
        self.text.refresh(|_, _, _| {});
        self.reindex(0, Revised::new(), BTreeSet::new());
    }

    /// Catalogues the notable operations after the first so many, and says whether any of them can
    /// change the documents listed, a name or a comment.
    fn file_notable(&mut self, filed: usize) -> bool {
        let Self { graph, catalogue, notable, pinned, .. } = self;
        let mut changes_lists = false;
        for piece in (filed..notable.len()).map(|nth| graph.piece(notable[nth])) {
            changes_lists |= catalogue.take_in(graph, piece.first(), &piece.effect());
            piece.pins().for_each(|op| _ = pinned.insert(op.0));
        }
        changes_lists
    }

    /// Judges every edit as a program with another rule might have.
    #[cfg(test)]
    pub(super) fn exclude_everything(&mut self) {
        let excluded = self.graph.pieces(Op(0)..self.graph.end());
        for piece in excluded.filter(|piece| self.graph.entry_of(piece.first()).is_none()) {
            flip(&piece, false, &mut self.verdicts.loads, &mut self.text.visibility);
        }
        self.verdicts.counted_edits.take();
        self.verdicts.windows.fill(Windows::default());
        self.text.refresh(|_, _, _| {});
    }

    /// Brings every verdict up to date, and with them which characters should be shown.
    fn judge(&mut self, since: Mark) -> (Update, Revised) {
        let added = since.end..self.graph.end();
        let permissions = self.graph.ledger().len() > since.entries;
        let mut update = Update::of(added, permissions);
        let mut news = self.take_in(since, &mut update);
        if permissions {
            self.decide_permissions(&mut news);
        }
        let revised = self.revise(news, &mut update);
        self.count_new(&update);
        self.verdicts.decided = update.added.end.0;
        (update, revised)
    }

    /// Brings the roster up to date, and adds what that means for each branch to `news`.
    fn decide_permissions(&mut self, news: &mut BTreeMap<BranchId, News>) {
        let Affected { revocations, people } =
            Arc::make_mut(&mut self.roster).catch_up(self.graph.ledger());
        self.verdicts.essential_entries.take();
        self.review_notices();
        let ledger = self.graph.ledger();
        let branches_of = |who: Key| self.graph.branches_of(who, Log::Edits).iter().copied();
        for branch in people.into_iter().flat_map(branches_of) {
            news.entry(branch).or_default().is_upheaval = true;
        }
        for revocation in revocations {
            let branches = ledger.get(revocation).who().into_iter().flat_map(branches_of);
            for branch in branches.filter(|it| !self.verdicts.windows[it.index()].is_empty()) {
                news.entry(branch).or_default().revocations.push(revocation);
            }
        }
    }

    /// Does what no verdict affects, and returns the branches of edits that are new or have new links.
    fn take_in(&mut self, since: Mark, update: &mut Update) -> BTreeMap<BranchId, News> {
        let Self { graph, verdicts, catalogue, collision_index, notable, .. } = self;
        verdicts.windows.resize_with(graph.branches().len(), Windows::default);
        verdicts.loads.resize_with(graph.branches().len(), Load::default);
        let mut news = upheavals(graph, since.branches);
        for piece in graph.pieces(update.added.clone()) {
            let effect = piece.effect();
            verdicts.loads[piece.branch().index()].total += piece.size();
            collision_index.take_in(graph, &piece, &effect);
            // Comments and suggestions follow the text that they are on.
            update.catalogue |=
                matches!(effect, Effect::Edit(Edit::Moved(_) | Edit::MovedLines(_)))
                    && catalogue.comments.len() + catalogue.reviewing.len() > 0;
            if is_notable(&effect) {
                notable.push(piece.first());
            }
            if !piece.claims().is_empty() {
                news.entry(piece.branch()).or_default().claims.extend(piece.claims());
            }
            let author = || graph.branch(piece.branch()).author;
            if !piece.after().is_empty()
                && !matches!(effect, Effect::Permission { .. })
                && !graph.ledger().revocations_of(author()).is_empty()
            {
                news.entry(piece.branch()).or_default().has_new_links = true;
            }
        }
        news
    }

    /// Revises the windows of these branches, and flips the earlier edits whose verdict changed.
    fn revise(&mut self, news: BTreeMap<BranchId, News>, update: &mut Update) -> Revised {
        let Self { graph, roster, verdicts, text, .. } = self;
        let mut coverage = Coverage::new(graph, roster, &mut verdicts.walks);
        let mut revised = Revised::new();
        for (branch, news) in news {
            let old = &mut verdicts.windows[branch.index()];
            let new = coverage.revised(Role::Editor, branch, old, &news);
            let end = graph.branch(branch).end_before(update.added.start);
            for (seqs, counts) in Windows::changes(old, &new, end) {
                let tally = if counts { &mut update.restored } else { &mut update.excluded };
                *tally.entry(graph.branch(branch).author).or_default() += seqs.len() as u64;
                revised.push((branch, seqs.clone()));
                for piece in graph.pieces_on(branch, seqs) {
                    flip(&piece, counts, &mut verdicts.loads, &mut text.visibility);
                }
            }
            *old = new;

            let old = verdicts.admin_windows.remove(&branch).unwrap_or_default();
            let new = coverage.revised(Role::Admin, branch, &old, &news);
            update.catalogue |= update.permissions && old != new;
            let changes = Windows::changes(&old, &new, end).into_iter();
            revised.extend(changes.map(|(seqs, _)| (branch, seqs)));
            verdicts.admin_windows.extend((!new.is_empty()).then_some((branch, new)));
        }
        if !revised.is_empty() {
            verdicts.counted_edits.take();
        }
        update.catalogue |= !update.excluded.is_empty() || !update.restored.is_empty();
        revised
    }

    fn count_new(&mut self, update: &Update) {
        let Self { graph, verdicts, text, .. } = self;
        let mut ends = BTreeMap::new();
        for piece in graph.pieces(update.added.clone()) {
            for seqs in verdicts.windows[piece.branch().index()].within(piece.seqs()) {
                let Some(counted) = piece.within(&seqs) else { continue };
                flip(&counted, true, &mut verdicts.loads, &mut text.visibility);
                ends.insert(piece.branch(), counted.seqs().end);
            }
        }
        if let Some(edits) = verdicts.counted_edits.get_mut() {
            ends.into_iter().for_each(|(branch, end)| edits.insert_up_to(graph, branch, end));
        }
    }
}

/// The branches of edits from so many branches on, as needing their windows worked out anew.
fn upheavals(graph: &Graph, skipped: usize) -> BTreeMap<BranchId, News> {
    // To skip the earlier branches would visit each of them, for every pack.
    let branches = (skipped as u32..graph.branches().len() as u32).map(BranchId);
    let branches = branches.filter(|&it| graph.branch(it).log == Log::Edits);
    branches.map(|branch| (branch, News { is_upheaval: true, ..News::default() })).collect()
}

fn flip(piece: &Piece, counts: bool, loads: &mut [Load], visibility: &mut Visibility) {
    let load = &mut loads[piece.branch().index()];
    load.counted = if counts { load.counted + piece.size() } else { load.counted - piece.size() };
    visibility.set(&piece.effect(), counts);
}
