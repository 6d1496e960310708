//! The words of a file of Word 97 to 2003, from its table of pieces. Its formatting is not read.

use encoding_rs::{UTF_16LE, WINDOWS_1252};

use super::{Compound, Gap};
use crate::{DAMAGED, Reading, limits, quoting::paragraphs_of};

/// Places in the block with which the main stream begins.
const VERSION_AT: usize = 0x02;
const FLAGS_AT: usize = 0x0a;
const PIECES_AT: usize = 0x1a2;
const WORD_97: u32 = 0xc1;
const IS_LOCKED: u32 = 0x100;
const USES_SECOND_TABLE: u32 = 0x200;
/// In a piece's offset: it has a byte for each character.
const IS_NARROW: u32 = 1 << 30;

pub fn read(file: &mut Compound) -> Result<Reading, Gap> {
    let main = file.stream("/WordDocument").ok_or(DAMAGED)?;
    let [version, flags] = [VERSION_AT, FLAGS_AT].map(|at| number(&main, at, 2).unwrap_or(0));
    if version < WORD_97 || flags & IS_LOCKED != 0 {
        return Err("is from a Word older than 1997, or is locked");
    }
    let table = file.stream(if flags & USES_SECOND_TABLE == 0 { "/0Table" } else { "/1Table" });
    let text = table.and_then(|table| text_of(&main, &table)).ok_or(DAMAGED)?;
    let gap =
        "is in Word's old format, so words that are struck out or hidden read like any others";
    Ok(Reading { gap: Some(gap.into()), ..Reading::of(paragraphs_of(&shown(&text))) })
}

fn text_of(main: &[u8], table: &[u8]) -> Option<String> {
    let mut rest = table.get(number(main, PIECES_AT, 4)? as usize..)?;
    // Lists of properties come before the pieces.
    while *rest.first()? == 1 {
        rest = rest.get(3 + number(rest, 1, 2)? as usize..)?;
    }
    let pieces = rest.get(5..5 + number(rest, 1, 4)? as usize)?;
    let (count, mut text) = (pieces.len().checked_sub(4)? / 12, String::new());
    for nth in 0..count {
        let length =
            number(pieces, 4 * nth + 4, 4)?.checked_sub(number(pieces, 4 * nth, 4)?)? as usize;
        let offset = number(pieces, 4 * (count + 1) + 8 * nth + 2, 4)?;
        let (encoding, bytes) = match offset & IS_NARROW {
            0 => (UTF_16LE, main.get(offset as usize..)?.get(..2 * length)?),
            _ => (WINDOWS_1252, main.get((offset - IS_NARROW) as usize / 2..)?.get(..length)?),
        };
        text += &encoding.decode_without_bom_handling(bytes).0;
        if text.len() > 2 * limits::TEXT_BYTES {
            break;
        }
    }
    Some(text)
}

/// The text without the instructions of its fields, and with its marks as spaces and breaks.
fn shown(text: &str) -> String {
    // For each field that is open, whether its instruction is still going on.
    let (mut fields, mut words) = (Vec::new(), String::new());
    for char in text.chars() {
        match char {
            '\x13' => fields.push(true),
            '\x14' => fields.last_mut().into_iter().for_each(|it| *it = false),
            '\x15' => _ = fields.pop(),
            _ if fields.last() == Some(&true) => {}
            '\r' | '\x0c' => words += "\n\n",
            '\x07' | '\t' | '\x0b' => words.push(' '),
            '\x1e' => words.push('-'),
            _ => words.extend((!char.is_control()).then_some(char)),
        }
    }
    words
}

fn number(bytes: &[u8], at: usize, length: usize) -> Option<u32> {
    Some(bytes.get(at..at + length)?.iter().rev().fold(0, |sum, &it| sum << 8 | u32::from(it)))
}
