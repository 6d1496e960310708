//! Head by head: the plain walk of a hash graph, one generation for each round trip.

use tideline_core::Op;

use crate::{
    Party, Turn,
    holding::{Holding, ID_BYTES, Id},
};

#[derive(Default)]
pub struct Walker {
    has_spoken: bool,
}

#[derive(Default)]
pub struct Words {
    heads: Vec<Id>,
    wanted: Vec<Id>,
}

impl Walker {
    /// Sends what is wanted, and wants whatever was mentioned and is not held.
    pub fn walk(&mut self, holding: &Holding, arrived: &[Op], heard: &Words) -> Turn<Words> {
        let links = arrived.iter().flat_map(|&op| holding.links(op)).map(|link| holding.id(link));
        let mut wanted = Vec::from_iter(
            links.chain(heard.heads.iter().copied()).filter(|id| holding.find(id).is_none()),
        );
        wanted.sort_unstable();
        wanted.dedup();
        Turn {
            operations: heard.wanted.iter().filter_map(|id| holding.find(id)).collect(),
            words: Words { wanted, ..self.open(holding) },
        }
    }
}

impl Party for Walker {
    type Words = Words;

    fn open(&mut self, holding: &Holding) -> Words {
        let has_spoken = std::mem::replace(&mut self.has_spoken, true);
        let heads = if has_spoken { Vec::new() } else { holding.heads.clone() };
        Words { heads, wanted: Vec::new() }
    }

    fn answer(&mut self, holding: &Holding, heard: &Turn<Words>) -> Turn<Words> {
        self.walk(holding, &heard.operations, &heard.words)
    }

    fn bytes(words: &Words) -> usize {
        (words.heads.len() + words.wanted.len()) * ID_BYTES
    }
}
