//! Every limit that is part of the format. All peers must agree on these.

/// The most UTF-8 bytes that one operation inserts. Longer pastes become several operations.
pub const INSERT_BYTES: usize = 256 << 10;
/// The most ranges that one operation deletes. Larger deletions become several operations.
pub const DELETE_RANGES: usize = 1024;
/// The most ranges that one claim names. Larger claims become several operations.
pub const CLAIMED_RANGES: usize = 1024;
/// The most characters in all of them.
pub const CLAIMED_CHARS: usize = 256 << 10;
/// The most colleagues' edits that one record of what was seen names.
pub const SEEN_LINKS: usize = 64;
/// A record of what was seen lapses once its author has signed so many more.
pub const RECORDS_IN_FORCE: u32 = 4096;
/// The most sides that are compared in one sentence, and so the most links of a mark or a choice.
pub const SIDES: usize = 64;
/// How many sentences on either side of one are read, to find where it ended as someone else saw it.
pub const NEIGHBOURING_SENTENCES: usize = 3;
/// The style of a line is looked for so many characters before its end.
pub const CLAUSE_CHARS: u32 = 4096;
/// Long lines with no stops are judged as one sentence, and not as a list, if they are more than this.
pub const LIST_ITEMS: usize = 64;
/// The steps that a survey may spend on any sentence. What takes more is marked instead.
pub const SENTENCE_STEPS: usize = 32 << 10;
/// What each counted character that is read with the sentence adds to those, whether it shows or not.
pub const STEPS_PER_CHAR: usize = 32;
/// A collision covers the parts of a sentence that someone has cut apart up to so many sentences away.
pub const CUT_SENTENCES: usize = 32;
/// Collisions that overlap are joined into one, until so many sentences have been examined.
pub const CHAINED_SENTENCES: usize = 64;
/// The most moves that are followed back from one sentence.
pub const MOVES_FOLLOWED: usize = 16;
/// The most rivals whose wordings are read for one sentence. A choice brings up the rest.
pub const RIVALS: usize = 16;
/// The wordings of one collision are vetted if that means reading no more characters than this, for all of them together.
pub const VETTED_CHARS: usize = 32 << 10;
/// A card for whole lines covers no more lines than this, hidden ones included. Otherwise each sentence has its own.
pub const TANGLED_LINES: usize = 64;
/// The same for the characters that counted edits have inserted, deleted and claimed in those lines.
pub const TANGLED_CHARS: usize = 128 << 10;
/// The same for their open marks, their choices, and the edits that dropped them.
pub const TANGLED_NOTES: usize = 256;
/// The most characters in the copy of one move.
pub const COPY_CHARS: usize = 16 << 10;
/// If the first keystroke of a typed copy is deleted, the rest is sought among so many characters.
pub const TYPED_COPY_CHARS: usize = 64;
/// The fewest characters that are taken for a move when they are cut and pasted.
pub const MOVED_CHARS: usize = 8;
/// So many of an author's latest edits are searched for what they have typed and pasted of a sentence.
pub const MOVE_EDITS: u32 = 1024;
/// The most earlier cut text that one save searches for moves, the most earlier pasted text, and the
/// most of its author's writing in which it seeks an older copy of a cut.
pub const MOVE_SEARCH_CHARS: usize = 256 << 10;
/// The most of an author's long cuts that are indexed, and the most of its own cuts and pastes that a save
/// searches at once: about a whole dossier's. Any further cut is noted as untraced.
pub const PAST_CUT_CHARS: usize = 2 << 20;
/// The longest name of a dossier, document or person.
pub const NAME_BYTES: usize = 1024;
/// The largest attached file.
pub const ATTACHMENT_BYTES: u64 = 16 << 30;
/// The longest comment or reply.
pub const COMMENT_BYTES: usize = 64 << 10;
/// The most text in one suggestion: what it replaces, what it inserts, and the values of its formats.
pub const SUGGESTED_BYTES: usize = 128 << 10;
/// The most formats in one suggestion.
pub const SUGGESTED_FORMATS: usize = 4096;
/// The most edits that one answer to a suggestion names, and the most answers that it settles.
pub const ANSWER_LINKS: usize = 256;
/// The longest record of an earlier dossier's permission operation. An honest one takes about 300 bytes.
pub const TRANSCRIPTION_BYTES: usize = 64 << 10;
/// The most of those records that are read from a move, and from any one member after it.
pub const TRANSCRIBED_BYTES: usize = 1 << 20;
/// For how many moves a removal that missed them still bars its subject.
pub const MOVES_HEEDED: usize = 16;
/// The longest chain of appointments that is followed back to someone whose removal missed a move.
pub const SPONSORS_FOLLOWED: usize = 64;
/// How many attributes a character can have.
pub const ATTRIBUTES: u8 = 16;
/// The longest value of an attribute, such as the address of a link.
pub const FORMAT_BYTES: usize = 2048;
/// The most operations in one `after`, `basis`, `keep`, `upholds`, `drops` or `waives`.
pub const LINKS: usize = 8192;
/// The most grants that one edit names.
pub const CLAIMS: usize = 256;
/// The most founding admins.
pub const FOUNDERS: usize = 1024;
/// The most trustees of one charter.
pub const TRUSTEES: usize = 1024;
/// The most [work](crate::pack) in one pack or block: some twenty milliseconds of it. Any single
/// operation that is within the limits above fits.
pub const PACK_WORK: u64 = 4 << 20;
/// The longest encoded pack. Work is never less than bytes, so no honest writer is stopped by this.
pub const PACK_BYTES: usize = PACK_WORK as usize;
/// The most work that a pack may ask for each byte of the frame that carries it. A pack that
/// compresses better than this is padded.
pub const WORK_PER_FRAME_BYTE: u64 = 1024;
/// The most short witnesses in a pack. Checking them adds up to ten milliseconds to staging it.
pub const SHORT_WITNESSES: usize = 512;

// Peers need not agree on the rest.

/// With fewer signatures than this, a pack gives them in full, so that live edits are checked before
/// they reach the dossier's thread.
pub(crate) const SHORT_WITNESSES_FROM: usize = 4;
/// How many short witnesses are checked between two chances to be interrupted.
pub(crate) const SHORT_WITNESSES_A_BATCH: usize = 128;
/// Within a run of typing, one id in so many is kept, and the others are hashed again when needed.
pub(crate) const TYPING_STRIDE: usize = 16;
/// The same within a run of erasing, whose ids each need the id of what they erase.
pub(crate) const ERASING_STRIDE: usize = 8;
/// The most secrets that a signer remembers sharing with others. Each takes about 0.1 ms to work out again.
pub(crate) const SHARED_SECRETS: usize = 2048;
/// The most linked ids that are remembered while a pack is read, at 40 bytes each.
pub(crate) const REMEMBERED_IDS: usize = 16 << 10;
/// A pack of fewer runs than this is shorter in rows than in columns.
pub const COLUMNS_FROM_RUNS: usize = 64;
/// A restoration signs one note for a run of more sentences than this, and otherwise one for each.
pub(crate) const SENTENCES_NOTED_SINGLY: usize = 8;
/// The most notices that are held although they have no effect.
pub(crate) const IDLE_NOTICES: usize = 256;
/// A contest revokes at most this many of one admin's appointees. Beyond that it revokes the admin.
pub(crate) const ANSWERED_SINGLY: usize = 16;
/// The most copies of a charter that are written, one on another, to be later than a lost one.
pub(crate) const CHARTER_COPIES: usize = 16;

/// The work of all the guesses at reading one stranded pack. Each lost paste that it links takes a few.
pub const SKIM_WORK: u64 = 64 * PACK_WORK;
/// What each guess counts for, however small the pack.
pub const SKIM_LEAST_WORK: u64 = 1 << 16;
/// A shorter run of text among the records of a pack that no guess fits is taken for chance.
pub const SKIM_SHORTEST_TEXT_BYTES: usize = 4;
/// How many of its latest guesses may be to blame when such a reading fails.
pub const SKIM_DOUBTS: usize = 16;
/// The most size of its author's own unlinked edits that a permission operation takes into its past
/// without need: about 340 keystrokes, which can travel in one small pack with it.
pub const OWN_BACKLOG_SIZE: u64 = 16 << 10;
/// The most tips of a forked log that are tried together as what a notice keeps. Each try hashes them all.
pub(crate) const TIPS_SOUGHT_FOR_A_KEEP: usize = 16;

/// The keys on one person's card.
pub const CARD_KEYS: usize = 4;
