//! Finding words in all the documents of a dossier, whatever their case and accents.

use std::ops::Range;

use axum::{
    Json,
    extract::{Path, Query, State},
    response::Response,
};
use serde::{Deserialize, Serialize};
use tideline_core::Dossier;
use unicode_normalization::UnicodeNormalization;
use utoipa::{IntoParams, ToSchema};

use super::{chars_of, slice};
use crate::{Problem, Service};

const HITS: usize = 200;
const CONTEXT_CHARS: usize = 70;
/// The editor draws this as the number of a footnote, which is no part of the words around it.
const NOTE_SIGN: char = '†';

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Wanted {
    words: String,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Hit {
    /// The id of its document.
    document: String,
    at: usize,
    before: String,
    text: String,
    after: String,
}

/// The first two hundred places where some words appear.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/search",
    params(("dossier" = String, Path), Wanted), responses((status = OK, body = Vec<Hit>)))]
pub(super) async fn search(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Query(Wanted { words }): Query<Wanted>,
) -> Result<Response, Problem> {
    let scan = move |dossier: &Dossier| {
        let (view, wanted) = (dossier.now(), letters_of(&words));
        let hits = view.documents().into_iter().flat_map(|document| {
            let text = chars_of(&view, document.root);
            Vec::from_iter(hits_in(&document.id.to_string(), &text, &wanted).take(HITS))
        });
        Ok(Json(Vec::from_iter(hits.take(HITS))))
    };
    service.view(&dossier, scan).await
}

fn hits_in(document: &str, text: &[char], wanted: &[char]) -> impl Iterator<Item = Hit> {
    places_in(text, wanted).map(|Range { start, end }| Hit {
        document: document.into(),
        at: start,
        before: slice(text, start.saturating_sub(CONTEXT_CHARS)..start),
        text: slice(text, start..end),
        after: slice(text, end..end + CONTEXT_CHARS),
    })
}

/// The positions of each stretch of a text that [folds](fold) to the wanted letters.
fn places_in(text: &[char], wanted: &[char]) -> impl Iterator<Item = Range<usize>> {
    let is_read = |&(_, char): &(usize, char)| char != NOTE_SIGN || wanted.contains(&NOTE_SIGN);
    let (positions, letters) = folded(text.iter().copied().enumerate().filter(is_read));
    let starts = 0..if wanted.is_empty() { 0 } else { letters.len() };
    starts.filter(move |&start| letters[start..].starts_with(wanted)).map(move |start| {
        let end = positions[start + wanted.len() - 1] + 1;
        positions[start]..end + text[end..].iter().take_while(|&&it| is_accent(it)).count()
    })
}

fn letters_of(words: &str) -> Vec<char> {
    folded(words.chars().enumerate()).1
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

/// Gives the plain letters that someone would type for a character, which are none if it takes no room.
fn fold(char: char, mut give: impl FnMut(char)) {
    if char.is_ascii_graphic() {
        return give(char.to_ascii_lowercase());
    }
    for letter in char.nfkd().flat_map(char::to_lowercase) {
        match letter {
            'ø' => give('o'),
            'ł' => give('l'),
            'đ' => give('d'),
            'ς' => give('σ'),
            'ß' => "ss".chars().for_each(&mut give),
            'æ' => "ae".chars().for_each(&mut give),
            'œ' => "oe".chars().for_each(&mut give),
            '‘' | '’' => give('\''),
            '“' | '”' => give('"'),
            '\u{2010}'..='\u{2015}' | '\u{2212}' => give('-'),
            _ if is_accent(letter) || is_invisible(letter) => {}
            _ if letter.is_whitespace() => give(' '),
            _ => give(letter),
        }
    }
}

/// Whether a mark is one that Latin, Greek and Cyrillic letters take. Those of other scripts are vowels.
fn is_accent(char: char) -> bool {
    matches!(char, '\u{300}'..='\u{36f}')
}

/// Soft hyphens, spaces of no width, and marks of direction.
fn is_invisible(char: char) -> bool {
    matches!(char, '\u{ad}' | '\u{61c}' | '\u{2060}' | '\u{feff}')
        || matches!(char, '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_forgives_case_and_accents_and_keeps_positions_true() {
        let text = Vec::from_iter("Café, CAFE\u{301}, cafe in Łódź. O’Neil".chars());
        let find = |words: &str| {
            let wanted = letters_of(words);
            Vec::from_iter(places_in(&text, &wanted).map(|it| (it.start, it.end)))
        };
        assert_eq!(find("cafè"), [(0, 4), (6, 11), (13, 17)]);
        assert_eq!(find(", "), [(4, 6), (11, 13)]);
        assert_eq!(find("lodz. o'n"), [(21, 30)]);
        assert_eq!(find(""), []);
    }

    #[test]
    fn a_search_passes_over_the_sign_of_a_footnote() {
        let text = Vec::from_iter("The pier† was sold.".chars());
        for words in ["pier was sold", "†"] {
            assert_eq!(places_in(&text, &letters_of(words)).count(), 1, "{words}");
        }
    }

    #[test]
    fn a_search_forgives_the_spaces_hyphens_and_ligatures_of_typesetting() {
        let text =
            Vec::from_iter("s.\u{a0} 12 in\u{ad}dem\u{200b}nity\nnon\u{2011}\u{fb01}nal".chars());
        for words in ["s. 12", "indemnity non-final", "inal", "non-f"] {
            assert_eq!(places_in(&text, &letters_of(words)).count(), 1, "{words}");
        }
    }
}
