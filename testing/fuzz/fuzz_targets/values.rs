//! Any bytes, as a permission operation, a proof and a name.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    tideline_core_tests::hostile::check_canonical(bytes).expect("every value has one encoding");
});
