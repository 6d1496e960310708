//! Starting at login, by a value in this user's `Run` key. The uninstaller removes those that name its launcher.

use std::{env, io};

use windows_registry::CURRENT_USER;

const RUN: &str = r"Software\Microsoft\Windows\CurrentVersion\Run";
/// Where Task Manager and Settings turn an entry off, by making the first byte of its value odd.
const APPROVED: &str = r"Software\Microsoft\Windows\CurrentVersion\Explorer\StartupApproved\Run";
/// Windows passes over a longer command, and says nothing.
const LONGEST_COMMAND: usize = 260;

/// Whether the entry `name` is run at each login.
pub fn is_on(name: &str) -> io::Result<bool> {
    let value_in = |key| CURRENT_USER.open(key).and_then(|it| it.get_value(name));
    let is_turned_off = value_in(APPROVED).is_ok_and(|it| it.first().is_some_and(|it| it % 2 == 1));
    Ok(value_in(RUN).is_ok() && !is_turned_off)
}

/// Has this program run with `arguments`, and with no terminal, at each login of this user.
pub fn turn_on(name: &str, arguments: &[String]) -> io::Result<()> {
    let launcher = env::current_exe()?.with_file_name("tideline-launcher.exe");
    let launcher = launcher.to_str().filter(|_| launcher.is_file());
    let launcher = launcher
        .ok_or_else(|| io::Error::other("tideline-launcher.exe is not beside this program"))?;
    let command = format!(
        "\"{launcher}\"{}",
        String::from_iter(arguments.iter().map(|it| format!(" {}", quoted(it))))
    );
    if command.encode_utf16().count() > LONGEST_COMMAND {
        return Err(io::Error::other("the home's path and the options are too long for Windows"));
    }
    CURRENT_USER.create(RUN)?.set_string(name, command)?;
    remove(APPROVED, name)
}

/// Undoes that.
pub fn turn_off(name: &str) -> io::Result<()> {
    remove(RUN, name)
}

fn remove(key: &str, name: &str) -> io::Result<()> {
    match CURRENT_USER.open(key).and_then(|it| it.get_type(name)) {
        Ok(_) => Ok(CURRENT_USER.create(key)?.remove_value(name)?),
        Err(_) => Ok(()),
    }
}

/// No path has a quotation mark, but one may end with a backslash, which would escape the last.
fn quoted(word: &str) -> String {
    let backslashes = &word[word.trim_end_matches('\\').len()..];
    if word.contains([' ', '\t']) { format!("\"{word}{backslashes}\"") } else { word.into() }
}
