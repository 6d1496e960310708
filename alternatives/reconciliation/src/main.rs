//! Prints a line for each shape of difference and each way to find it.

use anyhow::Result;
use clap::{Parser, ValueEnum};
use reconciliation::Method;
use testbed::{Case, Handshake, Shape, Size};
use tideline_lab::{bench::milliseconds, report};

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    size: Size,
    /// Only these shapes [default: all]
    #[arg(long)]
    shape: Vec<Shape>,
}

fn main() -> Result<()> {
    let Arguments { size, shape: shapes } = Arguments::parse();
    let newsroom = size.history.newsroom()?;
    for &shape in if shapes.is_empty() { Shape::value_variants() } else { &shapes } {
        let mut case = Case::new(&newsroom, shape, size.difference)?;
        for handshake in Handshake::ALL {
            author_tips(&mut case, shape, handshake)?;
        }
        for method in Method::ALL {
            let tally = method.reconcile(&case)?;
            report! {
                "shape": shape,
                "difference": case.difference(),
                "method": format!("{method:?}"),
                "flights": tally.flights,
                "bytes": tally.bytes,
                "preparation_ms": milliseconds(tally.preparation),
                "work_ms": milliseconds(tally.work),
            }?;
        }
    }
    Ok(())
}

/// The real protocol, so its figures include greetings, receipts and digests as well.
fn author_tips(case: &mut Case, shape: Shape, handshake: Handshake) -> Result<()> {
    let talk = testbed::catch_up(case, handshake)?;
    report! {
        "shape": shape,
        "difference": case.difference(),
        "method": format!("AuthorTips{handshake:?}"),
        "flights": talk.flights,
        "bytes": talk.other_bytes,
        "held_up_ms": talk.held_up_ms,
        "wasted_operations": talk.wasted_operations,
        "pack_bytes": talk.pack_bytes,
        "pack_work_ms": milliseconds(talk.pack_work),
        "work_ms": milliseconds(talk.other_work),
    }
}
