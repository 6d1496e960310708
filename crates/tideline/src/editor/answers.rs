//! Accepting and rejecting suggestions.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tideline_core::{Answering, Dossier, OpId};
use utoipa::ToSchema;

use crate::{Kind, Problem, Service, Signed, service::Desk};

/// An id may be cut to so many digits.
const SHORTEST_ID: usize = 4;

/// One answer to any number of suggestions.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Answer {
    /// The `op` of each, or a unique start of it.
    pub suggestions: Vec<String>,
    /// Whether they are accepted. Otherwise they are rejected.
    pub accept: bool,
}

/// What an answer did.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Answered {
    /// The last answer that was signed.
    #[serde(flatten)]
    pub signed: Signed,
    /// How many suggestions it settled.
    pub answered: usize,
    /// How many it did not, because they are outdated, or have been reworded or answered meanwhile.
    pub passed_over: usize,
}

/// Accepts or rejects those of some suggestions that still wait as they were worded. It fails if none does.
pub async fn answer(
    service: &Service,
    dossier: &str,
    request: Answer,
) -> Result<Answered, Problem> {
    let Answer { suggestions, accept } = request;
    let asked = BTreeSet::from_iter(&suggestions).len();
    let mut left = service.view(dossier, move |it| resolve(it, &suggestions)).await?.value;
    let (wanted, mut last) = (left.len(), None);
    while !left.is_empty() {
        let ids = left.clone();
        let sign = |desk: &mut Desk, plans: Vec<Answering>| {
            let op = desk.sign(|author| author.answer(&plans))?;
            let done = plans.iter().map(|it| desk.dossier().graph().id(it.suggestion()));
            Ok(op.map(|op| (desk.signed(op), Vec::from_iter(done))))
        };
        let batch = service.plan_and_sign(dossier, move |it| plan(it, &ids, accept), sign).await?;
        let Some((signed, done)) = batch else { break };
        done.iter().for_each(|it| _ = left.remove(it));
        last = Some(signed);
    }
    let outdated = || {
        let hint = "reject it, and make the change by hand if it is still wanted";
        Kind::Conflict.because("the text has changed since that was suggested", hint)
    };
    let answered = wanted - left.len();
    Ok(Answered { signed: last.ok_or_else(outdated)?, answered, passed_over: asked - answered })
}

fn plan(dossier: &Dossier, ids: &BTreeSet<OpId>, accept: bool) -> Result<Vec<Answering>, Problem> {
    let mut all = dossier.suggestions();
    all.retain(|it| ids.contains(&dossier.graph().id(it.op)));
    match accept {
        true => Ok(dossier.plan_acceptances(&all)?),
        false => Ok(all.iter().map(|it| Answering::rejection(it.op)).collect()),
    }
}

/// The ids of the waiting suggestions that are meant.
fn resolve(dossier: &Dossier, typed: &[String]) -> Result<BTreeSet<OpId>, Problem> {
    let ids = dossier.suggestions().into_iter().map(|it| dossier.graph().id(it.op));
    let waiting = BTreeMap::from_iter(ids.map(|id| (id.to_string(), id)));
    let (hint, mut found) = ("`tideline suggestions` lists those that wait", BTreeSet::new());
    for start in typed.iter().map(|it| it.to_lowercase()) {
        let mut meant = waiting.range(start.clone()..).take_while(|it| it.0.starts_with(&start));
        found.extend(meant.next().map(|it| it.1));
        if start.len() < SHORTEST_ID || meant.next().is_some() {
            return Err(Kind::Invalid.because(format!("{start:?} is too short to name one"), hint));
        }
    }
    let cause = "no such suggestion waits: it may have been answered, reworded or excluded";
    (!found.is_empty()).then_some(found).ok_or_else(|| Kind::NotFound.because(cause, hint))
}
