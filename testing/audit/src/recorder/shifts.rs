//! The end of a run with a hub: no two laptops are on together, so work can pass only by mailbox.
//!
//! Each user in turn starts their peer, types, and waits to be told that it is left at a hub. The
//! hubs then lose power, and each starts their peer again, and waits for the others' work.

use std::{thread::sleep, time::Duration};

use anyhow::Result;
use rand::Rng;

use super::{
    WATCH, cast::Part, hub::Hub, journal::now, laptop::Laptop, misfortune::Victim,
    typist::last_token,
};
use crate::record::{Event, Fault, Reading, Request};

const GLANCE: Duration = Duration::from_millis(100);

/// How long someone who is no member stays on, to see what the hub gives them.
const PRYING: Duration = Duration::from_millis(1500);

pub fn run(victims: &[Victim], hubs: &mut [Hub], mut dice: impl Rng) -> Result<()> {
    victims[0].laptop.note(Event::Shifts)?;
    victims.iter().try_for_each(Victim::stop)?;
    let staff = || victims.iter().filter(|it| it.laptop.person().part != Part::Stranger);
    let mut left = Vec::new();
    for victim @ Victim { laptop, .. } in staff() {
        victim.boot(&mut dice)?;
        let token = last_token(laptop.index)?;
        if let Some(api) = laptop.api()
            && laptop.sign(&api, Request::Insert(0, token))?
            && wait_for(laptop, Reading::is_left_at_hub)?
        {
            left.push(token);
        }
        victim.stop()?;
    }
    hubs.iter_mut().try_for_each(|hub| hub.undergo(Fault::PowerCut, || ()))?;
    for victim in staff() {
        victim.boot(&mut dice)?;
        wait_for(&victim.laptop, |reading| left.iter().all(|&it| reading.text.contains(it)))?;
        victim.stop()?;
    }
    Ok(())
}

/// Reads until a member's peer shows something, and says whether it did.
fn wait_for(laptop: &Laptop, is_wanted: impl Fn(&Reading) -> bool) -> Result<bool> {
    let began = now();
    loop {
        let reading = laptop.reading()?;
        let key = &laptop.person().key;
        let as_member = reading.filter(|it| it.access.members.contains_key(key));
        if as_member.as_ref().is_some_and(|it| it.is_still() && is_wanted(it)) {
            return Ok(true);
        }
        if Duration::from_micros(now() - began) > if as_member.is_some() { WATCH } else { PRYING } {
            return Ok(false);
        }
        sleep(GLANCE);
    }
}
