//! Giving people names, and making sure of who is meant.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tideline_core::{Dossier, Key, Role, Setting, View};
use utoipa::ToSchema;

use super::admission::Entrant;
use crate::{
    NameWarning, Person, Problem, Service, Signed, Viewed, fingerprint::fingerprint, lookup,
    service::Desk,
};

/// An admin can make any number of namesakes, and a few are enough to make the point.
const SIMILAR_LISTED: usize = 5;

/// Gives someone a name in one dossier.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Naming {
    /// Their key, the start of it, or their present name.
    pub who: String,
    /// The new name.
    pub name: String,
}

/// What to look at before signing something about a person, to be sure that it is the right one.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct IdentityCheck {
    /// Who, under the name that they would have afterwards.
    pub person: Person,
    /// The name that they would lose.
    pub former_name: Option<String>,
    /// Their key as words, to compare with what their own `tideline id` prints.
    pub fingerprint: String,
    /// Some of the others who could be mistaken for them.
    pub similar: Vec<Person>,
}

/// A key as words.
#[derive(Serialize, ToSchema)]
pub struct Fingerprint {
    /// The words.
    pub fingerprint: String,
}

/// Names someone.
pub async fn name(service: &Service, dossier: &str, request: Naming) -> Result<Signed, Problem> {
    lookup::new_person_name(&request.name)?;
    let carry_out = move |desk: &mut Desk| {
        desk.require(Role::Admin)?;
        let view = desk.dossier().now();
        let who = lookup::person(&view, &request.who)?;
        let rename = |key| view.set(Setting::PersonName(key, request.name.clone()));
        let is_alike = |&key: &Key| key != who && view.person_name(key) == view.person_name(who);
        let (edit, others) = (
            rename(who),
            Vec::from_iter(view.keys_of(who).into_iter().filter(is_alike).map(rename)),
        );
        let op = desk.sign(|author| {
            let op = author.edit(&edit)?;
            others.iter().try_for_each(|edit| author.edit(edit).map(drop)).map(|()| op)
        })?;
        Ok(desk.signed(op))
    };
    service.with_complete(dossier, carry_out).await
}

/// Who would get a name, and whether it could mislead.
pub async fn preview_name(
    service: &Service,
    dossier: &str,
    request: Naming,
) -> Result<Viewed<IdentityCheck>, Problem> {
    lookup::new_person_name(&request.name)?;
    let me = service.peer.key();
    let check = move |dossier: &Dossier| {
        let view = dossier.now();
        view.require(me, Role::Admin)?;
        let who = lookup::person(&view, &request.who)?;
        let entrant = Entrant::read(&request.who, None).ok().filter(|it| it.card.is_some());
        let keys = entrant.iter().flat_map(|it| it.keys.clone()).chain([who]);
        let check =
            IdentityCheck::of(&view, who, &keys.map(|it| (it, request.name.clone())).collect());
        Ok(IdentityCheck {
            fingerprint: entrant.map_or(check.fingerprint.clone(), |it| it.fingerprint()),
            ..check
        })
    };
    service.view(dossier, check).await
}

/// The fingerprint of any key or card.
pub async fn fingerprint_of(key: String) -> Result<Fingerprint, Problem> {
    Ok(Fingerprint { fingerprint: Entrant::read(&key, None)?.fingerprint() })
}

impl IdentityCheck {
    /// The check for someone who may be new to the dossier, as it would be once these names were given.
    pub(crate) fn of(view: &View, who: Key, new_names: &BTreeMap<Key, String>) -> Self {
        let name = new_names.get(&who).map(String::as_str).or(view.person_name(who));
        let twins = Vec::from_iter(view.people_keyed_like(who).take(SIMILAR_LISTED));
        let namesakes = name.into_iter().flat_map(|name| view.people_named_like(name));
        let namesakes = namesakes.filter(|it| {
            !view.are_one_person(*it, who) && !twins.contains(it) && !new_names.contains_key(it)
        });
        let namesakes = Vec::from_iter(namesakes.take(SIMILAR_LISTED));
        let warning = if !twins.is_empty() {
            Some(NameWarning::SimilarKey)
        } else if !namesakes.is_empty() {
            Some(NameWarning::SimilarName)
        } else {
            name.and_then(tideline_core::appearance::NameWarning::of).map(NameWarning::from)
        };
        let person = Person::new(who, name, warning);
        Self {
            former_name: Person::of(view, who).name.filter(|it| person.name.as_ref() != Some(it)),
            person,
            fingerprint: fingerprint(who),
            similar: twins.iter().chain(&namesakes).map(|&it| Person::of(view, it)).collect(),
        }
    }
}
