//! Finding tickets and links in a message as mail leaves it.
//!
//! They are made of letters, digits, colons and slashes, and carry checksums. So whatever else a mail
//! program has put among those can be dropped: line breaks, marks of quotation, hyphens, unseen characters.

use crate::BadTicket;

/// What is left of a message without all that, in lower case.
pub(crate) fn unbroken(message: &str) -> String {
    // Quoted-printable mail spells out the ends of lines.
    let mut text = message.to_ascii_lowercase();
    for escape in ["=0d", "=0a", "=20", "&gt;", "&nbsp;", "<wbr>", "<br>"] {
        text = text.replace(escape, "");
    }
    text.retain(|char| char.is_ascii_alphanumeric() || matches!(char, ':' | '/'));
    text
}

/// The one thing that can be read after some `start` in `text`, if there is any `start`. A thread may
/// repeat it, whole or in part. Of those to one dossier, the first is the latest.
pub(crate) fn find<T, D: PartialEq>(
    text: &str,
    start: &str,
    read: impl Fn(&str) -> Option<T>,
    dossier: impl Fn(&T) -> D,
) -> Option<Result<T, BadTicket>> {
    text.contains(start).then(|| {
        let mut found = text.split(start).skip(1).filter_map(read);
        let first = found.next().ok_or(BadTicket::Garbled)?;
        let is_alone = found.all(|other| dossier(&other) == dossier(&first));
        is_alone.then_some(first).ok_or(BadTicket::Several)
    })
}

/// The bytes that the hexadecimal digits at the start of `text` spell.
pub(crate) fn leading_bytes(text: &str) -> Vec<u8> {
    let digits = text.bytes().take_while(u8::is_ascii_hexdigit).count();
    hex::decode(&text[..digits - digits % 2]).unwrap_or_default()
}
