//! How much of one file is read.

/// A file is held in memory while it is read. Any larger one is likelier a recording than a text.
pub const FILE_BYTES: u64 = 2 << 30;
/// So much of its text is kept, which is some twenty thousand pages.
pub const TEXT_BYTES: usize = 64 << 20;
/// Each page, row or paragraph counts as so much more, for the memory that it takes.
pub(crate) const PART_BYTES: usize = 32;
pub(crate) const TOO_LONG: &str = "is so long that only its start was read";

/// How many e-mails and archives deep a file is still read.
pub(crate) const DEEPEST_FILE: usize = 4;
/// So many attachments of an e-mail are read, and so many files of an archive.
pub(crate) const INNER_FILES: usize = 1000;
/// The most that is unpacked of one zipped file.
pub(crate) const UNPACKED_BYTES: u64 = 256 << 20;
pub(crate) const TOO_LARGE: &str = "is too large once it is unpacked";

/// No real XML nests so deeply.
pub(crate) const DEEPEST_ELEMENT: usize = 256;
/// A book has a tenth of this. Each takes memory, and a small file can unpack to ten times as many.
pub(crate) const ELEMENTS: usize = 2_000_000;
