//! The strangers who have lately come and gone.
//!
//! iroh keeps some 16 kB for a minute for each key whose handshake it has completed, and keys cost
//! nothing. So once a host has left too many behind, or all hosts together have, a handshake from there
//! is completed only for a key that the endpoint knows.

use std::{collections::VecDeque, time::Instant};

use crate::{Origin, limits};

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
