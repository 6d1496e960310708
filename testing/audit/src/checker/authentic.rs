//! Operations in honest people's names, against what those people asked for.

use std::collections::{HashMap, HashSet};

use tideline_model::scenario::{Act, Charter, Operation};

use super::{Verdict, content::Content, evidence::Evidence};
use crate::record::{Event, Request, short};

pub fn check(evidence: &Evidence) -> Verdict {
    let mut verdict = Verdict::default();
    let (mut tokens, mut deletions) = (HashSet::new(), HashMap::<&str, i64>::new());
    // The edit that lists a file holds a key which no client sees, so its content cannot be worked out.
    // It is known by its acknowledgement, or else set against a request that was never answered.
    let (mut attachments, mut unanswered) = (HashSet::new(), HashMap::<&str, i64>::new());
    for entry in evidence.entries {
        let peer = entry.peer.as_str();
        match &entry.event {
            Event::Asked(Request::Insert(_, token)) => tokens.extend([(peer, token.to_string())]),
            Event::Asked(Request::Delete(_)) => *deletions.entry(peer).or_default() += 1,
            Event::Unanswered(Request::Attach(_)) => *unanswered.entry(peer).or_default() += 1,
            Event::Signed(request, id) => {
                attachments.extend(matches!(request, Request::Attach(_)).then_some(id));
                // It is missing if its only copy was destroyed before anyone had listed it.
                let Some(operation) = evidence.operations.get(short(id)) else { continue };
                let is_right = operation.by == peer && fulfils(evidence, operation, request);
                verdict.require(is_right, || {
                    format!("{} answered {request:?} with {operation:?}", evidence.who(entry))
                });
            }
            _ => {}
        }
    }
    let typists = tokens.iter().map(|&(peer, _)| peer).chain(deletions.keys().copied());
    let typists: HashSet<_> = typists.collect();
    // All before the document itself is the setting of the stage.
    let is_document = |edit: &Operation| evidence.content(edit) == Some(&Content::Document);
    let later = evidence.listed.iter().skip_while(|edit| !is_document(edit)).skip(1);
    for edit in later.filter(|it| it.act == Act::Edit && evidence.honest.contains(it.by.as_str())) {
        let was_asked = match evidence.content(edit) {
            Some(Content::Insert(_, text)) => tokens.remove(&(edit.by.as_str(), text.clone())),
            Some(Content::Delete(_)) => take_one(deletions.entry(&edit.by).or_default()),
            Some(Content::Note) => typists.contains(edit.by.as_str()),
            Some(Content::Document) => false,
            None => {
                attachments.contains(&edit.id) || take_one(unanswered.entry(&edit.by).or_default())
            }
        };
        verdict.require(was_asked, || format!("its author never asked for {edit:?}"));
    }
    verdict
}

fn take_one(left: &mut i64) -> bool {
    *left -= 1;
    *left >= 0
}

fn terms(charter: &Charter) -> (&String, HashSet<&String>, usize) {
    (&charter.follows, HashSet::from_iter(&charter.trustees), charter.quorum)
}

fn fulfils(evidence: &Evidence, operation: &Operation, request: &Request) -> bool {
    let find = |id: &str| evidence.operations.get(short(id));
    match (request, &operation.act, evidence.content(operation)) {
        (Request::Insert(_, token), _, Some(Content::Insert(_, text))) => text.chars().eq([*token]),
        (Request::Grant(person, wanted), Act::Grant { who, role, .. }, _) => {
            (person, wanted) == (who, role)
        }
        (Request::Revoke(person) | Request::Confirm(person), Act::Revoke { who, .. }, _) => {
            person == who
        }
        (Request::Propose(wanted), Act::Charter(charter), _) => {
            HashSet::<&String>::from_iter(wanted) == HashSet::from_iter(&charter.trustees)
        }
        (Request::Vote(charter), Act::Endorse { motion }, _) => charter == motion,
        // A vote or a contest may have to be cast as a charter, which then says what was asked for.
        (Request::Vote(voted_for), Act::Charter(charter), _) => find(voted_for)
            .is_some_and(|it| matches!(&it.act, Act::Charter(it) if terms(it) == terms(charter))),
        (Request::Contest, Act::Charter(charter), _) => {
            let is_upheld = |id: &&String| charter.upholds.contains(id);
            let contest = operation.prev.as_ref().filter(is_upheld).and_then(|id| find(id));
            contest.is_some_and(|it| it.by == operation.by && matches!(it.act, Act::Revoke { .. }))
        }
        (Request::Delete(_), _, Some(Content::Delete(_)))
        | (Request::Attach(_), Act::Edit, None)
        | (Request::Confirm(_), Act::Endorse { .. } | Act::Charter(_), _)
        | (Request::Contest, Act::Revoke { .. }, _) => true,
        _ => false,
    }
}
