//! The time after healing, in which users only read, and answer the one question that no peer can.

use std::{
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::Result;
use serde_json::{Value, json};

use super::{WATCH, journal::now, laptop::Laptop, misfortune::Victim};
use crate::record::{Event, Key};

const GLANCE: Duration = Duration::from_millis(200);

pub fn watch(victims: &[Victim]) -> Result<()> {
    let began = Instant::now();
    while began.elapsed() < WATCH {
        victims.iter().try_for_each(|it| it.laptop.vouch_for_a_lone_colleague())?;
        sleep(GLANCE);
    }
    Ok(())
}

impl Laptop<'_> {
    /// A restored laptop sends nothing until it has heard two members, or its user vouches for one. The clock goes on meanwhile.
    fn vouch_for_a_lone_colleague(&self) -> Result<()> {
        let Some((who, api)) = self.lone_colleague().zip(self.api()) else { return Ok(()) };
        self.note(Event::Vouching(who.clone()))?;
        let from = now();
        let answer = api.post::<Value>("still-a-member", &json!({"who": who}));
        answer.map(drop).or_else(|failure| self.failed(from, failure))
    }

    /// The one other member who runs a peer, if this laptop has heard them and waits for members who run none.
    /// It is left alone in any other wait, which it must end by itself.
    fn lone_colleague(&self) -> Option<Key> {
        let reading = self.last_reading.lock();
        let (reading, me) = (reading.as_ref()?, &self.person().key);
        let heard = &reading.status.listening.as_ref()?.heard;
        let runs_a_peer = |key: &&Key| self.cast.people.iter().any(|it| it.key == **key);
        let others = reading.access.members.keys().filter(|&it| it != me);
        let (present, absent): (Vec<_>, Vec<_>) = others.partition(runs_a_peer);
        let [colleague] = present[..] else { return None };
        let is_heard = heard.iter().any(|it| it.key == *colleague);
        let has_sound_hub = reading.status.hubs.iter().any(|it| it.problem.is_none());
        (is_heard && !absent.is_empty() && !has_sound_hub).then(|| colleague.clone())
    }
}
