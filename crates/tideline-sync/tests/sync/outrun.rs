//! Over random histories, someone who is removed and stays out never holds a word whose writer knew
//! of that. Word comes ahead of operations, streams are cut at any moment, admins go back to backups,
//! and removals fall with their authors. So it is too when people are out only because their sponsor is,
//! when laptops restart, and when work goes by bundles and mailboxes that are read only in part.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use anyhow::{Context, Result, ensure};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tideline_core::{Deed, Key, OpId, Role, graph::Cut, rule::Entry};
use tideline_sim::Link;
use tideline_sync::{Incoming, Opening};

use crate::office::{Office, key};

const PEOPLE: [&str; 6] = ["ann", "ben", "cy", "bob", "dee", "eve"];

struct History {
    office: Office,
    dice: ChaCha8Rng,
    /// Deriving a key is slow, and these are asked for at every step.
    keys: BTreeMap<&'static str, Key>,
    /// For each person, the words whose writers knew of their removal.
    secrets: BTreeMap<&'static str, Vec<String>>,
    /// Those whom some laptop has taken for a member although it held a revocation of them.
    let_back_in: BTreeSet<&'static str>,
    /// Ben's grant, if it is he who has let Eve in.
    sponsorship: Option<OpId>,
}

impl History {
    fn new(seed: u64, has_sponsor: bool) -> Result<Self> {
        let role = |name| if ["ben", "cy"].contains(&name) { Role::Admin } else { Role::Editor };
        let anns_guests = &PEOPLE[1..PEOPLE.len() - usize::from(has_sponsor)];
        let mut office =
            Office::with(&Vec::from_iter(anns_guests.iter().map(|&it| (it, role(it)))))?;
        let mut sponsorship = None;
        if has_sponsor {
            office.grant("ben", "eve", Role::Editor)?;
            let (home, bens) = (office.peer("ben").home(), office.copy("ben"));
            sponsorship =
                bens.graph().ledger().entries().last().map(|it| bens.graph().ledger().id(it));
            for name in PEOPLE {
                office.fleet.stop(key(name));
                office.start(name, home.clone());
            }
        }
        let (secrets, let_back_in) = Default::default();
        let keys = PEOPLE.map(|name| (name, key(name))).into();
        let dice = ChaCha8Rng::seed_from_u64(seed);
        Ok(Self { office, dice, keys, secrets, let_back_in, sponsorship })
    }

    fn pick(&mut self, among: &[&'static str]) -> &'static str {
        among.choose(&mut self.dice).copied().unwrap_or("ann")
    }

    /// Whether `on` holds a revocation that would put `who` out, and whether it takes them for a member.
    fn belief(&self, on: &str, who: &str) -> (bool, bool) {
        let permissions = self.office.fleet.laptops()[&self.keys[on]].dossier().permissions();
        let ledger = permissions.ledger;
        let grant = self.sponsorship.filter(|_| who == "eve").and_then(|id| ledger.find(id));
        let drops_grant = |&it: &Entry| grant.is_some_and(|grant| !ledger.keep_reaches(it, grant));
        let is_revoked = !ledger.revocations_of(self.keys[who]).is_empty()
            || ledger.revocations_of(self.keys["ben"]).iter().any(drops_grant);
        (is_revoked, permissions.roster.role(self.keys[who]).is_some())
    }

    fn write(&mut self, nth: usize) -> Result<()> {
        let (writer, word) = (self.pick(&PEOPLE), format!("<{nth}>"));
        if self.belief(writer, writer).1 {
            self.office.write(writer, &word)?;
            for who in PEOPLE {
                if self.belief(writer, who) == (true, false) {
                    self.secrets.entry(who).or_default().push(word.clone());
                }
            }
        }
        Ok(())
    }

    fn step(&mut self, nth: usize) -> Result<()> {
        let (one, other, admin) = (self.pick(&PEOPLE), self.pick(&PEOPLE), self.pick(&PEOPLE[..3]));
        let subject = self.pick(&PEOPLE[1..]);
        match self.dice.random_range(0..12) {
            0..4 => self.write(nth)?,
            // An admin who knows that they are removed is refused, which is no failure.
            4 if subject != admin => _ = self.office.remove(admin, subject),
            5 if self.belief(one, other).1 => {
                let word = self.office.peer(one).replica.notices_for_members(&Cut::default());
                let now = self.office.fleet.now;
                self.office.fleet.laptop(key(other))?.replica.import_notices(word, now);
            }
            // A second laptop of the admin's forks their log, and hands that to someone.
            6 if one != admin => {
                let mut fork = self.office.copy(admin);
                let signer = tideline_core_tests::signer_named(admin);
                let mut author = fork.author(&signer, 0);
                for guest in 0..3 {
                    author.deed(&Deed::Grant(key(&format!("{nth}.{guest}")), Role::Reader))?;
                }
                author.seal()?.commit();
                // Bare packs bring no word, so they are handed over only if there is none to bring.
                let ledger = fork.permissions().ledger;
                let is_harmless =
                    PEOPLE.iter().all(|&it| ledger.revocations_of(key(it)).is_empty());
                let packs = fork.graph().packs(&mut Cut::default(), &fork.graph().whole())?;
                for pack in packs.iter().filter(|_| is_harmless) {
                    self.office.fleet.laptop(key(one))?.replica.import(pack, 0)?;
                }
            }
            7 => self.office.fleet.isolate(key(one)),
            8 | 9 if one != other => self.meet_with_no_lane(one, other)?,
            _ if one != other => {
                let link = [Link { delay: 1, ..Link::OFFICE }, Link::HOTEL, Link::FIELD];
                let link = link[self.dice.random_range(0..3)];
                self.office.fleet.connect(key(one), key(other), Opening::Requested, link)?;
            }
            _ => {}
        }
        for _ in 0..self.dice.random_range(1..40) {
            self.note_who_is_back();
            self.office.fleet.run(10)?;
        }
        Ok(())
    }

    /// Eve's sponsor is removed, a laptop restarts, or work goes with no stream.
    fn step_aside(&mut self) -> Result<()> {
        let (one, other, admin) =
            (self.pick(&PEOPLE), self.pick(&PEOPLE), self.pick(&["ann", "cy"]));
        match self.dice.random_range(0..10) {
            0 => {
                let since =
                    self.sponsorship.and_then(|id| self.office.copy(admin).graph().find(id));
                _ = self.office.act(admin, |view, by| view.plan_removal(by, key("ben"), since));
            }
            1 => {
                let home = self.office.peer(one).home();
                self.office.fleet.stop(key(one));
                self.office.start(one, home);
            }
            2..5 if one != other => self.leave_for(one, other)?,
            _ => {}
        }
        Ok(())
    }

    /// What a bundle or a mailbox holds for someone, of which they read the word and maybe no more.
    fn leave_for(&mut self, from: &str, to: &str) -> Result<()> {
        let replica = &self.office.peer(from).replica;
        let (graph, mut held) = (replica.dossier().graph(), Cut::default());
        let (word, packs) = if self.belief(from, to).1 {
            (replica.notices_for_members(&held), graph.packs(&mut held, &graph.whole())?)
        } else {
            let mut owed = replica.owed_to_outsider(key(to));
            let packs = Vec::from_iter(std::iter::from_fn(|| owed.next_pack(graph, &mut held)));
            (owed.notices, packs)
        };
        let now = self.office.fleet.now;
        let reader = &mut self.office.fleet.laptop(key(to))?.replica;
        reader.import_notices(word, now);
        for pack in packs.iter().take_while(|_| self.dice.random_bool(0.8)) {
            reader.import(pack, now)?;
        }
        Ok(())
    }

    /// Only the main stream gets through between two people, and only for a few frames.
    fn meet_with_no_lane(&mut self, one: &str, other: &str) -> Result<()> {
        let (fleet, [one, other]) = (&mut self.office.fleet, [self.keys[one], self.keys[other]]);
        let now = fleet.now;
        fleet.disconnect(one, other);
        fleet.laptop(one)?.replica.attach(other, Opening::Requested, 0, now);
        fleet.laptop(other)?.replica.attach(one, Opening::Accepted, 0, now);
        for (from, to) in [(one, other), (other, one)].repeat(self.dice.random_range(3..10)) {
            if let Some(message) = fleet.laptop(from)?.replica.poll_message(to, now) {
                let replica = &mut fleet.laptop(to)?.replica;
                let frame = Incoming::check(replica.dossier().id(), &message.encode())?;
                replica.handle_frame(from, frame, now)?;
            }
        }
        fleet.laptop(one)?.replica.detach(other, now);
        fleet.laptop(other)?.replica.detach(one, now);
        Ok(())
    }

    /// Nobody holds a secret without word of the removal, and the person removed holds none at all.
    fn check(&mut self) -> Result<()> {
        self.note_who_is_back();
        for holder in PEOPLE {
            let graph = self.office.fleet.laptops()[&self.keys[holder]].dossier().graph();
            let held = String::from_iter(graph.chars(0..graph.char_count()));
            for (&who, words) in self.secrets.iter().filter(|it| !self.let_back_in.contains(it.0)) {
                let may_hold = holder != who && self.belief(holder, who).0;
                let leaked = words.iter().find(|&word| !may_hold && held.contains(word));
                ensure!(leaked.is_none(), "{holder} holds {leaked:?}, which is kept from {who}");
            }
        }
        Ok(())
    }

    fn note_who_is_back(&mut self) {
        for who in PEOPLE {
            if PEOPLE.iter().any(|&on| self.belief(on, who) == (true, true)) {
                self.let_back_in.insert(who);
            }
        }
    }
}

/// Plays so many histories, and returns how many secrets were kept in them.
fn play(seeds: Range<u64>, is_by_every_route: bool) -> Result<usize> {
    let mut tried = 0;
    for seed in seeds {
        let mut history = History::new(seed, is_by_every_route)?;
        for nth in 0..60 {
            if is_by_every_route {
                history.step_aside()?;
                history.note_who_is_back();
            }
            history.step(nth)?;
            history.check().with_context(|| format!("seed {seed}, step {nth}"))?;
        }
        let kept = history.secrets.iter().filter(|it| !history.let_back_in.contains(it.0));
        tried += kept.map(|(_, words)| words.len()).sum::<usize>();
    }
    Ok(tried)
}

#[test]
fn the_removed_never_hold_a_word_whose_writer_knew_of_their_removal() -> Result<()> {
    let tried = play(0..300, false)?;
    assert!(tried > 800, "only {tried} secrets were tried");
    Ok(())
}

#[test]
fn no_other_route_brings_such_a_word_to_the_removed_or_to_whom_they_let_in() -> Result<()> {
    let tried = play(300..600, true)?;
    assert!(tried > 800, "only {tried} secrets were tried");
    Ok(())
}
