//! Excluded work of which only a part is here, because there was more than colleagues keep unasked.
//! Both sides are told, and that part is never listed or restored as if it were the whole.
//!
//! Only the two ends of a stream see a pack declined. Everyone else goes by the size of what they hold.

use std::collections::BTreeSet;

use tideline_core::{Dossier, Edit, Key, Role, Setting, View, graph::Effect};
use tideline_node::{AllowanceUse, work_left_behind};
use tideline_store::Records;

use super::dismissed::Dismissed;
use crate::{Alert, Concern, Person, permissions::alerts::Alerts};

/// One alert for each such person, until it is dismissed. Anyone can claim to have more.
pub(crate) fn alerts(dossier: &Dossier, me: Key, records: &Records) -> Vec<Alert> {
    let (view, mut people) = (&dossier.now(), BTreeSet::from_iter(work_left_behind(records)));
    let writer = view.ledger().names(me).then_some(me);
    let own = AllowanceUse::of(dossier, writer.into_iter()).remove(&me);
    people.extend(writer.filter(|_| own == Some(AllowanceUse::Exceeded)));
    people.retain(|&who| {
        view.roster().role(who) < Some(Role::Editor)
            && !Dismissed::load(records).contains_rest_of(who)
    });
    let alert = |who: Key| {
        let message = |it: &Person| match who == me {
            true => "Some of your excluded work may be only on this computer: there is more than \
                     colleagues keep unasked."
                .into(),
            false => format!(
                "Only part of the excluded work of {it} is here. The rest is more than is kept \
                 unasked, and is on their computer."
            ),
        };
        let hint = format!(
            "To hand it over, its author runs `tideline bundle write`, and a member reads that file \
             with `tideline bundle read`. Then, or if it is not wanted, `tideline dismiss {:.12} \
             --by {who}` ends this.",
            view.ledger().dossier()
        );
        Alerts { view, me }.alert(Concern::WorkCutShort, who, message, hint)
    };
    people.into_iter().map(alert).collect()
}

/// A warning about those of `authors` whose excluded work is cut short here, if there are any.
pub(super) fn caveat(
    dossier: &Dossier,
    me: Key,
    records: &Records,
    authors: impl IntoIterator<Item = Key>,
) -> Option<String> {
    let (declined, dismissed) = (work_left_behind(records), Dismissed::load(records));
    let (view, authors) = (&dossier.now(), BTreeSet::from_iter(authors));
    let uses = AllowanceUse::of(dossier, authors.iter().copied());
    let is_cut_short = |&who: &Key| {
        let may_lack_rest = declined.contains(&who) || uses.get(&who) == Some(&AllowanceUse::Full);
        who != me && may_lack_rest && !dismissed.contains_rest_of(who) || ends_unfinished(view, who)
    };
    let cut_short = authors.into_iter().filter(is_cut_short);
    let names = Vec::from_iter(cut_short.map(|who| Person::of(view, who).plain()));
    (!names.is_empty()).then(|| {
        format!(
            "This may be only part of what {} wrote. Ask for a bundle of the rest: `tideline bundle \
             write` makes one.",
            crate::list(&names, "and")
        )
    })
}

/// Whether someone's excluded edits stop in the middle of a large change. That shows even on a peer
/// that had them from a colleague, and so declined nothing itself.
fn ends_unfinished(view: &View, who: Key) -> bool {
    let pieces = view.excluded_edits(who);
    let last_mark = pieces.iter().rev().find_map(|piece| match piece.effect() {
        Effect::Edit(Edit::Set { setting: Setting::Unfinished(whose, at), .. }) => {
            (*whose == who).then_some(at.is_some())
        }
        _ => None,
    });
    last_mark == Some(true)
}
