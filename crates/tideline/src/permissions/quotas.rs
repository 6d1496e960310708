//! What people are told when someone's work comes faster than its daily quota, or is not kept.

use std::collections::BTreeSet;

use tideline_core::{Dossier, Key, Op, Role, View};
use tideline_node::{LeftBehind, QuotaUse, Report};

use super::{
    alerts::Alerts,
    intention::{Intention, Revoke},
};
use crate::{Alert, Concern, Person};

/// What the user is told while their own work is beyond their quota.
pub(crate) const OWN_WORK_WAITS: &str = "You have written more than colleagues take in a day, so \
    your latest work is only on this computer for now.";

/// Tells the user if their own work is waiting, and tells admins of anyone who is writing heavily.
pub(crate) fn alerts(dossier: &Dossier, me: Key, report: &Report) -> Vec<Alert> {
    let alerts = Alerts { view: &dossier.now(), me };
    let own = report.is_own_work_waiting.then(|| {
        let hint = "It goes by itself as your quota refills, and a colleague can fetch it sooner with \
                    `tideline sync --force`.";
        alerts.alert(Concern::WorkWaiting, me, |_| OWN_WORK_WAITS.into(), hint)
    });
    let is_admin = dossier.roster().role(me) == Some(Role::Admin);
    let heavy = report.heavy_quota_uses.iter().filter(|it| is_admin && it.sponsor != me);
    own.into_iter().chain(heavy.filter_map(|it| heavy_writer(&alerts, it))).collect()
}

/// The alert about one account. It is about the member whose removal would end the flood: its
/// author, or else whoever built on the work, or else whoever brought it.
fn heavy_writer(alerts: &Alerts, quota_use: &QuotaUse) -> Option<Alert> {
    let &QuotaUse { sponsor, is_removed, bytes, since, carrier } = quota_use;
    let (view, graph) = (alerts.view, alerts.view.graph());
    let is_member = |who| view.roster().role(who).is_some();
    let first = graph.locate(&since);
    let is_counted = first.is_some_and(|op| view.counts(op));
    // Their removal has ended it, or this is the work that their removal keeps.
    if !is_member(sponsor) && (!is_removed || is_counted) {
        return None;
    }
    let link = first.filter(|_| !is_member(sponsor)).and_then(|op| first_link(view, op));
    let (culprit, since) = match link {
        _ if is_member(sponsor) => (sponsor, first),
        Some(link) => (graph.author(link), Some(link)),
        None => (carrier, None),
    };
    let [author, carrier] = [sponsor, carrier].map(|who| Person::of(view, who));
    let message = |culprit: &Person| {
        let linked = link.map(|_| format!(" {culprit} built on it.")).unwrap_or_default();
        format!(
            "{author} has used over half of a day's quota, with {} MiB of work. {carrier} brought \
             most of it to this computer.{linked}",
            bytes.div_ceil(1 << 20)
        )
    };
    let is_proven = is_member(sponsor) || link.is_some();
    let hint = if is_proven {
        "If it is real work, nothing need be done. If it is junk, removing them as of its beginning \
         ends it."
    } else {
        "Nothing here builds on it. They may only be passing on someone else's doing, so ask them, \
         and remove them only if they are its source."
    };
    let since = since.map(|op| graph.id(op).to_string());
    let remedy = is_proven.then(|| Intention::Revoke(Revoke { who: culprit.to_string(), since }));
    (is_member(culprit) && culprit != alerts.me)
        .then(|| Alert { remedy, ..alerts.alert(Concern::HeavyWriter, culprit, message, hint) })
}

/// The first operation that counts and builds on the work of `start`'s author from `start` on. It may
/// do so through other excluded work, such as a puppet's.
fn first_link(view: &View, start: Op) -> Option<Op> {
    let graph = view.graph();
    let mut authors = BTreeSet::from([graph.author(start)]);
    for piece in graph.pieces(start..graph.end()) {
        let is_junk =
            |link: Op| link >= start && authors.contains(&graph.author(link)) && !view.counts(link);
        if piece.links().into_iter().any(is_junk) {
            if view.counts(piece.first()) {
                return Some(piece.first());
            }
            authors.insert(graph.author(piece.first()));
        }
    }
    None
}

/// What a sync says in place of being done, if it left excluded work with its author.
pub(crate) fn left_behind(LeftBehind { has_ours, has_theirs }: LeftBehind) -> Option<String> {
    let what = match (has_ours, has_theirs) {
        (false, false) => return None,
        (false, true) => "some of their excluded work stays only on their computer",
        (true, _) => "some of your excluded work may be only on this computer",
    };
    Some(format!(
        "All that counts is synced, but {what}: there is more than colleagues keep unasked. \
         `tideline bundle` carries it."
    ))
}
