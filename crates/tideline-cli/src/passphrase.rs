//! Reading a passphrase or a recovery phrase, from a file or from the keyboard.

use std::{fs, io, path::Path};

use tideline_api::{Kind, Problem};

use crate::{console::Console, files::file_problem};

/// What a file holds, in UTF-8 or UTF-16, without the line ending that an editor or `echo` adds. Other unseen
/// characters stay, since a home of an earlier version may be sealed under them.
pub fn read(file: &Path) -> Result<String, Problem> {
    let text = fs::read(file).and_then(decode).map_err(|error| file_problem(file, &error))?;
    Ok(text.trim_end_matches(['\n', '\r']).into())
}

fn decode(bytes: Vec<u8>) -> io::Result<String> {
    let text = String::from_utf8(bytes).or_else(|error| {
        let bytes = error.into_bytes();
        let is_big_endian = match bytes[..] {
            [0xfe, 0xff, ..] | [0, ..] => true,
            [0xff, 0xfe, ..] | [_, 0, ..] => false,
            _ => return Err(()),
        };
        let (pairs, []) = bytes.as_chunks() else { return Err(()) };
        let unit = if is_big_endian { u16::from_be_bytes } else { u16::from_le_bytes };
        String::from_utf16(&Vec::from_iter(pairs.iter().copied().map(unit))).map_err(drop)
    });
    text.map_err(|()| io::ErrorKind::InvalidData.into())
}

/// Asks for a secret, and does not show it as it is typed.
pub fn ask(prompt: &str) -> Result<String, Problem> {
    rpassword::prompt_password(format!("{prompt}: ")).map_err(Problem::unexpected)
}

/// Asks for a new passphrase twice, since a slip of the finger would lock its owner out.
pub fn ask_for_new(console: Console) -> Result<String, Problem> {
    if !console.is_attended() {
        let hint = "put it in a file, and give that with --passphrase-file";
        return Err(Kind::Invalid.because("there is no terminal at which to ask for one", hint));
    }
    let passphrase = ask("New passphrase")?;
    if ask("The same again")? != passphrase {
        return Err(Kind::Invalid.because("the two differ, so nothing was changed", "try again"));
    }
    Ok(passphrase)
}
