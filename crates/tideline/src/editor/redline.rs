//! Which words differ between two versions of a text.
//!
//! The characters that only one version shows say what was edited, but a reader needs less and more:
//! nothing of text that was deleted and typed again alike, and all of a figure of which one digit changed.

use std::ops::Range;

use tideline_core::Difference;

use crate::content::diff;

/// Edits with no more than twice this between them are compared together.
const MARGIN_CHARS: usize = 120;
/// Spellings are compared in no more text than this. The rest is reported as it was edited.
const RESPELT_CHARS: usize = 1 << 20;

/// Some characters of the old text, and those of the new that take their place.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Change {
    pub old: Range<usize>,
    pub new: Range<usize>,
}

/// The changes that turn `old` into `new`, in order. None cuts a word or a figure.
pub(super) fn changes(old: &[char], new: &[char], differences: &[Difference]) -> Vec<Change> {
    let (edits, mut budget) = (edits(differences), RESPELT_CHARS);
    let mut changes = Vec::new();
    for group in edits.chunk_by(|one, next| next.new.start - one.new.end <= 2 * MARGIN_CHARS) {
        let (first, last) = (&group[0], &group[group.len() - 1]);
        let before = MARGIN_CHARS.min(first.new.start);
        let after = MARGIN_CHARS.min(new.len() - last.new.end);
        let passage = Passage {
            old: &old[first.old.start - before..last.old.end + after],
            new: &new[first.new.start - before..last.new.end + after],
            starts: (first.old.start - before, first.new.start - before),
        };
        if passage.old == passage.new {
            continue;
        }
        let edited = passage.in_whole_words(group);
        let could_cancel =
            group.iter().any(|it| !it.old.is_empty()) && group.iter().any(|it| !it.new.is_empty());
        let left =
            budget.checked_sub(passage.old.len() + passage.new.len()).filter(|_| could_cancel);
        budget = left.unwrap_or(budget);
        // Spelling alone cannot tell which of two like words was edited, so it has to be shorter to win.
        // Nor may it take words that went to another cell for cells that were added and removed around them.
        let tabs = |changes: &[Change]| {
            let letters = changes
                .iter()
                .flat_map(|it| old[it.old.clone()].iter().chain(&new[it.new.clone()]));
            letters.filter(|&&it| it == '\t').count()
        };
        let respelt = left
            .map(|_| passage.in_whole_words(&passage.respelt()))
            .filter(|it| size(it) < size(&edited) && tabs(it) <= tabs(&edited));
        changes.extend(respelt.unwrap_or(edited));
    }
    changes
}

/// The position after each word, figure or other sign of a text.
pub(super) fn word_ends(text: &[char]) -> Vec<usize> {
    let (spelt, mut end) = (String::from_iter(text), 0);
    let end_of = |word: &str| {
        end += word.chars().count();
        end
    };
    let ends = diff::words(&spelt).into_iter().map(end_of);
    ends.filter(|&end| !continues_figure(&text[..end], &text[end..])).collect()
}

/// Whether a figure runs on from one text into the next, with its sign, currency or spaced thousands.
fn continues_figure(before: &[char], after: &[char]) -> bool {
    let is_sign = |char: &char| matches!(char, '+' | '-' | '−' | '%' | '$' | '¢'..='¥' | '₠'..='⃀');
    let is_space = |char: &char| matches!(char, ' ' | '\u{a0}' | '\u{2009}' | '\u{202f}');
    let is_thousands =
        |text: &[char]| text.iter().take(4).take_while(|it| it.is_numeric()).count() == 3;
    match (before, after) {
        ([.., last], [next, ..])
            if is_sign(last) && next.is_numeric() || last.is_numeric() && is_sign(next) =>
        {
            true
        }
        ([.., last], [next, digit, ..]) if is_sign(last) && is_sign(next) => digit.is_numeric(),
        ([.., digit], [space, rest @ ..]) if is_space(space) => {
            digit.is_numeric() && is_thousands(rest)
        }
        ([.., digit, space], rest) => is_space(space) && digit.is_numeric() && is_thousands(rest),
        _ => false,
    }
}

/// The differences, with those that touch joined.
fn edits(differences: &[Difference]) -> Vec<Change> {
    let (mut edits, mut added, mut removed) = (Vec::<Change>::new(), 0, 0);
    for Difference { at, chars, is_added } in differences {
        let (new, length) = (*at as usize, chars.len());
        let old = new + removed - added;
        let (deleted, inserted) = if *is_added { (0, length) } else { (length, 0) };
        (added, removed) = (added + inserted, removed + deleted);
        let earlier = edits.pop_if(|it| it.new.end == new);
        let starts = earlier.map_or((old, new), |it| (it.old.start, it.new.start));
        edits.push(Change { old: starts.0..old + deleted, new: starts.1..new + inserted });
    }
    edits
}

fn size(changes: &[Change]) -> usize {
    changes.iter().map(|it| it.old.len() + it.new.len()).sum()
}

/// A stretch of both texts, which begins and ends with words that they share.
struct Passage<'a> {
    old: &'a [char],
    new: &'a [char],
    /// Its positions in the old text and in the new.
    starts: (usize, usize),
}

impl Passage<'_> {
    /// Widens each edit to the nearest places that lie between words in both texts.
    fn in_whole_words(&self, edits: &[Change]) -> Vec<Change> {
        let ends = [self.old, self.new].map(word_ends);
        let is_between = |(old, new): (usize, usize)| {
            let places = [old - self.starts.0, new - self.starts.1].into_iter().zip(&ends);
            places.into_iter().all(|(at, ends)| at == 0 || ends.binary_search(&at).is_ok())
        };
        let (mut widened, mut edits) = (Vec::<Change>::new(), edits.iter().peekable());
        while let Some(edit) = edits.next() {
            let (mut from, mut to) =
                ((edit.old.start, edit.new.start), (edit.old.end, edit.new.end));
            while !is_between(from) {
                from = (from.0 - 1, from.1 - 1);
            }
            while !is_between(to) {
                let next = edits.next_if(|it| it.new.start == to.1);
                to = next.map_or((to.0 + 1, to.1 + 1), |it| (it.old.end, it.new.end));
            }
            widened.push(Change { old: from.0..to.0, new: from.1..to.1 });
        }
        widened
    }

    /// What differs in the words themselves, whatever edits led to them.
    fn respelt(&self) -> Vec<Change> {
        let [old, new] = [self.old, self.new].map(String::from_iter);
        let offsets = [&old, &new].map(|text| Vec::from_iter(text.char_indices().map(|it| it.0)));
        let chars = |offsets: &[usize], start: usize, bytes: Range<usize>| {
            let position = |byte| start + offsets.partition_point(|&it| it < byte);
            position(bytes.start)..position(bytes.end)
        };
        let change = |hunk: diff::Hunk| Change {
            old: chars(&offsets[0], self.starts.0, hunk.old),
            new: chars(&offsets[1], self.starts.1, hunk.new),
        };
        diff::hunks(&old, &new).into_iter().map(change).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Compares the two texts in one whose removed characters are marked `-`, and added ones `+`.
    fn compare(marked: &[(char, char)]) -> (Vec<char>, Vec<char>, Vec<Change>) {
        let (mut old, mut new, mut differences) = (Vec::new(), Vec::new(), Vec::new());
        for &(mark, char) in marked {
            let difference =
                Difference { at: new.len() as u32, chars: 0..1, is_added: mark == '+' };
            differences.extend((mark != ' ').then_some(difference));
            old.extend((mark != '+').then_some(char));
            new.extend((mark != '-').then_some(char));
        }
        let changes = changes(&old, &new, &differences);
        (old, new, changes)
    }

    fn redline(text: &str, marks: &str) -> Vec<[String; 2]> {
        let marks = marks.chars().chain(std::iter::repeat(' '));
        let (old, new, changes) = compare(&Vec::from_iter(marks.zip(text.chars())));
        changes.into_iter().map(|it| [&old[it.old], &new[it.new]].map(String::from_iter)).collect()
    }

    #[test]
    fn a_changed_digit_is_shown_as_the_whole_figure() {
        assert_eq!(redline("Pay 147,500 now", "     -+"), [["14,500", "17,500"]]);
        assert_eq!(redline("The piers sold", "        +"), [["pier", "piers"]]);
        assert_eq!(redline("Pay 1 2750 000 now", "      -+"), [["1 250 000", "1 750 000"]]);
        assert_eq!(redline("Pay -$£300 now", "     -+"), [["-$300", "-£300"]]);
    }

    #[test]
    fn words_that_were_deleted_and_typed_again_are_no_change() {
        assert_eq!(
            redline("The fee. The fee. The sum 45", "---------    +++++++++    -+"),
            [["4", "5"]]
        );
        assert_eq!(redline("A 400400 fee, 12", "  ---+++      -+"), [["1", "2"]]);
    }

    #[test]
    fn a_figure_that_goes_to_the_next_cell_is_a_change() {
        assert_eq!(redline("Rent\t900\t900", "     --- +++"), [["900", ""], ["", "900"]]);
    }

    #[test]
    fn the_changes_always_turn_the_old_text_into_the_new() {
        let mut state = 1u64;
        let mut pick = |choices: &[char]| {
            state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
            choices[(state >> 33) as usize % choices.len()]
        };
        for round in 0..2000 {
            let marks = [vec![' '; 1 + round % 7 * (round % 40)], vec!['+', '-']].concat();
            let letters = ['a', 'é', '1', '2', ',', '.', ' ', ' ', '\n', '語'];
            let marked = Vec::from_iter((0..round % 700).map(|_| (pick(&marks), pick(&letters))));
            let (mut old, new, changes) = compare(&marked);
            assert!(changes.is_sorted_by(|one, next| one.new.end <= next.new.start));
            for change in changes.into_iter().rev() {
                old.splice(change.old, new[change.new].iter().copied());
            }
            assert_eq!(old, new);
        }
    }
}
