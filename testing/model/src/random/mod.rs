//! Unruly histories from a seed: anyone may sign anything, on any view.
//!
//! They hold forks, backdating, re-grants, waivers, rings of revocations, votes, endorsements by people who
//! have no vote, revocations that keep less than their authors had seen, and charters that are
//! adopted, left a vote short, rivalled, repaired and not yet secure.

mod charters;
mod malformed;

use rand::{Rng, seq::SliceRandom};

use crate::{
    draft::{Draft, View},
    scenario::{Act, History, Role},
};

const PEOPLE: [&str; 7] = ["ann", "bob", "cy", "dee", "eve", "flo", "gus"];

/// A well-formed history of `length` operations, or a few more. A seed always gives the same one.
pub fn history(seed: u64, length: usize) -> History {
    well_formed(seed, length).finish(format!("random-{seed}"))
}

/// The same [`history`], with a few operations among it that are malformed, that only just avoid
/// it, or that build on those.
pub fn history_with_malformed(seed: u64, length: usize) -> History {
    let mut draft = well_formed(seed, length);
    for _ in 0..draft.dice.random_range(1..=5) {
        malformed::add_doubtful(&mut draft, &PEOPLE);
    }
    draft.finish(format!("random-{seed}, with malformed operations"))
}

fn well_formed(seed: u64, length: usize) -> Draft {
    let mut draft = Draft::new(seed, Vec::new());
    let founders = draft.dice.random_range(1..=5);
    let people = &PEOPLE[..draft.dice.random_range(founders + 1..=PEOPLE.len())];
    let mut trustees = people[..founders].to_vec();
    trustees.shuffle(&mut draft.dice);
    trustees.truncate(draft.pick(&[1, 2, 3, 3, 3, 4, 5]));
    let quorum = charters::quorum_of(&mut draft, trustees.len());
    draft.create(&people[..founders], &trustees, quorum);
    // Charters take many operations each, so some histories go without, and have room for duels.
    let kinds = draft.pick(&[40, 44, 52, 52]);
    while draft.operations.len() < length {
        match draft.dice.random_range(0..kinds) {
            0 => ring(&mut draft),
            1 | 2 => charters::vote_on_a_motion(&mut draft),
            3 => rivals(&mut draft, people[0]),
            4 => waive(&mut draft),
            5..40 => anything(&mut draft, people),
            40..43 | 44 => charters::vote_out_a_trustee(&mut draft),
            43 | 45 => charters::repair(&mut draft),
            46 | 47 => charters::propose_anything(&mut draft),
            48 | 49 => charters::vote_late(&mut draft),
            _ => charters::hand_over(&mut draft),
        }
    }
    draft
}

fn anything(draft: &mut Draft, people: &[&str]) {
    let least = draft.pick(&[Role::Editor, Role::Admin, Role::Admin]);
    let author = draft.pick(&draft.named(&draft.everything(), least));
    let view = draft.any_view(&author);
    let act = act(draft, &view, people, people);
    if draft.sign(&author, &view, act).is_none() {
        draft.sign(&author, &view, Act::Edit);
    }
}

/// Any act that is well formed on a view, granting to a friend or revoking a foe.
pub(crate) fn act(draft: &mut Draft, view: &View, friends: &[&str], foes: &[&str]) -> Act {
    let foe = draft.pick(foes);
    match draft.dice.random_range(0..20) {
        0..6 => {
            let roles = [Role::Reader, Role::Editor, Role::Editor, Role::Admin, Role::Admin];
            let (friend, role) = (draft.pick(friends), draft.pick(&roles));
            draft.any_grant(friend, role)
        }
        6..9 => draft.removal(foe, view),
        9..11 => draft.removal_since(foe, view),
        11..14 => draft.endorsement(view).unwrap_or(Act::Edit),
        14 => Act::Charter(draft.any_charter(view)),
        _ => Act::Edit,
    }
}

/// An admin who lacks the latest revocation lets its subject back in by waiving it, and they work:
/// perhaps also once they have seen it.
fn waive(draft: &mut Draft) {
    let revocation =
        draft.operations.iter().enumerate().rev().find_map(|(place, x)| match &x.act {
            Act::Revoke { who, .. } => Some((place, who.clone(), x.id.clone())),
            _ => None,
        });
    let Some((place, who, revocation)) = revocation else { return };
    let view = draft.view_from(draft.operations[..place].iter().map(|x| x.id.clone()));
    let author = draft.pick(&draft.named(&view, Role::Admin));
    let role = draft.pick(&[Role::Editor, Role::Admin]);
    let grant = Act::Grant { who: who.clone(), role, waives: vec![revocation.clone()] };
    let grant = draft.force(&author, &view, grant);
    draft.sign(&who, &draft.view_from([grant.clone()]), Act::Edit);
    if draft.dice.random_bool(0.5) {
        draft.sign(&who, &draft.view_from([grant, revocation]), Act::Edit);
    }
}

/// Some admins each remove the next, all on one view. A ring of two is a duel.
fn ring(draft: &mut Draft) {
    let mut admins = draft.named(&draft.everything(), Role::Admin);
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
        draft.sign(sponsor, view, Act::grant(who, Role::Admin));
    }
    let view = draft.everything();
    for (author, other) in rivals.iter().zip(rivals.iter().rev()) {
        draft.sign(author, &view, draft.removal(other, &view));
    }
}
