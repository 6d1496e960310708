//! What a signature on every operation would cost, and what a revocation's signatures do.
//! `journal/signatures.md` reads the results.

mod each;
#[cfg(test)]
mod guessing;
mod revocation;

use anyhow::Result;
use clap::Parser;
use testbed::{Case, Shape, Size};
use tideline_core::{Dossier, graph::Cut};

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    size: Size,
}

fn main() -> Result<()> {
    let Arguments { size } = Arguments::parse();
    let newsroom = size.history.newsroom()?;
    let empty = Dossier::new(newsroom.world.dossier().id());
    let mut case = Case::new(&newsroom, Shape::Recent, size.difference)?;
    let (shared, whole) = (case.shared.clone(), case.world.graph().whole());
    let history = case.world.blocks(&Cut::default(), &shared)?;
    let difference = case.world.blocks(&shared, &whole)?;

    let caught_up = each::compare("first copy", empty, &history)?;
    each::compare("difference", caught_up.clone(), &difference)?;
    revocation::price(&newsroom, &caught_up)
}
