//! What each author has said they had seen of each colleague's log: a sparse version vector that
//! [`Edit::Seen`] revises, and that every edit inherits along `prev`.

use std::sync::{Arc, OnceLock};

use crate::{
    Dossier, Edit, Key, Log, Op, Refusal,
    codec::{Put, Reader},
    graph::{BranchId, Effect, Graph, Piece},
    limits,
    shelved::{Shelf, Shelvable, Shelves, Writer},
    storable::{Storable, store_fields},
};

/// How many records are indexed at once. A keystroke may be waiting for that.
const PAGE: usize = 512;

#[derive(Clone, Debug, Default)]
pub(super) struct Sightings {
    by_branch: Vec<Arc<OnBranch>>,
    /// The pages that a snapshot held. To build one again would read a thousand others, from all over the history.
    shelf: Shelf<Sighting>,
}

/// The records on one branch. They are numbered along `prev`, from the start of the log.
#[derive(Clone, Debug)]
struct OnBranch {
    id: BranchId,
    /// The nearest branch with a record on the way to this one.
    earlier: Option<BranchId>,
    /// The number of its first record.
    first_number: u32,
    /// The seq of each of its records.
    records: Vec<u32>,
    /// One for each [`PAGE`] of those.
    pages: Vec<Page>,
}

/// What some records say, in order. Most are never asked, so it is built when it is.
#[derive(Clone, Debug, Default)]
struct Page {
    whole: OnceLock<Arc<[Sighting]>>,
    /// How many of its records had been indexed when the last came, and where that is.
    beginning: Option<(usize, Beginning)>,
}

#[derive(Clone, Debug)]
enum Beginning {
    Built(Arc<[Sighting]>),
    Shelved(usize),
}

/// What one record says of one log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Sighting {
    /// The first branch of that log, above the number of the record.
    key: u64,
    /// The position of a tip that the record names. No tip means nothing at all.
    tip: Option<(BranchId, u32)>,
}

impl Shelvable for Sighting {
    fn store_all(sightings: &[Self], out: &mut Vec<u8>) {
        let mut last = 0;
        out.put_list(sightings, |&Self { key, tip }, out| {
            let (log, last_log) = ((key >> 32) as u32, (last >> 32) as u32);
            let number = key as u32 - if log == last_log { last as u32 } else { 0 };
            (log - last_log, number, tip.map_or(0, |(branch, _)| 1 + branch.0 - log)).store(out);
            tip.inspect(|(_, seq)| seq.store(out));
            last = key;
        });
    }

    fn load_all(_: usize, from: &mut Reader) -> Result<Vec<Self>, Refusal> {
        let (mut log, mut number) = (0, 0);
        from.list(usize::MAX, "a snapshot", |from| {
            let (logs, numbers, branch): (u32, u32, u32) = Storable::load(from)?;
            (log, number) = (log + logs, numbers + if logs == 0 { number } else { 0 });
            let seq = (branch > 0).then(|| from.number()).transpose()?;
            let tip = seq.map(|seq| (BranchId(log + branch - 1), seq));
            Ok(Self { key: key(BranchId(log), number), tip })
        })
    }
}

fn key(log: BranchId, number: u32) -> u64 {
    u64::from(log.0) << 32 | u64::from(number)
}

store_fields!(Sightings { by_branch; shelf });
store_fields!(OnBranch { id, earlier, first_number, records; pages });

impl OnBranch {
    /// How many records the edit at `seq` reaches, itself included.
    fn reached_from(&self, seq: u32) -> u32 {
        self.first_number + self.records.partition_point(|&it| it <= seq) as u32
    }

    /// One of its pages, from as much of it as has been built before.
    fn build(&self, graph: &Graph, shelf: &Shelf<Sighting>, index: usize) -> Arc<[Sighting]> {
        let (done, mut all) = match &self.pages[index].beginning {
            Some((done, Beginning::Built(all))) => (*done, all.to_vec()),
            Some((done, Beginning::Shelved(page))) => {
                (*done, shelf.decode(*page..page + 1).flatten().collect())
            }
            None => (0, Vec::new()),
        };
        let rest = index * PAGE + done..self.records.len().min((index + 1) * PAGE);
        let records = (self.first_number + rest.start as u32..).zip(&self.records[rest]);
        let branch = graph.branch(self.id);
        all.extend(
            records.flat_map(|(number, &seq)| sightings_in(graph, branch.op_at(seq), number)),
        );
        // The stable sort takes one pass over what is in order already.
        all.sort();
        all.into()
    }
}

/// A colleague who has no log cannot have been seen, so forgetting them says nothing.
fn sightings_in(graph: &Graph, record: Op, number: u32) -> impl Iterator<Item = Sighting> {
    let (tips, forgotten) = match graph.piece(record).effect() {
        Effect::Edit(Edit::Seen { tips, forgotten }) => (&tips[..], &forgotten[..]),
        _ => Default::default(),
    };
    let seen = tips.iter().map(move |&tip| {
        let position = graph.position(tip);
        let key = key(graph.branch(position.0).first_of_log, number);
        Sighting { key, tip: Some(position) }
    });
    let logs = forgotten.iter().filter_map(|&colleague| log_of(graph, colleague));
    seen.chain(logs.map(move |log| Sighting { key: key(log, number), tip: None }))
}

fn log_of(graph: &Graph, colleague: Key) -> Option<BranchId> {
    graph.branches_of(colleague, Log::Edits).first().copied()
}

impl Sightings {
    pub fn write_pages(&self, graph: &Graph, writer: &mut Writer) {
        let mut bytes = Vec::new();
        for branch in &self.by_branch {
            for (index, page) in branch.pages.iter().enumerate() {
                let whole = page.whole.get().cloned();
                bytes.clear();
                Sighting::store_all(
                    &whole.unwrap_or_else(|| branch.build(graph, &self.shelf, index)),
                    &mut bytes,
                );
                writer.write_page(&bytes);
            }
        }
        writer.end_list();
    }

    pub fn find_pages(&mut self, shelves: &mut Shelves) -> Result<(), Refusal> {
        let mut numbers = 0..;
        for branch in self.by_branch.iter_mut().map(Arc::make_mut) {
            let pages = branch.records.chunks(PAGE).zip(&mut numbers);
            let beginnings =
                pages.map(|(records, it)| Some((records.len(), Beginning::Shelved(it))));
            branch.pages =
                beginnings.map(|beginning| Page { beginning, ..Page::default() }).collect();
        }
        self.shelf = shelves.next()?;
        Ok(())
    }

    /// The page with a branch's last record before number `end`, and the number of its first record.
    fn page_before<'a>(
        &self,
        graph: &Graph,
        branch: &'a OnBranch,
        end: u32,
    ) -> (&'a [Sighting], u32) {
        let index = (end - branch.first_number).saturating_sub(1) as usize / PAGE;
        let build = || branch.build(graph, &self.shelf, index);
        let page = branch.pages.get(index).map(|it| &**it.whole.get_or_init(build));
        (page.unwrap_or_default(), branch.first_number + (index * PAGE) as u32)
    }

    pub fn take_in(&mut self, graph: &Graph, piece: &Piece, effect: &Effect) {
        if piece.branch().index() == self.by_branch.len() {
            let prev = graph.prev(piece.first()).map(|prev| graph.position(prev));
            let inherited = prev.map(|(id, seq)| {
                let parent = &self.by_branch[id.index()];
                let first_number = parent.reached_from(seq);
                let earlier =
                    if first_number > parent.first_number { Some(id) } else { parent.earlier };
                (earlier, first_number)
            });
            let (earlier, first_number) = inherited.unwrap_or_default();
            let (id, records, pages) = (piece.branch(), Vec::new(), Vec::new());
            self.by_branch.push(OnBranch { id, earlier, first_number, records, pages }.into());
        }
        if let Effect::Edit(Edit::Seen { .. }) = effect {
            let branch = Arc::make_mut(&mut self.by_branch[piece.branch().index()]);
            let place = branch.records.len();
            // A catch-up adds a few to every branch, which must not double them all.
            if place == branch.records.capacity() {
                branch.records.reserve_exact(place / 8 + 4);
            }
            branch.records.push(piece.seqs().start);
            branch.pages.resize_with(place / PAGE + 1, Page::default);
            let page = &mut branch.pages[place / PAGE];
            if let Some(built) = page.whole.take() {
                page.beginning = Some((place % PAGE, Beginning::Built(built)));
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
        let of_log = move |log| self.tips_of_log(graph, graph.position(edit), log, records);
        log_of(graph, colleague)
            .into_iter()
            .flat_map(of_log)
            .map(|(id, seq)| graph.branch(id).op_at(seq))
    }

    fn tips_of_log(
        &self,
        graph: &Graph,
        (id, seq): (BranchId, u32),
        log: BranchId,
        records: u32,
    ) -> impl Iterator<Item = (BranchId, u32)> {
        let mut branch = &self.by_branch[id.index()];
        let mut end = branch.reached_from(seq);
        let oldest = end.saturating_sub(records);
        let (earlier, latest) = loop {
            let (page, start) = self.page_before(graph, branch, end);
            let earlier = &page[..page.partition_point(|it| it.key < key(log, end))];
            let latest = earlier.last().map(|it| it.key).filter(|&it| it >= key(log, oldest));
            match branch.earlier {
                _ if latest.is_some() || start <= oldest => break (earlier, latest),
                _ if start > branch.first_number => end = start,
                Some(earlier) => (end, branch) = (start, &self.by_branch[earlier.index()]),
                None => break (earlier, latest),
            }
        };
        earlier.iter().rev().take_while(move |it| Some(it.key) == latest).filter_map(|it| it.tip)
    }

    /// The end of the seqs on a branch that the author of `edit` had seen on making it.
    pub fn horizon(&self, graph: &Graph, edit: Op, branch: BranchId) -> u32 {
        self.horizon_from(graph, graph.position(edit), branch)
    }

    /// The same for the edit at a position.
    pub fn horizon_from(&self, graph: &Graph, edit: (BranchId, u32), branch: BranchId) -> u32 {
        let log = graph.branch(branch).first_of_log;
        let tips = self.tips_of_log(graph, edit, log, limits::RECORDS_IN_FORCE);
        tips.chain([edit]).map(|tip| graph.end_reached_from(tip, branch)).max().unwrap_or(0)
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
