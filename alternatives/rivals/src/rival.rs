//! What is asked of each rival.

use std::time::Duration;

use anyhow::Result;

use crate::script::{Script, Turn};

/// What is typed first after opening.
pub const KEYSTROKE: &str = "x";

/// One library's document, with one text in it.
pub trait Rival: Sized {
    const NAME: &str;
    /// The ways in which it can catch up. All are measured.
    const WAYS: &[&str];

    /// Replays a script, and returns each side as it would be saved.
    fn replay(script: &Script) -> Result<[Vec<u8>; 2]>;

    fn load(saved: &[u8]) -> Result<Self>;

    fn text(&self) -> Result<String>;

    /// Types the [`KEYSTROKE`] at a position.
    fn type_at(&mut self, position: usize) -> Result<()>;

    /// Brings both up to date. The first one dials.
    fn catch_up(sides: &mut [Self; 2], way: &str, wire: &mut Wire) -> Result<()>;
}

/// Replays the shared turns once, and each side's on a copy.
pub fn replay_sides<T>(
    script: &Script,
    mut shared: T,
    play: impl Fn(&mut T, &Turn) -> Result<()>,
    copy: impl Fn(&T) -> Result<T>,
    save: impl Fn(&T) -> Result<Vec<u8>>,
) -> Result<[Vec<u8>; 2]> {
    script.shared.iter().try_for_each(|turn| play(&mut shared, turn))?;
    let side = |turns: &[Turn]| {
        let mut document = copy(&shared)?;
        turns.iter().try_for_each(|turn| play(&mut document, turn))?;
        save(&document)
    };
    Ok([side(&script.sides[0])?, side(&script.sides[1])?])
}

/// What passes between two sides.
#[derive(Default)]
pub struct Wire {
    /// One-way trips until both hold everything.
    pub flights: u32,
    pub frames: Vec<Vec<u8>>,
    /// Time that the harness took in the middle of a catch-up, which is not the rival's.
    pub excused: Duration,
}

impl Wire {
    pub fn carry(&mut self, frame: Vec<u8>) -> Vec<u8> {
        self.frames.push(frame.clone());
        frame
    }

    /// The bytes, if each frame is compressed where that helps, as Tideline's packs are.
    pub fn bytes(&self) -> Result<usize> {
        let shortest = |frame: &Vec<u8>| Ok(zstd::bulk::compress(frame, 1)?.len().min(frame.len()));
        self.frames.iter().map(shortest).sum()
    }
}

/// The exchange of version vectors that yrs and Loro share: mine; yours and what I lack; what you lack.
pub fn exchange_versions<T>(
    sides: &[T; 2],
    wire: &mut Wire,
    version: impl Fn(&T) -> Vec<u8>,
    beyond: impl Fn(&T, &[u8]) -> Result<Vec<u8>>,
    apply: impl Fn(&T, &[u8]) -> Result<()>,
) -> Result<()> {
    let [first, second] = sides.each_ref().map(|side| wire.carry(version(side)));
    let updates = [beyond(&sides[1], &first)?, beyond(&sides[0], &second)?];
    wire.flights = 3;
    sides.iter().zip(updates).try_for_each(|(side, update)| apply(side, &wire.carry(update)))
}
