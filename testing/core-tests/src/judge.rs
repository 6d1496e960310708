//! What the real engine makes of a history, in several orders of arrival.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use tideline_core::{Dossier, Key, Op, View, rule};
use tideline_model::scenario::{History, Label, Name, Outcome, Removal, Role};

use crate::{
    delivery::{copy, deliver, jumble, random_packs},
    enact::Enactment,
};

/// The engine's answer.
#[derive(Clone, Debug, Serialize)]
pub struct Judgement {
    /// The history's name.
    pub name: String,
    /// The real id of each operation that was not refused, in hexadecimal.
    pub ids: BTreeMap<Label, String>,
    /// As decided by a replica that received everything at once.
    #[serde(flatten)]
    pub outcome: Outcome,
    /// Whether every other order and batching gave the same outcome and digest.
    pub orders_agree: bool,
}

/// Signs a history and feeds it to fresh replicas: at once, and in so many shuffled `orders`. The
/// seed chooses the orders and the ids.
pub fn judge(history: &History, orders: usize, seed: u64) -> Result<Judgement> {
    let mut dice = ChaCha8Rng::seed_from_u64(seed);
    let enactment = Enactment::new(history, dice.get_seed())?;
    let (source, graph) = (&enactment.dossier, enactment.dossier.graph());
    let state = |replica: &Dossier| -> Result<_> {
        Ok((outcome_on(replica, &enactment)?, replica.now().digest()))
    };

    let at_once = state(&copy(source, &graph.whole())?)?;
    let mut orders_agree = state(source)? == at_once;
    for _ in 0..orders {
        let mut packs = random_packs(graph, &mut dice);
        jumble(&mut packs, &mut dice);
        let mut replica = Dossier::new(source.id());
        deliver(&mut replica, &packs, |_, _| {})?;
        orders_agree &= state(&replica)? == at_once;
    }
    let ids = enactment.labels.iter().map(|(label, op)| (label.clone(), graph.id(*op).to_string()));
    Ok(Judgement {
        name: history.name.clone(),
        ids: ids.collect(),
        outcome: at_once.0,
        orders_agree,
    })
}

/// What a replica that has received all of an enactment makes of it.
pub fn outcome_on(replica: &Dossier, enactment: &Enactment) -> Result<Outcome> {
    let locate = |(label, op): &(Label, Op)| {
        let here = replica.graph().locate(&enactment.dossier.graph().name(*op));
        Ok((label.clone(), here.with_context(|| format!("operation {label:?} never arrived"))?))
    };
    let labels = enactment.labels.iter().map(locate).collect::<Result<Vec<_>>>()?;
    let outcome = outcome(&replica.now(), labels, |key| enactment.cast.name(key));
    Ok(Outcome { refused: enactment.refused.clone(), ..outcome })
}

/// A version's verdicts and roster, in the scenario form.
pub(crate) fn outcome(
    view: &View,
    labels: impl IntoIterator<Item = (Label, Op)>,
    name: impl Fn(Key) -> Name,
) -> Outcome {
    let labels = Vec::from_iter(labels);
    let excluded = labels.iter().filter(|&&(_, op)| view.is_excluded(op));
    let in_force = view.roster().charter().map(|charter| view.graph().op_of(charter));
    let charter = labels.iter().find(|&&(_, op)| Some(op) == in_force);
    let removed = view.roster().removed().map(|(who, removal)| match removal {
        rule::Removal::Final => (name(who), Removal::Final),
        rule::Removal::Contestable => (name(who), Removal::Contestable),
    });
    Outcome {
        refused: Vec::new(),
        excluded: excluded.map(|(label, _)| label.clone()).collect(),
        members: view.roster().members().map(|(who, held)| (name(who), role(held))).collect(),
        removed: removed.collect(),
        charter: charter.map(|(label, _)| label.clone()).unwrap_or_default(),
    }
}

pub(crate) fn role(role: tideline_core::Role) -> Role {
    match role {
        tideline_core::Role::Reader => Role::Reader,
        tideline_core::Role::Editor => Role::Editor,
        tideline_core::Role::Admin => Role::Admin,
    }
}
