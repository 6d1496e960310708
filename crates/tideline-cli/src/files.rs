//! What to tell someone whose file cannot be read or written.

use std::{io, path::Path};

use tideline_api::{Kind, Problem};

/// The cause of `error`, with what to try.
pub fn file_problem(path: &Path, error: &io::Error) -> Problem {
    let (kind, hint) = match error.kind() {
        io::ErrorKind::InvalidData => {
            let cause = format!("{} is not valid UTF-8", path.display());
            return Kind::Invalid.because(cause, "convert it, for instance with `iconv -t UTF-8`");
        }
        io::ErrorKind::AlreadyExists => {
            (Kind::Conflict, "choose another name, or delete that file")
        }
        io::ErrorKind::StorageFull => (Kind::DiskFull, "free some space there and try again"),
        _ => (Kind::Failed, "check the path, and that you may use it"),
    };
    kind.because(format!("cannot use {}: {error}", path.display()), hint)
}
