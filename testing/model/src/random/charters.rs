//! Episodes of voting for a random history. Chance alone would hardly ever adopt a charter.

use rand::{Rng, seq::SliceRandom};

use crate::{
    draft::Draft,
    graph::Graph,
    line::Line,
    scenario::{Act, Charter, History, Label, Name, Role},
};

/// A charter that has been signed, and who votes under it.
#[derive(Clone)]
struct Electorate {
    charter: Label,
    trustees: Vec<Name>,
}

/// Most often a bare majority.
pub(super) fn quorum_of(draft: &mut Draft, trustees: usize) -> usize {
    let majority = trustees / 2 + 1;
    if draft.dice.random_bool(0.8) {
        majority
    } else {
        draft.dice.random_range(majority..=trustees)
    }
}

/// Most of the trustees in force endorse one motion.
pub(super) fn vote_on_a_motion(draft: &mut Draft) {
    if let Some(Act::Endorse { motion }) = draft.endorsement(&draft.everything()) {
        let voters = in_force(draft).trustees;
        poll(draft, voters, &motion);
    }
}

/// The trustees hand over to a newcomer, who at once carries the removal of an admin. That is not
/// firm while the former trustees are loose.
pub(super) fn hand_over(draft: &mut Draft) {
    let Electorate { charter: follows, trustees: voters } = in_force(draft);
    let (author, heir) = (draft.pick(&voters), format!("heir {}", draft.operations.len()));
    draft.force(&author, &draft.everything(), Act::grant(&heir, Role::Admin));
    let trustees = vec![heir.clone()];
    let charter = Charter { follows, trustees, quorum: 1, upholds: Vec::new(), drops: Vec::new() };
    let charter = draft.force(&author, &draft.everything(), Act::Charter(charter));
    poll(draft, voters, &charter);
    let view = draft.everything();
    let ousted = draft.pick(&draft.named(&view, Role::Admin));
    let revocation = draft.force(&heir, &view, draft.removal(&ousted, &view));
    draft.vote(&[heir], &revocation);
}

/// One admin revokes a trustee, and the others vote on a charter that leaves them out.
pub(super) fn vote_out_a_trustee(draft: &mut Draft) {
    let Electorate { charter: follows, trustees: mut voters } = in_force(draft);
    let ousted = draft.pick(&voters);
    let mut admins = draft.named(&draft.everything(), Role::Admin);
    admins.retain(|admin| *admin != ousted);
    if admins.is_empty() {
        return;
    }
    if voters.len() > 2 && draft.dice.random_bool(0.8) {
        voters.retain(|voter| *voter != ousted);
    }
    admins.shuffle(&mut draft.dice);
    admins.truncate(draft.pick(&[1, 2, 3, 3, 3]));
    let (author, view) = (admins[0].clone(), draft.everything());
    let revocation = draft.force(&author, &view, draft.removal(&ousted, &view));
    let quorum = quorum_of(draft, admins.len());
    let charter =
        Charter { follows, trustees: admins, quorum, upholds: vec![revocation], drops: Vec::new() };
    propose(draft, &author, charter, voters);
}

/// The trustees of some charter on the line vote on another successor to it.
pub(super) fn repair(draft: &mut Draft) {
    let Electorate { charter: follows, trustees: voters } = draft.pick(&line(draft));
    let charter = Charter { follows, ..draft.any_charter(&draft.everything()) };
    let author = draft.pick(&voters);
    propose(draft, &author, charter, voters);
}

/// Someone writes a charter on any view, so that heights tie, and some admins endorse it.
pub(super) fn propose_anything(draft: &mut Draft) {
    let view = draft.backdated_view();
    let author = draft.pick(&draft.named(&view, Role::Admin));
    let charter = draft.any_charter(&view);
    let charter = draft.force(&author, &view, Act::Charter(charter));
    let voters = draft.pick(&line(draft)).trustees;
    poll(draft, voters, &charter);
}

/// A past or present trustee endorses any motion at all, having seen little else.
pub(super) fn vote_late(draft: &mut Draft) {
    let motions = draft.labels(&draft.everything(), |operation| operation.act.is_motion());
    if !motions.is_empty() {
        let (motion, electorate) = (draft.pick(&motions), draft.pick(&line(draft)));
        let voter = draft.pick(&electorate.trustees);
        let view = draft.view_from([motion.clone(), electorate.charter]);
        draft.sign(&voter, &view, Act::Endorse { motion });
    }
}

/// Signs a charter and puts it to the vote. Often the voters go round again, so as not to be loose.
fn propose(draft: &mut Draft, author: &str, charter: Charter, mut voters: Vec<Name>) {
    let charter = draft.force(author, &draft.everything(), Act::Charter(charter));
    voters = poll(draft, voters, &charter);
    if draft.dice.random_bool(0.7) {
        voters.pop();
        draft.vote(&voters, &charter);
    }
}

/// Most of some voters endorse a motion, one after another or all at once. Returns those who did.
fn poll(draft: &mut Draft, mut voters: Vec<Name>, motion: &Label) -> Vec<Name> {
    voters.shuffle(&mut draft.dice);
    voters.retain(|_| draft.dice.random_bool(0.85));
    if draft.dice.random_bool(0.7) {
        draft.vote(&voters, motion);
    } else {
        let view = draft.everything();
        for voter in &voters {
            draft.sign(voter, &view, Act::Endorse { motion: motion.clone() });
        }
    }
    voters
}

fn in_force(draft: &Draft) -> Electorate {
    line(draft).pop().expect("the line begins with the create")
}

fn line(draft: &Draft) -> Vec<Electorate> {
    let history = History { name: String::new(), operations: draft.operations.clone() };
    let graph = Graph::new(&history).expect("a draft begins with its create");
    let electorate = |&charter| Electorate {
        charter: graph.operation(charter).id.clone(),
        trustees: graph.trustees(charter).0.to_vec(),
    };
    Line::of(&graph).charters().iter().map(electorate).collect()
}
