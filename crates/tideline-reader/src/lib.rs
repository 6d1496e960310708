//! The words in a file: a PDF, a document, a spreadsheet, a presentation, an e-mail with its attachments, an
//! archive, a web page or plain text. Its kind goes by its bytes, since anyone can rename an exhibit.
//!
//! A hostile file can make this take any time or memory, so a peer calls it only in a process of its own.

mod escapes;
pub mod limits;
mod mail;
mod office;
mod page;
mod pdf;
mod quoting;
mod style_sheet;

use std::panic::{AssertUnwindSafe, catch_unwind};

use minicbor::{Decode, Encode};

const DAMAGED: &str = "is damaged or locked";
const MISREAD: &str = "is in an old encoding, so its accented letters may have been misread";
const UNKNOWN_KIND: &str =
    "is not a PDF, a file of Office, an e-mail or plain text in a known encoding";
/// How the files of Office 97 to 2003 and of Outlook begin, and any that Office has locked.
const COMPOUND_FILE: &[u8] = b"\xd0\xcf\x11\xe0";
const BYTE_ORDER_MARK: &[u8] = b"\xef\xbb\xbf";

/// What a file says.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Reading {
    /// The pages of a PDF, the rows of a spreadsheet, or the paragraphs of anything else.
    #[n(0)]
    pub parts: Vec<String>,
    /// Where some of those are, in their order: "Fees, row 12".
    #[n(1)]
    pub labels: Vec<(u32, String)>,
    /// Whether the parts are the pages of a PDF.
    #[n(2)]
    pub is_pdf: bool,
    /// Why some or all of its words are missing, if they are. It follows the file's name.
    #[n(3)]
    pub gap: Option<String>,
}

/// Gives the characters of plain text, and whether their encoding is a guess; or nothing for other bytes.
pub type TextDecoder = fn(&[u8]) -> Option<(String, bool)>;

/// How far into a file the reading has gone.
#[derive(Clone, Copy)]
struct Context {
    decode: TextDecoder,
    /// Inside how many e-mails and archives it is.
    depth: usize,
}

/// Reads a file.
pub fn read(file: Vec<u8>, decode: TextDecoder) -> Reading {
    let mut reading = Context { decode, depth: 0 }.read(file);
    reading.parts.iter_mut().filter(|it| !it.is_ascii()).for_each(|it| *it = quoting::plain(it));
    reading.within_limits()
}

/// What is known of a file from its size and its first kilobyte, if that leaves nothing to read.
pub fn read_start(start: &[u8], size_bytes: u64) -> Option<Reading> {
    let is_picture =
        [&b"\x89PNG\r\n\x1a\n"[..], b"\xff\xd8\xff", b"GIF87a", b"GIF89a", b"II*\0", b"MM\0*"]
            .iter()
            .any(|it| start.starts_with(it))
            || start.starts_with(b"RIFF") && start.get(8..12) == Some(b"WEBP");
    let is_media = start.get(4..8) == Some(b"ftyp") && start.starts_with(b"\0\0")
        || [&b"ID3\x03"[..], b"ID3\x04", b"OggS\0", b"\x1a\x45\xdf\xa3"]
            .iter()
            .any(|it| start.starts_with(it))
        || start.starts_with(b"RIFF") && matches!(start.get(8..12), Some(b"WAVE" | b"AVI "));
    let gap = match () {
        () if is_picture => "is a picture".into(),
        () if is_media => "is a recording or a picture".into(),
        () if size_bytes > limits::FILE_BYTES => {
            format!("is too large: the limit is {} MB", limits::FILE_BYTES >> 20)
        }
        () => return None,
    };
    Some(Reading { is_pdf: pdf::start_of(start).is_some(), ..Reading::unread(gap) })
}

impl Context {
    fn read(self, file: Vec<u8>) -> Reading {
        if let Some(known) = read_start(&file, file.len() as u64) {
            return known;
        }
        let read = AssertUnwindSafe(|| self.read_by_kind(file));
        catch_unwind(read).unwrap_or_else(|_| Reading::unread(DAMAGED)).within_limits()
    }

    fn read_by_kind(self, mut file: Vec<u8>) -> Reading {
        if let Some(start) = pdf::start_of(&file) {
            file.drain(..start);
            return Reading { is_pdf: true, ..pdf::read(file) };
        }
        if file.starts_with(b"PK\x03\x04") {
            return office::read_zipped(&file, self).unwrap_or_else(Reading::unread);
        }
        if file.starts_with(COMPOUND_FILE) {
            return office::read_compound(&file, self).unwrap_or_else(Reading::unread);
        }
        if let Some(mail) = mail::within(&file) {
            return mail::read(mail, self);
        }
        let decoded = (self.decode)(&file).or_else(|| (self.decode)(&without_stray_nuls(file)?));
        let Some((text, is_guess)) = decoded else {
            return Reading::unread(UNKNOWN_KIND);
        };
        let mut reading = match page::is_page(&text) {
            true => page::read(&text),
            false => {
                let (text, gap) = escapes::unescaped(text);
                Reading { gap: gap.map(String::from), ..Reading::of(quoting::paragraphs_of(&text)) }
            }
        };
        reading.gap = reading.gap.or(is_guess.then(|| MISREAD.into()));
        reading
    }

    /// Adds the words of a file that is inside another to that one's `reading`. It is `what` to it.
    fn add_inner(self, reading: &mut Reading, what: &str, name: &str, file: Vec<u8>) {
        let inner = match self.depth < limits::DEEPEST_FILE {
            true => Self { depth: self.depth + 1, ..self }.read(file),
            false => Reading::unread("is nested too deeply"),
        };
        reading.note_gap(inner.gap.map(|gap| format!("has {what} that {gap}")));
        reading.parts.extend((!name.is_empty()).then(|| name.into()));
        let mut labels = inner.labels.into_iter().peekable();
        for (nth, part) in (0..).zip(inner.parts) {
            let page = inner.is_pdf.then(|| format!("page {}", nth + 1));
            let place = labels.next_if(|it| it.0 == nth).map(|it| it.1).or(page);
            let label = [(!name.is_empty()).then(|| name.to_owned()), place].into_iter().flatten();
            reading.push(part, Vec::from_iter(label).join(", "));
        }
        *reading = std::mem::take(reading).within_limits();
    }
}

/// An export from a database may end a field with a NUL. A file with many is no text.
fn without_stray_nuls(mut file: Vec<u8>) -> Option<Vec<u8>> {
    const BYTES_A_NUL: usize = 50;
    let nuls = file.iter_mut().filter(|it| **it == 0).map(|it| *it = b' ').count();
    (1..=file.len() / BYTES_A_NUL).contains(&nuls).then_some(file)
}

impl Reading {
    /// That of a file in which nothing could be read, and why.
    pub fn unread(gap: impl Into<String>) -> Self {
        Self { gap: Some(gap.into()), ..Self::default() }
    }

    fn of(parts: Vec<String>) -> Self {
        Self { parts, ..Self::default() }
    }

    fn push(&mut self, part: String, label: String) {
        self.labels.extend((!label.is_empty()).then_some((self.parts.len() as u32, label)));
        self.parts.push(part);
    }

    /// The first reason stays.
    fn note_gap(&mut self, gap: Option<impl Into<String>>) {
        self.gap = self.gap.take().or(gap.map(Into::into));
    }

    fn within_limits(mut self) -> Self {
        let mut room = limits::TEXT_BYTES;
        let is_too_long = |part: &String| {
            let cost = part.len() + limits::PART_BYTES;
            cost > room || {
                room -= cost;
                false
            }
        };
        if let Some(last) = self.parts.iter().position(is_too_long) {
            self.parts.truncate(last + 1);
            let end = self.parts[last].floor_char_boundary(room);
            self.parts[last].truncate(end);
            self.labels.retain(|it| it.0 as usize <= last);
            self.gap = Some(limits::TOO_LONG.into());
        }
        self
    }
}
