//! An editor runs the real protocol, but is slow, silent or chatty with one kind of message. Whichever
//! it is, his colleagues agree within ten seconds at every step of a working day, with no excuse.

use anyhow::{Result, ensure};
use tideline_core::{Malformed, Op, Role, graph::Name};
use tideline_sim::{
    Link,
    laptop::Home,
    meddling::{Meddling, Trick},
};
use tideline_sync::{Message, Millis, Opening};

use crate::office::{Office, key};

const PROMISED: Millis = 10_000;
const PULSE: Millis = 100;
/// Each is connected to the next, so that Bob must pass on what the others write.
const HONEST: [&str; 3] = ["ann", "bob", "cy"];
/// The meddler is nearer to each of them than they are to each other, so he is asked first.
const NEAR: Link = Link { delay: 5, ..Link::OFFICE };

/// The first byte of each kind of frame. A frame of no known kind is refused for that alone.
fn kinds() -> impl Iterator<Item = u8> {
    (0..=u8::MAX).filter(|&kind| !matches!(Message::decode(&[kind]), Err(Malformed::Unknown(_))))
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
        self.expect_all_to_hold(&HONEST.map(|name| self.latest(name)), step)
    }

    fn expect_all_to_hold(&mut self, awaited: &[Name], step: &str) -> Result<()> {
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
        day.expect_agreement_on_removal()
    }

    /// The phases that an ordinary day lacks: a long past of notices, and a first copy.
    fn play_rare_phases(meddler: &str, meddling: Meddling, homes: &[(&str, Home)]) -> Result<()> {
        let mut day = Self { office: Office::of_editors(&[])?, meddler: meddler.into() };
        day.office.fleet.meddlers.insert(key(meddler), meddling);
        homes.iter().for_each(|(name, home)| day.office.start(name, home.clone()));
        // The meddler holds all that Ann does, and is the first to offer it.
        day.office.fleet.connect(key("cy"), key(meddler), Opening::Chosen, NEAR)?;
        day.pulse()?;
        for pair in HONEST.windows(2) {
            day.office.fleet.connect(key(pair[1]), key(pair[0]), Opening::Chosen, Link::OFFICE)?;
        }
        let awaited = day.latest("ann");
        day.expect_all_to_hold(&[awaited], "long past")?;
        day.expect_agreement_on_removal()
    }

    fn expect_agreement_on_removal(&mut self) -> Result<()> {
        self.office.remove("ann", &self.meddler)?;
        self.office.fleet.run(PROMISED)?;
        ensure!(self.office.agree(&HONEST), "apart after the removal");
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

/// Ann and the meddler hold a long past that Bob lacks, and Cy holds nothing.
fn homes_around_a_long_past(meddler: &str) -> Result<[(&str, Home); 4]> {
    let mut office = Office::of_editors(&["bob", "cy", meddler])?;
    for _ in 0..520 {
        office.grant("ann", "temp", Role::Editor)?;
        office.remove("ann", "temp")?;
    }
    let [long, short] = ["ann", "bob"].map(|name| office.peer(name).home());
    Ok([("ann", long.clone()), (meddler, long), ("bob", short), ("cy", Home::default())])
}

#[test]
fn an_editor_who_meddles_with_a_long_past_or_a_first_copy_keeps_nobody_apart() -> Result<()> {
    let homes = homes_around_a_long_past("mal")?;
    let mut failures = Vec::new();
    for kind in kinds().map(Some).chain([None]) {
        for trick in [Trick::Slow(2900), Trick::Silent, Trick::Chatty(5)] {
            let meddling = Meddling { kind, victim: None, trick, is_deaf: false };
            let outcome = Day::play_rare_phases("mal", meddling, &homes);
            failures.extend(outcome.err().map(|it| format!("{it}: {meddling:?}")));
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
