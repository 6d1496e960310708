//! Every limit that is part of the format. All peers must agree on these.

/// The most UTF-8 bytes that one operation inserts. Longer pastes become several operations.
pub const INSERT_BYTES: usize = 256 << 10;
/// The most ranges that one operation deletes. Larger deletions become several operations.
pub const DELETE_RANGES: usize = 1024;
/// The longest name of a dossier, document or person.
pub const NAME_BYTES: usize = 1024;
/// The longest comment or reply.
pub const COMMENT_BYTES: usize = 64 << 10;
/// The most operations in one `after`, `basis` or `keep`.
pub const LINKS: usize = 16_384;
/// The most grants that one edit names.
pub const CLAIMS: usize = 256;
/// The most founding admins.
pub const FOUNDERS: usize = 1024;

/// The most [weight](crate::graph::Piece::size) between two seams, and so in one pack.
///
/// The limit is on weight rather than bytes because a relay encodes afresh: whatever one honest
/// peer accepted, the next must accept too.
pub const PACK_WEIGHT: u64 = 8 << 20;
/// The weight at which writers end a pack. No single operation takes it past [`PACK_WEIGHT`].
pub const PACK_TARGET_WEIGHT: u64 = 4 << 20;
/// The most operations in one pack, new to its receiver or not. More would be over [`PACK_WEIGHT`].
pub const PACK_OPERATIONS: usize = 200_000;
/// The longest encoded pack: [`PACK_WEIGHT`], and room for the lanes and proofs of its branches.
pub const PACK_BYTES: usize = 12 << 20;
