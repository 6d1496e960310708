//! The file by which a program is started at login.

use std::{
    env, fs,
    io::{self, ErrorKind, Write},
    path::{Path, PathBuf},
};

use super::{folder, private};

/// The path of this program, which goes on leading to it when it is upgraded.
pub fn program() -> io::Result<String> {
    let path = env::current_exe()?.into_os_string().into_string();
    let path = path.map_err(|_| io::Error::other("the program's path is not UTF-8"))?;
    // Linux adds this once it has been.
    Ok(path.trim_end_matches(" (deleted)").into())
}

pub fn in_user_folder(within: &str) -> io::Result<PathBuf> {
    env::home_dir()
        .map(|it| it.join(within))
        .ok_or_else(|| io::Error::other("you have no home folder"))
}

pub fn read(path: &Path) -> io::Result<Option<String>> {
    match fs::read(path) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            Ok(None)
        }
        read => Ok(Some(String::from_utf8_lossy(&read?).into())),
    }
}

/// Replaces it whole and durably.
pub fn write(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let (parent, draft) =
        (path.parent().ok_or(ErrorKind::InvalidInput)?, path.with_extension("draft"));
    private::make_folder(parent)?;
    let mut file = private::file().truncate(true).open(&draft)?;
    file.write_all(bytes).and_then(|()| file.sync_all())?;
    fs::rename(draft, path).and_then(|()| folder::sync(parent))
}

pub fn remove(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.and_then(|()| path.parent().map_or(Ok(()), folder::sync)),
    }
}
