//! The formatting of a document once a plain text has been imported over it.
//!
//! The characters that an import keeps do not keep the formatting right by themselves. A paragraph's style is
//! on the line break before it, which may pass to another line, and a sentence that has moved is typed again.

mod doubts;
mod striking;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    iter,
    ops::Range,
};

use tideline_core::{Attribute, Change, Span, Spans, style_between};
use unicode_normalization::UnicodeNormalization;

pub(super) use self::doubts::doubts;
use super::diff::{self, CLOSERS};

/// How far into their replacement some formatted words are looked for.
const SEARCHED_CHARS: usize = 1000;
/// What stands for a footnote in the text.
const DAGGER: char = '†';

/// The style of a numbered item at each depth that carries on from the list before.
const CARRYING_ON: [&str; 17] = [
    "number 0 +",
    "number 1 +",
    "number 2 +",
    "number 3 +",
    "number 4 +",
    "number 5 +",
    "number 6 +",
    "number 7 +",
    "number 8 +",
    "number 1. +",
    "number 2. +",
    "number 3. +",
    "number 4. +",
    "number 5. +",
    "number 6. +",
    "number 7. +",
    "number 8. +",
];

/// Two texts, and where the characters of the new one come from.
struct Lineage {
    old: Vec<char>,
    new: Vec<char>,
    /// For each new character, its position in the old text, unless it is new.
    sources: Vec<Option<usize>>,
    /// The positions of each stretch that is replaced, and of what takes its place. A later one has the last word.
    replaced: Vec<[Range<usize>; 2]>,
}

/// What to format along with some changes to a text that has the `present` formatting, so that it reads as `new`.
pub(super) fn plan(present: &Spans, [old, new]: [&str; 2], changes: &[Change]) -> Spans {
    if present.spans.is_empty() {
        return Spans::default();
    }
    let lineage = Lineage::of(old, new, changes);
    let (mut wanted, mut indexes) = (Spans::default(), BTreeMap::new());
    for spans in present.spans.chunk_by(|one, next| one.attribute == next.attribute) {
        let attribute = spans[0].attribute;
        let old = values_of(present, attribute, lineage.old.len());
        let new = match attribute {
            Attribute::PARAGRAPH => lineage.styles(&old),
            _ => lineage.values(attribute, &old),
        };
        let mut end = 0;
        for run in new.chunk_by(|one, next| std::ptr::eq(*one, *next)) {
            let value = *indexes.entry(run[0]).or_insert_with(|| {
                wanted.values.push(run[0].into());
                wanted.values.len() - 1
            });
            end += run.len() as u32;
            wanted.spans.push(Span { attribute, slots: end - run.len() as u32..end, value });
        }
    }
    present.changed_to(lineage.old.len() as u32, changes, &wanted)
}

/// The value of an attribute in each slot of a text of so many characters.
fn values_of(spans: &Spans, attribute: Attribute, length: usize) -> Vec<&str> {
    let mut values = vec![""; length + 1];
    for (_, slots, value) in spans.iter().filter(|it| it.0 == attribute) {
        values[slots.start as usize..slots.end as usize].fill(value);
    }
    values
}

impl Lineage {
    fn of(old_text: &str, new_text: &str, changes: &[Change]) -> Self {
        let [old, new] = [old_text, new_text].map(|text| Vec::from_iter(text.chars()));
        let whole = [0..old.len(), 0..new.len()];
        let mut lineage = Self { sources: vec![None; new.len()], old, new, replaced: Vec::new() };
        lineage.follow(whole, changes);
        let bytes = [old_text, new_text].map(|it| Vec::from_iter(it.char_indices().map(|it| it.0)));
        let position = |side: usize, byte: usize| bytes[side].partition_point(|&it| it < byte);
        for diff::Hunk { old, new } in diff::moves(old_text, new_text) {
            let stretches = [(0, &old), (1, &new)]
                .map(|(side, it)| position(side, it.start)..position(side, it.end));
            lineage.follow(stretches, &diff::changes_between(&old_text[old], &new_text[new]));
        }
        // This holds even for characters that are kept, since a dagger may be left at another sentence's end.
        let earlier = sentences(&lineage.old);
        for (sentence, start) in sentences(&lineage.new) {
            if let Some((start, from)) = start.zip(earlier.get(sentence).copied().flatten()) {
                (0..sentence.len()).for_each(|it| lineage.sources[start + it] = Some(from + it));
            }
        }
        lineage
    }

    /// Records that some changes turn a stretch of the old text into one of the new.
    fn follow(&mut self, [old, new]: [Range<usize>; 2], changes: &[Change]) {
        let mut sources = Vec::with_capacity(new.len());
        let mut done = old.start;
        for Change { at, delete, insert } in changes {
            let (at, inserted) = (old.start + *at as usize, insert.chars().count());
            sources.extend((done..at).map(Some));
            done = at + *delete as usize;
            let place = new.start + sources.len();
            self.replaced.push([at..done, place..place + inserted]);
            sources.extend(iter::repeat_n(None, inserted));
        }
        sources.extend((done..old.end).map(Some));
        self.sources[new].copy_from_slice(&sources);
    }

    /// The value in each new slot of an attribute of words, given that in each old one. New text has the
    /// value of all that it replaces, or else of both its neighbours; but it is a footnote's dagger only if that has moved.
    fn values<'a>(&self, attribute: Attribute, old: &[&'a str]) -> Vec<&'a str> {
        let mut values = vec![""; self.new.len() + 1];
        values[0] = old[0];
        for [from, to] in self.replaced.iter().filter(|_| attribute != Attribute::NOTE) {
            let values = &mut values[1..][to.clone()];
            if from.is_empty() {
                values.fill(old.get(from.start..from.start + 2).and_then(shared).unwrap_or(""));
            } else {
                values.fill("");
                let texts = [&self.old[from.clone()], &self.new[to.clone()]];
                inherit(texts, &old[1..][from.clone()], values);
            }
        }
        for (value, source) in values[1..].iter_mut().zip(&self.sources) {
            *value = source.map_or(*value, |it| old[it + 1]);
        }
        if attribute == Attribute::NOTE {
            self.follow_daggers(old, &mut values);
        } else if attribute == Attribute::STRIKE {
            self.mend_striking(&old[1..], &mut values[1..]);
        }
        values
    }

    /// Gives a new dagger the note that has left the sentence whose words it follows, if there is just one of each.
    fn follow_daggers<'a>(&self, old: &[&'a str], values: &mut [&'a str]) {
        let kept = BTreeSet::from_iter(values.iter().copied().filter(|it| !it.is_empty()));
        let (mut starts, mut follows_stop) = (vec![0], false);
        for (at, &char) in self.old.iter().enumerate() {
            starts.extend((char == '\n' || follows_stop && char.is_whitespace()).then_some(at));
            follows_stop =
                ".!?".contains(char) || follows_stop && (char == DAGGER || CLOSERS.contains(char));
        }
        let sentence_of = |at: usize| starts.partition_point(|&it| it <= at);
        // For each old sentence: the notes that have left it, and the positions of its new daggers.
        let mut sentences = BTreeMap::<usize, (Vec<&str>, Vec<usize>)>::new();
        for at in (0..self.old.len()).filter(|&it| self.old[it] == DAGGER) {
            if !old[at + 1].is_empty() && !kept.contains(old[at + 1]) {
                sentences.entry(sentence_of(at)).or_default().0.push(old[at + 1]);
            }
        }
        let mut last_letter = None;
        for (at, &char) in self.new.iter().enumerate() {
            if char.is_alphanumeric() || char == '\n' {
                last_letter = self.sources[at].filter(|_| char != '\n');
            } else if char == DAGGER
                && self.sources[at].is_none()
                && !self.new.get(at + 1).is_some_and(|it| it.is_alphanumeric())
                && let Some(source) = last_letter
            {
                sentences.entry(sentence_of(source)).or_default().1.push(at);
            }
        }
        for (notes, daggers) in sentences.into_values() {
            if let ([note], [at]) = (&notes[..], &daggers[..]) {
                values[at + 1] = note;
            }
        }
    }

    /// The same for the styles of paragraphs. Each line has that of the old line which it comes from.
    fn styles<'a>(&self, old: &[&'a str]) -> Vec<&'a str> {
        let kept = self.sources.iter().map(|source| source.map_or("", |it| old[it + 1]));
        let mut styles = Vec::from_iter([""].into_iter().chain(kept));
        let (lines, origins) = (lines(&self.new), self.origins_of_lines());
        let (mut above, mut below) = ("", 0);
        for (index, line) in lines.into_iter().enumerate() {
            while below <= index || origins.get(below).is_some_and(Option::is_none) {
                below += 1;
            }
            let next = origins.get(below).copied().flatten().map_or("", |slot| old[slot]);
            let of_new = || style_between(above, &self.new[line.clone()], next);
            above = origins[index].map_or_else(of_new, |slot| old[slot]);
            styles[line.start] = above;
        }
        self.count_on(&origins, old, &mut styles);
        styles
    }

    /// Has a numbered item carry on from the one that was just above it, if plain lines have come between them.
    fn count_on<'a>(&self, origins: &[Option<usize>], old: &[&'a str], styles: &mut [&'a str]) {
        // Where the old line below the last item starts, and whether a plain line has been added since that item.
        let (mut below_item, mut is_parted) = (None, false);
        for (line, &origin) in iter::zip(lines(&self.new), origins) {
            let Some(start) = origin else {
                is_parted |= styles[line.start].is_empty();
                continue;
            };
            if is_parted && below_item == origin {
                let carrying_on =
                    CARRYING_ON.iter().find(|it| it.strip_suffix(" +") == Some(old[start]));
                styles[line.start] = carrying_on.copied().unwrap_or(old[start]);
            }
            let length = self.old[start..].iter().take_while(|&&it| it != '\n').count();
            below_item = old[start].starts_with("number ").then_some(start + length + 1);
            is_parted = false;
        }
    }

    /// For each new line, the start of the old line that most of it comes from, unless another has more of that.
    fn origins_of_lines(&self) -> Vec<Option<usize>> {
        let (old_lines, new_lines) = (lines(&self.old), lines(&self.new));
        let mut heirs = BTreeMap::new();
        for (index, line) in new_lines.iter().enumerate() {
            // A line's end counts as one of its characters, so one that is wholly rewritten keeps its style.
            let mut shares = BTreeMap::<usize, usize>::new();
            for at in line.start..=line.end {
                if let Some(source) = self.sources.get(at).copied().unwrap_or(Some(self.old.len()))
                {
                    let origin = old_lines[old_lines.partition_point(|it| it.end < source)].start;
                    *shares.entry(origin).or_default() += if at < line.end { 2 } else { 1 };
                }
            }
            // A line with no words, such as a picture's, is known better by the line break before it.
            let head = line.start.checked_sub(1).map_or(Some(0), |it| Some(self.sources[it]? + 1));
            let was_empty = |start: &usize| self.old.get(*start).is_none_or(|&it| it == '\n');
            shares.extend(head.filter(|it| line.is_empty() && was_empty(it)).map(|it| (it, 2)));
            if let Some((origin, share)) = shares.into_iter().min_by_key(|it| Reverse(it.1)) {
                let heir = heirs.entry(origin).or_insert((share, index));
                *heir = if share > heir.0 { (share, index) } else { *heir };
            }
        }
        let mut origins = vec![None; new_lines.len()];
        heirs.into_iter().for_each(|(origin, (_, index))| origins[index] = Some(origin));
        origins
    }
}

/// The value that some slots all have.
fn shared<'a>(values: &[&'a str]) -> Option<&'a str> {
    values.first().copied().filter(|first| values.iter().all(|it| it == first))
}

/// Sets the `values` of a `new` text from the `model`, which has one for each character that it replaces.
/// If those differ, each run of them passes to the same words, in capitals or not, and however their accents are composed.
fn inherit<'a>([old, new]: [&[char]; 2], model: &[&'a str], values: &mut [&'a str]) {
    if let Some(value) = shared(model) {
        return values.fill(value);
    }
    let cuts_word = |text: &[char], at: usize| {
        at > 0 && text.get(at - 1..=at).is_some_and(|it| it.iter().all(|it| it.is_alphanumeric()))
    };
    let (mut end, mut searched) = (0, 0);
    for run in model.chunk_by(|one, next| one == next) {
        let start = end;
        end += run.len();
        if run[0].is_empty() {
            continue;
        }
        let is_at = |words: &[char], at: usize| {
            let is_same =
                |(one, other): (&char, &char)| one.to_lowercase().eq(other.to_lowercase());
            iter::zip(words, &new[at..]).all(is_same)
                && (cuts_word(old, start) || !cuts_word(new, at))
                && (cuts_word(old, end) || !cuts_word(new, at + words.len()))
        };
        let words = || old[start..end].iter().copied();
        let mut spellings: Vec<Vec<char>> =
            vec![words().nfd().collect(), words().collect(), words().nfc().collect()];
        spellings.dedup();
        let find = |words: &Vec<char>| {
            let places = searched..(new.len() + 1).saturating_sub(words.len());
            let at = places.take(SEARCHED_CHARS).find(|&at| is_at(words, at))?;
            Some(at..at + words.len())
        };
        if let Some(found) = spellings.iter().filter_map(find).min_by_key(|it| it.start) {
            searched = found.end;
            values[found].fill(run[0]);
        }
    }
}

/// The positions of each line, without its line break. The first of them is also the slot of its style.
fn lines(text: &[char]) -> Vec<Range<usize>> {
    let mut next = 0;
    let positions = |line: &[char]| {
        next += line.len() + 1;
        next - line.len() - 1..next - 1
    };
    text.split(|&it| it == '\n').map(positions).collect()
}

/// Each sentence, with its position if it occurs only once.
fn sentences(text: &[char]) -> BTreeMap<&[char], Option<usize>> {
    let mut follows_stop = false;
    let is_gap = |&char: &char| {
        let is_gap = char == '\n' || follows_stop && char.is_whitespace();
        follows_stop = ".!?".contains(char) || follows_stop && (is_gap || CLOSERS.contains(char));
        is_gap
    };
    let (mut found, mut start) = (BTreeMap::new(), 0);
    for sentence in text.split(is_gap) {
        found.entry(sentence).and_modify(|it| *it = None).or_insert(Some(start));
        start += sentence.len() + 1;
    }
    found
}
