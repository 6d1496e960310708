//! Paths for exhibits. A colleague chose their names, and the folder may be carried to any system.

use std::{
    collections::{HashMap, HashSet},
    path::PathBuf,
};

use tideline_core::appearance::composed;
use tideline_platform::names::acceptable_to_windows;

use crate::{leftovers::VISIBLE_PREFIX, unseen::is_deceptive};

/// With an extension and a number, a name still fits every file system's 255 bytes.
const STEM_BYTES: usize = 200;
const EXTENSION_BYTES: usize = 16;

/// Gives out relative paths, no two of which any system takes for the same, or for a file and its folder.
#[derive(Default)]
pub(super) struct Paths {
    /// By the path of its parent and its name as it was asked for.
    folders: HashMap<(PathBuf, String), PathBuf>,
    /// Each parent's path with a name in it, without its case.
    taken: HashSet<(PathBuf, String)>,
    /// The last number that was tried for each of those.
    numbers: HashMap<(PathBuf, String), usize>,
}

impl Paths {
    pub fn take(&mut self, name: &str) -> PathBuf {
        let (folders, file) = name.rsplit_once('/').map_or((None, name), |it| (Some(it.0), it.1));
        let mut parent = PathBuf::new();
        for folder in folders.into_iter().flat_map(|it| it.split('/')) {
            let asked = (parent, folder.to_owned());
            parent =
                self.folders.get(&asked).cloned().unwrap_or_else(|| self.take_in(&asked.0, folder));
            self.folders.insert(asked, parent.clone());
        }
        self.take_in(&parent, file)
    }

    fn take_in(&mut self, parent: &std::path::Path, name: &str) -> PathBuf {
        let mut name =
            name.replace(|it: char| it.is_control() || is_deceptive(it) || it == '\\', "_");
        // A hidden file may be one that programs obey, and a draft's name would have it swept away.
        if name.is_empty() || name.starts_with('.') || name.starts_with(VISIBLE_PREFIX) {
            name.insert(0, '_');
        }
        let dot = name.rfind('.').filter(|at| name.len() - at <= EXTENSION_BYTES);
        let (stem, extension) = name.split_at(dot.unwrap_or(name.len()));
        let stem = &stem[..stem.floor_char_boundary(STEM_BYTES)];
        let key = |name: &str| (parent.to_owned(), composed(&name.to_uppercase().to_lowercase()));
        let mut name = acceptable_to_windows(&format!("{stem}{extension}"));
        let wanted = key(&name);
        while !self.taken.insert(key(&name)) {
            let number = self.numbers.entry(wanted.clone()).or_insert(1);
            *number += 1;
            name = acceptable_to_windows(&format!("{stem} ({number}){extension}"));
        }
        parent.join(name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_name_leaves_the_folder_or_takes_anothers_place_on_any_system() {
        let (mut paths, long) = (Paths::default(), "é".repeat(300) + ".pdf");
        for (name, path) in [
            ("Bank/2019/May.pdf", "Bank/2019/May.pdf"),
            ("Bank/2019/may.PDF", "Bank/2019/may (2).PDF"),
            ("bank/a", "bank (2)/a"),
            ("Bank/b", "Bank/b"),
            ("Bank", "Bank (3)"),
            ("../../.ssh/keys", "_.._/_.._/_.ssh/keys"),
            ("/etc/passwd", "_/etc/passwd"),
            ("C:\\Windows\\a", "C__Windows_a"),
            ("nul.txt/aux", "nul_.txt/aux_"),
            ("caf\u{e9}", "caf\u{e9}"),
            ("cafe\u{301}", "cafe\u{301} (2)"),
            ("deed\u{202e}fdp.exe", "deed_fdp.exe"),
            (&long, &("é".repeat(100) + ".pdf")),
        ] {
            assert_eq!(paths.take(name), PathBuf::from(path));
        }
    }
}
