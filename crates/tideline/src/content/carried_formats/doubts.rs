//! Where an import may have revived struck words, struck new ones, or parted a footnote from its sign.

use std::{
    collections::{BTreeSet, HashMap},
    ops::Range,
};

use tideline_core::{Attribute, Change, Spans};

use super::{DAGGER, Lineage, lines, striking::words, values_of};

/// A position in each place of the new text where that is so.
pub(in crate::content) fn doubts(
    present: &Spans,
    [old, new]: [&str; 2],
    changes: &[Change],
) -> Vec<u32> {
    let has = |attribute| present.iter().any(|it| it.0 == attribute);
    if !has(Attribute::STRIKE) && !has(Attribute::NOTE) {
        return Vec::new();
    }
    let lineage = Lineage::of(old, new, changes);
    let [striking, notes] = [Attribute::STRIKE, Attribute::NOTE].map(|attribute| {
        let old = values_of(present, attribute, lineage.old.len());
        let new = lineage.values(attribute, &old);
        [old, new]
    });
    let striking = striking.each_ref().map(|it| &it[1..]);
    let mut doubts = lineage.revived(striking);
    doubts.extend(lineage.respelt(striking));
    doubts.extend(lineage.strayed_signs(notes.each_ref().map(|it| &it[1..])));
    doubts.into_iter().map(|it| it as u32).collect()
}

impl Lineage {
    /// For each old character, whether no new one comes from it.
    pub(super) fn lost(&self) -> Vec<bool> {
        let mut is_lost = vec![true; self.old.len()];
        self.sources.iter().flatten().for_each(|&it| is_lost[it] = false);
        is_lost
    }

    /// The lines that gain, as live words, most of a struck phrase that has gone.
    fn revived(&self, [old, new]: [&[&str]; 2]) -> Vec<usize> {
        let is_lost = self.lost();
        let gone = Vec::from_iter((0..old.len()).filter(|&it| is_lost[it] && !old[it].is_empty()));
        let phrases = gone.chunk_by(|&one, &next| one + 1 == next && self.old[next] != '\n');
        let phrases = Vec::from_iter(
            phrases.map(|run| BTreeSet::from_iter(words(run.iter().map(|&it| self.old[it])))),
        );
        let mut holders = HashMap::<&str, Vec<usize>>::new();
        for (index, phrase) in phrases.iter().enumerate() {
            phrase.iter().for_each(|word| holders.entry(word).or_default().push(index));
        }
        let is_live = |&at: &usize| self.sources[at].is_none() && new[at].is_empty();
        let revives = |line: &Range<usize>| {
            let gained = line.clone().map(|it| if is_live(&it) { self.new[it] } else { ' ' });
            let mut shared = HashMap::<usize, usize>::new();
            for word in BTreeSet::from_iter(words(gained)) {
                let holders =
                    holders.get(word.as_str()).into_iter().flatten().take(PHRASES_COMPARED);
                holders.for_each(|&it| *shared.entry(it).or_default() += 1);
            }
            shared.into_iter().any(|(index, count)| 2 * count > phrases[index].len())
        };
        let first_live =
            |mut line: Range<usize>| line.find(|it| is_live(it) && self.new[*it].is_alphanumeric());
        lines(&self.new).into_iter().filter(revives).filter_map(first_live).collect()
    }

    /// The words that take the place of struck ones, and may be those respelt or others. Where they are struck
    /// too, and their line keeps some words, they are taken for a correction.
    fn respelt(&self, [old, new]: [&[&str]; 2]) -> Vec<usize> {
        let (is_lost, lines) = (self.lost(), lines(&self.new));
        let first_doubtful = |[from, to]: &[Range<usize>; 2]| {
            let is_struck =
                |at: usize| is_lost[at] && !old[at].is_empty() && self.old[at].is_alphanumeric();
            from.clone().find(|&it| is_struck(it))?;
            let is_written =
                |&at: &usize| self.sources[at].is_none() && self.new[at].is_alphanumeric();
            let first = to.clone().find(is_written)?;
            let mut line = lines[lines.partition_point(|it| it.end < first)].clone();
            let is_corrected = to.clone().any(|it| !new[it].is_empty())
                && line.any(|it| self.sources[it].is_some() && self.new[it].is_alphanumeric());
            let is_same = words(self.old[from.clone()].iter().copied())
                == words(self.new[to.clone()].iter().copied());
            (!is_corrected && !is_same).then_some(first)
        };
        self.replaced.iter().filter_map(first_doubtful).collect()
    }

    /// The new signs that have no note while some note has no sign, and the signs that keep their note while the
    /// word that they followed now has another.
    fn strayed_signs(&self, [old, new]: [&[&str]; 2]) -> Vec<usize> {
        let signs =
            |text: &[char]| Vec::from_iter((0..text.len()).filter(|&it| text[it] == DAGGER));
        let word_before = |text: &[char], at: usize| {
            let before = text[..at].iter().rev().skip_while(|it| !it.is_alphanumeric());
            String::from_iter(before.take_while(|it| it.is_alphanumeric())).to_lowercase()
        };
        let noted = signs(&self.old).into_iter().filter(|&it| !old[it].is_empty());
        let old_words = HashMap::<&str, String>::from_iter(
            noted.map(|it| (old[it], word_before(&self.old, it))),
        );
        let kept = BTreeSet::from_iter(signs(&self.new).into_iter().map(|it| new[it]));
        let has_orphan = old_words.keys().any(|it| !kept.contains(it));
        let new_words =
            BTreeSet::from_iter(signs(&self.new).into_iter().map(|it| word_before(&self.new, it)));
        let has_strayed = |&at: &usize| match old_words.get(new[at]) {
            Some(word) => *word != word_before(&self.new, at) && new_words.contains(word),
            None => has_orphan && self.sources[at].is_none(),
        };
        signs(&self.new).into_iter().filter(has_strayed).collect()
    }
}

/// A word that is in more struck phrases than this counts towards only so many of them.
const PHRASES_COMPARED: usize = 64;
