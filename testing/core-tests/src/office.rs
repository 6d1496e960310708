//! A few people who use the engine as the program does, each on a laptop of their own.
//!
//! They type, paste, erase, rename and comment; appoint, remove, confirm and contest; sync in
//! pairs; and restore backups, which forks them. Each step checks its own result as it goes.

use anyhow::{Context, Result, ensure};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tideline_core::{
    Answer, Answering, Attribute, Author, Block, Dossier, Edit, Format, Founding, Growth, Op, Pack,
    Refusal, Role, Setting, Signer, Span, Spans, Suggested, graph::Cut,
};

use crate::{
    delivery::{copy, packs},
    oracle::Screen,
    signer_named,
};

/// The people. The first three found the dossier, and are its trustees.
pub const PEOPLE: [&str; 5] = ["ann", "bob", "cy", "dee", "eve"];

/// One, two, three and four bytes of UTF-8, and a combining mark.
const LETTERS: [char; 10] = ['a', 'b', 'c', 'd', 'e', ' ', 'é', '潮', '🌊', '\u{301}'];

/// Some random text of this many characters.
pub fn prose(dice: &mut impl Rng, length: u32) -> String {
    (0..length).map(|_| LETTERS[dice.random_range(0..LETTERS.len())]).collect()
}

/// The attributes and values are few, so that they overlap.
fn any_style(dice: &mut impl Rng) -> (Attribute, String) {
    let attributes = [Attribute::PARAGRAPH, Attribute::BOLD, Attribute::LINK];
    (attributes[dice.random_range(0..3)], ["", "a", "b"][dice.random_range(0..3)].into())
}

/// One person's replica, with what their editor shows and what their disk holds.
#[derive(Clone)]
pub struct Laptop {
    /// The replica.
    pub dossier: Dossier,
    /// Every block that it has been told to store.
    pub disk: Vec<Block>,
    signer: Signer,
    screen: Screen,
}

/// The laptops of all the [`PEOPLE`].
pub struct Office {
    /// In the order of the people.
    pub laptops: Vec<Laptop>,
    backups: Vec<Laptop>,
    dice: ChaCha8Rng,
    clock: Clock,
}

/// What time a laptop claims that it is, given how many operations it holds.
pub type Clock = fn(u32) -> u32;

impl Office {
    /// Founds a dossier, and lets its people take so many random steps.
    pub fn run(seed: u64, steps: usize, clock: Clock) -> Result<Self> {
        let dice = ChaCha8Rng::seed_from_u64(seed);
        let signers = PEOPLE.map(signer_named);
        let founders = Vec::from_iter(signers[..3].iter().map(Signer::key));
        let founding = Founding {
            salt: dice.get_seed(),
            admins: founders.clone(),
            trustees: founders,
            quorum: 2,
        };
        let mut first = Dossier::create(founding, &signers[0], clock(0))?;
        let mut author = first.author(&signers[0], clock(1));
        author.new_document("notes")?;
        for editor in &signers[3..] {
            author.deed(&tideline_core::Deed::Grant(editor.key(), Role::Editor))?;
        }
        author.seal()?.commit();

        let mut laptops = Vec::from_iter(signers.map(|signer| Laptop::new(&first, signer)));
        laptops.iter_mut().try_for_each(|laptop| laptop.fetch(&first))?;
        let mut office = Self { backups: laptops.clone(), laptops, dice, clock };
        for step in 0..steps {
            office.step().with_context(|| format!("seed {seed}, step {step}"))?;
        }
        Ok(office)
    }

    /// Takes so many more random steps, with somebody formatting before each.
    pub fn format_and_run(&mut self, steps: usize) -> Result<()> {
        for step in 0..steps {
            let laptop = &mut self.laptops[self.dice.random_range(0..PEOPLE.len())];
            match self.dice.random_ratio(1, 4) {
                true => laptop.format_wildly(&mut self.dice),
                false => laptop.format(&mut self.dice),
            }
            .and_then(|()| self.step())
            .with_context(|| format!("formatting step {step}"))?;
        }
        Ok(())
    }

    /// Takes so many more random steps, with some people suggesting or answering before each.
    pub fn review_and_run(&mut self, steps: usize) -> Result<()> {
        for step in 0..steps {
            for _ in 0..2 {
                let laptop = &mut self.laptops[self.dice.random_range(0..PEOPLE.len())];
                laptop.review(&mut self.dice).with_context(|| format!("reviewing at {step}"))?;
            }
            self.step().with_context(|| format!("reviewing step {step}"))?;
            // Several can answer a suggestion apart only if it has reached them.
            if step % 8 == 2 {
                self.settle()?;
            }
        }
        Ok(())
    }

    /// Has the last person make a document, so that the others certainly lack something.
    pub(crate) fn make_news(&mut self) -> Result<()> {
        self.laptops[PEOPLE.len() - 1].sign(0, |author| author.new_document("news"))
    }

    /// Passes everything round, backups included, until all hold the same.
    pub fn settle(&mut self) -> Result<()> {
        let first = &self.laptops[0].dossier;
        let mut hub = Laptop::new(first, signer_named("hub"));
        self.laptops
            .iter()
            .chain(&self.backups)
            .try_for_each(|laptop| hub.fetch(&laptop.dossier))?;
        self.laptops.iter_mut().try_for_each(|laptop| laptop.fetch(&hub.dossier))
    }

    fn step(&mut self) -> Result<()> {
        let Self { laptops, backups, dice, clock } = self;
        let own = dice.random_range(0..PEOPLE.len());
        let other = dice.random_range(0..PEOPLE.len());
        let now_s = clock(laptops[own].dossier.graph().end().0);
        match dice.random_range(0..100) {
            0..35 => laptops[own].write(dice, now_s),
            35..42 => laptops[own].annotate(dice, now_s),
            42..57 => laptops[own].administer(dice, &signer_named(PEOPLE[other]), now_s),
            57..60 => laptops[own].compact(dice),
            60..64 => {
                std::mem::swap(&mut laptops[own], &mut backups[own]);
                Ok(())
            }
            _ => match laptops.get_disjoint_mut([own, other]) {
                Ok([laptop, partner]) => laptop.fetch(&partner.dossier),
                Err(_) => backups[own].fetch(&laptops[own].dossier),
            },
        }
    }
}

impl Laptop {
    fn new(of: &Dossier, signer: Signer) -> Self {
        Self { dossier: Dossier::new(of.id()), disk: Vec::new(), signer, screen: Screen::default() }
    }

    /// Takes all that another replica holds and this one lacks.
    fn fetch(&mut self, source: &Dossier) -> Result<()> {
        let (ours, theirs) = (self.dossier.graph(), source.graph());
        let shared = (0..ours.end().0).filter_map(|op| theirs.locate(&ours.name(Op(op))));
        let mut have: Cut = theirs.cut_of(shared);
        for pack in packs(theirs, &mut have, &theirs.whole()) {
            let batch = self.dossier.stage(&Pack::decode(&pack)?.verify()?)?;
            self.disk.extend(batch.blocks().map(|(_, block)| block));
            let update = batch.commit_with_changes();
            self.screen.follow(&update.text, &self.dossier.now())?;
        }
        ensure!(have.covers(&theirs.whole()), "a replica could not prove all that it holds");
        Ok(())
    }

    fn sign<T>(
        &mut self,
        now_s: u32,
        act: impl FnOnce(&mut Author) -> Result<T, Refusal>,
    ) -> Result<()> {
        let mut author = self.dossier.author(&self.signer, now_s);
        act(&mut author)?;
        let batch = author.seal()?;
        self.disk.extend(batch.blocks().map(|(_, block)| block));
        let update = batch.commit_with_changes();
        self.screen.follow(&update.text, &self.dossier.now())
    }

    /// A burst of typing, of backspacing, of deleting forward, or one large replacement.
    fn write(&mut self, dice: &mut impl Rng, now_s: u32) -> Result<()> {
        let Some(document) = self.dossier.now().documents().choose(dice).cloned() else {
            return self.sign(now_s, |author| author.new_document("notes"));
        };
        let root = document.root;
        let length = self.dossier.length(root);
        let somewhere = dice.random_range(0..=length);
        let at = [0, length, somewhere, somewhere][dice.random_range(0..4)];
        let strokes = dice.random_range(1..=6);
        match dice.random_range(0..8) {
            0..3 => (at..at + strokes)
                .try_for_each(|at| self.splice(root, at, 0, &prose(dice, 1), now_s)),
            3 => (0..strokes).try_for_each(|_| self.splice(root, at, 0, &prose(dice, 1), now_s)),
            4 => (at.saturating_sub(strokes)..at)
                .rev()
                .try_for_each(|at| self.splice(root, at, 1, "", now_s)),
            5 => {
                (0..strokes.min(length - at)).try_for_each(|_| self.splice(root, at, 1, "", now_s))
            }
            _ => {
                let delete = dice.random_range(0..=length - at);
                let insert = dice.random_range(0..400);
                self.splice(root, at, delete, &prose(dice, insert), now_s)
            }
        }
    }

    /// Edits by position. For an editor, the text must change as a plain string would.
    fn splice(&mut self, root: u32, at: u32, delete: u32, insert: &str, now_s: u32) -> Result<()> {
        let mut expected = Vec::from_iter(self.dossier.now().text(root).chars());
        if at as usize > expected.len() {
            return Ok(());
        }
        // The removed type on regardless, and must change nothing.
        if self.dossier.roster().role(self.signer.key()) >= Some(Role::Editor) {
            expected.splice(at as usize..(at + delete) as usize, insert.chars());
        }
        let splice = self.dossier.splice(root, at, delete)?;
        self.sign(now_s, |author| author.replace(&splice, insert))?;
        let found = self.dossier.now().text(root);
        let expected = String::from_iter(expected);
        ensure!(found == expected, "editing at {at} gave {found:?}, and not {expected:?}");
        Ok(())
    }

    /// Formats by slot. For an editor, those slots must get that value, and no others change.
    fn format(&mut self, dice: &mut impl Rng) -> Result<()> {
        let documents = self.dossier.now().documents();
        let Some(root) = documents.choose(dice).map(|it| it.root) else { return Ok(()) };
        let (attribute, value) = any_style(dice);
        let values = |dossier: &Dossier| {
            let mut values = vec![String::new(); dossier.length(root) as usize + 1];
            for (_, slots, value) in dossier.now().spans(root).iter().filter(|it| it.0 == attribute)
            {
                slots.for_each(|slot| values[slot as usize] = value.into());
            }
            values
        };
        let mut expected = values(&self.dossier);
        let start = dice.random_range(0..expected.len());
        let end = dice.random_range(start + 1..=expected.len());
        if self.dossier.roster().role(self.signer.key()) >= Some(Role::Editor) {
            expected[start..end].fill(value.clone());
        }
        let span = Span { attribute, slots: start as u32..end as u32, value: 0 };
        let spans = Spans { values: vec![value], spans: vec![span] };
        self.sign(0, |author| author.format(root, &[], &spans))?;
        let found = values(&self.dossier);
        ensure!(found == expected, "{spans:?} gave {found:?}, and not {expected:?}");
        Ok(())
    }

    /// Formats between any characters at all: hidden, out of order, or in different documents.
    fn format_wildly(&mut self, dice: &mut impl Rng) -> Result<()> {
        let graph = self.dossier.graph();
        let [first, last, next] = [(); 3].map(|()| dice.random_range(0..graph.char_count()));
        let is_format = |&op: &Op| matches!(graph.piece(op).edit(), Some(Edit::Format(_)));
        let replaces = Vec::from_iter((0..graph.end().0).map(Op).filter(is_format));
        let replaces = replaces.choose(dice).copied();
        let growth =
            [Growth::None, Growth::Unbounded, Growth::Until(next)][dice.random_range(0..3)];
        let (attribute, value) = any_style(dice);
        let format = Edit::Format(Format { first, last, growth, attribute, value, replaces });
        self.sign(0, |author| author.edit(&format))
    }

    /// Suggests, rewords, answers or settles a dispute; or signs any such thing about anything at all.
    fn review(&mut self, dice: &mut impl Rng) -> Result<()> {
        let (dossier, me) = (&self.dossier, self.signer.key());
        let (view, graph, mut waiting) = (dossier.now(), dossier.graph(), dossier.suggestions());
        let Some(root) = view.documents().choose(dice).map(|it| it.root) else { return Ok(()) };
        let ops = |is_wanted: &dyn Fn(Op) -> bool| {
            Vec::from_iter((0..graph.end().0).map(Op).filter(|&it| is_wanted(it)))
        };
        let plans = match (dice.random_range(0..12), dossier.opposite_answers().first()) {
            (0..2, Some(dispute)) => Vec::from_iter(dossier.plan_overturning(dispute)),
            (2, Some(dispute)) => vec![dossier.plan_upholding(dispute)],
            (3, _) => Vec::from_iter(waiting.choose(dice).map(|it| Answering::rejection(it.op))),
            (4..8, _) if !waiting.is_empty() => {
                waiting.retain(|_| dice.random_bool(0.7));
                dossier.plan_acceptances(&waiting)?
            }
            (8, _) => {
                let own = ops(&|it| graph.author(it) == me && graph.entry_of(it).is_none());
                let answers = ops(&|it| graph.answer(it).is_some());
                let wild =
                    ops(&|it| graph.suggested(it).is_some()).choose(dice).map(|&suggestion| {
                        let edits = own.choose_multiple(dice, 3).copied().collect();
                        let settles = answers.choose_multiple(dice, 1).copied().collect();
                        Edit::Answer(
                            Answer { suggestion, accepts: dice.random(), edits, settles }.into(),
                        )
                    });
                let edit = answers.choose(dice).filter(|_| dice.random()).map(|&it| Edit::Rely(it));
                return edit.or(wild).map_or(Ok(()), |it| self.sign(0, |author| author.edit(&it)));
            }
            _ => {
                let (at, lengths) = (dice.random_range(0..=dossier.length(root)), [0, 0, 1, 2, 7]);
                let end = dossier.length(root).min(at + lengths[dice.random_range(0..5)]);
                let length = lengths[dice.random_range(1..5)];
                let text = prose(dice, length).replace('e', "\n");
                let own = waiting.iter().find(|it| graph.author(it.op) == me);
                let replaces = own.filter(|_| dice.random_ratio(1, 4)).map(|it| it.op);
                let planned = dossier.plan_suggestion(root, at..end, text)?;
                return self.sign(1, |author| author.suggest(Suggested { replaces, ..planned }));
            }
        };
        self.sign(0, |author| author.answer(&plans))
    }

    /// Changes content that is not text. The names are few, so that they collide.
    fn annotate(&mut self, dice: &mut impl Rng, now_s: u32) -> Result<()> {
        let view = self.dossier.now();
        let name = ["notes", "notes (2)", "sources"][dice.random_range(0..3)].to_owned();
        let mut choices = vec![Edit::NewDocument { name: name.clone() }];
        choices.push(view.set(Setting::Title(name.clone())));
        let named = signer_named(PEOPLE[dice.random_range(0..PEOPLE.len())]).key();
        choices.push(view.set(Setting::PersonName(named, name.clone())));
        if let Some(document) = view.documents().choose(dice) {
            choices.push(view.set(Setting::DocumentName(document.op, name.clone())));
            choices.push(view.set(Setting::DocumentDeleted(document.op, dice.random_bool(0.5))));
            let passage = view.shown_chars(document.root).last();
            let comment = |chars: std::ops::Range<u32>| Edit::Comment {
                claimed_at_s: Some(1_700_000_000),
                first: chars.start,
                last: chars.end - 1,
                text: name.clone(),
            };
            choices.extend(passage.map(comment));
        }
        if let Some(thread) = view.threads().choose(dice) {
            choices.push(view.set(Setting::Resolved(thread.op, !thread.resolved)));
            choices.extend(thread.remarks.last().map(|last| Edit::Reply {
                claimed_at_s: Some(1_700_000_000),
                to: last.op,
                text: name,
            }));
        }
        let edit = choices.swap_remove(dice.random_range(0..choices.len()));
        self.sign(now_s, |author| author.edit(&edit))
    }

    /// Does one of the acts that the rule describes, unless the engine says that it would be in vain.
    fn administer(&mut self, dice: &mut impl Rng, other: &Signer, now_s: u32) -> Result<()> {
        let (view, by, who) = (self.dossier.now(), self.signer.key(), other.key());
        let theirs = (0..view.graph().end().0).map(Op).filter(|&op| view.graph().author(op) == who);
        let since = Vec::from_iter(theirs).choose(dice).copied().filter(|_| dice.random_bool(0.3));
        let plans = [
            view.plan_grant(by, who, Role::ALL[dice.random_range(0..3)]),
            view.plan_grant(by, who, Role::Admin),
            view.plan_removal(by, who, since),
            view.plan_confirmation(by, who),
            view.plan_contest(by),
        ];
        match Vec::from_iter(plans.into_iter().flatten()).choose(dice) {
            Some(act) => self.sign(now_s, |author| author.act(act)),
            None => Ok(()),
        }
    }

    /// Joins the last few blocks on the disk, which forgets signatures.
    fn compact(&mut self, dice: &mut impl Rng) -> Result<()> {
        let kept = dice.random_range(0..self.disk.len());
        let packs = self.disk[..kept].iter().map(|block| Pack::decode(&block.pack));
        let start = packs.map(|pack| Ok(pack?.operations())).sum::<Result<usize>>()?;
        let joined = self.dossier.compact(Op(start.try_into()?)..self.dossier.graph().end());
        self.disk.truncate(kept);
        self.disk.push(joined.context("blocks between two seams could not be joined")?);
        copy(&self.dossier, &self.dossier.graph().whole()).map(drop)
    }

    /// The replica that a restart would load from the disk.
    pub fn restart(&self) -> Result<Dossier> {
        let mut dossier = Dossier::new(self.dossier.id());
        for block in &self.disk {
            dossier.stage_stored(&block.pack)?.commit();
        }
        Ok(dossier)
    }
}
