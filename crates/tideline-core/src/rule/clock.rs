//! Ancestry among permission operations, in constant time for any honest history.
//!
//! The operations are dealt into chains, each a path in the graph, and every operation records how
//! much of each chain it reaches. There are about as many chains as admins acting at once.

/// An operation's place in the chains, and its reach.
#[derive(Clone, Debug)]
pub(super) struct Clock {
    chain: u32,
    position: u32,
    /// `(chain, length reached)` for each chain reached, in order, the operation itself included.
    reach: Vec<(u32, u32)>,
}

impl Clock {
    /// Whether `other` is this operation or in its past.
    pub fn includes(&self, other: &Self) -> bool {
        self.reach
            .binary_search_by_key(&other.chain, |&(chain, _)| chain)
            .is_ok_and(|found| self.reach[found].1 > other.position)
    }
}

/// The length of every chain.
#[derive(Clone, Debug, Default)]
pub(super) struct Chains(Vec<u32>);

impl Chains {
    /// Deals a new operation with these parents into the first chain that it wholly reaches.
    pub fn push<'a>(&mut self, parents: impl Iterator<Item = &'a Clock>) -> Clock {
        let mut reach = Vec::new();
        for parent in parents {
            reach.extend_from_slice(&parent.reach);
            if reach.len() > 4 * self.0.len() {
                keep_furthest(&mut reach);
            }
        }
        keep_furthest(&mut reach);
        let whole = reach.iter().position(|&(chain, length)| self.0[chain as usize] == length);
        let slot = whole.unwrap_or_else(|| {
            reach.push((self.0.len() as u32, 0));
            self.0.push(0);
            reach.len() - 1
        });
        let (chain, position) = reach[slot];
        reach[slot].1 += 1;
        reach.shrink_to_fit();
        self.0[chain as usize] += 1;
        Clock { chain, position, reach }
    }

    /// Undoes the last [`Chains::push`].
    pub fn pop(&mut self, clock: &Clock) {
        self.0[clock.chain as usize] = clock.position;
        if clock.position == 0 {
            self.0.pop();
        }
    }
}

fn keep_furthest(reach: &mut Vec<(u32, u32)>) {
    reach.sort_by_key(|&(chain, length)| (chain, std::cmp::Reverse(length)));
    reach.dedup_by_key(|&mut (chain, _)| chain);
}
