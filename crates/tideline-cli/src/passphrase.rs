//! Reading a passphrase or a recovery phrase, from a file or from the keyboard.

use std::{fs, path::Path};

use tideline_api::{Kind, Problem};

use crate::{console::Console, files::file_problem};

/// What a file holds, without the line ending that an editor or `echo` adds.
pub fn read(file: &Path) -> Result<String, Problem> {
    let text = fs::read_to_string(file).map_err(|error| file_problem(file, &error))?;
    Ok(text.trim_end_matches(['\n', '\r']).into())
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
