//! Exhibits: files of any kind, attached to a dossier. Every member lists them, and holds the bytes
//! only of those that they have attached or fetched.
//!
//! Wherever a request names an exhibit, that is its id or its exact name.

pub(crate) mod attaching;
pub(crate) mod backup;
pub(crate) mod changes;
pub(crate) mod contents;
pub(crate) mod damage;
pub(crate) mod excluded;
pub(crate) mod listing;
mod lookup;
mod names;

use utoipa_axum::{router::OpenApiRouter, routes};

use crate::Service;

pub(crate) fn routes() -> OpenApiRouter<Service> {
    OpenApiRouter::new()
        .routes(routes!(listing::exhibits, changes::change_exhibit))
        .routes(routes!(attaching::attach))
        .routes(routes!(contents::fetch_exhibit))
        .routes(routes!(contents::exhibit_content))
        .routes(routes!(backup::write_bundled_exhibits, backup::read_bundled_exhibits))
}
