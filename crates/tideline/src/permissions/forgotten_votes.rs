//! Making sure that a trustee's copy knows of their earlier votes, before they cast another.
//!
//! A vote that contradicts a forgotten one can undo a final removal, and a disk can go back in time
//! without a trace. So each vote begins with a round of the other trustees and the hubs. It is refused
//! where something shows that the copy is behind, and otherwise its preview says who was silent.
//! A peer that syncs only when it is told to asks the trustees instead what its user last signed.

use std::time::Duration;

use futures_util::future::join_all;
use tideline_core::{Key, Log, OpId, View, graph::Name};
use tideline_node::{OpenDossier, Report};
use tokio::time::timeout;

use super::{charters::motion_in_words, intention::Intention, plan::Plan};
use crate::{Person, Problem, Service, list, reachability::Reachability, service::Desk};

/// How long a trustee is given to say what the user last signed.
const PATIENCE: Duration = Duration::from_secs(2);

/// What came of a round.
#[derive(Default)]
pub(super) struct Round {
    /// The trustees and hubs whose work may not all be here.
    pub unheard: Vec<String>,
    /// The user's own changes of permissions that a trustee has, and this copy lacks.
    pub forgotten: Vec<(Key, Name)>,
}

impl Service {
    /// Syncs with the other trustees and the hubs, if the user is a trustee who may be about to vote.
    pub(super) async fn make_round(
        &self,
        dossier: &str,
        intention: &Intention,
    ) -> Result<Round, Problem> {
        if matches!(intention, Intention::Grant(_) | Intention::Revoke(_) | Intention::Contest) {
            return Ok(Round::default());
        }
        let id = self.find(dossier).await?;
        let others = |desk: &mut Desk| {
            let (view, me) = (desk.dossier().now(), desk.me());
            let mut trustees = view.permissions().roster.trustees().to_vec();
            trustees.retain(|&who| who != me && view.permissions().roster.role(who).is_some());
            Ok(was_trustee(&view, me).then_some(trustees))
        };
        let Some(trustees) = self.with(dossier, others).await? else { return Ok(Round::default()) };
        // With no network the vote can still be cast, and its preview says that nobody was heard.
        let calls = match self.activity.is_running() {
            true => self.peer.is_roaming(),
            false => !trustees.is_empty() && self.reach_for(&[]).await.is_ok(),
        };
        let heard = if calls { self.peer.make_round(id, &trustees).await } else { Vec::new() };
        let is_online = self.activity.is_online();
        let ask = async |&who: &Key| {
            let ends = timeout(PATIENCE, self.ask_last_signed(who, id)).await.ok().flatten();
            ends.into_iter().flatten().map(move |name| (who, name))
        };
        let asked = trustees.iter().filter(|&&who| !calls && is_online && self.peer.can_find(who));
        let asked = Vec::from_iter(asked.copied());
        let mut forgotten =
            Vec::from_iter(join_all(asked.iter().map(ask)).await.into_iter().flatten());
        let peer = self.peer.clone();
        let conclude = move |desk: &mut Desk| {
            forgotten.retain(|(_, name)| desk.open.is_missing(name));
            let (partners, deposits) = (desk.open.report().peers, desk.open.deposits());
            let view = desk.dossier().now();
            let is_in_sync = |who| partners.iter().any(|it| it.peer == who && it.is_in_sync);
            let silent = trustees.into_iter().filter(|&it| !heard.contains(&it) && !is_in_sync(it));
            let hubs = Reachability { peer: &peer, view: &view, deposits: &deposits, is_online };
            let hubs = hubs.hubs().into_iter().filter(|it| !it.is_collected);
            let hubs = hubs.map(|it| format!("the hub at {}", it.place));
            let unheard = silent.map(|who| Person::of(&view, who).plain()).chain(hubs).collect();
            Ok(Round { unheard, forgotten })
        };
        self.with(dossier, conclude).await
    }

    /// The `most` latest ends of a trustee's own log of permissions, which tell them nothing of anyone else.
    pub(crate) async fn last_signed(&self, id: OpId, who: Key, most: usize) -> Option<Vec<Name>> {
        self.peer.glance().await.0.iter().find(|it| it.id == id && it.names(who))?;
        let look = move |open: &mut OpenDossier| {
            let graph = open.dossier().graph();
            let branches = graph.branches_of(who, Log::Permissions).iter().rev().take(most);
            let ends = branches.map(|&it| graph.name(graph.branch(it).tip()));
            was_trustee(&open.dossier().now(), who).then(|| ends.collect())
        };
        self.peer.with(id, look).await.ok()?
    }
}

/// Whether `plan` casts a vote, as someone who is or was a trustee.
pub(super) fn casts_vote(plan: &Plan) -> bool {
    let ledger = plan.after.graph().ledger();
    plan.entries().any(|it| !ledger.is_grant(it) && !ledger.is_revocation(it))
        && was_trustee(&plan.before.now(), plan.me())
}

fn was_trustee(view: &View, who: Key) -> bool {
    let is_among = |&charter: &_| view.ledger().trustees_of(charter).contains(&who);
    view.roster().trustees().contains(&who) || view.roster().line().iter().any(is_among)
}

/// Why the vote of `plan` should wait, if it should. `awaited` is what colleagues have shown and not sent.
pub(super) fn doubt(plan: &Plan, report: &Report, awaited: &[(Key, Name)]) -> Option<String> {
    casts_vote(plan).then_some(())?;
    let view = plan.before.now();
    if !report.unheard_trustees.is_empty() {
        let unheard = report.unheard_trustees.iter().map(|&who| Person::of(&view, who).to_string());
        return Some(format!(
            "this copy may be an old one that has forgotten a vote of yours, and a vote that \
             contradicts it can undo a final removal. It has yet to sync with {}",
            Vec::from_iter(unheard).join(", "),
        ));
    }
    // Whoever is being voted out must not be able to put that off.
    let is_subject = |who| plan.removed == Some(who) || plan.opposes(who) || leaves_out(plan, who);
    let (teller, _) =
        awaited.iter().find(|(by, name)| name.log == Log::Permissions && !is_subject(*by))?;
    Some(format!(
        "{} has shown a change of permissions that has yet to arrive, and a vote that is cast \
         without it can undo a final removal",
        Person::of(&view, *teller),
    ))
}

/// Whether the charter of `plan` would end the trusteeship of `who`.
fn leaves_out(plan: &Plan, who: Key) -> bool {
    let lacks = |charter| !plan.after.graph().ledger().trustees_of(charter).contains(&who);
    plan.before.roster().trustees().contains(&who) && plan.charter().is_some_and(lacks)
}

/// What a voter should know if some trustees or hubs are `unheard`.
pub(super) fn note(plan: &Plan, unheard: &[String]) -> Option<String> {
    (casts_vote(plan) && !unheard.is_empty()).then_some(())?;
    let view = plan.before.now();
    let own = view.ledger().authored_by(plan.me());
    let last = match own.iter().rev().find_map(|&it| view.ledger().motion(it)) {
        Some(motion) => format!("Your last vote here was for {}", motion_in_words(&view, motion)),
        None => "No earlier vote of yours is known here".into(),
    };
    Some(format!(
        "This computer has not just heard from {}. {last}. If you remember a later one, sync first.",
        list(unheard, "or"),
    ))
}
