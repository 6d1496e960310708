//! Making programs up, and varying them.

use rand::{Rng, seq::IndexedRandom};

use crate::program::{Amount, Attacker, Pick, Program, Step, Subject};

/// Longer programs share their bytes among more shapes, and so do less with each.
const STEPS: usize = 6;

impl Program {
    /// Two loops, since a quadratic cost is usually the product of two shapes.
    pub(crate) fn random(dice: &mut impl Rng) -> Self {
        Self { attacker: attacker(dice), steps: vec![repetition(dice), repetition(dice)] }
    }

    /// A variant, which may take a step from `other`.
    pub(crate) fn mutate(&self, other: &Self, dice: &mut impl Rng) -> Self {
        let mut program = self.clone();
        for _ in 0..dice.random_range(1..=2) {
            match dice.random_range(0..8) {
                0 => program.attacker = attacker(dice),
                1 => program.steps.extend(other.steps.choose(dice).cloned()),
                2 => program.steps.push(repetition(dice)),
                _ => mutate_steps(&mut program.steps, dice),
            }
        }
        while program.steps.len() > STEPS {
            program.steps.remove(dice.random_range(0..program.steps.len()));
        }
        program
    }

    /// Every program that has one step fewer.
    pub(crate) fn simpler(&self) -> impl Iterator<Item = Self> {
        without_one(&self.steps).into_iter().map(|steps| Self { attacker: self.attacker, steps })
    }
}

fn without_one(steps: &[Step]) -> Vec<Vec<Step>> {
    let mut variants = Vec::new();
    for (index, step) in steps.iter().enumerate() {
        let with = |middle: &[Step]| [&steps[..index], middle, &steps[index + 1..]].concat();
        variants.push(with(&[]));
        if let Step::Repeat(times, body) = step {
            let bodies = without_one(body).into_iter().filter(|body| !body.is_empty());
            variants.extend(bodies.map(|body| with(&[Step::Repeat(*times, body)])));
        }
    }
    variants
}

fn mutate_steps(steps: &mut Vec<Step>, dice: &mut impl Rng) {
    let index = dice.random_range(0..=steps.len());
    match (steps.get_mut(index), dice.random_range(0..8)) {
        (None, _) | (_, 0) => steps.insert(index, step(dice)),
        (Some(_), 1) if index > 0 => _ = steps.remove(index),
        (Some(_), 2) => steps[index..].rotate_left(1),
        (Some(one), 3) => *one = Step::Repeat(amount(dice), vec![one.clone()]),
        (Some(Step::Repeat(times, _)), 4) => *times = amount(dice),
        (Some(Step::Repeat(_, body)), _) => mutate_steps(body, dice),
        (Some(one), _) => *one = step(dice),
    }
}

fn repetition(dice: &mut impl Rng) -> Step {
    let times = if dice.random_ratio(3, 4) { Amount::Many } else { Amount::Some };
    Step::Repeat(times, (0..dice.random_range(1..=3)).map(|_| step(dice)).collect())
}

fn step(dice: &mut impl Rng) -> Step {
    let [one, other] = [pick(dice), pick(dice)];
    let perhaps = dice.random_ratio(2, 3).then_some(other);
    let amount = if dice.random() { Amount::One } else { amount(dice) };
    let subject = any(
        [
            Subject::Title,
            Subject::PersonName(one),
            Subject::DocumentName(one),
            Subject::DocumentDeleted(one, dice.random()),
            Subject::Resolved(one),
            Subject::Exhibit,
        ],
        dice,
    );
    let steps = [
        Step::Type(one, amount),
        Step::Paste(one, amount),
        Step::Erase(one),
        Step::Delete(one, amount),
        Step::Settle(one, amount),
        Step::Document(perhaps),
        Step::Comment(one, other),
        Step::Format(one, other, one),
        Step::Reply(one),
        Step::Set(subject, perhaps),
        Step::Fork(one),
        Step::ForkPermissions(one),
        Step::Link(one, amount),
        Step::Grant(perhaps, dice.random()),
        Step::Revoke(one, perhaps),
        Step::Charter(one, perhaps),
        Step::Endorse(one),
        Step::Become(one),
        Step::Send,
    ];
    any(steps, dice)
}

fn attacker(dice: &mut impl Rng) -> Attacker {
    use Attacker::*;
    any([Reader, Editor, RemovedEditor, RevokedSince, Admin, RemovedAdmin], dice)
}

fn pick(dice: &mut impl Rng) -> Pick {
    any([Pick::First, Pick::Last, Pick::Random, Pick::Next], dice)
}

fn amount(dice: &mut impl Rng) -> Amount {
    use Amount::*;
    any([Few, Hundred, Root, Some, Many, Plenty], dice)
}

fn any<T: Clone, const N: usize>(choices: [T; N], dice: &mut impl Rng) -> T {
    choices[dice.random_range(0..N)].clone()
}
