//! The words of one exhibit, as a search reads them, a stretch at a time.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{prepared::Prepared, texts::Listed};
use crate::{Kind, Problem, Service, exhibits::Meant, notes::Priority};

/// A page draws so much at once without a pause.
const STRETCH_BYTES: usize = 100_000;

/// Which of an exhibit's words are wanted.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Stretch {
    /// A place in them, as a search or an earlier answer gives it. By default, the start.
    pub at: Option<usize>,
    /// The length of the match that is there, if one is to be marked.
    pub length: Option<usize>,
}

/// A stretch of an exhibit's words.
#[derive(Serialize, ToSchema)]
pub struct ExhibitWords {
    /// Its paragraphs, rows or pages. A very long one is parted between stretches.
    pub parts: Vec<ExhibitPart>,
    /// A place in the stretch before, if there is one.
    pub earlier: Option<usize>,
    /// A place in the next.
    pub later: Option<usize>,
    /// Why some or all of the exhibit's words are missing, in words that follow its name.
    pub gap: Option<String>,
}

/// A paragraph, a row or a page.
#[derive(Serialize, ToSchema)]
pub struct ExhibitPart {
    /// Where it is, such as "Fees, row 12".
    pub place: Option<String>,
    /// Its words before the match, in it, and after it.
    pub words: [String; 3],
}

/// The words of an exhibit that has been fetched.
pub async fn exhibit_words(
    service: &Service,
    dossier: &str,
    exhibit: String,
    Stretch { at, length }: Stretch,
) -> Result<ExhibitWords, Problem> {
    let (id, exhibit) = service.find_exhibit(dossier, exhibit, Meant::Listed).await?;
    let exhibit = Listed::of(exhibit);
    let read = service.read_exhibit(id, &exhibit, 0, Priority::Asked).await;
    let hint = "fetch it, and try again";
    let (entry, text) =
        read.map_err(|why| Kind::Conflict.because(format!("that exhibit {why}"), hint))?;
    let cut = move || Ok(stretch(&Prepared::decode(&text)?, at.unwrap_or(0), length.unwrap_or(0)));
    service.aside(cut).await?.map(|it| ExhibitWords { gap: entry.gap, ..it })
}

fn stretch(prepared: &Prepared, at: usize, length: usize) -> ExhibitWords {
    let text = prepared.text;
    let marked = [at, at.saturating_add(length)].map(|it| text.floor_char_boundary(it));
    // Stretches are parted at the end of a line or of a word, if there is one near.
    let boundary = |nth: usize| {
        let even = text.floor_char_boundary(nth * STRETCH_BYTES);
        let near = text.floor_char_boundary(even.saturating_sub(STRETCH_BYTES / 10));
        let pause = ['\n', ' '].into_iter().find_map(|it| text[near..even].rfind(it));
        pause.filter(|_| even < text.len()).map_or(even, |it| near + it + 1)
    };
    let nth = marked[0].min(text.len().saturating_sub(1)) / STRETCH_BYTES;
    let nth = nth + usize::from(boundary(nth + 1) <= marked[0] && marked[0] < text.len());
    let (start, end) = (boundary(nth), boundary(nth + 1).max(marked[1].min(boundary(nth + 2))));
    let describe = |part| {
        let extent = prepared.extent(part).filter(|it| it.start < end)?;
        let (from, to) = (extent.start.max(start), extent.end.min(end).max(start));
        let [first, last] = marked.map(|it| it.clamp(from, to));
        let words = [from..first, first..last, last..to].map(|it| text[it].into());
        Some(ExhibitPart { place: prepared.label(part).map(String::from), words })
    };
    ExhibitWords {
        parts: (prepared.part_at_written(start)..).map_while(describe).collect(),
        earlier: start.checked_sub(1),
        later: Some(boundary(nth + 1)).filter(|&it| it < text.len()),
        gap: None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::search::prepared::{Source, prepare};

    #[test]
    fn the_stretches_of_a_long_text_have_each_word_once() {
        let long = "Œuvre 45,000 ".repeat(30_000);
        let bytes = prepare(Source::Paragraphs, ["First", &long, "Last"], &[]).unwrap();
        let text = Prepared::decode(&bytes).unwrap();
        let all = std::iter::successors(Some(stretch(&text, 0, 0)), |it| {
            Some(stretch(&text, it.later?, 0))
        });
        let parts = Vec::from_iter(all.flat_map(|it| it.parts).map(|it| it.words.concat()));
        assert!(parts.len() > 5 && parts.iter().all(|it| !it.starts_with(['0', ','])));
        assert_eq!(parts.concat(), format!("First{long}Last"));
        let last = stretch(&text, text.text.len() - 4, 2).parts.pop().unwrap();
        assert_eq!(last.words, ["", "La", "st"]);
        assert!(!stretch(&text, usize::MAX, usize::MAX).parts.is_empty());
    }
}
