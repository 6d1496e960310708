//! A dossier's online members, their sites, and the partners that they drew.

use std::collections::BTreeSet;

use rand::{Rng, seq::IteratorRandom};

/// Half of the round trip between each two of three sites, as in the fleet's runs.
const DELAYS_MS: [[u32; 3]; 3] = [[1, 40, 60], [40, 1, 40], [60, 40, 1]];

/// What kind of network to draw.
#[derive(Clone, Copy, Debug)]
pub struct Setting {
    /// The members who are online.
    pub peers: usize,
    /// How many partners each chooses. As many again choose it, on average.
    pub partners: usize,
    /// How many of the peers take edits and pass none on.
    pub withholders: usize,
}

/// Peers, by number. The first are the withholders.
pub struct Network {
    /// Each one's partners, whichever of them chose the other.
    pub partners: Vec<BTreeSet<usize>>,
    withholders: usize,
}

impl Network {
    /// Lets every peer draw its partners.
    pub fn draw(
        Setting { peers, partners: count, withholders }: Setting,
        random: &mut impl Rng,
    ) -> Self {
        let mut partners = vec![BTreeSet::new(); peers];
        for peer in 0..peers {
            let is_free = |other: &usize| *other != peer && !partners[peer].contains(other);
            for other in (0..peers).filter(is_free).choose_multiple(random, count) {
                partners[peer].insert(other);
                partners[other].insert(peer);
            }
        }
        Self { partners, withholders }
    }

    /// Whether a peer passes edits on.
    pub fn is_honest(&self, peer: usize) -> bool {
        peer >= self.withholders
    }

    /// Those that do.
    pub fn honest(&self) -> Vec<usize> {
        (self.withholders..self.partners.len()).collect()
    }

    /// How long a message takes.
    pub fn delay_ms(&self, from: usize, to: usize) -> u32 {
        DELAYS_MS[from % DELAYS_MS.len()][to % DELAYS_MS.len()]
    }
}
