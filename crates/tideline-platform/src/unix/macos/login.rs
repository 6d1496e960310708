//! Starting at login on macOS, as a launch agent.

use std::{io, path::PathBuf};

use plist::{Dictionary, Value};

use super::login_file::{self, program};

/// Whether the entry `name` is run at each login. System Settings can stop that without saying so.
pub fn is_on(name: &str) -> io::Result<bool> {
    Ok(login_file::read(&path_of(name)?)?.is_some())
}

/// Has this program run with `arguments`, and with no terminal, at each login of this user.
pub fn turn_on(name: &str, arguments: &[String]) -> io::Result<()> {
    let words = [program()?].into_iter().chain(arguments.iter().cloned()).map(Value::from);
    let agent = Dictionary::from_iter([
        ("Label", Value::from(name)),
        ("ProgramArguments", Value::Array(words.collect())),
        ("RunAtLoad", true.into()),
        // Otherwise its use of the processor and the disk is throttled, and with them each keystroke.
        ("ProcessType", "Interactive".into()),
        // A browser that it has started is to outlive it.
        ("AbandonProcessGroup", true.into()),
    ]);
    let mut bytes = Vec::new();
    Value::from(agent).to_writer_xml(&mut bytes).map_err(io::Error::other)?;
    login_file::write(&path_of(name)?, &bytes)
}

/// Undoes that.
pub fn turn_off(name: &str) -> io::Result<()> {
    login_file::remove(&path_of(name)?)
}

fn path_of(name: &str) -> io::Result<PathBuf> {
    login_file::in_user_folder(&format!("Library/LaunchAgents/{name}.plist"))
}
