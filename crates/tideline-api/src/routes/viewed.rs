//! Answers that were read from a copy of a dossier.

use axum::{
    Json,
    response::{IntoResponse, Response},
};
use serde::Serialize;
use tideline::{Problem, Viewed};
use tideline_node::Flaw;
use tokio::task::spawn_blocking;

use crate::Failure;

/// An answer that says so if it comes from a copy which lacks something.
pub(super) fn admitting(Viewed { value, flaw }: Viewed<impl IntoResponse>) -> Response {
    let why = |flaw| match flaw {
        Flaw::Damaged => "damaged",
        Flaw::Incomplete => "incomplete",
    };
    (flaw.map(|flaw| [("tideline-partial-copy", why(flaw))]), value).into_response()
}

/// The same as JSON. That can be many megabytes, so it is written where no save waits for it.
pub(super) async fn as_json(
    Viewed { value, flaw }: Viewed<impl Serialize + Send + 'static>,
) -> Result<Response, Failure> {
    let encode: Box<dyn FnOnce() -> Response + Send> =
        Box::new(move || admitting(Viewed { value: Json(value), flaw }));
    Ok(spawn_blocking(encode).await.map_err(Problem::unexpected)?)
}
