//! What a trustee does: they vote for whatever awaits them, and now and then propose new trustees.

use rand::{Rng, seq::IteratorRandom};
use serde::Deserialize;
use serde_json::Value;
use tideline_model::scenario::Role;

use super::{
    api::Api,
    cast::{Cast, FOUNDERS},
};
use crate::record::{Key, Request, Roster};

/// The answer to `trustees`.
#[derive(Deserialize)]
pub struct Trustees {
    pub charter: String,
    trustees: Vec<Key>,
}

#[derive(Deserialize)]
struct Charters {
    proposals: Vec<Proposal>,
}

#[derive(Deserialize)]
struct Proposal {
    /// The step that is this trustee's to take, if there is one.
    remedy: Value,
}

/// The vote that a peer asks of its user, if there is one.
pub fn awaited_vote(api: &Api) -> Option<Request> {
    let Charters { proposals } = api.get("charters").ok()?;
    let charter = proposals.iter().find_map(|it| it.remedy["vote"]["op"].as_str())?;
    Some(Request::Vote(charter.to_owned()))
}

/// The next step of `me` as a trustee, if they are one and have any.
pub fn next_step(api: &Api, cast: &Cast, me: &Key, dice: &mut impl Rng) -> Option<Request> {
    if let Some(vote) = awaited_vote(api) {
        return Some(vote);
    }
    let Trustees { trustees, .. } = api.get("trustees").ok()?;
    let Roster { members, .. } = api.get("members").ok()?;
    let people = cast.people.iter().map(|person| person.key.clone());
    let admins = people.filter(|key| members.get(key) == Some(&Role::Admin));
    let successors = admins.choose_multiple(dice, FOUNDERS);
    let is_due = trustees.contains(me) && successors.len() == FOUNDERS && dice.random_bool(0.3);
    is_due.then_some(Request::Propose(successors))
}
