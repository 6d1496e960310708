//! A history under construction, with the honest and dishonest ways of adding to it.

use std::collections::BTreeSet;

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::scenario::{Act, Charter, Founding, History, Label, Name, Operation, Role};

/// The operations that an author admits to holding. It includes their pasts.
pub(crate) type View = BTreeSet<Label>;

/// A growing list of operations, and the dice that choose them.
pub(crate) struct Draft {
    pub(crate) dice: ChaCha8Rng,
    pub(crate) operations: Vec<Operation>,
}

impl Draft {
    pub(crate) fn new(seed: u64, operations: Vec<Operation>) -> Self {
        Draft { dice: ChaCha8Rng::seed_from_u64(seed), operations }
    }

    pub(crate) fn finish(self, name: String) -> History {
        History { name, operations: self.operations }
    }

    pub(crate) fn create(&mut self, admins: &[&str], trustees: &[&str], quorum: usize) {
        let names = |people: &[&str]| people.iter().map(|&name| name.to_owned()).collect();
        let founding = Founding { admins: names(admins), trustees: names(trustees), quorum };
        self.force(admins[0], &View::new(), Act::Create(founding));
    }

    /// One of some things, of which there is at least one.
    pub(crate) fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.dice.random_range(0..choices.len())].clone()
    }

    pub(crate) fn everything(&self) -> View {
        self.operations.iter().map(|operation| operation.id.clone()).collect()
    }

    /// Some operations and all that they reach.
    pub(crate) fn view_from(&self, heads: impl IntoIterator<Item = Label>) -> View {
        let mut view: View = heads.into_iter().collect();
        for operation in self.operations.iter().rev() {
            if view.contains(&operation.id) {
                view.extend(operation.links().cloned());
            }
        }
        view
    }

    /// A view from any time at all. Where it omits the author's latest work, they fork.
    pub(crate) fn backdated_view(&mut self) -> View {
        let count = self.dice.random_range(1..=2);
        let heads = self.operations.choose_multiple(&mut self.dice, count);
        let heads: Vec<Label> = heads.map(|operation| operation.id.clone()).collect();
        self.view_from(heads)
    }

    /// The view of an honest author who has missed the last few operations by others.
    pub(crate) fn lagging_view(&mut self, author: &str) -> View {
        let seen = self.operations.len().saturating_sub(self.dice.random_range(1..=4)).max(1);
        let (old, recent) = self.operations.split_at(seen);
        let own = recent.iter().filter(|operation| operation.by == author);
        self.view_from(old.iter().chain(own).map(|operation| operation.id.clone()))
    }

    /// A view that is most often current, and otherwise lagging or backdated.
    pub(crate) fn any_view(&mut self, author: &str) -> View {
        match self.dice.random_range(0..10) {
            0..5 => self.everything(),
            5..8 => self.lagging_view(author),
            _ => self.backdated_view(),
        }
    }

    /// The operations in a view, ancestors first.
    pub(crate) fn within(&self, view: &View) -> impl Iterator<Item = &Operation> {
        self.operations.iter().filter(|operation| view.contains(&operation.id))
    }

    /// The labels of those operations in a view that are wanted.
    pub(crate) fn labels(&self, view: &View, wanted: impl Fn(&Operation) -> bool) -> Vec<Label> {
        self.within(view).filter(|&x| wanted(x)).map(|x| x.id.clone()).collect()
    }

    /// Everyone whom a view names with at least a role.
    pub(crate) fn named(&self, view: &View, least: Role) -> Vec<Name> {
        let named = self.within(view).flat_map(|operation| match &operation.act {
            Act::Create(founding) => founding.admins.as_slice(),
            Act::Grant { who, role, .. } if *role >= least => std::slice::from_ref(who),
            _ => &[],
        });
        Vec::from_iter(BTreeSet::from_iter(named.cloned()))
    }

    /// A revocation that keeps all of a person's work in a view.
    pub(crate) fn removal(&self, who: &str, view: &View) -> Act {
        let continued: BTreeSet<_> = self.within(view).filter_map(|x| x.prev.as_ref()).collect();
        let keep = self.labels(view, |x| x.by == who && !continued.contains(&x.id));
        Act::Revoke { who: who.to_owned(), keep }
    }

    /// A revocation that keeps one branch of a person's work up to some point, or nothing.
    pub(crate) fn removal_since(&mut self, who: &str, view: &View) -> Act {
        let theirs = self.labels(view, |operation| operation.by == who);
        let last = theirs.get(self.dice.random_range(0..=theirs.len()));
        Act::Revoke { who: who.to_owned(), keep: last.cloned().into_iter().collect() }
    }

    /// An endorsement of some motion in a view, more often a recent one.
    pub(crate) fn endorsement(&mut self, view: &View) -> Option<Act> {
        let motions = self.labels(view, |operation| operation.act.is_motion());
        let oldest = if self.dice.random_bool(0.6) { motions.len().saturating_sub(2) } else { 0 };
        motions[oldest..]
            .choose(&mut self.dice)
            .map(|motion| Act::Endorse { motion: motion.clone() })
    }

    /// A charter that follows any in a view, with any trustees, upholding and dropping anything.
    pub(crate) fn any_charter(&mut self, view: &View) -> Charter {
        let follows = self.pick(&self.labels(view, |operation| operation.act.is_charter()));
        let admins = self.named(view, Role::Admin);
        let count = self.dice.random_range(1..=4);
        let trustees = Vec::from_iter(admins.choose_multiple(&mut self.dice, count).cloned());
        let quorum = self.dice.random_range(trustees.len() / 2 + 1..=trustees.len());
        let motions = self.labels(view, |operation| operation.act.is_grant_or_revocation());
        let (upholds, mut drops): (_, Vec<_>) =
            motions.into_iter().partition(|_| self.dice.random_bool(0.25));
        drops.retain(|_| self.dice.random_bool(0.1));
        Charter { follows, trustees, quorum, upholds, drops }
    }

    /// A grant that often waives some revocations of its subject, whether or not its author's view
    /// has them.
    pub(crate) fn any_grant(&mut self, who: &str, role: Role) -> Act {
        let revokes = |x: &Operation| matches!(&x.act, Act::Revoke { who: it, .. } if it == who);
        let mut waives = self.labels(&self.everything(), revokes);
        waives.retain(|_| self.dice.random_bool(0.5));
        Act::Grant { who: who.to_owned(), role, waives }
    }

    /// Each voter in turn endorses a motion, having seen everything.
    pub(crate) fn vote(&mut self, voters: &[impl AsRef<str>], motion: &Label) {
        for voter in voters {
            self.sign(voter.as_ref(), &self.everything(), Act::Endorse { motion: motion.clone() });
        }
    }

    /// Adds an operation on top of a view, if the view names its author, and returns its label.
    pub(crate) fn sign(&mut self, author: &str, view: &View, act: Act) -> Option<Label> {
        let is_named = self.named(view, act.least_role()).iter().any(|name| name == author);
        is_named.then(|| self.force(author, view, act))
    }

    /// Adds an operation on top of a view, well formed or not, and returns its label.
    ///
    /// The same act by the same author on the same view has the same id, so it is added once.
    pub(crate) fn force(&mut self, author: &str, view: &View, act: Act) -> Label {
        let linked: BTreeSet<_> = self.within(view).flat_map(Operation::links).collect();
        let after = self.labels(view, |operation| !linked.contains(&operation.id));
        let prev = self.labels(view, |operation| operation.by == author).pop();
        let is_twin = |x: &&Operation| x.by == author && x.after == after && x.act == act;
        if let Some(twin) = self.operations.iter().find(is_twin).filter(|_| act != Act::Edit) {
            return twin.id.clone();
        }
        let id = format!("o{:03}", self.operations.len());
        self.operations.push(Operation { id: id.clone(), by: author.to_owned(), prev, after, act });
        id
    }
}
