//! An editor runs the real protocol, but is slow, silent or chatty with one kind of message. Whichever
//! it is, his colleagues agree within ten seconds at every step of a working day, with no excuse.

use anyhow::{Result, ensure};
use tideline_core::{Op, graph::Name};
use tideline_sim::{
    Link,
    meddling::{Meddling, Trick},
};
use tideline_sync::{Millis, Opening};

use crate::office::{Office, key};

const PROMISED: Millis = 10_000;
const PULSE: Millis = 100;
/// Each is connected to the next, so that Bob must pass on what the others write.
const HONEST: [&str; 3] = ["ann", "bob", "cy"];
/// The meddler is nearer to each of them than they are to each other, so he is asked first.
const NEAR: Link = Link { delay: 5, ..Link::OFFICE };

/// The first byte of each kind of frame.
fn kinds() -> impl Iterator<Item = u8> {
    (0..=19).chain([48, 64])
}

struct Day {
    office: Office,
    meddler: String,
}

impl Day {
    /// The meddler dials again whoever has hung up, and types, since a dossier that is still is
    /// repaired by its digests anyway. Once he is removed he can type no more.
    fn pulse(&mut self) -> Result<()> {
        let meddler = key(&self.meddler);
        for colleague in HONEST.map(key) {
            if !self.office.fleet.is_connected(meddler, colleague) {
                self.office.fleet.connect(meddler, colleague, Opening::Requested, NEAR)?;
            }
        }
        if self.office.peer(&self.meddler).dossier().permissions().roster.role(meddler).is_some() {
            self.office.insert(&self.meddler, Some(0), "m")?;
        }
        self.office.fleet.run(PULSE)
    }

    fn latest(&self, name: &str) -> Name {
        let graph = self.office.peer(name).dossier().graph();
        graph.name(Op(graph.end().0 - 1))
    }

    /// Each colleague must come to hold all that any of them holds now.
    fn expect_agreement(&mut self, step: &str) -> Result<()> {
        let awaited = HONEST.map(|name| self.latest(name));
        let deadline = self.office.fleet.now + PROMISED;
        let holds_all = |office: &Office, name| {
            awaited.iter().all(|op| office.peer(name).dossier().graph().locate(op).is_some())
        };
        while !HONEST.iter().all(|name| holds_all(&self.office, name)) {
            ensure!(self.office.fleet.now < deadline, "apart after the {step}");
            self.pulse()?;
        }
        (0..10).try_for_each(|_| self.pulse())
    }

    fn play(meddler: &str, meddling: Meddling) -> Result<()> {
        let office = Office::of_editors(&["bob", "cy", meddler])?;
        let (mut day, paste) = (Self { office, meddler: meddler.into() }, "Tide. ".repeat(7000));
        day.office.fleet.meddlers.insert(key(meddler), meddling);
        day.office.write("cy", &paste)?;
        day.office.write("ann", "Apart. ")?;
        day.pulse()?;
        for pair in HONEST.windows(2) {
            day.office.fleet.connect(key(pair[0]), key(pair[1]), Opening::Chosen, Link::OFFICE)?;
        }
        day.expect_agreement("meeting")?;
        day.office.write("ann", "x")?;
        day.expect_agreement("keystroke")?;
        day.office.write(meddler, &paste)?;
        day.pulse()?;
        day.office.write("cy", &paste)?;
        day.expect_agreement("pastes")?;
        day.office.remove("ann", meddler)?;
        day.office.fleet.run(PROMISED)?;
        ensure!(day.office.agree(&HONEST), "apart after the removal");
        Ok(())
    }
}

/// The lowest key is the root of the tree, so one meddler has a lower key than all, and one a higher.
fn meddlers() -> impl Iterator<Item = String> {
    let mut names = Vec::from_iter((0..64).map(|nth| format!("mal {nth}")));
    names.sort_by_key(|name| key(name));
    [names.first().cloned(), names.pop()].into_iter().flatten()
}

fn colleagues_agree_despite(trick: Trick) -> Result<()> {
    let mut failures = Vec::new();
    for meddler in meddlers() {
        for kind in kinds().map(Some).chain([None]) {
            let victims = [None, Some(key("bob")), Some(key("cy"))];
            for (victim, is_deaf) in victims.into_iter().flat_map(|it| [(it, false), (it, true)]) {
                let meddling = Meddling { kind, victim, trick, is_deaf };
                let outcome = Day::play(&meddler, meddling);
                failures.extend(outcome.err().map(|it| format!("{it}: {meddler}, {meddling:?}")));
            }
        }
    }
    ensure!(failures.is_empty(), "{failures:#?}");
    Ok(())
}

#[test]
fn an_editor_who_is_a_little_slow_in_any_phase_keeps_nobody_apart() -> Result<()> {
    colleagues_agree_despite(Trick::Slow(140))
}

#[test]
fn an_editor_who_is_almost_overdue_in_any_phase_keeps_nobody_apart() -> Result<()> {
    colleagues_agree_despite(Trick::Slow(2900))
}

#[test]
fn an_editor_who_is_silent_in_any_phase_keeps_nobody_apart() -> Result<()> {
    colleagues_agree_despite(Trick::Silent)
}

#[test]
fn an_editor_who_is_chatty_in_any_phase_keeps_nobody_apart() -> Result<()> {
    colleagues_agree_despite(Trick::Chatty(5))
}
