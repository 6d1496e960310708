//! Every limit and timer of a hub. `journal/hubs.md` has the measurements behind them.

use std::{ops::Range, time::Duration};

/// How many callers may be shaking hands at once, before they have shown the password.
pub const LOBBY_PLACES: usize = 512;
/// How long a caller has for that: three round trips, on a link that loses packets.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(8);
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
pub const RESERVED_FILES: usize = LOBBY_PLACES + 64;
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
/// It is disconnected if it then says nothing for this long.
pub const PING_PATIENCE: Duration = Duration::from_secs(5);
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
