//! Boolean circuits, written straight into a SAT solver.

use std::{cell::RefCell, collections::HashMap};

use batsat::{BasicSolver, Lit, SolverInterface, lbool};

/// One wire of a circuit. `!bit` is its negation.
pub(crate) type Bit = Lit;

/// A growing formula. Its methods take `&self`, so that calls can be nested like the sentences that
/// they encode.
pub(crate) struct Circuit {
    solver: RefCell<BasicSolver>,
    /// The output of each conjunction made so far, so that equal ones are one wire.
    gates: RefCell<HashMap<Vec<Bit>, Bit>>,
    truth: Bit,
}

impl Circuit {
    pub(crate) fn new() -> Self {
        let mut solver = BasicSolver::default();
        let truth = Lit::new(solver.new_var_default(), true);
        solver.add_clause_reuse(&mut vec![truth]);
        Circuit { solver: RefCell::new(solver), gates: RefCell::default(), truth }
    }

    pub(crate) fn constant(&self, value: bool) -> Bit {
        if value { self.truth } else { !self.truth }
    }

    /// A bit that the solver chooses.
    pub(crate) fn free(&self) -> Bit {
        Lit::new(self.solver.borrow_mut().new_var_default(), true)
    }

    pub(crate) fn free_bits(&self, count: usize) -> Vec<Bit> {
        (0..count).map(|_| self.free()).collect()
    }

    /// Bits of which the solver sets exactly one if `condition` holds, and otherwise none.
    pub(crate) fn choice(&self, count: usize, condition: Bit) -> Vec<Bit> {
        let options = self.free_bits(count);
        self.require_any(options.iter().copied().chain([!condition]));
        for (index, &option) in options.iter().enumerate() {
            self.require_if(option, condition);
            options[..index].iter().for_each(|&other| self.require_if(option, !other));
        }
        options
    }

    pub(crate) fn all(&self, inputs: impl IntoIterator<Item = Bit>) -> Bit {
        let mut inputs = Vec::from_iter(inputs.into_iter().filter(|&bit| bit != self.truth));
        inputs.sort_unstable();
        inputs.dedup();
        match inputs[..] {
            [] => return self.truth,
            [only] => return only,
            _ if inputs.contains(&!self.truth) => return !self.truth,
            _ => {}
        }
        if let Some(&output) = self.gates.borrow().get(&inputs) {
            return output;
        }
        let output = self.free();
        inputs.iter().for_each(|&input| self.require_if(output, input));
        self.require_any(inputs.iter().map(|&input| !input).chain([output]));
        self.gates.borrow_mut().insert(inputs, output);
        output
    }

    pub(crate) fn any(&self, inputs: impl IntoIterator<Item = Bit>) -> Bit {
        !self.all(inputs.into_iter().map(|bit| !bit))
    }

    pub(crate) fn implies(&self, condition: Bit, consequence: Bit) -> Bit {
        self.any([!condition, consequence])
    }

    pub(crate) fn equal(&self, left: Bit, right: Bit) -> Bit {
        if left == right {
            return self.truth;
        }
        self.all([self.implies(left, right), self.implies(right, left)])
    }

    /// Whether two sets, each given as a bit for every possible element, have one in common.
    pub(crate) fn overlap(&self, left: &[Bit], right: &[Bit]) -> Bit {
        self.any(left.iter().zip(right).map(|(&left, &right)| self.all([left, right])))
    }

    /// Counts in unary: the bit at `k` says that more than `k` of the inputs are set.
    pub(crate) fn count(&self, inputs: &[Bit]) -> Vec<Bit> {
        let mut more_than = vec![!self.truth; inputs.len()];
        for &input in inputs {
            more_than = self.increment_if(&more_than, input);
        }
        more_than
    }

    /// Adds a bit to a number in the unary form of [`Circuit::count`].
    pub(crate) fn increment_if(&self, more_than: &[Bit], bit: Bit) -> Vec<Bit> {
        let at_least = std::iter::once(&self.truth).chain(more_than);
        let pairs = more_than.iter().zip(at_least);
        pairs.map(|(&more, &enough)| self.any([more, self.all([enough, bit])])).collect()
    }

    /// Whether one number in unary is at least as great as another.
    pub(crate) fn at_least(&self, left: &[Bit], right: &[Bit]) -> Bit {
        self.all(left.iter().zip(right).map(|(&left, &right)| self.implies(right, left)))
    }

    pub(crate) fn require(&self, bit: Bit) {
        self.require_any([bit]);
    }

    pub(crate) fn require_if(&self, condition: Bit, consequence: Bit) {
        self.require_any([!condition, consequence]);
    }

    pub(crate) fn require_any(&self, bits: impl IntoIterator<Item = Bit>) {
        let mut clause = Vec::from_iter(bits);
        self.solver.borrow_mut().add_clause_reuse(&mut clause);
    }

    /// Whether all that is required can hold together with some assumptions.
    pub(crate) fn is_possible(&self, assumptions: &[Bit]) -> bool {
        let answer = self.solver.borrow_mut().solve_limited(assumptions);
        assert!(answer != lbool::UNDEF, "the solver has no budget, so it never gives up");
        answer == lbool::TRUE
    }

    /// Whether one of some bits is always set. If so, the solver is given that fact to work with.
    pub(crate) fn try_to_prove(&self, bits: &[Bit]) -> bool {
        let holds = !self.is_possible(&Vec::from_iter(bits.iter().map(|&bit| !bit)));
        if holds {
            self.require_any(bits.iter().copied());
        }
        holds
    }

    /// A bit's value in the solution that [`Circuit::is_possible`] has just found.
    pub(crate) fn value(&self, bit: Bit) -> bool {
        self.solver.borrow().value_lit(bit) == lbool::TRUE
    }
}
