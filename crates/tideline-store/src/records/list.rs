//! Every record that a home keeps: what it holds, its kind, and what its loss means. A name that ends in `-` is
//! that of a [family](Record::of).
//!
//! | Kind | Is for | Is |
//! |---|---|---|
//! | `fact` | What nothing else could tell, and whose loss could lose work, show it to the removed, or pass a short backup | Synced, and kept twice |
//! | `durable` | What says something just by existing, is written in place, or costs only trouble if it is lost | Synced |
//! | `cache` | What is worked out or learned again | Neither |

use super::Record;

// The home's own, in `Home::records`.

/// Where colleagues were last reached.
/// If lost: they are learned again.
pub const ADDRESSES: Record = Record::durable("addresses");

/// Nothing. The dossiers' anchors have been asked whether an upgraded home is a copy.
/// If lost: they are asked again.
pub const ANCHORS_HEEDED: Record = Record::cache("anchors-heeded");

/// Where the backup goes, how its last attempt went, and what is still to be restored from it.
/// If lost: the first page says that there is no backup.
pub const BACKUP: Record = Record::fact("backup");

/// The secret that lets a browser back in.
/// If lost: `tideline open` lets it in again.
pub const BROWSER_SECRET: Record = Record::durable("browser-secret");

/// Nothing. A browser was let in at a recorded address.
/// If lost: the next visit makes it again.
pub const BROWSER_VISITED: Record = Record::durable("browser-visited");

/// Nothing. The home had dossiers when it was sealed, so earlier backups hold its key, and the user has not
/// said that none got out.
/// If lost: that is not asked again until the next sealing.
pub const EARLIER_BACKUPS: Record = Record::durable("earlier-backups");

/// The dossier that was last worked in.
/// If lost: it is not loaded ahead of need.
pub const FOCUS: Record = Record::cache("focus");

/// The hubs among which new dossiers are placed, an address on each line.
/// If lost: they must be given again.
pub const HUB_POOL: Record = Record::fact("hub-pool");

/// The port that a hub chose for itself, which is part of its address.
/// If lost: it chooses another.
pub const HUB_PORT: Record = Record::fact("hub-port");

/// By what it is: nothing. The user has opened the first page, or has searched.
/// If lost: the notes for that are made on demand, until it is next used.
pub const IN_USE: Record = Record::cache("in-use-");

/// The invitations that are open.
/// If lost: they must be made again.
pub const INVITATIONS: Record = Record::durable("invitations");

/// By fact: nothing. That fact has been written, so its absence is a loss.
/// If lost: the next write makes it again. Until then both copies could vanish unreported.
pub const KEPT: Record = Record::durable("kept-");

/// By fact: nothing. Both its copies were lost, and the user has not accepted that.
/// If lost: it is made again, unless the fact has been written since.
pub const LOST: Record = Record::durable("lost-");

/// Nothing. A recovered key is recognized by it in a sealed home that holds no other record.
/// If lost: the next unlocking makes it again.
pub const KEY_CHECK: Record = Record::durable("key-check");

/// Nothing. The moves of earlier versions have been looked for.
/// If lost: the next command looks again.
pub const MOVES_TIED: Record = Record::cache("moves-tied");

/// The user's own name.
/// If lost: it is given again.
pub const NAME: Record = Record::fact("name");

/// Nothing. The user has not said that any recovery phrase which opens the home is written down.
/// If lost: nobody is reminded.
pub const PHRASE_UNWRITTEN: Record = Record::durable("phrase-unwritten");

/// The time, in Unix seconds, that no request for a preview so far is dated after.
/// If lost: a recording of such a request may be answered once more.
pub const QUESTIONS: Record = Record::durable("questions");

/// Nothing. The key came back by its recovery phrase.
/// If lost: a dossier that is joined again counts as restored only if it holds work by this key.
pub const RECOVERED: Record = Record::durable("recovered");

/// The user's card, and which of its other keys have had a home.
/// If lost: it is read again from a dossier at the next `join --all`.
pub const KEY_CARD: Record = Record::fact("key-card");

/// The signed words that keys are to be removed everywhere.
/// If lost: offices tell of theirs again. A device that is still in must be reported again.
pub const STRIKES: Record = Record::fact("strikes");

/// The clerks and offices that the user heeds, and whether her peer is a steward.
/// If lost: it is none until `steward` is run again.
pub const COOPERATIVE: Record = Record::fact("cooperative");

/// An office's clerks and staff.
/// If lost: it answers none of them until `office` is run again.
pub const OFFICE: Record = Record::fact("office");

/// At an office, its stewards, and the strikes for which each has answered.
/// If lost: reports await all whose rolls are there, until they have answered again.
pub const MUSTER: Record = Record::fact("muster");

/// By steward: her rolls, at an office.
/// If lost: she sends them again when she is next online.
pub const ROLLS: Record = Record::durable("rolls-");

/// The peers that are asked for the user's dossiers, those that she has asked for, and those that she has declined.
/// If lost: nothing is offered or fetched until `join --all` is run again.
pub const SOURCES: Record = Record::fact("sources");

// Those that need no key, in `Home::public_records`.

/// While a peer runs, its API's port and token, and otherwise blanks that keep the room.
/// If lost: the peer writes it again within a second.
pub const API: Record = Record::durable("api");

/// Nothing. It takes the place of [`API`] while the running peer cannot write that.
/// If lost: commands wait longer before they give up.
pub const API_UNANNOUNCED: Record = Record::durable("api-unannounced");

/// The address at which the editor was last served, which is where a browser's typing waits.
/// If lost: `up` asks for `--api`.
pub const EDITOR: Record = Record::fact("editor");

/// The name under which the system's keychain holds the passphrase.
/// If lost: it takes the recovery phrase.
pub const KEYCHAIN: Record = Record::fact("keychain");

/// By that name: nothing. Unpacking an earlier copy over the home overwrites [`KEYCHAIN`], and not this.
/// If lost: after such an unpacking, it takes the recovery phrase.
pub const KEYCHAIN_ENTRY: Record = Record::durable("keychain-entry-");

// Those of the home and of each dossier alike.

/// What the file system said of its [`WITNESS`], which no copy shares.
/// If lost: a restored home is not noticed, or the original is taken for one.
pub const ANCHOR: Record = Record::durable("anchor");

/// By its turn: the inventory's serial number when the records were anchored.
/// If lost: the records are taken for a copy.
pub const WITNESS: Record = Record::durable("witness-");

// A dossier's, in `Home::dossier_records`.

/// Which files of the backup are this dossier's.
/// If lost: they are written again, and the earlier ones stay.
pub const BACKED_UP: Record = Record::durable("backed-up");

/// By hub: the exhibits that have been left there, and those that colleagues want.
/// If lost: the hub is asked what it has. Files that have expired are left again, and one that was just destroyed waits to expire.
pub const AT_HUB: Record = Record::durable("at-hub-");

/// By exhibit: the key and first name of a file that was attached here, and of any that came with it.
/// If lost: the log has them too.
pub const ATTACHED: Record = Record::fact("attached-");

/// The work that members showed in syncs which broke off.
/// If lost: the copy waits until colleagues have answered, as for a [`SHORT_BACKUP`].
pub const AWAITED: Record = Record::fact("awaited");

/// Room for more of [`AWAITED`], which is overwritten in place on a full disk.
/// If lost: a bundle can pass for whole without that work, if the disk was full.
pub const AWAITED_RESERVE: Record = Record::cache("awaited-reserve");

/// The same of the syncs that are under way, in case this process is killed.
/// If lost: it is as if they had not begun.
pub const AWAITED_UNDERWAY: Record = Record::cache("awaited-underway");

/// Nothing. The inventory is all that is left of some removal.
/// If lost: the next inventory makes it again.
pub const BARS: Record = Record::durable("bars");

/// How far the user has read.
/// If lost: what was read shows as new.
pub const BOOKMARKS: Record = Record::durable("bookmarks");

/// The excluded passages that the user has dismissed.
/// If lost: they show again.
pub const DISMISSED: Record = Record::durable("dismissed");

/// The digests of the alerts about a move that the user has dismissed.
/// If lost: they show again.
pub const DISMISSED_MOVE_ALERTS: Record = Record::durable("dismissed-move-alerts");

/// By hub: whether it may have lost its disk since the visit that was last saved.
/// If lost: that visit is believed while it is recent. A damaged one counts as a doubt.
pub const DOUBTED_MAILBOX: Record = Record::cache("doubted-mailbox-");

/// Nothing. The copy was made from evidence. Up to 0.4.0 it held how many operations that had.
/// If lost: it passes for a first copy that is still arriving.
pub const EXTRACT: Record = Record::fact("extract");

/// Nothing. A copy that was made from evidence is to be emptied, to make way for a member's.
/// If lost: that is asked for again.
pub const DISCARDED: Record = Record::durable("discarded");

/// The dossier from which the user chose to follow a move.
/// If lost: until `follow` is run again, a removed mover is not trusted.
pub const FOLLOWED_FROM: Record = Record::fact("followed-from");

/// The hashes of the signs of awaited work that the user has given up.
/// If lost: that work is awaited again.
pub const GIVEN_UP: Record = Record::durable("given-up");

/// The tips of half a first copy that was accepted, until the rest is known to have come.
/// If lost: the copy is incomplete again.
pub const HALF_COPY: Record = Record::durable("half-copy");

/// A digest of the earlier dossiers, as they last barred nobody.
/// If lost: the next load is slower.
pub const HEEDED_FOOTINGS: Record = Record::cache("heeded-footings");

/// Who is known to hold each exhibit.
/// If lost: they are asked again.
pub const HOLDERS: Record = Record::cache("holders");

/// By blob: nothing. An exhibit's file was here whole, and has not been freed.
/// If lost: the file could vanish unreported.
pub const HOLDS: Record = Record::cache("holds-");

/// Whether anything is still to be done at each hub's locker.
/// If lost: files wait here until the next `attach` or `sync`, or until a colleague asks for them.
pub const HUB_ERRANDS: Record = Record::durable("hub-errands");

/// The hubs that this laptop has used.
/// If lost: every hub that the history has dropped is used again, until all colleagues hold the drop.
pub const HUBS_IN_USE: Record = Record::fact("hubs-in-use");

/// That the first copy is not complete. If a complete copy had to begin again, its inventory.
/// If lost: the inventory says so too.
pub const INCOMPLETE: Record = Record::durable("incomplete");

/// The graph's tips, the members, the removed and the bars, by which a loss is known.
/// If lost: if blocks are lost too, nobody is sent anything until the loss is accepted.
pub const INVENTORY: Record = Record::fact("inventory");

/// Nothing. Every exhibit is to be fetched.
/// If lost: none is fetched unasked until `--keep-all` is given again.
pub const KEEPS_EXHIBITS: Record = Record::fact("keeps-exhibits");

/// When the copy was last found to hold all that a colleague or a hub did, in Unix seconds.
/// If lost: that counts from the next load.
pub const LAST_SYNCED: Record = Record::cache("last-synced");

/// Whose excluded work was declined for its size.
/// If lost: nobody is alerted until it is declined again.
pub const LEFT_BEHIND: Record = Record::fact("left-behind");

/// By hub: its time, to within a day, at the last visit that left no doubt that colleagues go there.
/// If lost: should `MAILBOX` be lost too and the hub be empty, no work is called left until they have come.
pub const HUB_IN_USE: Record = Record::durable("hub-in-use-");

/// By hub: how far its mailbox has been read, and what each colleague can collect there, unless there is an
/// [`OPEN_ACCOUNT`].
/// If lost: the next visit reads it from the start.
pub const MAILBOX: Record = Record::cache("mailbox-");

/// Whether the copy was founded here, or has once held all that a colleague's whole copy did.
/// If lost: a copy that is listening is no whole backup until it has synced.
pub const MATCHED: Record = Record::fact("matched");

/// The attempts at a move that is unfinished.
/// If lost: running it again makes another dossier, and leaves the first.
pub const MOVE: Record = Record::fact("move");

/// Nothing. A restored copy was moved before it had listened.
/// If lost: the new dossier does not wait for that.
pub const MOVED_UNHEARD: Record = Record::durable("moved-unheard");

/// The names of the listed documents and exhibits, as of a version.
/// If lost: the dossier is opened to note them again.
pub const NAMES: Record = Record::cache("names");

/// The notices that are held, padded so that a full disk takes more.
/// If lost: [`PROOFS`] has those of removals.
pub const NOTICES: Record = Record::fact("notices");

/// By hints and stubs: nothing. It is the copy of [`NOTICES`], renamed because one could not be saved.
/// If lost: the removal is forgotten until it comes again.
pub const NOTICES_UNSAVED: Record = Record::durable("notices-unsaved-");

/// By hub: the [`MAILBOX`], while it alone says that some work or removal has yet to come.
/// If lost: the copy waits until colleagues have answered, as for a [`SHORT_BACKUP`].
pub const OPEN_ACCOUNT: Record = Record::fact("open-account-");

/// What became of typing that a browser with a full disk had kept.
/// If lost: that typing may be saved twice.
pub const OUTDATED_COPIES: Record = Record::durable("outdated-copies");

/// Where in the log typing begins that was moved past the user's own edits from elsewhere.
/// If lost: that typing is not known to be from the editor, if its answer was lost too.
pub const OVERTAKING: Record = Record::durable("overtaking");

/// What is unread, and the steps that wait, as of a version.
/// If lost: the dossier is opened to note them again.
pub const OVERVIEW: Record = Record::cache("overview");

/// The origin that the dossier has named, or in which its founder pointed at it. It must outlast his
/// removal.
/// If lost: it is found again, if it is still named or the founder is still an admin.
pub const POINTED_FROM: Record = Record::fact("pointed-from");

/// Zeroes, for a moment, to find out whether a full disk has room again.
/// If lost: nothing changes.
pub const PROBE: Record = Record::cache("probe");

/// Which of the editor's windows signed each recent stretch of the owner's log.
/// If lost: typing that was saved and never confirmed is shown as unsaved.
pub const QUEUES: Record = Record::durable("queues");

/// The signed word of the removals and votes that have any effect, applied or not, with their past.
/// If lost: the inventory bars the subjects of those that the log has lost too.
pub const PROOFS: Record = Record::fact("proofs");

/// The user's latest removals and votes, with the work that they follow.
/// If lost: one that the log loses too may stay a notice, until an admin repeats it.
pub const PROOFS_PAST: Record = Record::cache("proofs-past");

/// What each account has used of its quotas.
/// If lost: they are full again.
pub const QUOTAS: Record = Record::cache("quotas");

/// Which exhibits have been read, and where in [`READINGS`] their words are.
/// If lost: the next search reads them again.
pub const READING_LIST: Record = Record::cache("reading-list");

/// By volume: the words of some exhibits, and an index of them. It is [large](crate::Records::put_large).
/// If lost: the next search reads those exhibits again.
pub const READINGS: Record = Record::cache("readings-");

/// What colleagues hold of the user's own edits.
/// If lost: it is unknown until they are next met.
pub const RECEIPTS: Record = Record::cache("receipts");

/// The documents into which stranded work has been restored.
/// If lost: it can be restored a second time.
pub const RECOVERED_DOCUMENTS: Record = Record::fact("recovered-documents");

/// The dossier that has taken the work of one that lost its founding.
/// If lost: it can be restored a second time.
pub const RECOVERED_INTO: Record = Record::fact("recovered-into");

/// The latest exports and imports.
/// If lost: an older export's file is harder to recognise.
pub const ROUND_TRIPS: Record = Record::durable("round-trips");

/// How many sentences are to be settled, as of a version.
/// If lost: the dossier is opened to count them again.
pub const SENTENCES: Record = Record::cache("sentences");

/// Whose work is set aside, why it is excluded, and where it came in the order of arrival.
/// If lost: the next load reads the packs, and sets them aside again.
pub const SET_ASIDE: Record = Record::durable("set-aside");

/// The tips of colleagues' work when this copy began to await work which it cannot name, because it was made
/// from a bundle that did, or has lost its record of what it awaited.
/// If lost: a bundle can pass for whole without that work.
pub const SHORT_BACKUP: Record = Record::fact("short-backup");

/// The colleagues and hubs that have answered since [`SHORT_BACKUP`].
/// If lost: they must do so again.
pub const SHORT_BACKUP_ANSWERS: Record = Record::cache("short-backup-answers");

/// Each motion that the user has agreed to show to a removed trustee.
/// If lost: nothing is shown, and the user is asked again.
pub const SHOWINGS: Record = Record::durable("showings");

/// The dossier as it is in memory, up to some block. It is [large](crate::Records::put_large).
/// If lost: the next load replays the log. That takes thirty times as long, so it is synced before the last is let go.
pub const SNAPSHOT: Record = Record::durable("snapshot");

/// The stranded blocks that backups have brought.
/// If lost: that is damage. They are offered again once such a backup is read again.
pub const STRANDED_IN_BACKUPS: Record = Record::fact("stranded-in-backups");

/// What is known of the dossier while it is not open.
/// If lost: the dossier is opened to make it again.
pub const SUMMARY: Record = Record::cache("summary");

/// The documents, comments and names of exhibits that count in a version, ready to be searched.
/// If lost: the next search opens the dossier.
pub const TEXTS: Record = Record::cache("texts");

/// The comments and suggestions that the latest requests signed, by their tokens.
/// If lost: a request whose answer was lost too is saved twice.
pub const TOKENS: Record = Record::durable("tokens");

/// How many passages wait among the work that is set aside, or was stranded before a move.
/// If lost: they are counted again.
pub const WAITING_ELSEWHERE: Record = Record::cache("waiting-elsewhere");

/// The hubs at which work was missed, or word of a removal waits for its past.
/// If lost: the copy waits until colleagues have answered, as for a [`SHORT_BACKUP`].
pub const UNSETTLED_HUBS: Record = Record::fact("unsettled-hubs");

/// The revocations in spite of which the user chose to write.
/// If lost: writing stops until `write-anyway` is run again.
pub const WRITING_ANYWAY: Record = Record::durable("writing-anyway");

/// The facts of the home, which are [mended](crate::Records::mend) when a peer takes it over.
pub const FACTS_OF_A_HOME: [Record; 10] =
    [BACKUP, COOPERATIVE, HUB_POOL, HUB_PORT, KEY_CARD, MUSTER, NAME, OFFICE, SOURCES, STRIKES];

/// Those of a dossier, which are mended when it is loaded. The rest are families, or have keepers that do so.
pub const FACTS_OF_A_DOSSIER: [Record; 14] = [
    AWAITED,
    EXTRACT,
    FOLLOWED_FROM,
    HUBS_IN_USE,
    KEEPS_EXHIBITS,
    LEFT_BEHIND,
    MATCHED,
    MOVE,
    POINTED_FROM,
    RECOVERED_DOCUMENTS,
    RECOVERED_INTO,
    SHORT_BACKUP,
    STRANDED_IN_BACKUPS,
    UNSETTLED_HUBS,
];
