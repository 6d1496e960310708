//! The steps that wait for this person.

use std::collections::BTreeMap;

use tideline_core::{Dossier, Key, OpId, Role, View};
use tideline_node::Summary;

use super::{NewsItem, NewsKind};
use crate::{
    Problem, Service, count, excerpt, list,
    permissions::{alerts::Alerts, voice::Voice},
};

/// Those that follow from a dossier's operations. This runs whenever one closes, so it must read no text.
pub(super) fn in_dossier(dossier: &Dossier, me: Key) -> Vec<NewsItem> {
    let view = dossier.now();
    let describe = Alerts { view: &view, me };
    let mut alerts = describe.of_permissions();
    alerts.extend(describe.of_notices());
    alerts.extend(describe.of_own_bars(dossier.id()));
    Voice { view: &view, me }.deal(&mut alerts);
    alerts.retain(|it| !it.card.offers.is_empty());
    let label = format!("{} for you", count(alerts.len(), "step"));
    let step = alerts.first().map(|it| NewsItem::new(NewsKind::Step, label, &it.card.now));
    let can_answer = view.roster().role(me) >= Some(Role::Editor);
    step.into_iter().chain(can_answer.then(|| suggestions(&view)).flatten()).collect()
}

/// How many wait in the documents that are listed, and the first document that has any.
fn suggestions(view: &View) -> Option<NewsItem> {
    let mut counts = BTreeMap::<_, usize>::new();
    view.waiting_suggestions().iter().for_each(|it| *counts.entry(it.0).or_default() += 1);
    counts.first_key_value()?;
    let documents = view.documents();
    let first = documents.iter().find(|it| counts.contains_key(&it.root))?;
    let total = documents.iter().filter_map(|it| counts.get(&it.root)).sum::<usize>();
    let words = format!("A suggestion in {} waits for an answer.", excerpt(first.name.chars()));
    let item = NewsItem::new(NewsKind::Suggestions, count(total, "suggestion"), words);
    Some(NewsItem { document: Some(first.id.to_string()), ..item })
}

/// Those that are known without a note. This runs for every request, so it must load nothing.
pub(super) async fn outside_notes(
    service: &Service,
    id: OpId,
    summary: Option<&Summary>,
    failure: Option<&Problem>,
) -> Vec<NewsItem> {
    if let Some(Problem { cause, .. }) = failure {
        return vec![NewsItem::new(NewsKind::Damage, "Cannot be opened", cause)];
    }
    let (Some(summary), mut items) = (summary, Vec::new()) else { return Vec::new() };
    if summary.damaged {
        let words = "This laptop's disk has lost a part of it.";
        items.push(NewsItem::new(NewsKind::Damage, "Needs mending", words));
    }
    let is_left_behind = |new: OpId| summary.role.is_some() && !service.peer.has_complete_copy(new);
    if summary.moved_to.is_some_and(is_left_behind) {
        let words = "Its work goes on in a new dossier, which is not on this laptop.";
        items.push(NewsItem::new(NewsKind::Move, "Follow the move", words));
    }
    let is_in = |&key: &Key| key != service.peer.key() && summary.is_member(key);
    if summary.role == Some(Role::Admin) && service.struck_keys().iter().any(is_in) {
        let words = "It has been reported lost, or is that of someone who has left.";
        items.push(NewsItem::new(NewsKind::Step, "A key to remove", words));
    }
    if service.peer.has_open_invitation(id) {
        let invitations = service.peer.invitations(id).await.unwrap_or_default();
        let is_asking = |key| !summary.is_member(key);
        let waiting = invitations.iter().filter(|it| it.is_open());
        let names = waiting.filter(|it| it.askers().any(is_asking)).map(|it| &it.name);
        let names = Vec::from_iter(names);
        if !names.is_empty() {
            let label = format!("{} to join", count(names.len(), "request"));
            let words = format!("Someone has used the link for {}.", list(&names, "and"));
            items.push(NewsItem::new(NewsKind::Step, label, words));
        }
    }
    items
}
