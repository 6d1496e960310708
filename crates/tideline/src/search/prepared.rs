//! A text with all that a search needs of it worked out, in a form that is searched just as it is stored.

use std::ops::Range;

use minicbor::{Decode, Encode, bytes::ByteSlice};

use super::{
    folding::{fold, is_optional_mark},
    furniture::{BLANK, Page, Row},
};
use crate::{Problem, notes::encode};

/// A place in the folded text is unfolded from the last signpost, which is at most so many bytes back.
const SIGNPOST_BYTES: usize = 128;
/// The editor draws this as the number of a footnote, which is no part of the words around it.
const NOTE_SIGN: &str = "†";

/// What kind of text.
#[derive(Clone, Copy, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub(super) enum Source {
    /// A document, whose parts are its lines, or a comment.
    #[n(0)]
    Typed,
    /// The paragraphs or rows of an exhibit, whose words may be hyphenated at a line's end.
    #[n(1)]
    Paragraphs,
    /// The pages of a PDF, whose spaces are only guessed.
    #[n(2)]
    Pages,
}

/// Each table is rows of little-endian numbers.
#[derive(Encode, Decode)]
pub(super) struct Prepared<'a> {
    #[n(0)]
    pub source: Source,
    /// As it is written, with a line end between its parts.
    #[b(1)]
    pub text: &'a str,
    /// With one space for any several.
    #[b(2)]
    pub folded: &'a str,
    /// Places that are the same: the byte of the folded text, and the byte and character of the written.
    #[b(3)]
    signposts: &'a ByteSlice,
    /// The byte at which each part begins, in the folded text and in the written.
    #[b(4)]
    parts: &'a ByteSlice,
    /// Where each stretch of furniture starts and ends in the folded text.
    #[b(5)]
    furniture: &'a ByteSlice,
    /// The same with the footnotes, if there are any.
    #[b(6)]
    with_footnotes: &'a ByteSlice,
    /// Where some of the parts are.
    #[b(7)]
    labels: Vec<(u32, &'a str)>,
}

/// A place in the written text.
#[derive(Clone, Copy)]
pub(super) struct Position {
    pub byte: usize,
    pub char: usize,
}

/// The bytes of a [`Prepared`].
pub(super) fn prepare<'a>(
    source: Source,
    written: impl IntoIterator<Item = &'a str>,
    labels: &[(u32, String)],
) -> Result<Vec<u8>, Problem> {
    let (mut text, mut folded, mut chars) = (String::new(), String::new(), 0);
    let (mut signposts, mut parts, mut rows, mut next_signpost) =
        (Vec::new(), Vec::new(), Vec::new(), 0);
    for (part, words) in written.into_iter().enumerate() {
        put(&mut parts, [folded.len(), text.len()]);
        for line in words.split('\n') {
            let start = folded.len();
            for (at, char) in line.char_indices().chain([(line.len(), '\n')]) {
                if text.len() + at >= next_signpost {
                    put(&mut signposts, [folded.len(), text.len() + at, chars]);
                    next_signpost = text.len() + at + SIGNPOST_BYTES;
                }
                fold_onto(char, folded.is_empty() || folded.ends_with(' '), |it| folded.push(it));
                chars += 1;
            }
            text.extend([line, "\n"]);
            rows.extend(
                (folded.len() > start).then(|| Row { bytes: start..folded.len() - 1, part }),
            );
        }
    }
    text.pop();
    let mut page = Page::new(&folded, &rows, source == Source::Pages);
    for (at, sign) in folded.match_indices(NOTE_SIGN).filter(|_| source == Source::Typed) {
        page.bare[at..at + sign.len()].fill(BLANK);
    }
    let furniture = blanks_in(&page.bare);
    if source == Source::Pages {
        page.blank_footnotes();
    }
    let with_footnotes =
        Some(blanks_in(&page.bare)).filter(|it| *it != furniture).unwrap_or_default();
    let [signposts, parts, furniture, with_footnotes] =
        [&signposts, &parts, &furniture, &with_footnotes].map(|it| it.as_slice().into());
    let labels = labels.iter().map(|(part, label)| (*part, &**label)).collect();
    encode(&Prepared {
        source,
        text: &text,
        folded: &folded,
        signposts,
        parts,
        furniture,
        with_footnotes,
        labels,
    })
}

/// Gives what a character folds to, but no space after another.
fn fold_onto(char: char, mut follows_space: bool, mut give: impl FnMut(char)) {
    fold(char, |letter| {
        if !std::mem::replace(&mut follows_space, letter == ' ') || letter != ' ' {
            give(letter);
        }
    });
}

fn put<const N: usize>(table: &mut Vec<u8>, row: [usize; N]) {
    table.extend(row.into_iter().flat_map(|it| (it as u32).to_le_bytes()));
}

fn blanks_in(bare: &[u8]) -> Vec<u8> {
    let (mut table, mut end) = (Vec::new(), 0);
    while let Some(start) = memchr::memchr(BLANK, &bare[end..]).map(|it| end + it) {
        end = start + bare[start..].iter().take_while(|&&it| it == BLANK).count();
        put(&mut table, [start, end]);
    }
    table
}

/// The rows of a table, each of which has `N` numbers.
struct Table<'a, const N: usize>(&'a [[[u8; 4]; N]]);

impl<'a, const N: usize> Table<'a, N> {
    fn of(bytes: &'a [u8]) -> Self {
        Self(bytes.as_chunks().0.as_chunks().0)
    }

    fn get(&self, nth: usize) -> Option<[usize; N]> {
        Some(self.0.get(nth)?.map(|it| u32::from_le_bytes(it) as usize))
    }

    /// The last row that has at most `value` in a column that is in order.
    fn last_up_to(&self, column: usize, value: usize) -> usize {
        self.0
            .partition_point(|it| u32::from_le_bytes(it[column]) as usize <= value)
            .saturating_sub(1)
    }
}

impl<'a> Prepared<'a> {
    pub fn decode(bytes: &'a [u8]) -> Result<Self, Problem> {
        minicbor::decode(bytes).map_err(Problem::unexpected)
    }

    /// The folded text with its furniture blanked, and then its footnotes too, as far as it has any.
    pub fn bare_readings(&self) -> Vec<Vec<u8>> {
        let blanked = |table: &&ByteSlice| {
            let (table, mut bare) = (Table::of(table), Vec::from(self.folded));
            (0..)
                .map_while(|nth| table.get(nth))
                .for_each(|[start, end]| bare[start..end].fill(BLANK));
            bare
        };
        [self.furniture, self.with_footnotes]
            .iter()
            .filter(|it| !it.is_empty())
            .map(blanked)
            .collect()
    }

    /// The part that has a byte of the folded text.
    pub fn part_at(&self, folded: usize) -> usize {
        Table::<2>::of(self.parts).last_up_to(0, folded)
    }

    /// The part that has a byte of the written text.
    pub fn part_at_written(&self, byte: usize) -> usize {
        Table::<2>::of(self.parts).last_up_to(1, byte)
    }

    /// Where a part is in the written text, if there is such a part.
    pub fn extent(&self, part: usize) -> Option<Range<usize>> {
        let parts = Table::<2>::of(self.parts);
        Some(parts.get(part)?[1]..parts.get(part + 1).map_or(self.text.len(), |it| it[1] - 1))
    }

    pub fn label(&self, part: usize) -> Option<&'a str> {
        let found = self.labels.binary_search_by_key(&(part as u32), |it| it.0);
        found.ok().map(|nth| self.labels[nth].1)
    }

    /// The stretch of the written text for one of the folded. It takes in the accents of its last letter.
    pub fn unfold(&self, folded: Range<usize>) -> [Position; 2] {
        let (start, mut end) = (self.source_of(folded.start), self.source_of(folded.end - 1));
        for (nth, char) in self.text[end.byte..].chars().enumerate() {
            if nth > 0 && !is_optional_mark(char) {
                break;
            }
            end = Position { byte: end.byte + char.len_utf8(), char: end.char + 1 };
        }
        [start, end]
    }

    /// The character that gave a byte of the folded text.
    fn source_of(&self, wanted: usize) -> Position {
        let signposts = Table::<3>::of(self.signposts);
        let [mut folded, byte, char] =
            signposts.get(signposts.last_up_to(0, wanted)).unwrap_or_default();
        let mut at = Position { byte, char };
        for char in self.text[byte..].chars() {
            let follows_space = folded == 0 || self.folded.as_bytes()[folded - 1] == b' ';
            fold_onto(char, follows_space, |it| folded += it.len_utf8());
            if folded > wanted {
                break;
            }
            at = Position { byte: at.byte + char.len_utf8(), char: at.char + 1 };
        }
        at
    }
}
