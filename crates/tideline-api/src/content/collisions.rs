//! Places where people replaced the same text at the same time: reading them, and choosing.

use std::collections::BTreeMap;

use axum::{
    Json,
    extract::{Path, State},
    response::Response,
};
use serde::{Deserialize, Serialize};
use tideline_core::{self as core, Choice, Dossier};
use utoipa::ToSchema;

use super::surroundings::surroundings;
use crate::{Answer, Kind, Person, Problem, Service, Signed, service::Desk};

/// A list ends after so many collisions, or once its texts are so long. Choosing brings up the rest.
const LISTED: usize = 200;
const LISTED_BYTES: usize = 1 << 20;
const PEOPLE_LISTED: usize = 16;

/// The collisions that are waiting for someone to choose.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Collisions {
    /// How many there are.
    pub total: usize,
    /// The first of them, in an order that is the same on every peer.
    pub listed: Vec<Collision>,
}

/// A stretch of text that several people replaced, none having seen the others' changes, and that
/// now reads as none of them wrote it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Collision {
    /// The same on every peer. It changes if the wordings do, so nobody chooses one unseen.
    pub id: String,
    /// The id of its document.
    pub document: String,
    /// That document's name.
    pub document_name: String,
    /// Its position in the present text.
    pub at: u32,
    /// The text just before.
    pub before: String,
    /// How it reads now.
    pub text: String,
    /// The text just after.
    pub after: String,
    /// What can be chosen in place of `text`.
    pub wordings: Vec<Wording>,
}

/// How one side of a collision wrote it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Wording {
    /// Whose it is. There are several if they wrote the same.
    pub authors: Vec<Person>,
    /// The first few others who have added to it or deleted from it.
    pub changed_by: Vec<Person>,
    /// The text.
    pub text: String,
}

/// Which wording a collision is to have.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Choose {
    /// The collision's id, or a unique start of it.
    pub collision: String,
    /// An index into its wordings. With none, the text stays as it is.
    pub wording: Option<usize>,
}

/// The collisions in the documents that are not deleted.
#[utoipa::path(get, path = "/api/dossiers/{dossier}/collisions",
    responses((status = OK, body = Collisions)))]
pub(crate) async fn collisions(
    State(service): State<Service>,
    Path(dossier): Path<String>,
) -> Result<Response, Problem> {
    let list = |dossier: &Dossier| {
        let all = find(dossier);
        Ok(Json(Collisions { total: all.len(), listed: listed(dossier, &all) }))
    };
    service.view(&dossier, list).await
}

/// Settles a collision for everyone.
#[utoipa::path(post, path = "/api/dossiers/{dossier}/choose",
    request_body = Choose, responses((status = OK, body = Signed)))]
pub(crate) async fn choose(
    State(service): State<Service>,
    Path(dossier): Path<String>,
    Json(request): Json<Choose>,
) -> Answer<Signed> {
    let sign = |desk: &mut Desk, choice: Choice| {
        let first = desk.dossier().graph().end();
        desk.sign(|author| author.choose(&choice))?;
        Ok(Json(desk.signed(first)))
    };
    service.plan_and_sign(&dossier, move |dossier| request.plan(dossier), sign).await
}

impl Choose {
    fn plan(&self, dossier: &Dossier) -> Result<Choice, Problem> {
        let all = find(dossier);
        let described = listed(dossier, &all).into_iter().zip(&all);
        let mut matches = described.filter(|(it, _)| it.id.starts_with(&self.collision));
        let hint = "`tideline collisions` lists them as they are now";
        let collision = match (matches.next(), matches.next()) {
            (Some((_, (collision, _))), None) => collision,
            (Some(_), Some(_)) => {
                return Err(Kind::Invalid.because("several collisions begin that way", hint));
            }
            (None, _) => {
                let cause = "that collision has been settled, or its text has changed";
                return Err(Kind::NotFound.because(cause, hint));
            }
        };
        let missing = || Kind::Invalid.because("that collision has no such wording", hint);
        let wording = self.wording.map(|index| collision.wordings.get(index).ok_or_else(missing));
        Ok(dossier.plan_choice(collision, wording.transpose()?)?)
    }
}

/// The collisions in the listed documents, each with its document.
pub(crate) fn find(dossier: &Dossier) -> Vec<(core::Collision, core::Document)> {
    let documents =
        BTreeMap::from_iter(dossier.now().documents().into_iter().map(|it| (it.root, it)));
    let placed =
        |it: core::Collision| documents.get(&it.root).cloned().map(|document| (it, document));
    dossier.collisions().into_iter().filter_map(placed).collect()
}

fn listed(dossier: &Dossier, all: &[(core::Collision, core::Document)]) -> Vec<Collision> {
    let (mut listed, mut bytes) = (Vec::new(), 0);
    for (collision, document) in all.iter().take(LISTED) {
        let described = describe(dossier, collision, document);
        bytes += described.text.len();
        bytes += described.wordings.iter().map(|wording| wording.text.len()).sum::<usize>();
        listed.push(described);
        if bytes > LISTED_BYTES {
            break;
        }
    }
    listed
}

fn describe(
    dossier: &Dossier,
    collision: &core::Collision,
    document: &core::Document,
) -> Collision {
    let (view, graph) = (dossier.now(), dossier.graph());
    let people = |keys: &[core::Key]| {
        keys.iter().take(PEOPLE_LISTED).map(|&key| Person::of(&view, key)).collect()
    };
    let wordings = Vec::from_iter(collision.wordings.iter().map(|wording| Wording {
        authors: people(&wording.authors),
        changed_by: people(&dossier.changers(collision, wording)),
        text: dossier.text_with(collision, wording),
    }));
    let sides = Vec::from_iter(collision.unsettled.iter().map(|&op| graph.id(op).to_string()));
    let texts = Vec::from_iter(wordings.iter().map(|wording| &wording.text));
    let (before, after) = surroundings(dossier, collision.root, &collision.positions);
    Collision {
        id: blake3::hash(serde_json::json!([sides, texts]).to_string().as_bytes()).to_string(),
        document: document.id.to_string(),
        document_name: document.name.clone(),
        at: collision.positions.start,
        before,
        text: dossier.text_at(collision.root, collision.positions.clone()),
        after,
        wordings,
    }
}
