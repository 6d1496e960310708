//! The user who signs: they type, delete, link and choose, and now and then quarrel over who belongs.

use std::{thread::sleep, time::Duration};

use anyhow::{Context, Result};
use rand::{Rng, seq::IndexedRandom};
use serde::Deserialize;
use serde_json::{Value, json};
use tideline_model::scenario::{Removal, Role};

use super::{
    Cast,
    api::{Answer, Api, Failure},
    cast::Part,
    charters,
    exhibits::contents,
    journal::now,
    laptop::Laptop,
    links,
    reader::Collisions,
};
use crate::record::{DOCUMENT, Event, File, Micros, Request, Roster};

/// Each person has a stretch of code points of their own, so a character tells who typed it and
/// when. A token of one character cannot be split by a deletion whose position has gone stale.
const FIRST_TOKEN: u32 = 0x1_0000;
const TOKENS_EACH: u32 = 0x2000;

/// The share of edits that make a link, and the share that settle a collision.
const RARE_EDITS: f64 = 0.01;

/// How often an admin looks at the list of members.
const POLITICS_PER_SECOND: f64 = 1.0;

#[derive(Deserialize)]
pub struct Document {
    pub id: String,
    name: String,
    pub length: usize,
}

#[derive(Deserialize)]
struct Signed {
    op: String,
}

/// How one person works.
pub struct Habits {
    pub edits_per_second: f64,
    /// How many tokens they have used in earlier lives.
    pub typed: u32,
    /// From then on, the first founder wants the outcast gone.
    pub purge_at: Micros,
    pub stop_at: Micros,
}

impl Laptop<'_> {
    pub fn work(&self, mut habits: Habits, mut dice: impl Rng) -> Result<()> {
        let politics = (POLITICS_PER_SECOND / habits.edits_per_second).min(0.5);
        while now() < habits.stop_at {
            sleep(Duration::from_secs_f64(dice.random_range(0.0..2.0) / habits.edits_per_second));
            let Some(api) = self.api() else { continue };
            let request = if dice.random_bool(politics) {
                api.get("members").ok().and_then(|roster| self.scheme(&roster, &habits, &mut dice))
            } else if dice.random_bool(politics / 2.0) {
                charters::next_step(&api, self.cast, &self.person().key, &mut dice)
            } else {
                self.compose(&api, &mut habits, &mut dice)?
            };
            if let Some(request) = request {
                self.sign(&api, request)?;
            }
        }
        Ok(())
    }

    /// Sends a request, and says whether it was acknowledged.
    pub fn sign(&self, api: &Api, request: Request) -> Result<bool> {
        self.note(Event::Asked(request.clone()))?;
        let from = now();
        // Everyone agrees to whatever a plain yes does not cover, so that it is tested too.
        let show_to = Vec::from_iter(self.cast.people.iter().map(|it| it.key.as_str())).join(",");
        // If this goes unanswered the request was still refused, and must not be recorded as one that may be signed.
        let may_go_on =
            || api.post("write-anyway", &json!({})).is_ok_and(|it: Value| it["was_needed"] == true);
        let insist = |failure: Failure| match failure.status {
            Some(403) if may_go_on() => send(api, &request, &show_to),
            _ => Err(failure),
        };
        match send(api, &request, &show_to).or_else(insist) {
            Ok(signed) => self.span(from, Event::Signed(request, signed.op)).map(|()| true),
            Err(failure) => {
                if failure.status.is_none() {
                    self.span(from, Event::Unanswered(request))?;
                }
                self.failed(from, failure).map(|()| false)
            }
        }
    }

    fn compose(
        &self,
        api: &Api,
        habits: &mut Habits,
        dice: &mut impl Rng,
    ) -> Result<Option<Request>> {
        let Ok(Some(Document { length, .. })) = story(api) else { return Ok(None) };
        if length > 0 && dice.random_bool(RARE_EDITS) {
            let from = dice.random_range(0..length);
            let address = format!("https://example.org/{}", dice.random::<u64>());
            return Ok(Some(Request::Link(
                from,
                length.min(from + dice.random_range(1..20)),
                address,
            )));
        }
        if dice.random_bool(RARE_EDITS) {
            let listed = api.get("collisions").map_or(Vec::new(), |it: Collisions| it.listed);
            return Ok(listed.choose(dice).map(|it| Request::Choose(it.id.clone())));
        }
        if length > 0 && dice.random_bool(0.2) {
            return Ok(Some(Request::Delete(dice.random_range(0..length))));
        }
        let token = char::from_u32(FIRST_TOKEN + self.index as u32 * TOKENS_EACH + habits.typed);
        let token = token.filter(|_| habits.typed < TOKENS_EACH - 1).context("out of tokens")?;
        habits.typed += 1;
        // Everyone crowds the two ends, where concurrent insertions must be put in order.
        let at = [0, length, dice.random_range(0..=length)][dice.random_range(0..3)];
        Ok(Some(Request::Insert(at, token)))
    }

    fn scheme(&self, roster: &Roster, habits: &Habits, dice: &mut impl Rng) -> Option<Request> {
        let (me, people) = (&self.person().key, &self.cast.people);
        if roster.removed.get(me) == Some(&Removal::Contestable) {
            return dice.random_bool(0.4).then_some(Request::Contest);
        }
        if roster.members.get(me) != Some(&Role::Admin) {
            return None;
        }
        let outcast = people.iter().find(|person| person.part == Part::Outcast)?;
        if self.index == 0 && now() > habits.purge_at && roster.members.contains_key(&outcast.key) {
            return Some(Request::Revoke(outcast.key.clone()));
        }
        let others = (0..people.len()).filter(|&index| index != self.index);
        let colleagues = others.filter(|&index| people[index].part == Part::Colleague);
        let (within, without): (Vec<_>, Vec<_>) =
            colleagues.partition(|&index| roster.members.contains_key(&people[index].key));
        let key = |index: usize| people[index].key.clone();
        match without.choose(dice) {
            Some(&index) if dice.random_bool(0.3) => Some(Request::Confirm(key(index))),
            Some(&index) => Some(Request::Grant(key(index), Cast::role(index))),
            None if dice.random_bool(0.25) => Some(Request::Revoke(key(*within.choose(dice)?))),
            None => None,
        }
    }
}

/// The document in which everyone types, if the peer shows it.
pub fn story(api: &Api) -> Answer<Option<Document>> {
    Ok(api.get::<Vec<Document>>("documents")?.into_iter().find(|it| it.name == DOCUMENT))
}

/// A token that someone's work in the storm has not used.
pub fn last_token(index: usize) -> Result<char> {
    char::from_u32(FIRST_TOKEN + (index as u32 + 1) * TOKENS_EACH - 1).context("out of tokens")
}

fn send(api: &Api, request: &Request, show_to: &str) -> Answer<Signed> {
    let (path, body) = match request {
        Request::Attach(File { name, size, .. }) => {
            return api.post_bytes(&format!("attach?name={name}"), &contents(name, *size));
        }
        Request::Insert(at, token) => {
            ("edit", json!({"document": DOCUMENT, "at": at, "insert": token}))
        }
        Request::Delete(at) => ("edit", json!({"document": DOCUMENT, "at": at, "delete": 1})),
        Request::Paste(at, text) => {
            ("edit", json!({"document": DOCUMENT, "at": at, "insert": text}))
        }
        Request::Cut(at, count) => {
            ("edit", json!({"document": DOCUMENT, "at": at, "delete": count}))
        }
        Request::Link(from, to, address) => {
            return links::set(api, *from, *to, address).map(|op| Signed { op });
        }
        Request::Choose(collision) => ("choose", json!({"collision": collision})),
        Request::Grant(who, role) => ("grant", json!({"who": who, "role": role})),
        Request::Revoke(who) => ("revoke", json!({"who": who})),
        Request::Confirm(who) => ("confirm", json!({"who": who})),
        Request::Contest => ("contest", json!({})),
        Request::Propose(trustees) => ("propose", json!({"trustees": trustees})),
        Request::Vote(charter) => ("vote", json!({"op": charter})),
    };
    match request {
        Request::Contest | Request::Confirm(_) | Request::Vote(_) => {
            api.post(&format!("{path}?show_to={show_to}"), &body)
        }
        _ => api.post(path, &body),
    }
}
