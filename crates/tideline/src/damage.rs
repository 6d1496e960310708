//! Telling the user what a damaged disk has lost, and letting them accept the loss.

use serde::{Deserialize, Serialize};
use tideline_core::{Dossier, Key, Role, Setting};
use tideline_node::OpenDossier;
use utoipa::ToSchema;

use crate::{Kind, Person, Problem, Service, count, service::Desk};

/// Something that was saved in a dossier here is missing, or cannot be applied. This lasts until
/// all of it has come back from a colleague or a bundle, or the loss is accepted.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Damage {
    /// The dossier's id.
    pub dossier: String,
    /// At least this many operations were saved here and are not applied.
    pub missing: usize,
    /// Who had been removed by a revocation that is missing. They are sent nothing new, even once
    /// the loss is accepted.
    pub barred: Vec<Person>,
    /// What is the matter, in sentences.
    pub message: String,
    /// What can be done.
    pub hint: String,
}

/// The user's word that what a damaged disk has lost need not be waited for.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct AcceptLoss {
    /// Whether people whose removal was lost may be members again.
    pub readmit: bool,
    /// Whether what is given up is the rest of a first copy, rather than what a disk has lost.
    pub half_copy: bool,
}

impl Damage {
    /// What is wrong with an open dossier, if anything.
    pub(crate) fn of(open: &OpenDossier) -> Option<Self> {
        Some(Self::describe(open.dossier(), &open.damage()?))
    }

    /// The bars that have outlasted an accepted loss, if there are any. One whose subject is no member here
    /// may still keep them out of a dossier that was moved from this one.
    fn of_bars(open: &OpenDossier) -> Option<Self> {
        let barred = open.report().barred;
        let damage = tideline_node::Damage { barred, ..Default::default() };
        (!damage.barred.is_empty() || open.has_lost_removals())
            .then(|| Self::describe(open.dossier(), &damage))
    }

    pub(crate) fn describe(dossier: &Dossier, damage: &tideline_node::Damage) -> Self {
        let (view, id) = (dossier.now(), dossier.id());
        let barred = Vec::from_iter(damage.barred.iter().map(|&who| Person::of(&view, who)));
        let title = view.title().map(|title| format!("{title:?} ")).unwrap_or_default();
        let mut sentences = vec![format!("Your copy of {title}({id:.12}) was damaged on disk.")];
        if damage.missing > 0 {
            let whose = if damage.has_own_work { ", including your own work" } else { "" };
            let missing = count(damage.missing, "saved operation");
            sentences.push(format!("It lacks at least {missing}{whose}."));
        }
        if damage.stranded > 0 {
            let stranded = count(damage.stranded, "operation");
            sentences.push(format!(
                "Of those, {stranded} cannot be applied but can still be read: see `tideline excluded`."
            ));
        }
        if damage.has_unlisted_blocks {
            sentences.push("Not all that it lost is known, so check who is a member.".into());
        } else if damage.has_lost_notices {
            sentences.push("It has lost word of a removal, so check who is a member.".into());
        } else if damage.has_permissions && barred.is_empty() {
            sentences.push("A change of permissions is missing.".into());
        }
        sentences.extend(barred.iter().map(|person| {
            format!("A removal that kept {person} out is missing; they are sent nothing new.")
        }));
        if damage.lacks_removal {
            let why = "Nor is anyone else for now, even by bundle, since they could pass it on.";
            let unnamed = "Nobody is sent anything new for now, even by bundle.";
            sentences.push(if barred.is_empty() { unnamed } else { why }.into());
            let alone = "So your new work is only on this disk, and a bundle is no backup of it.";
            sentences.push(alone.into());
        }
        let hint = format!(
            "sync with colleagues, or read a bundle from a backup; if nobody has what is missing, \
             run `tideline accept-loss {id:.8}`"
        );
        let (dossier, message) = (id.to_string(), sentences.join(" "));
        Self { dossier, missing: damage.missing, barred, message, hint }
    }
}

impl From<Damage> for Problem {
    fn from(damage: Damage) -> Self {
        Kind::Conflict.because(damage.message, damage.hint)
    }
}

/// The damage in every dossier that is known to have some.
pub async fn list_damage(service: &Service) -> Result<Vec<Damage>, Problem> {
    let mut all = Vec::new();
    for id in service.peer.damaged_dossiers() {
        // One that cannot be opened says so when it is used, and must not hide the others.
        all.extend(service.peer.with(id, |open| Damage::of(open)).await.ok().flatten());
    }
    Ok(all)
}

/// Stops waiting for what is missing, and answers with what that was.
pub async fn accept_loss(
    service: &Service,
    dossier: &str,
    AcceptLoss { readmit, half_copy }: AcceptLoss,
) -> Result<Damage, Problem> {
    if !readmit && !half_copy && !service.affairs.losses().is_empty() {
        // The dossier's own losses come first, since those are what the user has been shown.
        let if_sound = |desk: &mut Desk| {
            let is_sound = Damage::of(desk.open).is_none()
                && desk.open.lacks()(desk.dossier()).awaited.is_empty();
            Ok(is_sound.then(|| {
                receipt(desk, "This computer goes on without the records that its disk has lost.")
            }))
        };
        if let Some(receipt) = service.with(dossier, if_sound).await? {
            return service.affairs.accept_losses().await.map(|()| receipt);
        }
    }
    let accept = move |desk: &mut Desk| {
        if half_copy {
            return accept_half_copy(desk);
        }
        let Some(damage) =
            Damage::of(desk.open).or_else(|| Damage::of_bars(desk.open).filter(|_| readmit))
        else {
            desk.require_complete()?;
            return give_up_awaited(desk, readmit);
        };
        // An admin can do better than a bar, under which their edits still count.
        let can_remove = desk.require_applied(Role::Admin).is_ok() && !readmit;
        let view = desk.dossier().now();
        let is_member = |&who: &Key| view.permissions().roster.role(who).is_some();
        let barred = desk.open.damage().map(|it| it.barred).unwrap_or_default();
        if let Some(who) = barred.iter().copied().find(is_member).filter(|_| can_remove) {
            let person = Person::of(&view, who);
            let cause = format!("colleagues may take {person} for a member; remove them first");
            let hint = "use `tideline revoke`, or add --readmit if they may come back";
            return Err(Kind::Conflict.because(cause, hint));
        }
        if desk.require_applied(Role::Admin).is_ok() {
            tell_colleagues(desk, &barred, readmit)?;
        }
        // From now on a backup carries the stranded work.
        crate::backup::outdate_history(&desk.open.records())?;
        desk.open.accept_loss(readmit)?;
        Ok(damage)
    };
    service.with(dossier, accept).await
}

/// Signs word of the lost removals of the `barred`, or takes back the user's earlier word if they `readmit`.
/// It also gives up what is left only as the user's own notices, for which colleagues' backups would wait for ever.
fn tell_colleagues(desk: &mut Desk, barred: &[Key], readmit: bool) -> Result<(), Problem> {
    let (view, me) = (desk.dossier().now(), desk.me());
    let own = view.lost_removals().into_iter().filter(|&(_, op)| view.graph().author(op) == me);
    let people: Vec<Key> = match readmit {
        true => own.map(|(who, _)| who).collect(),
        false => barred.iter().copied().filter(|&who| who != me).collect(),
    };
    let permissions = desk.dossier().permissions();
    let notices =
        permissions.notice_entries().filter(|&it| permissions.ledger.get(it).author == me);
    let notices = notices.map(|it| permissions.ledger.id(it));
    let given_up = notices.filter(|&id| !view.has_given_up(me, id)).map(Setting::GivenUp);
    let lost = people.into_iter().map(|who| Setting::RemovalLost(who, !readmit));
    let edits = Vec::from_iter(lost.chain(given_up).map(|setting| view.set(setting)));
    if edits.is_empty() {
        return Ok(());
    }
    desk.sign(|author| edits.iter().try_for_each(|edit| author.edit(edit).map(drop)))
}

/// Stops waiting for work that colleagues have yet to send, so that backups pass without it.
fn give_up_awaited(desk: &mut Desk, readmit: bool) -> Result<Damage, Problem> {
    // Whoever asks to lift a bar that is not there has agreed to nothing else.
    if readmit || desk.open.lacks()(desk.dossier()).awaited.is_empty() {
        return Err(Kind::Conflict.because("this copy is not damaged", "nothing need be done"));
    }
    desk.open.give_up_lacks()?;
    Ok(receipt(desk, "Backups of this copy now pass without the work that it was waiting for."))
}

/// Lets someone whose colleagues are out of reach work with the part of a first copy that has arrived.
fn accept_half_copy(desk: &mut Desk) -> Result<Damage, Problem> {
    if desk.open.is_complete() {
        return Err(Kind::Conflict.because("this copy is complete", "leave out --half-copy"));
    }
    if desk.dossier().now().require(desk.me(), Role::Editor).is_err() {
        let cause = "the part that has arrived does not let you write, so nothing would be gained";
        return Err(Kind::Conflict.because(cause, "finish the first copy with `tideline sync`"));
    }
    desk.open.accept_half_copy()?;
    Ok(receipt(desk, "You can now work with the part of this dossier that has arrived."))
}

/// The answer when what is given up was never on this disk.
fn receipt(desk: &Desk, message: &str) -> Damage {
    Damage {
        dossier: desk.dossier().id().to_string(),
        missing: 0,
        barred: Vec::new(),
        message: message.into(),
        hint: "the rest still comes when you sync with a colleague".into(),
    }
}
