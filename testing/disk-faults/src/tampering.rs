//! Faults that are done to files from outside, and need no shim.

use std::{
    fs::{self, OpenOptions},
    io,
    path::{Path, PathBuf},
};

use rand::Rng;
use tideline_platform::file::{read_exact_at, write_all_at};

/// Changes `count` bytes, drawn evenly from the file at `path` or from all the files under it.
/// Returns where they were.
pub fn flip_bytes(
    path: &Path,
    count: usize,
    random: &mut impl Rng,
) -> io::Result<Vec<(PathBuf, u64)>> {
    let mut files = Vec::new();
    list_files(path, &mut files)?;
    files.sort();
    let total_bytes: u64 = files.iter().map(|(_, size)| size).sum();
    let count = count.min(total_bytes as usize);
    let targets = rand::seq::index::sample(random, total_bytes as usize, count).into_vec();
    let mut flipped = Vec::new();
    let mut start = 0;
    for (path, size) in files {
        let file = OpenOptions::new().read(true).write(true).open(&path)?;
        let offsets = targets.iter().filter_map(|&target| (target as u64).checked_sub(start));
        for offset in offsets.filter(|&offset| offset < size) {
            let mut byte = [0];
            read_exact_at(&file, &mut byte, offset)?;
            write_all_at(&file, &[byte[0] ^ random.random_range(1..=u8::MAX)], offset)?;
            flipped.push((path.clone(), offset));
        }
        start += size;
    }
    Ok(flipped)
}

/// Makes `to` an exact copy of the home `from`, with its permissions. Stop or pause the process
/// that uses `from` first, or the copy will mix several moments.
pub fn copy_home(from: &Path, to: &Path) -> io::Result<()> {
    let metadata = fs::metadata(from)?;
    remove_if_present(to)?;
    if !metadata.is_dir() {
        return fs::copy(from, to).map(drop);
    }
    fs::create_dir_all(to)?;
    fs::set_permissions(to, metadata.permissions())?;
    fs::read_dir(from)?.try_for_each(|entry| {
        let entry = entry?;
        copy_home(&entry.path(), &to.join(entry.file_name()))
    })
}

pub(crate) fn remove_if_present(path: &Path) -> io::Result<()> {
    match fs::symlink_metadata(path) {
        Ok(metadata) if metadata.is_dir() => fs::remove_dir_all(path),
        Ok(_) => fs::remove_file(path),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        Err(error) => Err(error),
    }
}

fn list_files(path: &Path, files: &mut Vec<(PathBuf, u64)>) -> io::Result<()> {
    let metadata = fs::metadata(path)?;
    if metadata.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| list_files(&entry?.path(), files));
    }
    files.push((path.to_owned(), metadata.len()));
    Ok(())
}
