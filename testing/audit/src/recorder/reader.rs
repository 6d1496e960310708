//! The user who reads. They never ask for a sync, except to fetch a copy when they have none, or
//! to pry when they have no right to one: partners and reconnection are the peer's business. The
//! storm has a few ask early on, to see whether the answer is true.

use std::{thread::sleep, time::Duration};

use anyhow::Result;
use rand::{Rng, seq::IndexedRandom};
use serde::Deserialize;
use serde_json::{Value, json};
use tideline_model::scenario::{Act, Operation};

use super::{
    api::{Answer, Api, parse},
    ballast::LeftOut,
    cast::{Part, Person},
    charters::Trustees,
    journal::now,
    laptop::Laptop,
    links, views,
};
use crate::record::{Collision, DOCUMENT, Event, Quote, Reading, Status, short};

const SYNC_PATIENCE: Duration = Duration::from_millis(1500);

#[derive(Deserialize)]
struct LogLine {
    #[serde(flatten)]
    operation: Operation,
    excluded: bool,
}

#[derive(Deserialize)]
pub struct Collisions {
    pub listed: Vec<Collision>,
}

/// What came of asking a peer for a reading.
enum Outcome {
    Shown(Box<Reading>),
    NoCopy,
    Unanswered,
}

impl Laptop<'_> {
    pub fn read_while(&self, goes_on: impl Fn() -> bool, mut dice: impl Rng) -> Result<()> {
        while goes_on() {
            if !self.read()? || self.person().part != Part::Colleague {
                self.fetch(&mut dice)?;
            }
            sleep(Duration::from_millis(dice.random_range(200..800)));
        }
        Ok(())
    }

    /// Records what the peer shows. False if it says that it has no complete copy.
    pub fn read(&self) -> Result<bool> {
        Ok(match self.record_reading()? {
            Outcome::Shown(reading) => reading.status.complete,
            Outcome::NoCopy => false,
            Outcome::Unanswered => true,
        })
    }

    /// Records what the peer shows, and returns it.
    pub fn reading(&self) -> Result<Option<Reading>> {
        let Outcome::Shown(reading) = self.record_reading()? else { return Ok(None) };
        Ok(Some(*reading))
    }

    fn record_reading(&self) -> Result<Outcome> {
        let from = now();
        let Some(api) = self.api() else { return Ok(Outcome::Unanswered) };
        let (reading, operations, left_out) = match ask(&api, &self.cast.clerk) {
            Ok(answers) => answers,
            Err(failure) if failure.is_not_found() => {
                *self.last_reading.lock() = None;
                return self.span(from, Event::NoCopy).map(|()| Outcome::NoCopy);
            }
            Err(failure) => return self.failed(from, failure).map(|()| Outcome::Unanswered),
        };
        if self.list(&api, operations, &left_out)? {
            self.span(from, Event::Read(reading.clone()))?;
        }
        *self.last_reading.lock() = Some(reading.clone());
        Ok(Outcome::Shown(Box::new(reading)))
    }

    /// Asks someone for the dossier.
    pub fn fetch(&self, dice: &mut impl Rng) -> Result<()> {
        let people = self.cast.people.iter();
        let others = people.filter(|it| it.part == Part::Colleague && it.key != self.person().key);
        let others: Vec<_> = others.collect();
        others.choose(dice).map_or(Ok(()), |other| self.sync_with(other).map(drop))
    }

    /// Says whether the peer answered that the sync was done.
    pub fn sync_with(&self, other: &Person) -> Result<bool> {
        let Some(api) = self.api() else { return Ok(false) };
        let from = now();
        let with = format!("{}@{}", other.key, other.address);
        // The user of a restored home takes whomever they call for a member.
        let with = json!({"with": with, "still_a_member": [other.key]});
        match api.post_within::<Value>(SYNC_PATIENCE, "sync", &with) {
            Ok(answer) => {
                let is_plain = answer["caveat"].is_null();
                let event = if is_plain { Event::Synced } else { Event::SyncedWithCaveat };
                self.span(from, event(other.key.clone())).map(|()| true)
            }
            Err(failure) => self.failed(from, failure).map(|()| false),
        }
    }

    /// Puts on record the lines that are new. False if the peer went away meanwhile.
    fn list(&self, api: &Api, operations: Vec<Operation>, left_out: &LeftOut) -> Result<bool> {
        for operation in operations {
            let line = serde_json::to_vec(&operation)?;
            if self.journal.listed.lock().contains(&line) {
                continue;
            }
            if operation.act == Act::Edit {
                let from = now();
                match api.get(&format!("operations/{}", operation.id)) {
                    Ok(quote) => {
                        let ballast =
                            left_out.links.get(&operation.id).cloned().unwrap_or_default();
                        self.span(
                            from,
                            Event::Quoted(operation.id.clone(), Quote { ballast, ..quote }),
                        )?;
                    }
                    Err(failure) => return self.failed(from, failure).map(|()| false),
                }
            }
            self.note(Event::Listed(operation))?;
            self.journal.listed.lock().insert(line);
        }
        Ok(true)
    }
}

fn ask(api: &Api, clerk: &str) -> Answer<(Reading, Vec<Operation>, LeftOut)> {
    let status: Status = api.get("status")?;
    // A copy that has lost even its first operation answers nothing else.
    if status.operations == 0 {
        return Ok((Reading { status, ..Reading::default() }, Vec::new(), LeftOut::default()));
    }
    let text = match api.bytes(&format!("documents/{DOCUMENT}")) {
        Err(failure) if failure.is_not_found() => Vec::new(),
        answer => answer?,
    };
    let text = String::from_utf8_lossy(&text).into_owned();
    let links = links::read(api)?;
    let roster = api.get("members?applied=true")?;
    let access = api.get("members")?;
    let Trustees { charter, .. } = api.get("trustees")?;
    let Collisions { listed: collisions } = api.get("collisions")?;
    let mut reading =
        Reading { status, text, links, roster, access, charter, collisions, ..Reading::default() };
    reading.views = views::read(api)?;
    let (mut operations, mut left_out) = (Vec::new(), LeftOut::default());
    for line in api.bytes("log")?.split_inclusive(|&byte| byte == b'\n') {
        let LogLine { operation, excluded } = parse("log", line)?;
        let Some(operation) = left_out.filter(clerk, operation, excluded) else { continue };
        let id = short(&operation.id).to_owned();
        reading.excluded.extend(excluded.then(|| id.clone()));
        reading.log.push(id);
        operations.push(operation);
    }
    reading.ballast = left_out.ids.len();
    reading.status.operations = reading.status.operations.saturating_sub(reading.ballast);
    reading.status.excluded = reading.status.excluded.saturating_sub(left_out.excluded);
    Ok((reading, operations, left_out))
}
