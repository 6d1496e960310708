//! Names that other people chose, as the names of files.

/// On Windows each of these is a device, in any folder and with any extension.
const DEVICES: [&str; 6] = ["CON", "PRN", "AUX", "NUL", "CONIN$", "CONOUT$"];
/// So are these, if a digit follows.
const PORTS: [&str; 2] = ["COM", "LPT"];
/// The longest stem of the second, short name that Windows may give to a file.
const SHORT_NAME_CHARS: usize = 8;

/// `name`, altered as little as it takes for this system to give it to an ordinary file or folder. It must
/// have no slash and no control character.
pub fn acceptable(name: String) -> String {
    if cfg!(windows) { acceptable_to_windows(&name) } else { name }
}

/// The same for any two names that may be one file's, because they differ only in case.
pub fn folded(name: &str) -> String {
    // Windows compares capitals, and several small letters share one.
    if cfg!(windows) { name.to_uppercase() } else { name.to_lowercase() }
}

/// The same for Windows, whose names do for every other system too.
pub fn acceptable_to_windows(name: &str) -> String {
    // A colon would lead to another drive, or to a hidden stream of some file.
    let name = name.replace(['<', '>', ':', '"', '|', '?', '*'], "_");
    let (stem, rest) = name.split_at(name.find('.').unwrap_or(name.len()));
    let stem = match stem {
        _ if is_device(stem) => format!("{stem}_"),
        _ if is_short_name(stem) => stem.replace('~', "_"),
        _ => stem.to_owned(),
    };
    let name = stem + rest;
    // Windows drops a final dot or space, after which the name may be another's.
    if name.ends_with(['.', ' ']) { name + "_" } else { name }
}

fn is_device(stem: &str) -> bool {
    let stem = stem.trim_end_matches(' ').to_ascii_uppercase();
    let port = stem.strip_suffix(|it: char| it.is_ascii_digit() || "¹²³".contains(it));
    DEVICES.contains(&stem.as_str()) || port.is_some_and(|it| PORTS.contains(&it))
}

/// Whether it looks like `MINUTE~1`, by which another file could be opened.
fn is_short_name(stem: &str) -> bool {
    stem.chars().count() <= SHORT_NAME_CHARS
        && stem.rsplit_once('~').is_some_and(|(_, number)| number.parse::<u32>().is_ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_that_windows_would_refuse_or_misread_is_altered() {
        for (name, altered) in [
            ("Who paid? Notes: \"pier\"", "Who paid_ Notes_ _pier_"),
            ("C:story", "C_story"),
            ("con", "con_"),
            ("NUL .draft", "NUL _.draft"),
            ("lpt¹", "lpt¹_"),
            ("Smith et al.", "Smith et al._"),
            ("drafts ", "drafts _"),
            ("MINUTE~1", "MINUTE_1"),
        ] {
            assert_eq!(acceptable_to_windows(name), altered);
            assert_eq!(acceptable_to_windows(altered), altered);
        }
        for name in ["contract", "com10", "v1.2", "about ~100 pages", "Überblick"] {
            assert_eq!(acceptable_to_windows(name), name);
        }
    }
}
