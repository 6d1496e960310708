//! Whether an operation is well formed, which depends on it and its ancestors alone.

use std::collections::BTreeSet;

use super::{Graph, Index};
use crate::scenario::{Act, Charter, Founding, History, Label, Name, Operation, Role};

/// Why a history cannot be read at all.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    /// There is no `create` at the start.
    #[error("a history must start with a create")]
    NoCreate,
    /// One operation is at fault.
    #[error(transparent)]
    Operation(#[from] Refusal),
}

/// An operation that does not enter the graph.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("operation {label:?} {fault}")]
pub struct Refusal {
    /// Which operation it is.
    pub label: Label,
    /// What is wrong with it.
    pub fault: &'static str,
}

type Check = Result<(), &'static str>;

/// The content of a history's `create`, provided that it is well formed and that the labels of the
/// history make sense.
pub(super) fn founding(history: &History) -> Result<Founding, Malformed> {
    let Some(Operation { id, by, act: Act::Create(founding), .. }) = history.operations.first()
    else {
        return Err(Malformed::NoCreate);
    };
    let mut listed = BTreeSet::new();
    for operation in &history.operations {
        let links_back = operation.links().all(|link| listed.contains(link));
        require(links_back, "links to an operation that is not listed before it")
            .and(require(listed.insert(&operation.id), "repeats an earlier label"))
            .map_err(|fault| Refusal { label: operation.id.clone(), fault })?;
    }
    let founding = founding.clone().with_defaults(by);
    check_founding(&founding, by).map_err(|fault| Refusal { label: id.clone(), fault })?;
    Ok(founding)
}

/// The past of an operation that may enter the graph, or else what is wrong with it.
pub(super) fn past_if_well_formed(
    graph: &Graph,
    operation: &Operation,
) -> Result<BTreeSet<Index>, &'static str> {
    let mut past = BTreeSet::new();
    for label in operation.links() {
        let link = graph.find(label).ok_or("has a malformed ancestor")?;
        if past.insert(link) {
            past.extend(graph.past(link));
        }
    }
    let linked = |label: &Label| graph.operation(graph.index(label));
    let own_prev = operation.prev.iter().all(|prev| linked(prev).by == operation.by);
    require(own_prev, "has a prev by another author")?;
    match &operation.act {
        Act::Create(_) => Err("is a second create"),
        Act::Revoke { who, keep } => require(
            keep.iter().all(|kept| linked(kept).by == *who),
            "keeps an operation that is not by the person it removes",
        ),
        Act::Charter(charter) => check_charter(graph, charter, &past),
        Act::Endorse { motion } => require(
            linked(motion).act.is_motion(),
            "endorses something that is not a grant, a revocation or a charter",
        ),
        Act::Grant { .. } | Act::Edit => Ok(()),
    }?;
    require(
        graph.is_named(&past, &operation.by, operation.act.least_role()),
        "is by someone whom its past does not name with the role that it needs",
    )?;
    Ok(past)
}

fn check_founding(founding: &Founding, author: &str) -> Check {
    let Founding { admins, trustees, quorum } = founding;
    require(admins[0] == author, "does not list its author as the first admin")?;
    require(are_distinct(admins), "lists an admin twice")?;
    check_trustees(trustees, *quorum, |trustee| admins.contains(trustee))
}

fn check_charter(graph: &Graph, charter: &Charter, past: &BTreeSet<Index>) -> Check {
    let Charter { follows, trustees, quorum, upholds, drops } = charter;
    let act = |label: &Label| &graph.operation(graph.index(label)).act;
    require(act(follows).is_charter(), "follows something that is not a charter")?;
    require(
        upholds.iter().all(|upheld| act(upheld).is_grant_or_revocation()),
        "upholds something that is neither a grant nor a revocation",
    )?;
    require(
        drops.iter().all(|dropped| act(dropped).is_grant_or_revocation()),
        "drops something that is neither a grant nor a revocation",
    )?;
    check_trustees(trustees, *quorum, |trustee| graph.is_named(past, trustee, Role::Admin))
}

fn check_trustees(trustees: &[Name], quorum: usize, is_admin: impl Fn(&Name) -> bool) -> Check {
    require(!trustees.is_empty(), "has no trustee")?;
    require(are_distinct(trustees), "lists a trustee twice")?;
    require(trustees.iter().all(is_admin), "has a trustee who is not named as an admin")?;
    require(
        (trustees.len() / 2 + 1..=trustees.len()).contains(&quorum),
        "has a quorum that is not between a majority of the trustees and all of them",
    )
}

fn are_distinct(names: &[Name]) -> bool {
    BTreeSet::from_iter(names).len() == names.len()
}

fn require(holds: bool, fault: &'static str) -> Check {
    if holds { Ok(()) } else { Err(fault) }
}
