//! A case's keystrokes, in terms that any library can replay.
//!
//! The shared history and each side's difference become one sequence each, in which every author has
//! seen all that came before. That favours the rivals: only the two sides are concurrent for them,
//! while Tideline keeps the real graph, in which dozens of authors are at any time.

use std::ops::Range;

use testbed::Case;
use tideline_core::{
    Edit,
    graph::{Cut, Effect, Graph},
};

/// One author's keystrokes in a row, which a rival may commit as one change.
pub struct Turn {
    pub author: u64,
    pub strokes: Vec<Stroke>,
}

/// Adjacent keystrokes of one kind.
pub struct Stroke {
    /// The position in the text as it then is.
    pub at: usize,
    /// The place of each character among all that will ever exist.
    pub places: Vec<u32>,
    /// What is typed. Otherwise the characters are erased.
    pub text: Option<String>,
}

pub struct Script {
    pub shared: Vec<Turn>,
    pub sides: [Vec<Turn>; 2],
    /// What each side shows before they meet.
    pub texts: [String; 2],
    /// What both show afterwards, if nobody's permissions are enforced.
    pub merged: String,
}

impl Script {
    pub fn of(case: &Case) -> Self {
        let graph = case.world.graph();
        let mut page = Page::blank(case);
        let shared = page.turns(graph, &Cut::default(), &case.shared);
        let mut pages = [page.clone(), page];
        let sides = [0, 1].map(|side| pages[side].turns(graph, &case.shared, &case.sides[side]));
        let texts = [pages[0].text(), pages[1].text()];
        pages[0].turns(graph, &case.shared, &case.sides[1]);
        Self { shared, sides, texts, merged: pages[0].text() }
    }

    /// Whether `text` is a right merge. Libraries differ in which of two concurrent insertions at one
    /// spot goes first, so the order is left to the comparison of the two sides.
    pub fn is_merged_in(&self, text: &str) -> bool {
        let letters = |text: &str| {
            let mut letters = text.as_bytes().to_vec();
            letters.sort_unstable();
            letters
        };
        letters(text) == letters(&self.merged)
    }
}

/// Which characters are shown, in their final order.
#[derive(Clone)]
struct Page {
    place_of_char: Vec<u32>,
    shown: Vec<Option<char>>,
    /// How many are shown in each stretch of [`STRETCH`] places.
    counts: Vec<u32>,
}

const STRETCH: usize = 1024;

impl Page {
    fn blank(case: &Case) -> Self {
        let count = case.world.graph().char_count() as usize;
        let mut place_of_char = vec![0; count];
        let order = case.world.dossier().now().all_chars(case.world.root()).flatten();
        order.zip(0..).for_each(|(char, place)| place_of_char[char as usize] = place);
        Self { place_of_char, shown: vec![None; count], counts: vec![0; count.div_ceil(STRETCH)] }
    }

    fn turns(&mut self, graph: &Graph, have: &Cut, want: &Cut) -> Vec<Turn> {
        let mut turns = Vec::<Turn>::new();
        for piece in graph.pieces_between(have, want) {
            let strokes = match piece.effect() {
                Effect::Typed { chars, .. } | Effect::Pasted { chars, .. } => {
                    vec![self.insert(&Vec::from_iter(graph.chars(chars.clone())), chars)]
                }
                Effect::Erased { chars, .. } => self.erase(chars),
                Effect::Edit(Edit::Delete { ranges }) => {
                    ranges.iter().flat_map(|chars| self.erase(chars.clone())).collect()
                }
                _ => continue,
            };
            // Four bytes, as Yjs has always drawn them. Longer names would cost the rivals bytes.
            let key = graph.author(piece.first()).0;
            let author = u32::from_le_bytes(std::array::from_fn(|index| key[index])).into();
            match turns.last_mut() {
                Some(turn) if turn.author == author => turn.strokes.extend(strokes),
                _ if strokes.is_empty() => {}
                _ => turns.push(Turn { author, strokes }),
            }
        }
        turns
    }

    fn insert(&mut self, letters: &[char], chars: Range<u32>) -> Stroke {
        let places = self.place_of_char[chars.start as usize..chars.end as usize].to_vec();
        let at = self.position(places[0]);
        for (&place, &letter) in places.iter().zip(letters) {
            self.shown[place as usize] = Some(letter);
            self.counts[place as usize / STRETCH] += 1;
        }
        Stroke { at, places, text: Some(letters.iter().collect()) }
    }

    /// Someone else may have erased some of the characters already, or typed between them.
    fn erase(&mut self, chars: Range<u32>) -> Vec<Stroke> {
        let mut strokes = Vec::<Stroke>::new();
        for char in chars {
            let place = self.place_of_char[char as usize];
            if self.shown[place as usize].take().is_none() {
                continue;
            }
            self.counts[place as usize / STRETCH] -= 1;
            let at = self.position(place);
            match strokes.last_mut() {
                Some(stroke) if stroke.at == at => stroke.places.push(place),
                _ => strokes.push(Stroke { at, places: vec![place], text: None }),
            }
        }
        strokes
    }

    fn position(&self, place: u32) -> usize {
        let stretch = place as usize / STRETCH;
        let within = self.shown[stretch * STRETCH..place as usize].iter().flatten().count();
        self.counts[..stretch].iter().sum::<u32>() as usize + within
    }

    fn text(&self) -> String {
        self.shown.iter().flatten().collect()
    }
}
