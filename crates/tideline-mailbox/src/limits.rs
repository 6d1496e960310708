//! Every limit of the mailbox's protocol. Those of a hub's disk are in `tideline-hub`.

use tideline_core::limits::{PACK_BYTES, PACK_WORK};

const KIB: usize = 1024;
const MIB: usize = 1024 * KIB;

/// The longest request or reply.
pub const FRAME_BYTES: usize = 16 * MIB;
/// The longest sealed body: a full pack, with its padding.
pub const BODY_BYTES: usize = PACK_BYTES + PACK_BYTES / 8;
/// The longest sealed label, which is room for `NAMES` names, and `DOUBTS` keys or `REMOVALS` ids.
pub const LABEL_BYTES: usize = 160 * KIB;
/// The most recipients of one key.
pub const RECIPIENTS: usize = 8192;
/// The most operations that one label names.
pub(crate) const NAMES: usize = 4096;
/// The most removals that one label names, none of them in another's past. A laptop that knows of
/// more posts no work until an admin has signed something that follows them.
pub(crate) const REMOVALS: usize = 512;
/// The most posters whose parcels one report says that its poster could not use.
pub(crate) const DOUBTS: usize = 64;
/// The most posters whose parcels a page passes over and says so.
pub const SKIPPED_POSTERS: usize = 64;

/// The most parcels in a page, or bodies in a fetch.
pub const PAGE_PARCELS: usize = 2048;
/// The most slips in a page. Beyond that, or beyond [`PAGE_BYTES`], what was lost has no name.
pub const PAGE_SLIPS: usize = 2048;
/// A page or a fetch ends with the parcel that takes it past this many bytes.
pub const PAGE_BYTES: usize = 2 * MIB;
/// A page also ends with the parcel that takes its audiences past so many people, however briefly they are spelled.
pub const PAGE_PEOPLE: usize = 4 * MIB / 32;
/// A returning laptop is sent a mailbox's whole backlog unasked if it has at most so many parcels. Each takes some 800 bytes
/// besides its work, so more are better had from a colleague.
pub const BACKLOG_PARCELS: usize = 64;
/// The same for its bytes. More are probably somebody else's first copy.
pub const BACKLOG_BYTES: usize = 768 * KIB;
/// The most bytes of bodies in a page that may bring a removal. They take 2.6 s at 100 kbit/s.
pub const ALARMED_BODIES_BYTES: usize = 32 * KIB;
/// A page of urgent parcels alone ends with the one that takes it past this many bytes.
pub const WORD_PAGE_BYTES: usize = 256 * KIB;
/// How many bodies of those are fetched at first, which is the three sizes of one post.
pub(crate) const FIRST_WORD_BODIES: usize = 3;
/// On any other page, a body of at most this size comes with its label.
pub const SMALL_BODY_BYTES: usize = 8 * KIB;
/// Larger bodies come with their labels only if all of a page's together are no more than this.
/// Otherwise they are probably somebody else's first copy.
pub const INLINE_BODIES_BYTES: usize = 512 * KIB;

/// Beyond this, notices that are sealed and padded would not come with their label, so what goes bare has a parcel of its own.
pub(crate) const WORD_WITH_BARE_BYTES: usize = SMALL_BODY_BYTES - 512;
/// A laptop whose partners have probably brought the same work asks for only so much of bodies with a page.
pub(crate) const SPARING_BODIES_BYTES: u32 = 2 * KIB as u32;
/// A post ends with the pack that takes it past this many bytes before compression. That is a few
/// seconds of the field link, after which the poster looks again at what others have left.
pub(crate) const POST_BYTES: usize = MIB;
/// How much of a backlog, by size, is walked at a time to find what it builds on: a few packs.
pub(crate) const STRETCH_SIZE: u64 = 4 * MIB as u64;
/// A parcel of notices ends with the one that takes it past this many bytes.
pub(crate) const NOTICES_BYTES: usize = 256 * KIB;
/// The same for the last such parcel of a post, which comes with its label, and for the one before.
pub(crate) const NOTICE_TIERS_BYTES: [usize; 2] = [4 * KIB, 24 * KIB];
/// The most parcels of notices for one audience in a post, which hold some 40,000 permission operations.
pub(crate) const NOTICES_PARCELS: usize = 32;
/// The most notices that members are left at once, which is well within any key's pace. A longer
/// history of permissions is posted in stages.
pub(crate) const ANNOUNCED_BYTES: usize = MIB;
/// Packs of this much work are unpacked as a reply is opened. The rest wait until they are taken,
/// since a few kilobytes can unpack to megabytes.
pub(crate) const UNPACKED_WORK: u64 = 2 * PACK_BYTES as u64;
/// The most parcels in a post.
pub const POST_PARCELS: usize = 64;
/// What a hub holds for one poster in one mailbox.
pub const QUOTA_BYTES: u64 = 256 * MIB as u64;
/// Repairs stop when this much of the quota is left, so that nobody can use it up by asking for them.
pub(crate) const RESERVED_BYTES: u64 = QUOTA_BYTES / 2;
/// Someone's first copy is no repair, and stops only when this much is left for the user's own work.
pub const RESERVED_FROM_FIRST_COPIES_BYTES: u64 = QUOTA_BYTES / 8;
/// Word to a former member is short, and goes on after those have stopped.
pub(crate) const RESERVED_FROM_WORD_BYTES: u64 = QUOTA_BYTES / 16;
/// Excluded work that is long, or that a colleague has lost, stops sooner than any of these, so that it crowds out no repair.
pub(crate) const RESERVED_FROM_LOST_WORK_BYTES: u64 = QUOTA_BYTES / 4 * 3;
/// The most, by size, of what nobody may need, such as someone else's excluded work, that is posted with what is needed.
pub(crate) const OPTIONAL_SIZE: u64 = MIB as u64;
/// A dossier with more members than this is a crowd, in which chores are shared out.
pub const FEW_MEMBERS: usize = 8;
/// In a crowd, more than this of others' work, by size, is a backlog, which only one member posts.
pub(crate) const BACKLOG_SIZE: u64 = 64 * KIB as u64;
/// The work of the pack with which she begins. Others may begin at the same moment, so it is a few kilobytes.
pub(crate) const CLAIM_WORK: u64 = 64 * KIB as u64;
/// She is left to it until she has posted nothing for this long, which is three posts at 100 kbit/s,
pub const CARRIER_SILENCE_S: u32 = 90;
/// or for this long in all.
pub(crate) const CARRIER_BELIEVED_S: u32 = 900;
/// An author in company looks this often whether she is done, since every other author is looking too.
pub(crate) const CARRIER_PAUSE_S: u32 = 20;
/// A history of more than this size is [kept in mind](crate::shelf) for the next newcomer,
pub(crate) const SHELVED_SIZE: u64 = 256 * KIB as u64;
/// in at most this many parts,
pub(crate) const SHELF_PARTS: usize = 768;
/// and this many logs, for which a label then has room,
pub(crate) const SHELF_NAMES: usize = 3000;
/// and for this long, so that she has three weeks to collect it.
pub(crate) const SHELF_S: u32 = 7 * 24 * 3600;
/// A visit follows at most this many labels that list parts, since each costs its poster next to nothing.
pub(crate) const FOLLOWED_SHELVES: usize = 4;
/// How many of the latest people to be removed are told so, though they have never used the mailbox.
pub(crate) const LATEST_REMOVED: usize = 8;
/// A finally removed poster is shunned once a visit has collected this much from them that was of no
/// use. That is two fetches, so that the first is always taken.
pub(crate) const REMOVED_POSTER_BYTES: usize = 2 * PAGE_BYTES;
/// How much of former members' packs a visit keeps at hand, in case a member's builds on them.
pub(crate) const DISOWNED_WORK: u64 = 4 * PACK_WORK;
/// How much more it fetches and keeps of the logs that such a pack names: all that a member takes from an author in a day.
pub(crate) const SOUGHT_BYTES: usize = tideline_sync::limits::FIRST_HAND_BYTES as usize;
/// The work of reading so much text.
pub(crate) const SOUGHT_WORK: u64 = 3 * SOUGHT_BYTES as u64;
/// How much work it spends on reading those, for one member's pack after another.
pub(crate) const DISOWNED_SEARCH_WORK: u64 = 2 * SOUGHT_WORK;
/// How many of the names in one report are waited for.
pub(crate) const AWAITED_OF_A_REPORT: usize = 16;
/// The most excluded tips that a colleague is remembered to hold.
pub(crate) const HELD_EXCLUDED_TIPS: usize = 512;
/// The most round trips in a visit, so that a hub with endless pages cannot keep a laptop busy.
pub(crate) const VISIT_ROUNDS: u32 = 256;
/// How many keys a laptop keeps unwrapped for one mailbox.
pub(crate) const CACHED_KEYS: usize = 1024;
/// How many of its own keys a laptop remembers that a hub holds.
pub(crate) const POSTED_KEYS: usize = 8;
/// How many strangers' first parcels a laptop remembers, in case they turn out to be members.
pub(crate) const REMEMBERED_STRANGERS: usize = 256;
/// How many parcels of notices a visit keeps, to try again once their past has come.
pub(crate) const RETRIED_NOTICES: usize = 64;
/// How much word of removals a laptop keeps for one mailbox, while its past has yet to come.
pub(crate) const UNHEEDED_BYTES: usize = 2 * ANNOUNCED_BYTES;
/// The most packs that are taken as one, which keeps the dossier's thread for about a time slice.
pub(crate) const JOINED_PACKS: usize = 128;
/// A page is opened on two threads if each would have this many parcels.
pub(crate) const PARCELS_FOR_A_THREAD: usize = 16;
/// A visit ends after this many posts that had room to spare, or it would last as long as the user types.
pub(crate) const VISIT_POSTS: u32 = 4;
/// After so many of its posts have yielded to colleagues', no more do, or a busy mailbox might never take one.
pub(crate) const VISIT_YIELDS: u32 = 3;
/// Packs are sealed on the word of a page that came at most this long ago. After a long fetch, or a wait
/// for another hub, the mailbox is listed again first,
pub(crate) const PAGE_BELIEVED_MS: tideline_sync::Millis = 1000;
/// but only so often for one post, or a busy mailbox would keep a slow laptop from ever posting.
pub(crate) const RELISTINGS: u32 = 2;
/// How many times a visit goes back to a pack whose ancestors may have come after it.
pub(crate) const VISIT_RETRIES: u32 = 2;

/// A laptop posts again what a hub has lost this many times without a pause. A hub's bad day must not
/// hold up anyone's work, and a flood that pushes parcels out soon passes this.
pub(crate) const PROMPT_REPOSTS: u32 = 8;
/// A laptop asks for repair this many times without a pause.
pub(crate) const PROMPT_REQUESTS: u32 = 3;
/// The pause before each further request or post then starts at this many seconds, and doubles.
pub(crate) const REQUEST_PAUSE_SHORTEST_S: u32 = 4;
/// The most that the pause grows to.
pub(crate) const REQUEST_PAUSE_LONGEST_S: u32 = 3600;
/// After this long without a request, the pause and the doubts are forgotten.
pub(crate) const REQUESTS_FORGOTTEN_S: u32 = 24 * 3600;
/// A laptop that sees nothing amiss still reports its tips once in this long for each member, so a
/// mailbox gets about four reports a day. That finds parcels which a hub dropped without a trace.
pub(crate) const REPORT_PERIOD_S: u32 = 6 * 3600;

/// But it reports at least this often, so that its own word is newer than the parcels that expire.
pub(crate) const REPORT_PERIOD_LONGEST_S: u32 = 7 * 24 * 3600;
/// A backlog of at most this size is posted even during a pause.
pub(crate) const UNPAUSED_SIZE: u64 = 16 * KIB as u64;
/// What a visit found is believed for this long. The hub may lose parcels meanwhile.
pub const VISIT_BELIEVED_S: u32 = 24 * 3600;
/// The longest that text waits for a silent hub because the other has lost its disk.
pub(crate) const WIPE_DOUBTED_S: u32 = 3600;
/// A hub that is no longer listed is tried for the last time after this long, which is a parcel's lifetime.
pub const FORMER_HUB_S: u32 = 30 * 24 * 3600;

/// The longest note about an invitation: two keys and a signature, with room to spare.
pub const NOTE_BYTES: usize = 160;
/// How many notes of one slot are listed.
pub const SLOT_NOTES: usize = 16;

/// The wait between visits while the disk has no space for a parcel. Room may be made at any moment.
pub const ROOM_PAUSE_S: u32 = 4;
/// The wait before going back for parcels that a quota has declined. All that builds on them is fetched again each time.
pub(crate) const QUOTA_PAUSE_S: u32 = 6 * 3600;
/// The wait for a second visit after asking about a gap. A colleague who has just listed the hub answers sooner.
pub(crate) const ANSWER_PAUSE_S: u32 = 3;

/// The most files in one request about a locker.
pub const LOCKER_FILES: usize = 1024;
/// The most files in one page of a poster's inventory, or of what is wanted of her.
pub const LOCKER_PAGE: usize = 32_768;
/// The longest frame on a connection to a locker.
pub const LOCKER_FRAME_BYTES: usize = 2 * MIB;
/// The longest sealed segment of a file.
pub const SEALED_SEGMENT_BYTES: usize = 288 * KIB;
/// What a segment is charged at a hub besides its bytes.
pub const SEGMENT_OVERHEAD_BYTES: u64 = 64;
/// The most segments of which one proof is given.
pub const PROVEN_SEGMENTS: u32 = 64;
/// The most former members whom one caller has a locker refuse.
pub const REFUSED: usize = 65_536;
/// The most uploads of one file that are shown, each by another poster.
pub const UPLOADS_SHOWN: usize = 16;
/// A hub keeps a whole file for thirty days.
pub const UPLOAD_LIFETIME_S: u32 = 30 * 24 * 3600;
