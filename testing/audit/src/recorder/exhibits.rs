//! The user who attaches files and opens their colleagues'. After the calm, everyone takes an inventory.

use std::{
    fs,
    thread::{self, sleep},
    time::Duration,
};

use anyhow::Result;
use rand::{Rng, seq::IndexedRandom};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{
    api::{Api, PATIENCE},
    cast::Part,
    journal::now,
    laptop::Laptop,
    storm::join,
};
use crate::record::{Event, Exhibit, File, Micros, Request};

/// One file in five is up to this large, which is three segments. The others fit in one.
const LARGE_BYTES: usize = 700_000;
const SMALL_BYTES: usize = 20_000;

/// During the faults a user soon gives up, which leaves part of a file on the disk.
const FETCH_PATIENCE: Duration = Duration::from_secs(2);

/// A file is kept encrypted in segments of this size, each of which ends with a tag.
const SEGMENT_BYTES: usize = 256 << 10;
const TAG_BYTES: usize = 16;

#[derive(Deserialize)]
struct Listing<T> {
    exhibits: Vec<T>,
}

/// An exhibit, and the name of its file on the disk.
#[derive(Deserialize)]
struct Stored {
    name: String,
    blob: String,
}

impl Laptop<'_> {
    /// Attaches files and opens others. A fetch dials colleagues, so this should stop well before the
    /// faults do, or it would help the peers to find each other.
    pub fn handle_exhibits(&self, until: Micros, mut dice: impl Rng) -> Result<()> {
        for number in (0..).take_while(|_| now() < until) {
            sleep(Duration::from_millis(dice.random_range(200..1200)));
            let Some(api) = self.api() else { continue };
            let listed = self.list_exhibits(&api)?;
            if dice.random_bool(0.3) {
                let most_bytes = if dice.random_bool(0.2) { LARGE_BYTES } else { SMALL_BYTES };
                let name = format!("file-{}-{number}", self.index);
                self.sign(&api, attachment(name, dice.random_range(0..most_bytes)))?;
            } else if let Some(Exhibit { name, .. }) = listed.choose(&mut dice)
                && self.fetch_exhibit(&api, name, FETCH_PATIENCE)?
            {
                self.open_exhibit(&api, name)?;
            }
        }
        Ok(())
    }

    fn open_own_copies(&self, api: &Api) -> Result<()> {
        let listed = self.list_exhibits(api)?;
        listed.iter().filter(|it| it.here).try_for_each(|it| self.open_exhibit(api, &it.name))
    }

    fn note_unfinished(&self, api: &Api) -> Result<()> {
        let Ok(Listing { exhibits }) = api.get("exhibits") else { return Ok(()) };
        for Stored { name, blob } in exhibits {
            let path = self.home.join(format!("blobs/{}/{blob}.part", self.cast.dossier));
            if fs::read(path).is_ok_and(|part| has_every_byte(&part, &blob)) {
                self.note(Event::Unfinished(name))?;
            }
        }
        Ok(())
    }

    pub fn fetch_all(&self, api: &Api) -> Result<()> {
        for Exhibit { name, .. } in self.list_exhibits(api)? {
            if self.fetch_exhibit(api, &name, PATIENCE)? {
                self.open_exhibit(api, &name)?;
            }
        }
        Ok(())
    }

    pub fn list_exhibits(&self, api: &Api) -> Result<Vec<Exhibit>> {
        let from = now();
        match api.get("exhibits") {
            Ok(Listing { exhibits }) => {
                self.span(from, Event::Exhibits(exhibits.clone())).map(|()| exhibits)
            }
            Err(failure) => self.failed(from, failure).map(|()| Vec::new()),
        }
    }

    /// Says whether the peer answered that the whole file is on its disk.
    fn fetch_exhibit(&self, api: &Api, name: &str, patience: Duration) -> Result<bool> {
        let from = now();
        let answer =
            api.post_within::<Value>(patience, &format!("exhibits/{name}/fetch"), &json!({}));
        let is_here = answer.is_ok();
        self.span(from, Event::Fetched(name.into(), answer.map(drop).map_err(|it| it.why)))?;
        Ok(is_here)
    }

    fn open_exhibit(&self, api: &Api, name: &str) -> Result<()> {
        let from = now();
        let answer = api.bytes(&format!("exhibits/{name}/content"));
        self.span(from, Event::Opened(name.into(), answer.map(|it| hash(&it)).map_err(|it| it.why)))
    }
}

/// Everyone opens what their own disk has, and only then do they all try to fetch the rest.
pub fn take_inventory(laptops: &[&Laptop]) -> Result<()> {
    laptops[0].note(Event::Inventory)?;
    let staff = laptops.iter().filter(|laptop| laptop.person().part != Part::Stranger);
    let staff = Vec::from_iter(staff.filter_map(|&laptop| Some((laptop, laptop.api()?))));
    staff.iter().try_for_each(|(laptop, api)| laptop.open_own_copies(api))?;
    staff.iter().try_for_each(|(laptop, api)| laptop.note_unfinished(api))?;
    thread::scope(|scope| {
        join(staff.iter().map(|(laptop, api)| scope.spawn(|| laptop.fetch_all(api))).collect())
    })
}

/// A request to attach a file of this name and size.
pub fn attachment(name: String, size: usize) -> Request {
    let hash = hash(&contents(&name, size));
    Request::Attach(File { name, size, hash })
}

/// The bytes of a file, which follow from its name and cannot be compressed.
pub fn contents(name: &str, size: usize) -> Vec<u8> {
    let mut bytes = vec![0; size];
    blake3::Hasher::new().update(name.as_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

fn hash(bytes: &[u8]) -> String {
    blake3::hash(bytes).to_string()
}

/// Whether an unfinished file begins with all of a blob's ciphertext. A blob's name is the hash of
/// that, and then the size of the plain file.
fn has_every_byte(part: &[u8], blob: &str) -> bool {
    let Some((wanted, size)) = blob.split_once('-') else { return false };
    size.parse().is_ok_and(|size: usize| {
        let segments = size.div_ceil(SEGMENT_BYTES - TAG_BYTES).max(1);
        part.get(..size + segments * TAG_BYTES).is_some_and(|bytes| hash(bytes) == wanted)
    })
}
