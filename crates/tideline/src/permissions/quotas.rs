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

/// The alert about one account, which is about the person who answers for it. If they are out already, it lasts while
/// the member who built on the work is in, or else the one who brought it. An honest member who has not heard of the
/// removal does both, so neither is accused.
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
    let builder = link.map(|op| graph.author(op));
    let conduit = if is_member(sponsor) { sponsor } else { builder.unwrap_or(carrier) };
    let message = |author: &Person| {
        let linked = builder.map(|who| format!(" {} built on it.", Person::of(view, who)));
        format!(
            "{author} has used over half of a day's quota, with {} MiB of work. {} brought \
             most of it to this computer.{}",
            bytes.div_ceil(1 << 20),
            Person::of(view, carrier),
            linked.unwrap_or_default()
        )
    };
    let hint = match link {
        _ if is_member(sponsor) => "If it is real work, nothing need be done. If it is junk, \
            removing them as of its beginning ends it."
            .into(),
        Some(link) => format!(
            "Anyone may build on such work before they hear of its author's removal, so ask them. \
             Only if they are its source, end it with `tideline revoke {:.8} {conduit} --since {}`.",
            alerts.view.ledger().dossier(),
            graph.id(link)
        ),
        None => "Nothing here builds on it. Whoever brought it may only be passing on someone \
            else's doing, so ask them, and remove them only if they are its source."
            .into(),
    };
    let since = first.map(|op| graph.id(op).to_string());
    let remedy =
        is_member(sponsor).then(|| Intention::Revoke(Revoke { who: sponsor.to_string(), since }));
    (is_member(conduit) && conduit != alerts.me)
        .then(|| Alert { remedy, ..alerts.alert(Concern::HeavyWriter, sponsor, message, hint) })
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
