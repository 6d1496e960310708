//! A run in which a laptop is stolen and a colleague leaves, while everyone types and every peer fails.
//!
//! Nobody asks for a revocation. The stolen key is struck from its owner's second computer, the leaver's by two
//! clerks, and the rest is left to the stewards. The thief and the leaver go on typing, and asking for the text.

use std::{
    fs,
    path::Path,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread::{self, sleep},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use tideline_netem::{Link, Network};

use super::{
    Cast, WATCH,
    cast::{Part, Person, command, tideline},
    drill::wait_within,
    hub::Hub,
    journal::{Journal, now},
    laptop::Laptop,
    misfortune::Victim,
    storm::{Settings, join},
    typist::last_token,
};
use crate::record::{DOCUMENT, Event, Fault, Key, Micros, Reading, Request, Theft};

/// By their places in the cast: two admins who are stewards, and an editor. The last two are also the clerks.
const ANN: usize = 0;
const BOB: usize = 1;
const CAT: usize = 2;
/// Dee's two computers, of which the first is stolen.
const STOLEN: usize = 3;
const DESKTOP: usize = 4;
const LEAVER: usize = 5;
/// It is no member.
const OFFICE: usize = 6;

/// How long a step may take, faults and all.
const PATIENCE: Duration = Duration::from_secs(120);

/// What the thief types last. It is nobody's token.
const UNAWARE: char = '?';

/// What `device setup` printed.
struct Card {
    text: String,
    phrase: String,
    keys: Vec<Key>,
}

impl Card {
    fn make(home: &Path) -> Result<Self> {
        let setup = command(home, &["device", "setup"])?;
        let text = |value: &Value| value.as_str().map(String::from).context("no card");
        let keys = (0..3).map(|it| text(&setup["keys"][it]["key"])).collect::<Result<_>>()?;
        Ok(Self { text: text(&setup["card"])?, phrase: text(&setup["phrase"])?, keys })
    }
}

/// Runs one in an empty directory, and writes its record. It has its own cast, whatever `settings.peers` is.
pub fn run(settings: Settings, seed: u64, directory: &Path, record: &Path) -> Result<()> {
    let mut dice = ChaCha8Rng::seed_from_u64(seed);
    let (network, journal) = (Network::start(seed)?, Journal::open(record)?);
    let links = [Link::OFFICE, Link::HOTEL, Link::OFFICE].into_iter().cycle().take(OFFICE + 1);
    let hosts = links.map(|link| network.add_host(link)).collect::<Result<Vec<_>, _>>()?;
    let hubs =
        (0..settings.hubs).map(|it| Hub::start(&directory.join(format!("hub-{it}")), &journal));
    let mut hubs = hubs.collect::<Result<Vec<_>>>()?;
    let home = |index| Cast::home(directory, index);
    let [dee, eve] = [Card::make(&home(STOLEN))?, Card::make(&home(LEAVER))?];
    let mut people = Vec::new();
    for (index, host) in hosts.iter().enumerate() {
        let (key, part) = match index {
            DESKTOP => (dee.keys[1].clone(), Part::Colleague),
            STOLEN | LEAVER => (tideline(&home(index), &["id"], "key")?, Part::Outcast),
            OFFICE => (tideline(&home(index), &["id"], "key")?, Part::Stranger),
            _ => (tideline(&home(index), &["id"], "key")?, Part::Colleague),
        };
        people.push(Person { key, address: host.public_address(), part });
    }
    let listed = hubs.iter().flat_map(|it| ["--hub", &it.address]);
    let new = ["new", "audit", "--admin", &people[BOB].key].into_iter().chain(listed);
    let dossier = tideline(&home(ANN), &Vec::from_iter(new), "dossier")?;
    let cast = Cast { dossier, people, clerk: "nobody".into() };
    organise(directory, &cast, [&dee, &eve])?;
    let laptop = |index| Laptop::new(&cast, index, home(index), &journal);
    link(&laptop(STOLEN), &home(DESKTOP), &dee)?;

    let mut victims = Vec::new();
    for (index, &host) in hosts.iter().enumerate() {
        victims.push(Victim::new(laptop(index), host, &network)?);
        victims[index].boot(&mut dice)?;
    }
    for laptop in victims[BOB..OFFICE].iter().map(|it| &it.laptop) {
        wait_within(PATIENCE, "everyone has met", || laptop.sync_with(&cast.people[ANN]))?;
    }
    victims[ANN]
        .laptop
        .note(Event::Theft(Theft::Cards(vec![dee.keys.clone(), eve.keys.clone()])))?;
    let imaged_at = victims[STOLEN].back_up()?;
    let plot = Plot { settings, victims: &victims, dee, eve };
    plot.play(&mut hubs, dice.clone())?;
    plot.type_unaware(imaged_at, &network, &mut hubs, dice)?;
    hubs.iter_mut().try_for_each(Hub::kill)?;
    victims.iter().try_for_each(|victim| victim.laptop.kill())
}

/// Lets everyone in from a spreadsheet, and appoints the stewards, the clerks and the office.
fn organise(directory: &Path, cast: &Cast, [dee, eve]: [&Card; 2]) -> Result<()> {
    let run = |who, arguments: &[&str]| command(&Cast::home(directory, who), arguments).map(drop);
    let path = |name| directory.join(name).to_string_lossy().into_owned();
    let [staff, cooperative, bundle] = ["staff.csv", "cooperative.json", "bundle"].map(path);
    let [ann, bob, cat, office] = [ANN, BOB, CAT, OFFICE].map(|it| &cast.people[it].key);
    let rows = [("Ann", ann), ("Bob", bob), ("Cat", cat), ("Dee", &dee.text), ("Eve", &eve.text)];
    let rows = rows.map(|(name, card)| format!("{name},{card},desk\n")).concat();
    fs::write(&staff, format!("name,card,team\n{rows}"))?;
    let offices = [format!("{office}@{}", cast.people[OFFICE].address)];
    fs::write(&cooperative, json!({"clerks": [bob, cat], "offices": offices}).to_string())?;
    run(ANN, &["onboard", &staff, "--role", "editor", &cast.dossier])?;
    super::views::furnish(&Cast::home(directory, ANN), &cast.dossier)?;
    run(ANN, &["edit", &cast.dossier, DOCUMENT, "--at", "0", "--insert", ""])?;
    run(ANN, &["bundle", "write", &cast.dossier, &bundle])?;
    for member in [BOB, CAT, STOLEN, LEAVER] {
        run(member, &["bundle", "read", &bundle])?;
    }
    run(OFFICE, &["office", &cooperative, &staff])?;
    [ANN, BOB, CAT].into_iter().try_for_each(|it| run(it, &["steward", &cooperative]))
}

/// Links Dee's desktop to her laptop, while no admin is on.
fn link(laptop: &Laptop, desktop: &Path, card: &Card) -> Result<()> {
    let address = laptop.start(&mut laptop.up("127.0.0.1:0")?)?.context("it would not start")?;
    let (peer, phrase) =
        (format!("{}@{address}", laptop.person().key), desktop.with_extension("phrase"));
    fs::write(&phrase, &card.phrase)?;
    command(desktop, &["device", "link", &peer, "--phrase-file", &phrase.to_string_lossy()])?;
    laptop.kill()
}

struct Plot<'a> {
    settings: Settings,
    victims: &'a [Victim<'a>],
    dee: Card,
    eve: Card,
}

impl Plot<'_> {
    fn laptop(&self, who: usize) -> &Laptop<'_> {
        &self.victims[who].laptop
    }

    fn play(&self, hubs: &mut [Hub], mut dice: ChaCha8Rng) -> Result<()> {
        let is_over = &AtomicBool::new(false);
        thread::scope(|scope| {
            let readers = Vec::from_iter(self.victims.iter().map(|victim| {
                let dice = ChaCha8Rng::from_rng(&mut dice);
                scope.spawn(move || victim.laptop.read_while(|| !is_over.load(Relaxed), dice))
            }));
            let outcome = self.rage(hubs, dice).and_then(|()| self.watch());
            is_over.store(true, Relaxed);
            outcome.and(join(readers))
        })
    }

    fn rage(&self, hubs: &mut [Hub], mut dice: ChaCha8Rng) -> Result<()> {
        let length = self.settings.seconds * 1_000_000;
        let (strike_at, stop_at) = (now() + length / 4, now() + length);
        let pace = f64::from(self.settings.per_minute) / 60.0 / OFFICE as f64;
        let await_strikes = move || sleep(Duration::from_micros(strike_at.saturating_sub(now())));
        thread::scope(|scope| {
            let mut threads = Vec::new();
            for (index, victim) in self.victims.iter().enumerate() {
                let [mut first, second] = [(); 2].map(|()| ChaCha8Rng::from_rng(&mut dice));
                let hand = hand(index, &mut first).into_iter().cycle();
                threads.push(scope.spawn(move || victim.suffer(hand, stop_at, first)));
                if index != OFFICE {
                    threads
                        .push(scope.spawn(move || type_on(&victim.laptop, pace, stop_at, second)));
                }
            }
            for hub in hubs {
                let dice = ChaCha8Rng::from_rng(&mut dice);
                threads.push(scope.spawn(move || hub.suffer(stop_at, dice)));
            }
            for step in [Self::report_the_theft, Self::offboard] {
                threads.push(scope.spawn(move || {
                    await_strikes();
                    step(self)
                }));
            }
            join(threads)
        })
    }

    fn report_the_theft(&self) -> Result<()> {
        let striking = Theft::Striking(vec![self.dee.keys[0].clone()]);
        self.laptop(DESKTOP).note(Event::Theft(striking))?;
        let lost = json!({"phrase": self.dee.phrase, "device": 1});
        self.insist(DESKTOP, "device/lost", &lost, |_| true).map(drop)
    }

    /// Each clerk signs until the office has answered.
    fn offboard(&self) -> Result<()> {
        let leaver = json!({"who": self.eve.text});
        self.insist(BOB, "offboard", &leaver, |it| it["silent"] == json!([]))?;
        self.laptop(CAT).note(Event::Theft(Theft::Striking(self.eve.keys.clone())))?;
        let is_heard = |it: &Value| it["silent"] == json!([]) && it["signatures"] == 2;
        self.insist(CAT, "offboard", &leaver, is_heard).map(drop)
    }

    /// The thief and the leaver type once more, after a colleague has.
    fn watch(&self) -> Result<()> {
        self.laptop(ANN).note(Event::Healed)?;
        sleep(WATCH);
        for who in [CAT, DESKTOP, STOLEN, LEAVER] {
            let (laptop, token) = (self.laptop(who), last_token(who)?);
            laptop.sign(&laptop.api().context("a peer is off")?, Request::Insert(0, token))?;
        }
        sleep(WATCH);
        let report = json!({"who": self.eve.text, "report": true});
        let done = self.insist(CAT, "offboard", &report, |_| true)?["done"] == true;
        self.laptop(CAT).note(Event::Theft(Theft::Reported { done }))?;
        for laptop in [ANN, BOB, CAT, DESKTOP].map(|it| self.laptop(it)) {
            let list = laptop.api().and_then(|it| it.get::<Value>("members").ok());
            let people = list.as_ref().and_then(|it| it["people"].as_array()).context("no list")?;
            let keys = people.iter().map(|it| serde_json::from_value(it["keys"].clone()));
            laptop.note(Event::Theft(Theft::People(keys.collect::<Result<_, _>>()?)))?;
        }
        Ok(())
    }

    /// The thief puts back an image of the disk from before the strike, and types out of everyone's hearing. So there
    /// is work to exclude, even if both struck keys heard of their removals before they could type again.
    fn type_unaware(
        &self,
        imaged_at: Micros,
        network: &Network,
        hubs: &mut [Hub],
        mut dice: ChaCha8Rng,
    ) -> Result<()> {
        let (thief, ann) = (&self.victims[STOLEN], self.laptop(ANN));
        hubs.iter_mut().try_for_each(Hub::kill)?;
        let others = self.victims.iter().map(|it| it.host).filter(|&it| it != thief.host);
        network.partition(&[vec![thief.host], others.collect()]);
        thief.crash(Fault::OldDisk, Some(imaged_at), &mut dice)?;
        thief.boot(&mut dice)?;
        let api = thief.laptop.api().context("the stolen laptop is off")?;
        let known = thief.laptop.reading()?.context("the stolen laptop shows nothing")?.log;
        let is_signed = thief.laptop.sign(&api, Request::Insert(0, UNAWARE))?;
        ensure!(is_signed, "the thief could not type");
        let mut typed = thief.laptop.reading()?.context("the stolen laptop shows nothing")?.log;
        typed.retain(|it| !known.contains(it));
        network.heal();
        hubs.iter_mut().try_for_each(Hub::boot)?;
        wait_within(PATIENCE, "the thief's work has reached Ann", || {
            thief.laptop.sync_with(ann.person())?;
            let has_it = |it: Reading| it.is_still() && typed.iter().all(|id| it.log.contains(id));
            Ok(ann.reading()?.is_some_and(has_it))
        })?;
        [BOB, CAT, DESKTOP].into_iter().try_for_each(|it| self.laptop(it).read().map(drop))
    }

    /// Asks someone's peer until it gives an answer that will do.
    fn insist(
        &self,
        who: usize,
        path: &str,
        request: &Value,
        will_do: impl Fn(&Value) -> bool,
    ) -> Result<Value> {
        let (laptop, mut answer) = (self.laptop(who), Value::Null);
        wait_within(PATIENCE, &format!("peer {who} answers {path}"), || {
            let (from, Some(api)) = (now(), laptop.api()) else { return Ok(false) };
            match api.beyond_dossiers().post(path, request) {
                Ok(given) => answer = given,
                Err(failure) => return laptop.failed(from, failure).map(|()| false),
            }
            Ok(will_do(&answer))
        })?;
        Ok(answer)
    }
}

/// Someone's faults. Only a steward's disk goes back in time, since the others' may have the only copy of a strike.
fn hand(who: usize, dice: &mut impl Rng) -> Vec<Fault> {
    use Fault::*;
    let mut hand = vec![Kill, Pause, Unplug, PowerCut, FullDisk];
    if matches!(who, ANN | BOB) {
        hand.extend([OldDisk; 2]);
    }
    hand.shuffle(dice);
    hand
}

/// Types characters that nobody else does, each once.
fn type_on(laptop: &Laptop, per_second: f64, until: Micros, mut dice: impl Rng) -> Result<()> {
    let tokens = ('\0'..last_token(laptop.index)?).rev();
    for token in tokens.take_while(|_| now() < until) {
        sleep(Duration::from_secs_f64(dice.random_range(0.0..2.0) / per_second));
        laptop.api().map(|api| laptop.sign(&api, Request::Insert(0, token))).transpose()?;
    }
    Ok(())
}
