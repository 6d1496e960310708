//! What the words in a search box ask for.

use super::folding::folded;

/// As they are once folded.
const QUOTATION_MARKS: [char; 4] = ['"', '„', '«', '»'];

/// The [folded] letters of each word, and of each phrase in quotation marks. All of them must be found.
#[derive(Clone)]
pub(super) struct Query(pub Vec<String>);

impl Query {
    pub fn new(words: &str) -> Self {
        let letters = Vec::from_iter(folded(words).chars());
        let is_hebrew = |at: usize| matches!(letters.get(at), Some('\u{5d0}'..='\u{5ea}'));
        let (mut parts, mut part) = (Vec::new(), String::new());
        for (at, &letter) in letters.iter().enumerate() {
            // Between two Hebrew letters, the mark makes an abbreviation.
            let abbreviates = at > 0 && is_hebrew(at - 1) && is_hebrew(at + 1);
            if QUOTATION_MARKS.contains(&letter) && !abbreviates {
                parts.push(std::mem::take(&mut part));
            } else {
                part.push(letter);
            }
        }
        let parts = parts.iter().chain([&part]).enumerate();
        let terms = parts.flat_map(|(nth, part)| part.split(move |it| it == ' ' && nth % 2 == 0));
        let terms = terms.map(|term| Vec::from_iter(term.split_whitespace()).join(" "));
        Self(terms.filter(|it| !it.is_empty()).collect())
    }

    /// Whether a name that is folded already has every term.
    pub fn fits(&self, name: &str) -> bool {
        !self.0.is_empty() && self.0.iter().all(|term| name.contains(term))
    }
}
