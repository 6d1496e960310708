//! The fullest packs of each kind of operation: how long one holds up the dossier's thread, and how
//! the disk that its operations take compares with their size.

use std::time::Duration;

use anyhow::{Result, ensure};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;
use tideline_core::{
    After, Anchor, Char, Deed, Dossier, Draft, Edit, Key, Links, NextLinks, Op, Pack, Refusal,
    Role, Setting, Signer, Update, graph::Cut, limits,
};

use super::report;
use crate::{
    bench::{
        History,
        measure::{milliseconds, rounded},
    },
    world,
};

/// About how many full packs are written of each kind.
const PACKS: u32 = 4;

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "kebab-case")]
enum Kind {
    Typing,
    /// Typing on one of many forks, whose operations are all indexed.
    TypingOnAFork,
    /// Each keystroke in a new place.
    Scattered,
    Erasures,
    Forks,
    Pastes,
    Deletions,
    Documents,
    Settings,
    /// Keystrokes with the longest `after`.
    Links,
    Grants,
}

/// Each kind, with about how many of it fill a pack.
const KINDS: [(Kind, u32); 11] = [
    (Kind::Typing, 100),
    (Kind::TypingOnAFork, 100),
    (Kind::Scattered, 8000),
    (Kind::Erasures, 13_000),
    (Kind::Forks, 3000),
    (Kind::Pastes, 2),
    (Kind::Deletions, 12),
    (Kind::Documents, 3500),
    (Kind::Settings, 3500),
    (Kind::Links, 4),
    (Kind::Grants, 1500),
];

pub fn run(history: &History) -> Result<()> {
    let newsroom = history.newsroom()?;
    let (base, founder) = (newsroom.world.dossier(), newsroom.founder());
    let signer = Signer::from_seed(world::secret(history.seed, "author 0"));
    ensure!(signer.key() == founder, "the founder's key is not the one expected");
    let mut worst_ms = 0.0_f64;
    for (kind, count) in KINDS {
        let mut source = base.clone();
        let next = source.now().next_links(founder);
        let mut writer = Writer::new(source.draft(), founder, next);
        if matches!(kind, Kind::TypingOnAFork) {
            (0..100).try_for_each(|_| writer.write(Kind::Forks))?;
        }
        (0..count * PACKS).try_for_each(|_| writer.write(kind))?;
        writer.commit(&signer)?;
        worst_ms = worst_ms.max(measure(kind, base, &source)?);
    }
    report! {"bench": "packs", "worst_ms": worst_ms}
}

/// Gives a copy of `base` the rest of `source`, and returns the median processor time of a pack.
fn measure(kind: Kind, base: &Dossier, source: &Dossier) -> Result<f64> {
    // A clone would share its memory with `base`, and spend its time in copying that.
    let (mut replica, graph) = (Dossier::new(base.id()), source.graph());
    for pack in graph.packs(&mut Cut::default(), &base.graph().whole())? {
        replica.stage(&Pack::decode(&pack)?.verify()?)?.commit();
    }
    let snapshot_bytes = replica.snapshot().len();
    let (mut times, mut stored_bytes) = (Vec::new(), 0);
    for pack in graph.packs(&mut base.graph().whole(), &graph.whole())? {
        let (pack, start) = (Pack::decode(&pack)?.verify()?, processor_time()?);
        let batch = replica.stage(&pack)?;
        stored_bytes += batch.blocks().map(|(_, it)| it.pack.len()).sum::<usize>();
        batch.commit_with_changes();
        times.push(processor_time()? - start);
    }
    ensure!(replica.now().digest() == source.now().digest(), "the replica differs");
    let size: u64 = graph.pieces(base.graph().end()..graph.end()).map(|it| it.size()).sum();
    let disk = stored_bytes + replica.snapshot().len() - snapshot_bytes;
    let total: Duration = times.iter().sum();
    times.sort_unstable();
    let ms = milliseconds(times[times.len() / 2]);
    report! {
        "kind": kind,
        "packs": times.len(),
        "disk_per_size": rounded(disk as f64 / size as f64),
        "ns_per_size": rounded(total.as_nanos() as f64 / size as f64),
        "ms": ms,
    }?;
    Ok(ms)
}

fn processor_time() -> Result<Duration> {
    Ok(clock_gettime(ClockId::ThreadCPUTime).try_into()?)
}

struct Writer<'a> {
    draft: Draft<'a>,
    author: Key,
    next: NextLinks,
    dice: ChaCha8Rng,
    /// How many characters there were before it began.
    old_chars: Char,
}

impl<'a> Writer<'a> {
    fn new(draft: Draft<'a>, author: Key, next: NextLinks) -> Self {
        let old_chars = draft.graph().char_count();
        Self { draft, author, next, dice: ChaCha8Rng::seed_from_u64(0), old_chars }
    }

    fn commit(self, signer: &Signer) -> Result<Update, Refusal> {
        Ok(self.draft.seal_as(signer, 0)?.commit())
    }

    fn write(&mut self, kind: Kind) -> Result<(), Refusal> {
        let mut char = || self.dice.random_range(1..self.old_chars);
        let anchor = Anchor::before(char());
        let insert = |length| Edit::Insert { anchor, text: "x".repeat(length) };
        let mut delete = |count| Edit::Delete {
            ranges: (0..count).map(|_| char()).map(|char| char..char + 1).collect(),
        };
        let links = Links { prev: self.next.last_edit, ..Links::following(self.author, Op(0)) };
        let name = format!("{anchor:?}");
        let last = match kind {
            Kind::Forks => return self.draft.edit(links, &insert(1)).map(drop),
            Kind::Typing | Kind::TypingOnAFork => {
                self.draft.type_text(links, anchor, &"x".repeat(1000))?
            }
            Kind::Scattered => self.draft.edit(links, &insert(1))?,
            Kind::Erasures => self.draft.edit(links, &delete(1))?,
            Kind::Pastes => self.draft.edit(links, &insert(limits::INSERT_BYTES))?,
            Kind::Deletions => self.draft.edit(links, &delete(limits::DELETE_RANGES))?,
            Kind::Documents => self.draft.edit(links, &Edit::NewDocument { name })?,
            Kind::Settings => {
                let setting = Setting::Title(name);
                self.draft.edit(links, &Edit::Set { setting, replaces: None })?
            }
            Kind::Links => {
                let old = self.draft.added().start.0;
                let ops =
                    Vec::from_iter((0..old).step_by(old as usize / limits::LINKS + 1).map(Op));
                self.draft.edit(Links { after: After::unsalted(&ops), ..links }, &insert(1))?
            }
            Kind::Grants => {
                let grant = Deed::Grant(world::key(self.dice.random()), Role::Reader);
                let prev = self.next.last_permission;
                self.next.last_permission =
                    Some(self.draft.deed(self.author, prev, &[], &[], &grant)?);
                return Ok(());
            }
        };
        self.next.last_edit = Some(last);
        Ok(())
    }
}
