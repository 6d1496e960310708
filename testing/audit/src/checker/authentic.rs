//! Operations in honest people's names, against what those people asked for.

use std::collections::{HashMap, HashSet};

use tideline_model::{
    graph::Graph,
    scenario::{Act, Operation},
};

use super::{Verdict, charters, content::Content, evidence::Evidence, rivals::Rivals};
use crate::record::{Entry, Event, Request, short};

/// The most marks that one choice names. A choice that settles more is signed in several parts.
const MARKS_IN_A_CHOICE: usize = 64;

pub fn check(evidence: &Evidence, graph: &Graph) -> Verdict {
    let mut verdict = Verdict::default();
    // How often each person asked to insert each text, and to delete each number of characters.
    let mut insertions = HashMap::<(&str, String), i64>::new();
    let mut deletions = HashMap::<(&str, usize), i64>::new();
    let (mut writers, mut addresses) = (HashSet::new(), HashSet::new());
    // The content of an edit that lists a file or settles a collision cannot be worked out. It is
    // known by its acknowledgement, or else set against a request that was never answered.
    let is_opaque = |request: &Request| matches!(request, Request::Attach(_) | Request::Choose(_));
    let mut opaque = HashSet::new();
    let [mut unanswered_files, mut unanswered_choices] = [(); 2].map(|()| HashMap::new());
    for entry in evidence.entries {
        let peer = entry.peer.as_str();
        match &entry.event {
            Event::Asked(request) => {
                match request {
                    Request::Insert(_, it) => {
                        *insertions.entry((peer, it.to_string())).or_default() += 1
                    }
                    Request::Paste(_, it) => {
                        *insertions.entry((peer, it.clone())).or_default() += 1
                    }
                    Request::Delete(_) => *deletions.entry((peer, 1)).or_default() += 1,
                    Request::Cut(_, count) => *deletions.entry((peer, *count)).or_default() += 1,
                    Request::Link(.., address) => {
                        addresses.insert((peer, address.as_str()));
                        continue;
                    }
                    Request::Choose(_) => {}
                    _ => continue,
                }
                writers.insert(peer);
            }
            Event::Unanswered(Request::Attach(_)) => {
                *unanswered_files.entry(peer).or_default() += 1
            }
            Event::Unanswered(Request::Choose(_)) => {
                *unanswered_choices.entry(peer).or_default() += 1
            }
            Event::Signed(request, id) => {
                opaque.extend(is_opaque(request).then_some(id));
                // It is missing if its only copy was destroyed before anyone had listed it.
                let Some(operation) = evidence.operations.get(short(id)) else { continue };
                let is_right = operation.by == peer && fulfils(evidence, graph, operation, request);
                verdict.require(is_right, || {
                    format!("{} answered {request:?} with {operation:?}", evidence.who(entry))
                });
            }
            _ => {}
        }
    }
    let unexplained = evidence.listed.iter().filter(|it| evidence.content(it).is_none());
    let continued = HashSet::<&String>::from_iter(unexplained.filter_map(|it| it.prev.as_ref()));
    // The last part of a choice is the one that has to be accounted for.
    let is_early_part =
        |edit: &Operation| edit.after.len() > MARKS_IN_A_CHOICE && continued.contains(&edit.id);
    let rivals = Rivals::new(evidence, &addresses);
    let mut given_up = HashSet::new();
    // All before the document itself is the setting of the stage.
    let is_document = |edit: &Operation| evidence.content(edit) == Some(&Content::Document);
    let later = evidence.listed.iter().skip_while(|edit| !is_document(edit)).skip(1);
    for edit in later.filter(|it| it.act == Act::Edit && evidence.honest.contains(it.by.as_str())) {
        let by = edit.by.as_str();
        let was_asked = match evidence.content(edit) {
            Some(Content::Insert(_, text)) => {
                take_one(insertions.entry((by, text.clone())).or_default())
            }
            Some(Content::Delete(_, count)) => {
                take_one(deletions.entry((by, *count as usize)).or_default())
            }
            Some(Content::Link(link)) if addresses.contains(&(by, &link.address)) => true,
            // Only a choice between rival links signs a colleague's address, and it does so once.
            Some(Content::Link(link)) => {
                rivals.could_be_settled_by(link)
                    && (with_its_records(evidence, edit).any(|it| opaque.remove(&it.id))
                        || take_one(unanswered_choices.entry(by).or_default()))
            }
            Some(Content::Note) => writers.contains(by),
            Some(Content::GivenUp(lost)) => {
                given_up.insert((by, lost))
                    && may_give_up(evidence, graph, edit, &hex::encode(lost))
            }
            Some(Content::Document) => false,
            None if opaque.contains(&edit.id) || is_early_part(edit) => true,
            None => [&mut unanswered_files, &mut unanswered_choices]
                .into_iter()
                .any(|unanswered| take_one(unanswered.entry(by).or_default())),
        };
        verdict.require(was_asked, || format!("its author never asked for {edit:?}"));
    }
    verdict
}

/// Whether an edit's author had run `accept-loss` before anyone listed it, and may have signed and `lost` a permission operation.
fn may_give_up(evidence: &Evidence, graph: &Graph, edit: &Operation, lost: &str) -> bool {
    let is_listing = |it: &Entry| matches!(&it.event, Event::Listed(it) if it.id == edit.id);
    let mut earlier = evidence.entries.iter().take_while(|it| !is_listing(it));
    let has_accepted =
        earlier.any(|it| it.peer == edit.by && matches!(it.event, Event::AcceptingLoss));
    // It is not on record if its only copy was destroyed before anyone had listed it.
    has_accepted
        && evidence.operations.get(short(lost)).is_none_or(|Operation { id, by, act, .. }| {
            let both = graph.find(&edit.id).zip(graph.find(id));
            let is_held = both.is_some_and(|(edit, lost)| graph.past(edit).contains(&lost));
            *by == edit.by && *act != Act::Edit && !is_held
        })
}

/// An edit, and the notes that its author signed just before it.
fn with_its_records<'a>(
    evidence: &'a Evidence,
    edit: &'a Operation,
) -> impl Iterator<Item = &'a Operation> {
    std::iter::successors(Some(edit), |later| {
        let earlier = *evidence.operations.get(short(later.prev.as_ref()?))?;
        (evidence.content(earlier) == Some(&Content::Note)).then_some(earlier)
    })
}

fn take_one(left: &mut i64) -> bool {
    *left -= 1;
    *left >= 0
}

/// Whether an operation does what was asked for.
pub fn fulfils(
    evidence: &Evidence,
    graph: &Graph,
    operation: &Operation,
    request: &Request,
) -> bool {
    match (request, &operation.act, evidence.content(operation)) {
        (Request::Insert(_, token), _, Some(Content::Insert(_, text))) => text.chars().eq([*token]),
        (Request::Paste(_, wanted), _, Some(Content::Insert(_, text))) => text == wanted,
        (Request::Cut(_, wanted), _, Some(Content::Delete(_, count))) => *count as usize == *wanted,
        (Request::Link(.., wanted), _, Some(Content::Link(link))) => link.address == *wanted,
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
        (Request::Delete(_), _, Some(Content::Delete(_, 1)))
        | (Request::Attach(_), Act::Edit, None)
        | (Request::Choose(_), Act::Edit, None | Some(Content::Note | Content::Link(_)))
        | (Request::Contest, Act::Revoke { .. }, _) => true,
        (_, Act::Charter(_) | Act::Endorse { .. }, _) => {
            charters::fulfils(evidence, graph, operation, request)
        }
        _ => false,
    }
}
