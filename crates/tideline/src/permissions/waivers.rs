//! What people are told about a waiver: "Waivers" in `docs/RULE.md`. It lets someone back in whose
//! revocation is only a notice. If that ever arrives whole, it excludes what they wrote meanwhile.

use tideline_core::{Dossier, Key, Passage, Permissions, Reason, View, rule::Entry};

use super::{alerts::Alerts, plan::Plan};
use crate::{Alert, Concern, Person, content::dismissed::Dismissed, count};

/// The warning to an admin who is about to sign a waiver.
pub(super) fn caution(plan: &Plan) -> Option<String> {
    let ledger = plan.after.permissions().ledger;
    let waiver =
        plan.entries().find(|&entry| ledger.revocations_waived_by(entry).next().is_some())?;
    let who = Person::of(&plan.before.now(), ledger.get(waiver).who()?).plain();
    Some(format!(
        "Only word has come of an earlier removal of {who}, so wait for the rest of it if you can. \
         If it arrives after this, all that {who} writes until it reaches them will be excluded, \
         and must be restored. Whoever holds the rest can choose that moment."
    ))
}

/// Warns the user while a waived revocation of them may still arrive, and tells them if one has
/// excluded their work.
pub(crate) fn alerts(
    dossier: &Dossier,
    me: Key,
    dismissed: impl FnOnce() -> Dismissed,
) -> Vec<Alert> {
    let view = dossier.now();
    let (alerts, permissions) = (Alerts { view: &view, me }, view.permissions());
    let (applied, pending): (Vec<Entry>, Vec<Entry>) = standing_waived(&view, me)
        .partition(|&revocation| permissions.applied_roster.stands(revocation));
    let warning = pending.first().map(|&revocation| {
        let author = Person::of(&view, permissions.ledger.get(revocation).author).plain();
        let message = format!(
            "You were let back in while only word had come of your removal by {author}. If the rest \
             of it arrives, what you have written since will be excluded."
        );
        let hint = "You would be told, and could restore it all. A more senior admin or the trustees \
                    can rule that out, by removing its author without keeping it.";
        alerts.alert(Concern::Waived, me, |_| message, hint)
    });
    let passages = if applied.is_empty() { 0 } else { waiting(dossier, me, &dismissed()) };
    let loss = (passages > 0).then(|| {
        let message = format!(
            "An earlier removal of you has arrived at last, and excludes {} that you wrote after \
             you were let back in. What you write now counts.",
            count(passages, "passage")
        );
        let hint = format!(
            "Nothing is lost. `tideline excluded` shows it, and `tideline restore {:.12} --by {me}` \
             brings your work back.",
            dossier.id()
        );
        alerts.alert(Concern::ExcludedUnderWaiver, me, |_| message, hint)
    });
    loss.into_iter().chain(warning).collect()
}

/// The revocations that stand in the access roster, and that the grant of an open seat of `me` waives.
fn standing_waived(view: &View, me: Key) -> impl Iterator<Item = Entry> {
    let Permissions { ledger, roster, .. } = view.permissions();
    let open = view.waiving_seats(me).filter(move |seat| roster.is_open(ledger, seat));
    open.flat_map(move |seat| ledger.waived_by(seat)).filter(move |&it| roster.stands(it))
}

/// How many passages a waived revocation excludes that are neither restored nor dismissed.
fn waiting(dossier: &Dossier, me: Key, dismissed: &Dismissed) -> usize {
    let view = dossier.now();
    let is_waiting = |passage: &&Passage| {
        matches!(view.reason(passage.op), Reason::BesideWaived { .. })
            && !dismissed.contains(dossier, passage)
    };
    dossier.excluded_passages(me).iter().filter(is_waiting).count()
}
