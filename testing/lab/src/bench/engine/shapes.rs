//! Texts that an attacker would write, at one size and at four times that.

use anyhow::{Result, ensure};
use serde::Serialize;
use tideline_core::{Anchor, Author, Char, Edit, Founding, Refusal, Side};

use super::{Stopwatch, report};
use crate::{
    bench::measure::{milliseconds, rounded},
    world::{self, World},
};

/// Chains are this many times longer than the other shapes are large.
const CHAIN_FACTOR: usize = 20;

/// How large the shapes are.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The siblings or deletions at the larger size. Chains are twenty times as long.
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u32).range(8..=250_000))]
    size: u32,
}

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "kebab-case")]
enum Shape {
    /// Each character is the right child of the last.
    RightChain,
    /// Each is the left child.
    LeftChain,
    /// Left and right by turns, so that each lands in the middle.
    Zigzag,
    /// All hang at one spot.
    Siblings,
    /// The same, and each has a child, so that its subtree must be stepped over.
    SiblingsWithChildren,
    /// A paste is split at every character, and then deleted whole again and again.
    FragmentedDeletions,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let size = arguments.size as usize;
    let mut worst_growth = 0.0_f64;
    let chains = [Shape::RightChain, Shape::LeftChain, Shape::Zigzag];
    let others = [Shape::Siblings, Shape::SiblingsWithChildren, Shape::FragmentedDeletions];
    for (shapes, size) in [(chains, size * CHAIN_FACTOR), (others, size)] {
        for shape in shapes {
            let sizes = [size / 4, size];
            let ms = [measure(shape, sizes[0])?, measure(shape, sizes[1])?];
            let growth = rounded(ms[1] / ms[0]);
            report! {"shape": shape, "sizes": sizes, "ms": ms, "growth": growth}?;
            worst_growth = worst_growth.max(growth);
        }
    }
    report! {"bench": "shapes", "worst_growth": worst_growth}
}

fn measure(shape: Shape, size: usize) -> Result<f64> {
    let secret = world::secret(0, "attacker");
    let attacker = world::key(secret);
    let mut world = World::create(Founding::sole(attacker, [0; 32]), secret)?;
    let empty = world.dossier().clone();
    let held = world.graph().whole();
    let root = world.root();
    let expected = world.sign(attacker, None, |author| write(author, shape, size, root))?;
    let packs = world.packs(&held, &world.graph().whole())?;
    let (replica, _) = Stopwatch::median_replay(&empty, &packs)?;
    // The replica met the characters in the same order, so it has the same handles for them.
    ensure!(replica.dossier.now().shown_chars(root).flatten().eq(expected), "the text is wrong");
    Ok(milliseconds(replica.applying))
}

/// Returns the characters that should then be shown, in order.
fn write(author: &mut Author, shape: Shape, size: usize, root: Char) -> Result<Vec<Char>, Refusal> {
    match shape {
        Shape::RightChain => chain(author, size, root, &[Side::After]),
        Shape::LeftChain => chain(author, size, root, &[Side::Before]),
        Shape::Zigzag => chain(author, size, root, &[Side::Before, Side::After]),
        Shape::Siblings => siblings(author, size, root, "x"),
        Shape::SiblingsWithChildren => siblings(author, size, root, "xy"),
        Shape::FragmentedDeletions => fragmented_deletions(author, size, root),
    }
}

fn chain(
    author: &mut Author,
    size: usize,
    root: Char,
    sides: &[Side],
) -> Result<Vec<Char>, Refusal> {
    let mut anchor = Anchor::after(root);
    let mut left = Vec::new();
    let mut right = Vec::new();
    for &side in sides.iter().cycle().take(size) {
        anchor = Anchor { char: insert(author, anchor, "x")?, side, is_line: false };
        if side == Side::After { &mut left } else { &mut right }.push(anchor.char);
    }
    left.extend(right.into_iter().rev());
    Ok(left)
}

fn siblings(
    author: &mut Author,
    size: usize,
    root: Char,
    text: &str,
) -> Result<Vec<Char>, Refusal> {
    let insertions = (0..size).map(|_| author.insert(Anchor::after(root), text));
    let mut insertions = insertions.collect::<Result<Vec<_>, _>>()?;
    insertions.sort_unstable_by_key(|&op| author.graph().id(op));
    Ok(insertions.into_iter().flat_map(|op| author.graph().chars_of(op)).collect())
}

fn fragmented_deletions(
    author: &mut Author,
    size: usize,
    root: Char,
) -> Result<Vec<Char>, Refusal> {
    let first = insert(author, Anchor::after(root), &"x".repeat(size))?;
    let pasted = first..first + size as Char;
    let wedges = pasted.clone().map(|char| insert(author, Anchor::before(char), "y"));
    let wedges = wedges.collect::<Result<_, _>>()?;
    let deletion = Edit::Delete { ranges: vec![pasted] };
    (0..size).try_for_each(|_| author.edit(&deletion).map(drop))?;
    Ok(wedges)
}

fn insert(author: &mut Author, anchor: Anchor, text: &str) -> Result<Char, Refusal> {
    let op = author.insert(anchor, text)?;
    Ok(author.graph().chars_of(op).start)
}
