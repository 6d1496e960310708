//! A vote, a contest or a confirmation may be cast as a charter, or as a vote for one. That charter
//! must do what was asked, and must hand the dossier to nobody whom its signer had not accepted.

use std::collections::BTreeSet;

use tideline_model::{
    graph::{Graph, Index},
    rule,
    scenario::{Act, History, Name, Operation},
};

use super::{authority::revokes, evidence::Evidence};
use crate::record::{Event, Request};

/// Whether a charter or an endorsement is a right answer to a request.
pub fn fulfils(evidence: &Evidence, graph: &Graph, answer: &Operation, request: &Request) -> bool {
    let Some(signed) = graph.find(&answer.id) else { return false };
    let motion = graph.motion(signed).unwrap_or(signed);
    let past = graph.past(signed).iter().map(|&x| graph.operation(x));
    let past = evidence.history(past.filter(|it| it.id != answer.id).map(|it| &it.id));
    let Some(seen) = Seen::in_past(graph, past, &answer.by) else { return false };
    let upheld = || graph.all().filter(|&x| graph.upholds(motion, x)).map(|x| graph.operation(x));
    match (request, graph.follows(motion)) {
        (Request::Vote(wanted), Some(follows)) => graph.find(wanted).is_some_and(|wanted| {
            graph.follows(wanted) == Some(follows) && terms(graph, wanted) == terms(graph, motion)
        }),
        (Request::Contest, Some(follows)) => {
            let is_contest = |it: &Operation| {
                answer.prev.as_ref() == Some(&it.id) && matches!(it.act, Act::Revoke { .. })
            };
            upheld().any(is_contest) && seen.is_in_force(follows) && seen.accepts(motion)
        }
        // A contest that is repeated word for word is the same revocation, so only its vote is new.
        (Request::Contest, None) => repeats_contest(evidence, answer, graph.operation(motion)),
        (Request::Confirm(who), None) => revokes(graph.operation(motion), who),
        // A trustee's removal is final only once the voters have acknowledged the new charter.
        (Request::Confirm(who), Some(_)) if seen.is_in_force(motion) => seen.has_dismissed(who),
        (Request::Confirm(who), Some(follows)) => {
            let is_trustee = |charter| graph.trustees(charter).0.contains(who);
            let dismisses = is_trustee(follows) && !is_trustee(motion);
            let repairs = !seen.is_in_force(follows) && seen.line.contains(&follows);
            let settles = dismisses || repairs || upheld().any(|it| revokes(it, who));
            settles && seen.accepts(motion)
        }
        _ => false,
    }
}

/// Whether a vote directly follows its signer's own revocation, which answered no request but a contest.
fn repeats_contest(evidence: &Evidence, vote: &Operation, motion: &Operation) -> bool {
    let answered_another = evidence.entries.iter().any(|entry| {
        matches!(&entry.event, Event::Signed(it, id) if *id == motion.id && *it != Request::Contest)
    });
    vote.prev.as_ref() == Some(&motion.id)
        && matches!(motion.act, Act::Revoke { .. })
        && !answered_another
}

fn terms<'a>(graph: &'a Graph, charter: Index) -> (BTreeSet<&'a Name>, usize) {
    let (trustees, quorum) = graph.trustees(charter);
    (trustees.iter().collect(), quorum)
}

/// How things stood in the past of an answer.
struct Seen<'a> {
    graph: &'a Graph<'a>,
    past: History,
    /// The charters that had been adopted, ending with the one in force.
    line: Vec<Index>,
    /// The charters for which the signer had voted.
    voted_for: Vec<Index>,
    members: BTreeSet<Name>,
}

impl<'a> Seen<'a> {
    fn in_past(graph: &'a Graph<'a>, past: History, signer: &str) -> Option<Self> {
        let earlier = Graph::well_formed(&past).ok()?;
        let decision = rule::decide(&earlier);
        let line = decision.line().charters().iter();
        let line = line.map(|&x| graph.index(&earlier.operation(x).id)).collect();
        let members = decision.outcome().members.into_keys().collect();
        let own = past.operations.iter().filter(|it| it.by == signer);
        let motions = own.filter_map(|it| graph.motion(graph.index(&it.id)));
        let voted_for = motions.filter(|&x| graph.follows(x).is_some()).collect();
        Some(Self { graph, past, line, voted_for, members })
    }

    fn is_in_force(&self, charter: Index) -> bool {
        self.line.last() == Some(&charter)
    }

    /// Whether someone had been a trustee, or a charter on the line upheld their removal.
    fn has_dismissed(&self, who: &Name) -> bool {
        let graph = self.graph;
        let mut removals = graph.all().filter(|&x| revokes(graph.operation(x), who));
        self.line.iter().any(|&it| graph.trustees(it).0.contains(who))
            || removals.any(|x| self.line.iter().any(|&it| graph.upholds(it, x)))
    }

    /// Whether a charter has the terms of one that was adopted or had the signer's vote, except that
    /// it may leave out people who are no members, or would be none under it.
    fn accepts(&self, charter: Index) -> bool {
        let (trustees, quorum) = terms(self.graph, charter);
        let members_under_it = self.members_under(charter);
        let stays = |who: &&&Name| self.members.contains(**who) && members_under_it.contains(**who);
        self.line.iter().chain(&self.voted_for).any(|&model| {
            let (accepted, accepted_quorum) = terms(self.graph, model);
            let left_out = Vec::from_iter(accepted.difference(&trustees).copied());
            let lowered = accepted_quorum.saturating_sub(left_out.len());
            trustees.is_subset(&accepted)
                && !left_out.iter().any(|who| stays(&who))
                && quorum == lowered.max(trustees.len() / 2 + 1)
        })
    }

    /// Who would be a member if all the trustees who decide on a charter voted for it.
    fn members_under(&self, charter: Index) -> BTreeSet<Name> {
        let (mut history, written) = (self.past.clone(), self.graph.operation(charter));
        if !history.operations.contains(written) {
            history.operations.push(written.clone());
        }
        let after = Vec::from_iter(history.operations.iter().map(|it| it.id.clone()));
        let voters = self.graph.follows(charter).map(|it| self.graph.trustees(it).0);
        history.operations.extend(voters.unwrap_or_default().iter().map(|voter| Operation {
            id: format!("vote of {voter}"),
            by: voter.clone(),
            prev: None,
            after: after.clone(),
            act: Act::Endorse { motion: written.id.clone() },
        }));
        let Ok(graph) = Graph::well_formed(&history) else { return self.members.clone() };
        rule::decide(&graph).outcome().members.into_keys().collect()
    }
}
