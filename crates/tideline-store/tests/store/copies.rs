//! On every system, a copy of a home is known for one, and the original is not.

use tempfile::tempdir;
use tideline_disk_faults::copy_home;
use tideline_store::{Home, Provenance};

use crate::fixture::*;

#[test]
fn a_copy_is_told_from_its_original_and_holds_the_same() {
    let root = tempdir().unwrap();
    let [original, copy] = ["original", "copy"].map(|it| root.path().join(it));
    append(&mut open_log(&original), &[Sample::keystroke(0)]);
    (1..4).for_each(|serial| lock(&original).anchor(&DOSSIER, serial).unwrap());
    copy_home(&original, &copy).unwrap();

    for (path, provenance) in [(original, Provenance::Original), (copy, Provenance::Copied)] {
        let (home, is_copy) = (Home::open(&path).unwrap(), provenance == Provenance::Copied);
        assert_eq!(home.dossier_records(&DOSSIER).provenance(), provenance);
        assert_eq!((home.is_copy(), home.taken_over_at_ms().is_some()), (is_copy, is_copy));
        assert_eq!(load_undamaged(&mut open_log(&path)), [Sample::keystroke(0)]);
    }
}

#[test]
#[cfg(windows)]
fn no_part_of_a_home_that_is_in_use_can_be_moved_from_under_it() {
    let root = tempdir().unwrap();
    let home = lock(&root.path().join("home"));
    for part in ["home", "home/dossiers", "home/records", "home/lock"] {
        assert!(
            std::fs::rename(root.path().join(part), root.path().join("away")).is_err(),
            "{part}"
        );
    }
    home.require_in_place().unwrap();
}
