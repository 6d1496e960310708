//! Which of some exhibits may have the words of a query. It is a full-text table of SQLite's, which is built and
//! searched in memory, so that only its sealed image reaches the disk.
//!
//! Its tokens are every four letters in a row, with spaces and signs left out. So a word is found inside another,
//! and however a PDF has broken it. It never rules out an exhibit that matches, and the matcher has the last word.

use std::collections::HashSet;

use rusqlite::{Connection, MAIN_DB};

use super::{prepared::Prepared, query::Query};
use crate::Problem;

const GRAM_CHARS: usize = 4;
/// Prose has a quarter of this, however long it is. A text with more, such as a list of hashes, would be
/// cheaper to read than its tokens.
const MOST_GRAMS: usize = 250_000;
/// Stands for all tokens, and is longer than any.
const EVERYTHING: &str = "everything";
/// Nearly every text has a shorter word of Latin letters.
const TELLING_BYTES: usize = 3;

const SCHEMA: &str = "PRAGMA temp_store = MEMORY; CREATE VIRTUAL TABLE grams USING \
                      fts5(tokens, content = '', detail = none, columnsize = 0, tokenize = ascii); BEGIN";

/// The image of an index of some texts, which it numbers from zero.
pub(super) fn build(texts: &[&[u8]]) -> Result<Vec<u8>, Problem> {
    let tokens = texts.iter().map(|it| Prepared::decode(it).map(|it| tokens_of(&it)));
    let mut database = Connection::open_in_memory().map_err(Problem::unexpected)?;
    database.execute_batch(SCHEMA).map_err(Problem::unexpected)?;
    for (nth, tokens) in (0_u32..).zip(tokens) {
        let insert = "INSERT INTO grams (rowid, tokens) VALUES (?, ?)";
        database.execute(insert, (nth, tokens?)).map_err(Problem::unexpected)?;
    }
    let pack = "INSERT INTO grams (grams) VALUES ('optimize'); COMMIT; VACUUM";
    let image = database.execute_batch(pack).and_then(|()| database.serialize(MAIN_DB));
    Ok(image.map_err(Problem::unexpected)?.to_vec())
}

/// What to ask an index for a query, unless that could rule nothing out.
pub(super) fn question(Query(terms): &Query) -> Option<String> {
    let mut tokens = Vec::new();
    for word in terms.iter().flat_map(|it| it.split(' ')).map(|it| squeezed(it.as_bytes())) {
        let grams = Vec::from_iter(grams_of(&word));
        match grams.len().checked_sub(GRAM_CHARS) {
            Some(last) => tokens.extend(grams[..=last].iter().map(|it| format!("\"{it}\""))),
            None => tokens.extend((word.len() >= TELLING_BYTES).then(|| format!("\"{word}\"*"))),
        }
    }
    // More would rule out next to nothing more.
    tokens.truncate(64);
    (!tokens.is_empty()).then(|| format!("{EVERYTHING} OR ({})", tokens.join(" AND ")))
}

/// The numbers of the texts that an index does not rule out.
pub(super) fn candidates(image: &[u8], question: &str) -> rusqlite::Result<Vec<u32>> {
    let mut database = Connection::open_in_memory()?;
    database.deserialize_read_exact(MAIN_DB, image, image.len(), true)?;
    let mut select = database.prepare("SELECT rowid FROM grams WHERE grams MATCH ?")?;
    select.query_map([question], |row| row.get(0))?.collect()
}

fn tokens_of(text: &Prepared) -> String {
    // A word may be broken over the number of a line.
    let bare = text.bare_readings();
    let readings = [text.folded.as_bytes()].into_iter().chain(bare.iter().map(|it| &**it));
    let (readings, mut grams) = (Vec::from_iter(readings.map(squeezed)), HashSet::new());
    for gram in readings.iter().flat_map(|it| grams_of(it)) {
        if grams.insert(gram) && grams.len() > MOST_GRAMS {
            return EVERYTHING.into();
        }
    }
    Vec::from_iter(grams).join(" ")
}

fn squeezed(folded: &[u8]) -> String {
    folded
        .utf8_chunks()
        .flat_map(|it| it.valid().chars())
        .filter(|it| it.is_alphanumeric())
        .collect()
}

/// One from each letter on. The last are shorter.
fn grams_of(letters: &str) -> impl Iterator<Item = &str> {
    let starts = || letters.char_indices().map(|it| it.0);
    let ends = starts().skip(GRAM_CHARS).chain(std::iter::repeat(letters.len()));
    starts().zip(ends).map(|(start, end)| &letters[start..end])
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, seq::IndexedRandom};

    use super::*;
    use crate::search::{
        matching::matches,
        prepared::{Source, prepare},
    };

    #[test]
    fn the_index_rules_out_most_texts_and_none_that_matches() {
        let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let pieces =
            ["a", "b", "é", "ß", "東", "京", "1", "2", " ", "-\n", "\n", "*", "'", "\n1 ", "\n2 "];
        let mut draw = |most: usize| {
            let length = random.random_range(1..most);
            String::from_iter((0..length).map(|_| *pieces.choose(random).unwrap()))
        };
        let texts =
            (0..200).map(|_| prepare(Source::Pages, [&*draw(60), &*draw(60)], &[]).unwrap());
        let texts = Vec::from_iter(texts);
        let image = build(&Vec::from_iter(texts.iter().map(|it| &**it))).unwrap();
        let (mut found, mut ruled_out) = (0, 0);
        for query in (0..1000).map(|_| Query::new(&draw(9))) {
            let Some(question) = question(&query) else { continue };
            let candidates = candidates(&image, &question).unwrap();
            for (nth, text) in (0..).zip(&texts) {
                let is_found =
                    !matches(&Prepared::decode(text).unwrap(), &query, 1).in_order().is_empty();
                assert!(!is_found || candidates.contains(&nth), "{:?}", query.0);
                found += usize::from(is_found);
            }
            ruled_out += texts.len() - candidates.len();
        }
        assert!(found > 1000 && ruled_out > 2 * found, "{found} found, {ruled_out} ruled out");
    }
}
