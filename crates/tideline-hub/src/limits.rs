//! Every limit and timer of a hub. `journal/hubs.md` has the measurements behind them.

use std::{ops::Range, time::Duration};

/// How many callers may be shaking hands at once who have not knocked,
pub const LOBBY_PLACES: usize = 512;
/// or up to this many from several hosts if there are files to spare, since busy laptops may all connect and only then speak,
pub const SPARE_LOBBY_PLACES: usize = 4096;
/// and how many who have, if there are files for them. A hub's whole crowd may come at once.
pub const KNOCKED_PLACES: usize = 16_384;
/// So many of those are a crowd, whose dials to the mailboxes are not answered.
pub const CROWD: usize = 512;
/// How many handshakes begin in each round of the scheduler. One host has at most half.
pub const HANDSHAKES_A_ROUND: usize = 32;
/// One that has waited this long for its turn is not begun, since its caller is about to give up.
pub const HANDSHAKE_WAIT: Duration = Duration::from_secs(6);
/// One that has begun is finished, and its first requests are read, by so many reads that take no turn.
pub const HANDSHAKE_READS: u32 = 4;
/// How much of a caller's first message is searched for the knock, in a crowd.
pub const PEEKED_BYTES: usize = 2048;
/// How long a caller has to knock and be given its turn,
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(8);
/// and then to finish. A laptop gives up sooner, and so learns that its packets may be too large.
pub const HANDSHAKE_END: Duration = Duration::from_secs(10);
/// The most that is read of a caller's HTTP request.
pub const REQUEST_BYTES: u64 = 8192;
/// How many connections the kernel holds until they are accepted, as when all return after a restart.
pub const BACKLOG: i32 = 4096;
/// The pause after a failure to accept, which usually means that no file can be opened.
pub const ACCEPT_PAUSE: Duration = Duration::from_millis(10);
/// How many ports are tried, when any will do, to find one that is free for both TCP and UDP.
pub const PORT_ATTEMPTS: usize = 16;

/// What all callers together may have a hub hold: the relay's queues, and the mailboxes' requests and
/// replies. The allocator keeps about half as much again.
pub const BUDGET_BYTES: usize = 128 << 20;
/// A client's socket keeps a buffer as large as the longest message that it has carried. That is charged
/// only at a host with more clients than this, or the budget would limit how many homes a hub serves.
pub const UNCHARGED_CLIENTS: usize = 8;

/// The most clients at once, unless the limit on open files is lower.
pub const CLIENTS: usize = 100_000;
/// Files that clients may not take: the lobby's, and some for the hub itself.
pub const RESERVED_FILES: usize = LOBBY_PLACES + 80;
/// What one client may send in a second, on average: 32 Mbit/s.
pub const CLIENT_BYTES_PER_SECOND: f64 = (4 << 20) as f64;
/// It may send this many seconds' worth at once: a first copy of the largest dossier.
pub const CLIENT_BURST: Duration = Duration::from_secs(4);
/// What the connections of one host may read in each round of the scheduler: the most that TLS reads at once.
pub const ROUND_BYTES: usize = 4096;
/// The least that a read counts as.
pub const READ_BYTES: usize = 128;
/// A client is pinged when it has said nothing for about this long.
pub const CLIENT_QUIET: Range<Duration> = Duration::from_secs(15)..Duration::from_secs(20);
/// It is disconnected if it then says nothing for this long, besides what the hub's own lateness can explain.
pub fn ping_patience(lateness: Duration) -> Duration {
    Duration::from_secs(5) + Duration::from_secs(60).min(32 * lateness)
}
/// How often that lateness is measured.
pub const LATENESS_PERIOD: Duration = Duration::from_millis(500);
/// The largest batch of packets that is passed on. With its header it fits the protocol's 64 KiB.
pub const FORWARDED_BYTES: usize = 63 << 10;
/// What a queued message is charged besides its packets.
pub const MESSAGE_OVERHEAD_BYTES: usize = 128;
/// What may wait for a client whose host has this many. They share 64 MiB, but each has room for the
/// largest batch, and none needs more than a second of a fast line.
pub fn queue_bytes(clients_at_host: usize) -> usize {
    ((64 << 20) / clients_at_host.max(1)).clamp(64 << 10, 4 << 20)
}
/// What TLS, and again the kernel, may hold for a client beyond its queue.
pub const UNSENT_BYTES: usize = 16 << 10;
/// How many of those whom a client has called are told when it leaves.
pub const REMEMBERED_RECEIVERS: usize = 4096;
/// How many clients' keys are kept parsed. Parsing one costs more than relaying a packet.
pub const PARSED_KEYS: usize = 1 << 16;

/// A client renews its connection for address discovery every 25 s, and is forgotten after this.
pub const OBSERVED_SILENCE_MS: u32 = 35_000;
/// How many such connections a host may hold for each of its clients. Those of a process that was
/// killed linger until they are forgotten.
pub const OBSERVED_PER_CLIENT: usize = 8;

/// What the mailboxes may take of the disk, unless the operator says otherwise.
pub const MAILBOX_CAPACITY_BYTES: u64 = 8 << 30;
/// What posts leave free on the disk. Removing a parcel moves as much of the file through its log, so this
/// is more than the largest parcel.
pub const DISK_RESERVE_BYTES: u64 = 6 << 20;
/// An urgent post of at most this size, which may be a removal, can draw on that reserve.
pub const RESERVE_POST_BYTES: usize = 256 << 10;
/// What even such a post leaves free, which is just enough to remove the largest parcel.
pub const DISK_LAST_RESERVE_BYTES: u64 = tideline_mailbox::limits::BODY_BYTES as u64 + (192 << 10);
/// What is kept in a file for such posts, when less than that is free: about a hundred removals.
pub const BALLAST_BYTES: u64 = 1 << 20;
/// What a short post takes in the log besides its own bytes, for the pages of its tables and indexes.
pub const POST_LOG_BYTES: u64 = 256 << 10;
/// With less than this free, the log is emptied before each post, so that what is free can be believed.
pub const DISK_LOW_BYTES: u64 = 128 << 20;
/// A parcel is removed after thirty days.
pub const PARCEL_LIFETIME_S: u32 = 30 * 24 * 3600;
/// A slip is removed this long after its poster last left work.
pub const SLIP_LIFETIME_S: u32 = 400 * 24 * 3600;
/// For this long a parcel is not removed even to make room for its poster's newer parcels.
pub const PARCEL_TENURE_S: u32 = 24 * 3600;
/// The most mailboxes of which the hub remembers that they have lost all their parcels.
pub const EMPTIED_MAILBOXES: u64 = 16_384;
/// A small hub remembers one for each so many bytes of its capacity, which is about a hundredth of it.
pub const BYTES_FOR_AN_EMPTIED_MAILBOX: u64 = 16 << 10;
/// Of how many posters a mailbox remembers that theirs were the last parcels to be lost.
pub const LAST_LOST_POSTERS: u32 = 4;
/// How often expired parcels are looked for.
pub const EXPIRY_PERIOD: Duration = Duration::from_secs(3600);
/// What a parcel is charged besides its label and body, for its row and its indexes.
pub const PARCEL_OVERHEAD_BYTES: usize = 256;
/// It is also charged its own size again, up to this much, for the room that it wastes in a page of the file.
pub const PAGE_SLACK_BYTES: usize = 4096;
/// What a parcel key is charged besides its wraps, for its rows and those of a mailbox of its own.
pub const KEY_OVERHEAD_BYTES: usize = 768;
/// The most recipients of one post, counting each once for each of its keys. That bounds its turn.
pub const POST_RECIPIENTS: usize = tideline_mailbox::limits::RECIPIENTS + 256;
/// New keys' urgent parcels are sheltered in one part of the disk in this many, and old keys' in another.
pub const SHELTER_PARTS_BY_AGE: u64 = 8;
/// Of each of those, one network has at most one part of the disk in this many.
pub const SHELTER_PARTS_BY_NETWORK: u64 = 32;
/// One key has at most one part of the disk in this many.
pub const SHELTER_PARTS_BY_KEY: u64 = 64;
/// A few networks can fill a shelter, so for networks that hold little it grows to one part in this many.
/// It takes over 1,300 of those to fill the difference.
pub const SHELTER_PARTS_WITH_RESERVE: u64 = 6;
/// A network holds little while it has at most one part of the disk in this many, which is 256 KiB by default.
pub const SHELTER_PARTS_OF_LITTLE: u64 = 32_768;
/// What a wrap is charged, with its recipient's key and alarm.
pub const WRAP_BYTES: usize = 256;
/// A key is new for a week after its first post.
pub const NEW_POSTER_S: u32 = 7 * 24 * 3600;
/// On a full disk, new keys make room first while they hold more than one part in this many.
pub const NEW_POSTERS_PARTS: u64 = 4;
/// The most alarms in a first answer, which takes 16 bytes for each.
pub const LISTED_ALARMS: usize = 256;
/// The most that are read to find those.
pub const SCANNED_ALARMS: usize = 4096;
/// The most parcels that one page looks at, those from posters whom it passes over included.
pub const SCANNED_PARCELS: usize = 32_768;
/// How long a request or its reply may stand still. One that keeps moving may take any time.
pub const MAILBOX_STALL: Duration = Duration::from_secs(60);
/// A connection to the mailboxes is closed if no request comes this long after the last reply has arrived.
pub const MAILBOX_IDLE: Duration = Duration::from_secs(5);
/// What the mailboxes send before anything is confirmed. An ordinary catch-up that was left in 300
/// parcels is a page of 370 kB, and is paced by this too. `journal/mailbox.md` has the trade-off.
pub const MAILBOX_FIRST_FLIGHT_BYTES: u32 = 1 << 20;
/// The hub's line is taken for busy while this much of the mailboxes' replies is unconfirmed.
pub const MAILBOX_BUSY_BYTES: usize = 512 << 10;
/// What they then send a new caller before anything is confirmed.
pub const MAILBOX_BUSY_FIRST_FLIGHT_BYTES: u32 = 16 << 10;

/// The most cores that a hub uses. Each costs memory, and this many serve more laptops than one port has room for.
pub const CORES: usize = 8;
/// How many prepared statements a connection to the file keeps, which is all of them.
pub const STATEMENTS: usize = 128;
/// Posts that are waiting join a group, which is synced once, for twice as long as the last sync took,
pub fn group_time(last_sync: Duration) -> Duration {
    (2 * last_sync).clamp(Duration::from_millis(8), Duration::from_millis(100))
}
/// or until it holds this much.
pub const GROUP_BYTES: usize = 4 << 20;
/// SQLite begins its log again only when nobody is reading. Beyond this size the writer waits for that.
pub const LOG_BYTES: u64 = 64 << 20;
/// The hourly chores are done in one part for each so many bytes of the file.
pub const CHORE_PART_BYTES: u64 = 4 << 20;
/// A hub that has no more parts than this does its chores before it serves anyone.
pub const CHORE_PARTS_BEFORE_SERVING: u64 = 8;
/// How many dials may be waiting for their alarms.
pub const QUESTIONS_AT_ONCE: usize = 256;

/// A longer reply to a read goes on a connection of its own, which does not fill the queue of a thin line.
pub const LINK_REPLY_BYTES: usize = 1 << 20;
/// What a request on a link is charged besides its bytes.
pub const ERRAND_OVERHEAD_BYTES: usize = 256;
/// A client whose alarms take longer than this is told that the hub is at work on them.
pub const BUSY_NOTICE: Duration = Duration::from_millis(100);
/// How many colleagues are told of an arrival, and how many of those who do not seek the caller are called.
/// A colleague who knows of as many already is not told.
pub const CALLED_AT_A_ROLL: usize = 16;
/// The time between two rolls of the same keys, for each of those.
pub const ROLL_REST_A_KEY: Duration = Duration::from_millis(2);
/// So much of a client's buffer for reading, and of its roll, is part of what every client costs.
pub const UNCHARGED_BUFFER_BYTES: usize = 16 << 10;
pub const UNCHARGED_ROLL_BYTES: usize = 4 << 10;
/// A longer reply to a read on a link needs a lease, or if peers are waiting for it, one of four times this.
pub const UNLEASED_REPLY_BYTES: usize = 16 << 10;
/// What all leases may cover at once, which is a third of a second of a gigabit,
pub const LEASED_BYTES: usize = 40 << 20;
/// and those of one host.
pub const HOST_LEASED_BYTES: usize = 10 << 20;
/// Of each, one part in this many is kept for word of removals.
pub const LEASED_PARTS_BY_WORD: usize = 5;
/// When a lease lapses.
pub const LEASE: Duration = Duration::from_secs(4);

/// What the lockers may take of the disk, unless the operator says otherwise.
pub const LOCKER_CAPACITY_BYTES: u64 = 64 << 30;
/// What files leave free on the disk, for parcels. Below half of it, the newest files are deleted.
pub const LOCKER_DISK_RESERVE_BYTES: u64 = 1 << 30;
/// The eighths of the lockers that one key may fill,
pub const LOCKER_EIGHTHS_BY_KEY: u64 = 3;
/// and one network,
pub const LOCKER_EIGHTHS_BY_NETWORK: u64 = 5;
/// and all new keys together.
pub const LOCKER_EIGHTHS_OF_NEW_KEYS: u64 = 6;
/// Permits and wants may go beyond all those limits by one part in this many.
pub const LOCKER_SLACK_PARTS: u64 = 64;
/// What an upload or a drawer is charged besides its bytes,
pub const UPLOAD_OVERHEAD_BYTES: u64 = 4096;
/// and a permit or a want.
pub const PERMIT_BYTES: u64 = 256;
/// The most drawers of one poster in one locker,
pub const DRAWERS: u32 = 256;
/// and the most permits that one person gives there. With those, an opening's work is bounded for each member.
pub const PERMITS: u32 = 80_000;
/// A reply lists no more drawers once their labels have this much.
pub const LISTED_DRAWERS_BYTES: usize = 512 << 10;
/// An unfinished upload is deleted when nothing has been added for this long, and an empty drawer likewise.
pub const UNFINISHED_UPLOAD_S: u32 = 7 * 24 * 3600;
/// How often the lockers look for what has expired, and at the disk.
pub const LOCKER_REVIEW: Duration = Duration::from_secs(60);
/// Segments are synced together, up to this much,
pub const STORED_TOGETHER_BYTES: usize = 2 << 20;
/// unless the next takes longer than this to come.
pub const STORING_PAUSE: Duration = Duration::from_millis(250);
/// What a caller may have been sent from a locker and not confirmed, which is a stream's whole window,
pub const UNCONFIRMED_BYTES: usize = 3 << 20;
/// while there are at most this many callers. More of them each get less, down to two segments.
pub const CALLERS_AT_FULL_WINDOW: usize = 12;
/// Of how many lockers one person is reminded,
pub const REMINDERS_FOR_ONE: usize = 64;
/// and how many people are.
pub const REMINDED: usize = 65_536;
