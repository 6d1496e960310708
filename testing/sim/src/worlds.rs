//! Two worlds that differ only in what was written after a removal, and a removed admin who tries to
//! tell them apart. He is given everything that was written, with its ids and its signatures.

use std::collections::VecDeque;

use anyhow::{Context, Result, ensure};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tideline_core::{
    Anchor, Author, Deed, Dossier, Edit, Founding, Key, Op, OpId, PackOptions, Refusal, Role,
    Signer,
    graph::{Cut, Name},
};
use tideline_sync::{
    Decline, End, Hello, Incoming, Message, Millis, Notice, Opening, Query, Tips, credentials,
};

use crate::laptop::{Home, Laptop};

/// The secret key of the founder, whose laptop is asked.
pub const ANN: [u8; 32] = [1; 32];
/// That of the admin whom she removes.
pub const OUT: [u8; 32] = [2; 32];
/// That of an editor, who writes after the removal.
const CY: [u8; 32] = [3; 32];

/// How many frames the removed admin sends, if the stream lasts.
const FRAMES: usize = 60;

/// Ann's laptop in each world.
pub struct Worlds {
    dossier: OpId,
    /// In the first, nothing follows the removal.
    pub homes: [Home; 2],
    /// What the removed admin holds honestly.
    old: Dossier,
    /// What he has been given besides: the second world.
    secret: Dossier,
    /// The end of the removal's past, in both.
    removal: Op,
}

/// One frame from the removed admin, and all that followed it.
#[derive(Debug, PartialEq, Eq)]
pub struct Exchange {
    /// What he sent.
    pub frame: Vec<u8>,
    /// What he was sent, or `None` if the stream was closed.
    pub answers: Option<Vec<Message>>,
    /// When the replica would next act unasked.
    timeout: Option<Millis>,
    /// His own notices that are held. He cannot see this, but later answers could depend on it.
    held: Vec<Notice>,
}

impl Worlds {
    /// The removed admin has missed 300 saves, of so many keystrokes each, which he may read.
    pub fn new(keystrokes_a_save: usize) -> Result<Self> {
        let (ann, out, cy) = (Signer::from_seed(ANN), key(OUT), key(CY));
        let mut laptop = Laptop::found(Founding::sole(ann.key(), [5; 32]), ann.clone())?;
        for (who, role) in [(out, Role::Admin), (cy, Role::Editor)] {
            laptop.act(0, |view, by| view.plan_grant(by, who, role))?;
        }
        laptop.splice(0, 0, "The port sold the pier.", 0)?;
        let old = laptop.dossier().clone();
        save_often(&mut laptop, keystrokes_a_save)?;
        // This grant links all those saves, which the removal alone would leave out.
        laptop.sign(0, |author| {
            author.note_shared(&author.graph().whole());
            author.deed(&Deed::Grant(key([6; 32]), Role::Reader))
        })?;
        let removal = laptop.dossier().graph().end();
        laptop.act(0, |view, by| view.plan_removal(by, out, None))?;
        let quiet = laptop.home();

        let mut cys = Laptop::start(Signer::from_seed(CY), old.id(), laptop.home(), 0);
        cys.splice(3, 2, "Jane Okafor", 0)?;
        let graph = cys.dossier().graph();
        for pack in graph.packs(&mut laptop.dossier().graph().whole(), &graph.whole())? {
            laptop.replica.import(&pack, 0)?;
        }
        laptop.act(0, |view, by| view.plan_grant(by, key([4; 32]), Role::Admin))?;
        laptop.act(0, |view, by| view.plan_removal(by, cy, None))?;
        laptop.act(0, |view, by| view.plan_charter(by, &[by, key([4; 32])], None, &[]))?;
        save_often(&mut laptop, 1)?;
        while laptop.replica.is_untidy() {
            laptop.replica.tidy()?;
        }
        let secret = laptop.dossier().clone();
        Ok(Self { dossier: old.id(), homes: [quiet, laptop.home()], old, secret, removal })
    }

    /// Ann's laptop in one world.
    pub fn laptop(&self, world: usize) -> Laptop {
        Laptop::start(Signer::from_seed(ANN), self.dossier, self.homes[world].clone(), 0)
    }

    /// Fails unless the attempt that `seed` stands for meets with the same in both worlds. In the
    /// second, Ann goes on writing meanwhile. Returns what was said.
    pub fn compare(&self, seed: u64) -> Result<Vec<Exchange>> {
        let (mut prober, mut laptops) = (Prober::new(self, seed), [0, 1].map(|it| self.laptop(it)));
        let mut said = Vec::new();
        for laptop in &mut laptops {
            laptop.replica.attach(key(OUT), Opening::Accepted, 0, 0);
        }
        for now in (0..).step_by(400).take(FRAMES) {
            let frame = prober.next_frame()?;
            if now % 2000 == 0 {
                laptops[1].splice(0, 0, "news", now)?;
                laptops[1].replica.share_presence(b"here");
            }
            let [quiet, busy] = laptops.each_mut().map(|laptop| exchange(laptop, &frame, now));
            ensure!(
                quiet == busy,
                "{:?}\nmet with {quiet:?}\nand with {busy:?}",
                Message::decode(&frame)
            );
            let is_over = quiet.answers.is_none();
            quiet.answers.iter().flatten().for_each(|answer| prober.hear(answer));
            said.push(quiet);
            if is_over {
                break;
            }
        }
        Ok(said)
    }
}

fn key(seed: [u8; 32]) -> Key {
    Signer::from_seed(seed).key()
}

fn save_often(laptop: &mut Laptop, keystrokes: usize) -> Result<()> {
    let root = laptop.dossier().now().documents()[0].root;
    (0..300).try_for_each(|_| laptop.sign(0, |author| type_keys(author, root, keystrokes)))
}

fn type_keys(author: &mut Author, mut after: u32, count: usize) -> Result<(), Refusal> {
    for _ in 0..count {
        let op = author.edit(&Edit::Insert { anchor: Anchor::after(after), text: "k".into() })?;
        after = author.graph().chars_of(op).start;
    }
    Ok(())
}

/// Writes a charter with one trustee, and then a second, for which that trustee votes under the first.
fn vote_under_own_charter(author: &mut Author, trustee: Key) -> Result<(), Refusal> {
    let charter = |follows| Deed::Charter {
        follows,
        trustees: vec![trustee],
        quorum: 1,
        upholds: vec![],
        drops: vec![],
    };
    let first = author.deed(&charter(Op(0)))?;
    let second = author.deed(&charter(first))?;
    author.deed(&Deed::Endorse(second)).map(drop)
}

fn exchange(laptop: &mut Laptop, frame: &[u8], now: Millis) -> Exchange {
    let (replica, out) = (&mut laptop.replica, key(OUT));
    let checked = Incoming::check(replica.dossier().id(), frame);
    let is_open = checked.is_ok_and(|frame| replica.handle_frame(out, frame, now).is_ok());
    replica.handle_timeout(now);
    let answers = std::iter::from_fn(|| {
        replica.poll_lane(out, now).or_else(|| replica.poll_message(out, now))
    });
    let answers = is_open.then(|| answers.collect());
    let held = replica.notices().iter().filter(|it| it.permission.author == out).cloned().collect();
    Exchange { frame: frame.into(), answers, timeout: replica.poll_timeout(now), held }
}

/// The removed admin. He keeps to the phases nearly always, so that the stream lasts.
struct Prober<'a> {
    worlds: &'a Worlds,
    dice: ChaCha8Rng,
    epoch: u32,
    due: VecDeque<Message>,
}

impl<'a> Prober<'a> {
    fn new(worlds: &'a Worlds, seed: u64) -> Self {
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        let hello = Hello {
            dormant: dice.random_ratio(1, 4),
            credentials: credentials(&worlds.old, key(OUT)),
            ..worlds.laptop(dice.random_range(0..2)).replica.hello()
        };
        let is_dormant = hello.dormant;
        let mut prober = Self { worlds, dice, epoch: 0, due: [Message::Hello(hello)].into() };
        if !is_dormant {
            let tips = prober.tips();
            prober.due.push_back(tips);
        }
        prober
    }

    fn hear(&mut self, message: &Message) {
        match message {
            Message::Tips(tips) if tips.epoch > self.epoch => {
                self.epoch = tips.epoch;
                self.due.clear();
                let tips = self.tips();
                self.due.push_back(tips);
            }
            Message::Probe(query) => {
                let bits = vec![*[0, 0, 0xff, 0xf0].choose(&mut self.dice).unwrap_or(&0); 16];
                self.due.push_back(Message::Holds(query.number, bits));
            }
            _ => {}
        }
    }

    fn next_frame(&mut self) -> Result<Vec<u8>> {
        let epoch = self.epoch;
        let message = match (self.due.pop_front(), self.dice.random_range(0..40)) {
            (Some(due), _) => due,
            (None, 0..3) => {
                self.epoch += 1;
                self.tips()
            }
            (None, 3..9) => Message::Probe(Query { number: 7, names: self.names() }),
            (None, 9..13) => Message::Got(self.names()),
            (None, 13..16) => Message::Pull(self.names()),
            (None, 16..31) => Message::Pack { epoch, spare: None, bytes: self.pack()? },
            (None, 31..36) => Message::Notices(self.notices()?),
            (None, 36) => Message::Flushed(End { epoch, status: None }),
            (None, 37) => Message::Declined { epoch, spare: None, why: Decline::Disk },
            (None, 38) => Message::Digest(self.worlds.secret.now().essentials_digest()),
            (None, _) => Message::Presence(b"there".into()),
        };
        Ok(message.encode())
    }

    fn tips(&mut self) -> Message {
        let names = self.dice.random_ratio(3, 4).then(|| Query { number: 1, names: self.names() });
        let (careful, pull) = self.dice.random();
        Message::Tips(Tips { epoch: self.epoch, careful, pull, names, ..Tips::default() })
    }

    /// Operations from before the removal and after it.
    fn names(&mut self) -> Vec<Name> {
        let Worlds { old, secret, removal, .. } = self.worlds;
        let ranges = [0..old.graph().end().0, 0..removal.0, removal.0..secret.graph().end().0];
        let ranges = ranges.into_iter().filter(|_| self.dice.random()).collect::<Vec<_>>();
        let ops = ranges.iter().chain(&ranges).map(|it| Op(self.dice.random_range(it.clone())));
        ops.map(|op| secret.graph().name(op)).collect()
    }

    /// A copy to which he has added operations of his own, on old heads or on secret ones, and what
    /// it held before.
    fn own_work(&mut self) -> Result<(Dossier, Cut)> {
        let source =
            if self.dice.random_ratio(1, 3) { &self.worlds.old } else { &self.worlds.secret };
        let (mut dossier, out) = (source.clone(), Signer::from_seed(OUT));
        let (had, chars) = (dossier.graph().whole(), dossier.graph().char_count());
        // He links the permissions of the one copy, and anchors in the text of the other.
        let believed = if self.dice.random() { &self.worlds.old } else { source };
        let mut author = dossier.author_on(believed.now().next_links(out.key()), &out, 0);
        let (removal, follows) = (self.worlds.removal, Op(0));
        let has_removal = author.graph().end() > removal;
        match self.dice.random_range(0..8) {
            3 if has_removal => drop(author.deed(&Deed::Endorse(removal))?),
            4 if has_removal => {
                let (trustees, upholds) = (vec![out.key()], vec![removal]);
                author.deed(&Deed::Charter {
                    follows,
                    trustees,
                    quorum: 1,
                    upholds,
                    drops: vec![],
                })?;
            }
            5 => vote_under_own_charter(&mut author, out.key())?,
            0 => drop(author.deed(&Deed::Revoke(out.key(), Vec::new()))?),
            1 => drop(author.deed(&Deed::Grant(out.key(), Role::Admin))?),
            2 => drop(author.deed(&Deed::Revoke(key(ANN), Vec::new()))?),
            _ => type_keys(&mut author, chars - self.dice.random_range(1..=chars.min(20)), 2)?,
        }
        author.seal()?.commit();
        Ok((dossier, had))
    }

    /// His own work, alone or behind secret operations. Those come as guesses, without their
    /// signatures, or now and then with them.
    fn pack(&mut self) -> Result<Vec<u8>> {
        let (dossier, had) = self.own_work()?;
        let graph = dossier.graph();
        let starts = [
            graph.end(),
            Op(self.worlds.removal.0 + 1),
            Op(self.worlds.secret.graph().end().0 - 2),
        ];
        let mut have = graph.before(*starts.choose(&mut self.dice).context("no start")?);
        have.intersect(&had);
        let want =
            if have.covers(&had) || self.dice.random() { graph.whole() } else { had.clone() };
        let signed = self.dice.random_ratio(7, 8).then_some(&had);
        let options = PackOptions { signed, ..PackOptions::default() };
        graph.next_pack_with(&mut have, &want, options)?.context("there is nothing to pack")
    }

    /// His last permission operation, which may link secret ones, alone or with all before it.
    fn notices(&mut self) -> Result<Vec<Notice>> {
        let (dossier, _) = self.own_work()?;
        let graph = dossier.graph();
        let count = if self.dice.random_ratio(1, 8) { usize::MAX } else { 1 };
        let entries = Vec::from_iter(graph.ledger().entries().rev().take(count));
        Ok(entries.into_iter().rev().filter_map(|entry| Notice::of(graph, entry)).collect())
    }
}
