//! JSON and XML may write any letter as a code. It is found, and quoted, as the letter.

use html5gum::{Token, Tokenizer};
use serde::de::IgnoredAny;
use serde_json::Deserializer;

const UNKNOWN_CODE: &str = "has codes for letters that were not understood";
/// No character's name is longer.
const REFERENCE_BYTES: usize = 40;

/// The text with its codes read, if it is JSON or XML, and why some were not.
pub fn unescaped(text: String) -> (String, Option<&'static str>) {
    let (plain, is_whole) = match text.trim_start().as_bytes() {
        [b'{' | b'[' | b'"', ..] if text.contains('\\') && is_json(&text) => of_json(&text),
        [b'<', ..] if text.contains('&') => of_xml(&text),
        _ => (text, true),
    };
    (plain, (!is_whole).then_some(UNKNOWN_CODE))
}

/// A log has a value on each line, and may be cut short or damaged further on.
fn is_json(text: &str) -> bool {
    let mut values = Deserializer::from_str(text).into_iter::<IgnoredAny>();
    let is_sound = |it: Result<_, serde_json::Error>| it.err().is_none_or(|it| it.is_eof());
    let opening = String::from_iter(text.chars().filter(|it| !it.is_whitespace()).take(3));
    opening.trim_start_matches('[').starts_with("{\"") || values.all(is_sound)
}

fn of_json(mut rest: &str) -> (String, bool) {
    let (mut plain, mut is_whole) = (String::with_capacity(rest.len()), true);
    while let Some(at) = rest.find('\\') {
        plain += &rest[..at];
        // An escape is a sign, a code, or a pair of codes.
        let read = |bytes| {
            let code = rest[at..].get(..bytes)?;
            Some((serde_json::from_str::<String>(&format!("\"{code}\"")).ok()?, bytes))
        };
        let letter = [2, 6, 12].into_iter().find_map(read);
        is_whole &= letter.is_some();
        let (letter, bytes) = letter.unwrap_or(("\\".into(), 1));
        // A blank line would end the paragraph, which is the value.
        plain.extend(letter.chars().map(|it| if it.is_control() { ' ' } else { it }));
        rest = &rest[at + bytes..];
    }
    (plain + rest, is_whole)
}

fn of_xml(mut rest: &str) -> (String, bool) {
    let (mut plain, mut is_whole) = (String::with_capacity(rest.len()), true);
    while let Some(at) = rest.find(['&', '<']) {
        plain += &rest[..at];
        rest = &rest[at..];
        let is_in_name = |it: &u8| it.is_ascii_alphanumeric() || *it == b'#';
        let name = rest.bytes().skip(1).take(REFERENCE_BYTES).take_while(is_in_name).count();
        let is_reference = rest.starts_with('&') && name > 0 && rest[name + 1..].starts_with(';');
        let end = match is_reference {
            true => name + 2,
            false if rest.starts_with("<![CDATA[") => rest.find("]]>").unwrap_or(rest.len()),
            false => 1,
        };
        let letter = is_reference.then(|| letter_of(&rest[..end]));
        is_whole &= letter != Some(None);
        plain += letter.flatten().as_deref().unwrap_or(&rest[..end]);
        rest = &rest[end..];
    }
    (plain + rest, is_whole)
}

/// A file's own names for letters are nearly always those of HTML.
fn letter_of(reference: &str) -> Option<String> {
    let Token::String(letter) = Tokenizer::new(reference).flatten().next()? else { return None };
    let letter = String::from_utf8_lossy(&letter).into_owned();
    (letter == ";" || !letter.ends_with(';')).then_some(letter)
}
