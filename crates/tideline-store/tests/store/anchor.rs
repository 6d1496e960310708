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
        let home = Home::open(root.path().join("home")).unwrap();
        assert_eq!(home.dossier_records(&DOSSIER).provenance(), Provenance::Copied, "{restore}");
        assert!(home.is_copy() || !restore.starts_with("rm"), "{restore}");
    }
}

#[test]
fn a_copy_takes_over_when_it_is_first_opened_in_its_place() {
    let root = tempdir().unwrap();
    let taken_over = |name| Home::open(root.path().join(name)).unwrap().taken_over_at_ms();
    assert_eq!(taken_over("home"), None);

    run(root.path(), "cp -pR home backup");
    let checked = taken_over("backup").unwrap();
    run(root.path(), "sleep 0.02");
    assert_eq!(taken_over("backup"), Some(checked));

    run(root.path(), "rm -r home && mv backup home");
    let moved = taken_over("home").unwrap();
    run(
        root.path(),
        "sleep 0.02 && cp -al home backup && sleep 0.02 && rm -r home && mv backup home",
    );
    assert!(checked < moved && moved < taken_over("home").unwrap());
}

#[test]
fn a_backup_that_lacks_a_dossier_is_a_copy_however_it_is_put_back() {
    for [back_up, restore] in TOOLS {
        let root = tempdir().unwrap();
        let open = || Home::open(root.path().join("home")).unwrap();
        let mut taken_over = open().taken_over_at_ms();
        for dossier in [[1; 32], [2; 32]] {
            run(root.path(), &format!("sleep 0.02 && rm -rf backup && {back_up}"));
            open().anchor(&dossier, 1).unwrap();
            assert_eq!(open().is_copy(), taken_over.is_some(), "{back_up}");
            run(root.path(), restore);
            let before = std::mem::replace(&mut taken_over, open().taken_over_at_ms());
            assert!(open().is_copy() && before < taken_over, "{restore}");
        }
    }
}

#[test]
fn an_empty_home_from_before_folders_were_noted_counts_as_a_copy() {
    for format in [6, 7] {
        let root = tempfile::tempdir().unwrap();
        std::fs::write(root.path().join(format!("format-{format}")), "").unwrap();
        assert_eq!(tideline_store::Home::open(root.path()).unwrap().is_copy(), format == 6);
    }
}
