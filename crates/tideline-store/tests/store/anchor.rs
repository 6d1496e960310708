//! Taking a backup leaves a home the original, and putting one back makes it a copy.

use std::{path::Path, process::Command};

use tempfile::tempdir;
use tideline_store::{Home, Provenance};

use crate::fixture::DOSSIER;

/// Ways to take a backup, each with a way to put it back.
const TOOLS: [[&str; 2]; 5] = [
    ["cp -pR home backup", "rm -r home && cp -pR backup home"],
    ["cp -pR home backup", "cp -pR backup/. home"],
    ["cp -al home backup", "rm -r home && mv backup home"],
    ["tar --atime-preserve -cf backup home", "tar -xf backup"],
    ["chmod -R u+r home && cp -pR home backup", "rm -r home && mv backup home"],
];

fn run(folder: &Path, line: &str) {
    assert!(Command::new("sh").args(["-c", line]).current_dir(folder).status().unwrap().success());
}

#[test]
fn only_a_home_that_was_put_back_is_taken_for_a_copy() {
    for ([back_up, restore], renewals) in TOOLS.into_iter().flat_map(|it| [(it, 1), (it, 2)]) {
        let root = tempdir().unwrap();
        let home = Home::open(root.path().join("home")).unwrap();
        home.anchor(&DOSSIER, 1).unwrap();
        // Files' times are coarse.
        run(root.path(), &format!("sleep 0.02 && {back_up}"));
        assert_eq!(home.dossier_records(&DOSSIER).provenance(), Provenance::Original, "{back_up}");
        assert!(!home.is_copy(), "{back_up}");

        (0..renewals).for_each(|_| home.anchor(&DOSSIER, 1).unwrap());
        run(root.path(), restore);
        assert_eq!(home.dossier_records(&DOSSIER).provenance(), Provenance::Copied, "{restore}");
        assert!(home.is_copy() || !restore.starts_with("rm"), "{restore}");
    }
}
