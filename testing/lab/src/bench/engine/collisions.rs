//! Finding collisions: in an ordinary history, and in hostile ones at two sizes.

use std::time::Duration;

use anyhow::{Result, ensure};
use tideline_core::{Anchor, Author, Char, Dossier, Edit, Founding, Refusal, Signer, Survey};

use super::report;
use crate::bench::{
    measure::{milliseconds, timed},
    newsroom::History,
};

const SIZES: [u32; 2] = [20_000, 80_000];

/// What each of two colluders signs at one of many steps, given the first character of a long text
/// and its length.
type Shape = fn(&mut Author, Char, u32, u32) -> Result<(), Refusal>;

const SHAPES: [(&str, Shape); 4] = [
    ("every other character replaced", |author, first, _, step| {
        replace(author, first + 2 * step..first + 2 * step + 1)
    }),
    ("the whole text replaced again and again", |author, first, length, _| {
        replace(author, first..first + length)
    }),
    ("each replacement overlapping the last", |author, first, _, step| {
        replace(author, first + step..first + step + 2)
    }),
    ("each collision inside the last", |author, first, length, step| {
        let (left, right) = (first + step, first + length - 1 - step);
        author.edit(&Edit::Delete { ranges: vec![left..left + 1, right..right + 1] })?;
        author.insert(Anchor::before(left), "xy").map(drop)
    }),
];

pub fn run(history: &History) -> Result<()> {
    for (name, shape) in SHAPES {
        for steps in SIZES {
            let (found, time) = search(&hostile(shape, steps)?);
            ensure!(found > 0, "no collision was found");
            report! { "bench": "collisions", "shape": name, "steps": steps, "found": found, "ms": milliseconds(time) }?;
        }
    }
    let (found, time) = search(history.newsroom()?.world.dossier());
    report! { "bench": "collisions", "seed": history.seed, "history": history.history, "found": found, "ms": milliseconds(time) }
}

fn search(dossier: &Dossier) -> (usize, Duration) {
    let mut time = Duration::ZERO;
    (timed(&mut time, || Survey::of(dossier).places().count()), time)
}

fn hostile(shape: Shape, steps: u32) -> Result<Dossier> {
    let signers = [1, 2].map(|seed| Signer::from_seed([seed; 32]));
    let admins = signers.iter().map(Signer::key).collect();
    let founding = Founding { admins, ..Founding::sole(signers[0].key(), [0; 32]) };
    let mut dossier = Dossier::create(founding, &signers[0], 0)?;
    let mut author = dossier.author(&signers[0], 0);
    let root = author.new_document("notes")?;
    author.insert(Anchor::after(root), &"ab".repeat(steps as usize))?;
    author.seal()?.commit();
    for signer in &signers {
        let mut author = dossier.author(signer, 0);
        (0..steps).try_for_each(|step| shape(&mut author, root + 1, 2 * steps, step))?;
        author.seal()?.commit();
    }
    Ok(dossier)
}

fn replace(author: &mut Author, chars: std::ops::Range<Char>) -> Result<(), Refusal> {
    let anchor = Anchor::before(chars.start);
    author.edit(&Edit::Delete { ranges: vec![chars] })?;
    author.insert(anchor, "xy").map(drop)
}
