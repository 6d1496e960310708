//! Previewing and signing what a person intends.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tideline_core::{
    Dossier, Inheritance, Key, Signer,
    graph::{Cut, Name},
};
use tideline_node::Barred;
use utoipa::{IntoParams, ToSchema};

use super::{
    admission::{Admission, Door, Entrant},
    consequences::{Change, Consequences},
    droppable::Droppable,
    finality,
    forgotten_votes::{self, Round},
    intention::{Grant, Intention, Propose, Repair, ReplaceKey, Revoke, Subject, Vote, VoteOut},
    outline::Outline,
    own_bars,
    plan::Plan,
    readmission::Readmission,
    risks::Risks,
    showing,
    unordered::UnorderedAct,
};
use crate::{
    Kind, Problem, Removal, Service, Signed, card_text::CardText, moving::new_keys::NewKeys,
    service::Desk,
};

/// In an outline, comes before the digest of the new keys that its preview named.
const NEW_KEYS: char = '~';

/// What the person agreed to, if they were asked.
#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Agreement {
    /// The `outline` of the preview, as for `sign`, which also takes one that is too long for a URL.
    pub shown: Option<String>,
}

/// A yes to a preview.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Consent {
    /// What was previewed.
    pub act: Intention,
    /// The `outline` of the preview.
    pub shown: String,
}

/// An act that is durable.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Acted {
    /// The charter that it wrote, if any, since that is what others vote for. Otherwise its first
    /// operation, or the grant of a demotion.
    #[serde(flatten)]
    pub signed: Signed,
    /// Whether the person whom it removes, or whose removal it confirms, can still undo that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub removal: Option<Removal>,
    /// Whether that removal, though final, lapses if a senior removes its author before hearing of it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_lapse: bool,
    /// If it is a removal, everyone else whose role it changed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub others: Vec<Change>,
    /// Whose steps are still missing, in sentences.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub missing_steps: Vec<String>,
    /// What it changed, in sentences, if its subject signed more after the preview.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub meanwhile: Vec<String>,
    /// If it was not previewed, what the signer should still see to, in sentences.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cautions: Vec<String>,
}

/// A grant that is durable.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Granted {
    /// The grant.
    #[serde(flatten)]
    pub acted: Acted,
    /// What its holder needs to join.
    pub ticket: String,
}

/// What an act would change.
pub async fn preview(
    service: &Service,
    dossier: &str,
    risks: Risks,
    intention: Intention,
) -> Result<Consequences, Problem> {
    service.foresee(dossier, intention, risks).await
}

/// Signs exactly the operations that a preview described.
pub async fn sign(
    service: &Service,
    dossier: &str,
    mut agreement: Agreement,
    risks: Risks,
    Consent { act, shown }: Consent,
) -> Result<Granted, Problem> {
    agreement.shown = Some(shown);
    service.act_and_invite(dossier, act, agreement, risks).await
}

/// Gives someone a role.
pub async fn grant(
    service: &Service,
    dossier: &str,
    agreement: Agreement,
    risks: Risks,
    request: Grant,
) -> Result<Granted, Problem> {
    service.act_and_invite(dossier, Intention::Grant(request), agreement, risks).await
}

/// Removes someone.
pub async fn revoke(
    service: &Service,
    dossier: &str,
    agreement: Agreement,
    risks: Risks,
    request: Revoke,
) -> Result<Acted, Problem> {
    service.act(dossier, Intention::Revoke(request), agreement, risks).await
}

/// Takes the next step toward making a removal final, or adopts one that lapsed.
pub async fn confirm(
    service: &Service,
    dossier: &str,
    agreement: Agreement,
    risks: Risks,
    request: Subject,
) -> Result<Acted, Problem> {
    service.act(dossier, Intention::Confirm(request), agreement, risks).await
}

/// Contests one's own removal.
pub async fn contest(
    service: &Service,
    dossier: &str,
    agreement: Agreement,
    risks: Risks,
) -> Result<Acted, Problem> {
    service.act(dossier, Intention::Contest, agreement, risks).await
}

/// Removes someone if they are still a member, and casts a trustee's vote to make that final.
pub async fn vote_out(
    service: &Service,
    dossier: &str,
    agreement: Agreement,
    risks: Risks,
    request: VoteOut,
) -> Result<Acted, Problem> {
    service.act(dossier, Intention::VoteOut(request), agreement, risks).await
}

/// Replaces a lost key.
pub async fn replace_key(
    service: &Service,
    dossier: &str,
    agreement: Agreement,
    risks: Risks,
    request: ReplaceKey,
) -> Result<Granted, Problem> {
    service.act_and_invite(dossier, Intention::ReplaceKey(request), agreement, risks).await
}

/// Writes a new charter, and votes for it.
pub async fn propose(
    service: &Service,
    dossier: &str,
    agreement: Agreement,
    risks: Risks,
    request: Propose,
) -> Result<Acted, Problem> {
    service.act(dossier, Intention::Propose(request), agreement, risks).await
}

/// Votes for a charter, or for a grant or revocation.
pub async fn vote(
    service: &Service,
    dossier: &str,
    agreement: Agreement,
    risks: Risks,
    request: Vote,
) -> Result<Acted, Problem> {
    service.act(dossier, Intention::Vote(request), agreement, risks).await
}

/// Votes for the charter that would repair the line, writing it if nobody has.
pub async fn repair(
    service: &Service,
    dossier: &str,
    agreement: Agreement,
    risks: Risks,
    request: Repair,
) -> Result<Acted, Problem> {
    service.act(dossier, Intention::Repair(request), agreement, risks).await
}

impl Service {
    /// Brings back the work that is set aside, if an act names an operation that is not loaded.
    async fn load_named(&self, dossier: &str, intention: &Intention) -> Result<(), Problem> {
        let (drops, upholds) = intention.named_motions();
        let mut named = [drops, upholds].concat();
        named.extend(intention.since().map(String::from));
        if let Intention::Vote(Vote { op, .. }) | Intention::Repair(Repair { undo: Some(op), .. }) =
            intention
        {
            named.push(op.clone());
        }
        if !named.is_empty() && self.has_set_aside(dossier).await? {
            self.load_past(dossier, move |past| past.operations(&named).map(drop)).await?;
        }
        Ok(())
    }

    /// If an act gives a seat, the keys that are known to be lost, or to have left.
    async fn unfit_for(&self, intention: &Intention) -> BTreeSet<Key> {
        match intention {
            Intention::Grant(Grant { who, .. }) => match CardText::find(who) {
                Some(Ok(card)) => self.hear_of_unfit_keys([card.keys()]).await,
                _ => self.struck_keys(),
            },
            Intention::ReplaceKey(_) => self.struck_keys(),
            _ => BTreeSet::new(),
        }
    }

    /// Works out on a copy what an act would change.
    pub(crate) async fn foresee(
        &self,
        dossier: &str,
        intention: Intention,
        risks: Risks,
    ) -> Result<Consequences, Problem> {
        self.peer.await_completion(self.find(dossier).await?).await;
        self.load_named(dossier, &intention).await?;
        let Round { unheard, forgotten } = self.make_round(dossier, &intention).await?;
        let (asked, unfit) = (intention.clone(), self.unfit_for(&intention).await);
        let copies = move |desk: &mut Desk| {
            let report = desk.open.report();
            let whole_copy = (report.set_aside > 0).then(|| desk.open.whole_copy());
            Ok((Basis::of(desk, &asked, &unfit)?, whole_copy, report))
        };
        let ((mut basis, whole_copy, report), peer) =
            (self.with(dossier, copies).await?, self.peer.clone());
        basis.awaited.extend(forgotten);
        let foresee = move || {
            let plan = basis.plan(&intention, &risks, peer.signer())?;
            risks.check(&plan, &report, &basis.awaited)?;
            let vote_doubt = forgotten_votes::doubt(&plan, &report, &basis.awaited);
            let (silence, unordered) =
                (forgotten_votes::note(&plan, &unheard), plan.unordered.clone());
            let outline = Outline::of(&intention, &plan)?;
            // Work that is set aside comes back if the revocation behind it falls.
            let whole =
                whole_copy.filter(|_| !plan.only_grants()).map(|make| make()).transpose()?;
            let departure = plan.departure();
            let consequences = match &whole.flatten() {
                Some(whole) => Consequences::in_full(&plan.with_all_work(whole)?, &outline),
                None => Consequences::in_full(&plan, &outline),
            };
            let mut consequences = Consequences { vote_doubt, unordered, ..consequences? };
            consequences.notes.extend(silence);
            Ok::<_, Problem>((consequences, departure))
        };
        let (mut consequences, departure) = self.aside(foresee).await??;
        if let Some(departure) = departure {
            consequences.cautions.extend(departure.cautions(self).await);
            consequences.notes.extend(departure.only_here());
            let new_keys = departure.new_keys(self).await;
            if !new_keys.is_empty() {
                consequences.outline += &format!("{NEW_KEYS}{}", NewKeys::digest(&new_keys));
                consequences.cautions.extend(new_keys.into_iter().map(|it| it.caution));
            }
        }
        Ok(consequences)
    }

    /// Signs what was shown, or if nothing was, plans afresh. That is one job, so that nothing can
    /// arrive between the check and the act.
    pub(super) async fn act(
        &self,
        dossier: &str,
        intention: Intention,
        agreement: Agreement,
        risks: Risks,
    ) -> Result<Acted, Problem> {
        let parts =
            agreement.shown.as_deref().map(|it| it.split_once(NEW_KEYS).unwrap_or((it, "")));
        let (outline, new_keys_shown) = parts.unzip();
        let outline = outline.map(Outline::parse).transpose()?;
        self.peer.await_completion(self.find(dossier).await?).await;
        self.load_named(dossier, &intention).await?;
        let round = match outline {
            None => self.make_round(dossier, &intention).await?,
            Some(_) => Round::default(),
        };
        let (peer, unfit) = (self.peer.clone(), self.unfit_for(&intention).await);
        let carry_out = move |desk: &mut Desk| {
            let mut basis = Basis::of(desk, &intention, &unfit)?;
            basis.awaited.extend(round.forgotten);
            let plan = match &outline {
                Some(outline) => {
                    let mut plan = outline.plan(&intention, &basis.copy, peer.signer())?;
                    plan.note_readmissions(&intention, basis.inheritance.as_ref(), &basis.struck)?;
                    plan
                }
                None => checked_unshown(basis.plan(&intention, &risks, peer.signer())?)?,
            };
            risks.check(&plan, &desk.open.report(), &basis.awaited)?;
            plan.require_readmissions_named(&Risks::named(&risks.readmit, &basis.copy.now())?)?;
            let shown_to = Risks::named(&risks.show_to, &basis.copy.now())?;
            showing::require_named(&plan, &shown_to)?;
            let mut principal = plan.principal();
            if let Some(admission) = &basis.admission {
                plan.require_grants_of(admission)?;
                principal = desk
                    .sign(|author| Admission::sign_all(std::slice::from_ref(admission), author))?;
            } else if plan.repeated_vote.is_some() {
                showing::record(desk, &plan, &shown_to)?;
            } else {
                desk.sign(|author| plan.sign(author))?;
                // The act is signed. Without this record nothing is shown, and an alert asks again.
                _ = showing::record(desk, &plan, &shown_to);
            }
            let view = desk.dossier().now();
            let cautions = plan.readmissions.iter().map(Readmission::caution);
            let cautions = cautions
                .chain(own_bars::caution(&plan))
                .chain(plan.keys_left_in())
                .filter(|_| outline.is_none());
            let acted = Acted {
                signed: desk.signed(principal),
                removal: plan.removal(&view),
                may_lapse: plan.removed.is_some_and(finality::may_lapse(&view)),
                others: plan.others_affected(),
                missing_steps: plan.missing_steps(),
                meanwhile: Vec::new(),
                cautions: cautions.collect(),
            };
            let departure = plan.departure();
            Ok((acted, departure, outline.map(|outline| (outline, basis.copy))))
        };
        let (mut acted, departure, shown) = self.with_first(dossier, carry_out).await?;
        if let Some(departure) = &departure {
            let new_keys = departure.new_keys(self).await;
            if new_keys_shown.is_none() {
                acted.cautions.extend(new_keys.iter().map(|it| it.caution.clone()));
            }
            if new_keys_shown.is_none_or(|it| it == NewKeys::digest(&new_keys)) {
                departure.spare(self, new_keys).await;
            }
        }
        if let Some((outline, before)) = shown {
            acted.meanwhile = self.meanwhile(outline, before).await;
        } else if let Some(departure) = departure {
            acted.cautions.extend(departure.cautions(self).await);
            acted.cautions.extend(departure.only_here());
        }
        Ok(acted)
    }

    /// What the person must be told has happened since their preview. Finding that costs as much as a
    /// preview, so saves do not wait for it. The act is signed by now, so nothing here can fail it.
    async fn meanwhile(&self, outline: Outline, before: Dossier) -> Vec<String> {
        let peer = self.peer.clone();
        let news = self.aside(move || outline.news(&before, peer.signer())).await.flatten();
        news.unwrap_or_else(|problem| {
            let opening =
                "You signed only what you were shown. Whether more had arrived is unknown";
            vec![format!("{opening}: {}.", problem.cause)]
        })
    }

    async fn act_and_invite(
        &self,
        dossier: &str,
        intention: Intention,
        agreement: Agreement,
        risks: Risks,
    ) -> Result<Granted, Problem> {
        let ticket = self.peer.ticket(self.find(dossier).await?).to_string();
        Ok(Granted { acted: self.act(dossier, intention, agreement, risks).await?, ticket })
    }
}

/// All that an act is planned on.
pub(super) struct Basis {
    copy: Dossier,
    /// What each connected peer is known to hold.
    holdings: Vec<(Key, Cut)>,
    barred: Barred,
    /// What colleagues have shown, and have yet to send.
    pub awaited: Vec<(Key, Name)>,
    inheritance: Option<Inheritance>,
    /// The keys that get a seat only if the signer names them. Those of a card are for its admission to judge.
    struck: BTreeSet<Key>,
    /// What a grant to a card has to record, unless that is all there.
    admission: Option<Admission>,
}

impl Basis {
    pub fn of(
        desk: &mut Desk,
        intention: &Intention,
        unfit: &BTreeSet<Key>,
    ) -> Result<Self, Problem> {
        desk.require_complete()?;
        let holdings = desk.open.holdings().map(|(peer, held)| (peer, held.clone())).collect();
        // A removal must not wait for an earlier dossier to load.
        let gives_a_seat = matches!(intention, Intention::Grant(_) | Intention::ReplaceKey(_));
        let inheritance = gives_a_seat.then(|| desk.open.inheritance().cloned()).flatten();
        let (barred, awaited) = (desk.open.barred(), desk.open.awaited_work());
        let mut admission = None;
        if let Intention::Grant(Grant { who, role, name, .. }) = intention
            && let Some(card) = CardText::find(who).transpose()?
        {
            name.as_deref().map_or(Ok(()), crate::lookup::new_person_name)?;
            let door = Door {
                dossier: desk.dossier(),
                inheritance: inheritance.as_ref(),
                me: desk.me(),
                unfit,
            };
            admission = door.admission(&Entrant::with_card(card, name.clone()), (*role).into())?;
        }
        let struck = if admission.is_none() { unfit.clone() } else { BTreeSet::new() };
        let copy = desk.dossier().clone();
        Ok(Self { copy, holdings, barred, awaited, inheritance, struck, admission })
    }

    pub fn plan<'a>(
        &'a self,
        intention: &Intention,
        risks: &Risks,
        signer: &'a Signer,
    ) -> Result<Plan<'a>, Problem> {
        let view = self.copy.now();
        let order = risks.order(&view)?;
        let mut plan = match &self.admission {
            Some(admission) => Plan::admitting(admission, &self.copy, signer)?,
            None => Plan::make_in_order(intention, &self.copy, &self.holdings, order, signer)?,
        };
        if let Some((who, moment)) = plan.removed.zip(plan.moment.as_ref()) {
            plan.unordered = UnorderedAct::all(&view, who, moment, &self.awaited)?;
        }
        plan.note_replaced_bar(&self.barred);
        plan.remove_the_freed(&self.barred, &Risks::named(&risks.keep, &self.copy.now())?)?;
        plan.note_readmissions(intention, self.inheritance.as_ref(), &self.struck)?;
        Ok(plan)
    }
}

/// A plan that nobody has previewed, unless it is one that must be checked first.
fn checked_unshown(plan: Plan) -> Result<Plan, Problem> {
    Droppable::refusal(&Droppable::all_of(&plan)).map_or(Ok(()), Err)?;
    UnorderedAct::refusal(&plan.unordered).map_or(Ok(()), Err)?;
    match &plan.unchecked_promotion {
        None => Ok(plan),
        Some(person) => Err(Kind::Conflict.because(
            "nothing was signed, since a promotion by name must be checked first",
            format!("if you mean {person}, add --yes or give their key, {}", person.key),
        )),
    }
}
