//! A [`Problem`] as an HTTP response.

use axum::{
    Json,
    http::{StatusCode, header},
    response::{IntoResponse, Response},
};
use tideline::{Kind, Problem};

/// Why a route failed.
pub(crate) struct Failure(pub Problem);

impl<E: Into<Problem>> From<E> for Failure {
    fn from(error: E) -> Self {
        Self(error.into())
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        (status(self.0.kind), Json(self.0)).into_response()
    }
}

fn status(kind: Kind) -> StatusCode {
    match kind {
        Kind::Invalid => StatusCode::BAD_REQUEST,
        Kind::Unauthenticated => StatusCode::UNAUTHORIZED,
        Kind::Sealed => StatusCode::LOCKED,
        Kind::Forbidden => StatusCode::FORBIDDEN,
        Kind::NotFound => StatusCode::NOT_FOUND,
        Kind::Conflict => StatusCode::CONFLICT,
        Kind::Pending => StatusCode::TOO_EARLY,
        Kind::Unreachable => StatusCode::BAD_GATEWAY,
        Kind::DiskFull => StatusCode::INSUFFICIENT_STORAGE,
        Kind::Failed => StatusCode::INTERNAL_SERVER_ERROR,
    }
}

/// Puts the framework's own refusals, such as of bad JSON or an unknown path, in the same form.
pub(crate) async fn explain_rejection(response: Response) -> Response {
    const REJECTION_BYTES: usize = 4096;
    let status = response.status();
    let content_type = response.headers().get(header::CONTENT_TYPE);
    if !status.is_client_error() || content_type.is_some_and(|it| it == "application/json") {
        return response;
    }
    let body = axum::body::to_bytes(response.into_body(), REJECTION_BYTES).await;
    let body = body.ok().filter(|body| !body.is_empty());
    let cause = body.map_or(status.to_string(), |body| String::from_utf8_lossy(&body).into());
    let kind = if status == StatusCode::NOT_FOUND { Kind::NotFound } else { Kind::Invalid };
    (status, Json(kind.because(cause, "/openapi.json describes every request"))).into_response()
}
