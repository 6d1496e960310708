//! Finding words in all the documents of a dossier, whatever their case and accents.

use std::{cell::LazyCell, ops::Range};

use serde::{Deserialize, Serialize};
use tideline_core::Dossier;
use utoipa::{IntoParams, ToSchema};

use super::{
    chars_of,
    excerpts::Striking,
    folding::{fold, is_optional_mark},
    slice,
};
use crate::{Problem, Service, Viewed};

const HITS: usize = 200;
/// As they are once folded.
const QUOTATION_MARKS: [char; 4] = ['"', '„', '«', '»'];
const CONTEXT_CHARS: usize = 70;
/// More than the number of any line has.
const NUMBER_CHARS: usize = 8;
/// The editor draws this as the number of a footnote, which is no part of the words around it.
const NOTE_SIGN: char = '†';

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Wanted {
    /// All of them must be in a document, and those in quotation marks must be together.
    words: String,
    /// At most so many places. By default, two hundred.
    limit: Option<usize>,
}

#[derive(Serialize, ToSchema)]
pub struct Hit {
    /// The id of its document.
    document: String,
    /// The name of that.
    name: String,
    /// Whether that has been deleted.
    is_deleted: bool,
    at: usize,
    before: String,
    text: String,
    after: String,
    /// Where each struck part starts and ends, counted from the start of `before`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    struck: Vec<[usize; 2]>,
    /// Whether the words are apart there, so that `text` is only the rarest of them.
    is_scattered: bool,
    /// Whether this is the last that is listed, and there are more for a higher limit to find.
    precedes_unlisted: bool,
}

/// The places where some words appear: first where they are together, and then where they are
/// apart.
pub async fn search(
    service: &Service,
    dossier: &str,
    Wanted { words, limit }: Wanted,
) -> Result<Viewed<Vec<Hit>>, Problem> {
    let scan = move |dossier: &Dossier| {
        let (view, terms, limit) = (dossier.now(), terms_of(&words), limit.unwrap_or(HITS));
        let listed = view.documents().into_iter().map(|it| (it, false));
        let deleted = view.deleted_documents().into_iter().map(|it| (it, true));
        let mut hits = [Vec::new(), Vec::new()];
        for (document, is_deleted) in listed.chain(deleted) {
            if hits[0].len() > limit {
                break;
            }
            let text = chars_of(&view, document.root);
            let striking = LazyCell::new(|| Striking::of(&view, document.root));
            for (kind, places) in places_in(&text, &terms).into_iter().enumerate() {
                let hit = |Range { start, end }| Hit {
                    document: document.id.to_string(),
                    name: document.name.to_string(),
                    is_deleted,
                    at: start,
                    before: slice(&text, start.saturating_sub(CONTEXT_CHARS)..start),
                    text: slice(&text, start..end),
                    after: slice(&text, end..end + CONTEXT_CHARS),
                    struck: striking.within(
                        start.saturating_sub(CONTEXT_CHARS)..text.len().min(end + CONTEXT_CHARS),
                    ),
                    is_scattered: kind == 1,
                    precedes_unlisted: false,
                };
                let room = limit.saturating_add(1) - hits[kind].len();
                hits[kind].extend(places.into_iter().take(room).map(hit));
            }
        }
        let mut hits = Vec::from_iter(hits.into_iter().flatten());
        let is_partial = hits.len() > limit;
        hits.truncate(limit);
        hits.last_mut().into_iter().for_each(|last| last.precedes_unlisted = is_partial);
        Ok(hits)
    };
    service.view(dossier, scan).await
}

/// The [folded](fold) letters of each word, and of each phrase in quotation marks.
fn terms_of(words: &str) -> Vec<Vec<char>> {
    let letters = folded(words.chars().enumerate()).1;
    let is_hebrew = |at: usize| matches!(letters.get(at), Some('\u{5d0}'..='\u{5ea}'));
    let (mut parts, mut part) = (Vec::new(), String::new());
    for (at, &letter) in letters.iter().enumerate() {
        // Between two Hebrew letters, the mark makes an abbreviation.
        if QUOTATION_MARKS.contains(&letter) && !(at > 0 && is_hebrew(at - 1) && is_hebrew(at + 1))
        {
            parts.push(std::mem::take(&mut part));
        } else {
            part.push(letter);
        }
    }
    let parts = parts.iter().chain([&part]).enumerate();
    let terms = parts.flat_map(|(nth, part)| part.split(move |char| char == ' ' && nth % 2 == 0));
    terms.map(|term| Vec::from_iter(term.trim().chars())).filter(|it| !it.is_empty()).collect()
}

/// Where a text has all the terms in a row, and where else it has them all. The latter is the rarest
/// term in each other paragraph that has every one, or failing both, wherever the text has that.
fn places_in(text: &[char], terms: &[Vec<char>]) -> [Vec<Range<usize>>; 2] {
    let wants_sign = terms.iter().any(|term| term.contains(&NOTE_SIGN));
    let is_read = |&(_, char): &(usize, char)| char != NOTE_SIGN || wants_sign;
    let read = || text.iter().copied().enumerate().filter(is_read);
    let mut readings = vec![folded(read())];
    // A phrase may run past the numbers of a transcript's lines, or have one among its words.
    let margin = line_numbers(text);
    if !margin.is_empty() && (terms.len() > 1 || terms.iter().any(|it| it.contains(&' '))) {
        readings.push(folded(read().filter(|(at, _)| margin.binary_search(at).is_err())));
    }
    let find = |wanted: &[char]| {
        let mut places = Vec::new();
        for (positions, letters) in readings.iter().filter(|_| !wanted.is_empty()) {
            let starts = (0..letters.len()).filter(|&start| letters[start..].starts_with(wanted));
            places.extend(starts.map(|start| {
                let end = positions[start + wanted.len() - 1] + 1;
                positions[start]
                    ..end + text[end..].iter().take_while(|&&it| is_optional_mark(it)).count()
            }));
        }
        places.sort_by_key(|it| it.start);
        places.dedup_by_key(|it| it.start);
        places
    };
    let together = find(&terms.join(&' '));
    if terms.len() < 2 {
        return [together, Vec::new()];
    }
    let found = Vec::from_iter(terms.iter().map(|term| find(term)));
    let rarest = found.iter().min_by_key(|it| it.len()).cloned().unwrap_or_default();
    let breaks = Vec::from_iter((0..text.len()).filter(|&at| text[at] == '\n'));
    let paragraph = |at: usize| breaks.partition_point(|&it| it < at);
    let touches = |places: &[Range<usize>], nth: usize| {
        let first = places.partition_point(|it| paragraph(it.end - 1) < nth);
        places.get(first).is_some_and(|it| paragraph(it.start) <= nth)
    };
    let mut apart = rarest.clone();
    apart.dedup_by_key(|it| paragraph(it.start));
    apart.retain(|it| {
        let nth = paragraph(it.start);
        !touches(&together, nth) && found.iter().all(|places| touches(places, nth))
    });
    let is_dispersed = together.is_empty() && apart.is_empty();
    [together, if is_dispersed { rarest } else { apart }]
}

/// The positions of the digits that begin a line and count on with those of a neighbour, in order.
fn line_numbers(text: &[char]) -> Vec<usize> {
    let (mut lines, mut start) = (Vec::new(), 0);
    for line in text.split(|&it| it == '\n') {
        if let Some(indent) = line.iter().position(|it| !it.is_whitespace()) {
            let word =
                line[indent..].iter().take_while(|it| !it.is_whitespace()).take(NUMBER_CHARS);
            let word = String::from_iter(word);
            let number = word.trim_end_matches(['.', ':']).parse::<u16>().ok().map(u32::from);
            lines.push((number, start + indent..start + indent + word.len()));
        }
        start += line.len() + 1;
    }
    let counts_on = |nth: usize| match lines.get(nth..nth + 2) {
        Some([(Some(one), _), (Some(next), _)]) => one + 1 == *next,
        _ => false,
    };
    let numbered = (0..lines.len()).filter(|&nth| counts_on(nth) || nth > 0 && counts_on(nth - 1));
    numbered.flat_map(|nth| lines[nth].1.clone()).collect()
}

/// The letters that a text folds to, with one space for several, after the position of each.
fn folded(text: impl Iterator<Item = (usize, char)>) -> (Vec<usize>, Vec<char>) {
    let (mut positions, mut letters) = (Vec::new(), Vec::new());
    for (at, char) in text {
        fold(char, |letter| {
            if letter != ' ' || letters.last() != Some(&' ') {
                positions.push(at);
                letters.push(letter);
            }
        });
    }
    (positions, letters)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_forgives_case_and_accents_and_keeps_positions_true() {
        let text = Vec::from_iter("Café, CAFE\u{301}, cafe in Łódź. O’Neil".chars());
        let find = |words: &str| {
            let [together, _] = places_in(&text, &terms_of(words));
            Vec::from_iter(together.into_iter().map(|it| (it.start, it.end)))
        };
        assert_eq!(find("cafè"), [(0, 4), (6, 11), (13, 17)]);
        assert_eq!(find(", "), [(4, 5), (11, 12)]);
        assert_eq!(find("lodz. o'n"), [(21, 30)]);
        assert_eq!(find(""), []);
    }

    #[test]
    fn the_peer_finds_the_spellings_that_the_editor_does() {
        let cases = include_str!("../../../../web/tests/spellings.json");
        let cases: Vec<(String, String, bool)> = serde_json::from_str(cases).unwrap();
        for (written, typed, is_found) in cases {
            let [together, _] = places_in(&Vec::from_iter(written.chars()), &terms_of(&typed));
            assert_eq!(together.len(), usize::from(is_found), "{typed} in {written}");
        }
    }

    #[test]
    fn words_are_found_apart_unless_they_are_quoted() {
        let text =
            Vec::from_iter("A purple heron.\nThe heron is purple.\nA heron.\nA pier.".chars());
        let find = |words| {
            places_in(&text, &terms_of(words))
                .map(|it| Vec::from_iter(it.iter().map(|it| it.start)))
        };
        assert_eq!(find(" purple  heron "), [vec![2], vec![29]]);
        assert_eq!(find("heron pier"), [vec![], vec![48]]);
        assert_eq!(find("heron egret"), [[0; 0]; 2]);
        for quoted in ["\"purple heron\"", "“purple heron” ", "« purple heron »", "\"purple heron"]
        {
            assert_eq!(find(quoted), [vec![2], vec![]], "{quoted}");
        }
    }

    #[test]
    fn a_phrase_runs_past_the_numbers_of_lines_and_past_no_other_figure() {
        let text = " 9 I saw the harbour\n\n10\tmaster pay\n400 pounds to the harbour master.";
        let find = |words| places_in(&Vec::from_iter(text.chars()), &terms_of(words))[0].len();
        assert_eq!(
            [find("\"harbour master\""), find("\"10 master\""), find("\"pay pounds\"")],
            [2, 1, 0]
        );
    }

    #[test]
    fn a_search_passes_over_the_sign_of_a_footnote() {
        let text = Vec::from_iter("The pier† was sold.".chars());
        for words in ["pier was sold", "†"] {
            assert_eq!(places_in(&text, &terms_of(words))[0].len(), 1, "{words}");
        }
    }

    #[test]
    fn a_search_forgives_the_spaces_hyphens_and_ligatures_of_typesetting() {
        let text =
            Vec::from_iter("s.\u{a0} 12 in\u{ad}dem\u{200b}nity\nnon\u{2011}\u{fb01}nal".chars());
        for words in ["s. 12", "indemnity non-final", "inal", "non-f"] {
            assert_eq!(places_in(&text, &terms_of(words))[0].len(), 1, "{words}");
        }
    }
}
