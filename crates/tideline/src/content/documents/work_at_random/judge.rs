//! Judges a text by what people meant, and knows nothing of how marks are found.
//!
//! Whatever is unmarked must be right: no word is lost, doubled, garbled, excluded or back from deletion.
//! The order of lines is not judged, and nor are blank ones.

use std::collections::BTreeSet;

use super::clauses::{Clauses, Words};
use crate::content::Collision;

/// Some [intents](Intent), by their order in the story.
pub type Held = BTreeSet<usize>;

/// What one act was meant to do.
#[derive(Clone, Default)]
pub struct Intent {
    pub author: usize,
    pub added: Words,
    pub removed: Words,
    /// Those, and any that it removed from only one copy of a line which stood twice.
    pub thinned: Words,
    /// Those that its author had seen.
    pub knew: Held,
    /// Whether it may bring back what those had removed.
    pub restores: bool,
}

/// What one person reads.
pub struct Screen {
    pub text: String,
    pub cards: Vec<Collision>,
}

pub struct Judge {
    pub clauses: Clauses,
    pub intents: Vec<Intent>,
    /// The words of lines that somebody chose to keep as they read, for want of any wording.
    pub accepted: Words,
}

impl Screen {
    /// Each line, with whether a card covers or touches it.
    pub fn lines(&self) -> Vec<(&str, bool)> {
        let places = self.cards.iter().flat_map(|card| {
            let others = card.left_behind.iter().map(|it| (it.at, &it.text));
            let passages = card.elsewhere.iter().map(|it| (it.at, &it.text));
            others.chain(passages).chain([(card.at, &card.text)])
        });
        let places = places.map(|(at, text)| (at as usize, at as usize + text.chars().count()));
        let places = Vec::from_iter(places);
        let mut next = 0;
        let judged = |line: &'_ str| {
            let (start, end) = (next, next + line.chars().count());
            next = end + 1;
            places.iter().any(|it| it.0 <= end && start <= it.1)
        };
        self.text.split('\n').zip(self.text.split('\n').map(judged)).collect()
    }
}

/// All that a card shows, as one text.
pub fn quoted(card: &Collision) -> String {
    let wordings = card.wordings.iter().map(|it| it.text.as_str());
    let others = card.left_behind.iter().map(|it| it.text.as_str());
    let passages = card.wordings.iter().flat_map(|it| &it.elsewhere).chain(&card.elsewhere);
    let others = others.chain(passages.map(|it| it.text.as_str()));
    Vec::from_iter(wordings.chain(others).chain([card.text.as_str()])).join("\n")
}

impl Judge {
    /// The words that are in the text, or on offer.
    pub fn present(&self, screen: &Screen) -> Words {
        let texts = screen.cards.iter().map(quoted).chain([screen.text.clone()]);
        texts.flat_map(|it| self.clauses.words_in(&it)).collect()
    }

    pub fn check(&self, screen: &Screen, counted: &Held) -> Result<(), String> {
        let intents = || counted.iter().map(|&id| (id, &self.intents[id]));
        let written = Words::from_iter(intents().flat_map(|it| it.1.added.clone()));
        let mut unmarked = Words::new();
        for (line, _) in screen.lines().into_iter().filter(|it| !it.1 && !it.0.is_empty()) {
            let words = self.clauses.words_in(line);
            if !words.is_disjoint(&self.accepted) {
                continue;
            }
            if self.clauses.parse(line).is_none() {
                return Err(format!("garbled: {line:?}"));
            }
            for word in words {
                let is_restored = |removal: usize| {
                    intents().any(|(_, it)| {
                        it.restores && it.added.contains(&word) && it.knew.contains(&removal)
                    })
                };
                if !written.contains(&word) {
                    return Err(format!("excluded, but shown: {word}"));
                }
                if intents().any(|(id, it)| it.removed.contains(&word) && !is_restored(id)) {
                    return Err(format!("came back: {word}"));
                }
                if let Some(word) = unmarked.replace(word) {
                    return Err(format!("doubled: {word}"));
                }
            }
        }
        // A word that is restored is owed again, unless somebody has removed it since, or apart.
        let is_owed = |(id, intent): (usize, &Intent), word: &String| {
            let is_overruled =
                |other| other != id && intent.restores && intent.knew.contains(&other);
            intents().all(|(other, it)| !it.removed.contains(word) || is_overruled(other))
        };
        let present = self.present(screen);
        let mut absent =
            intents().flat_map(|it| it.1.added.difference(&present).map(move |word| (it, word)));
        let lost = absent.find(|&(intent, word)| is_owed(intent, word));
        lost.map_or(Ok(()), |(_, word)| Err(format!("lost: {word}")))
    }

    /// A choice is its own intent, so it may decide only what is in dispute. What came before any parting stays.
    pub fn check_choice(&self, after: &Screen, [held, counted]: [&Held; 2]) -> Result<(), String> {
        let knows =
            |one: usize, other: usize| one == other || self.intents[one].knew.contains(&other);
        let is_parted = |&&one: &&usize| {
            !counted.contains(&one) || held.iter().any(|&it| !knows(one, it) && !knows(it, one))
        };
        let parted = Held::from_iter(held.iter().filter(is_parted).copied());
        let (mut agreed, mut disputed) = (Words::new(), Words::new());
        for &id in held {
            let Intent { added, removed, thinned, .. } = &self.intents[id];
            if parted.iter().any(|&it| knows(id, it)) {
                // To delete a spare copy whole disputes none of its words.
                let is_whole = thinned.difference(removed).any(|it| self.clauses.is_name(it));
                let is_change = !is_whole && (!added.is_empty() || thinned.len() == 1);
                let replaced = thinned.iter().filter(|_| is_change);
                disputed.extend(added.union(removed).chain(replaced).cloned());
            } else {
                agreed = &(&agreed - removed) | added;
            }
        }
        let (present, shown) = (self.present(after), self.clauses.words_in(&after.text));
        if let Some(word) = (&(&agreed - &disputed) - &present).first() {
            return Err(format!("dropped by a choice: {word}"));
        }
        let revived = &(&shown - &disputed) - &agreed;
        revived.first().map_or(Ok(()), |word| Err(format!("revived by a choice: {word}")))
    }
}
