//! Which paragraph, line or sentence of one text is which of another's, wherever it stands.
//!
//! Two are the same if they read the same and no other does, or else if they are alike and share more words
//! that are found nowhere else than either does with any other. Where that leaves a doubt, they are not paired.

use std::{
    cell::OnceCell,
    collections::{BTreeMap, HashMap, HashSet},
    hash::Hash,
    iter,
    ops::Range,
};

use super::{Hunk, diff_of, offsets, tokens};

/// No more words than this pass from one line to the next when they are wrapped anew.
const WRAPPED_WORDS: usize = 32;

/// A way to cut a text into passages.
pub(super) type Cutter = fn(&str) -> Vec<&str>;

/// The larger come first, so that a sentence which many lines have stays with its own line.
pub(super) const PASSAGES: [Cutter; 3] =
    [tokens::paragraphs, tokens::unwrapped_lines, tokens::unwrapped_sentences];

/// The index of an old passage, and that of a new one.
pub(super) type Pair = [usize; 2];

/// One side of a hunk, in passages.
struct Side<'a> {
    whole: &'a str,
    texts: Vec<&'a str>,
    /// Where each starts in the whole text, in bytes, and where the last ends.
    offsets: Vec<usize>,
    /// The letters of each. One word alone says too little, and has none.
    keys: Vec<Option<String>>,
    words: Vec<OnceCell<Vec<&'a str>>>,
}

/// The passages that the two sides of a hunk have in common.
pub(super) struct Pairing<'a> {
    sides: [Side<'a>; 2],
    /// How many words or phrases two reworded passages share with each other alone.
    votes: BTreeMap<Pair, usize>,
    /// Those that have kept their order, in that order.
    stayed: Vec<Pair>,
    moved: Vec<Pair>,
}

impl<'a> Pairing<'a> {
    pub fn of(old: &'a str, new: &'a str, within: &Hunk, cut: Cutter) -> Self {
        let sides = [Side::of(old, &within.old, cut), Side::of(new, &within.new, cut)];
        let mut pairing =
            Self { sides, votes: BTreeMap::new(), stayed: Vec::new(), moved: Vec::new() };
        if pairing.sides.iter().all(|it| it.texts.len() < 2) {
            return pairing;
        }
        let mut pairs =
            sole_holders(pairing.sides.each_ref().map(|side| side.keyed(0..side.texts.len())));
        let most = pairing.sides.iter().map(|it| it.keys.iter().flatten().count()).min();
        for phrase_words in [1, 2] {
            if Some(pairs.len()) >= most {
                break;
            }
            let votes = pairing.votes_besides(&pairs, phrase_words);
            pairs.extend(clear_winners(&votes).filter(|&it| pairing.are_alike(it)));
            pairing.votes.extend(votes);
        }
        pairs.retain(|&it| !pairing.changes_label(it));
        (pairing.stayed, pairing.moved) = pairing.split_by_order(pairs);
        pairing
    }

    /// Each passage that has moved: where it was, and where it is.
    pub fn moves(&self) -> Vec<Hunk> {
        let corrected = self.corrected_in_place();
        let mut moved =
            Vec::from_iter(self.moved.iter().copied().filter(|it| !corrected.contains(&it[0])));
        if !moved.is_empty() {
            moved.extend(self.moved_repeats().into_iter().filter(|&it| !self.changes_label(it)));
        }
        let [old, new] = &self.sides;
        let hunk = |[from, to]: Pair| Hunk { old: old.bytes(from), new: new.bytes(to) };
        moved.into_iter().map(hunk).collect()
    }

    /// The hunk in parts, cut on either side of each passage that has stayed.
    pub fn parts(&self) -> Vec<Hunk> {
        let cuts = self.stayed.iter().flat_map(|&[old, new]| [[old, new], [old + 1, new + 1]]);
        let cuts = iter::once([0, 0]).chain(cuts.filter(|&it| !self.is_crossed(it)));
        let mut cuts = Vec::from_iter(cuts.chain([self.end()]));
        cuts.dedup();
        let [old, new] = self.sides.each_ref().map(|it| &it.offsets);
        let part = |it: &[Pair]| Hunk {
            old: old[it[0][0]]..old[it[1][0]],
            new: new[it[0][1]]..new[it[1][1]],
        };
        cuts.windows(2).map(part).collect()
    }

    fn end(&self) -> Pair {
        self.sides.each_ref().map(|it| it.texts.len())
    }

    fn words(&self, pair: Pair) -> [&[&'a str]; 2] {
        [0, 1].map(|side| self.sides[side].words(pair[side]))
    }

    /// Counts the phrases of so many words that passages outside `pairs` share with one other alone.
    fn votes_besides(&self, pairs: &[Pair], phrase_words: usize) -> BTreeMap<Pair, usize> {
        let paired =
            [0, 1].map(|side| HashSet::<usize>::from_iter(pairs.iter().map(|it| it[side])));
        let phrases = self.sides.each_ref().map(|side| {
            let phrases =
                move |index| side.words(index).windows(phrase_words).map(move |it| (it, index));
            (0..side.texts.len()).flat_map(phrases)
        });
        let mut votes = BTreeMap::new();
        for pair in sole_holders(phrases) {
            if !paired[0].contains(&pair[0]) && !paired[1].contains(&pair[1]) {
                *votes.entry(pair).or_default() += 1;
            }
        }
        // Longer phrases must not settle what single words have left in doubt.
        let voted =
            [0, 1].map(|side| HashSet::<usize>::from_iter(self.votes.keys().map(|it| it[side])));
        votes.retain(|it: &Pair, _| !(voted[0].contains(&it[0]) && voted[1].contains(&it[1])));
        votes
    }

    /// Whether each of two passages has at least half of its words in the other.
    fn are_alike(&self, pair: Pair) -> bool {
        let [old, new] = self.words(pair).map(HashSet::<&&str>::from_iter);
        let shared = old.intersection(&new).count();
        2 * shared >= old.len().max(new.len()) && old.len().min(new.len()) > 1
    }

    /// Whether two passages are amounts under different labels, and so read alike by chance.
    fn changes_label(&self, pair: Pair) -> bool {
        let labels = [0, 1].map(|side| self.sides[side].label_of_amount(pair[side]));
        matches!(labels, [Some(old), Some(new)] if old != new)
    }

    /// The passages outside `pairs` that have been joined to others or split from them, each with the whole.
    fn joined_besides(&self, pairs: &[Pair]) -> Vec<Pair> {
        let paired =
            [0, 1].map(|side| HashSet::<usize>::from_iter(pairs.iter().map(|it| it[side])));
        let mut wholes = HashMap::<(usize, usize), HashSet<&&str>>::new();
        let is_part = |pair: &Pair| {
            let words = self.words(*pair);
            let (part, whole) = if words[0].len() < words[1].len() { (0, 1) } else { (1, 0) };
            let all =
                wholes.entry((whole, pair[whole])).or_insert_with(|| words[whole].iter().collect());
            !paired[part].contains(&pair[part])
                && words[part].len() > 1
                && 4 * words[part].iter().filter(|it| all.contains(it)).count()
                    >= 3 * words[part].len()
        };
        self.votes.keys().copied().filter(is_part).collect()
    }

    /// Divides some pairs into those that stayed and those that moved, such that few sentences move. A joined
    /// passage counts double, since a colleague's change cannot be carried after it as it can after a whole one.
    fn split_by_order(&self, mut pairs: Vec<Pair>) -> (Vec<Pair>, Vec<Pair>) {
        pairs.sort_unstable_by_key(|it| it[1]);
        let weighted =
            |&it: &Pair| iter::repeat_n(it, tokens::count_sentences(self.sides[0].texts[it[0]]));
        let mut all = self.joined_besides(&pairs).repeat(2);
        all.extend(pairs.iter().flat_map(weighted));
        let [old, new] = [0, 1].map(|side| {
            all.sort_unstable_by_key(|it| [it[side], it[1 - side]]);
            all.clone()
        });
        let diff = diff_of(old.iter(), new.iter());
        let stayed = (0..).zip(old).filter(|it| !diff.is_removed(it.0)).map(|it| it.1);
        let stayed = HashSet::<Pair>::from_iter(stayed);
        pairs.into_iter().partition(|it| stayed.contains(it))
    }

    /// The old and the new passages between each two that have stayed.
    fn gaps(&self) -> impl Iterator<Item = [Range<usize>; 2]> {
        let starts = iter::once([0, 0]).chain(self.stayed.iter().map(|it| it.map(|it| it + 1)));
        let ends = self.stayed.iter().copied().chain([self.end()]);
        starts.zip(ends).map(|(start, end)| [start[0]..end[0], start[1]..end[1]])
    }

    /// The old passages that only seem to have moved. When one fee of 400 is raised to 500, and another of 500
    /// to 600, the first comes to read as the second did.
    fn corrected_in_place(&self) -> HashSet<usize> {
        let is_corrected = |&(old, new): &(usize, usize)| {
            let [old, new] = self.words([old, new]);
            old.len() == new.len() && iter::zip(old, new).filter(|it| it.0 != it.1).count() == 1
        };
        let even =
            self.gaps().filter(|[old, new]| old.len() == new.len() && !self.moved.is_empty());
        let corrections = even.flat_map(|[old, new]| old.zip(new)).filter(is_corrected);
        let corrections = HashMap::<usize, usize>::from_iter(corrections);
        let sources =
            HashMap::<usize, usize>::from_iter(self.moved.iter().map(|it| (it[1], it[0])));
        let moved = HashSet::<&usize>::from_iter(sources.values());
        let next = |old: &usize| sources.get(corrections.get(old)?).copied();
        let firsts = corrections.keys().filter(|it| !moved.contains(it));
        let chains = firsts.map(|&it| Vec::from_iter(iter::successors(Some(it), next)));
        chains.filter(|all| all.iter().all(|it| corrections.contains_key(it))).flatten().collect()
    }

    /// Pairs, in order, the passages that read like several others and have left one gap for another.
    fn moved_repeats(&self) -> Vec<Pair> {
        let moved =
            [0, 1].map(|side| HashSet::<usize>::from_iter(self.moved.iter().map(|it| it[side])));
        let (mut left, mut arrived) = (HashMap::<&str, Vec<usize>>::new(), Vec::new());
        for gap in self.gaps() {
            let [old, new] = [0, 1].map(|side| {
                let keyed = self.sides[side].keyed(gap[side].clone());
                Vec::from_iter(keyed.filter(|it| !moved[side].contains(&it.1)))
            });
            let diff = diff_of(old.iter().map(|it| it.0), new.iter().map(|it| it.0));
            for (_, (key, index)) in (0..).zip(old).filter(|it| diff.is_removed(it.0)) {
                left.entry(key).or_default().push(index);
            }
            arrived.extend((0..).zip(new).filter(|it| diff.is_added(it.0)).map(|it| it.1));
        }
        let pair = |(key, new): (&str, usize)| Some([left.get_mut(key)?.pop()?, new]);
        arrived.into_iter().rev().filter_map(pair).collect()
    }

    /// Whether words have passed the start of these two passages, as when lines are wrapped anew or joined.
    fn is_crossed(&self, [old, new]: Pair) -> bool {
        let (old, new) = (self.sides[0].around(old), self.sides[1].around(new));
        let (before, old, new) = ([old[0], new[0]], old[1], new[1]);
        let is_same =
            |[old, new]: Pair| self.sides[0].texts.get(old) == self.sides[1].texts.get(new);
        if is_same(before) || is_same([old, new]) {
            return false;
        }
        let ([old_before, new_before], [old_after, new_after]) =
            (self.words(before), self.words([old, new]));
        let runs_into = |before: &[&str], after: &[&str]| {
            (1..=after.len().min(WRAPPED_WORDS)).any(|it| before.ends_with(&after[..it]))
        };
        [[before[0], new], [old, before[1]]].iter().any(|it| self.votes.contains_key(it))
            || runs_into(old_before, new_after)
            || runs_into(new_before, old_after)
    }
}

impl<'a> Side<'a> {
    fn of(text: &'a str, bytes: &Range<usize>, cut: Cutter) -> Self {
        let texts = cut(&text[bytes.clone()]);
        let key = |it: &&str| tokens::letters_of(it).filter(|_| tokens::has_several_words(it));
        Self {
            whole: text,
            words: vec![OnceCell::new(); texts.len()],
            offsets: offsets(bytes.start, &texts),
            keys: texts.iter().map(key).collect(),
            texts,
        }
    }

    fn bytes(&self, index: usize) -> Range<usize> {
        self.offsets[index]..self.offsets[index + 1]
    }

    fn keyed(&self, indexes: Range<usize>) -> impl Iterator<Item = (&str, usize)> {
        indexes.filter_map(|it| Some((self.keys[it].as_deref()?, it)))
    }

    /// The words and figures of a passage, without its number. There are none beyond either end.
    fn words(&self, index: usize) -> &[&'a str] {
        let read = || {
            let text = tokens::if_sentence(self.texts[index]).unwrap_or_default();
            tokens::words(text).into_iter().filter_map(tokens::if_worded).collect()
        };
        self.words.get(index).map_or(&[], |it| it.get_or_init(read))
    }

    /// The letters of the line above a passage that is a figure. If that has a unit, as "400 pounds" does, the
    /// line must end in a colon.
    fn label_of_amount(&self, index: usize) -> Option<String> {
        let has_colon = |it: &str| it.trim_end().ends_with(tokens::COLONS);
        let is_word = |it: &&str| it.contains(char::is_alphabetic);
        let (before, text) = (&self.whole[..self.offsets[index]], self.texts[index]);
        let units = text.split(|it: char| !it.is_alphanumeric()).filter(is_word).take(2).count();
        let is_named = self.words(index).first().is_some_and(is_word);
        if units > 1 || is_named || has_colon(text) || self.words(index).is_empty() {
            return None;
        }
        let above = before.strip_suffix('\n')?.rsplit('\n').find_map(tokens::if_worded)?;
        tokens::letters_of(above).filter(|_| has_colon(above) || units == 0 && is_word(&above))
    }

    /// The nearest passages with words before and after the start of one. An index beyond the end means none.
    fn around(&self, index: usize) -> [usize; 2] {
        let (has_words, end) =
            (|it: &usize| tokens::if_worded(self.texts[*it]).is_some(), self.texts.len());
        [(0..index).rfind(has_words), (index..end).find(has_words)].map(|it| it.unwrap_or(end))
    }
}

/// For each key that has one holder on either side, those two. They are in no order.
pub(super) fn sole_holders<K: Eq + Hash>(
    sides: [impl Iterator<Item = (K, usize)>; 2],
) -> Vec<Pair> {
    let [old, new] = sides.map(|side| {
        let mut holders = HashMap::new();
        for (key, index) in side {
            holders.entry(key).or_insert(Some(index)).take_if(|it| *it != index);
        }
        holders
    });
    old.into_iter().filter_map(|(key, holder)| Some([holder?, (*new.get(&key)?)?])).collect()
}

/// The pairs that have more votes than any other with either of their passages.
fn clear_winners(votes: &BTreeMap<Pair, usize>) -> impl Iterator<Item = Pair> {
    let leaders = [0, 1].map(|side| {
        let mut leaders = HashMap::<usize, (usize, Option<Pair>)>::new();
        for (&pair, &count) in votes {
            let (most, leader) = leaders.entry(pair[side]).or_default();
            if count >= *most {
                (*most, *leader) = (count, (count > *most).then_some(pair));
            }
        }
        leaders
    });
    let leads = move |it: &Pair| [0, 1].iter().all(|&side| leaders[side][&it[side]].1 == Some(*it));
    votes.keys().copied().filter(leads)
}
