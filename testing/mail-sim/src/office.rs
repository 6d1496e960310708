//! Some laptops that meet only through one hub.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use rand::Rng;
use tideline_core::{Founding, Key, Notice, OpId, Role, Signer, codec::Put, graph::Name};
use tideline_mailbox::{
    Duty, Mailbox, Outcome, Receipt, Sealer, Step, Visit, VisitError, limits::BODY_BYTES,
    wire::MailboxId,
};
use tideline_sim::laptop::{Home, Laptop};
use tideline_sync::Event;

use crate::{HostileHub, Sabotage, junk};

/// The seconds in a day.
pub const DAY_S: u32 = 24 * 3600;

/// The secret key of the person with this name.
pub fn seed(name: &str) -> [u8; 32] {
    blake3::hash(name.as_bytes()).into()
}

/// Their public key.
pub fn key(name: &str) -> Key {
    Signer::from_seed(seed(name)).key()
}

/// One member.
pub struct Person {
    /// Their replica and its disk.
    pub laptop: Laptop,
    /// What they know of the hub's parcels.
    pub mailbox: Mailbox,
    /// How they spoil their posts, if they do.
    pub sabotage: Option<Sabotage>,
    /// How far their clock is ahead of the hub's when they visit it.
    pub clock_error_s: i32,
}

impl Person {
    fn new(laptop: Laptop, mailbox: Mailbox) -> Self {
        Self { laptop, mailbox, sabotage: None, clock_error_s: 0 }
    }
}

/// One dossier's people, and its hub.
pub struct Office {
    /// Everyone who was ever invited, by name.
    pub people: BTreeMap<&'static str, Person>,
    /// The hub.
    pub hub: HostileHub,
    /// Whether visitors post large backlogs that they could leave to others.
    pub volunteers: bool,
    /// The time, in Unix seconds. Each visit takes a minute.
    pub now_s: u32,
    /// The dossier's id.
    pub dossier: OpId,
}

impl Office {
    /// Ann's dossier. All these people have joined it through the hub, and have heard of each other.
    pub fn with(people: &[(&'static str, Role)], random_seed: u64) -> Result<Self> {
        let laptop =
            Laptop::found(Founding::sole(key("ann"), [7; 32]), Signer::from_seed(seed("ann")))?;
        let mut office = Self {
            dossier: laptop.dossier().id(),
            people: [("ann", Person::new(laptop, Mailbox::default()))].into(),
            hub: HostileHub::new(random_seed)?,
            volunteers: true,
            now_s: 1000 * DAY_S,
        };
        office.person("ann")?.mailbox.presume_in_use();
        people.iter().try_for_each(|&(name, role)| office.invite("ann", name, role))?;
        office.visits(&["ann"])?;
        office.visits(&Vec::from_iter(people.iter().map(|&(name, _)| name)))?;
        Ok(office)
    }

    /// Ann's dossier, with these editors.
    pub fn of_editors(names: &[&'static str]) -> Result<Self> {
        Self::with(&Vec::from_iter(names.iter().map(|&name| (name, Role::Editor))), 0)
    }

    /// Someone, to change.
    pub fn person(&mut self, name: &str) -> Result<&mut Person> {
        self.people.get_mut(name).context("there is no such person")
    }

    /// The text on someone's laptop.
    pub fn text(&self, name: &str) -> String {
        self.people[name].laptop.text()
    }

    /// Grants someone a role, and gives them an empty laptop and a ticket.
    pub fn invite(&mut self, by: &str, name: &'static str, role: Role) -> Result<()> {
        self.person(by)?.laptop.act(0, |view, by| view.plan_grant(by, key(name), role))?;
        let laptop = Laptop::start(Signer::from_seed(seed(name)), self.dossier, Home::default(), 0);
        let mut mailbox = Mailbox::default();
        mailbox.trust_for_first_copy([key(by), key("ann")]);
        self.people.insert(name, Person::new(laptop, mailbox));
        Ok(())
    }

    /// Has one person remove another.
    pub fn remove(&mut self, by: &str, name: &str) -> Result<()> {
        self.person(by)?.laptop.act(0, |view, by| view.plan_removal(by, key(name), None))
    }

    /// Has someone insert text at the start.
    pub fn write(&mut self, name: &str, text: &str) -> Result<()> {
        self.person(name)?.laptop.splice(0, 0, text, 0)
    }

    /// Hands all that one laptop holds to another, as if they had met.
    pub fn hand_over(&mut self, from: &str, to: &str) -> Result<()> {
        let graph = self.people[from].laptop.dossier().graph();
        for pack in graph.packs(&mut Default::default(), &graph.whole())? {
            self.person(to)?.laptop.replica.import(&pack, 0)?;
        }
        Ok(())
    }

    /// Tells one laptop of another's removals by notice alone, as if they had met for a moment.
    pub fn tell(&mut self, from: &str, to: &str) -> Result<()> {
        let mut notices = Vec::new();
        let known = self.people[from].laptop.replica.notices_for_members(&Default::default());
        notices.put_list(&known, Notice::encode);
        self.person(to)?.laptop.replica.recall_notices(&notices, 0);
        Ok(())
    }

    /// Loads a laptop afresh from what it would have saved.
    pub fn restart(&mut self, name: &str) -> Result<()> {
        let (dossier, Person { laptop, mailbox, .. }) = (self.dossier, self.person(name)?);
        let saved = mailbox.encode(&laptop.replica);
        *laptop = Laptop::start(laptop.signer.clone(), dossier, laptop.home(), 0);
        *mailbox = Mailbox::restore(&saved, &laptop.replica);
        Ok(())
    }

    /// Puts a home, and the record of the mailbox that was saved with it, in the place of someone's own.
    pub fn restore(&mut self, name: &str, home: Home, record: &[u8]) -> Result<()> {
        let (dossier, Person { laptop, mailbox, .. }) = (self.dossier, self.person(name)?);
        *laptop = Laptop::start(laptop.signer.clone(), dossier, home, 0);
        *mailbox = Mailbox::restore(record, &laptop.replica);
        mailbox.trust_for_first_copy([key("ann"), key("ben")]);
        Ok(())
    }

    /// Whether someone's editor says "Everything is left at the hub".
    pub fn says_all_is_left(&self, name: &str) -> bool {
        let Person { laptop, mailbox, .. } = &self.people[name];
        mailbox.left(&laptop.replica).is_some_and(|left| left.covers(laptop.replica.essentials()))
    }

    /// What someone is told of those for whom their work is left.
    pub fn receipt(&self, name: &str) -> Receipt {
        let Person { laptop, mailbox, .. } = &self.people[name];
        mailbox.reach(&laptop.replica, true, |_| true).receipt
    }

    /// Whether someone's `sync` says that they have collected what was waiting.
    pub fn says_all_is_collected(&self, name: &str) -> bool {
        let Person { laptop, mailbox, .. } = &self.people[name];
        mailbox.uncollected(&laptop.replica).is_none()
    }

    /// Whether someone's backups fail for want of work that a colleague has reported.
    pub fn awaits_reported_work(&self, name: &str) -> bool {
        let Person { laptop, mailbox, .. } = &self.people[name];
        !mailbox.reported_work(&laptop.replica).is_empty()
    }

    /// Everyone who was ever invited.
    pub fn names(&self) -> Vec<&'static str> {
        self.people.keys().copied().collect()
    }

    /// Whether one person has a whole copy, and takes another for a member.
    pub fn serves(&self, name: &str, other: &str) -> bool {
        self.holds(name, &[]) && !self.knows_of_removal(name, other)
    }

    /// The tips of what someone holds and every member must.
    pub fn essentials(&self, name: &str) -> Vec<Name> {
        let laptop = &self.people[name].laptop;
        let graph = laptop.dossier().graph();
        laptop.replica.essentials().tips(graph).into_iter().map(|tip| graph.name(tip)).collect()
    }

    /// Whether someone has a whole copy, with these operations in it.
    pub fn holds(&self, name: &str, operations: &[Name]) -> bool {
        let laptop = &self.people[name].laptop;
        laptop.replica.is_complete()
            && operations.iter().all(|it| laptop.dossier().graph().locate(it).is_some())
    }

    /// Moves the time on, and has the hub remove what has expired.
    pub fn days_pass(&mut self, days: u32) {
        self.now_s += days * DAY_S;
        self.hub.store.expire(self.now_s);
    }

    /// Fills the hub from keys that are made up for this `step`. Some of their posts are urgent, or in
    /// the dossier's own mailbox.
    pub fn flood(&mut self, random: &mut impl Rng, step: usize) {
        for nth in 0..200 {
            let own = MailboxId::of(self.dossier);
            let mailbox = if nth % 50 == 7 { own } else { MailboxId(random.random()) };
            let request = junk(mailbox, &[], 2000, nth % 50 == 0);
            self.hub.store.answer(key(&format!("puppet {step} {nth}")), &request, self.now_s);
        }
    }

    /// Whether one person takes another for no member.
    pub fn knows_of_removal(&self, name: &str, of: &str) -> bool {
        self.people[name].laptop.dossier().permissions().roster.role(key(of)).is_none()
    }

    /// Uses up so much of someone's quota at the hub, with parcels that are for nobody.
    pub fn spend_quota(&mut self, name: &str, bytes: u64) {
        let request = junk(MailboxId::of(self.dossier), &[], BODY_BYTES, false);
        for _ in 0..bytes.div_ceil(BODY_BYTES as u64) {
            self.hub.store.answer(key(name), &request, self.now_s);
        }
    }

    /// Has each of these people visit the hub, in turn.
    pub fn visits(&mut self, names: &[&str]) -> Result<()> {
        names
            .iter()
            .try_for_each(|name| self.visit(name).with_context(|| format!("{name}'s visit")))
    }

    /// Has someone visit the hub.
    pub fn visit(&mut self, name: &str) -> Result<(), VisitError> {
        let duty = if self.volunteers { Duty::All } else { Duty::Own };
        self.now_s += 60;
        self.make(name, Visit::new(duty), u32::MAX).map(drop)
    }

    /// Has someone make a visit in no time, and break it off where it would send more than `most_posts`.
    pub fn make(
        &mut self,
        name: &str,
        mut visit: Visit,
        mut most_posts: u32,
    ) -> Result<Outcome, VisitError> {
        let mut sealer = Sealer::new(seed(name), self.dossier);
        let (name, mut person) = self.people.remove_entry(name).expect("the visitor has a laptop");
        let mut converse = || loop {
            let Person { laptop, mailbox, sabotage, clock_error_s } = &mut person;
            let clock_s = self.now_s.saturating_add_signed(*clock_error_s);
            let step = visit.poll(mailbox, &mut laptop.replica, 0, clock_s)?;
            bring_back_what_is_wanted(laptop);
            match step {
                Step::Again | Step::SaveNotices | Step::AwaitOtherHubs => {}
                // This draws nothing from the story's source, so its seeds keep their meaning.
                Step::WrapAhead(key) => {
                    let random =
                        blake3::hash(&[&seed(name)[..], &self.now_s.to_le_bytes()].concat());
                    sealer.wrap_ahead(&key, random.as_bytes());
                }
                Step::Over(outcome) => return Ok(outcome),
                Step::Send(draft) => {
                    let mut request = sealer.seal(draft, &self.hub.random.random());
                    let Some(rest) = most_posts.checked_sub(request.is_adding().into()) else {
                        return Ok(Outcome::Unfinished);
                    };
                    most_posts = rest;
                    sabotage.inspect(|it| it.spoil(&mut request, &seed(name), &self.hub.loot));
                    let reply = self.hub.ask(laptop.key(), &request, self.now_s);
                    visit.handle(mailbox, sealer.open(reply))?;
                }
            }
        };
        let outcome = converse();
        self.people.insert(name, person);
        outcome
    }
}

/// Does what a host does between two steps of a visit, if the laptop has set any work aside.
fn bring_back_what_is_wanted(laptop: &mut Laptop) {
    while laptop.replica.operations_set_aside() > 0
        && let Some(event) = laptop.replica.poll_event()
    {
        if matches!(event, Event::SetAsideWanted(_)) {
            laptop.replica.bring_back(&laptop.set_aside.packs, 0);
        }
    }
}
