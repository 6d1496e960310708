//! yrs: garbage collection on, and the second, more compact encoding.
//!
//! A yrs document has one author for life, and finds a position by walking the text. So each stroke is
//! written here as the update that its author's own document would have sent.

use std::collections::{BTreeMap, HashMap};

use anyhow::Result;
use tideline_lab::world::DOCUMENT;
use yrs::{
    Doc, GetString, ReadTxn, StateVector, Text, Transact, Update,
    encoding::write::Write,
    updates::{decoder::Decode, encoder::Encode},
};

use crate::{
    rival::{KEYSTROKE, Rival, Wire, exchange_versions, replay_sides},
    script::{Script, Turn},
};

const FIRST_ENCODING: &str = "state vectors, first encoding";

/// The first byte of an item in an update.
mod info {
    pub const STRING: u8 = 4;
    pub const HAS_RIGHT: u8 = 0x40;
    pub const HAS_LEFT: u8 = 0x80;
}

pub struct Yrs(Doc);

impl Rival for Yrs {
    const NAME: &str = "yrs";
    const WAYS: &[&str] = &["state vectors, second encoding", FIRST_ENCODING];

    fn replay(script: &Script) -> Result<[Vec<u8>; 2]> {
        let copy = |typist: &Typist| {
            let (ids, clocks) = (typist.ids.clone(), typist.clocks.clone());
            Ok(Typist { document: Self::load(&typist.save())?.0, ids, clocks })
        };
        replay_sides(script, Typist::default(), Typist::play, copy, |typist| Ok(typist.save()))
    }

    fn load(saved: &[u8]) -> Result<Self> {
        let document = Doc::new();
        document.transact_mut().apply_update(Update::decode_v2(saved)?)?;
        Ok(Self(document))
    }

    fn text(&self) -> Result<String> {
        Ok(self.0.get_or_insert_text(DOCUMENT).get_string(&self.0.transact()))
    }

    fn type_at(&mut self, position: usize) -> Result<()> {
        let text = self.0.get_or_insert_text(DOCUMENT);
        text.insert(&mut self.0.transact_mut(), position as u32, KEYSTROKE);
        Ok(())
    }

    fn catch_up(sides: &mut [Self; 2], way: &str, wire: &mut Wire) -> Result<()> {
        let is_first = way == FIRST_ENCODING;
        let version = |side: &Self| side.0.transact().state_vector().encode_v1();
        let beyond = |side: &Self, version: &[u8]| {
            let (held, version) = (side.0.transact(), StateVector::decode_v1(version)?);
            Ok(if is_first { held.encode_diff_v1(&version) } else { held.encode_diff_v2(&version) })
        };
        let apply = |side: &Self, update: &[u8]| {
            let decode = if is_first { Update::decode_v1 } else { Update::decode_v2 };
            Ok(side.0.transact_mut().apply_update(decode(update)?)?)
        };
        exchange_versions(sides, wire, version, beyond, apply)
    }
}

#[derive(Default)]
struct Typist {
    document: Doc,
    /// The author and clock of every character so far, by its place.
    ids: BTreeMap<u32, (u64, u32)>,
    clocks: HashMap<u64, u32>,
}

impl Typist {
    fn play(&mut self, turn: &Turn) -> Result<()> {
        for stroke in &turn.strokes {
            let updates = match &stroke.text {
                Some(text) => vec![self.insertion(turn.author, &stroke.places, text)],
                None => stroke.places.iter().map(|&place| self.deletion(place)).collect(),
            };
            let mut transaction = self.document.transact_mut();
            for update in updates {
                transaction.apply_update(Update::decode_v1(&update)?)?;
            }
        }
        Ok(())
    }

    fn insertion(&mut self, author: u64, places: &[u32], text: &str) -> Vec<u8> {
        let left = self.ids.range(..places[0]).next_back().map(|(_, id)| *id);
        let right = self.ids.range(places[0]..).next().map(|(_, id)| *id);
        let clock = self.clocks.entry(author).or_default();

        let mut update = vec![1, 1]; // One author, with one item.
        write_id(&mut update, (author, *clock));
        let links = left.map_or(0, |_| info::HAS_LEFT) | right.map_or(0, |_| info::HAS_RIGHT);
        update.write_u8(info::STRING | links);
        left.into_iter().chain(right).for_each(|id| write_id(&mut update, id));
        if links == 0 {
            update.write_u8(1); // Its parent is given by name.
            update.write_string(DOCUMENT);
        }
        update.write_string(text);
        update.write_u8(0); // No deletions.

        self.ids.extend(places.iter().zip(*clock..).map(|(&place, at)| (place, (author, at))));
        *clock += places.len() as u32;
        update
    }

    fn deletion(&self, place: u32) -> Vec<u8> {
        let (author, clock) = self.ids[&place];
        let mut update = Vec::new();
        // No items; deletions by one author, in one range, one character long.
        [0, 1, author, 1, clock.into(), 1].into_iter().for_each(|number| update.write_var(number));
        update
    }

    fn save(&self) -> Vec<u8> {
        self.document.transact().encode_state_as_update_v2(&StateVector::default())
    }
}

fn write_id(update: &mut Vec<u8>, (author, clock): (u64, u32)) {
    update.write_var(author);
    update.write_var(clock);
}
