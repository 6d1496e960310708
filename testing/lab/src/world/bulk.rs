//! Millions of keystrokes by hundreds of authors, each on their own view.
//!
//! Keeping a text for each author would cost too much, so they share a [`Sheet`] of what they all
//! hold, and each has a [`Page`] of changes to it. Links are always exact. Positions are too, while
//! the authors hold everything in the world; otherwise the sheet lags, and an author may not pick a
//! position inside text that a colleague wrote a moment ago.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tideline_core::{Anchor, Char, Key, Op, graph::Cut, limits};

use super::{
    Positions, Prose, Spot, World,
    notes::{self, Runs},
    page::{Letter, Page},
    scribe::{Scribe, Stroke},
    sheet::Sheet,
    zipf,
};

/// The most keystrokes in one [`Stroke`].
const STROKE_CHARS: usize = 2048;
/// A listed sheet is renewed when the world has grown by one part in this many.
const RENEWAL: u32 = 16;

/// The fields of a script's `bulk` step. The default is ordinary typing.
#[derive(Clone, Copy, Debug)]
pub struct Bulk {
    /// How many edits, in all.
    pub ops: usize,
    /// What every draw follows from.
    pub seed: u64,
    /// The Zipf exponent over the authors, in listed order.
    pub author_skew: f64,
    /// Where they edit.
    pub spot: Spot,
    /// How many adjacent edits an author makes at a time.
    pub run: usize,
    /// The chance that a run deletes.
    pub deletes: f64,
    /// The chance that an edit is a paste.
    pub paste_share: f64,
    /// The length of a paste.
    pub paste_chars: usize,
    /// After how many edits the authors pool what they hold. Zero means never.
    pub merge_every: usize,
    /// Real text for them to copy out, in place of generated sentences.
    pub source: Option<&'static str>,
}

impl Default for Bulk {
    fn default() -> Self {
        Self {
            ops: 0,
            seed: 0,
            author_skew: 1.1,
            spot: Spot::Zipf,
            run: 20,
            deletes: 0.15,
            paste_share: 0.0,
            paste_chars: 0,
            merge_every: 1000,
            source: None,
        }
    }
}

impl World {
    /// Has `authors` make many edits. Each must hold the document, and be listed once.
    pub fn bulk(&mut self, authors: &[Key], bulk: &Bulk) -> Result<()> {
        self.check_bulk(authors, bulk)?;
        let author = zipf(authors.len(), bulk.author_skew)?;
        let mut session = Session::new(self, authors, bulk)?;
        for done in (0..bulk.ops).step_by(bulk.run) {
            let count = bulk.run.min(bulk.ops - done);
            let index = session.random.sample(&author);
            session.run(index, count)?;
            let poolings_after = |edits: usize| edits.checked_div(bulk.merge_every);
            if poolings_after(done + count) > poolings_after(done) {
                session.pool(index)?;
            }
        }
        session.finish()
    }

    fn check_bulk(&self, authors: &[Key], bulk: &Bulk) -> Result<()> {
        ensure!(bulk.run > 0, "`run` must be at least 1");
        let are_chances = [bulk.deletes, bulk.paste_share].map(|it| (0.0..=1.0).contains(&it));
        ensure!(are_chances == [true; 2], "`deletes` and `paste_share` must be from 0 to 1");
        ensure!(
            bulk.paste_share == 0.0 || bulk.paste_chars > 0,
            "`paste_chars` must be at least 1"
        );
        let (document, _) = self.graph().origin(self.root);
        for (index, &author) in authors.iter().enumerate() {
            self.keyring.person(author)?;
            ensure!(!authors[..index].contains(&author), "{author:?} is listed twice");
            ensure!(self.view(author).contains(self.graph(), document), "{author:?} holds nothing");
        }
        Ok(())
    }
}

struct Session<'a> {
    world: &'a mut World,
    authors: &'a [Key],
    bulk: &'a Bulk,
    random: ChaCha8Rng,
    positions: Positions,
    prose: Prose,
    scribe: Scribe,

    sheet: Sheet,
    /// The size of the world when the sheet was made.
    sheet_at: Op,
    /// The page of whoever has not written since the last pooling.
    pooled_page: Page,
    pages: BTreeMap<usize, Page>,
    /// What they all held at the last pooling.
    version: Cut,
    runs: BTreeMap<usize, Runs>,
    /// The edits since the last pooling, which are not in the world yet.
    strokes: Vec<(usize, Stroke)>,
    /// The handles that their characters have taken.
    new_chars: std::ops::Range<Char>,
    /// The size of the world at the last pooling.
    pooled_at: Option<Op>,
}

/// Pooling.
impl<'a> Session<'a> {
    fn new(world: &'a mut World, authors: &'a [Key], bulk: &'a Bulk) -> Result<Self> {
        let mut common = world.union(authors);
        authors.iter().for_each(|&author| common.intersect(world.view(author)));
        let (sheet, pooled_page) = Sheet::of(world, &common);
        let mut random = ChaCha8Rng::seed_from_u64(bulk.seed);
        let next_char = world.graph().char_count();
        Ok(Self {
            positions: Positions::new(bulk.spot, &mut random)?,
            prose: Prose::new(random.random()).copying(bulk.source),
            scribe: Scribe::new(world, authors),
            sheet_at: world.graph().end(),
            pages: BTreeMap::new(),
            version: common,
            runs: BTreeMap::new(),
            strokes: Vec::new(),
            new_chars: next_char..next_char,
            pooled_at: None,
            world,
            authors,
            bulk,
            random,
            sheet,
            pooled_page,
        })
    }

    fn pool(&mut self, last_author: usize) -> Result<()> {
        self.write()?;
        let end = self.world.graph().end();
        let is_first = self.pooled_at.replace(end).is_none();
        let is_stale = end.0 - self.sheet_at.0 > end.0 / RENEWAL;
        if is_first || (is_stale && matches!(self.sheet, Sheet::Listed(_))) {
            self.update_views();
            (self.sheet, self.pooled_page) =
                Sheet::of(self.world, self.world.view(self.authors[0]));
            self.sheet_at = end;
        } else if matches!(self.sheet, Sheet::Present) {
            self.pooled_page = Sheet::present_page(self.world, Some(Op(end.0 - 1)));
        } else if let Some(page) = self.pages.remove(&last_author) {
            self.pooled_page = page;
        }
        self.pages.clear();
        self.scribe.tips().for_each(|(_, tip)| self.version.insert(self.world.graph(), tip));
        if is_first {
            self.version.merge(self.world.view(self.authors[0]));
            self.scribe = Scribe::new(self.world, self.authors);
        }
        Ok(())
    }

    fn finish(mut self) -> Result<()> {
        self.write()?;
        self.update_views();
        let World { dossier, keyring, .. } = self.world;
        dossier.draft().seal(|graph, op| keyring.prove(graph, op))?.commit();
        Ok(())
    }

    fn write(&mut self) -> Result<()> {
        let runs = std::mem::take(&mut self.runs).into_values().collect();
        let mut notes = notes::plan(&self.world.dossier, &self.version, runs);
        let strokes = self.strokes.drain(..).enumerate().flat_map(|(index, (author, stroke))| {
            let notes = notes.remove(&index).into_iter().flatten().map(Stroke::Note);
            notes.chain([stroke]).map(move |stroke| (author, stroke))
        });
        self.scribe.write(self.world, strokes)?;
        let are_as_planned = self.world.graph().char_count() == self.new_chars.end;
        ensure!(are_as_planned, "some of these edits have been made before: use another seed");
        self.new_chars.start = self.new_chars.end;
        Ok(())
    }

    /// Does for all the poolings so far what would be too slow to do for each.
    fn update_views(&mut self) {
        for (author, tip) in self.scribe.tips() {
            let own = self.world.graph().cut_of([tip]);
            self.world.deliver(&own, &[author]);
        }
        if let Some(pooled_at) = self.pooled_at {
            let mut pooled = self.world.union(self.authors);
            pooled.intersect(&self.world.graph().before(pooled_at));
            self.world.deliver(&pooled, self.authors);
        }
    }
}

/// Editing.
impl Session<'_> {
    fn run(&mut self, author: usize, count: usize) -> Result<()> {
        let mut page = self.pages.remove(&author).unwrap_or_else(|| self.pooled_page.clone());
        page.cursor = self.positions.draw(page.length(), page.cursor, &mut self.random);
        let pastes = (0..count).filter(|_| self.random.random_bool(self.bulk.paste_share)).count();
        let (mut keystrokes, first) = (count - pastes, self.strokes.len());
        if self.random.random_bool(self.bulk.deletes) {
            // If the text runs out, the rest of the run types.
            keystrokes -= self.erase(author, &mut page, keystrokes);
        }
        self.insert(author, &mut page, keystrokes, STROKE_CHARS, Stroke::Type)?;
        for _ in 0..pastes {
            let length = self.bulk.paste_chars;
            self.insert(author, &mut page, length, limits::INSERT_BYTES, Stroke::Paste)?;
        }
        self.pages.insert(author, page);
        self.remember_run(author, first);
        Ok(())
    }

    /// Remembers what the strokes from `first` on touch, so that their notes can be planned.
    fn remember_run(&mut self, author: usize, first: usize) {
        let touched = self.strokes[first..].iter().filter_map(|(_, stroke)| match stroke {
            Stroke::Type(anchor, _) | Stroke::Paste(anchor, _) => Some(anchor.char),
            Stroke::Erase(char) => Some(*char),
            Stroke::Note(_) => None,
        });
        let placed = touched.filter(|char| !self.new_chars.contains(char));
        let runs = self.runs.entry(author).or_default();
        runs.prev = self.scribe.last_edit(author);
        runs.touched.push((first, placed.collect()));
    }

    /// Erases backward from the cursor and then forward, around any token. Returns how much went.
    fn erase(&mut self, author: usize, page: &mut Page, count: usize) -> usize {
        let (mut erased, mut behind, mut ahead) = (0, page.cursor, page.cursor);
        while erased < count {
            let position = behind.checked_sub(1).unwrap_or(ahead);
            let Some(char) = self.char_at(page, position) else { break };
            let is_token = self.world.protected.contains(&char);
            if !is_token {
                self.strokes.push((author, Stroke::Erase(char)));
                page.remove(position);
                erased += 1;
            }
            match behind.checked_sub(1) {
                Some(earlier) => (behind, ahead) = (earlier, ahead - u32::from(!is_token)),
                None => ahead += u32::from(is_token),
            }
        }
        erased
    }

    /// Inserts `length` characters of prose at the cursor, in strokes of at most `limit`.
    fn insert(
        &mut self,
        author: usize,
        page: &mut Page,
        length: usize,
        limit: usize,
        stroke: fn(Anchor, String) -> Stroke,
    ) -> Result<()> {
        for done in (0..length).step_by(limit) {
            let (position, anchor) = self.gap(page).context("the cursor is beyond the text")?;
            let text = self.prose.take(limit.min(length - done));
            let first = self.new_chars.end;
            self.new_chars.end += text.len() as Char;
            page.insert(position, first..self.new_chars.end);
            self.strokes.push((author, stroke(anchor, text)));
        }
        Ok(())
    }

    /// The first position from the cursor on that is not inside a token, and its anchor.
    fn gap(&self, page: &Page) -> Option<(u32, Anchor)> {
        let is_token = |char: Char| self.world.protected.contains(&char);
        let mut position = page.cursor;
        let mut left = match position.checked_sub(1) {
            Some(before) => self.char_at(page, before)?,
            None => self.world.root,
        };
        let mut right = self.char_at(page, position);
        while let Some(inside) = right.filter(|&right| is_token(left) && is_token(right)) {
            position += 1;
            left = inside;
            right = self.char_at(page, position);
        }
        let anchor = match right {
            // The world has not placed new text yet, but the newer of two neighbours is never the
            // ancestor of the other, and that is all that an anchor needs.
            Some(right) if right > left && self.new_chars.contains(&right) => Anchor::before(right),
            _ if self.new_chars.contains(&left) => Anchor::after(left),
            _ => self.world.dossier.anchor_between(left, right),
        };
        Some((position, anchor))
    }

    fn char_at(&self, page: &Page, position: u32) -> Option<Char> {
        match page.letter(position)? {
            Letter::Old(position) => self.sheet.char_at(self.world, position),
            Letter::New(char) => Some(char),
        }
    }
}
