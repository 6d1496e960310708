//! Peers joined by streams, on a virtual clock. This is the host that `tideline-sync` asks for.

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use tideline_attacks::Attacker;
use tideline_core::{Key, OpId, Signer};
use tideline_sync::{
    Event, Handled, Incoming, Message, Millis, Opening, Preview, Replica, Violation,
};

use crate::{
    Link,
    disk::MemoryDisk,
    laptop::{Home, Laptop},
    meddling::{Meddling, Trick},
    pipe::{Arrival, Bottleneck, Pipe, Pipes, Route},
};

/// So many events in one instant mean that the protocol is spinning.
const MOST_EVENTS_AT_ONCE: u32 = 200_000;
/// How long an attacker takes to dial again.
const REDIAL: Millis = 200;

/// Looks at each message that an honest replica sends to a peer, and may object.
pub type Tap = Box<dyn FnMut(&Replica<MemoryDisk>, Key, &Message) -> Result<()>>;

/// What the clock brings next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Happening {
    /// Of the connections that wait for one line, the one that had its turn longest ago goes first.
    Departure {
        last_turn: u64,
        from: Key,
        to: Key,
    },
    Frame {
        route: Route,
        from: Key,
        to: Key,
    },
    Timeout(Key),
    Redial {
        attacker: Key,
        target: Key,
    },
}

/// Everyone who has anything to do with one dossier.
pub struct Fleet {
    /// The virtual time.
    pub now: Millis,
    /// Sees all honest traffic.
    pub tap: Tap,
    /// The bytes of all frames, by sender and receiver.
    pub sent_bytes: BTreeMap<(Key, Key), usize>,
    /// What each laptop's host has been told, other than of updates, notices and streams.
    pub events: Vec<(Key, Event)>,
    /// Laptops that follow the protocol and keep their places in the tree, but offer and send no operations.
    pub withholders: BTreeSet<Key>,
    /// Laptops that mistreat some of their own messages. They may be hung up on, and may hang up.
    pub meddlers: BTreeMap<Key, Meddling>,
    dossier: OpId,
    laptops: BTreeMap<Key, Laptop>,
    attackers: BTreeMap<Key, (Attacker, Link)>,
    pipes: BTreeMap<(Key, Key), Pipes>,
    /// The two directions of each line that a laptop's connections share.
    uplinks: BTreeMap<Key, Bottleneck>,
    downlinks: BTreeMap<Key, Bottleneck>,
    segments_sent: u64,
    timeouts: BTreeMap<Key, Millis>,
    redials: BTreeMap<(Key, Key), Millis>,
    /// Those who may have something new to send.
    stirred: BTreeSet<Key>,
}

/// Peers and streams.
impl Fleet {
    /// Begins with the founder alone.
    pub fn new(founder: Laptop) -> Self {
        Self {
            now: 0,
            tap: Box::new(|_, _, _| Ok(())),
            sent_bytes: BTreeMap::new(),
            events: Vec::new(),
            withholders: BTreeSet::new(),
            meddlers: BTreeMap::new(),
            dossier: founder.dossier().id(),
            laptops: BTreeMap::from([(founder.key(), founder)]),
            attackers: BTreeMap::new(),
            pipes: BTreeMap::new(),
            uplinks: BTreeMap::new(),
            downlinks: BTreeMap::new(),
            segments_sent: 0,
            timeouts: BTreeMap::new(),
            redials: BTreeMap::new(),
            stirred: BTreeSet::new(),
        }
    }

    /// Starts a laptop on a home, in place of any that had its key, whose streams end.
    pub fn start(&mut self, signer: Signer, home: Home) {
        self.isolate(signer.key());
        self.timeouts.remove(&signer.key());
        self.laptops.insert(signer.key(), Laptop::start(signer, self.dossier, home, self.now));
    }

    /// Takes a laptop away.
    pub fn stop(&mut self, who: Key) -> Option<Laptop> {
        self.isolate(who);
        self.timeouts.remove(&who);
        self.laptops.remove(&who)
    }

    /// Sets an attacker on its targets, in place of any peer that had its key.
    pub fn unleash(&mut self, attacker: Attacker, targets: &[Key], link: Link) {
        let key = attacker.key();
        self.call_off(key);
        self.stop(key);
        self.attackers.insert(key, (attacker, link));
        self.redials.extend(targets.iter().map(|&target| ((key, target), self.now)));
    }

    /// Drops a peer's streams, and if it is an attacker, ends its attack.
    pub fn call_off(&mut self, attacker: Key) -> Option<Attacker> {
        self.isolate(attacker);
        self.timeouts.remove(&attacker);
        self.redials.retain(|&(from, _), _| from != attacker);
        self.attackers.remove(&attacker).map(|(attacker, _)| attacker)
    }

    /// The laptops that are running.
    pub fn laptops(&self) -> &BTreeMap<Key, Laptop> {
        &self.laptops
    }

    /// A laptop, for its user to act on.
    pub fn laptop(&mut self, who: Key) -> Result<&mut Laptop> {
        self.stirred.insert(who);
        self.laptops.get_mut(&who).with_context(|| format!("{who:?} is not running"))
    }

    /// Opens a stream between two laptops, in place of any that they had.
    pub fn connect(&mut self, from: Key, to: Key, opening: Opening, link: Link) -> Result<()> {
        self.disconnect(from, to);
        // As on a real peer, a laptop that has partners asks for a preview only at its user's wish.
        let is_asked = opening == Opening::Requested || self.partners(from).is_empty();
        let preview = self.laptop(to)?.replica.preview_for(from).filter(|_| is_asked);
        let preview = preview.map(|it| Preview::decode(&it.encode())).transpose()?;
        self.connect_with_preview(from, to, opening, link, preview.as_ref())
    }

    /// As [`Fleet::connect`], with this in place of the preview that the handshake would bring.
    pub fn connect_with_preview(
        &mut self,
        from: Key,
        to: Key,
        opening: Opening,
        link: Link,
        preview: Option<&Preview>,
    ) -> Result<()> {
        let now = self.now;
        self.lay_pipes(from, to, link);
        let caller = &mut self.laptop(from)?.replica;
        caller.attach(to, opening, 2 * link.delay, now);
        preview.into_iter().for_each(|preview| caller.handle_preview(to, preview, now));
        self.laptop(to)?.replica.attach(from, Opening::Accepted, 2 * link.delay, now);
        Ok(())
    }

    /// Has all of a peer's connections share one line from now on, of this speed each way.
    pub fn share_line(&mut self, who: Key, bytes_per_ms: u64) {
        self.uplinks.insert(who, Bottleneck::new(bytes_per_ms));
        self.downlinks.insert(who, Bottleneck::new(bytes_per_ms));
    }

    /// Whether two peers have a stream.
    pub fn is_connected(&self, one: Key, other: Key) -> bool {
        self.pipes.contains_key(&(one, other))
    }

    /// Drops a stream with all that is on its way. An attacker will dial again.
    pub fn disconnect(&mut self, one: Key, other: Key) {
        for (from, to) in [(one, other), (other, one)] {
            if self.pipes.remove(&(from, to)).is_none() {
                return;
            } else if let Some(laptop) = self.laptops.get_mut(&from) {
                laptop.replica.detach(to, self.now);
                self.stirred.insert(from);
            } else if let Some((attacker, _)) = self.attackers.get_mut(&from) {
                attacker.detach(to);
                self.redials.insert((from, to), self.now + REDIAL);
            }
        }
    }

    /// Drops all of a peer's streams.
    pub fn isolate(&mut self, who: Key) {
        self.partners(who).into_iter().for_each(|partner| self.disconnect(who, partner));
    }

    fn partners(&self, who: Key) -> Vec<Key> {
        let streams = self.pipes.range((who, Key([0; 32]))..=(who, Key([u8::MAX; 32])));
        streams.map(|(&(_, partner), _)| partner).collect()
    }

    fn lay_pipes(&mut self, one: Key, other: Key, link: Link) {
        self.disconnect(one, other);
        self.pipes.extend([(one, other), (other, one)].map(|ends| (ends, Pipes::new(link))));
    }
}

/// The passing of time. It fails if the tap objects, or one honest peer finds fault with another.
impl Fleet {
    /// Lets time pass.
    pub fn run(&mut self, span: Millis) -> Result<()> {
        self.run_until(span, |_| false).map(drop)
    }

    /// Lets time pass until something is so, and says how long that took, if not over `patience`.
    pub fn run_until(
        &mut self,
        patience: Millis,
        mut is_done: impl FnMut(&Self) -> bool,
    ) -> Result<Option<Millis>> {
        let start = self.now;
        let mut events_at_once = 0;
        while !is_done(self) {
            while let Some(who) = self.stirred.pop_first() {
                self.flush(who)?;
            }
            let Some((due, happening)) = self.next().filter(|(due, _)| *due <= start + patience)
            else {
                self.now = start + patience;
                return Ok(None);
            };
            events_at_once = if due > self.now { 0 } else { events_at_once + 1 };
            ensure!(events_at_once < MOST_EVENTS_AT_ONCE, "time stands still at {happening:?}");
            self.now = self.now.max(due);
            self.happen(happening)?;
        }
        Ok(Some(self.now - start))
    }

    fn next(&self) -> Option<(Millis, Happening)> {
        let frames = self.pipes.iter().filter_map(|(&(from, to), pipes)| {
            let arrival = pipes.next_arrival();
            let arrival = arrival.map(|(due, route)| (due, Happening::Frame { route, from, to }));
            let departure = pipes.next_departure().map(|due| {
                let lines = self.uplinks.get(&from).into_iter().chain(self.downlinks.get(&to));
                let due = lines.map(Bottleneck::due).fold(due.max(self.now), Millis::max);
                (due, Happening::Departure { last_turn: pipes.last_turn, from, to })
            });
            arrival.into_iter().chain(departure).min()
        });
        let timeouts = self.timeouts.iter().map(|(&who, &due)| (due, Happening::Timeout(who)));
        let redials = self
            .redials
            .iter()
            .map(|(&(attacker, target), &due)| (due, Happening::Redial { attacker, target }));
        frames.chain(timeouts).chain(redials).min()
    }

    fn happen(&mut self, happening: Happening) -> Result<()> {
        match happening {
            Happening::Frame { route, from, to } => return self.deliver(route, from, to),
            Happening::Departure { from, to, .. } => {
                let pipes = self.pipes.get_mut(&(from, to)).context("a segment has no pipe")?;
                self.segments_sent += 1;
                pipes.last_turn = self.segments_sent;
                pipes.depart([self.uplinks.get_mut(&from), self.downlinks.get_mut(&to)], self.now);
            }
            Happening::Redial { attacker, target } => self.redial(attacker, target),
            Happening::Timeout(who) => {
                self.stirred.insert(who);
                if let Some(laptop) = self.laptops.get_mut(&who) {
                    laptop.replica.handle_timeout(self.now);
                }
            }
        }
        Ok(())
    }

    fn redial(&mut self, from: Key, to: Key) {
        self.redials.remove(&(from, to));
        let Some((attacker, link)) =
            self.attackers.get_mut(&from).filter(|(attacker, _)| !attacker.is_done_with(to))
        else {
            return;
        };
        let link = *link;
        if let Some(laptop) = self.laptops.get_mut(&to) {
            attacker.attach(to);
            laptop.replica.attach(from, Opening::Accepted, 2 * link.delay, self.now);
            self.lay_pipes(from, to, link);
            self.stirred.extend([from, to]);
        } else {
            self.redials.insert((from, to), self.now + REDIAL);
        }
    }

    fn deliver(&mut self, route: Route, from: Key, to: Key) -> Result<()> {
        let pipe = self.pipes.get_mut(&(from, to)).context("a frame has no pipe")?.of(route);
        let deaf_until = match self.laptops.get_mut(&to) {
            _ if route == Route::Lane => None,
            Some(laptop) => laptop.replica.deaf_until(from, self.now),
            None => self
                .attackers
                .get(&to)
                .and_then(|(attacker, _)| attacker.deaf_until(from, self.now)),
        };
        if let Some(until) = deaf_until {
            pipe.deaf_until = until;
            return Ok(());
        }
        let was_full = !pipe.has_room();
        let frame = match pipe.pop().context("a pipe has no frame")? {
            Arrival::Frame(frame) => frame,
            Arrival::Part(bytes) => {
                if let Some(laptop) = self.laptops.get_mut(&to).filter(|_| route == Route::Main) {
                    laptop.replica.handle_arrival(from, bytes, self.now);
                }
                return Ok(());
            }
        };
        self.stirred.extend([to].into_iter().chain(was_full.then_some(from)));
        if let Some((attacker, _)) = self.attackers.get_mut(&to) {
            attacker.handle_frame(from, &frame, self.now);
            return Ok(());
        } else if self.meddlers.get(&to).is_some_and(|it| it.is_deaf) && Incoming::is_pack(&frame) {
            return Ok(());
        }
        let (dossier, now) = (self.dossier, self.now);
        let Laptop { replica, signatures, .. } = self.laptop(to)?;
        replica.set_wall_clock((now / 1000) as u32);
        let checked = Incoming::check_with(signatures, dossier, &frame)
            .inspect_err(|_| replica.handle_bad_frame(from, now));
        // The user interrupts most long packs once, at a point that the frame's length picks.
        let records_left = Cell::new(frame.len() % 64);
        let is_interrupted = || records_left.replace(records_left.get().saturating_sub(1)) == 0;
        let handle = |frame| match replica.handle_frame_unless(from, frame, &is_interrupted, now)? {
            Handled::PutAside(again) => replica.handle_frame_unless(from, again, &|| false, now),
            handled => Ok(handled),
        };
        match checked.map_err(Violation::from).and_then(handle) {
            Ok(Handled::NoNews | Handled::Junk) => {
                replica.charge_time(from, time_to_handle(&frame), now)
            }
            Ok(_) => {}
            Err(violation)
                if violation == Violation::Stranger
                    || self.attackers.contains_key(&from)
                    || [from, to].iter().any(|it| self.meddlers.contains_key(it)) =>
            {
                self.disconnect(from, to)
            }
            Err(violation) => bail!("{to:?} accuses the honest {from:?}: {violation}"),
        }
        Ok(())
    }

    /// Fills a peer's pipes, and sets its alarm.
    fn flush(&mut self, who: Key) -> Result<()> {
        if let Some(laptop) = self.laptops.get_mut(&who) {
            laptop.review_set_aside(self.now);
            laptop.endorse_adoption(self.now);
        }
        while let Some(event) = self.laptops.get_mut(&who).and_then(|it| it.replica.poll_event()) {
            match event {
                // What is in a pipe is on the wire, so there is nothing to take back from anyone.
                Event::Updated(_)
                | Event::NoticesChanged
                | Event::InventoryChanged
                | Event::QuotasSpent
                | Event::WorkLeftBehind(_)
                | Event::SetAsideWanted(_)
                | Event::CutOff(_) => {}
                Event::Dismissed(peer) => self.disconnect(who, peer),
                event => self.events.push((who, event)),
            }
        }
        for partner in self.partners(who) {
            for route in [Route::Lane, Route::Main] {
                while self.pipe(route, who, partner)?.has_room()
                    && let Some(frame) = self.next_frame(route, who, partner)?
                {
                    *self.sent_bytes.entry((who, partner)).or_default() += frame.len();
                    self.send(route, who, partner, frame)?;
                }
            }
        }
        let timeout = match self.laptops.get(&who) {
            Some(laptop) => laptop.replica.poll_timeout(self.now),
            None => self.attackers.get(&who).and_then(|(it, _)| it.poll_timeout(self.now)),
        };
        self.timeouts.remove(&who);
        self.timeouts.extend(timeout.map(|due| (who, due)));
        Ok(())
    }

    fn send(&mut self, route: Route, from: Key, to: Key, frame: Vec<u8>) -> Result<()> {
        let trick = self.meddlers.get(&from).and_then(|it| it.trick_for(to, &frame));
        let (now, pipe) = (self.now, self.pipe(route, from, to)?);
        match trick {
            None => pipe.push(frame),
            Some(Trick::Silent) => {}
            Some(Trick::Chatty(times)) => (0..times).for_each(|_| pipe.push(frame.clone())),
            Some(Trick::Slow(delay)) => {
                // If each frame put off the reading of those before it, none would ever be read.
                if pipe.deaf_until <= now {
                    pipe.deaf_until = now + delay;
                }
                pipe.push(frame);
            }
        }
        Ok(())
    }

    fn pipe(&mut self, route: Route, from: Key, to: Key) -> Result<&mut Pipe> {
        Ok(self.pipes.get_mut(&(from, to)).context("there is no such pipe")?.of(route))
    }

    fn next_frame(&mut self, route: Route, from: Key, to: Key) -> Result<Option<Vec<u8>>> {
        if let Some((attacker, _)) = self.attackers.get_mut(&from) {
            return if route == Route::Main { attacker.poll_frame(to, self.now) } else { Ok(None) };
        }
        let replica = &mut self.laptops.get_mut(&from).context("a pipe has no sender")?.replica;
        let message = match route {
            Route::Lane => replica.poll_lane(to, self.now),
            Route::Main => replica.poll_message(to, self.now),
        };
        let Some(message) = message else { return Ok(None) };
        if self.withholders.contains(&from)
            && matches!(message, Message::Pack { .. } | Message::Got(_))
        {
            return self.next_frame(route, from, to);
        }
        (self.tap)(replica, to, &message)?;
        let frame = message.encode();
        ensure!(route == Route::Main || Message::is_for_lane(&frame), "a lane has {message:?}");
        Ok(Some(frame))
    }
}

/// Stands in for the processor time that a real host measures, which would not replay from a seed.
fn time_to_handle(frame: &[u8]) -> Duration {
    Duration::from_micros(200 + frame.len() as u64 / 4)
}
