//! Packs, in rows or in columns, and stored blocks: forged, and signed afresh by hostile authors.
//!
//! A fuzzer would never guess a hash, so its input is not a pack but damage to an honest one.

#![no_main]

use std::sync::LazyLock;

use tideline_core_tests::hostile::Target;

static TARGETS: LazyLock<Vec<Target>> = LazyLock::new(|| {
    (0..16).map(|seed| Target::new(seed).expect("an honest session succeeds")).collect()
});

/// Counting from the end, where the records are: where, how many bytes go, and what comes instead.
type Damage = (u16, u8, Vec<u8>);

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<Damage>, bool)| {
    let target = &TARGETS[usize::from(input.0) % TARGETS.len()];
    let mut bytes = if input.2 { &target.columns } else { &target.pack }.clone();
    for (back, removed, inserted) in input.1 {
        let end = bytes.len() - usize::from(back) % (bytes.len() + 1);
        bytes.splice(end.saturating_sub(usize::from(removed % 8))..end, inserted);
    }
    target.load(&bytes).expect("a block that is not committed changes nothing");
    target.send_forged(&bytes).expect("a forgery changes nothing");
    if let Some(signed) = target.sign_afresh(&bytes) {
        target.send(&signed).expect("a hostile author cannot make replicas differ");
    }
});
