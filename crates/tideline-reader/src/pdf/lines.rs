//! The words of a page in the order of reading, from the glyphs in the order of painting.

use unicode_bidi::{BidiClass, BidiInfo, Level, bidi_class};
use unicode_normalization::{UnicodeNormalization, char::is_combining_mark};

use super::painting::Glyph;
use crate::quoting::{Script, quoted};

/// A wider gap than this parts two words.
const SPACE_EMS: f64 = 0.15;
/// A glyph that is further above or below the last begins a line.
const LINE_EMS: f64 = 0.6;
/// A figure is raised if it is so far above its neighbour, and no larger than this share of it.
const RAISED_EMS: f64 = 0.2;
const RAISED_SIZE: f64 = 0.9;

pub fn words_of(mut glyphs: Vec<Glyph>) -> String {
    // Some files make letters bold by painting them twice.
    glyphs.dedup_by(|next, one| {
        next.text == one.text
            && (next.start - one.start).length() < one.em / 20.0
            && one.start != one.end
    });
    let is_in_line = |one: &Glyph, next: &Glyph| {
        one.direction.dot(next.direction) > 0.9
            && rise(one, next).abs() <= LINE_EMS * one.em.max(next.em)
    };
    let lines = glyphs.chunk_by_mut(is_in_line).map(|line| with_accents(&words_in(line)));
    Vec::from_iter(lines).join("\n")
}

/// How far the `next` glyph is above the line of the `one`.
fn rise(one: &Glyph, next: &Glyph) -> f64 {
    one.direction.cross(next.start - one.start)
}

fn words_in(line: &mut [Glyph]) -> String {
    let count = |is: fn(BidiClass) -> bool| {
        line.iter().flat_map(|it| it.text.chars()).filter(|&it| is(bidi_class(it))).count()
    };
    let leftward = count(|it| matches!(it, BidiClass::R | BidiClass::AL));
    if leftward == 0 {
        return spaced(line).concat();
    }
    // Arabic and Hebrew may be painted in any order, so it is their places that count.
    let level =
        if leftward >= count(|it| it == BidiClass::L) { Level::rtl() } else { Level::ltr() };
    let way = line[0].direction;
    line.sort_by(|one, other| {
        way.dot(one.start.to_vec2()).total_cmp(&way.dot(other.start.to_vec2()))
    });
    let pieces = spaced(line);
    // Laying out what is laid out already undoes that.
    let outline = String::from_iter(pieces.iter().map(|it| it.chars().next().unwrap_or(' ')));
    let outline = outline.replace(char::is_control, " ");
    let layout = BidiInfo::new(&outline, Some(level));
    let levels = Vec::from_iter(outline.char_indices().map(|(at, _)| layout.levels[at]));
    BidiInfo::reorder_visual(&levels).into_iter().map(|nth| &*pieces[nth]).collect()
}

/// What each glyph says, with a space for each gap.
fn spaced(line: &[Glyph]) -> Vec<String> {
    let (mut pieces, mut last, mut level) = (Vec::new(), None::<&Glyph>, &line[0]);
    for glyph in line {
        let is_mark = glyph.text.chars().all(is_combining_mark);
        if let Some(last) =
            last.filter(|it| !is_mark && ![it, &glyph].iter().any(|it| it.text == " "))
        {
            let (gap, em) = ((glyph.start - last.end).dot(last.direction), last.em.max(glyph.em));
            let is_far_back = (last.start - glyph.start).dot(last.direction) > em;
            pieces.extend((gap > SPACE_EMS * em || is_far_back).then(|| " ".into()));
        }
        let is_raised =
            glyph.em <= RAISED_SIZE * level.em && rise(level, glyph) >= RAISED_EMS * level.em;
        pieces.push(quoted(&glyph.text, is_raised.then_some(Script::Raised), false));
        level = if is_raised { level } else { glyph };
        last = if is_mark { last } else { Some(glyph) };
    }
    pieces
}

/// TeX paints an accent by itself, and then its letter under it.
fn with_accents(line: &str) -> String {
    let (mut words, mut chars) = (String::with_capacity(line.len()), line.chars().peekable());
    while let Some(char) = chars.next() {
        let mark = match char {
            '`' if words.ends_with(char::is_alphabetic) => Some('\u{300}'),
            'ˆ' => Some('\u{302}'),
            'ˇ' => Some('\u{30c}'),
            '¨' | '´' | '¯' | '¸' | '˘'..='˝' => char.nfkd().last(),
            _ => None,
        };
        match mark.and_then(|mark| Some([chars.next_if(|it| it.is_alphabetic())?, mark])) {
            Some(accented) => words.extend(accented),
            None => words.push(char),
        }
    }
    words
}
