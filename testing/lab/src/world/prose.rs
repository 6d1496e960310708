//! Endless English, as a newsroom might write it. It compresses no better than real prose does, so
//! that figures for bytes on the wire are not flattered.

use std::{collections::BTreeMap, sync::LazyLock};

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

/// Each line is a symbol and what it may become, separated by `|`. Symbols are in angle brackets.
static GRAMMAR: LazyLock<BTreeMap<&str, Vec<&str>>> = LazyLock::new(|| {
    let rules = include_str!("grammar.txt").lines().filter_map(|line| line.split_once(": "));
    let mut grammar = BTreeMap::<_, Vec<_>>::new();
    rules.for_each(|(symbol, choices)| {
        grammar.entry(symbol).or_default().extend(choices.split('|'))
    });
    grammar
});

/// A stream of ASCII sentences.
pub struct Prose {
    random: ChaCha8Rng,
    source: Option<&'static str>,
    unread: String,
}

impl Prose {
    /// The stream that follows from a seed.
    pub fn new(seed: u64) -> Self {
        Self { random: ChaCha8Rng::seed_from_u64(seed), source: None, unread: String::new() }
    }

    /// Copies out `source`, if there is one, from a random place and then round and round. It must be
    /// ASCII, and not empty.
    pub fn copying(mut self, source: Option<&'static str>) -> Self {
        if let Some(text) = source {
            self.unread = text[self.random.random_range(0..text.len())..].into();
        }
        Self { source, ..self }
    }

    /// The next `length` characters.
    pub fn take(&mut self, length: usize) -> String {
        while self.unread.len() < length {
            match self.source {
                Some(text) => self.unread += text,
                None => self.compose_sentence(),
            }
        }
        self.unread.drain(..length).collect()
    }

    fn compose_sentence(&mut self) {
        let start = self.unread.len();
        self.expand("<sentence>");
        self.unread[start..=start].make_ascii_uppercase();
        self.unread += if self.random.random_ratio(1, 5) { "\n\n" } else { " " };
    }

    fn expand(&mut self, mut phrase: &str) {
        while let Some((words, rest)) = phrase.split_once('<')
            && let Some((symbol, rest)) = rest.split_once('>')
        {
            self.unread += words;
            let choice = GRAMMAR.get(symbol).and_then(|choices| choices.choose(&mut self.random));
            self.expand(choice.unwrap_or(&symbol));
            phrase = rest;
        }
        self.unread += phrase;
    }
}
