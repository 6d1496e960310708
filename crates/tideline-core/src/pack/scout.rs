//! Skimming the records ahead of the reader, to see which old operations they will link.
//!
//! It only guesses. It stops at anything but typing and erasing, and it misreads a link into a paste,
//! which it cannot tell without the very look-up that it is there to prepare. A wrong guess fetches
//! the wrong memory, and has no other effect.

use arrayvec::ArrayVec;

use super::{read::Head, tag};
use crate::{
    Malformed, Salt,
    codec::Reader,
    error::require,
    graph::{BranchId, FETCH_LINKS, Graph},
    limits,
};

/// Has `graph` fetch what the next few records link, and returns how many bytes are left after them.
pub(super) fn scout(graph: &Graph, heads: &[Option<Head>], records: &[u8]) -> usize {
    let mut scout = Scout { heads, gains: ArrayVec::new(), places: ArrayVec::new() };
    let from = &mut Reader::new(records);
    while !scout.gains.is_full() && scout.record(from).is_ok() {}
    graph.fetch_places(&scout.places);
    from.rest().len()
}

struct Scout<'a> {
    heads: &'a [Option<Head>],
    /// The lane of each record so far, and its number of operations.
    gains: ArrayVec<(u32, u32), FETCH_LINKS>,
    places: ArrayVec<(BranchId, u32), FETCH_LINKS>,
}

impl Scout<'_> {
    fn record(&mut self, from: &mut Reader) -> Result<(), Malformed> {
        let tag = from.byte()?;
        let kind = tag & !tag::HAS_AFTER;
        require(kind == tag::TYPING || kind == tag::ERASING, "not a keystroke")?;
        let lane = from.number()?;
        if tag & tag::HAS_AFTER != 0 {
            from.list(limits::LINKS, "a set of links", |from| link(from).map(drop))?;
            let _salt: Salt = from.array()?;
        }
        self.places.extend(self.place_of(link(from)?));
        if kind == tag::TYPING {
            let _side = from.flag()?;
        }
        let count = from.number()?;
        if kind == tag::ERASING && count > 1 {
            let _backward = from.flag()?;
        }
        self.gains.push((lane, count));
        Ok(())
    }

    /// Where a link leads, if that is already in the graph.
    fn place_of(&self, (lane, back): (u32, u32)) -> Option<(BranchId, u32)> {
        let head = (*self.heads.get(lane as usize)?)?;
        let mut gains = self.gains.iter().filter(|&&(along, _)| along == lane);
        let back = gains.try_fold(back, |back, &(_, count)| back.checked_sub(count))?;
        Some((head.branch, head.seq.checked_sub(back)?))
    }
}

/// A lane, and how far back along it.
fn link(from: &mut Reader) -> Result<(u32, u32), Malformed> {
    Ok((from.number()?, from.number()?))
}
