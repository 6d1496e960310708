//! Two replicas talk in lock step: each flight carries all that either has to say.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tideline_core::{Key, Pack};
use tideline_sync::{Incoming, Message, Millis, Opening};

use crate::{Case, Laptop, load, worked};

/// One way on the office link, on the replicas' pretended clock.
const FLIGHT: Millis = 40;
const PATIENCE: Millis = 600_000;

/// What the caller learns before it first speaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Handshake {
    /// Nothing.
    Plain,
    /// The listener's preview, whose bytes are counted.
    WithPreview,
}

impl Handshake {
    /// Both.
    pub const ALL: [Self; 2] = [Self::Plain, Self::WithPreview];
}

/// What it took until both sides held everything.
#[derive(Clone, Copy, Debug, Default)]
pub struct Talk {
    /// One-way trips, so twice the round trips. The receipts that follow are not counted.
    pub flights: u32,
    /// How long budgets held them up, on the pretended clock.
    pub held_up_ms: Millis,
    /// The bytes of the frames that carried operations.
    pub pack_bytes: usize,
    /// The bytes of all other frames, receipts included.
    pub other_bytes: usize,
    /// How many operations were sent in vain.
    pub wasted_operations: usize,
    /// Both sides' work on frames that carried operations, writing included.
    pub pack_work: Duration,
    /// Their work on the others.
    pub other_work: Duration,
    /// The part of that spent in SQLite.
    pub writing_work: Duration,
    /// The time that passed in SQLite, waiting for fsync included.
    pub writing: Duration,
}

/// Loads both sides of a case from disk, has them catch up, and checks what they show.
pub fn catch_up(case: &mut Case, handshake: Handshake) -> Result<Talk> {
    let homes = [tempfile::tempdir()?, tempfile::tempdir()?];
    let mut open = |side: usize| {
        case.write_home(side, homes[side].path())?;
        load(homes[side].path())
    };
    let laptops = [open(0)?, open(1)?];
    let keys = case.laptops;
    let mut pair = Pair { laptops, keys, now: 0, sent: 0, talk: Talk::default() };
    pair.converse(handshake, case.world.graph().end().0)?;
    let expected = case.world.dossier().now().digest();
    let agrees = |laptop: &Laptop| laptop.dossier().now().digest() == expected;
    ensure!(pair.laptops.iter().all(agrees), "a replica shows something else than the world");
    Ok(Talk {
        wasted_operations: pair.sent - case.difference(),
        writing: pair.laptops.iter().map(|laptop| laptop.disk().writing).sum(),
        writing_work: pair.laptops.iter().map(|laptop| laptop.disk().work).sum(),
        ..pair.talk
    })
}

struct Pair {
    laptops: [Laptop; 2],
    keys: [Key; 2],
    now: Millis,
    sent: usize,
    talk: Talk,
}

struct Frame {
    bytes: Vec<u8>,
    is_pack: bool,
}

impl Pair {
    fn converse(&mut self, handshake: Handshake, everything: u32) -> Result<()> {
        self.talk.other_bytes += worked(&mut self.talk.other_work, || {
            let is_asked = handshake == Handshake::WithPreview;
            let preview = is_asked.then(|| self.laptops[1].preview_for(self.keys[0])).flatten();
            self.laptops[0].attach(self.keys[1], Opening::Requested, 2 * FLIGHT, 0);
            self.laptops[1].attach(self.keys[0], Opening::Accepted, 2 * FLIGHT, 0);
            preview.map_or(0, |preview| {
                self.laptops[0].handle_preview(self.keys[1], &preview, 0);
                preview.encode().len()
            })
        });
        loop {
            let lacks = |laptop: &Laptop| laptop.dossier().graph().end().0 < everything;
            let is_behind = self.laptops.iter().any(lacks);
            let [outward, homeward] = [self.speak(0)?, self.speak(1)?];
            match (outward.is_empty() && homeward.is_empty(), is_behind) {
                (true, false) => return Ok(()),
                (true, true) => self.wait()?,
                (false, _) => {
                    self.talk.flights += u32::from(is_behind);
                    self.now += FLIGHT;
                    self.hear(1, outward, is_behind)?;
                    self.hear(0, homeward, is_behind)?;
                }
            }
            ensure!(self.now < PATIENCE, "the replicas have not caught up in ten minutes");
        }
    }

    fn speak(&mut self, side: usize) -> Result<Vec<Frame>> {
        let mut frames = Vec::new();
        loop {
            let mut time = Duration::ZERO;
            let said = worked(&mut time, || {
                let (laptop, peer) = (&mut self.laptops[side], self.keys[1 - side]);
                let urgent = laptop.poll_lane(peer, self.now);
                let message = urgent.or_else(|| laptop.poll_message(peer, self.now))?;
                Some((message.encode(), message))
            });
            let is_pack = matches!(said, Some((_, Message::Pack { .. })));
            *self.talk.work(is_pack) += time;
            let Some((bytes, message)) = said else { return Ok(frames) };
            if let Message::Pack { bytes: pack, .. } = message {
                self.sent += Pack::decode(&pack)?.operations();
                self.talk.pack_bytes += bytes.len();
            } else {
                self.talk.other_bytes += bytes.len();
            }
            frames.push(Frame { bytes, is_pack });
        }
    }

    fn hear(&mut self, side: usize, frames: Vec<Frame>, is_behind: bool) -> Result<()> {
        let (laptop, peer) = (&mut self.laptops[side], self.keys[1 - side]);
        for frame in frames {
            if let Some(until) = laptop.deaf_until(peer, self.now) {
                self.talk.held_up_ms += if is_behind { until - self.now } else { 0 };
                self.now = until;
            }
            worked(self.talk.work(frame.is_pack), || -> Result<()> {
                let incoming = Incoming::check(laptop.dossier().id(), &frame.bytes)?;
                Ok(laptop.handle_frame(peer, incoming, self.now).map(drop)?)
            })?;
        }
        Ok(())
    }

    fn wait(&mut self) -> Result<()> {
        let timeouts = self.laptops.iter().filter_map(|laptop| laptop.poll_timeout(self.now));
        let until = timeouts.min().context("the replicas fell silent")?.max(self.now + 1);
        self.talk.held_up_ms += until - self.now;
        self.now = until;
        self.laptops.iter_mut().for_each(|laptop| laptop.handle_timeout(until));
        Ok(())
    }
}

impl Talk {
    fn work(&mut self, is_pack: bool) -> &mut Duration {
        if is_pack { &mut self.pack_work } else { &mut self.other_work }
    }
}
