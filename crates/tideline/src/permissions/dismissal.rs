//! Removing one person from every dossier, as when they leave the cooperative.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tideline_core::{
    Key, Permissions, Role,
    rule::{Removal, Standing},
};
use tideline_node::{Lack, Uncollected};
use tokio::{sync::Notify, time::timeout};
use utoipa::ToSchema;

use super::other_keys;
use crate::{
    Consequences, Intention, Kind, Partner, Problem, Revoke, Risks, Service, Subject, Summary,
    card_text::CardText, lookup, service::Desk, status,
};

/// A slow hub must not hold up the removals from the other dossiers for longer, once no visit succeeds.
const HUB_PATIENCE: Duration = Duration::from_secs(8);

/// What removing someone everywhere would change. Each dossier then takes its own revocation.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Dismissal {
    /// Their whole key.
    pub key: String,
    /// What names them in each revocation: their card if all their keys are meant, or else that key.
    #[serde(default)]
    pub who: String,
    /// The dossiers of which they are a member or could contest their way back into, or whose copy
    /// cannot tell. Never empty.
    pub dossiers: Vec<Prospect>,
}

/// What removing them from one dossier would change, or why it cannot be done.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Prospect {
    /// The dossier, as it was when this was worked out.
    pub dossier: Summary,
    /// The peers with which it was being synced. Work that they have not passed on is not kept.
    pub peers: Vec<Partner>,
    /// What would change.
    pub consequences: Option<Consequences>,
    /// What is in the way.
    pub problem: Option<Problem>,
}

/// What removing someone from all of this peer's dossiers would change.
pub async fn preview_dismissal(
    service: &Service,
    risks: Risks,
    Subject { who, .. }: Subject,
) -> Result<Dismissal, Problem> {
    let summaries = service.summaries().await?;
    let (keys, subject) = identify(service, &summaries, &who).await?;
    let (key, keys) = (keys[0], Arc::<[Key]>::from(keys));
    if !service.activity.is_online() {
        // Going online to ask the hubs must not give them a last sync.
        service.peer.turn_away(&keys);
    }
    let visited = Notify::new();
    let news =
        join_all(summaries.iter().map(|it| catch_up(service, &it.id, keys.clone(), &visited)))
            .await;
    let (mut dossiers, mut doubts) = (Vec::new(), Vec::new());
    let (mut replacements, mut footholds) = (Vec::new(), Vec::new());
    for dossier in &summaries {
        let keys = keys.clone();
        let look = move |desk: &mut Desk| {
            let Permissions { ledger, roster, .. } = desk.dossier().permissions();
            // Her other keys are reported like her earlier ones, unless they go too.
            let others = desk.dossier().now().keys_of(key).into_iter().filter(|_| keys.len() == 1);
            let replaced =
                Vec::from_iter(ledger.replacements(roster).chain(others.map(|it| (key, it))));
            let foothold = if keys.iter().any(|&it| has_foothold(desk, it)) {
                Ok(true)
            } else {
                knows_its_members(desk).map(|_| false)
            };
            Ok((replaced, foothold))
        };
        // A dossier that cannot be opened must not leave the person in all the others.
        let (replaced, foothold) = service
            .with(&dossier.id, look)
            .await
            .unwrap_or_else(|problem| (Vec::new(), Err(problem)));
        replacements.extend(replaced);
        footholds.push(foothold);
    }
    let places = other_keys::places(service, &summaries, &replacements, &keys, &risks).await;
    for ((mut dossier, caught_up), foothold) in summaries.into_iter().zip(news).zip(footholds) {
        if matches!(foothold, Ok(true)) {
            let peer = service.peer.clone();
            let observe = move |desk: &mut Desk| {
                let report = desk.open.report();
                let view = desk.dossier().now();
                let peers = report.peers.iter().map(|it| status::partner(&view, &peer, it));
                Ok((view.graph().end().0 + report.set_aside as u32, peers.collect()))
            };
            let peers;
            (dossier.operations, peers) =
                service.with(&dossier.id, observe).await.unwrap_or((dossier.operations, vec![]));
            let removal = Intention::Revoke(Revoke { who: subject.clone(), since: None });
            let outcome = service.foresee(&dossier.id, removal, risks.clone()).await;
            let (consequences, problem) = (outcome.clone().ok(), outcome.err());
            dossiers.push(Prospect { dossier, peers, consequences, problem });
        } else {
            match foothold.and(caught_up) {
                Ok(doubt) => doubts.extend(doubt.map(|cause| {
                    format!(
                        "{dossier} is passed over. They are no member in your copy, but {cause}."
                    )
                })),
                Err(problem) => {
                    let (peers, problem) = (Vec::new(), Some(problem));
                    dossiers.push(Prospect { dossier, peers, consequences: None, problem });
                }
            }
        }
    }
    if let Some(last) = dossiers.iter_mut().rev().find_map(|it| it.consequences.as_mut()) {
        last.cautions.extend(doubts);
    }
    other_keys::report(service, places, key, &mut dossiers).await;
    if dossiers.is_empty() {
        return Err(nowhere(&who));
    }
    Ok(Dismissal { key: key.to_string(), who: subject, dossiers })
}

/// Whether `who` is a member, or could contest their removal and be one again.
pub(super) fn has_foothold(desk: &Desk, who: Key) -> bool {
    let Permissions { roster, applied_roster, .. } = desk.dossier().permissions();
    let mut standings = [roster, applied_roster].into_iter().filter_map(|it| it.standing(who));
    standings.any(|it| it != Standing::Removed(Removal::Final))
}

/// Asks the members at hand for their news, since work that has not arrived by the preview is not kept.
/// Where none of `keys` seems to have a place a grant may be waiting at a hub, as may the user's own promotion.
/// So this fails for an admin if none answers, or if work that was left there has not come.
/// Anyone else is only given the cause.
/// The dossiers take turns at a hub, so each that has `visited` renews the patience of the others.
async fn catch_up(
    service: &Service,
    dossier: &str,
    keys: Arc<[Key]>,
    visited: &Notify,
) -> Result<Option<&'static str>, Problem> {
    let id = service.find(dossier).await?;
    service.peer.refresh(id).await;
    let would_be_passed_over = move |desk: &mut Desk| {
        Ok(desk.require(Role::Reader).is_ok() && !keys.iter().any(|&it| has_foothold(desk, it)))
    };
    if !service.with(dossier, would_be_passed_over).await? || !service.reach_for_hubs(id).await? {
        return Ok(None);
    }
    let peer = service.peer.clone();
    let visit = tokio::spawn(async move { peer.visit_hubs(id).await });
    let stall = async { while timeout(HUB_PATIENCE, visited.notified()).await.is_ok() {} };
    let is_heard = tokio::select! {
        outcome = visit => matches!(outcome, Ok(Ok(()))),
        () = stall => false,
        () = service.peer.hubs_are_down(id) => false,
    };
    if is_heard {
        visited.notify_waiters();
    }
    service.with(dossier, move |desk| require_all_news(desk, is_heard)).await
}

/// Why the copy may lack a grant that was left at a hub, if it may. This fails instead if the user is an
/// admin, and has not given up what is lacking.
fn require_all_news(desk: &mut Desk, is_hub_heard: bool) -> Result<Option<&'static str>, Problem> {
    let (cause, hint) = if is_hub_heard {
        // Another hub may be down, and have been left unread.
        let mut lacks = desk.open.deposits().into_iter().filter_map(|it| it.uncollected);
        if lacks.all(|it| it == Uncollected::Unread) || !can_another_grant(desk) {
            return Ok(None);
        }
        let cause = "it may lack work that was left at a hub";
        let awaited = desk.open.lacks()(desk.dossier()).awaited;
        if !awaited.iter().any(|it| matches!(it, Lack::AtHub(_))) {
            return Ok(Some(cause));
        }
        (cause, "have your colleagues sync with that hub, and do this again")
    } else {
        ("no hub has said whether a colleague has let them in", "do this again when you are online")
    };
    if desk.require(Role::Admin).is_err() {
        return Ok(Some(cause));
    }
    Err(Kind::Conflict.because(format!("they are no member in your copy, but {cause}"), hint))
}

/// Whether a grant could have been made anywhere but in this copy, which if restored may have forgotten its own.
fn can_another_grant(desk: &mut Desk) -> bool {
    let (me, is_restored) = (desk.me(), desk.open.report().must_listen);
    let Permissions { ledger, roster, .. } = desk.dossier().permissions();
    let was_admin = |who| ledger.seats_of(who).iter().any(|it| it.role == Role::Admin);
    is_restored
        || roster.trustees().iter().any(|&who| who != me)
        || ledger.named().any(|who| who != me && was_admin(who) && has_foothold(desk, who))
}

/// Fails if a grant may be among what the copy lacks.
fn knows_its_members(desk: &mut Desk) -> Result<(), Problem> {
    match desk.open.damage() {
        Some(damage) if damage.has_permissions || damage.has_unlisted_blocks => {
            desk.require_sound()
        }
        _ => desk.require_complete(),
    }
}

/// The keys that are meant, and the card or key that names them in any dossier. A name must mean the same
/// person in every dossier that has it.
async fn identify(
    service: &Service,
    dossiers: &[Summary],
    who: &str,
) -> Result<(Vec<Key>, String), Problem> {
    let (mut keys, mut cards) = (BTreeSet::new(), Vec::from_iter(CardText::find(who).transpose()?));
    for dossier in dossiers.iter().filter(|it| it.unreadable.is_none()) {
        let who = who.to_owned();
        let copy = service.copy(&dossier.id).await?;
        let find = move || {
            let keys = lookup::keys(&copy.now(), &who)?;
            Ok::<_, Problem>((
                keys[0],
                copy.now().card_of(keys[0]).filter(|_| keys.len() > 1).cloned(),
            ))
        };
        match service.aside(find).await? {
            Ok((key, card)) => {
                keys.insert(key);
                cards.extend(card);
            }
            Err(problem) if problem.kind == Kind::NotFound => {}
            Err(problem) => return Err(problem),
        }
    }
    if let Some(card) =
        cards.into_iter().find(|card| keys.iter().all(|it| card.keys().contains(it)))
    {
        return Ok((card.keys().into(), CardText(card).to_string()));
    } else if keys.len() > 1 {
        let cause = format!("{who:?} is a different person in different dossiers");
        return Err(Kind::Invalid.because(cause, "give their key, which `tideline members` shows"));
    }
    keys.pop_first().map(|key| (vec![key], key.to_string())).ok_or_else(|| nowhere(who))
}

fn nowhere(who: &str) -> Problem {
    let cause = format!("{who:?} is a member of none of your dossiers");
    Kind::NotFound.because(cause, "`tideline members` lists the people of a dossier")
}
