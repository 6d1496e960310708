//! Letting many people into many dossiers, with one preview and one yes.
//!
//! It only adds, and each dossier's grants are saved together. So it is safe to run again, however it ended.

use std::{collections::BTreeSet, sync::Arc};

use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tideline_core::{self as core, Dossier, Key, OpId, appearance::Appearance};
use utoipa::ToSchema;

use super::{enquiries::mark, staff};
use crate::{
    Kind, Problem, Role, Service,
    card_text::CardText,
    permissions::admission::{Admission, Door, Entrant},
    service::Desk,
};

/// How many dossiers are worked in at once.
const AT_ONCE: usize = 8;

/// Lets a team into some dossiers.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Onboard {
    /// The text of a CSV file, with the columns `name`, `card` and `team`. A whole key will do for a card.
    pub staff: String,
    /// Without one, everyone on the list.
    #[serde(default)]
    pub team: Option<String>,
    /// Reader or editor.
    pub role: Role,
    /// In each of which the user is an admin.
    pub dossiers: Vec<String>,
    /// The `outline` of a preview. Without it nothing is signed, and the answer is that preview.
    #[serde(default)]
    pub shown: Option<String>,
}

/// Lets in the other keys on a member's card, wherever the user is an admin, with the role that she has there.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields, default)]
pub struct AdmitCard {
    /// By default, the user's own.
    pub card: Option<String>,
    /// As for onboarding.
    pub shown: Option<String>,
}

/// Who is let in where, or would be.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Onboarded {
    /// Each person in each dossier.
    pub granted: Vec<Placed>,
    /// Those for whom nothing is signed.
    pub skipped: Vec<Skipped>,
    /// Each person who is let in anywhere, once.
    pub people: Vec<Newcomer>,
    /// What each of them gives `join-all`. It is the same for all, and lets nobody else in.
    pub invitation: String,
    /// Stands for these very grants.
    pub outline: String,
}

/// One person in one dossier.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Placed {
    /// Its id.
    pub dossier: String,
    /// Its name.
    pub title: Option<String>,
    /// Hers.
    pub name: String,
}

/// One for whom nothing is signed.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Skipped {
    /// Who, and where.
    #[serde(flatten)]
    pub place: Placed,
    /// Why not.
    pub why: String,
    /// Whether that is only because she is in already.
    pub is_member: bool,
}

/// Someone on the list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Newcomer {
    /// Her name.
    pub name: String,
    /// That of her card, or of her only key.
    pub fingerprint: String,
    /// How many of her keys are let in.
    pub keys: usize,
}

/// Who is to be let in, and how.
struct Intake {
    entrants: Vec<Entrant>,
    /// The role of newcomers. Without one, only members' further keys are let in.
    role: Option<core::Role>,
    unfit: BTreeSet<Key>,
}

/// What is to be signed in one dossier.
struct Share {
    admissions: Vec<Admission>,
    skipped: Vec<Skipped>,
    place: Placed,
}

/// Previews the grants that a list asks for, or signs them.
pub async fn onboard(service: &Service, request: Onboard) -> Result<Onboarded, Problem> {
    let Onboard { staff, team, role, dossiers, shown } = request;
    if role == Role::Admin {
        let cause = "a list makes only readers and editors";
        return Err(
            Kind::Invalid.because(cause, "appoint each admin apart, and compare fingerprints")
        );
    }
    let rows =
        service.aside(move || staff::of_team(staff::read(&staff)?, team.as_deref())).await??;
    let names = rows.iter().filter_map(|it| it.entrant.name.as_deref());
    let twins = rows.iter().zip(core::appearance::lookalikes(names)).filter(|it| it.1);
    staff::refuse(
        twins
            .map(|(row, _)| format!("row {}: its name looks like another's", row.number))
            .collect(),
    )?;
    let mut ids = Vec::new();
    for dossier in &dossiers {
        let id = service.find(dossier).await?;
        ids.extend((!ids.contains(&id)).then_some(id));
    }
    let entrants = rows.into_iter().map(|it| it.entrant).collect();
    service.let_in(ids, entrants, Some(role.into()), shown).await
}

/// Previews the grants that a member's card still needs, or signs them.
pub async fn admit_card(
    service: &Service,
    AdmitCard { card, shown }: AdmitCard,
) -> Result<Onboarded, Problem> {
    let none = || Kind::NotFound.because("you have no card", "`tideline device setup` makes one");
    let card = match card {
        Some(typed) => typed.parse::<CardText>()?.0,
        None => service.own_card().ok_or_else(none)?,
    };
    let mut summaries = service.peer.glance().await.0;
    summaries.retain(|it| {
        let is_in = card.keys().iter().any(|&key| it.is_member(key));
        is_in && it.role == Some(core::Role::Admin) && it.complete && it.moved_to.is_none()
    });
    let ids = summaries.iter().map(|it| it.id).collect();
    service.let_in(ids, vec![Entrant::with_card(card, None)], None, shown).await
}

impl Service {
    /// Lets the further keys of a new dossier's founders in. If that is cut short, `device admit` finishes it.
    pub(crate) async fn admit_founders(
        &self,
        dossier: &str,
        cards: Vec<core::KeyCard>,
    ) -> Result<(), Problem> {
        let mut entrants = Vec::<Entrant>::new();
        for card in cards {
            let is_new =
                entrants.iter().all(|it| it.keys.iter().all(|key| !card.keys().contains(key)));
            entrants.extend(is_new.then(|| Entrant::with_card(card, None)));
        }
        if entrants.is_empty() {
            return Ok(());
        }
        let unfit = self.unfit_keys(entrants.iter().map(|it| &it.keys[..]));
        let intake = Intake { entrants, role: None, unfit };
        self.with(dossier, move |desk| intake.plan(desk)?.sign(desk).map(drop)).await
    }

    async fn let_in(
        &self,
        ids: Vec<OpId>,
        entrants: Vec<Entrant>,
        role: Option<core::Role>,
        shown: Option<String>,
    ) -> Result<Onboarded, Problem> {
        let unfit =
            self.hear_of_unfit_keys(Vec::from_iter(entrants.iter().map(|it| &it.keys[..]))).await;
        let intake = Arc::new(Intake { entrants, role, unfit });
        let plan = |id: OpId| {
            let intake = intake.clone();
            async move { self.with(&id.to_string(), move |desk| intake.plan(desk)).await }
        };
        let shares = stream::iter(ids).map(plan).buffered(AT_ONCE).collect::<Vec<_>>().await;
        let mut shares = shares.into_iter().collect::<Result<Vec<_>, _>>()?;
        let outline = mark(shares.iter().map(Share::outline));
        if let Some(shown) = shown {
            if shown != outline {
                let cause = "nothing was signed, since this would no longer do what you were shown";
                return Err(Kind::Conflict.because(cause, "ask again to see anew"));
            }
            let sign = |share: Share| Box::pin(self.sign_share(share, intake.clone()));
            let signed = stream::iter(shares).map(sign).buffered(AT_ONCE).collect::<Vec<_>>().await;
            shares = signed.into_iter().collect::<Result<_, _>>()?;
        }
        let mut all = Onboarded {
            outline,
            invitation: self.peer.own_ticket().to_string(),
            ..Onboarded::default()
        };
        let mut listed = BTreeSet::new();
        for Share { admissions, mut skipped, place } in shares {
            for Admission { entrant, grants, name, .. } in admissions {
                let name = name.unwrap_or_default();
                all.granted.push(Placed { name: name.clone(), ..place.clone() });
                if listed.insert(entrant.keys[0]) {
                    all.people.push(Newcomer {
                        name,
                        fingerprint: entrant.fingerprint(),
                        keys: grants.len(),
                    });
                }
            }
            all.skipped.append(&mut skipped);
        }
        Ok(all)
    }

    /// Signs what was planned, in the job that checks that it is still the plan.
    async fn sign_share(&self, shown: Share, intake: Arc<Intake>) -> Result<Share, Problem> {
        let dossier = shown.place.dossier.clone();
        let sign = move |desk: &mut Desk| {
            let share = intake.plan(desk)?;
            if share.outline() != shown.outline() {
                return Err(Kind::Conflict.because(
                    format!(
                        "{:?} has just changed, so nothing was signed there",
                        share.place.title.unwrap_or_default()
                    ),
                    "ask again; what was signed elsewhere is skipped",
                ));
            }
            share.sign(desk)
        };
        self.with(&dossier, sign).await
    }
}

impl Share {
    fn sign(self, desk: &mut Desk) -> Result<Self, Problem> {
        if !self.admissions.is_empty() {
            desk.sign(|author| Admission::sign_all(&self.admissions, author))?;
        }
        Ok(self)
    }

    fn outline(&self) -> String {
        let grants = self.admissions.iter().map(|it| format!("{:?} {:?}", it.name, it.grants));
        mark([self.place.dossier.clone()].into_iter().chain(grants))
    }
}

impl Intake {
    fn plan(&self, desk: &mut Desk) -> Result<Share, Problem> {
        let title = desk.dossier().now().title().map(String::from);
        let named = |Problem { kind, cause, hint }| {
            kind.because(format!("in {:?}, {cause}", title.as_deref().unwrap_or_default()), hint)
        };
        desk.require_sound().and_then(|()| desk.require(core::Role::Admin)).map_err(named)?;
        let inheritance = desk.open.inheritance().cloned();
        let dossier = desk.dossier();
        let door =
            Door { dossier, inheritance: inheritance.as_ref(), me: desk.me(), unfit: &self.unfit };
        let place = Placed { dossier: dossier.id().to_string(), title, name: String::new() };
        let (mut admissions, mut skipped) = (Vec::new(), Vec::new());
        let names = std::cell::LazyCell::new(|| names_in(dossier));
        for entrant in &self.entrants {
            let is_taken = |name: &String| {
                let name = Appearance::of(name);
                names.iter().any(|it| it.resembles(&name))
            };
            let outcome = match (entrant.role_in(dossier), self.role) {
                // A stale copy could otherwise give the spare keys of someone who has just been removed a place.
                (Some(_), Some(_)) | (None, None) => Ok(None),
                (Some(role), None) | (None, Some(role)) => {
                    door.admission(entrant, role).map_err(|it| it.cause)
                }
            };
            let (why, is_member) = match outcome {
                Ok(Some(_)) if entrant.name.as_ref().is_some_and(is_taken) => {
                    ("someone there has that name, or one like it, and other keys".into(), false)
                }
                Ok(Some(admission)) => {
                    admissions.push(admission);
                    continue;
                }
                Ok(None) => ("they are a member already".into(), true),
                Err(cause) => (cause, false),
            };
            let known = || {
                entrant
                    .keys
                    .iter()
                    .find_map(|&key| dossier.now().person_name(key).map(String::from))
            };
            let name = entrant.name.clone().or_else(known).unwrap_or_default();
            skipped.push(Skipped { place: Placed { name, ..place.clone() }, why, is_member });
        }
        Ok(Share { admissions, skipped, place })
    }
}

/// How the names of a dossier's people look, the removed among them.
fn names_in(dossier: &Dossier) -> Vec<Appearance> {
    let view = dossier.now();
    let names =
        BTreeSet::from_iter(view.roster().people().filter_map(|(who, _)| view.person_name(who)));
    names.into_iter().map(Appearance::of).collect()
}
