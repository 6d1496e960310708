//! The formatting of a document once a plain text has been imported over it.
//!
//! The characters that an import keeps do not keep the formatting right by themselves. A paragraph's style is
//! on the line break before it, which may pass to another line, and a sentence that has moved is typed again.

use std::{cmp::Reverse, collections::BTreeMap, ops::Range};

use tideline_core::{Attribute, Change, Replaced, Span, Spans, style_between};

/// What may follow the stop that ends a sentence. The dagger stands for a footnote.
const CLOSERS: &str = "†\"'”’»)]";

/// Two texts, and where the characters of the new one come from.
struct Lineage {
    old: Vec<char>,
    new: Vec<char>,
    /// For each new character, its position in the old text, unless it is new.
    sources: Vec<Option<usize>>,
}

/// What to format along with some changes to a text that has the `present` formatting, so that it reads as `new`.
pub(super) fn plan(present: &Spans, [old, new]: [&str; 2], changes: &[Change]) -> Spans {
    if present.spans.is_empty() {
        return Spans::default();
    }
    let replaced = &Vec::from_iter(changes.iter().map(Replaced::from));
    let lineage = Lineage::of(old, new, replaced);
    let (mut wanted, mut indexes) = (Spans::default(), BTreeMap::new());
    for spans in present.spans.chunk_by(|one, next| one.attribute == next.attribute) {
        let (attribute, mut old) = (spans[0].attribute, vec![""; lineage.old.len() + 1]);
        for Span { slots, value, .. } in spans {
            old[slots.start as usize..slots.end as usize].fill(&present.values[*value]);
        }
        let new = match attribute {
            Attribute::PARAGRAPH => lineage.styles(&old),
            _ => lineage.values(attribute, &old, replaced),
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

impl Lineage {
    fn of(old: &str, new: &str, replaced: &[Replaced]) -> Self {
        let [old, new] = [old, new].map(|text| Vec::from_iter(text.chars()));
        let (mut sources, mut done) = (Vec::with_capacity(new.len()), 0);
        for &Replaced { at, deleted, inserted } in replaced {
            sources.extend((done..at as usize).map(Some).chain((0..inserted).map(|_| None)));
            done = (at + deleted) as usize;
        }
        sources.extend((done..old.len()).map(Some));
        // This holds even for characters that are kept, since a dagger may be left at another sentence's end.
        let earlier = sentences(&old);
        for (sentence, start) in sentences(&new) {
            if let Some((start, from)) = start.zip(earlier.get(sentence).copied().flatten()) {
                (0..sentence.len()).for_each(|it| sources[start + it] = Some(from + it));
            }
        }
        Self { old, new, sources }
    }

    /// The value in each new slot of an attribute of words, given that in each old one. New text has the
    /// value of all that it replaces, or else of both its neighbours; but it is never a footnote's dagger.
    fn values<'a>(
        &self,
        attribute: Attribute,
        old: &[&'a str],
        replaced: &[Replaced],
    ) -> Vec<&'a str> {
        let mut values = vec![""; self.new.len() + 1];
        values[0] = old[0];
        let (mut added, mut removed) = (0, 0);
        for it in replaced.iter().filter(|_| attribute != Attribute::NOTE) {
            let [at, deleted, inserted] = [it.at, it.deleted, it.inserted].map(|it| it as usize);
            let model =
                if deleted > 0 { old.get(at + 1..=at + deleted) } else { old.get(at..at + 2) };
            if let Some(model) = model.filter(|all| all.iter().all(|it| *it == all[0])) {
                values[1 + at + added - removed..][..inserted].fill(model[0]);
            }
            (added, removed) = (added + inserted, removed + deleted);
        }
        for (value, source) in values[1..].iter_mut().zip(&self.sources) {
            *value = source.map_or(*value, |it| old[it + 1]);
        }
        values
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
        styles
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
