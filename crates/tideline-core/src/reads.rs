//! A count of reads of the engine's tables, by which tests bound work without reading a clock.
//!
//! It is kept only with the feature `count-reads`. Without that, this module compiles to nothing.

#[cfg(feature = "count-reads")]
thread_local! {
    static READS: std::cell::Cell<u64> = const { std::cell::Cell::new(0) };
    static HASHES: std::cell::Cell<u64> = const { std::cell::Cell::new(0) };
}

/// How many reads the calling thread has made.
#[cfg(feature = "count-reads")]
pub fn count() -> u64 {
    READS.get()
}

/// How many keystrokes within runs the calling thread has hashed.
#[cfg(feature = "count-reads")]
pub fn hashes() -> u64 {
    HASHES.get()
}

#[inline(always)]
pub(crate) fn record_hash() {
    #[cfg(feature = "count-reads")]
    HASHES.set(HASHES.get() + 1);
}

#[inline(always)]
pub(crate) fn record() {
    #[cfg(feature = "count-reads")]
    READS.set(READS.get() + 1);
}
