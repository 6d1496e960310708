//! Going to any dossier, document or exhibit by part of its name.

use std::time::Duration;

use futures_util::future::join_all;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tideline_core::OpId;
use tideline_node::Loan;
use tideline_store::record;
use utoipa::{IntoParams, ToSchema};

use crate::{
    Problem, Service,
    dossiers::natural_order,
    notes::{Note, Noted, encode},
    search::folding::folded,
};

/// So many are taken in at a glance.
const LISTED: usize = 12;
/// The answer waits so long for the names in a dossier that has changed.
const PATIENCE: Duration = Duration::from_millis(150);

/// The names of a dossier's listed documents and exhibits: a list of [`Named`].
pub(crate) static NAMES: Note = Note { record: record::NAMES, inputs: &[], make: names };

#[derive(Encode, Decode)]
struct Named<'a> {
    #[n(0)]
    is_exhibit: bool,
    #[b(1)]
    id: &'a str,
    #[b(2)]
    name: &'a str,
    #[b(3)]
    folded: &'a str,
}

/// What to look for among names.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Sought {
    /// Each must be in the name, or in that of its dossier.
    pub words: Option<String>,
    /// The id of the dossier whose places come first. With no words, only those are given.
    pub near: Option<String>,
}

/// The places whose names fit.
#[derive(Serialize, ToSchema)]
pub struct NamedPlaces {
    /// The first twelve.
    pub listed: Vec<NamedPlace>,
    /// How many there are.
    pub total: usize,
    /// Whether some dossier has yet to be looked at, so that asking again may give more.
    pub is_looking: bool,
}

/// A dossier, or a document or an exhibit in one.
#[derive(Serialize, ToSchema)]
pub struct NamedPlace {
    /// The id of the dossier.
    pub dossier: String,
    /// Its name.
    pub dossier_name: String,
    /// The id of the document or exhibit, unless this is the dossier itself.
    pub id: Option<String>,
    /// Its name.
    pub name: String,
    /// Whether it is an exhibit.
    pub is_exhibit: bool,
}

/// The places with some words in their names: first in the near dossier, then dossiers, then the rest.
pub async fn places(
    service: &Service,
    Sought { words, near }: Sought,
) -> Result<NamedPlaces, Problem> {
    let words = folded(&words.unwrap_or_default());
    let near = near.and_then(|it| it.parse::<OpId>().ok());
    let mut ids = service.peer.dossiers();
    ids.retain(|&id| near.is_none_or(|near| near == id) || !words.trim().is_empty());
    let wants_names = near.is_some() || !words.trim().is_empty();
    let read = async |&id: &OpId| {
        let title = service.peer.known_summary(id).and_then(|it| it.title).unwrap_or_default();
        let names = match (wants_names, near == Some(id)) {
            (false, _) => None,
            (true, true) => service.note(id, &NAMES).await.ok(),
            (true, false) => service.note_within(id, &NAMES, PATIENCE).await,
        };
        (id, title, names)
    };
    let mut all = join_all(ids.iter().map(read)).await;
    let is_looking = wants_names
        && all.iter().any(|(id, _, names)| names.is_none() && service.notes.failure(*id).is_none());
    all.sort_by_cached_key(|(_, title, _)| natural_order(title));
    service.aside(move || NamedPlaces { is_looking, ..choose(&all, &words, near) }).await
}

fn choose(all: &[(OpId, String, Option<Noted>)], words: &str, near: Option<OpId>) -> NamedPlaces {
    let words = Vec::from_iter(words.split_whitespace());
    let mut fitting = Vec::new();
    for (id, title, names) in all {
        let (is_near, folded_title) = (near == Some(*id), folded(title));
        let rest = Vec::from_iter(words.iter().filter(|it| !folded_title.contains(**it)));
        if rest.is_empty() && !is_near {
            fitting.push((1, id, title, None));
        }
        // A dossier's name narrows a search down, but does not make all that is in it fit.
        let wanted = if rest.is_empty() { Vec::from_iter(&words) } else { rest };
        let names: Vec<Named> = names.as_ref().and_then(|it| it.value().ok()).unwrap_or_default();
        let fit =
            names.into_iter().filter(|it| wanted.iter().all(|word| it.folded.contains(**word)));
        fitting.extend(fit.map(|it| (if is_near { 0 } else { 2 }, id, title, Some(it))));
    }
    fitting.sort_by_key(|it| it.0);
    let describe = |(_, dossier, title, named): &(u8, &OpId, &String, Option<Named>)| NamedPlace {
        dossier: dossier.to_string(),
        dossier_name: (*title).clone(),
        id: named.as_ref().map(|it| it.id.into()),
        name: named.as_ref().map_or(title.as_str(), |it| it.name).into(),
        is_exhibit: named.as_ref().is_some_and(|it| it.is_exhibit),
    };
    let listed = fitting.iter().take(LISTED).map(describe).collect();
    NamedPlaces { listed, total: fitting.len(), is_looking: false }
}

fn names(_: &Service, loan: &Loan) -> Result<Vec<u8>, Problem> {
    let view = loan.dossier.now();
    let documents = view.documents().into_iter().map(|it| (false, it.id.to_string(), it.name));
    let exhibits = view.exhibits().into_iter().filter(|it| !it.is_deleted);
    let all = documents.chain(exhibits.map(|it| (true, it.id.to_string(), it.name)));
    let mut all = Vec::from_iter(all.map(|it| (folded(&it.2), it)));
    all.sort_by_cached_key(|(_, (is_exhibit, _, name))| (*is_exhibit, natural_order(name)));
    let named = all.iter().map(|(folded, (is_exhibit, id, name))| Named {
        is_exhibit: *is_exhibit,
        id,
        name,
        folded,
    });
    encode(&Vec::from_iter(named))
}
