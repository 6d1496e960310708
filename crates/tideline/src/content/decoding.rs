//! Reading a file as text. Whatever cannot be read with confidence is refused, never mangled.

use std::{borrow::Cow, ffi::OsStr};

use bytes::Bytes;
use encoding_rs::{Encoding, UTF_8, UTF_16BE, UTF_16LE, WINDOWS_1252};
use serde::Serialize;
use utoipa::ToSchema;

use crate::{Kind, Problem, steers_direction};

const BYTE_ORDER_MARK: char = '\u{feff}';

/// Formats that can begin with, or even consist of, bytes that would pass for text.
const SIGNATURES: [(&[u8], &str); 6] = [
    (b"%PDF-", "a PDF"),
    (b"{\\rtf", "in Rich Text Format"),
    (b"PK\x03\x04", "a Word file or another archive"),
    (b"\xd0\xcf\x11\xe0", "a Word or other Office file"),
    (b"\x89PNG", "a picture"),
    (b"\xff\xd8\xff", "a picture"),
];

/// The text of a file.
#[derive(Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct Decoded {
    /// Its characters, without any byte order mark.
    pub text: String,
    /// Whether it was read as Windows-1252. A file does not say which of the old encodings it is
    /// in, so its owner should be asked to check the accented letters.
    pub is_guess: bool,
}

/// Reads a file in UTF-8, UTF-16 or Windows-1252.
pub async fn decode(bytes: Bytes) -> Result<Decoded, Problem> {
    let decode = move || Decoded::of("it", &bytes);
    tokio::task::spawn_blocking(decode).await.map_err(Problem::unexpected)?
}

/// Reads a file's name, which an archive from Windows may have left in Windows-1252.
pub fn file_name_as_text(name: &OsStr) -> Cow<'_, str> {
    let western = || WINDOWS_1252.decode_without_bom_handling(name.as_encoded_bytes()).0;
    name.to_str().map_or_else(western, Cow::Borrowed)
}

/// The contents of the file that a text is exported as.
///
/// Whatever program opens the file would obey marks of direction, so they are left out. It would take a first
/// U+FEFF for a byte order mark, so a text that begins with one is given a real one before it.
pub fn as_exported(text: &str) -> String {
    let text = text.replace(steers_direction, "");
    if text.starts_with(BYTE_ORDER_MARK) { format!("{BYTE_ORDER_MARK}{text}") } else { text }
}

impl Decoded {
    /// Reads a file of valid UTF-8 that was exported with the text `old`. A document may hold what would pass
    /// for a PDF or for UTF-16, and its file is then taken as it is. Any other may have been saved as one.
    pub(crate) fn of_exported(name: &str, old: &str, file: String) -> Result<String, Problem> {
        let is_ordinary = Self::of(name, old.as_bytes()).is_ok_and(|it| it.text == old);
        if is_ordinary {
            return Self::of(name, file.as_bytes()).map(|it| it.text);
        }
        let marks = |text: &str| text.chars().take_while(|&it| it == BYTE_ORDER_MARK).count();
        let has_own_mark = marks(&file) > marks(&old.replace(steers_direction, ""));
        Ok(file.chars().skip(has_own_mark.into()).collect())
    }

    /// Reads the bytes of a file, which any problem will call `name`.
    pub fn of(name: &str, bytes: &[u8]) -> Result<Self, Problem> {
        let not_text = |what: &str| {
            let hint = "copy its words and paste them, or save it as plain text first";
            Kind::Invalid.because(format!("{name} is {what}"), hint)
        };
        if let Some((_, what)) = SIGNATURES.iter().find(|(start, _)| bytes.starts_with(start)) {
            return Err(not_text(&format!("{what}, and not plain text")));
        }
        let (encoding, mark_bytes) = Encoding::for_bom(bytes).unwrap_or_else(|| (guess(bytes), 0));
        let text =
            encoding.decode_without_bom_handling_and_without_replacement(&bytes[mark_bytes..]);
        // Bytes are seldom valid UTF-8 by accident, so there a stray control character is believed.
        let is_binary = |char: char| {
            char == '\0'
                || encoding != UTF_8 && char.is_control() && !"\t\n\r\x0b\x0c".contains(char)
        };
        let text = text.filter(|text| !text.contains(is_binary));
        let text = text.ok_or_else(|| not_text("not plain text"))?.into_owned();
        let is_guess = encoding == WINDOWS_1252;
        if is_guess && !looks_western(bytes) {
            let cause =
                format!("{name} is damaged, or in an encoding that cannot be told for sure");
            return Err(Kind::Invalid.because(cause, "open it and save it again as UTF-8"));
        }
        Ok(Self { text, is_guess })
    }
}

/// The encoding of a file with no byte order mark. UTF-16 shows by its zeros, which for spaces,
/// digits and Latin letters all fall on one side of each pair of bytes.
fn guess(bytes: &[u8]) -> &'static Encoding {
    let zeros = |side: usize| bytes.iter().skip(side).step_by(2).filter(|&&byte| byte == 0).count();
    let is_high_side = |high: usize, low: usize| high > 4 * low && high > bytes.len() / 40;
    match (zeros(0), zeros(1)) {
        (first, second) if is_high_side(second, first) => UTF_16LE,
        (first, second) if is_high_side(first, second) => UTF_16BE,
        _ if str::from_utf8(bytes).is_ok() => UTF_8,
        _ => WINDOWS_1252,
    }
}

/// In Western languages, bytes beyond ASCII mostly stand alone. In damaged UTF-8 they mostly form
/// valid sequences, and in other scripts they form whole words.
fn looks_western(bytes: &[u8]) -> bool {
    let (mut alone, mut together) = (0, 0);
    for run in bytes.split(u8::is_ascii) {
        let is_word = run.len() > 3 && run.iter().any(|&byte| byte != run[0]);
        if is_word || str::from_utf8(run).is_ok() {
            together += run.len();
        } else {
            alone += run.len();
        }
    }
    alone > together
}

#[cfg(test)]
mod tests {
    use super::*;

    const WESTERN: &str = "Café “Größe” — £400 ————\r\n";

    fn utf16(text: &str, to_bytes: fn(u16) -> [u8; 2]) -> Vec<u8> {
        text.encode_utf16().flat_map(to_bytes).collect()
    }

    #[test]
    fn unicode_is_read_with_or_without_a_byte_order_mark() {
        for text in [WESTERN, "Пирс продан в марте", "The 潮 is 🌊", ""] {
            for file in [text.to_owned(), format!("\u{feff}{text}")] {
                let forms =
                    [utf16(&file, u16::to_le_bytes), utf16(&file, u16::to_be_bytes), file.into()];
                for bytes in forms {
                    let decoded = Decoded::of("it", &bytes).ok();
                    assert_eq!(decoded, Some(Decoded { text: text.into(), is_guess: false }));
                }
            }
        }
    }

    #[test]
    fn windows_1252_is_read_and_said_to_be_a_guess() {
        let decoded = Decoded::of("it", &WINDOWS_1252.encode(WESTERN).0).ok();
        assert_eq!(decoded, Some(Decoded { text: WESTERN.into(), is_guess: true }));
    }

    #[test]
    fn what_would_be_mangled_is_refused() {
        let files: [&[u8]; 8] = [
            b"%PDF-1.4\n1 0 obj << /Type /Catalog >> endobj",
            b"GIF89a\x01\x00\x01\x00\x80\x00\x00\xff\xff\xff",
            b"\x1f\x8b\x08 and then anything",
            b"\xff\xfeA\x00\x00\xd8",
            b"\xff\xfe\x00\x00A\x00\x00\x00",
            &["Café in Zürich".as_bytes(), b" \xe2"].concat(),
            &encoding_rs::WINDOWS_1251.encode("Пирс продан").0,
            &encoding_rs::GBK.encode("码头已经出售").0,
        ];
        for bytes in files {
            assert!(Decoded::of("it", bytes).is_err(), "{bytes:?}");
        }
    }
}
