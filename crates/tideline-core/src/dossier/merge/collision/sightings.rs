//! What each author has said they had seen of each colleague's log: a sparse version vector that
//! [`Edit::Seen`] revises, and that every edit inherits along `prev`.

use std::{
    collections::BTreeSet,
    sync::{Arc, OnceLock},
};

use crate::{
    Dossier, Edit, Key, Log, Op,
    graph::{BranchId, Effect, Graph, Piece},
    limits,
    storable::store_fields,
};

/// How many records are indexed at once. A keystroke may be waiting for that.
const PAGE: usize = 512;

#[derive(Clone, Debug, Default)]
pub(super) struct Sightings {
    by_branch: Vec<Arc<OnBranch>>,
}

/// The records on one branch. They are numbered along `prev`, from the start of the log.
#[derive(Clone, Debug, Default)]
struct OnBranch {
    /// The nearest branch with a record on the way to this one.
    earlier: Option<BranchId>,
    /// The number of its first record.
    first_number: u32,
    /// Each of its records, with its seq.
    records: Vec<(u32, Op)>,
    /// What each [`PAGE`] of those records says. Most are never asked, so each is built when it is.
    pages: OnceLock<Vec<OnceLock<BTreeSet<Sighting>>>>,
}

/// The first branch of a colleague's log, the number of a record, and a tip of that log which the record
/// names. No tip means nothing at all.
type Sighting = (BranchId, u32, Option<Op>);

store_fields!(Sightings { by_branch });
store_fields!(OnBranch { earlier, first_number, records; pages });

impl OnBranch {
    /// How many records the edit at `seq` reaches, itself included.
    fn reached_from(&self, seq: u32) -> u32 {
        self.first_number + self.records.partition_point(|&(it, _)| it <= seq) as u32
    }

    /// The page with the last record before number `end`, and the number of its first record.
    fn page_before(&self, graph: &Graph, end: u32) -> (&BTreeSet<Sighting>, u32) {
        let pages = self.pages.get_or_init(|| vec![OnceLock::new(); self.records.len() / PAGE + 1]);
        let index = (end - self.first_number).saturating_sub(1) as usize / PAGE;
        let start = self.first_number + (index * PAGE) as u32;
        let page = pages[index].get_or_init(|| {
            let records = (start..).zip(self.records[index * PAGE..].iter().take(PAGE));
            records.flat_map(|(number, &(_, record))| sightings_in(graph, record, number)).collect()
        });
        (page, start)
    }
}

/// A colleague who has no log cannot have been seen, so forgetting them says nothing.
fn sightings_in(graph: &Graph, record: Op, number: u32) -> impl Iterator<Item = Sighting> {
    let (tips, forgotten) = match graph.piece(record).effect() {
        Effect::Edit(Edit::Seen { tips, forgotten }) => (&tips[..], &forgotten[..]),
        _ => Default::default(),
    };
    let seen = tips
        .iter()
        .map(move |&tip| (graph.branch(graph.position(tip).0).first_of_log, number, Some(tip)));
    seen.chain(forgotten.iter().filter_map(move |&key| Some((log_of(graph, key)?, number, None))))
}

fn log_of(graph: &Graph, colleague: Key) -> Option<BranchId> {
    graph.branches_of(colleague, Log::Edits).first().copied()
}

impl Sightings {
    pub fn take_in(&mut self, graph: &Graph, piece: &Piece, effect: &Effect) {
        if piece.branch().index() == self.by_branch.len() {
            let prev = graph.prev(piece.first()).map(|prev| graph.position(prev));
            let inherited = prev.map(|(id, seq)| {
                let parent = &self.by_branch[id.index()];
                let first_number = parent.reached_from(seq);
                let earlier =
                    if first_number > parent.first_number { Some(id) } else { parent.earlier };
                OnBranch { earlier, first_number, ..OnBranch::default() }
            });
            self.by_branch.push(inherited.unwrap_or_default().into());
        }
        if let Effect::Edit(Edit::Seen { .. }) = effect {
            let branch = Arc::make_mut(&mut self.by_branch[piece.branch().index()]);
            let place = branch.records.len();
            branch.records.push((piece.seqs().start, piece.first()));
            if let Some(pages) = branch.pages.get_mut() {
                pages.resize_with(place / PAGE + 1, OnceLock::new);
                if let Some(page) = pages[place / PAGE].get_mut() {
                    page.extend(sightings_in(
                        graph,
                        piece.first(),
                        branch.first_number + place as u32,
                    ));
                }
            }
        }
    }

    /// The tips of a colleague's log that the author of `edit` had last recorded, in their latest so
    /// many `records`. That number bounds the walk, however deeply the author has forked.
    pub fn tips(
        &self,
        graph: &Graph,
        edit: Op,
        colleague: Key,
        records: u32,
    ) -> impl Iterator<Item = Op> {
        log_of(graph, colleague)
            .into_iter()
            .flat_map(move |log| self.tips_of_log(graph, edit, log, records))
    }

    fn tips_of_log(
        &self,
        graph: &Graph,
        edit: Op,
        log: BranchId,
        records: u32,
    ) -> impl Iterator<Item = Op> {
        let (id, seq) = graph.position(edit);
        let mut branch = &self.by_branch[id.index()];
        let mut end = branch.reached_from(seq);
        let oldest = end.saturating_sub(records);
        let mut found = loop {
            let (page, start) = branch.page_before(graph, end);
            let earlier = page.range(..(log, end, None)).rev();
            let mut named = earlier.take_while(move |it| it.0 == log && it.1 >= oldest).peekable();
            match branch.earlier {
                _ if named.peek().is_some() || start <= oldest => break named,
                _ if start > branch.first_number => end = start,
                Some(earlier) => (end, branch) = (start, &self.by_branch[earlier.index()]),
                None => break named,
            }
        };
        let latest = found.peek().map(|&&(_, number, _)| number);
        found.take_while(move |it| Some(it.1) == latest).filter_map(|it| it.2)
    }

    /// The end of the seqs on a branch that the author of `edit` had seen on making it.
    pub fn horizon(&self, graph: &Graph, edit: Op, branch: BranchId) -> u32 {
        let tips = self.tips_of_log(
            graph,
            edit,
            graph.branch(branch).first_of_log,
            limits::RECORDS_IN_FORCE,
        );
        tips.chain([edit]).map(|tip| graph.end_reached(tip, branch)).max().unwrap_or(0)
    }
}

impl Dossier {
    /// Whether the author of `edit` had seen `other` on making it, as far as their records say.
    pub fn had_seen(&self, edit: Op, other: Op) -> bool {
        let (branch, seq) = self.graph.position(other);
        seq < self.collision_index.sightings.horizon(&self.graph, edit, branch)
    }

    /// Whether neither of two edits had seen the other.
    pub fn are_concurrent(&self, [one, other]: [Op; 2]) -> bool {
        !self.had_seen(one, other) && !self.had_seen(other, one)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Founding, Signer};

    #[test]
    fn a_sighting_is_found_pages_later_for_as_long_as_it_is_in_force() {
        let [ann, bob, cy] = [1, 2, 3].map(|seed| Signer::from_seed([seed; 32]));
        let mut founding = Founding::sole(ann.key(), [7; 32]);
        founding.admins.extend([bob.key(), cy.key()]);
        let mut dossier = Dossier::create(founding, &ann, 0).unwrap();
        let sign = |dossier: &mut Dossier, signer, edit| {
            let mut author = dossier.author(signer, 0);
            let op = author.edit(&edit).unwrap();
            author.seal().unwrap().commit();
            op
        };
        let [bobs, cys] = [&bob, &cy]
            .map(|signer| sign(&mut dossier, signer, Edit::NewDocument { name: "notes".into() }));
        let in_force = 2 * PAGE as u32 + 9;
        for number in 0..3 * PAGE as u32 {
            let tips = vec![if number == 5 { bobs } else { cys }];
            let record = sign(&mut dossier, &ann, Edit::Seen { tips, forgotten: Vec::new() });
            let (sightings, graph) = (&dossier.collision_index.sightings, dossier.graph());
            let seen =
                |who: &Signer| Vec::from_iter(sightings.tips(graph, record, who.key(), in_force));
            assert_eq!(
                seen(&bob),
                Vec::from_iter((5..5 + in_force).contains(&number).then_some(bobs))
            );
            assert_eq!(seen(&cy), [cys]);
        }
    }
}
