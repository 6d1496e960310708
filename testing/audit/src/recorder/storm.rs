//! A whole run on one machine. The seed decides what is attempted and in which order. What comes
//! of it also depends on the scheduler, so it is the record that is kept, and not only the seed.

use std::{
    collections::BTreeSet,
    path::Path,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread::{self, ScopedJoinHandle},
    time::{Duration, Instant},
};

use anyhow::{Result, anyhow, ensure};
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use tideline_model::scenario::Role;
use tideline_netem::{Host, Link, Network};

use super::{
    Cast,
    attacks::Hostile,
    calm,
    cast::{FOUNDERS, Part},
    drill::Drill,
    errands,
    exhibits::take_inventory,
    hub::Hub,
    journal::{Journal, now},
    laptop::Laptop,
    misfortune::{Victim, wait},
    shifts,
    typist::Habits,
};
use crate::{
    checker::losses::has_lost_permissions,
    record::{Event, Fault, Key, Micros, Request, load},
};

/// How long the first copies may take, before there are any faults.
const JOINING: Duration = Duration::from_secs(60);

/// The size of a run.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Settings {
    /// How many real peers, with an outcast and a stranger among them
    #[arg(long, default_value_t = 8)]
    pub peers: usize,
    /// How long the faults go on
    #[arg(long, default_value_t = 30)]
    pub seconds: u64,
    /// Edits attempted each minute, by everyone together
    #[arg(long, default_value_t = 8000)]
    pub per_minute: u32,
    // Proves that the audit can fail: it did in two runs of two. Off because no honest run then
    // passes. Turn it on after changing the checker. See journal/audit.md.
    /// Makes the disks ignore syncs, to show that the audit then fails
    #[arg(long)]
    pub lying_disks: bool,
    // Tests each promise on purpose, where a storm may miss some. Off because only random faults
    // find what nobody foresaw. Turn it on for a repeatable check. The gain was not measured. See
    // journal/promise-checks.md.
    /// Takes the scripted steps that put each promise to the test, in place of faults at random
    #[arg(long)]
    pub drill: bool,
    /// Whether a drill goes on to the steps that storms take only now and then, in place of the errands
    #[arg(skip)]
    pub has_rare_steps: bool,
    /// How many hubs the dossier lists. They have faults of their own, and one editor's home is then sealed
    #[arg(skip)]
    pub hubs: usize,
    /// Whether a storm has one more peer, who is removed by scripted steps before the faults begin
    #[arg(skip)]
    pub has_leaver: bool,
    /// Whether those steps leave every member with a snapshot. A drill makes its own
    #[arg(skip)]
    pub has_snapshots: bool,
}

/// Runs a storm in an empty directory, and writes its record.
pub fn run(settings: Settings, seed: u64, directory: &Path, record: &Path) -> Result<()> {
    let mut dice = ChaCha8Rng::seed_from_u64(seed);
    let (network, journal) = (Network::start(seed)?, Journal::open(record)?);
    let links = [Link::OFFICE, Link::OFFICE, Link::HOTEL].into_iter().cycle();
    let links = links.take(settings.peers + usize::from(settings.has_leaver));
    let hosts = links.map(|link| network.add_host(link)).collect::<Result<Vec<_>, _>>()?;
    let addresses: Vec<_> = hosts.iter().map(|host| host.public_address()).collect();
    let hubs =
        (0..settings.hubs).map(|it| Hub::start(&directory.join(format!("hub-{it}")), &journal));
    let hubs = hubs.collect::<Result<Vec<_>>>()?;
    let listed = Vec::from_iter(hubs.iter().map(|it| it.address.as_str()));
    let (addresses, leaver) = addresses.split_at(settings.peers);
    let cast = Cast::prepare_with_leaver(directory, addresses, leaver.first().copied(), &listed)?;
    let mut victims = Vec::new();
    for (index, &host) in hosts.iter().enumerate() {
        let laptop = Laptop::new(&cast, index, Cast::home(directory, index), &journal);
        if settings.hubs > 0 && index == FOUNDERS + 1 {
            laptop.seal()?;
        }
        let victim = Victim::new(laptop, host, &network)?;
        if settings.lying_disks {
            victim.disk.ignore_syncs()?;
        }
        victim.boot(&mut dice)?;
        victims.push(victim);
    }
    let mut storm = Storm { settings, network: &network, victims: &victims, hubs, dice };
    storm.gather()?;
    storm.rehearse()?;
    storm.watch(directory, record)?;
    take_inventory(&Vec::from_iter(victims.iter().map(|victim| &victim.laptop)))?;
    if settings.hubs > 0 {
        shifts::run(&victims, &mut storm.hubs, &mut storm.dice)?;
    }
    if !settings.has_rare_steps {
        let dice = storm.new_dice();
        errands::run(&victims, &mut storm.hubs, directory, dice)?;
    }
    storm.hubs.iter_mut().try_for_each(Hub::kill)?;
    victims.iter().try_for_each(|victim| victim.laptop.kill())
}

struct Storm<'a> {
    settings: Settings,
    network: &'a Network,
    victims: &'a [Victim<'a>],
    hubs: Vec<Hub<'a>>,
    dice: ChaCha8Rng,
}

impl Storm<'_> {
    fn new_dice(&mut self) -> ChaCha8Rng {
        ChaCha8Rng::from_rng(&mut self.dice)
    }

    /// Everyone who was invited fetches a first copy.
    fn gather(&mut self) -> Result<()> {
        let began = Instant::now();
        let mut dice = self.new_dice();
        let laptops = self.victims.iter().map(|victim| &victim.laptop);
        for laptop in laptops.filter(|laptop| laptop.person().part != Part::Stranger) {
            while !laptop.read()? {
                ensure!(began.elapsed() < JOINING, "peer {} could not join", laptop.index);
                laptop.fetch(&mut dice)?;
            }
        }
        Ok(())
    }

    /// Takes the scripted steps. The hubs are off meanwhile, since they would bridge each partition.
    fn rehearse(&mut self) -> Result<()> {
        let dice = self.new_dice();
        let mut drill = Drill::new(self.network, self.victims, dice);
        self.hubs.iter_mut().try_for_each(Hub::kill)?;
        drill.write_prose()?;
        if self.settings.drill {
            drill.test_each_promise()?;
            if self.settings.has_rare_steps {
                drill.settle_rival_links()?;
                drill.lose_a_removal()?;
            }
        } else if self.settings.has_leaver {
            drill.part_with_the_leaver(self.settings.has_snapshots)?;
        }
        self.hubs.iter_mut().try_for_each(Hub::boot)
    }

    /// Reads from before the faults until well after them. Healing must not wait for a reader, or
    /// the peers would have a head start on the clock.
    fn watch(&mut self, directory: &Path, record: &Path) -> Result<()> {
        let (victims, is_over) = (self.victims, &AtomicBool::new(false));
        thread::scope(|scope| {
            let readers = victims.iter().map(|victim| {
                let dice = self.new_dice();
                scope.spawn(move || victim.laptop.read_while(|| !is_over.load(Relaxed), dice))
            });
            let readers = readers.collect();
            let outcome = if self.settings.drill { Ok(()) } else { self.rage(directory) };
            let outcome = outcome.and_then(|()| victims[0].laptop.note(Event::Healed));
            let outcome = outcome.and_then(|()| calm::watch(victims));
            let outcome = outcome.and_then(|()| repeat_lost_removals(victims, record));
            is_over.store(true, Relaxed);
            outcome.and(join(readers))
        })
    }

    fn rage(&mut self, directory: &Path) -> Result<()> {
        // The leaver only asks, and takes no share of the faults or of the typing.
        let victims = &self.victims[..self.settings.peers];
        let network = self.network;
        let founder = &self.victims[0].laptop;
        let mole = &Hostile::new(&directory.join("mole"), network, founder)?;
        let outsider = &Hostile::new(&directory.join("outsider"), network, founder)?;
        mole.infiltrate()?;
        let length = self.settings.seconds * 1_000_000;
        let (purge_at, stop_at) = (now() + length / 3, now() + length);
        let edits_per_second = f64::from(self.settings.per_minute) / 60.0 / victims.len() as f64;
        let deck = self.deck();
        let Self { hubs, dice, .. } = self;
        let mut new_dice = || ChaCha8Rng::from_rng(dice);
        thread::scope(|scope| {
            let mut threads = Vec::new();
            for (index, victim) in victims.iter().enumerate() {
                let [first, second] = [(); 2].map(|()| new_dice());
                // A stream of its own leaves the seed's faults and edits as they are without files.
                let mut third = second.clone();
                third.set_stream(1);
                let hand = deck.into_iter().cycle().skip(index).step_by(victims.len());
                let habits = Habits { edits_per_second, typed: 0, purge_at, stop_at };
                threads.extend([
                    scope.spawn(move || victim.suffer(hand, stop_at, first)),
                    scope.spawn(move || victim.laptop.work(habits, second)),
                    scope.spawn(move || victim.laptop.handle_exhibits(stop_at - length / 3, third)),
                ]);
            }
            let [first, second, third, fourth] = [(); 4].map(|()| new_dice());
            threads.extend([
                scope.spawn(move || mole.betray(purge_at, stop_at, first)),
                scope.spawn(move || outsider.besiege(stop_at, second)),
                scope.spawn(move || duels(network, victims, stop_at, third)),
                scope.spawn(move || ask_for_syncs(victims, stop_at - length / 3, fourth)),
            ]);
            for hub in hubs {
                let dice = new_dice();
                threads.push(scope.spawn(move || hub.suffer(stop_at, dice)));
            }
            join(threads)
        })
    }

    /// The faults, to be dealt round. There is a prime number, so that everyone gets each in time.
    fn deck(&mut self) -> [Fault; 17] {
        use Fault::*;
        let mut deck = [PowerCut; 17];
        deck[..13].copy_from_slice(&[
            Kill,
            Pause,
            Unplug,
            FullDisk,
            FlippedBytes,
            Scratch,
            Scratch,
            ShortLog,
            LostLog,
            LostRecord,
            OldDisk,
            OldDisk,
            EmptyDisk,
        ]);
        deck.shuffle(&mut self.dice);
        deck
    }
}

/// A member whose disk has lost a removal withholds new work until an admin repeats that. If any does,
/// that step is taken, and the peers are watched once more.
fn repeat_lost_removals(victims: &[Victim], record: &Path) -> Result<()> {
    let (mut barred, mut admins, mut proven) = (BTreeSet::new(), Vec::new(), Vec::new());
    for laptop in victims.iter().map(|victim| &victim.laptop) {
        let Some(reading) = laptop.reading()? else { continue };
        let Some(&role) = reading.access.members.get(&laptop.person().key) else { continue };
        barred.extend(reading.barred().cloned());
        admins.extend((role == Role::Admin).then_some(laptop));
        // This is slow, so it comes before any step, or the peers would have a head start on the clock.
        let is_member = |who: &&Key| reading.access.members.contains_key(*who);
        let members = BTreeSet::from_iter(reading.barred().filter(is_member).cloned());
        if !members.is_empty() && has_lost_permissions(&load(&[record])?, &laptop.person().key)? {
            proven.push((laptop, members));
        }
    }
    if barred.is_empty() {
        return Ok(());
    }
    victims[0].laptop.note(Event::Repeating)?;
    let mut unrepeated = barred.clone();
    for who in &barred {
        let admin = admins.iter().find(|it| !barred.contains(&it.person().key));
        if let Some((admin, api)) = admin.and_then(|it| Some((it, it.api()?)))
            && admin.sign(&api, Request::Revoke(who.clone()))?
        {
            unrepeated.remove(who);
        }
    }
    proven.retain(|(_, members)| !members.is_disjoint(&unrepeated));
    proven.iter().try_for_each(|(laptop, _)| accept_loss(laptop))?;
    victims[0].laptop.note(Event::Healed)?;
    calm::watch(victims)
}

/// A laptop that still bars a member, whose removal no admin could repeat, exchanges no files with them
/// until its owner takes the other step that it offers. The record must first have proved the loss.
fn accept_loss(laptop: &Laptop) -> Result<()> {
    let Some(api) = laptop.api() else { return Ok(()) };
    laptop.note(Event::AcceptingLoss)?;
    let from = now();
    let answer = api.post::<Value>("accept-loss", &json!({"readmit": true}));
    answer.map(drop).or_else(|failure| laptop.failed(from, failure))
}

/// Splits the network again and again. Half the time, two founders then remove each other.
fn duels(network: &Network, victims: &[Victim], until: Micros, mut dice: impl Rng) -> Result<()> {
    while now() < until {
        wait(&mut dice, until);
        wait(&mut dice, until);
        let mut order: Vec<&Victim> = victims.iter().collect();
        order.shuffle(&mut dice);
        let (left, right) = order.split_at(dice.random_range(1..victims.len()));
        let hosts = |side: &[&Victim]| side.iter().map(|it| it.host).collect::<Vec<Host>>();
        network.partition(&[hosts(left), hosts(right)]);
        let keys = left.iter().map(|victim| victim.laptop.person().key.clone());
        left[0].laptop.note(Event::Partition(keys.collect()))?;
        let champions = [left, right].map(|side| side.iter().find(|it| it.laptop.index < FOUNDERS));
        if let (true, [Some(one), Some(other)]) = (dice.random_bool(0.5), champions) {
            for (remover, removed) in [(&one.laptop, &other.laptop), (&other.laptop, &one.laptop)] {
                if let Some(api) = remover.api() {
                    remover.sign(&api, Request::Revoke(removed.person().key.clone()))?;
                }
            }
        }
        wait(&mut dice, until);
        network.heal();
    }
    Ok(())
}

/// Has one editor sync with one colleague after another, and reads both before and after. It is
/// only one, and stops well before the faults do, so that peers must still find each other unaided.
fn ask_for_syncs(victims: &[Victim], until: Micros, mut dice: impl Rng) -> Result<()> {
    let laptops = victims.iter().map(|victim| &victim.laptop);
    let colleagues = Vec::from_iter(laptops.filter(|it| it.person().part == Part::Colleague));
    let Some((asker, others)) = colleagues.split_last() else { return Ok(()) };
    while now() < until {
        let other = others[dice.random_range(0..others.len())];
        asker.read()?;
        other.read()?;
        asker.sync_with(other.person())?;
        asker.read()?;
        other.read()?;
        thread::sleep(Duration::from_millis(dice.random_range(50..500)));
    }
    Ok(())
}

pub(super) fn join(threads: Vec<ScopedJoinHandle<Result<()>>>) -> Result<()> {
    threads.into_iter().try_for_each(|it| it.join().map_err(|_| anyhow!("a thread panicked"))?)
}
