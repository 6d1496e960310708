//! The command line. The doc comments are its help, and the plain ones explain each switch's default.

use std::{net::SocketAddr, path::PathBuf};

use clap::{Args, Parser, Subcommand};
use tideline_core::Role;

/// Shared documents with no server, whose permissions stay the same on every laptop.
///
/// A DOSSIER is a name, an id or a unique start of an id. So is a person, with a key for an id.
#[derive(Parser)]
#[command(name = "tideline", version)]
pub struct Arguments {
    /// Where your key and dossiers are kept [default: ~/.tideline]
    #[arg(long, global = true, env = "TIDELINE_HOME", value_name = "DIR")]
    pub home: Option<PathBuf>,
    /// A file that holds the passphrase of a sealed home, so that it is not asked for
    #[arg(long, global = true, env = "TIDELINE_PASSPHRASE_FILE", value_name = "FILE")]
    pub passphrase_file: Option<PathBuf>,
    // Gives a program output that it can parse. Off because it also signs without asking, so it is
    // for scripts. The gain was not measured. It has no journal entry; the nearest is
    // journal/command-line.md.
    /// Print JSON, and ask no questions (implies --yes, except for a promotion by name; never --still-a-member)
    #[arg(long, global = true)]
    pub json: bool,
    #[command(subcommand)]
    pub command: Command,
}

#[derive(Subcommand)]
pub enum Command {
    /// Run your peer: sync with colleagues, and serve the editor and the local API
    Up(Up),
    /// Open the editor, starting your peer if it is not running; a desktop's launcher does this
    Launch(Up),
    /// Start your peer whenever you log in, or no longer, or say which it is
    Autostart {
        #[command(subcommand)]
        switch: Option<Switch>,
    },
    /// Run a hub, through which laptops behind routers reach each other
    ///
    /// Run it on any small machine with a public address, and open its port for both TCP and UDP. It
    /// prints its address, which an admin then gives to `tideline hubs DOSSIER --add`.
    Hub(Hub),
    #[command(flatten)]
    Ask(Request),
    /// Bring your key back from its recovery phrase: on a new laptop, or for a forgotten passphrase
    Recover {
        /// A file that holds the 24 words, so that they are not asked for
        #[arg(long, value_name = "FILE")]
        phrase_file: Option<PathBuf>,
        /// Also restore your dossiers and exhibits from the backup in this folder
        #[arg(long, value_name = "FOLDER")]
        backup: Option<PathBuf>,
    },
    /// Print the script that completes commands in a shell
    Completions { shell: clap_complete::Shell },
    /// Print the description of the local API, which a running peer serves at /openapi.json
    Openapi,
}

#[derive(Args)]
pub struct Search {
    #[arg(required = true)]
    pub words: Vec<String>,
    /// Search only this one
    #[arg(long)]
    pub dossier: Option<String>,
    /// Give at most so many results [default: a million]
    #[arg(long)]
    pub limit: Option<usize>,
}

#[derive(Subcommand)]
pub enum Switch {
    /// Start it at each login, with these options of `up`
    On(Up),
    /// No longer start it. A peer that is running goes on
    Off,
}

#[derive(Subcommand)]
pub enum BackupStep {
    /// Back up to this folder now, and every hour while your peer runs
    To { folder: PathBuf },
    /// Bring the backup up to date
    Now,
    /// Make no more backups. Those so far stay
    Off,
}

#[derive(Subcommand)]
pub enum DeviceStep {
    /// Make a card of this key and two more, and print the phrase from which those two come
    Setup {
        /// Make one though you have one, because its phrase is lost or its keys are used up
        #[arg(long)]
        replace: bool,
    },
    /// Make this empty home one of your computers, and fetch your dossiers
    Link {
        /// The address of your other computer, of a colleague or of an office, as its `tideline id` prints it
        peer: String,
        /// A file that holds the device phrase, or a recovery phrase
        #[arg(long, value_name = "FILE")]
        phrase_file: Option<PathBuf>,
        /// Which device this is to be [default: 2, unless that has been linked before]
        #[arg(long, value_name = "N")]
        device: Option<u8>,
        #[command(flatten)]
        word: Word,
    },
    /// Let in the other keys on a member's card, wherever you are an admin
    Admit {
        /// [default: your own]
        card: Option<String>,
        #[command(flatten)]
        consent: Consent,
    },
    /// Report one of your other computers lost, so that its key is removed from all your dossiers
    Lost {
        /// A file that holds the device phrase, or that computer's own recovery phrase
        #[arg(long, value_name = "FILE")]
        phrase_file: Option<PathBuf>,
        /// With the device phrase, its number, as `tideline device` shows it
        #[arg(long, value_name = "N")]
        device: Option<u8>,
        #[command(flatten)]
        consent: Consent,
    },
}

#[derive(Args)]
pub struct Onboard {
    /// A CSV file with the columns name, card and team
    pub staff: PathBuf,
    #[arg(required = true)]
    pub dossiers: Vec<String>,
    /// [default: everyone on the list]
    #[arg(long)]
    pub team: Option<String>,
    /// reader or editor
    #[arg(long)]
    pub role: Role,
    #[command(flatten)]
    pub consent: Consent,
}

#[derive(Args)]
pub struct Steward {
    /// The cooperative's file of clerks and offices; without one, only a key's own word is heeded
    pub cooperative: Option<PathBuf>,
    /// An office of your own bureau [default: all that the file lists]
    #[arg(long = "office", value_name = "KEY")]
    pub offices: Vec<String>,
    /// Tell no office of this dossier, which is then missing from their reports
    #[arg(long, value_name = "DOSSIER")]
    pub unlisted: Vec<String>,
    /// Undo that
    #[arg(long, value_name = "DOSSIER")]
    pub listed: Vec<String>,
    /// Be no steward. The file is still used for alerts, and to report a lost device
    #[arg(long)]
    pub off: bool,
    /// Only say whether it is one
    #[arg(long, conflicts_with_all = ["cooperative", "offices", "unlisted", "listed", "off"])]
    pub status: bool,
}

#[derive(Subcommand)]
pub enum Request {
    /// Keep an encrypted backup of all your dossiers and exhibits, or say how old it is
    Backup {
        #[command(subcommand)]
        step: Option<BackupStep>,
    },
    /// Open the editor of your running peer in a browser, and let that browser in
    Open { dossier: Option<String> },
    /// Show your key, which an admin needs to invite you, its fingerprint, and your address
    Id {
        /// Set the name that you go by in dossiers that you make
        #[arg(long)]
        name: Option<String>,
    },
    /// Put this home under a passphrase or the keychain, and print the phrase that recovers your key
    Seal {
        /// A file that holds the passphrase from now on [default: that of --passphrase-file]
        #[arg(long, value_name = "FILE")]
        new_passphrase_file: Option<PathBuf>,
        // Spares typing a passphrase at each start. Off because the home is then only as safe as
        // the login, and only GNOME's keychain was tried. Turn it on where a peer must sync as soon
        // as its user logs in. The gain was not measured. See journal/sealing.md.
        /// Use the system's keychain instead, so that logging in to this computer unlocks it
        #[arg(long, conflicts_with = "new_passphrase_file")]
        keychain: bool,
        /// Changes nothing, but ends the alert about earlier backups, because none has got out.
        #[arg(long, conflicts_with_all = ["keychain", "new_passphrase_file"])]
        dismiss: bool,
    },
    /// List your dossiers, or the documents in one
    List { dossier: Option<String> },
    /// Say which dossiers have something unread, or a step that waits for you, most urgent first
    News,
    /// Find words in the documents, comments and held exhibits of every dossier
    ///
    /// Case and accents do not matter. All the words must be in one document, comment or exhibit, and
    /// those in quotation marks must be together: `tideline search '"harbour master" 1987'`.
    Search(Search),
    /// Make a dossier
    ///
    /// Trustees are founding admins whose majority can settle any removal for good, even the
    /// founder's. Three trustees survive the loss or theft of one of their keys, and five survive
    /// two. After that the work must move to a new dossier. A sole trustee survives none.
    New(New),
    /// Make a link with which one person can ask to join
    Invite(Invite),
    /// List those who have asked to join with your links, and the words to compare with them
    Requests { dossier: String },
    /// Let in someone who has asked to join, once their words match
    Approve {
        dossier: String,
        /// Their whole key, as `tideline requests` shows it
        key: String,
        #[command(flatten)]
        consent: Consent,
    },
    /// Turn down someone who has asked to join. The link stays good for the right person
    Refuse {
        dossier: String,
        /// Their whole key, as `tideline requests` shows it
        key: String,
    },
    /// Take back the unused links that you made for someone
    Withdraw {
        dossier: String,
        /// The name on them
        name: String,
    },
    /// Give someone a role, and print the ticket with which they join
    Grant(Grant),
    /// Print a ticket again, with your present address
    Ticket { dossier: String },
    /// Fetch a first copy of a dossier to which you were invited
    Join {
        /// A ticket, or a link with which this waits for the admin's approval; either may be in its message
        #[arg(required = true)]
        ticket: Vec<String>,
        /// Fetch every dossier that one peer shares with you, given the address that its `tideline id` prints
        #[arg(long)]
        all: bool,
        #[command(flatten)]
        word: Word,
    },
    /// List the dossiers that colleagues have shared with you since `join --all`, or answer those offers
    Offers {
        /// Fetch this one
        #[arg(long, value_name = "DOSSIER")]
        accept: Vec<String>,
        /// Do not offer this one again
        #[arg(long, value_name = "DOSSIER")]
        decline: Vec<String>,
        /// Ask this colleague no more
        #[arg(long, value_name = "KEY")]
        forget: Vec<String>,
    },
    /// Show your card and your computers; or set up, link or report one
    Device {
        #[command(subcommand)]
        step: Option<DeviceStep>,
    },
    /// Let a team from a spreadsheet into some dossiers, after one preview; it is safe to run again
    Onboard(Onboard),
    /// Have your peer remove lost and struck keys by itself, wherever you are an admin
    Steward(Steward),
    /// Make this peer a bureau's office, which keeps strikes and says where they have been carried out
    Office {
        /// The cooperative's clerks and offices
        cooperative: PathBuf,
        /// The bureau's list, as for `onboard`
        staff: PathBuf,
    },
    /// As a clerk, sign that someone is to be removed from every dossier; it takes two clerks
    Offboard {
        /// Their card, or one key
        who: String,
        /// Sign nothing, and only say where that is done
        #[arg(long)]
        report: bool,
        #[command(flatten)]
        consent: Consent,
    },
    /// List who has a seat where, by your own copies and, at an office, the stewards' rolls
    Audit {
        /// Only the seats of this name or key
        #[arg(long, value_name = "NAME")]
        who: Option<String>,
        /// Print it for a spreadsheet
        #[arg(long)]
        csv: bool,
    },
    /// List the hubs through which a dossier's members reach each other; an admin can change them
    Hubs {
        dossier: String,
        /// What `tideline hub` printed, or the URL of an iroh relay
        #[arg(long, value_name = "HUB")]
        add: Vec<String>,
        /// A listed hub, or just its IP:PORT
        #[arg(long, value_name = "HUB")]
        remove: Vec<String>,
    },
    /// List your cooperative's hubs, of which each new dossier gets two, after making any change
    Pool {
        /// What `tideline hub` printed
        #[arg(long, value_name = "HUB")]
        add: Vec<String>,
        /// A hub of the pool, or just its IP:PORT
        #[arg(long, value_name = "HUB")]
        remove: Vec<String>,
    },
    /// List the people of a dossier
    Members { dossier: String },
    /// Say what someone is called in a dossier; only an admin can
    Name {
        dossier: String,
        who: String,
        name: String,
        #[command(flatten)]
        consent: Consent,
    },
    /// Remove someone; whatever of their work you have not received is excluded
    #[command(override_usage = "tideline revoke [OPTIONS] <DOSSIER> <WHO>\n       \
        tideline revoke [OPTIONS] --everywhere <WHO>")]
    Revoke(Revoke),
    /// Take the next step toward making someone's removal final, or adopt one that lapsed
    Confirm {
        dossier: String,
        who: String,
        #[command(flatten)]
        motions: Motions,
        #[command(flatten)]
        consent: Signing,
    },
    /// Contest your own removal
    Contest {
        dossier: String,
        #[command(flatten)]
        consent: Signing,
    },
    /// Go on writing though word of your removal has come, if you believe that it will not stand
    WriteAnyway { dossier: String },
    /// Show the trustees, and the charters that await their votes
    Trustees { dossier: String },
    /// Remove someone, even a trustee, for good; each trustee runs this once
    VoteOut {
        dossier: String,
        who: String,
        /// Also exclude this operation, and all of theirs that did not come before it
        #[arg(long, value_name = "OP")]
        since: Option<String>,
        #[command(flatten)]
        motions: Motions,
        #[command(flatten)]
        consent: Signing,
    },
    /// Give someone's role and name to their new key, and remove the old one
    ///
    /// If the old key is a trustee's, each other trustee runs this once.
    ReplaceKey {
        dossier: String,
        who: String,
        /// What `tideline id` prints on their new computer
        key: String,
        /// If the old key was stolen, the first of its operations that you do not trust
        #[arg(long, value_name = "OP")]
        since: Option<String>,
        #[command(flatten)]
        motions: Motions,
        #[command(flatten)]
        consent: Signing,
    },
    /// Propose other trustees, and vote for that
    Propose {
        dossier: String,
        /// An admin who is to be a trustee; list them all, yourself included
        #[arg(long = "trustee", value_name = "KEY", required = true, num_args = 1..)]
        trustees: Vec<String>,
        /// How many trustees carry a motion [default: a majority]
        #[arg(long, value_name = "N")]
        quorum: Option<u32>,
        #[command(flatten)]
        motions: Motions,
        #[command(flatten)]
        consent: Signing,
    },
    /// Vote, as a trustee, for a charter, a grant or a revocation
    Vote {
        dossier: String,
        op: String,
        // Backs a charter that replaces the one in force. Off so that nobody does that in the
        // belief that it is an ordinary vote. Turn it on when the trustees have agreed to redo a
        // change. The gain was not measured. It has no journal entry; the nearest is
        // journal/guiding-trustees.md.
        /// Vote for it even though it redoes an earlier change of trustees
        #[arg(long)]
        repair: bool,
        #[command(flatten)]
        motions: Motions,
        #[command(flatten)]
        consent: Signing,
    },
    /// Stop former trustees from undoing a charter; each trustee of that time runs this once
    Repair {
        dossier: String,
        /// Instead, stop upholding this grant or revocation
        #[arg(long, value_name = "OP")]
        undo: Option<String>,
        #[command(flatten)]
        motions: Motions,
        #[command(flatten)]
        consent: Signing,
    },
    /// Copy the documents, comments and people to a new dossier, and point the members at it
    ///
    /// This is the way out when a removal can never be final. The old dossier stays, with its history.
    Move(Move),
    /// Join the dossier that this one has moved to
    Follow {
        dossier: String,
        // Follows an admin whose escape looks like a removed admin's bait. Off because only a
        // person can tell the two apart. Give it once the mover has vouched for the move in person.
        // The gain was not measured. See
        // journal/bugs/members_are_told_to_follow_a_removed_admin.md.
        /// Join this dossier although its mover was removed, or the move lost or was called off
        #[arg(long, value_name = "NEW_DOSSIER")]
        despite_doubt: Option<String>,
        #[command(flatten)]
        consent: Consent,
    },
    /// List the changes of roles, trustees and names, oldest first
    Permissions { dossier: String },
    /// Change a document, making it if need be; positions count Unicode code points
    Edit(Edit),
    /// Suggest a change, which is no part of the text until an editor accepts it
    Suggest(Edit),
    /// List the suggestions that wait for an answer
    Suggestions {
        dossier: String,
        /// Only those in this document
        #[arg(long)]
        document: Option<String>,
    },
    /// Accept suggestions, which become your own edits
    Accept(Answering),
    /// Reject suggestions, or withdraw your own
    Reject(Answering),
    /// Print a document
    Cat { dossier: String, document: String },
    /// Bring in a folder of `.md` files as plain text, each named by its path without `.md`
    Import(Import),
    /// Accept a large change of which only a part will ever arrive, and end the warning for everyone
    AcceptPart {
        dossier: String,
        /// The change's author
        who: String,
    },
    /// Write every document to a folder, as plain text in `.md` files
    Export {
        dossier: String,
        folder: PathBuf,
        // Refreshes an earlier export in place. Off because a file that was edited since would be
        // lost. Turn it on for a folder that nobody else writes. The gain was not measured. It has
        // no journal entry; the nearest is journal/command-line.md.
        /// Replace files that have changes which were never imported
        #[arg(long)]
        force: bool,
    },
    /// Add a file of any kind to a dossier as an exhibit, or each file in a folder and its subfolders
    Attach {
        dossier: String,
        #[arg(value_name = "FILE_OR_FOLDER")]
        file: PathBuf,
        /// What to call a file, if not by its own name; or the folder of exhibits that a folder's files go in
        #[arg(long)]
        name: Option<String>,
        /// Take a folder's hidden files too, and those that systems and programs leave in it
        #[arg(long)]
        hidden: bool,
    },
    /// Write an exhibit to a new file, fetching it first if it is not here
    Fetch {
        dossier: String,
        /// The exhibit; or with a last slash a folder of them, of which `/` is the top
        name: String,
        /// The new file, or the folder to write to
        file: PathBuf,
    },
    /// List a dossier's exhibits and who holds them, after making any change that is asked for
    Exhibits(Exhibits),
    /// Exchange work with one peer until both are done, or else with the mailboxes of the hubs
    Sync {
        dossier: String,
        /// The peer, as its `tideline up` shows it, or their name if their address is known
        #[arg(long, value_name = "KEY@IP:PORT")]
        with: Option<String>,
        /// Do not wait for your exhibits to be left at the hubs
        #[arg(long, conflicts_with = "with")]
        no_exhibits: bool,
        // Brings at once what a quota would hold back for a day. Off because the quotas are what
        // bounds a flood. Turn it on for a trusted colleague whose work was turned away. The gain
        // was not measured. See journal/admission.md.
        /// Take all that they send, even beyond its authors' daily quotas
        #[arg(long, requires = "with")]
        force: bool,
        #[command(flatten)]
        word: Word,
        /// Has no effect: only --still-a-member answers the one question that a sync can ask
        #[arg(long, short, requires = "with", hide = true)]
        yes: bool,
    },
    /// Carry operations in a file, where there is no network
    #[command(subcommand)]
    Bundle(Bundle),
    /// Say what is saved, which peers hold it, and what needs attention
    Status {
        dossier: String,
        // Adds the counts of excluded passages and collisions. Off so that a script which polls
        // does not read the whole history each time. Turn it on in a script that needs them.
        // Neither the gain nor the cost was measured. It has no journal entry; the nearest is
        // journal/views.md.
        /// With --json, also count what is waiting for you, which reads the whole history
        #[arg(long)]
        review: bool,
    },
    /// Print every operation as a line of JSON, ancestors first
    Log { dossier: String },
    /// List someone's acts, newest first, each with the id that --since takes
    Moments {
        dossier: String,
        who: String,
        /// At most so many
        #[arg(long, value_name = "N", default_value_t = 50, value_parser = clap::value_parser!(u32).range(1..))]
        limit: u32,
    },
    /// Explain why an operation counts, or does not
    Why { dossier: String, op: String },
    /// Read excluded work in its context
    Excluded {
        dossier: String,
        /// Only this person's
        #[arg(long, value_name = "WHO")]
        by: Option<String>,
        /// Leave out the first so many passages
        #[arg(long, value_name = "N", default_value_t = 0)]
        skip: usize,
    },
    /// Bring excluded work back, as your own
    Restore(Passages),
    /// Stop counting excluded work as waiting for you; it can still be read and restored
    Dismiss(Passages),
    /// List the sentences that a merge or an exclusion has left as nobody wrote them
    Collisions { dossier: String },
    /// Settle a collision, for everyone
    Choose {
        dossier: String,
        /// The id that `tideline collisions` shows
        collision: String,
        /// The number of the wording to keep
        #[arg(required_unless_present_any = ["as_it_is", "text"])]
        wording: Option<std::num::NonZeroUsize>,
        // This picks an action, as does each alternative to it, so there is no gain to measure. Use
        // it when the merged sentence is right. See journal/collisions.md.
        /// Leave the text as it is
        #[arg(long, conflicts_with = "wording")]
        as_it_is: bool,
        /// Put this in the sentence's place
        #[arg(long, conflicts_with_all = ["wording", "as_it_is"])]
        text: Option<String>,
    },
    /// Take back a choice of yours, so that its sentence is a collision again
    Unchoose {
        dossier: String,
        /// The operation that `tideline choose` reported
        choice: String,
    },
    /// Check every hash and signature afresh, of a dossier or of a bundle's file
    Verify(Verify),
    /// Stop waiting for work that a damaged disk has lost, and that no colleague has
    AcceptLoss {
        dossier: String,
        // Serves people again whom a lost removal bars. Off because they could then read new work.
        // Turn it on only if that removal should not stand. The gain was not measured. See
        // journal/bugs/accept_loss_readmits_removed.md.
        /// Serve those whose removal was lost as members again. Without this they stay barred
        #[arg(long)]
        readmit: bool,
        // Makes half a first copy usable. Off because the other half may hold removals. Turn it on
        // when nobody can send the rest. The gain was not measured. See
        // journal/bugs/half_a_copy_is_a_trap.md.
        /// Stop waiting for the rest of a first copy instead, and work with the part that has arrived
        #[arg(long, conflicts_with = "readmit")]
        half_copy: bool,
        #[command(flatten)]
        consent: Consent,
    },
}

#[derive(Args)]
#[command(group(clap::ArgGroup::new("what").required(true).args(["subject", "file", "dossier"])))]
pub struct Verify {
    /// A file or a dossier; a word that could be either is refused
    #[arg(value_name = "DOSSIER|FILE")]
    pub subject: Option<String>,
    /// This file, whatever your dossiers are called
    #[arg(long)]
    pub file: Option<PathBuf>,
    /// This dossier, whatever files there are
    #[arg(long)]
    pub dossier: Option<String>,
    /// Pass a sound file even if it says that it is no whole backup
    #[arg(long)]
    pub allow_part: bool,
}

#[derive(Args)]
pub struct Hub {
    /// Where peers connect, by TCP and UDP [default: port 443 of every address, or 7443 if that is refused]
    #[arg(long, value_name = "IP:PORT")]
    pub listen: Option<SocketAddr>,
    /// Where peers reach that port, if not at this machine's own address; give one for IPv4 and one for IPv6
    #[arg(long, value_name = "IP:PORT")]
    pub advertise: Vec<SocketAddr>,
    /// How many gigabytes of sealed work the hub keeps for laptops that are asleep; 0 keeps none
    #[arg(long, value_name = "N", default_value_t = 8)]
    pub mailbox_gigabytes: u32,
    /// How many gigabytes of sealed exhibits it keeps besides, of which one person may fill three eighths
    #[arg(long, value_name = "N", default_value_t = 64.0, value_parser = gigabytes)]
    pub exhibit_gigabytes: f64,
    /// Where /metrics is served [default: 127.0.0.1:7435, or any port if that is busy]
    #[arg(long, value_name = "IP:PORT")]
    pub metrics: Option<SocketAddr>,
    /// Install it as a service that starts with this machine, and start that; it needs root and systemd
    #[arg(long)]
    pub install: bool,
}

#[derive(Args)]
pub struct Up {
    /// Whether a desktop started it, so that a person is there though no terminal is.
    #[arg(skip)]
    pub is_launched: bool,
    /// Whether a login started it, so that nothing is shown unless it needs the user.
    #[arg(long, hide = true)]
    pub at_login: bool,
    /// Where other peers connect [default: 0.0.0.0:7433, or any port if that is busy]
    #[arg(long, value_name = "IP:PORT")]
    pub listen: Option<SocketAddr>,
    /// Where the local API listens [default: where it did last; at first 127.0.0.1:7434, or any port if that is busy]
    #[arg(long, value_name = "IP:PORT")]
    pub api: Option<SocketAddr>,
    /// Where others reach this peer if not at --listen, as through a forwarded port
    #[arg(long, value_name = "IP:PORT")]
    pub advertise: Option<SocketAddr>,
    // Makes a laptop reachable in dossiers that list no hub. Off because no relay is built in, and
    // a dossier's own hubs serve all its members. Give it when no admin will list one. The gain was
    // not measured. See journal/getting-online.md.
    /// A hub or iroh relay of your own, for all your dossiers; it is remembered, and your tickets name it
    #[arg(long, value_name = "URL")]
    pub relay: Option<String>,
    // Undoes --relay, which is otherwise remembered, so there is no gain to measure. Use it when
    // that relay is gone. It has no journal entry; the nearest is journal/getting-online.md.
    /// Forget the one that was given earlier
    #[arg(long, conflicts_with = "relay")]
    pub no_relay: bool,
    // Makes more routes direct. Off because anyone on the internet can then dial the laptop, and
    // only NAT-PMP was tried. Turn it on behind a router of your own, if traffic stays on the hub.
    // The gain was not measured. See journal/getting-online.md.
    /// Ask each router to forward a port to this peer, by PCP, NAT-PMP or UPnP
    #[arg(long, conflicts_with = "advertise")]
    pub map_port: bool,
    // Starts no browser. Off because most people run `up` to edit. Turn it on for a peer that runs
    // as a service. The gain was not measured. It has no journal entry; the nearest is
    // journal/browser-entry.md.
    /// Do not open the editor in a browser
    #[arg(long)]
    pub no_open: bool,
    // Lets the editor open through a forwarded port, or from a virtual machine's host. Off because
    // another user could then enter as the owner. Turn it on only if nobody else uses either
    // computer. The gain was not measured. See
    // journal/bugs/owner_outside_the_system_is_locked_out.md.
    /// Let in a browser on another system or of another user; only if nobody else uses this computer
    #[arg(long)]
    pub trust_other_users: bool,
    // Sends no calls on the local network. Off because discovery is how laptops with no hub meet,
    // in 0.34 to 0.52 s. Turn it on where even an unreadable call says too much. The gain was not
    // measured. See journal/discovery.md.
    /// Do not look for colleagues on the local network
    #[arg(long)]
    pub no_discovery: bool,
    // Leaves it to the user when to sync. Off because edits and removals then wait for `sync`. Turn
    // it on to stage an order of events, as the tests do. The gain was not measured. It has no
    // journal entry; the nearest is journal/running-scripts.md.
    /// Dial other peers only when told to, and the other trustees before a vote
    #[arg(long)]
    pub manual: bool,
}

#[derive(Args)]
pub struct New {
    pub name: String,
    /// A further founding admin; list them from senior to junior, all junior to you
    #[arg(long = "admin", value_name = "KEY")]
    pub admins: Vec<String>,
    /// A trustee, who is thereby also an admin; if you list any, list yourself too to be one
    #[arg(long = "trustee", value_name = "KEY")]
    pub trustees: Vec<String>,
    /// How many trustees carry a motion [default: a majority]
    #[arg(long, value_name = "N")]
    pub quorum: Option<u32>,
    /// A hub through which the members reach each other; `tideline hubs` can list one later [default: two of `tideline pool`]
    #[arg(long = "hub", value_name = "HUB")]
    pub hubs: Vec<String>,
}

/// The options of `move` that describe a new dossier.
const MOVING: [&str; 5] =
    ["trustees", "without", "only", "despite_earlier_move", "despite_removal"];

#[derive(Args)]
pub struct Move {
    pub dossier: String,
    /// An admin who is to be a trustee there; list them all [default: those here who are members]
    #[arg(long = "trustee", value_name = "WHO")]
    pub trustees: Vec<String>,
    /// A member who is not to come along
    #[arg(long, value_name = "WHO")]
    pub without: Vec<String>,
    /// A member who is to come along; list them all [default: everyone]
    #[arg(long, value_name = "WHO")]
    pub only: Vec<String>,
    // Moves a dossier that has a live pointer. Off because rival moves split the members. Turn it
    // on when the earlier move is no good and cannot be called off. The gain was not measured. See
    // journal/bugs/rival_moves_split_the_members_in_silence.md.
    /// Go ahead although an admin has moved it already, which splits the members
    #[arg(long)]
    pub despite_earlier_move: bool,
    // Lets an admin escape a thief who removed her first. Off because the copy lacks all that
    // followed the removal, and colleagues must doubt it. Turn it on only after such a theft. The
    // gain was not measured. See journal/bugs/removing_the_mover_prevents_a_move.md.
    /// Go ahead although you have been removed or demoted, with the work as it was before that
    #[arg(long)]
    pub despite_removal: bool,
    // This, --copy-missed and --dismiss each pick another action than moving, so there is no gain
    // to measure. Use one when an alert about a move calls for it. See journal/moving.md.
    /// Instead, stop pointing the members at the dossier that this one was moved to
    #[arg(long, group = "instead", conflicts_with_all = MOVING)]
    pub call_off: bool,
    /// Instead, in the new dossier, let someone stay whose removal missed the move
    #[arg(long, value_name = "WHO", group = "instead", conflicts_with_all = MOVING)]
    pub waive: Option<String>,
    /// Instead, in the new dossier, copy across the work that missed the move
    #[arg(long, group = "instead", conflicts_with_all = MOVING)]
    pub copy_missed: bool,
    // Brings exhibits and work along to an escaped admin's dossier. Off because a removed admin's
    // bait looks the same. Turn it on once the mover has vouched for the move in person. The gain
    // was not measured. See journal/bugs/false_move_draws_out_exhibits_and_removals.md.
    /// Instead, let the new dossier have your files of the old one, although its mover is no admin there
    #[arg(long, group = "instead", conflicts_with_all = MOVING)]
    pub trust_mover: bool,
    /// Instead, stop showing the present alerts about a move on this laptop
    #[arg(long, group = "instead", conflicts_with_all = MOVING)]
    pub dismiss: bool,
    #[command(flatten)]
    pub consent: Consent,
}

#[derive(Args)]
pub struct Invite {
    pub dossier: String,
    /// reader, editor or admin
    #[arg(long)]
    pub role: Role,
    /// What to call them
    #[arg(long)]
    pub name: String,
    /// How soon the link must be used and approved
    #[arg(long, default_value_t = 7.0)]
    pub days: f64,
}

#[derive(Args)]
pub struct Grant {
    pub dossier: String,
    /// Their card, or what their `tideline id` prints; or if they are in the dossier already, their name, for which
    /// a promotion needs a terminal or --yes
    pub key: String,
    /// reader, editor or admin
    #[arg(long)]
    pub role: Role,
    /// What to call them
    #[arg(long)]
    pub name: Option<String>,
    #[command(flatten)]
    pub motions: Motions,
    #[command(flatten)]
    pub consent: Signing,
}

#[derive(Args)]
pub struct Revoke {
    #[arg(required_unless_present = "everywhere", requires = "who")]
    pub dossier: Option<String>,
    pub who: Option<String>,
    /// Also exclude this operation, and all of theirs that did not come before it
    #[arg(long, value_name = "OP")]
    pub since: Option<String>,
    /// Remove this person from all of your dossiers
    #[arg(long, value_name = "WHO", conflicts_with_all = ["dossier", "who", "since"])]
    pub everywhere: Option<String>,
    #[command(flatten)]
    pub consent: Signing,
}

/// What the user says to a restored home's one question.
#[derive(Args)]
pub struct Word {
    // Ends a restored copy's wait with one colleague. Off because that copy may have forgotten their
    // removal. Turn it on for someone who you know is still a member. See journal/restored-homes.md.
    /// You know that this colleague is still a member, so a restored home need wait for nobody else
    #[arg(long, value_name = "KEY")]
    pub still_a_member: Vec<String>,
}

/// What a trustee says of earlier decisions, when the trustees change.
#[derive(Args)]
pub struct Motions {
    /// Withdraw the trustees' backing for this grant or revocation; --yes alone never does
    #[arg(long, value_name = "OP")]
    pub drop: Vec<String>,
    /// Give the trustees' backing to this grant or revocation, whatever that changes
    #[arg(long, value_name = "OP")]
    pub uphold: Vec<String>,
}

#[derive(Args, Clone, Copy)]
pub struct Consent {
    // Lets a script sign. Off so that a person first sees what would be excluded. Turn it on when
    // nobody is there to answer. The gain was not measured. It has no journal entry; the nearest is
    // journal/command-line.md.
    /// Sign without asking
    #[arg(long, short)]
    pub yes: bool,
}

/// Consent to a change of permissions, and to the risks that a yes alone never runs.
#[derive(Args)]
pub struct Signing {
    #[command(flatten)]
    pub plain: Consent,
    // Removes someone before a damaged copy is mended. Off because their lost work may be excluded.
    // Turn it on when the removal cannot wait for a colleague. The gain was not measured. See
    // journal/bugs/removal_on_damaged_copy_excludes_old_work.md.
    /// Remove someone although this copy is damaged, which may exclude the work that it has lost
    #[arg(long)]
    pub despite_damage: bool,
    // Lets a restored trustee vote at once. Off because a forgotten vote could be contradicted.
    // Turn it on when another trustee will never be heard again. The gain was not measured. See
    // journal/bugs/restored_trustee_undoes_final_removal.md.
    /// Vote although this copy was restored or is behind, and a colleague is unheard, which may undo a final removal
    #[arg(long)]
    pub despite_restore: bool,
    /// Agree that a vote shows the text to this removed trustee, so that they can vote too
    #[arg(long, value_name = "KEY")]
    pub show_to: Vec<String>,
    /// In removing a barred admin, keep this person whom only the barred have let in. With --everywhere, keep this other key of the same person
    #[arg(long, value_name = "KEY")]
    pub keep: Vec<String>,
    /// With --since, keep this grant or removal, whose order is in doubt
    #[arg(long, value_name = "OP")]
    pub keep_act: Vec<String>,
    /// With --since, undo this grant or removal, whose order is in doubt
    #[arg(long, value_name = "OP")]
    pub drop_act: Vec<String>,
    /// Let this removed key back in, though it was replaced or was known by another name
    #[arg(long, value_name = "KEY")]
    pub readmit: Vec<String>,
}

impl Signing {
    /// The same, as the end of a path.
    pub fn query(&self) -> String {
        let Self { despite_damage, despite_restore, .. } = self;
        let [show_to, keep, keep_acts, drop_acts, readmit] =
            [&self.show_to, &self.keep, &self.keep_act, &self.drop_act, &self.readmit]
                .map(|it| crate::client::segment(&it.join(",")));
        format!(
            "?despite_damage={despite_damage}&despite_restore={despite_restore}&show_to={show_to}&keep={keep}\
             &keep_acts={keep_acts}&drop_acts={drop_acts}&readmit={readmit}"
        )
    }
}

#[derive(Args)]
pub struct Import {
    pub dossier: String,
    pub folder: PathBuf,
    // These three let in files that are refused for undoing edits. They are off because only a person can
    // tell an old copy from a deliberate return. Give one when the refusal names it. See journal/stale-files.md.
    /// For a folder that is no export: replace the texts even where that undoes colleagues' edits
    #[arg(long)]
    pub replace: bool,
    /// This file of an export is an older copy: keep the later edits that it lacks
    #[arg(long, value_name = "FILE")]
    pub keep_later: Vec<PathBuf>,
    /// This file of an export is meant to undo the edits that it lacks
    #[arg(long, value_name = "FILE")]
    pub undo_later: Vec<PathBuf>,
}

#[derive(Args)]
pub struct Answering {
    pub dossier: String,
    /// The ids that `tideline suggestions` shows
    #[arg(value_name = "OP", required_unless_present = "all", conflicts_with = "all")]
    pub ops: Vec<String>,
    /// Answer all that wait
    #[arg(long)]
    pub all: bool,
    /// With --all, only those in this document
    #[arg(long, requires = "all")]
    pub document: Option<String>,
}

#[derive(Args)]
pub struct Edit {
    pub dossier: String,
    pub document: String,
    /// The position, counting from 0
    #[arg(long, value_name = "N", allow_negative_numbers = true)]
    pub at: u32,
    /// How many characters to delete there
    #[arg(long, value_name = "N", default_value_t = 0, allow_negative_numbers = true)]
    pub delete: u32,
    /// What to insert there
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    pub insert: Option<String>,
}

#[derive(Args)]
pub struct Passages {
    pub dossier: String,
    /// The passages, by the operations that `tideline excluded` shows
    #[arg(value_name = "OP", required_unless_present_any = ["by", "all"])]
    pub ops: Vec<String>,
    /// All of this person's passages
    #[arg(long, value_name = "WHO")]
    pub by: Option<String>,
    // This picks the passages, so there is no gain to measure. Off because excluded work may be an
    // attacker's. Use it after reading them all. See journal/command-line.md.
    /// Every passage
    #[arg(long, conflicts_with_all = ["ops", "by"])]
    pub all: bool,
}

#[derive(Subcommand)]
pub enum Bundle {
    /// Write a dossier's whole history and its exhibits to a new file, which anyone who holds it can read
    Write(WriteBundle),
    /// Take in a bundle, checking it as if it came from a peer
    Read { file: PathBuf },
}

#[derive(Args)]
pub struct WriteBundle {
    pub dossier: String,
    pub file: PathBuf,
    // Makes a bundle smaller by the size of its exhibits. Off because a backup without them
    // loses them. Turn it on to carry only text. The gain was not otherwise measured. See
    // journal/bugs/backup_holds_no_exhibits.md.
    /// Write only the history
    #[arg(long)]
    pub no_exhibits: bool,
    // Lets a script carry on with a bundle that lacks some exhibits. Off because it would take that
    // for a whole backup. Turn it on if those files are lost, or are backed up elsewhere. See the
    // same page.
    /// Succeed even if this laptop lacks some exhibits
    #[arg(long, conflicts_with = "no_exhibits")]
    pub allow_missing_exhibits: bool,
}

#[derive(Args)]
pub struct Exhibits {
    pub dossier: String,
    // Keeps every file for use offline, and as a spare copy. Off because that takes the disk and
    // line for all of them. Turn it on before travel, and on an always-on reader. The gain was not
    // measured. See journal/exhibits.md.
    /// Whether a running peer fetches every exhibit by itself, for use offline
    #[arg(long, value_name = "true|false", group = "change")]
    pub keep_all: Option<bool>,
    /// Give an exhibit another name
    #[arg(long, num_args = 2, value_names = ["NAME", "NEW_NAME"], group = "change")]
    pub rename: Vec<String>,
    /// Take an exhibit off everyone's list
    #[arg(long, value_name = "NAME", group = "change")]
    pub delete: Option<String>,
    /// Put a deleted exhibit back
    #[arg(long, value_name = "NAME", group = "change")]
    pub undelete: Option<String>,
    /// Delete this laptop's copy of an exhibit, if a connected colleague proves that they have it
    #[arg(long, value_name = "NAME", group = "change")]
    pub free: Option<String>,
    /// Delete this laptop's copy of an exhibit even if it is the last, which nothing can undo
    #[arg(long, value_name = "NAME", group = "change")]
    pub destroy_for_ever: Option<String>,
}

fn gigabytes(typed: &str) -> Result<f64, &'static str> {
    typed
        .parse()
        .ok()
        .filter(|it| (0.0..=1e6).contains(it))
        .ok_or("give a number from 0 to 1000000")
}
