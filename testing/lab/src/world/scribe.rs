//! Writing many people's keystrokes into the graph, with honest links and few signatures.

use std::{collections::BTreeMap, rc::Rc};

use anyhow::{Result, ensure};
use tideline_core::{
    Anchor, Char, Draft, Edit, Key, LinkSet, Links, Op, Refusal, Role, graph::Cut,
};

use super::World;

/// Edits by one author in a row.
pub(super) enum Stroke {
    /// One operation a character.
    Type(Anchor, String),
    Paste(Anchor, String),
    Erase(Char),
}

/// What one author's next edit links.
struct Hand {
    author: Key,
    prev: Option<Op>,
    claims: Vec<Op>,
    /// The heads of their own view, until they have linked those.
    heads: Option<Rc<[Op]>>,
    /// The number of poolings before their last edit.
    poolings_seen: usize,
    /// Whether their edits count, as far as they know.
    is_editor: bool,
}

pub(super) struct Scribe {
    hands: Vec<Hand>,
    poolings: usize,
    pooled_heads: Rc<[Op]>,
    /// The editors who have written since the last pooling.
    writers: Vec<usize>,
}

impl Scribe {
    pub fn new(world: &World, authors: &[Key]) -> Self {
        let mut scribe = Self {
            hands: Vec::new(),
            poolings: 0,
            pooled_heads: Rc::default(),
            writers: Vec::new(),
        };
        scribe.read_views(world, authors);
        scribe
    }

    /// Works out everyone's links from their views.
    pub fn read_views(&mut self, world: &World, authors: &[Key]) {
        let same = |one: &Cut, other: &Cut| one.covers(other) && other.covers(one);
        self.hands.clear();
        self.writers.clear();
        for alike in authors.chunk_by(|&one, &other| same(world.view(one), world.view(other))) {
            let seen = world.seen(world.view(alike[0]));
            self.pooled_heads = seen.footing(alike[0]).heads.into();
            for &author in alike {
                let footing = seen.footing(author);
                self.hands.push(Hand {
                    author,
                    prev: footing.last_edit,
                    claims: footing.claims,
                    heads: Some(Rc::clone(&self.pooled_heads)),
                    poolings_seen: self.poolings,
                    is_editor: seen.roster().role(author) >= Some(Role::Editor),
                });
            }
        }
    }

    /// Pools views that were equal before the last writing. Each writer then linked the old heads,
    /// so the writers' tips are the new ones.
    pub fn pool(&mut self) {
        self.writers.sort_unstable();
        self.writers.dedup();
        if !self.writers.is_empty() {
            let tips = self.writers.drain(..).filter_map(|writer| self.hands[writer].prev);
            self.pooled_heads = tips.collect();
            self.poolings += 1;
        }
    }

    /// Each author with their last edit.
    pub fn tips(&self) -> impl Iterator<Item = (Key, Op)> {
        self.hands.iter().filter_map(|hand| Some((hand.author, hand.prev?)))
    }

    /// Adds strokes, each with the index of its author. The world must be sealed afterwards.
    pub fn write(
        &mut self,
        world: &mut World,
        strokes: impl IntoIterator<Item = (usize, Stroke)>,
    ) -> Result<()> {
        let mut draft = world.dossier.draft();
        let mut sets = BTreeMap::new();
        for (index, stroke) in strokes {
            let after = match self.news_for(index) {
                None => LinkSet::EMPTY,
                Some(heads) => match sets.get(&heads) {
                    Some(&set) => set,
                    None => {
                        *sets.entry(Rc::clone(&heads)).or_insert(draft.link_set(heads.to_vec())?)
                    }
                },
            };
            let (hand, start) = (&mut self.hands[index], draft.graph().end());
            let claims = std::mem::take(&mut hand.claims);
            let links = Links { author: hand.author, prev: hand.prev, after, claims: &claims };
            let last = write_stroke(&mut draft, links, stroke)?;
            ensure!(last >= start, "these edits have been made before: use another seed");
            hand.prev = Some(last);
            self.writers.extend(hand.is_editor.then_some(index));
        }
        draft.defer_proofs().commit();
        Ok(())
    }

    /// The heads that an author has seen since their last edit, if they are more than that edit.
    fn news_for(&mut self, index: usize) -> Option<Rc<[Op]>> {
        let hand = &mut self.hands[index];
        let has_pooled = std::mem::replace(&mut hand.poolings_seen, self.poolings) < self.poolings;
        let heads = has_pooled.then(|| Rc::clone(&self.pooled_heads)).or(hand.heads.take());
        heads.filter(|heads| heads.iter().any(|&head| Some(head) != hand.prev))
    }
}

fn write_stroke(draft: &mut Draft, links: Links, stroke: Stroke) -> Result<Op, Refusal> {
    match stroke {
        Stroke::Type(anchor, text) => draft.type_text(links, anchor, &text),
        Stroke::Paste(anchor, text) => draft.edit(links, &Edit::Insert { anchor, text }),
        Stroke::Erase(char) => {
            let range = char..char + 1;
            draft.edit(links, &Edit::Delete { ranges: vec![range] })
        }
    }
}
