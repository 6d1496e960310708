//! Every limit and timer of a running peer.

use std::time::Duration;

/// A dossier that nobody has touched for this long is closed.
pub const IDLE: Duration = Duration::from_secs(120);
/// The first edit after a pause of this long gets a salt, which takes 19 bytes. A running computer may have
/// been put back to an earlier state meanwhile, memory and all, and must not repeat a forgotten edit.
pub const SALTING_PAUSE_S: u32 = 5;
/// How long a request to sign waits for a first copy that is arriving.
pub const COMPLETION_PATIENCE: Duration = Duration::from_secs(10);
/// Small blocks are joined after a pause of this long.
pub const TIDY_PAUSE: Duration = Duration::from_millis(20);
/// If more than so many are open, the dossier on screen too lets go of the pages that a catch-up has read,
pub const FEW_OPEN_DOSSIERS: usize = 4;
/// after this long a pause, in which it is shown.
pub const SCREEN_PAGES_PAUSE: Duration = Duration::from_millis(100);
/// A new snapshot is made once this many operations have come since the last. They take 40 ms to replay.
pub const SNAPSHOT_LAG: u32 = 30_000;
/// A dossier that closes renews its snapshot sooner: once one operation in so many is missing from it, and at least so
/// many. Each load would replay them, which for one takes as long as to write sixty.
pub const CLOSING_SNAPSHOT_SHARE: u32 = 128;
pub const LEAST_SNAPSHOT_LAG: u32 = 2000;
/// A new snapshot waits for this long a pause in the user's work and in new operations, or for the dossier to close.
pub const SNAPSHOT_PAUSE: Duration = Duration::from_secs(2);
/// With this many it waits that long only since the load or the last snapshot. A busy dossier has no
/// pause, and a crash would have them all replayed.
pub const LONGEST_SNAPSHOT_LAG: u32 = 250_000;
/// The same during a first copy, most of which are over before then.
pub const FIRST_COPY_SNAPSHOT_LAG: u32 = 3_000_000;
/// The parts of a snapshot of this size are read on several threads.
pub const LARGE_SNAPSHOT_BYTES: u64 = 8 << 20;
/// The room that each record of a dossier's notices keeps, so that about a hundred fit on a full disk.
pub const NOTICES_RESERVE_BYTES: usize = 32 << 10;
/// How far an inventory can grow on a full disk, which is by about thirty removals.
pub const INVENTORY_RESERVE_BYTES: usize = 2 << 10;
/// How many people the name of a file can hint at.
pub const MARK_HINTS: usize = 10;
/// How many notices it can name besides, in the 255 bytes that a name may have.
pub const MARK_STUBS: usize = 5;
/// How often something that could not be saved is tried again.
pub const ROOM_REVIEW: Duration = Duration::from_secs(1);
/// The longest wait after a visit to a hub that failed only because this disk was full.
pub const MAIL_ROOM_PAUSE: Duration = Duration::from_secs(5);
/// A full disk has room again when it takes this much.
pub const ROOM_PROBE_BYTES: usize = 256 << 10;
/// New operations are listed in the inventory within this long. A removal is listed at once.
pub const INVENTORY_DELAY: Duration = Duration::from_secs(10);
/// Until then each save names the branches that have grown, in about 28 bytes each. If more than this
/// many have, the inventory is saved at once.
pub const ADDENDUM_NAMES: usize = 1024;
/// Excluded work that comes with no change of permissions is weighed for setting aside after this long.
pub const SET_ASIDE_DELAY: Duration = Duration::from_secs(2);
/// The pause after a log is rewritten starts as that long too, and doubles up to this.
pub const SET_ASIDE_LONGEST_PAUSE: Duration = Duration::from_secs(600);
/// Work that looks at every dossier is done less often for each so many that there are.
pub const MANY_DOSSIERS: usize = 100;
/// How many dossiers load at once for the network's sake. The user's never wait.
pub const BACKGROUND_LOADS: usize = 2;
/// None begins while the dossier on screen is loading, for this long. A removal may be waiting in it.
pub const SCREEN_HEAD_START: Duration = Duration::from_millis(400);
/// How many more load at once, in which a removal may be waiting.
pub const PRESSING_LOADS: usize = 1;
/// For so long after the dossier on screen has found a partner on a new network, the others give way.
pub const SCREEN_CATCH_UP: Duration = Duration::from_millis(600);
/// The longest that a long frame or a load of theirs waits for it,
pub const SCREEN_PATIENCE: Duration = Duration::from_millis(400);
/// and how long it must have been at rest, since a view follows its last pack.
pub const SCREEN_REST: Duration = Duration::from_millis(40);
/// How many operations may be in the dossiers that are open only to catch up: about 250 MB of memory.
/// No one dossier counts for more than half.
pub const LEASED_OPERATIONS: u32 = 20_000_000;
/// The longest that a stream waits for one of those to close, and that one of them is waited for.
pub const LEASE_PATIENCE: Duration = Duration::from_secs(3);
/// How many events a watcher may fall behind before it must read the dossier afresh.
pub const EVENTS: usize = 1024;

/// No more is prepared for a stream while this much is waiting to be sent.
pub const QUEUED_BYTES: usize = 256 << 10;
/// Frames from this size are checked, and packs compressed, off the network's threads.
pub const HEAVY_FRAME_BYTES: usize = 2048;
/// From this size they [give way](crate::screen) to those of the dossier on screen. Tips are shorter.
pub const BULKY_FRAME_BYTES: usize = 8 << 10;
/// Once the user's jobs have kept the network's waiting for this long, they give way for as long as they did,
pub const USER_TURN: Duration = Duration::from_millis(100);
/// up to this.
pub const LONGEST_TURN: Duration = Duration::from_secs(1);
/// The labels of a page from a hub are looked up on another thread if they name more operations than this.
pub const NAMES_ON_THREAD: usize = 256;
/// While jobs are waiting, a dossier's thread looks at its timers only this often.
pub const ROUND_PAUSE: Duration = Duration::from_millis(5);
/// After a round of sending, or a chore, the jobs that are waiting get so many times as long,
pub const JOBS_SHARE: u32 = 3;
/// but before the next round no more than this,
pub const LONGEST_ROUND_PAUSE: Duration = Duration::from_millis(200);
/// and before the next chore no more than this.
pub const LONGEST_CHORE_PAUSE: Duration = Duration::from_secs(1);
/// For so long after the user has changed permissions, no visit to a hub is a mere chore.
pub const PRESSING_VISITS: Duration = Duration::from_secs(10);
/// Summaries are sent this long before idle connections are pinged.
pub const TURN_LEAD: Duration = Duration::from_millis(10);
/// How many shorter frames of one stream may wait for the dossier's thread together.
pub const LIGHT_FRAMES: usize = 16;
/// A longer frame counts as one of those if it is a pack of less than so many bytes,
pub const LIGHT_PACK_BYTES: usize = 32 << 10;
/// and so little work that all of them together are one full pack.
pub const LIGHT_PACK_WORK: u64 = tideline_core::limits::PACK_WORK / LIGHT_FRAMES as u64;
/// The most work of the packs that are taken as one. A save may be waiting for that.
pub const BATCH_WORK: u64 = tideline_core::limits::PACK_WORK / 4;
/// A peer that has been sent this much without a break is in the background. The standard catch-up,
/// of 10,000 keystrokes each way, is half of it.
pub const FOREGROUND_BYTES: usize = 128 << 10;
/// A peer in the background gets its next pack when nobody else needs the thread, or after this.
pub const BACKGROUND_PAUSE: Duration = Duration::from_millis(100);
/// For so long after its stream opens, a member's catch-up keeps the background waiting.
pub const SHORT_CATCH_UP: Duration = Duration::from_millis(250);
/// A dossier is told at most this often that a long frame is arriving.
pub const ARRIVAL_PAUSE: Duration = Duration::from_millis(100);
/// How often the reading of a heavy frame's pack is abandoned for the user's sake. Right after one
/// keystroke there is time for it before the next, so it seldom takes more than once.
pub const COURTESIES: u32 = 2;
/// What a frame is charged besides the time that it is seen to take. Each wakes the dossier's thread,
/// which then looks at every timer and session.
pub const FRAME_OVERHEAD: Duration = Duration::from_micros(100);
/// How long after a flood of junk its sender's new connections begin throttled.
pub const FLOOD_REMEMBERED: Duration = Duration::from_secs(60);
/// A longer chain of grants than this is checked off the network's threads.
pub const LIGHT_CHAIN: usize = 16;
/// After each frame, a lane rests for this many times as long as the dossier's thread spent on it.
pub const LANE_REST: u32 = 4;
/// How long a new stream has to say hello.
pub const HELLO_PATIENCE: Duration = Duration::from_secs(30);
/// Every refusal takes this long, so that its timing does not say whether the dossier is here.
pub const REFUSAL_DELAY: Duration = Duration::from_millis(250);
/// Two streams that peers open to each other within this are taken to have crossed.
pub const CROSSING: Duration = Duration::from_secs(1);
/// Two, so that peers that dial each other at once do not close both.
pub const CONNECTIONS_PER_PEER: usize = 2;
/// How long a sync that the user asked for may go without coming nearer to its end.
pub const STALL: Duration = Duration::from_secs(60);
/// How long a join waits for one source of a first copy before it asks the others too.
pub const SOURCE_HEAD_START: Duration = Duration::from_secs(2);
/// How long a removal waits for the members at hand to bring their work.
pub const REFRESH: Duration = Duration::from_secs(2);
/// How many streams a sync may try. Together they outlast [`CROSSING`], for during that the other
/// side may prefer a stream of its own that died with this peer's last process.
pub const SYNC_ATTEMPTS: u32 = 13;
/// How much longer it waits before each.
pub const SYNC_RETRY: Duration = Duration::from_millis(20);

/// How long a sync waits at the address that it was given, once its peer has answered elsewhere.
pub const EXACT_DIAL: Duration = Duration::from_secs(2);
/// How often a dial that has had no answer looks for a new address.
pub const ADDRESS_REVIEW: Duration = Duration::from_millis(100);

/// How busy the machine is goes by the longest hold-up in each such period, or each beat while all is calm,
pub const STRAIN_PERIOD: Duration = Duration::from_millis(500);
/// on average over so many of them,
pub const STRAIN_PERIODS: usize = 20;
/// but for so many of the worst. The laptop may have slept, or have had one long job.
pub const EXCUSED_PERIODS: usize = 2;
/// A machine that keeps up can have such hold-ups, as when a few packs wait for its disk.
pub const USUAL_HOLD_UP: Duration = Duration::from_millis(100);
/// About how many hold-ups an edit meets on its way through a tree.
pub const HOLD_UPS_AN_ANSWER: u32 = 10;
/// A late timer counts as a hold-up so many times as long. The system favours a thread that has slept.
pub const WAKINGS_A_HOLD_UP: u32 = 100;
/// Gossip, a change of partners and each further partner wait for so many times the slack,
pub const CHORE_SLACKS: u32 = 20;
/// once a dossier has chosen this many. About as many again have chosen it.
pub const FEWEST_PARTNERS: usize = 2;
/// A thread may have jobs waiting for longer than is usual during one part in so many of its time.
pub const BEARABLE_PART: u32 = 3;
/// It is [behind](crate::strain::Arrears) once they have waited this much more,
pub const ARREARS: Duration = Duration::from_millis(600);
/// and has no more than this to make up for, which takes six seconds of rest.
pub const MOST_ARREARS: Duration = Duration::from_secs(2);
/// With fewer partners than this there is nobody to leave its work to, so it never counts as behind.
pub const FEWEST_TO_RELIEVE: usize = 4;
/// One that is behind, and has this many,
pub const PARTNERS_WHEN_BEHIND: usize = 6;
/// takes no more than one [spare](crate::network::spare) stream in this time.
pub const SPARE_STREAM_PAUSE: Duration = Duration::from_secs(4);
/// The most [slack](crate::strain) for a peer that is connected to so many others.
pub fn most_slack(connected_peers: usize) -> Duration {
    Duration::from_secs(connected_peers.saturating_sub(5).min(4) as u64)
}

/// How many partners a peer chooses for a dossier with this many members. About as many again
/// choose it. The more members, the likelier that one of them draws only partners that withhold.
pub const fn partners(members: usize) -> usize {
    match members {
        ..100 => 4,
        100..200 => 5,
        200.. => 6,
    }
}
/// If none of them has ended a catch-up in this long, and nothing long is arriving, it chooses others besides.
pub const SERVICE_PATIENCE: Duration = Duration::from_secs(3);
/// It opens no more streams for a dossier that has this many.
pub const ENOUGH_STREAMS: usize = 16;
/// The most dials under way at once to peers that are not likely to answer.
pub const DIALS: usize = 32;
/// The same while they are [rationed](crate::network::ration).
pub const RATIONED_DIALS: usize = 2;
/// They never are for a dossier with so few members.
pub const FEW_MEMBERS: usize = 16;
/// On a new network, those who answered last are tried alone for this long.
pub const LIKELY_HEAD_START: Duration = Duration::from_millis(500);
/// So many operations at once are a catch-up, and not somebody's typing.
pub const CATCH_UP_OPERATIONS: u32 = 1000;
/// For so long on a new network, the line is kept for catching up with whoever has been found.
pub const RETURN: Duration = Duration::from_millis(2500);
/// How long a dial may take before another is begun beside it. A slow dial is probably to a closed
/// laptop, unless its member has just answered at a hub. Then a machine or a line is busy, and more
/// dials would only make that worse, so a dossier that has a partner already waits.
pub const fn dial_hope(is_present: bool, partners: usize) -> Duration {
    match (is_present, partners) {
        (false, 0) => Duration::from_millis(400),
        (false, _) | (true, 0) => Duration::from_secs(1),
        (true, _) => Duration::MAX,
    }
}
/// A timer may be this late on a machine that is not busy.
pub const TIMER_GRAIN: Duration = Duration::from_millis(3);
/// About how many times a handshake waits for the processor, as a timer does once.
pub const WAITS_A_HANDSHAKE: u32 = 20;
/// The most that a busy machine adds, on that account, to its waits for dials.
pub const DIAL_SLACK: Duration = Duration::from_secs(4);
/// With this much, which is timers that are 25 ms late, it is [short of cores](crate::network::contention).
pub const CONTENDED_SLACK: Duration = Duration::from_millis(500);
/// So it is if the network's thread waits this long for each turn,
pub const CONTENDED_WAIT: Duration = Duration::from_millis(5);
/// on average over at least so many.
pub const TURNS_A_LOOK: u64 = 4;
/// It counts as that for this long after the last sign, which is more than the time between reviews of partners.
pub const CONTENTION_KEPT: Duration = Duration::from_millis(2500);
/// Meanwhile a dossier whose hubs can find its members adds one partner in this time, once it has the fewest.
/// Its gossip begins so much later.
pub const CONTENDED_PARTNER_PAUSE: Duration = Duration::from_secs(4);
/// The time before each batch of a sweep, in which a peer with nobody dials every member. The
/// dials before it must have had time to be answered, even when hundreds come online at once.
pub const SWEEP_PAUSE: Duration = Duration::from_millis(400);
/// How much later it begins while a hub may yet find someone.
pub const SWEEP_DELAY_WITH_HUB: Duration = Duration::from_millis(1100);
/// The size of its first batch. Each is three times the last,
pub const SWEEP_FIRST_BATCH: usize = 16;
/// up to this, which is about 150 kB for each address that a member has.
pub const SWEEP_LARGEST_BATCH: usize = 128;
/// How often a sweep is repeated without a hub, since a member who comes online cannot say so.
pub const SWEEP_PERIOD: Duration = Duration::from_secs(30);
/// The same while an open dossier has nobody, so that whoever comes is found within ten seconds.
pub const SWEEP_PERIOD_OPEN: Duration = Duration::from_secs(6);
/// A sweep's dial is given up after this, which is three packets.
pub const SHORT_DIAL: Duration = Duration::from_secs(1);
/// How many of those who answered last a peer with nobody keeps dialling in that way.
pub const KEPT_TRYING: usize = 3;
/// How many of those who last answered a direct dial are remembered.
pub const REMEMBERED_ANSWERS: usize = 64;
/// The wait before a peer that failed is tried again. Each failure in a row doubles it.
pub const RETRY_SHORTEST: Duration = Duration::from_millis(250);
/// The most that it grows to, for a member who was seen lately.
pub const RETRY_LONGEST: Duration = Duration::from_secs(4);
/// The most for someone whose removal is contestable, or a member who is long absent.
pub const RETRY_ABSENT: Duration = Duration::from_secs(60);
/// A peer is long absent after this many failures in a row.
pub const ABSENT_FAILURES: u32 = 16;
/// How often an open dossier may seek a new partner. This is what heals a split.
pub const ROTATION_OPEN: Duration = Duration::from_secs(8);
/// While its hubs say who is present, only one turn in so many may go to someone who is not, and did not answer.
pub const TURNS_A_DOUBT_OF_THE_ROLL: u32 = 8;
/// [`ROTATION_OPEN`] for a closed dossier.
pub const ROTATION_CLOSED: Duration = Duration::from_secs(120);
/// After a visit to an admin, a writer waits this long for each member. Admins then get five a second at most.
pub const ADMIN_REST_A_MEMBER: Duration = Duration::from_millis(200);
/// How often a partner is replaced with no sign of trouble. This ends a siege by partners that withhold.
pub const SHUFFLE: Duration = Duration::from_secs(90);
/// A connection that is needed for this long is given a stream for every dossier that its ends share.
pub const LASTING_CONNECTION: Duration = Duration::from_secs(2);
/// A connection with no stream for this long is closed.
pub const UNUSED_CONNECTION: Duration = Duration::from_secs(5);

/// A stream offers addresses this long after it opens, so as not to delay its catch-up, and then after
/// such a pause for each partner that the dossier has.
pub const GOSSIP_PAUSE: Duration = Duration::from_millis(500);
/// How many address records go in one frame.
pub const GOSSIP_RECORDS: usize = 32;
/// How many such frames are heard faster than that.
pub const GOSSIP_BURST: u32 = 32;
/// The most hubs that are used for one dossier.
pub const HUBS: usize = 8;
/// How much history is searched for a sign that a member has heard of a hub. Beyond that, their report must tell.
pub const LISTING_SEARCH_PIECES: usize = 1024;
/// The most branches of one log that are searched for it. Each restored backup may have made one.
pub const LISTING_SEARCH_FORKS: usize = 8;
/// How old the durable record that a hub is in use may grow, before a visit writes it again.
pub const HUB_IN_USE_NOTED_S: u32 = 24 * 3600;
/// The least time between saves of an address book with so many records. A long one changes all the time, and
/// can spare the latest.
pub fn address_save_pause(records: usize) -> Duration {
    Duration::from_secs((records as u64 / 16).clamp(1, 30))
}
/// The most addresses kept for one peer.
pub const ADDRESSES: usize = 8;
/// The hubs on a ticket that has no dossier.
pub const PEER_TICKET_HUBS: usize = 2;
/// A question that is about no one dossier.
pub const ENQUIRY_BYTES: usize = 16 << 10;
/// The same from someone whom the user has made welcome.
pub const LONG_ENQUIRY_BYTES: usize = 2 << 20;
/// Its answer.
pub const ENQUIRY_ANSWER_BYTES: usize = 4 << 20;
/// How long the two may take. An answer can wait for news, and then for the hubs to be heard.
pub const ENQUIRY_PATIENCE: Duration = Duration::from_secs(90);
/// The record of questions from fast clocks is written this far ahead, so that few need a write.
pub const QUESTIONS_AHEAD: Duration = Duration::from_secs(10);
/// How many newcomers to one dossier are remembered, until their grants arrive. The oldest makes way.
pub const NEWCOMERS: usize = 32;
/// How many parts of introductions may wait for their dossiers to judge them. Their senders repeat any more.
pub const OVERHEARD_PARTS: usize = 32;
/// The rest after each of those, which keeps a flood of them to a small share of a dossier's thread.
pub const OVERHEARD_REST: Duration = Duration::from_millis(20);
/// How often the colleagues who are sought on the local network are brought up to date, while a dossier
/// is being fetched or has yet to be loaded. Otherwise that is done at each beat.
pub const NEIGHBOUR_REVIEW: Duration = Duration::from_millis(500);
/// How long a join waits for an answer there, from a peer whose ticket gives no address.
pub const NEIGHBOUR_PATIENCE: Duration = Duration::from_secs(4);

/// How often a mailbox is visited if nothing calls for it. Colleagues who are online sync directly.
pub const MAIL_POLL: Duration = Duration::from_secs(60);
/// It is visited within this long if the peer was too busy to hear a push. At once would only make it busier.
pub const MAIL_MISSED_PUSH_DELAY: Duration = Duration::from_secs(10);
/// The least time between visits. After a failure it doubles, up to [`MAIL_POLL`].
pub const MAIL_PAUSE: Duration = Duration::from_secs(1);
/// The user's own work is left at the hubs after this long, so that a burst of it goes as one parcel.
pub const MAIL_OWN_DELAY: Duration = Duration::from_millis(200);
/// Someone else's is left after at least this long, if nobody has left it by then.
pub const MAIL_OTHERS_DELAY: Duration = Duration::from_secs(2);
/// That delay grows by a random part of this for each member.
pub const MAIL_SPREAD: Duration = Duration::from_millis(200);
/// A partner from whom no packet has come for this long is no company. One of the two pings within five seconds.
pub const SILENT_PARTNER: Duration = Duration::from_secs(7);
/// With this many members connected a laptop is in company. Its work has spread, and theirs comes without any hub.
pub const MAIL_COMPANY: usize = 2;
/// An author in company then posts within this long for each member of the dossier,
pub const MAIL_PATIENCE_A_MEMBER: Duration = Duration::from_secs(1);
/// and at most this long,
pub const MAIL_LONGEST_PATIENCE: Duration = Duration::from_secs(60);
/// or once she has paused for a quarter of that, and at most this long.
pub const MAIL_LONGEST_QUIET: Duration = Duration::from_secs(10);
/// It answers a pushed alarm within this long for each member,
pub const MAIL_ALARM_SPREAD: Duration = Duration::from_millis(40);
/// and within this long however many they are, since its company may be the person removed and his friends.
pub const MAIL_LONGEST_ALARM_SPREAD: Duration = Duration::from_secs(1);
/// A laptop in company shares its polls with at most this many partners.
pub const MAIL_POLL_SHARERS: usize = 9;
/// How long a peer that is shutting down spends on leaving its last work.
pub const MAIL_FAREWELL: Duration = Duration::from_secs(3);
/// Peers and posts wait this long for a hub that does not answer a dial. That is a round trip of the
/// field link, with time to spare for a lost packet.
pub const MAIL_ANSWER_PATIENCE: Duration = Duration::from_millis(1500);
/// Peers wait this long if the hub's port accepts connections, which shows that the hub is there. Two
/// peers that wait in turn must still agree within ten seconds.
pub const MAIL_LINKED_HUB_PATIENCE: Duration = Duration::from_secs(4);
/// A post waits only this long for a hub that has been silent since an earlier dial. So does receiving, if another is heard.
pub const MAIL_DEAD_HUB_PATIENCE: Duration = Duration::from_millis(500);
/// How long after a hub's handshake its alarms are waited for, before its mailbox is read without them.
pub const MAIL_ALARMS_PATIENCE: Duration = Duration::from_millis(250);
/// A hub's mailboxes are dialled once its link has waited this long for the port to accept a connection.
pub const MAIL_LINK_HEAD_START: Duration = Duration::from_millis(400);
/// If the port has, a question for alarms is also put by a dial once the hub has not noticed it for this long.
pub const MAIL_QUESTION_HEAD_START: Duration = Duration::from_secs(1);
/// That probe lasts this long, which is three tries and the round trip of a field link.
pub const MAIL_PROBE: Duration = Duration::from_millis(1800);
/// The next is this much later, and each rest is twice the last, up to a poll.
pub const MAIL_PROBE_REST: Duration = Duration::from_secs(8);
/// How often those who wait for a late link look whether it is time for one.
pub const MAIL_LINK_REVIEW: Duration = Duration::from_millis(200);
/// A request fails if a hub that is there has had no link for it in this long.
pub const MAIL_LATE_LINK_PATIENCE: Duration = Duration::from_secs(12);
/// On a new network, a mailbox is first visited after this long if colleagues are online to bring its work.
pub const MAIL_DEFERENCE: Duration = Duration::from_secs(3);
/// The same on a machine that is short of cores, once one of them has brought some.
pub const MAIL_CONTENDED_DEFERENCE: Duration = Duration::from_secs(8);
/// Nor do colleagues wait for a backlog once its hub has sent nothing for this long, since they would be quicker.
pub const MAIL_BACKLOG_LULL: Duration = Duration::from_millis(700);
/// So much of [`MAIL_DEFERENCE`] may go on hearing whether any is.
pub const MAIL_ROLL_PATIENCE: Duration = Duration::from_secs(1);
/// Word of removals is asked for beside the reading of a mailbox, once that has kept peers waiting for this long.
/// Each question that breaks off adds as much to the pause before the next.
pub const MAIL_READING_PATIENCE: Duration = Duration::from_secs(1);
/// How much word of removals from one hub may wait for dossiers to load.
pub const MAIL_WORD_BYTES: usize = 8 << 20;
/// The same for the backlogs from all hubs.
pub const MAIL_BACKLOG_BYTES: usize = 16 << 20;
/// A request that follows the hub's last word by this long has it show that it is still there.
pub const MAIL_LULL: Duration = Duration::from_secs(5);
/// How many visits to a hub that answers may break off before it is no longer waited for.
pub const MAIL_TRIES: usize = 3;
/// A reply counts as arriving while it grows by this much
pub const MAIL_REPLY_STEP_BYTES: usize = 16 * 1024;
/// in this time, which is 26 kbit/s.
pub const MAIL_REPLY_STEP: Duration = Duration::from_secs(5);
/// The most that a hub can keep peers and posts waiting by replies that are arriving.
pub const MAIL_REPLY_PATIENCE: Duration = Duration::from_secs(600);
/// Otherwise they wait this long for a hub that has answered, and may hold a removal.
pub const MAIL_REMOVAL_PATIENCE: Duration = Duration::from_secs(30);
/// They wait only this long for such a hub if it has been dropped, perhaps for being slow.
pub const MAIL_FORMER_HUB_PATIENCE: Duration = Duration::from_secs(5);
/// A visit that began at most this long before another is of the same round, and its word will do.
pub const MAIL_ROUND: Duration = Duration::from_millis(100);
/// Once a `sync` has settled with one hub, the others are left when nothing long has moved to or from
/// them for this long, or for as long again as that took.
pub const MAIL_STRAGGLER_PATIENCE: Duration = Duration::from_secs(5);
/// A long request is given this long to finish before it makes way for a change of permissions.
pub const MAIL_OVERTAKING_DELAY: Duration = Duration::from_millis(500);
/// If a request on the way to posting that change is unanswered for this long, other dossiers' are dropped too.
pub const MAIL_CLAIM_DELAY: Duration = Duration::from_millis(1500);
/// A post of at most this size fills no queue, and goes on.
pub const MAIL_UNCLAIMED_POST_BYTES: usize = 16 * 1024;
/// The others begin again once no such request has been waiting for this long,
pub const MAIL_CLAIM_KEPT: Duration = Duration::from_millis(500);
/// or this long after the change, since a hub may never take it.
pub const MAIL_CLAIM_LONGEST: Duration = Duration::from_secs(10);
/// A hub whose port accepts no connection is plainly down once four packets of a dial have gone unanswered.
pub const MAIL_DOWN_HUB_PATIENCE: Duration = Duration::from_millis(2500);
/// How often those who wait look whether a hub has turned out to be down, or their patience has run out.
pub const MAIL_REVIEW: Duration = Duration::from_millis(20);
/// How long a request to a mailbox, or its reply, may stand still, as it does in a busy hub's queue.
pub const MAIL_STALL: Duration = Duration::from_secs(180);
/// How long a visit keeps the dossier's thread before other jobs have a turn.
pub const MAIL_TIME_SLICE: Duration = Duration::from_millis(20);
/// How many visits a sync that the user asked for may make to one mailbox.
pub const MAIL_SYNC_VISITS: u32 = 8;
/// A join turns to the mailboxes if none of its ticket's peers has answered in this long.
pub const MAIL_JOIN_DELAY: Duration = Duration::from_millis(700);

/// How long someone who asks to join waits for the admin's peer or any hub to answer.
pub const INVITATION_PATIENCE: Duration = Duration::from_secs(10);
/// How much longer they wait for the others, once one has answered without a decision.
pub const INVITATION_GRACE: Duration = Duration::from_millis(500);
/// How long an admin waits for hubs that give no sign of life, however many links she has made.
pub const INVITATION_HUB_SILENCE: Duration = Duration::from_secs(8);
/// How often an admin's peer collects requests from the hubs, and leaves its answers there.
pub const INVITATION_ROUND: Duration = Duration::from_secs(60);

/// How many exhibits are fetched at once. Two streams' windows leave room in a connection's for edits.
pub const EXHIBIT_DOWNLOADS: usize = 8;
/// How many exhibits are freed at once. Their proofs must fit in [`EXHIBIT_STREAMS_PER_PEER`].
pub const EXHIBIT_FREEINGS: usize = 4;
/// How many streams about exhibits may be open with one peer before its next is refused.
pub const EXHIBIT_STREAMS_PER_PEER: usize = 16;
/// A holder or a receiver is given up once an exhibit has stood still for this long.
pub const EXHIBIT_STALL: Duration = Duration::from_secs(60);
/// Another holder is sought if a segment takes this long. One leaves the field link in just over 4 s.
pub const SLOW_SEGMENT: Duration = Duration::from_secs(6);
/// A holder's pace is measured over this long, and then another may be given a trial.
pub const HOLDER_STINT: Duration = Duration::from_secs(10);
/// Trials take at most one part in so many of the time that the rest of a fetch would.
pub const TRIAL_SHARE: u32 = 8;
/// How long a holder waits, once its last segment has stopped moving, to hear that the exhibit is stored.
pub const EXHIBIT_LAST_WORD: Duration = Duration::from_secs(300);
/// How often a holder who is waiting to send looks whether the receiver is still a member.
pub const EXHIBIT_ACCESS_REVIEW: Duration = Duration::from_millis(50);
/// How long after all members have been asked in vain for an exhibit that is to be kept they are asked again.
pub const EXHIBIT_CANVASS_PAUSE: Duration = Duration::from_secs(300);
/// The exhibits that are to be kept are sought once in so many beats.
pub const EXHIBIT_ROUND_BEATS: u32 = 10;
/// The most blobs that a peer is asked about at once.
pub const BLOBS_PER_QUESTION: usize = 1024;
/// The most runs of segments that a holder is asked for at once. The rest are asked for afterwards.
pub const RUNS_PER_REQUEST: usize = 1024;
/// How long a member who has been reached has to say which of them they hold.
pub const HOLDER_PATIENCE: Duration = Duration::from_secs(8);
/// How long a list of exhibits waits for the connected members to say so.
pub const HOLDER_SURVEY: Duration = Duration::from_secs(3);
/// How often in a row a holder is asked again, whose connection ended before anything came.
pub const HOLDER_BREAKS: u32 = 5;
/// How many more members are dialled at a time, while no holder of an exhibit has been found.
pub const HOLDER_BATCH: usize = 64;
/// The time before each such batch.
pub const HOLDER_BATCH_PAUSE: Duration = Duration::from_millis(700);
/// How many holders of one exhibit are remembered.
pub const REMEMBERED_HOLDERS: usize = 8;
/// Room at a hub is asked for so much at a time, which is then stored and proved together.
pub const UPLOAD_BATCH_BYTES: u64 = 64 << 20;
/// After this long, an upload stops for a look at the files that have been attached meanwhile.
pub const UPLOAD_STINT: Duration = Duration::from_secs(30);
/// So many segments are proved in one round trip.
pub const PROVED_TOGETHER: u32 = 1024;
/// Of so many files that a hub has proved before, it proves one segment at each call.
pub const SPOT_CHECKS: usize = 4;
/// The pause after a failure at a locker. It doubles each time,
pub const LOCKER_PAUSE: Duration = Duration::from_secs(1);
/// up to this.
pub const LOCKER_LONGEST_PAUSE: Duration = Duration::from_secs(900);
/// The least time from one call at a locker to the next, while files keep being attached.
pub const LOCKER_REST: Duration = Duration::from_millis(500);
/// A fetch waits this long for hubs before it looks for colleagues.
pub const LOCKER_HEAD_START: Duration = Duration::from_secs(3);
/// How often a locker is called again whose connection has ended with nothing gained.
pub const LOCKER_BREAKS: u32 = 2;
/// While the user looks at the list, a hub's word on a file is asked for again after this.
pub const LOCKER_REVIEW: Duration = Duration::from_secs(60);
/// So many fetched files wait for the disk at once.
pub const FINISHED_AT_ONCE: usize = 16;
/// How many known holders of a file are told that it is wanted, besides whoever attached it.
pub const HOLDERS_TOLD: usize = 2;
/// The most files that colleagues can have wanted of this laptop at one hub.
pub const WANTED_FILES: usize = 65_536;
/// A file of at most so many segments is short,
pub const SHORT_EXHIBIT_SEGMENTS: u32 = 4;
/// and so many of those are fetched at once, which leaves places for the one that the user opens.
pub const SHORT_EXHIBITS_AT_ONCE: usize = 6;
/// How often every member is dialled for one request of many exhibits.
pub const WIDE_SEARCHES: usize = 16;
/// For so many blobs, it is no trouble to list their folder or to write their holders at every turn.
pub const FEW_BLOBS: usize = 256;
/// How long the new holders of more than that may go unsaved.
pub const HOLDERS_UNSAVED: Duration = Duration::from_secs(5);
/// The coarsest clock by which a file system dates a change.
pub const FILE_TIME_TICK: Duration = Duration::from_secs(2);
/// How many arrivals of blobs a watcher may fall behind.
pub const UNREAD_ARRIVALS: usize = 256;

/// After a damaged log could not be written afresh, the next try waits this many times as long as that one took.
pub const MENDING_REST: u32 = 20;
