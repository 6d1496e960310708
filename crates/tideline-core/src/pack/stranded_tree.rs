//! The order and the formatting of [stranded](super::stranded) characters, which no graph can hold.
//!
//! They hang in trees as all text does. Siblings cannot be put in order of their ids, which are not known.
//! But one author's insertions are never concurrent, so they are siblings only where one adds whole
//! lines, and those come last.

use std::ops::Range;

use crate::{
    Attribute, Format, Growth, Side, Span, Spans,
    dossier::{GONE, LEAD},
};

/// The index of a [`Letter`].
pub(super) type LetterId = u32;

/// Where a letter hangs: its parent, its side of that, and whether it begins whole lines.
type Hook = (LetterId, Side, bool);

/// A stranded character, or the root of a passage.
pub(super) struct Letter {
    /// It is absent if it is deleted, or is another author's, or is a root.
    pub char: Option<char>,
    /// A root has none.
    pub hook: Option<Hook>,
}

/// Some letters in reading order, one passage after another.
pub(super) struct Reading<'a> {
    letters: &'a [Letter],
    /// The letter at each place.
    order: Vec<LetterId>,
    /// For each letter, its own place and then those of its right descendants.
    places: Vec<Range<usize>>,
    /// Each attribute that is used, with its value at each place.
    layers: Vec<(Attribute, Vec<&'a str>)>,
}

impl<'a> Reading<'a> {
    pub fn of(letters: &'a [Letter]) -> Self {
        enum Step {
            Enter,
            Place,
            Leave,
        }
        let mut hung = Vec::from_iter(letters.iter().map(|it| it.hook).zip(0..));
        hung.sort_unstable();
        let between = |first: Option<Hook>, last: Option<Hook>| {
            let found =
                hung.partition_point(|it| it.0 < first)..hung.partition_point(|it| it.0 <= last);
            hung[found].iter().rev().map(|&(_, letter)| (Step::Enter, letter))
        };
        let children =
            |parent, side| between(Some((parent, side, false)), Some((parent, side, true)));
        let (mut order, mut places) = (Vec::new(), vec![0..0; letters.len()]);
        let mut steps = Vec::from_iter(between(None, None));
        while let Some((step, letter)) = steps.pop() {
            match step {
                Step::Enter => {
                    steps.push((Step::Place, letter));
                    steps.extend(children(letter, Side::Before));
                }
                Step::Place => {
                    places[letter as usize].start = order.len();
                    order.push(letter);
                    steps.push((Step::Leave, letter));
                    steps.extend(children(letter, Side::After));
                }
                Step::Leave => places[letter as usize].end = order.len(),
            }
        }
        Self { letters, order, places, layers: Vec::new() }
    }

    /// The place of a letter, and those of its right descendants. For a root, that is its passage.
    pub fn places(&self, letter: LetterId) -> Range<usize> {
        self.places[letter as usize].clone()
    }

    /// The letters at some places.
    pub fn letters_at(&self, places: Range<usize>) -> &[LetterId] {
        self.order.get(places).unwrap_or_default()
    }

    /// Lays a format on some places, over all that came before it.
    pub fn paint(&mut self, format: &'a Format, places: Range<usize>) {
        let index = self.layers.partition_point(|it| it.0 < format.attribute);
        if self.layers.get(index).is_none_or(|it| it.0 != format.attribute) {
            self.layers.insert(index, (format.attribute, vec![""; self.order.len()]));
        }
        for place in places {
            let is_head = self.char_at(place).is_none_or(|char| char == '\n');
            let applies = is_head || format.growth != Growth::Heads;
            self.layers[index].1[place] = if applies { &format.value } else { "" };
        }
    }

    /// The text of the passage with this root, and its formatting.
    pub fn passage(&self, root: LetterId) -> (String, Spans) {
        let places = self.places(root);
        let text = places.clone().filter_map(|place| self.char_at(place)).collect();
        let shown = places.clone().filter(|&place| self.char_at(place).is_some());
        let slots = Vec::from_iter([self.first_head(places)].into_iter().chain(shown));
        let mut spans = Spans::default();
        for &(attribute, ref values) in self.layers.iter().filter(|it| !it.0.is_line_record()) {
            let mut end = 0;
            for run in slots.chunk_by(|&one, &next| values[one] == values[next]) {
                let slots = end..end + run.len() as u32;
                end = slots.end;
                if !values[run[0]].is_empty() {
                    spans.spans.push(Span { attribute, slots, value: spans.values.len() });
                    spans.values.push(values[run[0]].into());
                }
            }
        }
        (text, spans)
    }

    /// The place from which the first line of a passage takes its style.
    fn first_head(&self, passage: Range<usize>) -> usize {
        let has = |attribute, value, place: usize| {
            self.layers.iter().any(|(its, values)| *its == attribute && values[place] == value)
        };
        let hidden = passage.clone().take_while(|&place| self.char_at(place).is_none());
        let leads =
            hidden.filter(|&it| has(Attribute::SEAM, LEAD, it) && !has(Attribute::GONE, GONE, it));
        leads.last().unwrap_or(passage.start)
    }

    fn char_at(&self, place: usize) -> Option<char> {
        self.letters[self.order[place] as usize].char
    }
}
