//! The text that stands for a mark, and how it is found again.

use std::collections::BTreeSet;

/// No prose has these. They are not ASCII, so that a peer which counted bytes would be caught.
const OPEN: char = '⟦';
const CLOSE: char = '⟧';

/// The token of a mark.
pub fn token(mark: &str) -> String {
    format!("{OPEN}{}{CLOSE}", mark.escape_default())
}

/// The whole tokens in a text. One may have others inside it.
#[derive(Debug)]
pub struct Tokens(BTreeSet<String>);

impl Tokens {
    pub fn of(text: &str) -> Self {
        let (mut whole, mut unclosed) = (BTreeSet::new(), Vec::<String>::new());
        for letter in text.chars() {
            if letter == OPEN {
                unclosed.push(String::new());
            }
            if let Some(innermost) = unclosed.last_mut() {
                innermost.push(letter);
            }
            if letter == CLOSE {
                whole.extend(unclosed.pop());
            }
        }
        Self(whole)
    }

    pub fn has(&self, mark: &str) -> bool {
        self.0.contains(&token(mark))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_is_found_around_another_but_not_in_part() {
        let tokens = Tokens::of("the ⟦⟦inner⟧outer⟧ tide ⟦late⟧ ⟦cut");
        let found = ["inner", "outer", "late", "lat", "cut"].map(|mark| tokens.has(mark));
        assert_eq!(found, [true, true, true, false, false]);
    }
}
