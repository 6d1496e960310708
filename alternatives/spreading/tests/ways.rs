//! The differences that decided the choice.

use spreading::{Setting, Way, measure};

const PEACE: Setting = Setting { peers: 210, partners: 6, withholders: 0 };

#[test]
fn flooding_is_fastest_and_sends_many_copies() {
    let [flood, pull] = [Way::Flood, Way::Pull].map(|way| measure(way, PEACE, 5));
    assert!(flood.p99_ms.is_some() && flood.p99_ms < pull.p99_ms);
    assert!(flood.copies > 8.0 && pull.copies < 1.1);
}

#[test]
fn every_way_reaches_everyone_in_peace() {
    for way in [Way::Flood, Way::Tree, Way::Pull] {
        assert_eq!(measure(way, PEACE, 5).stranded, 0.0, "{way:?}");
    }
}

#[test]
fn too_few_partners_leave_someone_among_withholders() {
    let stranded =
        |partners| measure(Way::Flood, Setting { partners, withholders: 70, ..PEACE }, 50).stranded;
    assert!(stranded(3) > 0.1 && stranded(8) == 0.0);
}
