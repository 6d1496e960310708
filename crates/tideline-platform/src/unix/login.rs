//! Starting at login on a freedesktop.org desktop, by a file in its `autostart` folder.

use std::{env, io, path::PathBuf};

use super::login_file::{self, program};

/// How a desktop's own settings turn an entry off.
const TURNED_OFF: [&str; 2] = ["Hidden=true", "X-GNOME-Autostart-enabled=false"];

/// Whether the entry `name` is run at each login.
pub fn is_on(name: &str) -> io::Result<bool> {
    let entry = login_file::read(&path_of(name)?)?;
    Ok(entry.is_some_and(|it| !it.lines().any(|line| TURNED_OFF.contains(&line.trim()))))
}

/// Has this program run with `arguments`, and with no terminal, at each login of this user.
pub fn turn_on(name: &str, arguments: &[String]) -> io::Result<()> {
    let program = program()?;
    let words = Vec::from_iter([&program].into_iter().chain(arguments).map(|it| quoted(it)));
    // GLib or systemd would seek such a program by its escaped name, and start nothing. They read an argument
    // rightly, and `env` would take one with an equals sign for a setting.
    let starter = if program.contains(['%', '\\', '"', '\'']) { "nice -n 0 " } else { "" };
    let command = starter.to_owned() + &words.join(" ");
    let entry = format!(
        "[Desktop Entry]\nType=Application\nName=Tideline\nIcon=tideline\nExec={command}\n"
    );
    login_file::write(&path_of(name)?, entry.as_bytes())
}

/// Undoes that.
pub fn turn_off(name: &str) -> io::Result<()> {
    login_file::remove(&path_of(name)?)
}

fn path_of(name: &str) -> io::Result<PathBuf> {
    let chosen = env::var_os("XDG_CONFIG_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
    let settings = chosen.map_or_else(|| login_file::in_user_folder(".config"), Ok)?;
    Ok(settings.join(format!("autostart/{name}.desktop")))
}

/// A word is escaped once as an argument, and then again as a value of the file.
fn quoted(word: &str) -> String {
    let escaped = word.chars().map(|char| match char {
        '\\' => r"\\\\".into(),
        '"' | '`' | '$' => format!(r"\\{char}"),
        '%' => "%%".into(),
        '\n' => r"\n".into(),
        '\r' => r"\r".into(),
        _ => char.to_string(),
    });
    format!("\"{}\"", String::from_iter(escaped))
}
