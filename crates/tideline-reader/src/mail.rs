//! The words of an e-mail or a mailbox, with its attachments.

use std::collections::HashSet;

use mail_parser::{HeaderValue, Message, MessageParser, MimeHeaders, PartType};
use unicode_normalization::UnicodeNormalization;

use crate::{
    BYTE_ORDER_MARK, Context, DAMAGED, MISREAD, Reading, limits, page,
    quoting::{STROKE, UNDERLINE, paragraphs_of},
};

const HEAD_BYTES: usize = 64 << 10;
/// One of these makes a text an e-mail.
const TELLING_FIELDS: [&str; 5] =
    ["from", "received", "mime-version", "message-id", "content-type"];
/// The fields that are only for programs, and how the names of others begin.
const TECHNICAL_FIELDS: [&str; 4] = ["references", "in-reply-to", "return-path", "received"];
const TECHNICAL_FAMILIES: [&str; 8] =
    ["received-", "content-", "mime-", "message-", "dkim-", "arc-", "authentication-", "x-"];

/// The e-mail that a file holds, if it does. A saved one may begin with a byte order mark, blank lines, or
/// the length that Apple Mail notes.
pub fn within(file: &[u8]) -> Option<&[u8]> {
    let file = file.strip_prefix(BYTE_ORDER_MARK).unwrap_or(file).trim_ascii_start();
    let first = file.split_inclusive(|&it| it == b'\n').next()?;
    let is_length =
        first.ends_with(b" \n") && first.trim_ascii_end().iter().all(u8::is_ascii_digit);
    let mail = if is_length { &file[first.len()..] } else { file };
    let head = String::from_utf8_lossy(head_of(&mail[..mail.len().min(HEAD_BYTES)]));
    let is_telling = |line| field_of(line).is_some_and(|it| TELLING_FIELDS.contains(&&*it));
    let begins_well = head.starts_with("From ") || field_of(&head).is_some();
    (begins_well && head.lines().any(is_telling)).then_some(mail)
}

pub fn read(mailbox: &[u8], context: Context) -> Reading {
    let (mut reading, mut attachments) = (Reading::default(), Vec::new());
    for source in messages_in(mailbox) {
        let Some(message) = MessageParser::default().parse(source) else {
            reading.note_gap(Some(DAMAGED));
            continue;
        };
        add_message(&mut reading, &message, head_of(source));
        let named = |it: &mail_parser::MessagePart| {
            (it.attachment_name().unwrap_or_default().to_owned(), it.contents().to_vec())
        };
        attachments.extend(message.attachments().map(named));
    }
    let is_misread = reading.parts.iter().any(|it| it.contains(char::REPLACEMENT_CHARACTER));
    let is_crowded = attachments.len() > limits::INNER_FILES;
    reading
        .note_gap(is_crowded.then(|| format!("has more than {} attachments", limits::INNER_FILES)));
    reading.note_gap(is_misread.then_some(MISREAD));
    for (name, file) in attachments.into_iter().take(limits::INNER_FILES) {
        context.add_inner(&mut reading, "an attachment", &name, file);
    }
    reading
}

fn add_message(reading: &mut Reading, message: &Message, head: &[u8]) {
    let mut parts = fields_of(message, head);
    let (mut plain, mut drawn) = (Vec::new(), Vec::new());
    let mut bodies = [&message.text_body[..], &message.html_body].concat();
    bodies.sort_unstable();
    bodies.dedup();
    for part in bodies.into_iter().filter_map(|it| message.part(it)) {
        match &part.body {
            PartType::Text(text) => plain.extend(paragraphs_of(&without_repeated_quoting(text))),
            PartType::Html(html) => {
                let page = page::read(html);
                reading.note_gap(page.gap);
                drawn.extend(page.parts);
            }
            _ => {}
        }
    }
    parts.extend(without_flattened(plain, &drawn));
    // The two forms of a message need not say the same.
    let squeezed = |text: &String| Vec::from_iter(text.split_whitespace()).join(" ");
    let said = HashSet::<String>::from_iter(parts.iter().map(squeezed));
    parts.extend(drawn.into_iter().filter(|it| !said.contains(&squeezed(it))));
    reading.parts.extend(parts.into_iter().filter(|it| !it.trim().is_empty()));
}

/// Its subject, its people, and its other fields that people write.
fn fields_of(message: &Message, head: &[u8]) -> Vec<String> {
    let (mut people, mut others) = (Vec::new(), Vec::new());
    let name_of = |header: &mail_parser::Header| header.name.as_str().to_lowercase();
    // A memorandum may only look like an e-mail, and have its words in any field.
    if !message.headers().iter().any(|it| TELLING_FIELDS[2..].contains(&&*name_of(it))) {
        let head = String::from_utf8_lossy(head);
        if !head.contains("=?") {
            return vec![head.into()];
        }
    }
    for header in message.headers() {
        let name = name_of(header);
        let is_technical = TECHNICAL_FIELDS.contains(&&*name)
            || TECHNICAL_FAMILIES.iter().any(|it| name.starts_with(it));
        let written = header.offset_start as usize..header.offset_end as usize;
        let written =
            String::from_utf8_lossy(message.raw_message().get(written).unwrap_or_default());
        match &header.value {
            _ if is_technical || name == "subject" => {}
            HeaderValue::Address(addresses) => people.extend(
                addresses
                    .iter()
                    .map(|it| Vec::from_iter(it.name().into_iter().chain(it.address())).join(" ")),
            ),
            value => others.push(format!("{name} {}", value.as_text().unwrap_or(written.trim()))),
        }
    }
    vec![message.subject().unwrap_or_default().into(), people.join(", "), others.join(" ")]
}

/// A reply has these marks before every line that it quotes, where they would part a phrase.
fn without_repeated_quoting(text: &str) -> String {
    let mut goes_on = false;
    let strip = |line: &'_ str| {
        let words = line.trim_start_matches(['>', ' ']);
        let is_quoted = line.starts_with('>');
        let was_quoting = std::mem::replace(&mut goes_on, is_quoted && !words.trim().is_empty());
        String::from(if was_quoting && is_quoted { words } else { line })
    };
    text.split_inclusive('\n').map(strip).collect()
}

/// Leaves out each plain paragraph that only repeats the page, without its striking or its raised figures.
fn without_flattened(mut plain: Vec<String>, page: &[String]) -> Vec<String> {
    // These are what the plain form adds for line breaks, emphasis and quoting.
    let bare = |text: &str| text.replace(|it: char| it.is_whitespace() || "*_>^~".contains(it), "");
    let flat = |text: &str| String::from_iter(text.replace([STROKE, UNDERLINE], "").nfkc());
    let drawn = bare(&page.concat());
    if drawn
        .contains(|it| matches!(it, STROKE | UNDERLINE | '¹' | '²' | '³' | '\u{2070}'..='\u{208e}'))
    {
        let flattened = flat(&drawn);
        plain.retain(|it| drawn.contains(&bare(it)) || !flattened.contains(&flat(&bare(it))));
    }
    plain
}

/// The messages of a mailbox, each of which follows a line with its sender and its time.
fn messages_in(mailbox: &[u8]) -> Vec<&[u8]> {
    if !mailbox.starts_with(b"From ") {
        return vec![mailbox];
    }
    let (mut messages, mut start, mut at) = (Vec::new(), 0, 0);
    let mut lines = mailbox.split_inclusive(|&it| it == b'\n').peekable();
    while let Some(line) = lines.next() {
        let has_time = || line.windows(3).any(|it| it[1] == b':' && it[2].is_ascii_digit());
        let is_field = |next: &&[u8]| field_of(&String::from_utf8_lossy(next)).is_some();
        if line.starts_with(b"From ") && has_time() && lines.peek().is_some_and(is_field) {
            messages.extend((at > start).then(|| &mailbox[start..at]));
            start = at + line.len();
        }
        at += line.len();
    }
    messages.push(&mailbox[start..]);
    messages
}

/// All before the first blank line.
fn head_of(mail: &[u8]) -> &[u8] {
    let lines = mail.split_inclusive(|&it| it == b'\n');
    &mail[..lines.take_while(|it| !matches!(*it, b"\n" | b"\r\n")).map(<[u8]>::len).sum()]
}

/// The name of the field with which a line begins, in lower case.
fn field_of(line: &str) -> Option<String> {
    let (name, _) = line.split_once(':')?;
    let is_plain = name.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'-' || it == b'_');
    (is_plain && !name.is_empty()).then(|| name.to_lowercase())
}
