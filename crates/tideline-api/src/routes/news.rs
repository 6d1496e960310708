//! The routes that reach across all dossiers.

use axum::{
    Json,
    extract::{Query, State},
};
use tideline::{
    Service,
    news::{Haste, News},
    places::{NamedPlaces, Sought},
};

use crate::{Answer, routing::Routes};

pub(super) fn routes() -> Routes<Service> {
    Routes::new().routes(routes!(news)).routes(routes!(named_places))
}

/// What is unread, and what waits for this person, in every dossier. It loads only those that have changed
/// since they were last noted.
#[utoipa::path(get, path = "/api/news", params(Haste), responses((status = OK, body = News)))]
async fn news(State(service): State<Service>, Query(haste): Query<Haste>) -> Answer<News> {
    Ok(Json(tideline::news::news(&service, haste).await?))
}

/// The dossiers, documents and exhibits with some words in their names.
#[utoipa::path(get, path = "/api/places", params(Sought), responses((status = OK, body = NamedPlaces)))]
async fn named_places(
    State(service): State<Service>,
    Query(sought): Query<Sought>,
) -> Answer<NamedPlaces> {
    Ok(Json(tideline::places::places(&service, sought).await?))
}
