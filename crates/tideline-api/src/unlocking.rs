//! Taking the passphrase of a sealed home from a browser.

use std::sync::Arc;

use axum::{Json, extract::State};
use serde::Deserialize;
use tideline_store::Home;
use tokio::sync::{Mutex, Notify};
use utoipa::ToSchema;

use crate::{Answer, Problem, reentry::Pass};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Passphrase {
    passphrase: String,
}

/// A sealed home for which a browser is to give the passphrase.
#[derive(Clone)]
pub(crate) struct Unlocking {
    /// Locked during a guess, so that guesses are slow and only one at a time takes memory.
    pub home: Arc<Mutex<Home>>,
    pub unlocked: Arc<Notify>,
    /// The token that the API will ask for once it is served.
    pub token: String,
}

/// Opens a sealed home, and lets in the browser that asks. Until then, nothing else is answered.
#[utoipa::path(post, path = "/api/unlock", security(()),
    request_body = Passphrase, responses((status = OK, body = Pass)))]
pub(crate) async fn unlock(
    State(Unlocking { home, unlocked, token }): State<Unlocking>,
    Json(Passphrase { passphrase }): Json<Passphrase>,
) -> Answer<Pass> {
    let home = home.lock_owned().await;
    let guess = move || {
        home.unlock(&passphrase)?;
        let pass = Pass::new(&home, &token);
        unlocked.notify_one();
        pass
    };
    Ok(Json(tokio::task::spawn_blocking(guess).await.map_err(Problem::unexpected)??))
}
