//! What the members of the old dossier and of the new must know about a move.

use std::collections::BTreeSet;

use tideline_core::{
    Dossier, Doubt, Inheritance, Key, LostRemovals, MissedRemoval, OpId, Origin, Pointer, View,
};
use tideline_store::{Records, record};

use super::pointer::{Divergence, copied};
use crate::{Alert, Concern, Person, Problem, Service, Work, count, list, service::Desk};

/// How many pointers in doubt are listed. A removed admin can sign any number.
const POINTERS_LISTED: usize = 10;

/// What is known of how one dossier came to be.
struct Arrival {
    inheritance: Option<Inheritance>,
    /// The dossier from which it was moved, if that is here and can be read.
    old: Option<Dossier>,
    records: Records,
}

/// All that a dossier's alerts about moves are worked out from, but for the dossier itself.
pub(crate) struct MoveAlerts {
    own: Arrival,
    /// Each dossier from which it has come, the latest first.
    earlier: Vec<(Dossier, Arrival)>,
}

impl Service {
    pub(crate) async fn move_alerts(&self, dossier: &str) -> Result<MoveAlerts, Problem> {
        let (own, mut earlier) = (self.arrival(dossier).await?, Vec::<(Dossier, Arrival)>::new());
        let mut next = own.old.clone();
        // Dossiers may claim to come from each other in a circle.
        while let Some(old) = next.filter(|old| earlier.iter().all(|(it, _)| it.id() != old.id())) {
            let arrival = self.arrival(&old.id().to_string()).await?;
            next = arrival.old.clone();
            earlier.push((old, arrival));
        }
        Ok(MoveAlerts { own, earlier })
    }

    async fn arrival(&self, dossier: &str) -> Result<Arrival, Problem> {
        // The old dossier is loaded first, so that no save in the new one waits for that.
        let mut old = None;
        if let Some(id) = self.with(dossier, |desk| Ok(desk.open.moved_from())).await? {
            old = self.copy(&id.to_string()).await.ok();
        }
        let observe = |desk: &mut Desk| Ok((desk.open.inheritance().cloned(), desk.open.records()));
        let (inheritance, records) = self.with(dossier, observe).await?;
        Ok(Arrival { inheritance, old, records })
    }
}

impl MoveAlerts {
    /// The alerts, but for those that have been dismissed. One that changes is shown again.
    pub fn list(&self, dossier: &Dossier) -> Vec<Alert> {
        self.own.undismissed(self.all(dossier))
    }

    /// Stops showing the present alerts on this laptop, but for those about someone who is barred.
    pub(super) fn dismiss(&self, dossier: &Dossier) -> Result<(), Problem> {
        let digests = Vec::from_iter(self.all(dossier).iter().flat_map(digest));
        Ok(self.own.records.put(record::DISMISSED_MOVE_ALERTS, &digests)?)
    }

    fn all(&self, dossier: &Dossier) -> Vec<Alert> {
        let mut alerts = of_own_pointers(dossier);
        if let Some(inheritance) = &self.own.inheritance {
            let old = self.own.old.as_ref().unwrap_or(dossier);
            alerts.extend(of_forked_origin(dossier, inheritance.origin.mover));
            alerts.extend(of_missed_removals(dossier, old, inheritance));
            alerts.extend(
                inheritance.losses.values().filter_map(|it| of_loss(dossier, inheritance, it)),
            );
        }
        alerts.extend(self.own.differences(dossier));
        // What an earlier move missed, or should not have copied, is just as wrong here.
        for (old, arrival) in &self.earlier {
            let differences = arrival.undismissed(arrival.differences(old)).into_iter();
            alerts.extend(differences.filter(|it| it.concern != Concern::DoubtfulMove));
        }
        alerts
    }
}

impl Arrival {
    fn differences(&self, dossier: &Dossier) -> Vec<Alert> {
        let Some(inheritance @ Inheritance { origin, .. }) = &self.inheritance else {
            return Vec::new();
        };
        let differences = self.old.iter().flat_map(|old| of_origin(dossier, old, origin));
        let untrusted = inheritance.source().filter(|it| !it.is_mover_trusted);
        differences
            .chain(untrusted.map(|it| of_untrusted(dossier, origin.mover, it.dossier)))
            .collect()
    }

    fn undismissed(&self, mut alerts: Vec<Alert>) -> Vec<Alert> {
        if !alerts.is_empty() {
            let dismissed =
                self.records.get(record::DISMISSED_MOVE_ALERTS).ok().flatten().unwrap_or_default();
            let dismissed = BTreeSet::from_iter(dismissed.as_chunks().0);
            let is_lasting =
                |it: &Alert| matches!(it.concern, Concern::Barred | Concern::DamagedOrigin);
            alerts.retain(|it| is_lasting(it) || !dismissed.contains(&digest(it)));
        }
        alerts
    }
}

/// The pointers in a dossier that nobody has called off, and that should not be followed.
fn of_own_pointers(dossier: &Dossier) -> Vec<Alert> {
    let view = dossier.now();
    let in_force = view.sound_pointer().map(|it| it.to);
    let describe = |Pointer { op, to, doubt }| {
        let doubt = doubt.filter(|&it| it != Doubt::Replaced && in_force != Some(to))?;
        let mover = Person::of(&view, view.graph().author(op));
        let message =
            format!("{mover} moved the work to the dossier {to:.12}, but {}.", why(doubt));
        let hint = format!(
            "Whoever has followed should be told. Join it only if you trust them all the same, with \
             a ticket or `tideline follow {:.12} --despite-doubt {to:.12}`.",
            dossier.id()
        );
        Some(alert(Concern::DoubtfulMove, mover, message, hint))
    };
    let mut pointers = view.pointers();
    pointers.sort_by_cached_key(|it| {
        (view.graph().position(it.op).1, view.graph().author(it.op), it.to)
    });
    pointers.into_iter().rev().filter_map(describe).take(POINTERS_LISTED).collect()
}

/// Whether the old dossier still points at this one, and what differs between the two.
fn of_origin(new: &Dossier, old: &Dossier, origin: &Origin) -> Vec<Alert> {
    let (view, (from, here)) = (old.now(), (old.id(), new.id()));
    let pointer = origin.pointer(&view, here);
    let (mover, in_force) =
        (Person::of(&new.now(), origin.mover), view.sound_pointer().map(|it| it.to));
    let dismissal = format!("`tideline move {here:.12} --dismiss` ends this alert.");
    let mut alerts = Vec::new();
    if in_force != Some(here) && new.now().sound_pointer().is_none() {
        let doubt = pointer.and_then(|it| it.doubt);
        let reason = doubt.map_or("your copy of that has no word of the move", why);
        let message = format!("{mover} moved the work here from {from:.12}, but {reason}.");
        let elsewhere = in_force.map_or("here no more".into(), |to| format!("at {to:.12}"));
        let hint = format!(
            "Its members are pointed {elsewhere}, so what is written here may not reach them, and \
             is read by whomever the mover chose. If the move was cut short, the mover can run it \
             again. If you mean to stay here, {dismissal}"
        );
        alerts.push(alert(Concern::DoubtfulMove, mover, message, hint));
    }
    let Some(pointer) = pointer else { return alerts };
    let Divergence { left_behind, withdrawn } =
        Divergence::between(&copied(old, pointer.op), &view);
    alerts.extend(withdrawn.into_iter().map(|work| {
        let message =
            format!("The move copied work that has since been excluded: {}", quote(&work));
        let hint = format!(
            "It stands here as the mover's own. `tideline excluded {from:.12}` shows all of it. \
             Take out what should not stay, and then {dismissal}"
        );
        alert(Concern::WithdrawnWork, work.author, message, hint)
    }));
    alerts.extend(left_behind.into_iter().map(|work| {
        let message = format!("Only the old dossier, {from:.12}, has {}", quote(&work));
        let hint = format!(
            "It missed the move. `tideline move {here:.12} --copy-missed` brings it to that dossier, in \
             documents of its own. After that, {dismissal}"
        );
        alert(Concern::WorkLeftBehind, work.author, message, hint)
    }));
    alerts
}

fn of_untrusted(new: &Dossier, mover: Key, from: OpId) -> Alert {
    let (mover, here) = (Person::of(&new.now(), mover), new.id());
    let message = format!(
        "{mover} made the dossier {here:.12}, and is no admin of {from:.12}, from which it claims to \
         come. Your exhibits there, and word of later removals, are not passed on to it."
    );
    let hint = format!(
        "That may be an escape from a hostile admin, or bait from someone who was rightly removed. \
         If you trust them with those, run `tideline move {here:.12} --trust-mover`."
    );
    alert(Concern::UntrustedMover, mover, message, hint)
}

fn of_forked_origin(new: &Dossier, mover: Key) -> Option<Alert> {
    let view = Some(new.now()).filter(|it| !it.barred_by_fork().is_empty())?;
    let hint = format!(
        "An admin who came along must remove them, with `tideline revoke {:.12} {mover}`, and first \
         any stranger whom they have let in.",
        new.id()
    );
    let mover = Person::of(&view, mover);
    let message = format!(
        "{mover} has signed two accounts of where this dossier came from, which can hide a removal. \
         Nothing new is sent to them or to anyone whom only they have let in, and what you write \
         stays on this laptop."
    );
    Some(alert(Concern::Barred, mover, message, hint))
}

fn of_loss(new: &Dossier, inheritance: &Inheritance, loss: &LostRemovals) -> Option<Alert> {
    let (view, old) = (new.now(), loss.dossier);
    let barred = inheritance.barred_by(&view, loss);
    let (whom, hint) = if loss.is_awaited {
        ("anyone".into(), format!("`tideline status {old:.12}` says how to mend it."))
    } else {
        barred.first()?;
        let hint = format!(
            "An admin must remove them here. If they should stay, run `tideline accept-loss \
             {old:.12} --readmit`."
        );
        (people(&view, barred.into_iter()), hint)
    };
    let message = format!(
        "What this laptop lacks or cannot read of the old dossier, {old:.12}, may hold a removal that missed \
         the move. Nothing new is sent to {whom}."
    );
    Some(alert(Concern::DamagedOrigin, Person::of(&view, inheritance.origin.mover), message, hint))
}

fn of_missed_removals(new: &Dossier, old: &Dossier, inheritance: &Inheritance) -> Vec<Alert> {
    let (view, old_view, Inheritance { missed, barred, .. }) = (new.now(), old.now(), inheritance);
    let unsettled = missed.iter().filter(|it| inheritance.is_unsettled(&view, it));
    let (mut binding, others): (Vec<&MissedRemoval>, Vec<_>) =
        unsettled.partition(|it| view.is_binding(it));
    binding.sort_by_key(|it| it.who);
    binding.dedup_by_key(|it| it.who);
    let is_member = |who: &Key| view.permissions().roster.role(*who).is_some();
    let is_appointee = |who: &Key| is_member(who) && binding.iter().all(|it| it.who != *who);
    let appointees = Vec::from_iter(barred.iter().copied().filter(is_appointee));
    let promoted = view.promoted_by(&inheritance.origin.carried, barred);
    // Someone who has left, by the hand of a barred admin or of one who had not heard of the bar,
    // matters only for whom they let in or promoted.
    binding.retain(|it| is_member(&it.who) || !appointees.is_empty() || !promoted.is_empty());
    let bar = |missed: &MissedRemoval| {
        let (who, author) = (Person::of(&view, missed.who), Person::of(&view, missed.author));
        let others = match inheritance.is_withholding {
            true => "else, since this laptop cannot show your colleagues that removal",
            false => "whom only they have let in",
        };
        let mut message = format!(
            "{author} removed {who} from the old dossier, and that missed the move. Nothing new is \
             sent to them, or to anyone {others}."
        );
        let mut hint = format!(
            "An admin must repeat it with `tideline revoke {0:.12} {1}`, or waive it with `tideline \
             move {0:.12} --waive {1}`.",
            new.id(),
            missed.who
        );
        if !appointees.is_empty() {
            let names = people(&view, appointees.iter().copied());
            message += &format!(" To let the barred stay lets {names} read too.");
            hint +=
                &format!(" To repeat it also removes {names}, whom only the barred have let in.");
        }
        if !promoted.is_empty() {
            let names = people(&view, promoted.keys().copied());
            hint +=
                &format!(" To repeat it also demotes {names}, whom only the barred have promoted.");
        }
        alert(Concern::Barred, who, message, hint)
    };
    let mut alerts = Vec::from_iter(binding.into_iter().map(bar));
    let mut repeated = Vec::from_iter(missed.iter().filter(|it| !barred.contains(&it.who)));
    repeated.dedup_by_key(|it| it.who);
    alerts.extend(repeated.into_iter().filter_map(|it| of_those_left_in(new, inheritance, it)));
    if let Some(first) = others.first() {
        let subjects = people(&view, others.iter().map(|it| it.who));
        let authors = people(&old_view, others.iter().map(|it| it.author));
        let message = format!(
            "In the old dossier, {authors} removed or demoted {subjects}, and that missed the move."
        );
        let hint = format!(
            "It has no effect here unless an admin repeats it. If it should have none, `tideline \
             move {:.12} --dismiss` ends this alert.",
            new.id()
        );
        alerts.push(alert(Concern::MissedRemoval, Person::of(&view, first.who), message, hint));
    }
    alerts
}

/// Names the appointees of someone who was removed here before anyone had barred him.
fn of_those_left_in(
    new: &Dossier,
    inheritance: &Inheritance,
    missed: &MissedRemoval,
) -> Option<Alert> {
    let view = Some(new.now()).filter(|it| it.is_binding(missed))?;
    let appointees = &inheritance.left_in_unawares(&view, missed) - &inheritance.barred;
    appointees.first()?;
    let (who, author) = (Person::of(&view, missed.who), Person::of(&view, missed.author));
    let message = format!(
        "{author} removed {who} from the old dossier, and whoever removed them here had not heard \
         of that. Only they have let in {}, whom that did not remove.",
        people(&view, appointees.into_iter())
    );
    let hint = format!(
        "An admin should remove any who do not belong here. If all do, `tideline move {:.12} \
         --dismiss` ends this alert.",
        new.id()
    );
    Some(alert(Concern::MissedRemoval, who, message, hint))
}

/// Ends a sentence that begins "They moved the work, but".
pub(super) fn why(doubt: Doubt) -> &'static str {
    match doubt {
        Doubt::Excluded => "a removal of them has excluded that move",
        Doubt::AuthorRemoved => "they are no longer an admin of the old dossier",
        Doubt::Outdone => "another admin moved it at the same time, and that move won",
        Doubt::Replaced => "an admin has called that move off",
    }
}

fn people(view: &View, keys: impl Iterator<Item = Key>) -> String {
    list(
        &Vec::from_iter(BTreeSet::from_iter(keys).into_iter().map(|it| Person::of(view, it))),
        "and",
    )
}

fn quote(Work { author, edits, excerpt, .. }: &Work) -> String {
    let excerpt = excerpt.as_ref().map_or(".".into(), |it| format!(": {it}"));
    format!("{} by {author}{excerpt}", count(*edits, "edit"))
}

fn digest(alert: &Alert) -> [u8; 32] {
    blake3::hash(alert.message.as_bytes()).into()
}

fn alert(concern: Concern, person: Person, message: String, hint: String) -> Alert {
    Alert::new(concern, person, message, hint)
}
