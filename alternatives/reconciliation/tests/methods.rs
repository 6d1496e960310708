//! Every method finds exactly the difference, at the cost that its authors say.

use anyhow::Result;
use clap::ValueEnum;
use reconciliation::Method;
use testbed::{Case, Handshake, Shape, Size};

fn case(shape: Shape) -> Result<Case> {
    let size = Size::small(1);
    Case::new(&size.history.newsroom()?, shape, size.difference)
}

#[test]
fn every_method_finds_exactly_the_difference_whatever_its_shape() -> Result<()> {
    for &shape in Shape::value_variants() {
        let mut case = case(shape)?;
        for handshake in Handshake::ALL {
            testbed::catch_up(&mut case, handshake)?;
        }
        Method::ALL.into_iter().try_for_each(|method| method.reconcile(&case).map(drop))?;
    }
    Ok(())
}

#[test]
fn head_by_head_takes_a_round_trip_for_each_link_of_a_chain() -> Result<()> {
    let flights = Method::HeadByHead.reconcile(&case(Shape::ForkedLongAgo)?)?.flights;
    let chain = Size::small(1).difference as u32 / 20;
    assert_eq!(flights, 2 * chain + 2);
    Ok(())
}

#[test]
fn the_rateless_table_needs_under_two_symbols_for_each_difference() -> Result<()> {
    let case = case(Shape::Recent)?;
    let bytes = Method::Rateless.reconcile(&case)?.bytes;
    assert!(bytes < case.difference() * (2 * 29 + 10), "{bytes}");
    Ok(())
}
