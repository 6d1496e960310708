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
        let (view, wanted) = (dossier.now(), Vec::from_iter(words.chars().flat_map(fold)));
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
    let end_of_match = move |start: usize| {
        let mut letters = (start..text.len()).flat_map(|at| fold(text[at]).map(move |it| (at, it)));
        let mut last = None;
        for &letter in wanted {
            let (at, _) = letters.next().filter(|it| it.1 == letter)?;
            // An accent that is a character of its own begins no match.
            last = Some(at).filter(|_| last.is_some() || at == start);
            last?;
        }
        let accents = text[last? + 1..].iter().take_while(|&&it| is_accent(it)).count();
        Some(last? + 1 + accents)
    };
    (0..text.len()).filter_map(move |start| Some(start..end_of_match(start)?))
}

/// A character in lower case and without accents, and a curly quote as a straight one.
fn fold(char: char) -> impl Iterator<Item = char> {
    let ascii = char.is_ascii().then(|| char.to_ascii_lowercase());
    let parts = ascii.is_none().then(|| char.nfd().flat_map(char::to_lowercase));
    let plain = |letter| match letter {
        'ø' => 'o',
        'ł' => 'l',
        'đ' => 'd',
        'ς' => 'σ',
        '‘' | '’' => '\'',
        '“' | '”' => '"',
        _ => letter,
    };
    ascii.into_iter().chain(parts.into_iter().flatten().filter(|&it| !is_accent(it)).map(plain))
}

/// Whether a mark is one that Latin, Greek and Cyrillic letters take. Those of other scripts are vowels.
fn is_accent(char: char) -> bool {
    matches!(char, '\u{300}'..='\u{36f}')
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_forgives_case_and_accents_and_keeps_positions_true() {
        let text = Vec::from_iter("Café, CAFE\u{301}, cafe in Łódź. O’Neil".chars());
        let find = |words: &str| {
            let wanted = Vec::from_iter(words.chars().flat_map(fold));
            Vec::from_iter(places_in(&text, &wanted).map(|it| (it.start, it.end)))
        };
        assert_eq!(find("cafè"), [(0, 4), (6, 11), (13, 17)]);
        assert_eq!(find(", "), [(4, 6), (11, 13)]);
        assert_eq!(find("lodz. o'n"), [(21, 30)]);
        assert_eq!(find(""), []);
    }
}
