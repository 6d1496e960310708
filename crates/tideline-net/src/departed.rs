//! The strangers who have lately come and gone.
//!
//! iroh keeps some 16 kB for a minute for each key whose handshake it has completed, and keys cost
//! nothing. So once a host has left too many behind, or all hosts together have, a handshake from there
//! is completed only for a key that the endpoint knows, or that shows its password.

use std::{collections::VecDeque, sync::Arc, time::Instant};

use iroh::endpoint::Incoming;

use crate::{Knows, Origin, Password, Question, limits};

/// Who is still answered when there is no room for another stranger.
pub(crate) struct GuestList {
    pub knows: Knows,
    pub password: Option<Password>,
}

impl GuestList {
    /// The keys under which one call to the holder of `seed` may go on. A question can be recorded and
    /// sent again, so its password admits only whoever made it.
    pub fn for_call(&self, call: &Incoming, seed: &[u8; 32]) -> Knows {
        let vouched = self.password.and_then(|password| {
            let (question, _) = Question::in_call(call, seed)?;
            password.matches(&question.bytes).then_some(question.caller)
        });
        let knows = self.knows.clone();
        Arc::new(move |key| vouched == Some(key) || knows(key))
    }
}

#[derive(Default)]
pub(crate) struct Departed {
    /// Oldest first.
    strangers: VecDeque<(Instant, Origin)>,
}

impl Departed {
    pub fn note(&mut self, origin: Origin) {
        self.strangers.push_back((Instant::now(), origin));
    }

    /// Whether iroh may be made to remember one more stranger from there.
    pub fn has_room_for(&mut self, origin: Origin) -> bool {
        let is_forgotten = |(at, _): &(Instant, Origin)| at.elapsed() > limits::DEPARTED_KEPT;
        self.strangers.drain(..self.strangers.partition_point(is_forgotten));
        let neighbours = self.strangers.iter().filter(|(_, it)| *it == origin);
        self.strangers.len() < limits::DEPARTED && neighbours.count() < limits::DEPARTED_OF_A_HOST
    }
}
