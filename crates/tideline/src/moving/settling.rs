//! Settling, in the new dossier, what a move missed.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tideline_core::{Dossier, Inheritance, Key, Role, Setting};
use utoipa::ToSchema;

use super::{contents::Contents, pointer::copied};
use crate::{Kind, Person, Problem, Service, lookup, service::Desk};

/// What to do about a move's alerts.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Settlement {
    /// Lets this person stay, despite their removal from the old dossier. Only an admin can.
    Waive(String),
    /// Copies each document that has changed in the old dossier since the move, beside the one that is
    /// here, and lists the exhibits that were attached there since.
    CopyMissed,
    /// Lets this dossier have the files, the work and the later removals that this laptop holds of the
    /// old one, although the mover is no admin there.
    TrustMover,
    /// Stops showing the present alerts about the move on this laptop, unless someone is barred.
    Dismiss,
}

/// What came of that.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Settled {
    /// The names of the documents and exhibits that were copied.
    pub copied: Vec<String>,
    /// The other members whose bars a waiver has ended.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub freed: Vec<Person>,
}

/// Settles something that a move missed.
pub async fn settle_move(
    service: &Service,
    dossier: &str,
    settlement: Settlement,
) -> Result<Settled, Problem> {
    match settlement {
        Settlement::Waive(who) => {
            return service.with(dossier, move |desk| waive(desk, &who)).await;
        }
        Settlement::CopyMissed => return service.copy_missed(dossier).await,
        Settlement::TrustMover => service.trust_mover(dossier).await?,
        Settlement::Dismiss => {
            let (alerts, copy) =
                (service.move_alerts(dossier).await?, service.copy(dossier).await?);
            service.aside(move || alerts.dismiss(&copy)).await??;
        }
    }
    Ok(Settled::default())
}

fn waive(desk: &mut Desk, typed: &str) -> Result<Settled, Problem> {
    desk.require(Role::Admin)?;
    let (inheritance, view) = (inheritance(desk)?, desk.dossier().now());
    // A colleague may keep a bar by the records that someone who holds the old dossier knows is lifted.
    let missed = [inheritance.missed.clone(), inheritance.missed_by_record()].concat();
    if inheritance.barred.contains(&desk.me()) {
        let cause = "a removal of you missed the move";
        return Err(Kind::Forbidden.because(cause, "only another admin can waive anything"));
    }
    if !inheritance.may_waive() {
        let cause = "only someone whose own removal missed the move has made you an admin";
        let hint = "ask another admin to waive it";
        return Err(Kind::Forbidden.because(cause, hint));
    }
    let who = lookup::person(&view, typed)?;
    let theirs = missed.iter().filter(|it| it.who == who && inheritance.is_unsettled(&view, it));
    let revocations = BTreeSet::from_iter(theirs.map(|it| it.revocation));
    let edits =
        Vec::from_iter(revocations.into_iter().map(|it| view.set(Setting::Waived(who, it))));
    if edits.is_empty() {
        let cause = "no removal of them is waiting to be repeated or waived";
        return Err(Kind::NotFound.because(cause, "`tideline status` lists those that are"));
    }
    desk.sign(|author| edits.iter().try_for_each(|edit| author.edit(edit).map(drop)))?;
    let view = desk.dossier().now();
    let is_freed = |&it: &Key| it != who && view.roster().role(it).is_some() && !desk.open.bars(it);
    let freed = inheritance.barred.into_iter().filter(is_freed).map(|it| Person::of(&view, it));
    Ok(Settled { freed: freed.collect(), ..Settled::default() })
}

fn inheritance(desk: &mut Desk) -> Result<Inheritance, Problem> {
    let hint = "give the id of the new dossier, which `tideline list` shows";
    let unmoved = || Kind::Conflict.because("that dossier was not made by a move", hint);
    desk.open.inheritance().cloned().ok_or_else(unmoved)
}

impl Service {
    async fn trust_mover(&self, dossier: &str) -> Result<(), Problem> {
        let trust = |desk: &mut Desk| {
            let old = inheritance(desk)?.origin.dossier;
            desk.open.note_followed(old)?;
            Ok(desk.dossier().id())
        };
        self.bring_exhibits_along(self.with(dossier, trust).await?).await
    }

    /// Merging the work into the text could make sentences that nobody wrote, with nothing to mark
    /// them. So each document comes whole, for a person to compare.
    async fn copy_missed(&self, dossier: &str) -> Result<Settled, Problem> {
        let observe = |desk: &mut Desk| Ok((desk.dossier().id(), inheritance(desk)?));
        let (new, inheritance) = self.with(dossier, observe).await?;
        let is_trusted = inheritance.source().is_some_and(|it| it.is_mover_trusted);
        let origin = inheritance.origin;
        let from = origin.dossier;
        let copy = |desk: &mut Desk| desk.require_sound().map(|()| desk.dossier().clone());
        let (old, surveys) = (self.with(&from.to_string(), copy).await?, self.surveys.clone());
        if !is_trusted {
            let cause = "the mover is no admin of the old dossier, and would read what is copied";
            let hint =
                format!("if you mean that, first run `tideline move {new:.12} --trust-mover`");
            return Err(Kind::Forbidden.because(cause, hint));
        }
        let plan = move |here: &Dossier| {
            let Some(pointer) = origin.pointer(&old.now(), new) else {
                let cause = "your copy of the old dossier has no word of the move";
                return Err(Kind::Conflict.because(cause, "sync it with the mover"));
            };
            let (then, now) = (copied(&old, pointer.op), old.now());
            let listed = here.now().exhibits().into_iter().map(|it| it.id);
            let contents = Contents::of(&old, &surveys.places(&old));
            Ok(contents.missed(&then, &now, &here.now(), &BTreeSet::from_iter(listed)))
        };
        let sign = |desk: &mut Desk, contents: Contents| {
            let copied = contents.names();
            if !copied.is_empty() {
                desk.sign(|author| contents.write(author))?;
            }
            Ok(Settled { copied, ..Settled::default() })
        };
        let settled = self.plan_and_sign(&new.to_string(), plan, sign).await?;
        self.share_exhibits(from, new).await.map(|()| settled)
    }
}
