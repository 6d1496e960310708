//! A fleet whose people have names. Any failure of the fleet fails the test.

use std::{cell::RefCell, rc::Rc};

use anyhow::Result;
use tideline_attacks::{Attack, Attacker, Plan};
use tideline_core::{
    Act, ActError, Anchor, Deed, Dossier, Edit, Founding, Key, Role, View, graph::Name,
    rule::Standing,
};
use tideline_core_tests::signer_named;
use tideline_sim::{
    Link,
    fleet::Fleet,
    laptop::{Home, Laptop},
};
use tideline_sync::{Handled, Incoming, Message, Millis, Opening, Progress, Query, Tips};

pub const ROUND_TRIP: Millis = 2 * Link::OFFICE.delay;

pub fn key(name: &str) -> Key {
    signer_named(name).key()
}

/// A member's tips, which ask for nothing.
pub fn tips(epoch: u32, names: Vec<Name>) -> Message {
    Message::Tips(Tips { epoch, names: Some(Query { number: 0, names }), ..Tips::default() })
}

/// Messages that honest peers sent, each with its receiver.
pub type Record = Rc<RefCell<Vec<(Key, Message)>>>;

pub struct Office {
    pub fleet: Fleet,
}

impl Office {
    /// Ann's dossier, of which all these people have a copy. Nobody is connected.
    pub fn with(people: &[(&str, Role)]) -> Result<Self> {
        let founder = Laptop::found(Founding::sole(key("ann"), [7; 32]), signer_named("ann"))?;
        let mut office = Self { fleet: Fleet::new(founder) };
        people.iter().try_for_each(|&(name, role)| office.grant("ann", name, role))?;
        for (name, _) in people {
            office.start(name, office.peer("ann").home());
        }
        Ok(office)
    }

    pub fn of_editors(names: &[&str]) -> Result<Self> {
        Self::with(&Vec::from_iter(names.iter().map(|&name| (name, Role::Editor))))
    }

    pub fn start(&mut self, name: &str, home: Home) {
        self.fleet.start(signer_named(name), home);
    }

    pub fn peer(&self, name: &str) -> &Laptop {
        &self.fleet.laptops()[&key(name)]
    }

    pub fn text(&self, name: &str) -> String {
        self.peer(name).text()
    }

    pub fn standing(&self, on: &str, of: &str) -> Option<Standing> {
        self.peer(on).dossier().roster().standing(key(of))
    }

    pub fn progress(&self, on: &str, with: &str) -> Progress {
        self.peer(on).replica.progress(key(with)).expect("they are connected")
    }

    pub fn agree(&self, names: &[&str]) -> bool {
        agree(&self.fleet, &Vec::from_iter(names.iter().map(|name| key(name))))
    }

    /// Appends text in one operation.
    pub fn write(&mut self, name: &str, text: &str) -> Result<()> {
        let now = self.fleet.now;
        self.fleet.laptop(key(name))?.splice(u32::MAX, 0, text, now)
    }

    /// Inserts at a position, or else at the end, in one operation that links only its anchor. A real
    /// peer may first record what its user had seen, which is a second operation with more links.
    pub fn insert(&mut self, name: &str, at: Option<u32>, text: &str) -> Result<()> {
        let now = self.fleet.now;
        let laptop = self.fleet.laptop(key(name))?;
        let (dossier, root) = (laptop.dossier(), laptop.dossier().now().documents()[0].root);
        let anchor = dossier.splice(root, at.unwrap_or(dossier.length(root)), 0)?.anchor;
        laptop.sign(now, |author| author.insert(anchor, text).map(drop))
    }

    /// Types one letter many times, an operation each.
    pub fn type_keys(&mut self, name: &str, letter: char, count: usize) -> Result<()> {
        let now = self.fleet.now;
        let laptop = self.fleet.laptop(key(name))?;
        let mut anchor = Anchor::after(laptop.dossier().now().documents()[0].root);
        laptop.sign(now, |author| {
            (0..count).try_for_each(|_| {
                let op = author.edit(&Edit::Insert { anchor, text: letter.into() })?;
                anchor = Anchor::after(author.graph().chars_of(op).start);
                Ok(())
            })
        })
    }

    pub fn act(
        &mut self,
        name: &str,
        plan: impl FnOnce(&View, Key) -> Result<Act, ActError>,
    ) -> Result<()> {
        let now = self.fleet.now;
        self.fleet.laptop(key(name))?.act(now, plan)
    }

    pub fn grant(&mut self, by: &str, who: &str, role: Role) -> Result<()> {
        self.act(by, |view, by| view.plan_grant(by, key(who), role))
    }

    pub fn remove(&mut self, by: &str, who: &str) -> Result<()> {
        self.act(by, |view, by| view.plan_removal(by, key(who), None))
    }

    /// Has an admin let a reader in as if a colleague held all of her work, which puts it in the past of
    /// whatever she signs next. A removal would otherwise leave a long import out, and not wait for it.
    pub fn link_backlog(&mut self, admin: &str) -> Result<()> {
        let now = self.fleet.now;
        self.fleet.laptop(key(admin))?.sign(now, |author| {
            author.note_shared(&author.graph().whole());
            author.deed(&Deed::Grant(key("deputy"), Role::Reader)).map(drop)
        })
    }

    pub fn connect(&mut self, from: &str, to: &str) -> Result<()> {
        self.fleet.connect(key(from), key(to), Opening::Requested, Link::OFFICE)
    }

    /// Connects two peers for ten seconds, and says how long it was until both were caught up.
    pub fn sync(&mut self, from: &str, to: &str) -> Result<Option<Millis>> {
        let (one, other) = (key(from), key(to));
        self.connect(from, to)?;
        let is_caught_up = |fleet: &Fleet| {
            let progress = |(on, with)| fleet.laptops()[&on].replica.progress(with);
            [(one, other), (other, one)]
                .into_iter()
                .all(|ends| progress(ends).is_some_and(|progress| progress.is_caught_up))
        };
        let took = self.fleet.run_until(10_000, is_caught_up)?;
        self.fleet.run(10_000 - took.unwrap_or(10_000))?;
        self.fleet.disconnect(one, other);
        Ok(took)
    }

    /// How long it is until these people show the same, if that is within `patience`.
    pub fn converge(&mut self, names: &[&str], patience: Millis) -> Result<Option<Millis>> {
        let keys = Vec::from_iter(names.iter().map(|name| key(name)));
        self.fleet.run_until(patience, |fleet| agree(fleet, &keys))
    }

    pub fn record(&mut self) -> Record {
        let record = Record::default();
        let tapped = record.clone();
        self.fleet.tap = Box::new(move |_, to, message| {
            tapped.borrow_mut().push((to, message.clone()));
            Ok(())
        });
        record
    }
}

fn agree(fleet: &Fleet, people: &[Key]) -> bool {
    let essentials = |who| fleet.laptops()[who].dossier().now().essentials_digest();
    let shown = |who| fleet.laptops()[who].dossier().now().digest();
    people.iter().all(|who| essentials(who) == essentials(&people[0]))
        && people.iter().all(|who| shown(who) == shown(&people[0]))
}

/// Attacks.
impl Office {
    /// Turns someone hostile, with all that `informant` holds. Their laptop is gone.
    pub fn attack(
        &mut self,
        by: &str,
        informant: &Dossier,
        targets: &[&str],
        attack: Attack,
        count: u64,
    ) -> Result<()> {
        let plan = Plan { attack, count, seed: self.fleet.now };
        let attacker =
            Attacker::new(signer_named(by), informant.clone(), informant.graph().whole(), plan)?;
        self.fleet.unleash(
            attacker,
            &Vec::from_iter(targets.iter().map(|name| key(name))),
            Link::OFFICE,
        );
        Ok(())
    }

    /// Begins a session on `to` for a hostile client, whose every message the test [says](Self::say).
    pub fn dial_by_hand(&mut self, from: &str, to: &str, opening: Opening) -> Result<()> {
        let (hello, now) = (self.peer(from).replica.hello(), self.fleet.now);
        self.fleet.laptop(key(to))?.replica.attach(key(from), opening, ROUND_TRIP, now);
        self.say(from, to, &Message::Hello(hello))?;
        self.say(from, to, &tips(0, Vec::new())).map(drop)
    }

    /// Hands a peer a message at once. Whatever it has to say to the sender is thrown away.
    pub fn say(&mut self, from: &str, to: &str, message: &Message) -> Result<Handled> {
        let now = self.fleet.now;
        let replica = &mut self.fleet.laptop(key(to))?.replica;
        while replica.poll_message(key(from), now).is_some() {}
        let frame = Incoming::check(replica.dossier().id(), &message.encode())?;
        Ok(replica.handle_frame(key(from), frame, now)?)
    }

    pub fn copy(&self, name: &str) -> Dossier {
        self.peer(name).dossier().clone()
    }

    /// The weight of all that someone holds, which is about what it takes in memory.
    pub fn weight(&self, name: &str) -> u64 {
        let dossier = self.peer(name).dossier();
        dossier.graph().branches().map(|(id, _)| dossier.load_of(id).total).sum()
    }
}
