//! The characters that a terminal would obey or hide, with which 12 and 34 can read as 1234.

use tideline_api::steers_direction;
use tideline_core::appearance::takes_no_room;

/// These mark out a note between the lines. Unicode wants them drawn, but terminals give them no room.
const ANNOTATING: [char; 3] = ['\u{fff9}', '\u{fffa}', '\u{fffb}'];

/// Whether a character could drive a terminal, break a line, or reorder the text around it.
pub fn is_deceptive(char: char) -> bool {
    char.is_control() || steers_direction(char) || matches!(char, '\u{2028}' | '\u{2029}')
}

/// One line, with the replacement character for each that is deceptive or hidden, other than a tab.
pub fn with_signs(line: &str) -> String {
    let chars = Vec::from_iter(line.chars());
    let mut shown = String::with_capacity(line.len());
    let mut before = None;
    let is_blank = |char: char| char != '\t' && (takes_no_room(char) || ANNOTATING.contains(&char));
    let mut runs = chars.chunk_by(|&one, &other| is_blank(one) == is_blank(other)).peekable();
    while let Some(run) = runs.next() {
        let beside = [before, runs.peek().map(|next| next[0])];
        let is_needed = run.len() <= 2 && beside.into_iter().flatten().any(takes_hints);
        for &char in run {
            let is_seen = !is_blank(char) || (is_needed && is_hint(char));
            shown.push(if is_seen { char } else { char::REPLACEMENT_CHARACTER });
        }
        before = run.last().copied();
    }
    shown
}

/// Whether it says where a word may break, or how letters join, as many scripts and emoji need.
fn is_hint(char: char) -> bool {
    matches!(char, '\u{ad}' | '\u{34f}' | '\u{180b}'..='\u{180f}' | '\u{200b}'..='\u{200d}' | '\u{2060}')
        || matches!(char, '\u{fe00}'..='\u{fe0f}' | '\u{e0100}'..='\u{e01ef}')
}

/// Letters, Indic viramas and Thai tones, the key of a keycap, and the blocks of emoji.
fn takes_hints(char: char) -> bool {
    let is_mark_or_emoji = matches!(char, '\u{900}'..='\u{eff}' | '©' | '®' | '\u{20e3}'..='\u{2bff}' | '\u{1f300}'..='\u{1faff}');
    !char.is_numeric() && (char.is_alphabetic() || is_mark_or_emoji)
}
