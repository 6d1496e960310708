//! Benchmarks. Each makes its own history, checks its result, and prints its headline figure last.

mod engine;
mod hub;
mod measure;
mod newsroom;
mod peers;
mod plot;
mod report;

use anyhow::Result;
pub use measure::{megabytes, memory, milliseconds, timed};
pub use newsroom::{History, Newsroom};
pub use report::Fields;

/// Which benchmark to run.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    benchmark: Benchmark,
}

#[derive(Debug, clap::Subcommand)]
enum Benchmark {
    /// The core takes in a whole history from another peer: time and peak memory
    Apply(History),
    /// The core takes in a whole history from its own disk
    Load(History),
    /// The core decides one revocation that excludes days of work, of four kinds
    Revocation(engine::revocation::Arguments),
    /// The core decides thousands of revocations and re-grants
    Churn(engine::churn::Arguments),
    /// The core decides hostile shapes of permission operations
    Ledger(engine::ledger::Arguments),
    /// The core finds collisions, in an ordinary history and in hostile ones
    Collisions(History),
    /// The core takes in hostile shapes of text, at two sizes
    Shapes(engine::shapes::Arguments),
    /// The core takes in the fullest packs of each kind of operation
    Packs(History),
    /// The main job: two real peers that are 1% apart reconnect
    CatchUp(peers::catch_up::Arguments),
    /// The main job in a newsroom: a laptop returns amid imports, junk, strangers, duels and crowds
    Mixture(peers::mixture::Arguments),
    /// The main job on real networks: a laptop gets online behind a router, and catches up unasked
    GetOnline(peers::get_online::Arguments),
    /// A person's morning: a laptop starts in a hotel, days behind on two dozen dossiers
    WholeLaptop(peers::whole_laptop::Arguments),
    /// The standard catch-up, from a real hub's mailbox, with no colleague awake
    Mailbox(peers::mailbox::CatchUpArguments),
    /// What a change of members costs a laptop that uses a mailbox, and the hub
    MailboxMembers(peers::mailbox::MembersArguments),
    /// A new laptop, a team or a leaver, across many dossiers
    #[command(subcommand)]
    People(peers::people::Job),
    /// A real peer joins, and fetches and verifies everything
    FirstCopy(peers::first_copy::Arguments),
    /// A real peer starts and shows the text: time, memory and disk
    Start(peers::start::Arguments),
    /// Every view and command that does not go through the whole history, on a real peer
    Views(peers::views::Arguments),
    /// A crowd of real peers with nothing to do, and then with a little: processor time
    Quiet(peers::quiet::Arguments),
    /// Two real peers restart after an attacker's removal: what the junk still costs
    Removal(peers::removal::Arguments),
    /// Two real peers share many dossiers, and nothing happens: memory and processor
    Idle(peers::shelf::IdleArguments),
    /// A real peer is days behind on many dossiers
    Laptop(peers::shelf::LaptopArguments),
    /// A real peer with many dossiers shows its first page, and searches them all
    Desk(peers::desk::Arguments),
    /// One person's large import, or their million keystrokes, reaches a colleague
    Import(peers::import::Arguments),
    /// An import crosses the thin line of a member with six partners: copies, and live edits' delay
    ThinLine(peers::thin_line::Arguments),
    /// A laptop fetches a large exhibit from a colleague who goes on typing
    Exhibit(peers::exhibit::Arguments),
    /// A folder is attached, left at a hub and fetched from there, while people type
    ExhibitsAtHub(peers::exhibits_at_hub::Arguments),
    /// An editor attacks many connected peers, and is removed: what that costs them
    Siege(peers::siege::Arguments),
    /// One hub on two cores carries ten thousand clients' packets, until it cannot
    Hub(hub::Arguments),
    /// One hub on two cores keeps the mailboxes of more and more laptops, until it cannot
    HubMail(hub::mail::Arguments),
    /// Draws the results of catch-ups
    Plot(plot::Arguments),
    #[command(hide = true)]
    Replay(engine::apply::Replay),
}

/// Runs the benchmark.
pub fn run(arguments: &Arguments) -> Result<()> {
    match &arguments.benchmark {
        Benchmark::Apply(history) => engine::apply::run(history, false),
        Benchmark::Load(history) => engine::apply::run(history, true),
        Benchmark::Revocation(arguments) => engine::revocation::run(arguments),
        Benchmark::Churn(arguments) => engine::churn::run(arguments),
        Benchmark::Ledger(arguments) => engine::ledger::run(arguments),
        Benchmark::Collisions(history) => engine::collisions::run(history),
        Benchmark::Shapes(arguments) => engine::shapes::run(arguments),
        Benchmark::Packs(history) => engine::packs::run(history),
        Benchmark::CatchUp(arguments) => peers::catch_up::run(arguments),
        Benchmark::Mixture(arguments) => peers::mixture::run(arguments),
        Benchmark::GetOnline(arguments) => peers::get_online::run(arguments),
        Benchmark::WholeLaptop(arguments) => peers::whole_laptop::run(arguments),
        Benchmark::Mailbox(arguments) => peers::mailbox::catch_up(arguments),
        Benchmark::MailboxMembers(arguments) => peers::mailbox::members(arguments),
        Benchmark::People(job) => peers::people::run(job),
        Benchmark::FirstCopy(arguments) => peers::first_copy::run(arguments),
        Benchmark::Start(arguments) => peers::start::run(arguments),
        Benchmark::Views(arguments) => peers::views::run(arguments),
        Benchmark::Quiet(arguments) => peers::quiet::run(arguments),
        Benchmark::Removal(arguments) => peers::removal::run(arguments),
        Benchmark::Idle(arguments) => peers::shelf::idle(arguments),
        Benchmark::Desk(arguments) => peers::desk::run(arguments),
        Benchmark::Laptop(arguments) => peers::shelf::laptop(arguments),
        Benchmark::Import(arguments) => peers::import::run(arguments),
        Benchmark::ThinLine(arguments) => peers::thin_line::run(arguments),
        Benchmark::Exhibit(arguments) => peers::exhibit::run(arguments),
        Benchmark::ExhibitsAtHub(arguments) => peers::exhibits_at_hub::run(arguments),
        Benchmark::Siege(arguments) => peers::siege::run(arguments),
        Benchmark::Hub(arguments) => hub::run(arguments),
        Benchmark::HubMail(arguments) => hub::mail::run(arguments),
        Benchmark::Plot(arguments) => plot::run(arguments),
        Benchmark::Replay(arguments) => engine::apply::replay(arguments),
    }
}
