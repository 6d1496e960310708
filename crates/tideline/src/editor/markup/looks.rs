//! How a file has formatted the words that suggestions add.
//!
//! No suggestion can format the words of another, so that is told in a comment. Words are paired by their spelling,
//! since the file may have cut the suggestions up, or typed among them.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use tideline_core::Attribute;

use super::{Change, Sheet};

const EMPHASES: [(Attribute, &str); 5] = [
    (Attribute::BOLD, "bold"),
    (Attribute::ITALIC, "in italics"),
    (Attribute::UNDERLINE, "underlined"),
    (Attribute::STRIKE, "struck through"),
    (Attribute::CODE, "as code"),
];
/// A word's twin is sought among so many of the same spelling.
const NAMESAKES: usize = 8;

/// How an added letter looks.
#[derive(Clone, Copy)]
struct Look<'a> {
    emphases: [bool; EMPHASES.len()],
    /// An address outside the dossier. Word has other links in forms of its own.
    address: &'a str,
    /// The style of the line that it begins, if that is known.
    style: Option<&'a str>,
}

/// Letters between white space. Only those that a change adds have a look.
#[derive(Default)]
struct Word<'a> {
    spelling: String,
    looks: Vec<Option<Look<'a>>>,
}

/// A phrase for each stretch of our words in `range` that their changes have with another look.
pub(super) fn restyled<'a>(
    sheet: &'a Sheet,
    range: Range<usize>,
    ours: impl IntoIterator<Item = &'a Change>,
    theirs: impl IntoIterator<Item = &'a Change>,
) -> Vec<String> {
    let mut namesakes = BTreeMap::<_, VecDeque<_>>::new();
    for word in words(sheet, range.clone(), theirs) {
        namesakes.entry(word.spelling.clone()).or_default().push_back(word);
    }
    let mut unmatched = Vec::from_iter(words(sheet, range, ours).into_iter().enumerate());
    unmatched.retain(|(_, word)| {
        let Some(all) = namesakes.get_mut(&word.spelling) else { return false };
        let twin = all.iter().take(NAMESAKES).position(|it| word.difference(it).is_none());
        twin.and_then(|nth| all.remove(nth)).is_none()
    });
    let mut stretches = Vec::<(String, String, usize)>::new();
    for (nth, word) in unmatched {
        let twin = namesakes.get_mut(&word.spelling).and_then(VecDeque::pop_front);
        let Some(how) = twin.and_then(|it| word.difference(&it)) else { continue };
        match stretches.last_mut() {
            Some((words, same, next)) if *same == how && *next == nth => {
                (*words, *next) = (std::mem::take(words) + " " + &word.spelling, nth + 1);
            }
            _ => stretches.push((word.spelling, how, nth + 1)),
        }
    }
    stretches.into_iter().map(|(words, how, _)| format!("“{words}” {how}")).collect()
}

/// The words that some changes would add, or add to.
fn words<'a>(
    sheet: &'a Sheet,
    range: Range<usize>,
    changes: impl IntoIterator<Item = &'a Change>,
) -> Vec<Word<'a>> {
    let kept = |it: Range<usize>| sheet.letters.get(it).unwrap_or_default().iter();
    let is_inked = |it: &&char| !it.is_whitespace();
    let mut done = range.start - kept(0..range.start).rev().take_while(is_inked).count();
    let end = range.end + kept(range.end..sheet.letters.len()).take_while(is_inked).count();
    let mut letters = Vec::new();
    for change @ (at, it) in changes {
        letters.extend(kept(done..*at).map(|&it| (it, None)));
        letters.extend(it.text.chars().zip(looks(sheet, change).into_iter().map(Some)));
        done = done.max(at + it.was.chars().count());
    }
    letters.extend(kept(done..end).map(|&it| (it, None)));
    let added =
        letters.split(|it| it.0.is_whitespace()).filter(|it| it.iter().any(|it| it.1.is_some()));
    let word = |letters: &[(char, Option<Look<'a>>)]| {
        let (spelling, looks) = letters.iter().copied().unzip();
        Word { spelling, looks }
    };
    added.map(word).collect()
}

/// The look of each letter of a change. In an export, it takes what it does not set from the text beside it.
fn looks<'a>(sheet: &'a Sheet, (at, it): &'a Change) -> Vec<Look<'a>> {
    let (end, letters) = (at + it.was.chars().count(), Vec::from_iter(it.text.chars()));
    let starts_line = |at: usize| at == 0 || sheet.letters.get(at - 1) == Some(&'\n');
    let outside = |value: &'a str| if value.contains("://") { value } else { "" };
    let links = [end, end + 1].map(|slot| sheet.value_at(Attribute::LINK, slot));
    let inherited = Look {
        emphases: EMPHASES.map(|(attribute, _)| !sheet.value_at(attribute, end).is_empty()),
        address: if links[0] == links[1] { outside(links[0]) } else { "" },
        style: None,
    };
    let mut looks = vec![inherited; letters.len()];
    if sheet.style_at(*at).is_empty() {
        let heads = looks.iter_mut().skip(1).zip(&letters).filter(|it| *it.1 == '\n');
        heads.for_each(|it| it.0.style = Some(""));
    }
    for format in &it.formats {
        let Range { start, end } = format.slots;
        // A line's style is in the slot before its first letter.
        let shift = u32::from(format.attribute != Attribute::PARAGRAPH);
        let places = start.saturating_sub(shift) as usize..end.saturating_sub(shift) as usize;
        let emphasis = EMPHASES.iter().position(|it| it.0 == format.attribute);
        for (nth, look) in looks.iter_mut().enumerate().take(places.end).skip(places.start) {
            let is_head = if nth == 0 { starts_line(*at) } else { letters[nth - 1] == '\n' };
            match (format.attribute, emphasis) {
                (_, Some(emphasis)) => look.emphases[emphasis] = !format.value.is_empty(),
                (Attribute::LINK, _) => look.address = outside(&format.value),
                (Attribute::PARAGRAPH, _) if is_head => look.style = kind_of(&format.value),
                _ => {}
            }
        }
    }
    looks
}

/// A style without its numbering, if it is one that comes back from Word as it went.
fn kind_of(style: &str) -> Option<&str> {
    let levelled = ["heading ", "bullet ", "number "].into_iter().find(|it| style.starts_with(it));
    levelled
        .and_then(|it| style.get(..=it.len()))
        .or(matches!(style, "" | "quote").then_some(style))
}

impl Word<'_> {
    /// How the first letter of `theirs` that looks otherwise does.
    fn difference(&self, theirs: &Self) -> Option<String> {
        let pairs = self.looks.iter().zip(&theirs.looks).filter_map(|(one, other)| one.zip(*other));
        let mut differences = pairs.map(|(ours, theirs)| ours.differences(theirs));
        differences.find(|it| !it.is_empty()).map(|it| it.join(" and "))
    }
}

impl Look<'_> {
    fn differences(self, theirs: Self) -> Vec<String> {
        let changed = (0..EMPHASES.len()).filter(|&it| self.emphases[it] != theirs.emphases[it]);
        let mut all = Vec::from_iter(changed.map(|nth| match theirs.emphases[nth] {
            true => EMPHASES[nth].1.to_owned(),
            false => format!("not {}", EMPHASES[nth].1),
        }));
        match theirs.address {
            same if same == self.address => {}
            "" => all.push("with no link".into()),
            address => all.push(format!("linked to {address}")),
        }
        match self.style.zip(theirs.style).filter(|it| it.0 != it.1) {
            Some((_, "")) => all.push("beginning a plain paragraph".into()),
            Some((_, style)) => all.push(format!("beginning a paragraph of the style “{style}”")),
            None => {}
        }
        all
    }
}
