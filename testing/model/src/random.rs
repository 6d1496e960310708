//! Unruly histories from a seed: anyone may sign anything, on any view.
//!
//! They hold forks, backdating, re-grants, rings of revocations, votes, endorsements by people who
//! have no vote, and revocations that keep less than their authors had seen.

use rand::{Rng, seq::SliceRandom};

use crate::{
    draft::{Draft, View},
    scenario::{Act, History, Name, Role},
};

const PEOPLE: [&str; 7] = ["ann", "bob", "cy", "dee", "eve", "flo", "gus"];

/// A well-formed history of `length` operations, or a few more. A seed always gives the same one.
pub fn history(seed: u64, length: usize) -> History {
    let mut draft = Draft::new(seed, Vec::new());
    let founders = draft.dice.random_range(1..=4);
    let people = &PEOPLE[..draft.dice.random_range(founders + 1..=PEOPLE.len())];
    let mut trustees = people[..founders].to_vec();
    trustees.shuffle(&mut draft.dice);
    trustees.truncate(draft.dice.random_range(1..=founders));
    let quorum = draft.dice.random_range(trustees.len() / 2 + 1..=trustees.len());
    draft.create(&people[..founders], &trustees, quorum);
    while draft.operations.len() < length {
        match draft.dice.random_range(0..40) {
            0 => ring(&mut draft),
            1 | 2 => vote(&mut draft, &trustees),
            3 => rivals(&mut draft, people[0]),
            _ => anything(&mut draft, people),
        }
    }
    draft.finish(format!("random-{seed}"))
}

fn anything(draft: &mut Draft, people: &[&str]) {
    // Most authors have some claim to a seat, or nearly everything would be excluded.
    let least = draft.pick(&[Role::Reader, Role::Admin]);
    let named = ever_named(draft, least);
    let author = if draft.dice.random_bool(0.9) {
        draft.pick(&named)
    } else {
        draft.pick(people).to_owned()
    };
    let view = match draft.dice.random_range(0..10) {
        0..5 => draft.everything(),
        5..8 => draft.lagging_view(&author),
        _ => draft.backdated_view(),
    };
    let act = act(draft, &view, people, people);
    draft.sign(&author, &view, act);
}

/// Any act that is well formed on a view, granting to a friend or revoking a foe.
pub(crate) fn act(draft: &mut Draft, view: &View, friends: &[&str], foes: &[&str]) -> Act {
    let foe = draft.pick(foes);
    match draft.dice.random_range(0..20) {
        0..6 => Act::Grant {
            who: draft.pick(friends).to_owned(),
            role: draft.pick(&[Role::Reader, Role::Editor, Role::Editor, Role::Admin, Role::Admin]),
        },
        6..9 => draft.removal(foe, view),
        9..11 => draft.removal_since(foe, view),
        11..14 => draft.endorsement(view).unwrap_or(Act::Edit),
        _ => Act::Edit,
    }
}

/// Some admins each remove the next, all on one view. A ring of two is a duel.
fn ring(draft: &mut Draft) {
    let mut admins = ever_named(draft, Role::Admin);
    admins.shuffle(&mut draft.dice);
    admins.truncate(draft.dice.random_range(2..=4));
    let view = draft.everything();
    for (author, next) in admins.iter().zip(admins.iter().cycle().skip(1)) {
        draft.sign(author, &view, draft.removal(next, &view));
    }
}

/// Two newcomers are made admins on different views, and then duel. Only depth and id decide that.
fn rivals(draft: &mut Draft, sponsor: &str) {
    let rivals = ["left", "right"].map(|side| format!("{side} {}", draft.operations.len()));
    let views = [draft.lagging_view(sponsor), draft.backdated_view()];
    for (who, view) in rivals.iter().zip(&views) {
        draft.sign(sponsor, view, Act::Grant { who: who.clone(), role: Role::Admin });
    }
    let view = draft.everything();
    for (author, other) in rivals.iter().zip(rivals.iter().rev()) {
        draft.sign(author, &view, draft.removal(other, &view));
    }
}

/// Most of the trustees endorse one motion.
fn vote(draft: &mut Draft, trustees: &[&str]) {
    let view = draft.everything();
    let Some(endorsement) = draft.endorsement(&view) else { return };
    for trustee in trustees {
        if draft.dice.random_bool(0.8) {
            draft.sign(trustee, &view, endorsement.clone());
        }
    }
}

/// Everyone whom any operation, sound or not, gives at least a role.
fn ever_named(draft: &Draft, least: Role) -> Vec<Name> {
    let named = draft.operations.iter().flat_map(|operation| match &operation.act {
        Act::Create(charter) => charter.admins.as_slice(),
        Act::Grant { who, role } if *role >= least => std::slice::from_ref(who),
        _ => &[],
    });
    let mut named: Vec<Name> = named.cloned().collect();
    named.sort();
    named.dedup();
    named
}
