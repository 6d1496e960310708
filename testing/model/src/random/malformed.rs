//! Operations at the edge of being well formed, on either side of it.

use rand::Rng;

use crate::{
    draft::{Draft, View},
    scenario::{Act, Charter, Role},
};

/// Adds an operation with one part chosen without regard to the rule. Its view may include earlier
/// operations of this kind, which makes malformed ancestors.
pub(super) fn add_doubtful(draft: &mut Draft, people: &[&str]) {
    let view = draft.backdated_view();
    let admin = draft.pick(&draft.named(&view, Role::Admin));
    let anyone = draft.pick(people);
    let anything = draft.pick(&Vec::from_iter(view.iter().cloned()));
    let (author, act) = match draft.dice.random_range(0..12) {
        0..3 => (anyone, Act::Edit),
        3..6 => (anyone, super::act(draft, &view, people, people)),
        6 => (admin.as_str(), Act::Revoke { who: anyone.to_owned(), keep: vec![anything] }),
        7 => (admin.as_str(), Act::Endorse { motion: anything }),
        _ => (admin.as_str(), Act::Charter(doubtful_charter(draft, &view, anyone, anything))),
    };
    let label = draft.force(author, &view, act);
    if draft.dice.random_bool(0.4) {
        let view = draft.view_from([label]);
        let act = super::act(draft, &view, people, people);
        draft.force(&admin, &view, act);
    }
}

fn doubtful_charter(draft: &mut Draft, view: &View, anyone: &str, anything: String) -> Charter {
    let mut charter = draft.any_charter(view);
    match draft.dice.random_range(0..7) {
        0 => charter.follows = anything,
        1 if !charter.upholds.contains(&anything) => charter.upholds.push(anything),
        2 => charter.quorum = draft.dice.random_range(0..=charter.trustees.len() + 1),
        3 => charter.trustees.clear(),
        4 if !charter.drops.contains(&anything) => charter.drops.push(anything),
        _ => charter.trustees[0] = anyone.to_owned(),
    }
    charter
}
