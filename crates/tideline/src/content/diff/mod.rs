//! What an import changes in a text: what has moved, then the passages that differ, then their words.
//!
//! Whatever is left alone keeps its characters, and with them its authors, its comments and any
//! edit that a colleague is making there meanwhile.

mod anchors;
mod moves;
mod pairing;
mod tokens;

use std::{hash::Hash, iter, ops::Range};

use imara_diff::{Algorithm, Diff, InternedInput, Interner};
use tideline_core::Change;

pub(crate) use self::tokens::{CLOSERS, COLONS, if_sentence, sentences, words};
use self::{
    moves::Remainders,
    pairing::{PASSAGES, Pairing, sole_holders},
    tokens::{if_visible, if_worded, letters_of, lines, wrapped_sentences},
};
use crate::steers_direction;

/// Comparing words takes more than linear time where little is in common, so a longer run of
/// changed lines is compared in about this many bytes at a time.
const COMPARED_BYTES: usize = 256 << 10;
/// Changes with so much unchanged text between them are in different [places](changes_place_by_place).
const PARTING_BYTES: usize = 512;

/// A stretch of the old text and the stretch of the new that takes its place, both in bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Hunk {
    pub old: Range<usize>,
    pub new: Range<usize>,
}

impl Hunk {
    fn whole(old: &str, new: &str) -> Self {
        Self { old: 0..old.len(), new: 0..new.len() }
    }

    /// What lies around some of its parts, which are in order.
    fn without(&self, parts: Vec<Self>) -> Vec<Self> {
        let starts = iter::once((self.old.start, self.new.start))
            .chain(parts.iter().map(|it| (it.old.end, it.new.end)));
        let ends = parts.iter().map(|it| (it.old.start, it.new.start));
        let rest = starts.zip(ends.chain([(self.old.end, self.new.end)]));
        let rest = rest.map(|(start, end)| Self { old: start.0..end.0, new: start.1..end.1 });
        rest.filter(|it| it.size() > 0).collect()
    }

    /// The place in its new text that is like one in its old: the same end, or the start of the same word if
    /// both have as many.
    fn like_place(&self, old: &str, new: &str, at: usize) -> Option<usize> {
        let starts =
            |text: &str, side: &Range<usize>| offsets(side.start, &words(&text[side.clone()]));
        match at {
            _ if self.new.is_empty() => None,
            _ if at == self.old.start => Some(self.new.start),
            _ if at == self.old.end => Some(self.new.end),
            _ if self.size() > PARTING_BYTES => None,
            _ => {
                let (olds, news) = (starts(old, &self.old), starts(new, &self.new));
                olds.binary_search(&at).ok().filter(|_| olds.len() == news.len()).map(|it| news[it])
            }
        }
    }

    fn size(&self) -> usize {
        self.old.len().max(self.new.len())
    }
}

/// The hunks that turn `old` into `new`, in order. None of them cuts a word or a figure.
pub(crate) fn hunks(old: &str, new: &str) -> Vec<Hunk> {
    let rest = Remainders::of(old, new);
    let (whole, old, new) = (Hunk::whole(old, new), &rest.old.text, &rest.new.text);
    let parts = PASSAGES.into_iter().fold(vec![Hunk::whole(old, new)], |parts, cut| {
        let parts = parts.iter().flat_map(|it| Pairing::of(old, new, it, cut).parts());
        parts.filter(|it| old[it.old.clone()] != new[it.new.clone()]).collect()
    });
    let mut hunks = Vec::from_iter(parts.iter().flat_map(|it| hunks_within(old, new, it)));
    // A cut between two parts may have fallen within one insertion or deletion.
    hunks.dedup_by(|next, one| {
        let is_one = one.old == next.old || one.new == next.new;
        if is_one {
            (one.old.end, one.new.end) = (next.old.end, next.new.end);
        }
        is_one
    });
    rest.restore(hunks, &whole)
}

/// The passages that have moved, reworded or not: where each was, and where it is.
pub(crate) fn moves(old: &str, new: &str) -> Vec<Hunk> {
    Remainders::of(old, new).moves
}

/// The hunks of a part in which nothing has moved.
fn hunks_within(old: &str, new: &str, part: &Hunk) -> Vec<Hunk> {
    // Sentences come first, since the lines may have been wrapped anew, and two can then agree by chance.
    let passages = align(old, new, part, wrapped_sentences, letters_of).into_iter();
    let changed_lines = passages.flat_map(|it| align(old, new, &it, lines, if_worded));
    let parts = changed_lines.flat_map(|it| divide(old, new, &it));
    // Words alone would match a sentence that has moved with whichever took its place.
    let parts = parts.flat_map(|part| align(old, new, &part, sentences, if_sentence));
    // Words are matched before signs, and signs before spaces, or one that has only passed to the next
    // line could be typed again.
    let hunks_of = |part: Hunk| {
        let gaps = align(old, new, &part, words, if_worded).into_iter();
        let gaps = gaps.flat_map(|gap| cut_at_line_end(old, new, gap));
        let gaps = gaps.flat_map(|gap| align(old, new, &gap, words, if_visible));
        join_at_spaces(old, gaps.flat_map(|gap| compare(old, new, &gap, words)).collect())
    };
    parts.flat_map(hunks_of).collect()
}

/// The same by position, as they are signed.
pub(crate) fn changes_between(old: &str, new: &str) -> Vec<Change> {
    by_position(old, new, hunks(old, new))
}

/// The same for measuring how texts differ, at a cost that follows the difference. Places that have a long
/// unchanged stretch between them are compared separately.
pub(crate) fn changes_place_by_place(old: &str, new: &str) -> Vec<Change> {
    let mut places = compare(old, new, &Hunk::whole(old, new), sentences);
    places.dedup_by(|next, one| {
        let is_near = next.old.start - one.old.end < PARTING_BYTES;
        if is_near {
            (one.old.end, one.new.end) = (next.old.end, next.new.end);
        }
        is_near
    });
    let hunks_at = |place: Hunk| {
        let within = hunks(&old[place.old.clone()], &new[place.new.clone()]);
        let shifted = |it: Range<usize>, by: usize| it.start + by..it.end + by;
        within.into_iter().map(move |it| Hunk {
            old: shifted(it.old, place.old.start),
            new: shifted(it.new, place.new.start),
        })
    };
    by_position(old, new, places.into_iter().flat_map(hunks_at).collect())
}

fn by_position(old: &str, new: &str, hunks: Vec<Hunk>) -> Vec<Change> {
    let length = |text: &str| text.chars().count() as u32;
    let (mut byte, mut at) = (0, 0);
    let change = |hunk: Hunk| {
        at += length(&old[byte..hunk.old.start]);
        byte = hunk.old.start;
        Change { at, delete: length(&old[hunk.old]), insert: new[hunk.new].into() }
    };
    hunks.into_iter().map(change).collect()
}

/// How many characters some changes delete and insert.
pub(crate) fn size(changes: &[Change]) -> usize {
    changes.iter().map(|it| it.delete as usize + it.insert.chars().count()).sum()
}

/// Cuts a hunk where the line in which it begins ends, if that has the same last sign on both sides. The line's
/// stop could otherwise be matched with that of a new line below, which would take whatever a colleague adds after it.
fn cut_at_line_end(old: &str, new: &str, hunk: Hunk) -> Vec<Hunk> {
    let rest_of_line = |text: &str, side: &Range<usize>| {
        let rest = text[side.clone()].lines().next()?;
        let sign =
            rest.chars().next_back().filter(|it| it.is_ascii_punctuation() || *it == '。')?;
        (side.start > 0 && !text[..side.start].ends_with('\n'))
            .then_some((sign, side.start + rest.len()))
    };
    match (rest_of_line(old, &hunk.old), rest_of_line(new, &hunk.new)) {
        (Some((old_sign, old_end)), Some((new_sign, new_end))) if old_sign == new_sign => vec![
            Hunk { old: hunk.old.start..old_end, new: hunk.new.start..new_end },
            Hunk { old: old_end..hunk.old.end, new: new_end..hunk.new.end },
        ],
        _ => vec![hunk],
    }
}

/// The stretches of a hunk that differ, once it is cut at the tokens whose keys both its sides have. A token
/// with no key has no say in that: one blank line is like any other, and would pair the wrong paragraphs.
fn align<'a, K: Eq + Hash>(
    old: &'a str,
    new: &'a str,
    within: &Hunk,
    tokens: fn(&str) -> Vec<&str>,
    key: fn(&'a str) -> Option<K>,
) -> Vec<Hunk> {
    let keyed = |text: &'a str, side: &Range<usize>| -> (Vec<_>, Vec<_>) {
        let ends = offsets(side.start, &tokens(&text[side.clone()]));
        ends.windows(2).filter_map(|it| Some((it[0]..it[1], key(&text[it[0]..it[1]])?))).unzip()
    };
    let ((olds, old_keys), (news, new_keys)) = (keyed(old, &within.old), keyed(new, &within.new));
    let kept = anchors::kept(old, &olds, [&old_keys, &new_keys]).into_iter();
    let shared = kept.map(|[from, to]| (olds[from].clone(), news[to].clone()));
    let end = (within.old.end..within.old.end, within.new.end..within.new.end);
    let mut done = (within.old.start, within.new.start);
    let parts = shared.chain([end]).flat_map(|(old, new)| {
        let start = std::mem::replace(&mut done, (old.end, new.end));
        [Hunk { old: start.0..old.start, new: start.1..new.start }, Hunk { old, new }]
    });
    parts.filter(|it| old[it.old.clone()] != new[it.new.clone()]).collect()
}

/// Gives `new` the marks of direction that `old` has in the words which they share, since an export leaves
/// those out, and around words that replace others one for one. A text that has any mark is taken to have all that it should.
pub(crate) fn with_marks_of(old: &str, new: String) -> String {
    if new.contains(steers_direction) || !old.contains(steers_direction) {
        return new;
    }
    let bare = old.replace(steers_direction, "");
    let mut hunks = hunks(&bare, &new).into_iter().peekable();
    let (mut marked, mut copied, mut mark_bytes) = (String::new(), 0, 0);
    let mut passed = Hunk { old: 0..0, new: 0..0 };
    for (byte, mark) in old.match_indices(steers_direction) {
        let at = byte - mark_bytes;
        mark_bytes += mark.len();
        // A mark goes with the word that follows it, unless it ends one.
        let ends_word = bare[at..].chars().next().is_none_or(char::is_whitespace);
        let host = at.saturating_sub(usize::from(ends_word));
        while let Some(hunk) = hunks.next_if(|it| it.old.end <= host) {
            passed = hunk;
        }
        let place = match hunks.peek().filter(|it| it.old.contains(&host)) {
            Some(hunk) => hunk.like_place(&bare, &new, at),
            None => Some(passed.new.end + at - passed.old.end),
        };
        if let Some(place) = place.filter(|&it| it >= copied) {
            marked.extend([&new[copied..place], mark]);
            copied = place;
        }
    }
    marked + &new[copied..]
}

/// The words that differ, however little lies between them.
pub(crate) fn changed_words(old: &str, new: &str) -> Vec<Hunk> {
    let parts = divide(old, new, &Hunk::whole(old, new));
    parts.iter().flat_map(|part| compare(old, new, part, words)).collect()
}

/// The hunks within one, when both its sides are cut into tokens.
fn compare(old: &str, new: &str, within: &Hunk, tokens: fn(&str) -> Vec<&str>) -> Vec<Hunk> {
    let (old, new) = (tokens(&old[within.old.clone()]), tokens(&new[within.new.clone()]));
    let diff = diff_of(old.iter().copied(), new.iter().copied());
    let (old, new) = (offsets(within.old.start, &old), offsets(within.new.start, &new));
    let bytes = |offsets: &[usize], tokens: Range<u32>| {
        offsets[tokens.start as usize]..offsets[tokens.end as usize]
    };
    diff.hunks()
        .map(|it| Hunk { old: bytes(&old, it.before), new: bytes(&new, it.after) })
        .collect()
}

fn diff_of<T: Eq + Hash>(old: impl Iterator<Item = T>, new: impl Iterator<Item = T>) -> Diff {
    let mut input =
        InternedInput { before: Vec::new(), after: Vec::new(), interner: Interner::new(0) };
    input.update_before(old);
    input.update_after(new);
    let mut diff = Diff::compute(Algorithm::Myers, &input);
    diff.postprocess_no_heuristic(&input);
    diff
}

/// Where each token starts, and where the last ends.
fn offsets(start: usize, tokens: &[&str]) -> Vec<usize> {
    let mut offsets = vec![start];
    offsets.extend(tokens.iter().scan(start, |end, token| {
        *end += token.len();
        Some(*end)
    }));
    offsets
}

/// Cuts a long hunk into parts that can be compared, each way being tried on what the last left too long.
fn divide(old: &str, new: &str, hunk: &Hunk) -> Vec<Hunk> {
    [at_sole_words, line_by_line, in_equal_shares].into_iter().fold(
        vec![hunk.clone()],
        |parts, cut| {
            let cut =
                |it: Hunk| if it.size() > COMPARED_BYTES { cut(old, new, &it) } else { vec![it] };
            parts.into_iter().flat_map(cut).collect()
        },
    )
}

/// What lies between the words that both sides have once, and in the same order.
fn at_sole_words(old: &str, new: &str, hunk: &Hunk) -> Vec<Hunk> {
    let sides = [words(&old[hunk.old.clone()]), words(&new[hunk.new.clone()])];
    let mut pairs = sole_holders(sides.each_ref().map(|it| it.iter().zip(0..)));
    let [by_old, by_new] = [0, 1].map(|side| {
        pairs.sort_unstable_by_key(|it| it[side]);
        pairs.clone()
    });
    let diff = diff_of(by_old.iter(), by_new.iter());
    let (old, new) = (offsets(hunk.old.start, &sides[0]), offsets(hunk.new.start, &sides[1]));
    let kept = (0..).zip(by_old).filter(|it| !diff.is_removed(it.0));
    let word = |(_, [from, to]): (u32, [usize; 2])| Hunk {
        old: old[from]..old[from + 1],
        new: new[to]..new[to + 1],
    };
    hunk.without(kept.map(word).collect())
}

/// Each line with the one in its place, if both sides have as many.
fn line_by_line(old: &str, new: &str, hunk: &Hunk) -> Vec<Hunk> {
    let ends = |text: &str, side: &Range<usize>| offsets(side.start, &lines(&text[side.clone()]));
    let (old, new) = (ends(old, &hunk.old), ends(new, &hunk.new));
    if old.len() != new.len() {
        return vec![hunk.clone()];
    }
    (1..old.len()).map(|it| Hunk { old: old[it - 1]..old[it], new: new[it - 1]..new[it] }).collect()
}

/// Cuts both sides into equal shares, at spaces.
fn in_equal_shares(old: &str, new: &str, hunk: &Hunk) -> Vec<Hunk> {
    let shares = if hunk.old.is_empty() || hunk.new.is_empty() {
        1
    } else {
        hunk.size().div_ceil(COMPARED_BYTES)
    };
    let cut = |text: &str, side: &Range<usize>, nth: usize| {
        let near = side.start + side.len() * nth / shares;
        let mut rest = text.as_bytes()[near..side.end].iter();
        let space = rest.position(u8::is_ascii_whitespace).map_or(side.end, |it| near + it);
        if nth == 0 { side.start } else { space }
    };
    let share = |text, side, nth| cut(text, side, nth)..cut(text, side, nth + 1);
    let part = |nth| Hunk { old: share(old, &hunk.old, nth), new: share(new, &hunk.new, nth) };
    (0..shares).map(part).collect()
}

/// Joins hunks that have only a space between them, so that a rewritten passage is one change. No
/// word is ever taken into a hunk: its copy would undo a colleague's deletion of the original.
fn join_at_spaces(old: &str, hunks: Vec<Hunk>) -> Vec<Hunk> {
    let mut joined = Vec::<Hunk>::new();
    for mut hunk in hunks {
        if let Some(earlier) = joined.pop_if(|it| &old[it.old.end..hunk.old.start] == " ") {
            hunk.old.start = earlier.old.start;
            hunk.new.start = earlier.new.start;
        }
        joined.push(hunk);
    }
    joined
}

#[cfg(test)]
mod tests;
